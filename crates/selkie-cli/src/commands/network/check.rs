//! `selkie network status --check`: whether, with any one more relay down, messages flow, the registry commits and
//! nothing is lost.
//!
//! A group of stores keeps every accepted message with two of its relays gone. Each cell and each group may therefore
//! lack one relay already, if it has the relays for its quorum. A running relay that is not ready or has a repair backlog is
//! recovering, and is waited for.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, ensure};
use selkie_protocol::{Directory, DomainKind, Epoch, MAX_LOST_SHARDS, RelayId, RelayInfo, Shortfall, WRITE_QUORUM};

use super::departures::{Departure, Handover};
use super::duties::{Duty, DutyKind, MAX_MISSING_COUNT, collect_member_ids, list_duties, list_rosters};
use super::links::{BrokenLinks, find_cut_off_relays};
use super::status::RelayReport;
use crate::commands::roster::resolve_label;
use crate::output::describe_epoch;

/// One relay in this many may be missing. The registry would take more for a partition.
const MAX_MISSING_DIVISOR: usize = 5;
/// Each holder of a part reports its missing shard, and a part that a wipe could destroy has more holders than this, or
/// fails the count of losses. So a relay that this few cannot ask has shown its shard to the others.
const MAX_UNCONFIRMED_REPORTS: usize = 2;

/// What the check judges.
pub(super) struct CheckInput<'a> {
    pub epoch: Epoch,
    pub first_retained_epoch: Epoch,
    pub directory: &'a Directory,
    pub relays: &'a [RelayReport],
    pub departures: &'a [Departure],
    pub registry_problems: &'a [String],
    pub uncertain_periods: &'a [[u64; 2]],
    /// The relays with these names or ids count as unreachable.
    pub ignored_names: &'a [String],
    pub allows_lost_epochs: bool,
    /// Whether the relay that goes down is certain to return with its disk.
    pub keeps_disk: bool,
    /// Whether the operator accepts that one host, owner or provider has a write quorum.
    pub allows_domain_quorum: bool,
}

/// What a relay contributes to its duties.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Condition {
    Serving,
    NotReady,
    /// It lacks messages of this many epochs, but counts for the quorums.
    Repairing(u64),
    /// It is ignored, cut off, or has not answered. It may still serve others.
    Absent,
}

/// The input, who holds what, and the relays that do not count although they have answered.
struct Check<'a> {
    input: &'a CheckInput<'a>,
    duties: Vec<Duty>,
    custodian_ids: BTreeSet<RelayId>,
    ignored_ids: BTreeSet<RelayId>,
    cut_off_ids: BTreeSet<RelayId>,
}

/// Returns those of `candidate_labels` whose relays can go down together now. Without any, all names are candidates.
///
/// A relay that is recovering counts as missing, but still serves. So only one that is down may go down in any case.
pub(super) fn list_stoppable_relays(input: &CheckInput, candidate_labels: &[String]) -> Result<Vec<String>> {
    let candidates = input.resolve_candidates(candidate_labels)?;
    let (check, _) = Check::new(input)?;
    let mut reasons = [input.registry_problems, input.find_leader_reason().as_slice()].concat();
    reasons.extend(check.list_custody_reasons());
    ensure!(reasons.is_empty(), "it is not safe to take a relay down: {}", reasons.join("; "));

    let is_missing =
        |relay: &&RelayReport| check.get_condition(relay) != Condition::Serving || relay.is_lagging_replica();
    let mut missing_ids = BTreeSet::from_iter(input.relays.iter().filter(is_missing).map(|relay| relay.id));
    let replica_ids = Vec::from_iter(input.relays.iter().filter(|it| it.replica.is_some()).map(|relay| relay.id));
    let active_ids = Vec::from_iter(input.relays.iter().filter(|relay| !relay.is_inactive).map(|relay| relay.id));
    let mut limits = Vec::from_iter(check.duties.iter().map(|duty| (&duty.member_ids, duty.get_max_missing_count())));
    limits.extend([(&replica_ids, 1), (&active_ids, (active_ids.len() / MAX_MISSING_DIVISOR).max(MAX_MISSING_COUNT))]);

    let mut labels = Vec::new();
    for (label, relays) in candidates {
        let mut next_missing_ids = missing_ids.clone();
        next_missing_ids.extend(relays.iter().map(|relay| relay.id));
        let is_stoppable = |relay: &&RelayReport| {
            let has_room = |&(ids, max_count): &(&Vec<RelayId>, usize)| {
                !ids.contains(&relay.id) || ids.iter().filter(|id| next_missing_ids.contains(id)).count() <= max_count
            };
            limits.iter().all(has_room) || input.is_down(relay)
        };
        if relays.iter().all(is_stoppable) {
            missing_ids = next_missing_ids;
            labels.push(label.to_owned());
        }
    }
    let missing_names = Vec::from_iter(input.relays.iter().filter(is_missing).map(|relay| relay.name.as_str()));
    ensure!(
        !labels.is_empty(),
        "no relay can go down while these are absent or recovering: {}",
        missing_names.join(", ")
    );
    Ok(labels)
}

