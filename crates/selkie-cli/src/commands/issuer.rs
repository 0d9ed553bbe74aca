//! `selkie issuer`: the service that hands out stake, and its invitation codes.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use selkie_client::{Environment, Error, Session};
use selkie_protocol::wire::registry_response::Body;
use selkie_protocol::{Network, Rejection, RejectionCode, read_text_file};
use selkie_registry::issuer::{
    InvitationKey, Issuer, IssuerOptions, LedgerStorage, NetworkCheck, Policy, ReplicaTracker, TakeoverRequests,
    Topology, Url, repair_ledger,
};
use selkie_rln::UpperTree;
use selkie_storage::{Storage, StorageError};
use selkie_voucher::IssuerSecretKey;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::commands::roster::RegistryClient;
use crate::output::Output;
use crate::shutdown::watch_signals;

/// How long the keys of replaced replicas can still certify a refund.
const DIRECTORY_INTERVAL: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Serve vouchers and refunds over HTTP until SIGINT or SIGTERM. By default a voucher takes an invitation code
    Run(Box<RunArguments>),
    /// Print single-use invitation codes, one on each line. The issuer need not be running
    Invite {
        /// The issuer.pem that `selkie network create` or `selkie keys rotate-issuer` has written
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// How many codes to print
        #[arg(long, value_name = "N", default_value_t = 1)]
        count: u32,
    },
    /// Keep the intact records of a damaged copy of the ledger. The next start takes the others from the second copy
    Repair {
        /// The --data or --mirror directory of the stopped issuer
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct RunArguments {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The issuer.pem that `selkie network create` or `selkie keys rotate-issuer` has written
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A key that `selkie keys rotate-issuer` has replaced but not revoked, so that its codes stay valid
    #[arg(long, value_name = "FILE")]
    former_key: Vec<PathBuf>,
    /// Serve beside the issuer at this URL, which has the same key and names this one. Both must run
    #[arg(long, value_name = "URL", value_parser = parse_http_url)]
    partner: Option<Url>,
    /// Continue without the partner, which then issues nothing. It needs the registry, which lets only one of the two do so
    #[arg(long, conflicts_with = "partner")]
    take_over: bool,
    /// Take over although the partner has served alone and its ledger is lost. What only that ledger had works again
    #[arg(long, requires = "take_over")]
    allow_outdated_ledger: bool,
    /// Holds the ledger of used codes and paid refunds
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Holds a second copy of the ledger, best on another disk. If both are lost, the issuer refuses to start
    /// [default: KEY.ledger, or DATA/mirror if that cannot be created]
    #[arg(long, value_name = "DIR")]
    mirror: Option<PathBuf>,
    /// Serve with an empty ledger although the network has members, or the partner's ledger is outdated. Each used code and paid refund works again
    #[arg(long)]
    allow_empty_ledger: bool,
    /// The socket to bind. It serves plain HTTP, so put a TLS proxy in front of it
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7480")]
    listen: SocketAddr,
    /// Instead of checking invitation codes, POST {"credential": "..."} here, and issue on a 2xx status
    #[arg(long, value_name = "URL", value_parser = parse_http_url)]
    hook: Option<Url>,
    /// Give a voucher to anyone. Stake is then free, and nothing limits a spammer's memberships
    #[arg(long, conflicts_with = "hook")]
    open: bool,
}

/// `host:port` alone is a valid URL, with the scheme `host`.
fn parse_http_url(text: &str) -> Result<Url> {
    ensure!(text.starts_with("http://") || text.starts_with("https://"), "it must start with http:// or https://");
    Ok(text.parse()?)
}

pub async fn run_command(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Run(arguments) => run_issuer(*arguments, output).await,
        Command::Invite { key, count } => print_invitations(&key, count, output),
        Command::Repair { data } => {
            ensure!(data.is_dir(), "--data {} is not a directory", data.display());
            let record_count = repair_ledger(&Storage::open(&data)?)?;
            let text = format!("The ledger has {record_count} intact records.");
            Ok(output.print_result(text, json!({ "record_count": record_count }))?)
        }
    }
}

