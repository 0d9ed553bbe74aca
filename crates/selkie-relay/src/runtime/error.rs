//! Why a relay cannot start, or stops.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use selkie_protocol::{NetworkError, UpgradeRequired};
use selkie_storage::StorageError;

use crate::{KeyFileError, Lane};

/// Why [`run`](crate::run) failed. Each message names the configuration key that it concerns.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    #[error("cannot load network_file: {0}")]
    Network(NetworkError),
    #[error(
        "network_file {0} has a test key, with which its maker can forge proofs; \
         set allow_test_key = true only for a test network"
    )]
    TestKey(PathBuf),
    #[error(
        "the [[relays]] or [cells] of network_file {0} differ from those that the registry started with, and this replica \
         has no snapshot yet; run all replicas once with the original file, and edit it afterwards"
    )]
    EditedGenesis(PathBuf),
    #[error("cannot load key_file: {0}")]
    KeyFile(KeyFileError),
    #[error("cannot use data_directory {path}: {cause}")]
    Storage { path: PathBuf, cause: StorageError },
    #[error("cannot install the restore file in data_directory {path}: {cause}")]
    RestoreFile { path: PathBuf, cause: io::Error },
    #[error("cannot delete {path}, with which an empty data_directory would start a second registry: {cause}")]
    FirstStartFile { path: PathBuf, cause: io::Error },
    #[error(
        "data_directory {0} was written with another network_file or key_file; \
         use this relay's own directory, or an empty one"
    )]
    ForeignData(PathBuf),
    #[error("cannot listen on {key} {address}: {cause}")]
    Bind { key: &'static str, address: SocketAddr, cause: io::Error },
    #[error("cannot start a worker thread: {0}")]
    Thread(io::Error),
    #[error(transparent)]
    UpgradeRequired(#[from] UpgradeRequired),
    #[error("a task panicked on the {0:?} lane")]
    TaskPanicked(Lane),
}
