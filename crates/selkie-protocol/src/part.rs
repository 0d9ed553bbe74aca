//! The parts of attachments. One message id buys one *part*, which is erasure-coded into *shards* for as many stores.
//!
//! A part's *name* covers its epoch, its size, and a Merkle tree whose leaves pair each shard with its store. A certificate
//! therefore buys one shard at each of ten stores, and the write does not name the others.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use selkie_rln::{Nullifier, Signal};

use crate::batch_tree::{build_tree, follow_path};
use crate::{
    Ballot, Epoch, Hash, MIN_RELAY_COUNT, Parameters, Rejection, RelayId, RelayInfo, RelayKeys, Roster, Timestamp,
    WRITE_QUORUM, hash_bytes, hash_parts, require_field, to_array, wire,
};

/// The largest part, with the overhead of its encryption.
pub const MAX_PART_BYTES: usize = 512 << 10;
/// Every part is a multiple of this size.
pub const PART_UNIT_BYTES: usize = 32 << 10;
/// The shards of a part, in a roster of at least as many relays.
pub const MAX_SHARD_COUNT: usize = 10;
/// Shard writes that are open at once on a connection, and likewise shard reads.
pub const MAX_OPEN_SHARD_REQUESTS: usize = 32;
/// The stores of a part that may fail to sign a receipt.
pub(crate) const MAX_MISSING_RECEIPTS: usize = 2;
/// The shards with a receipt that an accepted part can lose.
pub const MAX_LOST_SHARDS: usize = 3;
/// The block size of the erasure code.
const SHARD_UNIT_BYTES: usize = 64;
const SHARD_RETENTION: Duration = Duration::from_secs(3 * 86_400);
/// Among fewer than ten relays a quorum takes up to 2.1 MB, which is 131 s at 128 kbit/s. An id can leave as little as 30 s
/// before the freeze.
const LATE_WRITE_PERIOD: Duration = Duration::from_secs(120);
/// All uploads together take at most this share of a proxy's bandwidth. More would queue ahead of its texts.
const MAX_UPLOAD_SHARE: f64 = 0.4;
/// One takes at most 10 Mbit/s, because a proxy can have less than it declares. A member's ids allow 2.2 on average.
const MAX_UPLOAD_BYTES_PER_SECOND: f64 = 1_250_000.0;

impl RelayInfo {
    /// The bytes per second at which each of `uploader_count` connections may send shards to this proxy.
    pub fn compute_upload_rate(&self, uploader_count: usize) -> u32 {
        let total_rate = MAX_UPLOAD_SHARE * self.get_credited_capacity().compute_byte_rate();
        (total_rate / uploader_count as f64).min(MAX_UPLOAD_BYTES_PER_SECOND) as u32
    }
}

impl Parameters {
    /// How long stores keep a shard after its epoch: three days, or the messages' retention if that is shorter.
    pub fn shard_retention(&self) -> Duration {
        self.retention().min(SHARD_RETENTION)
    }
}

/// Returns the number of shards of each part in an epoch with `roster`.
pub fn count_shards(roster: &Roster) -> usize {
    roster.relays().len().min(MAX_SHARD_COUNT)
}

/// The size of a part and the number of its shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartLayout {
    shard_count: usize,
    part_bytes: usize,
}

impl PartLayout {
    /// Refuses a `shard_count` that no roster has, and a size that no part has.
    pub fn new(shard_count: usize, part_bytes: usize) -> Result<Self, Rejection> {
        if !(MIN_RELAY_COUNT..=MAX_SHARD_COUNT).contains(&shard_count) {
            let detail = format!("shard_count is {shard_count}, expected {MIN_RELAY_COUNT} to {MAX_SHARD_COUNT}");
            return Err(Rejection::malformed(detail));
        }
        if !(1..=MAX_PART_BYTES).contains(&part_bytes) || !part_bytes.is_multiple_of(PART_UNIT_BYTES) {
            let expected = format!("a positive multiple of {PART_UNIT_BYTES} up to {MAX_PART_BYTES}");
            return Err(Rejection::malformed(format!("part_bytes is {part_bytes}, expected {expected}")));
        }
        Ok(Self { shard_count, part_bytes })
    }

    /// The number of shards, and so of stores.
    pub fn shard_count(self) -> usize {
        self.shard_count
    }

