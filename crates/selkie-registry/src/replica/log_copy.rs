//! Copies log entries for a recovery: from an elected leader, or else as far as a second replica has the same ones.

use std::collections::BTreeMap;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use selkie_protocol::{Hash, RelayId, hash_bytes};

use super::encoding::encode_entry;
use super::messages::{PeerRequest, PeerResponse, Report};
use super::node::Node;
use super::raft_checks::is_log_continuation;
use super::raft_network::compute_page_timeout;
use crate::raft::log_store::Log;
use crate::raft::{Entry, LogId, MAX_ENTRIES_PER_MESSAGE, MAX_RETAINED_ENTRY_COUNT, Vote};

/// Bounds what a lying leader can make this replica hold. Raft sends the rest of a longer log.
const MAX_COPIED_ENTRY_COUNT: usize = 2 * MAX_RETAINED_ENTRY_COUNT as usize;

/// Returns what a replica compares to confirm another's entry.
pub fn hash_entry(entry: &Entry) -> Hash {
    hash_bytes(&encode_entry(entry))
}

/// Returns whether another replica confirms that `relay_id` was elected with the vote that it reports.
fn is_confirmed_leader(reports: &BTreeMap<RelayId, Report>, relay_id: RelayId) -> bool {
    let vote = reports[&relay_id].vote.filter(|vote| vote.leader_id.node_id == relay_id.0);
    let committed = vote.map(|vote| Vote { committed: true, ..vote });
    committed.is_some() && reports.iter().any(|(&id, report)| id != relay_id && report.vote == committed)
}

impl Node {
    /// Returns the most up-to-date log that this replica's own and the credible entries of the peers make up.
    pub async fn copy_log(&self, reports: &BTreeMap<RelayId, Report>) -> Log {
        let mut best = self.log.read_log().clone();
        let mut source_ids = Vec::from_iter(reports.keys().copied());
        source_ids.sort_by_key(|&id| (is_confirmed_leader(reports, id), reports[&id].last_log_id));
        for source in source_ids.into_iter().rev() {
            if self.extend_log(&mut best, source, reports).await.is_err() {
                let mut log = Log { purged: self.machine.snapshots.get_current_end(), ..Log::default() };
                self.extend_log(&mut log, source, reports).await.ok();
                best = std::cmp::max_by_key(log, best, Log::get_last_log_id);
            }
        }
        best
    }

    /// Appends the credible entries that `source` sends, up to the end of the log that it has reported.
    async fn extend_log(
        &self,
        log: &mut Log,
        source: RelayId,
        reports: &BTreeMap<RelayId, Report>,
    ) -> Result<(), LogMismatch> {
        let Report { vote: Some(vote), last_log_id: target @ Some(LogId { index: last_index, .. }), .. } =
            reports[&source]
        else {
            return Ok(());
        };
        let needs_witness = self.count_required_holders() > 1 && !is_confirmed_leader(reports, source);
        while log.get_last_log_id() < target && log.entries.len() < MAX_COPIED_ENTRY_COUNT {
            let previous = log.get_last_log_id();
            let timeout = compute_page_timeout(last_index.saturating_sub(previous.map_or(0, |id| id.index)) as usize);
            let mut entries = match self.peers.call_peer(source, PeerRequest::GetEntries { previous }, timeout).await {
                PeerResponse::Entries(Some(entries)) if is_log_continuation(previous, &entries, vote) => entries,
                PeerResponse::Entries(None) => return Err(LogMismatch),
                _ => break,
            };
            let has_unattested_entry =
                self.count_required_holders() > 1 && self.count_entries_to_confirm(log, previous, &entries) > 0;
            if needs_witness || has_unattested_entry {
                let witnesses = reports.iter().filter(|&(&id, report)| id != source && report.last_log_id > previous);
                let witness_ids = witnesses.map(|(&id, _)| id).collect();
                entries.truncate(self.count_confirmed_entries(witness_ids, previous, &entries).await);
            } else {
                entries.truncate(entries.iter().take_while(|entry| self.is_valid_entry(entry)).count());
            }
            let is_last_page = entries.len() < MAX_ENTRIES_PER_MESSAGE;
            log.entries.extend(entries);
            if is_last_page {
                break;
            }
        }
        Ok(())
    }

    /// Returns the length of the longest prefix of `entries` that one of `witness_ids` has after `previous`.
    pub async fn count_confirmed_entries(
        &self,
        witness_ids: Vec<RelayId>,
        previous: Option<LogId>,
        entries: &[Entry],
    ) -> usize {
        let (hashes, timeout) = (Vec::from_iter(entries.iter().map(hash_entry)), compute_page_timeout(0));
        let request_hashes = |id| self.peers.call_peer(id, PeerRequest::GetEntryHashes { previous }, timeout);
        let mut calls = FuturesUnordered::from_iter(witness_ids.into_iter().map(request_hashes));
        let mut confirmed_count = 0;
        while confirmed_count < hashes.len()
            && let Some(response) = calls.next().await
        {
            if let PeerResponse::EntryHashes(other_hashes) = response {
                let equal_pairs = hashes.iter().zip(&other_hashes).take_while(|(hash, other)| hash == other);
                confirmed_count = confirmed_count.max(equal_pairs.count());
            }
        }
        confirmed_count
    }
}

/// The source does not have the last entry of the log that was to be extended.
struct LogMismatch;
