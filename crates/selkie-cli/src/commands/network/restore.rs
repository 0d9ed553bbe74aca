//! `selkie network restore`: the file from which a registry that has lost its majority starts again.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use data_encoding::HEXLOWER;
use fs_err::File;
use futures_util::future::join_all;
use selkie_client::{Environment, Session};
use selkie_protocol::wire::{RestoreKind, Statistics};
use selkie_protocol::{
    CapacitySection, Directory, Epoch, Network, NetworkFile, RelayInfo, RelaySection, Timestamp, check_replica_count,
};
use selkie_registry::{PublishedChain, RestoreOrder, Restored};
use selkie_relay::read_key_file;
use selkie_storage::Storage;
use serde_json::json;

use crate::commands::network_wait::apply_relay_timeout;
use crate::commands::relay::read_entry_file;
use crate::output::{Output, describe_epoch, start_spinner};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The root key: operator.key, or the successor that has replaced it
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A replica's backup directory, or the data directory of a stopped one
    #[arg(long, value_name = "DIR")]
    backup: PathBuf,
    /// The current data directory of any relay, or a directory with a copy of its chain-* files
    #[arg(long, value_name = "DIR", required_unless_present = "without_chain")]
    chain: Option<PathBuf>,
    /// Continue the backup's last checkpoint instead, and undo all later ones, because a thief has replaced the relays' chain
    #[arg(long, conflicts_with = "chain")]
    without_chain: bool,
    /// Keep only the keys of --network, because a thief has changed those in the backup
    #[arg(long, requires = "without_chain", conflicts_with = "chain")]
    discard_published: bool,
    /// The entry.toml files of the five to seven relays that take over the registry: former replicas, other relays or new ones
    #[arg(long, value_name = "ENTRY", num_args = 1.., required = true)]
    replicas: Vec<PathBuf>,
    /// Is created, with the file for those relays' data directories, and the next network.toml
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Accept a backup that is older than the unbonding period; members that were refunded since can regain their stake
    #[arg(long)]
    allow_old_backup: bool,
    /// Accept a chain that lacks changes since the backup; those registrations and removals are undone
    #[arg(long)]
    allow_incomplete_chain: bool,
    /// Accept a chain whose end no running relay confirms
    #[arg(long)]
    allow_unconfirmed_chain: bool,
    /// Start the registry although a relay holds later checkpoints; their changes are undone, and the messages of the epochs
    /// whose rosters they changed are lost
    #[arg(long)]
    discard_later_checkpoints: bool,
}

