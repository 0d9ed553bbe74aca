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

            /// The lanes in which the elements with traces `self`, `x` and `y` have conjugates whose product is one:
            /// those in which the polynomial of the first one's inverse divides that of all products of the other two.
            #[target_feature(enable = "avx512ifma")]
            pub fn find_unit_product_lanes(&self, x: &Self, y: &Self) -> LaneMask {
                let (zero, one) = (Self::from_fp(Fp::zero()), Self::from_fp(Fp::one()));
                let [e1, e2, e3, e4] = Self::compute_product_polynomial(x, y);
                let mut remainder = [e2, zero - e1, one];
                let [f1, f2, f3, f4] = [e1, e2, e3, e4].map(|coefficient| coefficient.conjugate());
                for coefficient in [zero - e3, e4, zero - f4, f3, zero - f2, f1, zero - one] {
                    let [low, middle, high] = &remainder;
                    remainder = [
                        coefficient + *high,
                        high.mul_add(&(zero - *self), low),
                        high.mul_add(&self.conjugate(), middle),
                    ];
                }
                remainder.iter().fold(LaneMask::MAX, |lanes, coefficient| lanes & coefficient.find_zero_lanes())
            }

            /// The first four elementary symmetric functions of the nine products of a conjugate of each element; the
            /// others are their conjugates. By the dual Cauchy identity, they are sums of products of Schur functions.
            #[target_feature(enable = "avx512ifma")]
            fn compute_product_polynomial(x: &Self, y: &Self) -> [Self; 4] {
                let (zero, one) = (Self::from_fp(Fp::zero()), Self::from_fp(Fp::one()));
                let [[x2, x21, x3, x31], [y2, y21, y3, y31]] = [x, y].map(|s1| {
                    let s11 = &s1.conjugate();
                    let (s2, s21) = (s1.mul_add(s1, &(zero - *s11)), s1.mul_add(s11, &(zero - one)));
                    [s2, s21, s1.mul_add(&s2, &(zero - s21)), s11.mul_add(&s2, &(zero - *s1))]
                });
                [
                    x.mul_add(y, &zero),
                    x2.mul_add(&y.conjugate(), &y2.mul_add(&x.conjugate(), &zero)),
                    x21.mul_add(&y21, &(x3 + y3)),
                    x31.mul_add(y, &y31.mul_add(x, &x2.mul_add(&y2, &zero).conjugate())),
                ]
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
