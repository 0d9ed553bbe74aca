//! The constructors.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio::task::JoinSet;

use super::driver::Driver;
use super::network_file::{NETWORK_FILE, NetworkFileWatcher, install_network};
use super::{Client, DriverGuard, Role, Shared};
use crate::home::Home;
use crate::home::claims::Claims;
use crate::home::ownership::Ownership;
use crate::{Environment, Error, HomeKey, Result, Socks5Proxy, Store};

/// The options of [`Client::open_home`].
#[derive(Clone, Debug)]
pub struct HomeOptions {
    /// Sets the home up for this file's network first, as [`Client::create`] does.
    pub network_file: Option<PathBuf>,
    /// Encrypts the home and its backups. The first opening with it converts a plain home, and every later one needs it.
    pub key: Option<HomeKey>,
    /// Goes to [`Client::set_proxy`] before the first connection. With `None`, the home's stored proxy stays.
    pub proxy: Option<Socks5Proxy>,
    /// Whether the client starts [suspended](Client::suspend).
    pub is_suspended: bool,
    /// See [`Environment::may_prove`].
    pub may_prove: bool,
    /// See [`Environment::keeps_history`].
    pub keeps_history: bool,
}

impl Default for HomeOptions {
    fn default() -> Self {
        Self { network_file: None, key: None, proxy: None, is_suspended: false, may_prove: true, keeps_history: true }
    }
}

impl Client {
    /// Sets up `home` for the network that `network_file` describes, and opens it. Repeating the call is harmless.
    ///
    /// A corrected file of the same network replaces the old one, also for the clients that have `home` open.
    pub fn create(home: &Path, network_file: &Path) -> Result<Self> {
        Self::open_home(home, &HomeOptions { network_file: Some(network_file.into()), ..Default::default() })
    }

    /// Opens a home directory that [`Self::create`] has set up.
    ///
    /// # Panics
    ///
    /// Outside a tokio runtime, as do the other constructors.
    pub fn open(home: &Path) -> Result<Self> {
        Self::open_home(home, &HomeOptions::default())
    }

    /// Like [`Self::open`], for a process that handles a push: the client starts [suspended](Self::suspend). See
    /// [`Environment::may_prove`].
    pub fn open_suspended(home: &Path, may_prove: bool) -> Result<Self> {
        Self::open_home(home, &HomeOptions { is_suspended: true, may_prove, ..Default::default() })
    }

    /// Like [`Self::create`], [`Self::open`] and [`Self::open_suspended`], with all `options`.
    pub fn open_home(home: &Path, options: &HomeOptions) -> Result<Self> {
        let key = options.key.as_ref();
        let previous_network =
            options.network_file.as_ref().map(|file| install_network(home, file, key)).transpose()?;
        let network_file = home.join(NETWORK_FILE);
        if !network_file.exists() {
            return Err(Error::NoHome(home.into()));
        }
        let network_file = std::path::absolute(network_file).map_err(|error| Error::from_io(home, error))?;
        let watcher = NetworkFileWatcher::new(network_file.clone());
        let &HomeOptions { may_prove, keeps_history, .. } = options;
        let environment = Environment { may_prove, keeps_history, ..Environment::load(&network_file)? };
        let network = environment.network.clone();
        let client = Self::open_without_driver(Some(home), environment, key)?;
        client.update_state(|state, now| {
            state.network_file = Some(watcher);
            if let Some(previous) = previous_network.flatten() {
                state.core.replace_network_file(now, &previous, network);
            }
        });
        options.proxy.as_ref().map(|proxy| client.set_proxy(Some(proxy))).transpose()?;
        Ok(client.start_driver(if options.is_suspended { Role::Suspended } else { Role::Follower }))
    }

    /// Opens a client that keeps its state in `home`, or in memory, and takes everything else from `environment`.
    pub fn open_with(home: Option<&Path>, environment: Environment) -> Result<Self> {
        Ok(Self::open_without_driver(home, environment, None)?.start_driver(Role::Follower))
    }

    /// Like [`Self::open_with`], but the client starts [suspended](Self::suspend).
    pub fn open_suspended_with(home: Option<&Path>, environment: Environment) -> Result<Self> {
        Ok(Self::open_without_driver(home, environment, None)?.start_driver(Role::Suspended))
    }

    fn open_without_driver(home: Option<&Path>, environment: Environment, key: Option<&HomeKey>) -> Result<Self> {
        let network_id = &environment.network.id;
        let store = match home {
            Some(home) => Store::open_with_key(home, network_id, key)?,
            None => Store::open_in_memory(network_id)?,
        };
        let directory = store.home().cloned();
        directory.iter().for_each(|home| home.prepare_reserve());
        let ownership = directory.as_ref().map(Ownership::open).transpose()?;
        Ok(Self { shared: Shared::new(environment, store, ownership, Claims::open(directory)?)?, _driver: None })
    }

    fn start_driver(self, role: Role) -> Self {
        let shared = self.shared;
        shared.lock_state().role = role;
        let mut driver = JoinSet::new();
        driver.spawn(Self::keep_handles_sent(shared.clone()));
        driver.spawn(Driver::run(shared.clone()));
        Self { _driver: Some(Arc::new(DriverGuard { shared: shared.clone(), _task: driver })), shared }
    }

    /// Like [`Self::export_identity`], for a `home` that cannot be written, and so cannot be opened. It reads the whole
    /// database into memory. Also returns the number of pending and held messages, which the code does not include.
    pub fn export_read_only_home(home: &Path) -> Result<(String, u64)> {
        Self::export_read_only_home_with(home, None)
    }

    /// Like [`Self::export_read_only_home`]. An encrypted home yields only its keys and chats, without read marks or the count.
    pub fn export_read_only_home_with(home: &Path, key: Option<&HomeKey>) -> Result<(String, u64)> {
        let environment = Environment::load(&home.join(NETWORK_FILE))?;
        let store = Store::load_snapshot(home, &environment.network.id, key)?;
        // The copy has no driver, because it must never send.
        let client = Self { shared: Shared::new(environment, store, None, Claims::open(None)?)?, _driver: None };
        Ok((client.export_identity()?, client.count_pending(None)? + client.count_held_messages()?))
    }

    /// Returns whether `home` has a database on a read-only file system, or one without write permission.
    pub fn is_home_read_only(home: &Path) -> bool {
        let path = Home::open(home).and_then(|home| home.find_content()).ok().flatten();
        path.is_some_and(|path| {
            path.metadata().is_ok_and(|metadata| metadata.permissions().readonly())
                || rustix::fs::access(&path, rustix::fs::Access::WRITE_OK).is_err()
        })
    }
}
