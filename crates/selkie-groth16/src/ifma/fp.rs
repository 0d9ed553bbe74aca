//! Eight independent elements of the base field, one in each lane, in Montgomery form with R = 2^416.
//!
//! # Limb bounds
//!
//! Limbs are signed and have weight 2^52. Addition and subtraction neither carry nor reduce; instead every value has a
//! *bound*, and the bound of a sum or difference is the sum of the operands' bounds. Unit tests track the bounds and
//! assert the two limits below on every formula (see [`Bound`]).
//!
//! - An [`Fp`] of bound `b` has `|limb| <= b 2^53` and `|value| <= 2 b p`. The limit is `b <= 512`.
//! - A multiplication first adds `1024 p` to each operand and propagates carries. No limb exceeds `2^62 + 2^53` on the
//!   way. The operand is then in `[0, 2^11 p]`, below 2^392, so the low 52 bits of its limbs represent it exactly,
//!   and those are the bits that the IFMA instructions read.
//! - A [`WideFp`] of bound `b` has `|column| <= b 2^56` and `|value| <= b 2^22 p^2`. A product has bound 1, because a
//!   column sums at most 15 terms below 2^52. The limit is `b <= 126`.
//! - Reduction adds at most 15 more terms and a carry to a column, which stays below `127 * 2^56 < 2^63`. The result
//!   is `(value + m p) / R` with `0 <= m < R`. As `p / R < 2^-35`, it lies in `(-p / 64, p + p / 64)`. One carry step
//!   leaves `|limb| <= 2^52 + 2^11`, so the result has bound 1.

use std::arch::x86_64::*;

use blst::blst_fp;

use super::bound::Bound;
use super::constants::{
    BLST_ONE, FROM_BLST_RADIX, LIMB_BITS, LIMB_COUNT, LIMB_MASK, Limbs, MODULUS, NEGATED_INVERSE, ONE, multiply_add,
};
use super::lanes::{LANE_COUNT, LaneMask, Lanes, get_first_lane, load, splat};

const MAX_BOUND: u64 = 512;
const MAX_WIDE_BOUND: u64 = 126;
/// A multiple of p that makes every value within `MAX_BOUND` non-negative.
const OFFSET: Limbs = multiply_add(MODULUS, 2 * MAX_BOUND, 0);
const TOP: usize = LIMB_COUNT - 1;

type LimbVectors = [__m512i; LIMB_COUNT];

/// Eight field elements in a redundant representation.
#[derive(Clone, Copy)]
pub struct Fp {
    limbs: LimbVectors,
    bound: Bound,
}

/// Eight sums of products, before Montgomery reduction.
#[derive(Clone, Copy)]
pub struct WideFp {
    limbs: [__m512i; 2 * LIMB_COUNT],
    bound: Bound,
}

macro_rules! impl_limb_arithmetic {
    ($type:ident) => {
        impl $type {
            #[inline]
            #[target_feature(enable = "avx512ifma")]
            pub fn add(&self, other: &Self) -> Self {
                let limbs = build_vectors!(index => _mm512_add_epi64(self.limbs[index], other.limbs[index]));
                Self { limbs, bound: self.bound.plus(other.bound) }
            }

            #[inline]
            #[target_feature(enable = "avx512ifma")]
            pub fn sub(&self, other: &Self) -> Self {
                let limbs = build_vectors!(index => _mm512_sub_epi64(self.limbs[index], other.limbs[index]));
                Self { limbs, bound: self.bound.plus(other.bound) }
            }

            /// Multiplies by a constant below 16, with shifts and additions.
            #[inline]
            #[target_feature(enable = "avx512ifma")]
            pub fn times<const FACTOR: u64>(&self) -> Self {
                let limbs = build_vectors!(index => multiply_small::<FACTOR>(self.limbs[index]));
                Self { limbs, bound: self.bound.times(FACTOR) }
            }
        }
    };
}

impl_limb_arithmetic!(Fp);
impl_limb_arithmetic!(WideFp);