/// Fails with every reason not to take a relay down.
pub(super) fn check_network(input: &CheckInput) -> Result<()> {
    let (check, cut_off_relays) = Check::new(input)?;
    let mut reasons = check.list_relay_reasons();
    reasons.extend_from_slice(input.registry_problems);
    reasons.extend(check.find_roster_reason());
    reasons.extend(input.find_domain_reason().filter(|_| !input.allows_domain_quorum));
    reasons.extend(check.list_custody_reasons());
    reasons
        .extend(check.find_shard_reason().or_else(|| check.find_degraded_shard_reason()).filter(|_| !input.keeps_disk));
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

/// How many more relays each cell and each group of stores of the current roster can lose before it lacks its quorum.
pub(super) struct Margins {
    pub cells: Vec<isize>,
    pub store_groups: Vec<isize>,
}

/// Counts the members that are ready and not absent. A repair backlog does not keep a relay out of a quorum.
pub(super) fn compute_margins(input: &CheckInput) -> Result<Margins> {
    let (check, _) = Check::new(input)?;
    let is_counted = |relay: &&RelayReport| relay.state == "ready" && !check.is_absent(relay);
    let serving_ids = BTreeSet::from_iter(input.relays.iter().filter(is_counted).map(|relay| relay.id));
    let list_margins = |kind| {
        let duties = check.duties.iter().filter(|duty| duty.kind == kind);
        let count_serving = |duty: &Duty| duty.member_ids.iter().filter(|id| serving_ids.contains(id)).count();
        duties.map(|duty| count_serving(duty) as isize - duty.quorum as isize).collect()
    };
    Ok(Margins {
        cells: list_margins(DutyKind::Cell(input.epoch)),
        store_groups: list_margins(DutyKind::Stores(input.epoch)),
    })
}

pub(super) fn describe_uncertain_period([first_epoch, last_epoch]: &[u64; 2]) -> String {
    format!("a restore has left the epochs {first_epoch} to {last_epoch} uncertain")
}

impl CheckInput<'_> {
    /// Pairs each label with the relays that have it and are not removed. Replicas need a round each, so they come first.
    fn resolve_candidates<'a>(&'a self, labels: &'a [String]) -> Result<Vec<(&'a str, Vec<&'a RelayReport>)>> {
        let mut indices = BTreeMap::<&str, Vec<usize>>::new();
        for (index, relay) in self.relays.iter().enumerate() {
            let id = relay.id.to_string();
            let own_labels = labels.iter().filter(|&label| *label == relay.name || *label == id);
            for label in own_labels.chain(labels.is_empty().then_some(&relay.name)) {
                indices.entry(label).or_default().push(index);
            }
        }
        if let Some(label) = labels.iter().find(|label| !indices.contains_key(label.as_str())) {
            resolve_label(self.directory, label)?;
            return Err(anyhow!("relay {label} has been removed; its handover says when it may stop"));
        }
        let mut candidates = Vec::from_iter(indices);
        candidates
            .sort_by_key(|(_, indices)| (indices.iter().all(|&it| self.relays[it].replica.is_none()), indices[0]));
        let list_relays = |indices: Vec<usize>| indices.into_iter().map(|index| &self.relays[index]).collect();
        Ok(candidates.into_iter().map(|(label, indices)| (label, list_relays(indices))).collect())
    }

    /// Whether `relay` serves nobody: it has not answered, and most of the roster has and does not reach it either.
    fn is_down(&self, relay: &RelayReport) -> bool {
        let active_relays = self.relays.iter().filter(|relay| !relay.is_inactive);
        let witnesses = active_relays.clone().filter(|witness| witness.repair_backlog_epochs.is_some());
        ["unreachable", "incompatible"].contains(&relay.state)
            && 2 * witnesses.clone().count() > active_relays.count()
            && witnesses.clone().all(|witness| witness.unreachable_ids.contains(&relay.id))
    }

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

    fn find_leader_reason(&self) -> Option<String> {
        let has_leader = self.relays.iter().any(|relay| relay.replica.as_deref() == Some("leader"));
        (!has_leader).then(|| "the registry has no leader".into())
    }

    /// Names a host, owner or provider that can accept a message alone, and so lose it.
    ///
    /// A roster that is all in one domain without a declaration is a test network on one machine or subnet.
    fn find_domain_reason(&self) -> Option<String> {
        let is_declared =
            |name: &String| self.directory.relays().any(|relay| [&relay.owner, &relay.provider].contains(&name));
        let is_quorum = |Shortfall { kind, name, domain_count, store_seat_count, .. }: &Shortfall| {
            *kind != DomainKind::Region && *store_seat_count >= WRITE_QUORUM && (*domain_count > 1 || is_declared(name))
        };
        let mut shortfalls = list_rosters(self.directory, self.epoch).flat_map(|(_, roster)| roster.list_shortfalls());
        let (kind, name) = shortfalls.find(is_quorum).map(|it| (it.kind, it.name)).or_else(|| {
            self.directory.find_stored_quorum(self.first_retained_epoch..self.epoch).map(|it| (it.kind, it.name))
        })?;
        let kind = kind.name();
        Some(format!("the {kind} {name} has a write quorum, so its loss can lose messages (see --allow-domain-quorum)"))
    }
}

