//! The member's home directory.

use std::cell::OnceCell;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use data_encoding::HEXLOWER_PERMISSIVE;
use selkie_client::{Client, HomeKey, HomeOptions, Socks5Proxy};

use crate::output::print_notice;
use crate::signals::SignalGuard;

const DEFAULT_DIRECTORY_NAME: &str = ".selkie";
/// Enough for 64 digits in UTF-16, with white space.
const MAX_KEY_FILE_BYTES: u64 = 4096;

/// The options of the commands that create a home.
#[derive(clap::Args)]
pub struct SetupArguments {
    /// The network file, from the network's operator or from `selkie devnet`
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Send this and every later connection of the home through a SOCKS5 proxy: socks5://[USER:PASSWORD@]HOST:PORT
    #[arg(long, value_name = "URL")]
    proxy: Option<Socks5Proxy>,
}

pub struct Home {
    /// The directory of `--home`, or the default one if the user has a home directory.
    directory: Option<PathBuf>,
    key_file: Option<PathBuf>,
    signal_guard: OnceCell<SignalGuard>,
}

impl Home {
    pub fn new(directory: Option<PathBuf>, key_file: Option<PathBuf>) -> Self {
        let directory = directory.or_else(|| Some(std::env::home_dir()?.join(DEFAULT_DIRECTORY_NAME)));
        Self { directory, key_file, signal_guard: OnceCell::new() }
    }

    pub fn get_directory(&self) -> Result<&Path> {
        self.directory.as_deref().context("HOME is not set: pass --home DIR")
    }

    /// Reads the file of `--home-key`.
    pub fn load_key(&self) -> Result<Option<HomeKey>> {
        let Some(path) = &self.key_file else { return Ok(None) };
        let mut content = Vec::new();
        fs_err::File::open(path)?.take(MAX_KEY_FILE_BYTES).read_to_end(&mut content)?;
        let decode_hex = |text: String| HEXLOWER_PERMISSIVE.decode(text.trim().as_bytes()).ok();
        let bytes = selkie_protocol::decode_text(&content).ok().and_then(decode_hex).unwrap_or(content);
        let key = HomeKey::try_from(&bytes[..]).ok();
        key.with_context(|| format!("{} must have 32 bytes or 64 hexadecimal digits", path.display())).map(Some)
    }

    /// Opens a home that `register` or `identity import` has created.
    pub fn open_client(&self) -> Result<Client> {
        self.open_guarded(HomeOptions::default())
    }

    /// Like [`Self::open_client`], but the client does not go online.
    pub fn open_suspended_client(&self, may_prove: bool) -> Result<Client> {
        self.open_guarded(HomeOptions { is_suspended: true, may_prove, ..Default::default() })
    }

    /// Opens the home, after creating it if necessary.
    pub fn create_client(&self, SetupArguments { network, proxy }: SetupArguments) -> Result<Client> {
        self.open_guarded(HomeOptions { network_file: Some(network), proxy, ..Default::default() })
    }

    fn open_guarded(&self, options: HomeOptions) -> Result<Client> {
        let (directory, options) = (self.get_directory()?, HomeOptions { key: self.load_key()?, ..options });
        let client = self.install_signal_guard()?.open_client(|| Client::open_home(directory, &options))?;
        if let Some(report) = client.get_rebuild_report()? {
            print_notice(format_args!(
                "The home's database was damaged ({}), and was rebuilt from its keys and what was still readable. Any other \
                 queued messages, history and read marks are lost. Lost messages that the network retains arrive again",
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
