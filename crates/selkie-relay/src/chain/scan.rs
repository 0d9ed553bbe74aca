//! Reads the checkpoints in a stopped relay's data directory.

use selkie_protocol::wire::chain_message::Body;
use selkie_protocol::{Checkpoint, wire};
use selkie_storage::{Storage, StorageError};

use super::damage::ChainDamage;
use super::follower::PRESERVED_SEGMENT;
use crate::common::log_writer::LogWriter;

/// Returns the stored checkpoints in no particular order, without verifying their signatures.
pub fn list_stored_checkpoints(storage: &Storage) -> Result<Vec<Checkpoint>, StorageError> {
    ChainDamage::detect_damage(storage, PRESERVED_SEGMENT.segment);
    let (_, records) = LogWriter::<wire::ChainMessage>::open(storage, PRESERVED_SEGMENT)?;
    let list_encoded = |body| match body {
        Body::Snapshot(wire::ChainSnapshot { checkpoint, .. }) | Body::Update(wire::ChainUpdate { checkpoint, .. }) => {
            Vec::from_iter(checkpoint.map(|signed| signed.checkpoint))
        }
        Body::History(history) => history.checkpoints,
        _ => Vec::new(),
    };
    let encoded = records.into_iter().flatten().filter_map(|record| record.body).flat_map(list_encoded);
    Ok(encoded.filter_map(|encoded| Checkpoint::decode(&encoded).ok()).collect())
}
