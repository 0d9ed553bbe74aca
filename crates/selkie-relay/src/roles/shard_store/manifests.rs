//! Manifests, which say what a store has lost. Each lists one store's shards of one epoch, encrypted for that *owner*.
//!
//! A file's first record is a [`Summary`], and the others are pages of sorted entries. An entry is a synthetic nonce that
//! also authenticates it, and then the encrypted name and path. Its encryption is deterministic, so copies merge as sets.

use std::collections::{BTreeMap, BTreeSet};

use selkie_protocol::{Epoch, Hash, PartName, RelayId, RelayKeys, hash_parts, take_prefix};
use selkie_storage::{Location, SegmentId, Storage, StorageError};

use super::intake::MAX_EPOCH_SHARDS;

const KIND: &str = "shard-manifest-v1";
const NONCE_BYTES: usize = 16;
const NAME_BYTES: usize = size_of::<Hash>();
/// That of a part with nine or ten shards. A shorter path is padded with zeros.
const PATH_BYTES: usize = 4 * size_of::<Hash>();
pub(super) const ENTRY_BYTES: usize = NONCE_BYTES + NAME_BYTES + PATH_BYTES;
pub(super) const PAGE_LENGTH: usize = 2048;

pub(super) type Entry = [u8; ENTRY_BYTES];
pub(super) type PaddedPath = [u8; PATH_BYTES];

/// Follows from the relay's key file, and so survives the loss of its data directory.
pub(super) struct ManifestKey(Hash);

impl ManifestKey {
    pub fn new(keys: &RelayKeys, epoch: Epoch) -> Self {
        // Ed25519 is deterministic, and this signature is never sent.
        let signature = keys.sign_digest(&hash_parts("selkie manifest secret v1", &[&epoch.0.to_le_bytes()]));
        Self(hash_parts("selkie manifest key v1", &[&signature]))
    }

    fn derive_nonce(&self, plaintext: &[u8]) -> [u8; NONCE_BYTES] {
        take_prefix(&hash_parts("selkie manifest nonce v1", &[&self.0, plaintext]))
    }

    /// Returns bytes that no other relay can tell from the start of a part's name.
    pub fn derive_decoy(&self, index: usize) -> [u8; 16] {
        take_prefix(&hash_parts("selkie shard decoy v1", &[&self.0, &(index as u64).to_le_bytes()]))
    }

    fn apply_keystream(&self, entry: &mut Entry) {
        let (nonce, content) = entry.split_at_mut(NONCE_BYTES);
        for (index, block) in (0u8..).zip(content.chunks_mut(size_of::<Hash>())) {
            let keystream = hash_parts("selkie manifest keystream v1", &[&self.0, nonce, &[index]]);
            block.iter_mut().zip(keystream).for_each(|(byte, key_byte)| *byte ^= key_byte);
        }
    }

    pub fn encrypt_entry(&self, name: &PartName, path: &[u8]) -> Entry {
        let mut entry = [0; ENTRY_BYTES];
        entry[NONCE_BYTES..].iter_mut().zip(name.0.iter().chain(path)).for_each(|(byte, value)| *byte = *value);
        let nonce = self.derive_nonce(&entry[NONCE_BYTES..]);
        entry[..NONCE_BYTES].copy_from_slice(&nonce);
        self.apply_keystream(&mut entry);
        entry
    }

    /// Returns `None` unless this key has encrypted `entry`.
    pub fn decrypt_entry(&self, mut entry: Entry) -> Option<(PartName, PaddedPath)> {
        self.apply_keystream(&mut entry);
        let (nonce, plaintext) = entry.split_at(NONCE_BYTES);
        (self.derive_nonce(plaintext) == nonce)
            .then_some((PartName(*plaintext.first_chunk()?), *plaintext.last_chunk()?))
    }
}

/// Stored as three little-endian `u32`. Only an owner sets more than `entry_count`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Summary {
    pub entry_count: u32,
    /// Whether the log may lack a shard of the manifest.
    pub lacks_shards: bool,
    /// Whether the log was damaged before it had a manifest, so that nothing names the lost shards.
    pub is_partial: bool,
}

impl Summary {
    fn encode(self) -> Vec<u8> {
        [self.entry_count, self.lacks_shards.into(), self.is_partial.into()].map(u32::to_le_bytes).concat()
    }

    fn decode(record: &[u8]) -> Option<Self> {
        let &[count, lacks_shards, is_partial] = record.as_chunks().0 else { return None };
        Some(Self {
            entry_count: u32::from_le_bytes(count),
            lacks_shards: lacks_shards[0] > 0,
            is_partial: is_partial[0] > 0,
        })
    }
}

