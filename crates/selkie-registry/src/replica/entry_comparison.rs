//! Compares a leader's entries with the other followers' before this one appends them. An experiment.
//!
//! `COMPARISON_LEVEL` selects the rules:
//! 1. Two objections refuse an append, because one may be a lie.
//! 2. A follower's claim binds the others, and one objection refuses. This models appends that the leader signs.
//! 3. A commit also counts only once a second follower holds the entry.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::raft::AppendEntriesRequest;
use selkie_protocol::{Hash, RelayId};

use super::log_copy::hash_entry;
use super::messages::{PeerRequest, PeerResponse};
use super::node::Node;
use crate::raft::{LogId, Types};

const COMPARISON_TIMEOUT: Duration = Duration::from_secs(2);

/// The first hash that this replica has seen for each unapplied log id.
pub type EntryHashes = BTreeMap<LogId, Hash>;

fn get_level() -> u32 {
    std::env::var("COMPARISON_LEVEL").map_or(0, |level| level.parse().expect("COMPARISON_LEVEL is a number"))
}

impl Node {
    pub fn answer_comparison(&self, claims: &[(LogId, Hash)]) -> Vec<Hash> {
        self.look_up_hashes(claims, get_level() >= 2)
    }

    fn look_up_hashes(&self, claims: &[(LogId, Hash)], is_binding: bool) -> Vec<Hash> {
        let applied_end = self.machine.applied.borrow().meta.last_log_id;
        let (mut hashes, log) = (self.entry_hashes.lock(), self.log.read_log());
        hashes.retain(|id, _| applied_end.is_none_or(|end| id.index > end.index));
        let find_hash = |&(id, claimed): &(LogId, Hash)| {
            let stored = log.entries.get(log.entries.partition_point(|entry| entry.log_id.index < id.index));
            match stored.filter(|entry| entry.log_id == id) {
                Some(entry) => hash_entry(entry),
                None if is_binding => *hashes.entry(id).or_insert(claimed),
                None => hashes.get(&id).copied().unwrap_or(claimed),
            }
        };
        claims.iter().map(find_hash).collect()
    }

    /// Returns `request` with the commit that this replica believes, or `None` if other followers have other entries.
    pub async fn compare_append(
        &self,
        leader_id: RelayId,
        mut request: AppendEntriesRequest<Types>,
    ) -> Option<AppendEntriesRequest<Types>> {
        let mut follower_ids = Vec::from_iter(self.peers.list_reachable().into_keys());
        follower_ids.retain(|id| ![leader_id, self.host.id].contains(id));
        let (is_consistent, is_committed) = tokio::join!(
            self.is_consistent(&follower_ids, &request),
            self.is_held(&follower_ids, request.leader_commit)
        );
        if !is_consistent {
            self.report_stalled_leader(Some(leader_id));
        }
        request.leader_commit = request.leader_commit.filter(|_| is_committed);
        is_consistent.then_some(request)
    }

    async fn is_consistent(&self, follower_ids: &[RelayId], request: &AppendEntriesRequest<Types>) -> bool {
        if get_level() == 0 || request.entries.is_empty() {
            return true;
        }
        let claims = Vec::from_iter(request.entries.iter().map(|entry| (entry.log_id, hash_entry(entry))));
        let expected = Vec::from_iter(claims.iter().map(|&(_, hash)| hash));
        if self.look_up_hashes(&claims, true) != expected {
            return false;
        }
        let compare = |&id| self.peers.call_peer(id, PeerRequest::CompareEntries(claims.clone()), COMPARISON_TIMEOUT);
        let mut calls = FuturesUnordered::from_iter(follower_ids.iter().map(compare));
        let (mut objection_count, max_objection_count) = (0, usize::from(get_level() == 1));
        while calls.len() + objection_count > 1
            && let Some(response) = calls.next().await
        {
            objection_count += usize::from(matches!(response, PeerResponse::EntryHashes(other) if other != expected));
        }
        objection_count <= max_objection_count
    }

    async fn is_held(&self, follower_ids: &[RelayId], commit: Option<LogId>) -> bool {
        if get_level() < 3 || commit <= self.machine.applied.borrow().meta.last_log_id {
            return true;
        }
        let request_hashes =
            |&id| self.peers.call_peer(id, PeerRequest::GetEntryHashes { previous: commit }, COMPARISON_TIMEOUT);
        let calls = FuturesUnordered::from_iter(follower_ids.iter().map(request_hashes));
        calls.any(|response| std::future::ready(matches!(response, PeerResponse::EntryHashes(_)))).await
    }
}
