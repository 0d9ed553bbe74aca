//! The issuer's private keys: the current one, and former ones that the network still accepts.

use selkie_protocol::Network;
use selkie_voucher::{IssuerPublicKey, IssuerSecretKey};

use super::{InvitationKey, OpenError};

pub struct SigningKey {
    pub secret_key: IssuerSecretKey,
    pub invitation_key: InvitationKey,
    id: String,
    /// A former key only repeats signatures, for a phone that has lost the answer.
    pub is_former: bool,
}

pub struct SigningKeys {
    /// The current one first.
    keys: Vec<SigningKey>,
    /// That of the network's first key.
    default_id: String,
}

impl SigningKeys {
    /// Refuses a key that does not have its role in the network file's key list.
    pub fn new(network: &Network, key: IssuerSecretKey, former_keys: Vec<IssuerSecretKey>) -> Result<Self, OpenError> {
        let listed = network.list_issuer_keys(&network.keys);
        let find_index = |key: &IssuerSecretKey| {
            listed.iter().position(|der| IssuerPublicKey::from_der(der) == Ok(key.get_public_key()))
        };
        if find_index(&key) != Some(0) {
            return Err(OpenError::WrongKey);
        }
        if former_keys.iter().any(|key| find_index(key).is_none_or(|index| index == 0)) {
            return Err(OpenError::WrongFormerKey);
        }
        let first_key: IssuerPublicKey = network.file.issuer.public_key.parse().map_err(|_| OpenError::WrongKey)?;
        let keys = [key].into_iter().chain(former_keys).enumerate().map(|(index, secret_key)| SigningKey {
            invitation_key: InvitationKey::new(&secret_key),
            id: secret_key.get_public_key().compute_id(),
            secret_key,
            is_former: index > 0,
        });
        Ok(Self { keys: keys.collect(), default_id: first_key.compute_id() })
    }

    /// Returns whether the current key is not the network's first.
    pub fn is_rotated(&self) -> bool {
        self.keys[0].id != self.default_id
    }

    /// Returns all keys, the current one first.
    pub fn list_keys(&self) -> &[SigningKey] {
        &self.keys
    }

    /// Returns the key with a request's `key_id`.
    pub fn find_key(&self, key_id: Option<&str>) -> Option<&SigningKey> {
        self.keys.iter().find(|key| key.id.eq_ignore_ascii_case(key_id.unwrap_or(&self.default_id)))
    }
}
