//! The relays of a network over time, and the roster of each epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use prost::Message;

use crate::push::{GatewayId, GatewayInfo};
use crate::roster::order_ring;
use crate::seats::{SeatTable, check_revisions, plan_revision};
use crate::{
    CellsSection, Checkpoint, Epoch, FormerKey, Hash, KeyList, MIN_RELAY_COUNT, NetworkId, PublicKey, Rejection,
    RejectionCode, RelayId, ReplicaSet, Roster, SealingKey, VERSION_5, VersionSchedule, hash_bytes, wire,
};

/// The longest name, address or region of a relay.
pub(crate) const MAX_LABEL_BYTES: usize = 255;
/// The longest owner or provider.
const MAX_DECLARATION_BYTES: usize = 64;

/// A validated directory entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayInfo {
    /// Derived from [`Self::get_first_key`].
    pub id: RelayId,
    /// Verifies the relay's TLS handshakes and signatures. A directory has the newest key, and a roster its epoch's.
    pub public_key: PublicKey,
    /// Oldest first.
    pub former_keys: Vec<FormerKey>,
    /// Phones seal requests to it.
    pub sealing_key: SealingKey,
    /// A label for operators.
    pub name: String,
    /// `host:port`.
    pub address: String,
    /// The operator's label for the relay's part of the world.
    pub region: String,
    /// Who controls the relay, or empty if that is not declared.
    pub owner: String,
    /// Who hosts the relay, or empty if that is not declared.
    pub provider: String,
    /// The address, owner and provider that count for the seats of earlier epochs.
    pub former_domains: Vec<wire::FormerDomains>,
    /// See [`Self::get_declared_capacity`].
    pub capacity: Option<wire::Capacity>,
    /// See [`Self::get_credited_capacity`].
    pub credit: Option<wire::Credit>,
    /// The first epoch whose roster has the relay.
    pub first_epoch: Epoch,
    /// The epoch from which it is removed. See also [`Self::is_staying`].
    pub end_epoch: Option<Epoch>,
    /// The periods in between whose rosters lack it, in ascending order.
    pub suspensions: Vec<wire::Suspension>,
    /// The epochs from which it alternately declines and accepts a coordinator's seat.
    pub coordination_toggle_epochs: Vec<Epoch>,
}

pub(crate) fn check_label(key: &str, label: &str, max_bytes: usize) -> Result<(), Rejection> {
    if (1..=max_bytes).contains(&label.len()) && label.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Ok(());
    }
    let expected = format!("1 to {max_bytes} ASCII characters without spaces");
    Err(Rejection::malformed(format!("{key} {label:.80?} is not {expected}")))
}

pub(crate) fn check_address(key: &str, address: &str) -> Result<(), Rejection> {
    check_label(key, address, MAX_LABEL_BYTES)?;
    let is_host = |host: &str| !host.is_empty() && !host.contains('/');
    if !address.rsplit_once(':').is_some_and(|(host, port)| is_host(host) && port.parse::<u16>().is_ok()) {
        return Err(Rejection::malformed(format!("{key} {address:?} is not host:port")));
    }
    Ok(())
}

impl RelayInfo {
    /// Validates an entry. Its labels must be printable ASCII without spaces, so that they are safe to print.
    pub fn from_wire(entry: wire::RelayEntry) -> Result<Self, Rejection> {
        for (key, label) in [("relay name", &entry.name), ("relay region", &entry.region)] {
            check_label(key, label, MAX_LABEL_BYTES)?;
        }
        for (key, label) in [("relay owner", &entry.owner), ("relay provider", &entry.provider)] {
            if !label.is_empty() {
                check_label(key, label, MAX_DECLARATION_BYTES)?;
            }
        }
        check_address("relay address", &entry.address)?;
        entry.capacity.iter().try_for_each(wire::Capacity::check_values)?;
        let public_key = PublicKey::from_bytes(&entry.public_key)?;
        let former_keys = FormerKey::decode_list(&entry.former_keys)?;
        Ok(Self {
            id: former_keys.first().map_or(public_key, |former| former.public_key).relay_id(),
            public_key,
            former_keys,
            sealing_key: SealingKey::from_bytes(&entry.sealing_key)?,
            name: entry.name,
            address: entry.address,
            region: entry.region,
            owner: entry.owner,
            provider: entry.provider,
            former_domains: entry.former_domains,
            capacity: entry.capacity,
            credit: entry.credit,
            first_epoch: Epoch(entry.first_epoch),
            end_epoch: entry.end_epoch.map(Epoch),
            suspensions: entry.suspensions,
            coordination_toggle_epochs: entry.coordination_toggle_epochs.into_iter().map(Epoch).collect(),
        })
    }

