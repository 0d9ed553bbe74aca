//! The binary formats and the snarkjs files.

use blstrs::{G1Affine, G2Affine, Scalar};
use group::CurveAffine;
use selkie_groth16::snarkjs::{read_key, read_proof, read_public_inputs, write_key, write_proof, write_public_inputs};
use selkie_groth16::{KeyError, PROOF_BYTES, PointError, Proof, ProofLengthError, VerifyingKey};
use serde_json::{Value, json};

use crate::vectors::{load_cases, load_key, load_vectors};

fn get_proof_error(proof: &Value) -> String {
    read_proof(proof.to_string().as_bytes()).unwrap_err().to_string()
}

#[test]
fn proof_length_is_exact() {
    for length in [0, PROOF_BYTES - 1, PROOF_BYTES + 1] {
        assert_eq!(Proof::from_bytes(&vec![0; length]), Err(ProofLengthError(length)));
    }
}

#[test]
fn degenerate_key_is_refused_with_the_names_of_its_points() {
    assert_eq!(load_key().check_setup(), Ok(()));
    // The discrete logarithms of alpha, beta, gamma, delta, IC[0] and IC[1].
    for (logarithms, expected) in [
        ([2, 3, 1, 1, 6, 7], "delta equals gamma"),
        ([2, 3, 4, -4, 6, 7], "delta equals gamma"),
        ([2, 3, 4, 1, 6, 7], "delta equals the generator"),
        ([2, -1, 4, 5, 6, 7], "beta equals the generator"),
        ([2, 4, 4, 5, 6, 7], "beta equals gamma"),
        ([2, 5, 1, 5, 6, 7], "beta equals delta"),
        ([1, 3, 1, 5, 6, 7], "alpha equals the generator"),
        ([2, 3, 1, 5, 6, 0], "IC[1] equals the identity"),
        ([2, 3, 1, 5, 6, -6], "IC[1] equals IC[0]"),
    ] {
        let scalars = logarithms.map(|logarithm: i64| Scalar::from((logarithm + 10) as u64) - Scalar::from(10));
        let g1 = scalars.map(|scalar| G1Affine::from(G1Affine::generator() * scalar).to_uncompressed());
        let g2 = scalars.map(|scalar| G2Affine::from(G2Affine::generator() * scalar).to_uncompressed());
        let key = VerifyingKey::from_points(&g1[0], &g2[1], &g2[2], &g2[3], &g1[4..]).unwrap();
        let message = key.check_setup().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn key_bytes_round_trip_and_reject_corruption() {
    let key = load_key();
    let bytes = key.to_bytes();
    assert_eq!(VerifyingKey::from_bytes(&bytes), Ok(key));
    for length in 0..bytes.len() {
        assert_eq!(VerifyingKey::from_bytes(&bytes[..length]), Err(KeyError::Length(length)));
    }
    let decode_altered = |index: usize| {
        let mut altered = bytes.clone();
        altered[index] ^= 2;
        VerifyingKey::from_bytes(&altered).unwrap_err()
    };
    assert_eq!(decode_altered(0), KeyError::UnsupportedVersion(3));
    let expected = KeyError::InvalidPoint { name: "IC[5]".into(), reason: PointError::NotOnCurve };
    assert_eq!(decode_altered(bytes.len() - 1), expected);
}

#[test]
fn written_files_equal_those_of_snarkjs() {
    let mut vectors = load_vectors();
    let parse = |text: String| serde_json::from_str::<Value>(&text).unwrap();
    vectors["verifying_key"].as_object_mut().unwrap().remove("vk_alphabeta_12");
    assert_eq!(parse(write_key(&load_key())), vectors["verifying_key"]);
    for list in ["valid", "invalid"] {
        for (index, case) in load_cases(list).iter().enumerate() {
            assert_eq!(parse(write_proof(&case.proof)), vectors[list][index]["proof"]);
            assert_eq!(parse(write_public_inputs(&case.inputs)), vectors[list][index]["public_inputs"]);
        }
    }
}

#[test]
fn byte_order_marks_and_crlf_are_accepted() {
    let key = load_key();
    let text = format!("\u{feff}{}", write_key(&key).replace('\n', "\r\n"));
    let utf16: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read_key(text.as_bytes()).unwrap(), key);
    assert_eq!(read_key(&utf16).unwrap(), key);
}

#[test]
fn integers_may_be_numbers_or_hexadecimal() {
    let inputs = read_public_inputs(br#"["18446744073709551617", 18446744073709551617, "0x10000000000000001"]"#);
    let expected = std::array::from_fn(|index| u8::from(index == 0 || index == 8));
    assert_eq!(inputs.unwrap(), [expected; 3]);
    let oversized = format!("[\"{}\"]", "9".repeat(100_000));
    for file in ["[-1]", "[1.5]", "[1e77]", "[\"\"]", "[\"1_0\"]", "[null]", "[[1]]", &oversized] {
        assert!(read_public_inputs(file.as_bytes()).unwrap_err().to_string().starts_with("`[0]`"));
    }
}

#[test]
fn full_prove_result_is_accepted() {
    let (vectors, case) = (load_vectors(), load_cases("valid").remove(0));
    let file = json!({"proof": vectors["valid"][0]["proof"], "publicSignals": vectors["valid"][0]["public_inputs"]});
    assert_eq!(read_proof(file.to_string().as_bytes()).unwrap(), case.proof);
    assert_eq!(read_public_inputs(file.to_string().as_bytes()).unwrap(), case.inputs);
}

#[test]
fn errors_name_the_cause() {
    let vectors = load_vectors();
    let alter_proof = |pointer: &str, value: Value| {
        let mut proof = vectors["valid"][0]["proof"].clone();
        *proof.pointer_mut(pointer).unwrap() = value;
        get_proof_error(&proof)
    };
    let mut key = vectors["verifying_key"].clone();
    key["nPublic"] = json!(4);
    let errors = [
        (get_proof_error(&key), "expected a proof, but the file contains a verifying key"),
        (get_proof_error(&json!(["1"])), "expected a proof, but the file contains a list of public inputs"),
        (get_proof_error(&json!({})), "`pi_a` is missing"),
        (get_proof_error(&json!({"protocol": "plonk"})), "`protocol` is \"plonk\""),
        (alter_proof("/curve", json!("bn128")), "`curve` is \"bn128\""),
        (alter_proof("/pi_b/1/0", json!("12x")), "`pi_b[1][0]` must be a non-negative"),
        (alter_proof("/pi_c", json!(["1"])), "`pi_c` must have 3 elements, not 1"),
        (alter_proof("/pi_a/2", json!("2")), "`pi_a` must be an affine point"),
        (read_key(key.to_string().as_bytes()).unwrap_err().to_string(), "`nPublic` must be one less"),
        (read_key(b" \n").unwrap_err().to_string(), "the file is empty"),
        (read_key(b"zkey\x01\0").unwrap_err().to_string(), "binary .zkey"),
        (read_key(b"{\n\"IC\": [").unwrap_err().to_string(), "line 2"),
    ];
    for (actual, expected) in errors {
        assert!(actual.contains(expected), "{actual:?} does not contain {expected:?}");
    }
}
