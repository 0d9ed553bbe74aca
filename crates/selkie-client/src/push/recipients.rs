//! Which devices a message wakes, and their tokens.
//!
//! A text has tokens for the devices that fit, among those that the sender knows of. Spare ids then carry *follow-ups*: silent
//! messages with that text's tokens for the rest of a large group, and for devices whose records the sender has read only since.
//!
//! The author's own devices in a group count as recipients, and get padding. Otherwise the token count and the follow-ups would show
//! who has written a text.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use selkie_protocol::push::{Handle, HintKey, MAX_TOKENS, PushAddress, TOKEN_COUNTS, Tokens};
use selkie_protocol::{Directory, Epoch, hash_parts};
use zeroize::Zeroizing;

use crate::{MessageUid, Result};

/// The tokens of every direct text, so that their number does not tell recipients apart.
const DIRECT_TOKEN_COUNT: usize = TOKEN_COUNTS[1];
pub const MAX_FOLLOW_UPS: usize = 3;
/// The most devices of a group that one text and its follow-ups wake.
pub const MAX_WOKEN_DEVICES: usize = (1 + MAX_FOLLOW_UPS) * MAX_TOKENS;
/// In a larger group these are the longest known, so that invented devices cannot displace them. The others are drawn for each text.
const SENIOR_COUNT: usize = MAX_WOKEN_DEVICES / 2;

/// Devices of a chat, and the text that they are woken for.
pub struct Recipients {
    /// Without duplicates, and by priority.
    pub addresses: Vec<PushAddress>,
    /// The devices of this member in a group. Those among `addresses` get padding.
    pub own_addresses: Vec<PushAddress>,
    pub is_direct: bool,
    pub text_uid: MessageUid,
    pub hint_key: HintKey,
    /// A secret of the member, which stays secret after a slashing.
    pub uid_key: Zeroizing<[u8; 32]>,
}

impl Recipients {
    /// Keeps the addresses that the text's next message has room for, after earlier ones have reached `woken`.
    pub fn select_addresses(&mut self, woken: &[PushAddress]) {
        if self.addresses.len() > MAX_WOKEN_DEVICES {
            let rng =
                &mut StdRng::from_seed(hash_parts("selkie recipient order v1", &[&*self.uid_key, &self.text_uid.0]));
            self.addresses[SENIOR_COUNT..].shuffle(rng);
        }
        self.addresses.retain(|address| !woken.contains(address));
        self.addresses.truncate(if self.is_direct { DIRECT_TOKEN_COUNT } else { MAX_TOKENS });
    }

    /// Returns the tokens that a message of `epoch` carries for the text of `text_epoch`. A retry in the same epoch gets the same
    /// bytes and so keeps its id, and one in another epoch has none in common with it.
    pub fn create_tokens(&self, directory: &Directory, epoch: Epoch, text_epoch: Epoch) -> Result<Tokens> {
        let is_listed = |address: &PushAddress| directory.get_gateway(address.gateway_id).is_some();
        let mut addresses = Vec::from_iter(self.addresses.iter().copied().filter(is_listed));
        let min_count = if self.is_direct { DIRECT_TOKEN_COUNT } else { addresses.len() };
        addresses.retain(|address| !self.own_addresses.contains(address));
        // The seed covers all that is sealed, because an ephemeral key must not encrypt two plaintexts.
        let [epoch_bytes, text_epoch_bytes] = [epoch, text_epoch].map(|epoch| epoch.0.to_le_bytes());
        let hint = self.hint_key.create_hint(text_epoch, &self.text_uid.0, &Handle([0; 16]));
        let parts = [
            &*self.uid_key,
            &self.text_uid.0[..],
            &epoch_bytes,
            &text_epoch_bytes,
            &hint.0,
            &encode_addresses(&addresses),
        ];
        let rng = &mut StdRng::from_seed(hash_parts("selkie token seed v1", &parts));
        Ok(Tokens::seal(directory, &addresses, min_count, text_epoch, &self.hint_key, &self.text_uid.0, rng)?)
    }
}

pub fn encode_addresses(addresses: &[PushAddress]) -> Vec<u8> {
    addresses.iter().flat_map(PushAddress::to_bytes).collect()
}

pub fn decode_addresses(encoded: &[u8]) -> Vec<PushAddress> {
    encoded.chunks(PushAddress::BYTES).filter_map(|bytes| PushAddress::from_bytes(bytes).ok()).collect()
}