    /// Encodes the entry.
    pub fn to_wire(&self) -> wire::RelayEntry {
        wire::RelayEntry {
            public_key: Bytes::copy_from_slice(self.public_key.as_bytes()),
            former_keys: self.former_keys.iter().copied().map(FormerKey::to_wire).collect(),
            sealing_key: Bytes::copy_from_slice(&self.sealing_key.to_bytes()),
            name: self.name.clone(),
            address: self.address.clone(),
            region: self.region.clone(),
            owner: self.owner.clone(),
            provider: self.provider.clone(),
            former_domains: self.former_domains.clone(),
            capacity: self.capacity,
            credit: self.credit,
            first_epoch: self.first_epoch.0,
            end_epoch: self.end_epoch.map(|epoch| epoch.0),
            suspensions: self.suspensions.clone(),
            coordination_toggle_epochs: self.coordination_toggle_epochs.iter().map(|epoch| epoch.0).collect(),
        }
    }

    /// Whether the relay declines a coordinator's seat in `epoch`.
    pub fn declines_coordination(&self, epoch: Epoch) -> bool {
        self.coordination_toggle_epochs.iter().filter(|&&toggle_epoch| toggle_epoch <= epoch).count() % 2 == 1
    }
}

/// A decoded directory whose replica handovers lead back to the network file. Its relays are authentic once a
/// checkpoint names its hash, which [`Directory::verify_head`] checks.
#[derive(Debug)]
pub struct Directory {
    network_id: NetworkId,
    /// The network file's replicas, without any root record.
    first_replicas: ReplicaSet,
    keys: Arc<KeyList>,
    encoded: Bytes,
    hash: Hash,
    relays: BTreeMap<RelayId, Arc<RelayInfo>>,
    gateways: Vec<GatewayInfo>,
    /// The epochs from which successors keep some relay's messages.
    departure_epochs: BTreeSet<Epoch>,
    /// By version; never empty.
    replica_sets: Vec<ReplicaSet>,
    standby_ids: Vec<RelayId>,
    cell_layouts: BTreeMap<Epoch, wire::CellLayout>,
    seat_revisions: Vec<wire::SeatRevision>,
    versions: VersionSchedule,
    uncertain_periods: Vec<Range<Epoch>>,
    /// The roster from each epoch at which it changes, laid out on first use.
    rosters: BTreeMap<Epoch, OnceLock<Option<Arc<Roster>>>>,
}

impl Directory {
    /// Decodes a directory of `network`.
    pub fn decode(network: &crate::Network, encoded: Bytes) -> Result<Self, Rejection> {
        Self::decode_from_genesis(network.id, network.genesis.first_replicas.clone(), encoded)
    }

    pub(crate) fn decode_from_genesis(
        network_id: NetworkId,
        first_replicas: ReplicaSet,
        encoded: Bytes,
    ) -> Result<Self, Rejection> {
        let directory = wire::Directory::decode(encoded.clone())?;
        let keys = KeyList::new(first_replicas.roots().clone());
        let keys = Arc::new(keys.verify_successor(0, &directory.keys.unwrap_or_default())?);
        let replica_sets = first_replicas.follow_handovers(keys.roots().clone(), &directory.handovers)?;
        let mut relays = BTreeMap::new();
        for entry in directory.relays {
            let relay = RelayInfo::from_wire(entry)?;
            if let Some(duplicate) = relays.insert(relay.id, Arc::new(relay)) {
                return Err(Rejection::malformed(format!("relay id {} occurs twice", duplicate.id)));
            }
        }
        directory.cell_layouts.iter().try_for_each(wire::CellLayout::check_values)?;
        let cell_layouts: BTreeMap<_, _> =
            directory.cell_layouts.into_iter().map(|layout| (Epoch(layout.first_epoch), layout)).collect();
        let changes = relays.values().flat_map(|relay| relay.list_service_changes());
        let toggle_epochs = relays.values().flat_map(|relay| &relay.coordination_toggle_epochs);
        let versions = VersionSchedule::new(directory.version_activations)?;
        let seat_changes = cell_layouts.keys().chain(toggle_epochs).copied().chain(versions.list_first_epochs());
        let seat_revisions = directory.seat_revisions;
        check_revisions(&seat_revisions)?;
        let former_domains = relays.values().flat_map(|relay| &relay.former_domains);
        let former_keys = relays.values().flat_map(|relay| &relay.former_keys);
        let table_changes = former_domains
            .map(|former| former.end_epoch)
            .chain(former_keys.map(|former| former.end_epoch.0))
            .chain(seat_revisions.iter().map(|revision| revision.first_epoch));
        let rosters =
            changes.chain(seat_changes).chain(table_changes.map(Epoch)).map(|epoch| (epoch, OnceLock::new())).collect();
        let departure_epochs = relays.values().flat_map(|relay| relay.list_handover_epochs()).collect();
        let hash = hash_bytes(&encoded);
        let to_range = |period: &wire::UncertainPeriod| Some(Epoch(period.first_epoch)..Epoch(period.end_epoch?));
        let uncertain_periods = directory.uncertain_periods.iter().filter_map(to_range).collect();
        Ok(Self {
            network_id,
            first_replicas,
            keys,
            hash,
            encoded,
            relays,
            gateways: directory.gateways.into_iter().map(GatewayInfo::from_wire).collect::<Result<_, _>>()?,
            departure_epochs,
            replica_sets,
            standby_ids: directory.standby_ids.into_iter().map(RelayId).collect(),
            cell_layouts,
            seat_revisions,
            versions,
            uncertain_periods,
            rosters,
        })
    }

