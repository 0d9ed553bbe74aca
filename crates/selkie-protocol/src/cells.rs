//! Fixed groups of validators. Few groups fill their batches, and close ones vote quickly. `journal/cells.md` has the
//! comparison with groups on the ring.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Directory, Epoch, NetworkId, Rejection, RejectionCode, RelayId, RelayInfo, STORE_GROUP_SIZE, VALIDATOR_GROUP_SIZE,
    WRITE_QUORUM, hash_parts, wire,
};

/// A cell's first seats, which phones choose as coordinators.
pub const COORDINATOR_SEATS: usize = 3;
/// A cell keeps a quorum without this many.
const MAX_REGION_SEATS: usize = 3;
/// A coordinator's seat counts as this many others.
pub(crate) const COORDINATOR_LOAD: usize = 2;
/// A relay with this load gets a further seat only if every other has as much.
pub(crate) const FULL_LOAD: usize = 4;
pub(crate) const MAX_CELL_COUNT: u32 = 256;
const MAX_ZONE_COUNT: usize = 32;
/// A group of stores has a write quorum in one continent, and one seat in each of the others.
const MAX_CONTINENT_COUNT: usize = STORE_GROUP_SIZE - WRITE_QUORUM + 1;

/// The `[cells]` table of a network file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CellsSection {
    /// A roster has one cell for every eight relays, up to this number.
    pub max_count: u32,
    /// Without any, a cell's members can be anywhere.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub zones: Vec<ZoneSection>,
    /// The regions of each continent. Without any, each group of stores mixes the regions in proportion to their relays.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub continents: Vec<Vec<String>>,
}

/// One `[[cells.zones]]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ZoneSection {
    /// The zone's share of the cells.
    pub weight: u32,
    /// The regions that fill a cell, three seats each. The first has the coordinators.
    pub regions: Vec<String>,
}

impl Default for CellsSection {
    fn default() -> Self {
        Self { max_count: 50, zones: Vec::new(), continents: Vec::new() }
    }
}

impl CellsSection {
    /// The layout from `first_epoch` on. Every region must occur in `relays`.
    pub fn to_wire(&self, first_epoch: Epoch, relays: &[wire::RelayEntry]) -> Result<wire::CellLayout, Rejection> {
        let mut regions = self.zones.iter().map(|zone| &zone.regions).chain(&self.continents).flatten();
        if let Some(region) = regions.find(|&region| relays.iter().all(|relay| relay.region != *region)) {
            return Err(refuse_region(region));
        }
        let to_zone = |zone: &ZoneSection| wire::Zone { weight: zone.weight, regions: zone.regions.clone() };
        let layout = wire::CellLayout {
            first_epoch: first_epoch.0,
            max_count: self.max_count,
            zones: self.zones.iter().map(to_zone).collect(),
            continents: self.continents.iter().map(|regions| wire::Continent { regions: regions.clone() }).collect(),
        };
        layout.check_values().map(|()| layout)
    }
}

fn refuse_region(region: &str) -> Rejection {
    Rejection::malformed(format!("no relay is in the region {region:.80?}"))
}

/// A relay while the seats are given out.
struct Candidate<'a> {
    relay: &'a Arc<RelayInfo>,
    relay_index: u32,
    region_index: usize,
    declines_coordination: bool,
    load: usize,
}

struct Cell {
    /// Indices of candidates.
    members: Vec<usize>,
    /// For each region, its rank in the cell's zone and its seats so far.
    regions: Vec<(usize, usize)>,
}

impl Cell {
    fn fill_seat(&mut self, candidates: &mut [Candidate]) {
        let is_coordinator = self.members.len() < COORDINATOR_SEATS;
        let rank_candidate = |&index: &usize| {
            let Candidate { region_index, declines_coordination, load, .. } = candidates[index];
            let (region_rank, region_seats) = self.regions[region_index];
            let region_excess = (region_seats + 1).saturating_sub(MAX_REGION_SEATS);
            let excess_load = if is_coordinator { load } else { load / FULL_LOAD };
            (region_excess, is_coordinator && declines_coordination, excess_load, region_rank, load)
        };
        let outsiders = (0..candidates.len()).filter(|index| !self.members.contains(index));
        let Some(index) = outsiders.min_by_key(rank_candidate) else { return };
        self.members.push(index);
        self.regions[candidates[index].region_index].1 += 1;
        candidates[index].load += if is_coordinator { COORDINATOR_LOAD } else { 1 };
    }
}

