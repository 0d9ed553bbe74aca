//! What the disk pressure in a store's heartbeat allows. The larger a size class, the lower the pressure at which it is
//! refused. Before any text is refused for its size, the busiest channels are slowed down.

use std::ops::Range;

use rand::RngExt;
use selkie_protocol::{GroupId, PAYLOAD_OVERHEAD_BYTES, Rejection, RejectionCode, SIZE_CLASSES, WRITE_QUORUM, wire};

/// The pressure of a full bucket.
pub(crate) const MAX_PRESSURE: u32 = 1_000_000;
/// For each size class, the pressure from which every message is refused.
pub(crate) const PRESSURE_LIMITS: [u32; SIZE_CLASSES.len()] = [MAX_PRESSURE, 940_000, 750_000, 600_000, 470_000];
/// Over this range below its limit, a class's refusals rise from none to all, so that acceptance does not oscillate.
const PRESSURE_RAMP: u32 = 100_000;
const MAX_TEXT_BYTES: usize = 1024;
/// Over this range, which ends where the refusals of texts begin, the limit on a channel's rate falls geometrically. The
/// pressure settles where the busiest channels get the rate that the others leave.
const RATE_LIMITING_PRESSURES: Range<u32> = PRESSURE_LIMITS[2]..PRESSURE_LIMITS[1] - PRESSURE_RAMP;
/// About one message per second.
const MIN_RATE_SHARE: f64 = 1.0 / 400.0;

/// Returns the smallest size class of which a store at `pressure` has messages refused.
pub(crate) fn find_limited_class(pressure: u32) -> Option<usize> {
    PRESSURE_LIMITS.iter().position(|&limit| pressure > limit - PRESSURE_RAMP).map(|index| SIZE_CLASSES[index])
}

/// The pressures by which a group of stores is judged.
pub(crate) struct GroupPressure {
    /// The second highest, because one store may lie. The highest counts as far as the group's seats in two stores confirm
    /// it, so one store can hold the group to its share of the rate, and no lower.
    pub for_large_messages: u32,
    /// At most that of the best write quorum: a few small disks fill up, but do not limit their groups.
    pub for_texts: u32,
}

impl GroupPressure {
    pub fn new<'a>(group_id: GroupId, heartbeats: impl Iterator<Item = &'a wire::Heartbeat>) -> Self {
        let (mut stores, mut seats) = (Vec::new(), Vec::new());
        for wire::Heartbeat { disk_pressure, seat_pressures, is_storing, .. } in heartbeats {
            let seat_index = seat_pressures.binary_search_by_key(&group_id.0, |seat| seat.group_id);
            seats.push(seat_index.map_or(0, |index| seat_pressures[index].pressure).max(*disk_pressure));
            stores.push((*disk_pressure, *is_storing));
        }
        stores.sort_unstable();
        seats.sort_unstable();
        let second_highest = stores.iter().nth_back(1).map_or(0, |&(pressure, _)| pressure);
        let last_of_quorum = stores.iter().filter(|(_, is_storing)| *is_storing).nth(WRITE_QUORUM - 1);
        let for_texts = last_of_quorum.map_or(u32::MAX, |&(pressure, _)| pressure).min(second_highest);
        let highest = stores.last().map_or(0, |&(pressure, _)| pressure);
        Self { for_large_messages: seats.into_iter().nth_back(1).unwrap_or(0).min(highest), for_texts }
    }

    pub fn has_room(&self, class_index: usize, rng: &mut impl RngExt) -> bool {
        let pressure = if is_text(class_index) { self.for_texts } else { self.for_large_messages };
        pressure < PRESSURE_LIMITS[class_index] - rng.random_range(0..PRESSURE_RAMP)
    }

    pub fn compute_rate_share(&self) -> f64 {
        let Range { start, end } = RATE_LIMITING_PRESSURES;
        MIN_RATE_SHARE.powf(f64::from(self.for_texts.clamp(start, end) - start) / f64::from(end - start))
    }
}

pub(crate) fn is_text(class_index: usize) -> bool {
    SIZE_CLASSES[class_index] <= MAX_TEXT_BYTES
}

pub(crate) fn get_class_index(ciphertext_bytes: usize) -> usize {
    SIZE_CLASSES.partition_point(|&class| class + PAYLOAD_OVERHEAD_BYTES < ciphertext_bytes)
}

pub(crate) fn reject_class(class_index: usize) -> Rejection {
    let detail = format!("the stores have no room for the size class of {} bytes", SIZE_CLASSES[class_index]);
    Rejection::new(RejectionCode::StorageFull, detail)
}
