//! Verifies several Ed25519 signatures together.
//!
//! Each signature gets the verdict of [`PublicKey::has_signed`]. A random linear combination would be faster, but can
//! accept a signature with a small-order component that a phone then refuses.

mod aggregate;
mod comb;
mod field;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod tables;

use aws_lc_rs::digest::{SHA512, digest};
use curve25519_dalek::{EdwardsPoint, Scalar};

pub(crate) use self::aggregate::{
    Statement, aggregate_signatures, count_aggregate_bytes, hash_statements, verify_aggregate,
};
pub(crate) use self::tables::{ARCHIVE_TABLES, LIVE_TABLES, SharedTables};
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

    fn get_response(&self) -> [u8; 32] {
        std::array::from_fn(|index| self.signature[32 + index])
    }

    /// Returns `s` and `k` of `R = s B - k A` in RFC 8032, section 5.1.7, or `None` if `s` is not canonical.
    fn decode_scalars(&self) -> Option<(Scalar, Scalar)> {
        let s = Scalar::from_canonical_bytes(self.get_response()).into_option()?;
        Some((s, compute_challenge(self.get_commitment(), self.signer, self.digest)))
    }
}

/// Returns `k` of RFC 8032, section 5.1.7.
fn compute_challenge(commitment: [u8; 32], signer: &PublicKey, message: Hash) -> Scalar {
    let hash = digest(&SHA512, [commitment, *signer.as_bytes(), message].as_flattened());
    Scalar::from_bytes_mod_order_wide(hash.as_ref().first_chunk().expect("SHA-512 has 64 bytes"))
}

/// Returns whether all `claims` are valid. They share one field inversion.
pub(crate) fn verify_signatures(claims: &[&SignedDigest]) -> bool {
    let points = claims.iter().map(|claim| {
        let (s, k) = claim.decode_scalars()?;
        Some(EdwardsPoint::vartime_double_scalar_mul_basepoint(&k, &-claim.signer.to_point(), &s))
    });
    points.collect::<Option<Vec<_>>>().is_some_and(|points| {
        let commitments = EdwardsPoint::compress_batch_alloc(&points).into_iter().map(|commitment| commitment.0);
        commitments.eq(claims.iter().map(|claim| claim.get_commitment()))
    })
}

/// Like [`verify_signatures`], and faster for signers that recur. `cache` keeps up to 15 MiB of tables.
pub(crate) fn verify_with_tables(cache: &SharedTables, claims: &[&SignedDigest]) -> bool {
    tables::verify_signatures(cache, claims, tables::compute_sums).unwrap_or_else(|| verify_signatures(claims))
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    const SECRET: Scalar = Scalar::ONE;

    /// Signs `message` for `signer`, whose prime-order part has [`SECRET`], with `torsion` added to the commitment.
    pub fn sign_with_torsion(signer: &PublicKey, message: Hash, torsion: EdwardsPoint) -> [u8; SIGNATURE_BYTES] {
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
        let valid =
            Vec::from_iter(claims.iter().zip(&expected).filter(|(_, is_valid)| **is_valid).map(|(claim, _)| claim));
        for (index, claim) in claims.iter().enumerate() {
            // Each lane gets its turn, beside up to ten valid claims.
            let mut batch = Vec::from_iter(valid.iter().copied().cycle().skip(index).take(index % 11));
            batch.insert(index / 11 % (batch.len() + 1), claim);
            let portable_verdict = tables::verify_signatures(&LIVE_TABLES, &batch, comb::compute_sums::<u64>).unwrap();
            let verdicts = [verify_signatures(&batch), verify_with_tables(&LIVE_TABLES, &batch), portable_verdict];
            assert_eq!(verdicts, [expected[index]; 3], "{index}");
        }
        expected.into_iter().filter(|&is_valid| is_valid).count()
    }

    pub fn make_signer(torsion: EdwardsPoint) -> PublicKey {
        PublicKey::from_bytes((EdwardsPoint::mul_base(&SECRET) + torsion).compress().as_bytes()).unwrap()
    }

    #[test]
    fn signatures_of_different_signers_get_the_verdicts_of_single_verification() {
        let keys = Vec::from_iter((0..40).map(|seed| crate::RelayKeys::from_seed(&[seed; 32])));
        let signers = Vec::from_iter(keys.iter().map(crate::RelayKeys::public_key));
        let claims = (0..900usize).map(|index| {
            let digest = crate::hash_bytes(&index.to_le_bytes());
            let signature = keys[index % 40].sign_digest(&digest)[..].try_into().unwrap();
            SignedDigest { signer: &signers[(index + usize::from(index % 3 == 0)) % 40], digest, signature }
        });
        assert_eq!(compare_verdicts(&Vec::from_iter(claims)), 600);
    }

    #[test]
    fn sums_equal_those_of_curve25519_dalek_for_any_point_and_extreme_scalars() {
        let derive_scalar = |seed: usize| Scalar::from_bytes_mod_order(crate::hash_bytes(&seed.to_le_bytes()));
        let powers = [31, 32, 224, 251].map(|count| (0..count).fold(Scalar::ONE, |power, _| power + power));
        let extremes =
            [Scalar::ZERO, Scalar::ONE].into_iter().chain(powers).flat_map(|power| [power, power - Scalar::ONE]);
        let scalars = Vec::from_iter(extremes.chain((0..9).map(derive_scalar)));
        let mixed = (0..24).map(|index| EdwardsPoint::mul_base(&derive_scalar(index)) + EIGHT_TORSION[index % 8]);
        let points = Vec::from_iter(mixed.chain(EIGHT_TORSION));
        let tables = Vec::from_iter(points.iter().map(|point| comb::Table::new(point.compress().as_bytes())));
        let (mut sums, mut expected) = (Vec::new(), Vec::new());
        for index in 0..4000 {
            let terms = [index, index / 21].map(|number| (number % points.len(), scalars[number % scalars.len()]));
            sums.push(terms.map(|(point, scalar)| (&tables[point], scalar.to_bytes())));
            expected
                .push(terms.iter().map(|&(point, scalar)| points[point] * scalar).sum::<EdwardsPoint>().compress().0);
        }
        for compute_sums in [comb::compute_sums::<u64>, tables::compute_sums] {
            assert!(comb::compress_points(&compute_sums(&sums)).eq(expected.iter().copied()));
        }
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
        // The nonce is zero, so the commitment is the identity.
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
