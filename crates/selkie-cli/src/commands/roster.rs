//! `selkie roster`: signed commands that change a live network's relays, cells and registry replicas.

mod client;
mod clocks;
mod gateways;
mod relay_key;
mod replacement;
mod replica_count;
mod standbys;
mod version;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use selkie_client::{Environment, Error};
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::wire::{self, ReplicaPhase};
use selkie_protocol::{
    CellsSection, Directory, Epoch, RejectionCode, RelayId, RelayInfo, RelayKeys, RelaySection, VERSION_5,
};
use selkie_registry::sign_command;
use selkie_relay::{Config, read_key_file};
use serde_json::json;
use tokio::time::{Instant, sleep};

use self::client::RETRY_DELAY;
pub use self::client::{RegistryClient, query_registry_status};
use self::replica_count::CountChange;
pub use self::replica_count::describe_change;
pub use self::standbys::describe_standbys;
use crate::commands::cells::{describe_seats, read_cells_file};
use crate::commands::declarations::{CapacityChanges, Declarations, check_label_case};
use crate::commands::network::connect_to_network;
use crate::commands::relay::read_entry_file;
use crate::output::{Output, describe_epoch, start_spinner};
use crate::timeout::{apply_timeout, parse_seconds};

const FORCE_RECOVERY_ADVICE: &str = "some replicas have not resumed, and their logs give the cause. If none has the \
                                     registry's state, run `selkie network restore`";
const FORCE_RECOVERY_INTERVAL: Duration = Duration::from_secs(2);
/// While the registry has no leader, a forced recovery waits this long for replicas that the status has not listed as recovering.
const LATE_REPLICA_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// Give up after this long. A command that has reached the registry may still take effect
    #[arg(long, global = true, value_name = "SECONDS", value_parser = parse_seconds, default_value = "60")]
    timeout: Duration,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Add a relay from the end of the current lease, or update the entry of an admitted one
    Admit {
        /// The entry.toml that `selkie relay init` has written
        entry: PathBuf,
        #[command(flatten)]
        declarations: Declarations,
        #[command(flatten)]
        files: OperatorFiles,
    },
    /// Set the owner, provider or capacity of admitted relays. Their seats change at the end of the current lease
    #[command(group(clap::ArgGroup::new("label").args(["owner", "provider", "cores", "bandwidth_mbit_s", "disk_mb", "monthly_traffic_gb"]).required(true).multiple(true)))]
    Declare {
        /// The relays' names or ids
        #[arg(required = true, value_name = "RELAY")]
        relays: Vec<String>,
        #[command(flatten)]
        declarations: Declarations,
        #[command(flatten)]
        capacity: CapacityChanges,
        #[command(flatten)]
        files: OperatorFiles,
    },
    /// Remove a relay at the end of the current lease
    Remove {
        /// The relay's name or id, as `selkie network status` shows it
        relay: String,
        #[command(flatten)]
        files: OperatorFiles,
    },
    /// Give a relay the key that `selkie relay rotate-key` has added. It keeps its id, seats and data
    ///
    /// Connections need the new key at once, and votes and receipts from the end of the current lease.
    RotateKey {
        /// The relay's name or id
        relay: String,
        /// Its new entry.toml
        entry: PathBuf,
        /// Rotate although the relay does not answer with the new key at its admitted address
        #[arg(long)]
        allow_unreachable: bool,
        #[command(flatten)]
        files: OperatorFiles,
    },
    /// Remove your own relay at the end of the current lease, with its own key
    Leave {
        /// The relay's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// List a push gateway, or update the name and address of a listed one. Relays then send it every token
    AddGateway {
        /// The entry.toml that `selkie gateway init` has written
        entry: PathBuf,
        #[command(flatten)]
        files: OperatorFiles,
    },
    /// Stop listing a push gateway. Its devices are no longer woken
    RemoveGateway {
        /// The gateway's name or id, as `selkie network status` shows it
        gateway: String,
        #[command(flatten)]
        files: OperatorFiles,
    },
    /// Show the cells, with the relay in each seat
    Cells {
        /// The network file
        #[arg(long, value_name = "FILE")]
        network: PathBuf,
        /// Show them as they will be when the current lease ends, with every change so far
        #[arg(long)]
        next: bool,
    },
    /// Set the cell layout from the end of the current lease
    SetCells {
        /// A TOML file with the [cells] table
        file: PathBuf,
        #[command(flatten)]
        files: OperatorFiles,
    },
    /// Make the network use a higher protocol version from the end of the current lease. This cannot be undone
    ///
    /// Relays and phones that lack the version stop then, and ask for an upgrade.
    ActivateVersion {
        /// The version, which `selkie network status` shows once a relay supports it
        version: u32,
        /// Activate it although some relays lack it or do not answer
        #[arg(long)]
        allow_lagging: bool,
        #[command(flatten)]
        files: OperatorFiles,
    },
    /// Move a registry replica to another admitted relay. At most two replicas may be down
    ///
    /// The replacement is pending until the new relay has caught up. Meanwhile the reverse command cancels it.
    ReplaceReplica {
        /// The name or id of the replica to replace, which may be dead
        old: String,
        /// The name or id of the relay that takes over
        new: String,
        #[command(flatten)]
        files: OperatorFiles,
    },
    /// Make an admitted relay one more registry replica, up to seven. Six are recommended
    ///
    /// The addition is pending until the relay has caught up. Meanwhile `remove-replica` cancels it.
    AddReplica {
        /// The relay's name or id
        relay: String,
        #[command(flatten)]
        files: OperatorFiles,
    },
    /// Take the registry off one of six or seven replicas. The relay stays in the roster
    RemoveReplica {
        /// The name or id of the replica, which may be dead
        relay: String,
        #[command(flatten)]
        files: OperatorFiles,
    },
    /// Set the admitted relays that replace failed replicas by themselves, in order of preference
    SetStandbys {
        /// The relays' names or ids. Without any, the list becomes empty
        #[arg(value_name = "RELAY")]
        relays: Vec<String>,
        #[command(flatten)]
        files: OperatorFiles,
    },
    /// Resume recovering replicas without the unreachable ones. Entries that only those hold are lost
    ForceRecovery {
        #[command(flatten)]
        files: OperatorFiles,
    },
}

