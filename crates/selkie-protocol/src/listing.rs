//! The `complete` field of a store's listing, with one bit for each prefix of the request, least significant first, and a
//! witness's digest of listings.

use bytes::Bytes;

use crate::{Hash, MessageId, hash_parts};

const EPOCH_DIGEST_BYTES: usize = 16;

/// Whether the store is complete for the prefix at `prefix_index`. A missing byte means that it is not.
pub fn is_prefix_complete(complete: &[u8], prefix_index: usize) -> bool {
    complete.get(prefix_index / 8).is_some_and(|byte| byte >> (prefix_index % 8) & 1 == 1)
}

/// Sets the bit of the prefix at `prefix_index`.
pub fn mark_prefix_complete(complete: &mut [u8], prefix_index: usize) {
    complete[prefix_index / 8] |= 1 << (prefix_index % 8);
}

/// Hashes the ids of one prefix in one epoch, which must be distinct and ascending.
pub fn hash_message_ids(sorted_ids: impl IntoIterator<Item = MessageId>) -> Hash {
    hash_parts("selkie prefix ids v1", &[&MessageId::encode_list(sorted_ids)])
}

/// Returns `EpochComplete.digest` from the [`hash_message_ids`] of each of `witness_prefixes`, in request order.
pub fn compute_epoch_digest(prefix_hashes: impl IntoIterator<Item = Hash>) -> Bytes {
    let digest = hash_parts("selkie epoch digest v1", &[Vec::from_iter(prefix_hashes).as_flattened()]);
    Bytes::copy_from_slice(&digest[..EPOCH_DIGEST_BYTES])
}
