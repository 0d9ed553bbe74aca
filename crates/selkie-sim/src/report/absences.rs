//! When subscribers were offline.

use std::collections::HashMap;
use std::ops::{Range, RangeInclusive};

use crate::history::{Event, History, MemberIndex, TimeMs};

/// Each phone's intervals from going offline until it was connected again.
pub(super) struct Absences(HashMap<MemberIndex, Vec<Range<TimeMs>>>);

impl Absences {
    pub fn new(history: &History) -> Self {
        let mut absences: HashMap<_, Vec<Range<TimeMs>>> = HashMap::new();
        for event in &history.events {
            match *event {
                Event::WentOffline { member, time_ms } => {
                    absences.entry(member).or_default().push(time_ms..TimeMs::MAX)
                }
                Event::Reconnected { member, time_ms, .. } => {
                    absences
                        .entry(member)
                        .or_default()
                        .iter_mut()
                        .for_each(|absence| absence.end = absence.end.min(time_ms));
                }
                _ => {}
            }
        }
        Self(absences)
    }

    /// Returns whether `member` was online throughout `period`.
    pub fn is_online(&self, member: MemberIndex, period: RangeInclusive<TimeMs>) -> bool {
        let mut absences = self.0.get(&member).into_iter().flatten();
        !absences.any(|absence| absence.start <= *period.end() && *period.start() < absence.end)
    }
}
