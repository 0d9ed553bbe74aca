//! Follows the checkpoint chain: applies, stores, forwards and confirms updates, and fetches those that were missed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use rand::seq::{IteratorRandom, SliceRandom};
use selkie_protocol::wire::{chain_message::Body, registry_message};
use selkie_protocol::{
    Checkpoint, Directory, DirectoryHistory, Hash, Network, Rejection, RelayId, Timestamp, compute_root_start_time,
    require_field, wire,
};
use selkie_storage::{Integrity, PreservedSegment, SegmentId, Storage, StorageError};

use super::broadcast::list_recipients;
use super::chain_state::ChainState;
use super::conflicts::{Conflicts, make_head};
use super::damage::ChainDamage;
use super::paging::take_page;
use super::past_deltas::convert_past_deltas;
use super::{Completion, send_chain_message, send_registry_message};
use crate::Lane;
use crate::common::context::Context;
use crate::common::log_writer::{BackupRecords, LogWriter};
use crate::common::timers::Timer;

pub const SEGMENT: SegmentId = SegmentId { kind: "chain", number: 0 };
pub const PRESERVED_SEGMENT: PreservedSegment = PreservedSegment { segment: SEGMENT, backup_kind: "chain-unreadable" };
/// Follows the records of a restored chain on a disk that has held no other. Earlier releases skip it.
pub const ONLY_RESTORE_RECORD: wire::ChainMessage = wire::ChainMessage { body: Some(Body::HasOnlyRestore(true)) };
/// How long the broadcast tree, or the last peer asked, gets to deliver an update before the next peer is asked.
const FETCH_INTERVAL: Duration = Duration::from_millis(400);
/// How long an answer may take if it contains a snapshot.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(10);
/// A peer's snapshot discards the history, so a relay that has one takes none that an update could still replace.
const MIN_SNAPSHOT_AGE: Duration = Duration::from_secs(10);
const HISTORY_FETCH_INTERVAL: Duration = Duration::from_secs(2);
/// How long updates get to lead to a restore that a peer's head shows, and how often a snapshot is then requested.
const RESTORE_FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// How often the replicas are reminded of this relay's height.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// Older updates are not forwarded: the other relays have them already.
const MAX_FORWARD_AGE: Duration = Duration::from_secs(5);
/// How many random peers hear of each new checkpoint, in case their parent in the broadcast tree withholds it.
const ANNOUNCED_PEER_COUNT: usize = 8;

pub struct Follower {
    chain_state: Option<ChainState>,
    genesis: Arc<Directory>,
    /// Ends with [`Follower::get_directory`].
    pub directory_history: DirectoryHistory,
    pub conflicts: Conflicts,
    writer: LogWriter<wire::ChainMessage>,
    durable_height: u64,
    /// Whether an update has arrived within [`MAX_FORWARD_AGE`] of its signing, which shows a running registry.
    has_seen_fresh_update: bool,
    /// Whether the head is the checkpoint of a restore, and this relay has held no chain that could have blocked it.
    has_only_restore: bool,
    /// Whether the relay had never held a checkpoint when this process started.
    pub is_first_start: bool,
    /// Set until a fresh update is on disk.
    damage: Option<ChainDamage>,
    /// Checkpoints with slashings that [`Follower::take_slashings`] has not returned yet.
    slashings: Vec<Arc<Checkpoint>>,
    /// When each peer was last asked for updates.
    ask_times: BTreeMap<RelayId, Duration>,
    /// When to ask for updates next; set while some peer claims a greater height.
    fetch_time: Option<Duration>,
    history_fetch_time: Duration,
    /// The unverified time of the restore or root rotation that each peer has claimed, for as long as this chain lacks it.
    claimed_restore_times: BTreeMap<RelayId, Timestamp>,
    restore_fetch_time: Duration,
    report_time: Duration,
    /// The directory that this relay's own replica has been given.
    reported_directory_hash: Option<Hash>,
}

