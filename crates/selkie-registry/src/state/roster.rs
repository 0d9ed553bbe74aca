//! Edits of the relay directory. None of them changes the roster of an epoch that a checkpoint has leased.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::{
    Directory, Epoch, FormerKey, KeyList, MIN_RELAY_COUNT, Network, PublicKey, Rejection, RejectionCode, RelayId,
    RelayInfo, VERSION_5, decode_replica_keys, wire,
};

use super::credit::set_initial_credit;
use super::suspensions::has_suspension_expired;

/// Leaves room for the largest tree delta, of 630 kB, in the frame that carries a checkpoint.
pub const MAX_DIRECTORY_BYTES: usize = 384 * 1024;
/// The same before the seat table. The logs of releases up to 0.3.0 can have commands that it has refused.
const MAX_RING_DIRECTORY_BYTES: usize = 256 * 1024;

/// Stands for the end of the lease between a restore and the first checkpoint with the replicas' time. Checkpoints that the restore
/// lacks can have leased any epoch up to that checkpoint's lease end.
pub const UNSCHEDULED_EPOCH: Epoch = Epoch(1 << 31);

/// Derives new directories from the current one.
pub struct DirectoryEditor<'a> {
    pub network: &'a Network,
    pub directory: &'a Directory,
    /// The first epoch whose roster may change.
    pub lease_end_epoch: Epoch,
}