impl wire::CompactCellLayout {
    /// Returns the layout with the regions that its relays have in `directory`, from epoch 0.
    pub fn expand_regions(&self, directory: &Directory) -> Result<wire::CellLayout, Rejection> {
        let get_region = |&id: &u32| {
            let region = directory.get_relay(RelayId(id)).map(|relay| relay.region.clone());
            region.ok_or_else(|| {
                Rejection::new(RejectionCode::Conflict, format!("relay {} of the layout is unknown", RelayId(id)))
            })
        };
        let expand_zone = |zone: &wire::CompactZone| {
            let regions = zone.relay_ids.iter().map(get_region).collect::<Result<_, _>>()?;
            Ok(wire::Zone { weight: zone.weight, regions })
        };
        let zones = self.zones.iter().map(expand_zone).collect::<Result<_, Rejection>>()?;
        let expand_continent = |continent: &wire::CompactContinent| {
            continent
                .relay_ids
                .iter()
                .map(get_region)
                .collect::<Result<_, _>>()
                .map(|regions| wire::Continent { regions })
        };
        let continents = self.continents.iter().map(expand_continent).collect::<Result<_, _>>()?;
        Ok(wire::CellLayout { first_epoch: 0, max_count: self.max_count, zones, continents })
    }
}

impl wire::CellLayout {
    /// Replaces each region with one of its relays in `directory` that is not leaving.
    pub fn compact_regions(&self, directory: &Directory) -> Result<wire::CompactCellLayout, Rejection> {
        let find_relay_id = |region: &String| {
            let relay = directory.relays().find(|relay| relay.region == *region && relay.end_epoch.is_none());
            relay.map(|relay| relay.id.0).ok_or_else(|| refuse_region(region))
        };
        let compact_zone = |zone: &wire::Zone| {
            let relay_ids = zone.regions.iter().map(find_relay_id).collect::<Result<_, _>>()?;
            Ok(wire::CompactZone { weight: zone.weight, relay_ids })
        };
        let zones = self.zones.iter().map(compact_zone).collect::<Result<_, Rejection>>()?;
        let compact_continent = |continent: &wire::Continent| {
            let relay_ids = continent.regions.iter().map(find_relay_id).collect::<Result<_, _>>();
            relay_ids.map(|relay_ids| wire::CompactContinent { relay_ids })
        };
        let continents = self.continents.iter().map(compact_continent).collect::<Result<_, _>>()?;
        Ok(wire::CompactCellLayout { max_count: self.max_count, zones, continents })
    }

    /// Refuses a layout that cannot be placed, or only at a high cost.
    pub fn check_values(&self) -> Result<(), Rejection> {
        let is_valid = |zone: &wire::Zone| zone.weight > 0 && (1..=VALIDATOR_GROUP_SIZE).contains(&zone.regions.len());
        let mut seen_regions = BTreeSet::new();
        let mut continent_regions = self.continents.iter().flat_map(|continent| &continent.regions);
        let detail = if !(1..=MAX_CELL_COUNT).contains(&self.max_count) {
            format!("max_count {} is outside 1..={MAX_CELL_COUNT}", self.max_count)
        } else if self.zones.len() > MAX_ZONE_COUNT {
            format!("zones has {} entries, above the limit of {MAX_ZONE_COUNT}", self.zones.len())
        } else if !self.zones.iter().all(is_valid) {
            format!("each zone needs a positive weight and 1 to {VALIDATOR_GROUP_SIZE} regions")
        } else if self.continents.len() > MAX_CONTINENT_COUNT {
            format!("continents has {} entries, above the limit of {MAX_CONTINENT_COUNT}", self.continents.len())
        } else if let Some(region) = continent_regions.find(|&region| !seen_regions.insert(region)) {
            format!("continents names the region {region:.80?} twice")
        } else {
            return Ok(());
        };
        Err(Rejection::malformed(detail))
    }

    /// Whether `other` differs in `first_epoch` at most.
    pub fn has_same_cells(&self, other: &Self) -> bool {
        *self == Self { first_epoch: self.first_epoch, ..other.clone() }
    }

    pub(crate) fn count_cells(&self, relay_count: usize) -> usize {
        relay_count.div_ceil(VALIDATOR_GROUP_SIZE).min(self.max_count as usize)
    }

    /// The regions of each successive cell. Every prefix follows the zones' weights (the Sainte-Laguë method).
    pub(crate) fn list_zone_regions(&self) -> impl Iterator<Item = &[String]> {
        let mut zones: Vec<_> = self.zones.iter().map(|zone| (zone, 0u64)).collect();
        std::iter::repeat_with(move || {
            let next = zones.iter_mut().min_by_key(|(zone, count)| ((2 * count + 1) << 32) / u64::from(zone.weight));
            let Some((zone, count)) = next else { return &[][..] };
            *count += 1;
            &zone.regions
        })
    }

