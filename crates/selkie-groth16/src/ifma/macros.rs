//! Code that is shared between types. Traits cannot share it, because a safe trait method cannot enable a target
//! feature.

/// Like `array::from_fn`, with a plain loop: a closure with a target feature is not inlined into a function without.
macro_rules! build_vectors {
    ($index:ident => $vector:expr) => {{
        let mut vectors = [std::arch::x86_64::_mm512_setzero_si512(); _];
        for $index in 0..vectors.len() {
            vectors[$index] = $vector;
        }
        vectors
    }};
}

/// Repeats `body` for each limb index, so that all indices are constants and the limbs stay in registers.
macro_rules! unroll {
    ($index:ident => $body:expr) => {
        unroll!($index in 0 1 2 3 4 5 6 7 => $body)
    };
    ($index:ident in $($value:literal)+ => $body:expr) => {{
        $({
            let $index: usize = $value;
            $body;
        })+
    }};
}

/// Implements addition and subtraction field by field.
macro_rules! impl_addition {
    ($type:ident { $($field:ident),+ }) => {
        impl $type {
            #[inline]
            #[target_feature(enable = "avx512ifma")]
            pub fn add(&self, other: &Self) -> Self {
                Self { $($field: self.$field.add(&other.$field)),+ }
            }

            #[inline]
            #[target_feature(enable = "avx512ifma")]
            pub fn sub(&self, other: &Self) -> Self {
                Self { $($field: self.$field.sub(&other.$field)),+ }
            }
        }
    };
}

/// Implements the lane movements of [`Fp`](super::fp::Fp) field by field.
macro_rules! impl_lane_moves {
    ($type:ident { $($field:ident),+ }) => {
        impl $type {
            /// Takes the lanes in `mask` from `other`.
            #[inline]
            #[target_feature(enable = "avx512ifma")]
            pub fn blend(&self, mask: $crate::ifma::lanes::LaneMask, other: &Self) -> Self {
                Self { $($field: self.$field.blend(mask, &other.$field)),+ }
            }

            /// Lane `i` of the result is lane `sources[i]`.
            #[inline]
            #[target_feature(enable = "avx512ifma")]
            pub fn permute(&self, sources: $crate::ifma::lanes::Lanes) -> Self {
                Self { $($field: self.$field.permute(sources)),+ }
            }
        }
    };
}

/// Implements the final exponentiation for a representation of Fp12.
macro_rules! impl_final_exponentiation {
    ($type:ident) => {
        impl $type {
            /// Raises to the power `3 (p^12 - 1) / r`. The factor 3 is coprime to r, and gives the hard part the
            /// short form `(z - 1)^2 (z + p) (z^2 + p^2 - 1) + 3` (Hayashida, Hayasaka and Teruya). Zero maps to zero.
            #[target_feature(enable = "avx512ifma")]
            pub fn apply_final_exponentiation(&self) -> Self {
                let base = self.map_to_cyclotomic_subgroup();
                let power = base.raise_to_z().mul(&base.conjugate());
                let power = power.raise_to_z().mul(&power.conjugate());
                let power = power.raise_to_z().mul(&power.apply_frobenius());
                let cofactor = power.apply_frobenius().apply_frobenius().mul(&power.conjugate());
                power.raise_to_z().raise_to_z().mul(&cofactor).mul(&base.square()).mul(&base)
            }

            /// Raises to the power `(p^6 - 1) (p^2 + 1)`. The division goes through the norms to Fp6 and Fp2.
            #[target_feature(enable = "avx512ifma")]
            fn map_to_cyclotomic_subgroup(&self) -> Self {
                let conjugate = self.conjugate();
                let norm = self.mul(&conjugate);
                let norm_image = norm.apply_frobenius().apply_frobenius();
                let adjugate = norm_image.mul(&norm_image.apply_frobenius().apply_frobenius());
                let norm_inverse = adjugate.scale(&norm.mul(&adjugate).get_constant_term().invert());
                let unitary = conjugate.square().mul(&norm_inverse);
                unitary.apply_frobenius().apply_frobenius().mul(&unitary)
            }

            /// Raises an element of the cyclotomic subgroup to the curve parameter z, which is negative.
            #[target_feature(enable = "avx512ifma")]
            fn raise_to_z(&self) -> Self {
                let mut power = *self;
                for step in $crate::ifma::constants::list_steps() {
                    power = match step {
                        $crate::ifma::constants::Step::Double => power.square_cyclotomic(),
                        $crate::ifma::constants::Step::Add => power.mul(self),
                    };
                }
                power.conjugate()
            }
        }
    };
}
