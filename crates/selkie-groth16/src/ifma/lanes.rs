//! Lane masks, and conversions between vectors and arrays.

use std::arch::x86_64::*;

pub const LANE_COUNT: usize = 8;

/// One 64-bit value for each lane.
pub type Lanes = [u64; LANE_COUNT];

/// Bit `i` selects lane `i`.
pub type LaneMask = u8;

pub const ALL_LANES: LaneMask = LaneMask::MAX;

/// Permutations that exchange lanes at distances 1, 2 and 4. Combining a vector with each in turn leaves the
/// combination of all lanes in every lane.
pub const BUTTERFLY: [Lanes; 3] = [[1, 0, 3, 2, 5, 4, 7, 6], [2, 3, 0, 1, 6, 7, 4, 5], [4, 5, 6, 7, 0, 1, 2, 3]];

/// The permutation that copies `lane` to every lane.
pub const fn broadcast(lane: usize) -> Lanes {
    [lane as u64; LANE_COUNT]
}

pub fn build_mask(is_selected: impl Fn(usize) -> bool) -> LaneMask {
    (0..LANE_COUNT).map(|lane| LaneMask::from(is_selected(lane)) << lane).sum()
}

pub fn contains_lane(mask: LaneMask, lane: usize) -> bool {
    mask >> lane & 1 == 1
}

/// Assigns `items`, at most eight, to the first lanes, and repeats the last item in the others.
pub fn fill_lanes<'a, T, U>(items: &'a [T], project: impl Fn(&'a T) -> U) -> [U; LANE_COUNT] {
    std::array::from_fn(|lane| project(&items[lane.min(items.len() - 1)]))
}

#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn load(lanes: Lanes) -> __m512i {
    let [l0, l1, l2, l3, l4, l5, l6, l7] = lanes;
    _mm512_setr_epi64(l0 as i64, l1 as i64, l2 as i64, l3 as i64, l4 as i64, l5 as i64, l6 as i64, l7 as i64)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn splat(value: u64) -> __m512i {
    _mm512_set1_epi64(value as i64)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn get_first_lane(vector: __m512i) -> u64 {
    _mm_cvtsi128_si64(_mm512_castsi512_si128(vector)) as u64
}
