//! Proving keys and `.zkey` files. They have megabytes, so an input is a list of patches to a whole file.

use std::sync::LazyLock;

use arbitrary::{Result, Unstructured};
use blstrs::{G1Affine, G2Affine, Scalar};
use ff::Field;
use group::CurveAffine;
use selkie_groth16::{G1_BYTES, G2_BYTES};
use selkie_rln::ceremony::{ImportError, import_zkey};
use selkie_rln::{ProvingKey, PublicInputs};

use crate::fixture::create_rng;

const MAX_PATCHES: usize = 8;
/// The circuit's size, as a `.zkey` header states it.
const VARIABLE_COUNT: usize = 4001;
const ROW_COUNT: usize = 4096;
/// Half of the patches go to this many first bytes, which hold the headers and a point of each kind.
const HEADER_BYTES: usize = 2048;

static PROVING_KEY: LazyLock<Vec<u8>> = LazyLock::new(|| selkie_rln::generate_keys(&mut create_rng()).0.to_bytes());
static ZKEY: LazyLock<Vec<u8>> = LazyLock::new(build_zkey);

/// Patches the file that the input's first byte selects, and decodes it.
pub fn decode_patched_key(input: &[u8]) {
    let mut input = Unstructured::new(input);
    let is_zkey = input.arbitrary().unwrap_or_default();
    let mut file = if is_zkey { ZKEY.clone() } else { PROVING_KEY.clone() };
    for _ in 0..MAX_PATCHES {
        if input.is_empty() || apply_patch(&mut file, &mut input).is_err() {
            break;
        }
    }
    if is_zkey {
        _ = import_zkey(&file, &mut create_rng());
    } else if let Some((content, checksum)) = file.split_last_chunk_mut() {
        *checksum = blake3::hash(content).into();
        _ = ProvingKey::from_bytes(&file);
    }
}

/// Panics unless the decoders get through all points of both files.
pub fn check_unpatched_keys() {
    ProvingKey::from_bytes(&PROVING_KEY).unwrap();
    let error = import_zkey(&ZKEY, &mut create_rng()).unwrap_err();
    assert!(matches!(error, ImportError::SampleProofRejected | ImportError::VerifyingKey(_)), "{error}");
}

/// Overwrites some bytes with the input's or with others of the file, or truncates the file.
fn apply_patch(file: &mut Vec<u8>, input: &mut Unstructured) -> Result<()> {
    let offset = input.choose_index(file.len())?;
    let offset = if input.arbitrary()? { offset } else { offset % HEADER_BYTES };
    let length = input.int_in_range(1..=G2_BYTES)?;
    let patch = match input.int_in_range(0..=15)? {
        0..8 => input.bytes(length.min(input.len()))?.to_vec(),
        8..12 => vec![input.arbitrary()?; length],
        12..15 => file.iter().skip(input.choose_index(HEADER_BYTES)?).take(length).copied().collect(),
        _ => {
            file.truncate(offset);
            Vec::new()
        }
    };
    file[offset..].iter_mut().zip(patch).for_each(|(old, new)| *old = new);
    Ok(())
}

/// A well-formed file whose bases are the identity, which needs no subgroup check. The small sections come first.
fn build_zkey() -> Vec<u8> {
    let encode_count = |count: usize| (count as u32).to_le_bytes();
    let (g1, g2) = (*G1Affine::generator().as_ref(), *G2Affine::generator().as_ref());
    let g1: Vec<_> = [g1.x, g1.y].iter().flat_map(|value| value.l).flat_map(u64::to_le_bytes).collect();
    let g2: Vec<_> =
        [g2.x.fp, g2.y.fp].as_flattened().iter().flat_map(|value| value.l).flat_map(u64::to_le_bytes).collect();
    let mut scalar_modulus = (-Scalar::ONE).to_bytes_le();
    scalar_modulus[0] += 1;
    let sizes = [VARIABLE_COUNT, PublicInputs::COUNT, ROW_COUNT].map(encode_count).concat();
    let parameters = [&encode_count(48)[..], &[0; 48], &encode_count(32), &scalar_modulus, &sizes].concat();
    let input_count = 1 + PublicInputs::COUNT;
    let sections = [
        (1, encode_count(1).to_vec()),
        (2, [&parameters[..], &g1, &g1, &g2, &g2, &g1, &[0; G2_BYTES]].concat()),
        (10, [&[0; 64][..], &encode_count(1)].concat()),
        (3, g1.repeat(input_count)),
        (5, vec![0; VARIABLE_COUNT * G1_BYTES]),
        (7, vec![0; VARIABLE_COUNT * G2_BYTES]),
        (8, vec![0; (VARIABLE_COUNT - input_count) * G1_BYTES]),
        (9, vec![0; ROW_COUNT * G1_BYTES]),
    ];
    let mut file = [*b"zkey", encode_count(1), encode_count(sections.len())].concat();
    for (id, section) in sections {
        file.extend([&encode_count(id)[..], &(section.len() as u64).to_le_bytes(), &section].concat());
    }
    file
}