impl Follower {
    /// Replays the stored chain, with the checks that it passed when it arrived.
    pub fn load(network: &Network, storage: &Storage) -> Result<Self, StorageError> {
        let damage = ChainDamage::detect_damage(storage, SEGMENT);
        let (writer, record_lists) = LogWriter::open(storage, PRESERVED_SEGMENT)?;
        let mut follower = Self {
            chain_state: None,
            genesis: network.genesis.clone(),
            directory_history: DirectoryHistory::new(&network.genesis),
            conflicts: Conflicts::default(),
            writer,
            durable_height: 0,
            has_seen_fresh_update: false,
            has_only_restore: false,
            is_first_start: false,
            damage,
            slashings: Vec::new(),
            ask_times: BTreeMap::new(),
            fetch_time: None,
            history_fetch_time: Duration::ZERO,
            claimed_restore_times: BTreeMap::new(),
            restore_fetch_time: Duration::ZERO,
            report_time: Duration::ZERO,
            reported_directory_hash: None,
        };
        for records in record_lists {
            // A backup is read again after the start, which reports a conflict.
            follower.merge_records(network, records);
        }
        follower.durable_height = follower.get_height();
        Ok(follower)
    }

    /// Replays the `records` of one file, keeps the later of that chain and this one, and extends its history with the
    /// other's. Returns the other.
    fn merge_records(&mut self, network: &Network, records: Vec<wire::ChainMessage>) -> Option<ChainState> {
        let (had_no_chain, previous) = (self.has_had_no_chain(), self.chain_state.take());
        self.has_only_restore = false;
        let bodies = convert_past_deltas(records.into_iter().filter_map(|record| record.body));
        if let Err(error) = self.replay_records(network, bodies) {
            tracing::warn!(%error, height = self.get_height(), "the stored chain is invalid above this height");
            self.writer.request_rewrite();
        }
        let has_had_no_chain = had_no_chain && self.has_had_no_chain();
        let mut chain_states = [self.chain_state.take(), previous];
        chain_states.sort_by_key(|chain_state| {
            let replicas = chain_state.as_ref()?.directory().replicas();
            Some((replicas.revocation_time(), replicas.version(), chain_state.as_ref()?.checkpoint().height))
        });
        if let [Some(earlier), Some(later)] = &chain_states
            && earlier.blocks_restore(later.checkpoint(), later.directory())
        {
            chain_states.reverse();
        }
        let [earlier, later] = chain_states;
        (self.has_only_restore, self.chain_state) = (has_had_no_chain && later.is_some(), later);
        self.record_directory();
        let earlier = earlier?;
        while let Some(gap_height) = self.get_gap_height()
            && let Some(encoded) = earlier.history.list_before(gap_height).next()
            && self
                .apply_record(network, &Body::History(wire::ChainHistory { checkpoints: vec![encoded.clone()] }))
                .is_ok()
        {}
        let chain_state = self.chain_state_mut()?;
        if let Some(gap_height) = chain_state.find_delta_gap_height() {
            chain_state.prepend_deltas(&Vec::from_iter(earlier.list_deltas_before(gap_height).cloned()));
        }
        Some(earlier)
    }

    /// Applies stored records, up to a restore that the network file's root keys revoke. The first records can precede the
    /// restore that those keys name, so the keys apply once the chain has reached it. A chain that never does is dropped.
    fn replay_records(&mut self, network: &Network, bodies: impl IntoIterator<Item = Body>) -> Result<(), Rejection> {
        let without_keys = network.file.keys.as_ref().and_then(|_| network.replace_keys(None).ok());
        let check_roots =
            |chain_state: &ChainState| chain_state.directory().replicas().check_under_roots(network.keys.roots());
        let result = bodies.into_iter().try_for_each(|body| {
            let has_reached_keys = self.chain_state().is_some_and(|chain_state| check_roots(chain_state).is_ok());
            self.apply_record(without_keys.as_ref().filter(|_| !has_reached_keys).unwrap_or(network), &body)
        });
        self.chain_state().map_or(Ok(()), check_roots).inspect_err(|_| self.chain_state = None).and(result)
    }

