//! The secrets that have replaced a channel's first one, each from an epoch on.

use std::collections::BTreeMap;
use std::ops::Range;

use selkie_protocol::Epoch;
use zeroize::Zeroizing;

use crate::Invite;

/// The most rotations of one channel.
pub const MAX_ROTATIONS: usize = 1024;
/// A little-endian 32-bit epoch, and the secret.
const ENTRY_BYTES: usize = 36;

/// Devices can learn rotations in any order, and end with the same ones.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Rotations(BTreeMap<Epoch, Invite>);

impl Rotations {
    pub fn decode(encoded: &[u8]) -> Self {
        let mut rotations = Self::default();
        for entry in encoded.as_chunks::<ENTRY_BYTES>().0 {
            let (epoch, secret) = entry.split_at(4);
            let epoch = Epoch(u32::from_le_bytes(epoch.try_into().expect("it has 4 bytes")).into());
            rotations
                .0
                .insert(epoch, Invite::from_bytes(secret.try_into().expect("it has 32 bytes")).with_first_epoch(epoch));
        }
        rotations
    }

    pub fn encode(&self) -> Zeroizing<Vec<u8>> {
        self.encode_last(self.0.len())
    }

    /// Encodes the latest `rotation_count` rotations.
    pub fn encode_last(&self, rotation_count: usize) -> Zeroizing<Vec<u8>> {
        let entries = (self.0.iter().skip(self.0.len().saturating_sub(rotation_count)))
            .flat_map(|(epoch, invite)| (epoch.0 as u32).to_le_bytes().into_iter().chain(*invite.expose_secret()));
        Zeroizing::new(entries.collect())
    }

    /// Returns the rotations, oldest first.
    pub fn list_invites(&self) -> impl DoubleEndedIterator<Item = &Invite> + ExactSizeIterator {
        self.0.values()
    }

    pub fn get_latest(&self) -> Option<&Invite> {
        self.0.values().next_back()
    }

    /// Returns the secret of `epoch`, unless that is the channel's first.
    pub fn find_secret(&self, epoch: Epoch) -> Option<&Invite> {
        self.0.range(..=epoch).next_back().map(|(_, invite)| invite)
    }

    /// Returns the secret that starts in `first_epoch`.
    pub fn get_starting_secret(&self, first_epoch: Epoch) -> Option<&Invite> {
        self.0.get(&first_epoch)
    }

    /// Returns an invite from `secret` that takes precedence over all rotations, and starts as early from `min_epoch` on as that
    /// allows. It replaces a latest rotation that starts no earlier, whose secret then fixes at most 8 bytes of it.
    pub fn create_successor(&self, mut secret: [u8; 32], min_epoch: Epoch) -> Invite {
        let get_prefix = |secret: &[u8; 32]| u64::from_be_bytes(*secret.first_chunk().expect("it has 32 bytes"));
        let first_epoch = match self.0.range(min_epoch..).next_back() {
            None => min_epoch,
            Some((&epoch, latest)) => {
                get_prefix(latest.expose_secret()).checked_add(1).map_or(epoch.next(), |prefix| {
                    secret[..8].copy_from_slice(&prefix.to_be_bytes());
                    epoch
                })
            }
        };
        Invite::from_bytes(secret).with_first_epoch(first_epoch)
    }

    /// Adds `invite` from `first_epoch` on, and returns the epochs that it governs if it is new. Of two secrets for one epoch, the
    /// greater counts.
    pub fn insert(&mut self, first_epoch: Epoch, invite: &Invite) -> Option<Range<u64>> {
        if self.0.get(&first_epoch).is_some_and(|other| other.expose_secret() >= invite.expose_secret()) {
            return None;
        }
        self.0.insert(first_epoch, invite.clone().with_first_epoch(first_epoch));
        let next_epoch = self.0.range(first_epoch.next()..).next().map(|(epoch, _)| epoch.0);
        Some(first_epoch.0..next_epoch.unwrap_or(i64::MAX.cast_unsigned()))
    }
}
