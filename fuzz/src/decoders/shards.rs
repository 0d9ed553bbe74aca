//! The shards of attachments, as a store gets and keeps them.

use std::sync::Arc;

use prost::Message;
use selkie_protocol::{Epoch, PART_UNIT_BYTES, Part, PartLayout, SignatureChecker, count_shards, wire};
use selkie_rln::Nullifier;
use selkie_storage::{MemoryDisk, SegmentId, Storage};

use crate::fixture::TEST;

/// Returns the write of a certified part for the relay at `store_index`.
pub fn build_write(epoch: Epoch, store_index: usize) -> wire::ShardWrite {
    let layout = PartLayout::new(count_shards(TEST.roster()), PART_UNIT_BYTES).unwrap();
    let shards = vec![vec![1; layout.shard_bytes()].into(); layout.shard_count()];
    let (part, mut shards) = Part::build(epoch, layout, &Vec::from_iter(TEST.list_relay_ids()), shards);
    let nullifier = Nullifier::from_bytes(&[1; 32]).unwrap();
    part.create_write(shards.remove(store_index), nullifier, TEST.certify_ballot(part.create_ballot(nullifier)))
}

pub fn verify_write(input: &[u8]) -> bool {
    let verify = || {
        let write = wire::ShardWrite::decode(input).ok()?;
        let part = Part::from_wire(write.part.as_ref()).ok()?;
        part.verify_shard(TEST.list_relay_ids().next()?, &write.shard?).ok()?;
        let ballot = part.create_ballot(Nullifier::from_bytes(&write.nullifier).ok()?);
        write.certificate?.verify(&ballot, TEST.roster(), &SignatureChecker::default()).ok()
    };
    verify().is_some()
}

pub fn build_record() -> Vec<u8> {
    [vec![2; 32], wire::Shard { index: 1, path: vec![3; 96].into(), data: vec![4; 64].into() }.encode_to_vec()].concat()
}

pub fn scan_log(record: &[u8]) -> bool {
    let (storage, mut count) = (Storage::new(Arc::new(MemoryDisk::new())).unwrap(), 0);
    storage.append(SegmentId { kind: "shards-v1", number: 0 }, [record]).unwrap();
    selkie_relay::scan_stored_shards(&storage, |_, _, _| count += 1).unwrap();
    count == 1
}

/// Returns a shard count, a part's size in units, and the index of each shard with a difference from its due length.
pub fn build_part() -> Vec<u8> {
    [5, 1].into_iter().chain((1..5).flat_map(|index| [index, 0])).collect()
}

/// The sender chooses the shards that a Merkle root commits to, so they need not be a code word.
pub fn decode_part(input: &[u8]) -> bool {
    let ([[shard_count, unit_count], entries @ ..], _) = input.as_chunks() else { return false };
    let Ok(layout) = PartLayout::new(usize::from(*shard_count), usize::from(*unit_count) * PART_UNIT_BYTES) else {
        return false;
    };
    let create_shard = |&[index, difference]: &[u8; 2]| {
        (index.into(), vec![index; layout.shard_bytes().saturating_add_signed(difference.cast_signed().into())].into())
    };
    let ciphertext =
        selkie_client::testing::decode_shards(layout, &entries.iter().take(16).map(create_shard).collect());
    ciphertext.is_some()
}
