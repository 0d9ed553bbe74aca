//! The member's home directory.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use selkie_client::Client;

const DEFAULT_DIRECTORY_NAME: &str = ".selkie";

/// The directory of `--home`, or the default one if the user has a home directory.
pub struct Home(Option<PathBuf>);

impl Home {
    pub fn new(directory: Option<PathBuf>) -> Self {
        Self(directory.or_else(|| Some(std::env::home_dir()?.join(DEFAULT_DIRECTORY_NAME))))
    }

    pub fn get_directory(&self) -> Result<&Path> {
        self.0.as_deref().context("HOME is not set: pass --home DIR")
    }

    /// Opens a home that `register` or `identity import` has created.
    pub fn open_client(&self) -> Result<Client> {
        Ok(Client::open(self.get_directory()?)?)
    }

    /// Opens the home, after creating it for `network_file` if necessary.
    pub fn create_client(&self, network_file: &Path) -> Result<Client> {
        Ok(Client::create(self.get_directory()?, network_file)?)
    }
}
