//! The file that holds a relay's or the operator's private keys: a version tag and the seed in hexadecimal.
//! Each rotation of a relay's key adds such a line.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use data_encoding::HEXLOWER;
use selkie_protocol::{MAX_RELAY_KEY_COUNT, RelayKeys, read_text_file};
use zeroize::Zeroizing;

const VERSION_TAG: &str = "selkie-key-v1:";
const OWNER_ONLY_MODE: u32 = 0o600;

/// Why a key file could not be read or written. No variant quotes its content.
#[derive(Debug, thiserror::Error)]
pub enum KeyFileError {
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot create {path}: {cause}")]
    Create { path: PathBuf, cause: io::Error },
    #[error("cannot append to {path}: {cause}")]
    Append { path: PathBuf, cause: io::Error },
    #[error("{path} is not a key file: expected {VERSION_TAG:?} and 64 hexadecimal digits")]
    Format { path: PathBuf },
}

/// Reads the keys that [`write_key_file`] has stored at `path`.
pub fn read_key_file(path: &Path) -> Result<RelayKeys, KeyFileError> {
    let content = Zeroizing::new(read_text_file(path).map_err(|cause| match cause.kind() {
        io::ErrorKind::InvalidData => KeyFileError::Format { path: path.into() },
        _ => KeyFileError::Read { path: path.into(), cause },
    })?);
    let decode_line = |line: &str| {
        let seed = Zeroizing::new(HEXLOWER.decode(line.strip_prefix(VERSION_TAG)?.as_bytes()).ok()?);
        seed.as_slice().try_into().ok().map(RelayKeys::from_seed)
    };
    let lines = content.split_ascii_whitespace().take(MAX_RELAY_KEY_COUNT + 1);
    let versions = lines.map(decode_line).collect::<Option<Vec<_>>>().filter(|keys| keys.len() <= MAX_RELAY_KEY_COUNT);
    versions
        .into_iter()
        .flatten()
        .reduce(RelayKeys::rotate_to)
        .ok_or_else(|| KeyFileError::Format { path: path.into() })
}

/// Stores the newest of `keys` at `path` with [`create_secret_file`].
pub fn write_key_file(path: &Path, keys: &RelayKeys) -> Result<(), KeyFileError> {
    create_secret_file(path, &encode_line(keys))
}

/// Durably adds `keys` to the key file at `path`, which keeps its owner.
pub fn append_key(path: &Path, keys: &RelayKeys) -> Result<(), KeyFileError> {
    let append = || {
        // This refuses a file that an editor has saved as UTF-16.
        let has_line_end = Zeroizing::new(std::fs::read_to_string(path)?).ends_with('\n');
        let mut file = OpenOptions::new().append(true).open(path)?;
        file.write_all(Zeroizing::new([if has_line_end { "" } else { "\n" }, &encode_line(keys)].concat()).as_bytes())?;
        file.sync_all()
    };
    append().map_err(|cause| KeyFileError::Append { path: path.into(), cause })
}

fn encode_line(keys: &RelayKeys) -> Zeroizing<String> {
    Zeroizing::new([VERSION_TAG, &Zeroizing::new(HEXLOWER.encode(keys.expose_seed())), "\n"].concat())
}

/// Durably stores `content` in a new file that only its owner can read. An existing file is never overwritten.
pub fn create_secret_file(path: &Path, content: &str) -> Result<(), KeyFileError> {
    let write = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(OWNER_ONLY_MODE).open(path)?;
        file.write_all(content.as_bytes())?;
        file.sync_all()
    };
    write().map_err(|cause| KeyFileError::Create { path: path.into(), cause })
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    /// Pitfall test (phones): Only the owner can read keys.
    #[test]
    fn key_file_is_owner_only_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("relay.key");
        write_key_file(&path, &RelayKeys::from_seed(&[7; 32])).unwrap();
        assert!(write_key_file(&path, &RelayKeys::from_seed(&[8; 32])).is_err());
        assert_eq!(fs::read_to_string(&path).unwrap(), format!("selkie-key-v1:{}\n", "07".repeat(32)));
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(read_key_file(&path).unwrap().expose_seed(), &[7; 32]);

        fs::write(&path, "selkie-key-v1:0707").unwrap();
        assert!(matches!(read_key_file(&path), Err(KeyFileError::Format { .. })));
    }
}
