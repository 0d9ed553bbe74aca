//! The test whether a Miller loop's value is *trivial*: whether the final exponentiation would map it to one.
//!
//! The easy part of the exponent maps the value to an element `m` of the cyclotomic subgroup, whose order is `h r` for
//! `h = (z - 1)^2 / 3 (z + p) (z^2 + p^2 - 1) + 1` (Hayashida, Hayasaka and Teruya). There `p^2 - 1` acts as `p^4`, so
//! the value is trivial if `m y^(z^2) y^(p^4) = 1`, where `y = m^((z + p) (z - 1)^2 / 3)`.
//!
//! Only `m^(z + p)` is computed in Fp12. The other powers are by integers, so their [traces](super::trace) suffice, and
//! the test becomes whether any conjugates of `y^(z^2)` and `y` multiply with `m` to one. That is no weaker: each of
//! the nine products is `m` to a power that is not a multiple of r, as a unit test shows, so it is one only if the
//! order of `m` is coprime to r.
//!
//! The argument has no exceptional `m`: the formulas on traces are polynomial identities, which hold in the whole
//! cyclotomic subgroup, with repeated roots too. Only the value zero has no `m`, and a test of its own rejects it.

use super::constants::Z_MAGNITUDE;
use super::fp4::{Fp4, PackedFp4};
use super::fp12::Fp12;
use super::lanes::LaneMask;
use super::packed::PackedFp12;
use super::trace::{COFACTOR_CHAINS, CUBING, Z_CHAINS};

/// |z| is `105 2^57 + 2^48 + 2^16`.
pub const Z_SHIFTS: [u32; 3] = [16, 48, 57];
const _: () = assert!(Z_MAGNITUDE == (1 << Z_SHIFTS[0]) + (1 << Z_SHIFTS[1]) + (105 << Z_SHIFTS[2]));

/// Bit `k` is set if `w^k` is in the subfield.
const FP2_POWERS: u8 = 0b00_0001;
const FP4_POWERS: u8 = 0b00_1001;
const FP6_POWERS: u8 = 0b01_0101;

/// Implements the steps that both layouts of Fp12 share.
macro_rules! impl_exponentiation {
    ($type:ident, $trace:ident) => {
        impl $type {
            #[target_feature(enable = "avx512ifma")]
            pub fn mul(&self, other: &Self) -> Self {
                let mut product = *self;
                product.mul_in_place(other);
                product
            }

            /// Zero is not trivial.
            #[target_feature(enable = "avx512ifma")]
            pub fn find_trivial_lanes(&self) -> LaneMask {
                let start = self.map_to_cyclotomic_subgroup();
                let mut power = start.raise_to_z_magnitude().conjugate();
                power.mul_partially(&start.apply_frobenius(), FP4_POWERS);
                let y = $trace::from_trace(&power).raise(COFACTOR_CHAINS).raise(COFACTOR_CHAINS).raise([CUBING]);
                let mut x = y.raise(Z_CHAINS).raise(Z_CHAINS);
                x.square_repeatedly(2 * Z_SHIFTS[0]);
                $trace::from_trace(&start).find_unit_product_lanes(&x, &y) & !self.find_zero_lanes()
            }

            /// Raises to the power `(p^6 - 1) (p^2 + 1)`. The division goes through the norms to Fp6 and Fp2.
            #[target_feature(enable = "avx512ifma")]
            pub fn map_to_cyclotomic_subgroup(&self) -> Self {
                let mut unitary = self.conjugate();
                let mut norm = *self;
                norm.mul_partially(&unitary, FP6_POWERS);
                let mut adjugate = norm.apply_frobenius_twice();
                adjugate.mul_partially(&adjugate.apply_frobenius_twice(), FP6_POWERS);
                norm.mul_partially(&adjugate, FP2_POWERS);
                unitary.square_in_place();
                unitary.mul_by_fp6(&adjugate.scale(&norm.get_constant_term().invert()));
                unitary.mul_in_place(&unitary.apply_frobenius_twice());
                unitary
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

            /// Raises an element of the cyclotomic subgroup to |z|.
            #[target_feature(enable = "avx512ifma")]
            pub fn raise_uncompressed(&self) -> Self {
                let [low, middle, high] = Z_SHIFTS;
                let power = self.raise_to_105().square_repeatedly(high - middle).mul(self);
                power.square_repeatedly(middle - low).mul(self).square_repeatedly(low)
            }
        }
    };
}

impl_exponentiation!(Fp12, Fp4);
impl_exponentiation!(PackedFp12, PackedFp4);

impl PackedFp12 {
    #[target_feature(enable = "avx512ifma")]
    pub fn is_trivial(&self) -> bool {
        self.find_trivial_lanes() != 0
    }

    /// A compressed squaring would only leave lanes idle.
    #[target_feature(enable = "avx512ifma")]
    pub fn raise_to_z_magnitude(&self) -> Self {
        self.raise_uncompressed()
    }
}