async fn run_issuer(arguments: RunArguments, output: Output) -> Result<()> {
    let policy = match arguments.hook {
        Some(url) => Policy::Hook { url },
        None if arguments.open => Policy::Open,
        None => Policy::Invitations,
    };
    let (network, key) = (Arc::new(Network::load(&arguments.network)?), read_issuer_key(&arguments.key)?);
    let storage = LedgerStorage {
        data: Storage::open(&arguments.data)?,
        mirror: (arguments.mirror.as_deref())
            .map_or_else(|| open_default_mirror(&arguments.key, &arguments.data), Storage::open)
            .context("cannot open the second copy of the ledger; --mirror sets its directory")?,
    };
    let topology = match arguments.partner {
        Some(url) => Topology::Partner(url),
        None if arguments.allow_outdated_ledger => Topology::ForceTakeOver,
        None if arguments.take_over => Topology::TakeOver,
        None => Topology::Single,
    };
    let former_keys = arguments.former_key.iter().map(|path| read_issuer_key(path)).collect::<Result<_>>()?;
    let needs_merge = matches!(topology, Topology::Partner(_));
    let mut issuer = Issuer::open_with(network.clone(), key, storage, policy, IssuerOptions { former_keys, topology })?;
    let listener = TcpListener::bind(arguments.listen)
        .await
        .with_context(|| format!("cannot bind --listen {}", arguments.listen))?;
    let (shutdown, address) = (watch_signals()?, listener.local_addr()?);
    output.print_result(format_args!("The issuer listens on http://{address}"), json!({ "address": address }))?;
    let environment = Environment::new(network);
    tokio::spawn(follow_replicas(environment.clone(), issuer.get_replica_tracker()));
    let (mut shutdown, client) = (std::pin::pin!(shutdown), RegistryClient::new(environment));
    let (withdrawals, pending_withdrawals) = unbounded_channel();
    let needs_check = issuer.relies_on_empty_ledger() && !arguments.allow_empty_ledger;
    if needs_merge {
        let check = RegistryCheck { client, allows_lost_claims: arguments.allow_empty_ledger, withdrawals };
        return tokio::select! {
            result = issuer.serve_with_check(listener, shutdown, &check) => Ok(result?),
            never = free_leaves(&check.client, pending_withdrawals) => never,
        };
    }
    let prepare_issuer = async {
        if needs_check {
            check_no_members(&client).await?;
        }
        issuer.complete_takeover(async |requests| register_takeover(&client, requests).await).await
    };
    let registered = tokio::select! {
        result = prepare_issuer => result?,
        () = &mut shutdown => return Ok(()),
    };
    registered.into_iter().for_each(|requests| _ = withdrawals.send(requests));
    tokio::select! {
        result = issuer.serve(listener, shutdown) => Ok(result?),
        never = free_leaves(&client, pending_withdrawals) => never,
    }
}

/// Withdraws the registration of each takeover. It never returns.
async fn free_leaves(client: &RegistryClient, mut takeovers: UnboundedReceiver<TakeoverRequests>) -> Result<()> {
    while let Some(requests) = takeovers.recv().await {
        if let Err(error) = client.call_registry(&requests.withdrawal).await {
            tracing::warn!(%error, "the takeover's registration still counts as a member");
        }
    }
    std::future::pending().await
}

struct RegistryCheck {
    client: RegistryClient,
    allows_lost_claims: bool,
    withdrawals: UnboundedSender<TakeoverRequests>,
}

fn to_io_error(error: anyhow::Error) -> io::Error {
    io::Error::other(format!("{error:#}"))
}

impl NetworkCheck for RegistryCheck {
    fn allows_lost_claims(&self) -> bool {
        self.allows_lost_claims
    }

    async fn check_no_members(&self) -> io::Result<()> {
        check_no_members(&self.client).await.map_err(to_io_error)
    }

    async fn register_takeover(&self, requests: TakeoverRequests) -> io::Result<bool> {
        register_takeover(&self.client, &requests).await.map_err(to_io_error)
    }

    fn withdraw_takeover(&self, requests: TakeoverRequests) {
        _ = self.withdrawals.send(requests);
    }
}

/// Gives `tracker` the directory of another random relay in each interval.
async fn follow_replicas(environment: Environment, tracker: ReplicaTracker) {
    let mut failure_count = 0;
    loop {
        let follow_directory = async {
            let directory = Session::connect_any(&environment).await?.get_view().directory;
            anyhow::Ok(tracker.follow_directory(&directory).await?)
        };
        let result = follow_directory.await;
        failure_count = if result.is_ok() { 0 } else { failure_count + 1 };
        if let (Err(error), 5) = (result, failure_count) {
            tracing::warn!(%error, "the issuer cannot follow the registry's replicas, so replaced ones can certify refunds");
        }
        tokio::time::sleep(DIRECTORY_INTERVAL).await;
    }
}