    pub fn finish_backup_read(&mut self, context: &mut Context, results: Vec<BackupRecords<wire::ChainMessage>>) {
        if !self.has_seen_fresh_update && results.iter().any(|backup| backup.integrity == Integrity::Damaged) {
            self.damage = Some(ChainDamage::WrongBytes);
            // The rewrite that removes the backup follows on this lane.
            context.spawn(Lane::Chain, |services| {
                ChainDamage::WrongBytes.write_marker(&services.storage);
                Completion::MarkerWrite
            });
        }
        for records in self.writer.finish_backup_read(context, results) {
            if let Some((other, chain_state)) =
                self.merge_records(&context.network, records).zip(self.chain_state.as_ref())
            {
                self.conflicts.check_checkpoint(
                    context,
                    chain_state,
                    None,
                    other.signed_checkpoint(),
                    other.directory(),
                );
            }
        }
    }

    pub fn chain_state(&self) -> Option<&ChainState> {
        self.chain_state.as_ref()
    }

    pub fn chain_state_mut(&mut self) -> Option<&mut ChainState> {
        self.chain_state.as_mut()
    }

    /// Whether this relay has held no chain that could have blocked a restore.
    pub fn has_had_no_chain(&self) -> bool {
        self.chain_state.is_none() || self.has_only_restore
    }

    pub fn get_height(&self) -> u64 {
        self.chain_state().map_or(0, |chain_state| chain_state.checkpoint().height)
    }

    pub fn get_directory(&self) -> &Arc<Directory> {
        self.chain_state().map_or(&self.genesis, ChainState::directory)
    }

    /// Takes the checkpoints with slashed secrets that have been added since the last call.
    pub fn take_slashings(&mut self) -> Vec<Arc<Checkpoint>> {
        std::mem::take(&mut self.slashings)
    }

    /// Handles an update that a replica or a peer has pushed.
    pub fn handle_update(&mut self, context: &mut Context, peer: RelayId, update: wire::ChainUpdate) {
        let own_height = self.get_height();
        match read_checkpoint(update.checkpoint.as_ref()) {
            Ok(claimed) if claimed.height > own_height + 1 => self.request_updates(context, peer),
            _ => self.handle_page(context, peer, wire::ChainPage { snapshot: None, updates: vec![update] }),
        }
    }

    /// Compares the head of `peer`, which is `None` for a relay outside the directory, with this chain.
    pub fn handle_head(&mut self, context: &mut Context, peer: Option<RelayId>, head: wire::ChainHead) {
        let root_start_time = compute_root_start_time(head.keys.as_ref().map_or(0, |keys| keys.roots.len()));
        let restore_times = head.handovers.iter().map(|handover| Timestamp(handover.restore_time_ms));
        let restore_time = restore_times.fold(root_start_time, Timestamp::max);
        if let Some(peer) = peer.filter(|&peer| context.peers.is_linked(peer))
            && restore_time > self.get_directory().replicas().revocation_time()
        {
            if self.claimed_restore_times.is_empty() {
                self.restore_fetch_time = context.uptime + RESTORE_FETCH_INTERVAL;
            }
            if self.claimed_restore_times.insert(peer, restore_time).is_none() {
                self.request_updates(context, peer);
            }
        }
        if let Some(chain_state) = &self.chain_state {
            self.conflicts.check_head(context, chain_state, peer, head);
        }
    }

    pub fn handle_announcement(&mut self, context: &mut Context, peer: RelayId, height: u64) {
        if height == self.get_height() + 1 {
            self.request_updates(context, peer);
        }
    }

