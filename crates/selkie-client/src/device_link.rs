//! An identity code as an encrypted file and a short key, because a QR code holds only about 20 channels.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use rand::RngExt;
use zeroize::Zeroizing;

use crate::code::{CodeError, decode_code, encode_code};

const KEY_LABEL: &str = "selkie-link1-";
/// Precedes the ciphertext. Each key encrypts one file, so the nonce is zero.
const FILE_HEADER: &[u8] = b"selkie-link1\n";

/// The two parts of an [identity code](crate::Client::export_identity). Neither reveals anything but its size without
/// the other.
#[derive(Clone)]
pub struct DeviceLink {
    /// 73 characters, to show as a QR code.
    pub key: String,
    /// Can travel through storage or a service that the user does not trust.
    pub file: Vec<u8>,
}

impl DeviceLink {
    /// Encrypts `identity_code` under a new key.
    pub fn from_code(identity_code: &str) -> Self {
        let key = Zeroizing::new(rand::rng().random::<[u8; 32]>());
        let ciphertext = ChaCha20Poly1305::new((&*key).into()).encrypt(&Nonce::default(), identity_code.as_bytes());
        let file = [FILE_HEADER, &ciphertext.expect("a code is below the cipher's limit")].concat();
        Self { key: encode_code(KEY_LABEL, &*key), file }
    }

    /// Returns the identity code, for [`Client::import_identity`](crate::Client::import_identity).
    pub fn to_code(&self) -> Result<String, CodeError> {
        let key = decode_code(KEY_LABEL, &self.key)?;
        let cipher = ChaCha20Poly1305::new_from_slice(&key).map_err(|_| CodeError::Malformed)?;
        let ciphertext = self.file.strip_prefix(FILE_HEADER).ok_or(CodeError::WrongFile)?;
        let plaintext = cipher.decrypt(&Nonce::default(), ciphertext).map_err(|_| CodeError::WrongFile)?;
        String::from_utf8(plaintext).map_err(|_| CodeError::Malformed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_opens_only_whole_and_with_its_own_key() {
        let [link, other] = [(); 2].map(|()| DeviceLink::from_code("secret code"));
        assert_eq!((link.key.len(), link.to_code()), (73, Ok("secret code".into())));
        assert!(!link.file.windows(6).any(|window| window == b"secret"));
        assert_eq!(DeviceLink { key: other.key, ..link.clone() }.to_code(), Err(CodeError::WrongFile));
        for index in 0..link.file.len() {
            let (mut damaged, mut truncated) = (link.clone(), link.clone());
            damaged.file[index] ^= 1;
            truncated.file.truncate(index);
            assert_eq!(
                [damaged.to_code(), truncated.to_code()],
                [Err(CodeError::WrongFile), Err(CodeError::WrongFile)]
            );
        }
    }
}
