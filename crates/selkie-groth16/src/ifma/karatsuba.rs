//! Sums of products in Fp2 whose operands are prepared once and used several times.
//!
//! Karatsuba's method has a form that keeps only one unreduced value in memory: with `k = a0 (b0 + b1)`, the product
//! `a b` is `k - (a0 + a1) b1` plus `u` times `k - (a0 - a1) b0`.
//!
//! A 512-bit store delays the multiplier by about two cycles on Zen 4. The code here therefore writes each result once,
//! in place, and uses `black_box` to make the compiler reload a value instead of spilling a copy of it.

use std::hint::black_box;
use std::mem::MaybeUninit;

use super::fp::Fp;
use super::fp2::Fp2;
use super::product::{Operand, WideFp};
use super::vector::Vector;

/// Uninitialized stack space for operands. An operand that is returned by value would be copied.
pub struct OperandArena<'a> {
    /// Proves that the CPU supports the target feature.
    pub witness: Vector,
    pub slots: &'a mut [MaybeUninit<Operand>],
}

/// The three factors that an Fp2 element contributes to one side of a product.
pub type Operand2<'a> = [&'a Operand; 3];

/// A right operand and ξ times it: the latter serves the terms of an Fp12 product that wrap around `w^6 = ξ`.
#[derive(Clone, Copy)]
pub struct Multiplier<'a> {
    pub plain: Operand2<'a>,
    pub wrapped: Operand2<'a>,
}

impl<'a> OperandArena<'a> {
    /// Only this call is out of line. Were the methods below not inlined, their references would be copied with wider
    /// loads than the stores that wrote them, and each such load waits for all earlier stores.
    #[inline(always)]
    fn prepare(&mut self, value: &Fp2, combine: impl FnOnce(&Fp2) -> Fp) -> &'a Operand {
        let slot = self.slots.split_off_first_mut().expect("an arena has a slot for each operand of its formula");
        self.witness.call_out_of_line(
            #[inline(always)]
            move || &*MaybeUninit::write(slot, Operand::new(&combine(value))),
        )
    }

    /// Takes three slots.
    #[inline(always)]
    pub fn prepare_left(&mut self, value: &Fp2) -> Operand2<'a> {
        [
            self.prepare(value, |value| value.c0),
            self.prepare(value, |value| value.c0 + value.c1),
            self.prepare(value, |value| value.c0 - value.c1),
        ]
    }

    /// The right operand of `value`, given its left operand. Takes one slot.
    #[inline(always)]
    pub fn prepare_plain(&mut self, value: &Fp2, &[c0, sum, _]: &Operand2<'a>) -> Operand2<'a> {
        [sum, self.prepare(value, |value| value.c1), c0]
    }

    /// The right operand of ξ times `value`, given the left operand of `value`. Takes one slot.
    #[inline(always)]
    pub fn prepare_wrapped(&mut self, value: &Fp2, &[_, sum, difference]: &Operand2<'a>) -> Operand2<'a> {
        [self.prepare(value, |value| value.c0 * 2), sum, difference]
    }

    /// Takes five slots.
    #[inline(always)]
    pub fn prepare_right(&mut self, value: &Fp2) -> Multiplier<'a> {
        let left = &self.prepare_left(value);
        Multiplier { plain: self.prepare_plain(value, left), wrapped: self.prepare_wrapped(value, left) }
    }
}

/// Combines the three sums of products that `sum_part` returns. `store` receives `c0` and then `c1`, with their
/// indices.
#[inline(always)]
pub fn combine_parts(sum_part: impl Fn(usize) -> WideFp, mut store: impl FnMut(usize, Fp)) {
    let shared = sum_part(0);
    black_box(&shared);
    unroll!(index in 0 1 => {
        let sum = sum_part(1 + index);
        store(index, (*black_box(&shared) - sum).reduce());
    });
}

impl Fp2 {
    /// Adds the products of each of the two left `operands` with `compute_factor(x, y, its index)`.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn add_two_products<T>(
        &mut self,
        operands: &[Operand2; 2],
        [x, y]: [&T; 2],
        compute_factor: impl Fn(&T, &T, usize) -> Self,
    ) {
        combine_parts(
            #[inline(always)]
            |part| {
                WideFp::from_two_products(
                    [operands[0][part], operands[1][part]],
                    #[inline(always)]
                    |term| {
                        let Self { c0, c1 } = compute_factor(black_box(x), black_box(y), term);
                        [c0 + c1, c1, c0][part]
                    },
                )
            },
            #[inline(always)]
            |index, sum| self[index] = self[index] + sum,
        );
    }

    /// Stores the sum of the products of `pairs`, or adds it if `IS_ADDED`. The first `DOUBLED_COUNT` count twice.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn store_products<const IS_ADDED: bool, const DOUBLED_COUNT: usize>(&mut self, pairs: &[(Operand2, Operand2)]) {
        combine_parts(
            #[inline(always)]
            |part| {
                WideFp::from_products::<DOUBLED_COUNT>(
                    pairs.len(),
                    #[inline(always)]
                    |term, half| (pairs[term].0[part].0[half], pairs[term].1[part].0[half]),
                )
            },
            #[inline(always)]
            |index, sum| self[index] = if IS_ADDED { self[index] + sum } else { sum },
        );
    }
}
