//! The circuit backend that records constraints.

use std::collections::BTreeMap;

use ark_ff::{AdditiveGroup, Field, Zero};

use super::{CircuitInputs, ConstraintSystem, synthesize};
use crate::field::Fr;
use crate::poseidon::Linear;
use crate::tree::ARITIES;

/// Pairs of variable index and non-zero coefficient, ordered by index. Variable 0 is the constant one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinearCombination(pub Vec<(usize, Fr)>);

impl LinearCombination {
    /// Returns the combination that is variable `index` alone.
    pub fn from_variable(index: usize) -> Self {
        Self(vec![(index, Fr::ONE)])
    }
}

impl Linear<Fr> for LinearCombination {
    fn from_constant(constant: Fr) -> Self {
        Self::combine(&[constant], &[Self::from_variable(0)])
    }

    fn add_constant(self, constant: Fr) -> Self {
        Self::combine(&[Fr::ONE, constant], &[self, Self::from_variable(0)])
    }

    fn combine(coefficients: &[Fr], values: &[Self]) -> Self {
        let mut sums = BTreeMap::<usize, Fr>::new();
        for (factor, value) in coefficients.iter().zip(values) {
            value.0.iter().for_each(|(index, coefficient)| *sums.entry(*index).or_default() += factor * coefficient);
        }
        Self(sums.into_iter().filter(|(_, sum)| !sum.is_zero()).collect())
    }
}

/// The circuit as a rank-1 constraint system.
pub struct R1cs {
    pub variable_count: usize,
    /// Each `[a, b, c]` states `a * b = c`.
    pub constraints: Vec<[LinearCombination; 3]>,
}

impl R1cs {
    /// Records the constraints of the RLN circuit.
    pub fn build() -> Self {
        let mut r1cs = Self { variable_count: 1, constraints: Vec::new() };
        let children = ARITIES.iter().map(|&arity| vec![Fr::ZERO; arity]).collect();
        synthesize(&mut r1cs, &CircuitInputs { children, ..CircuitInputs::default() });
        r1cs
    }
}

impl ConstraintSystem for R1cs {
    type Wire = LinearCombination;

    fn allocate_input(&mut self, _: Fr) -> LinearCombination {
        self.variable_count += 1;
        LinearCombination::from_variable(self.variable_count - 1)
    }

    fn allocate_product(&mut self, _: &LinearCombination, _: &LinearCombination) -> LinearCombination {
        self.allocate_input(Fr::ZERO)
    }

    fn enforce_product(&mut self, a: &LinearCombination, b: &LinearCombination, c: &LinearCombination) {
        self.constraints.push([a.clone(), b.clone(), c.clone()]);
    }
}
