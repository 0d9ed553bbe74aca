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
        file.as_file().set_len(file_bytes)?;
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
            let mut partial = tempfile::TempPath::try_from_path(partial_path)?;
            partial.disable_cleanup(true);
            partial.persist_noclobber(&path)?;
            File::open(path.parent().expect("the path is absolute"))?.sync_all()
        };
        match rename() {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            result => return result.map_err(|error| Error::from_io(&path, error)).map(|()| path),
        }
    }
    unreachable!("the numbered names do not end")
}
