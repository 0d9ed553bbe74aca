//! Groth16's zero-knowledge simulator, for networks whose setup secrets the load generator keeps.
//!
//! A proof `(A, B, C)` with discrete logarithms `(a, b, c)` is valid if `a * b = alpha * beta + inputs + c * delta`.
//! With the secrets, one can draw `a` and `b` and solve for `c`. The verifier does the same work as for a real proof.

use ark_ff::{Field, PrimeField};
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use rand::rngs::ChaCha20Rng;
use rand::{Rng, SeedableRng};
use selkie_rln::setup::{CurveGroup, FixedBaseTable, Fr, SetupSecrets, sample_scalar};
use selkie_rln::{Proof, ProvingKey, PublicInputs, VerifyingKey};

const WINDOW_BIT_COUNT: u32 = 12;
/// Randomness in each of `a` and `b`: enough that no point repeats in a run, at five additions a point.
const OFFSET_BIT_COUNT: u32 = 60;

/// The keys of a test network, with the secrets that forge proofs under them (10 MB of tables; share it).
pub struct Trapdoor {
    proving_key: ProvingKey,
    verifying_key: VerifyingKey,
    /// `alpha * beta` plus the constant term of the inputs.
    constant_term: Fr,
    input_scalars: [Fr; PublicInputs::COUNT],
    delta_inverse: Fr,
    delta: G2Projective,
    g1: PointSampler<G1Projective>,
    g2: PointSampler<G2Projective>,
}

impl Trapdoor {
    /// Derives the keys from `seed`, so that every machine of a run gets the same ones.
    pub fn from_seed(seed: u64) -> Self {
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        let secrets = SetupSecrets::generate(rng);
        let (proving_key, verifying_key) = secrets.derive_keys();
        let [input_constant, input_scalars @ ..] = secrets.compute_input_scalars();
        Self {
            proving_key,
            verifying_key,
            constant_term: secrets.alpha * secrets.beta + input_constant,
            input_scalars,
            delta_inverse: secrets.delta.inverse().expect("sampled scalars are not zero"),
            delta: G2Projective::multiply_generator(secrets.delta),
            g1: PointSampler::new(sample_scalar(rng), Fr::MODULUS_BIT_SIZE),
            g2: PointSampler::new(sample_scalar(rng), OFFSET_BIT_COUNT),
        }
    }

    /// Returns the key with which the real prover makes proofs for this network.
    pub fn get_proving_key(&self) -> &ProvingKey {
        &self.proving_key
    }

    /// Returns the key that accepts both real and simulated proofs.
    pub fn get_verifying_key(&self) -> &VerifyingKey {
        &self.verifying_key
    }

    /// Returns a fresh valid proof of `inputs`, whether or not the statement is true.
    pub fn simulate_proof(&self, inputs: &PublicInputs, rng: &mut (impl Rng + ?Sized)) -> Proof {
        let ((a, a_point), (b, b_point)) = (self.g1.sample_point(rng), self.g2.sample_point(rng));
        let input_term: Fr =
            self.input_scalars.iter().zip(inputs.to_field_elements()).map(|(k, input)| input * k).sum();
        let c = (a * b - self.constant_term - input_term) * self.delta_inverse;
        encode_proof(a_point, b_point, self.g1.table.multiply(c))
    }

    /// Returns three fresh subgroup points, which pass every check of the verifier except the pairing equation.
    pub fn generate_invalid_proof(&self, rng: &mut (impl Rng + ?Sized)) -> Proof {
        encode_proof(self.g1.sample_point(rng).1, self.g2.sample_point(rng).1, self.g1.sample_point(rng).1)
    }

