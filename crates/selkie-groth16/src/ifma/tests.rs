//! The field arithmetic against big integers and blst. Without AVX-512 IFMA these tests have nothing to run.

use blst::{blst_fp, blst_fp12};
use num_bigint::BigUint;
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};

use super::constants::{LIMB_BITS, MODULUS};
use super::fp::{Fp, WideFp};
use super::fp2::Fp2;
use super::fp12::Fp12;
use super::inversion::{invert_all, invert_nonzero};
use super::lanes::{ALL_LANES, LANE_COUNT, broadcast, build_mask};
use super::packed::PackedFp12;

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
            assert_lanes(&(WideFp::zero() - product).reduce(), |lane| &a[lane] * &a[lane] * (512u32 * 512 * 126));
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
        assert_fp12_equal(&load_fp12(first).mul(&load_fp12(last)), &std::array::from_fn(|lane| first[lane] * last[lane]));
        for elements in [first, last] {
            let mut squares = load_fp12(elements);
            squares.square_in_place();
            assert_fp12_equal(&squares, &elements.map(|element| element * element));
            let powers = load_fp12(elements).apply_final_exponentiation();
            assert_fp12_equal(&powers, &elements.map(|element| element.final_exp()));
        }
    }

    fn packed_arithmetic_matches_blst() {
        let elements = generate_fp12_elements();
        let lanes = load_fp12(elements.first_chunk().unwrap());
        for (lane, element) in (0..LANE_COUNT).zip(elements) {
            let packed = PackedFp12::from_lane(&lanes, lane);
            assert_fp12_equal(&packed.square().broadcast(), &[element * element; LANE_COUNT]);
            assert_fp12_equal(&packed.apply_final_exponentiation().broadcast(), &[element.final_exp(); LANE_COUNT]);
            assert_eq!(packed.is_one(), lane == 0);
        }
    }
}
