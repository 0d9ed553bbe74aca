//! `selkie network status --check`: whether, with any one more relay down, messages flow, the registry commits and
//! nothing is lost.
//!
//! A group of stores keeps every accepted message with two of its relays gone. One volunteer may therefore be absent
//! already, if each roster has the relays for its quorums. A running relay that is not ready or has a repair backlog is
//! recovering, and is waited for.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow};
use selkie_protocol::{Directory, Epoch, GroupId, RelayId, RelayInfo, Roster, WRITE_QUORUM};

use super::departures::{Departure, Handover};
use super::links::find_cut_off_relays;
use super::status::RelayReport;
use crate::commands::roster::resolve_label;

/// What the check judges.
pub(super) struct CheckInput<'a> {
    pub epoch: Epoch,
    pub directory: &'a Directory,
    pub relays: &'a [RelayReport],
    pub departures: &'a [Departure],
    pub registry_problems: &'a [String],
    pub uncertain_periods: &'a [[u64; 2]],
    /// The relays with these names or ids count as unreachable.
    pub ignored_names: &'a [String],
    pub allows_lost_epochs: bool,
}

/// The input, and the relays that do not count although they have answered.
struct Check<'a> {
    input: &'a CheckInput<'a>,
    ignored_ids: BTreeSet<RelayId>,
    cut_off_ids: BTreeSet<RelayId>,
}

/// Fails with every reason not to take a relay down.
pub(super) fn check_network(input: &CheckInput) -> Result<()> {
    let ignored_ids = input.ignored_names.iter().map(|label| input.resolve_ignored(label)).collect::<Result<_>>()?;
    let mut check = Check { input, ignored_ids, cut_off_ids: BTreeSet::new() };
    let present_relays = Vec::from_iter(input.relays.iter().filter(|relay| !check.is_unreachable_or_ignored(relay)));
    let cut_off_relays =
        find_cut_off_relays(&present_relays, &Vec::from_iter(input.list_rosters().map(|(_, roster)| roster)));
    check.cut_off_ids.extend(cut_off_relays.keys());

    let mut reasons = check.list_relay_reasons();
    reasons.extend_from_slice(input.registry_problems);
    reasons.extend(check.find_roster_reason());
    reasons.extend(check.list_custody_reasons());
    if reasons.is_empty() {
        return Ok(());
    }
    let message = format!("it is not safe to take a relay down: {}", reasons.join("; "));
    let causes = Vec::from_iter(input.relays.iter().filter_map(|relay| {
        let peer_ids = cut_off_relays.get(&relay.id)?;
        let peer_names = input.relays.iter().filter(|peer| peer_ids.contains(&peer.id)).map(|peer| peer.name.as_str());
        Some(format!("{} has no link to {}", relay.name, Vec::from_iter(peer_names).join(", ")))
    }));
    Err(if causes.is_empty() { anyhow!(message) } else { anyhow!(causes.join("; ")).context(message) })
}

pub(super) fn describe_uncertain_period([first_epoch, last_epoch]: &[u64; 2]) -> String {
    format!("a restore has left the epochs {first_epoch} to {last_epoch} uncertain")
}

/// Returns how many relays of `roster` may be down while every cell and every group of stores has its quorum.
fn count_spare_relays(roster: &Roster) -> usize {
    let spare_store_count = roster.get_store_group(GroupId(0)).size() - WRITE_QUORUM;
    roster.list_cells().map(|cell| cell.size() - cell.vote_quorum()).fold(spare_store_count, usize::min)
}

