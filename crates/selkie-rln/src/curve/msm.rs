//! Multi-scalar multiplication: Pippenger's bucket method with signed digits, the GLV endomorphism and affine sums.

use ark_ff::{BigInt, BigInteger, PrimeField, Zero};
use group::CurveAffine;
use zeroize::Zeroizing;

use super::CurveGroup;
use super::affine::{GroupAdder, Point};
use super::coordinate::Coordinate;
use crate::field::Fr;

/// The cube root of unity `z^2 - 1` in the scalar field, whose modulus is `LAMBDA^2 + LAMBDA + 1`.
pub const LAMBDA: u128 = 0xac45_a401_0001_a402_0000_0000_ffff_ffff;
/// `2^383 / LAMBDA`, rounded down.
const LAMBDA_RECIPROCAL: BigInt<4> = BigInt!("0xbe35f678f00fd56eb1fb72917b67f7181c4fa4d39345fbd1ed2f27c6c4b6396e");
/// Bit length of half a scalar, plus one for the carry of signed digits.
const DIGIT_BIT_COUNT: u32 = u128::BITS + 1;
const MAX_WINDOW_BIT_COUNT: u32 = 15;

/// Returns the sum of `scalar * point` over `terms`. Multiplying `x` by `beta` must multiply a point by [`LAMBDA`].
pub fn multiply_sum<G: CurveGroup, F: Coordinate>(
    terms: impl Iterator<Item = (Point<F>, Fr)>,
    beta: F,
    to_affine: impl Fn(Point<F>) -> G::Affine,
) -> G {
    let capacity = 2 * terms.size_hint().1.unwrap_or_default();
    let (mut points, mut scalars) = (Vec::with_capacity(capacity), Zeroizing::new(Vec::with_capacity(capacity)));
    for (point, scalar) in terms.filter(|(_, scalar)| !scalar.is_zero()) {
        points.extend([point, Point { x: point.x.multiply(&beta), ..point }]);
        scalars.extend(split_scalar(scalar));
    }
    let window_bit_count = choose_window(points.len());
    let mut adder = GroupAdder::default();
    let mut digits = Zeroizing::new(vec![0; points.len()]);
    let mut window_sums = Vec::new();
    for _ in 0..DIGIT_BIT_COUNT.div_ceil(window_bit_count) {
        digits
            .iter_mut()
            .zip(scalars.iter_mut())
            .for_each(|(digit, scalar)| *digit = take_digit(scalar, window_bit_count));
        let members = digits.iter().zip(&points).filter(|(digit, _)| **digit != 0);
        let buckets = adder.sum_groups(
            1 << (window_bit_count - 1),
            members.map(|(digit, point)| (digit.unsigned_abs() as usize - 1, (*digit < 0, point))),
            |(is_negative, point)| Point { x: point.x, y: point.y.negate_if(is_negative) },
        );
        window_sums.push(sum_weighted_buckets::<G, F>(&buckets, &mut adder, &to_affine));
    }
    window_sums.into_iter().rfold(G::identity(), |sum, window_sum| shift_left(sum, window_bit_count) + window_sum)
}

/// Returns `[low, high]` with `scalar = low + high * LAMBDA`. Both are at most `LAMBDA + 1`.
fn split_scalar(scalar: Fr) -> [u128; 2] {
    let truncate = |integer: BigInt<4>| u128::from(integer.0[1]) << 64 | u128::from(integer.0[0]);
    let integer = scalar.into_bigint();
    // Barrett division. Its error is below 2^-128, so `high` is too low, by one, only for a multiple of LAMBDA.
    let high = truncate(integer.mul_high(&LAMBDA_RECIPROCAL) >> 127);
    [truncate(integer).wrapping_sub(high.wrapping_mul(LAMBDA)), high]
}

/// Minimizes the number of additions: one for each point and each bucket in every window.
fn choose_window(point_count: usize) -> u32 {
    let count_additions = |&bits: &u32| DIGIT_BIT_COUNT.div_ceil(bits) as usize * (point_count + (1 << (bits - 1)));
    (2..=MAX_WINDOW_BIT_COUNT).min_by_key(count_additions).expect("the range is not empty")
}

/// Removes the lowest digit of `scalar`, which is in `1 - 2^(bit_count - 1)..=2^(bit_count - 1)`.
fn take_digit(scalar: &mut u128, bit_count: u32) -> i32 {
    let digit = *scalar as i32 & ((1 << bit_count) - 1);
    let carry = digit > 1 << (bit_count - 1);
    *scalar = (*scalar >> bit_count) + u128::from(carry);
    digit - (i32::from(carry) << bit_count)
}

/// Returns the sum of `(index + 1) * buckets[index]`.
///
/// The usual running sum is sequential, so it cannot share inversions. Laid out as a square, the buckets' row and column
/// sums are independent, and only those few need a running sum.
fn sum_weighted_buckets<G: CurveGroup, F: Coordinate>(
    buckets: &[Option<Point<F>>],
    adder: &mut GroupAdder<F>,
    to_affine: impl Fn(Point<F>) -> G::Affine,
) -> G {
    let column_bit_count = buckets.len().ilog2() / 2;
    let (column_count, row_count) = (1 << column_bit_count, buckets.len() >> column_bit_count);
    let members = buckets.iter().enumerate().filter_map(|(index, bucket)| Some((index, bucket.as_ref()?)));
    let members = members
        .flat_map(|(index, point)| [(index % column_count, point), (column_count + index / column_count, point)]);
    let sums = adder.sum_groups(column_count + row_count, members, |point| *point);

    let compute_running_sum = |points: &[Option<Point<F>>]| {
        let (mut suffix_sum, mut total) = (G::identity(), G::identity());
        for point in points.iter().rev() {
            suffix_sum += point.map_or_else(G::Affine::identity, &to_affine);
            total += suffix_sum;
        }
        total
    };
    // Column `c` has weight `c + 1`, and row `r` has weight `r * column_count`.
    compute_running_sum(&sums[..column_count])
        + shift_left(compute_running_sum(&sums[column_count + 1..]), column_bit_count)
}

fn shift_left<G: CurveGroup>(point: G, bit_count: u32) -> G {
    (0..bit_count).fold(point, |point, _| point.double())
}
