//! Keeps copies of the relay's manifests on three other relays, its *keepers*, and gets them back after a loss.
//!
//! Copies only grow, so their numbers of entries show which one is behind. A network without attachments sends nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selkie_protocol::wire::shard_repair_message::Body;
use selkie_protocol::wire::{ManifestList, ManifestListRequest, ManifestPage};
use selkie_protocol::{Epoch, MAX_LOST_SHARDS, RelayId};
use selkie_storage::StorageError;

use super::intake::MAX_EPOCH_SHARDS;
use super::manifests::{ENTRY_BYTES, Entry, PAGE_LENGTH, Summary};
use super::step::{Conditions, Step};

/// A part survives the loss of this many disks at once, of which one is the owner's.
const KEEPER_COUNT: usize = MAX_LOST_SHARDS;
const LIST_INTERVAL: Duration = Duration::from_secs(600);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// One owner's manifests take at most the disk's capacity divided by this.
const OWNER_SHARE_DIVISOR: u64 = 100;

/// The members of the current roster whose ids follow `owner_id`.
fn list_keepers(Conditions { directory, current_epoch, .. }: &Conditions, owner_id: RelayId) -> Vec<RelayId> {
    let ids = directory.relays().filter(|relay| relay.is_active(*current_epoch)).map(|relay| relay.id);
    ids.clone().filter(|&id| id > owner_id).chain(ids.filter(|&id| id < owner_id)).take(KEEPER_COUNT).collect()
}

/// The page of a manifest for which an answer is awaited.
#[derive(Clone, Copy)]
struct Transfer {
    epoch: Epoch,
    first_index: u32,
    is_upload: bool,
    deadline: Duration,
}

/// A keeper, or another relay that has offered copies.
#[derive(Default)]
struct Peer {
    /// The entries of its copies, if it has listed them.
    entry_counts: Option<BTreeMap<Epoch, u32>>,
    /// The epochs for which it has listed more entries than the owner has.
    download_epochs: BTreeSet<Epoch>,
    transfer: Option<Transfer>,
    next_list_time: Duration,
}

#[derive(Default)]
pub(super) struct Backup {
    peers: BTreeMap<RelayId, Peer>,
    next_announcement_time: Duration,
}

fn read_page(step: &mut Step, owner_id: RelayId, epoch: Epoch, first_index: u32) -> Result<ManifestPage, StorageError> {
    let entries = step.manifests.read_entries(step.storage, owner_id, epoch)?;
    let page = entries.into_iter().skip(first_index as usize).take(PAGE_LENGTH);
    Ok(ManifestPage { epoch: epoch.0, first_index, entries: page.flatten().collect() })
}

fn list_entries(page: &ManifestPage) -> impl Iterator<Item = Entry> {
    page.entries.as_chunks().0.iter().copied().take(PAGE_LENGTH)
}

pub(super) fn send_list(step: &mut Step, owner_id: RelayId) {
    let counts = step.manifests.list_summaries(owner_id).map(|(epoch, summary)| (epoch.0, summary.entry_count));
    let (epochs, entry_counts) = counts.unzip();
    step.outputs.push((owner_id, Body::List(ManifestList { epochs, entry_counts })));
}

pub(super) fn serve_read(step: &mut Step, owner_id: RelayId, request: &ManifestPage) -> Result<(), StorageError> {
    let page = read_page(step, owner_id, Epoch(request.epoch), request.first_index)?;
    step.outputs.push((owner_id, Body::ManifestPage(page)));
    Ok(())
}

/// It also answers a page that it refuses. The owner sees the refusal in the next list.
pub(super) fn serve_write(step: &mut Step, owner_id: RelayId, page: &ManifestPage) -> Result<(), StorageError> {
    let stored_count: u64 = step.manifests.list_summaries(owner_id).map(|(_, it)| u64::from(it.entry_count)).sum();
    let byte_count = stored_count * ENTRY_BYTES as u64 + page.entries.len() as u64;
    if step.is_retained(Epoch(page.epoch))
        && list_keepers(step.conditions, owner_id).contains(&step.own_id)
        && byte_count <= step.storage.measure_capacity()? / OWNER_SHARE_DIVISOR
    {
        step.manifests.merge_entries(step.storage, (owner_id, Epoch(page.epoch)), list_entries(page), |_| {})?;
    }
    step.outputs.push((owner_id, Body::ManifestPage(ManifestPage { entries: Default::default(), ..*page })));
    Ok(())
}

impl Peer {
    fn start_transfer(&mut self, step: &mut Step, peer_id: RelayId, transfer: Transfer) -> Result<(), StorageError> {
        let Transfer { epoch, first_index, is_upload, .. } = transfer;
        self.transfer = Some(Transfer { deadline: step.conditions.uptime + REQUEST_TIMEOUT, ..transfer });
        let body = match is_upload {
            true => Body::ManifestWrite(read_page(step, step.own_id, epoch, first_index)?),
            false => Body::ManifestRead(ManifestPage { epoch: epoch.0, first_index, ..Default::default() }),
        };
        step.outputs.push((peer_id, body));
        Ok(())
    }

