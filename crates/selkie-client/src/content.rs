//! The plaintext of a message: at most one displayed text, and a bounded number of silent items.
//!
//! | Version | After the version byte | Holds |
//! |---|---|---|
//! | 1 | A uid, a 32-bit length and the text | A text without a time, as release 0.3.0 has written it |
//! | 2 | A [`Stamp`], and records of a kind byte, a uid, a varint length and the content | Silent items, after a text if there is one |
//! | 3 | A [`Stamp`], a uid, the text and the byte 1 | A text alone |
//!
//! Zeros pad the plaintext to its size class.

use bytes::BufMut;
use prost::encoding::{decode_varint, encode_varint, encoded_len_varint};
use selkie_protocol::{Epoch, MAX_PAYLOAD_BYTES, PAYLOAD_OVERHEAD_BYTES, get_size_class};

use crate::invite::ENCRYPTION_OVERHEAD_BYTES;
use crate::order::STAMP_BYTES;
use crate::{MessageUid, Result, Stamp};

/// The most silent items in one message. Receivers drop a message with more.
pub const MAX_ITEMS: usize = 32;
/// What the plaintext of each size class has beyond the longest text of that class.
const FRAMING_BYTES: usize = PAYLOAD_OVERHEAD_BYTES - ENCRYPTION_OVERHEAD_BYTES;
/// The longest silent item.
pub const MAX_ITEM_BYTES: usize = MAX_PAYLOAD_BYTES - 3;
/// The kind of the items that [`Client::send_silent`](crate::Client::send_silent) sends.
pub(crate) const APPLICATION_KIND: ItemKind = ItemKind(3);
const UNDATED_VERSION: u8 = 1;
const RECORD_VERSION: u8 = 2;
const TEXT_VERSION: u8 = 3;
const TEXT_TERMINATOR: u8 = 1;
const PADDING_KIND: u8 = 0;
const TEXT_KIND: u8 = 1;
const _: () = assert!(1 + STAMP_BYTES + size_of::<MessageUid>() < FRAMING_BYTES);

/// What a silent item holds. Receivers skip the kinds that they do not know. 0 and 1 are reserved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ItemKind(pub u8);

/// Data that is never shown or counted as a message and wakes nobody.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// How to read `content`.
    pub kind: ItemKind,
    /// The same in every retry.
    pub uid: MessageUid,
    /// At most [`MAX_ITEM_BYTES`].
    pub content: Vec<u8>,
}

/// What one `message_id` carries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Content {
    /// The uid and payload of the displayed message.
    pub text: Option<(MessageUid, Vec<u8>)>,
    /// At most [`MAX_ITEMS`].
    pub items: Vec<Item>,
    /// Without one, the message is dated at the start of its epoch.
    pub stamp: Option<Stamp>,
}

impl Content {
    /// Returns the content of a message without silent items.
    pub fn from_text(uid: MessageUid, payload: &[u8]) -> Self {
        Self { text: Some((uid, payload.to_vec())), ..Self::default() }
    }

    /// Returns the stamp of this content in a message of `epoch`.
    pub(crate) fn get_stamp(&self, epoch: Epoch) -> Stamp {
        self.stamp.unwrap_or(epoch.start_time().into())
    }

    /// Returns the length of a text that needs the same size class.
    pub(crate) fn compute_payload_length(&self) -> usize {
        let text_length = self.text.as_ref().map(|(_, payload)| payload.len());
        if self.items.is_empty() {
            return text_length.unwrap_or(0);
        }
        let lengths = text_length.into_iter().chain(self.items.iter().map(|item| item.content.len()));
        let record_bytes =
            lengths.map(|length| 1 + size_of::<MessageUid>() + encoded_len_varint(length as u64) + length);
        (1 + STAMP_BYTES + record_bytes.sum::<usize>()).saturating_sub(FRAMING_BYTES)
    }

    /// Adds `item` unless that exceeds [`MAX_ITEMS`] or the size class of the text, and returns whether it did.
    pub(crate) fn try_add_item(&mut self, item: Item) -> bool {
        let max_length = self.text.as_ref().map_or(MAX_PAYLOAD_BYTES, |(_, payload)| payload.len());
        self.items.push(item);
        let size_classes = get_size_class(self.compute_payload_length()).ok().zip(get_size_class(max_length).ok());
        let fits = self.items.len() <= MAX_ITEMS && size_classes.is_some_and(|(actual, maximum)| actual <= maximum);
        self.items.truncate(self.items.len() - usize::from(!fits));
        fits
    }

    /// Returns the plaintext for `epoch`, padded to its size class.
    pub fn encode(&self, epoch: Epoch) -> Result<Vec<u8>> {
        let plaintext_bytes = get_size_class(self.compute_payload_length())? - ENCRYPTION_OVERHEAD_BYTES;
        let mut plaintext = Vec::with_capacity(plaintext_bytes);
        let lone_text = self.text.as_ref().filter(|_| self.items.is_empty());
        if let Some(((uid, payload), stamp)) = lone_text.zip(self.stamp) {
            plaintext.put_u8(TEXT_VERSION);
            plaintext.put_slice(&stamp.encode(epoch));
            plaintext.put_slice(&uid.0);
            plaintext.put_slice(payload);
            plaintext.put_u8(TEXT_TERMINATOR);
        } else if let Some((uid, payload)) = lone_text {
            plaintext.put_u8(UNDATED_VERSION);
            plaintext.put_slice(&uid.0);
            plaintext.put_u32_le(payload.len() as u32);
            plaintext.put_slice(payload);
        } else {
            plaintext.put_u8(RECORD_VERSION);
            plaintext.put_slice(&self.get_stamp(epoch).encode(epoch));
            let text = self.text.iter().map(|(uid, payload)| (TEXT_KIND, uid, payload));
            for (kind, uid, content) in
                text.chain(self.items.iter().map(|item| (item.kind.0, &item.uid, &item.content)))
            {
                plaintext.put_u8(kind);
                plaintext.put_slice(&uid.0);
                encode_varint(content.len() as u64, &mut plaintext);
                plaintext.put_slice(content);
            }
        }
        plaintext.resize(plaintext_bytes, PADDING_KIND);
        Ok(plaintext)
    }

