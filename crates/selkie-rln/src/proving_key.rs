//! The proving key and its stored format.

use std::fmt;

use blstrs::{G1Affine, G2Affine};
use group::UncompressedEncoding;
use selkie_groth16::{G1_BYTES, G2_BYTES, KeyError, VerifyingKey};

use crate::circuit::{PUBLIC_VARIABLE_COUNT, VARIABLE_COUNT};
use crate::qap::DOMAIN_SIZE;

/// The version covers the circuit too: a key is usable only with the constraints that it was made for.
const FORMAT_VERSION: u8 = 1;
const MAGIC: &[u8; 7] = b"selkiep";
const C_BASE_COUNT: usize = VARIABLE_COUNT - PUBLIC_VARIABLE_COUNT + DOMAIN_SIZE;
const ENCODED_BYTES: usize = MAGIC.len()
    + 1
    + (1 + VARIABLE_COUNT + C_BASE_COUNT) * G1_BYTES
    + (2 + VARIABLE_COUNT) * G2_BYTES
    + blake3::OUT_LEN;

/// Why bytes are not a proving key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProvingKeyError {
    /// The input does not start with the format's magic bytes.
    #[error("the data is not a Selkie proving key")]
    UnknownFormat,
    /// The key is for another version of the format or circuit.
    #[error("proving key format version {0} is not supported, expected {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    /// The input is truncated or has trailing bytes.
    #[error("a proving key has {ENCODED_BYTES} bytes, but {0} were given")]
    Length(usize),
    /// The content does not match the checksum at its end.
    #[error("the proving key is corrupt: its checksum does not match")]
    Checksum,
    /// A point is not on its curve.
    #[error("the proving key contains a point that is not on the curve")]
    InvalidPoint,
}

/// A Groth16 proving key for the RLN circuit. It has no G1 copy of the B bases, which this prover does not use.
#[derive(Clone, PartialEq, Eq)]
pub struct ProvingKey {
    pub(crate) alpha: G1Affine,
    pub(crate) beta: G2Affine,
    pub(crate) delta: G2Affine,
    /// One base for each variable.
    pub(crate) a_bases: Vec<G1Affine>,
    /// One base for each variable.
    pub(crate) b_bases: Vec<G2Affine>,
    /// One base for each private variable, then one for each value of the quotient.
    pub(crate) c_bases: Vec<G1Affine>,
}

impl ProvingKey {
    /// Reads the format that [`to_bytes`](Self::to_bytes) writes.
    ///
    /// It checks that points are on the curve, but not their subgroup, which would take longer than a proof. A hostile
    /// key can break anonymity with valid points too, so the caller must pin the key by its hash.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ProvingKeyError> {
        let reader = &mut match bytes.strip_prefix(MAGIC).and_then(|rest| rest.split_first()) {
            Some((&FORMAT_VERSION, rest)) => rest,
            Some((&version, _)) => return Err(ProvingKeyError::UnsupportedVersion(version)),
            None => return Err(ProvingKeyError::UnknownFormat),
        };
        if bytes.len() != ENCODED_BYTES {
            return Err(ProvingKeyError::Length(bytes.len()));
        }
        let (content, checksum) = bytes.split_at(ENCODED_BYTES - blake3::OUT_LEN);
        if blake3::hash(content) != *checksum {
            return Err(ProvingKeyError::Checksum);
        }
        Ok(Self {
            alpha: read_point(reader)?,
            beta: read_point(reader)?,
            delta: read_point(reader)?,
            a_bases: read_points(reader, VARIABLE_COUNT)?,
            b_bases: read_points(reader, VARIABLE_COUNT)?,
            c_bases: read_points(reader, C_BASE_COUNT)?,
        })
    }

    /// Returns magic bytes, a version byte, the uncompressed points and a BLAKE3 checksum.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(ENCODED_BYTES);
        bytes.extend(MAGIC);
        bytes.push(FORMAT_VERSION);
        bytes.extend(self.alpha.to_uncompressed());
        bytes.extend([self.beta, self.delta].iter().flat_map(G2Affine::to_uncompressed));
        bytes.extend(self.a_bases.iter().flat_map(G1Affine::to_uncompressed));
        bytes.extend(self.b_bases.iter().flat_map(G2Affine::to_uncompressed));
        bytes.extend(self.c_bases.iter().flat_map(G1Affine::to_uncompressed));
        bytes.extend(*blake3::hash(&bytes).as_bytes());
        bytes
    }

    /// Returns the verifying key that has this key's alpha, beta and delta.
    pub(crate) fn build_verifying_key(
        &self,
        gamma: G2Affine,
        input_bases: &[G1Affine],
    ) -> Result<VerifyingKey, KeyError> {
        let [beta, gamma, delta] = [self.beta, gamma, self.delta].map(|point| point.to_uncompressed());
        let input_bases: Vec<_> = input_bases.iter().map(G1Affine::to_uncompressed).collect();
        VerifyingKey::from_points(&self.alpha.to_uncompressed(), &beta, &gamma, &delta, &input_bases)
    }
}

impl fmt::Debug for ProvingKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ProvingKey").field("delta", &self.delta).finish_non_exhaustive()
    }
}

fn read_points<P: UncompressedEncoding>(reader: &mut &[u8], count: usize) -> Result<Vec<P>, ProvingKeyError> {
    (0..count).map(|_| read_point(reader)).collect()
}

fn read_point<P: UncompressedEncoding>(reader: &mut &[u8]) -> Result<P, ProvingKeyError> {
    let mut encoding = P::Uncompressed::default();
    let bytes = reader.split_off(..encoding.as_ref().len()).expect("the total length was checked");
    encoding.as_mut().copy_from_slice(bytes);
    P::from_uncompressed_unchecked(&encoding).into_option().ok_or(ProvingKeyError::InvalidPoint)
}
