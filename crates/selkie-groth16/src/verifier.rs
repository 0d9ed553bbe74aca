//! Verification of single proofs and batches.

use blst::blst_fp12;
use blstrs::{G1Affine, G1Projective, G2Affine, Scalar};
use ff::{Field, PrimeField};

use crate::encoding::{decode_g1, decode_g2};
use crate::{Proof, ProofPoint, PublicInput, VerifyError, VerifyingKey};

/// A proof with the public inputs that it claims to satisfy.
#[derive(Clone, Copy)]
pub struct Statement<'a> {
    /// The proof, as received.
    pub proof: &'a Proof,
    /// The public inputs, in the key's order.
    pub public_inputs: &'a [PublicInput],
}

/// Verifies proofs under one key. Construct it once and share it among threads.
pub struct Verifier {
    key: VerifyingKey,
}

struct DecodedStatement {
    a: G1Affine,
    b: G2Affine,
    c: G1Affine,
    inputs: Vec<Scalar>,
}

impl Verifier {
    /// Prepares `key` for verification.
    pub fn new(key: &VerifyingKey) -> Self {
        Self { key: key.clone() }
    }

    /// Verifies one proof.
    pub fn verify(&self, proof: &Proof, public_inputs: &[PublicInput]) -> Result<(), VerifyError> {
        self.verify_batch(&[Statement { proof, public_inputs }])[0]
    }

    /// Returns the verdict of each statement, in order. An invalid statement does not affect the others' verdicts.
    pub fn verify_batch(&self, statements: &[Statement<'_>]) -> Vec<Result<(), VerifyError>> {
        let decoded: Vec<_> = statements.iter().map(|statement| self.decode_statement(statement)).collect();
        let candidates: Vec<_> = decoded.iter().flatten().collect();
        let is_batch_valid = candidates.len() > 1 && self.check_equation(&candidates);
        let decide = |statement: &Result<DecodedStatement, VerifyError>| match statement {
            Ok(statement) if is_batch_valid || self.check_equation(&[statement]) => Ok(()),
            Ok(_) => Err(VerifyError::PairingMismatch),
            Err(error) => Err(*error),
        };
        decoded.iter().map(decide).collect()
    }

    fn decode_statement(&self, statement: &Statement<'_>) -> Result<DecodedStatement, VerifyError> {
        let (expected, actual) = (self.key.public_input_count(), statement.public_inputs.len());
        if actual != expected {
            return Err(VerifyError::InputCount { expected, actual });
        }
        let decode_input =
            |(index, bytes)| Scalar::from_bytes_le(bytes).into_option().ok_or(VerifyError::NonCanonicalInput { index });
        let name_error = |point| move |reason| VerifyError::InvalidPoint { point, reason };
        let (a, b, c) = statement.proof.to_points();
        Ok(DecodedStatement {
            inputs: statement.public_inputs.iter().enumerate().map(decode_input).collect::<Result<_, _>>()?,
            a: decode_g1(a).map_err(name_error(ProofPoint::A))?,
            b: decode_g2(b).map_err(name_error(ProofPoint::B))?,
            c: decode_g1(c).map_err(name_error(ProofPoint::C))?,
        })
    }

    /// Checks the product of the statements' pairing equations, each but the first raised to a random 128-bit weight.
    fn check_equation(&self, statements: &[&DecodedStatement]) -> bool {
        let mut coefficients = vec![Scalar::ZERO; self.key.input_bases.len()];
        let mut c_sum = G1Projective::from(G1Affine::default());
        let mut pairs = Vec::new();
        for (index, statement) in statements.iter().enumerate() {
            let (weight, a, c) = if index == 0 {
                (Scalar::ONE, statement.a, statement.c.into())
            } else {
                let weight = Scalar::from_u128(rand::random::<u128>() | 1);
                (weight, (statement.a * weight).into(), statement.c * weight)
            };
            coefficients[0] += weight;
            coefficients[1..].iter_mut().zip(&statement.inputs).for_each(|(sum, input)| *sum += weight * input);
            c_sum += c;
            pairs.push((-a, statement.b));
        }
        let input_sum: G1Projective = self.key.input_bases.iter().zip(&coefficients).map(|(base, k)| base * k).sum();
        pairs.push(((self.key.alpha * coefficients[0]).into(), self.key.beta));
        pairs.push((input_sum.into(), self.key.gamma));
        pairs.push((c_sum.into(), self.key.delta));
        pairs.retain(|(p, _)| *p != G1Affine::default());
        let (g1, g2): (Vec<_>, Vec<_>) = pairs.iter().map(|(p, q)| (*p.as_ref(), *q.as_ref())).unzip();
        blst_fp12::miller_loop_n(&g2, &g1).final_exp() == blst_fp12::default()
    }
}