    /// Returns `None` for an unknown version, a truncated record, a second text or more than [`MAX_ITEMS`] items.
    pub fn decode(epoch: Epoch, plaintext: &[u8]) -> Option<Self> {
        let (&version, rest) = plaintext.split_first()?;
        if version == UNDATED_VERSION {
            let (uid, rest) = rest.split_first_chunk()?;
            let (length, padded) = rest.split_first_chunk()?;
            return Some(Self::from_text(MessageUid(*uid), padded.get(..u32::from_le_bytes(*length) as usize)?));
        }
        let (stamp, rest) = rest.split_first_chunk()?;
        let content = match version {
            TEXT_VERSION => {
                let (uid, padded) = rest.split_first_chunk()?;
                let end_index = padded.iter().rposition(|&byte| byte != PADDING_KIND)?;
                Self::from_text(MessageUid(*uid), padded[..=end_index].strip_suffix(&[TEXT_TERMINATOR])?)
            }
            RECORD_VERSION => Self::decode_records(rest)?,
            _ => return None,
        };
        Some(Self { stamp: Some(Stamp::decode(epoch, stamp)), ..content })
    }

    fn decode_records(mut records: &[u8]) -> Option<Self> {
        let mut decoded = Self::default();
        while let Some((&kind, rest)) = records.split_first().filter(|(kind, _)| **kind != PADDING_KIND) {
            let (uid, mut rest) = rest.split_first_chunk()?;
            let length =
                decode_varint(&mut rest).ok()?.try_into().ok().filter(|&length| length <= MAX_PAYLOAD_BYTES)?;
            let (uid, content) = (MessageUid(*uid), rest.split_off(..length)?.to_vec());
            match kind {
                TEXT_KIND if decoded.text.is_none() => decoded.text = Some((uid, content)),
                _ if kind == TEXT_KIND || decoded.items.len() == MAX_ITEMS => return None,
                _ => decoded.items.push(Item { kind: ItemKind(kind), uid, content }),
            }
            records = rest;
        }
        Some(decoded)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use selkie_protocol::SIZE_CLASSES;

    use super::*;

    const UID: MessageUid = MessageUid([3; 16]);

    const EPOCH: Epoch = Epoch(912);

    fn create_dated(content: Content) -> Content {
        Content {
            stamp: Some(Stamp { time: EPOCH.end_time(), position: crate::BurstPosition::new(5, true) }),
            ..content
        }
    }

    fn create_item(kind: u8, length: usize) -> Item {
        Item { kind: ItemKind(kind), uid: MessageUid([kind; 16]), content: vec![7; length] }
    }

    #[test]
    fn items_round_trip_without_raising_the_size_class_of_their_text() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..300 {
            let capacity = SIZE_CLASSES[rng.random_range(0..SIZE_CLASSES.len())];
            let text =
                create_dated(Content::from_text(UID, &vec![rng.random_range(0..3); rng.random_range(0..=capacity)]));
            let mut content = if rng.random() { text.clone() } else { create_dated(Content::default()) };
            for _ in 0..rng.random_range(0..50) {
                let max_length = capacity >> rng.random_range(0..9);
                content.try_add_item(create_item(rng.random_range(2..=u8::MAX), rng.random_range(0..=max_length)));
            }
            let plaintext = content.encode(EPOCH).unwrap();
            assert!(content.text.is_none() || plaintext.len() == text.encode(EPOCH).unwrap().len());
            assert_eq!(Content::decode(EPOCH, &plaintext), Some(content));
        }
    }

    #[test]
    fn longest_text_and_longest_item_each_fit() {
        let mut text = create_dated(Content::from_text(UID, &vec![9; MAX_PAYLOAD_BYTES]));
        let mut silent = create_dated(Content::default());
        assert!(!text.try_add_item(create_item(2, 0)));
        assert!(!silent.try_add_item(create_item(2, MAX_ITEM_BYTES + 1)));
        assert!(silent.try_add_item(create_item(2, MAX_ITEM_BYTES)));
        for content in [text, silent] {
            assert_eq!(Content::decode(EPOCH, &content.encode(EPOCH).unwrap()), Some(content));
        }
    }

    #[test]
    fn text_of_200_bytes_leaves_36_for_an_item() {
        let mut content = Content::from_text(UID, &[9; 200]);
        assert!(!content.try_add_item(create_item(2, 37)));
        assert!(content.try_add_item(create_item(2, 36)));
    }

    #[test]
    fn second_text_excess_item_truncation_and_unknown_version_are_refused() {
        let two_texts = Content { items: vec![create_item(TEXT_KIND, 5)], ..Content::from_text(UID, b"first") };
        let excess = Content { items: vec![create_item(2, 0); MAX_ITEMS + 1], ..Content::default() };
        let valid = Content { items: vec![create_item(2, 100)], ..Content::default() }.encode(EPOCH).unwrap();
        let unknown_version = [&[4], &valid[1..]].concat();
        for plaintext in
            [&two_texts.encode(EPOCH).unwrap(), &excess.encode(EPOCH).unwrap(), &valid[..100], &unknown_version]
        {
            assert_eq!(Content::decode(EPOCH, plaintext), None);
        }
    }
}
