//! `Fp12 = Fp6[w] / (w^2 - v)`, one element in each lane: the layout for eight pairings at once.

use super::constants::FROBENIUS_FACTORS;
use super::fp2::{Fp2, Multiplier};
use super::fp6::{Fp6, WideFp6};
use super::g2::Line;
use super::lanes::LaneMask;

#[derive(Clone, Copy)]
pub struct Fp12 {
    even: Fp6,
    odd: Fp6,
}

impl_final_exponentiation!(Fp12);

impl Fp12 {
    /// From the coefficients of `w^0` to `w^5`.
    pub fn from_coefficients([g0, g1, g2, g3, g4, g5]: [Fp2; 6]) -> Self {
        Self { even: Fp6 { c0: g0, c1: g2, c2: g4 }, odd: Fp6 { c0: g1, c1: g3, c2: g5 } }
    }

    /// The coefficients of `w^0` to `w^5`.
    pub fn get_coefficients(&self) -> [&Fp2; 6] {
        [&self.even.c0, &self.odd.c0, &self.even.c1, &self.odd.c1, &self.even.c2, &self.odd.c2]
    }

    fn get_constant_term(&self) -> &Fp2 {
        &self.even.c0
    }

    fn map_coefficients(&self, transform: impl Fn(usize, &Fp2) -> Fp2) -> Self {
        Self::from_coefficients(std::array::from_fn(|power| transform(power, self.get_coefficients()[power])))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn one() -> Self {
        Self::from_coefficients([Fp2::one(), Fp2::zero(), Fp2::zero(), Fp2::zero(), Fp2::zero(), Fp2::zero()])
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_one_lanes(&self) -> LaneMask {
        let [constant, others @ ..] = self.get_coefficients();
        let one_lanes = (*constant - Fp2::one()).find_zero_lanes();
        others.iter().fold(one_lanes, |mask, coefficient| mask & coefficient.find_zero_lanes())
    }

    #[target_feature(enable = "avx512ifma")]
    fn conjugate(&self) -> Self {
        Self { even: self.even, odd: Fp6 { c0: -self.odd.c0, c1: -self.odd.c1, c2: -self.odd.c2 } }
    }

    #[target_feature(enable = "avx512ifma")]
    fn apply_frobenius(&self) -> Self {
        self.map_coefficients(|power, coefficient| coefficient.conjugate().mul(&Fp2::splat(&FROBENIUS_FACTORS[power])))
    }

    #[target_feature(enable = "avx512ifma")]
    fn scale(&self, factor: &Fp2) -> Self {
        self.map_coefficients(|_, coefficient| coefficient.mul(factor))
    }

    /// Completes a Karatsuba multiplication from the products of the even parts, the odd parts and their sums.
    #[target_feature(enable = "avx512ifma")]
    fn combine_products(even: &WideFp6, odd: &WideFp6, sum: &WideFp6) -> Self {
        Self {
            even: Fp6 {
                c0: (even.c0 + odd.c2.mul_by_xi()).reduce(),
                c1: (even.c1 + odd.c0).reduce(),
                c2: (even.c2 + odd.c1).reduce(),
            },
            odd: Fp6 {
                c0: (sum.c0 - even.c0 - odd.c0).reduce(),
                c1: (sum.c1 - even.c1 - odd.c1).reduce(),
                c2: (sum.c2 - even.c2 - odd.c2).reduce(),
            },
        }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn mul(&self, other: &Self) -> Self {
        let sum = (self.even + self.odd).mul_wide(&(other.even + other.odd));
        Self::combine_products(&self.even.mul_wide(&other.even), &self.odd.mul_wide(&other.odd), &sum)
    }

    /// `(a + b w)^2 = (a + b) (a + b v) - (1 + v) a b + 2 a b w`.
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Self {
        let cross = self.even.mul_wide(&self.odd).reduce();
        let sum = (self.even + self.odd).mul_wide(&(self.even + self.odd.mul_by_v())).reduce();
        Self { even: sum - cross - cross.mul_by_v(), odd: cross + cross }
    }

    /// Multiplies by the sum of `coefficient w^power` over `terms`, by the schoolbook method.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn mul_by_terms<const COUNT: usize>(&self, terms: [(usize, &Multiplier); COUNT]) -> Self {
        let operands = build_array!(power in 0 1 2 3 4 5 => self.get_coefficients()[power].to_operand());
        let sum_terms = |output: usize| {
            Fp2::sum_products(&terms.map(|(power, multiplier)| match output.checked_sub(power) {
                Some(input) => (&operands[input], &multiplier.plain),
                None => (&operands[output + 6 - power], &multiplier.wrapped),
            }))
        };
        Self {
            even: Fp6 { c0: sum_terms(0), c1: sum_terms(2), c2: sum_terms(4) },
            odd: Fp6 { c0: sum_terms(1), c1: sum_terms(3), c2: sum_terms(5) },
        }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_line(&self, line: &Line) -> Self {
        self.mul_by_terms([(0, &Multiplier::new(&line.c0)), (2, &Multiplier::new(&line.c2)), (3, &Multiplier::new(&line.c3))])
    }

    /// Multiplies by `1 + c2 w^2 + c3 w^3`.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_monic_line(&self, c2: &Fp2, c3: &Fp2) -> Self {
        let product = self.mul_by_terms([(2, &Multiplier::new(c2)), (3, &Multiplier::new(c3))]);
        Self { even: self.even + product.even, odd: self.odd + product.odd }
    }

    /// Granger and Scott's squaring in the cyclotomic subgroup: three squarings in `Fp4 = Fp2[w^3]`.
    #[target_feature(enable = "avx512ifma")]
    fn square_cyclotomic(&self) -> Self {
        let [g0, g1, g2, g3, g4, g5] = self.get_coefficients();
        let ((a0, a1), (b0, b1), (c0, c1)) = (square_fp4(g0, g3), square_fp4(g1, g4), square_fp4(g2, g5));
        let combine_even = |square: &Fp2, input: &Fp2| (*square * 3 - *input * 2).shrink();
        let combine_odd = |square: &Fp2, input: &Fp2| (*square * 3 + *input * 2).shrink();
        Self {
            even: Fp6 { c0: combine_even(&a0, g0), c1: combine_even(&b0, g2), c2: combine_even(&c0, g4) },
            odd: Fp6 { c0: combine_odd(&c1.mul_by_xi(), g1), c1: combine_odd(&a1, g3), c2: combine_odd(&b1, g5) },
        }
    }
}

/// `(x + y w^3)^2 = (x^2 + ξ y^2) + 2 x y w^3`.
#[target_feature(enable = "avx512ifma")]
fn square_fp4(x: &Fp2, y: &Fp2) -> (Fp2, Fp2) {
    let (xx, yy) = (x.square_wide(), y.square_wide());
    ((xx + yy.mul_by_xi()).reduce(), ((*x + *y).square_wide() - xx - yy).reduce())
}
