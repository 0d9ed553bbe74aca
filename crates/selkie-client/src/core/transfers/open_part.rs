//! One attempt to store a part: its shards, from the encoding until each has a receipt or the stores take no more.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::wire::{self, reply};
use selkie_protocol::{Directory, Part, Rejection, RejectionCode, RelayId, RequestKind, RetryClass, Timestamp};
use selkie_rln::Nullifier;

use super::links::{Link, ShardOutcome, ShardRequest};
use crate::attachment::descriptor::PartLocation;
use crate::core::RequestId;
use crate::core::context::Context;
use crate::error::reject_unexpected_reply;
use crate::timing::compute_backoff;

/// They double with each failure of the shard.
const WRITE_TIMEOUTS: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(32);
const RETRY_DELAYS: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(32);
/// After this many failures a shard no longer counts toward the quorum that the attempt can reach.
const MAX_PROMPT_FAILURES: u32 = 3;
/// The same while other relays can replace its store. The last timeout alone is longer than the others together.
const MAX_REPLACEABLE_FAILURES: u32 = 2;

enum WriteState {
    Waiting { retry_time: Timestamp },
    Open(RequestId),
    Stored,
    Refused,
}

struct ShardWrite {
    store_id: RelayId,
    shard: wire::Shard,
    state: WriteState,
    failure_count: u32,
}

pub struct OpenPart {
    pub upload_sequence: i64,
    pub part_index: usize,
    pub part: Part,
    pub location: PartLocation,
    nullifier: Nullifier,
    pub certificate: Option<wire::Certificate>,
    writes: Vec<ShardWrite>,
    /// The latest failure of a shard.
    pub refusal: Option<Rejection>,
    /// The parts in a row that had failed when this one's stores were drawn.
    pub earlier_failure_count: u32,
}

impl OpenPart {
    pub fn new(
        (upload_sequence, part_index): (i64, usize),
        nullifier: Nullifier,
        (part, shards): (Part, Vec<wire::Shard>),
        store_ids: &[RelayId],
        earlier_failure_count: u32,
    ) -> Self {
        let create_write = |(&store_id, shard)| ShardWrite {
            store_id,
            shard,
            state: WriteState::Waiting { retry_time: Timestamp(0) },
            failure_count: 0,
        };
        let (location, writes) = (PartLocation::new(&part, store_ids), store_ids.iter().zip(shards).map(create_write));
        let (certificate, refusal) = (None, None);
        Self {
            upload_sequence,
            part_index,
            part,
            location,
            nullifier,
            certificate,
            writes: writes.collect(),
            refusal,
            earlier_failure_count,
        }
    }

    pub fn has_quorum(&self) -> bool {
        let stored = self.writes.iter().filter(|write| matches!(write.state, WriteState::Stored));
        stored.count() >= self.part.layout.receipt_quorum()
    }

    /// Whether too many shards have failed for a quorum, so that another id with other stores is faster.
    pub fn has_failed(&self, has_other_stores: bool) -> bool {
        let max_failures = if has_other_stores { MAX_REPLACEABLE_FAILURES } else { MAX_PROMPT_FAILURES };
        let possible = self.writes.iter().filter(|write| match write.state {
            WriteState::Waiting { .. } | WriteState::Open(_) => write.failure_count < max_failures,
            WriteState::Stored => true,
            WriteState::Refused => false,
        });
        possible.count() < self.part.layout.receipt_quorum()
    }

    /// Returns the network time at which the attempt ends.
    pub fn get_end_time(&self) -> Timestamp {
        match self.certificate.is_none() {
            true => self.part.epoch.freeze_time(),
            false => self.part.get_write_end_time(),
        }
    }

    /// Whether no shard is left to send or to wait for.
    pub fn is_settled(&self) -> bool {
        self.writes.iter().all(|write| matches!(write.state, WriteState::Stored | WriteState::Refused))
    }