    /// The length of the part's ciphertext.
    pub fn part_bytes(self) -> usize {
        self.part_bytes
    }

    /// The receipts that make the part accepted.
    pub fn receipt_quorum(self) -> usize {
        (self.shard_count - MAX_MISSING_RECEIPTS).max(WRITE_QUORUM)
    }

    /// The shards that suffice to decode the part.
    pub fn data_shard_count(self) -> usize {
        self.receipt_quorum() - MAX_LOST_SHARDS
    }

    /// The length of each shard. Zeros after the part fill the last data shard.
    pub fn shard_bytes(self) -> usize {
        self.part_bytes.div_ceil(self.data_shard_count()).next_multiple_of(SHARD_UNIT_BYTES)
    }
}

/// Identifies a part. Whoever knows it can fetch the ciphertext, so it cannot be printed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PartName(pub Hash);

impl PartName {
    /// Decodes a wire field.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Rejection> {
        to_array("name", bytes).map(Self)
    }
}

impl fmt::Debug for PartName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PartName(redacted)")
    }
}

/// All that is needed to check a part's shards and receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// The epoch of the message id that has bought it.
    pub epoch: Epoch,
    /// Its size and its number of shards.
    pub layout: PartLayout,
    /// Covers the other fields, the shards and their stores.
    pub name: PartName,
}

pub(crate) fn hash_leaf(store_id: RelayId, data_hash: &Hash) -> Hash {
    hash_parts("selkie shard v1", &[&store_id.0.to_le_bytes(), data_hash])
}

fn compute_name(epoch: Epoch, layout: PartLayout, root: &Hash) -> PartName {
    let [epoch, part_bytes, shard_count] =
        [epoch.0, layout.part_bytes as u64, layout.shard_count as u64].map(u64::to_le_bytes);
    PartName(hash_parts("selkie part name v1", &[&epoch, &part_bytes, &shard_count, root]))
}

fn derive_signal(epoch: Epoch, commitment: &Hash) -> Signal {
    Signal::derive("selkie part signal v1", &[&epoch.0.to_le_bytes(), commitment])
}

impl Part {
    /// Names the part that has `shards` at the stores with `store_ids`, and gives each shard its path.
    ///
    /// # Panics
    ///
    /// If the numbers of stores and shards, or the lengths of the shards, are not those of `layout`.
    pub fn build(
        epoch: Epoch,
        layout: PartLayout,
        store_ids: &[RelayId],
        shards: Vec<Bytes>,
    ) -> (Self, Vec<wire::Shard>) {
        assert_eq!([store_ids.len(), shards.len()], [layout.shard_count; 2], "the numbers of stores and shards");
        assert!(shards.iter().all(|data| data.len() == layout.shard_bytes()), "a shard lacks the layout's length");
        let leaves = Vec::from_iter(store_ids.iter().zip(&shards).map(|(&id, data)| hash_leaf(id, &hash_bytes(data))));
        let (root, paths) = build_tree(&leaves);
        let paths = paths.chunks(paths.len() / leaves.len()).map(Bytes::copy_from_slice);
        let shards = (0..).zip(paths).zip(shards).map(|((index, path), data)| wire::Shard { index, path, data });
        (Self { epoch, layout, name: compute_name(epoch, layout, &root) }, shards.collect())
    }

    /// Validates a required wire field.
    pub fn from_wire(part: Option<&wire::Part>) -> Result<Self, Rejection> {
        let part = require_field("part", part)?;
        let layout = PartLayout::new(part.shard_count as usize, part.part_bytes as usize)?;
        Ok(Self { epoch: Epoch(part.epoch), layout, name: PartName::from_bytes(&part.name)? })
    }

    /// Encodes the part.
    pub fn to_wire(&self) -> wire::Part {
        wire::Part {
            epoch: self.epoch.0,
            name: Bytes::copy_from_slice(&self.name.0),
            part_bytes: self.layout.part_bytes as u32,
            shard_count: self.layout.shard_count as u32,
        }
    }

    /// Hides the name from the coordinator.
    fn compute_commitment(&self) -> Hash {
        hash_parts("selkie part commitment v1", &[&self.name.0])
    }

    /// The signal `x` of the part's proof. No message has it.
    pub fn compute_signal(&self) -> Signal {
        derive_signal(self.epoch, &self.compute_commitment())
    }

