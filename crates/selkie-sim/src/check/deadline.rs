//! Deadlines that an outage restarts, and the progress of an obligation against one.

use super::outages::Interval;
use crate::history::{RelayIndex, TimeMs};

/// Something that must happen within `limit_ms` of `start_ms`. An outage restarts the clock at its end.
#[derive(Clone, Copy)]
pub(super) struct Deadline {
    pub start_ms: TimeMs,
    pub limit_ms: TimeMs,
}

/// How an obligation stands at the end of a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Progress {
    /// Done after this many milliseconds on the clock, which may be too many.
    Done(TimeMs),
    /// Not done, and the deadline has passed.
    Overdue,
    /// Not done, but the deadline has not passed.
    Open,
    /// Not done, and an outage that never ends began before the deadline.
    Excused,
}

impl Deadline {
    /// Measures an obligation that was met at `done_ms`, if ever. `outages` are in order of their start.
    pub fn measure_progress(self, outages: &[Interval], done_ms: Option<TimeMs>, end_ms: TimeMs) -> Progress {
        let mut start_ms = self.start_ms;
        for outage in outages {
            let due_ms = start_ms.saturating_add(self.limit_ms);
            if outage.start <= due_ms.min(done_ms.unwrap_or(TimeMs::MAX)) {
                start_ms = start_ms.max(outage.end);
            }
        }
        match done_ms {
            Some(done_ms) => Progress::Done(done_ms.saturating_sub(start_ms).max(0)),
            None if start_ms == TimeMs::MAX => Progress::Excused,
            None if end_ms > start_ms + self.limit_ms => Progress::Overdue,
            None => Progress::Open,
        }
    }
}

/// The worst progress of one obligation over several relays.
#[derive(Default)]
pub(super) struct WorstProgress {
    slowest: Option<(TimeMs, RelayIndex)>,
    overdue_relay: Option<RelayIndex>,
    pub is_open: bool,
}

impl FromIterator<(RelayIndex, Progress)> for WorstProgress {
    fn from_iter<I: IntoIterator<Item = (RelayIndex, Progress)>>(relays: I) -> Self {
        let mut worst = Self::default();
        for (relay, progress) in relays {
            match progress {
                Progress::Done(elapsed_ms) => worst.slowest = worst.slowest.max(Some((elapsed_ms, relay))),
                Progress::Overdue => worst.overdue_relay = Some(relay),
                Progress::Open => worst.is_open = true,
                Progress::Excused => {}
            }
        }
        worst
    }
}

impl WorstProgress {
    /// Returns the slowest relay's time, once every relay that owes the obligation has met it.
    pub fn get_elapsed_ms(&self) -> Option<TimeMs> {
        self.slowest.filter(|_| !self.is_open && self.overdue_relay.is_none()).map(|(elapsed_ms, _)| elapsed_ms)
    }

    /// Describes how a relay missed `limit_ms`, if one did.
    pub fn describe_miss(&self, limit_ms: TimeMs) -> Option<String> {
        let late = self.slowest.filter(|(elapsed_ms, _)| *elapsed_ms > limit_ms);
        let late = late.map(|(elapsed_ms, relay)| format!("took {elapsed_ms} ms at relay {relay}"));
        let miss = self.overdue_relay.map(|relay| format!("never happened at relay {relay}")).or(late);
        miss.map(|miss| format!("{miss}; the limit is {limit_ms} ms"))
    }
}
