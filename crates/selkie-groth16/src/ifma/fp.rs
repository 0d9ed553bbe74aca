//! Eight independent elements of the base field, one in each lane, in Montgomery form with R = 2^416.
//!
//! # Limb bounds
//!
//! Limbs are signed and have weight 2^52. Addition and subtraction neither carry nor reduce; instead every value has a
//! *bound*, and the bound of a sum or difference is the sum of the operands' bounds. Unit tests track the bounds and
//! assert their limits on every formula (see [`Bound`]).
//!
//! An [`Fp`] of bound `b` has `|limb| <= 3 b 2^51` and `|value| <= 2 b p`. The limit is `b <= 512`.
//! [`product`](super::product) continues the argument.

use std::ops::Neg;

use blst::blst_fp;

use super::bound::Bound;
use super::constants::{
    BLST_ONE, FROM_BLST_RADIX, LIMB_BITS, LIMB_COUNT, LIMB_MASK, Limbs, MODULUS, ONE, multiply_add,
};
use super::lanes::{LANE_COUNT, LaneMask, Lanes, broadcast};
use super::product::WideFp;
use super::vector::Vector;

const MAX_BOUND: u64 = 512;
/// A multiple of p that makes every value within `MAX_BOUND` non-negative.
const OFFSET: Limbs = multiply_add(MODULUS, 2 * MAX_BOUND, 0);
const TOP: usize = LIMB_COUNT - 1;

/// Eight field elements in a redundant representation.
#[derive(Clone, Copy)]
pub struct Fp {
    limbs: [Vector; LIMB_COUNT],
    bound: Bound,
}

/// One element of bound 1, with a limb in each lane: the layout of tables.
#[derive(Clone, Copy)]
pub struct CompactFp(Vector);

impl CompactFp {
    #[target_feature(enable = "avx512ifma")]
    pub fn zero() -> Self {
        Self(Vector::zero())
    }
}

impl_limb_arithmetic!(Fp, build_limbs);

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

    /// Lane `i` of the result is `lane` of `values[i]`, or of the first value if there are no more.
    #[inline(always)]
    pub fn gather_lane<const COUNT: usize>(values: [&Self; COUNT], lane: usize) -> Self {
        let mut gathered = values[0].permute(broadcast(lane));
        unroll!(index in 1 2 3 4 5 6 7 => if let Some(value) = values.get(index) {
            gathered = gathered.blend(1 << index, &value.permute(broadcast(lane)));
        });
        gathered
    }

    /// The limbs of a congruent value in `[0, 2048 p]`, without carries.
    #[inline(always)]
    pub fn to_non_negative_limbs(self) -> [Vector; LIMB_COUNT] {
        self.bound.assert_at_most(MAX_BOUND);
        build_limbs!(index => self.limbs[index] + OFFSET[index])
    }

    /// Takes a value within `2 p` of zero. Moving each limb's carry to the next, all at once, restores bound 1.
    #[inline(always)]
    pub fn from_reduced_limbs(mut limbs: [Vector; LIMB_COUNT]) -> Self {
        unroll!(index in 6 5 4 3 2 1 0 => {
            (limbs[index + 1], limbs[index]) = (limbs[index + 1] + limbs[index].get_carry(), limbs[index] & LIMB_MASK);
        });
        Self { limbs, bound: Bound::UNIT }
    }

    /// Limbs whose low 52 bits represent a congruent value.
    #[inline(always)]
    pub fn to_factor(self) -> [Vector; LIMB_COUNT] {
        propagate_carries(self.to_non_negative_limbs())
    }

    #[inline(always)]
    pub fn mul_wide(&self, other: &Self) -> WideFp {
        WideFp::from_product(self, other)
    }

    #[inline(always)]
    pub fn square_wide(&self) -> WideFp {
        WideFp::from_square(self)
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
        Self::from_reduced_limbs(build_limbs!(index => {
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

    #[inline(always)]
    pub fn from_compact(elements: [&CompactFp; LANE_COUNT]) -> Self {
        Self { limbs: transpose(build_limbs!(lane => elements[lane].0)), bound: Bound::UNIT }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn to_compact(self) -> [CompactFp; LANE_COUNT] {
        self.bound.assert_at_most(1);
        transpose(self.limbs).map(CompactFp)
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

/// Adds each limb's carry to the next, in sequence, and leaves the carried bits set.
#[inline(always)]
pub fn propagate_carries<const COUNT: usize>(mut limbs: [Vector; COUNT]) -> [Vector; COUNT] {
    unroll!(index in 1 2 3 4 5 6 7 => if index < COUNT {
        limbs[index] = limbs[index] + limbs[index - 1].get_carry();
    });
    limbs
}

/// Exchanges each bit of the index of a vector with that bit of the index of a lane.
#[inline(always)]
fn transpose(mut vectors: [Vector; LANE_COUNT]) -> [Vector; LANE_COUNT] {
    unroll!(bit in 1 2 4 => vectors = build_limbs!(index => {
        let sources = build_limbs!(lane => (lane & !bit | index & bit | ((lane & bit) / bit * LANE_COUNT)) as u64);
        vectors[index & !bit].shuffle(sources, vectors[index | bit])
    }));
    vectors
}

/// The 64-bit word in which a limb starts, and the bit offset there.
const fn locate_limb(index: usize) -> (usize, u64) {
    let bit = index * LIMB_BITS as usize;
    (bit / 64, (bit % 64) as u64)
}
