//! What one replica concludes from the relays' reports: which relays to mark, and whose credit to halve or limit.
//!
//! A marked relay loses its load and seems well again. So a mark outlasts the reports, and for longer each time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selkie_protocol::{Directory, LOAD_REPORT_INTERVAL, RelayId, Roster, count_markable_relays, wire};

/// A report outlasts one lost repetition.
const REPORT_VALIDITY: Duration = LOAD_REPORT_INTERVAL.saturating_mul(2);
/// The owners, besides its own, that must name a relay.
const MIN_OWNER_COUNT: usize = 3;
/// No relay is marked this soon after an overload of the network. Its queues drain unevenly, and a peer names the last one
/// for 3 s more. A mark would then take capacity from the backlog.
const SETTLING_PERIOD: Duration = Duration::from_secs(6);
const FIRST_HOLD: Duration = Duration::from_secs(60);
const MAX_HOLD: Duration = Duration::from_secs(16 * 60);
/// A relay that is named again within this time after its mark gets twice the hold.
const RELAPSE_PERIOD: Duration = Duration::from_secs(600);
const HALVING_DELAY: Duration = Duration::from_secs(300);
/// Each change of a relay's own limit can move seats, which the directory keeps for the retention.
const LOWERING_INTERVAL: Duration = Duration::from_secs(600);
const RAISING_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// With these counts, the lists take at most 132 bytes of the findings. Further relays follow with the next checkpoint.
const MAX_MARK_COUNT: usize = 7;
const MAX_HALVING_COUNT: usize = 4;
const MAX_OWN_LIMIT_COUNT: usize = 2;

struct Mark {
    /// Since when the relay has been marked while the rest of the network was well.
    start_time: Duration,
    end_time: Duration,
    hold: Duration,
}

/// The relays' last reports to one replica. They are not replicated. Times are durations since any fixed instant.
#[derive(Default)]
pub struct LoadReports {
    /// With the time of arrival.
    reports: BTreeMap<RelayId, (Duration, wire::LoadReport)>,
    marks: BTreeMap<RelayId, Mark>,
    /// When the last [`SETTLING_PERIOD`] ends.
    settled_time: Duration,
    /// Each relay's declaration and own limit in the directory, and when this replica has seen the relay change that limit.
    own_limits: BTreeMap<RelayId, ([wire::Capacity; 2], Option<Duration>)>,
}

impl LoadReports {
    /// Takes the report of the relay `from`, if `roster` has that and the report names at most a fifth of the relays.
    pub fn record_report(&mut self, now: Duration, roster: &Roster, from: RelayId, report: wire::LoadReport) {
        if roster.contains(from) && report.slow_relay_ids.len() <= count_markable_relays(roster) {
            self.reports.insert(from, (now, report));
        }
    }

    /// Returns the relays that should be marked, sorted by id.
    pub fn update_marks(&mut self, now: Duration, roster: &Roster) -> Vec<RelayId> {
        self.reports.retain(|&relay_id, (time, _)| now < *time + REPORT_VALIDITY && roster.contains(relay_id));
        self.marks.retain(|&relay_id, mark| now < mark.end_time + RELAPSE_PERIOD && roster.contains(relay_id));
        let named_ids = self.list_named_relays(roster);
        // A relay that finds many peers slow is slow itself, or the network is.
        let congested = self.reports.iter().filter(|(_, (_, report))| report.has_many_slow_peers);
        let affected_ids =
            congested.map(|(&relay_id, _)| relay_id).chain(self.list_marked(now)).chain(named_ids.clone());
        if BTreeSet::from_iter(affected_ids).len() > count_markable_relays(roster) {
            self.marks.values_mut().for_each(|mark| mark.start_time = now);
            self.settled_time = now + SETTLING_PERIOD;
        } else if now >= self.settled_time {
            named_ids.into_iter().for_each(|relay_id| self.extend_mark(now, relay_id));
        }
        self.list_marked(now).collect()
    }

    fn list_named_relays(&self, roster: &Roster) -> Vec<RelayId> {
        let mut owners = BTreeMap::<RelayId, BTreeSet<_>>::new();
        for (&from, (_, report)) in &self.reports {
            let relay_ids = report.slow_relay_ids.iter().map(|&id| RelayId(id));
            for relay_id in relay_ids.filter(|&id| roster.contains(id) && !roster.shares_owner(from, id)) {
                owners.entry(relay_id).or_default().insert(roster.get_owner(from));
            }
        }
        let by_others = owners.into_iter().filter(|(_, owners)| owners.len() >= MIN_OWNER_COUNT).map(|(id, _)| id);
        let by_itself = self.reports.iter().filter(|(_, (_, report))| report.is_overloaded).map(|(&id, _)| id);
        by_others.chain(by_itself).collect()
    }

