//! Finds the relays that count as absent because of broken links between running relays.
//!
//! A proxy, coordinator, fanout or repairing store talks to each member of a group directly. So each relay must see at most
//! one member of any cell or group of stores as absent, and none of a group that needs it for a quorum with one more down.
//! Likewise it must reach all replicas but one, and a replica all others.

use std::collections::{BTreeMap, BTreeSet};

use selkie_protocol::{Group, RelayId, Roster, WRITE_QUORUM};

use super::status::RelayReport;

/// Relays of which a quorum must remain with one more down.
struct QuorumGroup {
    member_ids: Vec<RelayId>,
    /// How many of them a relay may be unable to reach.
    max_missing_count: usize,
}

impl QuorumGroup {
    fn new(group: Group, quorum: usize) -> Self {
        Self { member_ids: group.ids().collect(), max_missing_count: usize::from(group.size() >= quorum + 2) }
    }
}

/// For each present relay, the present relays to which its link is broken.
pub(super) type BrokenLinks = BTreeMap<RelayId, BTreeSet<RelayId>>;

/// Returns those of `present_relays` without which the others have the links that `rosters` need, each with the peers that it
/// lacks.
pub(super) fn find_cut_off_relays(present_relays: &[&RelayReport], rosters: &[&Roster]) -> BrokenLinks {
    let replicas = present_relays.iter().filter(|relay| relay.replica.is_some());
    let replica_ids = Vec::from_iter(replicas.map(|relay| relay.id));
    let mut groups = vec![QuorumGroup { member_ids: replica_ids.clone(), max_missing_count: 1 }];
    for roster in rosters {
        groups.extend(roster.list_store_groups().map(|stores| QuorumGroup::new(stores, WRITE_QUORUM)));
        groups.extend(roster.list_cells().map(|cell| QuorumGroup::new(cell, cell.vote_quorum())));
    }

    let (mut links, mut cut_off_relays) = (list_broken_links(present_relays), BTreeMap::new());
    loop {
        let link_counts = count_required_links(&links, &groups, &replica_ids);
        let candidates = present_relays.iter().filter(|relay| link_counts.contains_key(&relay.id));
        let Some(relay) =
            candidates.max_by_key(|relay| (link_counts[&relay.id], relay.replica.is_none(), relay.is_inactive))
        else {
            break;
        };
        cut_off_relays.extend(links.remove_entry(&relay.id));
        links.values_mut().for_each(|peer_ids| _ = peer_ids.remove(&relay.id));
    }
    cut_off_relays
}

/// A link is broken if either end says so. A lying relay can thus only deny links that it could also close.
fn list_broken_links(relays: &[&RelayReport]) -> BrokenLinks {
    let mut links = BrokenLinks::from_iter(relays.iter().map(|relay| (relay.id, BTreeSet::new())));
    for relay in relays {
        for &peer_id in relay.unreachable_ids.iter().filter(|&&peer_id| peer_id != relay.id) {
            if let Some(peer_links) = links.get_mut(&peer_id) {
                peer_links.insert(relay.id);
                links.entry(relay.id).or_default().insert(peer_id);
            }
        }
    }
    links
}

/// Counts, for each relay that has any, its broken links that leave one end with too few members of a group.
fn count_required_links(
    links: &BrokenLinks,
    groups: &[QuorumGroup],
    replica_ids: &[RelayId],
) -> BTreeMap<RelayId, usize> {
    let mut required_links = BTreeSet::new();
    for (&relay_id, peer_ids) in links.iter().filter(|(_, peer_ids)| !peer_ids.is_empty()) {
        let is_missing = |id: &&RelayId| peer_ids.contains(id) || !links.contains_key(id);
        let member_ids = (groups.iter())
            .filter(|group| group.member_ids.iter().filter(is_missing).count() > group.max_missing_count)
            .flat_map(|group| &group.member_ids)
            .chain(replica_ids.iter().filter(|_| replica_ids.contains(&relay_id)));
        required_links
            .extend(member_ids.filter(|id| peer_ids.contains(id)).map(|&id| [id.min(relay_id), id.max(relay_id)]));
    }
    let mut link_counts = BTreeMap::new();
    required_links.into_iter().flatten().for_each(|id| *link_counts.entry(id).or_default() += 1);
    link_counts
}