pub async fn restore_registry(arguments: &Arguments, output: Output) -> Result<()> {
    let output_directory = arguments.dir.display();
    ensure!(!arguments.dir.exists(), "{output_directory} already exists");
    check_replica_count(arguments.replicas.len()).context("--replicas")?;
    let network = Arc::new(Network::load(&arguments.network)?);
    // The relays can lack the file's keys, and their chains count all the same.
    let environment = Environment::new(Arc::new(network.replace_keys(None)?));
    let time_file = arguments.key.with_added_extension("restored");
    let order = RestoreOrder {
        network: network.clone(),
        operator_keys: read_key_file(&arguments.key)?,
        replicas: arguments.replicas.iter().map(|path| Ok(read_entry_file(path)?.to_wire()?)).collect::<Result<_>>()?,
        now: environment.clock.get_time(),
        previous_restore_time: read_restore_time(&time_file),
        allow_unconfirmed_chain: arguments.allow_unconfirmed_chain,
        allow_old_backup: arguments.allow_old_backup,
        allow_incomplete_chain: arguments.allow_incomplete_chain,
        discard_later_checkpoints: arguments.discard_later_checkpoints || arguments.without_chain,
    };

    let spinner = start_spinner("Restoring the registry");
    // The inputs stay untouched, and a failure leaves no files that could be installed by mistake.
    let parent_directory = arguments.dir.parent().unwrap_or(&arguments.dir);
    fs_err::create_dir_all(parent_directory)?;
    let staging_directory = tempfile::tempdir_in(parent_directory)?;
    let input_directory = tempfile::tempdir_in(parent_directory)?;
    copy_files(&arguments.backup, "registry-", input_directory.path()).context("cannot read --backup")?;
    if let Some(chain) = &arguments.chain {
        copy_files(chain, "chain-", input_directory.path()).context("cannot read --chain")?;
    }
    let (input_storage, output_storage) =
        (Storage::open(input_directory.path())?, Storage::open(staging_directory.path())?);
    let (chain, restored) =
        selkie_relay::restore_registry(&order, &input_storage, arguments.chain.is_some(), output_storage).await?;
    ensure!(
        arguments.discard_published || network.select_keys(&chain.directory).descends_from(chain.directory.keys()),
        "--network is an edited outdated file, and could bring back a revoked key: use the last published one. If a thief \
         has changed the chain's keys, pass --without-chain, and if those in the backup too, --discard-published"
    );
    let relay_count = if arguments.without_chain { 0 } else { confirm_chain(&environment, &chain, arguments).await? };
    let network = make_next_network(&network, &restored)?;
    fs_err::write(staging_directory.path().join("network.toml"), network.to_toml())?;
    copy_proving_key(&arguments.network, &network, staging_directory.path())?;
    fs_err::rename(staging_directory.path(), &arguments.dir)?;
    drop(spinner);
    if let Err(error) = fs_err::write(&time_file, format!("{}\n", restored.restore_time.0)) {
        tracing::warn!(%error, "to repeat this restore, pass {output_directory}/network.toml as --network");
    }

    let Restored { backup_height, member_count, unknown_checkpoint_count, .. } = restored;
    let height = chain.head.height;
    let confirmation = match arguments.without_chain {
        true => ", and all later checkpoints are undone".into(),
        false => format!(" and the chain at {height}; {relay_count} relay(s) confirm it, and none is ahead"),
    };
    let text = format!(
        "The backup is at height {backup_height}{confirmation}.\nRestored {member_count} member(s). The changes of {unknown_checkpoint_count} checkpoint(s) are unknown.\n\
         Copy {output_directory}/restore-*.seg into the data/ of each replica, owned by the relay's user, and restart \
         them in any order. If all are new, do the same on one admitted relay. The registry waits for all replicas, and \
         for half of the other active relays, replaced replicas included. If those are wiped or will not return, run \
         `selkie roster force-recovery`. Delete every copy of the file once the registry runs.\n\
         Then publish {output_directory}/network.toml, and restart the issuer with it: it revokes the former \
         replicas' keys.\nThe chain's lease ends before {}. If the registry starts later, the epochs in between are \
         uncertain, and readers are told that their messages may be incomplete.",
        describe_epoch(chain.head.lease_end_epoch)
    );
    let json = json!({
        "backup_height": backup_height,
        "height": height,
        "relay_count": relay_count,
        "member_count": member_count,
        "unknown_checkpoint_count": unknown_checkpoint_count,
    });
    Ok(output.print_result(text, json)?)
}

/// Returns 0 unless `time_file` has the time of the last restore that this machine has signed.
fn read_restore_time(time_file: &Path) -> Timestamp {
    Timestamp(fs_err::read_to_string(time_file).ok().and_then(|text| text.trim().parse().ok()).unwrap_or(0))
}

