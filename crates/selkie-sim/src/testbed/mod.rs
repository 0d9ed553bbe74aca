//! A plan turned into a concrete network: keys, addresses and files, and the environments of its clients.

mod cores;
mod dialer;
mod file_limit;
mod keys;
mod proofs;
mod push;
mod shard;

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;
use std::sync::{Arc, RwLock};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use cores::CoreAssignment;
pub use cores::pin_thread;
pub use dialer::{PhoneDialer, connect_from, resolve_address};
use file_limit::FileLimitMonitor;
pub use keys::Keys;
pub use proofs::ProofCounts;
use proofs::{CountingProver, TrapdoorSource};
pub use push::PushAddresses;
use selkie_client::{Client, Environment, TcpDialer};
use selkie_devnet::{Blueprint, Layout, PortReservations, RelayBlueprint};
use selkie_protocol::{CapacitySection, Network, Parameters, RelayId, RelayInfo, Timestamp, wire};
pub use shard::{Shard, Split};

use crate::history::{MemberIndex, RelayIndex};
use crate::link::Partitions;
use crate::plan::Plan;
use crate::relay::RelaySettings;
use crate::workload::{FaultAction, NetworkSpec};
use crate::world;

/// The machines of a split run create their network this long before the start time at the earliest.
pub const MAX_SETUP_DURATION: Duration = Duration::from_secs(600);
/// The roster lease of a run in which relays join, leave or upgrade. Phones subscribe up to 30 s ahead.
const SHORT_LEASE_S: u32 = 40;
/// Without a class, the run measures what a relay's cores can carry.
const UNLIMITED_BANDWIDTH_MBIT_S: NonZeroU32 = NonZeroU32::new(10_000).unwrap();
const MEMBERS_FILE: &str = "members.bin";

/// One machine's view of the test network.
pub struct Testbed {
    pub plan: Plan,
    pub shard: Shard,
    pub keys: Keys,
    pub layout: Layout,
    pub network: Arc<Network>,
    /// Every relay of the plan, by index.
    pub relays: Vec<RelayBlueprint>,
    /// `None` in a run without suspended phones.
    pub push_addresses: Option<PushAddresses>,
    /// The environment of probes and operator commands: trapdoor proofs, no latency and no partitions.
    pub observer: Environment,
    pub proof_counts: Arc<ProofCounts>,
    pub file_limit: FileLimitMonitor,
    partitions: RwLock<Partitions>,
    relay_indices: HashMap<RelayId, RelayIndex>,
    _ports: PortReservations,
}

impl Testbed {
    /// Derives the network and writes this machine's files into `directory`.
    pub fn create(plan: Plan, split: Option<&Split>, directory: &Path) -> Result<Self> {
        let creation_time = split.map_or(SystemTime::now().into(), |split| split.start_time - MAX_SETUP_DURATION);
        let past_duration = plan.members.get_past_duration();
        Self::create_at(plan, split, directory, creation_time - past_duration)
    }

