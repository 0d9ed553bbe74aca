//! Which peers have nothing more to forward, after their own or this relay's departure.
//!
//! The result is kept on disk, because a departed peer may stop for good before this relay restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selkie_protocol::{RelayId, RelayInfo};
use selkie_storage::{SegmentId, Storage};

use super::{Completion, log_failure};
use crate::Lane;
use crate::chain::Chain;
use crate::common::context::Context;

/// Each record is the id of an idle peer, as 4 little-endian bytes.
const SEGMENT: SegmentId = SegmentId { kind: "idle-peers-v1", number: 0 };
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Returns the stored ids that can be read. A peer that is missing is waited for again.
pub fn load_idle_ids(storage: &Storage) -> BTreeSet<RelayId> {
    let records = log_failure(storage.scan_intact(SEGMENT)).unwrap_or_default();
    records.iter().filter_map(|(_, record)| Some(RelayId(u32::from_le_bytes(*record.first_chunk()?)))).collect()
}

/// Whether `relay` has departed before the open epochs, and returns in none of them.
pub fn is_out_of_open_epochs(context: &Context, relay: &RelayInfo) -> bool {
    let epochs = context.now.open_epochs();
    epochs.start().through(*epochs.end()).all(|epoch| relay.has_departed(epoch))
}

#[derive(Default)]
pub struct IdlePeers {
    /// The run time since which a peer has been able to forward, and has not.
    start_times: BTreeMap<RelayId, Duration>,
    /// The peers for which that has lasted the `idle_timeout` of [`Self::handle_timeout`].
    idle_ids: BTreeSet<RelayId>,
    stored_ids: BTreeSet<RelayId>,
    /// The earliest uptime of the next write; [`Duration::MAX`] while one runs.
    write_time: Duration,
}

impl IdlePeers {
    pub fn new(stored_ids: BTreeSet<RelayId>) -> Self {
        Self { idle_ids: stored_ids.clone(), stored_ids, ..Self::default() }
    }

    pub fn contains(&self, peer: RelayId) -> bool {
        self.idle_ids.contains(&peer)
    }

    pub fn record_activity(&mut self, peer: RelayId) {
        self.start_times.remove(&peer);
        self.idle_ids.remove(&peer);
    }

    /// Times a peer once its own epochs or this relay's have closed, because it then gets no further share of a common
    /// epoch. A relay that stays does so too: the peer can stop long before this relay leaves. A peer for which
    /// `must_repeat` holds has sent a page that this relay could not match.
    pub fn handle_timeout(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        idle_timeout: Duration,
        must_repeat: impl Fn(RelayId) -> bool,
    ) {
        let directory = chain.get_directory();
        let has_departed = directory.get_relay(context.id).is_some_and(|relay| is_out_of_open_epochs(context, relay));
        // A suspension ends, and a restore of the registry can undo a removal.
        let is_timed =
            |id| directory.get_relay(id).is_some_and(|peer| has_departed || is_out_of_open_epochs(context, peer));
        let can_forward = |peer| {
            context.peers.get_heartbeat(peer).is_some_and(|heartbeat| {
                heartbeat.is_clock_checked && heartbeat.chain_height > 0 && !heartbeat.has_unloaded_shares
            })
        };
        self.idle_ids.retain(|&peer| is_timed(peer));
        self.start_times.retain(|&peer, _| is_timed(peer) && can_forward(peer));
        let run_time = context.get_run_time();
        for peer in directory.relays().filter(|peer| has_departed || is_out_of_open_epochs(context, peer)) {
            if can_forward(peer.id)
                && run_time >= *self.start_times.entry(peer.id).or_insert(run_time) + idle_timeout
                && !must_repeat(peer.id)
            {
                self.idle_ids.insert(peer.id);
            }
        }

        if self.idle_ids != self.stored_ids && context.uptime >= self.write_time {
            self.write_time = Duration::MAX;
            let ids = self.idle_ids.clone();
            context.spawn(Lane::Records, move |services| {
                let result = services.storage.replace(SEGMENT, ids.iter().map(|id| id.0.to_le_bytes()));
                Completion::IdlePeersWritten(result.map(|_| ids))
            });
        }
    }

    /// `written_ids` is `None` if the write has failed.
    pub fn finish_write(&mut self, context: &Context, written_ids: Option<BTreeSet<RelayId>>) {
        match written_ids {
            Some(ids) => (self.stored_ids, self.write_time) = (ids, context.uptime),
            None => self.write_time = context.uptime + WRITE_RETRY_INTERVAL,
        }
    }
}