/// Fails unless `chain` is the latest one, as far as the options require. Returns how many relays confirm it.
async fn confirm_chain(environment: &Environment, chain: &PublishedChain, arguments: &Arguments) -> Result<usize> {
    let relay_count = check_head(environment, chain, arguments).await?;
    let parent_directory = arguments.dir.parent().unwrap_or(&arguments.dir);
    ensure!(
        arguments.allow_incomplete_chain || !has_later_checkpoint(&arguments.backup, parent_directory, chain)?,
        "--chain ends at height {}, but the chain in --backup continues it: pass that directory as --chain",
        chain.head.height
    );
    ensure!(
        relay_count > 0 || arguments.allow_unconfirmed_chain,
        "no relay answers to confirm that the chain ends at height {}, and a restore can undo later changes. Start the \
         remaining relays, or try the chain of each, and pass --allow-unconfirmed-chain with the highest",
        chain.head.height
    );
    Ok(relay_count)
}

/// A phone that gets this file forgets the directory that the former replicas have signed, so the file also lists the
/// relays that have joined since `network` was written, and the next replicas at their current addresses.
fn make_next_network(network: &Network, restored: &Restored) -> Result<Network> {
    let directory = Directory::decode(network, restored.update.directory.clone())?;
    let mut file = NetworkFile {
        restore_time_ms: Some(restored.restore_time.0),
        restore_hash: directory.replicas().restore_hash().map(|hash| HEXLOWER.encode(&hash)),
        first_uncertain_epoch: restored.first_uncertain_epoch.map(|epoch| epoch.0),
        ..network.file.clone()
    };
    for section in &mut file.relays {
        let relay_id = RelayInfo::from_wire(section.to_wire()?)?.id;
        if let Some(address) = directory.get_address(relay_id).filter(|_| directory.replicas().contains(relay_id)) {
            section.address = address.into();
        }
    }
    let is_missing = |relay: &RelayInfo| relay.end_epoch.is_none() && network.genesis.get_relay(relay.id).is_none();
    file.relays.extend(directory.relays().filter(|relay| is_missing(relay)).map(|relay| RelaySection {
        name: relay.name.clone(),
        address: relay.address.clone(),
        region: relay.region.clone(),
        owner: relay.owner.clone(),
        provider: relay.provider.clone(),
        public_key: HEXLOWER.encode(relay.public_key.as_bytes()),
        former_keys: relay.former_keys.iter().map(|former| HEXLOWER.encode(former.public_key.as_bytes())).collect(),
        sealing_key: HEXLOWER.encode(&relay.sealing_key.to_bytes()),
        // The first replicas are part of the network's id.
        is_replica: false,
        is_standby: false,
        declines_coordination: relay.declines_coordination(Epoch(u64::MAX)),
        capacity: relay.capacity.map(CapacitySection::from_wire),
    }));
    Ok(Network::new(file)?.replace_keys(Some(directory.keys()))?)
}

/// A phone reads the proving key from beside the network file. The operator need not have a copy.
fn copy_proving_key(network_file: &Path, network: &Network, target_directory: &Path) -> Result<()> {
    let name = &network.file.proof.proving_key_file;
    let source_file = network_file.with_file_name("").join(name);
    if name.parent() == Some(Path::new("")) && source_file.exists() {
        fs_err::copy(source_file, target_directory.join(name))?;
    }
    Ok(())
}