    fn extend_mark(&mut self, now: Duration, relay_id: RelayId) {
        let mark = self.marks.entry(relay_id).or_insert(Mark { start_time: now, end_time: now, hold: FIRST_HOLD / 2 });
        if mark.end_time <= now {
            (mark.start_time, mark.hold) = (now, MAX_HOLD.min(2 * mark.hold));
        }
        mark.end_time = now + mark.hold;
    }

    fn list_marked(&self, now: Duration) -> impl Iterator<Item = RelayId> {
        self.marks.iter().filter(move |(_, mark)| now < mark.end_time).map(|(&relay_id, _)| relay_id)
    }

    /// Returns the findings about marks and credits. `published_ids` are the last checkpoint's marks, and `can_halve` says
    /// whether the registry would halve a relay's credit.
    pub(crate) fn collect_findings(
        &mut self,
        now: Duration,
        (directory, roster): (&Directory, &Roster),
        published_ids: &[RelayId],
        can_halve: impl Fn(RelayId) -> bool,
    ) -> wire::Findings {
        let marked_ids = self.update_marks(now, roster);
        let list_difference = |left: &[RelayId], right: &[RelayId]| {
            left.iter().filter(|id| !right.contains(id)).take(MAX_MARK_COUNT).map(|id| id.0).collect()
        };
        let overloaded =
            marked_ids.iter().filter(|&&id| now >= self.marks[&id].start_time + HALVING_DELAY && can_halve(id));
        wire::Findings {
            slow_relay_ids: list_difference(&marked_ids, published_ids),
            recovered_relay_ids: list_difference(published_ids, &marked_ids),
            overloaded_relay_ids: overloaded.take(MAX_HALVING_COUNT).map(|id| id.0).collect(),
            own_limits: self.list_own_limits(now, directory),
            ..wire::Findings::default()
        }
    }

