//! The relay's configuration file, `relay.toml`.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
};

use selkie_protocol::{CapacitySection, Rejection, parse_toml, read_text_file};
use serde::{Deserialize, Serialize};

const DEFAULT_METRICS_PORT: u16 = 9740;
/// Holds a week of one relay's share, among 400, of a third of 20,000 messages/s.
pub(crate) const DEFAULT_DISK_BUDGET_MB: NonZeroU32 = NonZeroU32::new(160_000).unwrap();
/// They have about twice as much work as the protocol's thread, which more of them would only wait for.
const MAX_DEFAULT_SOCKET_THREADS: usize = 4;
const DEFAULT_BANDWIDTH_BUDGET_MBIT_S: NonZeroU32 = NonZeroU32::new(100).unwrap();

/// An operator's settings for one relay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub network_file: PathBuf,
    /// Holds the seed of the relay's keys.
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    /// Where a registry replica keeps its backup. Unset: `data_directory` with `-backup` appended to its name.
    pub backup_directory: Option<PathBuf>,
    /// Serves both phones and relays. The address that they dial is in the network's directory.
    pub listen_address: SocketAddr,
    /// Serves `/metrics`, `/health` and `/ready` over HTTP, without authentication.
    #[serde(default = "get_default_metrics_address")]
    pub metrics_address: SocketAddr,
    /// Accepts a network whose proving key is a test key, with which its maker can forge proofs.
    #[serde(default)]
    pub allow_test_key: bool,
    /// Starts without a majority of the roster's clocks. A wall clock that is fast can then delete messages early.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trust_wall_clock: bool,
    /// Members that a registry replica loads into an empty registry.
    pub bulk_load_file: Option<PathBuf>,
    /// The largest size of the data directory. The store spreads it over the retention.
    #[serde(default = "get_default_disk_budget_mb")]
    pub disk_budget_mb: NonZeroU32,
    /// The relay sends no faster than this.
    #[serde(default = "get_default_bandwidth_budget_mbit_s")]
    pub bandwidth_budget_mbit_s: NonZeroU32,
    /// It sends no more than this in any 31 days.
    pub monthly_traffic_gb: Option<NonZeroU32>,
    /// The cores for which it takes load. Unset: all that are available to it.
    pub cores: Option<f64>,
    /// The memory that it may use, such as a container's limit. Unset: the machine's.
    pub memory_mb: Option<NonZeroU32>,
    /// Admitted connections of phones. Unset: as many as `cores`, `memory_mb` and the limit on open files allow.
    pub max_member_connections: Option<usize>,
    /// Threads that verify members' proofs. Unset: one less than the available cores, from 1 to 4.
    pub verifier_threads: Option<NonZeroUsize>,
    /// Threads that serve the connections. With 0, the protocol's thread does. Unset: one less than `cores`, up to 4.
    pub socket_threads: Option<u8>,
}

/// Why a configuration file could not be loaded.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read the configuration file {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    /// `cause` quotes the offending line, with its number.
    #[error("invalid configuration file {path}: {cause}")]
    Parse { path: PathBuf, cause: Box<toml::de::Error> },
    #[error("invalid configuration file {path}: {}", cause.detail)]
    Invalid { path: PathBuf, cause: Rejection },
}

impl Config {
    /// Creates a configuration with the default for every optional key.
    pub fn new(
        network_file: impl Into<PathBuf>,
        key_file: impl Into<PathBuf>,
        data_directory: impl Into<PathBuf>,
        listen_address: SocketAddr,
    ) -> Self {
        Self {
            network_file: network_file.into(),
            key_file: key_file.into(),
            data_directory: data_directory.into(),
            backup_directory: None,
            listen_address,
            metrics_address: get_default_metrics_address(),
            allow_test_key: false,
            trust_wall_clock: false,
            bulk_load_file: None,
            disk_budget_mb: DEFAULT_DISK_BUDGET_MB,
            bandwidth_budget_mbit_s: DEFAULT_BANDWIDTH_BUDGET_MBIT_S,
            monthly_traffic_gb: None,
            cores: None,
            memory_mb: None,
            max_member_connections: None,
            verifier_threads: None,
            socket_threads: None,
        }
    }