    /// Returns the members of all cells in an `epoch` before the seat table, as indices into `relays`, one cell after another.
    pub(crate) fn place_cells(&self, network_id: &NetworkId, epoch: Epoch, relays: &[Arc<RelayInfo>]) -> Vec<u32> {
        let regions = Vec::from_iter(BTreeSet::from_iter(relays.iter().map(|relay| &relay.region)));
        let mut candidates = Vec::from_iter((0..).zip(relays).map(|(relay_index, relay)| Candidate {
            relay,
            relay_index,
            region_index: regions.partition_point(|&region| *region < relay.region),
            declines_coordination: relay.declines_coordination(epoch),
            load: 0,
        }));
        candidates.sort_by_cached_key(|Candidate { relay, .. }| {
            hash_parts("selkie seat order v1", &[&network_id.0, relay.public_key.as_bytes()])
        });
        let create_cell = |zone: &[String]| {
            let get_rank = |region| zone.iter().position(|name| name == region).unwrap_or(zone.len());
            Cell { members: Vec::new(), regions: regions.iter().map(|&region| (get_rank(region), 0)).collect() }
        };
        let cell_count = self.count_cells(relays.len());
        let mut cells: Vec<_> = self.list_zone_regions().take(cell_count).map(create_cell).collect();
        for _ in 0..VALIDATOR_GROUP_SIZE {
            cells.iter_mut().for_each(|cell| cell.fill_seat(&mut candidates));
        }
        cells.into_iter().flat_map(|cell| cell.members).map(|index| candidates[index].relay_index).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestNetwork;
    use crate::{Group, Network};

    /// Relays in six equal regions, with a zone of weight 2 on the first three and one of weight 1 on the others.
    fn create_network(relay_count: usize) -> TestNetwork {
        TestNetwork::with_edit(relay_count, |file| {
            (0..).zip(&mut file.relays).for_each(|(index, relay)| relay.region = (index % 6).to_string());
            let create_zone =
                |(weight, names): (_, &str)| ZoneSection { weight, regions: names.chars().map(String::from).collect() };
            let zones = [(2, "012"), (1, "340")].map(create_zone).into();
            file.cells = Some(CellsSection { max_count: 30, zones, continents: Vec::new() });
            file.relays[0].declines_coordination = true;
        })
    }

    fn list_regions(cell: Group) -> String {
        cell.members().map(|relay| relay.region.as_str()).collect()
    }

    #[test]
    fn cells_follow_their_zones_and_stop_growing_at_the_maximum() {
        for relay_count in [400, 1000] {
            let test = create_network(relay_count);
            let cells: Vec<_> = test.roster().list_cells().map(list_regions).collect();
            assert_eq!(cells, ["00011122", "33344400", "00011122"].repeat(10));
        }
    }

    #[test]
    fn any_roster_has_full_cells_that_survive_a_region_and_share_no_coordinator() {
        for relay_count in 5..70 {
            let test = create_network(relay_count);
            let mut coordinators = BTreeSet::from([test.relay_keys[0].relay_id()]);
            assert_eq!(test.roster().list_cells().count(), relay_count.div_ceil(8));
            for cell in test.roster().list_cells() {
                assert_eq!(BTreeSet::from_iter(cell.ids()).len(), relay_count.min(8));
                assert!(cell.members().all(|relay| list_regions(cell).matches(&relay.region).count() <= 3));
                assert!(cell.ids().take(COORDINATOR_SEATS).all(|id| coordinators.insert(id)));
            }
        }
    }

    #[test]
    fn network_of_one_region_gives_each_relay_one_seat() {
        let test =
            TestNetwork::with_edit(40, |file| file.relays.iter_mut().for_each(|relay| relay.region = "a".into()));
        assert!(test.roster().relays().iter().all(|relay| test.roster().list_cells_of(relay.id).count() == 1));
    }

    #[test]
    fn roster_hash_covers_the_seats() {
        let layouts = [None, Some(1), Some(2)]
            .map(|count| count.map(|max_count| CellsSection { max_count, ..Default::default() }));
        let hashes = layouts
            .map(|cells| *TestNetwork::with_edit(20, |file| file.cells = cells).without_seat_table().roster().hash());
        assert_eq!(BTreeSet::from(hashes).len(), 3);
    }

    #[test]
    fn invalid_layout_is_refused_by_its_key() {
        for (table, expected) in [
            ("max_count = 0", "max_count 0"),
            ("zones = [{ weight = 1, regions = ['moon'] }]", "moon"),
            ("continents = [['moon']]", "moon"),
            ("continents = [['region-0'], ['region-0']]", "twice"),
            ("continents = [[], [], [], [], []]", "limit of 4"),
            ("zones = [{ weight = 0, regions = ['region-0'] }]", "positive weight"),
        ] {
            let mut file = TestNetwork::new(5).network.file.clone();
            file.cells = Some(toml::from_str(table).unwrap());
            let error = Network::new(file).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
