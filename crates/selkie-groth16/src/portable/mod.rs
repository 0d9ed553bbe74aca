//! The backend for every CPU, on blst.

mod field;
mod g1;
mod miller;

use blst::{MultiPoint, blst_fp12, blst_p1, blst_p1_affine, p1_affines};
use blstrs::{G1Affine, G1Projective, G2Affine, Scalar};
use ff::PrimeField;

use self::g1::Weight;
use self::miller::{KeyLines, run_miller_loop};
use crate::bases::{KeyTables, Term};
use crate::statement::{Candidate, Verdict, combine_coefficients, require_equation, require_subgroup};
use crate::verifier::Backend;
use crate::{ProofPoint, VerifyingKey};

/// The curve's parameter `z` is the negative of this.
const Z_MAGNITUDE: u64 = 0xd201_0000_0001_0000;

pub(crate) struct PortableBackend {
    key: VerifyingKey,
    tables: Option<KeyTables>,
    /// The Miller loop of alpha and beta.
    alpha_beta: blst_fp12,
    gamma_lines: KeyLines,
    delta_lines: KeyLines,
}

impl PortableBackend {
    pub fn new(key: &VerifyingKey) -> Self {
        let alpha_beta = run_miller_loop([(*key.alpha.as_ref(), key.beta)], &[]).expect("a key's beta is in G2");
        let [gamma_lines, delta_lines] = [&key.gamma, &key.delta].map(KeyLines::new);
        Self { key: key.clone(), tables: KeyTables::new(key), alpha_beta, gamma_lines, delta_lines }
    }

    /// The linear combination of the input bases with `coefficients`.
    fn sum_inputs(&self, coefficients: &[Scalar]) -> G1Affine {
        if let Some(tables) = &self.tables {
            return sum_terms(tables.list_input_terms(coefficients));
        }
        let pairs = self.key.input_bases.iter().zip(coefficients).filter(|(base, _)| **base != G1Affine::default());
        let (bases, scalars): (Vec<_>, Vec<_>) =
            pairs.map(|(base, scalar)| (*base.as_ref(), scalar.to_bytes_le())).unzip();
        if bases.is_empty() {
            return G1Affine::default();
        }
        to_affine(bases.mult(scalars.as_flattened(), Scalar::NUM_BITS as usize))
    }

    fn check_candidate(&self, candidate: &Candidate) -> Verdict {
        require_subgroup(ProofPoint::A, candidate.a.is_torsion_free())?;
        require_subgroup(ProofPoint::C, candidate.c.is_torsion_free())?;
        let inputs = self.sum_inputs(&candidate.coefficients);
        self.check_equation([(*candidate.a.as_ref(), -candidate.b)], *inputs.as_ref(), *candidate.c.as_ref())
    }

    /// Checks the subgroup of each B, and the equation. `proof_pairs` has each A with its negated B.
    fn check_equation(
        &self,
        proof_pairs: impl IntoIterator<Item = (blst_p1_affine, G2Affine)>,
        inputs: blst_p1_affine,
        c: blst_p1_affine,
    ) -> Verdict {
        match run_miller_loop(proof_pairs, &[(inputs, &self.gamma_lines), (c, &self.delta_lines)]) {
            // The default value of `blst_fp12` is one.
            Some(product) => require_equation((product * self.alpha_beta).final_exp() == blst_fp12::default()),
            None => require_subgroup(ProofPoint::B, false),
        }
    }
}

impl Backend for PortableBackend {
    fn get_name(&self) -> &'static str {
        "portable"
    }

    fn check_combined(&self, candidates: &[Candidate]) -> bool {
        // The weights sum to one, so `alpha_beta` needs no Miller loop. Unless all equations have the same error, which
        // then remains, the product's error depends on a random weight.
        let weights = Weight::draw_weights(candidates.len());
        let (mut points, mut c_sum) = (Vec::with_capacity(candidates.len()), G1Projective::from(G1Affine::default()));
        for (candidate, weight) in candidates.iter().zip(&weights) {
            let Some(a) = weight.check_and_multiply(&candidate.a) else { return false };
            let Some(c) = weight.check_and_multiply(&candidate.c) else { return false };
            points.push(*a.as_ref());
            c_sum += c;
        }
        let inputs = self.sum_inputs(&combine_coefficients(candidates, weights.into_iter().map(Weight::to_scalar)));
        let points = p1_affines::from(&points);
        let proof_pairs = points.as_slice().iter().zip(candidates).map(|(a, candidate)| (*a, -candidate.b));
        self.check_equation(proof_pairs, *inputs.as_ref(), *G1Affine::from(c_sum).as_ref()).is_ok()
    }

    fn check_separately(&self, candidates: &[Candidate]) -> Vec<Verdict> {
        candidates.iter().map(|candidate| self.check_candidate(candidate)).collect()
    }
}

fn to_affine(raw: blst_p1) -> G1Affine {
    let mut point = G1Projective::from(G1Affine::default());
    *point.as_mut() = raw;
    point.into()
}

fn sum_terms<'a>(terms: impl Iterator<Item = Term<'a>>) -> G1Affine {
    let apply_sign = |term: Term| {
        let mut point = G1Affine::default();
        *point.as_mut() = *term.point;
        *(if term.is_negated { -point } else { point }).as_ref()
    };
    let points: Vec<_> = terms.map(apply_sign).collect();
    if points.is_empty() { G1Affine::default() } else { to_affine(points.add()) }
}
