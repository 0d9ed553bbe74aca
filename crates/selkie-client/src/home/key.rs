//! The key of an encrypted home.
//!
//! SQLCipher encrypts the working database and its backups with the key itself. The key file is written as a whole, and is
//! *sealed*: [`SEALED_HEADER`], a hash of the key, a nonce and the XChaCha20-Poly1305 ciphertext.

use std::fmt;

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use data_encoding::HEXLOWER;
use selkie_protocol::take_prefix;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{Error, Result};

const SEALED_HEADER: &[u8] = b"selkie-keys1\n";
const NONCE_BYTES: usize = 24;

/// 32 random bytes that encrypt a home and its backups. It is not stretched, so a password will not do. `Debug` does not print it.
#[derive(Clone, ZeroizeOnDrop)]
pub struct HomeKey([u8; 32]);

impl From<[u8; 32]> for HomeKey {
    fn from(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }
}

impl TryFrom<&[u8]> for HomeKey {
    type Error = Error;

    fn try_from(bytes: &[u8]) -> Result<Self> {
        bytes.try_into().map(Self).map_err(|_| Error::InvalidHomeKey { length: bytes.len() })
    }
}

impl fmt::Debug for HomeKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("HomeKey")
    }
}

impl HomeKey {
    /// Returns SQLCipher's form of a raw key.
    pub(crate) fn to_sqlcipher_key(&self) -> Zeroizing<String> {
        Zeroizing::new(format!("x'{}'", *Zeroizing::new(HEXLOWER.encode(&self.0))))
    }

    /// Encrypts `content`. The nonce is its keyed hash, so an unchanged file needs no write.
    pub(crate) fn seal_file(&self, content: &[u8]) -> Vec<u8> {
        let nonce_key = Zeroizing::new(blake3::derive_key("selkie key file nonce v1", &self.0));
        let nonce: [u8; NONCE_BYTES] = take_prefix(blake3::keyed_hash(&nonce_key, content).as_bytes());
        let ciphertext =
            self.create_cipher().encrypt(&nonce.into(), content).expect("the file is below the cipher's limit");
        [SEALED_HEADER, &self.derive_id(), &nonce, &ciphertext].concat()
    }

    /// Decrypts a [sealed](is_sealed) `file`. Returns `None` if it is damaged, and fails if another key has sealed it.
    pub(crate) fn unseal_file(&self, file: &[u8]) -> Result<Option<Zeroizing<Vec<u8>>>> {
        let Some((id, rest)) = file[SEALED_HEADER.len()..].split_first_chunk() else { return Ok(None) };
        let content = rest.split_first_chunk::<NONCE_BYTES>().and_then(|(nonce, ciphertext)| {
            self.create_cipher().decrypt(nonce.into(), ciphertext).ok().map(Zeroizing::new)
        });
        if content.is_none() && *id != self.derive_id() { Err(Error::WrongHomeKey) } else { Ok(content) }
    }

    fn derive_id(&self) -> [u8; 32] {
        blake3::derive_key("selkie home key id v1", &self.0)
    }

    fn create_cipher(&self) -> XChaCha20Poly1305 {
        XChaCha20Poly1305::new((&*Zeroizing::new(blake3::derive_key("selkie key file encryption v1", &self.0))).into())
    }
}

pub(crate) fn is_sealed(file: &[u8]) -> bool {
    file.starts_with(SEALED_HEADER)
}
