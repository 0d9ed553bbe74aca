//! Keeps a leader from writing the commands of a version 1 log, which rest on its word until the first attested order.
//!
//! No running release writes them, so a genuine one is older than the leader, and the relays or another replica show it.

use openraft::raft::AppendEntriesRequest;
use openraft::{EntryPayload, LogIdOptionExt};
use selkie_protocol::RelayId;

use super::node::Node;
use super::signer::CLOCK_TOLERANCE;
use crate::raft::log_store::Log;
use crate::raft::{Command, Entry, LogId, Types};
use crate::state::CheckpointOrder;

/// With fewer replicas no leader can be elected without the one that alone has an entry.
const MIN_REACHABLE_COUNT: usize = 4;

/// Returns whether `order` claims no more than `limit`, which is what a follower can see for itself.
fn is_within_limit(order: &CheckpointOrder, limit: &CheckpointOrder) -> bool {
    order.time_ms <= limit.time_ms
        && order.confirmed_height <= limit.confirmed_height
        && order.signed_height <= limit.signed_height
        && order.genesis_digest == limit.genesis_digest
}

impl Node {
    /// Returns whether `sender` may append the entries of `request`, as far as unattested commands are concerned.
    pub async fn is_credible_append(&self, sender: RelayId, request: &AppendEntriesRequest<Types>) -> bool {
        let (previous, entries) = (request.prev_log_id, &request.entries);
        let count = self.count_entries_to_confirm(&self.log.read_log(), previous, entries);
        let witness_ids = self.peers.list_other_ids().into_iter().filter(|&id| id != sender).collect();
        let is_credible =
            count == 0 || self.count_confirmed_entries(witness_ids, previous, &entries[..count]).await == count;
        if !is_credible {
            // An honest leader can have an entry that a crash kept from all others. Another leader discards it.
            self.report_stalled_leader(Some(sender));
        }
        is_credible
    }

    /// Returns the length of the prefix of `entries` that a second replica must have before `log` takes them after `previous`.
    pub fn count_entries_to_confirm(&self, log: &Log, previous: Option<LogId>, entries: &[Entry]) -> usize {
        let applied = self.machine.applied.borrow();
        // Raft refuses entries that do not continue the log.
        let is_continuation = previous.is_none_or(|id| log.get_log_id(id.index) == Some(id));
        if applied.registry.requires_attestation() || !is_continuation {
            return 0;
        }
        let creates_checkpoint =
            |entry: &Entry| matches!(&entry.payload, EntryPayload::Normal(command) if command.creates_checkpoint());
        let is_unapplied = |entry: &&Entry| entry.log_id.index >= applied.meta.last_log_id.next_index();
        let earlier_entries = log.entries.iter().take_while(|entry| entry.log_id.index < previous.next_index());
        let mut height = applied.registry.get_height();
        height += earlier_entries.filter(is_unapplied).filter(|entry| creates_checkpoint(entry)).count() as u64;
        let is_sole_candidate = height > 0 && self.peers.list_reachable().len() < MIN_REACHABLE_COUNT;
        let chain_height = self.host.get_chain_height();
        let limit =
            applied.registry.make_checkpoint_order(self.host.get_time() + CLOCK_TOLERANCE, chain_height, chain_height);
        let needs_witness = |entry: &Entry| match &entry.payload {
            EntryPayload::Normal(Command::UnattestedOrder(order)) => {
                !(is_sole_candidate && is_within_limit(order, &limit))
            }
            payload => matches!(payload, EntryPayload::Normal(Command::DropRelay { .. })),
        };
        let mut count = 0;
        for (position, entry) in entries.iter().enumerate().filter(|(_, entry)| is_unapplied(entry)) {
            if needs_witness(entry)
                && height >= chain_height
                && log.get_log_id(entry.log_id.index) != Some(entry.log_id)
            {
                count = position + 1;
            }
            height += u64::from(creates_checkpoint(entry));
        }
        count
    }
}
