//! Reading a snarkjs `.zkey` file.

use ark_ff::{BigInteger, PrimeField};
use blst::{blst_fp, blst_fp2};
use blstrs::{G1Affine, G2Affine};
use rayon::prelude::*;
use selkie_groth16::{G1_BYTES, G2_BYTES};

use super::container::{Reader, find_section};
use super::{ImportError, ImportedKeys};
use crate::circuit::{PUBLIC_VARIABLE_COUNT, VARIABLE_COUNT};
use crate::field::Fr;
use crate::qap::DOMAIN_SIZE;
use crate::{ProvingKey, PublicInputs};

const PROTOCOL_SECTION: u32 = 1;
const HEADER_SECTION: u32 = 2;
const INPUT_BASES_SECTION: u32 = 3;
const A_BASES_SECTION: u32 = 5;
const B_G2_BASES_SECTION: u32 = 7;
const C_BASES_SECTION: u32 = 8;
const QUOTIENT_BASES_SECTION: u32 = 9;
const CONTRIBUTIONS_SECTION: u32 = 10;

const GROTH16_PROTOCOL_ID: u32 = 1;
const CIRCUIT_HASH_BYTES: usize = 64;

/// Reads the keys and checks the file's parameters and every point that they use.
pub fn read_zkey(bytes: &[u8]) -> Result<ImportedKeys, ImportError> {
    let open_section = |id| find_section(b"zkey", bytes, id);
    if open_section(PROTOCOL_SECTION)?.read_u32()? != GROTH16_PROTOCOL_ID {
        return Err(ImportError::WrongProofSystem);
    }
    let header = &mut open_section(HEADER_SECTION)?;
    check_parameters(header)?;
    let alpha = read_point(header, "alpha")?;
    header.read_bytes(G1_BYTES)?;
    let (beta, gamma) = (read_point(header, "beta")?, read_point(header, "gamma")?);
    header.read_bytes(G1_BYTES)?;
    let delta = read_point(header, "delta")?;

    let contributions = &mut open_section(CONTRIBUTIONS_SECTION)?;
    contributions.read_bytes(CIRCUIT_HASH_BYTES)?;
    let contribution_count = contributions.read_u32()?;
    if contribution_count == 0 || delta == gamma {
        return Err(ImportError::NoContribution);
    }

    let mut c_bases = read_points(&mut open_section(C_BASES_SECTION)?, "C", VARIABLE_COUNT - PUBLIC_VARIABLE_COUNT)?;
    c_bases.extend(read_points::<G1Affine>(&mut open_section(QUOTIENT_BASES_SECTION)?, "H", DOMAIN_SIZE)?);
    let a_bases = read_points(&mut open_section(A_BASES_SECTION)?, "A", VARIABLE_COUNT)?;
    let b_bases = read_points(&mut open_section(B_G2_BASES_SECTION)?, "B2", VARIABLE_COUNT)?;
    let proving_key = ProvingKey { alpha, beta, delta, a_bases, b_bases, c_bases };
    let input_bases = read_points(&mut open_section(INPUT_BASES_SECTION)?, "IC", PUBLIC_VARIABLE_COUNT)?;
    let verifying_key = proving_key.build_verifying_key(gamma, &input_bases)?;
    Ok(ImportedKeys { proving_key, verifying_key, contribution_count })
}

fn check_parameters(header: &mut Reader<'_>) -> Result<(), ImportError> {
    let (base_modulus, scalar_modulus) = (header.read_prefixed_bytes()?, header.read_prefixed_bytes()?);
    if base_modulus.len() != G1_BYTES / 2 || scalar_modulus != Fr::MODULUS.to_bytes_le() {
        return Err(ImportError::WrongProofSystem);
    }
    let sizes = [("variables", VARIABLE_COUNT), ("public inputs", PublicInputs::COUNT), ("rows", DOMAIN_SIZE)];
    for (name, expected) in sizes {
        let actual = header.read_u32()? as usize;
        if actual != expected {
            return Err(ImportError::WrongSize { name, expected, actual });
        }
    }
    Ok(())
}

/// A point as snarkjs stores it: coordinates in little-endian Montgomery form, all zero for the identity.
trait StoredPoint: Sized + Send {
    const BYTES: usize;

    /// Returns `None` unless the point is in the prime-order subgroup, which snarkjs does not check.
    fn decode(bytes: &[u8]) -> Option<Self>;
}

impl StoredPoint for G1Affine {
    const BYTES: usize = G1_BYTES;

    fn decode(bytes: &[u8]) -> Option<Self> {
        let [x, y] = decode_coordinates(bytes);
        Self::from_uncompressed(&Self::from_raw_unchecked(x.into(), y.into(), false).to_uncompressed()).into()
    }
}

impl StoredPoint for G2Affine {
    const BYTES: usize = G2_BYTES;

    fn decode(bytes: &[u8]) -> Option<Self> {
        let [x0, x1, y0, y1] = decode_coordinates(bytes);
        let [x, y] = [[x0, x1], [y0, y1]].map(|fp| blst_fp2 { fp }.into());
        Self::from_uncompressed(&Self::from_raw_unchecked(x, y, false).to_uncompressed()).into()
    }
}

fn decode_coordinates<const N: usize>(bytes: &[u8]) -> [blst_fp; N] {
    let mut limbs = bytes.as_chunks().0.iter().map(|limb| u64::from_le_bytes(*limb));
    std::array::from_fn(|_| blst_fp { l: std::array::from_fn(|_| limbs.next().expect("a whole point was read")) })
}

fn read_point<P: StoredPoint>(reader: &mut Reader<'_>, name: &'static str) -> Result<P, ImportError> {
    P::decode(reader.read_bytes(P::BYTES)?).ok_or(ImportError::InvalidPoint { name })
}

fn read_points<P: StoredPoint>(
    reader: &mut Reader<'_>,
    name: &'static str,
    count: usize,
) -> Result<Vec<P>, ImportError> {
    let points: Option<_> = reader.read_bytes(count * P::BYTES)?.par_chunks(P::BYTES).map(P::decode).collect();
    points.ok_or(ImportError::InvalidPoint { name })
}
