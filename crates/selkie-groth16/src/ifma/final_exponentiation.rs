//! The test whether a Miller loop's value is *trivial*: whether its power `3 (p^12 - 1) / r` is one.
//!
//! The factor 3 is coprime to r, and gives the hard part of the exponent the short form
//! `(z - 1)^2 (z + p) (z^2 + p^2 - 1) + 3` (Hayashida, Hayasaka and Teruya). Zero is not trivial.

use super::constants::Z_MAGNITUDE;
use super::fp12::Fp12;
use super::lanes::LaneMask;
use super::packed::PackedFp12;

/// |z| is `105 2^57 + 2^48 + 2^16`.
pub const Z_SHIFTS: [u32; 3] = [16, 48, 57];
const _: () = assert!(Z_MAGNITUDE == (1 << Z_SHIFTS[0]) + (1 << Z_SHIFTS[1]) + (105 << Z_SHIFTS[2]));

/// Implements the steps that both layouts of Fp12 share.
macro_rules! impl_exponentiation {
    ($type:ident) => {
        impl $type {
            #[target_feature(enable = "avx512ifma")]
            pub fn mul(&self, other: &Self) -> Self {
                let mut product = *self;
                product.mul_in_place(other);
                product
            }

            /// Returns `(base, factor)`, for which the final exponentiation is `base^(z^2) factor`.
            #[target_feature(enable = "avx512ifma")]
            pub fn start_final_exponentiation(&self) -> (Self, Self) {
                let start = self.map_to_cyclotomic_subgroup();
                let power = start.raise_to_z_magnitude(0).mul(&start);
                let power = power.raise_to_z_magnitude(0).mul(&power);
                let base = power.raise_to_z_magnitude(0).conjugate().mul(&power.apply_frobenius());
                let mut factor = start.square_repeatedly(1);
                for term in [&start, &base.apply_frobenius_twice(), &base.conjugate()] {
                    factor.mul_in_place(term);
                }
                (base, factor)
            }

            /// Raises to the power `(p^6 - 1) (p^2 + 1)`. The division goes through the norms to Fp6 and Fp2.
            #[target_feature(enable = "avx512ifma")]
            fn map_to_cyclotomic_subgroup(&self) -> Self {
                let mut unitary = self.conjugate();
                let mut norm = self.mul(&unitary);
                let mut adjugate = norm.apply_frobenius_twice();
                adjugate.mul_by_fp6(&adjugate.apply_frobenius_twice());
                norm.mul_by_fp6(&adjugate);
                unitary.square_in_place();
                unitary.mul_by_fp6(&adjugate.scale(&norm.get_constant_term().invert()));
                unitary.apply_frobenius_twice().mul(&unitary)
            }

            /// Raises an element of the cyclotomic subgroup to the power `2^count`.
            #[target_feature(enable = "avx512ifma")]
            pub fn square_repeatedly(&self, count: u32) -> Self {
                let mut power = *self;
                (0..count).for_each(|_| power.square_cyclotomic());
                power
            }

            /// Raises an element of the cyclotomic subgroup, in which conjugation inverts, to `(8 - 1) (16 - 1)`.
            #[target_feature(enable = "avx512ifma")]
            pub fn raise_to_105(&self) -> Self {
                let seventh = self.square_repeatedly(3).mul(&self.conjugate());
                seventh.square_repeatedly(4).mul(&seventh.conjugate())
            }

            /// Raises an element of the cyclotomic subgroup to `|z| >> shift`, for a `shift` of at most 16.
            #[target_feature(enable = "avx512ifma")]
            pub fn raise_uncompressed(&self, shift: u32) -> Self {
                let [low, middle, high] = Z_SHIFTS;
                let power = self.raise_to_105().square_repeatedly(high - middle).mul(self);
                power.square_repeatedly(middle - low).mul(self).square_repeatedly(low - shift)
            }
        }
    };
}

impl_exponentiation!(Fp12);
impl_exponentiation!(PackedFp12);

impl Fp12 {
    /// Compares `base^(z^2)` with `1 / factor` by their traces to Fp4, so that the last 32 squarings need only the trace.
    ///
    /// Elements of the cyclotomic subgroup with equal traces have the same minimal polynomial, so one is the other raised
    /// to 1, `p^4` or `p^8`. In the last two cases the value's order divides an integer that is not a multiple of r, as
    /// a unit test shows, so the value is trivial then too.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_trivial_lanes(&self) -> LaneMask {
        let (base, factor) = self.start_final_exponentiation();
        let mut power = base.raise_to_z_magnitude(Z_SHIFTS[0]).raise_to_z_magnitude(Z_SHIFTS[0]);
        (0..2 * Z_SHIFTS[0]).for_each(|_| power.square_trace());
        let (Self([g0, _, _, g3, ..]), Self([h0, _, _, h3, ..])) = (power, factor);
        (g0 - h0).find_zero_lanes() & (g3 + h3).find_zero_lanes() & !self.find_zero_lanes()
    }
}

impl PackedFp12 {
    #[target_feature(enable = "avx512ifma")]
    pub fn is_trivial(&self) -> bool {
        let (base, factor) = self.start_final_exponentiation();
        base.raise_to_z_magnitude(0).raise_to_z_magnitude(0).mul(&factor).is_one()
    }

    /// A compressed squaring would only leave lanes idle.
    #[target_feature(enable = "avx512ifma")]
    fn raise_to_z_magnitude(&self, shift: u32) -> Self {
        self.raise_uncompressed(shift)
    }
}
