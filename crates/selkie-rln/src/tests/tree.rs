//! The membership tree and its parts.

use rand::RngExt;

use super::{create_member, create_rng, sample_node};
use crate::*;

fn sample_leaves(count: u32, seed: u64) -> Vec<TreeNode> {
    let rng = &mut create_rng(seed);
    (0..count).map(|_| sample_node(rng)).collect()
}

/// Pitfall test (roots): The root does not depend on how changes are batched.
#[test]
fn a_batch_gives_the_root_of_its_changes_applied_singly() {
    let rng = &mut create_rng(1);
    let indices = [0, 1, 7, 8, 63, 1023, 1024, 70_000, LEAF_COUNT / 2, LEAF_COUNT - 1];
    let (mut batched, mut sequential) = (MerkleTree::new(), MerkleTree::new());
    for batch_size in [0, 1, 2, 5, 0, 20, 40, 3] {
        let sample_change = |_| {
            let leaf = if rng.random_bool(0.4) { TreeNode::EMPTY_LEAF } else { sample_node(rng) };
            (indices[rng.random_range(..indices.len())], leaf)
        };
        let changes: Vec<_> = (0..batch_size).map(sample_change).collect();
        batched.apply_changes(&changes).unwrap();
        for &(index, leaf) in &changes {
            sequential.apply_changes(&[(index, leaf)]).unwrap();
            assert_eq!(sequential.get_leaf(index), Ok(leaf));
        }
        assert_eq!(batched.get_root(), sequential.get_root());
    }
    batched.apply_changes(&indices.map(|index| (index, TreeNode::EMPTY_LEAF))).unwrap();
    assert_eq!(batched.to_bytes(), MerkleTree::new().to_bytes());
}

#[test]
fn a_parallel_bulk_load_agrees_with_buckets_joined_by_an_upper_tree() {
    let mut leaves = sample_leaves(5 * BUCKET_LEAF_COUNT + 9, 2);
    leaves[1000..2100].fill(TreeNode::EMPTY_LEAF);
    let tree = MerkleTree::from_leaves(&leaves).unwrap();
    assert_eq!(tree.get_leaves(), leaves);

    let buckets: Vec<_> =
        leaves.chunks(BUCKET_LEAF_COUNT as usize).map(|chunk| Bucket::from_leaves(chunk).unwrap()).collect();
    let bucket_roots: Vec<_> = buckets.iter().map(Bucket::get_root).collect();
    let upper_tree = UpperTree::from_bucket_roots(&bucket_roots).unwrap();
    assert_eq!((tree.get_bucket_roots(), upper_tree.get_bucket_roots()), (bucket_roots.clone(), bucket_roots));
    assert_eq!(upper_tree.get_root(), tree.get_root());
    assert_eq!(MerkleTree::from_buckets(buckets.clone()).unwrap().to_bytes(), tree.to_bytes());

    for leaf_index in [0, 999, 2100, 4096, 5 * BUCKET_LEAF_COUNT + 8] {
        let (bucket_index, offset) = (leaf_index / BUCKET_LEAF_COUNT, leaf_index % BUCKET_LEAF_COUNT);
        let (bucket, upper_path) = (&buckets[bucket_index as usize], upper_tree.get_upper_path(bucket_index).unwrap());
        assert_eq!(tree.get_bucket(bucket_index).unwrap().get_leaves(), bucket.get_leaves());
        let path = bucket.join_path(offset, &upper_path, tree.get_root()).unwrap();
        assert_eq!(path, tree.get_path(leaf_index).unwrap());
        let commitment = Commitment::from_bytes(leaves[leaf_index as usize].as_bytes()).unwrap();
        assert_eq!(path.compute_root(commitment), tree.get_root());
    }
}

