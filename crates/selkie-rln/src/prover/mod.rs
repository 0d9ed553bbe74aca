//! The Groth16 prover.
//!
//! It computes the proof without blinding and then re-randomizes it, which gives the same distribution as the usual
//! blinding and saves the multi-scalar multiplication for B in G1.

mod cache;
mod witness;

use std::fmt;

use ark_ff::{AdditiveGroup, Field};
use blstrs::G1Projective;
use rand::CryptoRng;
use zeroize::ZeroizeOnDrop;

pub use cache::ProofCache;
pub(crate) use witness::Slot;
pub use witness::{Witness, WitnessError};

use crate::circuit::Evaluation;
use crate::field::{Fr, convert_to_blst, sample_scalar};
use crate::{Proof, ProvingKey, PublicInputs, Signal, qap};
use cache::Points;

/// Makes proofs under one key, on the calling thread. Share it among threads.
#[derive(Debug)]
pub struct Prover {
    key: ProvingKey,
}

impl Prover {
    /// Returns the prover for `key`.
    pub fn new(key: ProvingKey) -> Self {
        Self { key }
    }

    /// Proves `witness` for signal `x`.
    pub fn prove(
        &self,
        witness: &Witness,
        x: Signal,
        rng: &mut impl CryptoRng,
    ) -> Result<(PublicInputs, Proof), WitnessError> {
        self.prove_cached(witness, x, &mut ProofCache::default(), rng)
    }

    /// Like [`prove`](Self::prove), but reuses the work that `cache` holds and updates it.
    pub fn prove_cached(
        &self,
        witness: &Witness,
        x: Signal,
        cache: &mut ProofCache,
        rng: &mut impl CryptoRng,
    ) -> Result<(PublicInputs, Proof), WitnessError> {
        let slot = Slot::new(witness)?;
        let points = self.compute_points(&slot, x.into(), cache);
        Ok((slot.compute_public_inputs(x), encode_proof(Blinding::generate(rng).apply(&self.key, points))))
    }

    /// Does all the work of a proof that does not need the signal.
    pub fn prepare(&self, witness: &Witness, rng: &mut impl CryptoRng) -> Result<PreparedProof, WitnessError> {
        self.prepare_cached(witness, &mut ProofCache::default(), rng)
    }

    /// Like [`prepare`](Self::prepare), but reuses the work that `cache` holds and updates it.
    pub fn prepare_cached(
        &self,
        witness: &Witness,
        cache: &mut ProofCache,
        rng: &mut impl CryptoRng,
    ) -> Result<PreparedProof, WitnessError> {
        let slot = Slot::new(witness)?;
        let blinding = Blinding::generate(rng);
        // B does not depend on x, and A and C are affine in it, so the proofs for 0 and 1 determine all others.
        let [at_zero, at_one] =
            [Fr::ZERO, Fr::ONE].map(|x| blinding.apply(&self.key, self.compute_points(&slot, x, cache)));
        Ok(PreparedProof { slot, at_zero, a_slope: at_one.a - at_zero.a, c_slope: at_one.c - at_zero.c })
    }

    fn compute_points(&self, slot: &Slot, x: Fr, cache: &mut ProofCache) -> Points {
        let evaluation = Evaluation::new(&slot.compute_circuit_inputs(x));
        let scalars = [&evaluation.assignment[..], &qap::compute_quotient(&evaluation)].concat();
        cache.update(&self.key, scalars.into())
    }
}

/// A proof that lacks only its signal. It holds the identity secret and is not `Clone`: two proofs finished from one
/// preparation would share a nullifier and a point.
pub struct PreparedProof {
    slot: Slot,
    at_zero: Points,
    a_slope: G1Projective,
    c_slope: G1Projective,
}

impl PreparedProof {
    /// Completes the proof for signal `x`, with two point multiplications.
    pub fn finish(self, x: Signal) -> (PublicInputs, Proof) {
        let (Points { a, b, c }, scalar) = (self.at_zero, convert_to_blst(x.into()));
        let points = Points { a: a + self.a_slope * scalar, b, c: c + self.c_slope * scalar };
        (self.slot.compute_public_inputs(x), encode_proof(points))
    }
}

impl fmt::Debug for PreparedProof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PreparedProof(<redacted>)")
    }
}

/// The randomness that makes A and B independent and uniform; the pairing equation then determines C.
#[derive(ZeroizeOnDrop)]
struct Blinding {
    scale: Fr,
    shift: Fr,
}

impl Blinding {
    fn generate(rng: &mut impl CryptoRng) -> Self {
        Self { scale: sample_scalar(rng), shift: sample_scalar(rng) }
    }

    fn apply(&self, key: &ProvingKey, Points { a, b, c }: Points) -> Points {
        let [scale, shift] = [self.scale, self.shift].map(convert_to_blst);
        let scale_inverse = ff::Field::invert(&scale).expect("sampled scalars are not zero");
        Points { a: a * scale, b: (b + key.delta * shift) * scale_inverse, c: c + a * shift }
    }
}

fn encode_proof(Points { a, b, c }: Points) -> Proof {
    Proof::from_points(&a.to_uncompressed(), &b.to_uncompressed(), &c.to_uncompressed())
}
