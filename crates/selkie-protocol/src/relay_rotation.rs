//! A relay's public keys over time. Its id and its seats outlast a rotation, and each epoch keeps the key that it had.

use std::sync::Arc;

use crate::{Directory, Epoch, Hash, PublicKey, Rejection, RelayInfo, RelayKeys, Roster, hash_parts, wire};

/// A relay tries each of its keys on a sealed request that it cannot open.
pub const MAX_RELAY_KEY_COUNT: usize = 8;

/// A key that a rotation has replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FormerKey {
    /// It verifies the relay's signatures in the epochs before `end_epoch`.
    pub public_key: PublicKey,
    /// The first epoch of the next key.
    pub end_epoch: Epoch,
}

impl FormerKey {
    pub(crate) fn decode_list(keys: &[wire::FormerKey]) -> Result<Vec<Self>, Rejection> {
        if keys.len() >= MAX_RELAY_KEY_COUNT {
            return Err(Rejection::malformed(format!("a relay can have at most {MAX_RELAY_KEY_COUNT} keys")));
        }
        let decode_key = |key: &wire::FormerKey| {
            Ok(Self { public_key: PublicKey::from_bytes(&key.public_key)?, end_epoch: Epoch(key.end_epoch) })
        };
        keys.iter().map(decode_key).collect()
    }

    pub(crate) fn to_wire(self) -> wire::FormerKey {
        wire::FormerKey { public_key: self.public_key.to_wire(), end_epoch: self.end_epoch.0 }
    }
}

impl wire::RelayEntry {
    /// Returns the key from which the relay's id is derived.
    pub fn decode_first_key(&self) -> Result<PublicKey, Rejection> {
        PublicKey::from_bytes(self.former_keys.first().map_or(&self.public_key, |former| &former.public_key))
    }

    /// Returns what a former key signs to show that the relay has chosen the entry's newer keys.
    pub fn hash_keys(&self) -> Hash {
        let former_keys = self.former_keys.iter().map(|former| &former.public_key);
        let keys = former_keys.chain([&self.public_key, &self.sealing_key]).map(|key| &key[..]);
        hash_parts("selkie relay keys v1", &Vec::from_iter(keys))
    }
}

impl RelayInfo {
    /// All keys of a directory's entry, oldest first.
    pub fn list_keys(&self) -> impl Iterator<Item = PublicKey> + Clone {
        self.former_keys.iter().map(|former| former.public_key).chain([self.public_key])
    }

    /// The key from which the id is derived.
    pub fn get_first_key(&self) -> PublicKey {
        self.former_keys.first().map_or(self.public_key, |former| former.public_key)
    }

    /// The key of a directory's entry that signs in `epoch`.
    pub fn get_signing_key(&self, epoch: Epoch) -> PublicKey {
        self.former_keys
            .iter()
            .find(|former| epoch < former.end_epoch)
            .map_or(self.public_key, |former| former.public_key)
    }

    /// Whether the key of `epoch`, or a later one, has signed `digest`.
    pub fn has_signed_since(&self, epoch: Epoch, digest: &Hash, signature: &[u8]) -> bool {
        let ended_count = self.former_keys.iter().take_while(|former| former.end_epoch <= epoch).count();
        self.list_keys().skip(ended_count).any(|key| key.has_signed(digest, signature))
    }

    /// Returns the entry for the roster of `epoch`, whose `public_key` is that epoch's.
    pub(crate) fn bind_epoch(self: &Arc<Self>, epoch: Epoch) -> Arc<Self> {
        match self.get_signing_key(epoch) {
            public_key if public_key == self.public_key => self.clone(),
            public_key => Arc::new(Self { public_key, ..Self::clone(self) }),
        }
    }
}

impl Directory {
    /// The relay whose newest key is `public_key`.
    pub fn find_relay(&self, public_key: &PublicKey) -> Option<&Arc<RelayInfo>> {
        let mut candidates = self.get_relay(public_key.relay_id()).into_iter().chain(self.relays());
        candidates.find(|relay| relay.public_key == *public_key)
    }
}

impl RelayKeys {
    /// The keys that sign under `roster`. Falls back to the newest ones.
    pub fn select_for_roster(&self, roster: &Roster) -> &Self {
        roster.get_relay(self.relay_id()).and_then(|entry| self.find_version(&entry.public_key)).unwrap_or(self)
    }

    /// The keys that sign in `epoch` by `entry`, the relay's own in a directory. Falls back to the newest ones.
    pub fn select_for_epoch(&self, entry: Option<&RelayInfo>, epoch: Epoch) -> &Self {
        entry.and_then(|entry| self.find_version(&entry.get_signing_key(epoch))).unwrap_or(self)
    }
}
