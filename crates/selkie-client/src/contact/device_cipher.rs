//! Encrypts for some of a member's devices, so that the encrypting device cannot decrypt the result.
//!
//! The bytes are an X25519 key, the number of recipients, the content key's seed masked for each of them, and the content.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use curve25519_dalek::MontgomeryPoint;
use selkie_protocol::{hash_parts, take_prefix};
use zeroize::Zeroizing;

pub const MAX_RECIPIENTS: usize = 16;
const SEED_BYTES: usize = 16;
/// How much longer than its plaintext a ciphertext can be.
pub const MAX_OVERHEAD_BYTES: usize = 32 + 1 + MAX_RECIPIENTS * SEED_BYTES + 16;

pub fn compute_public_key(secret: &[u8; 32]) -> [u8; 32] {
    MontgomeryPoint::mul_base_clamped(*secret).0
}

/// Encrypts for the first [`MAX_RECIPIENTS`] of `public_keys`. `entropy` must be secret, and must not be stored.
pub fn encrypt(public_keys: &[[u8; 32]], plaintext: &[u8], entropy: &[u8; 32]) -> Vec<u8> {
    let public_keys = &public_keys[..public_keys.len().min(MAX_RECIPIENTS)];
    let secret = Zeroizing::new(hash_parts("selkie device cipher secret v1", &[entropy, plaintext]));
    let seed = Zeroizing::new(take_prefix(&hash_parts("selkie device cipher seed v1", &[&*secret])));
    let own_key = compute_public_key(&secret);
    let mut ciphertext = [&own_key[..], &[public_keys.len() as u8]].concat();
    for public_key in public_keys {
        ciphertext.extend(apply_mask(&seed, MontgomeryPoint(*public_key).mul_clamped(*secret), &own_key));
    }
    // Each key encrypts one plaintext, so the nonce is constant.
    let sealed = create_cipher(&seed).encrypt(&[0; 24].into(), plaintext);
    [ciphertext, sealed.expect("an item is far below the AEAD's limit")].concat()
}

/// Returns `None` unless `secret` is that of a recipient.
pub fn decrypt(secret: &[u8; 32], ciphertext: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
    let (peer_key, rest) = ciphertext.split_first_chunk()?;
    let (&recipient_count, rest) = rest.split_first()?;
    let (masked_seeds, sealed) = rest.split_at_checked(usize::from(recipient_count) * SEED_BYTES)?;
    let point = MontgomeryPoint(*peer_key).mul_clamped(*secret);
    let open =
        |masked_seed| create_cipher(&apply_mask(masked_seed, point, peer_key)).decrypt(&[0; 24].into(), sealed).ok();
    masked_seeds.as_chunks().0.iter().take(MAX_RECIPIENTS).find_map(open).map(Zeroizing::new)
}

fn apply_mask(seed: &[u8; SEED_BYTES], point: MontgomeryPoint, message_key: &[u8; 32]) -> [u8; SEED_BYTES] {
    let mask = hash_parts("selkie device cipher mask v1", &[&point.0, message_key]);
    std::array::from_fn(|index| seed[index] ^ mask[index])
}

fn create_cipher(seed: &[u8; SEED_BYTES]) -> XChaCha20Poly1305 {
    XChaCha20Poly1305::new(&hash_parts("selkie device cipher key v1", &[seed]).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recipient_decrypts_and_only_an_intact_ciphertext() {
        let public_keys = Vec::from_iter((1..=17).map(|byte| compute_public_key(&[byte; 32])));
        let ciphertext = encrypt(&public_keys, b"text", &[0; 32]);
        assert_eq!(ciphertext.len(), 4 + MAX_OVERHEAD_BYTES);
        for byte in 0..=17 {
            let expected = (1..=16).contains(&byte).then(|| b"text".to_vec().into());
            assert_eq!(decrypt(&[byte; 32], &ciphertext), expected);
        }
        assert!((0..ciphertext.len()).all(|length| decrypt(&[1; 32], &ciphertext[..length]).is_none()));
    }
}
