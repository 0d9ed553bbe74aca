//! The generic Poseidon, formulas and tree, run over BN254 against zerokit's vectors.

use std::sync::LazyLock;

use ark_bn254::Fr;
use ark_ff::AdditiveGroup;
use serde_json::Value;

use super::{get_cases, parse_decimal, parse_decimals};
use crate::formulas;
use crate::poseidon::{Poseidon, PoseidonField};
use crate::tree::subtree::{Shape, Subtree};

const DEPTH: usize = 20;

static VECTORS: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(include_str!("../../tests/vectors/rln-v2-zerokit.json")).unwrap());

impl PoseidonField for Fr {
    fn get_poseidon(input_count: usize) -> &'static Poseidon<Fr> {
        static INSTANCES: LazyLock<[Poseidon<Fr>; 3]> =
            LazyLock::new(|| [Poseidon::new(2, 56), Poseidon::new(3, 57), Poseidon::new(4, 56)]);
        &INSTANCES[input_count - 1]
    }
}

#[derive(Clone)]
struct BinaryShape;

impl Shape for BinaryShape {
    type Node = Fr;
    const ARITIES: &[usize] = &[2; DEPTH];

    fn hash_children(children: &[Fr]) -> Fr {
        Fr::hash_elements(children)
    }

    fn get_empty_node(level: usize) -> Fr {
        static NODES: LazyLock<Vec<Fr>> = LazyLock::new(|| BinaryShape::compute_empty_nodes(Fr::ZERO));
        NODES[level]
    }
}

/// Returns `[y, root, nullifier, x, external_nullifier]`.
fn parse_public_inputs(case: &Value) -> [Fr; 5] {
    parse_decimals(&case["public_inputs"]).try_into().unwrap()
}

#[test]
fn hashes_match() {
    for case in get_cases(&VECTORS["poseidon"]) {
        assert_eq!(Fr::hash_elements(&parse_decimals(&case["inputs"])), parse_decimal(&case["output"]));
    }
}

#[test]
fn commitments_paths_shares_and_nullifiers_match() {
    let mut tree = Subtree::<BinaryShape>::new(0..DEPTH);
    let parse_leaf = |leaf: &Value| (parse_decimal(&leaf["index"]), parse_decimal(&leaf["value"]));
    tree.apply_changes(&get_cases(&VECTORS["membership"]["leaves"]).iter().map(parse_leaf).collect::<Vec<_>>())
        .unwrap();
    assert_eq!(tree.get_root(), parse_decimal(&VECTORS["membership"]["root"]));

    for case in get_cases(&VECTORS["valid"]) {
        let get_input = |name: &str| parse_decimal::<Fr>(&case["inputs"][name]);
        let [y, root, nullifier, x, external_nullifier] = parse_public_inputs(case);
        let secret = get_input("identity_secret");
        let slope = formulas::compute_slope(secret, external_nullifier, get_input("message_id"));
        assert_eq!(slope, parse_decimal(&case["derived"]["a1"]));
        assert_eq!(formulas::compute_share_value(secret, slope, x), y);
        assert_eq!(formulas::compute_nullifier(slope), nullifier);

        let commitment = formulas::compute_commitment(secret);
        assert_eq!(commitment, parse_decimal(&case["derived"]["identity_commitment"]));
        let leaf = Fr::hash_elements(&[commitment, get_input("user_message_limit")]);
        let leaf_index = parse_decimal(&case["inputs"]["leaf_index"]);
        let siblings = tree.get_siblings(0, leaf_index).unwrap();
        assert_eq!(siblings, parse_decimals(&case["inputs"]["path_elements"]));
        assert_eq!(BinaryShape::fold_path(0..DEPTH, leaf_index, leaf, &siblings, |_| {}), root);
    }
}

#[test]
fn recovered_secrets_match() {
    for case in get_cases(&VECTORS["double_signals"]) {
        let [first, second] =
            ["first", "second"].map(|name| parse_public_inputs(&case[name])).map(|[y, _, _, x, _]| (x, y));
        assert_eq!(formulas::interpolate_secret(first, second), Some(parse_decimal(&case["recovered_secret"])));
    }
}

#[test]
fn roots_match_after_every_update() {
    for case in get_cases(&VECTORS["merkle"]) {
        let mut tree = Subtree::<BinaryShape>::new(0..DEPTH);
        assert_eq!(tree.get_root(), parse_decimal(&case["empty_root"]));
        for step in get_cases(&case["steps"]) {
            let leaf = if step["operation"] == "set" { parse_decimal(&step["value"]) } else { Fr::ZERO };
            tree.apply_changes(&[(parse_decimal(&step["index"]), leaf)]).unwrap();
            assert_eq!(tree.get_root(), parse_decimal(&step["root"]));
        }
    }
}