    pub fn handle_page(&mut self, context: &mut Context, peer: RelayId, page: wire::ChainPage) {
        let (previous_height, has_snapshot) = (self.get_height(), page.snapshot.is_some());
        if let Err(error) = self.apply_page(context, peer, page) {
            tracing::debug!(%peer, %error, "refused chain data");
            // The peer's snapshot shows whether a restore has replaced this relay's chain.
            if !has_snapshot && peer != context.id {
                self.ask_peer(context, peer, 0);
            }
        }
        let height = self.get_height();
        if height == previous_height {
            return;
        }
        tracing::debug!(height, "applied checkpoint");
        self.fetch_time = None;
        if context.peers.get_heartbeat(peer).is_some_and(|heartbeat| heartbeat.chain_height > height) {
            self.request_updates(context, peer);
        }
    }

    fn apply_page(&mut self, context: &mut Context, peer: RelayId, page: wire::ChainPage) -> Result<(), Rejection> {
        let was_asked = self.ask_times.get(&peer).is_some_and(|&time| context.uptime < time + SNAPSHOT_TIMEOUT);
        if let Some(snapshot) = page.snapshot.filter(|_| was_asked || peer == context.id) {
            self.handle_snapshot(context, Some(peer), snapshot)?;
        }
        for mut update in page.updates {
            let claimed = read_checkpoint(update.checkpoint.as_ref())?;
            if let Some((chain_state, signed)) = self.chain_state.as_ref().zip(update.checkpoint.as_ref()) {
                self.conflicts.check_checkpoint(context, chain_state, Some(peer), signed, chain_state.directory());
            }
            if claimed.height == self.get_height() + 1 {
                let base = self.get_directory().clone();
                if let Some(delta) = update.directory_delta.take() {
                    update.directory = delta.apply_to(base.encoded())?;
                }
                // No signature covers the presence of a directory that has not changed.
                if update.directory == base.encoded() && claimed.height > 1 {
                    update.directory.clear();
                }
                self.apply_and_store(&context.network, Body::Update(update.clone()))?;
                if !update.directory.is_empty() && claimed.height > 1 {
                    update.directory_delta = self.directory_history.build_delta(base.hash());
                    update.directory = update.directory_delta.as_ref().map_or(update.directory, |_| Bytes::new());
                }
                self.forward_update(context, peer, &update);
            } else if claimed.height <= self.get_height()
                && claimed.replica_set_version > self.get_directory().replicas().version()
            {
                return Err(Rejection::malformed(format!("height {} belongs to another chain", claimed.height)));
            }
        }
        Ok(())
    }

    /// Replaces the chain with `snapshot` if it needs that. `peer` is `None` for a relay outside the directory.
    pub fn handle_snapshot(
        &mut self,
        context: &mut Context,
        peer: Option<RelayId>,
        snapshot: wire::ChainSnapshot,
    ) -> Result<(), Rejection> {
        if self.needs_snapshot(context, peer, &snapshot)? {
            let had_no_chain = self.has_had_no_chain();
            self.apply_record(&context.network, &Body::Snapshot(snapshot))?;
            self.has_only_restore = had_no_chain && self.chain_state().is_some_and(is_at_restore);
            self.writer.request_rewrite();
            self.history_fetch_time = context.uptime;
        }
        Ok(())
    }

