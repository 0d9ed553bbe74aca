//! Completeness and soundness of the constraints.

use std::sync::LazyLock;

use ark_ff::{AdditiveGroup, Field};

use super::{LIMIT, create_member, create_rng};
use crate::circuit::{CircuitInputs, Evaluation, LinearCombination, PUBLIC_VARIABLE_COUNT, R1cs, VARIABLE_COUNT};
use crate::field::{Fr, sample_scalar};
use crate::poseidon::PoseidonField;
use crate::prover::Slot;
use crate::qap::DOMAIN_SIZE;
use crate::{LEAF_COUNT, formulas};

static R1CS: LazyLock<R1cs> = LazyLock::new(R1cs::build);

fn create_inputs(leaf_index: u32) -> CircuitInputs {
    let rng = &mut create_rng(leaf_index.into());
    Slot::new(&create_member(leaf_index, rng).0).unwrap().compute_circuit_inputs(sample_scalar(rng))
}

/// Makes `y` and `nullifier` follow the other inputs, as a cheating prover would.
fn recompute_share(inputs: CircuitInputs) -> CircuitInputs {
    let slope = formulas::compute_slope(inputs.secret, inputs.external_nullifier, inputs.message_id);
    let y = formulas::compute_share_value(inputs.secret, slope, inputs.x);
    CircuitInputs { y, nullifier: formulas::compute_nullifier(slope), ..inputs }
}

fn evaluate_combination(combination: &LinearCombination, assignment: &[Fr]) -> Fr {
    combination.0.iter().map(|&(index, coefficient)| coefficient * assignment[index]).sum()
}

fn is_satisfied(constraint: &[LinearCombination; 3], assignment: &[Fr]) -> bool {
    let [a, b, c] = constraint.each_ref().map(|combination| evaluate_combination(combination, assignment));
    a * b == c
}

fn count_violations(assignment: &[Fr]) -> usize {
    R1CS.constraints.iter().filter(|constraint| !is_satisfied(constraint, assignment)).count()
}

fn is_accepted(inputs: &CircuitInputs) -> bool {
    count_violations(&Evaluation::new(inputs).assignment) == 0
}

#[test]
fn the_circuit_has_the_size_that_the_key_format_assumes() {
    assert_eq!((R1CS.variable_count, R1CS.constraints.len()), (VARIABLE_COUNT, 3946));
    assert_eq!((R1CS.constraints.len() + PUBLIC_VARIABLE_COUNT).next_power_of_two(), DOMAIN_SIZE);
}

#[test]
fn both_backends_agree_and_accept_a_member_at_every_child_position() {
    for leaf_index in (0..8).map(|position| position * (LEAF_COUNT - 1) / 7) {
        let evaluation = Evaluation::new(&create_inputs(leaf_index));
        assert_eq!(count_violations(&evaluation.assignment), 0);
        for (row, [a, b, _]) in R1CS.constraints.iter().enumerate() {
            assert_eq!(evaluate_combination(a, &evaluation.assignment), evaluation.left_factors[row]);
            assert_eq!(evaluate_combination(b, &evaluation.assignment), evaluation.right_factors[row]);
        }
    }
}

#[test]
fn altering_any_variable_violates_a_constraint() {
    let mut constraints_by_variable = vec![Vec::new(); VARIABLE_COUNT];
    for constraint in &R1CS.constraints {
        let terms = constraint.iter().flat_map(|combination| &combination.0);
        terms.for_each(|&(index, _)| constraints_by_variable[index].push(constraint));
    }
    let rng = &mut create_rng(1);
    for leaf_index in [0, 5_000_001, LEAF_COUNT - 1] {
        let mut assignment = Evaluation::new(&create_inputs(leaf_index)).assignment.clone();
        for (index, constraints) in constraints_by_variable.iter().enumerate().skip(1) {
            let value = assignment[index];
            let candidates = [value + Fr::ONE, -value, Fr::ONE - value, Fr::ZERO, sample_scalar(rng)];
            for altered_value in candidates.into_iter().filter(|&candidate| candidate != value) {
                assignment[index] = altered_value;
                assert!(
                    constraints.iter().any(|constraint| !is_satisfied(constraint, &assignment)),
                    "variable {index}"
                );
            }
            assignment[index] = value;
        }
    }
}

