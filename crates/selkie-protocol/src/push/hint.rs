//! Hints, by which a woken phone finds the chat to read.

use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::Handle;
use crate::{Epoch, Hash, hash_parts};

const NONCE_BYTES: usize = 6;

/// A nonce and a MAC of 6 bytes each. Without the chat's [`HintKey`], it is random.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Hint(pub [u8; 12]);

/// Creates and recognizes the hints of one chat.
#[derive(Clone)]
pub struct HintKey(Zeroizing<Hash>);

impl HintKey {
    /// Derives the key from a secret that the chat's senders and readers share.
    pub fn derive(chat_secret: &[u8]) -> Self {
        Self(Zeroizing::new(hash_parts("selkie hint key v1", &[chat_secret])))
    }

    fn compute_hint(&self, epoch: Epoch, nonce: &[u8]) -> Hint {
        let mac = hash_parts("selkie hint v1", &[&*self.0, &epoch.0.to_le_bytes(), nonce]);
        Hint(std::array::from_fn(|index| if index < NONCE_BYTES { nonce[index] } else { mac[index - NONCE_BYTES] }))
    }

    /// Returns the hint of the message with `message_uid`. It depends on `handle`, or the gateway would see which tokens
    /// shared a message.
    pub fn create_hint(&self, epoch: Epoch, message_uid: &[u8; 16], handle: &Handle) -> Hint {
        let nonce = hash_parts("selkie hint nonce v1", &[&*self.0, &epoch.0.to_le_bytes(), message_uid, &handle.0]);
        self.compute_hint(epoch, &nonce[..NONCE_BYTES])
    }

    /// Whether this key has created `hint` for `epoch`.
    pub fn has_created(&self, epoch: Epoch, hint: &Hint) -> bool {
        self.compute_hint(epoch, &hint.0[..NONCE_BYTES]).0.ct_eq(&hint.0).into()
    }
}
