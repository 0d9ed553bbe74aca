//! The JSON files of snarkjs: `verification_key.json`, `proof.json` and `public.json`.
//!
//! The readers accept UTF-8, and UTF-16 with a byte order mark. An integer is a decimal or `0x` hexadecimal string, or
//! a JSON number of any size. Nothing is reduced: a value at or above its modulus is rejected, here or by the verifier.

use std::collections::BTreeMap;

use num_bigint::BigUint;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::encoding::{COORDINATE_BYTES, INFINITY_FLAG};
use crate::{G1Bytes, G2Bytes, KeyError, Proof, PublicInput, VerifyingKey};

/// The largest file that the readers accept.
pub const MAX_FILE_BYTES: usize = 64 << 20;

/// Bounds the quadratic cost of parsing an integer; a coordinate has at most 115 decimal digits.
const MAX_INTEGER_DIGITS: usize = 1024;
const COORDINATE_BITS: u64 = 381;
const PUBLIC_INPUT_BITS: u64 = 256;

/// Why a snarkjs file cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum SnarkjsError {
    /// The file exceeds [`MAX_FILE_BYTES`].
    #[error("the file has {0} bytes, more than the limit of {MAX_FILE_BYTES}")]
    FileTooLarge(usize),
    /// The file has no content.
    #[error("the file is empty")]
    Empty,
    /// The file is a binary proving key.
    #[error("the file is a binary .zkey; convert it with `snarkjs zkey export verificationkey`")]
    BinaryKey,
    /// The file is not JSON.
    #[error("the file is not valid JSON: {0}")]
    Syntax(serde_json::Error),
    /// The file is a different snarkjs file.
    #[error("expected {expected}, but the file contains {actual}")]
    WrongFile {
        /// The content that the caller asked for.
        expected: &'static str,
        /// The content that the file appears to have.
        actual: &'static str,
    },
    /// The file is for another proof system or curve.
    #[error("`{field}` is {actual:?}, but only {supported:?} is supported")]
    Unsupported {
        /// `protocol` or `curve`.
        field: &'static str,
        /// The file's value.
        actual: String,
        /// The supported value.
        supported: &'static str,
    },
    /// A field is missing or malformed.
    #[error("`{field}` {problem}")]
    Field {
        /// Path of the field, such as `pi_b[0][1]`.
        field: String,
        /// The reason for rejecting it.
        problem: String,
    },
    /// The key is well-formed JSON, but not a valid key.
    #[error(transparent)]
    Key(#[from] KeyError),
}

type Result<T> = std::result::Result<T, SnarkjsError>;

const KEY: &str = "a verifying key";
const PROOF: &str = "a proof";
const PUBLIC_INPUTS: &str = "a list of public inputs";

/// Reads `verification_key.json` and validates its points.
pub fn read_key(file: &[u8]) -> Result<VerifyingKey> {
    let key = Node::parse_file(file, KEY)?;
    key.check_proof_system()?;
    let input_bases: Vec<_> = key.get_field("IC")?.to_elements()?.iter().map(Node::to_g1).collect::<Result<_>>()?;
    if let Some(count) = key.find_field("nPublic")
        && count.to_integer(u64::BITS.into())? + 1u8 != input_bases.len().into()
    {
        return Err(count.make_error(format!("must be one less than the length of `IC`, {}", input_bases.len())));
    }
    Ok(VerifyingKey::from_points(
        &key.get_field("vk_alpha_1")?.to_g1()?,
        &key.get_field("vk_beta_2")?.to_g2()?,
        &key.get_field("vk_gamma_2")?.to_g2()?,
        &key.get_field("vk_delta_2")?.to_g2()?,
        &input_bases,
    )?)
}

/// Reads `proof.json`, or the `proof` of a saved `fullProve` result. The verifier validates the points.
pub fn read_proof(file: &[u8]) -> Result<Proof> {
    let proof = Node::parse_file(file, PROOF)?;
    proof.check_proof_system()?;
    Ok(Proof::from_points(
        &proof.get_field("pi_a")?.to_g1()?,
        &proof.get_field("pi_b")?.to_g2()?,
        &proof.get_field("pi_c")?.to_g1()?,
    ))
}

