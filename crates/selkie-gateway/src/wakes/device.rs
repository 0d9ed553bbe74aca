//! The wake-ups of one device between their tokens and their push.
//!
//! A wake-up is *held* until its handle's rate allows a push. It is then *released*, and gets the device's next number. A
//! wake-up that has to be dropped leaves a gap in the numbers, unless a throttled handle has exceeded its own limit. A handle's last one is never dropped.
//!
//! The journal stores these types with postcard, so any change needs a new format version.

use std::time::Duration;

use selkie_protocol::push::{MAX_PUSH_WAKES, Wake};
use selkie_protocol::{Timestamp, compute_backoff};
use serde::{Deserialize, Serialize};

use super::Report;

const BACKOFF: std::ops::Range<Duration> = Duration::from_secs(1)..Duration::from_secs(600);
/// The longest `Retry-After` that counts.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);
/// A push is given up this long after the release of its newest wake-up.
pub(super) const PUSH_TIMEOUT: Duration = Duration::from_secs(86_400);

/// A throttled handle keeps only so many wake-ups, the newest.
const MAX_THROTTLED_WAKES: usize = 4;

type EncodedWake = [u8; Wake::BYTES];

/// A handle causes `burst` pushes at once, and then one in each `interval_s`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HandleLimit {
    pub interval_s: u32,
    pub burst: u32,
    /// The device expects floods on the handle, which must not cause gaps: each costs it a full catch-up.
    pub is_throttled: bool,
}

impl HandleLimit {
    /// Returns the limit of a handle for which its device has set `min_interval_s`.
    pub fn throttle(self, min_interval_s: u32) -> Self {
        match min_interval_s {
            0 => self,
            _ => Self { interval_s: min_interval_s.max(self.interval_s), burst: 1, is_throttled: true },
        }
    }

    fn get_interval(self) -> Duration {
        Duration::from_secs(self.interval_s.into())
    }
}

/// A handle that has caused a push recently.
#[derive(Clone, Serialize, Deserialize)]
struct HandleState {
    slot: u8,
    limit: HandleLimit,
    /// When the handle has its whole burst again.
    refill_time_ms: u64,
    held_wakes: Vec<EncodedWake>,
    has_dropped_wakes: bool,
}

impl HandleState {
    fn get_release_time(&self) -> Timestamp {
        Timestamp(self.refill_time_ms) - self.limit.get_interval() * (self.limit.burst - 1)
    }
}

/// The push of a device's released wake-ups. After a restart it is due at once.
#[derive(Clone, Copy)]
enum Attempt {
    Waiting { start_time: Timestamp, failure_count: u32 },
    InFlight { last_number: u32, failure_count: u32 },
}

