//! `Fp12 = Fp2[w] / (w^6 - ξ)`, one element in each lane: the layout for eight pairings at once.
//!
//! Multiplication is by the schoolbook method. A Karatsuba tower has fewer products, but passes its unreduced sums
//! through memory, which costs as much as they save.

use super::constants::FROBENIUS_FACTORS;
use super::fp2::{Fp2, Multiplier, Operand2};
use super::g2::Line;
use super::lanes::LaneMask;

/// The degree of Fp12 over Fp2.
pub const DEGREE: usize = 6;

/// The coefficients of `w^0` to `w^5`.
#[derive(Clone, Copy)]
pub struct Fp12(pub [Fp2; DEGREE]);

impl_final_exponentiation!(Fp12);

impl Fp12 {
    #[target_feature(enable = "avx512ifma")]
    pub fn one() -> Self {
        Self(build_coefficients!(power => if power == 0 { Fp2::one() } else { Fp2::zero() }))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_one_lanes(&self) -> LaneMask {
        let one_lanes = (self.0[0] - Fp2::one()).find_zero_lanes();
        self.0[1..].iter().fold(one_lanes, |mask, coefficient| mask & coefficient.find_zero_lanes())
    }

    fn get_constant_term(&self) -> &Fp2 {
        &self.0[0]
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn conjugate(&self) -> Self {
        Self(build_coefficients!(power => if power.is_multiple_of(2) { self.0[power] } else { -self.0[power] }))
    }

    #[target_feature(enable = "avx512ifma")]
    fn apply_frobenius(&self) -> Self {
        Self(build_coefficients!(power => self.0[power].conjugate().mul(&Fp2::splat(&FROBENIUS_FACTORS[power]))))
    }

    #[target_feature(enable = "avx512ifma")]
    fn scale(&self, factor: &Fp2) -> Self {
        Self(build_coefficients!(power => self.0[power].mul(factor)))
    }

    /// Multiplies by the sum of `multiplier w^power` over `terms`, plus one if `IS_MONIC`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn mul_by_terms<const IS_MONIC: bool, const COUNT: usize>(&mut self, terms: [(usize, &Multiplier); COUNT]) {
        // An array of references to temporaries, because an array of values would be built by copying.
        let operands = build_coefficients!(power => &Operand2::new(&self.0[power]));
        for (output, coefficient) in self.0.iter_mut().enumerate() {
            let pairs = terms.map(|(power, multiplier)| {
                (operands[(output + DEGREE - power) % DEGREE], multiplier.select(output < power))
            });
            coefficient.store_products::<IS_MONIC>(&pairs);
        }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn mul(&self, other: &Self) -> Self {
        let multipliers = build_coefficients!(power => &Multiplier::new(&other.0[power]));
        let mut product = *self;
        product.mul_by_terms::<false, DEGREE>(build_coefficients!(power => (power, multipliers[power])));
        product
    }

    /// Twenty-one Fp2 products, because a product of distinct coefficients occurs twice.
    #[target_feature(enable = "avx512ifma")]
    pub fn square_in_place(&mut self) {
        let [g0, g1, g2, g3, g4, g5] = build_coefficients!(power => &Operand2::new(&self.0[power]));
        // `d` is doubled, and `x` is multiplied by ξ.
        let [d0, d1, d2] = build_array!(power in 0 1 2 => &Operand2::new(&(self.0[power] * 2)));
        let [x3, x4, x5] = build_array!(power in 3 4 5 => &Operand2::new(&self.0[power].mul_by_xi()));
        let [dx4, dx5] = build_array!(power in 4 5 => &Operand2::new(&(self.0[power].mul_by_xi() * 2)));
        let terms: [&[_]; DEGREE] = [
            &[(g0, g0), (g1, dx5), (g2, dx4), (g3, x3)],
            &[(d0, g1), (g2, dx5), (g3, dx4)],
            &[(d0, g2), (g1, g1), (g3, dx5), (g4, x4)],
            &[(d0, g3), (d1, g2), (g4, dx5)],
            &[(d0, g4), (d1, g3), (g2, g2), (g5, x5)],
            &[(d0, g5), (d1, g4), (d2, g3)],
        ];
        self.0.iter_mut().zip(terms).for_each(|(coefficient, pairs)| coefficient.store_products::<false>(pairs));
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_line(&mut self, line: &Line) {
        let (c0, c2, c3) = (Multiplier::new(&line.c0), Multiplier::new(&line.c2), Multiplier::new(&line.c3));
        self.mul_by_terms::<false, 3>([(0, &c0), (2, &c2), (3, &c3)]);
    }

    /// Multiplies by one plus two terms `coefficient w^power`.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_monic_line(&mut self, [first, second]: [(usize, &Fp2); 2]) {
        self.mul_by_terms::<true, 2>([(first.0, &Multiplier::new(first.1)), (second.0, &Multiplier::new(second.1))]);
    }
}
