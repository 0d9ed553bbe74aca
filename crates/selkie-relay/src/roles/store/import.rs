//! Gives a test network a past, which its stores would otherwise need as long to live through.

use selkie_protocol::wire::Coverage;
use selkie_protocol::{CertifiedMessage, Epoch, RelayId, Roster};
use selkie_storage::{Storage, StorageError};

use super::archive::build_index;
use super::log::{Record, append_records};
use super::provenance::Provenance;

/// Writes `epoch` to the `storage` of the stopped relay `store_id`, as frozen and complete. `messages` must be all
/// accepted messages of the epoch; the store keeps those of its groups.
pub fn import_complete_epoch(
    storage: &Storage,
    store_id: RelayId,
    roster: &Roster,
    epoch: Epoch,
    messages: &[CertifiedMessage],
) -> Result<(), StorageError> {
    let is_own = |message: &&CertifiedMessage| roster.get_stores(message.envelope().tag().prefix()).contains(store_id);
    let records: Vec<_> = messages.iter().filter(is_own).map(Record::new).collect();
    if !records.is_empty() {
        append_records(storage, epoch, &records)?;
    }
    let groups = roster.list_store_groups_of(store_id);
    let coverages = groups.map(|group| (group.id(), Provenance::new(Coverage::Complete))).collect();
    build_index(storage, roster, epoch, &coverages, |_| {})?.write(storage, epoch)
}
