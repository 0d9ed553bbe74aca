//! Verifies several Ed25519 signatures with one field inversion, which is a quarter of a verification with AVX-512.
//!
//! Each signature gets the verdict of [`PublicKey::has_signed`]. A random linear combination would be faster, but can
//! accept a signature with a small-order component that a phone then refuses.

use aws_lc_rs::digest::{SHA512, digest};
use curve25519_dalek::{EdwardsPoint, Scalar};

use crate::{Hash, PublicKey, take_prefix};

pub(crate) const SIGNATURE_BYTES: usize = 64;

/// The claim that `signer` has signed `digest`.
pub(crate) struct SignedDigest<'a> {
    pub signer: &'a PublicKey,
    pub digest: Hash,
    /// The compressed point `R` and the scalar `s`.
    pub signature: [u8; SIGNATURE_BYTES],
}

impl SignedDigest<'_> {
    fn get_commitment(&self) -> [u8; 32] {
        take_prefix(&self.signature)
    }

    /// Returns `s * B - k * A` of RFC 8032, section 5.1.7, or `None` if `s` is not canonical.
    fn recompute_commitment(&self) -> Option<EdwardsPoint> {
        let s = Scalar::from_canonical_bytes(*self.signature.last_chunk()?).into_option()?;
        let hash = digest(&SHA512, [self.get_commitment(), *self.signer.as_bytes(), self.digest].as_flattened());
        let k = Scalar::from_bytes_mod_order_wide(hash.as_ref().first_chunk()?);
        Some(EdwardsPoint::vartime_double_scalar_mul_basepoint(&k, &-self.signer.to_point(), &s))
    }
}

/// Returns whether each of `claims` is valid.
pub(crate) fn verify_signatures(claims: &[&SignedDigest]) -> Vec<bool> {
    let points: Vec<_> = claims.iter().map(|claim| claim.recompute_commitment()).collect();
    let commitments =
        EdwardsPoint::compress_batch_alloc(&Vec::from_iter(points.iter().map(|point| point.unwrap_or_default())));
    (claims.iter().zip(points).zip(commitments))
        .map(|((claim, point), commitment)| point.is_some() && commitment.0 == claim.get_commitment())
        .collect()
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    const SECRET: Scalar = Scalar::ONE;

    /// Signs `message` for `signer`, whose prime-order part has [`SECRET`], with `torsion` added to the commitment.
    fn sign_with_torsion(signer: &PublicKey, message: Hash, torsion: EdwardsPoint) -> [u8; SIGNATURE_BYTES] {
        let nonce = Scalar::from_bytes_mod_order(message);
        let commitment = (EdwardsPoint::mul_base(&nonce) + torsion).compress().0;
        let hash = digest(&SHA512, [commitment, *signer.as_bytes(), message].as_flattened());
        let s = nonce + Scalar::from_bytes_mod_order_wide(hash.as_ref().try_into().unwrap()) * SECRET;
        [commitment, s.to_bytes()].as_flattened().try_into().unwrap()
    }

    /// Checks the verdicts against single verification, and returns the number of valid claims.
    fn compare_verdicts(claims: &[SignedDigest]) -> usize {
        let expected: Vec<_> =
            claims.iter().map(|claim| claim.signer.has_signed(&claim.digest, &claim.signature)).collect();
        assert_eq!(verify_signatures(&Vec::from_iter(claims)), expected);
        expected.into_iter().filter(|&is_valid| is_valid).count()
    }

    fn make_signer(torsion: EdwardsPoint) -> PublicKey {
        PublicKey::from_bytes((EdwardsPoint::mul_base(&SECRET) + torsion).compress().as_bytes()).unwrap()
    }

    #[test]
    fn small_order_components_get_the_verdicts_of_single_verification() {
        for signer in &EIGHT_TORSION.map(make_signer) {
            let sign = |(index, torsion)| {
                let digest = [index; 32];
                SignedDigest { signer, digest, signature: sign_with_torsion(signer, digest, torsion) }
            };
            let claims: Vec<_> = (0..64).zip(EIGHT_TORSION.into_iter().cycle()).map(sign).collect();
            assert!((1..32).contains(&compare_verdicts(&claims)));
        }
    }

    #[test]
    fn changed_or_noncanonical_signature_fails_alone() {
        let (signer, digest) = (&make_signer(EdwardsPoint::default()), [0; 32]);
        // The nonce is zero, so the commitment is the identity, which is also the placeholder of an undecodable signature.
        let signature = sign_with_torsion(signer, digest, EdwardsPoint::default());
        let flip_bit = |index: usize| {
            let mut signature = signature;
            signature[index / 8] ^= 1 << (index % 8);
            SignedDigest { signer, digest, signature }
        };
        let claims = (0..8 * SIGNATURE_BYTES).map(flip_bit).chain([SignedDigest { signer, digest, signature }]);
        assert_eq!(compare_verdicts(&Vec::from_iter(claims)), 1);
    }
}
