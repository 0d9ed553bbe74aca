//! Where a network's files are.

use std::path::{Path, PathBuf};

pub(crate) const NETWORK_FILE: &str = "network.toml";
pub(crate) const PROVING_KEY_FILE: &str = "proving.key";
pub(crate) const RELAY_KEY_FILE: &str = "relay.key";
pub(crate) const GATEWAY_KEY_FILE: &str = "gateway.key";
pub(crate) const RELAY_DATA_DIRECTORY: &str = "data";

/// The paths under a network's directory.
#[derive(Clone, Debug)]
pub struct Layout(PathBuf);

/// The paths of one relay, or of the gateway.
#[derive(Clone, Debug)]
pub struct RelayLayout {
    /// The subcommand that runs it.
    pub command: &'static str,
    pub directory: PathBuf,
    pub config_file: PathBuf,
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    /// Exists while the relay runs.
    pub pid_file: PathBuf,
    /// The relay's standard error, over all its starts.
    pub log_file: PathBuf,
}

impl Layout {
    /// Describes `directory`, which need not exist.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self(directory.into())
    }

    /// Returns the network's directory.
    pub fn get_directory(&self) -> &Path {
        &self.0
    }

    /// Returns the file that clients register with.
    pub fn get_network_file(&self) -> PathBuf {
        self.0.join(NETWORK_FILE)
    }

    /// Returns the key that signs roster changes.
    pub fn get_operator_key_file(&self) -> PathBuf {
        self.0.join("operator.key")
    }

    /// Returns the key that signs vouchers.
    pub fn get_issuer_key_file(&self) -> PathBuf {
        self.0.join("issuer.pem")
    }

    /// Returns the issuer's data directory.
    pub fn get_issuer_directory(&self) -> PathBuf {
        self.0.join("issuer")
    }

    /// Returns the directory of the second copy of the issuer's ledger.
    pub fn get_issuer_mirror_directory(&self) -> PathBuf {
        self.0.join("issuer-mirror")
    }

    /// Returns the paths of the relay at `index`.
    pub fn get_relay(&self, index: usize) -> RelayLayout {
        describe_process(self.0.join(format!("relay-{index}")), "relay", RELAY_KEY_FILE)
    }

    /// Returns the paths of the push gateway.
    pub fn get_gateway(&self) -> RelayLayout {
        describe_process(self.0.join("gateway"), "gateway", GATEWAY_KEY_FILE)
    }
}

fn describe_process(directory: PathBuf, command: &'static str, key_file: &str) -> RelayLayout {
    RelayLayout {
        command,
        config_file: directory.join(format!("{command}.toml")),
        key_file: directory.join(key_file),
        data_directory: directory.join(RELAY_DATA_DIRECTORY),
        pid_file: directory.join("pid"),
        log_file: directory.join(format!("{command}.log")),
        directory,
    }
}