#[test]
fn a_bucket_follows_changes_and_joins_only_the_upper_path_of_its_version() {
    let mut bucket = Bucket::from_leaves(&sample_leaves(10, 3)).unwrap();
    let mut upper_tree = UpperTree::new();
    upper_tree.apply_changes(&[(9, bucket.get_root())]).unwrap();
    let (old_bucket, old_tree) = (bucket.clone(), upper_tree.clone());
    bucket.apply_changes(&[(2, TreeNode::EMPTY_LEAF)]).unwrap();
    upper_tree.apply_changes(&[(9, bucket.get_root())]).unwrap();

    let join = |bucket: &Bucket, tree: &UpperTree, bucket_index| {
        bucket
            .join_path(0, &tree.get_upper_path(bucket_index).unwrap(), tree.get_root())
            .map(|path| path.get_leaf_index())
    };
    assert_eq!(join(&bucket, &upper_tree, 9), Ok(9 * BUCKET_LEAF_COUNT));
    assert_eq!(join(&old_bucket, &old_tree, 9), Ok(9 * BUCKET_LEAF_COUNT));
    assert_eq!(join(&old_bucket, &upper_tree, 9), Err(TreeError::RootMismatch));
    assert_eq!(join(&bucket, &upper_tree, 8), Err(TreeError::RootMismatch));
}

#[test]
fn an_index_out_of_range_is_refused_and_changes_nothing() {
    let leaf = sample_leaves(1, 4)[0];
    let mut tree = MerkleTree::new();
    let expected = Some(TreeError::IndexOutOfRange { capacity: LEAF_COUNT });
    assert_eq!(tree.apply_changes(&[(0, leaf), (LEAF_COUNT, leaf)]).err(), expected);
    assert_eq!(tree.get_root(), MerkleTree::new().get_root());
    assert_eq!(tree.get_path(LEAF_COUNT).err(), expected);
    assert_eq!(tree.get_bucket(BUCKET_COUNT).err(), Some(TreeError::IndexOutOfRange { capacity: BUCKET_COUNT }));
    let error = Bucket::from_leaves(&[leaf; BUCKET_LEAF_COUNT as usize + 1]).err();
    assert_eq!(error, Some(TreeError::IndexOutOfRange { capacity: BUCKET_LEAF_COUNT }));
}

#[test]
fn paths_round_trip_and_malformed_ones_are_refused() {
    let (witness, tree) = create_member(LEAF_COUNT - 1, &mut create_rng(5));
    let (bytes, upper_path) = (witness.path.to_bytes(), tree.get_upper_path(BUCKET_COUNT - 1).unwrap());
    assert_eq!(MerklePath::from_bytes(&bytes), Ok(witness.path));
    assert_eq!(UpperPath::from_bytes(&upper_path.to_bytes()), Ok(upper_path));

    assert!(matches!(UpperPath::from_bytes(&bytes), Err(TreeError::Decode(DecodeError::Length { .. }))));
    assert!((0..bytes.len()).all(|length| MerklePath::from_bytes(&bytes[..length]).is_err()));
    let decode_with = |index: usize, byte| {
        let mut bytes = bytes.clone();
        bytes[index] = byte;
        MerklePath::from_bytes(&bytes).unwrap_err()
    };
    assert_eq!(decode_with(0, 2), TreeError::UnsupportedVersion(2));
    assert_eq!(decode_with(4, 1), TreeError::IndexOutOfRange { capacity: LEAF_COUNT });
    assert_eq!(decode_with(bytes.len() - 1, 0xff), DecodeError::NonCanonical { name: "tree node" }.into());
}

#[test]
fn a_snapshot_restores_an_updatable_tree_and_a_damaged_one_is_refused() {
    let (witness, mut tree) = create_member(123_456, &mut create_rng(6));
    let mut bytes = tree.to_bytes();
    let mut restored = MerkleTree::from_trusted_bytes(&bytes).unwrap();
    assert_eq!(restored.get_path(123_456), Ok(witness.path));
    for tree in [&mut tree, &mut restored] {
        tree.apply_changes(&[(123_457, TreeNode::EMPTY_LEAF)]).unwrap();
    }
    assert_eq!(restored.to_bytes(), tree.to_bytes());

    assert_eq!(Bucket::from_trusted_bytes(&bytes).err(), Some(TreeError::CorruptSnapshot));
    for length in [0, 1, 40, bytes.len() - 1] {
        assert_eq!(MerkleTree::from_trusted_bytes(&bytes[..length]).err(), Some(TreeError::CorruptSnapshot));
    }
    bytes[100] ^= 1;
    assert_eq!(MerkleTree::from_trusted_bytes(&bytes).err(), Some(TreeError::CorruptSnapshot));
}
