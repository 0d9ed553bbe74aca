//! The hash-linked checkpoints of the last days, and the root window that follows from them.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::{
    ADMISSION_ROOT_AGE, Checkpoint, EPOCH_ROOT_AGE, Epoch, Hash, Rejection, RejectionCode, Timestamp,
};
use selkie_rln::MerkleRoot;

/// A day of one checkpoint per second takes about 35 MiB. Beyond the limit, admissions need a younger root.
const MAX_HISTORY_BYTES: usize = 48 << 20;

struct Entry {
    time: Timestamp,
    root: MerkleRoot,
    previous_hash: Hash,
    delta_hash: Hash,
    encoded: Bytes,
}

/// Consecutive checkpoints that end at the head. Never empty.
///
/// A short history is safe: it knows fewer roots, and it holds the slashing of every member under the roots it knows.
pub struct History {
    entries: VecDeque<Entry>,
    first_height: u64,
    /// The greatest height at which each root was current.
    root_heights: HashMap<MerkleRoot, u64>,
    used_bytes: usize,
    max_age: Duration,
}

impl Entry {
    /// Copies `encoded`, which would otherwise keep its whole frame allocated.
    fn new(checkpoint: &Checkpoint, encoded: &[u8]) -> Self {
        let Checkpoint { time, root, previous_hash, delta_hash, .. } = *checkpoint;
        Self { time, root, previous_hash, delta_hash, encoded: Bytes::copy_from_slice(encoded) }
    }

    /// Includes the entry of `root_heights`.
    fn count_bytes(&self) -> usize {
        self.encoded.len() + size_of::<Self>() + 2 * size_of::<(MerkleRoot, u64)>()
    }
}

impl History {
    /// The history reaches back for `unbonding_period`, the age of the oldest backup that a restore accepts, or for
    /// [`ADMISSION_ROOT_AGE`] if that is longer.
    pub fn new(checkpoint: &Checkpoint, encoded: &[u8], unbonding_period: Duration) -> Self {
        let mut history = Self {
            entries: VecDeque::new(),
            first_height: checkpoint.height,
            root_heights: HashMap::new(),
            used_bytes: 0,
            max_age: unbonding_period.max(ADMISSION_ROOT_AGE),
        };
        history.append_checkpoint(checkpoint, encoded);
        history
    }

    /// Adds the successor of the head, and drops the checkpoints that are no longer needed.
    pub fn append_checkpoint(&mut self, checkpoint: &Checkpoint, encoded: &[u8]) {
        self.used_bytes += self.entries.push_back_mut(Entry::new(checkpoint, encoded)).count_bytes();
        self.root_heights.insert(checkpoint.root, checkpoint.height);
        while self.entries.get(1).is_some_and(|second| self.is_complete_from(second))
            && let Some(first) = self.entries.pop_front()
        {
            if self.root_heights.get(&first.root) == Some(&self.first_height) {
                self.root_heights.remove(&first.root);
            }
            self.used_bytes -= first.count_bytes();
            self.first_height += 1;
        }
    }

    /// Whether the history needs, and has room for, no checkpoint before `entry`.
    fn is_complete_from(&self, entry: &Entry) -> bool {
        let head_time = self.entries[self.entries.len() - 1].time;
        entry.time + self.max_age <= head_time || self.used_bytes - self.entries[0].count_bytes() > MAX_HISTORY_BYTES
    }

    /// Adds the predecessor of the oldest checkpoint, which that checkpoint's `previous_hash` authenticates.
    pub fn prepend_checkpoint(&mut self, encoded: &[u8]) -> Result<Checkpoint, Rejection> {
        let checkpoint = Checkpoint::decode(encoded)?;
        if checkpoint.hash != self.entries[0].previous_hash {
            let detail = format!("the checkpoint is not the predecessor of height {}", self.first_height);
            return Err(Rejection::new(RejectionCode::BadCertificate, detail));
        }
        self.used_bytes += self.entries.push_front_mut(Entry::new(&checkpoint, encoded)).count_bytes();
        self.root_heights.entry(checkpoint.root).or_insert(checkpoint.height);
        self.first_height = checkpoint.height;
        Ok(checkpoint)
    }

    /// The height of the oldest checkpoint, unless the history is full or reaches `max_age`.
    pub fn get_gap_height(&self) -> Option<u64> {
        let has_room = self.used_bytes < MAX_HISTORY_BYTES;
        (self.first_height > 1 && has_room && !self.is_complete_from(&self.entries[0])).then_some(self.first_height)
    }

    /// The encoded checkpoints below `height`, newest first. Empty if the one just below it is not held.
    pub fn list_before(&self, height: u64) -> impl Iterator<Item = &Bytes> {
        let count = usize::try_from(height.saturating_sub(self.first_height)).ok();
        let count = count.filter(|&count| count <= self.entries.len()).unwrap_or(0);
        self.entries.range(..count).rev().map(|entry| &entry.encoded)
    }

    /// The `delta_hash` of the checkpoint at `height`, if it is held.
    pub fn get_delta_hash(&self, height: u64) -> Option<Hash> {
        let entry = self.entries.get(usize::try_from(height.checked_sub(self.first_height)?).ok()?)?;
        Some(entry.delta_hash)
    }

    /// Accepts the root of `epoch` and every later one.
    pub fn check_root(&self, epoch: Epoch, root: &MerkleRoot) -> Result<(), Rejection> {
        self.check_current_after(root, epoch.start_time() - EPOCH_ROOT_AGE)
    }

    /// Accepts every root that was current within [`ADMISSION_ROOT_AGE`] of `now`.
    pub fn check_admission_root(&self, now: Timestamp, root: &MerkleRoot) -> Result<(), Rejection> {
        self.check_current_after(root, now - ADMISSION_ROOT_AGE)
    }

    /// The details name no root or height, which could single out the sender.
    fn check_current_after(&self, root: &MerkleRoot, time: Timestamp) -> Result<(), Rejection> {
        let Some(height) = self.root_heights.get(root) else {
            return Err(Rejection::new(RejectionCode::UnknownRoot, "root is in no checkpoint that this relay holds"));
        };
        match self.entries.get((height + 1 - self.first_height) as usize) {
            Some(successor) if successor.time <= time => {
                Err(Rejection::new(RejectionCode::StaleRoot, "root is older than the oldest accepted root"))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_bounded_and_a_full_history_asks_for_no_more() {
        let make_checkpoint = |height: u8| Checkpoint {
            hash: [0; 32],
            height: height.into(),
            time: Timestamp(height.into()),
            previous_hash: [0; 32],
            root: MerkleRoot::from_bytes(&[height; 32]).unwrap(),
            directory_hash: [0; 32],
            lease_end_epoch: Epoch(0),
            marked_relay_ids: Vec::new(),
            restore_kind: Default::default(),
            delta_hash: [0; 32],
            slashed_secrets: Vec::new(),
            replica_set_version: 0,
        };
        let encoded = vec![0; 1 << 20];
        let mut history = History::new(&make_checkpoint(2), &encoded, Duration::ZERO);
        assert_eq!(history.get_gap_height(), Some(2));
        (3..=100).for_each(|height| history.append_checkpoint(&make_checkpoint(height), &encoded));
        assert_eq!((history.entries.len(), history.root_heights.len(), history.get_gap_height()), (48, 48, None));
    }
}
