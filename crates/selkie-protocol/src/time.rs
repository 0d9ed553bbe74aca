//! Network time and epochs.

use std::fmt;
use std::ops::{Add, RangeInclusive, Sub};
use std::time::{Duration, SystemTime};

use crate::{Rejection, RejectionCode};

/// The length of an epoch.
pub const EPOCH_DURATION: Duration = Duration::from_secs(60);
const EPOCH_MS: u64 = EPOCH_DURATION.as_millis() as u64;
const HOUR_MS: u64 = 3_600_000;
/// Validators accept an epoch from this long before its start.
const OPEN_LEAD: Duration = Duration::from_secs(5);
/// Validators accept an epoch until this long after its end.
const CLOSE_LAG: Duration = Duration::from_secs(15);
/// Stores take writes for an epoch until this long after its end.
const FREEZE_LAG: Duration = Duration::from_secs(30);

/// Unix time in milliseconds. Arithmetic saturates, because values come from the wire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// The epoch that contains this time.
    pub fn epoch(self) -> Epoch {
        Epoch(self.0 / EPOCH_MS)
    }

    /// The first instant of `hour`.
    pub fn from_hour(hour: u64) -> Self {
        Self(hour.saturating_mul(HOUR_MS))
    }

    /// Unix time in hours, the scope of an admission proof.
    pub fn hour(self) -> u64 {
        self.0 / HOUR_MS
    }

    /// The time from `earlier` to `self`, or zero.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }

    /// The oldest epoch that is not frozen at this time.
    pub fn first_unfrozen_epoch(self) -> Epoch {
        (self - FREEZE_LAG).epoch()
    }

    /// The one or two epochs that validators accept at this time.
    pub fn open_epochs(self) -> RangeInclusive<Epoch> {
        (self - CLOSE_LAG).epoch()..=(self + OPEN_LEAD).epoch()
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        Self(0) + time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }
}

fn to_millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(to_millis(duration)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(to_millis(duration)))
    }
}

/// Unix time in minutes: the period of a member's quota and of a channel's tag.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The epoch after this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// The epoch before this one.
    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// This epoch and the later ones up to and including `last`.
    pub fn through(self, last: Self) -> impl DoubleEndedIterator<Item = Self> + Clone {
        (self.0..=last.0).map(Self)
    }

    /// The epoch's first instant.
    pub fn start_time(self) -> Timestamp {
        Timestamp(self.0.saturating_mul(EPOCH_MS))
    }

    /// The first instant after the epoch.
    pub fn end_time(self) -> Timestamp {
        self.next().start_time()
    }

    /// The first instant at which validators accept the epoch.
    pub fn open_time(self) -> Timestamp {
        self.start_time() - OPEN_LEAD
    }

    /// The first instant at which validators no longer accept the epoch.
    pub fn close_time(self) -> Timestamp {
        self.end_time() + CLOSE_LAG
    }

    /// The first instant at which stores take only repairs for the epoch.
    pub fn freeze_time(self) -> Timestamp {
        self.end_time() + FREEZE_LAG
    }

    /// Refuses the epoch unless it is in `accepted_epochs`.
    pub fn check_within(self, accepted_epochs: &RangeInclusive<Self>) -> Result<(), Rejection> {
        if accepted_epochs.contains(&self) {
            return Ok(());
        }
        let (first, last) = (accepted_epochs.start(), accepted_epochs.end());
        Err(Rejection::new(
            RejectionCode::BadEpoch,
            format!("epoch {self} is outside accepted_epochs {first}..={last}"),
        ))
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
