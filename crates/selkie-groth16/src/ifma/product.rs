//! Products of field elements and their Montgomery reduction. [`fp`](super::fp) defines the bound of an [`Fp`].
//!
//! A single product is by the schoolbook method. A factor that is used repeatedly becomes an [`Operand`]: it is split
//! into `low + high 2^208`, so that a sum of products takes three products of halves for each term (Karatsuba).
//!
//! # Limb bounds
//!
//! - A factor is an [`Fp`] plus `1024 p`, with its carries propagated. No limb, nor sum of two limbs, reaches 2^63 on
//!   the way. The factor is in `[0, 2048 p]`, below 2^392, so the low 52 bits of its limbs represent it exactly, and
//!   those are the bits that the IFMA instructions read.
//! - `high` is below 2^184, so `low + high` fits in four limbs unless limb 3 is within 2^28 of 2^52. An operand
//!   therefore adds one more p in the lanes where limb 3 is within 2^30 of a multiple of 2^52 before its carry, which
//!   is at most 2^10.
//! - A [`WideFp`] of bound `b` has `|column| <= b 2^56` and `|value| <= b 2^23 p^2`. A product has bound 1, because a
//!   column adds at most 15 terms below 2^52 and subtracts at most 14. The limit is `b <= 126`.
//! - Reduction adds at most 16 more terms and a carry to a column, which stays below 2^63. Folding adds less than
//!   `2^367 p` to the value, and the result is `(value + m p) / R` with `0 <= m < R`. As `p / R < 2^-35`, it lies in
//!   `(-p / 32, p + p / 32)`. One carry step leaves `|limb| <= 2^52 + 2^11`, so the result has bound 1.

use std::hint::cold_path;

use super::bound::Bound;
use super::constants::{FOLDED_COLUMNS, FOLDING_FACTORS, LIMB_COUNT, LIMB_MASK, MODULUS, NEGATED_INVERSE};
use super::fp::{Fp, propagate_carries};
use super::vector::Vector;

const MAX_WIDE_BOUND: u64 = 126;
const HALF: usize = LIMB_COUNT / 2;
/// The distance that limb 3 of an operand keeps from a multiple of 2^52.
const MARGIN: u64 = 1 << 30;
const _: () = assert!(2 * MARGIN < MODULUS[HALF - 1] && MODULUS[HALF - 1] < LIMB_MASK - 2 * MARGIN);

/// Four limbs of an [`Operand`]. IFMA ignores bits 52 to 63, so they are arbitrary.
pub type Half = [Vector; HALF];

/// The columns of a sum of products of halves.
type HalfProduct = [Vector; 2 * HALF];

/// Eight non-negative factors that are prepared for sums of products, as `low`, `high` and `low + high`.
pub struct Operand(pub [Half; 3]);

/// Eight sums of products, before Montgomery reduction.
#[derive(Clone, Copy)]
pub struct WideFp {
    limbs: [Vector; 2 * LIMB_COUNT],
    bound: Bound,
}

impl_limb_arithmetic!(WideFp, build_columns);

impl Operand {
    #[inline(always)]
    pub fn new(value: &Fp) -> Self {
        let mut limbs = value.to_non_negative_limbs();
        let near_lanes = ((limbs[HALF - 1] + MARGIN) & (LIMB_MASK & !(2 * MARGIN - 1))).find_zero_lanes();
        if near_lanes != 0 {
            cold_path();
            limbs = build_limbs!(index => limbs[index].blend(near_lanes, limbs[index] + MODULUS[index]));
        }
        let low = build_half!(index => limbs[index]);
        let mut high = build_half!(index => limbs[HALF + index]);
        let carried_low = propagate_carries(low);
        high[0] = high[0] + carried_low[HALF - 1].get_carry();
        // The carry out of `low` leaves the sum again through bit 52 of its last limb.
        Self([carried_low, propagate_carries(high), propagate_carries(build_half!(index => low[index] + high[index]))])
    }
}

impl WideFp {
    #[inline(always)]
    pub fn from_product(left: &Fp, right: &Fp) -> Self {
        let zero = left.to_factor()[0].splat(0);
        Self { limbs: [zero; 2 * LIMB_COUNT], bound: Bound::UNIT.times(0) }.add_product(left, right)
    }

    #[inline(always)]
    pub fn add_product(mut self, left: &Fp, right: &Fp) -> Self {
        let (left, right) = (left.to_factor(), right.to_factor());
        unroll!(row => unroll!(index => add_limb_product(&mut self.limbs, row + index, left[row], right[index])));
        Self { bound: self.bound.plus(Bound::UNIT), ..self }
    }

    /// The sum of `count` products, at least one, of which the first `DOUBLED_COUNT` count twice.
    /// `get_halves(term, part)` returns that part of both operands of a term.
    #[inline(always)]
    pub fn from_products<const DOUBLED_COUNT: usize>(
        count: usize,
        get_halves: impl Fn(usize, usize) -> (Half, Half),
    ) -> Self {
        assert!(count > 0);
        let zero = [get_halves(0, 0).0[0].splat(0); 2 * HALF];
        let low = add_half_products::<DOUBLED_COUNT>(zero, count, 0, &get_halves);
        let high = add_half_products::<DOUBLED_COUNT>(zero, count, 1, &get_halves);
        let middle = add_half_products::<DOUBLED_COUNT>(start_middle(low, high), count, 2, &get_halves);
        Self::from_halves([low, middle, high], count + DOUBLED_COUNT)
    }

