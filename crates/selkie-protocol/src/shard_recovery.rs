//! Recovers all shards of a part, with their stores and paths, from those that decode it.
//!
//! The code gives every shard's data. A leaf also covers its store's id, which a search finds from the hashes in the paths.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use bytes::Bytes;

use crate::batch_tree::{PADDING, hash_children};
use crate::part::{MAX_MISSING_RECEIPTS, hash_leaf};
use crate::{Hash, Part, RelayId, decode_shards, encode_shards, wire};

/// The combinations of ids that are tried for one subtree. They cover two adjacent leaves among 1,400 relays, or four among 38.
/// With two suspects, they cover four among 290.
const MAX_COMBINATION_COUNT: usize = 1 << 21;

/// Why [`Part::recover_shards`] has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryError {
    /// The sender has not coded the part correctly, or has named a store that is no candidate.
    Mismatch,
    /// Too many adjacent leaves are unknown.
    TooManyCombinations,
}

/// Lists the root of the subtree of `height` for each choice of one hash from each of `leaves`. The last leaf varies fastest.
fn list_roots<'a>(leaves: &'a [Vec<Hash>], height: usize) -> Box<dyn Iterator<Item = Hash> + 'a> {
    match (leaves, height) {
        ([], _) => Box::new([PADDING].into_iter()),
        ([hashes, ..], 0) => Box::new(hashes.iter().copied()),
        _ => {
            let (left, right) = leaves.split_at(leaves.len().min(1 << (height - 1)));
            let list_parents =
                move |left| list_roots(right, height - 1).map(move |right| hash_children(&[left, right]));
            Box::new(list_roots(left, height - 1).flat_map(list_parents))
        }
    }
}

/// Returns the stores of the shards with `data`, whose subtree of `height` has `root`.
///
/// If the combinations are too many, it tries those that an accepted part can have: all but [`MAX_MISSING_RECEIPTS`] of
/// these stores have had their shards, and so are among `suspect_ids`.
fn find_store_ids(
    data: &[Bytes],
    (height, root): (usize, &Hash),
    candidate_ids: &[RelayId],
    suspect_ids: &[RelayId],
) -> Result<Vec<RelayId>, RecoveryError> {
    let count_combinations =
        |choices: &Vec<&[RelayId]>| choices.iter().fold(1usize, |count, ids| count.saturating_mul(ids.len()));
    let data_hashes = LazyCell::new(|| Vec::from_iter(data.iter().map(|data| crate::hash_bytes(data))));
    let search = |choices: &Vec<&[RelayId]>| {
        let list_leaves = |(ids, hash): (&&[RelayId], _)| Vec::from_iter(ids.iter().map(|&id| hash_leaf(id, hash)));
        let leaves = Vec::from_iter(choices.iter().zip(&*data_hashes).map(list_leaves));
        let mut position = list_roots(&leaves, height).position(|hash| hash == *root)?;
        let mut store_ids = Vec::new();
        for ids in choices.iter().rev() {
            store_ids.insert(0, ids[position % ids.len()]);
            position /= ids.len();
        }
        Some(store_ids)
    };
    let all_choices = vec![candidate_ids; data.len()];
    if count_combinations(&all_choices) <= MAX_COMBINATION_COUNT {
        return search(&all_choices).ok_or(RecoveryError::Mismatch);
    }
    let mut masks =
        Vec::from_iter((0..1u32 << data.len()).filter(|it| it.count_ones() as usize <= MAX_MISSING_RECEIPTS));
    masks.sort_by_key(|mask| mask.count_ones());
    let list_choices = |mask: u32| {
        Vec::from_iter((0..data.len()).map(|index| if mask >> index & 1 == 1 { candidate_ids } else { suspect_ids }))
    };
    let mut remaining_count = MAX_COMBINATION_COUNT;
    let mut searches = masks.into_iter().map(list_choices).take_while(|choices| {
        remaining_count.checked_sub(count_combinations(choices)).map(|count| remaining_count = count).is_some()
    });
    searches.find_map(|choices| search(&choices)).ok_or(RecoveryError::TooManyCombinations)
}

