//! The root keys, and what the current one grants: its delegates and the issuer's keys.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;

use crate::{Hash, PublicKey, Rejection, RejectionCode, RelayKeys, RootChain, hash_parts, require_field, wire};

/// These four limits keep a [`wire::KeyChange`] within the size of a request.
const MAX_DELEGATE_COUNT: usize = 8;
const MAX_SENT_ROOT_COUNT: usize = 3;
const MAX_ANCESTOR_COUNT: usize = 16;
/// The issuer's current key and two former ones.
pub const MAX_ISSUER_KEY_COUNT: usize = 3;

/// A verified [`wire::KeyList`].
#[derive(Clone, Debug, PartialEq)]
pub struct KeyList {
    roots: Arc<RootChain>,
    grants: wire::Grants,
    /// Empty, like `signature`, until the root key has signed a list.
    encoded_grants: Bytes,
    signature: Bytes,
}

impl KeyList {
    /// The empty list of the network that has `roots`, a chain without records.
    pub(crate) fn new(roots: Arc<RootChain>) -> Self {
        Self { roots, grants: wire::Grants::default(), encoded_grants: Bytes::new(), signature: Bytes::new() }
    }

    /// Verifies a list whose root records continue this one's, and lacks the first `omitted_root_count` of them.
    pub(crate) fn verify_successor(&self, omitted_root_count: usize, list: &wire::KeyList) -> Result<Self, Rejection> {
        let roots = Arc::new(self.roots.merge_records(omitted_root_count, &list.roots)?);
        let is_empty = roots.records().is_empty() && *list == wire::KeyList::default();
        if !is_empty && !roots.get_root_key().has_signed(&hash_grants(&roots, &list.grants), &list.signature) {
            return Err(Rejection::new(RejectionCode::Unauthorized, "the key list is not signed by the root key"));
        }
        let grants = wire::Grants::decode(list.grants.clone())?;
        for (name, count, max_count) in [
            ("delegates", grants.delegates.len(), MAX_DELEGATE_COUNT),
            ("issuer keys", grants.issuer_keys.len(), MAX_ISSUER_KEY_COUNT),
        ] {
            if count > max_count {
                return Err(Rejection::malformed(format!(
                    "the key list has {count} {name}, expected at most {max_count}"
                )));
            }
        }
        grants.delegates.iter().try_for_each(|delegate| PublicKey::from_bytes(&delegate.public_key).map(drop))?;
        Ok(Self { roots, grants, encoded_grants: list.grants.clone(), signature: list.signature.clone() })
    }

    /// Encodes the list.
    pub fn to_wire(&self) -> wire::KeyList {
        let (roots, grants) = (self.roots.records().to_vec(), self.encoded_grants.clone());
        wire::KeyList { roots, grants, signature: self.signature.clone() }
    }

    /// Returns the request that makes this the registry's list.
    pub fn to_change(&self) -> wire::KeyChange {
        let mut keys = self.to_wire();
        let omitted_root_count = keys.roots.drain(..keys.roots.len().saturating_sub(MAX_SENT_ROOT_COUNT)).count();
        wire::KeyChange { omitted_root_count: omitted_root_count as u32, keys: Some(keys) }
    }

    /// Verifies `change`, and returns its list. That can be outdated, but has every root record of this one.
    pub fn verify_change(&self, change: &wire::KeyChange) -> Result<Self, Rejection> {
        self.verify_successor(change.omitted_root_count as usize, require_field("keys", change.keys.as_ref())?)
    }

    /// The root keys.
    pub fn roots(&self) -> &Arc<RootChain> {
        &self.roots
    }

    /// The delegates and the issuer's keys.
    pub fn grants(&self) -> &wire::Grants {
        &self.grants
    }

    /// The root key's signature, which identifies the list within its network.
    pub fn signature(&self) -> &Bytes {
        &self.signature
    }

