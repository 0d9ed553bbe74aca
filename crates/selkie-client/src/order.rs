//! The order of a chat's messages. `journal/message-order.md` has the reasons.
//!
//! A sender dates each message once, and every retry carries that time inside its ciphertext. It is written as an age at the
//! close of the message's epoch, so no message can claim a later time than relays accept it.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use selkie_protocol::{Epoch, Timestamp, take_prefix};

use crate::Error;

pub(crate) const STAMP_BYTES: usize = 6;
const POSITION_BITS: u32 = 14;
/// [`BurstPosition::number`] wraps around at this value.
const NUMBER_MODULUS: u16 = 1 << (POSITION_BITS - 1);
/// 198 days. An older message is dated this long before the close of its epoch.
const MAX_AGE_MS: u64 = (1 << (8 * STAMP_BYTES as u32 - POSITION_BITS)) - 1;

/// A message's position in its chat, which is the same for every subscriber. Its `Display` form has 32 hexadecimal digits, and
/// sorts in the same way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SortKey {
    /// The network time at which the sender claims to have written the message.
    pub time: Timestamp,
    /// A hash of the message's id and payload, which orders the messages of one millisecond.
    pub tiebreak: u64,
}

impl SortKey {
    /// Keeps 63 bits of the message's `digest`, because SQLite's integers are signed.
    pub(crate) fn new(time: Timestamp, digest: &[u8; 32]) -> Self {
        Self { time, tiebreak: u64::from_le_bytes(take_prefix(digest)) >> 1 }
    }

    /// Whether the time is over an epoch before the start of `epoch`, in which relays have certified the message.
    pub(crate) fn is_before(self, epoch: Epoch) -> bool {
        self.time < epoch.previous().start_time()
    }
}

impl fmt::Display for SortKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}{:016x}", self.time.0, self.tiebreak)
    }
}

impl FromStr for SortKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let is_valid = text.len() == 32 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
        let value = u128::from_str_radix(text, 16).ok().filter(|_| is_valid).ok_or(Error::InvalidSortKey)?;
        Ok(Self { time: Timestamp((value >> 64) as u64), tiebreak: value as u64 })
    }
}

/// Where a text is in a *burst*: a series of one device's texts to one chat, which can overtake each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BurstPosition {
    /// It has 13 bits, starts at a pseudorandom value in each epoch, and grows by one with each text. A retry in a later epoch has 0.
    pub number: u16,
    /// Whether the text with the previous number is in the same epoch.
    pub has_predecessor: bool,
}

impl BurstPosition {
    pub(crate) fn new(number: u64, has_predecessor: bool) -> Self {
        Self { number: (number % u64::from(NUMBER_MODULUS)) as u16, has_predecessor }
    }

    /// Returns the number of the text for which a receiver waits.
    pub(crate) fn get_previous_number(self) -> Option<u16> {
        self.has_predecessor.then(|| (self.number + NUMBER_MODULUS - 1) % NUMBER_MODULUS)
    }
}

/// What a sender says about the position of its message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// See [`SortKey::time`].
    pub time: Timestamp,
    /// Unlike `time`, it differs between the copies of a message.
    pub position: BurstPosition,
}

impl From<Timestamp> for Stamp {
    fn from(time: Timestamp) -> Self {
        Self { time, position: BurstPosition::default() }
    }
}

impl Stamp {
    pub(crate) fn encode(self, epoch: Epoch) -> [u8; STAMP_BYTES] {
        let age_ms = epoch.close_time().0.saturating_sub(self.time.0).min(MAX_AGE_MS);
        let position = (self.position.number % NUMBER_MODULUS) << 1 | u16::from(self.position.has_predecessor);
        take_prefix(&(age_ms << POSITION_BITS | u64::from(position)).to_le_bytes())
    }

    pub(crate) fn decode(epoch: Epoch, encoded: &[u8; STAMP_BYTES]) -> Self {
        let value = encoded.iter().rfold(0, |value, &byte| value << 8 | u64::from(byte));
        let time = epoch.close_time() - Duration::from_millis(value >> POSITION_BITS);
        Self { time, position: BurstPosition::new(value >> 1, value & 1 == 1) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH: Epoch = Epoch(30_000_000);

    #[test]
    fn stamp_is_the_same_in_every_later_epoch() {
        let stamp = Stamp { time: EPOCH.close_time(), position: BurstPosition::new(u64::MAX, true) };
        for epoch in [0, 1, 197 * 1440].map(|offset| Epoch(EPOCH.0 + offset)) {
            assert_eq!(Stamp::decode(epoch, &stamp.encode(epoch)), stamp);
        }
    }

    #[test]
    fn no_stamp_is_later_than_the_close_of_its_epoch() {
        let encodings = [[0; STAMP_BYTES], [0xff; STAMP_BYTES], Stamp::from(Timestamp(u64::MAX)).encode(EPOCH)];
        assert!(encodings.iter().all(|encoded| Stamp::decode(EPOCH, encoded).time <= EPOCH.close_time()));
    }

    #[test]
    fn burst_numbers_wrap_around() {
        let [last, first] = [8191, 8192].map(|number| BurstPosition::new(number, true));
        assert_eq!((first.number, first.get_previous_number()), (0, Some(last.number)));
    }

    #[test]
    fn text_form_sorts_like_the_key() {
        let keys =
            [(9, u64::MAX), (16, 2), (16, 16)].map(|(time, tiebreak)| SortKey { time: Timestamp(time), tiebreak });
        assert!(keys.is_sorted() && keys.map(|key| key.to_string()).is_sorted());
    }
}
