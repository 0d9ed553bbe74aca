//! What one connection and one member may ask of a proxy. `docs/limits.md` lists these values.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::{
    MAX_KNOWN_IDS, MAX_READ_PREFIXES, MessageId, Rate, Rejection, RejectionCode, RelayId, RequestKind, TagPrefix,
    TokenBucket,
};
use selkie_transport::FrameLimits;

use crate::common::stream::MAX_REGULAR_REQUEST_BYTES;
use crate::roles::shared::forwarding::get_request_limits;

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

/// The largest Read fits in a member's frame.
const _: () = assert!(
    MAX_READ_PREFIXES * TagPrefix::BYTES + MAX_KNOWN_IDS * MessageId::BYTES
        < FrameLimits::MEMBER.max_inbound_frame_bytes
);

/// Frames on a connection before its admission.
pub(super) const MAX_UNAUTHENTICATED_FRAMES: usize = 64;
/// Forwarded requests that are open at once on a connection before its admission.
pub(super) const MAX_UNAUTHENTICATED_REQUESTS: usize = 8;
pub(super) const UNAUTHENTICATED_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
pub(super) const MAX_UNAUTHENTICATED_AGE: Duration = Duration::from_secs(120);
pub(super) const MEMBER_IDLE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// A member's connection ends before the end of the hour after its admission's, beyond which a slashing would miss it.
/// It ends up to this long before, at random, so that the phones do not all reconnect at once.
pub(super) const ADMISSION_EXPIRY_SPREAD: Duration = Duration::from_secs(30 * 60);
/// How long a connection with `is_wakeup` lasts.
pub(super) const WAKEUP_DURATION: Duration = Duration::from_secs(60);
/// Such connections of one admission nullifier, and likewise those with `is_transfer`. One push can wake several devices,
/// and a further one closes the oldest.
pub(super) const MAX_EXTRA_CONNECTIONS: usize = 4;

/// An admission proof is accepted from this long before its hour until this long after it.
pub(super) const ADMISSION_HOUR_SLACK: Duration = Duration::from_secs(5 * 60);
pub(super) const MAX_QUEUED_ADMISSIONS: usize = 512;
pub(super) const MAX_ADMISSION_BATCH: usize = 32;
/// After a batch with a forged proof, the next one waits for this many proofs, or for `MAX_ADMISSION_BATCH_DELAY`.
pub(super) const MIN_FORGED_ADMISSION_BATCH: usize = 8;
pub(super) const MAX_ADMISSION_BATCH_DELAY: Duration = Duration::from_millis(50);
/// Admission nullifiers whose quotas and bans are remembered, for each connection that the relay has room for.
pub(super) const MEMBER_RECORDS_PER_CONNECTION: usize = 8;
pub(super) const MIN_MEMBER_RECORDS: usize = 65_536;
/// A record with full quotas and no accusation only saves a verification. It is dropped this long after its last connection.
pub(super) const UNUSED_RECORD_LIFETIME: Duration = Duration::from_secs(10 * 60);
/// How often the records are checked for that.
pub(super) const RECORD_SWEEP_INTERVAL: Duration = Duration::from_secs(20);

/// An admission is banned once this many disjoint paths have reported an invalid message proof. The proxy cannot check a
/// report, so fewer could be liars.
pub(super) const BAN_ACCUSER_COUNT: usize = 3;

/// How far ahead a subscription's release time may be.
pub(super) const MAX_HOLD_DURATION: Duration = Duration::from_secs(3600);
pub(super) const MAX_HELD_REQUEST_BYTES: usize = 64 * KIB;
/// Held subscriptions of all connections together, for each that the relay has room for. An idle phone with 16 tags holds 4 KB.
pub(super) const HELD_BYTES_PER_CONNECTION: usize = 4 * KIB;
pub(super) const MIN_HELD_BYTES: usize = 32 * MIB;
/// A connection's deferred replies are sent once they exceed this size.
pub(super) const MAX_DEFERRED_BYTES: usize = 8 * KIB;

/// Relays in one `Watch`.
pub(super) const MAX_WATCHED_RELAYS: usize = 128;

/// One coordinator gets at most this many times its even share of a member's publish quota at normal priority.
const MAX_COORDINATOR_SKEW: f64 = 8.0;

const FRAME_RATE: Rate = Rate { per_second: 200.0, burst: 28_000.0 };
const ADMISSION_RATE: Rate = Rate { per_second: 0.2, burst: 60.0 };
/// Requests, and the replies to everything but subscriptions.
const BYTE_RATE: Rate = Rate { per_second: MIB as f64, burst: 128.0 * MIB as f64 };
/// Shards in both directions.
const SHARD_BYTE_RATE: Rate = Rate { per_second: 4.0 * MIB as f64, burst: 256.0 * MIB as f64 };

/// The first [`MAX_CHARGED_DELIVERY_BYTES`] of each subscription's replies.
const DELIVERY_RATE: Rate = Rate { per_second: MIB as f64, burst: 32.0 * MIB as f64 };
/// More than one member can send in an epoch. The rest is free, so the quota stops a member that subscribes to the same
/// messages many times, and not one whose channels are busy.
pub(super) const MAX_CHARGED_DELIVERY_BYTES: usize = 3 * MIB / 2;

