//! Tests of the whole crate, and their common fixtures.

mod ceremony;
mod circuit;
mod identity;
mod poseidon;
mod prover;
mod tree;
mod zerokit;

use std::str::FromStr;
use std::sync::LazyLock;

use blstrs::G1Affine;
use rand::SeedableRng;
use rand::rngs::ChaCha20Rng;
use selkie_groth16::G1_BYTES;
use serde_json::Value;

use crate::field::sample_scalar;
use crate::setup::SetupSecrets;
use crate::{ExternalNullifier, IdentitySecret, MerkleTree, ProvingKey, Signal, TreeNode, VerifyingKey, Witness};

const LIMIT: u16 = 20;

static SETUP_SECRETS: LazyLock<SetupSecrets> = LazyLock::new(|| SetupSecrets::generate(&mut create_rng(0)));
static KEYS: LazyLock<(ProvingKey, VerifyingKey)> = LazyLock::new(|| SETUP_SECRETS.derive_keys());

pub fn create_rng(seed: u64) -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(seed)
}

fn sample_node(rng: &mut ChaCha20Rng) -> TreeNode {
    TreeNode::from_scalar(sample_scalar(rng))
}

fn derive_signal(text: &str) -> Signal {
    Signal::derive("test", &[text.as_bytes()])
}

/// Returns a new member's witness and a tree that has the member at `leaf_index` and a sibling at most levels.
fn create_member(leaf_index: u32, rng: &mut ChaCha20Rng) -> (Witness, MerkleTree) {
    let secret = IdentitySecret::generate(rng);
    let mut changes: Vec<_> = (0..24).map(|bit| (leaf_index ^ (1 << bit), sample_node(rng))).collect();
    changes.push((leaf_index, secret.compute_commitment().into()));
    let mut tree = MerkleTree::new();
    tree.apply_changes(&changes).unwrap();
    let (path, external_nullifier) = (tree.get_path(leaf_index).unwrap(), ExternalNullifier::derive("test", &[]));
    (Witness { secret, path, external_nullifier, message_id: 3, limit: LIMIT }, tree)
}

/// Returns the curve point with the smallest non-zero `x`; the subgroup holds one point in 2^126.
fn find_point_outside_subgroup() -> G1Affine {
    let decompress = |x| {
        let mut bytes = [0; G1_BYTES / 2];
        (bytes[0], bytes[G1_BYTES / 2 - 1]) = (0x80, x);
        G1Affine::from_compressed_unchecked(&bytes).into_option()
    };
    (1..=u8::MAX).find_map(decompress).unwrap()
}

/// Parses a vector file's decimal string.
fn parse_decimal<T: FromStr>(value: &Value) -> T {
    value.as_str().and_then(|text| text.parse().ok()).unwrap_or_else(|| panic!("{value} is not a decimal string"))
}

fn parse_decimals<T: FromStr>(value: &Value) -> Vec<T> {
    get_cases(value).iter().map(parse_decimal).collect()
}

/// Returns a vector file's array, which must not be empty.
fn get_cases(value: &Value) -> &[Value] {
    value.as_array().filter(|cases| !cases.is_empty()).expect("the vector file has this array")
}
