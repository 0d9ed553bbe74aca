//! Which relays have passed off something invalid as valid.
//!
//! A relay that catches one reports it to all others. At most one relay of a group lies, so the reports of two relays of
//! one group are true. They only steer work away from the liar, which stays available as a last choice.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::{RelayId, Roster};

/// How long a report counts. A relay repeats its own if it catches the liar again after half of this.
const REPORT_LIFETIME: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Liars {
    /// Those that this relay has caught, and when it last reported each.
    report_times: BTreeMap<RelayId, Duration>,
    /// For each reported relay, when the report of each reporter expires.
    reports: BTreeMap<RelayId, BTreeMap<RelayId, Duration>>,
    /// Until when two reports from one group confirm each other.
    confirmation_end_times: BTreeMap<RelayId, Duration>,
}

impl Liars {
    /// Whether this relay has caught `relay_id` itself.
    pub fn is_caught(&self, relay_id: RelayId) -> bool {
        self.report_times.contains_key(&relay_id)
    }

    /// Whether two relays of one group have recently caught `relay_id`.
    pub fn is_confirmed(&self, uptime: Duration, relay_id: RelayId) -> bool {
        self.confirmation_end_times.get(&relay_id).is_some_and(|&end_time| uptime < end_time)
    }

    /// Notes that this relay has caught `relay_id`, and returns whether to report that.
    pub fn record_lie(&mut self, uptime: Duration, relay_id: RelayId) -> bool {
        let is_due = self.report_times.get(&relay_id).is_none_or(|&time| uptime >= time + REPORT_LIFETIME / 2);
        self.report_times.extend(is_due.then_some((relay_id, uptime)));
        is_due
    }

    pub fn handle_report(&mut self, uptime: Duration, roster: &Roster, reporter: RelayId, liar: RelayId) {
        if !roster.contains(liar) {
            return;
        }
        let reports = self.reports.entry(liar).or_default();
        reports.insert(reporter, uptime + REPORT_LIFETIME);
        let groups = roster.list_cells_of(reporter).chain(roster.list_store_groups_of(reporter));
        let neighbors = groups.flat_map(|group| group.ids()).filter(|&relay_id| relay_id != reporter);
        let end_times = neighbors.filter_map(|relay_id| reports.get(&relay_id));
        let end_time = end_times.chain(self.confirmation_end_times.get(&liar)).max().copied();
        self.confirmation_end_times.extend(end_time.map(|end_time| (liar, end_time)));
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn only_recent_reports_of_two_relays_of_one_group_confirm_a_liar() {
        let (test, mut liars) =
            (TestNetwork::with_edit(40, |file| file.cells = None).without_seat_table(), Liars::default());
        let get_id = |position: usize| test.roster().relays()[position].id;
        let verdicts = [0, 0, 20, 21].map(|position| {
            liars.handle_report(Duration::ZERO, test.roster(), get_id(position), get_id(10));
            liars.is_confirmed(Duration::ZERO, get_id(10))
        });
        assert_eq!(verdicts, [false, false, false, true]);
        liars.handle_report(REPORT_LIFETIME, test.roster(), get_id(20), get_id(10));
        assert!(!liars.is_confirmed(REPORT_LIFETIME, get_id(10)));
    }

    #[test]
    fn repeated_lies_are_reported_rarely() {
        let mut liars = Liars::default();
        let is_reported = |&time_s: &u64| liars.record_lie(Duration::from_secs(time_s), RelayId(1));
        assert_eq!(Vec::from_iter((0..700).filter(is_reported)), [0, 300, 600]);
    }
}