    /// The sum of the products of each of `operands` and `compute_factor` of its index, for factors that are used
    /// once. They stay in registers, and the second is prepared while the multiplier works on the first.
    #[inline(always)]
    pub fn from_two_products(operands: [&Operand; 2], compute_factor: impl Fn(usize) -> Fp) -> Self {
        let zero = [operands[0].0[0][0].splat(0); 2 * HALF];
        let (mut low, mut high) = (zero, zero);
        let sums = build_array!(term in 0 1 => {
            let Operand(factor) = Operand::new(&compute_factor(term));
            add_half_product(&mut low, operands[term].0[0], factor[0]);
            add_half_product(&mut high, operands[term].0[1], factor[1]);
            factor[2]
        });
        let mut middle = start_middle(low, high);
        unroll!(term in 0 1 => add_half_product(&mut middle, operands[term].0[2], sums[term]));
        Self::from_halves([low, middle, high], 2)
    }

    /// Completes what [`start_middle`] began.
    #[inline(always)]
    fn from_halves([low, middle, high]: [HalfProduct; 3], product_count: usize) -> Self {
        let limbs = build_columns!(column => match column / HALF {
            0 => low[column],
            1 | 2 => middle[column - HALF],
            _ => high[column - 2 * HALF],
        });
        Self { limbs, bound: Bound::UNIT.times(product_count as u64) }
    }

    /// Each product of distinct limbs is computed once.
    #[inline(always)]
    pub fn from_square(value: &Fp) -> Self {
        let limbs = value.to_factor();
        let mut columns = [limbs[0].splat(0); 2 * LIMB_COUNT];
        unroll!(row => unroll!(index => if row < index {
            add_limb_product(&mut columns, row + index, limbs[row], limbs[index]);
        }));
        columns = build_columns!(index => columns[index] + columns[index]);
        unroll!(index => add_limb_product(&mut columns, 2 * index, limbs[index], limbs[index]));
        Self { limbs: columns, bound: Bound::UNIT }
    }

    /// Montgomery reduction: divides by R modulo p.
    ///
    /// Each of Montgomery's steps waits for the one before, so the low columns are instead folded into the others with
    /// constants, which takes as many products and no waiting.
    #[inline(always)]
    pub fn reduce(self) -> Fp {
        self.bound.assert_at_most(MAX_WIDE_BOUND);
        let mut columns = self.limbs;
        let zero = columns[0].splat(0);
        unroll!(row => if row < FOLDED_COLUMNS {
            let folded = columns[row];
            columns[row + 1] = columns[row + 1] + folded.get_carry();
            unroll!(index => {
                add_limb_product(&mut columns, FOLDED_COLUMNS + index, folded, zero + FOLDING_FACTORS[row][index]);
            });
        } else {
            let multiplier = zero.add_low_product(columns[row], zero + NEGATED_INVERSE);
            // The low half of `multiplier * MODULUS[0]` would round the column up to a multiple of 2^52.
            columns[row + 1] = columns[row + 1] + (columns[row] + LIMB_MASK).get_carry();
            unroll!(index => add_limb_product(&mut columns, row + index, multiplier, zero + MODULUS[index]));
        });
        Fp::from_reduced_limbs(build_limbs!(index => columns[LIMB_COUNT + index]))
    }
}

/// Columns 4 to 11 of `low + (middle - low - high) 2^208 + high 2^416`, without `middle`. One difference occurs twice.
#[inline(always)]
fn start_middle(low: HalfProduct, high: HalfProduct) -> HalfProduct {
    let shared = build_half!(index => low[HALF + index] - high[index]);
    build_limbs!(index => match index.checked_sub(HALF) {
        None => shared[index] - low[index],
        Some(lower) => high[0].splat(0) - shared[lower] - high[index],
    })
}

#[inline(always)]
fn add_half_products<const DOUBLED_COUNT: usize>(
    addend: HalfProduct,
    count: usize,
    part: usize,
    get_halves: &impl Fn(usize, usize) -> (Half, Half),
) -> HalfProduct {
    let mut columns = if DOUBLED_COUNT == 0 { addend } else { [addend[0].splat(0); 2 * HALF] };
    for term in 0..count {
        let (left, right) = get_halves(term, part);
        add_half_product(&mut columns, left, right);
        if term + 1 == DOUBLED_COUNT {
            columns = build_limbs!(index => columns[index] + columns[index] + addend[index]);
        }
    }
    columns
}

#[inline(always)]
fn add_half_product(columns: &mut HalfProduct, left: Half, right: Half) {
    unroll!(row in 0 1 2 3 => unroll!(index in 0 1 2 3 => add_limb_product(columns, row + index, left[row], right[index])));
}

/// Adds the 104-bit product of `left` and `right` to `columns[index]` and the next column.
#[inline(always)]
fn add_limb_product(columns: &mut [Vector], index: usize, left: Vector, right: Vector) {
    columns[index] = columns[index].add_low_product(left, right);
    columns[index + 1] = columns[index + 1].add_high_product(left, right);
}
