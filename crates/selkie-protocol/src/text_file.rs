//! Decodes the text files that users save.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::Path;

use zeroize::Zeroizing;

/// Far more than any network, configuration or key file has.
const MAX_FILE_BYTES: u64 = 64 << 20;

/// Decodes UTF-8, or UTF-16 with a byte order mark, as PowerShell and Notepad write it. The result has no such mark.
pub fn decode_text(bytes: &[u8]) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(bytes) {
        (text, _, false) => Ok(text.into_owned()),
        (_, encoding, true) => {
            Err(io::Error::new(ErrorKind::InvalidData, format!("the text is not valid {}", encoding.name())))
        }
    }
}

/// Reads the file at `path` with [`decode_text`]. It fails for one of over 64 MiB, such as a device that never ends.
pub fn read_text_file(path: &Path) -> io::Result<String> {
    // With this capacity, a key file leaves no copy in a reallocated buffer.
    let mut bytes = Zeroizing::new(Vec::with_capacity(16 << 10));
    if File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_FILE_BYTES {
        return Err(io::Error::new(ErrorKind::FileTooLarge, format!("the file has over {MAX_FILE_BYTES} bytes")));
    }
    decode_text(&bytes)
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