    /// What the validators of `nullifier` vote on.
    pub fn create_ballot(&self, nullifier: Nullifier) -> Ballot {
        Ballot { epoch: self.epoch, nullifier, x: self.compute_signal() }
    }

    /// Returns `Publish.part`.
    pub fn create_request(&self, nullifier: Nullifier) -> wire::PartRequest {
        wire::PartRequest {
            epoch: self.epoch.0,
            nullifier: Bytes::copy_from_slice(nullifier.as_bytes()),
            commitment: Bytes::copy_from_slice(&self.compute_commitment()),
        }
    }

    /// Returns the request for `shard`'s store. `certificate` is that of `nullifier`.
    pub fn create_write(
        &self,
        shard: wire::Shard,
        nullifier: Nullifier,
        certificate: wire::Certificate,
    ) -> wire::ShardWrite {
        let nullifier = Bytes::copy_from_slice(nullifier.as_bytes());
        wire::ShardWrite { part: Some(self.to_wire()), shard: Some(shard), nullifier, certificate: Some(certificate) }
    }

    /// Returns the request for the shard of any of the part's stores.
    pub fn create_read(&self) -> wire::ShardRead {
        wire::ShardRead { epoch: self.epoch.0, name: Bytes::copy_from_slice(&self.name.0) }
    }

    /// Checks that `shard` is the one with its `index`, and that the name assigns it to `store_id`.
    pub fn verify_shard(&self, store_id: RelayId, shard: &wire::Shard) -> Result<(), Rejection> {
        let (wire::Shard { index, path, data }, layout) = (shard, self.layout);
        if data.len() != layout.shard_bytes() {
            let detail = format!("the shard has {} bytes, expected {}", data.len(), layout.shard_bytes());
            return Err(Rejection::malformed(detail));
        }
        // A deeper tree, or a leaf in its padding, would buy further shards.
        let path_bytes = layout.shard_count.next_power_of_two().ilog2() as usize * size_of::<Hash>();
        let root = (path.len() == path_bytes && (*index as usize) < layout.shard_count)
            .then(|| follow_path(hash_leaf(store_id, &hash_bytes(data)), *index, path));
        match root.flatten() {
            Some(root) if compute_name(self.epoch, layout, &root) == self.name => Ok(()),
            _ => Err(Rejection::malformed(format!("the part's name has no such shard {index} for relay {store_id}"))),
        }
    }

    fn hash_receipt(&self) -> Hash {
        hash_parts("selkie shard receipt v1", &[&self.name.0])
    }

    /// States that the relay with `keys` has its shard on disk.
    pub fn sign_receipt(&self, keys: &RelayKeys) -> wire::ShardReceipt {
        wire::ShardReceipt { signature: keys.sign_digest(&self.hash_receipt()) }
    }

    /// Checks that `store` has signed `receipt` for this part.
    pub fn verify_receipt(&self, store: &RelayInfo, receipt: &wire::ShardReceipt) -> Result<(), Rejection> {
        match store.has_signed_since(self.epoch, &self.hash_receipt(), &receipt.signature) {
            true => Ok(()),
            false => {
                Err(crate::certificate::reject_certificate(format!("the receipt of relay {} is invalid", store.id)))
            }
        }
    }

    /// The time from which stores take no further shard from the sender.
    pub fn get_write_end_time(&self) -> Timestamp {
        let is_small_roster = self.layout.shard_count < MAX_SHARD_COUNT;
        self.epoch.freeze_time() + if is_small_roster { LATE_WRITE_PERIOD } else { Duration::ZERO }
    }

    /// The time from which stores delete the shards.
    pub fn get_expiry_time(&self, parameters: &Parameters) -> Timestamp {
        self.epoch.end_time() + parameters.shard_retention()
    }
}