#[inline]
#[target_feature(enable = "avx512ifma")]
fn multiply_small<const FACTOR: u64>(vector: __m512i) -> __m512i {
    const { assert!(FACTOR < 16) };
    let mut product = _mm512_setzero_si512();
    for bit in 0..4 {
        if FACTOR >> bit & 1 == 1 {
            product = _mm512_add_epi64(product, _mm512_sllv_epi64(vector, splat(bit)));
        }
    }
    product
}

impl Fp {
    /// Broadcasts a constant in Montgomery form.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn splat(limbs: &Limbs) -> Self {
        Self { limbs: build_vectors!(index => splat(limbs[index])), bound: Bound::UNIT }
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

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn neg(&self) -> Self {
        Self { bound: self.bound, ..Self::zero().sub(self) }
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        let limbs = build_vectors!(index => _mm512_mask_blend_epi64(mask, self.limbs[index], other.limbs[index]));
        Self { limbs, bound: self.bound.max(other.bound) }
    }

    /// Lane `i` of the result is lane `sources[i]`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn permute(&self, sources: Lanes) -> Self {
        let sources = load(sources);
        Self { limbs: build_vectors!(index => _mm512_permutexvar_epi64(sources, self.limbs[index])), ..*self }
    }

    /// Like [`permute`](Self::permute), where sources 8 to 15 are the lanes of `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn shuffle(&self, sources: Lanes, other: &Self) -> Self {
        let sources = load(sources);
        let limbs = build_vectors!(index => _mm512_permutex2var_epi64(self.limbs[index], sources, other.limbs[index]));
        Self { limbs, bound: self.bound.max(other.bound) }
    }

    /// The limbs of a congruent non-negative integer. Bits 52 to 63 are not cleared, because IFMA ignores them.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn to_operand(&self) -> LimbVectors {
        self.bound.assert_at_most(MAX_BOUND);
        propagate_carries(build_vectors!(index => _mm512_add_epi64(self.limbs[index], splat(OFFSET[index]))))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn mul_wide(&self, other: &Self) -> WideFp {
        let (left, right) = (self.to_operand(), other.to_operand());
        let mut columns = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
        unroll!(row => unroll!(index => accumulate(&mut columns, row + index, left[row], right[index])));
        WideFp { limbs: columns, bound: Bound::UNIT }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn square_wide(&self) -> WideFp {
        let limbs = self.to_operand();
        let mut columns = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
        unroll!(row => unroll!(index => if row < index {
            accumulate(&mut columns, row + index, limbs[row], limbs[index]);
        }));
        columns = build_vectors!(index => _mm512_add_epi64(columns[index], columns[index]));
        unroll!(index => accumulate(&mut columns, 2 * index, limbs[index], limbs[index]));
        WideFp { limbs: columns, bound: Bound::UNIT }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn mul(&self, other: &Self) -> Self {
        self.mul_wide(other).reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Self {
        self.square_wide().reduce()
    }

    /// Restores bound 1 at a sixteenth of the cost of a multiplication.
    ///
    /// The top limb of `OFFSET - value` is its quotient by 2^364, to within 2^10 + 1, and p / 2^364 exceeds 2^16. So
    /// `quotient` is `(OFFSET - value) / p` to within -1.1 and 0.1, and the result lies in `(-1.1 p, 0.1 p)`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn shrink(&self) -> Self {
        self.bound.assert_at_most(MAX_BOUND / 2);
        let zero = _mm512_setzero_si512();
        let reciprocal = splat((1 << LIMB_BITS) / (MODULUS[TOP] + 1));
        let quotient = _mm512_madd52hi_epu64(zero, _mm512_sub_epi64(splat(OFFSET[TOP]), self.limbs[TOP]), reciprocal);
        let mut limbs: LimbVectors = build_vectors!(index => _mm512_sub_epi64(self.limbs[index], splat(OFFSET[index])));
        unroll!(index => {
            limbs[index] = _mm512_madd52lo_epu64(limbs[index], quotient, splat(MODULUS[index]));
            if let Some(next) = limbs.get_mut(index + 1) {
                *next = _mm512_madd52hi_epu64(*next, quotient, splat(MODULUS[index]));
            }
        });
        carry_once(limbs)
    }

    /// The limbs of `self * factor / R` in `[0, p)`. A single product is non-negative, so it reduces to below 2p.
    #[target_feature(enable = "avx512ifma")]
    fn to_canonical(&self, factor: &Limbs) -> LimbVectors {
        let value = self.mul(&Self::splat(factor));
        let difference = propagate_carries(value.sub(&Self::splat(&MODULUS)).limbs);
        let is_below_modulus = _mm512_cmplt_epi64_mask(difference[TOP], _mm512_setzero_si512());
        let value = propagate_carries(value.limbs);
        build_vectors!(index => {
            let limb = _mm512_mask_blend_epi64(is_below_modulus, difference[index], value[index]);
            _mm512_and_si512(limb, splat(LIMB_MASK))
        })
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        let mut bits = _mm512_setzero_si512();
        for limb in self.to_canonical(&ONE) {
            bits = _mm512_or_si512(bits, limb);
        }
        _mm512_testn_epi64_mask(bits, bits)
    }

    /// Loads blst's limbs without changing the radix, which scales every element by 2^-32.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst_scaled(elements: [&blst_fp; LANE_COUNT]) -> Self {
        let words: [__m512i; 7] =
            build_vectors!(index => load(elements.map(|element| element.l.get(index).copied().unwrap_or(0))));
        let limbs = build_vectors!(index => {
            let (word, shift) = locate_limb(index);
            let low = _mm512_srlv_epi64(words[word], splat(shift));
            let high = _mm512_sllv_epi64(words[word + 1], splat(64 - shift));
            _mm512_and_si512(_mm512_or_si512(low, high), splat(LIMB_MASK))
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
            let shifted = u128::from(get_first_lane(limb)) << shift;
            element.l[word] |= shifted as u64;
            if let Some(next_word) = element.l.get_mut(word + 1) {
                *next_word |= (shifted >> 64) as u64;
            }
        }
        element
    }
}

impl WideFp {
    /// Montgomery reduction: divides by R modulo p.
    #[target_feature(enable = "avx512ifma")]
    pub fn reduce(&self) -> Fp {
        self.bound.assert_at_most(MAX_WIDE_BOUND);
        let mut columns = self.limbs;
        unroll!(row => {
            let multiplier = _mm512_madd52lo_epu64(_mm512_setzero_si512(), columns[row], splat(NEGATED_INVERSE));
            // The low half of `multiplier * MODULUS[0]` would round the column up to a multiple of 2^52.
            let carry = _mm512_srai_epi64::<LIMB_BITS>(_mm512_add_epi64(columns[row], splat(LIMB_MASK)));
            columns[row + 1] = _mm512_add_epi64(columns[row + 1], carry);
            unroll!(index => accumulate(&mut columns, row + index, multiplier, splat(MODULUS[index])));
        });
        carry_once(build_vectors!(index => columns[LIMB_COUNT + index]))
    }
}

/// Adds the 104-bit product of `left` and `right` to two adjacent columns.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn accumulate(columns: &mut [__m512i; 2 * LIMB_COUNT], index: usize, left: __m512i, right: __m512i) {
    columns[index] = _mm512_madd52lo_epu64(columns[index], left, right);
    columns[index + 1] = _mm512_madd52hi_epu64(columns[index + 1], left, right);
}

/// Adds each limb's carry to the next, in sequence, and leaves the carried bits set.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn propagate_carries(mut limbs: LimbVectors) -> LimbVectors {
    for index in 0..TOP {
        limbs[index + 1] = _mm512_add_epi64(limbs[index + 1], _mm512_srai_epi64::<LIMB_BITS>(limbs[index]));
    }
    limbs
}

/// Moves each limb's carry to the next, all at once, which restores the limb size of bound 1.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn carry_once(mut limbs: LimbVectors) -> Fp {
    for index in (0..TOP).rev() {
        limbs[index + 1] = _mm512_add_epi64(limbs[index + 1], _mm512_srai_epi64::<LIMB_BITS>(limbs[index]));
        limbs[index] = _mm512_and_si512(limbs[index], splat(LIMB_MASK));
    }
    Fp { limbs, bound: Bound::UNIT }
}

/// The 64-bit word in which a limb starts, and the bit offset there.
const fn locate_limb(index: usize) -> (usize, u64) {
    let bit = index * LIMB_BITS as usize;
    (bit / 64, (bit % 64) as u64)
}
