//! The files of the home directory.

use std::fs::{DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use rusqlite::ErrorCode;
use selkie_protocol::{Network, NetworkError};

use super::fork_safe_file::ForkSafeFile;
use super::ownership::{Ownership, Request};
use crate::proof::read_proving_key;
use crate::store::OWNER_ONLY;
use crate::tracked_path::TrackedPath;
use crate::{Error, Result, Store};

pub const DATABASE_FILE: &str = "client.sqlite";
pub const NETWORK_FILE: &str = "network.toml";
const PROVING_KEY_FILE: &str = "proving.key";
const REOPEN_INTERVAL: Duration = Duration::from_millis(50);
const MAX_REOPEN_ATTEMPTS: u32 = 20;

pub fn create_directory(home: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(home).map_err(|error| Error::from_io(home, error))
}

/// Repeats `open` while other processes still have the database of `home` open that a backup has replaced. An idle owner
/// would not notice that for minutes, so this wakes it.
pub fn retry_while_replaced<T>(home: &Path, open: impl Fn() -> Result<T>) -> Result<T> {
    let wake_owner = || Ownership::open(home).is_ok_and(|ownership| ownership.send_request(Request::Reload));
    // SQLite takes a file for corrupt if it is larger than the other processes' index says.
    let is_corrupt = |error: &Error| matches!(error, Error::Database(cause) if cause.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt));
    for _ in 1..MAX_REOPEN_ATTEMPTS {
        match open() {
            Err(Error::HomeReplaced) => _ = wake_owner(),
            Err(error) if is_corrupt(&error) && wake_owner() => {}
            result => return result,
        }
        std::thread::sleep(REOPEN_INTERVAL);
    }
    open()
}

/// Whether `file` was deleted, or its directory was replaced. A directory that was only renamed keeps its lock files.
pub fn is_lock_file_replaced(file: &ForkSafeFile, path: &Path) -> io::Result<bool> {
    let opened = file.metadata()?;
    Ok(opened.nlink() == 0
        || match path.metadata() {
            Ok(current) => (current.dev(), current.ino()) != (opened.dev(), opened.ino()),
            Err(error) => error.kind() == io::ErrorKind::NotFound && path.with_file_name(".").exists(),
        })
}

/// Opens or creates a lock file. One that root creates goes to the owner of its directory, who could not open it otherwise.
pub fn open_lock_file(path: &Path) -> io::Result<ForkSafeFile> {
    let file = OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(OWNER_ONLY).open(path)?;
    let file = ForkSafeFile::new(file, path)?;
    let (directory, metadata) = (path.with_file_name(".").metadata()?, file.metadata()?);
    // The directory's owner could have linked any other file here.
    let is_own_file = path.symlink_metadata()?.ino() == metadata.ino() && metadata.nlink() == 1 && metadata.len() == 0;
    if metadata.uid() == 0 && directory.uid() != 0 && is_own_file {
        std::os::unix::fs::fchown(&*file, Some(directory.uid()), Some(directory.gid())).unwrap_or_else(
            |error| tracing::warn!(%error, ?path, "cannot give the lock file to the directory's owner"),
        );
    }
    Ok(file)
}