impl CheckInput<'_> {
    /// Finds the relay that `label` names. A departed relay without pending shares does not make a name ambiguous.
    fn resolve_ignored(&self, label: &str) -> Result<RelayId> {
        let find_departure = |relay: &RelayInfo| self.departures.iter().find(|departure| departure.id == relay.id);
        let has_label = |relay: &RelayInfo| {
            relay.name == label
                || relay.id.to_string() == label
                || find_departure(relay).is_some_and(|departure| departure.name == label)
        };
        let is_checked = |relay: &RelayInfo| {
            self.relays.iter().any(|report| report.id == relay.id)
                || find_departure(relay).is_some_and(|departure| departure.handover == Handover::PendingShares)
        };
        let (checked, unchecked): (Vec<_>, Vec<_>) =
            self.directory.relays().filter(|relay| has_label(relay)).partition(|relay| is_checked(relay));
        match (&checked[..], &unchecked[..]) {
            ([], []) => Err(anyhow!("--ignore: no relay is named {label:?}")),
            ([relay], _) | ([], [relay, ..]) => Ok(relay.id),
            _ => {
                resolve_label(self.directory, label).map(|relay| relay.id).map_err(|error| anyhow!("--ignore: {error}"))
            }
        }
    }

    /// Lists the current roster and each published one, with its first epoch.
    fn list_rosters(&self) -> impl Iterator<Item = (Epoch, &Roster)> {
        let changes = self.directory.list_roster_changes();
        let epochs: BTreeSet<_> = changes.filter(|&epoch| epoch > self.epoch).chain([self.epoch]).collect();
        epochs.into_iter().filter_map(|epoch| Some((epoch, &**self.directory.get_roster(epoch)?)))
    }
}

