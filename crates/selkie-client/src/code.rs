//! Secrets as text that people copy: a label with the format version, then base32 with a checksum.

use data_encoding::BASE32_NOPAD;
use zeroize::Zeroizing;

const CHECKSUM_BYTES: usize = 5;

/// Why a text is not a valid invite or identity code. No variant contains the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CodeError {
    /// The code is of another kind or format version.
    #[error("the code does not start with `{expected}`")]
    WrongLabel {
        /// The label of the kind and version that the caller reads.
        expected: &'static str,
    },
    /// The code was mistyped or truncated.
    #[error("the code's checksum does not match: it is incomplete or mistyped")]
    ChecksumMismatch,
    /// The checksum matches, but the content is not a value of this kind.
    #[error("the code's content is malformed")]
    Malformed,
    /// The key of a [`DeviceLink`](crate::DeviceLink) does not open its file.
    #[error("the file is incomplete, or belongs to another key")]
    WrongFile,
}

/// Returns the code of `content`.
pub fn encode_code(label: &'static str, content: &[u8]) -> String {
    let bytes = Zeroizing::new([content, &compute_checksum(label, content)].concat());
    format!("{label}{}", BASE32_NOPAD.encode(&bytes).to_ascii_lowercase())
}

/// Returns the content of `code`, ignoring letter case and everything but letters and digits.
pub fn decode_code(label: &'static str, code: &str) -> Result<Zeroizing<Vec<u8>>, CodeError> {
    let code = Zeroizing::new(normalize_code(code));
    let digits = code.strip_prefix(&normalize_code(label)).ok_or(CodeError::WrongLabel { expected: label })?;
    let bytes = Zeroizing::new(BASE32_NOPAD.decode(digits.as_bytes()).map_err(|_| CodeError::ChecksumMismatch)?);
    match bytes.split_last_chunk() {
        Some((content, checksum)) if *checksum == compute_checksum(label, content) => Ok(content.to_vec().into()),
        _ => Err(CodeError::ChecksumMismatch),
    }
}

/// Messengers and editors add quotes, punctuation, zero-width spaces and typographic hyphens to a pasted code.
fn normalize_code(code: &str) -> String {
    code.chars().filter(char::is_ascii_alphanumeric).map(|character| character.to_ascii_uppercase()).collect()
}

fn compute_checksum(label: &str, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut checksum = [0; CHECKSUM_BYTES];
    let mut hasher = blake3::Hasher::new_derive_key("selkie code checksum v1");
    hasher.update(label.as_bytes()).update(content).finalize_xof().fill(&mut checksum);
    checksum
}

#[cfg(test)]
mod tests {
    use super::*;

    const LABEL: &str = "selkie-test1-";

    #[test]
    fn decoding_ignores_whitespace_and_case() {
        let code = encode_code(LABEL, &[7; 32]);
        let pasted = format!("  {}\r\n {}\u{a0}\t{}\n", &code[..5], code[5..30].to_uppercase(), &code[30..]);
        assert_eq!(*decode_code(LABEL, &pasted).unwrap(), [7; 32]);
    }

    #[test]
    fn decoding_ignores_punctuation_and_invisible_characters() {
        let code = encode_code(LABEL, &[7; 32]);
        let hyphenated = format!("\u{feff}{}-\n\u{200b}{}", &code[..30], &code[30..]);
        for pasted in
            [format!("\u{201c}{code}\u{201d}."), format!("`{code}`"), code.replace('-', "\u{2011}"), hyphenated]
        {
            assert_eq!(*decode_code(LABEL, &pasted).unwrap(), [7; 32], "{pasted:?}");
        }
    }

    #[test]
    fn every_substitution_and_truncation_is_detected() {
        let code = encode_code(LABEL, &[7; 32]);
        for index in LABEL.len()..code.len() {
            let replacement = if &code[index..=index] == "a" { "b" } else { "a" };
            let mistyped = format!("{}{replacement}{}", &code[..index], &code[index + 1..]);
            assert_eq!(decode_code(LABEL, &mistyped), Err(CodeError::ChecksumMismatch));
            assert_eq!(decode_code(LABEL, &code[..index]), Err(CodeError::ChecksumMismatch));
        }
    }

    #[test]
    fn another_label_is_refused_by_name() {
        let code = encode_code("selkie-test2-", &[7; 32]);
        assert_eq!(decode_code(LABEL, &code), Err(CodeError::WrongLabel { expected: LABEL }));
    }
}
