//! How unlikely a count is.

/// A count is a finding if chance yields one as extreme with less than this probability.
pub const FALSE_ALARM_RATE: f64 = 1e-10;

/// Bounds the probability that `trial_count` independent trials, each a success with `probability`, give a number of
/// successes at least as far from the mean as `success_count`, on the same side (Chernoff's bound).
pub fn bound_tail(success_count: u64, trial_count: u64, probability: f64) -> f64 {
    let compute_term = |count: u64, probability: f64| match count {
        0 => 0.0,
        _ => count as f64 * (count as f64 / (trial_count as f64 * probability)).ln(),
    };
    (-compute_term(success_count, probability) - compute_term(trial_count - success_count, 1.0 - probability)).exp()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bound_is_never_below_the_exact_tail() {
        assert_eq!(bound_tail(0, 0, 0.5), 1.0);
        let (mut exact_tail, mut probability) = (0.0, 0.5f64.powi(100));
        for success_count in (50..=100).rev() {
            exact_tail += probability;
            let bound = bound_tail(success_count, 100, 0.5);
            assert!(exact_tail <= bound * 1.000_001 && bound < exact_tail * 20.0, "{success_count} successes");
            probability *= success_count as f64 / (101 - success_count) as f64;
        }
    }
}
