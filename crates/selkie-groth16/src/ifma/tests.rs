//! The field arithmetic against big integers and blst. Without AVX-512 IFMA these tests have nothing to run.

use blst::{blst_fp, blst_fp12};
use num_bigint::{BigInt, BigUint};
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};

use super::constants::{LIMB_BITS, LIMB_COUNT, LIMB_MASK, MODULUS, Z_MAGNITUDE, multiply_add};
use super::fp::Fp;
use super::fp2::Fp2;
use super::fp4::{Fp4, PackedFp4};
use super::fp12::Fp12;
use super::inversion::{invert_all, invert_nonzero};
use super::lanes::{ALL_LANES, LANE_COUNT, broadcast, build_mask};
use super::packed::PackedFp12;
use super::product::{Operand, WideFp};
use super::trace::{COFACTOR_CHAINS, CUBING, SQUARING, Z_CHAINS};

type Integers = [BigUint; LANE_COUNT];

macro_rules! define_tests {
    ($(fn $name:ident() $body:block)+) => {$(
        #[test]
        #[expect(unsafe_code)]
        fn $name() {
            #[target_feature(enable = "avx512ifma")]
            fn run_test() $body

            if is_x86_feature_detected!("avx512ifma") {
                // SAFETY: the CPU supports the target feature.
                unsafe { run_test() }
            }
        }
    )+};
}

fn get_modulus() -> BigUint {
    MODULUS.iter().rfold(BigUint::ZERO, |sum, &limb| (sum << LIMB_BITS) + limb)
}

fn get_group_order() -> BigUint {
    BigUint::from(Z_MAGNITUDE).pow(4) - BigUint::from(Z_MAGNITUDE).pow(2) + 1u8
}

fn get_easy_exponent() -> BigUint {
    (get_modulus().pow(6) - 1u8) * (get_modulus().pow(2) + 1u8)
}

/// Square-and-multiply on blst.
fn raise(base: blst_fp12, exponent: &BigUint) -> blst_fp12 {
    let apply_bit = |power, bit| if exponent.bit(bit) { power * power * base } else { power * power };
    (0..exponent.bits()).rev().fold(blst_fp12::default(), apply_bit)
}

fn to_blst(integer: &BigUint) -> blst_fp {
    let words = ((integer << 384u32) % get_modulus()).to_u64_digits();
    blst_fp { l: std::array::from_fn(|index| words.get(index).copied().unwrap_or(0)) }
}

/// Edge values, both as field elements and as limb patterns in Montgomery form, then random values.
fn generate_integers() -> Vec<Integers> {
    let (modulus, one) = (get_modulus(), BigUint::from(1u8));
    let edges = [0, 1, 51, 52, 104, 364, 380].map(|bits: u32| [(&one << bits) - 1u8, &modulus - (&one << bits)]);
    let mut integers = [edges.as_flattened(), &[&modulus >> 1, one.clone() << 52]].concat();
    let radix_inverse = (one << 416u32).modinv(&modulus).unwrap();
    integers.extend(integers.clone().iter().map(|limbs| limbs * &radix_inverse % &modulus));
    let mut rng = ChaCha20Rng::seed_from_u64(3);
    integers.extend((0..64).map(|_| BigUint::from_bytes_le(&rng.random::<[u8; 64]>()) % &modulus));
    integers.as_chunks().0.to_vec()
}

#[target_feature(enable = "avx512ifma")]
fn load_integers(integers: &Integers) -> Fp {
    Fp::from_blst(integers.each_ref().map(to_blst).each_ref())
}

#[target_feature(enable = "avx512ifma")]
fn assert_lanes(actual: &Fp, get_expected: impl Fn(usize) -> BigUint) {
    for lane in 0..LANE_COUNT {
        assert_eq!(actual.permute(broadcast(lane)).first_lane_to_blst(), to_blst(&get_expected(lane)), "lane {lane}");
    }
}

