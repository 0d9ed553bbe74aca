//! The file that is being received. It has a hidden name in its directory until it is complete and checked.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::file_name::list_numbered_names;
use crate::{Error, Result};

/// Creates an empty partial file of `file_bytes` in `directory`.
pub fn create_partial_file(directory: &Path, file_bytes: u64) -> Result<PathBuf> {
    let create = || {
        let file = tempfile::Builder::new().prefix(".selkie-").suffix(".partial").tempfile_in(directory)?;
        // Some file systems extend a file only by writes.
        file.as_file().set_len(file_bytes).or_else(|error| if is_unsupported(&error) { Ok(()) } else { Err(error) })?;
        io::Result::Ok(file.keep()?.1)
    };
    create().map_err(|error| Error::from_io(directory, error))
}

/// Writes `content` at `offset` and syncs it.
pub fn write_part(partial_path: &Path, offset: u64, content: &[u8]) -> Result<()> {
    let write = || {
        let file = OpenOptions::new().write(true).open(partial_path)?;
        file.write_all_at(content, offset)?;
        file.sync_data()
    };
    write().map_err(|error| Error::from_io(partial_path, error))
}

/// Renames the partial file to the first free name among `file_name` and its numbered variants. It replaces nothing and
/// follows no link. `record_path` gets each path before the file can have it.
pub fn publish_file(
    partial_path: &Path,
    file_name: &str,
    record_path: impl Fn(&Path) -> Result<()>,
) -> Result<PathBuf> {
    let paths = list_numbered_names(file_name).map(|name| partial_path.with_file_name(name));
    for path in paths.filter(|path| path.symlink_metadata().is_err()) {
        record_path(&path)?;
        let rename = || {
            rename_with_fallback(partial_path, &path, rename_exclusively)?;
            File::open(path.parent().expect("the path is absolute"))?.sync_all()
        };
        match rename() {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            result => return result.map_err(|error| Error::from_io(&path, error)).map(|()| path),
        }
    }
    unreachable!("the numbered names do not end")
}

fn is_unsupported(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::Unsupported | io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidInput)
}

/// Needs `RENAME_NOREPLACE` or hard links.
fn rename_exclusively(source: &Path, target: &Path) -> io::Result<()> {
    let mut source = tempfile::TempPath::try_from_path(source)?;
    source.disable_cleanup(true);
    Ok(source.persist_noclobber(target)?)
}

/// Calls `rename`. If the file system does not support that, it reserves `target` with an empty file, and replaces that.
fn rename_with_fallback(source: &Path, target: &Path, rename: fn(&Path, &Path) -> io::Result<()>) -> io::Result<()> {
    match rename(source, target) {
        Err(error) if is_unsupported(&error) => {
            File::create_new(target)?;
            std::fs::rename(source, target).inspect_err(|_| _ = std::fs::remove_file(target))
        }
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn rename_without_hard_links_replaces_nothing_and_leaves_no_reservation() {
        let directory = tempfile::tempdir().unwrap();
        let [source, taken, free, other] = ["source", "taken", "free", "other"].map(|name| directory.path().join(name));
        let rename = |target| rename_with_fallback(&source, target, |_, _| Err(rustix::io::Errno::PERM.into()));
        fs::write(&source, "new").unwrap();
        fs::write(&taken, "old").unwrap();
        assert_eq!(rename(&taken).unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        rename(&free).unwrap();
        assert_eq!([&taken, &free].map(|path| fs::read_to_string(path).unwrap()), ["old", "new"]);
        assert!(rename(&other).is_err() && !other.exists());
    }
}
