//! Exponentiation by the curve parameter in the cyclotomic subgroup of Fp12, one element in each lane.
//!
//! Granger and Scott's squaring treats the coefficients of `w^k` and `w^(k + 3)` as one element of `Fp4 = Fp2[w^3]`.
//! The pairs for `k = 1, 2` do not depend on the pair for `k = 0`, which can be recovered from them (Karabina).

use super::final_exponentiation::Z_SHIFTS;
use super::fp2::Fp2;
use super::fp12::Fp12;
use super::inversion::invert_nonzero;

/// A squaring turns a bound `b` into at most `2 b + 12`, so the bound is restored after this many.
pub const SHRINK_INTERVAL: u32 = 3;

impl Fp12 {
    /// Raises an element of the cyclotomic subgroup to |z|, whose highest set bits are too dense to repay a
    /// decompression each.
    #[target_feature(enable = "avx512ifma")]
    pub fn raise_to_z_magnitude(&self) -> Self {
        let (mut power, mut bit) = (*self, 0);
        let mut powers = Z_SHIFTS.map(|target_bit| {
            for remaining_count in (0..target_bit - bit).rev() {
                power.square_compressed();
                if remaining_count.is_multiple_of(SHRINK_INTERVAL) {
                    unroll!(index in 1 2 4 5 => power.0[index].shrink_in_place());
                }
            }
            bit = target_bit;
            power
        });
        if decompress_all(&mut powers).is_none() {
            return self.raise_uncompressed();
        }
        let mut product = powers[2].raise_to_105();
        powers[..2].iter().for_each(|power| product.mul_in_place(power));
        product
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn square_cyclotomic(&mut self) {
        let [g0, _, _, g3, ..] = &mut self.0;
        square_pair::<3>(g0, g3);
        self.square_compressed();
        self.0.iter_mut().for_each(|coefficient| coefficient.shrink_in_place());
    }

    /// Updates all coefficients but those of `w^0` and `w^3`.
    #[target_feature(enable = "avx512ifma")]
    fn square_compressed(&mut self) {
        let [_, g1, g2, _, g4, g5] = &mut self.0;
        let (first_cross, second_cross, old_g2) = (g1.mul(g4), g2.mul(g5), *g2);
        update_even::<3>(g2, g1, g4, &first_cross);
        update_even::<3>(g4, &old_g2, g5, &second_cross);
        update_odd::<3, true>(g1, &second_cross);
        update_odd::<3, false>(g5, &first_cross);
    }
}

/// Sets `t = x + y w^3` to `FACTOR t^2 - 2 conj(t)`.
#[target_feature(enable = "avx512ifma")]
pub fn square_pair<const FACTOR: u64>(x: &mut Fp2, y: &mut Fp2) {
    let (cross, old_x) = (x.mul(y), *x);
    update_even::<FACTOR>(x, &old_x, y, &cross);
    update_odd::<FACTOR, false>(y, &cross);
}

/// Sets `coefficient` to `FACTOR (x^2 + ξ y^2) - 2 coefficient`, where `cross` is `x y`.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn update_even<const FACTOR: u64>(coefficient: &mut Fp2, x: &Fp2, y: &Fp2, cross: &Fp2) {
    let product = (*x + *y).mul_inline(&(*x + y.mul_by_xi()));
    *coefficient = (product - *cross - cross.mul_by_xi()) * FACTOR - *coefficient * 2;
}

/// Sets `coefficient` to `2 (FACTOR x y + coefficient)`, where `cross` is `x y`, times ξ if `IS_WRAPPED`.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn update_odd<const FACTOR: u64, const IS_WRAPPED: bool>(coefficient: &mut Fp2, cross: &Fp2) {
    let cross = if IS_WRAPPED { cross.mul_by_xi() } else { *cross };
    unroll!(index in 0 1 => coefficient[index] = (cross[index] * FACTOR + coefficient[index]) * 2);
}

/// Recovers the coefficients of `w^0` and `w^3`. Returns `None` if a coefficient of `w` is zero, as it is for one.
#[target_feature(enable = "avx512ifma")]
fn decompress_all(elements: &mut [Fp12]) -> Option<()> {
    let mut norm_inverses: Vec<_> = elements.iter().map(|element| element.0[1].compute_norm() * 4).collect();
    invert_nonzero(&mut norm_inverses)?;
    for (Fp12([g0, g1, g2, g3, g4, g5]), norm_inverse) in elements.iter_mut().zip(&norm_inverses) {
        *g3 = (g5.square().mul_by_xi() + g2.square() * 3 - *g4 * 2).mul(&g1.conjugate()).scale(norm_inverse);
        *g0 = (g3.square() * 2 + g1.mul(g5) - g2.mul(g4) * 3).mul_by_xi() + Fp2::one();
    }
    Some(())
}
