//! From the content of a part to its shards and back: padding, encryption and Reed-Solomon coding.

use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305, XNonce};
use selkie_protocol::{Epoch, MAX_PART_BYTES, PART_UNIT_BYTES};
pub use selkie_protocol::{decode_shards, encode_shards};
use selkie_rln::Nullifier;
use zeroize::ZeroizeOnDrop;

use crate::invite::ENCRYPTION_OVERHEAD_BYTES;

/// The bytes of the file in each part but the last.
pub const PART_CONTENT_BYTES: usize = MAX_PART_BYTES - ENCRYPTION_OVERHEAD_BYTES;

/// Returns the length of the ciphertext of a part with `content_bytes`.
pub fn count_part_bytes(content_bytes: usize) -> usize {
    (content_bytes + ENCRYPTION_OVERHEAD_BYTES).next_multiple_of(PART_UNIT_BYTES)
}

/// The random key of one file.
#[derive(Clone, ZeroizeOnDrop)]
pub struct FileKey(pub [u8; 32]);

impl FileKey {
    /// Pads and encrypts `content`, for the attempt under `nullifier`.
    ///
    /// The nonce follows from the attempt's epoch and id. Two attempts therefore have no bytes in common, by which a
    /// store could link their nullifiers.
    pub fn encrypt_part(&self, part_index: usize, (epoch, nullifier): (Epoch, &Nullifier), content: &[u8]) -> Vec<u8> {
        let (aad, mut nonce) = ((part_index as u64).to_le_bytes(), XNonce::default());
        let mut hasher = blake3::Hasher::new_derive_key("selkie part nonce v1");
        hasher.update(&self.0).update(&aad).update(&epoch.0.to_le_bytes()).update(nullifier.as_bytes());
        hasher.finalize_xof().fill(&mut nonce);
        let mut padded = content.to_vec();
        padded.resize(count_part_bytes(content.len()) - ENCRYPTION_OVERHEAD_BYTES, 0);
        let ciphertext = self.create_cipher().encrypt(&nonce, Payload { msg: &padded, aad: &aad });
        [&nonce[..], &ciphertext.expect("a part is far below the AEAD's limit")].concat()
    }

    /// Returns the first `content_bytes` of the plaintext, or `None` unless `ciphertext` is this file's part `part_index`.
    pub fn decrypt_part(&self, part_index: usize, ciphertext: &[u8], content_bytes: usize) -> Option<Vec<u8>> {
        let (nonce, msg) = ciphertext.split_first_chunk()?;
        let payload = Payload { msg, aad: &(part_index as u64).to_le_bytes() };
        let mut content = self.create_cipher().decrypt(<&XNonce>::from(nonce), payload).ok()?;
        content.truncate(content_bytes);
        (content.len() == content_bytes).then_some(content)
    }

    fn create_cipher(&self) -> XChaCha20Poly1305 {
        XChaCha20Poly1305::new((&self.0).into())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, RngExt, SeedableRng};
    use selkie_protocol::PartLayout;

    use super::*;

    const KEY: FileKey = FileKey([1; 32]);

    fn create_nullifier(byte: u8) -> Nullifier {
        Nullifier::from_bytes(&[byte; 32]).unwrap()
    }

    #[test]
    fn any_sufficient_shards_give_the_content_and_one_fewer_gives_nothing() {
        let rng = &mut StdRng::seed_from_u64(1);
        for content_bytes in [0, 1, PART_UNIT_BYTES - 40, PART_UNIT_BYTES - 39, 200_000, PART_CONTENT_BYTES] {
            let mut content = vec![0; content_bytes];
            rng.fill_bytes(&mut content);
            let ciphertext = KEY.encrypt_part(3, (Epoch(7), &create_nullifier(1)), &content);
            for shard_count in [5, rng.random_range(6..10), 10] {
                let layout = PartLayout::new(shard_count, ciphertext.len()).unwrap();
                let mut shards = Vec::from_iter(encode_shards(layout, ciphertext.clone()).into_iter().enumerate());
                assert_eq!(shards.len(), shard_count);
                shards.shuffle(rng);
                let decode = |count| decode_shards(layout, &shards[..count].iter().cloned().collect());
                assert_eq!(decode(layout.data_shard_count() - 1), None);
                let decoded = decode(layout.data_shard_count()).unwrap();
                assert_eq!(KEY.decrypt_part(3, &decoded, content_bytes).unwrap(), content);
                assert_eq!(KEY.decrypt_part(4, &decoded, content_bytes), None);
            }
        }
    }

    #[test]
    fn attempts_of_one_part_have_no_block_in_common() {
        let attempts = [(7, 1), (7, 2), (8, 1)];
        let ciphertexts =
            attempts.map(|(epoch, byte)| KEY.encrypt_part(0, (Epoch(epoch), &create_nullifier(byte)), b""));
        let blocks = std::collections::BTreeSet::from_iter(ciphertexts.iter().flat_map(|bytes| bytes.chunks(8)));
        assert_eq!(blocks.len(), attempts.len() * PART_UNIT_BYTES / 8);
    }
}
