//! The regions of `world-rtt.csv`: their shares of relays and phones, and the round-trip times between them.

use std::sync::LazyLock;
use std::time::Duration;

use selkie_protocol::{CellsSection, ZoneSection};

/// An index into [`get_regions`].
pub type RegionIndex = usize;

/// One row of the table.
#[derive(Debug)]
pub struct Region {
    pub name: &'static str,
    /// The fraction of all relays and phones that are in this region.
    pub share: f64,
    /// The round-trip time to each region, this one included.
    pub round_trips: Vec<Duration>,
}

static REGIONS: LazyLock<Vec<Region>> = LazyLock::new(|| {
    let parse_row = |row: &'static str| {
        let mut cells = row.split(',');
        Some(Region {
            name: cells.next()?,
            share: cells.next()?.parse().ok()?,
            round_trips: cells.map(|cell| cell.parse().ok().map(Duration::from_millis)).collect::<Option<_>>()?,
        })
    };
    let rows = include_str!("world-rtt.csv").lines().skip(1);
    rows.map(|row| parse_row(row).expect("world-rtt.csv is well formed")).collect()
});

/// Returns every region, in the table's order.
pub fn get_regions() -> &'static [Region] {
    &REGIONS
}

/// Returns the index of the region called `name`.
pub fn find_region(name: &str) -> Option<RegionIndex> {
    REGIONS.iter().position(|region| region.name == name)
}

/// Returns the region at `index` of the repeated list `names`, or `None` if that is empty.
pub fn find_listed_region(names: &[String], index: usize) -> Option<RegionIndex> {
    find_region(&names[index.checked_rem(names.len())?])
}

/// Assigns regions to `count` relays so that every prefix follows the table's shares.
pub fn apportion_regions(count: usize) -> Vec<RegionIndex> {
    apportion_shares(&Vec::from_iter(REGIONS.iter().map(|region| region.share)), count)
}

/// Returns `count` indices into `shares`, of which every prefix follows them (the Sainte-Laguë method).
pub fn apportion_shares(shares: &[f64], count: usize) -> Vec<usize> {
    let mut assigned_counts = vec![0.0; shares.len()];
    let assign_next = |_| {
        let get_divisor = |index: &usize| (2.0 * assigned_counts[*index] + 1.0) / shares[*index];
        let index = (0..shares.len()).min_by(|left, right| get_divisor(left).total_cmp(&get_divisor(right)));
        let index = index.expect("shares is not empty");
        assigned_counts[index] += 1.0;
        index
    };
    (0..count).map(assign_next).collect()
}

/// Returns cells for Europe, the Americas and Asia-Pacific, without the regions that are not in `relay_regions`.
pub fn plan_cells(relay_regions: &[RegionIndex]) -> CellsSection {
    let zones = [
        (2, ["eu-west", "eu-east", "na-east"]),
        (2, ["na-east", "na-west", "eu-west"]),
        (1, ["na-west", "asia-east", "asia-south"]),
    ];
    let create_zone = |(weight, regions): (u32, [&str; 3])| {
        let present =
            regions.into_iter().filter(|&name| relay_regions.iter().any(|&region| REGIONS[region].name == name));
        ZoneSection { weight, regions: present.map(String::from).collect() }
    };
    CellsSection { zones: zones.map(create_zone).into(), ..Default::default() }
}

/// Maps a uniform `fraction` in `0.0..1.0` to a region, in proportion to the shares.
pub fn select_region(mut fraction: f64) -> RegionIndex {
    let index = REGIONS.iter().position(|region| {
        fraction -= region.share;
        fraction < 0.0
    });
    index.unwrap_or(REGIONS.len() - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_is_square_and_symmetric() {
        for (index, region) in get_regions().iter().enumerate() {
            let column: Vec<_> = get_regions().iter().map(|other| other.round_trips[index]).collect();
            assert_eq!(region.round_trips, column);
        }
    }

    #[test]
    fn relays_follow_the_shares() {
        let regions = apportion_regions(400);
        for (index, region) in get_regions().iter().enumerate() {
            let count = regions.iter().filter(|assigned| **assigned == index).count();
            assert_eq!(count, (region.share * 400.0).round() as usize, "{}", region.name);
        }
    }
}
