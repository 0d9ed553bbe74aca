//! Eight independent elements of the base field, one in each lane, in Montgomery form with R = 2^416.
//!
//! # Limb bounds
//!
//! Limbs are signed and have weight 2^52. Addition and subtraction neither carry nor reduce; instead every value has a
//! *bound*, and the bound of a sum or difference is the sum of the operands' bounds. Unit tests track the bounds and
//! assert the two limits below on every formula (see [`Bound`]).
//!
//! - An [`Fp`] of bound `b` has `|limb| <= b 2^53` and `|value| <= 2 b p`. The limit is `b <= 512`.
//! - An [`Operand`] is made by adding `1024 p` and propagating carries. No limb exceeds `2^62 + 2^53` on the
//!   way. The operand is then in `[0, 2^11 p]`, below 2^392, so the low 52 bits of its limbs represent it exactly,
//!   and those are the bits that the IFMA instructions read.
//! - A [`WideFp`] of bound `b` has `|column| <= b 2^56` and `|value| <= b 2^22 p^2`. A product has bound 1, because a
//!   column sums at most 15 terms below 2^52. The limit is `b <= 126`.
//! - Reduction adds at most 15 more terms and a carry to a column, which stays below `127 * 2^56 < 2^63`. The result
//!   is `(value + m p) / R` with `0 <= m < R`. As `p / R < 2^-35`, it lies in `(-p / 64, p + p / 64)`. One carry step
//!   leaves `|limb| <= 2^52 + 2^11`, so the result has bound 1.

use std::ops::Neg;

use blst::blst_fp;

use super::bound::Bound;
use super::constants::{
    BLST_ONE, FROM_BLST_RADIX, LIMB_BITS, LIMB_COUNT, LIMB_MASK, Limbs, MODULUS, NEGATED_INVERSE, ONE, multiply_add,
};
use super::lanes::{LANE_COUNT, LaneMask, Lanes};
use super::vector::Vector;

const MAX_BOUND: u64 = 512;
const MAX_WIDE_BOUND: u64 = 126;
/// A multiple of p that makes every value within `MAX_BOUND` non-negative.
const OFFSET: Limbs = multiply_add(MODULUS, 2 * MAX_BOUND, 0);
const TOP: usize = LIMB_COUNT - 1;

/// Eight field elements in a redundant representation.
#[derive(Clone, Copy)]
pub struct Fp {
    limbs: [Vector; LIMB_COUNT],
    bound: Bound,
}

/// Eight non-negative factors of a product. Bits 52 to 63 of a limb are arbitrary, because IFMA ignores them.
#[derive(Clone, Copy)]
pub struct Operand([Vector; LIMB_COUNT]);

/// Eight sums of products, before Montgomery reduction.
#[derive(Clone, Copy)]
pub struct WideFp {
    limbs: [Vector; 2 * LIMB_COUNT],
    bound: Bound,
}

/// Implements `+`, `-` and `*` by a small constant, limb by limb.
macro_rules! impl_limb_arithmetic {
    ($type:ident, $build:ident) => {
        impl_operator!(Add::add(self: $type, other: $type) => {
            Self { limbs: $build!(index => self.limbs[index] + other.limbs[index]), bound: self.bound.plus(other.bound) }
        });
        impl_operator!(Sub::sub(self: $type, other: $type) => {
            Self { limbs: $build!(index => self.limbs[index] - other.limbs[index]), bound: self.bound.plus(other.bound) }
        });
        impl_operator!(Mul::mul(self: $type, factor: u64) => {
            Self { limbs: $build!(index => multiply_small(self.limbs[index], factor)), bound: self.bound.times(factor) }
        });
    };
}

impl_limb_arithmetic!(Fp, build_limbs);
impl_limb_arithmetic!(WideFp, build_columns);

impl Neg for Fp {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self { limbs: build_limbs!(index => self.limbs[0].splat(0) - self.limbs[index]), bound: self.bound }
    }
}

