//! The part of `selkie network status` that says which placement rules the network cannot meet.

use std::fmt;

use selkie_protocol::{Directory, DomainKind, Epoch, RelayId, Roster, Shortfall, StoredQuorum};
use serde::{Serialize, Serializer};
use serde_json::json;

use crate::output::describe_epoch;

/// Starts a further line of the report under its first.
const LINE_BREAK: &str = "\n            ";

#[derive(Default, Serialize)]
pub(super) struct PlacementReport {
    #[serde(serialize_with = "serialize_shortfalls")]
    pub shortfalls: Vec<Shortfall>,
    /// The published change after which there are other shortfalls.
    next: Option<NextShortfalls>,
    /// A write quorum that remains in the retained epochs.
    stored_quorum: Option<StoredQuorumReport>,
    /// The names of each set of registry replicas that have one owner or host.
    replicas_of_one_owner: Vec<Vec<String>>,
    /// The same for a provider whose outage would stop the registry, unless they also have one owner.
    replicas_of_one_provider: Vec<Vec<String>>,
}

#[derive(Serialize)]
struct NextShortfalls {
    first_epoch: u64,
    #[serde(serialize_with = "serialize_shortfalls")]
    shortfalls: Vec<Shortfall>,
}

#[derive(Serialize)]
struct StoredQuorumReport {
    kind: &'static str,
    name: String,
    seat_count: usize,
    end_epoch: u64,
}

impl PlacementReport {
    pub fn new(directory: &Directory, first_retained_epoch: Epoch, epoch: Epoch) -> Self {
        let Some(roster) = directory.get_roster(epoch) else { return Self::default() };
        let shortfalls = roster.list_shortfalls();
        let last_change = directory.list_roster_changes().last().filter(|&first_epoch| first_epoch > epoch);
        let next = last_change.and_then(|first_epoch| {
            Some(NextShortfalls {
                first_epoch: first_epoch.0,
                shortfalls: directory.get_roster(first_epoch)?.list_shortfalls(),
            })
        });
        let next = next.filter(|next| next.shortfalls != shortfalls);
        let stored_quorum = directory.find_stored_quorum(first_retained_epoch..epoch).map(
            |StoredQuorum { kind, name, seat_count, end_epoch }| StoredQuorumReport {
                kind: kind.name(),
                name,
                seat_count,
                end_epoch: end_epoch.0,
            },
        );
        let replicas_of_one_owner = group_replicas(directory, roster, &[DomainKind::Host, DomainKind::Owner]);
        let mut replicas_of_one_provider = group_replicas(directory, roster, &[DomainKind::Provider]);
        replicas_of_one_provider.retain(|names| !replicas_of_one_owner.contains(names));
        Self { shortfalls, next, stored_quorum, replicas_of_one_owner, replicas_of_one_provider }
    }
}

/// Lists the names of each set of replicas that share a domain of one of `kinds`, and exceed its limit.
fn group_replicas(directory: &Directory, roster: &Roster, kinds: &[DomainKind]) -> Vec<Vec<String>> {
    let is_shared = |first_id, second_id| kinds.iter().any(|&kind| roster.shares_domain(kind, first_id, second_id));
    let mut groups = Vec::<Vec<RelayId>>::new();
    for relay_id in directory.replicas().ids() {
        match groups.iter_mut().find(|group| group.iter().any(|&other_id| is_shared(relay_id, other_id))) {
            Some(group) => group.push(relay_id),
            None => groups.push(vec![relay_id]),
        }
    }
    let list_names =
        |ids: Vec<_>| ids.into_iter().filter_map(|id| Some(directory.get_relay(id)?.name.clone())).collect();
    groups.into_iter().filter(|group| kinds.iter().any(|kind| group.len() > kind.max_seats())).map(list_names).collect()
}