/// Copies the files whose names start with `prefix`, and fails if there is none.
fn copy_files(source_directory: &Path, prefix: &str, target_directory: &Path) -> Result<()> {
    let mut entries = fs_err::read_dir(source_directory)?.collect::<Result<Vec<_>, _>>()?;
    entries.retain(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
    ensure!(!entries.is_empty(), "{} has no file {prefix}*", source_directory.display());
    for entry in entries {
        // Unlike `fs::copy`, this does not inherit the permissions of a read-only backup.
        let mut target = File::create(target_directory.join(entry.file_name()))?;
        std::io::copy(&mut File::open(entry.path())?, &mut target)?;
    }
    Ok(())
}

/// Returns whether `backup_directory` has a chain that continues `chain`. Reads a copy inside `parent_directory`.
fn has_later_checkpoint(backup_directory: &Path, parent_directory: &Path, chain: &PublishedChain) -> Result<bool> {
    if !backup_directory.join("chain-0.seg").exists() {
        return Ok(false);
    }
    let copy_directory = tempfile::tempdir_in(parent_directory)?;
    copy_files(backup_directory, "chain-", copy_directory.path()).context("cannot read --backup")?;
    let checkpoints = selkie_relay::list_stored_checkpoints(&Storage::open(copy_directory.path())?)?;
    Ok(checkpoints.iter().any(|checkpoint| checkpoint.previous_hash == chain.head.hash))
}

/// Fails if a relay holds or may hold a later checkpoint, which the restore would discard. Returns how many relays
/// confirm the height of `chain`. A relay without network time sends no signed checkpoint, so
/// `allow_unconfirmed_chain` overrides its claim.
async fn check_head(environment: &Environment, chain: &PublishedChain, arguments: &Arguments) -> Result<usize> {
    let allow_unconfirmed_chain = arguments.allow_unconfirmed_chain;
    let may_be_blocked = chain.head.restore_kind == RestoreKind::Conditional && !arguments.discard_later_checkpoints;
    // Each blocked restore adds one to the height, but only 1 ms to the time.
    let is_ahead = |statistics: &Statistics| {
        let is_later = statistics.chain_time_ms > Some(chain.head.time.0);
        match statistics.chain_height > chain.head.height {
            true => is_later || !statistics.is_at_conditional_restore,
            false => is_later && may_be_blocked,
        }
    };
    let queries = chain.directory.relays().map(async |relay| {
        // The statistics go first, so the view includes each backup that they report as read.
        let statistics =
            apply_relay_timeout(relay, CONNECT_TIMEOUT, Session::fetch_relay_statistics(environment, relay)).await;
        let mut statistics = statistics.ok()?.ok()?;
        let session = apply_relay_timeout(relay, CONNECT_TIMEOUT, Session::connect(environment, relay.clone())).await;
        let signed_head = session.ok().and_then(Result::ok).map(|session| session.get_view().checkpoint);
        if let Some(head) = &signed_head {
            (statistics.chain_height, statistics.chain_time_ms) = (head.height, Some(head.time.0));
            statistics.is_at_conditional_restore = head.restore_kind == RestoreKind::Conditional;
        }
        Some((statistics, signed_head.is_some(), &relay.name))
    });
    let mut answers: Vec<_> = join_all(queries).await.into_iter().flatten().collect();
    let latest = (answers.iter())
        .filter(|(statistics, is_signed, _)| (*is_signed || !allow_unconfirmed_chain) && is_ahead(statistics))
        .max_by_key(|(statistics, is_signed, name)| {
            (statistics.chain_time_ms, statistics.chain_height, *is_signed, *name)
        });
    if let Some((Statistics { chain_height: height, .. }, is_signed, name)) = latest {
        let remark = if *height <= chain.head.height { " with later checkpoints" } else { "" };
        let alternative = if *is_signed { "" } else { ", or pass --allow-unconfirmed-chain if that chain is wrong" };
        bail!(
            "--chain ends at height {}, but relay {name} holds height {height}{remark}: copy its chain{alternative}",
            chain.head.height
        )
    }
    if !allow_unconfirmed_chain
        && let Some((.., name)) = answers.iter().find(|(statistics, ..)| statistics.may_lack_chain_head)
    {
        bail!(
            "relay {name} cannot read part of its chain, which may go beyond height {}. Restart it once its \
             data/chain-unreadable-* files are readable, and copy its chain again. If it has none, that part is lost: take \
             the highest chain of all disks, and pass --allow-unconfirmed-chain",
            chain.head.height
        )
    }
    answers.retain(|(statistics, ..)| {
        statistics.chain_height == chain.head.height
            && statistics.chain_time_ms.is_none_or(|time_ms| time_ms == chain.head.time.0)
            && !statistics.may_lack_chain_head
    });
    Ok(answers.len())
}
