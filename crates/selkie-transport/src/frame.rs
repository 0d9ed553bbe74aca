//! The frame format: a 4-byte big-endian length, then that many bytes of a Protocol Buffers message.

use bytes::Bytes;
use prost::Message;

use crate::TransportError;

pub(crate) const HEADER_BYTES: usize = size_of::<u32>();

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;
const MAX_UNAUTHENTICATED_FRAME_BYTES: usize = 4 * KIB;
const MAX_MEMBER_FRAME_BYTES: usize = 576 * KIB;
const MAX_RELAY_FRAME_BYTES: usize = MIB;

/// The size limits of one end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameLimits {
    pub max_inbound_frame_bytes: usize,
    pub max_outbound_frame_bytes: usize,
    /// Bytes that may wait for the remote to read them.
    pub max_queued_bytes: usize,
}

impl FrameLimits {
    /// A phone's end of the connection to its proxy.
    pub const PHONE: Self = Self {
        max_inbound_frame_bytes: MAX_RELAY_FRAME_BYTES,
        max_outbound_frame_bytes: MAX_MEMBER_FRAME_BYTES,
        max_queued_bytes: 8 * MIB,
    };
    /// A proxy's end, before the phone has shown an admission proof.
    pub const UNAUTHENTICATED: Self = Self {
        max_inbound_frame_bytes: MAX_UNAUTHENTICATED_FRAME_BYTES,
        max_outbound_frame_bytes: MAX_RELAY_FRAME_BYTES,
        max_queued_bytes: 512 * KIB,
    };
    /// A proxy's end, after admission.
    pub const MEMBER: Self = Self {
        max_inbound_frame_bytes: MAX_MEMBER_FRAME_BYTES,
        max_outbound_frame_bytes: MAX_RELAY_FRAME_BYTES,
        max_queued_bytes: 24 * MIB,
    };
    /// Either end of a link between relays.
    pub const PEER: Self = Self {
        max_inbound_frame_bytes: MAX_RELAY_FRAME_BYTES,
        max_outbound_frame_bytes: MAX_RELAY_FRAME_BYTES,
        max_queued_bytes: 16 * MIB,
    };
}

/// Appends `message` to `output` as one frame.
///
/// # Panics
///
/// If the encoded message is 4 GiB or longer.
pub fn encode_frame(message: &impl Message, output: &mut Vec<u8>) {
    let start = output.len();
    output.extend_from_slice(&[0; HEADER_BYTES]);
    message.encode(output).expect("a Vec grows on demand");
    let length = u32::try_from(output.len() - start - HEADER_BYTES).expect("the message length fits in 32 bits");
    output[start..start + HEADER_BYTES].copy_from_slice(&length.to_be_bytes());
}

/// Splits a byte stream into frames.
///
/// Its memory follows the bytes that have arrived, never a claimed length, and is released between frames.
#[derive(Default)]
pub struct FrameDecoder {
    buffer: Vec<u8>,
    consumed_bytes: usize,
}

impl FrameDecoder {
    /// Adds received bytes.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.buffer.drain(..self.consumed_bytes);
        self.consumed_bytes = 0;
        self.buffer.extend_from_slice(bytes);
    }

    /// Removes the body of the next frame, if all of it has arrived.
    ///
    /// Each body is an allocation of its own, so a retained field keeps no other frame alive.
    pub fn pop_frame(&mut self, max_frame_bytes: usize) -> Result<Option<Bytes>, TransportError> {
        let Some((header, rest)) = self.buffer[self.consumed_bytes..].split_first_chunk() else {
            return Ok(None);
        };
        let length = u32::from_be_bytes(*header) as usize;
        if length > max_frame_bytes {
            return Err(TransportError::FrameTooLarge { length, maximum: max_frame_bytes });
        }
        let Some(body) = rest.get(..length).map(Bytes::copy_from_slice) else {
            return Ok(None);
        };
        self.consumed_bytes += HEADER_BYTES + length;
        if self.is_empty() {
            *self = Self::default();
        }
        Ok(Some(body))
    }

    /// Bytes that have arrived and are in no frame that was removed.
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffer.len() - self.consumed_bytes
    }

    /// Whether every received byte belongs to a frame that was removed.
    pub fn is_empty(&self) -> bool {
        self.get_buffered_bytes() == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_decode_identically_for_every_chunk_size() {
        let messages = [Vec::new(), vec![1u8; 3], vec![2; 300], Vec::new(), vec![3; 1]];
        let mut stream = Vec::new();
        messages.iter().for_each(|message| encode_frame(message, &mut stream));
        for chunk_size in 1..=stream.len() {
            let mut decoder = FrameDecoder::default();
            let mut decoded = Vec::new();
            for chunk in stream.chunks(chunk_size) {
                decoder.push_bytes(chunk);
                while let Some(body) = decoder.pop_frame(KIB).unwrap() {
                    decoded.push(Vec::<u8>::decode(body).unwrap());
                }
            }
            assert_eq!(decoded, messages);
            assert_eq!(decoder.buffer.capacity(), 0);
        }
    }

    /// Pitfall test (proofs): A truncated or oversized frame is an error and allocates nothing.
    #[test]
    fn claimed_length_allocates_nothing() {
        let mut decoder = FrameDecoder::default();
        decoder.push_bytes(&(MIB as u32).to_be_bytes());
        assert!(decoder.pop_frame(MIB).unwrap().is_none());
        assert!(decoder.buffer.capacity() < 64);
        assert!(matches!(decoder.pop_frame(MIB - 1), Err(TransportError::FrameTooLarge { length: MIB, .. })));
    }
}