impl wire::PartRequest {
    /// Derives the signal, so that this request can never pass for that of a message.
    pub fn decode_ballot(&self) -> Result<Ballot, Rejection> {
        let (epoch, nullifier) = (Epoch(self.epoch), Nullifier::from_bytes(&self.nullifier)?);
        Ok(Ballot { epoch, nullifier, x: derive_signal(epoch, &to_array("commitment", &self.commitment)?) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SignatureChecker;
    use crate::testing::TestNetwork;

    const EPOCH: Epoch = Epoch(912);

    fn create_shards(layout: PartLayout, count: usize) -> Vec<Bytes> {
        (0..count).map(|index| vec![index as u8; layout.shard_bytes()].into()).collect()
    }

    #[test]
    fn quorums_follow_the_number_of_relays() {
        let describe = |shard_count| {
            let layout = PartLayout::new(shard_count, MAX_PART_BYTES).unwrap();
            (layout.receipt_quorum(), layout.data_shard_count(), layout.shard_bytes())
        };
        assert_eq!([5, 6, 7, 10].map(describe), [(4, 1, 524_288), (4, 1, 524_288), (5, 2, 262_144), (8, 5, 104_896)]);
        for (shard_count, part_bytes) in [(4, 32_768), (11, 32_768), (10, 0), (10, 32_769), (10, 557_056)] {
            assert!(PartLayout::new(shard_count, part_bytes).is_err(), "{shard_count} shards, {part_bytes} bytes");
        }
    }

    #[test]
    fn shard_is_valid_only_unchanged_and_at_its_store() {
        for shard_count in MIN_RELAY_COUNT..=MAX_SHARD_COUNT {
            let (layout, ids) = (PartLayout::new(shard_count, 65_536).unwrap(), (0..shard_count as u32).map(RelayId));
            let (part, shards) =
                Part::build(EPOCH, layout, &Vec::from_iter(ids.clone()), create_shards(layout, shard_count));
            assert_eq!(Part::from_wire(Some(&part.to_wire())), Ok(part));
            for (id, shard) in ids.zip(shards) {
                assert_eq!(part.verify_shard(id, &shard), Ok(()));
                assert!(part.verify_shard(RelayId(id.0 + 1), &shard).is_err());
                assert!(Part { epoch: EPOCH.next(), ..part }.verify_shard(id, &shard).is_err());
                assert!(part.verify_shard(id, &wire::Shard { index: shard.index ^ 1, ..shard.clone() }).is_err());
                let data = vec![0xff; shard.data.len()].into();
                assert!(part.verify_shard(id, &wire::Shard { data, ..shard }).is_err());
            }
        }
    }

    #[test]
    fn tree_with_further_leaves_buys_no_further_shard() {
        let layout = PartLayout::new(MAX_SHARD_COUNT, PART_UNIT_BYTES).unwrap();
        for (leaf_count, expected_count) in [(16, MAX_SHARD_COUNT), (32, 0)] {
            let shards = create_shards(layout, leaf_count);
            let leaves = Vec::from_iter((0..).zip(&shards).map(|(id, data)| hash_leaf(RelayId(id), &hash_bytes(data))));
            let (root, paths) = build_tree(&leaves);
            let part = Part { epoch: EPOCH, layout, name: compute_name(EPOCH, layout, &root) };
            let valid =
                (0..).zip(paths.chunks(paths.len() / leaf_count)).zip(shards).filter(|((index, path), data)| {
                    let shard = wire::Shard { index: *index, path: path.to_vec().into(), data: data.clone() };
                    part.verify_shard(RelayId(*index), &shard).is_ok()
                });
            assert_eq!(valid.count(), expected_count, "{leaf_count} leaves");
        }
    }

    #[test]
    fn certificate_and_receipt_hold_for_one_part() {
        let (test, layout) = (TestNetwork::new(10), PartLayout::new(10, PART_UNIT_BYTES).unwrap());
        let (ids, nullifier) = (Vec::from_iter(test.list_relay_ids()), Nullifier::from_bytes(&[1; 32]).unwrap());
        let [part, other] =
            [EPOCH, EPOCH.next()].map(|epoch| Part::build(epoch, layout, &ids, create_shards(layout, 10)).0);
        let ballot = part.create_request(nullifier).decode_ballot().unwrap();
        assert_eq!(ballot, part.create_ballot(nullifier));
        let (certificate, checker) = (test.certify_ballot(ballot), SignatureChecker::default());
        assert_eq!(certificate.verify(&ballot, test.roster(), &checker), Ok(()));
        assert!(certificate.verify(&Ballot { x: other.compute_signal(), ..ballot }, test.roster(), &checker).is_err());

        let [store, other_store] = [0, 1].map(|index| &test.roster().relays()[index]);
        let receipt = part.sign_receipt(test.get_keys(store.id));
        assert_eq!(part.verify_receipt(store, &receipt), Ok(()));
        assert!(part.verify_receipt(other_store, &receipt).is_err() && other.verify_receipt(store, &receipt).is_err());
    }
}