impl Fp {
    /// Broadcasts a constant in Montgomery form.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn splat(limbs: &Limbs) -> Self {
        Self { limbs: build_limbs!(index => Vector::zero() + limbs[index]), bound: Bound::UNIT }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn zero() -> Self {
        Self::splat(&[0; LIMB_COUNT])
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn one() -> Self {
        Self::splat(&ONE)
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        let limbs = build_limbs!(index => self.limbs[index].blend(mask, other.limbs[index]));
        Self { limbs, bound: self.bound.max(other.bound) }
    }

    /// Lane `i` of the result is lane `sources[i]`.
    #[inline(always)]
    pub fn permute(&self, sources: Lanes) -> Self {
        Self { limbs: build_limbs!(index => self.limbs[index].permute(sources)), bound: self.bound }
    }

    #[inline(always)]
    pub fn to_operand(self) -> Operand {
        self.bound.assert_at_most(MAX_BOUND);
        Operand(propagate_carries(build_limbs!(index => self.limbs[index] + OFFSET[index])))
    }

    #[inline(always)]
    pub fn mul_wide(&self, other: &Self) -> WideFp {
        self.to_operand().mul_wide(&other.to_operand())
    }

    #[inline(always)]
    pub fn square_wide(&self) -> WideFp {
        let Operand(limbs) = self.to_operand();
        let mut square = WideFp::zero_like(limbs[0]);
        unroll!(row => unroll!(index => if row < index {
            square.add_limb_product(row + index, limbs[row], limbs[index]);
        }));
        square = square * 2;
        unroll!(index => square.add_limb_product(2 * index, limbs[index], limbs[index]));
        WideFp { bound: Bound::UNIT, ..square }
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn mul(&self, other: &Self) -> Self {
        self.mul_wide(other).reduce()
    }

    /// Restores bound 1 at an eighth of the cost of a multiplication.
    ///
    /// The top limb of `OFFSET - value` is its quotient by 2^364, to within 2^10 + 1, and p / 2^364 exceeds 2^16. So
    /// `quotient` is `(OFFSET - value) / p` to within -1.1 and 0.1, and the result lies in `(-1.1 p, 0.1 p)`.
    #[inline(always)]
    pub fn shrink(&self) -> Self {
        self.bound.assert_at_most(MAX_BOUND / 2);
        let zero = self.limbs[0].splat(0);
        let reciprocal = zero + (1 << LIMB_BITS) / (MODULUS[TOP] + 1);
        let quotient = zero.add_high_product(zero + OFFSET[TOP] - self.limbs[TOP], reciprocal);
        carry_once(build_limbs!(index => {
            let limb = (self.limbs[index] - OFFSET[index]).add_low_product(quotient, zero + MODULUS[index]);
            match index.checked_sub(1) {
                Some(lower) => limb.add_high_product(quotient, zero + MODULUS[lower]),
                None => limb,
            }
        }))
    }

    /// The limbs of `self * factor / R` in `[0, p)`. A single product is non-negative, so it reduces to below 2p.
    #[target_feature(enable = "avx512ifma")]
    fn to_canonical(self, factor: &Limbs) -> [Vector; LIMB_COUNT] {
        let value = self.mul(&Self::splat(factor));
        let difference = propagate_carries((value - Self::splat(&MODULUS)).limbs);
        let (is_below_modulus, value) = (difference[TOP].find_negative_lanes(), propagate_carries(value.limbs));
        build_limbs!(index => difference[index].blend(is_below_modulus, value[index]) & LIMB_MASK)
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        self.to_canonical(&ONE).into_iter().fold(Vector::zero(), |bits, limb| bits | limb).find_zero_lanes()
    }

    /// Loads blst's limbs without changing the radix, which scales every element by 2^-32.
    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst_scaled(elements: [&blst_fp; LANE_COUNT]) -> Self {
        let words =
            build_limbs!(word => Vector::zero().load(build_limbs!(lane => *elements[lane].l.get(word).unwrap_or(&0))));
        let limbs = build_limbs!(index => {
            let (word, shift) = locate_limb(index);
            ((words[word] >> shift) | (words[word + 1] << (64 - shift))) & LIMB_MASK
        });
        Self { limbs, bound: Bound::UNIT }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst(elements: [&blst_fp; LANE_COUNT]) -> Self {
        Self::from_blst_scaled(elements).mul(&Self::splat(&FROM_BLST_RADIX))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn first_lane_to_blst(&self) -> blst_fp {
        let mut element = blst_fp::default();
        for (index, limb) in self.to_canonical(&BLST_ONE).into_iter().enumerate() {
            let (word, shift) = locate_limb(index);
            let shifted = u128::from(limb.to_lanes()[0]) << shift;
            element.l[word] |= shifted as u64;
            if let Some(next_word) = element.l.get_mut(word + 1) {
                *next_word |= (shifted >> 64) as u64;
            }
        }
        element
    }
}

impl Operand {
    #[inline(always)]
    pub fn permute(&self, sources: Lanes) -> Self {
        Self(build_limbs!(index => self.0[index].permute(sources)))
    }

    /// Like [`permute`](Self::permute), where sources 8 to 15 are the lanes of `other`.
    #[inline(always)]
    pub fn shuffle(&self, sources: Lanes, other: &Self) -> Self {
        Self(build_limbs!(index => self.0[index].shuffle(sources, other.0[index])))
    }

    #[inline(always)]
    pub fn mul_wide(&self, other: &Self) -> WideFp {
        WideFp::zero_like(self.0[0]).add_product(self, other)
    }
}

impl WideFp {
    #[inline(always)]
    fn zero_like(vector: Vector) -> Self {
        Self { limbs: [vector.splat(0); 2 * LIMB_COUNT], bound: Bound::UNIT.times(0) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn zero() -> Self {
        Self::zero_like(Vector::zero())
    }

    /// Adds the 104-bit product of `left` and `right` to two adjacent columns.
    #[inline(always)]
    fn add_limb_product(&mut self, column: usize, left: Vector, right: Vector) {
        self.limbs[column] = self.limbs[column].add_low_product(left, right);
        self.limbs[column + 1] = self.limbs[column + 1].add_high_product(left, right);
    }

    #[inline(always)]
    pub fn add_product(mut self, left: &Operand, right: &Operand) -> Self {
        unroll!(row => unroll!(index => self.add_limb_product(row + index, left.0[row], right.0[index])));
        Self { bound: self.bound.plus(Bound::UNIT), ..self }
    }

    /// Montgomery reduction: divides by R modulo p.
    #[inline(always)]
    pub fn reduce(mut self) -> Fp {
        self.bound.assert_at_most(MAX_WIDE_BOUND);
        let zero = self.limbs[0].splat(0);
        unroll!(row => {
            let multiplier = zero.add_low_product(self.limbs[row], zero + NEGATED_INVERSE);
            // The low half of `multiplier * MODULUS[0]` would round the column up to a multiple of 2^52.
            self.limbs[row + 1] = self.limbs[row + 1] + (self.limbs[row] + LIMB_MASK).get_carry();
            unroll!(index => self.add_limb_product(row + index, multiplier, zero + MODULUS[index]));
        });
        carry_once(build_limbs!(index => self.limbs[LIMB_COUNT + index]))
    }
}

/// Multiplies by a constant below 256, with shifts and additions.
#[inline(always)]
fn multiply_small(vector: Vector, factor: u64) -> Vector {
    let mut product = vector.splat(0);
    unroll!(bit => if factor >> bit & 1 == 1 {
        product = product + (vector << bit as u64);
    });
    product
}

/// Adds each limb's carry to the next, in sequence, and leaves the carried bits set.
#[inline(always)]
fn propagate_carries(limbs: [Vector; LIMB_COUNT]) -> [Vector; LIMB_COUNT] {
    let mut limb = limbs[0].splat(0);
    build_limbs!(index => {
        limb = limbs[index] + limb.get_carry();
        limb
    })
}

/// Moves each limb's carry to the next, all at once, which restores the limb size of bound 1.
#[inline(always)]
fn carry_once(mut limbs: [Vector; LIMB_COUNT]) -> Fp {
    unroll!(index in 6 5 4 3 2 1 0 => {
        (limbs[index + 1], limbs[index]) = (limbs[index + 1] + limbs[index].get_carry(), limbs[index] & LIMB_MASK);
    });
    Fp { limbs, bound: Bound::UNIT }
}

/// The 64-bit word in which a limb starts, and the bit offset there.
const fn locate_limb(index: usize) -> (usize, u64) {
    let bit = index * LIMB_BITS as usize;
    (bit / 64, (bit % 64) as u64)
}