impl Check<'_> {
    fn is_absent(&self, relay: &RelayReport) -> bool {
        self.is_unreachable_or_ignored(relay) || self.cut_off_ids.contains(&relay.id)
    }

    fn is_unreachable_or_ignored(&self, relay: &RelayReport) -> bool {
        ["unreachable", "undialable", "incompatible"].contains(&relay.state) || self.ignored_ids.contains(&relay.id)
    }

    fn list_relay_reasons(&self) -> Vec<String> {
        let (mut reasons, mut absent_names) = (Vec::new(), Vec::new());
        if !self.input.relays.iter().any(|relay| relay.replica.as_deref() == Some("leader")) {
            reasons.push("the registry has no leader".into());
        }
        for relay in self.input.relays {
            let RelayReport { name, replica, state, repair_backlog_epochs, .. } = relay;
            let is_absent = self.is_absent(relay);
            match (replica.as_deref(), repair_backlog_epochs) {
                (Some(_), _) if is_absent => reasons.push(format!("replica {name} is absent")),
                (Some(phase), _) if !["leader", "running"].contains(&phase) => {
                    reasons.push(format!("replica {name} is {phase}"))
                }
                _ if relay.is_inactive => {}
                _ if self.is_unreachable_or_ignored(relay) => absent_names.push(name.as_str()),
                _ if *state != "ready" => reasons.push(format!("{name} is not ready")),
                (_, Some(epoch_count @ 1..)) => reasons.push(format!("{name} has {epoch_count} epoch(s) to repair")),
                // This comes last, because a relay that has just started also looks cut off.
                _ if is_absent => absent_names.push(name.as_str()),
                _ => {}
            }
        }
        if absent_names.len() > 1 {
            reasons.push(format!("too many relays are absent: {}", absent_names.join(", ")));
        }
        reasons
    }

    /// Names the first roster, from the current one on, that has no relay to spare.
    fn find_roster_reason(&self) -> Option<String> {
        self.input.list_rosters().find_map(|(epoch, roster)| {
            let absent_relays =
                self.input.relays.iter().filter(|relay| self.is_absent(relay) && roster.contains(relay.id));
            let absent_names: Vec<_> = absent_relays.map(|relay| relay.name.as_str()).collect();
            (absent_names.len() >= count_spare_relays(roster)).then(|| {
                let (relay_count, names) = (roster.relays().len(), absent_names.join(", "));
                format!("the {relay_count} relays of epoch {epoch} have none to spare without {names}")
            })
        })
    }

    fn list_custody_reasons(&self) -> impl Iterator<Item = String> {
        let present_relays =
            self.input.relays.iter().filter(|relay| !self.is_absent(relay) && !self.input.allows_lost_epochs);
        let losses = present_relays.filter_map(|relay| {
            let epoch_count = relay.lost_epochs.filter(|&epoch_count| epoch_count > 0)?;
            Some(format!("{} has {epoch_count} lost epoch(s)", relay.name))
        });
        let handovers = (self.input.departures.iter())
            .filter(|departure| match departure.handover {
                Handover::Pending => departure.end_epoch <= self.input.epoch.0,
                Handover::PendingShares => !self.ignored_ids.contains(&departure.id),
                Handover::Missing | Handover::Unreachable | Handover::Done => false,
            })
            .map(|departure| format!("the handover from {} is pending", departure.name));
        let uncertain_periods = self.input.uncertain_periods.iter().filter(|_| !self.input.allows_lost_epochs);
        losses.chain(uncertain_periods.map(describe_uncertain_period)).chain(handovers)
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use selkie_protocol::testing::TestNetwork;
    use selkie_protocol::wire;

    use super::super::departures::list_departures;
    use super::*;

    const EPOCH: Epoch = Epoch(10);

    /// Healthy relays named by their index, of which 0 leads and 1 to 4 follow.
    struct Fixture {
        entries: Vec<wire::RelayEntry>,
        relays: Vec<RelayReport>,
        ignored_names: Vec<String>,
        /// Replaces the handover of each departure.
        handover: Option<Handover>,
        uncertain_periods: Vec<[u64; 2]>,
        allows_lost_epochs: bool,
    }

    impl Fixture {
        fn new(relay_count: usize) -> Self {
            let (mut entries, mut relays) = (Vec::new(), Vec::new());
            for (index, info) in TestNetwork::new(relay_count).network.genesis.relays().enumerate() {
                let mut relay = RelayReport::default();
                (relay.id, relay.name, relay.roster, relay.state) = (info.id, index.to_string(), "active", "ready");
                relay.replica = (index < 5).then(|| if index == 0 { "leader" } else { "running" }.into());
                relay.repair_backlog_epochs = Some(0);
                entries.push(wire::RelayEntry { name: relay.name.clone(), first_epoch: 0, ..info.to_wire() });
                relays.push(relay);
            }
            Self {
                entries,
                relays,
                ignored_names: Vec::new(),
                handover: None,
                uncertain_periods: Vec::new(),
                allows_lost_epochs: false,
            }
        }

        fn cut_link(&mut self, left_index: usize, right_index: usize) {
            for (index, peer_index) in [(left_index, right_index), (right_index, left_index)] {
                let peer_id = self.relays[peer_index].id;
                self.relays[index].unreachable_ids.push(peer_id);
            }
        }

        fn list_reasons(&self) -> String {
            let encoded = wire::Directory { relays: self.entries.clone(), ..Default::default() }.encode_to_vec();
            let directory = &Directory::decode(&TestNetwork::new(5).network, encoded.into()).unwrap();
            let departures = &mut list_departures(directory, Epoch(0), &Default::default());
            departures
                .iter_mut()
                .for_each(|departure| departure.handover = self.handover.unwrap_or(departure.handover));
            let Self { ref relays, ref ignored_names, allows_lost_epochs, .. } = *self;
            let input = CheckInput {
                epoch: EPOCH,
                directory,
                relays,
                departures,
                registry_problems: &[],
                uncertain_periods: &self.uncertain_periods,
                ignored_names,
                allows_lost_epochs,
            };
            let error = check_network(&input).err().map(|error| error.to_string()).unwrap_or_default();
            error.trim_start_matches("it is not safe to take a relay down: ").into()
        }
    }

    fn list_reasons(relay_count: usize, ignored_name: Option<&'static str>, edit: fn(&mut [RelayReport])) -> String {
        let ignored_names = Vec::from_iter(ignored_name.map(String::from));
        let mut fixture = Fixture { ignored_names, ..Fixture::new(relay_count) };
        edit(&mut fixture.relays);
        fixture.list_reasons()
    }

    #[test]
    fn joining_replica_does_not_stand_in_for_an_absent_relay() {
        let mut fixture = Fixture::new(6);
        fixture.relays[5].state = "unreachable";
        (fixture.relays[4].is_inactive, fixture.relays[4].state, fixture.entries[4].first_epoch) =
            (true, "not_ready", 70);
        assert_eq!(fixture.list_reasons(), "the 5 relays of epoch 10 have none to spare without 5");
    }

    #[test]
    fn roster_after_a_published_change_needs_a_spare_relay_too() {
        let mut fixture = Fixture::new(7);
        (fixture.relays[6].state, fixture.entries[5].end_epoch) = ("unreachable", Some(70));
        assert_eq!(fixture.list_reasons(), "");
        fixture.entries[4].end_epoch = Some(70);
        assert_eq!(fixture.list_reasons(), "the 5 relays of epoch 70 have none to spare without 6");
    }

    #[test]
    fn relays_that_only_the_operator_reaches_count_as_absent() {
        let mut fixture = Fixture::new(9);
        let ids = Vec::from_iter(fixture.relays.iter().map(|relay| relay.id));
        fixture.relays[7..].iter_mut().for_each(|relay| relay.unreachable_ids = ids[..7].to_vec());
        assert_eq!(fixture.list_reasons(), "too many relays are absent: 7, 8");
        fixture.relays[..7].iter_mut().for_each(|relay| relay.unreachable_ids = ids[7..].to_vec());
        assert_eq!(fixture.list_reasons(), "too many relays are absent: 7, 8");
    }

    #[test]
    fn two_sites_of_replicas_that_only_the_leader_connects_fail_the_check() {
        for relay_count in [5, 9, 40] {
            let mut fixture = Fixture::new(relay_count);
            [(1, 3), (1, 4), (2, 3), (2, 4)].into_iter().for_each(|(left, right)| fixture.cut_link(left, right));
            assert_ne!(fixture.list_reasons(), "", "relay_count = {relay_count}");
        }
    }

    #[test]
    fn one_broken_link_or_one_relay_that_denies_its_links_passes_the_check() {
        for relay_count in [6, 9, 40] {
            let mut fixture = Fixture::new(relay_count);
            fixture.cut_link(0, 5);
            assert_eq!(fixture.list_reasons(), "", "relay_count = {relay_count}");
            fixture.relays[5].unreachable_ids = fixture.relays.iter().map(|relay| relay.id).collect();
            assert_eq!(fixture.list_reasons(), "", "relay_count = {relay_count}");
        }
    }

    #[test]
    fn link_graph_that_passes_leaves_five_of_seven_relays_a_vote_quorum_without_any_one() {
        let mut fixture = Fixture::new(7);
        let links = Vec::from_iter((5..7).flat_map(|left| (0..left).map(move |right| (left, right))));
        for cut_mask in 0..1 << links.len() {
            fixture.relays.iter_mut().for_each(|relay| relay.unreachable_ids.clear());
            let cut_links = links.iter().enumerate().filter(|(bit, _)| cut_mask >> bit & 1 == 1);
            cut_links.for_each(|(_, &(left, right))| fixture.cut_link(left, right));
            if !fixture.list_reasons().is_empty() {
                continue;
            }
            for stopped in &fixture.relays {
                let running = || fixture.relays.iter().filter(|relay| relay.id != stopped.id);
                let has_quorum = |relay: &&RelayReport| {
                    running().filter(|peer| !relay.unreachable_ids.contains(&peer.id)).count() >= 5
                };
                assert!(running().filter(has_quorum).count() >= 5, "cut_mask = {cut_mask:b}");
            }
        }
    }

    #[test]
    fn leaver_whose_name_is_reused_is_ignored_by_its_id() {
        let mut fixture = Fixture { handover: Some(Handover::PendingShares), ..Fixture::new(9) };
        let leaver_id = fixture.relays.pop().unwrap().id.to_string();
        (fixture.entries[8].name, fixture.entries[8].end_epoch) = ("7".into(), Some(EPOCH.0));
        fixture.ignored_names = vec![leaver_id.clone()];
        assert_eq!(fixture.list_reasons(), "");
        fixture.ignored_names = vec!["7".into()];
        let reasons = fixture.list_reasons();
        assert!(reasons.contains("names several relays") && reasons.contains(&leaver_id), "{reasons}");
        (fixture.handover, fixture.relays[7].state) = (Some(Handover::Done), "not_ready");
        assert_eq!(fixture.list_reasons(), "");
    }

    #[test]
    fn starting_relay_fails_the_check_before_its_peers_reach_it() {
        let mut fixture = Fixture::new(9);
        let relay_id = fixture.relays[8].id;
        fixture.relays[..8].iter_mut().for_each(|relay| relay.unreachable_ids = vec![relay_id]);
        fixture.relays[8].state = "not_ready";
        assert_eq!(fixture.list_reasons(), "8 is not ready");
    }

    #[test]
    fn lost_epoch_fails_the_check_unless_it_is_allowed() {
        let mut fixture = Fixture::new(9);
        fixture.relays[8].lost_epochs = Some(2);
        assert_eq!(fixture.list_reasons(), "8 has 2 lost epoch(s)");
        fixture.allows_lost_epochs = true;
        assert_eq!(fixture.list_reasons(), "");
    }

    #[test]
    fn uncertain_period_fails_the_check_unless_lost_epochs_are_allowed() {
        let mut fixture = Fixture { uncertain_periods: vec![[3, 7]], ..Fixture::new(9) };
        assert_eq!(fixture.list_reasons(), "a restore has left the epochs 3 to 7 uncertain");
        fixture.allows_lost_epochs = true;
        assert_eq!(fixture.list_reasons(), "");
    }

    #[test]
    fn pending_handover_of_a_departed_relay_fails_the_check() {
        let mut fixture = Fixture::new(9);
        fixture.relays.pop();
        fixture.entries[8].end_epoch = Some(EPOCH.0);
        assert_eq!(fixture.list_reasons(), "the handover from 8 is pending");
    }

    #[test]
    fn pending_shares_of_two_leavers_are_accepted_beside_an_ignored_relay() {
        let mut fixture = Fixture { handover: Some(Handover::PendingShares), ..Fixture::new(9) };
        fixture.relays.truncate(7);
        fixture.relays[6].state = "not_ready";
        fixture.entries[7..].iter_mut().for_each(|entry| entry.end_epoch = Some(EPOCH.0));
        fixture.ignored_names = vec!["6".into(), "7".into()];
        assert_eq!(fixture.list_reasons(), "the handover from 8 is pending");
        fixture.ignored_names.push("8".into());
        assert_eq!(fixture.list_reasons(), "");
    }

    #[test]
    fn one_volunteer_may_be_absent() {
        assert_eq!(list_reasons(9, None, |_| {}), "");
        assert_eq!(list_reasons(6, None, |relays| relays[5].state = "unreachable"), "");
        let stop_two =
            |relays: &mut [RelayReport]| relays[7..].iter_mut().for_each(|relay| relay.state = "unreachable");
        assert_eq!(list_reasons(9, None, stop_two), "too many relays are absent: 7, 8");
    }

    #[test]
    fn recovering_relay_fails_the_check_unless_it_is_joining() {
        assert_eq!(
            list_reasons(9, None, |relays| relays[8].repair_backlog_epochs = Some(3)),
            "8 has 3 epoch(s) to repair"
        );
        assert_eq!(list_reasons(9, None, |relays| relays[8].state = "not_ready"), "8 is not ready");
        assert_eq!(list_reasons(9, None, |relays| (relays[8].is_inactive, relays[8].state) = (true, "not_ready")), "");
    }

    #[test]
    fn every_replica_must_be_healthy() {
        assert_eq!(list_reasons(9, None, |relays| relays[1].state = "unreachable"), "replica 1 is absent");
        assert_eq!(
            list_reasons(9, None, |relays| relays[1].replica = Some("recovering".into())),
            "replica 1 is recovering"
        );
        assert_eq!(
            list_reasons(9, None, |relays| relays[0].replica = Some("running".into())),
            "the registry has no leader"
        );
    }

    #[test]
    fn ignored_relay_uses_up_the_one_absence() {
        assert_eq!(list_reasons(9, Some("8"), |relays| relays[8].repair_backlog_epochs = Some(u64::MAX)), "");
        assert_eq!(
            list_reasons(9, Some("8"), |relays| relays[7].state = "unreachable"),
            "too many relays are absent: 7, 8"
        );
        assert_eq!(list_reasons(9, Some("x"), |_| {}), "--ignore: no relay is named \"x\"");
    }
}