/// Reads `public.json`, or the `publicSignals` of a saved `fullProve` result.
pub fn read_public_inputs(file: &[u8]) -> Result<Vec<PublicInput>> {
    let to_input = |node: &Node| {
        let digits = node.to_integer(PUBLIC_INPUT_BITS)?.to_bytes_le();
        let mut input = PublicInput::default();
        input[..digits.len()].copy_from_slice(&digits);
        Ok(input)
    };
    Node::parse_file(file, PUBLIC_INPUTS)?.to_elements()?.iter().map(to_input).collect()
}

/// Writes `verification_key.json`, without `vk_alphabeta_12`, which `snarkjs groth16 verify` does not read.
pub fn write_key(key: &VerifyingKey) -> String {
    let input_bases: Vec<_> = key.input_bases.iter().map(|base| format_g1(&base.to_uncompressed())).collect();
    let file = json!({
        "protocol": "groth16",
        "curve": "bls12381",
        "nPublic": key.public_input_count(),
        "vk_alpha_1": format_g1(&key.alpha.to_uncompressed()),
        "vk_beta_2": format_g2(&key.beta.to_uncompressed()),
        "vk_gamma_2": format_g2(&key.gamma.to_uncompressed()),
        "vk_delta_2": format_g2(&key.delta.to_uncompressed()),
        "IC": input_bases,
    });
    format!("{file:#}\n")
}

/// Writes `proof.json`.
pub fn write_proof(proof: &Proof) -> String {
    let (a, b, c) = proof.to_points();
    let file = json!({
        "protocol": "groth16",
        "curve": "bls12381",
        "pi_a": format_g1(a),
        "pi_b": format_g2(b),
        "pi_c": format_g1(c),
    });
    format!("{file:#}\n")
}

/// Writes `public.json`.
pub fn write_public_inputs(inputs: &[PublicInput]) -> String {
    let file: Value = inputs.iter().map(|input| BigUint::from_bytes_le(input).to_string()).collect();
    format!("{file:#}\n")
}

fn format_coordinate(point: &[u8], index: usize) -> String {
    BigUint::from_bytes_be(&point[index * COORDINATE_BYTES..][..COORDINATE_BYTES]).to_string()
}

fn format_g1(point: &G1Bytes) -> Value {
    if *point == encode_infinity() {
        return json!(["0", "1", "0"]);
    }
    json!([format_coordinate(point, 0), format_coordinate(point, 1), "1"])
}

fn format_g2(point: &G2Bytes) -> Value {
    if *point == encode_infinity() {
        return json!([["0", "0"], ["1", "0"], ["0", "0"]]);
    }
    let [x1, x0, y1, y0] = [0, 1, 2, 3].map(|index| format_coordinate(point, index));
    json!([[x0, x1], [y0, y1], ["1", "0"]])
}

fn encode_infinity<const BYTES: usize>() -> [u8; BYTES] {
    std::array::from_fn(|index| if index == 0 { INFINITY_FLAG } else { 0 })
}

/// A JSON value with its path. It stays unparsed, because `serde_json::Value` rounds large numbers.
struct Node {
    path: String,
    json: Box<RawValue>,
}

impl Node {
    /// Parses `file` and returns its content of the `expected` kind.
    fn parse_file(file: &[u8], expected: &'static str) -> Result<Self> {
        if file.len() > MAX_FILE_BYTES {
            return Err(SnarkjsError::FileTooLarge(file.len()));
        }
        if file.starts_with(b"zkey") {
            return Err(SnarkjsError::BinaryKey);
        }
        let (text, ..) = encoding_rs::UTF_8.decode(file);
        if text.trim().is_empty() {
            return Err(SnarkjsError::Empty);
        }
        let root = Self { path: String::new(), json: serde_json::from_str(&text).map_err(SnarkjsError::Syntax)? };
        let content = match expected {
            PROOF => root.find_field("proof"),
            PUBLIC_INPUTS => root.find_field("publicSignals"),
            _ => None,
        };
        let content = content.unwrap_or(root);
        match content.detect_kind() {
            Some(actual) if actual != expected => Err(SnarkjsError::WrongFile { expected, actual }),
            None if expected == PUBLIC_INPUTS => Err(SnarkjsError::WrongFile { expected, actual: "no JSON array" }),
            _ => Ok(content),
        }
    }

