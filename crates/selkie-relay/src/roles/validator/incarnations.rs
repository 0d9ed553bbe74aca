//! The newest start of each neighbor that this validator knows of (its crash vector).

use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message;
use rand::Rng;
use selkie_protocol::{Directory, Hash, NetworkId, PublicKey, RelayId, hash_parts, wire};
use selkie_storage::{Integrity, SCRUB_INTERVAL, SegmentId, Storage, StorageError};

use crate::common::context::Context;

const SEGMENT: SegmentId = SegmentId { kind: "incarnations-v2", number: 0 };
/// The same records, from a release before 0.4.0. It stays until the epochs that such a release can have served are closed.
const EARLIER_SEGMENT: SegmentId = SegmentId { kind: "incarnations-v1", number: 0 };

/// A number has the index of the key that signs it above this many bits. A rotation therefore outranks whatever a thief
/// of an earlier key has claimed.
const START_COUNT_BITS: u32 = 28;

fn get_key_index(number: u64) -> usize {
    (number >> START_COUNT_BITS).try_into().unwrap_or(usize::MAX)
}

fn select_segment(storage: &Storage) -> SegmentId {
    if storage.get_length(SEGMENT) > 0 { SEGMENT } else { EARLIER_SEGMENT }
}

fn hash_claim(network_id: &NetworkId, claim: &wire::Incarnation) -> Hash {
    let numbers = [claim.relay_id.into(), claim.number, claim.boot_nonce].map(u64::to_le_bytes);
    hash_parts("selkie incarnation v1", &[&network_id.0, numbers.as_flattened()])
}

/// Whether `storage` has intact claims, of which none shows a start of `public_key` in the network `network_id`.
pub(crate) fn has_only_foreign_claims(storage: &Storage, network_id: &NetworkId, public_key: &PublicKey) -> bool {
    let is_own = |claim: wire::Incarnation| public_key.has_signed(&hash_claim(network_id, &claim), &claim.signature);
    let segment = select_segment(storage);
    // The file is replaced atomically, so a torn end is damage, which can have taken the claim.
    let is_intact = matches!(storage.check_segment(segment), Ok(0));
    let records = storage.scan(segment).ok().filter(|_| is_intact).unwrap_or_default();
    !records.is_empty() && !records.into_iter().any(|(_, bytes)| wire::Incarnation::decode(bytes).is_ok_and(is_own))
}

/// The result of [`Incarnations::merge_claim`].
pub enum ClaimOutcome {
    /// The claim is adopted, old or forged. This relay keeps its own number.
    NumberKept,
    /// The claim is newer, but the directory lacks the key that would sign it.
    UnknownKey,
    /// An earlier start of this relay used its current number or a higher one. It has taken a new number.
    Renumbered,
}

pub struct Incarnations {
    claims: BTreeMap<RelayId, wire::Incarnation>,
    /// Set while `claims` differs from what is on disk or being written.
    pub is_dirty: bool,
    /// Whether this start's claim is on disk. If a peer knew it earlier, the next start would take that for a rollback.
    pub is_stored: bool,
    /// Set once a peer has shown a start of this relay that its disk does not know of.
    pub has_lost_disk: bool,
    /// Whether a release before 0.4.0 can have run on this disk in an epoch that is still open.
    pub follows_earlier_release: bool,
    rewrite_time: Duration,
    /// Whether a read error at the start explains a missing claim. Only the store's progress marks then show a rollback.
    was_unreadable: bool,
}

impl Incarnations {
    /// Loads the known claims, and claims the number after this relay's last. The disk may be old: peers correct that.
    pub fn load(context: &mut Context, storage: &Storage) -> Result<Self, StorageError> {
        let segment = select_segment(storage);
        let was_unreadable = storage.inspect_segment(segment, |_, _| {})? == Integrity::Unreadable;
        let stored =
            storage.scan_intact(segment)?.into_iter().filter_map(|(_, bytes)| wire::Incarnation::decode(bytes).ok());
        let mut incarnations = Self {
            claims: stored.map(|claim| (RelayId(claim.relay_id), claim)).collect(),
            is_dirty: true,
            is_stored: false,
            has_lost_disk: false,
            follows_earlier_release: storage.get_length(EARLIER_SEGMENT) > 0,
            was_unreadable,
            rewrite_time: context.uptime + SCRUB_INTERVAL,
        };
        incarnations.claim_number(context, incarnations.get_number(context.id) + 1);
        Ok(incarnations)
    }

    /// Has the claims written again at intervals, because the next start would take damage to them for a lost disk.
    pub fn schedule_rewrite(&mut self, uptime: Duration) {
        if uptime >= self.rewrite_time {
            (self.is_dirty, self.rewrite_time) = (true, uptime + SCRUB_INTERVAL);
        }
    }