    /// A chain with a later restore replaces this one at any height unless this one blocks it, and one with an earlier
    /// restore never does.
    fn needs_snapshot(
        &mut self,
        context: &mut Context,
        peer: Option<RelayId>,
        snapshot: &wire::ChainSnapshot,
    ) -> Result<bool, Rejection> {
        let claimed = read_checkpoint(snapshot.checkpoint.as_ref())?;
        let directory = Directory::decode(&context.network, snapshot.directory.clone())?;
        if let Some((chain_state, signed)) = self.chain_state.as_ref().zip(snapshot.checkpoint.as_ref()) {
            self.conflicts.check_checkpoint(context, chain_state, peer, signed, &directory);
        }
        let (replicas, own_replicas) = (directory.replicas(), self.get_directory().replicas());
        if !replicas.roots().extends(own_replicas.roots()) {
            return Ok(false);
        }
        if replicas.revocation_time() != own_replicas.revocation_time() {
            let restored = Checkpoint::decode(&require_field("checkpoint", snapshot.checkpoint.as_ref())?.checkpoint)?;
            let is_blocked =
                self.chain_state().is_some_and(|chain_state| chain_state.blocks_restore(&restored, &directory));
            return Ok(replicas.revocation_time() > own_replicas.revocation_time() && !is_blocked);
        }
        let is_old_enough = self.chain_state.is_none() || Timestamp(claimed.time_ms) <= context.now - MIN_SNAPSHOT_AGE;
        let is_later = claimed.height > self.get_height() && replicas.version() >= own_replicas.version();
        // A relay outside the directory can deliver no update.
        let is_only_way = is_old_enough || peer.is_none_or(|peer| peer == context.id);
        let is_successor =
            self.chain_state().is_some_and(|chain_state| claimed.previous_hash[..] == chain_state.checkpoint().hash);
        Ok(is_later && is_only_way && (is_successor || self.conflicts.allows_snapshot_from(peer)))
    }

    /// Takes the checkpoints that continue the history backward, whoever sends them, for as long as it has a gap.
    pub fn handle_history(&mut self, context: &mut Context, mut history: wire::ChainHistory) {
        let Some(gap_height) = self.get_gap_height() else { return };
        self.apply_record(&context.network, &Body::History(history.clone())).ok();
        history
            .checkpoints
            .truncate(self.chain_state().map_or(0, |chain_state| chain_state.history.list_before(gap_height).count()));
        if !history.checkpoints.is_empty() {
            self.writer.append_record(wire::ChainMessage { body: Some(Body::History(history)) });
            self.history_fetch_time = context.uptime;
        }
    }

    /// Takes the deltas that continue the held ones backward, whoever sends them.
    pub fn handle_deltas(&mut self, context: &mut Context, mut page: wire::ChainDeltas) {
        let added_count = self.chain_state_mut().map_or(0, |chain_state| chain_state.prepend_deltas(&page.deltas));
        if added_count > 0 {
            page.deltas.truncate(added_count);
            self.writer.append_record(wire::ChainMessage { body: Some(Body::Deltas(page)) });
            self.history_fetch_time = context.uptime;
        }
    }

    fn apply_and_store(&mut self, network: &Network, body: Body) -> Result<(), Rejection> {
        self.apply_record(network, &body)?;
        self.writer.append_record(wire::ChainMessage { body: Some(body) });
        Ok(())
    }

    /// Verifies and applies a snapshot, an update or a page of history. Of a page, a valid prefix is applied.
    fn apply_record(&mut self, network: &Network, body: &Body) -> Result<(), Rejection> {
        let chain_state = match (body, &mut self.chain_state) {
            (Body::Snapshot(snapshot), _) => self.chain_state.insert(ChainState::from_snapshot(network, snapshot)?),
            (Body::Update(update), None) => self.chain_state.insert(ChainState::from_first_update(network, update)?),
            (Body::Update(update), Some(chain_state)) => {
                chain_state.apply_update(network, update).map(|()| chain_state)?
            }
            (Body::History(history), Some(chain_state)) => {
                for encoded in &history.checkpoints {
                    let checkpoint = chain_state.history.prepend_checkpoint(encoded)?;
                    if !checkpoint.slashed_secrets.is_empty() {
                        self.slashings.push(Arc::new(checkpoint));
                    }
                }
                return Ok(());
            }
            (Body::Deltas(page), Some(chain_state)) => {
                chain_state.prepend_deltas(&page.deltas);
                return Ok(());
            }
            (Body::HasOnlyRestore(has_only_restore), Some(_)) => {
                self.has_only_restore = *has_only_restore;
                return Ok(());
            }
            (Body::DirectoryHistory(stored), Some(chain_state)) => {
                if let Some(history) = DirectoryHistory::from_wire(stored, chain_state.directory()) {
                    self.directory_history = history;
                }
                return Ok(());
            }
            _ => return Err(Rejection::malformed("the record is no snapshot, update or history")),
        };
        self.conflicts.blocker = None;
        self.has_only_restore &= is_at_restore(chain_state);
        if !chain_state.checkpoint().slashed_secrets.is_empty() {
            self.slashings.push(chain_state.checkpoint().clone());
        }
        self.record_directory();
        Ok(())
    }

