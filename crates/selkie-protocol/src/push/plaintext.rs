//! What a gateway tells a device.

use bytes::{Buf, BufMut};

use super::Hint;
use crate::{Epoch, Timestamp};

/// The wake-ups that one push lists. Earlier ones that were merged into it show as a gap.
pub const MAX_PUSH_WAKES: usize = 16;
/// The length of a test push's code.
pub const CODE_BYTES: usize = 16;
/// The length of every sealed push: the nonce, the plaintext and the authentication tag.
pub const PUSH_BYTES: usize = 12 + PLAINTEXT_BYTES + 16;

const PLAINTEXT_BYTES: usize = 22 + MAX_PUSH_WAKES * Wake::BYTES;
const TEST_KIND: u8 = 1;
const WAKES_KIND: u8 = 2;

/// One token that the gateway has accepted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Wake {
    /// The slot of the token's handle.
    pub slot: u8,
    /// The epoch of the message.
    pub epoch: Epoch,
    /// Identifies the chat.
    pub hint: Hint,
}

impl Wake {
    /// The encoded length.
    pub const BYTES: usize = 17;

    /// Encodes the wake-up.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let mut bytes = [self.slot; Self::BYTES];
        bytes[1..5].copy_from_slice(&(self.epoch.0 as u32).to_le_bytes());
        bytes[5..].copy_from_slice(&self.hint.0);
        bytes
    }

    /// Decodes a wake-up.
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let [slot, a, b, c, d, hint @ ..] = *bytes;
        Self { slot, epoch: Epoch(u32::from_le_bytes([a, b, c, d]).into()), hint: Hint(hint) }
    }
}

/// A device's newest wake-ups. The gateway numbers each device's wake-ups from 1.
#[derive(Clone, PartialEq, Eq)]
pub struct WakeList {
    /// The gateway's time when it sealed the push.
    pub time: Timestamp,
    /// When the gateway began to number. It begins again after the loss of its journal.
    pub start_time: Timestamp,
    /// The number of the last of `wakes`.
    pub last_number: u32,
    /// At most [`MAX_PUSH_WAKES`], with consecutive numbers.
    pub wakes: Vec<Wake>,
}

/// The plaintext of a push.
#[derive(Clone, PartialEq, Eq)]
pub enum Push {
    /// Shows that the endpoint reaches the device, which returns `code` in a `SetEndpoint`.
    Test {
        /// Valid for this device and endpoint only.
        code: [u8; CODE_BYTES],
    },
    /// Messages are waiting.
    Wakes(WakeList),
}

impl Push {
    /// Pads the encoding, so that the push service cannot count the wake-ups.
    pub fn encode(&self) -> Vec<u8> {
        let mut buffer = Vec::with_capacity(PUSH_BYTES);
        match self {
            Self::Test { code } => {
                buffer.put_u8(TEST_KIND);
                buffer.put_slice(code);
            }
            Self::Wakes(WakeList { time, start_time, last_number, wakes }) => {
                let wakes = &wakes[wakes.len().saturating_sub(MAX_PUSH_WAKES)..];
                buffer.put_u8(WAKES_KIND);
                buffer.put_u64_le(time.0);
                buffer.put_u64_le(start_time.0);
                buffer.put_u32_le(*last_number);
                buffer.put_u8(wakes.len() as u8);
                wakes.iter().for_each(|wake| buffer.put_slice(&wake.to_bytes()));
            }
        }
        buffer.resize(PLAINTEXT_BYTES, 0);
        buffer
    }

    /// Decodes a plaintext.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        match bytes.try_get_u8().ok()? {
            TEST_KIND => Some(Self::Test { code: *bytes.first_chunk()? }),
            WAKES_KIND => {
                let (time, start_time) =
                    (Timestamp(bytes.try_get_u64_le().ok()?), Timestamp(bytes.try_get_u64_le().ok()?));
                let last_number = bytes.try_get_u32_le().ok()?;
                let count = usize::from(bytes.try_get_u8().ok()?);
                let wakes = bytes.as_chunks().0.get(..count)?.iter().map(Wake::from_bytes).collect();
                Some(Self::Wakes(WakeList { time, start_time, last_number, wakes }))
            }
            _ => None,
        }
    }
}

/// The newest push that a device has handled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PushCursor {
    /// Its [`WakeList::time`].
    pub time: Timestamp,
    /// Its [`WakeList::last_number`], or at first that of the `DeviceStatus`.
    pub last_number: u32,
}

impl PushCursor {
    /// Returns the new wake-ups of `list`, and whether the device has missed any others. A replayed or overtaken push has
    /// neither. A later push with a lower number means that the gateway was restored from a backup.
    ///
    /// The numbers start again with each registration. An earlier push with a higher number is from the former one, and must not
    /// move the cursor past the present one's wake-ups.
    pub fn advance<'a>(&mut self, list: &'a WakeList) -> (&'a [Wake], bool) {
        let new_count = match list.last_number.checked_sub(self.last_number) {
            _ if list.start_time > self.time && self.last_number > 0 => usize::MAX,
            Some(count @ 1..) if list.time < self.time => return (&list.wakes, count as usize > list.wakes.len()),
            Some(count @ 1..) => count as usize,
            None if list.time > self.time => usize::MAX,
            _ => return (&[], false),
        };
        *self = Self { time: list.time.max(list.start_time).max(self.time), last_number: list.last_number };
        (&list.wakes[list.wakes.len().saturating_sub(new_count)..], new_count > list.wakes.len())
    }
}