#[derive(clap::Args)]
struct OperatorFiles {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// A delegate's key, such as the delegate.key that `selkie network create` has written, or the root key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

/// A key and a network in which it signs commands.
struct CommandSigner {
    client: RegistryClient,
    keys: RelayKeys,
    /// Empty except for the rotation of a relay's key.
    relay_signature: Vec<u8>,
}

/// A command's result, as text and as JSON.
type Summary = (String, serde_json::Value);

pub async fn run_command(arguments: Arguments, output: Output) -> Result<()> {
    let spinner = start_spinner("Waiting for the registry");
    let advice = match &arguments.command {
        Command::ReplaceReplica { old, new, .. } => Some(replacement::describe_timeout(old, new)),
        Command::AddReplica { relay, .. } => Some(CountChange::Add.describe_timeout(relay)),
        Command::RemoveReplica { relay, .. } => Some(CountChange::Remove.describe_timeout(relay)),
        Command::ForceRecovery { .. } => Some(FORCE_RECOVERY_ADVICE.into()),
        _ => None,
    };
    let result = apply_timeout(Some(arguments.timeout), execute_command(arguments.command)).await;
    let (text, json) = match advice {
        Some(advice) => result.context(advice)??,
        None => result??,
    };
    drop(spinner);
    Ok(output.print_result(text, json)?)
}

async fn execute_command(command: Command) -> Result<Summary> {
    match command {
        Command::Admit { entry, declarations, files } => {
            let entry = read_entry_file(&entry)?;
            CommandSigner::load(&files)?.admit_relay(entry, &declarations).await
        }
        Command::Declare { relays, declarations, capacity, files } => {
            let mut declaration = wire::Declaration { capacity: capacity.to_wire()?, ..Default::default() };
            declarations.apply_to(&mut declaration.owner, &mut declaration.provider);
            CommandSigner::load(&files)?.declare_relays(&relays, declaration).await
        }
        Command::Remove { relay, files } => CommandSigner::load(&files)?.remove_relay(&relay).await,
        Command::RotateKey { relay, entry, allow_unreachable, files } => {
            CommandSigner::load(&files)?.rotate_relay_key(&relay, &entry, allow_unreachable).await
        }
        Command::Leave { config } => {
            let Config { network_file, key_file, listen_address, .. } = Config::load(&config)?;
            let mut signer = CommandSigner::load(&OperatorFiles { network: network_file, key: key_file })?;
            signer.client.local_relay = Some(Arc::new(describe_local_relay(&signer.keys, listen_address)));
            let label = signer.keys.relay_id().to_string();
            signer.keys =
                signer.keys.select_for_epoch(Some(&signer.find_relay(&label).await?), Epoch(u64::MAX)).clone();
            signer.remove_relay(&label).await
        }
        Command::AddGateway { entry, files } => {
            CommandSigner::load(&files)?.add_gateway(gateways::read_gateway_entry(&entry)?).await
        }
        Command::RemoveGateway { gateway, files } => CommandSigner::load(&files)?.remove_gateway(&gateway).await,
        Command::Cells { network, next } => {
            let session = connect_to_network(&Environment::load(&network)?).await?;
            let view = session.get_view();
            let epoch = if next { view.checkpoint.lease_end_epoch } else { session.get_time().epoch() };
            view.directory.versions().check_supported(epoch)?;
            Ok(describe_seats(&view.directory, epoch))
        }
        Command::SetCells { file, files } => CommandSigner::load(&files)?.set_cells(&read_cells_file(&file)?).await,
        Command::ActivateVersion { version, allow_lagging, files } => {
            CommandSigner::load(&files)?.activate_version(version, allow_lagging).await
        }
        Command::ReplaceReplica { old, new, files } => CommandSigner::load(&files)?.replace_replica(&old, &new).await,
        Command::AddReplica { relay, files } => {
            CommandSigner::load(&files)?.change_replica_count(&relay, CountChange::Add).await
        }
        Command::RemoveReplica { relay, files } => {
            CommandSigner::load(&files)?.change_replica_count(&relay, CountChange::Remove).await
        }
        Command::SetStandbys { relays, files } => CommandSigner::load(&files)?.set_standbys(&relays).await,
        Command::ForceRecovery { files } => CommandSigner::load(&files)?.force_recovery().await,
    }
}

impl CommandSigner {
    fn load(files: &OperatorFiles) -> Result<Self> {
        let client = RegistryClient::new(Environment::load(&files.network)?);
        Ok(Self { client, keys: read_key_file(&files.key)?, relay_signature: Vec::new() })
    }

