//! The member's home directory.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use selkie_client::Client;

use crate::output::print_notice;
use crate::signals::SignalGuard;

const DEFAULT_DIRECTORY_NAME: &str = ".selkie";

pub struct Home {
    /// The directory of `--home`, or the default one if the user has a home directory.
    directory: Option<PathBuf>,
    signal_guard: OnceCell<SignalGuard>,
}

impl Home {
    pub fn new(directory: Option<PathBuf>) -> Self {
        let directory = directory.or_else(|| Some(std::env::home_dir()?.join(DEFAULT_DIRECTORY_NAME)));
        Self { directory, signal_guard: OnceCell::new() }
    }

    pub fn get_directory(&self) -> Result<&Path> {
        self.directory.as_deref().context("HOME is not set: pass --home DIR")
    }

    /// Opens a home that `register` or `identity import` has created.
    pub fn open_client(&self) -> Result<Client> {
        self.open_guarded(Client::open)
    }

    /// Like [`Self::open_client`], but the client does not go online.
    pub fn open_suspended_client(&self, may_prove: bool) -> Result<Client> {
        self.open_guarded(|directory| Client::open_suspended(directory, may_prove))
    }

    /// Opens the home, after creating it for `network_file` if necessary.
    pub fn create_client(&self, network_file: &Path) -> Result<Client> {
        self.open_guarded(|directory| Client::create(directory, network_file))
    }

    fn open_guarded(&self, open: impl FnOnce(&Path) -> selkie_client::Result<Client>) -> Result<Client> {
        let directory = self.get_directory()?;
        let client = self.install_signal_guard()?.open_client(|| open(directory))?;
        if let Some(report) = client.get_rebuild_report()? {
            print_notice(format_args!(
                "The home's database was damaged ({}), and was rebuilt from its keys and channels. Queued messages, the \
                 history and the read marks are lost. The messages that the network retains arrive again",
                report.cause
            ));
            client.dismiss_rebuild_report()?;
        }
        Ok(client)
    }

    /// Returns the guard, and installs it at the first call.
    pub fn install_signal_guard(&self) -> Result<&SignalGuard> {
        match self.signal_guard.get() {
            Some(guard) => Ok(guard),
            None => SignalGuard::install().map(|guard| self.signal_guard.get_or_init(|| guard)),
        }
    }
}
