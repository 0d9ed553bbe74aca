//! Arithmetic modulo p = 2^255 - 19, on one element or on one in each lane of a vector. It is not constant time.

use std::array::from_fn;
use std::ops::{Add, Mul, Sub};

pub const LIMB_BITS: u32 = 51;
pub const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// One limb of `LANE_COUNT` elements.
pub trait Limb: Copy + Add<Output = Self> + Sub<Output = Self> {
    const LANE_COUNT: usize;
    /// Whether [`Limb::multiply`] needs limbs below 2^52. Otherwise it takes them up to 2^54, so sums need no carries.
    const HAS_NARROW_MULTIPLIER: bool;

    fn from_lanes(get_lane: impl Fn(usize) -> u64) -> Self;
    fn get_lane(self, lane: usize) -> u64;
    /// Returns the low [`LIMB_BITS`] bits, and the rest.
    fn split_carry(self) -> (Self, Self);
    fn multiply_by_19(self) -> Self;
    /// Returns the limbs of a product modulo p, before their carries.
    fn multiply(left: &[Self; 5], right: &[Self; 5]) -> [Self; 5];
}

impl Limb for u64 {
    const LANE_COUNT: usize = 1;
    const HAS_NARROW_MULTIPLIER: bool = false;

    #[inline(always)]
    fn from_lanes(get_lane: impl Fn(usize) -> u64) -> Self {
        get_lane(0)
    }

    #[inline(always)]
    fn get_lane(self, _: usize) -> u64 {
        self
    }

    #[inline(always)]
    fn split_carry(self) -> (Self, Self) {
        (self & LIMB_MASK, self >> LIMB_BITS)
    }

    #[inline(always)]
    fn multiply_by_19(self) -> Self {
        self * 19
    }

    /// Each column is below 77 * 2^108, and the last below 5 * 2^108, so 19 times its carry is below 2^63.6.
    #[inline(always)]
    fn multiply(left: &[Self; 5], right: &[Self; 5]) -> [Self; 5] {
        let mut columns = [0u128; 5];
        for i in 0..5 {
            for j in 0..5 {
                let factor = if i + j < 5 { right[j] } else { right[j] * 19 };
                columns[(i + j) % 5] += u128::from(left[i]) * u128::from(factor);
            }
        }
        let mut limbs = [0; 5];
        for i in 0..5 {
            let carry = (columns[(i + 4) % 5] >> LIMB_BITS) as u64;
            limbs[i] = (columns[i] as u64 & LIMB_MASK) + if i == 0 { carry * 19 } else { carry };
        }
        limbs
    }
}

/// Five limbs, least significant first. Those of a product or a difference are below 2^51 + 2^18.
#[derive(Clone, Copy)]
pub struct Element<L = u64>(pub [L; 5]);

impl<L: Limb> Element<L> {
    #[inline(always)]
    pub fn from_lanes<'a>(get_lane: impl Fn(usize) -> &'a Element) -> Self {
        let mut limbs = [L::from_lanes(|_| 0); 5];
        for (index, limb) in limbs.iter_mut().enumerate() {
            *limb = L::from_lanes(|lane| get_lane(lane).0[index]);
        }
        Self(limbs)
    }

    pub fn get_lane(&self, lane: usize) -> Element {
        Element(self.0.map(|limb| limb.get_lane(lane)))
    }

    #[inline(always)]
    pub fn propagate_carries(self) -> Self {
        let mut limbs = self.0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            let (_, carry) = self.0[(index + 4) % 5].split_carry();
            *limb = limb.split_carry().0 + if index == 0 { carry.multiply_by_19() } else { carry };
        }
        Self(limbs)
    }
}

impl<L: Limb> Add for Element<L> {
    type Output = Self;

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        for index in 0..5 {
            self.0[index] = self.0[index] + other.0[index];
        }
        if L::HAS_NARROW_MULTIPLIER { self.propagate_carries() } else { self }
    }
}

impl<L: Limb> Sub for Element<L> {
    type Output = Self;