    /// The bytes that [`Directory::hash`] covers.
    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// The `directory_hash` of the checkpoints that publish this directory.
    pub fn hash(&self) -> &Hash {
        &self.hash
    }

    /// Every relay, past and future ones included, sorted by id.
    pub fn relays(&self) -> impl Iterator<Item = &Arc<RelayInfo>> + Clone {
        self.relays.values()
    }

    /// The relay with `relay_id`.
    pub fn get_relay(&self, relay_id: RelayId) -> Option<&Arc<RelayInfo>> {
        self.relays.get(&relay_id)
    }

    /// The root keys, the delegates and the issuer's keys.
    pub fn keys(&self) -> &Arc<KeyList> {
        &self.keys
    }

    /// The push gateways.
    pub fn gateways(&self) -> &[GatewayInfo] {
        &self.gateways
    }

    /// The gateway with `gateway_id`.
    pub fn get_gateway(&self, gateway_id: GatewayId) -> Option<&GatewayInfo> {
        self.gateways.iter().find(|gateway| gateway.id == gateway_id)
    }

    /// The address of the relay with `relay_id`.
    pub fn get_address(&self, relay_id: RelayId) -> Option<&str> {
        self.get_relay(relay_id).map(|relay| relay.address.as_str())
    }

    /// The latest epoch up to `epoch` from which successors keep some relay's messages.
    pub fn find_last_departure(&self, epoch: Epoch) -> Option<Epoch> {
        self.departure_epochs.range(..=epoch).next_back().copied()
    }

    /// The later such epochs, in ascending order.
    pub(crate) fn list_departures_after(&self, epoch: Epoch) -> impl Iterator<Item = Epoch> {
        self.departure_epochs.range(epoch.next()..).copied()
    }

    /// The periods whose rosters a restore may have changed, so that accepted messages may be missing from any read.
    pub fn uncertain_periods(&self) -> &[Range<Epoch>] {
        &self.uncertain_periods
    }

    /// Whether `epoch` is in one of [`Directory::uncertain_periods`].
    pub fn is_uncertain(&self, epoch: Epoch) -> bool {
        self.uncertain_periods.iter().any(|period| period.contains(&epoch))
    }

    /// The newest replica set.
    pub fn replicas(&self) -> &ReplicaSet {
        &self.replica_sets[self.replica_sets.len() - 1]
    }

    /// The relays that may replace a failed replica.
    pub fn standby_ids(&self) -> &[RelayId] {
        &self.standby_ids
    }

    /// The replica sets before the newest one, latest first.
    pub fn list_previous_replicas(&self) -> impl Iterator<Item = &ReplicaSet> {
        self.replica_sets.iter().rev().skip(1)
    }

    /// The layout of `epoch`. Without one, the seat table has the default layout.
    pub fn get_cell_layout(&self, epoch: Epoch) -> Option<&wire::CellLayout> {
        self.cell_layouts.range(..=epoch).next_back().map(|(_, layout)| layout)
    }

    /// The layout that the operator has set last, which may not have started.
    pub fn get_newest_cell_layout(&self) -> Option<&wire::CellLayout> {
        self.cell_layouts.values().next_back()
    }

    /// Which protocol version applies in which epoch.
    pub fn versions(&self) -> &VersionSchedule {
        &self.versions
    }

    /// The roster of `epoch`, unless this program lacks that epoch's version. It is final only below the
    /// `lease_end_epoch` of a checkpoint that names this directory.
    pub fn get_roster(&self, epoch: Epoch) -> Option<&Arc<Roster>> {
        self.versions.check_supported(epoch).ok()?;
        let (_, roster) = self.rosters.range(..=epoch).next_back()?;
        let create_roster = || {
            let (layout, table) =
                (self.get_cell_layout(epoch), SeatTable::replay_revisions(&self.seat_revisions, epoch));
            let roster = Roster::new(&self.network_id, epoch, self.list_active_relays(epoch), layout, table.as_ref())?;
            Some(Arc::new(roster.bind_version(self.versions.get_version(epoch))))
        };
        roster.get_or_init(create_roster).as_ref()
    }

