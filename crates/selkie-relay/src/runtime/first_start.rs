//! The file beside a relay's key that lets it start an empty registry, once.
//!
//! An empty data directory cannot tell a new network from a lost disk, and a disk can be lost together with any record
//! of an earlier start. So the permission is what is recorded, and the first checkpoint ends it.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use tokio::sync::Notify;

use super::{RunError, unwrap_outcome};
use crate::{KeyFileError, create_secret_file};

const EXTENSION: &str = "first-start";
const CONTENT: &str = "This relay may start a new network's registry. It deletes this file at its first checkpoint.\n";

/// Lets the relay with `key_file` start the registry of a network that has never run.
pub fn create_first_start_file(key_file: &Path) -> Result<(), KeyFileError> {
    match FirstStartFile::find(key_file) {
        Some(_) => Ok(()),
        None => create_secret_file(&key_file.with_extension(EXTENSION), CONTENT),
    }
}

pub(super) struct FirstStartFile(PathBuf);

impl FirstStartFile {
    pub(super) fn find(key_file: &Path) -> Option<Self> {
        Some(key_file.with_extension(EXTENSION)).filter(|path| path.exists()).map(Self)
    }

    /// Durably deletes the file once `first_checkpoint` is notified. Only a replica of the network file could misuse it,
    /// so a failure is an error only if `is_replica`.
    pub(super) async fn remove_after(self, first_checkpoint: &Notify, is_replica: bool) -> Result<(), RunError> {
        first_checkpoint.notified().await;
        let remove_file = |path: &Path| {
            fs::remove_file(path)?;
            File::open(std::path::absolute(path)?.with_file_name("."))?.sync_all()
        };
        let task = tokio::task::spawn_blocking(move || match remove_file(&self.0) {
            Err(cause) if is_replica && cause.kind() != io::ErrorKind::NotFound => {
                Err(RunError::FirstStartFile { path: self.0, cause })
            }
            _ => Ok(()),
        });
        unwrap_outcome(task.await)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn file_that_cannot_be_deleted_stops_only_a_replica() {
        let directory = tempfile::tempdir().unwrap();
        // Unlike a permission, this also stops root.
        fs::create_dir(directory.path().join("relay.first-start")).unwrap();
        for is_replica in [false, true] {
            let (file, first_checkpoint) = (FirstStartFile::find(&directory.path().join("relay.key")), Notify::new());
            first_checkpoint.notify_one();
            assert_eq!(file.unwrap().remove_after(&first_checkpoint, is_replica).await.is_err(), is_replica);
        }
    }
}
