//! Keys with known discrete logarithms, which give valid proofs of any statement, and ways to invalidate them.

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::{Field, PrimeField};
use group::{Group, GroupEncoding};
use num_bigint::BigUint;
use rand::rngs::ChaCha20Rng;
use rand::{Rng, SeedableRng};

use crate::statement::{Candidate, Verdict, require_equation, require_subgroup};
use crate::{ProofPoint, VerifyingKey};

const G1_COFACTOR: &str = "396c8c005555e1568c00aaab0000aaab";
const G2_COFACTOR: &str = "5d543a95414e7f1091d50792876a202cd91de4547085abaa68a205b2e5a7ddfa\
                           628f1cb4d9e82ef21537e293a6691ae1616ec6e786f0c70cf1c38e31c7238e5";

pub struct Fixture {
    pub key: VerifyingKey,
    pub rng: ChaCha20Rng,
    /// The logarithms of alpha, beta, gamma and delta.
    secrets: [Scalar; 4],
    base_logarithms: Vec<Scalar>,
}

/// A change that invalidates one candidate.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    WrongInput,
    NegatedB,
    /// Adds a point of the given prime order.
    AddTorsion(ProofPoint, u32),
    /// Substitutes a point of the given prime order, whose multiples reach the exceptional cases of addition.
    SmallOrder(ProofPoint, u32),
}

pub const FAULTS: [Fault; 10] = [
    Fault::WrongInput,
    Fault::NegatedB,
    Fault::AddTorsion(ProofPoint::A, 3),
    Fault::AddTorsion(ProofPoint::B, 13),
    Fault::AddTorsion(ProofPoint::C, 3),
    Fault::AddTorsion(ProofPoint::C, 10177),
    Fault::SmallOrder(ProofPoint::A, 11),
    Fault::SmallOrder(ProofPoint::B, 13),
    Fault::SmallOrder(ProofPoint::B, 23),
    Fault::SmallOrder(ProofPoint::C, 3),
];

impl Fixture {
    /// A key with random input bases.
    pub fn new(input_count: usize) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        Self::with_bases((0..=input_count).map(|_| Scalar::random(&mut rng)).collect())
    }

    pub fn with_bases(base_logarithms: Vec<Scalar>) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(2);
        let secrets = [(); 4].map(|()| Scalar::random(&mut rng));
        let [beta, gamma, delta] = [1, 2, 3].map(|index| to_g2(secrets[index]));
        let input_bases = base_logarithms.iter().copied().map(to_g1).collect();
        let key = VerifyingKey { alpha: to_g1(secrets[0]), beta, gamma, delta, input_bases };
        Self { key, rng, secrets, base_logarithms }
    }

    pub fn prove(&mut self, inputs: &[Scalar]) -> Candidate {
        let [alpha, beta, gamma, delta] = self.secrets;
        let coefficients = [&[Scalar::ONE], inputs].concat();
        let input_sum: Scalar = coefficients.iter().zip(&self.base_logarithms).map(|(input, base)| input * base).sum();
        let (a, b) = (Scalar::random(&mut self.rng), Scalar::random(&mut self.rng));
        let c = (a * b - alpha * beta - input_sum * gamma) * delta.invert().unwrap();
        Candidate { a: to_g1(a), b: to_g2(b), c: to_g1(c), coefficients }
    }

    /// Valid candidates whose odd inputs are random, and whose even inputs all share one value.
    pub fn prove_many(&mut self, count: usize) -> Vec<Candidate> {
        let mut inputs = vec![Scalar::random(&mut self.rng); self.key.public_input_count()];
        let prove_one = |_| {
            inputs.iter_mut().skip(1).step_by(2).for_each(|input| *input = Scalar::random(&mut self.rng));
            self.prove(&inputs)
        };
        (0..count).map(prove_one).collect()
    }

    /// Returns the expected verdict.
    pub fn apply_fault(&mut self, candidate: &mut Candidate, fault: Fault) -> Verdict {
        let (point, order, factor) = match fault {
            Fault::WrongInput => {
                candidate.coefficients[1] += Scalar::ONE;
                return require_equation(false);
            }
            Fault::NegatedB => {
                candidate.b = -candidate.b;
                return require_equation(false);
            }
            Fault::AddTorsion(point, order) => (point, order, Scalar::ONE),
            Fault::SmallOrder(point, order) => (point, order, Scalar::ZERO),
        };
        match point {
            ProofPoint::A => candidate.a = (candidate.a * factor + self.find_g1_torsion(order)).into(),
            ProofPoint::B => candidate.b = (candidate.b * factor + self.find_g2_torsion(order)).into(),
            ProofPoint::C => candidate.c = (candidate.c * factor + self.find_g1_torsion(order)).into(),
        }
        require_subgroup(point, false)
    }

    pub fn find_g1_torsion(&mut self, order: u32) -> G1Projective {
        find_torsion(G1_COFACTOR, order, &mut self.rng)
    }

    pub fn find_g2_torsion(&mut self, order: u32) -> G2Projective {
        find_torsion(G2_COFACTOR, order, &mut self.rng)
    }
}

pub fn to_g1(logarithm: Scalar) -> G1Affine {
    (G1Projective::generator() * logarithm).into()
}

fn to_g2(logarithm: Scalar) -> G2Affine {
    (G2Projective::generator() * logarithm).into()
}

/// Double-and-add, because blst's multiplication is only correct inside the subgroup.
fn multiply_point<G: Group>(point: G, factor: &BigUint) -> G {
    let apply_bit = |sum: G, bit| if factor.bit(bit) { sum.double() + point } else { sum.double() };
    (0..factor.bits()).rev().fold(G::identity(), apply_bit)
}

/// A point whose order is the prime `order`, a divisor of `cofactor`.
fn find_torsion<G: Group + GroupEncoding>(cofactor: &str, order: u32, rng: &mut impl Rng) -> G {
    let parse = |text: &str| BigUint::parse_bytes(text.trim_start_matches("0x").as_bytes(), 16).unwrap();
    let mut factor = parse(cofactor) * parse(Scalar::MODULUS);
    while &factor % order == BigUint::ZERO {
        factor /= order;
    }
    loop {
        let mut compressed = G::Repr::default();
        rng.fill_bytes(compressed.as_mut());
        compressed.as_mut().iter_mut().step_by(48).for_each(|top_byte| *top_byte &= 0x0f);
        compressed.as_mut()[0] |= 0x80;
        let Some(point) = G::from_bytes_unchecked(&compressed).into_option() else { continue };
        let torsion = multiply_point(point, &factor);
        if torsion != G::identity() && multiply_point(torsion, &order.into()) == G::identity() {
            return torsion;
        }
    }
}
