//! The backend for every CPU, on blst.

use blst::min_pk::{PublicKey, Signature};
use blst::{MultiPoint, blst_fp12, blst_p1, blst_p1_affine, p1_affines, p2_affines};
use blstrs::{G1Affine, G1Projective, G2Affine, Scalar};
use ff::PrimeField;

use crate::bases::{KeyTables, Term};
use crate::statement::{Candidate, Verdict, combine_coefficients, require_equation, require_subgroup};
use crate::verifier::Backend;
use crate::{ProofPoint, VerifyingKey};

/// From this size, checking the sums of random subsets is cheaper than checking each point.
const MIN_SUBSET_POINTS: usize = 128;

pub(crate) struct PortableBackend {
    key: VerifyingKey,
    tables: Option<KeyTables>,
    /// The Miller loop of alpha and beta.
    alpha_beta: blst_fp12,
}

impl PortableBackend {
    pub fn new(key: &VerifyingKey) -> Self {
        let alpha_beta = blst_fp12::miller_loop(key.beta.as_ref(), key.alpha.as_ref());
        Self { key: key.clone(), tables: KeyTables::new(key), alpha_beta }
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
        require_subgroup(ProofPoint::B, candidate.b.is_torsion_free())?;
        let product = run_miller_loop([
            (*candidate.a.as_ref(), -candidate.b),
            (*self.sum_inputs(&candidate.coefficients).as_ref(), self.key.gamma),
            (*candidate.c.as_ref(), self.key.delta),
        ]);
        require_equation(is_pairing_one(product * self.alpha_beta))
    }
}

impl Backend for PortableBackend {
    fn get_name(&self) -> &'static str {
        "portable"
    }

    fn check_combined(&self, candidates: &[Candidate]) -> bool {
        let g1_points: Vec<_> = candidates.iter().flat_map(|proof| [*proof.a.as_ref(), *proof.c.as_ref()]).collect();
        let g2_points: Vec<_> = candidates.iter().map(|candidate| *candidate.b.as_ref()).collect();
        let is_in_g1 = |point| PublicKey::from(point).validate().is_ok();
        let is_in_g2 = |point| Signature::from(point).validate(false).is_ok();
        if !check_all_points(&g1_points, |subset| p1_affines::from(&[subset.add()])[0], is_in_g1)
            || !check_all_points(&g2_points, |subset| p2_affines::from(&[subset.add()])[0], is_in_g2)
        {
            return false;
        }
        // The weights sum to one, so `alpha_beta` needs no Miller loop. Unless all equations have the same error, which
        // then remains, the product's error depends on a random weight. The last weight is negative.
        let mut magnitudes = Vec::from_iter(candidates[1..].iter().map(|_| u128::from(rand::random::<u64>()) + 2));
        let last_magnitude = magnitudes.iter().sum::<u128>() - 1;
        let weights = magnitudes.iter().copied().map(Scalar::from_u128).chain([-Scalar::from_u128(last_magnitude)]);
        let coefficients = combine_coefficients(candidates, weights);
        magnitudes.push(last_magnitude);
        let weight_bits = (last_magnitude + 1).ilog2() as usize + 1;
        let weight_bytes =
            Vec::from_iter(magnitudes.iter().map(|weight| weight.to_le_bytes()[..weight_bits.div_ceil(8)].to_vec()));
        let list_signed_points = |get_point: fn(&Candidate) -> G1Affine| {
            let points = candidates.iter().map(get_point).zip(1..);
            points.map(|(point, number)| *(if number == candidates.len() { -point } else { point }).as_ref())
        };
        let weighted_a =
            list_signed_points(|proof| proof.a).zip(&weight_bytes).map(|(a, weight)| [a].mult(weight, weight_bits));
        let weighted_a = p1_affines::from(&Vec::from_iter(weighted_a));
        let c_points = Vec::from_iter(list_signed_points(|proof| proof.c));
        let key_pairs = [
            (self.sum_inputs(&coefficients), self.key.gamma),
            (to_affine(c_points.mult(&weight_bytes.concat(), weight_bits)), self.key.delta),
        ];
        let proof_pairs = weighted_a.as_slice().iter().zip(candidates).map(|(a, candidate)| (*a, -candidate.b));
        is_pairing_one(run_miller_loop(proof_pairs.chain(key_pairs.map(|(p, q)| (*p.as_ref(), q)))) * self.alpha_beta)
    }

    fn check_separately(&self, candidates: &[Candidate]) -> Vec<Verdict> {
        candidates.iter().map(|candidate| self.check_candidate(candidate)).collect()
    }
}

/// Checks many points through the sums of 64 random subsets. Including or omitting a point outside the subgroup cannot
/// both give a sum in it, so each subset detects that point with a probability of at least one half.
fn check_all_points<P: Copy>(points: &[P], sum: impl Fn(&[P]) -> P, is_in_subgroup: impl Fn(P) -> bool) -> bool {
    if points.len() < MIN_SUBSET_POINTS {
        return points.iter().copied().all(is_in_subgroup);
    }
    let memberships: Vec<u64> = points.iter().map(|_| rand::random()).collect();
    (0..u64::BITS).all(|bit| {
        let members = points.iter().zip(&memberships).filter(|(_, membership)| *membership >> bit & 1 == 1);
        let subset: Vec<_> = members.map(|(point, _)| *point).collect();
        subset.is_empty() || is_in_subgroup(sum(&subset))
    })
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

/// Skips the pairs whose G1 point is the identity, which `miller_loop_n` does not handle.
fn run_miller_loop(pairs: impl IntoIterator<Item = (blst_p1_affine, G2Affine)>) -> blst_fp12 {
    let finite_pairs = pairs.into_iter().filter(|(p, _)| *p != blst_p1_affine::default());
    let (g1_points, g2_points): (Vec<_>, Vec<_>) = finite_pairs.map(|(p, q)| (p, *q.as_ref())).unzip();
    blst_fp12::miller_loop_n(&g2_points, &g1_points)
}

fn is_pairing_one(miller_product: blst_fp12) -> bool {
    // The default value of `blst_fp12` is one.
    miller_product.final_exp() == blst_fp12::default()
}
