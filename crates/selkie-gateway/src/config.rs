//! The gateway's configuration file, `gateway.toml`.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use selkie_protocol::{parse_toml, read_text_file};
use serde::{Deserialize, Serialize};

/// A vendor's settings. Paths in the file are relative to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub network_file: PathBuf,
    /// Holds the seed of the gateway's keys and of its handles.
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    /// Serves both phones and relays. The address that they dial is in the network's directory.
    pub listen_address: SocketAddr,
    /// Serves `/metrics` and `/health` over HTTP, without authentication.
    pub metrics_address: SocketAddr,
    /// The `mailto:` or `https:` URL at which push services can reach the vendor (RFC 8292).
    pub contact: Option<String>,
    /// Private networks in which Web Push endpoints may be. If there is any, endpoints may also use `http:`.
    pub allowed_networks: Vec<IpNet>,
    /// A handle causes `handle_burst` pushes at once, and then one in this time.
    pub handle_interval_s: NonZeroU32,
    pub handle_burst: NonZeroU32,
    /// Connections and requests of one IPv4 address or IPv6 /48. A registration takes six.
    pub requests_per_second: NonZeroU32,
    /// Threads that open tokens, and as many for the sockets. Unset: the available cores.
    pub threads: Option<NonZeroUsize>,
    /// A shorter time without relays loses no token, because stores repeat those of a failed forwarder. Not in the file.
    #[serde(skip)]
    pub min_outage_duration: Duration,
    /// Without it, the gateway refuses APNs endpoints.
    pub apns: Option<ApnsConfig>,
    /// Without it, the gateway refuses FCM endpoints.
    pub fcm: Option<FcmConfig>,
}

/// The `[apns]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApnsConfig {
    /// The base URL of Apple's production or development server.
    pub url: String,
    /// The `.p8` file of the signing key.
    pub key_file: PathBuf,
    pub key_id: String,
    pub team_id: String,
    /// The app's bundle id.
    pub topic: String,
    /// What iOS shows if the app's notification extension fails.
    pub alert: String,
}

/// The `[fcm]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FcmConfig {
    /// The base URL of the HTTP v1 API.
    pub url: String,
    /// The JSON key of a service account, which names the project and the login URL.
    pub service_account_file: PathBuf,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            network_file: "network.toml".into(),
            key_file: "gateway.key".into(),
            data_directory: "data".into(),
            listen_address: (Ipv4Addr::UNSPECIFIED, 7500).into(),
            metrics_address: (Ipv4Addr::LOCALHOST, 9750).into(),
            contact: None,
            allowed_networks: Vec::new(),
            handle_interval_s: NonZeroU32::new(5).unwrap(),
            handle_burst: NonZeroU32::new(20).unwrap(),
            requests_per_second: NonZeroU32::new(20).unwrap(),
            threads: None,
            min_outage_duration: Duration::from_secs(5),
            apns: None,
            fcm: None,
        }
    }
}

impl Config {
    /// Returns the settings of a test network's gateway, whose phones and push endpoints are all on this host.
    pub fn for_loopback(listen_address: SocketAddr, metrics_address: SocketAddr) -> Self {
        let allowed_networks = ["127.0.0.0/8", "::1/128"].map(|text| text.parse().expect("it is a network")).into();
        let requests_per_second = NonZeroU32::MAX;
        Self { listen_address, metrics_address, allowed_networks, requests_per_second, ..Self::default() }
    }

    /// Reads the file at `path`, and resolves the relative paths in it against its directory.
    pub fn load(path: &Path) -> Result<Self> {
        let text = read_text_file(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut config: Self =
            parse_toml(&text).with_context(|| format!("invalid configuration file {}", path.display()))?;
        let apns_path = config.apns.as_mut().map(|apns| &mut apns.key_file);
        let fcm_path = config.fcm.as_mut().map(|fcm| &mut fcm.service_account_file);
        let required_paths = [&mut config.network_file, &mut config.key_file, &mut config.data_directory];
        for configured_path in required_paths.into_iter().chain(apns_path).chain(fcm_path) {
            *configured_path = path.with_file_name("").join(&configured_path);
        }
        config.check_values().with_context(|| format!("invalid configuration file {}", path.display()))?;
        Ok(config)
    }

    /// Refuses a `contact` for which push services would refuse every push.
    pub fn check_values(&self) -> Result<()> {
        if let Some(contact) = &self.contact {
            let is_valid = reqwest::Url::parse(contact).is_ok_and(|url| ["mailto", "https"].contains(&url.scheme()));
            ensure!(is_valid, "contact {contact:?} is not a mailto: or https: URL");
        }
        Ok(())
    }

    /// Returns the text of the configuration file. Fails if a path is not valid UTF-8.
    pub fn to_toml(&self) -> Result<String> {
        Ok(toml::to_string(self)?)
    }
}