    /// The same for a network that has existed since `creation_time`.
    pub fn create_at(plan: Plan, split: Option<&Split>, directory: &Path, creation_time: Timestamp) -> Result<Self> {
        let (keys, layout, mut ports) = (Keys::new(&plan), Layout::new(directory), PortReservations::default());
        if split.is_some_and(|split| split.is_resuming) {
            remove_key_files(&layout, keys.relays.len())?;
        }
        let mut relays = Vec::new();
        for (index, (keys, region)) in keys.relays.iter().zip(&plan.relay_regions).enumerate() {
            let address = match split {
                Some(split) => split.get_relay_address(index as u32).map(|(host, port)| format!("{host}:{port}"))?,
                None => ports.reserve_any()?.to_string(),
            };
            let (region, is_replica) =
                (world::get_regions()[*region].name.into(), (index as u32) < plan.topology.replica_count);
            let [owner, provider] = [&plan.topology.owners, &plan.topology.providers]
                .map(|domains| crate::plan::format_domain(domains, index));
            let capacity =
                plan.relay_sizes.get(index).map(|size| size.declared).or_else(|| declare_cores(&plan.workload.network));
            relays.push(RelayBlueprint {
                index,
                keys: keys.clone(),
                region,
                owner,
                provider,
                capacity,
                address,
                is_replica,
                is_standby: false,
            });
        }
        if plan.workload.has_fault(&[FaultAction::Upgrade]) {
            selkie_protocol::enable_test_version();
        }
        let mut parameters = Parameters::default();
        if plan.workload.has_fault(&[FaultAction::Join, FaultAction::Leave, FaultAction::Upgrade]) {
            parameters.lease_s = SHORT_LEASE_S;
        }
        if let Some(retention_s) = plan.workload.network.retention_s {
            (parameters.retention_s, parameters.evidence_retention_s) = (retention_s, retention_s);
        }
        let has_push = !plan.members.suspended.is_empty();
        let push_addresses = has_push.then(|| PushAddresses::new(&plan, split, &mut ports)).transpose()?;
        let blueprint = Blueprint {
            cells: world::plan_cells(&plan.relay_regions[..plan.topology.relay_count as usize]),
            name: &plan.workload.name,
            first_epoch: creation_time.epoch().previous(),
            parameters,
            proving_key: keys.trapdoor.get_proving_key(),
            verifying_key: keys.trapdoor.get_verifying_key(),
            operator_keys: &keys.operator,
            issuer_key: &keys.issuer,
            // Simulated phones sign their own vouchers with the issuer's key.
            issuer_url: "http://issuer.invalid".into(),
            relays: &relays[..plan.topology.relay_count as usize],
            gateways: push_addresses.iter().map(|addresses| addresses.to_section(&keys)).collect(),
        };
        let network = Arc::new(blueprint.write_files(&layout)?);
        let proofs = Arc::new(TrapdoorSource { trapdoor: keys.trapdoor.clone(), counts: Arc::default() });
        let file_limit = FileLimitMonitor::default();
        let dialer = file_limit.wrap_dialer(Arc::new(TcpDialer));
        let testbed = Self {
            observer: Environment { proofs, dialer, keeps_history: false, ..Environment::new(network.clone()) },
            relay_indices: keys.relays.iter().map(|keys| keys.relay_id()).zip(0..).collect(),
            shard: split.map_or(Shard::WHOLE, |split| split.shard.clone()),
            proof_counts: Arc::default(),
            partitions: RwLock::default(),
            _ports: ports,
            file_limit,
            push_addresses,
            plan,
            keys,
            layout,
            network,
            relays,
        };
        testbed.write_relay_files()?;
        testbed.write_gateway_files()?;
        Ok(testbed)
    }

    fn write_relay_files(&self) -> Result<()> {
        if self.list_local_relays().any(|relay| self.relays[relay as usize].is_replica) {
            self.keys.write_members(&self.plan, &self.layout.get_directory().join(MEMBERS_FILE))?;
        }
        if self.list_local_relays().next().is_none() {
            return Ok(());
        }
        let assignment = CoreAssignment::reserve_cores(&self.plan.workload.network)?;
        let core_count = self.plan.workload.network.relay_cores.unwrap_or(0) as usize;
        let identities = self.keys.relays.iter().map(|keys| keys.relay_id().0).zip(self.plan.relay_regions.clone());
        let identities: Vec<_> = identities.collect();
        for index in self.list_local_relays() {
            let relay = &self.relays[index as usize];
            let listen_address = get_listen_address(&relay.address)?;
            let class = self.plan.relay_sizes.get(relay.index).map(|size| size.class);
            let core_count = class.map_or(core_count, |class| class.cores as usize);
            relay.write_files(&self.layout, listen_address, |config| {
                config.metrics_address.set_port(0);
                config.bulk_load_file = relay.is_replica.then(|| Path::new("..").join(MEMBERS_FILE));
                config.bandwidth_budget_mbit_s = UNLIMITED_BANDWIDTH_MBIT_S;
                config.disk_budget_mb = self.plan.workload.network.disk_budget_mb.unwrap_or(config.disk_budget_mb);
                config.max_member_connections = Some(self.plan.members.online.len()).filter(|&count| count > 8192);
                config.verifier_threads = NonZeroUsize::new(core_count.saturating_sub(1).max(1));
                config.socket_threads = (core_count == 0).then_some(0);
            })?;
            // Consecutive ports are unique on a host. Random ones spread concurrent runs over the cores.
            let slot = match self.shard.get_machine_count() {
                1 => get_listen_address(&self.relays[0].address)?.port() as usize + relay.index,
                _ => listen_address.port().into(),
            };
            let cores = assignment.list_relay_cores(slot);
            let (network, may_lie) =
                (self.plan.workload.network.clone(), self.plan.workload.has_fault(&[FaultAction::Lie]));
            let settings = RelaySettings {
                index,
                network,
                relays: identities.clone(),
                cores,
                class,
                may_lie,
                seed: self.plan.workload.seed,
            };
            let path = RelaySettings::get_path(&self.layout.get_relay(relay.index).config_file);
            fs_err::write(path, serde_json::to_vec(&settings)?)?;
        }
        Ok(())
    }

