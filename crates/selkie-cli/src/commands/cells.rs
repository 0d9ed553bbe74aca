//! The operator's cells file, and `selkie roster cells`.

use std::path::Path;

use anyhow::{Context, Result};
use selkie_protocol::{COORDINATOR_SEATS, CellsSection, Directory, Epoch, Group, parse_toml, read_text_file, wire};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::output::{describe_epoch, render_table};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CellsFile {
    cells: CellsSection,
}

/// Reads a TOML file that has a `[cells]` table and nothing else.
pub fn read_cells_file(path: &Path) -> Result<CellsSection> {
    let file =
        parse_toml::<CellsFile>(&read_text_file(path).with_context(|| format!("cannot read {}", path.display()))?);
    Ok(file.with_context(|| format!("{} is not a cells file", path.display()))?.cells)
}

/// How the validators of one epoch are grouped.
#[derive(Serialize)]
pub struct CellsReport {
    /// 0 while validators form groups on the ring.
    count: usize,
    zone_count: usize,
    /// The first epoch of the newest layout, if that is a later one.
    next_layout_epoch: Option<u64>,
}

impl CellsReport {
    pub fn new(directory: &Directory, epoch: Epoch) -> Self {
        let newest_epoch = directory.get_newest_cell_layout().map(|layout| layout.first_epoch);
        Self {
            count: list_cells(directory, epoch).count(),
            zone_count: directory.get_cell_layout(epoch).map_or(0, |layout| layout.zones.len()),
            next_layout_epoch: newest_epoch.filter(|&first_epoch| first_epoch > epoch.0),
        }
    }
}

impl std::fmt::Display for CellsReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.count {
            0 => write!(formatter, "none, validators form ring groups")?,
            count => write!(formatter, "{count}, with {} zone(s)", self.zone_count)?,
        }
        match self.next_layout_epoch {
            Some(epoch) => write!(formatter, "; a new layout starts at {}", describe_epoch(Epoch(epoch))),
            None => Ok(()),
        }
    }
}

fn list_cells(directory: &Directory, epoch: Epoch) -> impl Iterator<Item = Group<'_>> {
    directory.get_roster(epoch).filter(|roster| roster.has_cells()).into_iter().flat_map(|roster| roster.list_cells())
}

/// Returns the layout of `epoch` and one row for each seat, as text and as JSON.
pub fn describe_seats(directory: &Directory, epoch: Epoch) -> (String, serde_json::Value) {
    let mut text = format!("Cells of {}: {}", describe_epoch(epoch), CellsReport::new(directory, epoch));
    let (mut rows, mut seats) = (Vec::new(), Vec::new());
    for cell in list_cells(directory, epoch) {
        for (seat_index, relay) in cell.members().enumerate() {
            let role = if seat_index < COORDINATOR_SEATS { "coordinator" } else { "validator" };
            rows.push([cell.id().to_string(), relay.name.clone(), relay.region.clone(), role.into()]);
            seats.push(json!({ "cell": cell.id().0, "name": relay.name, "region": relay.region, "role": role }));
        }
    }
    if !rows.is_empty() {
        text += &format!("\n\n{}", render_table(["CELL", "RELAY", "REGION", "ROLE"], rows));
    }
    let encode_zone = |zone: &wire::Zone| json!({ "weight": zone.weight, "regions": zone.regions });
    let layout = directory.get_cell_layout(epoch).map(|layout| {
        let continents = Vec::from_iter(layout.continents.iter().map(|continent| &continent.regions));
        json!({ "max_count": layout.max_count, "continents": continents, "zones": Vec::from_iter(layout.zones.iter().map(encode_zone)) })
    });
    (text, json!({ "epoch": epoch.0, "layout": layout, "seats": seats }))
}