    fn detect_kind(&self) -> Option<&'static str> {
        if self.json.get().starts_with('[') {
            return Some(PUBLIC_INPUTS);
        }
        let kinds = [("IC", KEY), ("pi_a", PROOF), ("proof", PROOF)];
        kinds.into_iter().find(|(field, _)| self.find_field(field).is_some()).map(|(_, kind)| kind)
    }

    /// Checks `protocol` and `curve` where present; rapidsnark omits the curve.
    fn check_proof_system(&self) -> Result<()> {
        for (field, supported) in [("protocol", "groth16"), ("curve", "bls12381")] {
            let Some(node) = self.find_field(field) else { continue };
            let actual: String = node.parse_as("a string")?;
            if !actual.replace(['-', '_'], "").eq_ignore_ascii_case(supported) {
                return Err(SnarkjsError::Unsupported { field, actual, supported });
            }
        }
        Ok(())
    }

    fn make_error(&self, problem: impl Into<String>) -> SnarkjsError {
        SnarkjsError::Field { field: self.path.clone(), problem: problem.into() }
    }

    fn parse_as<T: DeserializeOwned>(&self, description: &str) -> Result<T> {
        serde_json::from_str(self.json.get()).map_err(|_| self.make_error(format!("must be {description}")))
    }

    fn find_field(&self, name: &str) -> Option<Self> {
        let mut fields: BTreeMap<String, Box<RawValue>> = serde_json::from_str(self.json.get()).ok()?;
        Some(Self { path: name.to_owned(), json: fields.remove(name)? })
    }

    fn get_field(&self, name: &str) -> Result<Self> {
        self.find_field(name).ok_or_else(|| SnarkjsError::Field { field: name.into(), problem: "is missing".into() })
    }

    fn to_elements(&self) -> Result<Vec<Self>> {
        let elements: Vec<Box<RawValue>> = self.parse_as("an array")?;
        let to_node = |(index, json)| Self { path: format!("{}[{index}]", self.path), json };
        Ok(elements.into_iter().enumerate().map(to_node).collect())
    }

    fn to_array<const LENGTH: usize>(&self) -> Result<[Self; LENGTH]> {
        let length_error = |found: Vec<_>| self.make_error(format!("must have {LENGTH} elements, not {}", found.len()));
        self.to_elements()?.try_into().map_err(length_error)
    }

    fn to_integer(&self, max_bits: u64) -> Result<BigUint> {
        let text = self.json.get().trim_matches('"').trim();
        let (digits, radix) = text.strip_prefix("0x").map_or((text, 10), |digits| (digits, 16));
        if digits.is_empty() || !digits.chars().all(|digit| digit.is_digit(radix)) {
            return Err(self.make_error("must be a non-negative decimal or 0x-prefixed integer"));
        }
        let integer = (digits.len() <= MAX_INTEGER_DIGITS).then(|| BigUint::parse_bytes(digits.as_bytes(), radix));
        integer
            .flatten()
            .filter(|integer| integer.bits() <= max_bits)
            .ok_or_else(|| self.make_error(format!("is not below the field modulus: it has more than {max_bits} bits")))
    }

    fn to_g1(&self) -> Result<G1Bytes> {
        let [x, y, z] = self.to_array()?;
        self.encode_point(&[x, y], &[z])
    }

    fn to_g2(&self) -> Result<G2Bytes> {
        let [x, y, z] = self.to_array()?;
        let ([x0, x1], [y0, y1]) = (x.to_array()?, y.to_array()?);
        self.encode_point(&[x1, x0, y1, y0], &z.to_array::<2>()?)
    }

    /// Concatenates `coordinates`; `z` holds the components of the projective coordinate, which must be 0 or 1.
    fn encode_point<const BYTES: usize>(&self, coordinates: &[Self], z: &[Self]) -> Result<[u8; BYTES]> {
        let mut point = [0; BYTES];
        for (output, coordinate) in point.chunks_exact_mut(COORDINATE_BYTES).zip(coordinates) {
            let digits = coordinate.to_integer(COORDINATE_BITS)?.to_bytes_be();
            output[COORDINATE_BYTES - digits.len()..].copy_from_slice(&digits);
        }
        let z_bits: Vec<_> =
            z.iter().map(|node| Ok(node.to_integer(COORDINATE_BITS)?.bits())).collect::<Result<_>>()?;
        match z_bits[..] {
            [0] | [0, 0] => Ok(encode_infinity()),
            [1] | [1, 0] => Ok(point),
            _ => Err(self.make_error("must be an affine point, with a third coordinate of 1")),
        }
    }
}