/// Covers altering many variables at once: a constraint whose factors are known fixes the one unknown of its product.
#[test]
fn the_free_inputs_determine_every_other_variable() {
    // Distinct values identify the variables that hold the free inputs.
    let (mut inputs, rng) = (create_inputs(1), &mut create_rng(2));
    inputs.children.iter_mut().flatten().for_each(|child| *child = sample_scalar(rng));
    let mut free_values = inputs.children.concat();
    free_values.extend([inputs.x, inputs.external_nullifier, inputs.limit, inputs.secret, inputs.message_id]);
    let assignment = &Evaluation::new(&inputs).assignment;
    let mut is_known: Vec<_> = assignment.iter().map(|value| free_values.contains(value)).collect();
    assert_eq!(is_known.iter().filter(|&&is_known| is_known).count(), free_values.len());
    is_known[0] = true;
    // Sixteen Boolean variables with a fixed weighted sum are unique, because the sum cannot wrap around the modulus.
    let bit_constraints: Vec<_> = R1CS.constraints.iter().filter(|[a, b, c]| a == b && b == c).collect();
    assert_eq!(bit_constraints.len(), 32);
    bit_constraints.iter().for_each(|[bit, ..]| is_known[bit.0[0].0] = true);

    for constraint in &R1CS.constraints {
        let unknowns = constraint.each_ref().map(|combination| {
            combination.0.iter().map(|&(index, _)| index).filter(|&index| !is_known[index]).collect::<Vec<_>>()
        });
        if let [[], [], &[index]] = unknowns.each_ref().map(Vec::as_slice) {
            is_known[index] = true;
        }
    }
    assert_eq!(is_known.iter().position(|is_known| !is_known), None);
}

#[test]
fn a_false_output_is_unsatisfiable() {
    let inputs = create_inputs(2);
    assert!(!is_accepted(&CircuitInputs { y: inputs.y + Fr::ONE, ..inputs.clone() }));
    assert!(!is_accepted(&CircuitInputs { root: inputs.root + Fr::ONE, ..inputs.clone() }));
    assert!(!is_accepted(&CircuitInputs { nullifier: inputs.nullifier + Fr::ONE, ..inputs }));
}

/// Pitfall test (proofs): The circuit bounds `message_id`, and a path node must be one of the children.
#[test]
fn message_id_must_be_below_limit() {
    let inputs = create_inputs(3);
    let is_slot_accepted = |message_id: i32, limit: u16| {
        let inputs = CircuitInputs { message_id: message_id.into(), limit: limit.into(), ..inputs.clone() };
        is_accepted(&recompute_share(inputs))
    };
    for (message_id, limit) in [(0, 1), (0, LIMIT), (19, LIMIT), (0, u16::MAX), (65_534, u16::MAX)] {
        assert!(is_slot_accepted(message_id, limit), "message_id {message_id}, limit {limit}");
    }
    for (message_id, limit) in [(0, 0), (20, LIMIT), (1 << 16, LIMIT), (-1, LIMIT), (-1, 0), (65_535, u16::MAX)] {
        assert!(!is_slot_accepted(message_id, limit), "message_id {message_id}, limit {limit}");
    }
}

#[test]
fn a_non_boolean_bit_cannot_bring_message_id_into_range() {
    let inputs = recompute_share(CircuitInputs { message_id: LIMIT.into(), ..create_inputs(4) });
    let mut assignment = Evaluation::new(&inputs).assignment.clone();
    let sum_row = R1CS.constraints.iter().position(|constraint| !is_satisfied(constraint, &assignment)).unwrap();
    let [_, _, sum] = &R1CS.constraints[sum_row];
    let &(bit_index, weight) = sum.0.last().unwrap();
    let excess = evaluate_combination(sum, &assignment);
    assignment[bit_index] -= excess / weight;
    assert!(is_satisfied(&R1CS.constraints[sum_row], &assignment));
    assert_eq!(count_violations(&assignment), 1);
}

/// A circuit with path selectors is broken by a selector outside its range, which lets a node be a linear combination
/// of the children. This one has no selectors; the same forgery must fail at every level.
///
/// Pitfall test (proofs): The circuit bounds `message_id`, and a path node must be one of the children.
#[test]
fn a_node_that_is_only_a_combination_of_the_children_is_unsatisfiable() {
    let inputs = create_inputs(0);
    for forged_level in 0..inputs.children.len() {
        let mut forged = inputs.clone();
        let node = forged.children[forged_level][0];
        forged.children[forged_level][..2].copy_from_slice(&[node - Fr::ONE, node + Fr::ONE]);
        for level in forged_level + 1..forged.children.len() {
            forged.children[level][0] = Fr::hash_elements(&forged.children[level - 1]);
        }
        forged.root = Fr::hash_elements(forged.children.last().unwrap());
        assert_eq!(count_violations(&Evaluation::new(&forged).assignment), 1, "level {forged_level}");
    }
}

/// Pitfall test (roots): Empty leaves and non-canonical values are not members.
#[test]
fn a_stranger_cannot_claim_an_empty_or_occupied_leaf() {
    let inputs = create_inputs(5);
    assert!(inputs.children[0].contains(&Fr::ZERO));
    for secret in [Fr::ZERO, Fr::ONE, formulas::compute_commitment(inputs.secret)] {
        assert!(!is_accepted(&recompute_share(CircuitInputs { secret, ..inputs.clone() })));
    }
}
