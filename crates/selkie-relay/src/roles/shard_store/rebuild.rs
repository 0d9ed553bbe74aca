//! Rebuilds the lost shards of one epoch from the other named stores of their parts.
//!
//! The loss can include the placements, so the search goes to every relay. It also makes the holders audit the epoch, which
//! restores the shards that need a successor's help, and those that the relay has held as a successor.

use std::collections::BTreeMap;

use bytes::Bytes;
use selkie_protocol::{Epoch, Part, PartName, RelayId, decode_shards, encode_shards, wire};
use selkie_storage::StorageError;

use super::assignment::Source;
use super::download::{Download, MAX_OPEN_DOWNLOADS};
use super::manifests::PaddedPath;
use super::placements::Slot;
use super::step::Step;
use super::survey::Survey;

/// Returns `None` if the sender has not coded the part correctly.
fn decode_shard(download: &Download, part: &Part, path: &PaddedPath, own_id: RelayId) -> Option<wire::Shard> {
    let path_bytes =
        part.layout.shard_count().next_power_of_two().ilog2() as usize * size_of::<selkie_protocol::Hash>();
    let path = Bytes::copy_from_slice(&path[..path_bytes]);
    let known_data = download.shards.values().map(|shard| (shard.index as usize, shard.data.clone())).collect();
    let shards = (0..).zip(encode_shards(part.layout, decode_shards(part.layout, &known_data)?));
    let mut candidates = shards.map(|(index, data)| wire::Shard { index, path: path.clone(), data });
    candidates.find(|shard| part.verify_shard(own_id, shard).is_ok())
}

/// One attempt, which asks each reachable relay once.
pub(super) struct Rebuild {
    pub epoch: Epoch,
    /// The lost shards whose downloads have not started.
    paths: BTreeMap<PartName, PaddedPath>,
    pub survey: Survey,
    downloads: Vec<(PaddedPath, Download)>,
}

impl Rebuild {
    pub fn new(step: &Step, epoch: Epoch, paths: BTreeMap<PartName, PaddedPath>) -> Self {
        let mut survey = Survey::new(epoch, true, paths.keys());
        step.conditions.reachable_ids.iter().for_each(|&peer_id| survey.add_query(peer_id, None));
        Self { epoch, paths, survey, downloads: Vec::new() }
    }

    pub fn handle_shard(&mut self, peer_id: RelayId, answer: &wire::RepairShard) {
        self.downloads.iter_mut().for_each(|(_, download)| download.handle_shard(peer_id, answer));
    }

    /// Returns whether the attempt goes on.
    pub fn send_requests(&mut self, step: &mut Step) -> Result<bool, StorageError> {
        if self.survey.send_requests(step) {
            return Ok(true);
        }
        while !self.paths.is_empty() || !self.downloads.is_empty() {
            if !step.quota.can_store_rebuilt_shard() {
                if !step.quota.has_room_for_rebuild() {
                    tracing::warn!(epoch = %self.epoch, "the shards' share of the disk budget has no room for the lost ones");
                }
                break;
            }
            while self.downloads.len() < MAX_OPEN_DOWNLOADS
                && let Some((name, path)) = self.paths.pop_first()
            {
                let to_source = |&store_id| Source { relay_id: store_id, slot: Slot { store_id, holder_id: None } };
                let sources = self.survey.list_holders(&name).iter().map(to_source).collect();
                self.downloads.push((path, Download::new(self.epoch, name, sources, (1, 1))));
            }
            let Some(index) = self.downloads.iter_mut().position(|(_, it)| !it.send_requests(step)) else {
                return Ok(true);
            };
            let (path, download) = self.downloads.swap_remove(index);
            if let Some(part) = download.get_part()
                && let Some(shard) = decode_shard(&download, &part, &path, step.own_id)
            {
                step.quota.charge_rebuilt_shard(part.layout);
                step.archive.append_rebuilt_shards(step.storage, self.epoch, &BTreeMap::from([(part.name, shard)]))?;
            }
        }
        Ok(false)
    }
}