pub(super) const KIND_COUNT: usize = RequestKind::ShardRead as usize + 1;

/// The rate limits of one admission nullifier. They outlive its connections.
pub(super) struct Quotas {
    pub(super) frames: TokenBucket,
    pub(super) admissions: TokenBucket,
    pub(super) bytes: TokenBucket,
    pub(super) deliveries: TokenBucket,
    shard_bytes: TokenBucket,
    requests: [TokenBucket; KIND_COUNT],
    /// Of the coordinators that have had publish requests recently.
    coordinator_shares: BTreeMap<RelayId, TokenBucket>,
}

impl Quotas {
    pub(super) fn new() -> Self {
        let get_rate = |index| get_request_limits(RequestKind::try_from(index as i32).unwrap_or_default()).rate;
        Self {
            frames: TokenBucket::new(FRAME_RATE),
            admissions: TokenBucket::new(ADMISSION_RATE),
            bytes: TokenBucket::new(BYTE_RATE),
            deliveries: TokenBucket::new(DELIVERY_RATE),
            shard_bytes: TokenBucket::new(SHARD_BYTE_RATE),
            requests: std::array::from_fn(|index| TokenBucket::new(get_rate(index))),
            coordinator_shares: BTreeMap::new(),
        }
    }

    /// Whether these are as new ones.
    pub(super) fn are_full(&self, now: Duration) -> bool {
        let buckets = [&self.frames, &self.admissions, &self.bytes, &self.deliveries, &self.shard_bytes]
            .into_iter()
            .chain(&self.requests);
        buckets.chain(self.coordinator_shares.values()).all(|bucket| bucket.is_full(now))
    }

    /// Charges a publish request to the share of `coordinator`, which is one of `coordinator_count`, and returns whether
    /// that covers it. Nullifiers spread honest requests evenly, but a member has a quota at every proxy, and could aim
    /// them all at one coordinator.
    pub(super) fn take_coordinator_share(
        &mut self,
        now: Duration,
        coordinator: RelayId,
        coordinator_count: usize,
    ) -> bool {
        let rate = get_request_limits(RequestKind::Publish).rate;
        self.coordinator_shares.retain(|_, share| !share.is_full(now));
        let share = self.coordinator_shares.entry(coordinator).or_insert_with(|| TokenBucket::new(rate));
        share.try_take(now, coordinator_count as f64 / MAX_COORDINATOR_SKEW)
    }

    pub(super) fn take_bytes(&mut self, now: Duration, byte_count: usize) -> Result<(), Rejection> {
        if self.bytes.try_take(now, byte_count as f64) {
            return Ok(());
        }
        Err(create_quota_rejection(format!("the member exceeds {} bytes per second", BYTE_RATE.per_second)))
    }

    /// Charges a reply that has arrived, so the next request of its kind may be refused.
    pub(super) fn charge_reply(&mut self, now: Duration, kind: RequestKind, byte_count: usize) {
        match kind {
            RequestKind::Read | RequestKind::Tree => self.bytes.charge(now, byte_count as f64),
            RequestKind::ShardRead => self.shard_bytes.charge(now, byte_count as f64),
            _ => {}
        }
    }

    pub(super) fn check_deliveries(&self, now: Duration) -> Result<(), Rejection> {
        if self.deliveries.get_refill_delay(now).is_none() {
            return Ok(());
        }
        let per_second = DELIVERY_RATE.per_second;
        Err(create_quota_rejection(format!("the member's new subscriptions exceed {per_second} bytes per second")))
    }

    pub(super) fn take_request(
        &mut self,
        now: Duration,
        kind: RequestKind,
        sealed_bytes: usize,
    ) -> Result<(), Rejection> {
        if !self.requests[kind as usize].try_take(now, 1.0) {
            let per_second = get_request_limits(kind).rate.per_second;
            return Err(create_quota_rejection(format!(
                "the member exceeds {per_second} {kind:?} requests per second"
            )));
        }
        if kind == RequestKind::Subscribe {
            self.check_deliveries(now)?;
        }
        if matches!(kind, RequestKind::ShardWrite | RequestKind::ShardRead) {
            let per_second = SHARD_BYTE_RATE.per_second;
            return (self.shard_bytes.try_take(now, sealed_bytes as f64).then_some(())).ok_or_else(|| {
                create_quota_rejection(format!("the member's shards exceed {per_second} bytes per second"))
            });
        }
        // Members can still publish and subscribe while their history downloads are over quota.
        if kind == RequestKind::Read || kind == RequestKind::Tree || sealed_bytes > MAX_REGULAR_REQUEST_BYTES {
            self.take_bytes(now, sealed_bytes)?;
        }
        Ok(())
    }
}

pub(super) fn create_quota_rejection(detail: String) -> Rejection {
    Rejection::new(RejectionCode::QuotaExceeded, detail)
}
