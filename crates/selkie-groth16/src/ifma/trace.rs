//! Arithmetic on the traces to Fp4 of elements of the cyclotomic subgroup, as in XTR.
//!
//! An element `g` with trace `t` is a root of `X^3 - t X^2 + conj(t) X - 1`, and so are its conjugates `g^(p^4)` and
//! `g^(p^8)`. Traces cannot be multiplied freely, but `t(a + b) = t(a) t(b) - t(a - b) conj(t(b)) + t(a - 2b)` for the
//! traces `t(n)` of the powers `g^n`. That costs less than one squaring of `g`, and raises to a power in about 1.5
//! steps for each bit.

use std::cmp::Ordering;

use super::constants::Z_MAGNITUDE;
use super::fp::Fp;
use super::fp4::{Fp4, PackedFp4};
use super::lanes::LaneMask;

/// An exponent, and a part of it from which Euclid's algorithm by subtraction reaches one in few steps: the best of
/// all parts between a quarter and a half of the exponent.
pub type Chain = (u32, u32);

pub const SQUARING: Chain = (2, 1);
pub const CUBING: Chain = (3, 1);
/// The prime factors of `(1 - z) / 3`.
pub const COFACTOR_CHAINS: [Chain; 4] = [(11, 3), (10_177, 2_733), (859_267, 237_493), (52_437_899, 14_058_302)];
/// The odd prime factors of z.
pub const Z_CHAINS: [Chain; 2] = [(906_349, 249_417), (254_760_293, 70_128_155)];

const _: () = assert!(3 * multiply_exponents(&COFACTOR_CHAINS) == Z_MAGNITUDE + 1);
const _: () = assert!(multiply_exponents(&Z_CHAINS) << Z_MAGNITUDE.trailing_zeros() == Z_MAGNITUDE);

const fn multiply_exponents(chains: &[Chain]) -> u64 {
    match chains {
        [] => 1,
        [(exponent, _), others @ ..] => *exponent as u64 * multiply_exponents(others),
    }
}

macro_rules! impl_trace_arithmetic {
    ($type:ident) => {
        impl $type {
            /// The trace of the element's power by the product of the exponents of `chains`.
            #[target_feature(enable = "avx512ifma")]
            pub fn raise(&self, chains: impl IntoIterator<Item = Chain>) -> Self {
                chains.into_iter().fold(*self, |trace, chain| trace.raise_once(chain))
            }

            /// The exponent is always `a_count a + b_count b`, given the traces of the powers `a`, `b`, `a - b` and
            /// `a - 2b`.
            #[target_feature(enable = "avx512ifma")]
            fn raise_once(&self, (exponent, part): Chain) -> Self {
                let (mut a_count, mut b_count) = (exponent - part, part);
                let mut traces = [*self, *self, Self::from_fp(Fp::one() * 3), self.conjugate()];
                let [mut a, mut b, mut difference, mut next] = traces.each_mut();
                loop {
                    next.add_products(a, difference, b);
                    match a_count.cmp(&b_count) {
                        Ordering::Equal => return next.shrink(),
                        Ordering::Less => (a, difference, next, b_count) = (next, a, difference, b_count - a_count),
                        Ordering::Greater => {
                            difference.conjugate_in_place();
                            (a, b, difference, next) = (next, a, b, difference);
                            (a_count, b_count) = (b_count, a_count - b_count);
                        }
                    }
                }
            }

            /// The lanes in which the elements with traces `self`, `x` and `y` have conjugates whose product is one.
            ///
            /// That holds if and only if `t = conj(self)` is one of the six sums `Σ x_i y_π(i)` over the conjugates,
            /// for a permutation π: the terms of such a sum are the roots of the polynomial of the trace `t`. By
            /// Cardano's formula, `u = 3 t - x y` then makes `2 u (u^2 - 3 A_x A_y) - C_x C_y` a square root of
            /// `D_x D_y`, and only then.
            #[target_feature(enable = "avx512ifma")]
            pub fn find_unit_product_lanes(&self, x: &Self, y: &Self) -> LaneMask {
                let zero = &Self::from_fp(Fp::zero());
                let ([a_x, c_x, d_x], [a_y, c_y, d_y]) = (&x.compute_invariants(), &y.compute_invariants());
                let negated_u = &x.mul_add(y, &(*zero - self.conjugate() * 3).shrink());
                let factor = negated_u.mul_add(negated_u, &(*zero - a_x.mul_add(a_y, zero) * 3));
                let negated_root = &c_x.mul_add(c_y, &(negated_u.mul_add(&factor, zero) * 2));
                (negated_root.mul_add(negated_root, zero) - d_x.mul_add(d_y, zero)).find_zero_lanes()
            }

            /// `A`, `C` and `D` of the polynomial of this trace. Its Lagrange resolvents have the product `A`, and
            /// their cubes have the sum `C` and the squared difference `D = C^2 - 4 A^3`.
            #[target_feature(enable = "avx512ifma")]
            fn compute_invariants(&self) -> [Self; 3] {
                let (zero, one) = (Self::from_fp(Fp::zero()), Self::from_fp(Fp::one()));
                let (linear, constant) = (zero - self.conjugate() * 3, one * 27);
                let a = self.mul_add(self, &linear).shrink();
                let c = self.mul_add(&(a * 2 + linear), &constant).shrink();
                let a_squared = a.mul_add(&a, &zero);
                [a, c, c.mul_add(&c, &a_squared.mul_add(&(zero - a * 4), &zero))]
            }

            #[inline(never)]
            #[target_feature(enable = "avx512ifma")]
            fn mul_add(&self, factor: &Self, addend: &Self) -> Self {
                let mut sum = *addend;
                sum.add_products(self, &Self::from_fp(Fp::zero()), factor);
                sum
            }

            #[target_feature(enable = "avx512ifma")]
            fn conjugate(mut self) -> Self {
                self.conjugate_in_place();
                self
            }
        }
    };
}

impl_trace_arithmetic!(Fp4);
impl_trace_arithmetic!(PackedFp4);