    fn record_directory(&mut self) {
        let directory = self.get_directory().clone();
        self.directory_history.append_version(&directory);
    }

    /// Passes on `update`, which has just become the head.
    fn forward_update(&mut self, context: &mut Context, source: RelayId, update: &wire::ChainUpdate) {
        let Some(chain_state) = self
            .chain_state
            .as_ref()
            .filter(|chain_state| chain_state.checkpoint().time + MAX_FORWARD_AGE > context.now)
        else {
            return;
        };
        self.has_seen_fresh_update = true;
        let (directory, own_id) = (chain_state.directory(), context.id);
        let mut recipients = list_recipients(directory, chain_state.checkpoint(), own_id, |relay_id| {
            context.peers.is_reachable(relay_id)
        });
        if source == own_id {
            // The leader's replica has the signatures first, and a recovering replica may not have them at all.
            recipients.extend(directory.replicas().ids().filter(|&replica| replica != own_id));
        }
        for recipient in recipients {
            send_chain_message(context, recipient, Body::Update(update.clone()));
        }
        for peer in context.peers.list_reachable().sample(&mut context.rng, ANNOUNCED_PEER_COUNT) {
            send_chain_message(context, peer, Body::AnnouncedHeight(chain_state.checkpoint().height));
        }
    }

    pub fn serve_updates(&mut self, context: &mut Context, peer: RelayId, height: u64) {
        if self.conflicts.is_diverged(peer) {
            return self.send_head(context, peer);
        }
        if let Some(snapshot) =
            self.chain_state_mut().filter(|_| height == 0).and_then(ChainState::export_restored_head)
        {
            let page = wire::ChainPage { snapshot: Some(snapshot), updates: Vec::new() };
            return send_chain_message(context, peer, Body::Page(page));
        }
        let Some((snapshot, updates)) = self.chain_state().map(|chain_state| chain_state.export_after(height)) else {
            return;
        };
        let used_bytes = snapshot.as_ref().map_or(0, Message::encoded_len);
        let updates = take_page(&mut updates.cloned().peekable(), used_bytes);
        if snapshot.is_some() || !updates.is_empty() {
            send_chain_message(context, peer, Body::Page(wire::ChainPage { snapshot, updates }));
        }
    }

    pub fn serve_history(&self, context: &mut Context, peer: RelayId, height: u64) {
        let Some(chain_state) = self.chain_state() else { return };
        let checkpoints = take_page(&mut chain_state.history.list_before(height).cloned().peekable(), 0);
        send_chain_message(context, peer, Body::History(wire::ChainHistory { checkpoints }));
    }

    pub fn serve_deltas(&self, context: &mut Context, peer: RelayId, height: u64) {
        let Some(chain_state) = self.chain_state() else { return };
        let deltas = take_page(&mut chain_state.list_deltas_before(height).cloned().peekable(), 0);
        send_chain_message(context, peer, Body::Deltas(wire::ChainDeltas { deltas }));
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        let requests = [
            self.get_gap_height().map(Body::GetHistoryBefore),
            self.chain_state_mut().and_then(ChainState::find_delta_gap_height).map(Body::GetDeltasBefore),
        ];
        if requests.iter().any(Option::is_some)
            && context.is_due(self.history_fetch_time)
            && let Some(peer) = context.peers.list_reachable().choose(&mut context.rng)
        {
            self.history_fetch_time = context.uptime + HISTORY_FETCH_INTERVAL;
            requests.into_iter().flatten().for_each(|request| send_chain_message(context, peer, request));
        }
        if context.is_due(self.report_time) {
            self.request_updates(context, context.id);
            self.report_height(context);
        }
        self.fetch_restore(context);
    }