impl<'a> Check<'a> {
    /// Also returns the peers that each cut-off relay lacks.
    fn new(input: &'a CheckInput<'a>) -> Result<(Self, BrokenLinks)> {
        let ignored_ids =
            input.ignored_names.iter().map(|label| input.resolve_ignored(label)).collect::<Result<_>>()?;
        let duties = list_duties(input.directory, input.first_retained_epoch, input.epoch);
        let custodian_ids = collect_member_ids(duties.iter().filter(|duty| duty.kind == DutyKind::Custody));
        let mut check = Self { input, duties, custodian_ids, ignored_ids, cut_off_ids: BTreeSet::new() };
        let present_relays =
            Vec::from_iter(input.relays.iter().filter(|relay| !check.is_unreachable_or_ignored(relay)));
        let rosters = Vec::from_iter(list_rosters(input.directory, input.epoch).map(|(_, roster)| roster));
        let cut_off_relays = find_cut_off_relays(&present_relays, &rosters);
        check.cut_off_ids.extend(cut_off_relays.keys());
        Ok((check, cut_off_relays))
    }

    /// A relay outside the current roster is never ready, and its backlog matters only while it is a custodian.
    fn get_condition(&self, relay: &RelayReport) -> Condition {
        let holds_messages = !relay.is_inactive || self.custodian_ids.contains(&relay.id);
        match relay.repair_backlog_epochs {
            _ if self.is_unreachable_or_ignored(relay) => Condition::Absent,
            _ if relay.state != "ready" && !relay.is_inactive => Condition::NotReady,
            // It has refused the query, as after the loss of its disk.
            None if holds_messages => Condition::NotReady,
            Some(epoch_count @ 1..) if holds_messages => Condition::Repairing(epoch_count),
            // This comes last, because a relay that has just started also looks cut off.
            _ if self.cut_off_ids.contains(&relay.id) => Condition::Absent,
            _ => Condition::Serving,
        }
    }

