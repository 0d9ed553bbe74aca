//! Exponentiation by the curve parameter in the cyclotomic subgroup of Fp12, one element in each lane.
//!
//! Granger and Scott's squaring treats the coefficients of `w^k` and `w^(k + 3)` as one element of `Fp4 = Fp2[w^3]`.
//! The pairs for `k = 1, 2` do not depend on the pair for `k = 0`, which can be recovered from them (Karabina).

use super::constants::Z_MAGNITUDE;
use super::fp2::Fp2;
use super::fp12::Fp12;
use super::inversion::invert_nonzero;

/// Compressed squarings reach these set bits of |z|. The higher ones are too dense to repay a decompression each.
const COMPRESSED_BITS: [u32; 3] = [16, 48, 57];

impl Fp12 {
    /// Raises an element of the cyclotomic subgroup to z, which is negative.
    #[target_feature(enable = "avx512ifma")]
    pub fn raise_to_z(&self) -> Self {
        let (mut power, mut bit) = (*self, 0);
        let mut powers = COMPRESSED_BITS.map(|target_bit| {
            (bit..target_bit).for_each(|_| power.square_compressed());
            bit = target_bit;
            power
        });
        if decompress_all(&mut powers).is_none() {
            return self.raise_uncompressed(Z_MAGNITUDE).conjugate();
        }
        powers[2].raise_uncompressed(Z_MAGNITUDE >> COMPRESSED_BITS[2]).mul(&powers[1]).mul(&powers[0]).conjugate()
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn square_cyclotomic(&mut self) {
        let [g0, _, _, g3, ..] = &mut self.0;
        let (sum, cross) = multiply_pair(g0, g3);
        update_even(g0, &sum, &cross);
        update_odd(g3, &cross);
        self.square_compressed();
    }

    /// Updates all coefficients but those of `w^0` and `w^3`.
    #[target_feature(enable = "avx512ifma")]
    fn square_compressed(&mut self) {
        let [_, g1, g2, _, g4, g5] = &mut self.0;
        let (first_sum, first_cross) = multiply_pair(g1, g4);
        let (second_sum, second_cross) = multiply_pair(g2, g5);
        update_odd(g1, &second_cross.mul_by_xi());
        update_even(g2, &first_sum, &first_cross);
        update_even(g4, &second_sum, &second_cross);
        update_odd(g5, &first_cross);
    }
}

/// `(x + y) (x + ξ y)` and `x y`, which determine `(x + y w^3)^2`.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn multiply_pair(x: &Fp2, y: &Fp2) -> (Fp2, Fp2) {
    ((*x + *y).mul(&(*x + y.mul_by_xi())), x.mul(y))
}

/// Sets `coefficient` to `3 (x^2 + ξ y^2) - 2 coefficient`.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn update_even(coefficient: &mut Fp2, sum: &Fp2, cross: &Fp2) {
    *coefficient = ((*sum - *cross - cross.mul_by_xi()) * 3 - *coefficient * 2).shrink();
}

/// Sets `coefficient` to `6 x y + 2 coefficient`.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn update_odd(coefficient: &mut Fp2, cross: &Fp2) {
    *coefficient = ((*cross * 3 + *coefficient) * 2).shrink();
}

/// Recovers the coefficients of `w^0` and `w^3`. Returns `None` if a coefficient of `w` is zero, as it is for one.
#[target_feature(enable = "avx512ifma")]
fn decompress_all(elements: &mut [Fp12; COMPRESSED_BITS.len()]) -> Option<()> {
    let mut norm_inverses = elements.each_ref().map(|element| element.0[1].compute_norm() * 4);
    invert_nonzero(&mut norm_inverses)?;
    for (Fp12([g0, g1, g2, g3, g4, g5]), norm_inverse) in elements.iter_mut().zip(&norm_inverses) {
        *g3 = (g5.square().mul_by_xi() + g2.square() * 3 - *g4 * 2).mul(&g1.conjugate()).scale(norm_inverse);
        *g0 = (g3.square() * 2 + g1.mul(g5) - g2.mul(g4) * 3).mul_by_xi() + Fp2::one();
    }
    Some(())
}
