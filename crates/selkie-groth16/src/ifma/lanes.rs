//! Lane masks and permutations.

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