    #[inline(always)]
    fn sub(mut self, other: Self) -> Self {
        // Each limb of 16 p exceeds that of `other`.
        for index in 0..5 {
            let offset = 16 * if index == 0 { LIMB_MASK - 18 } else { LIMB_MASK };
            self.0[index] = self.0[index] + L::from_lanes(|_| offset) - other.0[index];
        }
        self.propagate_carries()
    }
}

impl<L: Limb> Mul for Element<L> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self(L::multiply(&self.0, &other.0)).propagate_carries()
    }
}

impl Element {
    pub const ZERO: Self = Self([0; 5]);
    pub const ONE: Self = Self([1, 0, 0, 0, 0]);

    /// Ignores bit 255.
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self(from_fn(|index| {
            let first_bit = index * LIMB_BITS as usize;
            let first_byte = (first_bit / 8).min(24);
            let word = u64::from_le_bytes(from_fn(|offset| bytes[first_byte + offset]));
            (word >> (first_bit - 8 * first_byte)) & LIMB_MASK
        }))
    }

    /// The canonical encoding.
    pub fn to_bytes(self) -> [u8; 32] {
        // The value is below 2 p, and at least p if adding 19 carries into bit 255.
        let Self(mut limbs) = self.propagate_carries();
        let mut carry = 19 * limbs.iter().fold(19, |carry, limb| (limb + carry) >> LIMB_BITS);
        for limb in &mut limbs {
            (*limb, carry) = (*limb + carry).split_carry();
        }
        let words: [u64; 4] = from_fn(|index| limbs[index] >> (13 * index) | limbs[index + 1] << (51 - 13 * index));
        from_fn(|index| words[index / 8].to_le_bytes()[index % 8])
    }

    /// Returns `self^(2^count) * factor`.
    #[inline(never)]
    fn square_and_multiply(self, count: u32, factor: Self) -> Self {
        (0..count).fold(self, |power, _| power * power) * factor
    }

    /// Returns `self^((p - 5) / 8)`, whose exponent is 250 ones, a zero and a one.
    pub fn raise_for_root(self) -> Self {
        // `power` has the exponent 2^one_count - 1.
        let (mut power, mut one_count) = (self, 1);
        for bit in (0..7).rev() {
            (power, one_count) = (power.square_and_multiply(one_count, power), 2 * one_count);
            if (250 >> bit) & 1 == 1 {
                (power, one_count) = (power.square_and_multiply(1, self), one_count + 1);
            }
        }
        power.square_and_multiply(2, self)
    }

    /// Returns `self^(p - 2)`.
    pub fn invert(self) -> Self {
        self.raise_for_root().square_and_multiply(3, self.square_and_multiply(1, self))
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// Checks `(a + b) (a - b) = a^2 - b^2` and `a b / b = a` on limbs at their bounds.
    pub fn check_identities<L: Limb>() {
        let bounds = [0, 1, LIMB_MASK - 19, LIMB_MASK, LIMB_MASK + (1 << 18)];
        let get_element = |number: usize| Element(from_fn(|index| bounds[number / 5usize.pow(index as u32) % 5]));
        for number in 1..3125 {
            let operands = [get_element(3125 - number), get_element(number * 7 % 3125)];
            let [a, b] = [0, 1].map(|index| Element::<L>::from_lanes(|_| &operands[index]));
            let lane = number % L::LANE_COUNT;
            assert_eq!(((a + b) * (a - b)).get_lane(lane).to_bytes(), (a * a - b * b).get_lane(lane).to_bytes());
            assert_eq!(((a * b).get_lane(lane) * operands[1].invert()).to_bytes(), operands[0].to_bytes());
        }
    }

    #[test]
    fn identities_hold_at_the_bounds_of_the_limbs() {
        check_identities::<u64>();
    }

    #[test]
    fn encoding_is_reduced_from_the_modulus_on() {
        for low_byte in 0..=u8::MAX {
            let mut bytes = [0xff; 32];
            (bytes[0], bytes[31]) = (low_byte, 0x7f);
            let expected =
                low_byte.checked_sub(0xed).map_or(bytes, |rest| from_fn(|index| rest * u8::from(index == 0)));
            assert_eq!(Element::from_bytes(&bytes).to_bytes(), expected);
        }
    }
}
