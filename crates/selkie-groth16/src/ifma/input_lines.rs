//! Powers of the pairing of an input base with gamma, which replace that input's work in G1 and gamma's Miller loop.
//!
//! A table is a comb: bit `COLUMN_COUNT tooth + column` of an input selects the sign of `2^(COLUMN_COUNT tooth)` in the
//! entry for `column`, and the Miller loop's remaining squarings supply the factor `2^column`. With a base of half the
//! input base, the entries thus represent the input minus [`compute_offset`].
//!
//! The final exponentiation removes factors in Fp4 and Fp6, and up to those an element of Fp12 is a [`MonicLine`].
//! Multiplying by an entry therefore costs a third of a dense multiplication.

use blstrs::Scalar;
use ff::{Field, PrimeField};

use super::fp::{CompactFp, Fp};
use super::fp2::Fp2;
use super::fp12::{Fp12, MonicLine};
use super::lanes::{LANE_COUNT, build_mask};
use super::packed::PackedFp12;
use super::vector::prefetch;

/// A table takes `2^(TOOTH_COUNT + 7)` bytes.
const TOOTH_COUNT: usize = 15;
pub const COLUMN_COUNT: usize = (Scalar::NUM_BITS as usize).div_ceil(TOOTH_COUNT);
/// The entries in which the last tooth is positive. The others are their inverses, and so their conjugates.
const ENTRY_COUNT: usize = 1 << (TOOTH_COUNT - 1);
/// The first teeth select a lane while a table is built.
const LANE_TEETH: usize = LANE_COUNT.ilog2() as usize;

/// The coordinates of `c3` and `c5`.
type Entry = [CompactFp; 4];

pub struct InputLines(Vec<Entry>);

/// For each column, a bit for each tooth of an input.
pub type Columns = [u32; COLUMN_COUNT];

#[target_feature(enable = "avx512ifma")]
pub fn split_columns(input: &Scalar) -> Columns {
    let mut bytes = [0; 40];
    bytes[..32].copy_from_slice(&input.to_bytes_le());
    let mut columns = [0; COLUMN_COUNT];
    for (tooth, start) in (0..TOOTH_COUNT).map(|tooth| (tooth, COLUMN_COUNT * tooth)) {
        let bits = u32::from_le_bytes(std::array::from_fn(|index| bytes[start / 8 + index])) >> (start % 8);
        columns.iter_mut().enumerate().for_each(|(index, column)| *column |= (bits >> index & 1) << tooth);
    }
    columns
}

/// Half of the integer whose bits in all columns are set.
pub fn compute_offset() -> Scalar {
    (Scalar::from(2).pow([(TOOTH_COUNT * COLUMN_COUNT) as u64]) - Scalar::ONE) * Scalar::TWO_INV
}

impl InputLines {
    /// `run_loop` returns the Miller loop of gamma and a multiple of the input base.
    #[target_feature(enable = "avx512ifma")]
    pub fn new(run_loop: impl Fn(Scalar) -> PackedFp12) -> Self {
        let mut products = Fp12::one();
        let mut sign_changes = Vec::with_capacity(TOOTH_COUNT);
        for tooth in 0..TOOTH_COUNT {
            let power = run_loop(Scalar::from(2).pow([(COLUMN_COUNT * tooth) as u64]) * Scalar::TWO_INV).broadcast();
            let positive_lanes = build_mask(|lane| (ENTRY_COUNT + lane) >> tooth & 1 == 1);
            let inverse = power.conjugate();
            products.mul_in_place(&Fp12(
                build_coefficients!(index => inverse.0[index].blend(positive_lanes, &power.0[index])),
            ));
            sign_changes.push([inverse.mul(&inverse), power.mul(&power)]);
        }
        let mut entries = vec![[CompactFp::zero(); 4]; ENTRY_COUNT];
        // In the order of a Gray code, one tooth changes its sign at a time.
        for count in 0..ENTRY_COUNT / LANE_COUNT {
            let first = (count ^ count >> 1) * LANE_COUNT;
            if count > 0 {
                let tooth = LANE_TEETH + count.trailing_zeros() as usize;
                products.mul_in_place(&sign_changes[tooth][first >> tooth & 1]);
            }
            let MonicLine { c3, c5 } = convert_to_line(&products);
            let coordinates = [c3.c0, c3.c1, c5.c0, c5.c1].map(|coordinate| coordinate.to_compact());
            for (lane, entry) in entries[first..][..LANE_COUNT].iter_mut().enumerate() {
                *entry = coordinates.each_ref().map(|lanes| lanes[lane]);
            }
        }
        Self(entries)
    }

    fn get_entry(&self, column: u32) -> &Entry {
        let index = column as usize;
        &self.0[if index < ENTRY_COUNT { !index } else { index } % ENTRY_COUNT]
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn prefetch_lines(&self, columns: [u32; LANE_COUNT]) {
        columns.into_iter().for_each(|column| prefetch(self.get_entry(column)));
    }

    /// The line for each lane's column.
    #[target_feature(enable = "avx512ifma")]
    pub fn load_lines(&self, columns: [u32; LANE_COUNT]) -> MonicLine {
        let entries = columns.map(|column| self.get_entry(column));
        let inverted_lanes = build_mask(|lane| (columns[lane] as usize) < ENTRY_COUNT);
        let [c30, c31, c50, c51] = build_half!(index => {
            let coordinate = Fp::from_compact(build_limbs!(lane => &entries[lane][index]));
            coordinate.blend(inverted_lanes, &-coordinate)
        });
        MonicLine { c3: Fp2 { c0: c30, c1: c31 }, c5: Fp2 { c0: c50, c1: c51 } }
    }
}

/// The line that equals `element` up to factors in Fp4 and Fp6. An element of Fp2, such as the Miller loop of the
/// identity, gives zero coefficients. Any other denominator is zero with a probability of about `p^-2`.
#[target_feature(enable = "avx512ifma")]
fn convert_to_line(element: &Fp12) -> MonicLine {
    // The cross product of two rows of the matrix of multiplication by Fp6 clears the coefficients of `w` and `w^4`.
    let [g0, g1, g2, g3, g4, g5] = &element.0;
    let (left, right) = ([g4, g2, g0], [g1, &g5.mul_by_xi(), &g3.mul_by_xi()]);
    let mut factor = Fp12([Fp2::zero(); 6]);
    for (index, [next, last]) in [[1, 2], [2, 0], [0, 1]].into_iter().enumerate() {
        factor.0[2 * index] = left[next].mul(right[last]) - left[last].mul(right[next]);
    }
    let mut sparse = *element;
    sparse.mul_by_fp6(&factor);
    // A factor of `(h2 - h5 w^3) w^3` then clears the coefficient of `w^2`.
    let [h0, _, h2, h3, _, h5] = &sparse.0;
    let inverse = (h3.mul(h2) - h0.mul(h5)).mul_by_xi().invert();
    let (c3, c5) = (h0.mul(h2) - h3.mul(h5).mul_by_xi(), h2.square() - h5.square().mul_by_xi());
    MonicLine { c3: c3.mul(&inverse), c5: c5.mul(&inverse) }
}
