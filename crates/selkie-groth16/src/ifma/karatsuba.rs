//! Sums of products in Fp2 whose operands are prepared once and used several times.
//!
//! Karatsuba's method has a form that keeps only one unreduced value in memory: with `k = a0 (b0 + b1)`, the product
//! `a b` is `k - (a0 + a1) b1` plus `u` times `k + (a1 - a0) b0`.
//!
//! A 512-bit store delays the multiplier by about two cycles on Zen 4. The code here therefore writes each result once,
//! in place, and uses `black_box` to make the compiler reload a value instead of spilling a copy of it.

use std::hint::black_box;
use std::mem::MaybeUninit;

use super::fp::Fp;
use super::fp2::Fp2;
use super::product::{Operand, WideFp};

/// Uninitialized stack space for operands. An operand that is returned by value would be copied.
pub struct OperandArena<'a> {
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

impl<'a> Multiplier<'a> {
    pub fn select(&self, is_wrapped: bool) -> &Operand2<'a> {
        if is_wrapped { &self.wrapped } else { &self.plain }
    }
}

impl<'a> OperandArena<'a> {
    #[inline(always)]
    pub fn prepare(&mut self, value: &Fp) -> &'a Operand {
        let slot = self.slots.split_off_first_mut().expect("an arena has a slot for each operand of its formula");
        slot.write(Operand::new(value))
    }

    /// Takes three slots.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn prepare_left(&mut self, value: &Fp2) -> Operand2<'a> {
        build_array!(part in 0 1 2 => self.prepare(&get_left_factor(black_box(value), part)))
    }

    /// Takes five slots.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn prepare_right(&mut self, value: &Fp2) -> Multiplier<'a> {
        let plain = build_array!(part in 0 1 2 => self.prepare(&get_right_factor(black_box(value), part)));
        let [first, last] = build_array!(part in 0 2 => {
            self.prepare(&get_right_factor(&black_box(value).mul_by_xi(), part))
        });
        Multiplier { plain, wrapped: [first, plain[0], last] }
    }
}

#[inline(always)]
fn get_left_factor(value: &Fp2, part: usize) -> Fp {
    [value.c0, -(value.c0 + value.c1), value.c1 - value.c0][part]
}

#[inline(always)]
fn get_right_factor(value: &Fp2, part: usize) -> Fp {
    [value.c0 + value.c1, value.c1, value.c0][part]
}

/// Combines the three sums of products that `sum_part` returns. `store` receives `c0` and then `c1`, with their
/// indices.
#[inline(always)]
pub fn combine_parts(sum_part: impl Fn(usize) -> WideFp, mut store: impl FnMut(usize, Fp)) {
    let shared = sum_part(0);
    black_box(&shared);
    unroll!(index in 0 1 => store(index, (sum_part(1 + index) + *black_box(&shared)).reduce()));
}

impl Fp2 {
    /// Stores the sum of the products of `pairs`, or adds it if `IS_ADDED`.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn store_products<const IS_ADDED: bool>(&mut self, pairs: &[(&Operand2, &Operand2)]) {
        combine_parts(
            #[inline(always)]
            |part| {
                WideFp::from_products(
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