    pub fn store(storage: &Storage, claims: &[wire::Incarnation]) -> Result<(), StorageError> {
        storage.replace(SEGMENT, claims.iter().map(Message::encode_to_vec)).map(drop)
    }

    pub fn remove_earlier_segment(storage: &Storage) -> Result<(), StorageError> {
        storage.remove(EARLIER_SEGMENT)
    }

    fn claim_number(&mut self, context: &mut Context, number: u64) {
        let published_index = context.own_entry.as_ref().map_or(0, |entry| entry.former_keys.len());
        let number = number.max((published_index as u64) << START_COUNT_BITS);
        let mut claim = wire::Incarnation {
            relay_id: context.id.0,
            number,
            boot_nonce: context.rng.next_u64(),
            ..Default::default()
        };
        let keys = context.keys.list_versions().nth(get_key_index(number)).unwrap_or(&context.keys);
        claim.signature = keys.sign_digest(&hash_claim(&context.network.id, &claim));
        self.claims.insert(context.id, claim);
        self.is_dirty = true;
    }

    /// The newest known incarnation of `relay_id`, or 0.
    pub fn get_number(&self, relay_id: RelayId) -> u64 {
        self.claims.get(&relay_id).map_or(0, |claim| claim.number)
    }

    pub fn get_claim(&self, relay_id: RelayId) -> Option<&wire::Incarnation> {
        self.claims.get(&relay_id)
    }

    pub fn list_claims(&self) -> Vec<wire::Incarnation> {
        self.claims.values().cloned().collect()
    }

    /// Adopts `claim` if it is newer than the known one and signed by the relay that it is about.
    pub fn merge_claim(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        claim: &wire::Incarnation,
    ) -> ClaimOutcome {
        let relay_id = RelayId(claim.relay_id);
        let is_own = relay_id == context.id;
        let is_newer = self.claims.get(&relay_id).is_none_or(|known| {
            claim.number > known.number
                || (is_own && claim.number == known.number && claim.boot_nonce != known.boot_nonce)
        });
        if !is_newer {
            return ClaimOutcome::NumberKept;
        }
        let key = directory.get_relay(relay_id).and_then(|relay| relay.list_keys().nth(get_key_index(claim.number)));
        let Some(key) = key else { return ClaimOutcome::UnknownKey };
        if !key.has_signed(&hash_claim(&context.network.id, claim), &claim.signature) {
            return ClaimOutcome::NumberKept;
        }
        if is_own {
            self.has_lost_disk |= !self.was_unreadable;
            self.claim_number(context, claim.number + 1);
            return ClaimOutcome::Renumbered;
        }
        // The copy frees the receive buffer that the signature points into.
        self.claims.insert(relay_id, wire::Incarnation { signature: claim.signature.to_vec().into(), ..*claim });
        self.is_dirty = true;
        ClaimOutcome::NumberKept
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use selkie_protocol::testing::TestNetwork;
    use selkie_protocol::{Epoch, RelayKeys, Timestamp};
    use selkie_storage::MemoryDisk;

    use super::*;
    use crate::Now;

    #[test]
    fn start_under_a_rotated_key_outranks_every_claim_of_the_former_keys_thief() {
        let test = TestNetwork::new(5);
        let (keys, directory) = test.rotate_relay_key(0, Epoch(9));
        let start_relay = |keys: &RelayKeys| {
            let now = Now { uptime: Duration::ZERO, wall_time: Timestamp(0) };
            let mut context = Context::new(test.network.clone(), Arc::new(keys.clone()), [0; 32], now);
            context.own_entry = directory.get_relay(context.id).cloned();
            let storage = Storage::new(Arc::new(MemoryDisk::new())).unwrap();
            (Incarnations::load(&mut context, &storage).unwrap(), context)
        };
        let (relay_id, (mut peer, mut context)) = (keys.relay_id(), start_relay(&test.relay_keys[1]));
        for (number, expected) in [
            (u64::MAX, 0),
            (1 << START_COUNT_BITS, 0),
            (9, 9),
            ((1 << START_COUNT_BITS) - 1, (1 << START_COUNT_BITS) - 1),
        ] {
            let mut claim = wire::Incarnation { relay_id: relay_id.0, number, ..Default::default() };
            claim.signature = test.relay_keys[0].sign_digest(&hash_claim(&test.network.id, &claim));
            peer.merge_claim(&mut context, &directory, &claim);
            assert_eq!(peer.get_number(relay_id), expected);
        }
        let (own, _) = start_relay(&keys);
        peer.merge_claim(&mut context, &directory, own.get_claim(relay_id).unwrap());
        assert_eq!(peer.get_claim(relay_id).map(|claim| claim.number), Some(1 << START_COUNT_BITS));
    }
}
