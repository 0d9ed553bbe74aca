//! Reads which messages, shards and checkpoints are in the data directories of stopped relays.

use anyhow::{Context, Result};
use rayon::prelude::*;
use selkie_protocol::Checkpoint;
use selkie_storage::Storage;

use super::identifier::Identifier;
use crate::history::{DiskContents, Event, RelayIndex, get_part_id};
use crate::testbed::Testbed;

/// Decrypts every stored message of `relays`, so that only an intact copy counts. Also calls `visit_checkpoint` with each
/// stored checkpoint.
pub fn scan_disks(
    testbed: &Testbed,
    relays: Vec<RelayIndex>,
    visit_checkpoint: impl Fn(&Checkpoint) + Sync,
) -> Result<Vec<DiskContents>> {
    if relays.is_empty() {
        return Ok(Vec::new());
    }
    let identifier = Identifier::new(testbed);
    let scan_disk = |relay: RelayIndex| {
        let directory = testbed.layout.get_relay(relay as usize).data_directory;
        let mut keys = Vec::new();
        if directory.exists() {
            let storage = Storage::open(&directory)?;
            selkie_relay::scan_stored_messages(&storage, |envelope| keys.extend(identifier.identify(&envelope)))?;
            selkie_relay::list_stored_checkpoints(&storage)?.iter().for_each(&visit_checkpoint);
        }
        anyhow::Ok(DiskContents { relay, keys })
    };
    relays.into_par_iter().map(|relay| scan_disk(relay).with_context(|| format!("cannot scan relay {relay}"))).collect()
}

/// Returns an [`Event::ShardsFound`] for each of `relays`, if the workload has attachments.
pub fn scan_shards(testbed: &Testbed, relays: &[RelayIndex]) -> Result<Vec<Event>> {
    let scan_disk = |&relay: &RelayIndex| {
        let (directory, mut part_ids) = (testbed.layout.get_relay(relay as usize).data_directory, Vec::new());
        if directory.exists() {
            selkie_relay::scan_stored_shards(&Storage::open(&directory)?, |_, name, _| {
                part_ids.push(get_part_id(&name))
            })?;
        }
        part_ids.sort_unstable();
        part_ids.dedup();
        Ok(Event::ShardsFound { relay, part_ids })
    };
    relays.par_iter().filter(|_| !testbed.plan.workload.traffic.attachments.is_empty()).map(scan_disk).collect()
}