/// Element 0 is one, whose compressed form cannot be decompressed; the others are random.
fn generate_fp12_elements() -> [blst_fp12; LANE_COUNT + 1] {
    let mut rng = ChaCha20Rng::seed_from_u64(4);
    let mut elements = [blst_fp12::default(); LANE_COUNT + 1];
    for fp2 in elements[1..].iter_mut().flat_map(|element| &mut element.fp6).flat_map(|fp6| &mut fp6.fp2) {
        fp2.fp = [(); 2].map(|()| to_blst(&BigUint::from_bytes_le(&rng.random::<[u8; 64]>())));
    }
    elements
}

#[target_feature(enable = "avx512ifma")]
fn load_fp12(elements: &[blst_fp12; LANE_COUNT]) -> Fp12 {
    let get_coefficients = |power: usize| elements.each_ref().map(|element| &element.fp6[power % 2].fp2[power / 2]);
    Fp12(build_coefficients!(power => Fp2::from_blst(get_coefficients(power))))
}

#[target_feature(enable = "avx512ifma")]
fn assert_fp12_equal(actual: &Fp12, expected: &[blst_fp12; LANE_COUNT]) {
    let differences = actual.0.into_iter().zip(load_fp12(expected).0).map(|(actual, expected)| actual - expected);
    assert_eq!(differences.map(|difference| difference.find_zero_lanes()).collect::<Vec<_>>(), [ALL_LANES; 6]);
}

