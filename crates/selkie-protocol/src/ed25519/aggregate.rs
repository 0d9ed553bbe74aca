//! Half-aggregation: `n` signatures in `n + 1` words of 32 bytes, which anyone can compute without a secret.
//!
//! The aggregate keeps each commitment `R`, and replaces the scalars by `s = Σ z s`. The coefficients `z` are a hash of all
//! commitments, signers and digests, so no signer can cancel another's missing signature.
//!
//! The check multiplies by the cofactor and accepts every encoding of a point. It therefore passes whenever each signature
//! alone does, and an invalid aggregate always shows a signer or the aggregator to be a liar.

use bytes::Bytes;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};

use super::{SignedDigest, compute_challenge};
use crate::{Hash, PublicKey};

/// A signer, and the digest that it has signed.
pub(crate) type Statement<'a> = (&'a PublicKey, Hash);

/// The length of the aggregate of `signature_count` signatures.
pub(crate) const fn count_aggregate_bytes(signature_count: usize) -> usize {
    32 * (signature_count + 1)
}

/// Hashes everything that an aggregate depends on, apart from the scalars.
pub(crate) fn hash_statements(statements: &[Statement], commitments: &[[u8; 32]]) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new_keyed(b"selkie aggregate signature v1\0\0\0");
    for ((signer, digest), commitment) in statements.iter().zip(commitments) {
        hasher.update([*commitment, *signer.as_bytes(), *digest].as_flattened());
    }
    hasher
}

/// Returns an endless series of coefficients of 128 bits.
fn derive_coefficients(statements: &[Statement], commitments: &[[u8; 32]]) -> impl Iterator<Item = Scalar> + use<> {
    let mut reader = hash_statements(statements, commitments).finalize_xof();
    std::iter::repeat_with(move || {
        let mut bytes = [0; 16];
        reader.fill(&mut bytes);
        Scalar::from(u128::from_le_bytes(bytes))
    })
}

/// Returns the aggregate of `claims`, which it does not check.
pub(crate) fn aggregate_signatures(claims: &[SignedDigest]) -> Bytes {
    let statements = Vec::from_iter(claims.iter().map(|claim| (claim.signer, claim.digest)));
    let mut words = Vec::with_capacity(claims.len() + 1);
    words.extend(claims.iter().map(SignedDigest::get_commitment));
    let scalars = claims.iter().map(|claim| Scalar::from_bytes_mod_order(claim.get_response()));
    let sum: Scalar = derive_coefficients(&statements, &words).zip(scalars).map(|(z, s)| z * s).sum();
    words.push(sum.to_bytes());
    words.into_flattened().into()
}

/// Returns whether `8 (s B - Σ z R - Σ z k A)` is the identity, for an `aggregate` with a commitment for each statement.
pub(crate) fn verify_aggregate(statements: &[Statement], aggregate: &[u8]) -> bool {
    let ([commitments @ .., sum], []) = aggregate.as_chunks::<32>() else { return false };
    let Some(sum) = Scalar::from_canonical_bytes(*sum).into_option().filter(|_| commitments.len() == statements.len())
    else {
        return false;
    };
    let (mut scalars, mut points) = (vec![-sum], vec![Some(ED25519_BASEPOINT_POINT)]);
    let coefficients = derive_coefficients(statements, commitments);
    for ((&(signer, digest), &commitment), z) in statements.iter().zip(commitments).zip(coefficients) {
        scalars.extend([z, z * compute_challenge(commitment, signer, digest)]);
        points.extend([CompressedEdwardsY(commitment).decompress(), Some(signer.to_point())]);
    }
    EdwardsPoint::optional_multiscalar_mul(scalars, points).is_some_and(|point| point.is_small_order())
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::super::tests::{make_signer, sign_with_torsion};
    use super::*;
    use crate::RelayKeys;

    fn list_statements<'a>(claims: &[SignedDigest<'a>]) -> Vec<Statement<'a>> {
        claims.iter().map(|claim| (claim.signer, claim.digest)).collect()
    }

    fn is_valid(claims: &[SignedDigest]) -> bool {
        verify_aggregate(&list_statements(claims), &aggregate_signatures(claims))
    }

    fn with_claims(count: u8, check: impl FnOnce(Vec<SignedDigest>)) {
        let keys = Vec::from_iter((0..count).map(|seed| RelayKeys::from_seed(&[seed; 32])));
        let signers = Vec::from_iter(keys.iter().map(RelayKeys::public_key));
        let sign_claim = |((keys, signer), seed): ((&RelayKeys, _), _)| {
            let digest = [seed; 32];
            SignedDigest { signer, digest, signature: keys.sign_digest(&digest)[..].try_into().unwrap() }
        };
        check(keys.iter().zip(&signers).zip(0..).map(sign_claim).collect());
    }

    #[test]
    fn aggregate_is_valid_only_unchanged_and_for_its_statements() {
        (1..=9).for_each(|count| with_claims(count, |claims| assert!(is_valid(&claims), "{count} signatures")));
        with_claims(5, |claims| {
            let (statements, aggregate) = (list_statements(&claims), aggregate_signatures(&claims));
            assert_eq!(aggregate.len(), count_aggregate_bytes(5));
            for index in 0..8 * aggregate.len() {
                let mut changed = aggregate.to_vec();
                changed[index / 8] ^= 1 << (index % 8);
                assert!(!verify_aggregate(&statements, &changed), "bit {index}");
            }
            let edits: [fn(&mut Vec<Statement>); 4] = [
                |statements| statements[4].1[0] ^= 1,
                |statements| statements[2].0 = statements[3].0,
                |statements| statements.swap(0, 1),
                |statements| statements.push(statements[0]),
            ];
            for edit in edits {
                let mut changed = statements.clone();
                edit(&mut changed);
                assert!(!verify_aggregate(&changed, &aggregate));
            }
            assert!(!verify_aggregate(&statements, &aggregate[1..]) && !verify_aggregate(&statements, &[]));
        });
    }

    /// A plain sum of the scalars would be valid.
    #[test]
    fn errors_of_two_signatures_do_not_cancel() {
        with_claims(5, |mut claims| {
            let coefficients = Vec::from_iter(
                derive_coefficients(
                    &list_statements(&claims),
                    &Vec::from_iter(claims.iter().map(SignedDigest::get_commitment)),
                )
                .take(5),
            );
            assert!((1..5).all(|index| !coefficients[..index].contains(&coefficients[index])));
            for (claim, error) in claims.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
                let response = Scalar::from_bytes_mod_order(claim.get_response()) + error;
                claim.signature[32..].copy_from_slice(response.as_bytes());
            }
            assert!(!is_valid(&claims));
        });
    }

    /// Otherwise a voter could spoil certificates with votes that each pass the coordinator's check.
    #[test]
    fn small_order_components_spoil_no_aggregate() {
        let signers = EIGHT_TORSION.map(make_signer);
        for (seed, offset) in (0..16).zip((0..8).cycle()) {
            let sign_claim = |(signer, &torsion)| {
                let digest = [seed; 32];
                SignedDigest { signer, digest, signature: sign_with_torsion(signer, digest, torsion) }
            };
            let torsions = EIGHT_TORSION.iter().cycle().skip(offset);
            assert!(is_valid(&Vec::from_iter(signers.iter().zip(torsions).skip(offset % 4).take(5).map(sign_claim))));
        }
    }
}