    /// Whether a later release has signed grants that this one does not know.
    pub fn has_unknown_fields(&self) -> bool {
        self.grants.encoded_len() != self.encoded_grants.len()
    }

    /// Whether this list replaces `other`. A rotation does so whatever serial a thief has signed.
    pub fn supersedes(&self, other: &Self) -> bool {
        let get_position = |list: &Self| (list.roots.records().len(), list.grants.serial);
        self.roots.extends(&other.roots) && get_position(self) > get_position(other)
    }

    /// Whether this list is `other`, or the result of up to 16 edits of it. An edited outdated copy can supersede a list
    /// without descending from it, and then undoes its revocations.
    pub fn descends_from(&self, other: &Self) -> bool {
        self == other || other.get_id().is_none_or(|id| self.grants.ancestor_ids.contains(&id))
    }

    /// `None` for the empty list.
    fn get_id(&self) -> Option<u32> {
        self.signature.first_chunk().copied().map(u32::from_le_bytes)
    }

    /// Returns the list after `edit`, signed by `root_keys`.
    pub fn edit_grants(&self, root_keys: &RelayKeys, edit: impl FnOnce(&mut wire::Grants)) -> Result<Self, Rejection> {
        let mut grants = wire::Grants { serial: self.grants.serial.saturating_add(1), ..self.grants.clone() };
        edit(&mut grants);
        self.sign_grants(root_keys, &self.roots, &grants)
    }

    /// Returns the list in which the network's first root key names its successor.
    pub fn commit_successor(&self, root_keys: &RelayKeys, successor_key: PublicKey) -> Result<Self, Rejection> {
        if self.roots.get_successor_key().is_some() {
            let detail = "the root key has a successor already, which cannot be replaced";
            return Err(Rejection::new(RejectionCode::Conflict, detail));
        }
        self.check_root_key(root_keys)?;
        self.sign_grants(root_keys, &self.roots.sign_record(root_keys, successor_key, None)?, &self.grants)
    }

    /// Returns the list in which `successor_keys` are the root key, and name `next_key` as their own successor.
    /// `restore_hash` is that of the registry's last restore.
    pub fn rotate_root(
        &self,
        successor_keys: &RelayKeys,
        next_key: PublicKey,
        restore_hash: Option<Hash>,
    ) -> Result<Self, Rejection> {
        if self.roots.get_successor_key() != Some(successor_keys.public_key()) {
            return Err(Rejection::new(RejectionCode::Unauthorized, "the key is not the committed successor"));
        }
        let roots = self.roots.sign_record(successor_keys, next_key, restore_hash)?;
        self.sign_grants(successor_keys, &roots, &wire::Grants { serial: 0, ..self.grants.clone() })
    }

    /// Refuses any keys but the current root's.
    pub fn check_root_key(&self, keys: &RelayKeys) -> Result<(), Rejection> {
        if keys.public_key() != self.roots.get_root_key() {
            let detail =
                "the key is not the network's root key: its operator_key, or the successor that has replaced it";
            return Err(Rejection::new(RejectionCode::Unauthorized, detail));
        }
        Ok(())
    }

    fn sign_grants(&self, root_keys: &RelayKeys, roots: &RootChain, grants: &wire::Grants) -> Result<Self, Rejection> {
        let mut grants = grants.clone();
        grants.ancestor_ids.extend(self.get_id());
        grants.ancestor_ids.drain(..grants.ancestor_ids.len().saturating_sub(MAX_ANCESTOR_COUNT));
        let grants = Bytes::from(grants.encode_to_vec());
        let signature = root_keys.sign_digest(&hash_grants(roots, &grants));
        self.verify_successor(0, &wire::KeyList { roots: roots.records().to_vec(), grants, signature })
    }
}

fn hash_grants(roots: &RootChain, encoded: &[u8]) -> Hash {
    let record_count = (roots.records().len() as u32).to_le_bytes();
    hash_parts("selkie grants v1", &[&roots.network_id().0, &record_count, encoded])
}