    /// Returns the next epoch to transfer, and whether it is an upload.
    fn take_next_epoch(&mut self, step: &Step, is_keeper: bool) -> Option<(Epoch, bool)> {
        let counts = self.entry_counts.as_ref()?;
        let get_count = |epoch| counts.get(&epoch).copied().unwrap_or(0);
        // Another keeper can have supplied an epoch since the list.
        let is_ahead = |&epoch: &Epoch| get_count(epoch) > step.manifests.count_entries(step.own_id, epoch);
        if let Some(epoch) = std::iter::from_fn(|| self.download_epochs.pop_last()).find(is_ahead) {
            return Some((epoch, false));
        }
        let mut summaries = step.manifests.list_summaries(step.own_id).rev().filter(|_| is_keeper);
        summaries.find(|&(epoch, summary)| summary.entry_count > get_count(epoch)).map(|(epoch, _)| (epoch, true))
    }
}

impl Backup {
    pub fn handle_list(&mut self, step: &Step, peer_id: RelayId, list: &ManifestList) {
        let counts = list.epochs.iter().map(|&epoch| Epoch(epoch)).zip(list.entry_counts.iter().copied());
        let counts = BTreeMap::from_iter(counts.filter(|&(epoch, _)| step.is_retained(epoch)));
        let peer = self.peers.entry(peer_id).or_default();
        peer.download_epochs = counts.keys().copied().collect();
        (peer.entry_counts, peer.next_list_time) = (Some(counts), step.conditions.uptime + LIST_INTERVAL);
    }

    pub fn handle_page(&mut self, step: &mut Step, peer_id: RelayId, page: &ManifestPage) -> Result<(), StorageError> {
        let Some(peer) = self.peers.get_mut(&peer_id) else { return Ok(()) };
        let is_answer = |it: &Transfer| (it.epoch.0, it.first_index) == (page.epoch, page.first_index);
        let Some(transfer) = peer.transfer.filter(is_answer) else { return Ok(()) };
        let (epoch, next_index) = (transfer.epoch, transfer.first_index + PAGE_LENGTH as u32);
        let own_count = step.manifests.count_entries(step.own_id, epoch);
        let has_more = if transfer.is_upload {
            next_index < own_count
        } else {
            let key = step.derive_key(epoch);
            let entries = Vec::from_iter(list_entries(page).filter(|&entry| key.decrypt_entry(entry).is_some()));
            if !entries.is_empty() {
                let update = |summary: &mut Summary| summary.lacks_shards |= summary.entry_count > own_count;
                step.manifests.merge_entries(step.storage, (step.own_id, epoch), entries, update)?;
            }
            list_entries(page).count() == PAGE_LENGTH && (next_index as usize) < MAX_EPOCH_SHARDS
        };
        if has_more {
            return peer.start_transfer(step, peer_id, Transfer { first_index: next_index, ..transfer });
        }
        if let Some(counts) = peer.entry_counts.as_mut().filter(|_| transfer.is_upload) {
            counts.insert(epoch, own_count);
        }
        peer.transfer = None;
        Ok(())
    }

    /// Announces the copies that this relay keeps, and sends each idle peer its next request.
    pub fn send_requests(&mut self, step: &mut Step) -> Result<(), StorageError> {
        let Conditions { uptime, new_link_ids, reachable_ids, .. } = step.conditions;
        let is_announcement_due = *uptime >= self.next_announcement_time;
        if is_announcement_due {
            self.next_announcement_time = *uptime + LIST_INTERVAL;
        }
        let mut owner_ids = BTreeSet::from_iter(step.manifests.list_keys().map(|(_, owner_id)| owner_id));
        let has_own_manifests = owner_ids.remove(&step.own_id);
        owner_ids.retain(|owner_id| is_announcement_due || new_link_ids.contains(owner_id));
        owner_ids.into_iter().for_each(|owner_id| send_list(step, owner_id));

        let keeper_ids = list_keepers(step.conditions, step.own_id);
        keeper_ids.iter().filter(|_| has_own_manifests).for_each(|&id| _ = self.peers.entry(id).or_default());
        for (&peer_id, peer) in self.peers.iter_mut().filter(|(peer_id, _)| reachable_ids.contains(peer_id)) {
            if peer.transfer.is_some_and(|transfer| *uptime >= transfer.deadline) {
                *peer = Peer::default();
            }
            if peer.transfer.is_some() {
                continue;
            }
            if let Some((epoch, is_upload)) = peer.take_next_epoch(step, keeper_ids.contains(&peer_id)) {
                peer.start_transfer(step, peer_id, Transfer { epoch, first_index: 0, is_upload, deadline: *uptime })?;
            } else if *uptime >= peer.next_list_time {
                (peer.entry_counts, peer.next_list_time) = (None, *uptime + REQUEST_TIMEOUT);
                step.outputs.push((peer_id, Body::ListRequest(ManifestListRequest {})));
            }
        }
        self.peers.retain(|peer_id, peer| {
            let is_idle = peer.transfer.is_none() && peer.entry_counts.is_some() && peer.download_epochs.is_empty();
            let is_needed = has_own_manifests && keeper_ids.contains(peer_id);
            is_needed || !is_idle && step.conditions.directory.get_relay(*peer_id).is_some()
        });
        Ok(())
    }

    /// The peer may have restarted without its copies.
    pub fn handle_link_up(&mut self, peer_id: RelayId) {
        self.peers.entry(peer_id).and_modify(|peer| *peer = Peer::default());
    }
}