    async fn admit_relay(&self, mut entry: RelaySection, declarations: &Declarations) -> Result<Summary> {
        declarations.apply_to(&mut entry.owner, &mut entry.provider);
        let mut expected = RelayInfo::from_wire(entry.to_wire()?)?;
        let (id, name, entry_capacity) = (expected.id, &expected.name, expected.capacity);
        let directory = self.client.fetch_directory().await?;
        check_label_case(&[entry.to_wire()?], &list_admitted_entries(&directory))?;
        if let Some(known) = directory.get_relay(id) {
            ensure!(
                known.public_key == expected.public_key,
                "relay {} has other keys than the entry: use its newest entry, with `selkie roster rotate-key` if it has a new key",
                known.name
            );
            declarations.check_entry(&entry, known)?;
            expected.capacity = known.capacity.or(entry_capacity);
        }
        self.submit_action(Action::AdmitRelay(entry.to_wire()?)).await?;
        let get_settings = |relay: &RelayInfo| {
            (relay.name.clone(), relay.address.clone(), relay.end_epoch, relay.declines_coordination(Epoch(u64::MAX)))
        };
        let is_current = |relay: &&Arc<RelayInfo>| {
            get_settings(relay) == get_settings(&expected) && has_declarations(relay, &expected)
        };
        let relay =
            self.client.wait_for_directory(|directory| directory.get_relay(id).filter(is_current).cloned()).await?;
        let first_epoch = relay.suspensions.last().map_or(Some(relay.first_epoch.0), |suspension| suspension.end_epoch);
        let text = match first_epoch {
            Some(epoch) => format!("Relay {name} ({id}) is in the roster from {}.", describe_epoch(Epoch(epoch))),
            None => format!("Relay {name} ({id}) is suspended, and returns by itself once it has been running again."),
        };
        let mut text =
            text + &expected.capacity.map(|capacity| format!(" It declares {capacity}.")).unwrap_or_default();
        if let Some(capacity) = entry_capacity.filter(|_| entry_capacity != expected.capacity) {
            text += &format!(" The entry has {capacity}, but only `roster declare` changes a declared capacity.");
        }
        Ok((text, json!({ "id": id.to_string(), "first_epoch": first_epoch })))
    }

