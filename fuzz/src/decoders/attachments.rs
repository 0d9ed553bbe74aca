//! The descriptors of attachments, which any writer of a chat can sign.

use ed25519_dalek::{Signer, SigningKey};
use selkie_client::Attachment;

const MAGIC: &[u8] = b"\xff\x00selkie-file\xc0\x9e\x01";
const SIGNING_SEED: [u8; 32] = [1; 32];

fn encode_field(tag: u8, content: &[u8]) -> Vec<u8> {
    [&[tag << 3 | 2, content.len() as u8], content].concat()
}

/// Returns a descriptor of an empty file, without its magic number and signature.
pub fn build_descriptor() -> Vec<u8> {
    let verifying_key = SigningKey::from_bytes(&SIGNING_SEED).verifying_key().to_bytes();
    let header = [(1, &[2; 32][..]), (2, &verifying_key), (4, &[3; 32]), (5, b"../a.jpg")];
    let header = header.map(|(tag, content)| encode_field(tag, content)).concat();
    let location = [encode_field(2, &[4; 32]), encode_field(3, &[1, 2, 3, 4, 5])].concat();
    [vec![header.len() as u8], header, encode_field(1, &location)].concat()
}

pub fn decode_descriptor(input: &[u8]) -> bool {
    let mut payload = [MAGIC, input].concat();
    payload.extend(SigningKey::from_bytes(&SIGNING_SEED).sign(&payload).to_bytes());
    let attachment = Attachment::from_payload(&payload);
    attachment.inspect(|file| assert!(!file.file_name.contains('/') && !file.file_name.starts_with('.'))).is_some()
}