/// Copies a network file and its proving key into `home`, unless it may hold a stake in another network. Returns the file
/// of the same network that it has replaced.
pub fn install_network(home: &Path, network_file: &Path) -> Result<Option<Network>> {
    let mut network = Network::load(network_file)?;
    let installed_file = home.join(NETWORK_FILE);
    let previous = match installed_file.exists().then(|| Network::load(&installed_file)) {
        Some(Err(NetworkError::Content { .. })) => None,
        result => result.transpose()?,
    };
    // A restored database has no network file beside it, or a wrong one.
    let stored_id = Store::read_network_id(&home.join(DATABASE_FILE))?;
    // Without a database, the file can be an operator's original.
    if stored_id.is_none() && previous.as_ref().is_some_and(|previous| previous.id != network.id) {
        return Err(Error::WrongNetwork);
    }
    let key_file = network_file.with_file_name("").join(&network.file.proof.proving_key_file);
    let proving_key = read_proving_key(&key_file, &network.proving_key_hash)?;
    if let Some(stored_id) = stored_id.filter(|&stored_id| stored_id != network.id) {
        Store::open(&home.join(DATABASE_FILE), &stored_id)?.change_network(&network.id)?;
    }
    // An application may pass its bundled file at every start, which must not bring revoked replicas back.
    let get_restore_time = |network: &Network| network.get_restore_time(&network.genesis);
    if let Some(newer) = previous.as_ref().filter(|previous| {
        (previous.id, previous.proving_key_hash) == (network.id, network.proving_key_hash)
            && get_restore_time(previous) > get_restore_time(&network)
    }) {
        tracing::warn!(?network_file, "ignoring a network file from before the registry's last restore");
        network.file = newer.file.clone();
    }
    network.file.proof.proving_key_file = PROVING_KEY_FILE.into();
    create_directory(home)?;
    replace_file(&home.join(PROVING_KEY_FILE), &proving_key)?;
    replace_file(&installed_file, network.to_toml().as_bytes())?;
    Ok(previous.filter(|previous| previous.id == network.id))
}

/// Replaces `path` atomically with an owner-only copy of the database of `store`.
pub fn write_backup(store: &Store, path: &Path) -> Result<()> {
    let to_error = |error| Error::from_io(path, error);
    let directory = path.with_file_name(".");
    if directory.join(DATABASE_FILE).with_added_extension("stamp").exists() {
        return Err(to_error(io::Error::new(
            io::ErrorKind::InvalidInput,
            "a backup must be outside any home directory",
        )));
    }
    path.parent().map(create_directory).transpose()?;
    let file = tempfile::NamedTempFile::new_in(&directory).map_err(to_error)?;
    store.copy_database(file.path())?;
    store.record_backup()?;
    store.copy_rejections(file.path())?;
    file.as_file().sync_all().map_err(to_error)?;
    file.persist(path).map_err(|error| to_error(error.into()))?;
    std::fs::File::open(directory).and_then(|directory| directory.sync_all()).map_err(to_error)
}

/// Detects that any process has replaced or edited a home's network file.
pub struct NetworkFileWatcher {
    path: TrackedPath,
    /// The inode and modification time at the last call.
    version: Option<(u64, SystemTime)>,
}

impl NetworkFileWatcher {
    pub fn new(path: TrackedPath) -> Self {
        Self { version: read_version(&path.resolve_path()), path }
    }

    /// Returns the file if it has changed and is valid.
    pub fn poll_change(&mut self) -> Option<Network> {
        let path = self.path.resolve_path();
        let version = read_version(&path);
        if version == self.version {
            return None;
        }
        let result = Network::load(&path);
        let network = result.inspect_err(|error| tracing::warn!(%error, "cannot reload the network file")).ok()?;
        self.version = version;
        Some(network)
    }
}

fn read_version(path: &Path) -> Option<(u64, SystemTime)> {
    let metadata = path.metadata().ok()?;
    Some((metadata.ino(), metadata.modified().ok()?))
}