/// Returns false if the partner has taken over first. A relay cannot fake a success, because the path is verified.
async fn register_takeover(client: &RegistryClient, requests: &TakeoverRequests) -> Result<bool> {
    tracing::info!("waiting for the registry to record the takeover");
    let register = async |session: Session| {
        if let Some(Body::Registered(registered)) = session.call_registry(requests.registration.clone()).await?.body
            && session.fetch_path(registered.leaf_index, None).await?.leaf == requests.commitment.into()
        {
            return Ok(());
        }
        Err(Rejection::new(RejectionCode::NotReady, "no signed checkpoint has the takeover yet").into())
    };
    match client.query_network(register).await {
        // `CommitmentUsed` means that the partner has repeated this attempt, and withdrawn it after its own takeover.
        Err(Error::Refused(Rejection {
            code: RejectionCode::VoucherSpent | RejectionCode::CommitmentUsed, ..
        })) => Ok(false),
        result => result.map(|()| true).context("the registry has not recorded --take-over"),
    }
}

/// Only the network can tell a first start from the loss of both copies of the ledger.
async fn check_no_members(client: &RegistryClient) -> Result<()> {
    tracing::info!(
        "the ledger is empty, so the issuer waits for a checkpoint without members, or --allow-empty-ledger"
    );
    let root = client.query_network(async |session| Ok(session.get_view().checkpoint.root)).await;
    ensure!(
        root.context("cannot check that the ledger is rightly empty; --allow-empty-ledger skips that")?
            == UpperTree::new().get_root(),
        "both copies of the ledger are empty, but the network has members, so used codes and paid refunds could work \
         again. Check --data and --mirror. If both are lost, void the codes with `selkie keys rotate-issuer --revoke`. \
         Then, or if no member has needed a credential, pass --allow-empty-ledger"
    );
    Ok(())
}

/// The key is often on a read-only mount. A copy in `data_directory` still covers the loss or truncation of one file.
fn open_default_mirror(key_file: &Path, data_directory: &Path) -> Result<Storage, StorageError> {
    let directory = key_file.with_added_extension("ledger");
    match Storage::open(&directory) {
        Err(error) if !directory.exists() => {
            tracing::warn!(%error, "both copies of the ledger are in --data; pass --mirror to keep one elsewhere");
            Storage::open(&data_directory.join("mirror"))
        }
        result => result,
    }
}

fn print_invitations(key_file: &Path, count: u32, output: Output) -> Result<()> {
    let invitation_key = InvitationKey::new(&read_issuer_key(key_file)?);
    for _ in 0..count {
        let code = invitation_key.generate_code(&mut rand::rng());
        output.print_result(&code, json!({ "code": code }))?;
    }
    Ok(())
}

fn read_issuer_key(path: &Path) -> Result<IssuerSecretKey> {
    let describe_error = || format!("cannot read the issuer key {}", path.display());
    IssuerSecretKey::from_pem(&read_text_file(path).with_context(describe_error)?).with_context(describe_error)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_without_a_scheme_is_refused() {
        assert!(parse_http_url("issuer-b.example.org:7480").is_err());
        assert!(parse_http_url("https://issuer-b.example.org:7480").is_ok());
    }

    #[test]
    fn default_mirror_is_in_the_data_directory_only_if_it_cannot_be_beside_the_key() {
        let workspace = tempfile::tempdir().unwrap();
        let [key_file, data_directory] = ["issuer.pem", "data"].map(|name| workspace.path().join(name));
        fs_err::write(&key_file, "").unwrap();
        let _mirror = open_default_mirror(&key_file, &data_directory).unwrap();
        assert!(matches!(open_default_mirror(&key_file, &data_directory), Err(StorageError::Locked { .. })));
        assert!(!data_directory.exists());

        // Not even root can create a directory inside a file.
        open_default_mirror(&key_file.join("issuer.pem"), &data_directory).unwrap();
        assert!(data_directory.join("mirror").exists());
    }
}
