//! The circuit backend that computes values.

use ark_ff::Field;
use zeroize::ZeroizeOnDrop;

use super::{CircuitInputs, ConstraintSystem, VARIABLE_COUNT, synthesize};
use crate::field::Fr;
use crate::qap::DOMAIN_SIZE;

/// The value of every variable and of both factors of every constraint. The prover needs no constraint matrix.
#[derive(ZeroizeOnDrop)]
pub struct Evaluation {
    pub assignment: Vec<Fr>,
    pub left_factors: Vec<Fr>,
    pub right_factors: Vec<Fr>,
}

impl Evaluation {
    /// Runs the circuit on `inputs`.
    pub fn new(inputs: &CircuitInputs) -> Self {
        // Full capacity up front: a reallocation would leave a copy that is not zeroized.
        let [assignment, left_factors, right_factors] =
            [VARIABLE_COUNT, DOMAIN_SIZE, DOMAIN_SIZE].map(Vec::with_capacity);
        let mut evaluation = Self { assignment, left_factors, right_factors };
        evaluation.allocate_input(Fr::ONE);
        synthesize(&mut evaluation, inputs);
        evaluation
    }
}

impl ConstraintSystem for Evaluation {
    type Wire = Fr;

    fn allocate_input(&mut self, value: Fr) -> Fr {
        self.assignment.push(value);
        value
    }

    fn allocate_product(&mut self, a: &Fr, b: &Fr) -> Fr {
        self.allocate_input(a * b)
    }

    fn enforce_product(&mut self, a: &Fr, b: &Fr, _: &Fr) {
        self.left_factors.push(*a);
        self.right_factors.push(*b);
    }
}
