//! Timers on a device that sleeps. Its monotonic clock, on which tokio's timers run, stops meanwhile.

use std::time::Duration;

use selkie_protocol::Timestamp;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Client, Role};
use crate::home::ownership::Request;
use crate::{ActivityMode, Clock, Result};

/// If the wall clock and the monotonic clock drift apart by more between two wake-ups, the device has slept or its
/// clock was set.
const MAX_CLOCK_STEP: Duration = Duration::from_secs(2);
/// How often a waiting timer compares the clocks. This uses no radio, and does not keep a device from sleeping.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// A deadline that is nearer is not worth an alarm. [`Client::handle_alarm`] also waits no longer than this.
const MIN_SLEEP_TIME: Duration = Duration::from_secs(10);
const PREPARATION_REQUEST_INTERVAL: Duration = Duration::from_secs(5);
/// How long a process sleeps while another does the network work, which may end at any time.
const FOLLOWER_SLEEP_TIME: Duration = Duration::from_secs(20);
const ALARM_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub(super) enum ClockStep {
    Forward,
    Backward,
}

/// Both clocks at one moment.
#[derive(Clone, Copy)]
pub(super) struct ClockReading(Instant, Timestamp);

impl ClockReading {
    pub(super) fn new(now: Timestamp) -> Self {
        Self(Instant::now(), now)
    }

    /// Returns how the wall clock, which shows `now`, has jumped since this reading.
    pub(super) fn detect_step(self, now: Timestamp) -> Option<ClockStep> {
        let expected_time = self.1 + self.0.elapsed();
        let step = if now > expected_time { ClockStep::Forward } else { ClockStep::Backward };
        (now > expected_time + MAX_CLOCK_STEP || now < expected_time - MAX_CLOCK_STEP).then_some(step)
    }

    /// Waits until the wall clock's `deadline`, or until that clock has jumped.
    pub(super) async fn wait_until(self, clock: &dyn Clock, deadline: Option<Timestamp>) {
        let Some(deadline) = deadline else { return std::future::pending().await };
        let end_time = Instant::now() + deadline.duration_since(clock.get_time());
        loop {
            sleep_until(end_time.min(Instant::now() + CLOCK_CHECK_INTERVAL)).await;
            if Instant::now() >= end_time || self.detect_step(clock.get_time()).is_some() {
                return;
            }
        }
    }
}

impl Client {
    /// Tells the library whether the application is in the background, and whether pushes wake it there. Of several
    /// processes on one home, the mode of the one that holds the connections applies.
    pub fn set_activity_mode(&self, mode: ActivityMode) {
        self.update_state(|state, now| state.core.set_activity_mode(now, mode));
    }

    /// Computes the proofs with which the phone connects during the next 24 hours, and waits until they are stored. With
    /// push enabled the library keeps 23 hours covered by itself, and this adds the last one. Call it before a suspension.
    pub async fn prepare_admissions(&self) -> Result<()> {
        let request_time = self.shared.get_time();
        loop {
            // The request is repeated, because the home's owner can change.
            self.update_core(Request::PrepareAdmissions, |core, _| core.prepare_admissions(request_time));
            let wait = self.wait_for(|state| Ok(state.core.has_prepared_admissions(request_time)?.then_some(())));
            if let Ok(result) = timeout(PREPARATION_REQUEST_INTERVAL, wait).await {
                return result;
            }
        }
    }

    /// Returns when a sleeping device should wake and call [`Self::handle_alarm`], by the phone's clock. It is `None` while
    /// the client is suspended or has nothing to do.
    pub fn get_next_deadline(&self) -> Result<Option<Timestamp>> {
        let state = self.shared.lock_state();
        match state.role {
            Role::Suspended => Ok(None),
            // The driver has yet to act on a call, or to find out whether this process owns the home.
            _ if state.core.needs_pass() => Ok(Some(self.shared.get_time())),
            Role::Follower => Ok(Some(self.shared.get_time() + FOLLOWER_SLEEP_TIME)),
            Role::Owner => state.core.get_sleep_deadline(),
        }
    }

    /// Does the work that has become due while the device slept, and returns the next deadline. Keep the device awake until
    /// it returns, which takes at most 10 s.
    pub async fn handle_alarm(&self) -> Result<Option<Timestamp>> {
        self.shared.wake.notify_one();
        let end_time = Instant::now() + MIN_SLEEP_TIME;
        loop {
            sleep(ALARM_POLL_INTERVAL).await;
            let deadline = self.get_next_deadline()?;
            if deadline.is_none_or(|time| time >= self.shared.get_time() + MIN_SLEEP_TIME) || Instant::now() >= end_time
            {
                return Ok(deadline);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Follows tokio's paused clock, but for a sleep of the device after 20 s.
    struct SleepingClock {
        start_time: Instant,
        sleep_duration: Duration,
    }

    impl Clock for SleepingClock {
        fn get_time(&self) -> Timestamp {
            let elapsed = self.start_time.elapsed();
            Timestamp(0) + elapsed + self.sleep_duration * u32::from(elapsed >= Duration::from_secs(20))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn timer_ends_at_its_deadline_or_soon_after_a_sleep() {
        for (sleep_s, expected_s) in [(0, 290), (360, 21)] {
            let clock = SleepingClock { start_time: Instant::now(), sleep_duration: Duration::from_secs(sleep_s) };
            ClockReading::new(clock.get_time()).wait_until(&clock, Some(Timestamp(290_000))).await;
            assert_eq!(clock.start_time.elapsed().as_secs(), expected_s);
        }
    }
}