    /// Whether a shard has not been tried yet.
    pub fn has_unsent_shard(&self) -> bool {
        self.writes.iter().any(|write| matches!(write.state, WriteState::Waiting { .. }) && write.failure_count == 0)
    }

    /// Returns the index of the shard to send next, and its rank among those of other parts.
    pub fn find_due_shard(&self, context: &mut Context) -> Option<((bool, u32), usize)> {
        let due = self.writes.iter().enumerate().filter(|(_, write)| {
            self.certificate.is_some()
                && matches!(write.state, WriteState::Waiting { retry_time } if context.is_due(retry_time))
        });
        // The repeats that no quorum needs go last.
        due.map(|(index, write)| ((write.failure_count > 0 && self.has_quorum(), write.failure_count), index)).min()
    }

    /// Sends a due shard, unless that is pointless or would show the part to the proxy.
    pub fn send_shard(&mut self, context: &mut Context, directory: &Directory, link: &mut Link, index: usize) {
        let write = &mut self.writes[index];
        let store = directory.get_relay(write.store_id);
        let store =
            store.filter(|store| !link.excludes_store(store.id) && !link.connections().is_unreachable(store.id));
        let Some((store, certificate)) = store.zip(self.certificate.clone()) else {
            let rejection = Rejection::new(RejectionCode::Unreachable, "the transfer proxy does not reach the store");
            return self.record_failure(context, index, rejection);
        };
        let request = ShardRequest {
            kind: RequestKind::ShardWrite,
            content: &self.part.create_write(write.shard.clone(), self.nullifier, certificate),
            store,
            second_hop: None,
            shard_bytes: self.part.layout.shard_bytes(),
            timeout: compute_backoff(write.failure_count, WRITE_TIMEOUTS),
            is_speculative: false,
        };
        write.state = WriteState::Open(link.send_request(context, request));
    }

    /// Returns the index of the shard that the open request `request_id` carries.
    pub fn find_request(&self, request_id: RequestId) -> Option<usize> {
        self.writes.iter().position(|write| matches!(write.state, WriteState::Open(id) if id == request_id))
    }

    /// Returns the shard's store if that has failed.
    pub fn handle_outcome(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        index: usize,
        outcome: ShardOutcome,
    ) -> Option<RelayId> {
        let write = &mut self.writes[index];
        let result = match (outcome, directory.get_relay(write.store_id)) {
            (ShardOutcome::Answered(reply::Body::ShardReceipt(receipt)), Some(store)) => {
                self.part.verify_receipt(store, &receipt)
            }
            (ShardOutcome::Answered(_), _) => Err(reject_unexpected_reply()),
            (ShardOutcome::Failed(rejection), _) => Err(rejection),
            (ShardOutcome::Late, _) => return None,
            (ShardOutcome::Interrupted, _) => {
                write.state = WriteState::Waiting { retry_time: context.now };
                return None;
            }
        };
        let Err(rejection) = result else {
            (write.state, write.shard) = (WriteState::Stored, wire::Shard::default());
            return None;
        };
        let store_id = write.store_id;
        self.record_failure(context, index, rejection);
        Some(store_id)
    }

    fn record_failure(&mut self, context: &mut Context, index: usize, rejection: Rejection) {
        let write = &mut self.writes[index];
        write.failure_count += 1;
        // A store of 0.4.0 takes no shard after the freeze.
        let has_missed_epoch =
            rejection.code == RejectionCode::BadEpoch && context.get_network_time() >= self.part.epoch.freeze_time();
        write.state = match has_missed_epoch
            || rejection.code == RejectionCode::StorageFull
            || rejection.code.retry_class() == RetryClass::Never
        {
            true => WriteState::Refused,
            false => WriteState::Waiting { retry_time: context.get_retry_time(write.failure_count + 1, RETRY_DELAYS) },
        };
        self.refusal = Some(rejection);
    }
}