    fn list_own_limits(&mut self, now: Duration, directory: &Directory) -> Vec<wire::OwnLimit> {
        self.own_limits.retain(|&relay_id, _| directory.get_relay(relay_id).is_some());
        for relay in directory.relays() {
            let current = [relay.get_declared_capacity(), relay.get_own_limit()];
            let (known, change_time) = self.own_limits.entry(relay.id).or_insert((current, None));
            // The directory has the limit only up to the declaration, so a new one makes the relay report it again.
            if *known != current {
                *change_time = (known[0] == current[0]).then_some(now);
                *known = current;
            }
        }
        let changes = self.reports.iter().filter_map(|(relay_id, (_, report))| {
            let mut limit = directory.get_relay(*relay_id)?.clamp_own_limit(report.own_limit?);
            let ([_, current], change_time) = self.own_limits[relay_id];
            let has_waited = |interval| change_time.is_none_or(|time| now >= time + interval);
            if !has_waited(RAISING_INTERVAL) {
                limit = limit.combine_resources(current, u32::min);
            }
            (limit != current && has_waited(LOWERING_INTERVAL))
                .then_some(wire::OwnLimit { relay_id: relay_id.0, capacity: Some(limit) })
        });
        changes.take(MAX_OWN_LIMIT_COUNT).collect()
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    /// A replica of 20 relays, of which the last four have one owner.
    struct Fixture {
        test: TestNetwork,
        ids: Vec<RelayId>,
        reports: LoadReports,
        now: Duration,
    }

    impl Fixture {
        fn new() -> Self {
            let test = TestNetwork::with_edit(20, |file| {
                file.relays[16..].iter_mut().for_each(|relay| relay.owner = "mallory".into());
            });
            Self { ids: test.list_relay_ids().collect(), test, reports: LoadReports::default(), now: Duration::ZERO }
        }

        fn name_relays(&self, indices: impl IntoIterator<Item = usize>) -> wire::LoadReport {
            let slow_relay_ids = indices.into_iter().map(|index| self.ids[index].0).collect();
            wire::LoadReport { slow_relay_ids, ..Default::default() }
        }

        /// Has each sender repeat its report for `duration_s`, and returns the last findings.
        fn run_reports(&mut self, duration_s: u64, reports: &[(&[usize], wire::LoadReport)]) -> wire::Findings {
            let (directory, roster) = (&*self.test.directory, &**self.test.roster());
            let run_second = |_| {
                self.now += Duration::from_secs(1);
                for (senders, report) in reports {
                    for &sender in *senders {
                        self.reports.record_report(self.now, roster, self.ids[sender], report.clone());
                    }
                }
                self.reports.collect_findings(self.now, (directory, roster), &[], |_| true)
            };
            (0..duration_s).map(run_second).fold(wire::Findings::default(), |_, findings| findings)
        }
    }

    fn count_marks_and_halvings(findings: wire::Findings) -> [usize; 2] {
        [findings.slow_relay_ids.len(), findings.overloaded_relay_ids.len()]
    }

    #[test]
    fn three_owners_mark_a_relay_at_once_and_halve_it_after_five_minutes() {
        let mut fixture = Fixture::new();
        let reports = [(&[1, 2, 19][..], fixture.name_relays([0]))];
        assert_eq!(fixture.run_reports(1, &reports).slow_relay_ids, [fixture.ids[0].0]);
        assert_eq!(count_marks_and_halvings(fixture.run_reports(299, &reports)), [1, 0]);
        assert_eq!(fixture.run_reports(1, &reports).overloaded_relay_ids, [fixture.ids[0].0]);
        assert_eq!(count_marks_and_halvings(fixture.run_reports(71, &[])), [0, 0]);
    }

    #[test]
    fn two_owners_change_nothing_however_many_relays_they_have() {
        let mut fixture = Fixture::new();
        let reports = [(&[1, 16, 17, 18, 19][..], fixture.name_relays([0, 0, 0, 2]))];
        assert!(fixture.run_reports(600, &reports) == wire::Findings::default());
    }

    #[test]
    fn report_that_names_over_a_fifth_is_ignored() {
        let mut fixture = Fixture::new();
        let reports = [(&[1, 2][..], fixture.name_relays([0])), (&[3], fixture.name_relays([0, 4, 5, 6, 7]))];
        assert_eq!(count_marks_and_halvings(fixture.run_reports(10, &reports)), [0, 0]);
    }

    #[test]
    fn overload_of_over_a_fifth_marks_and_halves_nobody() {
        let overloaded = wire::LoadReport { is_overloaded: true, ..Default::default() };
        let congested = wire::LoadReport { has_many_slow_peers: true, ..Default::default() };
        for report in [overloaded.clone(), congested] {
            let mut fixture = Fixture::new();
            assert_eq!(count_marks_and_halvings(fixture.run_reports(290, &[(&[0], overloaded.clone())])), [1, 0]);
            let reports = [(&[0][..], overloaded.clone()), (&[1, 2, 3, 4], report)];
            assert_eq!(count_marks_and_halvings(fixture.run_reports(30, &reports)), [1, 0]);
            assert_eq!(count_marks_and_halvings(fixture.run_reports(600, &reports)), [0, 0]);
        }
    }

    #[test]
    fn relay_that_recovers_last_from_an_overload_of_the_network_is_marked_only_if_it_stays_slow() {
        let mut fixture = Fixture::new();
        let congested = wire::LoadReport { has_many_slow_peers: true, ..Default::default() };
        fixture.run_reports(5, &[(&[1, 2, 3, 4, 5], congested)]);
        let reports = [(&[1, 2, 3, 4, 5][..], fixture.name_relays([0]))];
        assert_eq!([5, 1].map(|duration_s| fixture.run_reports(duration_s, &reports).slow_relay_ids.len()), [0, 1]);
    }

    #[test]
    fn relay_that_is_slow_whenever_it_has_load_is_halved_in_its_fourth_mark() {
        let mut fixture = Fixture::new();
        let reports = [(&[1, 2, 3][..], fixture.name_relays([0]))];
        let halving_counts = [60, 120, 240, 480].map(|hold_s| {
            fixture.run_reports(2, &reports);
            let [mark_count, halving_count] = count_marks_and_halvings(fixture.run_reports(hold_s, &[]));
            assert_eq!([mark_count, fixture.run_reports(20, &[]).slow_relay_ids.len()], [1, 0]);
            halving_count
        });
        assert_eq!(halving_counts, [0, 0, 0, 1]);
    }

    #[test]
    fn raised_declaration_lifts_the_own_limit_that_the_former_one_has_cut_at_once() {
        let mut fixture = Fixture::new();
        let configured = wire::Capacity { millicores: 500, disk_mb: 2000, ..wire::Capacity::DEFAULT };
        let report = wire::LoadReport { own_limit: Some(configured), ..Default::default() };
        fixture.reports.record_report(fixture.now, fixture.test.roster(), fixture.ids[0], report);
        for (declared_mb, limit_mb, expected) in [(2000, 2000, None), (2, 2, None), (2000, 2, Some(configured))] {
            let directory = fixture.test.edit_directory(|directory| {
                let own_limit = Some(wire::Capacity { disk_mb: limit_mb, ..configured });
                directory.relays[0].capacity = Some(wire::Capacity { disk_mb: declared_mb, ..wire::Capacity::DEFAULT });
                directory.relays[0].credit = Some(wire::Credit { own_limit, ..Default::default() });
            });
            assert_eq!(
                fixture.reports.list_own_limits(fixture.now, &directory).pop().and_then(|it| it.capacity),
                expected
            );
        }
    }
}