    /// Returns the relays that this machine runs, those that join later included.
    pub fn list_local_relays(&self) -> impl Iterator<Item = RelayIndex> + Clone {
        (0..self.relays.len() as RelayIndex).filter(|relay| self.shard.has_relay(*relay))
    }

    /// Returns the index of the relay with `relay_id`.
    pub fn find_relay(&self, relay_id: RelayId) -> Option<RelayIndex> {
        self.relay_indices.get(&relay_id).copied()
    }

    /// Returns the keys and address that a client needs to connect to `relay`.
    pub fn get_relay_info(&self, relay: RelayIndex) -> Arc<RelayInfo> {
        let entry = self.relays[relay as usize].to_section().to_wire().and_then(RelayInfo::from_wire);
        Arc::new(entry.expect("the testbed's relays are valid"))
    }

    /// Returns the environment of a member's phone, with its region, address, latency and kind of prover.
    pub fn build_environment(self: &Arc<Self>, member: MemberIndex) -> (Environment, Arc<PhoneDialer>) {
        let dialer = Arc::new(PhoneDialer::new(self.clone(), member));
        let counts = self.proof_counts.clone();
        let mut environment = Environment {
            proofs: Arc::new(TrapdoorSource { trapdoor: self.keys.trapdoor.clone(), counts: counts.clone() }),
            dialer: self.file_limit.wrap_dialer(dialer.clone()),
            region: Some(self.relays[self.plan.find_home_relay(member) as usize].region.clone()),
            ..self.observer.clone()
        };
        if member < self.plan.workload.traffic.real_provers.min(self.plan.members.online.end) {
            environment.proofs = Arc::new(CountingProver::new(&self.network, self.layout.get_directory(), counts));
        }
        (environment, dialer)
    }

    /// Opens a member's phone in memory. A bulk-loaded member gets its identity, and a new one must still register.
    pub fn open_client(self: &Arc<Self>, member: MemberIndex) -> Result<(Client, Arc<PhoneDialer>)> {
        let (environment, dialer) = self.build_environment(member);
        let client = Client::open_with(None, environment)?;
        if member <= self.plan.members.probe {
            self.adopt_identity(&client, member)?;
        }
        Ok((client, dialer))
    }

    /// Gives `client` the identity of the bulk-loaded `member`.
    pub fn adopt_identity(&self, client: &Client, member: MemberIndex) -> Result<()> {
        Ok(client.adopt_identity(self.keys.derive_identity(member), self.plan.members.get_leaf_index(member))?)
    }

    /// Reads the active partitions.
    pub fn read_partitions<T>(&self, read: impl FnOnce(&Partitions) -> T) -> T {
        read(&self.partitions.read().expect("no task panics while it holds the partitions"))
    }

    /// Changes the active partitions for this machine's phones.
    pub(crate) fn edit_partitions(&self, edit: impl FnOnce(&mut Partitions)) {
        edit(&mut self.partitions.write().expect("no task panics while it holds the partitions"));
    }
}

/// Returns the capacity that a relay without a class declares, if it has several cores.
fn declare_cores(network: &NetworkSpec) -> Option<CapacitySection> {
    let default = CapacitySection::from_wire(wire::Capacity::DEFAULT);
    network.relay_cores.filter(|&count| count > 1).map(|count| CapacitySection {
        cores: count.into(),
        bandwidth_mbit_s: UNLIMITED_BANDWIDTH_MBIT_S,
        disk_mb: network.disk_budget_mb.unwrap_or(default.disk_mb),
        ..default
    })
}

/// Lets a machine that lost power write all its files again. Key files are never overwritten.
fn remove_key_files(layout: &Layout, relay_count: usize) -> Result<()> {
    let relay_key_files = (0..relay_count).map(|index| layout.get_relay(index).key_file);
    let key_files = relay_key_files.chain([
        layout.get_operator_key_file(),
        layout.get_issuer_key_file(),
        layout.get_gateway().key_file,
    ]);
    Ok(key_files.filter(|path| path.exists()).try_for_each(fs_err::remove_file)?)
}

/// A relay with a loopback address listens only there. Any other listens on all interfaces.
pub(crate) fn get_listen_address(address: &str) -> Result<SocketAddr> {
    let (host, port) = address.rsplit_once(':').expect("the testbed's addresses have ports");
    let loopback = host.parse().ok().filter(IpAddr::is_loopback);
    Ok(SocketAddr::new(loopback.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), port.parse()?))
}