    fn is_absent(&self, relay: &RelayReport) -> bool {
        self.is_unreachable_or_ignored(relay) || self.cut_off_ids.contains(&relay.id)
    }

    fn is_unreachable_or_ignored(&self, relay: &RelayReport) -> bool {
        !relay.is_reachable() || self.ignored_ids.contains(&relay.id)
    }

    fn list_relay_reasons(&self) -> Vec<String> {
        let (mut reasons, mut absent_relays) = (Vec::from_iter(self.input.find_leader_reason()), Vec::new());
        for relay in self.input.relays {
            let name = &relay.name;
            match (relay.replica.as_deref(), self.get_condition(relay)) {
                (Some(_), _) if self.is_absent(relay) => reasons.push(format!("replica {name} is absent")),
                (Some(phase), _) if relay.is_lagging_replica() => reasons.push(format!("replica {name} is {phase}")),
                (_, Condition::Absent) => absent_relays.push(relay),
                (_, Condition::NotReady) => reasons.push(format!("{name} is not ready")),
                (_, Condition::Repairing(count)) => reasons.push(format!("{name} has {count} epoch(s) to repair")),
                (_, Condition::Serving) => {}
            }
        }
        let mut crowded_ids = BTreeSet::<RelayId>::new();
        for Duty { member_ids, .. } in &self.duties {
            let ids = Vec::from_iter(absent_relays.iter().map(|relay| relay.id).filter(|id| member_ids.contains(id)));
            crowded_ids.extend(ids.iter().filter(|_| ids.len() >= MAX_MISSING_COUNT));
        }
        absent_relays.retain(|relay| crowded_ids.contains(&relay.id));
        if !absent_relays.is_empty() {
            let names = Vec::from_iter(absent_relays.iter().map(|relay| relay.name.as_str()));
            reasons.push(format!("too many relays are absent: {}", names.join(", ")));
        }
        reasons
    }

    /// Names the first roster, from the current one on, with a cell or a group of stores that has no relay to spare.
    fn find_roster_reason(&self) -> Option<String> {
        let &CheckInput { directory, epoch, .. } = self.input;
        if directory.get_roster(epoch).is_none() {
            let next_epoch = list_rosters(directory, epoch).next().map(|(epoch, _)| describe_epoch(epoch));
            let next = next_epoch.map_or(String::new(), |epoch| format!(", and no message flows before {epoch}"));
            return Some(format!("epoch {epoch} has no roster{next}"));
        }
        let absent_relays = Vec::from_iter(self.input.relays.iter().filter(|relay| self.is_absent(relay)));
        self.duties.iter().find_map(|Duty { kind, member_ids, quorum }| {
            let (DutyKind::Cell(epoch) | DutyKind::Stores(epoch)) = kind else { return None };
            let absent_members = absent_relays.iter().filter(|relay| member_ids.contains(&relay.id));
            let absent_names: Vec<_> = absent_members.map(|relay| relay.name.as_str()).collect();
            (absent_names.len() + quorum >= member_ids.len()).then(|| {
                let (relay_count, names) = (member_ids.len(), absent_names.join(", "));
                format!("the {relay_count} relays of epoch {epoch} have none to spare without {names}")
            })
        })
    }

    fn find_degraded_shard_reason(&self) -> Option<String> {
        let relays = self.input.relays.iter().filter(|relay| relay.degraded_shard_epochs > 0);
        let mut report_counts = BTreeMap::<RelayId, usize>::new();
        for &holder_id in relays.clone().flat_map(|relay| &relay.unconfirmed_holder_ids) {
            *report_counts.entry(holder_id).or_default() += 1;
        }
        let lacks_shards = |RelayReport { unconfirmed_holder_ids: ids, .. }: &RelayReport| {
            ids.is_empty() || ids.iter().any(|id| report_counts[id] > MAX_UNCONFIRMED_REPORTS)
        };
        let relays = relays.filter(|relay| lacks_shards(relay) && !self.is_absent(relay));
        let names = Vec::from_iter(relays.map(|relay| relay.name.as_str())).join(", ");
        (!names.is_empty()).then(|| format!("attachments on {names} still lack shards (see --keep-disk)"))
    }