impl Part {
    /// Returns each shard with its store, in the order of their indices.
    ///
    /// `known_shards` must have passed [`Self::verify_shard`], and decode the part. The other stores are among `candidate_ids`.
    /// `suspect_ids` are those that may have had a shard which is not among `known_shards`.
    pub fn recover_shards(
        &self,
        known_shards: &BTreeMap<RelayId, wire::Shard>,
        candidate_ids: &[RelayId],
        suspect_ids: &[RelayId],
    ) -> Result<Vec<(RelayId, wire::Shard)>, RecoveryError> {
        let known_data = known_shards.values().map(|shard| (shard.index as usize, shard.data.clone())).collect();
        let data = encode_shards(self.layout, decode_shards(self.layout, &known_data).ok_or(RecoveryError::Mismatch)?);
        let [candidate_ids, suspect_ids] = [candidate_ids, suspect_ids]
            .map(|ids| Vec::from_iter(ids.iter().copied().filter(|id| !known_shards.contains_key(id))));
        let mut store_ids = vec![None; data.len()];
        known_shards.iter().for_each(|(&store_id, shard)| store_ids[shard.index as usize] = Some(store_id));
        for shard in known_shards.values() {
            for (height, sibling) in shard.path.as_chunks().0.iter().enumerate() {
                let start = ((shard.index as usize >> height) ^ 1) << height;
                let range = start.min(data.len())..(start + (1 << height)).min(data.len());
                if !range.is_empty() && store_ids[range.clone()].iter().all(Option::is_none) {
                    let found_ids =
                        find_store_ids(&data[range.clone()], (height, sibling), &candidate_ids, &suspect_ids)?;
                    store_ids.splice(range, found_ids.into_iter().map(Some));
                }
            }
        }
        let store_ids = Option::<Vec<_>>::from_iter(store_ids).ok_or(RecoveryError::Mismatch)?;
        let (part, shards) = Self::build(self.epoch, self.layout, &store_ids, data);
        (part == *self).then(|| store_ids.into_iter().zip(shards).collect()).ok_or(RecoveryError::Mismatch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, MAX_SHARD_COUNT, MIN_RELAY_COUNT, PART_UNIT_BYTES, PartLayout};

    fn list_ids(count: u32) -> Vec<RelayId> {
        (1..=count).map(RelayId).collect()
    }

    fn build_part(shard_count: usize, edit: fn(&mut [Bytes])) -> (Part, Vec<(RelayId, wire::Shard)>) {
        let layout = PartLayout::new(shard_count, PART_UNIT_BYTES).unwrap();
        let mut data = encode_shards(layout, (0..PART_UNIT_BYTES).map(|index| (index % 251) as u8).collect());
        edit(&mut data);
        let store_ids = Vec::from_iter((0..shard_count as u32).map(|index| RelayId(1 + index * 5 % 11)));
        let (part, shards) = Part::build(Epoch(7), layout, &store_ids, data);
        (part, store_ids.into_iter().zip(shards).collect())
    }

    #[test]
    fn any_shards_that_decode_a_part_give_all_others_with_their_stores() {
        for shard_count in MIN_RELAY_COUNT..=MAX_SHARD_COUNT {
            let (part, shards) = build_part(shard_count, |_| {});
            for mask in (0u32..1 << shard_count).filter(|it| it.count_ones() as usize == part.layout.data_shard_count())
            {
                let known = shards.iter().filter(|(_, shard)| mask >> shard.index & 1 == 1).cloned().collect();
                let recovered = part.recover_shards(&known, &list_ids(11), &[]);
                assert!(recovered.is_ok_and(|it| it == shards), "shard_count = {shard_count}, mask = {mask:b}");
            }
        }
    }

    #[test]
    fn recovery_refuses_a_wrong_code_an_unknown_store_and_an_unbounded_search() {
        let recover = |(part, shards): (Part, Vec<_>), first_index, candidate_count| {
            part.recover_shards(&shards.into_iter().skip(first_index).collect(), &list_ids(candidate_count), &[]).err()
        };
        assert_eq!(recover(build_part(10, |data| data.swap(8, 9)), 1, 11), Some(RecoveryError::Mismatch));
        assert_eq!(recover(build_part(10, |_| {}), 2, 5), Some(RecoveryError::Mismatch));
        assert_eq!(recover(build_part(10, |_| {}), 2, 1000), None);
        assert_eq!(recover(build_part(10, |_| {}), 4, 1000), Some(RecoveryError::TooManyCombinations));
    }

    /// Returns whether the first four stores are found, of which those at `suspect_indices` are suspects.
    fn recover_adjacent_stores(relay_count: u32, suspect_indices: &[usize]) -> bool {
        let (part, shards) = build_part(10, |_| {});
        let suspect_ids = Vec::from_iter(suspect_indices.iter().map(|&index| shards[index].0));
        let known_shards = shards.iter().skip(4).cloned().collect();
        part.recover_shards(&known_shards, &list_ids(relay_count), &suspect_ids).is_ok_and(|it| it == shards)
    }

    #[test]
    fn four_adjacent_stores_of_an_accepted_part_are_found_among_fifty_relays() {
        for suspect_indices in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
            assert!(recover_adjacent_stores(50, &suspect_indices), "suspect_indices = {suspect_indices:?}");
        }
        assert!(recover_adjacent_stores(1000, &[0, 2, 3]) && !recover_adjacent_stores(50, &[0]));
    }

    #[test]
    #[should_panic(expected = "known issue: the stores are not found")]
    fn known_issue_two_missed_and_two_lost_adjacent_stores_are_not_found_among_1000_relays() {
        assert!(recover_adjacent_stores(1000, &[0, 1]), "known issue: the stores are not found");
    }
}