fn get_segment(owner_id: RelayId, epoch: Epoch) -> SegmentId {
    SegmentId { kind: KIND, number: epoch.0 << u32::BITS | u64::from(owner_id.0) }
}

/// The relay's own manifests, and the copies that it keeps for others.
#[derive(Default)]
pub(super) struct Manifests(BTreeMap<(Epoch, RelayId), Summary>);

impl Manifests {
    pub fn load(storage: &Storage) -> Result<Self, StorageError> {
        let load_summary = |number: u64| {
            let record = storage.read(SegmentId { kind: KIND, number }, Location::FIRST).ok();
            let summary = record.and_then(|record| Summary::decode(&record));
            let key = (Epoch(number >> u32::BITS), RelayId(number as u32));
            (key, summary.unwrap_or(Summary { lacks_shards: true, ..Summary::default() }))
        };
        Ok(Self(storage.list(KIND)?.into_iter().map(load_summary).collect()))
    }

    pub fn get_summary(&self, owner_id: RelayId, epoch: Epoch) -> Option<Summary> {
        self.0.get(&(epoch, owner_id)).copied()
    }

    pub fn count_entries(&self, owner_id: RelayId, epoch: Epoch) -> u32 {
        self.get_summary(owner_id, epoch).unwrap_or_default().entry_count
    }

    /// Oldest first.
    pub fn list_summaries(&self, owner_id: RelayId) -> impl DoubleEndedIterator<Item = (Epoch, Summary)> {
        self.0.iter().filter(move |((_, id), _)| *id == owner_id).map(|(&(epoch, _), &summary)| (epoch, summary))
    }

    /// Lists each manifest's epoch and owner, oldest first.
    pub fn list_keys(&self) -> impl Iterator<Item = (Epoch, RelayId)> {
        self.0.keys().copied()
    }

    /// Returns the intact entries. After damage it lowers `entry_count`, so that another copy replaces the rest.
    pub fn read_entries(
        &mut self,
        storage: &Storage,
        owner_id: RelayId,
        epoch: Epoch,
    ) -> Result<BTreeSet<Entry>, StorageError> {
        let mut entries = BTreeSet::new();
        if let Some(summary) = self.0.get_mut(&(epoch, owner_id)) {
            storage.inspect_segment(get_segment(owner_id, epoch), |_, record| entries.extend(record.as_chunks().0))?;
            summary.entry_count = entries.len() as u32;
        }
        Ok(entries)
    }

    /// Adds `new_entries`, and applies `update` to the summary, which then has the new `entry_count`.
    pub fn merge_entries(
        &mut self,
        storage: &Storage,
        (owner_id, epoch): (RelayId, Epoch),
        new_entries: impl IntoIterator<Item = Entry>,
        update: impl FnOnce(&mut Summary),
    ) -> Result<(), StorageError> {
        let mut entries = self.read_entries(storage, owner_id, epoch)?;
        entries.extend(new_entries);
        let (entries, previous) =
            (Vec::from_iter(entries.into_iter().take(MAX_EPOCH_SHARDS)), self.get_summary(owner_id, epoch));
        let mut summary = Summary { entry_count: entries.len() as u32, ..previous.unwrap_or_default() };
        update(&mut summary);
        if previous != Some(summary) {
            let (header, pages) = (summary.encode(), entries.chunks(PAGE_LENGTH).map(<[Entry]>::as_flattened));
            storage.replace(get_segment(owner_id, epoch), [&header[..]].into_iter().chain(pages))?;
            self.0.insert((epoch, owner_id), summary);
        }
        Ok(())
    }

    pub fn remove_epochs_before(&mut self, storage: &Storage, end_epoch: Epoch) -> Result<(), StorageError> {
        while let Some(entry) = self.0.first_entry().filter(|entry| entry.key().0 < end_epoch) {
            storage.remove(get_segment(entry.key().1, entry.key().0))?;
            entry.remove();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn entry_decrypts_only_unchanged_and_with_its_relay_and_epoch() {
        let (test, name) = (TestNetwork::new(5), PartName([7; 32]));
        let create_key = |index: usize, epoch| ManifestKey::new(&test.relay_keys[index], Epoch(epoch));
        let entry = create_key(0, 5).encrypt_entry(&name, &[9; PATH_BYTES]);
        assert_eq!(create_key(0, 5).decrypt_entry(entry), Some((name, [9; PATH_BYTES])));
        assert!([create_key(1, 5), create_key(0, 6)].iter().all(|key| key.decrypt_entry(entry).is_none()));
        for index in 0..ENTRY_BYTES {
            let mut changed = entry;
            changed[index] ^= 1;
            assert_eq!(create_key(0, 5).decrypt_entry(changed), None);
        }
    }
}
