//! Field elements with distinct meanings, validated once when decoded.

use std::fmt;

use crate::field::{self, Fr, SCALAR_BYTES};

/// Why bytes are not a valid value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input has the wrong length.
    #[error("{name} has {actual} bytes, expected {expected}")]
    Length { name: &'static str, expected: usize, actual: usize },
    /// The integer is at or above the scalar field modulus.
    #[error("{name} is not below the scalar field modulus")]
    NonCanonical { name: &'static str },
    /// The type excludes zero.
    #[error("{name} must not be zero")]
    Zero { name: &'static str },
}

/// Checks that `bytes` is a canonical scalar, and non-zero unless `allows_zero`.
pub(crate) fn validate_scalar(
    name: &'static str,
    bytes: &[u8],
    allows_zero: bool,
) -> Result<[u8; SCALAR_BYTES], DecodeError> {
    let array = <[u8; SCALAR_BYTES]>::try_from(bytes).map_err(|_| DecodeError::Length {
        name,
        expected: SCALAR_BYTES,
        actual: bytes.len(),
    })?;
    if !field::is_canonical(&array) {
        return Err(DecodeError::NonCanonical { name });
    }
    if !allows_zero && array == [0; SCALAR_BYTES] {
        return Err(DecodeError::Zero { name });
    }
    Ok(array)
}

macro_rules! define_value {
    ($(#[$doc:meta])* $type:ident, name: $name:literal, allows_zero: $allows_zero:literal, is_private: $is_private:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $type([u8; SCALAR_BYTES]);

        impl $type {
            /// Decodes 32 little-endian bytes, which must be below the scalar field modulus.
            pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
                validate_scalar($name, bytes, $allows_zero).map(Self)
            }

            /// Returns the canonical little-endian encoding.
            pub fn as_bytes(&self) -> &[u8; SCALAR_BYTES] {
                &self.0
            }
        }

        impl From<$type> for Fr {
            fn from(value: $type) -> Fr {
                field::decode_scalar(&value.0).expect("values are canonical by construction")
            }
        }

        impl fmt::Debug for $type {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}(", stringify!($type))?;
                if $is_private {
                    formatter.write_str("<redacted>")?;
                } else {
                    self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))?;
                }
                formatter.write_str(")")
            }
        }
    };
}

macro_rules! define_from_scalar {
    ($($type:ident),+) => {$(
        impl $type {
            pub(crate) fn from_scalar(scalar: Fr) -> Self {
                Self(field::encode_scalar(scalar))
            }
        }
    )+};
}

define_value! {
    /// The hash of an identity secret: a member's leaf. Never zero, which is the empty leaf.
    Commitment, name: "commitment", allows_zero: false, is_private: true
}
define_value! {
    /// The identifier of one of a member's message slots under one external nullifier.
    Nullifier, name: "nullifier", allows_zero: true, is_private: true
}
define_value! {
    /// The root of the membership tree.
    MerkleRoot, name: "root", allows_zero: true, is_private: false
}
define_value! {
    /// The hash of a message, `x`. Never zero, because the share at zero is the secret.
    Signal, name: "signal", allows_zero: false, is_private: true
}
define_value! {
    /// The value `y` of a member's line at a signal.
    ShareValue, name: "share value", allows_zero: true, is_private: true
}
define_value! {
    /// The scope of a rate limit, such as one epoch of one network.
    ExternalNullifier, name: "external nullifier", allows_zero: true, is_private: false
}
define_value! {
    /// A leaf or inner node of the membership tree.
    TreeNode, name: "tree node", allows_zero: true, is_private: true
}
define_from_scalar!(Commitment, Nullifier, ShareValue, TreeNode);

impl Signal {
    /// Hashes `parts` under `domain`. Every part is length-prefixed, so bytes cannot move between parts.
    pub fn derive(domain: &str, parts: &[&[u8]]) -> Self {
        Self(hash_to_scalar(b"selkie signal v1", domain, parts))
    }
}

impl ExternalNullifier {
    /// Hashes `parts` under `domain`. Every part is length-prefixed, so bytes cannot move between parts.
    pub fn derive(domain: &str, parts: &[&[u8]]) -> Self {
        Self(hash_to_scalar(b"selkie external nullifier v1", domain, parts))
    }
}

impl TreeNode {
    /// The value of a leaf that holds no member.
    pub const EMPTY_LEAF: Self = Self([0; SCALAR_BYTES]);
}

impl From<Commitment> for TreeNode {
    fn from(commitment: Commitment) -> Self {
        Self(commitment.0)
    }
}

impl From<TreeNode> for MerkleRoot {
    fn from(node: TreeNode) -> Self {
        Self(node.0)
    }
}

/// Returns an integer in `2^253..2^254`, which is canonical and non-zero without a reduction.
fn hash_to_scalar(label: &[u8], domain: &str, parts: &[&[u8]]) -> [u8; SCALAR_BYTES] {
    let mut hasher = blake3::Hasher::new();
    for part in [label, domain.as_bytes()].iter().chain(parts) {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    let mut bytes = *hasher.finalize().as_bytes();
    bytes[SCALAR_BYTES - 1] = bytes[SCALAR_BYTES - 1] & 0x1f | 0x20;
    bytes
}

/// A point on a member's line. Two shares with one nullifier and different `x` reveal the secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Share {
    pub x: Signal,
    pub y: ShareValue,
}

/// The statement of a proof: a member under `root` made this share and nullifier with a `message_id` below `limit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PublicInputs {
    pub y: ShareValue,
    pub root: MerkleRoot,
    pub nullifier: Nullifier,
    pub x: Signal,
    pub external_nullifier: ExternalNullifier,
    pub limit: u16,
}

impl PublicInputs {
    /// The number of field elements in a statement.
    pub const COUNT: usize = 6;

    /// Returns the inputs as little-endian scalars, in the order of the verifying key.
    pub fn to_scalars(&self) -> [[u8; SCALAR_BYTES]; Self::COUNT] {
        let mut limit = [0; SCALAR_BYTES];
        limit[..2].copy_from_slice(&self.limit.to_le_bytes());
        [self.y.0, self.root.0, self.nullifier.0, self.x.0, self.external_nullifier.0, limit]
    }

    /// Returns the inputs as field elements, in the order of the verifying key.
    pub fn to_field_elements(&self) -> [Fr; Self::COUNT] {
        self.to_scalars().map(|bytes| field::decode_scalar(&bytes).expect("values are canonical by construction"))
    }
}
