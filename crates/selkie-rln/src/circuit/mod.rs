//! The RLN circuit. It is written once and run on two backends: [`Evaluation`] computes the values that the prover
//! needs, and [`R1cs`] records the constraint matrices that a setup needs.

mod evaluation;
mod r1cs;

use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField};

pub use evaluation::Evaluation;
pub use r1cs::{LinearCombination, R1cs};

use crate::PublicInputs;
use crate::field::Fr;
use crate::poseidon::{Linear, PoseidonField};

/// The constant one and the public inputs, which are the first variables.
pub const PUBLIC_VARIABLE_COUNT: usize = 1 + PublicInputs::COUNT;
/// The number of variables, public ones included. Part of the key format.
pub const VARIABLE_COUNT: usize = 4001;

/// Bit length of `message_id` and `limit`.
const LIMIT_BIT_COUNT: usize = u16::BITS as usize;

/// The values from which the circuit computes all others. They need not satisfy it.
#[derive(Clone, Default)]
pub struct CircuitInputs {
    pub y: Fr,
    pub root: Fr,
    pub nullifier: Fr,
    pub x: Fr,
    pub external_nullifier: Fr,
    pub limit: Fr,
    pub secret: Fr,
    pub message_id: Fr,
    /// The children of each ancestor of the member's leaf, lowest level first.
    pub children: Vec<Vec<Fr>>,
}

/// A backend that the circuit allocates variables and states constraints on.
trait ConstraintSystem {
    type Wire: Linear<Fr>;

    /// Allocates the next variable, whose value is `value`.
    fn allocate_input(&mut self, value: Fr) -> Self::Wire;
    /// Allocates the next variable, whose value is `a * b`, without constraining it.
    fn allocate_product(&mut self, a: &Self::Wire, b: &Self::Wire) -> Self::Wire;
    /// Adds the constraint `a * b = c`.
    fn enforce_product(&mut self, a: &Self::Wire, b: &Self::Wire, c: &Self::Wire);

    fn multiply(&mut self, a: &Self::Wire, b: &Self::Wire) -> Self::Wire {
        let product = self.allocate_product(a, b);
        self.enforce_product(a, b, &product);
        product
    }

    /// Adds the constraint `0 * 0 = left - right`, which puts no variable into the key's A or B bases.
    fn enforce_equal(&mut self, left: &Self::Wire, right: &Self::Wire) {
        let zero = Self::Wire::from_constant(Fr::ZERO);
        self.enforce_product(&zero, &zero, &subtract(left, right));
    }
}

/// States: the commitment to `secret` is a leaf under `root`, `message_id < limit`, and `y` and `nullifier` follow the
/// RLN-v2 formulas. `x` occurs only as a left factor, so a proof is affine in it.
fn synthesize(system: &mut impl ConstraintSystem, inputs: &CircuitInputs) {
    let [y, root, nullifier, x, external_nullifier, limit, secret, message_id] = [
        inputs.y,
        inputs.root,
        inputs.nullifier,
        inputs.x,
        inputs.external_nullifier,
        inputs.limit,
        inputs.secret,
        inputs.message_id,
    ]
    .map(|value| system.allocate_input(value));

    let mut node = hash_wires(system, std::slice::from_ref(&secret));
    for values in &inputs.children {
        let children: Vec<_> = values.iter().map(|&value| system.allocate_input(value)).collect();
        enforce_membership(system, &node, &children);
        node = hash_wires(system, &children);
    }
    system.enforce_equal(&node, &root);

    enforce_range(system, &message_id, inputs.message_id);
    let headroom = subtract(&limit, &message_id).add_constant(-Fr::ONE);
    enforce_range(system, &headroom, inputs.limit - inputs.message_id - Fr::ONE);

    let slope = hash_wires(system, &[secret.clone(), external_nullifier, message_id]);
    system.enforce_product(&x, &slope, &subtract(&y, &secret));
    let slope_hash = hash_wires(system, &[slope]);
    system.enforce_equal(&slope_hash, &nullifier);
}

/// Returns a variable that equals the Poseidon hash of `inputs`.
fn hash_wires<S: ConstraintSystem>(system: &mut S, inputs: &[S::Wire]) -> S::Wire {
    let hash = Fr::get_poseidon(inputs.len()).hash_with(inputs, |value| {
        // This chain has two distinct left factors and two distinct right factors. Via the fourth power, one side
        // would have three, and each factor costs the prover one point of a multi-scalar multiplication.
        let square = system.multiply(&value, &value);
        let cube = system.multiply(&square, &value);
        system.multiply(&square, &cube)
    });
    // A variable of its own keeps the last round's S-box outputs out of the factors of later constraints.
    let output = system.allocate_product(&hash, &S::Wire::from_constant(Fr::ONE));
    system.enforce_equal(&hash, &output);
    output
}

/// Constrains the product of `node - child` over `children` to zero. The position needs no selector variables.
fn enforce_membership<S: ConstraintSystem>(system: &mut S, node: &S::Wire, children: &[S::Wire]) {
    let [first, middle @ .., last] = children else { unreachable!("every arity is at least 2") };
    let product =
        middle.iter().fold(subtract(node, first), |product, child| system.multiply(&product, &subtract(node, child)));
    system.enforce_product(&product, &subtract(node, last), &S::Wire::from_constant(Fr::ZERO));
}

/// Constrains `wire`, whose value is `value`, to `0..2^LIMIT_BIT_COUNT`.
fn enforce_range<S: ConstraintSystem>(system: &mut S, wire: &S::Wire, value: Fr) {
    let integer = value.into_bigint();
    let bits: Vec<_> = (0..LIMIT_BIT_COUNT).map(|index| system.allocate_input(integer.get_bit(index).into())).collect();
    bits.iter().for_each(|bit| system.enforce_product(bit, bit, bit));
    let weights: Vec<_> = (0..LIMIT_BIT_COUNT).map(|index| Fr::from(1u64 << index)).collect();
    system.enforce_equal(&S::Wire::combine(&weights, &bits), wire);
}

fn subtract<W: Linear<Fr>>(left: &W, right: &W) -> W {
    W::combine(&[Fr::ONE, -Fr::ONE], &[left.clone(), right.clone()])
}