/// Writes `path` atomically, with owner-only permissions. An equal file stays, so that a home opens on a full disk.
fn replace_file(path: &Path, content: &[u8]) -> Result<()> {
    if std::fs::read(path).is_ok_and(|existing| existing == content) {
        return Ok(());
    }
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(path.with_file_name("."))?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(path).map_err(io::Error::from)
    };
    write().map(drop).map_err(|error| Error::from_io(path, error))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::Member;
    use crate::{Client, Identity};

    fn write_network(directory: &Path, restore_time_ms: Option<u64>) -> std::path::PathBuf {
        let mut file = selkie_protocol::testing::TestNetwork::new(5).network.file.clone();
        file.proof.proving_key_hash = selkie_protocol::hash_bytes(b"key").map(|byte| format!("{byte:02x}")).concat();
        std::fs::write(directory.join(&file.proof.proving_key_file), b"key").unwrap();
        file.restore_time_ms = restore_time_ms;
        let path = directory.join(NETWORK_FILE);
        std::fs::write(&path, Network::new(file.clone()).unwrap().to_toml()).unwrap();
        path
    }

    #[test]
    fn network_file_from_before_a_restore_replaces_no_later_one() {
        let [source, home] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        for (restore_time_ms, expected) in [(Some(5), 5), (None, 5), (Some(6), 6)] {
            install_network(home.path(), &write_network(source.path(), restore_time_ms)).unwrap();
            assert_eq!(Network::load(&home.path().join(NETWORK_FILE)).unwrap().file.restore_time_ms, Some(expected));
        }
    }

    #[test]
    fn lock_file_belongs_to_the_owner_of_the_home() {
        let home = tempfile::tempdir().unwrap();
        // Only root can give the home away, and only root can create a file in another user's home.
        _ = std::os::unix::fs::chown(home.path(), Some(1234), Some(1234));
        let file = open_lock_file(&home.path().join("inbox.lock")).unwrap();
        assert_eq!(file.metadata().unwrap().uid(), home.path().metadata().unwrap().uid());
    }

    #[test]
    fn invalid_network_file_in_the_home_is_replaced() {
        let [source, home] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        std::fs::write(home.path().join(NETWORK_FILE), "typo").unwrap();
        install_network(home.path(), &write_network(source.path(), None)).unwrap();
        assert!(Network::load(&home.path().join(NETWORK_FILE)).is_ok());
    }

    /// Returns the files of two networks.
    fn write_two_networks(directory: &Path) -> [std::path::PathBuf; 2] {
        let paths = [write_network(directory, None), directory.join("other.toml")];
        let mut file = Network::load(&paths[0]).unwrap().file;
        file.first_epoch += 1;
        std::fs::write(&paths[1], Network::new(file).unwrap().to_toml()).unwrap();
        paths
    }

    #[tokio::test]
    async fn home_takes_another_network_unless_it_holds_a_stake() {
        use crate::device_state::DeviceState::{Active, Unregistered};
        for (membership, credential) in
            [(None, None), (Some(Unregistered), None), (Some(Unregistered), Some("code")), (Some(Active), None)]
        {
            let [source, home] = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let paths = write_two_networks(source.path());
            let (client, identity) =
                (Client::create(home.path(), &paths[0]).unwrap(), Identity::generate(&mut rand::rng()));
            client.create_channel("friends").unwrap();
            if let Some(membership) = membership {
                client.update_store(|store| store.save_member(&Member::new(identity.clone(), membership, 0))).unwrap();
                client.update_store(|store| store.reserve_credential(&identity, credential)).unwrap();
            }
            let has_stake = membership == Some(Active);
            let is_refused = matches!(Client::create(home.path(), &paths[1]), Err(Error::WrongNetwork));
            assert_eq!(is_refused, has_stake, "membership = {membership:?}, credential = {credential:?}");
            let reopened = Client::open(home.path()).unwrap();
            assert_eq!(reopened.environment().network.id, Network::load(&paths[usize::from(!has_stake)]).unwrap().id);
            assert_eq!(reopened.list_channels().unwrap(), ["friends"]);
        }
    }

    #[tokio::test]
    async fn client_of_the_former_network_can_neither_store_nor_load_a_member() {
        let [source, home] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [former, current] =
            write_two_networks(source.path()).map(|path| Client::create(home.path(), &path).unwrap());
        let identity = Identity::generate(&mut rand::rng());
        assert!(matches!(former.adopt_identity(identity.clone(), 0), Err(Error::WrongNetwork)));
        assert!(matches!(former.create_channel("friends"), Err(Error::WrongNetwork)));
        current.adopt_identity(identity, 0).unwrap();
        assert!(matches!(former.get_identity(), Err(Error::WrongNetwork)));
    }
}
