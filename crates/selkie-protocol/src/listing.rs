//! The `complete` field of a store's listing: one bit for each prefix of the request, least significant first.

/// Whether the store is complete for the prefix at `prefix_index`. A missing byte means that it is not.
pub fn is_prefix_complete(complete: &[u8], prefix_index: usize) -> bool {
    complete.get(prefix_index / 8).is_some_and(|byte| byte >> (prefix_index % 8) & 1 == 1)
}

/// Sets the bit of the prefix at `prefix_index`.
pub fn mark_prefix_complete(complete: &mut [u8], prefix_index: usize) {
    complete[prefix_index / 8] |= 1 << (prefix_index % 8);
}