fn serialize_shortfalls<S: Serializer>(shortfalls: &[Shortfall], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(shortfalls.iter().map(|shortfall| {
        json!({
            "kind": shortfall.kind.name(),
            "name": shortfall.name,
            "domain_count": shortfall.domain_count,
            "required_count": shortfall.required_count,
            "store_seat_count": shortfall.store_seat_count,
            "cell_seat_count": shortfall.cell_seat_count,
            "weakened_promises": shortfall.weakened_promises,
            "stops_messages": shortfall.stops_messages,
        })
    }))
}

fn list_lines(shortfalls: &[Shortfall]) -> Vec<String> {
    match shortfalls {
        [] => vec!["every limit on hosts, owners, providers and regions holds".into()],
        _ => shortfalls.iter().map(Shortfall::to_string).collect(),
    }
}

impl fmt::Display for PlacementReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut lines = list_lines(&self.shortfalls);
        lines.extend(self.stored_quorum.iter().map(|StoredQuorumReport { kind, name, seat_count, end_epoch }| {
            format!(
                "Messages from before {} keep their stores until they expire. The {kind} {name} has up to {seat_count} seats in a \
                 group of those, so losing its disks can lose them (P4).",
                describe_epoch(Epoch(*end_epoch))
            )
        }));
        lines.extend(self.replicas_of_one_owner.iter().map(|names| {
            format!("The replicas {} have one owner or host, so one fault can hit them all (P1).", names.join(", "))
        }));
        lines.extend(self.replicas_of_one_provider.iter().map(|names| {
            format!("The replicas {} have one provider, so its outage stops the registry (P1).", names.join(", "))
        }));
        if let Some(NextShortfalls { first_epoch, shortfalls }) = &self.next {
            lines.push(format!("From {}:", describe_epoch(Epoch(*first_epoch))));
            lines.extend(list_lines(shortfalls).iter().map(|line| format!("  {line}")));
        }
        formatter.write_str(&lines.join(LINE_BREAK))
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn report_names_what_the_ring_lacks_until_the_table_starts() {
        let test = TestNetwork::with_edit(20, |file| {
            file.relays[3..13].iter_mut().for_each(|relay| relay.owner = "alice".into());
        });
        let directory = test.network.genesis.plan_seats(Epoch(5));
        let [before, after] =
            [4, 5].map(|epoch| PlacementReport::new(&directory, Epoch(epoch), Epoch(epoch)).to_string());
        assert!(before.contains("alice has up to") && before.contains("(P4)"), "{before}");
        assert!(before.contains("From epoch 5") && before.ends_with("holds"), "{before}");
        assert!(after.starts_with("every limit") && after.contains("replicas relay-3, relay-4 have one"), "{after}");
    }

    #[test]
    fn report_names_a_provider_with_three_replicas() {
        let describe = |replica_count| {
            let test = TestNetwork::with_edit(20, |file| {
                file.relays.iter_mut().for_each(|relay| relay.provider.clone_from(&relay.name));
                file.relays[..replica_count].iter_mut().for_each(|relay| relay.provider = "acme".into());
            });
            PlacementReport::new(&test.directory, Epoch(5), Epoch(5)).to_string()
        };
        assert!(describe(2).ends_with("holds"), "{}", describe(2));
        assert!(describe(3).contains("have one provider, so its outage stops the registry"), "{}", describe(3));
    }

    #[test]
    fn report_names_a_write_quorum_of_past_epochs_until_they_expire() {
        let test = TestNetwork::with_edit(20, |file| {
            file.relays[5..18].iter_mut().for_each(|relay| relay.owner = "alice".into());
        });
        let directory = test.network.genesis.plan_seats(Epoch(5));
        let describe = |first_retained_epoch, epoch| {
            PlacementReport::new(&directory, Epoch(first_retained_epoch), Epoch(epoch)).to_string()
        };
        let report = describe(4, 9);
        assert!(report.contains("from before epoch 5") && report.contains("The owner alice has up to"), "{report}");
        for report in [describe(0, 4), describe(5, 9)] {
            assert!(!report.contains("from before"), "{report}");
        }
    }
}