impl Default for Attempt {
    fn default() -> Self {
        Self::Waiting { start_time: Timestamp(0), failure_count: 0 }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct DeviceState {
    pub last_number: u32,
    handles: Vec<HandleState>,
    /// Those that no service has accepted. Their numbers are consecutive and end at `last_number`.
    released_wakes: Vec<EncodedWake>,
    release_time_ms: u64,
    #[serde(skip)]
    attempt: Attempt,
}

impl DeviceState {
    pub fn new(last_number: u32) -> Self {
        Self { last_number, ..Self::default() }
    }

    /// Whether `last_number` is all that has to be kept.
    pub fn is_idle(&self) -> bool {
        self.handles.is_empty() && self.released_wakes.is_empty()
    }

    pub fn add_wake(&mut self, now: Timestamp, wake: Wake, limit: HandleLimit) {
        let held_count: usize = self.handles.iter().map(|handle| handle.held_wakes.len()).sum();
        let index = self.handles.iter().position(|handle| handle.slot == wake.slot).unwrap_or_else(|| {
            let (slot, held_wakes) = (wake.slot, Vec::new());
            self.handles.reserve_exact(1);
            self.handles.push(HandleState { slot, limit, refill_time_ms: 0, held_wakes, has_dropped_wakes: false });
            self.handles.len() - 1
        });
        let handle = &mut self.handles[index];
        if std::mem::replace(&mut handle.limit, limit) != limit {
            handle.refill_time_ms = 0;
        }
        let is_flooded = limit.is_throttled && handle.held_wakes.len() >= MAX_THROTTLED_WAKES;
        if (is_flooded || held_count >= MAX_PUSH_WAKES) && !handle.held_wakes.is_empty() {
            handle.held_wakes.remove(0);
            handle.has_dropped_wakes |= !is_flooded;
        }
        handle.held_wakes.push(wake.to_bytes());
        self.release_wakes(now);
    }

    /// Releases what the rates allow, and forgets the handles that have their whole burst.
    pub fn release_wakes(&mut self, now: Timestamp) {
        for index in 0..self.handles.len() {
            let has_unsent_wakes = match self.attempt {
                Attempt::Waiting { .. } => !self.released_wakes.is_empty(),
                Attempt::InFlight { last_number, .. } => last_number != self.last_number,
            };
            let handle = &mut self.handles[index];
            // Joining a push that is due anyway is free, unless the device has throttled the handle.
            let is_free = has_unsent_wakes && !handle.limit.is_throttled;
            if handle.held_wakes.is_empty() || (!is_free && now < handle.get_release_time()) {
                continue;
            }
            if !is_free {
                handle.refill_time_ms = (now.max(Timestamp(handle.refill_time_ms)) + handle.limit.get_interval()).0;
            }
            if std::mem::take(&mut handle.has_dropped_wakes) {
                self.last_number = self.last_number.wrapping_add(1);
                self.released_wakes.clear();
            }
            self.last_number = self.last_number.wrapping_add(handle.held_wakes.len() as u32);
            self.released_wakes.extend(std::mem::take(&mut handle.held_wakes));
            self.keep_newest_wakes(MAX_PUSH_WAKES);
            self.release_time_ms = now.0;
        }
        self.handles.retain(|handle| !handle.held_wakes.is_empty() || now.0 < handle.refill_time_ms);
    }

    fn keep_newest_wakes(&mut self, count: usize) {
        self.released_wakes.drain(..self.released_wakes.len().saturating_sub(count));
    }

    /// Returns the wake-ups of a push that is due, which is then in flight.
    pub fn start_push(&mut self, now: Timestamp) -> Option<Vec<Wake>> {
        let Attempt::Waiting { start_time, failure_count } = self.attempt else { return None };
        (start_time <= now && !self.released_wakes.is_empty()).then(|| {
            self.attempt = Attempt::InFlight { last_number: self.last_number, failure_count };
            self.released_wakes.iter().map(Wake::from_bytes).collect()
        })
    }

    /// `jitter` is from 1 to 2.
    pub fn finish_push(&mut self, now: Timestamp, report: Report, jitter: f64) {
        let Attempt::InFlight { last_number, failure_count } = std::mem::take(&mut self.attempt) else { return };
        match report {
            Report::Deferred { min_delay } if now < Timestamp(self.release_time_ms) + PUSH_TIMEOUT => {
                let delay = compute_backoff(failure_count, BACKOFF).mul_f64(jitter).max(min_delay.min(MAX_RETRY_DELAY));
                self.attempt = Attempt::Waiting { start_time: now + delay, failure_count: failure_count + 1 };
            }
            _ => self.keep_newest_wakes(self.last_number.wrapping_sub(last_number) as usize),
        }
    }

    pub fn end_backoff(&mut self) {
        if matches!(self.attempt, Attempt::Waiting { .. }) {
            self.attempt = Attempt::default();
        }
    }

    /// When [`Self::release_wakes`] or [`Self::start_push`] has work.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let get_handle_time = |handle: &HandleState| match handle.held_wakes.is_empty() {
            true => Timestamp(handle.refill_time_ms),
            false => handle.get_release_time(),
        };
        let push_time = match self.attempt {
            Attempt::Waiting { start_time, .. } if !self.released_wakes.is_empty() => Some(start_time),
            _ => None,
        };
        self.handles.iter().map(get_handle_time).chain(push_time).min()
    }
}
