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

macro_rules! build_half {
    ($index:ident => $body:expr) => { build_array!($index in 0 1 2 3 => $body) };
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

/// Evaluates a linear formula in a function of its own. Inline, the compiler would share its loads with other formulas,
/// and spill them around every call in between.
macro_rules! isolate {
    ($formula:expr) => {
        $crate::ifma::vector::call_out_of_line(
            #[inline(always)]
            || $formula,
        )
    };
}

/// Creates an arena for `count` operands that lives as long as the variable that it is assigned to.
macro_rules! create_arena {
    ($count:expr) => {
        &mut $crate::ifma::karatsuba::OperandArena {
            witness: $crate::ifma::vector::Vector::zero(),
            slots: &mut [const { std::mem::MaybeUninit::uninit() }; $count],
        }
    };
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

/// Implements `+`, `-` and `*` by a small constant, limb by limb.
macro_rules! impl_limb_arithmetic {
    ($type:ident, $build:ident) => {
        impl_operator!(Add::add(self: $type, other: $type) => {
            let limbs = $build!(index => self.limbs[index] + other.limbs[index]);
            Self { limbs, bound: self.bound.plus(other.bound) }
        });
        impl_operator!(Sub::sub(self: $type, other: $type) => {
            let limbs = $build!(index => self.limbs[index] - other.limbs[index]);
            Self { limbs, bound: self.bound.plus(other.bound) }
        });
        impl_operator!(Mul::mul(self: $type, factor: u64) => {
            Self { limbs: $build!(index => self.limbs[index].mul_small(factor)), bound: self.bound.times(factor) }
        });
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