impl DirectoryEditor<'_> {
    /// Whether the rules of `version` apply to the epochs that can still change.
    pub fn has_version(&self, version: u32) -> bool {
        self.directory.versions().get_version(self.lease_end_epoch) >= version
    }

    /// Whether `relays` fill every roster if `relay_id` is absent from `epoch` on.
    pub fn can_spare_relay<'a>(
        &self,
        relays: impl Iterator<Item = &'a RelayInfo>,
        relay_id: RelayId,
        epoch: Epoch,
    ) -> bool {
        let get_start = |relay: &RelayInfo| {
            relay
                .suspensions
                .iter()
                .filter_map(|suspension| suspension.end_epoch)
                .map(Epoch)
                .fold(relay.first_epoch, Epoch::max)
        };
        let epoch = self.directory.get_relay(relay_id).map_or(epoch, |relay| get_start(relay).max(epoch));
        let is_delayed = |relay: &RelayInfo| self.has_version(VERSION_5) && get_start(relay) > epoch;
        relays.filter(|relay| relay.is_staying() && !is_delayed(relay)).count() > MIN_RELAY_COUNT
    }

    /// Adds a relay from `first_epoch`. For a known one, updates its name, address, owner, provider and choice to coordinate, and undoes a
    /// removal. A suspension ends only when the relay confirms again. A declared capacity stays, because an entry file lacks
    /// the changes of [`Self::declare_relay`].
    pub fn admit_relay(&self, entry: wire::RelayEntry, first_epoch: Epoch) -> Result<Arc<Directory>, Rejection> {
        let mut relay = RelayInfo { first_epoch, end_epoch: None, ..RelayInfo::from_wire(entry)? };
        let declines_coordination = relay.declines_coordination(self.lease_end_epoch);
        relay.coordination_toggle_epochs.clear();
        relay.former_domains.clear();
        relay.suspensions.clear();
        relay.former_keys.iter_mut().for_each(|former| former.end_epoch = Epoch(0));
        self.check_keys_unused(&relay)?;
        if let Some(known) = self.directory.get_relay(relay.id) {
            let is_same_key = known.sealing_key.to_bytes() == relay.sealing_key.to_bytes();
            if known.public_key != relay.public_key || !is_same_key || known.region != relay.region {
                return Err(to_conflict(format!("relay {} is known with other keys or another region", relay.id)));
            }
            // Releases up to 0.3.0 have refused this, and their logs can have the command.
            if known.is_removed(self.lease_end_epoch.previous()) && !self.directory.has_seat_table() {
                return Err(to_conflict(format!("relay {} can return only once the seat table exists", relay.id)));
            }
            relay.suspensions = self.list_suspensions_at_admission(known, first_epoch);
            relay.first_epoch = known.first_epoch;
            relay.former_keys.clone_from(&known.former_keys);
            relay.capacity = known.capacity.or(relay.capacity);
            let leased_epochs = known.coordination_toggle_epochs.iter().filter(|&&epoch| epoch < self.lease_end_epoch);
            relay.coordination_toggle_epochs.extend(leased_epochs);
            self.keep_known_domains(known, &mut relay);
        }
        set_initial_credit(self.directory, self.directory.get_relay(relay.id).map(Arc::as_ref), &mut relay);
        if relay.declines_coordination(self.lease_end_epoch) != declines_coordination {
            relay.coordination_toggle_epochs.push(self.lease_end_epoch);
        }
        check_size(self.replace_relay(&relay))
    }

    /// Gives a relay the further keys of `entry`. Only connections and sealed requests use them before the lease ends.
    pub fn rotate_relay_key(&self, entry: wire::RelayEntry) -> Result<Arc<Directory>, Rejection> {
        let next = RelayInfo::from_wire(entry)?;
        let known =
            self.directory.get_relay(next.id).ok_or_else(|| to_conflict(format!("relay {} is unknown", next.id)))?;
        let [known_keys, next_keys] = [known.as_ref(), &next].map(|relay| Vec::from_iter(relay.list_keys()));
        if !next_keys.starts_with(&known_keys) || known_keys.contains(&next.public_key) {
            return Err(to_conflict(format!("the entry's keys do not continue those of relay {}", next.id)));
        }
        self.check_keys_unused(&next)?;
        let added_keys = next.former_keys[known.former_keys.len()..].iter();
        let added_keys = added_keys.map(|former| FormerKey { end_epoch: self.lease_end_epoch, ..*former });
        let former_keys = known.former_keys.iter().copied().chain(added_keys).collect();
        let RelayInfo { public_key, sealing_key, .. } = next;
        let rotated = RelayInfo { public_key, sealing_key, former_keys, ..RelayInfo::clone(known) }.to_wire();
        check_size(self.edit_directory(|directory| {
            let entries = directory.relays.iter_mut().filter(|entry| entry.public_key == known.public_key.to_wire());
            entries.for_each(|entry| entry.clone_from(&rotated));
        }))
    }

    /// A connection's key must identify one relay.
    fn check_keys_unused(&self, relay: &RelayInfo) -> Result<(), Rejection> {
        let shares_key = |other: &RelayInfo| other.list_keys().any(|key| relay.list_keys().any(|own| own == key));
        match self.directory.relays().find(|other| other.id != relay.id && shares_key(other)) {
            Some(other) => Err(to_conflict(format!("relay {} has one of the entry's keys", other.id))),
            None => Ok(()),
        }
    }

    /// Changes the owner, provider or capacity of a relay, which may be leaving.
    pub fn declare_relay(&self, declaration: &wire::Declaration) -> Result<Arc<Directory>, Rejection> {
        let public_key = PublicKey::from_bytes(&declaration.public_key)?;
        let known = self.directory.find_relay(&public_key);
        let known = known.ok_or_else(|| to_conflict(format!("relay {} is unknown", public_key.relay_id())))?;
        let wire::Declaration { owner, provider, capacity, .. } = declaration.clone();
        let capacity = capacity.map(|changes| known.get_declared_capacity().apply_changes(changes));
        let mut relay = RelayInfo::from_wire(wire::RelayEntry { owner, provider, capacity, ..known.to_wire() })?;
        self.keep_known_domains(known, &mut relay);
        set_initial_credit(self.directory, Some(known), &mut relay);
        check_size(self.replace_relay(&relay))
    }

    /// Gives `relay` the domains of `known` in the leased epochs, whose departures have their successors from them, and
    /// each declaration that it lacks.
    fn keep_known_domains(&self, known: &RelayInfo, relay: &mut RelayInfo) {
        for (label, known_label) in [(&mut relay.owner, &known.owner), (&mut relay.provider, &known.provider)] {
            if label.is_empty() {
                label.clone_from(known_label);
            }
        }
        let end_epoch = self.lease_end_epoch.0;
        relay.former_domains.clone_from(&known.former_domains);
        if self.directory.has_seat_table() && !relay.has_same_domains(known, self.lease_end_epoch.previous()) {
            let RelayInfo { address, owner, provider, .. } = known.clone();
            relay.former_domains.push(wire::FormerDomains { end_epoch, address, owner, provider });
        }
    }

    /// Starts or revises the seat table of `directory` when the lease ends, or with the network if nothing is leased.
    pub fn plan_seats(&self, directory: &Directory) -> Arc<Directory> {
        Arc::new(directory.plan_seats(self.lease_end_epoch.max(Epoch(self.network.file.first_epoch))))
    }

    /// Starts `layout` at `first_epoch`, and replaces any layout that starts then or later.
    pub fn set_cell_layout(
        &self,
        layout: wire::CellLayout,
        Epoch(first_epoch): Epoch,
    ) -> Result<Arc<Directory>, Rejection> {
        layout.check_values()?;
        check_size(self.edit_roster(|directory| {
            directory.cell_layouts.retain(|layout| layout.first_epoch < first_epoch);
            if !directory.cell_layouts.last().is_some_and(|leased| leased.has_same_cells(&layout)) {
                directory.cell_layouts.push(wire::CellLayout { first_epoch, ..layout });
            }
        }))
    }

    /// Starts `version` when the lease ends. Only [`RejectionCode::UpgradeRequired`] depends on this program.
    pub fn activate_version(&self, version: u32) -> Result<Arc<Directory>, Rejection> {
        let (newest_version, _) = self.directory.versions().get_newest();
        if version <= newest_version {
            return Err(to_conflict(format!("version {version} is not above the activated version {newest_version}")));
        }
        let activation = wire::VersionActivation { first_epoch: self.lease_end_epoch.0, version };
        let directory = self.edit_directory(|directory| directory.version_activations.push(activation));
        directory.versions().check_supported(self.lease_end_epoch)?;
        Ok(if directory.has_seat_table() { self.plan_seats(&directory) } else { directory })
    }

    /// Ends a relay's service before `end_epoch`. Under version 5, that brings a later removal forward.
    pub fn remove_relay(&self, relay_id: RelayId, end_epoch: Epoch) -> Result<Arc<Directory>, Rejection> {
        let relay = RelayInfo { end_epoch: None, ..self.get_removable_relay(relay_id, end_epoch)?.clone() };
        if self.directory.replicas().contains(relay_id) {
            return Err(to_conflict(format!("relay {relay_id} is a registry replica; replace the replica first")));
        }
        let relays = self.directory.relays().map(|other| if other.id == relay_id { &relay } else { other.as_ref() });
        if relay.is_staying() && !self.can_spare_relay(relays, relay_id, end_epoch) {
            return Err(to_conflict(format!("the roster would have fewer than {MIN_RELAY_COUNT} relays")));
        }
        Ok(self.replace_relay(&RelayInfo { end_epoch: Some(end_epoch), ..relay }))
    }

    /// Returns the id of the relay that has `public_key` and is not leaving. Ids alone are short enough to forge.
    pub fn resolve_key(&self, public_key: &[u8]) -> Result<RelayId, Rejection> {
        self.resolve_removable_key(public_key, Epoch(u64::MAX))
    }

    /// Like [`Self::resolve_key`], but under version 5 also accepts a relay that leaves after `end_epoch`.
    pub fn resolve_removable_key(&self, public_key: &[u8], end_epoch: Epoch) -> Result<RelayId, Rejection> {
        let public_key = PublicKey::from_bytes(public_key)?;
        let relay_id = self.directory.find_relay(&public_key).map_or(public_key.relay_id(), |relay| relay.id);
        match self.get_removable_relay(relay_id, end_epoch)? {
            relay if relay.public_key == public_key => Ok(relay.id),
            relay => Err(to_conflict(format!("relay {} has another public_key", relay.id))),
        }
    }

    /// Installs the next replica set and `keys`, if a quorum of the current set or their root key has signed `handover`.
    pub fn add_handover(&self, handover: wire::ReplicaHandover, keys: &KeyList) -> Result<Arc<Directory>, Rejection> {
        let replica_ids = collect_key_ids(&handover.public_keys);
        let directory = self.try_edit_directory(|directory| {
            directory.handovers.push(handover);
            directory.standby_ids.retain(|id| !replica_ids.contains(id));
            if keys.supersedes(self.directory.keys()) || keys.roots().conflicts_with(self.directory.keys().roots()) {
                directory.keys = Some(keys.to_wire());
            }
        })?;
        directory.replicas().ids().try_for_each(|relay_id| self.get_admitted_relay(relay_id).map(drop))?;
        Ok(directory)
    }

    /// Replaces the list of standbys.
    pub fn set_standbys(&self, relay_ids: &[u32]) -> Result<Arc<Directory>, Rejection> {
        self.directory.check_standbys(&Vec::from_iter(relay_ids.iter().copied().map(RelayId)))?;
        Ok(self.edit_directory(|directory| directory.standby_ids = relay_ids.to_vec()))
    }

    /// Moves every change from [`UNSCHEDULED_EPOCH`] to `epoch`.
    pub fn schedule_changes(&self, epoch: Epoch) -> Arc<Directory> {
        // A routine delegate's changes can start after `epoch`, so the seats from then on are planned anew.
        let replans_seats = self.has_version(VERSION_5) && self.directory.has_seat_table();
        let directory = self.edit_directory(|directory| {
            directory.seat_revisions.retain(|revision| !replans_seats || revision.first_epoch < epoch.0);
            let relay_epochs = directory.relays.iter_mut().flat_map(|relay| {
                let former_epochs = relay.former_domains.iter_mut().map(|former| &mut former.end_epoch);
                let former_epochs =
                    former_epochs.chain(relay.former_keys.iter_mut().map(|former| &mut former.end_epoch));
                let changes = relay.coordination_toggle_epochs.iter_mut().chain(former_epochs);
                let return_epochs = relay.suspensions.iter_mut().flat_map(|suspension| &mut suspension.end_epoch);
                changes.chain(return_epochs).chain([&mut relay.first_epoch]).chain(&mut relay.end_epoch)
            });
            let epochs = relay_epochs.chain(directory.cell_layouts.iter_mut().map(|layout| &mut layout.first_epoch));
            let epochs = epochs.chain(directory.version_activations.iter_mut().map(|entry| &mut entry.first_epoch));
            let epochs = epochs.chain(directory.seat_revisions.iter_mut().map(|revision| &mut revision.first_epoch));
            epochs.filter(|number| **number == UNSCHEDULED_EPOCH.0).for_each(|number| *number = epoch.0);
        });
        if replans_seats { Arc::new(directory.plan_seats(epoch)) } else { directory }
    }

    /// Forgets the relays, suspensions, domains, cell layouts and seats that no roster from `first_retained_epoch` on needs. Returns
    /// `None` if there are none.
    pub fn prune_directory(&self, first_retained_epoch: Epoch) -> Option<Arc<Directory>> {
        let is_expired = |end_epoch: u64| end_epoch <= first_retained_epoch.0;
        let layout_epoch = self.directory.get_cell_layout(first_retained_epoch).map_or(0, |layout| layout.first_epoch);
        let is_obsolete = |relay: &&Arc<RelayInfo>| {
            relay.is_removed(first_retained_epoch)
                || has_suspension_expired(self.directory, relay, first_retained_epoch)
        };
        let obsolete_keys = Vec::from_iter(self.directory.relays().filter(is_obsolete).map(|relay| relay.public_key));
        let has_ended = |suspension: &wire::Suspension| suspension.end_epoch.is_some_and(is_expired);
        let has_expired = !obsolete_keys.is_empty()
            || self.directory.relays().flat_map(|relay| &relay.suspensions).any(has_ended)
            || self
                .directory
                .relays()
                .flat_map(|relay| &relay.former_domains)
                .any(|former| is_expired(former.end_epoch))
            || self.directory.uncertain_periods().iter().any(|period| is_expired(period.end.0))
            || self.directory.list_seat_revisions().nth(1).is_some_and(|epoch| is_expired(epoch.0))
            || layout_epoch.checked_sub(1).is_some_and(|epoch| self.directory.get_cell_layout(Epoch(epoch)).is_some());
        let prune = |directory: &mut wire::Directory| {
            directory.relays.retain(|relay| obsolete_keys.iter().all(|key| relay.public_key != key.as_bytes()[..]));
            directory
                .standby_ids
                .retain(|&id| self.directory.get_relay(RelayId(id)).is_none_or(|relay| !is_obsolete(&relay)));
            directory.cell_layouts.retain(|layout| layout.first_epoch >= layout_epoch);
            for relay in &mut directory.relays {
                relay.former_domains.retain(|former| !is_expired(former.end_epoch));
                relay.suspensions.retain(|suspension| !has_ended(suspension));
            }
            directory.uncertain_periods.retain(|period| !period.end_epoch.is_some_and(is_expired));
            directory.merge_seat_revisions(first_retained_epoch);
        };
        has_expired.then(|| self.edit_directory(prune))
    }

    fn get_admitted_relay(&self, relay_id: RelayId) -> Result<&RelayInfo, Rejection> {
        self.get_removable_relay(relay_id, Epoch(u64::MAX))
    }

    fn get_removable_relay(&self, relay_id: RelayId, end_epoch: Epoch) -> Result<&RelayInfo, Rejection> {
        let is_later = |known_epoch: Epoch| known_epoch > end_epoch && self.has_version(VERSION_5);
        let relay = self.directory.get_relay(relay_id).filter(|relay| relay.end_epoch.is_none_or(is_later));
        relay.map(Arc::as_ref).ok_or_else(|| to_conflict(format!("relay {relay_id} is unknown or already removed")))
    }

    fn replace_relay(&self, relay: &RelayInfo) -> Arc<Directory> {
        self.edit_roster(|directory| {
            directory.relays.retain(|entry| entry.public_key != relay.public_key.as_bytes()[..]);
            directory.relays.push(relay.to_wire());
            directory.standby_ids.retain(|&id| id != relay.id.0 || relay.end_epoch.is_none());
        })
    }

    /// Applies `edit`, and revises the seat table from the end of the lease.
    pub fn edit_roster(&self, edit: impl FnOnce(&mut wire::Directory)) -> Arc<Directory> {
        let directory = self.edit_directory(edit);
        if directory.has_seat_table() { self.plan_seats(&directory) } else { directory }
    }

    pub fn edit_directory(&self, edit: impl FnOnce(&mut wire::Directory)) -> Arc<Directory> {
        self.try_edit_directory(edit).expect("each edit is validated")
    }

    pub fn try_edit_directory(&self, edit: impl FnOnce(&mut wire::Directory)) -> Result<Arc<Directory>, Rejection> {
        let mut directory = decode_directory(self.directory);
        edit(&mut directory);
        Directory::decode(self.network, directory.encode_to_vec().into()).map(Arc::new)
    }
}

fn check_size(directory: Arc<Directory>) -> Result<Arc<Directory>, Rejection> {
    let max_bytes = if directory.has_seat_table() { MAX_DIRECTORY_BYTES } else { MAX_RING_DIRECTORY_BYTES };
    if directory.encoded().len() > max_bytes {
        return Err(to_conflict(format!("the directory would exceed {max_bytes} bytes")));
    }
    Ok(directory)
}

/// Returns the relay ids of a handover's `public_keys`.
pub fn collect_key_ids(public_keys: &[Bytes]) -> BTreeSet<u32> {
    decode_replica_keys(public_keys).into_iter().flatten().map(|(id, _)| id.0).collect()
}

/// Returns the wire form of `directory`.
pub fn decode_directory(directory: &Directory) -> wire::Directory {
    wire::Directory::decode(directory.encoded().clone()).expect("a Directory was decoded from these bytes")
}

/// Refuses a request that contradicts the registry's state.
pub fn to_conflict(detail: impl Into<std::borrow::Cow<'static, str>>) -> Rejection {
    Rejection::new(RejectionCode::Conflict, detail)
}
