//! Rate limits with a burst allowance.

use std::time::Duration;

/// A sustained rate, and how far a consumer may run ahead of it.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    /// Tokens that are added each second.
    pub per_second: f64,
    /// The most tokens that a bucket holds.
    pub burst: f64,
}

/// A token bucket that starts full. Times are durations since any fixed instant.
#[derive(Clone, Debug)]
pub struct TokenBucket {
    rate: Rate,
    balance: f64,
    updated_at: Duration,
}

impl TokenBucket {
    /// Creates a bucket that holds `rate.burst` tokens.
    pub fn new(rate: Rate) -> Self {
        Self { rate, balance: rate.burst, updated_at: Duration::ZERO }
    }

    /// Returns the tokens at `now`, which are negative after [`Self::charge`] has taken too many.
    pub fn get_balance(&self, now: Duration) -> f64 {
        let refill = now.saturating_sub(self.updated_at).as_secs_f64() * self.rate.per_second;
        (self.balance + refill).min(self.rate.burst)
    }

    /// Whether the bucket is as a new one.
    pub fn is_full(&self, now: Duration) -> bool {
        self.get_balance(now) >= self.rate.burst
    }

    /// Takes `cost` tokens if they are all there.
    pub fn try_take(&mut self, now: Duration, cost: f64) -> bool {
        let is_affordable = self.get_balance(now) >= cost;
        if is_affordable {
            self.charge(now, cost);
        }
        is_affordable
    }

    /// Takes `cost` tokens for work that is done already, even if the balance turns negative. A negative `cost` adds.
    pub fn charge(&mut self, now: Duration, cost: f64) {
        self.balance = self.get_balance(now) - cost;
        self.updated_at = now;
    }

    /// Returns how long a negative balance takes to reach zero.
    pub fn get_refill_delay(&self, now: Duration) -> Option<Duration> {
        let balance = self.get_balance(now);
        (balance < 0.0).then(|| Duration::from_secs_f64(-balance / self.rate.per_second))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refills_at_its_rate_up_to_its_burst_and_from_a_negative_balance() {
        let mut bucket = TokenBucket::new(Rate { per_second: 2.0, burst: 4.0 });
        let mut count_grants = |now| (0..10).filter(|_| bucket.try_take(Duration::from_secs(now), 1.0)).count();
        assert_eq!([0, 1, 100].map(&mut count_grants), [4, 2, 4]);

        bucket.charge(Duration::from_secs(100), 6.0);
        assert_eq!(bucket.get_refill_delay(Duration::from_secs(101)), Some(Duration::from_secs(2)));
        assert_eq!(bucket.get_refill_delay(Duration::from_secs(103)), None);
    }
}
