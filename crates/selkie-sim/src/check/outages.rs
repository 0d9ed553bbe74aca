//! Which relays were running and reachable when.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::history::{Event, History, RelayIndex, TimeMs, Topology};
use crate::link::Node;
use crate::workload::FaultAction;

pub(super) type Interval = Range<TimeMs>;

struct Partition {
    interval: Interval,
    isolated: BTreeSet<Node>,
}

/// The faults of a history, as intervals.
pub(super) struct Outages {
    /// The replica sets, each with the time from which it holds, in order.
    replica_sets: Vec<(TimeMs, Vec<RelayIndex>)>,
    /// Every relay's faults other than partitions.
    faults: BTreeMap<RelayIndex, Vec<(FaultAction, Interval)>>,
    /// By the index of their fault. An isolated relay is a partition of its own, with no phone: it cannot serve one.
    partitions: BTreeMap<(u32, Option<RelayIndex>), Partition>,
    /// The times at which a fault starts or ends, between the two extremes.
    boundaries: Vec<TimeMs>,
}

impl Outages {
    pub fn new(topology: &Topology, history: &History) -> Self {
        let mut end_times = BTreeMap::new();
        for event in &history.events {
            if let Event::FaultEnded { index, time_ms, relays } = event {
                end_times.extend(relays.iter().map(|relay| ((*index, Some(*relay)), *time_ms)));
                end_times.insert((*index, None), *time_ms);
            }
        }
        let mut faults: BTreeMap<_, _> = (0..topology.relay_count).map(|relay| (relay, Vec::new())).collect();
        let mut partitions = BTreeMap::new();
        for event in &history.events {
            let Event::FaultStarted { index, action, time_ms, relays, phones } = event else { continue };
            let get_end = |relay| end_times.get(&(*index, relay)).copied().unwrap_or(TimeMs::MAX);
            if *action == FaultAction::Partition {
                let empty = Partition { interval: *time_ms..get_end(None), isolated: BTreeSet::new() };
                let isolated = &mut partitions.entry((*index, None)).or_insert(empty).isolated;
                isolated.extend(relays.iter().copied().map(Node::Relay).chain(phones.iter().copied().map(Node::Phone)));
                continue;
            }
            for &relay in relays {
                let interval = match action {
                    FaultAction::Join => TimeMs::MIN..get_end(Some(relay)),
                    FaultAction::Leave => get_end(Some(relay))..TimeMs::MAX,
                    _ => *time_ms..get_end(Some(relay)),
                };
                if *action == FaultAction::Isolate {
                    partitions
                        .insert((*index, Some(relay)), Partition { interval, isolated: [Node::Relay(relay)].into() });
                } else {
                    faults.entry(relay).or_default().push((*action, interval));
                }
            }
        }
        let intervals = faults.values().flatten().map(|(_, interval)| interval);
        let intervals = intervals.chain(partitions.values().map(|partition| &partition.interval));
        let boundaries = intervals.flat_map(|interval| [interval.start, interval.end]);
        let replica_sets = collect_replica_sets(topology, history);
        let boundaries = boundaries.chain(replica_sets.iter().map(|(time_ms, _)| *time_ms));
        let boundaries = BTreeSet::from_iter(boundaries.chain([TimeMs::MAX])).into_iter().collect();
        Self { replica_sets, faults, partitions, boundaries }
    }

    pub fn list_relays(&self) -> impl ExactSizeIterator<Item = RelayIndex> {
        self.faults.keys().copied()
    }

    fn has_fault(&self, relay: RelayIndex, time_ms: TimeMs, matches: impl Fn(FaultAction) -> bool) -> bool {
        let mut faults = self.faults.get(&relay).into_iter().flatten();
        faults.any(|(action, interval)| matches(*action) && interval.contains(&time_ms))
    }

    /// Returns whether `relay` runs and follows the protocol. A skewed clock or a full disk excuses nothing.
    pub fn is_serving(&self, relay: RelayIndex, time_ms: TimeMs) -> bool {
        !self.has_fault(relay, time_ms, |action| !matches!(action, FaultAction::ClockSkew | FaultAction::DiskFull))
    }

    pub fn has_ever_lied(&self, relay: RelayIndex) -> bool {
        self.faults.get(&relay).into_iter().flatten().any(|(action, _)| *action == FaultAction::Lie)
    }

    /// Returns whether `relay` was wiped or rolled back during `interval`.
    pub fn has_lost_disk(&self, relay: RelayIndex, interval: &Interval) -> bool {
        self.faults.get(&relay).into_iter().flatten().any(|(action, fault)| {
            matches!(action, FaultAction::Wipe | FaultAction::Rollback) && interval.contains(&fault.start)
        })
    }

    /// Returns since when no fault other than a change of the roster has been in force, if none is at `end_ms`.
    pub fn find_recovery_time(&self, end_ms: TimeMs) -> Option<TimeMs> {
        let faults = self.faults.values().flatten();
        let faults = faults.filter(|(action, _)| !matches!(action, FaultAction::Join | FaultAction::Leave));
        let partition_ends = self.partitions.values().map(|partition| partition.interval.end);
        let last_end_ms = faults.map(|(_, interval)| interval.end).chain(partition_ends).fold(0, TimeMs::max);
        (last_end_ms <= end_ms).then_some(last_end_ms)
    }

    pub fn is_partitioned(&self, time_ms: TimeMs) -> bool {
        self.partitions.values().any(|partition| partition.interval.contains(&time_ms))
    }

    /// Returns whether `node` and `relay` can exchange messages in both directions.
    pub fn are_connected(&self, node: Node, relay: RelayIndex, time_ms: TimeMs) -> bool {
        let mut active = self.partitions.values().filter(|partition| partition.interval.contains(&time_ms));
        active.all(|Partition { isolated, .. }| isolated.contains(&node) == isolated.contains(&Node::Relay(relay)))
    }

    /// Returns whether `node` reaches a signing quorum of replicas that can commit.
    pub fn reaches_registry(&self, node: Node, time_ms: TimeMs) -> bool {
        let is_down = |action| !matches!(action, FaultAction::ClockSkew | FaultAction::Lie);
        let (_, members) = self.replica_sets.iter().rfind(|set| set.0 <= time_ms).expect("the first set has no start");
        let replicas = members.iter().copied().filter(|replica| !self.has_fault(*replica, time_ms, is_down));
        replicas.filter(|replica| self.are_connected(node, *replica, time_ms)).count()
            >= selkie_protocol::compute_signing_quorum(members.len())
    }

    /// Returns the intervals, in order, in which `predicate` holds. It may depend on the time only through faults.
    pub fn collect_intervals(&self, predicate: impl Fn(TimeMs) -> bool) -> Vec<Interval> {
        self.boundaries.windows(2).filter(|pair| predicate(pair[0])).map(|pair| pair[0]..pair[1]).collect()
    }
}

fn collect_replica_sets(topology: &Topology, history: &History) -> Vec<(TimeMs, Vec<RelayIndex>)> {
    let replacements = history.events.iter().filter_map(|event| match *event {
        Event::ReplicaReplaced { old_relay, new_relay, time_ms } => Some((time_ms, old_relay, new_relay)),
        _ => None,
    });
    let mut sets = vec![(TimeMs::MIN, Vec::from_iter(0..topology.replica_count))];
    for (time_ms, old_relay, new_relay) in BTreeSet::from_iter(replacements) {
        let members = sets[sets.len() - 1].1.iter().map(|relay| if *relay == old_relay { new_relay } else { *relay });
        sets.push((time_ms, members.collect()));
    }
    sets
}