    /// Asks for the snapshot of a chain with a later restore. That chain can be lower than this one, and not grow.
    fn fetch_restore(&mut self, context: &mut Context) {
        let own_time = self.get_directory().replicas().revocation_time();
        self.claimed_restore_times.retain(|&peer, time| *time > own_time && context.peers.is_linked(peer));
        if !self.claimed_restore_times.is_empty()
            && context.is_due(self.restore_fetch_time)
            && let Some(&peer) = self.claimed_restore_times.keys().choose(&mut context.rng)
        {
            self.restore_fetch_time = context.uptime + RESTORE_FETCH_INTERVAL;
            context.set_timer(Timer::Chain, self.restore_fetch_time);
            self.ask_peer(context, peer, 0);
        }
    }

    /// Shows the linked peers a restore that this relay has just followed.
    pub fn announce_restore(&self, context: &mut Context) {
        let is_linked = |&peer: &RelayId| peer != context.id && context.peers.is_linked(peer);
        let peers: Vec<_> = self.get_directory().relays().map(|relay| relay.id).filter(is_linked).collect();
        peers.into_iter().for_each(|peer| self.send_head(context, peer));
    }

    /// Asks the claimant that was asked longest ago. A peer that always claims a greater height and delivers nothing
    /// is therefore asked last.
    pub fn fetch_updates(&mut self, context: &mut Context) {
        if context.peers.list_above(self.get_height()).next().is_none() {
            self.fetch_time = None;
            return;
        }
        let is_far_behind =
            self.chain_state.is_none() || context.peers.list_above(self.get_height() + 1).next().is_some();
        let first_delay = if is_far_behind { Duration::ZERO } else { FETCH_INTERVAL };
        if context.is_due(*self.fetch_time.get_or_insert(context.uptime + first_delay)) {
            self.fetch_time = None;
            context.set_timer(Timer::Flush, context.uptime + FETCH_INTERVAL);
            let mut claimants: Vec<_> = context.peers.list_above(self.get_height()).collect();
            claimants.shuffle(&mut context.rng);
            if let Some(peer) = claimants.into_iter().min_by_key(|peer| self.ask_times.get(peer)) {
                self.request_updates(context, peer);
            }
        }
    }

    fn request_updates(&mut self, context: &mut Context, peer: RelayId) {
        let height = self.get_height();
        if peer == context.id {
            send_registry_message(context, peer, registry_message::Body::GetUpdatesAfter(height));
        } else {
            // A peer that keeps announcing what it does not deliver must not postpone the request to another.
            self.fetch_time.get_or_insert(context.uptime + FETCH_INTERVAL);
            self.ask_peer(context, peer, height);
        }
    }

    /// Only the peer can tell whether a snapshot far above this relay's head continues it, so the head goes first.
    fn ask_peer(&mut self, context: &mut Context, peer: RelayId, height: u64) {
        self.ask_times.insert(peer, context.uptime);
        self.send_head(context, peer);
        send_chain_message(context, peer, Body::GetUpdatesAfter(height));
    }

    fn send_head(&self, context: &mut Context, peer: RelayId) {
        send_chain_message(context, peer, Body::Head(make_head(self.chain_state())));
    }