    async fn declare_relays(&self, labels: &[String], declaration: wire::Declaration) -> Result<Summary> {
        let directory = self.client.fetch_directory().await?;
        let relays = labels.iter().map(|label| resolve_label(&directory, label)).collect::<Result<Vec<_>>>()?;
        let wire::Declaration { owner, provider, .. } = &declaration;
        let declare_labels = |relay: &&RelayInfo| wire::RelayEntry {
            owner: owner.clone(),
            provider: provider.clone(),
            ..relay.to_wire()
        };
        check_label_case(&Vec::from_iter(relays.iter().map(declare_labels)), &list_admitted_entries(&directory))?;
        for (index, relay) in relays.iter().enumerate() {
            let public_key = relay.public_key.as_bytes().to_vec().into();
            let result =
                self.submit_action(Action::Declare(wire::Declaration { public_key, ..declaration.clone() })).await;
            match index {
                0 => result?,
                _ => result.with_context(|| format!("only {} has the declaration", labels[..index].join(", ")))?,
            };
        }
        let lease_end_epoch = Epoch(self.client.fetch_current_status().await?.lease_end_epoch);
        let is_declared = |relay: &Arc<RelayInfo>| {
            let capacity = declaration.capacity.map(|changes| relay.get_declared_capacity().apply_changes(changes));
            let wire::Declaration { owner, provider, .. } = declaration.clone();
            has_declarations(relay, &RelayInfo { owner, provider, capacity, ..RelayInfo::clone(relay) })
        };
        let is_published =
            |directory: &Directory| relays.iter().all(|relay| directory.get_relay(relay.id).is_none_or(is_declared));
        self.client.wait_for_directory(|directory| is_published(directory).then_some(())).await?;
        let text = format!("The seats follow this declaration from {}.", describe_epoch(lease_end_epoch));
        Ok((text, json!({ "first_epoch": lease_end_epoch.0 })))
    }

    /// Whether a removal by this signer would apply before `end_epoch`, which a routine delegate's has set.
    async fn can_remove_before(&self, end_epoch: Epoch) -> Result<bool> {
        let (directory, own_key) = (self.client.fetch_directory().await?, self.keys.public_key().to_wire());
        let is_routine = |delegate: &wire::Delegate| delegate.public_key == own_key && !delegate.controls_registry;
        if directory.versions().get_version(end_epoch) < VERSION_5
            || directory.keys().grants().delegates.iter().any(is_routine)
        {
            return Ok(false);
        }
        Ok(self.client.fetch_current_status().await?.lease_end_epoch < end_epoch.0)
    }

    async fn remove_relay(&self, label: &str) -> Result<Summary> {
        let RelayInfo { id, name, public_key, end_epoch, .. } = self.find_relay(label).await?;
        let needs_command = match end_epoch {
            Some(end_epoch) => self.can_remove_before(end_epoch).await?,
            None => true,
        };
        if needs_command {
            self.submit_action(Action::RemoveRelay(public_key.as_bytes().to_vec().into())).await?;
        }
        let is_current = |epoch: &Epoch| !needs_command || Some(*epoch) != end_epoch;
        let end_epoch =
            self.client.wait_for_directory(|directory| directory.get_relay(id)?.end_epoch.filter(is_current)).await?;
        let text = format!(
            "Relay {name} ({id}) is out of the roster from {}. Keep it running beyond then, until \
             `selkie network status` shows its handover as done.",
            describe_epoch(end_epoch)
        );
        Ok((text, json!({ "id": id.to_string(), "end_epoch": end_epoch.0 })))
    }

    async fn set_cells(&self, cells: &CellsSection) -> Result<Summary> {
        let directory = self.client.fetch_directory().await?;
        let layout = cells.to_wire(Epoch(0), &list_admitted_entries(&directory)).context("invalid [cells] table")?;
        self.submit_action(Action::SetCompactCellLayout(layout.compact_regions(&directory)?)).await?;
        let get_first_epoch = |directory: &Directory| {
            Some(directory.get_newest_cell_layout().filter(|newest| newest.has_same_cells(&layout))?.first_epoch)
        };
        let first_epoch = self.client.wait_for_directory(get_first_epoch).await?;
        let text = format!("The cell layout applies from {}.", describe_epoch(Epoch(first_epoch)));
        Ok((text, json!({ "first_epoch": first_epoch })))
    }