    /// Returns another proof of the same statement, as anyone can from the verifying key.
    ///
    /// # Panics
    /// If a point of `proof` is not on its curve.
    pub fn rerandomize_proof(&self, proof: &Proof, rng: &mut (impl Rng + ?Sized)) -> Proof {
        let (a, b, c) = proof.to_points();
        let [a, c] =
            [a, c].map(|point| G1Affine::from_uncompressed_unchecked(point).expect("the point is on the curve"));
        let b = G2Affine::from_uncompressed_unchecked(b).expect("the point is on the curve");
        let [scale, shift] = [rng.next_u64() | 1, rng.next_u64()].map(Scalar::from);
        let scale_inverse = ff::Field::invert(&scale).expect("an odd scale is not zero");
        encode_proof(a * scale, (self.delta * shift + b) * scale_inverse, a * shift + c)
    }
}

/// Draws points with known discrete logarithms: a secret full-length origin plus a short random offset.
struct PointSampler<G: CurveGroup> {
    origin: (Fr, G),
    table: FixedBaseTable<G>,
}

impl<G: CurveGroup> PointSampler<G> {
    fn new(origin: Fr, scalar_bit_count: u32) -> Self {
        let table = FixedBaseTable::new(G::generator(), scalar_bit_count, WINDOW_BIT_COUNT);
        Self { origin: (origin, G::multiply_generator(origin)), table }
    }

    fn sample_point(&self, rng: &mut (impl Rng + ?Sized)) -> (Fr, G) {
        let offset = Fr::from(rng.next_u64() >> (u64::BITS - OFFSET_BIT_COUNT));
        (self.origin.0 + offset, self.table.add_multiple(self.origin.1, offset))
    }
}

fn encode_proof(a: G1Projective, b: G2Projective, c: G1Projective) -> Proof {
    let g1_points = G1Projective::normalize_points(&[a, c]);
    Proof::from_points(&g1_points[0].to_uncompressed(), &b.to_uncompressed(), &g1_points[1].to_uncompressed())
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::LazyLock;

    use selkie_rln::{ExternalNullifier, IdentitySecret, MerkleTree, ProofError, Prover, RlnVerifier, Signal, Witness};

    use super::*;

    static TRAPDOOR: LazyLock<Trapdoor> = LazyLock::new(|| Trapdoor::from_seed(1));

    fn prove_message(rng: &mut ChaCha20Rng) -> (PublicInputs, Proof) {
        let secret = IdentitySecret::generate(rng);
        let path = MerkleTree::from_leaves(&[secret.compute_commitment().into()]).unwrap().get_path(0).unwrap();
        let external_nullifier = ExternalNullifier::derive("test", &[]);
        let witness = Witness { secret, path, external_nullifier, message_id: 0, limit: 20 };
        Prover::new(TRAPDOOR.get_proving_key().clone()).prove(&witness, Signal::derive("test", &[]), rng).unwrap()
    }

    #[test]
    fn real_simulated_and_rerandomized_proofs_verify_and_share_no_point() {
        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        let (inputs, real_proof) = prove_message(rng);
        let mut proofs = vec![TRAPDOOR.rerandomize_proof(&real_proof, rng), real_proof];
        proofs.extend((0..30).map(|_| TRAPDOOR.simulate_proof(&inputs, rng)));

        let points = proofs.iter().map(Proof::to_points).flat_map(|(a, b, c)| [&a[..], b, c]);
        assert_eq!(points.collect::<HashSet<_>>().len(), 3 * proofs.len());
        let verifier = RlnVerifier::new(TRAPDOOR.get_verifying_key());
        for proof in &proofs {
            assert_eq!(verifier.verify(&inputs, proof), Ok(()));
            assert_eq!(verifier.verify(&PublicInputs { limit: 21, ..inputs }, proof), Err(ProofError::PairingMismatch));
        }
        assert_eq!(verifier.verify(&inputs, &TRAPDOOR.generate_invalid_proof(rng)), Err(ProofError::PairingMismatch));
    }

    #[test]
    fn the_seed_determines_the_keys() {
        assert_eq!(Trapdoor::from_seed(1).get_proving_key(), TRAPDOOR.get_proving_key());
        assert_ne!(Trapdoor::from_seed(2).get_verifying_key(), TRAPDOOR.get_verifying_key());
    }
}