define_tests! {
    fn products_match_big_integers() {
        let (integers, modulus) = (generate_integers(), get_modulus());
        for a in &integers {
            assert_lanes(&load_integers(a).square_wide().reduce(), |lane| &a[lane] * &a[lane]);
            assert_eq!(load_integers(a).find_zero_lanes(), build_mask(|lane| a[lane] == BigUint::ZERO));
            for (b, shift) in integers.iter().flat_map(|b| (0..LANE_COUNT).map(move |shift| (b, shift))) {
                let (x, y) = (load_integers(a), load_integers(b).permute(broadcast(shift)));
                assert_lanes(&x.mul(&y), |lane| &a[lane] * &b[shift]);
                assert_lanes(&(x - y), |lane| &a[lane] + &modulus - &b[shift]);
            }
        }
    }

    fn values_at_the_bound_limits_stay_correct() {
        let modulus = get_modulus();
        for a in &generate_integers() {
            let large = load_integers(a) * 128 * 2;
            assert_lanes(&large.shrink(), |lane| &a[lane] * 256u32);
            assert_lanes(&(-large).shrink(), |lane| (&modulus - &a[lane]) * 256u32);
            let product = (large * 2).mul_wide(&-(large * 2)) * 126;
            assert_lanes(&product.reduce(), |lane| &a[lane] * (&modulus - &a[lane]) * (512u32 * 512 * 126));
            let negated = Fp::zero().square_wide() - (large * 2).mul_wide(&-(large * 2)) * 125;
            assert_lanes(&negated.reduce(), |lane| &a[lane] * &a[lane] * (512u32 * 512 * 125));
        }
    }

    fn sums_of_products_match_big_integers() {
        let (integers, modulus) = (generate_integers(), get_modulus());
        for (a, b) in integers.iter().flat_map(|a| integers.iter().map(move |b| (a, b))) {
            let operands = [load_integers(a), -(load_integers(b) * 128 * 4)].map(|value| Operand::new(&value));
            let sum = WideFp::from_products::<0>(126, |term, half| (operands[0].0[half], operands[term % 2].0[half]));
            assert_lanes(&sum.reduce(), |lane| &a[lane] * (&a[lane] + (&modulus - &b[lane]) * 512u32) * 63u32);
        }
    }

    fn operands_whose_halves_would_overflow_stay_correct() {
        let offset = multiply_add(MODULUS, 1024, 0);
        for distance in [1, 2, 1 << 27, (1 << 30) - 1, 1 << 30, (1 << 30) + 1, 1 << 31, LIMB_MASK, LIMB_MASK + 1] {
            // With the offset, limb 3 is `distance` below 2^52, and the lower limbs carry into it.
            let mut limbs = [LIMB_MASK; LIMB_COUNT];
            (limbs[3], limbs[7]) = ((offset[3] + distance).wrapping_neg() & LIMB_MASK, MODULUS[7]);
            let value = Fp::one().blend(0b0110_1001, &Fp::splat(&limbs));
            let operand = Operand::new(&value);
            let square = WideFp::from_products::<0>(1, |_, half| (operand.0[half], operand.0[half])).reduce();
            assert_eq!((square - value.mul(&value)).find_zero_lanes(), ALL_LANES, "distance {distance}");
        }
    }

    fn inversion_isolates_zero_lanes() {
        let (integers, modulus) = (generate_integers(), get_modulus());
        let mut values: Vec<_> = integers.iter().map(|integers| load_integers(integers)).collect();
        assert_eq!(invert_nonzero(&mut values), None);
        invert_all(&mut values);
        for (value, a) in values.iter().zip(&integers) {
            assert_lanes(value, |lane| a[lane].modinv(&modulus).unwrap_or_default());
        }
    }

    fn fp12_arithmetic_matches_blst() {
        let elements = generate_fp12_elements();
        let (first, last) = (elements.first_chunk().unwrap(), elements.last_chunk().unwrap());
        let products = std::array::from_fn(|lane| first[lane] * last[lane]);
        assert_fp12_equal(&load_fp12(first).mul(&load_fp12(last)), &products);
        for elements in [first, last] {
            let mut squares = load_fp12(elements);
            squares.square_in_place();
            assert_fp12_equal(&squares, &elements.map(|element| element * element));
            let cyclotomic = load_fp12(elements).map_to_cyclotomic_subgroup();
            assert_fp12_equal(&cyclotomic, &elements.map(|element| raise(element, &get_easy_exponent())));
            let exponent = get_easy_exponent() * Z_MAGNITUDE;
            assert_fp12_equal(&cyclotomic.raise_to_z_magnitude(), &elements.map(|element| raise(element, &exponent)));
        }
    }

    fn packed_arithmetic_matches_blst() {
        let elements = generate_fp12_elements();
        let lanes = load_fp12(elements.first_chunk().unwrap());
        for (lane, element) in (0..LANE_COUNT).zip(elements) {
            let mut packed = PackedFp12::from_lane(&lanes, lane);
            let power = packed.map_to_cyclotomic_subgroup().raise_to_z_magnitude();
            assert_fp12_equal(&power.broadcast(), &[raise(element, &(get_easy_exponent() * Z_MAGNITUDE)); LANE_COUNT]);
            packed.square_in_place();
            assert_fp12_equal(&packed.broadcast(), &[element * element; LANE_COUNT]);
        }
    }

    fn traces_of_powers_match_blst() {
        let elements = generate_fp12_elements().map(|element| raise(element, &get_easy_exponent()));
        let elements: &[_; LANE_COUNT] = elements.first_chunk().unwrap();
        for chain in [SQUARING, CUBING].into_iter().chain(COFACTOR_CHAINS).chain(Z_CHAINS) {
            let bases = load_fp12(elements);
            let powers = load_fp12(&elements.map(|element| raise(element, &chain.0.into())));
            let difference = Fp4::from_trace(&bases).raise([chain]) - Fp4::from_trace(&powers);
            assert_eq!(difference.find_zero_lanes(), ALL_LANES, "{chain:?}");
            let [base, power] = [bases, powers].map(|lanes| PackedFp4::from_trace(&PackedFp12::from_lane(&lanes, 1)));
            assert_eq!((base.raise([chain]) - power).find_zero_lanes(), ALL_LANES, "{chain:?}");
        }
    }

    fn unit_products_are_found_among_all_conjugates() {
        let [_, x, y, other, ..] = generate_fp12_elements().map(|element| raise(element, &get_easy_exponent()));
        let conjugate = |element, power| raise(element, &get_modulus().pow(power));
        let (x4, y8, inverse_y) = (conjugate(x, 4), conjugate(y, 8), conjugate(y, 6));
        let products = [x * y, x4 * y, x * y8, x4 * y8, x * inverse_y, x, x * y * other, blst_fp12::default()];
        let [x, y] = [x, y].map(|element| Fp4::from_trace(&load_fp12(&[element; LANE_COUNT])));
        assert_eq!(Fp4::from_trace(&load_fp12(&products).conjugate()).find_unit_product_lanes(&x, &y), 0b1111);
    }

    fn only_powers_by_the_group_order_are_trivial() {
        let [one, random, ..] = generate_fp12_elements();
        let residue = raise(random, &get_group_order());
        assert!(residue.final_exp() == one && random.final_exp() != one);
        let zero = blst_fp12 { fp6: Default::default() };
        // One and zero cannot be decompressed, which selects another formula for all lanes.
        for (last, is_trivial) in [(one, true), (zero, false), (random, false)] {
            let (product, square) = (residue * random, residue * residue);
            let elements = load_fp12(&[residue, random, product, square, random, residue, random, last]);
            let expected_lanes = 0b10_1001 | u8::from(is_trivial) << 7;
            assert_eq!(elements.find_trivial_lanes(), expected_lanes);
            assert_eq!(build_mask(|lane| PackedFp12::from_lane(&elements, lane).is_trivial()), expected_lanes);
        }
    }

    fn subfield_and_small_order_factors_do_not_change_a_verdict() {
        let [one, random, ..] = generate_fp12_elements();
        let unit_count = get_modulus().pow(12) - 1u8;
        let project = |order: BigUint| raise(random, &(&unit_count / order));
        let [fp2, fp4, fp6] = [2, 4, 6].map(|degree| project(get_modulus().pow(degree) - 1u8));
        // 4,513 is the smallest prime factor of the order of the cyclotomic subgroup.
        let [minus_one, cube_root, small] = [2u32, 3, 4513].map(|order| project(order.into()));
        let factors = [one, minus_one, cube_root, fp2, fp4, fp6, fp4 * fp6, small];
        assert!(small != one && factors.iter().all(|factor| factor.final_exp() == one));
        for (element, expected_lanes) in [(one, ALL_LANES), (project(get_group_order()), 0)] {
            let elements = load_fp12(&factors.map(|factor| factor * element));
            assert_eq!(elements.find_trivial_lanes(), expected_lanes);
            assert_eq!(build_mask(|lane| PackedFp12::from_lane(&elements, lane).is_trivial()), expected_lanes);
        }
    }

    fn unit_products_are_found_among_repeated_roots() {
        let [one, g, ..] = generate_fp12_elements().map(|element| raise(element, &get_easy_exponent()));
        let inverse = raise(g, &get_modulus().pow(6));
        // `g g^(p^4)` is a conjugate of the inverse of `g`.
        let cases = [
            ([one, one, one], true),
            ([inverse, g, one], true),
            ([one, g, inverse], true),
            ([g, g, g], true),
            ([g, one, one], false),
            ([g, g, one], false),
            ([one, g, g], false),
            ([inverse, g, g], false),
        ];
        let elements = [0, 1, 2].map(|index| load_fp12(&cases.map(|(triple, _)| triple[index])));
        let [first, x, y] = elements.each_ref().map(|lanes| Fp4::from_trace(lanes));
        assert_eq!(first.find_unit_product_lanes(&x, &y), build_mask(|lane| cases[lane].1));
    }
}

/// The exponent of `m` in each product that the final exponentiation accepts as one.
#[test]
fn products_of_conjugates_imply_a_trivial_value() {
    let (p, z, order) = (BigInt::from(get_modulus()), -BigInt::from(Z_MAGNITUDE), BigInt::from(get_group_order()));
    let y = (&z - 1u8).pow(2) / 3u8 * (&z + &p);
    let compute_exponent = |left: u32, right: u32| &y * (z.pow(2) * p.pow(left) + p.pow(right)) + 1u8;
    assert_eq!(compute_exponent(0, 4) * &order % (p.pow(4) - p.pow(2) + 1u8), BigInt::ZERO);
    for (left, right) in [0, 4, 8].into_iter().flat_map(|left| [0, 4, 8].map(|right| (left, right))) {
        assert_ne!(compute_exponent(left, right) % &order, BigInt::ZERO, "p^{left} and p^{right}");
    }
}
