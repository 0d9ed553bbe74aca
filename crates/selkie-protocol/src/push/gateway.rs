//! The directory's gateways.

use std::fmt;

use bytes::Bytes;
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};

use crate::directory::{MAX_LABEL_BYTES, check_address, check_label};
use crate::network::decode_hex;
use crate::{PublicKey, Rejection, RelayKeys, SealingKey, wire};

/// Forwarders send each token to every gateway, so their traffic grows with this number.
pub const MAX_GATEWAYS: usize = 8;

/// The first four bytes of a gateway's public key, big-endian. The registry lists no two gateways with one id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GatewayId(pub u32);

impl From<PublicKey> for GatewayId {
    fn from(public_key: PublicKey) -> Self {
        Self(public_key.relay_id().0)
    }
}

impl fmt::Display for GatewayId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}", self.0)
    }
}

/// A validated gateway entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GatewayInfo {
    /// Derived from `public_key`.
    pub id: GatewayId,
    /// Verifies the gateway's TLS handshakes.
    pub public_key: PublicKey,
    /// Senders seal tokens to it.
    pub sealing_key: SealingKey,
    /// The name by which an app selects its vendor's gateway.
    pub name: String,
    /// `host:port`, for phones and relays.
    pub address: String,
}

impl GatewayInfo {
    /// Validates an entry. Its labels must be printable ASCII without spaces.
    pub fn from_wire(entry: wire::GatewayEntry) -> Result<Self, Rejection> {
        check_label("gateway name", &entry.name, MAX_LABEL_BYTES)?;
        check_address("gateway address", &entry.address)?;
        let (public_key, sealing_key) =
            (PublicKey::from_bytes(&entry.public_key)?, SealingKey::from_bytes(&entry.sealing_key)?);
        Ok(Self { id: public_key.into(), public_key, sealing_key, name: entry.name, address: entry.address })
    }

    /// Encodes the entry.
    pub fn to_wire(&self) -> wire::GatewayEntry {
        wire::GatewayEntry {
            public_key: Bytes::copy_from_slice(self.public_key.as_bytes()),
            sealing_key: Bytes::copy_from_slice(&self.sealing_key.to_bytes()),
            name: self.name.clone(),
            address: self.address.clone(),
        }
    }
}

/// Refuses too many gateways, and two with one id or name.
pub fn check_gateways(gateways: &[GatewayInfo]) -> Result<(), Rejection> {
    if gateways.len() > MAX_GATEWAYS {
        return Err(Rejection::malformed(format!("a network can have at most {MAX_GATEWAYS} gateways")));
    }
    for (index, GatewayInfo { id, name, .. }) in gateways.iter().enumerate() {
        if gateways[..index].iter().any(|other| other.id == *id || other.name == *name) {
            return Err(Rejection::malformed(format!("another gateway has the id {id} or the name {name}")));
        }
    }
    Ok(())
}

/// A gateway's `entry.toml`, or one `[[gateways]]` table of the network file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewaySection {
    /// The name by which an app selects the gateway.
    pub name: String,
    /// `host:port`.
    pub address: String,
    /// The gateway's Ed25519 key.
    pub public_key: String,
    /// The gateway's X25519 key.
    pub sealing_key: String,
}

impl GatewaySection {
    /// Describes the gateway that has `keys`.
    pub fn new(keys: &RelayKeys, name: &str, address: &str) -> Self {
        let (public_key, sealing_key) =
            (HEXLOWER.encode(keys.public_key().as_bytes()), HEXLOWER.encode(&keys.sealing_key().to_bytes()));
        Self { name: name.into(), address: address.into(), public_key, sealing_key }
    }

    /// The gateway's directory entry.
    pub fn to_wire(&self) -> Result<wire::GatewayEntry, Rejection> {
        Ok(wire::GatewayEntry {
            public_key: decode_hex("public_key", &self.public_key)?.to_vec().into(),
            sealing_key: decode_hex("sealing_key", &self.sealing_key)?.to_vec().into(),
            name: self.name.clone(),
            address: self.address.clone(),
        })
    }
}
