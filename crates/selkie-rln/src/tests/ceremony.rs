//! The `.zkey` importer on files built from a generated key. The command-line program's tests run snarkjs itself.

use ark_ff::{BigInteger, PrimeField};
use blst::blst_fp;
use blstrs::{G1Affine, G1Projective, G2Affine};
use group::CurveAffine;

use super::{KEYS, SETUP_SECRETS, create_rng, find_point_outside_subgroup};
use crate::ceremony::container::{encode_container, encode_count};
use crate::ceremony::{ImportError, export_r1cs, import_zkey};
use crate::circuit::{PUBLIC_VARIABLE_COUNT, VARIABLE_COUNT};
use crate::curve::CurveGroup;
use crate::field::Fr;
use crate::qap::DOMAIN_SIZE;
use crate::{ProvingKey, PublicInputs};

fn encode_coordinates(coordinates: impl Iterator<Item = blst_fp>) -> Vec<u8> {
    coordinates.flat_map(|coordinate| coordinate.l).flat_map(u64::to_le_bytes).collect()
}

fn encode_g1(points: &[G1Affine]) -> Vec<u8> {
    encode_coordinates(points.iter().flat_map(|point| [point.as_ref().x, point.as_ref().y]))
}

fn encode_g2(points: &[G2Affine]) -> Vec<u8> {
    encode_coordinates(points.iter().flat_map(|point| [point.as_ref().x.fp, point.as_ref().y.fp]).flatten())
}

/// Returns sections 1 to 10 of a `.zkey` with one contribution. What the importer skips is empty or zero.
fn build_sections(key: &ProvingKey) -> Vec<Vec<u8>> {
    let header = [
        &encode_count(48)[..],
        &[0; 48],
        &encode_count(32),
        &Fr::MODULUS.to_bytes_le(),
        [VARIABLE_COUNT, PublicInputs::COUNT, DOMAIN_SIZE].map(encode_count).as_flattened(),
        &encode_g1(&[key.alpha, G1Affine::identity()]),
        &encode_g2(&[key.beta, G2Affine::generator()]),
        &encode_g1(&[G1Affine::identity()]),
        &encode_g2(&[key.delta]),
    ]
    .concat();
    let input_bases =
        SETUP_SECRETS.compute_input_scalars().map(|scalar| G1Projective::multiply_generator(scalar).into());
    let (c_bases, quotient_bases) = key.c_bases.split_at(VARIABLE_COUNT - PUBLIC_VARIABLE_COUNT);
    vec![
        encode_count(1).into(),
        header,
        encode_g1(&input_bases),
        Vec::new(),
        encode_g1(&key.a_bases),
        Vec::new(),
        encode_g2(&key.b_bases),
        encode_g1(c_bases),
        encode_g1(quotient_bases),
        [&[0; 64][..], &encode_count(1)].concat(),
    ]
}

fn get_import_error(bytes: &[u8]) -> ImportError {
    import_zkey(bytes, &mut create_rng(1)).unwrap_err()
}

/// Every ceremony's key is bound to these constraints. A change needs a new proving key format version.
#[test]
fn the_exported_circuit_is_the_released_one() {
    assert_eq!(
        blake3::hash(&export_r1cs()).to_hex().as_str(),
        "e218931deeb15903c743e2166ec173f8dc7922584e140a10f89ab804e5bfbe64"
    );
}

#[test]
fn a_consistent_key_is_imported_unchanged() {
    let keys = import_zkey(&encode_container(b"zkey", &build_sections(&KEYS.0)), &mut create_rng(1)).unwrap();
    assert_eq!((&keys.proving_key, &keys.verifying_key, keys.contribution_count), (&KEYS.0, &KEYS.1, 1));
}

#[test]
fn a_malformed_container_is_refused() {
    let sections = build_sections(&KEYS.0);
    let mut bytes = encode_container(b"zkey", &sections);
    assert_eq!(get_import_error(&encode_container(b"ptau", &sections)), ImportError::UnknownFormat);
    assert_eq!(get_import_error(&encode_container(b"zkey", &sections[..9])), ImportError::SectionCount { id: 10 });
    for length in (4..700).chain([bytes.len() - 1]) {
        assert_eq!(get_import_error(&bytes[..length]), ImportError::Truncated);
    }
    // Bytes 16 to 24 are the length of section 1, and byte 28 starts the id of section 2.
    bytes[28] = 1;
    assert_eq!(get_import_error(&bytes), ImportError::SectionCount { id: 1 });
    bytes[16..24].fill(0xff);
    assert_eq!(get_import_error(&bytes), ImportError::Truncated);
}

#[test]
fn a_key_without_a_phase_1_contribution_is_refused() {
    let sections = build_sections(&ProvingKey { alpha: G1Affine::generator(), ..KEYS.0.clone() });
    let message = get_import_error(&encode_container(b"zkey", &sections)).to_string();
    assert!(message.contains("alpha equals the generator"), "{message}");
}

#[test]
fn a_key_with_other_parameters_or_no_contribution_is_refused() {
    let cases = [
        (1, 0, ImportError::WrongProofSystem),
        (2, 60, ImportError::WrongProofSystem),
        (2, 92, ImportError::WrongSize { name: "public inputs", expected: 6, actual: 7 }),
        (2, 100, ImportError::InvalidPoint { name: "alpha" }),
        (10, 64, ImportError::NoContribution),
    ];
    for (section_id, offset, expected) in cases {
        let mut sections = build_sections(&KEYS.0);
        sections[section_id - 1][offset] ^= 1;
        assert_eq!(get_import_error(&encode_container(b"zkey", &sections)), expected);
    }
}

#[test]
fn a_key_with_unsafe_or_inconsistent_points_is_refused() {
    let import_changed_key = |change: fn(&mut ProvingKey)| {
        let mut key = KEYS.0.clone();
        change(&mut key);
        get_import_error(&encode_container(b"zkey", &build_sections(&key)))
    };
    assert_eq!(import_changed_key(|key| key.delta = G2Affine::generator()), ImportError::NoContribution);
    assert_eq!(
        import_changed_key(|key| key.c_bases[0] = find_point_outside_subgroup()),
        ImportError::InvalidPoint { name: "C" }
    );
    assert_eq!(import_changed_key(|key| key.c_bases.swap(5000, 5001)), ImportError::SampleProofRejected);
}
