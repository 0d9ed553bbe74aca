//! Invite codes and published addresses.

use prost::Message;
use selkie_protocol::push::PushAddress;
use selkie_protocol::{Directory, InboxAddress, hash_parts, take_prefix};

use crate::code::{CodeError, decode_code, encode_code};

pub const INVITE_LABEL: &str = "selkie-contact1-";
pub const ADDRESS_LABEL: &str = "selkie-address1-";
/// The longest [`ContactCode::record_key_prefix`], which is a whole key.
const MAX_KEY_PREFIX_BYTES: usize = 32;
/// It exceeds the length of a code with that prefix.
const MAX_CODE_BYTES: usize = 256;

/// The address of one of a member's inboxes, after its big-endian generation. The member's current inbox has the greatest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Location(pub [u8; Self::BYTES]);

impl Location {
    pub const BYTES: usize = size_of::<u32>() + InboxAddress::BYTES;

    pub fn new(generation: u32, address: InboxAddress) -> Self {
        let bytes = [&generation.to_be_bytes()[..], address.as_bytes()].concat();
        Self(bytes.try_into().expect("the parts have Location::BYTES"))
    }

    /// Returns `None` unless `bytes` hold a valid address.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        bytes.try_into().ok().map(Self).filter(|location| location.get_address().is_some())
    }

    pub fn get_address(&self) -> Option<InboxAddress> {
        InboxAddress::from_bytes(&self.0[size_of::<u32>()..]).ok()
    }
}

/// What a stranger needs to introduce itself to a member.
#[derive(Clone, PartialEq, Eq)]
pub struct ContactCode {
    pub location: Location,
    /// See [`CodeKey`](super::cipher::CodeKey).
    pub public_key: [u8; 32],
    /// Wakes one of the member's devices.
    pub push_address: Option<PushAddress>,
    /// A push record whose key has this prefix replaces `push_address`. It is empty in a published address.
    pub record_key_prefix: Vec<u8>,
    /// In a published address, the [`hash_gateway_name`] of the gateway of `push_address`. See [`Self::resolve_push_address`].
    pub gateway_name_hash: Option<u64>,
}

fn hash_gateway_name(name: &str) -> u64 {
    u64::from_le_bytes(take_prefix(&hash_parts("selkie gateway name v1", &[name.as_bytes()])))
}

#[derive(Message)]
#[prost(skip_debug)]
struct EncodedCode {
    #[prost(bytes, tag = "1")]
    location: Vec<u8>,
    #[prost(bytes, tag = "2")]
    public_key: Vec<u8>,
    #[prost(bytes, tag = "3")]
    push_address: Vec<u8>,
    #[prost(bytes, tag = "4")]
    record_key_prefix: Vec<u8>,
    #[prost(fixed64, optional, tag = "5")]
    gateway_name_hash: Option<u64>,
}

impl ContactCode {
    /// Returns the published `address` with the name that its gateway has in `directory`.
    pub fn add_gateway_name(address: &str, directory: &Directory) -> Result<String, CodeError> {
        let code = Self::from_text(ADDRESS_LABEL, address)?;
        let gateway = code.push_address.and_then(|address| directory.get_gateway(address.gateway_id));
        Ok(Self { gateway_name_hash: gateway.map(|gateway| hash_gateway_name(&gateway.name)), ..code }
            .to_text(ADDRESS_LABEL))
    }

    /// Returns `push_address`, at the gateway that has taken its gateway's name if `directory` lacks that. An app registers by
    /// that name, and a published handle is the same at every gateway.
    pub fn resolve_push_address(&self, directory: &Directory) -> Option<PushAddress> {
        let address = self.push_address?;
        let find_successor = || {
            directory.gateways().iter().find(|gateway| Some(hash_gateway_name(&gateway.name)) == self.gateway_name_hash)
        };
        let gateway = directory.get_gateway(address.gateway_id).or_else(find_successor)?;
        Some(PushAddress { gateway_id: gateway.id, ..address })
    }

    pub fn encode(&self) -> Vec<u8> {
        let push_address = self.push_address.map(|address| address.to_bytes().into()).unwrap_or_default();
        let record_key_prefix = self.record_key_prefix.clone();
        EncodedCode {
            location: self.location.0.into(),
            public_key: self.public_key.into(),
            push_address,
            record_key_prefix,
            gateway_name_hash: self.gateway_name_hash,
        }
        .encode_to_vec()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let EncodedCode { location, public_key, push_address, record_key_prefix, gateway_name_hash } =
            EncodedCode::decode(bytes).ok()?;
        let push_address = PushAddress::from_bytes(&push_address).ok();
        let (location, public_key) = (Location::decode(&location)?, public_key.try_into().ok()?);
        Some(Self { location, public_key, push_address, record_key_prefix, gateway_name_hash })
    }

    /// Returns the text that users copy. `label` is [`INVITE_LABEL`] or [`ADDRESS_LABEL`].
    pub fn to_text(&self, label: &'static str) -> String {
        encode_code(label, &self.encode())
    }

    pub fn from_text(label: &'static str, text: &str) -> Result<Self, CodeError> {
        Self::decode(&decode_code(label, text)?)
            .filter(|code| code.record_key_prefix.len() <= MAX_KEY_PREFIX_BYTES)
            .ok_or(CodeError::Malformed)
    }

    /// Returns the `encoded` code of a record without an oversized field, which release 0.4.0 can have stored.
    pub fn remove_oversized_field(encoded: Vec<u8>) -> Vec<u8> {
        let code =
            Some(&encoded).filter(|encoded| encoded.len() > MAX_CODE_BYTES).and_then(|encoded| Self::decode(encoded));
        code.map_or(encoded, |code| Self { record_key_prefix: Vec::new(), ..code }.encode())
    }
}