    /// Readers of 0.4.0 ask no successor, and any relays that have lost shards of a part's epoch may be among its named stores.
    fn find_shard_reason(&self) -> Option<String> {
        let has_unknown_shards =
            |relay: &RelayReport| self.is_unreachable_or_ignored(relay) || relay.has_unverified_shards;
        let relays = self.input.relays.iter().map(|relay| match has_unknown_shards(relay) {
            true => (relay.id, &relay.name, u64::MAX),
            false => (relay.id, &relay.name, relay.lost_end_epoch),
        });
        let is_removed = |departure: &&Departure| self.input.relays.iter().all(|relay| relay.id != departure.id);
        let departures = self.input.departures.iter().filter(is_removed);
        let losses = relays.chain(departures.map(|it| (it.id, &it.name, it.get_lost_end_epoch())));
        let losses = Vec::from_iter(losses.filter(|&(.., end_epoch)| end_epoch > 0));
        self.input.relays.iter().filter(|relay| !self.is_unreachable_or_ignored(relay)).find_map(|relay| {
            let first_epoch = relay.first_shard_epoch?;
            let others = losses.iter().filter(|&&(id, _, end_epoch)| id != relay.id && end_epoch > first_epoch);
            let names = Vec::from_iter(others.map(|(_, name, _)| name.as_str()));
            (names.len() >= MAX_LOST_SHARDS).then(|| {
                let names = names.join(", ");
                let cause = match self.input.relays.iter().any(|relay| relay.has_unverified_shards) {
                    true => "lack their shards, or cannot verify them as in release 0.4.0",
                    false => "lack their shards",
                };
                format!("a wipe could lose attachments, because {names} {cause} (see --keep-disk)")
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
                Handover::Missing | Handover::PendingShards | Handover::Unreachable | Handover::Done => false,
            })
            .map(|departure| format!("the handover from {} is pending", departure.name));
        let uncertain_periods = self.input.uncertain_periods.iter().filter(|_| !self.input.allows_lost_epochs);
        losses.chain(uncertain_periods.map(describe_uncertain_period)).chain(handovers)
    }
}

#[cfg(test)]
mod tests {
    mod faults;

    use prost::Message;
    use selkie_protocol::testing::TestNetwork;
    use selkie_protocol::{Group, wire};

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
        keeps_disk: bool,
        allows_domain_quorum: bool,
        first_retained_epoch: Epoch,
        /// The first epoch of the seat table.
        seat_table_epoch: Option<Epoch>,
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
                keeps_disk: false,
                allows_domain_quorum: false,
                first_retained_epoch: Epoch(0),
                seat_table_epoch: None,
            }
        }

        fn cut_link(&mut self, left_index: usize, right_index: usize) {
            for (index, peer_index) in [(left_index, right_index), (right_index, left_index)] {
                let peer_id = self.relays[peer_index].id;
                self.relays[index].unreachable_ids.push(peer_id);
            }
        }

        fn judge_input<T>(&self, judge: impl FnOnce(&CheckInput) -> T) -> T {
            let encoded = wire::Directory { relays: self.entries.clone(), ..Default::default() }.encode_to_vec();
            let directory = Directory::decode(&TestNetwork::new(5).network, encoded.into()).unwrap();
            let changes = directory.list_roster_changes().filter(|&epoch| Some(epoch) > self.seat_table_epoch);
            let epochs = self.seat_table_epoch.map_or(Vec::new(), |epoch| [epoch].into_iter().chain(changes).collect());
            let directory = &epochs.into_iter().fold(directory, |directory, epoch| directory.plan_seats(epoch));
            let departures = &mut list_departures(directory, Epoch(0), EPOCH, &Default::default());
            departures
                .iter_mut()
                .for_each(|departure| departure.handover = self.handover.unwrap_or(departure.handover));
            let Self { ref relays, ref ignored_names, allows_lost_epochs, .. } = *self;
            let input = CheckInput {
                epoch: EPOCH,
                first_retained_epoch: self.first_retained_epoch,
                directory,
                relays,
                departures,
                registry_problems: &[],
                uncertain_periods: &self.uncertain_periods,
                ignored_names,
                allows_lost_epochs,
                keeps_disk: self.keeps_disk,
                allows_domain_quorum: self.allows_domain_quorum,
            };
            judge(&input)
        }