    /// Forces replicas in rounds, because the first status can come from one that has not yet heard the others.
    async fn force_recovery(&self) -> Result<Summary> {
        let mut relay_ids = self.start_network_time().await;
        let mut deadline = Instant::now() + LATE_REPLICA_TIMEOUT;
        loop {
            let wire::RegistryStatus { mut replicas, command_sequence, leader_id, .. } =
                self.client.fetch_status().await?;
            replicas.retain(|replica| replica.phase() == ReplicaPhase::Recovering);
            relay_ids.extend(replicas.iter().map(|replica| RelayId(replica.relay_id)));
            ensure!(!relay_ids.is_empty(), "no reachable replica is recovering");
            if replicas.is_empty() && (leader_id.is_some() || Instant::now() >= deadline) {
                break;
            }
            if replicas.is_empty() {
                sleep(RETRY_DELAY).await;
                continue;
            }
            let recovery_ids = replicas.iter().map(|replica| replica.recovery_id).collect();
            let action = Action::ForceRecovery(wire::ForceRecovery { recovery_ids });
            let request = sign_command(&self.client.environment.network, &self.keys, command_sequence + 1, action);
            self.client.call_registry(&request).await?;
            let forced_ids = Vec::from_iter(replicas.iter().map(|replica| RelayId(replica.relay_id)));
            tokio::select! {
                result = self.wait_until_running(&forced_ids) => result?,
                error = self.repeat_until_refused(&request) => return Err(error.into()),
            }
            deadline = Instant::now() + LATE_REPLICA_TIMEOUT;
        }
        let labels: Vec<_> = relay_ids.iter().map(RelayId::to_string).collect();
        Ok((format!("Resumed replica(s) {}.", labels.join(", ")), json!({ "resumed_ids": labels })))
    }

    /// Repeats the idempotent `request`, because the replica that answered may not have known of a blocked restore.
    async fn repeat_until_refused(&self, request: &wire::RegistryRequest) -> Error {
        loop {
            sleep(FORCE_RECOVERY_INTERVAL).await;
            if let Err(error) = self.client.call_registry(request).await {
                return error;
            }
        }
    }

    /// Signs `action` with the next sequence number, and again if another command takes that number first. Returns
    /// the number.
    async fn submit_action(&self, action: Action) -> Result<u64> {
        loop {
            let last_sequence = self.client.fetch_status().await?.command_sequence;
            if let Some(sequence) = self.submit_after(last_sequence, action.clone()).await? {
                return Ok(sequence);
            }
        }
    }

    /// Signs `action` as the command after `last_sequence`. Returns its number, or `None` if it is outdated.
    async fn submit_after(&self, last_sequence: u64, action: Action) -> Result<Option<u64>> {
        let mut request = sign_command(&self.client.environment.network, &self.keys, last_sequence + 1, action.clone());
        if let Some(wire::registry_request::Body::Command(command)) = &mut request.body {
            command.relay_signature = self.relay_signature.clone().into();
        }
        let Err(error) = self.client.call_registry(&request).await else { return Ok(Some(last_sequence + 1)) };
        sleep(RETRY_DELAY).await;
        let is_conflict = matches!(&error, Error::Refused(rejection) if rejection.code == RejectionCode::Conflict);
        let is_outdated =
            is_conflict && is_command_outdated(&action, last_sequence, &self.client.fetch_current_status().await?);
        if is_outdated { Ok(None) } else { Err(error.into()) }
    }

    async fn find_relay(&self, label: &str) -> Result<RelayInfo> {
        resolve_label(&*self.client.fetch_directory().await?, label).cloned()
    }