    /// Reads the file at `path`, and resolves the relative paths in it against its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = read_text_file(path).map_err(|cause| ConfigError::Read { path: path.into(), cause })?;
        let mut config: Self =
            parse_toml(&text).map_err(|cause| ConfigError::Parse { path: path.into(), cause: Box::new(cause) })?;
        config.get_capacity().to_wire().map_err(|cause| ConfigError::Invalid { path: path.into(), cause })?;
        let base_directory = path.parent().unwrap_or(Path::new(""));
        let required_paths = [&mut config.network_file, &mut config.key_file, &mut config.data_directory];
        for configured_path in
            required_paths.into_iter().chain(&mut config.bulk_load_file).chain(&mut config.backup_directory)
        {
            *configured_path = base_directory.join(&configured_path);
        }
        Ok(config)
    }

    /// Returns `backup_directory` or its default.
    pub fn get_backup_directory(&self) -> PathBuf {
        let name = self.data_directory.file_name().unwrap_or_default().display();
        self.backup_directory.clone().unwrap_or_else(|| self.data_directory.with_file_name(format!("{name}-backup")))
    }

    /// Returns what the relay may use on this machine.
    pub fn get_capacity(&self) -> CapacitySection {
        let count_cores = || std::thread::available_parallelism().map_or(1, NonZeroUsize::get) as f64;
        CapacitySection {
            cores: self.cores.unwrap_or_else(count_cores),
            bandwidth_mbit_s: self.bandwidth_budget_mbit_s,
            disk_mb: self.disk_budget_mb,
            monthly_traffic_gb: self.monthly_traffic_gb,
        }
    }

    /// Returns `socket_threads` or its default.
    pub fn count_socket_threads(&self) -> usize {
        let spare_count = (self.get_capacity().cores as usize).saturating_sub(1);
        self.socket_threads.map_or(spare_count.min(MAX_DEFAULT_SOCKET_THREADS), usize::from)
    }

    /// Returns the text of the configuration file.
    ///
    /// # Panics
    ///
    /// If a path is not valid UTF-8.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every configured path is valid UTF-8")
    }
}

fn get_default_metrics_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, DEFAULT_METRICS_PORT).into()
}

fn get_default_disk_budget_mb() -> NonZeroU32 {
    DEFAULT_DISK_BUDGET_MB
}

fn get_default_bandwidth_budget_mbit_s() -> NonZeroU32 {
    DEFAULT_BANDWIDTH_BUDGET_MBIT_S
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUIRED_KEYS: &str = "network_file = '../network.toml'\nkey_file = '/etc/relay.key'\n\
                                 data_directory = 'data'\nlisten_address = '0.0.0.0:7400'\n";

    fn load_text(text: &str) -> (PathBuf, Result<Config, ConfigError>) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("relay.toml");
        std::fs::write(&path, text).unwrap();
        (directory.path().into(), Config::load(&path))
    }

    #[test]
    fn defaults_are_safe_and_paths_are_relative_to_the_file() {
        let (directory, config) = load_text(REQUIRED_KEYS);
        let config = config.unwrap();
        assert!(config.metrics_address.ip().is_loopback() && !config.allow_test_key);
        let (network_file, data_directory) = (directory.join("../network.toml"), directory.join("data"));
        assert_eq!(config, Config::new(network_file, "/etc/relay.key", data_directory, config.listen_address));
        assert_eq!(load_text(&config.to_toml()).1.unwrap(), config);
    }

    #[test]
    fn errors_name_the_key_and_the_line() {
        for (key, value) in [("disk_budget_gb", "5"), ("disk_budget_mb", "0"), ("metrics_address", "'localhost'")] {
            let message = load_text(&format!("{REQUIRED_KEYS}{key} = {value}\n")).1.unwrap_err().to_string();
            assert!(message.contains(key) && message.contains("line 5") && message.contains("relay.toml"), "{message}");
        }
        assert!(load_text(&format!("{REQUIRED_KEYS}cores = 0")).1.unwrap_err().to_string().contains("cores is 0"));
        assert!(load_text("").1.unwrap_err().to_string().contains("missing field `network_file`"));
    }
}