    /// The epochs in which the roster can differ from the previous epoch's, in ascending order.
    pub fn list_roster_changes(&self) -> impl Iterator<Item = Epoch> {
        self.rosters.keys().copied()
    }

    fn list_active_relays(&self, epoch: Epoch) -> impl Iterator<Item = Arc<RelayInfo>> {
        self.relays().filter(move |relay| relay.is_active(epoch)).map(move |relay| relay.bind_epoch(epoch))
    }

    /// The first epoch of each revision of the seat table. There is none until the registry has activated the table.
    pub fn list_seat_revisions(&self) -> impl Iterator<Item = Epoch> {
        self.seat_revisions.iter().map(|revision| Epoch(revision.first_epoch))
    }

    /// Whether the registry has activated the seat table, which may not have started.
    pub fn has_seat_table(&self) -> bool {
        !self.seat_revisions.is_empty()
    }

    /// Returns this directory with seats for the relays of `first_epoch`, in place of any revision from then on. The first
    /// call activates the seat table. The registry calls it after each change, with an epoch that it has not leased.
    pub fn plan_seats(&self, first_epoch: Epoch) -> Self {
        self.plan_seats_with(first_epoch, self.versions.get_version(first_epoch))
    }

    /// The same by the rules of `version`. From version 5, a roster can also change after `first_epoch`.
    pub(crate) fn plan_seats_with(&self, first_epoch: Epoch, version: u32) -> Self {
        let mut directory = wire::Directory::decode(self.encoded.clone()).expect("self was decoded from these bytes");
        directory.seat_revisions.retain(|revision| revision.first_epoch < first_epoch.0);
        let changes =
            self.relays().flat_map(|relay| relay.list_service_changes()).chain(self.cell_layouts.keys().copied());
        let later_epochs = changes.filter(|&epoch| version >= VERSION_5 && epoch > first_epoch);
        let default_layout = wire::CellLayout { max_count: CellsSection::default().max_count, ..Default::default() };
        for epoch in BTreeSet::from_iter(later_epochs.chain([first_epoch])) {
            let previous = SeatTable::replay_revisions(&directory.seat_revisions, epoch).unwrap_or_default();
            let layout = self.get_cell_layout(epoch).unwrap_or(&default_layout);
            let relays = order_ring(self.list_active_relays(epoch));
            if relays.len() >= MIN_RELAY_COUNT {
                directory.seat_revisions.extend(plan_revision(
                    &self.network_id,
                    epoch,
                    version,
                    &relays,
                    layout,
                    &previous,
                ));
            }
        }
        Self::decode_from_genesis(self.network_id, self.first_replicas.clone(), directory.encode_to_vec().into())
            .expect("a planned revision is valid")
    }

    /// The roster of `epoch`, if `head`, a checkpoint that names this directory, has fixed it.
    pub fn get_leased_roster(&self, head: &Checkpoint, epoch: Epoch) -> Result<&Arc<Roster>, Rejection> {
        self.versions.check_supported(epoch)?;
        self.get_roster(epoch).filter(|_| epoch < head.lease_end_epoch).ok_or_else(|| {
            let detail = format!("epoch {epoch} has no roster; lease_end_epoch is {}", head.lease_end_epoch);
            Rejection::new(RejectionCode::NotReady, detail)
        })
    }

    /// Authenticates a checkpoint that a majority of any replica set since the last restore has signed.
    pub fn verify_checkpoint(&self, signed: &wire::SignedCheckpoint) -> Result<Checkpoint, Rejection> {
        let checkpoint = Checkpoint::decode(&signed.checkpoint)?;
        let replicas = self.replica_sets.get(checkpoint.replica_set_version as usize).ok_or_else(|| {
            let detail = format!("replica_set_version {} is not in the directory", checkpoint.replica_set_version);
            Rejection::new(RejectionCode::NotReady, detail)
        })?;
        replicas.check_continues(self.replicas())?;
        replicas.verify_checkpoint(signed)?;
        Ok(checkpoint)
    }

    /// Authenticates a checkpoint and, by its `directory_hash`, this directory.
    pub fn verify_head(&self, signed: &wire::SignedCheckpoint) -> Result<Checkpoint, Rejection> {
        let checkpoint = self.verify_checkpoint(signed)?;
        if checkpoint.directory_hash != self.hash || checkpoint.replica_set_version != self.replicas().version() {
            let detail = format!("the checkpoint at height {} names another directory", checkpoint.height);
            return Err(Rejection::new(RejectionCode::BadCertificate, detail));
        }
        Ok(checkpoint)
    }
}
