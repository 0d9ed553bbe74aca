//! The home's copy of the network file.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use selkie_protocol::{Network, NetworkError};

use crate::home::{Home, HomeKey};
use crate::proof::read_proving_key;
use crate::{Error, Result, Store};

pub const NETWORK_FILE: &str = "network.toml";
const PROVING_KEY_FILE: &str = "proving.key";

/// Copies a network file and its proving key into `home`, unless it may hold a stake in another network. Returns the file
/// of the same network that it has replaced.
pub fn install_network(home: &Path, network_file: &Path, key: Option<&HomeKey>) -> Result<Option<Network>> {
    let mut network = Network::load(network_file)?;
    let installed_file = home.join(NETWORK_FILE);
    let previous = match installed_file.exists().then(|| Network::load(&installed_file)) {
        Some(Err(NetworkError::Content { .. })) => None,
        Some(Err(NetworkError::Read { cause, .. })) if cause.kind() == std::io::ErrorKind::InvalidData => None,
        result => result.transpose()?,
    };
    // A restored database has no network file beside it, or a wrong one.
    let stored_id = Store::read_network_id(home, key)?;
    // Without a database, the file can be an operator's original.
    if stored_id.is_none() && previous.as_ref().is_some_and(|previous| previous.id != network.id) {
        return Err(Error::WrongNetwork);
    }
    let key_file = network_file.with_file_name("").join(&network.file.proof.proving_key_file);
    let proving_key = read_proving_key(&key_file, &network.proving_key_hash)?;
    if let Some(stored_id) = stored_id.filter(|&stored_id| stored_id != network.id) {
        Store::open_with_key(home, &stored_id, key)?.change_network(&network.id)?;
    }
    // An application may pass its bundled file at every start, which must not bring revoked keys back.
    let get_time = |network: &Network| network.get_revocation_time(&network.genesis);
    if let Some(newer) = previous.as_ref().filter(|previous| {
        (previous.id, previous.proving_key_hash) == (network.id, network.proving_key_hash)
            && (get_time(previous) > get_time(&network) || !network.keys.roots().extends(previous.keys.roots()))
    }) {
        tracing::warn!(?network_file, "ignoring a network file that lacks a restore or a root key of the home's file");
        network.file = newer.file.clone();
    }
    network.file.proof.proving_key_file = PROVING_KEY_FILE.into();
    let home = Home::create(home)?;
    let _lock = home.lock_setup()?;
    home.replace_file(PROVING_KEY_FILE, &proving_key)?;
    home.replace_file(NETWORK_FILE, network.to_toml().as_bytes())?;
    Ok(previous.filter(|previous| previous.id == network.id))
}

/// Detects that any process has replaced or edited a home's network file.
pub struct NetworkFileWatcher {
    path: PathBuf,
    /// The inode and modification time at the last call.
    version: Option<(u64, SystemTime)>,
}

impl NetworkFileWatcher {
    pub fn new(path: PathBuf) -> Self {
        Self { version: read_version(&path), path }
    }

    /// Returns the file if it has changed and is valid.
    pub fn poll_change(&mut self) -> Option<Network> {
        let version = read_version(&self.path);
        if version == self.version {
            return None;
        }
        let result = Network::load(&self.path);
        let network = result.inspect_err(|error| tracing::warn!(%error, "cannot reload the network file")).ok()?;
        self.version = version;
        Some(network)
    }
}

fn read_version(path: &Path) -> Option<(u64, SystemTime)> {
    let metadata = path.metadata().ok()?;
    Some((metadata.ino(), metadata.modified().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::Member;
    use crate::{Client, Identity};

    fn write_network(directory: &Path, restore_time_ms: Option<u64>) -> PathBuf {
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
            install_network(home.path(), &write_network(source.path(), restore_time_ms), None).unwrap();
            assert_eq!(Network::load(&home.path().join(NETWORK_FILE)).unwrap().file.restore_time_ms, Some(expected));
        }
    }

    #[test]
    fn network_file_that_lacks_or_replaces_the_successor_is_ignored() {
        let ([source, home], test) =
            ([(); 2].map(|()| tempfile::tempdir().unwrap()), selkie_protocol::testing::TestNetwork::new(5));
        let path = write_network(source.path(), Some(5));
        let network = Network::load(&path).unwrap();
        let stolen = network.keys.commit_successor(&test.operator_keys, test.relay_keys[0].public_key()).unwrap();
        let (committed, rotated) = (test.commit_successor(), test.rotate_root());
        for (keys, expected) in
            [(&committed, &committed), (&stolen, &committed), (&rotated, &rotated), (&committed, &rotated)]
        {
            std::fs::write(&path, network.replace_keys(Some(keys)).unwrap().to_toml()).unwrap();
            install_network(home.path(), &path, None).unwrap();
            assert_eq!(*Network::load(&home.path().join(NETWORK_FILE)).unwrap().keys, *expected);
        }
    }

    #[test]
    fn invalid_network_file_in_the_home_is_replaced() {
        let [source, home] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        for content in [&b"typo"[..], b"no UTF-8: \xe9"] {
            std::fs::write(home.path().join(NETWORK_FILE), content).unwrap();
            install_network(home.path(), &write_network(source.path(), None), None).unwrap();
            assert!(Network::load(&home.path().join(NETWORK_FILE)).is_ok());
        }
    }

    /// Returns the files of two networks.
    fn write_two_networks(directory: &Path) -> [PathBuf; 2] {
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
            let has_stake = membership == Some(Active) || credential.is_some();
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
