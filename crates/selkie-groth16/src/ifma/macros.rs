//! Unrolling, and code that is shared between types. Traits cannot share code that enables a target feature.

/// Builds an array with one evaluation of `body` for each index. All indices are constants, so limbs stay in registers.
macro_rules! build_array {
    ($index:ident in $($value:literal)+ => $body:expr) => {
        [$({
            let $index: usize = $value;
            $body
        }),+]
    };
}

macro_rules! build_limbs {
    ($index:ident => $body:expr) => { build_array!($index in 0 1 2 3 4 5 6 7 => $body) };
}

macro_rules! build_coefficients {
    ($power:ident => $body:expr) => { build_array!($power in 0 1 2 3 4 5 => $body) };
}

macro_rules! build_columns {
    ($index:ident => $body:expr) => { build_array!($index in 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 => $body) };
}

/// Repeats `body` for each limb index, or for the listed indices.
macro_rules! unroll {
    ($index:ident => $body:expr) => { _ = build_limbs!($index => $body) };
    ($index:ident in $($value:literal)+ => $body:expr) => { _ = build_array!($index in $($value)+ => $body) };
}

macro_rules! impl_operator {
    ($operator:ident::$method:ident($this:ident: $type:ty, $other:ident: $other_type:ty) => $body:block) => {
        impl std::ops::$operator<$other_type> for $type {
            type Output = Self;

            #[inline(always)]
            fn $method($this, $other: $other_type) -> Self $body
        }
    };
}

/// Implements `+`, `-` and `*` by a small constant, field by field.
macro_rules! impl_linear_operators {
    ($type:ident { $($field:ident),+ }) => {
        impl_operator!(Add::add(self: $type, other: $type) => { Self { $($field: self.$field + other.$field),+ } });
        impl_operator!(Sub::sub(self: $type, other: $type) => { Self { $($field: self.$field - other.$field),+ } });
        impl_operator!(Mul::mul(self: $type, factor: u64) => { Self { $($field: self.$field * factor),+ } });
    };
}

/// Implements `blend`, which takes the lanes in `mask` from `other`, field by field.
macro_rules! impl_blend {
    ($type:ident { $($field:ident),+ }) => {
        impl $type {
            #[inline(always)]
            pub fn blend(&self, mask: $crate::ifma::lanes::LaneMask, other: &Self) -> Self {
                Self { $($field: self.$field.blend(mask, &other.$field)),+ }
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
                power.raise_to_z().raise_to_z().mul(&cofactor).mul(&base.raise_uncompressed(3))
            }

            /// Raises to the power `(p^6 - 1) (p^2 + 1)`. The division goes through the norms to Fp6 and Fp2.
            #[target_feature(enable = "avx512ifma")]
            fn map_to_cyclotomic_subgroup(&self) -> Self {
                let conjugate = self.conjugate();
                let norm = self.mul(&conjugate);
                let norm_image = norm.apply_frobenius().apply_frobenius();
                let adjugate = norm_image.mul(&norm_image.apply_frobenius().apply_frobenius());
                let norm_inverse = adjugate.scale(&norm.mul(&adjugate).get_constant_term().invert());
                let unitary = conjugate.mul(&conjugate).mul(&norm_inverse);
                unitary.apply_frobenius().apply_frobenius().mul(&unitary)
            }

            /// Raises an element of the cyclotomic subgroup to a positive `exponent`.
            #[target_feature(enable = "avx512ifma")]
            pub fn raise_uncompressed(&self, exponent: u64) -> Self {
                let mut power = *self;
                for bit in (0..exponent.ilog2()).rev() {
                    power.square_cyclotomic();
                    if exponent >> bit & 1 == 1 {
                        power = power.mul(self);
                    }
                }
                power
            }
        }
    };
}
