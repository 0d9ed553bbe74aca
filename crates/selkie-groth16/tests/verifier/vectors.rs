//! Verdicts on proofs that snarkjs made.

use selkie_groth16::{
    PointError, Proof, ProofPoint, PublicInput, Statement, Verifier, VerifyError, VerifyingKey, snarkjs,
};
use serde_json::Value;

pub fn load_vectors() -> Value {
    serde_json::from_str(include_str!("../vectors/groth16-bls12-381.json")).unwrap()
}

pub fn load_key() -> VerifyingKey {
    snarkjs::read_key(load_vectors()["verifying_key"].to_string().as_bytes()).unwrap()
}

#[derive(Clone)]
pub struct Case {
    pub proof: Proof,
    pub inputs: Vec<PublicInput>,
    pub expected: Result<(), VerifyError>,
}

impl Case {
    pub fn to_statement(&self) -> Statement<'_> {
        Statement { proof: &self.proof, public_inputs: &self.inputs }
    }
}

/// Maps the `reason` of an invalid vector to the check that must reject it.
fn get_expected_error(reason: &str) -> VerifyError {
    let input_names = ["share", "product", "power", "x", "scope"];
    if let Some(index) = input_names.iter().position(|name| reason == format!("{name}_plus_modulus")) {
        return VerifyError::NonCanonicalInput { index };
    }
    let (point, alteration) = match reason.split_once('_').unwrap() {
        (_, "altered" | "c_swapped") => return VerifyError::PairingMismatch,
        ("a" | "all", alteration) => (ProofPoint::A, alteration),
        ("b", alteration) => (ProofPoint::B, alteration),
        (_, alteration) => (ProofPoint::C, alteration),
    };
    let reason = match alteration {
        "x_coordinate_plus_modulus" | "y_coordinate_plus_modulus" => PointError::NonCanonical,
        "off_curve" | "off_curve_isomorphic" => PointError::NotOnCurve,
        "outside_subgroup" | "plus_cofactor_torsion" => PointError::NotInSubgroup,
        "at_infinity" => PointError::Infinity,
        _ => panic!("unknown reason {reason}"),
    };
    VerifyError::InvalidPoint { point, reason }
}

/// Loads the `valid` or `invalid` list.
pub fn load_cases(list: &str) -> Vec<Case> {
    let load_case = |case: &Value| Case {
        proof: snarkjs::read_proof(case["proof"].to_string().as_bytes()).unwrap(),
        inputs: snarkjs::read_public_inputs(case["public_inputs"].to_string().as_bytes()).unwrap(),
        expected: case["reason"].as_str().map(get_expected_error).map_or(Ok(()), Err),
    };
    load_vectors()[list].as_array().unwrap().iter().map(load_case).collect()
}

/// Asserts the verdicts of `cases` as one batch.
pub fn assert_verdicts(verifier: &Verifier, cases: &[Case]) {
    let statements: Vec<_> = cases.iter().map(Case::to_statement).collect();
    let expected: Vec<_> = cases.iter().map(|case| case.expected).collect();
    assert_eq!(verifier.verify_batch(&statements), expected);
}

pub fn build_verifiers(key: &VerifyingKey) -> Vec<Verifier> {
    vec![Verifier::new(key), Verifier::new_portable(key)]
}

#[test]
fn each_vector_alone_gets_its_verdict() {
    let cases = [load_cases("valid"), load_cases("invalid")].concat();
    assert_eq!(cases.len(), 39);
    for verifier in build_verifiers(&load_key()) {
        for (index, case) in cases.iter().enumerate() {
            assert_eq!(verifier.verify(&case.proof, &case.inputs), case.expected, "case {index}");
        }
    }
}

/// Pitfall test (proofs): An invalid point fails its own proof, in a batch too.
#[test]
fn each_invalid_vector_inside_a_batch_fails_alone() {
    let valid = load_cases("valid");
    for verifier in build_verifiers(&load_key()) {
        for (index, invalid) in load_cases("invalid").into_iter().enumerate() {
            let mut cases = valid.clone();
            cases.insert(index % (valid.len() + 1), invalid);
            assert_verdicts(&verifier, &cases);
        }
    }
}

#[test]
fn batches_without_a_valid_proof_get_their_verdicts() {
    for verifier in build_verifiers(&load_key()) {
        assert_verdicts(&verifier, &[]);
        assert_verdicts(&verifier, &load_cases("invalid"));
    }
}

#[test]
fn wrong_input_count_is_rejected() {
    let mut cases = load_cases("valid");
    cases[0].inputs.pop();
    cases[0].expected = Err(VerifyError::InputCount { expected: 5, actual: 4 });
    cases[1].inputs.push([0; 32]);
    cases[1].expected = Err(VerifyError::InputCount { expected: 5, actual: 6 });
    build_verifiers(&load_key()).iter().for_each(|verifier| assert_verdicts(verifier, &cases));
}

#[test]
fn flag_bits_are_rejected_in_every_coordinate() {
    let valid = load_cases("valid").remove(0);
    let points = [[ProofPoint::A; 2], [ProofPoint::B; 2], [ProofPoint::B; 2], [ProofPoint::C; 2]].concat();
    let mut cases = Vec::new();
    for (index, point) in points.into_iter().enumerate() {
        for flag in [0x80, 0x40, 0x20] {
            let mut bytes = *valid.proof.as_bytes();
            bytes[48 * index] |= flag;
            let expected = Err(VerifyError::InvalidPoint { point, reason: PointError::NonCanonical });
            cases.push(Case { proof: Proof::from_bytes(&bytes).unwrap(), expected, ..valid.clone() });
        }
    }
    build_verifiers(&load_key()).iter().for_each(|verifier| assert_verdicts(verifier, &cases));
}
