//! [`Marker::COMPLETED`]: the messages with which each group of an epoch was complete, which outlasts the index.
//!
//! A record is a fingerprint of 8 bytes, and then the encoded [`Sources`] of that completeness.

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::{Coverage, LogSource};
use selkie_protocol::{Epoch, GroupId, hash_parts};
use selkie_storage::{Integrity, Storage, StorageError};

use super::index::IndexHeader;
use super::markers::Marker;
use super::provenance::Provenance;

#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
struct Sources {
    #[prost(message, repeated, tag = 1)]
    sources: Vec<LogSource>,
}

/// Identifies the group with `group_id` with the messages of `digest`.
fn compute_fingerprint(group_id: GroupId, digest: &[u8]) -> [u8; 8] {
    let hash = hash_parts("selkie complete group v1", &[&group_id.0.to_le_bytes(), digest]);
    *hash.first_chunk().expect("a hash has more than 8 bytes")
}

/// Returns the readable records, and whether another read would find no more. A read error leaves the file as it is.
fn read_records(storage: &Storage, epoch: Epoch) -> (Vec<Bytes>, bool) {
    let mut records = Vec::new();
    let result = storage.inspect_segment(Marker::COMPLETED.get_segment(epoch), |_, record| records.push(record));
    (records, result.is_ok_and(|integrity| integrity < Integrity::Unreadable))
}

/// Adds the complete groups of `header` that the marker lacks.
pub(super) fn record_complete_groups(
    storage: &Storage,
    epoch: Epoch,
    header: &IndexHeader,
) -> Result<(), StorageError> {
    let (mut records, is_final) = read_records(storage, epoch);
    let (recorded_count, mut is_complete) = (records.len(), true);
    for (group_id, group) in header.list_groups() {
        let Provenance { coverage, sources } = group.get_provenance();
        let record = [&compute_fingerprint(group_id, &group.digest)[..], &Sources { sources }.encode_to_vec()].concat();
        is_complete &= coverage == Coverage::Complete;
        if coverage == Coverage::Complete && !records.iter().any(|known| *known == record) {
            records.push(record.into());
        }
    }
    // An incomplete group may need a record that is unreadable now.
    if records.len() > recorded_count && (is_final || is_complete) {
        storage.replace(Marker::COMPLETED.get_segment(epoch), records)?;
    }
    Ok(())
}

/// Lists each recorded completeness of exactly the messages that a group of `header` has, with its id.
pub(super) fn list_matches(storage: &Storage, epoch: Epoch, header: &IndexHeader) -> Vec<(GroupId, Provenance)> {
    let (records, _) = read_records(storage, epoch);
    let matches = header.list_groups().flat_map(|(group_id, group)| {
        let fingerprint = compute_fingerprint(group_id, &group.digest);
        records.iter().filter_map(move |record| {
            let Sources { sources } = Sources::decode(record.strip_prefix(&fingerprint)?).ok()?;
            Some((group_id, Provenance { coverage: Coverage::Complete, sources }))
        })
    });
    matches.collect()
}