    async fn wait_until_running(&self, relay_ids: &[RelayId]) -> Result<()> {
        loop {
            let replicas = self.client.fetch_status().await?.replicas;
            if have_resumed(&replicas, relay_ids) {
                return Ok(());
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Returns an entry with which this machine dials the relay that has `keys` and listens on `address`.
fn describe_local_relay(keys: &RelayKeys, mut address: SocketAddr) -> RelayInfo {
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    RelayInfo {
        id: keys.relay_id(),
        public_key: keys.get_first_key(),
        former_keys: Vec::new(),
        sealing_key: keys.sealing_key(),
        name: address.to_string(),
        address: address.to_string(),
        region: String::new(),
        owner: String::new(),
        provider: String::new(),
        former_domains: Vec::new(),
        capacity: None,
        credit: None,
        first_epoch: Epoch(0),
        end_epoch: None,
        suspensions: Vec::new(),
        coordination_toggle_epochs: Vec::new(),
    }
}

fn list_admitted_entries(directory: &Directory) -> Vec<wire::RelayEntry> {
    directory.relays().filter(|relay| relay.end_epoch.is_none()).map(|relay| relay.to_wire()).collect()
}

/// Returns whether `relay` has the owner, the provider and the capacity of `expected`, as far as that declares them.
fn has_declarations(relay: &RelayInfo, expected: &RelayInfo) -> bool {
    let labels = [(&relay.owner, &expected.owner), (&relay.provider, &expected.provider)];
    labels.iter().all(|(label, expected)| expected.is_empty() || label == expected)
        && (expected.capacity.is_none() || relay.capacity == expected.capacity)
}

/// Returns the relay whose name or id is `label`.
pub(super) fn resolve_label<'a>(directory: &'a Directory, label: &str) -> Result<&'a RelayInfo> {
    let matches = directory.relays().filter(|relay| relay.name == label || relay.id.to_string() == label);
    let relay = matches.clone().next().with_context(|| format!("no relay has the name or id {label:?}"))?;
    if matches.clone().count() > 1 {
        let lines = String::from_iter(matches.map(|relay| {
            let state = if relay.end_epoch.is_some() { ", removed" } else { "" };
            format!(
                "\n  {} at {}, in the roster from {}{state}",
                relay.id,
                relay.address,
                describe_epoch(relay.first_epoch)
            )
        }));
        bail!("{label:?} names several relays, so give one of their ids:{lines}");
    }
    Ok(relay)
}

/// Returns whether another command follows `last_sequence`, or the replacement that `action` cancels has ended, which takes no
/// sequence number.
fn is_command_outdated(action: &Action, last_sequence: u64, status: &wire::RegistryStatus) -> bool {
    status.command_sequence > last_sequence
        || matches!(action, Action::CancelReplacement(_)) && status.pending_replacement.is_none()
}

/// Returns whether each of `relay_ids` runs, or is none of the `replicas`: the log that it has resumed can replace it.
fn have_resumed(replicas: &[wire::ReplicaStatus], relay_ids: &[RelayId]) -> bool {
    let mut named = replicas.iter().filter(|replica| relay_ids.contains(&RelayId(replica.relay_id)));
    named.all(|replica| matches!(replica.phase(), ReplicaPhase::Running | ReplicaPhase::Learner))
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use selkie_protocol::Epoch;
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn error_for_a_reused_name_distinguishes_the_relays() {
        let network = TestNetwork::new(6).network;
        let mut relays = Vec::from_iter(network.genesis.relays().map(|relay| relay.to_wire()));
        let (name, first_epoch) = (relays[0].name.clone(), Epoch(network.file.first_epoch + 10));
        (relays[1].name, relays[1].first_epoch) = (name.clone(), first_epoch.0);
        let encoded = wire::Directory { relays, ..Default::default() }.encode_to_vec();
        let directory = Directory::decode(&network, encoded.into()).unwrap();
        let error = resolve_label(&directory, &name).unwrap_err().to_string();
        for relay in directory.relays().filter(|relay| relay.name == name) {
            let line = error.lines().find(|line| line.contains(&relay.id.to_string())).unwrap();
            assert!(line.contains(&describe_epoch(relay.first_epoch)), "{error}");
            assert_eq!(resolve_label(&directory, &relay.id.to_string()).unwrap().id, relay.id);
        }
    }

    #[test]
    fn cancellation_is_outdated_once_its_replacement_has_completed() {
        let cancellation = Action::CancelReplacement(wire::CancelReplacement {});
        let mut status = wire::RegistryStatus { command_sequence: 3, ..Default::default() };
        assert!(is_command_outdated(&cancellation, 3, &status));
        assert!(!is_command_outdated(&Action::AdvanceSequence(wire::AdvanceSequence {}), 3, &status));
        status.pending_replacement = Some(wire::PendingReplacement::default());
        assert!(!is_command_outdated(&cancellation, 3, &status));
        assert!(is_command_outdated(&cancellation, 2, &status));
    }

    #[test]
    fn forced_recovery_waits_for_no_replica_that_has_been_replaced() {
        let replicas = [(1, ReplicaPhase::Running), (2, ReplicaPhase::Recovering)]
            .map(|(relay_id, phase)| wire::ReplicaStatus { relay_id, phase: phase.into(), ..Default::default() });
        assert!(have_resumed(&replicas, &[RelayId(1), RelayId(3)]));
        assert!(!have_resumed(&replicas, &[RelayId(1), RelayId(2)]));
    }
}