    /// Confirms only what is on disk, because the registry concludes that this relay will never accept older roots.
    fn report_height(&mut self, context: &mut Context) {
        self.report_time = context.uptime + REPORT_INTERVAL;
        let (directory, own_id) = (self.get_directory().clone(), context.id);
        if self.reported_directory_hash.replace(*directory.hash()) != Some(*directory.hash()) {
            send_registry_message(context, own_id, registry_message::Body::Directory(directory.encoded().clone()));
        }
        if let Some(chain_state) = self.chain_state() {
            let head = registry_message::Body::Head(chain_state.signed_checkpoint().checkpoint.clone());
            send_registry_message(context, own_id, head);
        }
        for relay_id in directory.replicas().ids().filter(|&replica| replica != own_id).chain([own_id]) {
            self.confirm_height(context, relay_id);
        }
    }

    /// Whether an unread backup or damaged bytes can have held a later checkpoint than any that this relay knows.
    pub fn may_lack_head(&self) -> bool {
        !self.has_seen_fresh_update && (self.writer.has_unread_backups() || self.damage.is_some())
    }

    /// A recovering registry concludes that the chain has gone no further, which a relay with a damaged file cannot know.
    /// A torn tail does not count, or the registry would need its operator after a power cut.
    ///
    /// A wiped relay learns of new replicas only from their restore, so it reports height 0 until they continue that.
    fn confirm_height(&self, context: &mut Context, replica: RelayId) {
        let is_merge_unwritten = self.writer.has_merged_backups() && self.durable_height != self.get_height();
        let is_damaged = self.writer.has_unread_backups() || self.damage == Some(ChainDamage::WrongBytes);
        if self.has_seen_fresh_update || !(is_damaged || is_merge_unwritten) {
            let height = if self.has_only_restore { 0 } else { self.durable_height };
            let body = match self.is_first_start && self.durable_height == 0 && !self.has_only_restore {
                true => registry_message::Body::FirstStart(true),
                false => registry_message::Body::ConfirmedHeight(height),
            };
            send_registry_message(context, replica, body);
        }
    }

    /// Tells a peer that may have restarted which chain this is, and a replica how far it reaches.
    pub fn handle_link_up(&self, context: &mut Context, peer: RelayId) {
        self.send_head(context, peer);
        if self.get_directory().replicas().contains(peer) {
            self.confirm_height(context, peer);
        }
    }

    pub fn is_disk_failing(&self) -> bool {
        self.writer.is_failing()
    }

    pub fn start_write(&mut self, context: &mut Context) {
        self.writer.start_backup_read(context, Completion::ChainBackupRead);
        let (chain_state, height) = (self.chain_state.as_ref(), self.get_height());
        let marker = self.has_only_restore.then_some(ONLY_RESTORE_RECORD);
        let history = &self.directory_history;
        let export_records = |chain_state: &ChainState| {
            let body = Some(Body::DirectoryHistory(history.to_wire()));
            chain_state.export_records().into_iter().chain([wire::ChainMessage { body }])
        };
        let export_state = || chain_state.into_iter().flat_map(export_records).chain(marker).collect();
        self.writer.start_write(context, export_state, move |is_written| Completion::ChainWrite { height, is_written });
    }

    pub fn finish_write(&mut self, context: &mut Context, height: u64, is_written: bool) {
        self.writer.finish_write(context, is_written);
        if is_written && self.has_seen_fresh_update && height == self.get_height() && self.damage.take().is_some() {
            context.spawn(Lane::Chain, |services| {
                ChainDamage::remove_markers(&services.storage);
                Completion::MarkerWrite
            });
        }
        if is_written && height != self.durable_height {
            self.durable_height = height;
            self.report_height(context);
        }
    }

    fn get_gap_height(&self) -> Option<u64> {
        self.chain_state()?.history.get_gap_height()
    }
}

fn is_at_restore(chain_state: &ChainState) -> bool {
    chain_state.checkpoint().restore_kind != wire::RestoreKind::Unspecified
}

/// Decodes a checkpoint without verifying it.
fn read_checkpoint(signed: Option<&wire::SignedCheckpoint>) -> Result<wire::Checkpoint, Rejection> {
    Ok(wire::Checkpoint::decode(require_field("checkpoint", signed)?.checkpoint.clone())?)
}
