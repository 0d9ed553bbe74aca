//! Which buckets a relay keeps without being asked, so that a side of a partition without a replica can serve them.
//!
//! Each relay keeps a run of consecutive buckets that starts at a point given by its id. That is the whole tree up to
//! half a million members, and gives each bucket of ten million members to 20 of 400 relays.

use selkie_protocol::RelayId;

/// Half of the cache.
pub const MAX_KEPT_COUNT: u32 = 512;

fn find_first_index(relay_id: RelayId, bucket_count: u32) -> u32 {
    ((u64::from(relay_id.0) * u64::from(bucket_count)) >> u32::BITS) as u32
}

/// Returns the buckets that `relay_id` keeps of a tree with `bucket_count` buckets.
pub fn list_kept_buckets(relay_id: RelayId, bucket_count: u32) -> impl Iterator<Item = u32> {
    let first_index = find_first_index(relay_id, bucket_count);
    (0..bucket_count.min(MAX_KEPT_COUNT)).map(move |offset| (first_index + offset) % bucket_count)
}

/// Returns whether [`list_kept_buckets`] has `bucket_index`.
pub fn is_kept_bucket(relay_id: RelayId, bucket_count: u32, bucket_index: u32) -> bool {
    bucket_index < bucket_count
        && (bucket_index + bucket_count - find_first_index(relay_id, bucket_count)) % bucket_count < MAX_KEPT_COUNT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_functions_describe_the_same_bounded_run() {
        for (relay_id, bucket_count) in [(0, 0), (7, 3), (u32::MAX, 512), (u32::MAX, 10_000), (1 << 31, 513)] {
            let mut kept = Vec::from_iter(list_kept_buckets(RelayId(relay_id), bucket_count));
            kept.sort_unstable();
            assert_eq!(kept.len() as u32, bucket_count.min(MAX_KEPT_COUNT));
            let is_kept = |&index: &u32| is_kept_bucket(RelayId(relay_id), bucket_count, index);
            assert_eq!(kept, Vec::from_iter((0..=bucket_count).filter(is_kept)));
        }
    }
}
