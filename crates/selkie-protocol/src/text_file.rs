//! Decodes the text files that users save.

use std::io::{self, ErrorKind};
use std::path::Path;

use zeroize::Zeroizing;

/// Decodes UTF-8, or UTF-16 with a byte order mark, as PowerShell and Notepad write it. The result has no such mark.
pub fn decode_text(bytes: &[u8]) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(bytes) {
        (text, _, false) => Ok(text.into_owned()),
        (_, encoding, true) => {
            Err(io::Error::new(ErrorKind::InvalidData, format!("the text is not valid {}", encoding.name())))
        }
    }
}

/// Reads the file at `path` with [`decode_text`].
pub fn read_text_file(path: &Path) -> io::Result<String> {
    decode_text(&Zeroizing::new(std::fs::read(path)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn byte_order_mark_selects_the_encoding() {
        for bytes in [&b"\xc3\xa9"[..], b"\xef\xbb\xbf\xc3\xa9", b"\xff\xfe\xe9\0", b"\xfe\xff\0\xe9"] {
            assert_eq!(decode_text(bytes).unwrap(), "é");
        }
        assert_eq!(decode_text(b"\xe9").unwrap_err().to_string(), "the text is not valid UTF-8");
    }
}
