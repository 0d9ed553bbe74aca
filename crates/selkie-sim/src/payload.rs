//! The plaintext of simulated messages: a [`MessageKey`], then filler that depends on the key and the length.

use selkie_client::Attachment;

use crate::history::MessageKey;

const KEY_BYTES: usize = 8;

/// Returns the payload of `size` bytes, or of 8 if `size` is less, that identifies `key`.
pub fn encode_payload(key: MessageKey, size: usize) -> Vec<u8> {
    let mut payload = vec![0; size.max(KEY_BYTES)];
    let length = payload.len() as u64;
    let (prefix, filler) = payload.split_at_mut(KEY_BYTES);
    prefix.copy_from_slice(&key.0.to_le_bytes());
    blake3::Hasher::new().update(prefix).update(&length.to_le_bytes()).finalize_xof().fill(filler);
    payload
}

/// Returns the key in `payload`, or [`MessageKey::UNKNOWN`] if the payload was altered or truncated. A file has it as its
/// thumbnail.
pub fn decode_payload(payload: &[u8]) -> MessageKey {
    let attachment = Attachment::from_payload(payload);
    let payload = attachment.as_ref().map_or(payload, |attachment| &attachment.thumbnail);
    let key = payload.first_chunk().map(|prefix| MessageKey(u64::from_le_bytes(*prefix)));
    key.filter(|key| encode_payload(*key, payload.len()) == payload).unwrap_or(MessageKey::UNKNOWN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_intact_payload_yields_its_key() {
        let key = MessageKey(77);
        let mut payload = encode_payload(key, 200);
        assert_eq!((payload.len(), decode_payload(&payload)), (200, key));
        assert_eq!(decode_payload(&encode_payload(key, 0)), key);
        assert_eq!(decode_payload(&payload[..199]), MessageKey::UNKNOWN);
        payload[100] ^= 1;
        assert_eq!(decode_payload(&payload), MessageKey::UNKNOWN);
    }
}