        fn list_reasons(&self) -> String {
            let error = self.judge_input(check_network).err().map(|error| error.to_string()).unwrap_or_default();
            error.trim_start_matches("it is not safe to take a relay down: ").into()
        }
    }

    fn list_reasons(relay_count: usize, ignored_name: Option<&'static str>, edit: fn(&mut [RelayReport])) -> String {
        let ignored_names = Vec::from_iter(ignored_name.map(String::from));
        let mut fixture = Fixture { ignored_names, ..Fixture::new(relay_count) };
        edit(&mut fixture.relays);
        fixture.list_reasons()
    }

    impl Fixture {
        /// Returns the indices of the stoppable relays among `indices`.
        fn list_stoppable(&self, indices: impl IntoIterator<Item = usize>) -> Vec<usize> {
            let labels = Vec::from_iter(indices.into_iter().map(|index| index.to_string()));
            self.list_stoppable_labels(&labels).iter().map(|label| label.parse().unwrap()).collect()
        }

        fn list_stoppable_labels(&self, labels: &[String]) -> Vec<String> {
            self.judge_input(|input| list_stoppable_relays(input, labels).unwrap_or_default())
        }

        /// Removes the last `relay_count` relays in epoch 5.
        fn remove_relays(&mut self, relay_count: usize) {
            self.relays.truncate(self.relays.len() - relay_count);
            self.entries[self.relays.len()..].iter_mut().for_each(|entry| entry.end_epoch = Some(5));
            self.handover = Some(Handover::Done);
        }

        /// Returns the most of `indices` among the custodians of one group of stores, in any epoch up to `EPOCH`.
        fn count_custodians(&self, indices: &[usize]) -> usize {
            let ids = BTreeSet::from_iter(indices.iter().map(|&index| self.relays[index].id));
            self.judge_input(|&CheckInput { directory, .. }| {
                let counts = (0..=EPOCH.0).map(Epoch).flat_map(|epoch| {
                    let groups = directory.get_roster(epoch).unwrap().list_store_groups();
                    groups.map(move |group| directory.get_group_custodians(epoch, group, EPOCH))
                });
                counts.map(|relays| relays.iter().filter(|relay| ids.contains(&relay.id)).count()).max().unwrap()
            })
        }

        /// Restarts all relays in rounds, and returns the most custodians of one group that a round has stopped.
        fn count_stopped_custodians(&self) -> usize {
            let (mut remaining, mut max_count) = (BTreeSet::from_iter(0..self.relays.len()), 0);
            while !remaining.is_empty() {
                let batch = self.list_stoppable(remaining.clone());
                assert!(!batch.is_empty(), "none of {remaining:?} is stoppable");
                max_count = max_count.max(self.count_custodians(&batch));
                remaining.retain(|index| !batch.contains(index));
            }
            max_count
        }

        /// Returns the most of `indices` in one cell or group of stores.
        fn count_in_one_group(&self, indices: &[usize]) -> usize {
            let count_members = |group: Group| indices.iter().filter(|&&it| group.contains(self.relays[it].id)).count();
            self.judge_input(|input| {
                let roster = input.directory.get_roster(EPOCH).unwrap();
                roster.list_cells().chain(roster.list_store_groups()).map(count_members).max().unwrap()
            })
        }
    }

    #[test]
    fn margins_fall_with_each_member_that_is_absent_or_not_ready() {
        let mut fixture = Fixture::new(7);
        let list_margins = |fixture: &Fixture| {
            let Margins { cells, store_groups } = fixture.judge_input(compute_margins).unwrap();
            [cells, store_groups].map(|margins| Vec::from_iter(BTreeSet::from_iter(margins)))
        };
        fixture.relays[0].repair_backlog_epochs = Some(1);
        assert_eq!(list_margins(&fixture), [[2], [3]]);
        (fixture.relays[1].state, fixture.relays[2].state) = ("unreachable", "not_ready");
        assert_eq!(list_margins(&fixture), [[0], [1]]);
        fixture.relays[3].state = "undialable";
        assert_eq!(list_margins(&fixture), [[-1], [0]]);
    }

    #[test]
    fn fourth_loss_of_shards_is_refused_until_the_older_shards_have_expired() {
        let mut fixture = Fixture::new(12);
        fixture.remove_relays(1);
        fixture.relays.iter_mut().for_each(|relay| relay.first_shard_epoch = Some(4));
        fixture.relays[5..7].iter_mut().for_each(|it| (it.lost_end_epoch, it.first_shard_epoch) = (8, Some(8)));
        assert_eq!(fixture.list_reasons(), "");
        fixture.handover = Some(Handover::Unreachable);
        let expected = "a wipe could lose attachments, because 5, 6, 11 lack their shards (see --keep-disk)";
        assert_eq!(fixture.list_reasons(), expected);
        fixture.relays.iter_mut().for_each(|relay| relay.first_shard_epoch = relay.first_shard_epoch.max(Some(5)));
        assert_eq!(fixture.list_reasons(), "");
        fixture.relays[7].state = "unreachable";
        assert_eq!(fixture.list_reasons(), expected.replace("11", "7"));
        fixture.keeps_disk = true;
        assert_eq!(fixture.list_reasons(), "");
    }

    #[test]
    fn wipe_is_refused_while_a_present_relay_has_a_part_that_lacks_a_shard() {
        let mut fixture = Fixture::new(12);
        fixture.relays[6].degraded_shard_epochs = 1;
        assert_eq!(fixture.list_reasons(), "attachments on 6 still lack shards (see --keep-disk)");
        fixture.keeps_disk = true;
        assert_eq!(fixture.list_reasons(), "");
        (fixture.keeps_disk, fixture.ignored_names) = (false, vec!["6".into()]);
        assert_eq!(fixture.list_reasons(), "");
    }

    #[test]
    fn shard_that_only_two_relays_cannot_confirm_allows_a_wipe() {
        let mut fixture = Fixture::new(12);
        let mut add_report = |index: usize, holder_index: usize| {
            let holder_ids = [fixture.relays[holder_index].id].into();
            (fixture.relays[index].degraded_shard_epochs, fixture.relays[index].unconfirmed_holder_ids) =
                (1, holder_ids);
            fixture.list_reasons()
        };
        assert_eq!([add_report(8, 9), add_report(9, 8), add_report(7, 9)], [""; 3]);
        assert_eq!(add_report(6, 9), "attachments on 6, 7, 8 still lack shards (see --keep-disk)");
    }

    #[test]
    fn relay_that_cannot_verify_its_shards_counts_as_a_loss() {
        let mut fixture = Fixture::new(12);
        fixture.relays.iter_mut().for_each(|relay| relay.first_shard_epoch = Some(4));
        fixture.relays[5..7].iter_mut().for_each(|relay| relay.has_unverified_shards = true);
        assert_eq!(fixture.list_reasons(), "");
        fixture.relays[7].lost_end_epoch = 8;
        let reasons = fixture.list_reasons();
        assert!(reasons.contains("5, 6, 7 lack their shards, or cannot verify them"), "{reasons}");
    }

    #[test]
    fn two_absent_relays_fail_the_check_only_if_they_share_a_cell_or_a_group() {
        let mut fixture = Fixture::new(60);
        fixture.relays[5].state = "unreachable";
        let results = (6..60).map(|index| {
            fixture.relays[index].state = "unreachable";
            let result = (fixture.count_in_one_group(&[5, index]), fixture.list_reasons().is_empty());
            fixture.relays[index].state = "ready";
            result
        });
        assert_eq!(BTreeSet::from_iter(results), [(1, true), (2, false)].into());
    }

    #[test]
    fn stoppable_relays_restart_400_in_few_rounds_beside_absent_ones_and_leave_every_margin() {
        let (mut fixture, absent_indices) = (Fixture::new(400), [50, 150, 250, 350]);
        absent_indices.iter().for_each(|&index| fixture.relays[index].state = "unreachable");
        let mut remaining = BTreeSet::from_iter((0..400).filter(|index| !absent_indices.contains(index)));
        for _ in 0..12 {
            let batch = if remaining.is_empty() { Vec::new() } else { fixture.list_stoppable(remaining.clone()) };
            let missing = [&batch[..], &absent_indices].concat();
            assert!(fixture.count_in_one_group(&missing) <= 2 && missing.len() <= 80);
            assert!(batch.iter().filter(|&&index| index < 5).count() <= 1);
            remaining.retain(|index| !batch.contains(index));
        }
        assert_eq!(remaining, BTreeSet::new());
    }

    #[test]
    fn groups_of_past_rosters_count_until_their_messages_expire() {
        let mut fixture = Fixture { seat_table_epoch: Some(Epoch(5)), ..Fixture::new(60) };
        // With shared owners, the seat table differs from the ring.
        fixture.entries.iter_mut().enumerate().for_each(|(index, entry)| entry.owner = format!("owner{}", index % 8));
        assert_eq!(fixture.count_stopped_custodians(), 2);
        let is_past_pair =
            |pair: &[usize; 2]| fixture.count_in_one_group(pair) == 1 && fixture.count_custodians(pair) == 2;
        let absent_indices = (6..60).map(|index| [5, index]).find(is_past_pair).unwrap();
        absent_indices.iter().for_each(|&index| fixture.relays[index].state = "unreachable");
        assert!(fixture.list_reasons().starts_with("too many relays are absent"));

        fixture.first_retained_epoch = Epoch(5);
        assert_eq!(fixture.list_reasons(), "");
    }

    #[test]
    fn round_leaves_room_for_the_successor_of_a_departed_store() {
        let mut fixture = Fixture::new(60);
        fixture.remove_relays(1);
        assert_eq!(fixture.count_stopped_custodians(), 2);
    }

    #[test]
    fn round_stops_at_most_two_custodians_after_several_departures() {
        let mut fixture = Fixture::new(60);
        fixture.remove_relays(15);
        let stopped_count = fixture.count_stopped_custodians();
        assert!(stopped_count <= 2, "a round stops {stopped_count} custodians of one group");
    }

    #[test]
    fn restarted_relay_delays_the_next_round_until_it_is_ready_unless_it_is_inactive() {
        let mut fixture = Fixture::new(7);
        fixture.relays[5..].iter_mut().for_each(|relay| relay.state = "not_ready");
        assert!(fixture.list_stoppable(0..5).is_empty());
        fixture.relays[6].is_inactive = true;
        assert_eq!(fixture.list_stoppable(0..5), [0]);
    }

    #[test]
    fn recovering_relays_and_replicas_use_up_the_margin() {
        let mut fixture = Fixture::new(7);
        assert_eq!([fixture.list_stoppable(0..7), Fixture::new(5).list_stoppable(0..5)], [vec![0, 5], vec![0]]);
        fixture.relays[1].replica = Some("recovering".into());
        assert_eq!(fixture.list_stoppable([0, 2, 5, 6]), [5]);
        fixture.relays[6].repair_backlog_epochs = Some(1);
        assert_eq!([fixture.list_stoppable([0, 2, 5]), fixture.list_stoppable([5, 6])], [vec![], vec![6]]);
        fixture.relays.iter_mut().for_each(|relay| relay.repair_backlog_epochs = Some(1));
        fixture.kill_relay(5);
        assert_eq!(fixture.list_stoppable(0..7), [5]);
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
