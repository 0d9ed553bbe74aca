//! The verifying key and its stored format.

use std::collections::HashMap;

use blstrs::{G1Affine, G2Affine};
use group::CurveAffine;

use crate::encoding::{decode_g1, decode_g2};
use crate::{G1Bytes, G2Bytes, KeyError, PointError};

/// The most public inputs that a key may have.
pub const MAX_PUBLIC_INPUTS: usize = 1 << 16;

const FORMAT_VERSION: u8 = 1;

/// A Groth16 verifying key whose points are all valid group elements.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifyingKey {
    pub(crate) alpha: G1Affine,
    pub(crate) beta: G2Affine,
    pub(crate) gamma: G2Affine,
    pub(crate) delta: G2Affine,
    /// The constant term, then one base for each public input (`IC` in snarkjs).
    pub(crate) input_bases: Vec<G1Affine>,
}

impl VerifyingKey {
    /// Validates uncompressed points. `input_bases` is the constant term, then one base for each public input.
    pub fn from_points(
        alpha: &G1Bytes,
        beta: &G2Bytes,
        gamma: &G2Bytes,
        delta: &G2Bytes,
        input_bases: &[G1Bytes],
    ) -> Result<Self, KeyError> {
        if !(1..=MAX_PUBLIC_INPUTS + 1).contains(&input_bases.len()) {
            return Err(KeyError::InputBaseCount(input_bases.len()));
        }
        let name_error = |name: &str, reason| KeyError::InvalidPoint { name: name.to_owned(), reason };
        let decode_base = |(index, bytes)| match decode_g1(bytes) {
            // The base of an input that no constraint uses.
            Err(PointError::Infinity) => Ok(G1Affine::default()),
            result => result.map_err(|reason| name_error(&format!("IC[{index}]"), reason)),
        };
        Ok(Self {
            alpha: decode_g1(alpha).map_err(|reason| name_error("alpha", reason))?,
            beta: decode_g2(beta).map_err(|reason| name_error("beta", reason))?,
            gamma: decode_g2(gamma).map_err(|reason| name_error("gamma", reason))?,
            delta: decode_g2(delta).map_err(|reason| name_error("delta", reason))?,
            input_bases: input_bases.iter().enumerate().map(decode_base).collect::<Result<_, _>>()?,
        })
    }

    /// Reads the format that [`to_bytes`](Self::to_bytes) writes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, KeyError> {
        let length_error = || KeyError::Length(bytes.len());
        let (&version, rest) = bytes.split_first().ok_or_else(length_error)?;
        if version != FORMAT_VERSION {
            return Err(KeyError::UnsupportedVersion(version));
        }
        let (alpha, rest) = rest.split_first_chunk().ok_or_else(length_error)?;
        let (beta, rest) = rest.split_first_chunk().ok_or_else(length_error)?;
        let (gamma, rest) = rest.split_first_chunk().ok_or_else(length_error)?;
        let (delta, rest) = rest.split_first_chunk().ok_or_else(length_error)?;
        let (&base_count, rest) = rest.split_first_chunk().ok_or_else(length_error)?;
        match rest.as_chunks() {
            (input_bases, []) if input_bases.len() == u32::from_be_bytes(base_count) as usize => {
                Self::from_points(alpha, beta, gamma, delta, input_bases)
            }
            _ => Err(length_error()),
        }
    }

    /// A version byte, then alpha, beta, gamma, delta, the number of input bases (32 bits, big-endian) and the bases.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = vec![FORMAT_VERSION];
        bytes.extend(self.alpha.to_uncompressed());
        bytes.extend([self.beta, self.gamma, self.delta].iter().flat_map(G2Affine::to_uncompressed));
        bytes.extend((self.input_bases.len() as u32).to_be_bytes());
        bytes.extend(self.input_bases.iter().flat_map(G1Affine::to_uncompressed));
        bytes
    }

    /// Refuses a key whose points show that its trapdoor is public, as when a phase of its setup had no contribution,
    /// or that a proof does not bind every public input. Only the setup's transcript shows that a key is sound.
    pub fn check_setup(&self) -> Result<(), KeyError> {
        // snarkjs always uses the generator as gamma, which is sound.
        let public_points = [("the generator", G2Affine::generator()), ("gamma", self.gamma)];
        check_independence(public_points, [("delta".into(), self.delta), ("beta".into(), self.beta)])?;
        let public_points = [("the generator", G1Affine::generator()), ("the identity", G1Affine::identity())];
        let bases = self.input_bases.iter().enumerate().map(|(index, &base)| (format!("IC[{index}]"), base));
        check_independence(public_points, [("alpha".into(), self.alpha)].into_iter().chain(bases))
    }

    /// The number of public inputs that a statement has under this key.
    pub fn public_input_count(&self) -> usize {
        self.input_bases.len() - 1
    }
}

/// Checks that, up to the sign, each of `random_points` differs from the others and from `public_points`.
fn check_independence<P: CurveAffine>(
    public_points: [(&str, P); 2],
    random_points: impl IntoIterator<Item = (String, P)>,
) -> Result<(), KeyError> {
    let encode_unsigned = |point: P| point.to_bytes().as_ref().min((-point).to_bytes().as_ref()).to_vec();
    let mut names = HashMap::from(public_points.map(|(name, point)| (encode_unsigned(point), name.to_owned())));
    random_points.into_iter().try_for_each(|(name, point)| match names.insert(encode_unsigned(point), name.clone()) {
        Some(other_name) => Err(KeyError::Degenerate { name, other_name }),
        None => Ok(()),
    })
}
