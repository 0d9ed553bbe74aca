//! Remembers that the stored chain may have lost its last checkpoints, because its repair leaves no trace of that.

use selkie_storage::{SegmentId, Storage, StorageError};

/// What the chain's file may have lost, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ChainDamage {
    /// A power cut leaves this without the loss of a confirmed checkpoint, but so does damage to the file's last block.
    TornTail = 0,
    /// Bytes that were durable are wrong.
    WrongBytes = 1,
}

impl ChainDamage {
    const ALL: [Self; 2] = [Self::TornTail, Self::WrongBytes];

    fn get_marker(self) -> SegmentId {
        SegmentId { kind: "chain-damaged-v1", number: self as u64 }
    }

    /// Records the damage that `segment` has now, and returns the worst since [`Self::remove_markers`]. It must precede
    /// the first scan.
    pub fn detect_damage(storage: &Storage, segment: SegmentId) -> Option<Self> {
        let damage = match storage.check_segment(segment) {
            Ok(torn_bytes) => (torn_bytes > 0).then_some(Self::TornTail),
            // An unreadable file becomes a backup, which is checked once it is readable.
            Err(StorageError::Corrupt { .. }) => {
                let is_readable = storage.clone().with_strict_reads(true).inspect_segment(segment, |_, _| {}).is_ok();
                is_readable.then_some(Self::WrongBytes)
            }
            Err(_) => None,
        };
        let recorded = Self::ALL.into_iter().rfind(|damage| storage.get_length(damage.get_marker()) > 0);
        damage.inspect(|damage| damage.write_marker(storage)).max(recorded)
    }

    /// A full disk must not prevent the start, so a failure is only logged.
    pub fn write_marker(self, storage: &Storage) {
        if let Err(error) = storage.clone().with_budget(u64::MAX).replace(self.get_marker(), [[]]) {
            tracing::warn!(%error, "cannot record the damage of the chain");
        }
    }

    pub fn remove_markers(storage: &Storage) {
        if let Err(error) = Self::ALL.into_iter().try_for_each(|damage| storage.remove(damage.get_marker())) {
            tracing::warn!(%error, "cannot remove the record of the chain's damage");
        }
    }
}
