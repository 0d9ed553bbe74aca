//! Times a membership tree of the given size: `cargo run --release -p selkie-rln --example load_tree -- 2000000`.

use std::error::Error;
use std::time::Instant;

use selkie_rln::{MerkleTree, TreeNode};

/// Leaves are generated in batches, so that the process's peak memory is mostly the tree's.
const LOAD_BATCH_SIZE: u32 = 1 << 18;
/// The changes of one checkpoint at peak load.
const UPDATE_BATCH_SIZE: usize = 100;

fn generate_leaf() -> TreeNode {
    let mut bytes: [u8; 32] = rand::random();
    bytes[31] = 1;
    TreeNode::from_bytes(&bytes).expect("the integer is below the modulus")
}

fn main() -> Result<(), Box<dyn Error>> {
    let leaf_count: u32 = std::env::args().nth(1).ok_or("usage: load_tree LEAF_COUNT")?.parse()?;
    let mut tree = MerkleTree::new();

    let start = Instant::now();
    for first_index in (0..leaf_count).step_by(LOAD_BATCH_SIZE as usize) {
        let indices = first_index..leaf_count.min(first_index + LOAD_BATCH_SIZE);
        tree.apply_changes(&indices.map(|index| (index, generate_leaf())).collect::<Vec<_>>())?;
    }
    println!("load {leaf_count} leaves: {:.2?}", start.elapsed());

    let changes = [(); UPDATE_BATCH_SIZE].map(|()| (rand::random_range(0..=leaf_count), generate_leaf()));
    let start = Instant::now();
    tree.apply_changes(&changes)?;
    println!("change {UPDATE_BATCH_SIZE} random leaves: {:.2?}", start.elapsed());
    Ok(())
}
