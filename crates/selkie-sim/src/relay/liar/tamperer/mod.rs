//! Drops, repeats, delays, broadcasts, pads and mutates any frame, as a seed decides. It works on the schema by
//! reflection, so a new frame needs no change here.
//!
//! It covers what the relay sends to relays and phones, the plaintext of its sealed replies, and frames that it has
//! received, which it passes on as its own.
//!
//! `selkie-dst` uses it too. It signs nothing that it has edited, and edits no Raft message while it leads.

mod strategy;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use rand::RngExt;
use rand::rngs::ChaCha8Rng;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, stream_reply};
use selkie_protocol::{Rate, RejectionCode, RelayId, RelayKeys, ReplyOpener, ReplySealer, Timestamp, TokenBucket};
use selkie_relay::{Action, ClientAction, Event};
use selkie_transport::FrameLimits;
use strategy::{Lie, Schedule};

use crate::mutator::{get_frame_kind, has_rejection_code, reflect_message, reseal_request};
use crate::plan::derive_rng;

/// The bytes that falsified frames of one kind may add. Saturating a link is outside the threat model.
const ADDED_BYTE_RATE: Rate = Rate { per_second: 64e3, burst: 4e6 };
/// A surplus copy of a small frame is charged this much.
const MIN_COPY_BYTES: usize = 1_024;
/// Leaves room to seal a reply and put it in a frame.
const MAX_FRAME_BYTES: usize = FrameLimits::PEER.max_outbound_frame_bytes - 1_024;

/// What stays the same over all starts of a liar.
#[derive(Clone, Copy, Debug)]
pub struct TamperSettings {
    pub seed: u64,
    /// It forges no refusal with these codes.
    pub excluded_codes: &'static [RejectionCode],
}

/// One copy of a falsified frame: its delay, its recipient and its content.
type Transmission<R, T> = (Duration, R, T);

pub(super) struct Tamperer {
    /// While false, it only finishes the streams that it has resealed.
    pub is_active: bool,
    /// A leader that forks the log is outside the threat model, so its replication messages are not edited.
    pub is_registry_leader: bool,
    /// The number of lies, by name.
    pub lie_counts: BTreeMap<&'static str, u64>,
    keys: Arc<RelayKeys>,
    schedule: Schedule,
    excluded_codes: &'static [RejectionCode],
    rng: ChaCha8Rng,
    pub uptime: Duration,
    network_time: Timestamp,
    peers: BTreeSet<RelayId>,
    /// By kind of frame.
    budgets: HashMap<String, TokenBucket>,
    /// By proxy and stream id.
    resealed_streams: HashMap<(RelayId, u64), (ReplyOpener, ReplySealer)>,
    /// By due uptime and order of insertion.
    queued_actions: BTreeMap<(Duration, u64), Action>,
    queued_count: u64,
}

impl Tamperer {
    pub fn new(keys: Arc<RelayKeys>, TamperSettings { seed, excluded_codes }: TamperSettings) -> Self {
        Self {
            is_active: false,
            is_registry_leader: false,
            lie_counts: BTreeMap::new(),
            keys,
            schedule: Schedule::new(seed),
            excluded_codes,
            rng: derive_rng(seed, "tamperer", 0),
            uptime: Duration::ZERO,
            network_time: Timestamp(0),
            peers: BTreeSet::new(),
            budgets: HashMap::new(),
            resealed_streams: HashMap::new(),
            queued_actions: BTreeMap::new(),
            queued_count: 0,
        }
    }

    /// Returns whether the seed adds the scripted lies now.
    pub fn has_scripted_lies(&self) -> bool {
        self.schedule.has_scripted_lies(self.uptime)
    }

    /// Sees `event` on its way to the relay, and appends the queued actions that are due to `actions`.
    pub fn intercept_event(&mut self, event: &mut Event, actions: &mut Vec<Action>) {
        match event {
            Event::LinkUp(peer) => _ = self.peers.insert(*peer),
            Event::LinkDown(peer) => {
                self.peers.remove(peer);
                self.resealed_streams.retain(|(proxy, _), _| proxy != peer);
            }
            Event::Frame(sender, frame) if self.is_active => self.intercept_frame(*sender, frame),
            _ => {}
        }
        self.release_actions(actions);
    }

    /// Appends the queued actions that are due to `actions`.
    pub fn release_actions(&mut self, actions: &mut Vec<Action>) {
        if !self.is_active {
            self.queued_actions.retain(|(due_time, _), _| *due_time <= self.uptime);
        }
        actions.extend(std::iter::from_fn(|| self.pop_due_action()));
    }

    /// Returns the next action that is due, once `action` is falsified.
    pub fn falsify_action(&mut self, action: Action) -> Option<Action> {
        match action {
            Action::Send(target, frame) if target != self.keys.relay_id() => {
                for frame in self.reseal_reply(target, &frame).unwrap_or_else(|| vec![frame]) {
                    match self.falsify_message("sent", &frame, target, Self::list_peers) {
                        Some(copies) => self.queue_copies(copies, Action::Send),
                        None => self.queue_action(Duration::ZERO, Action::Send(target, frame)),
                    }
                }
            }
            Action::Client(ClientAction::Send(id, frame)) => {
                let copies = self.falsify_message("sent", &frame, id, |_| vec![id]);
                let copies = copies.unwrap_or_else(|| vec![(Duration::ZERO, id, frame)]);
                self.queue_copies(copies, |id, frame| Action::Client(ClientAction::Send(id, frame)));
            }
            action => return Some(action),
        }
        self.pop_due_action()
    }

    fn intercept_frame(&mut self, sender: RelayId, frame: &mut wire::PeerFrame) {
        let mut copies = self.falsify_message("received", frame, sender, Self::list_peers).unwrap_or_default();
        copies.retain(|(_, target, _)| self.peers.contains(target));
        self.queue_copies(copies, Action::Send);
        match &mut frame.body {
            Some(Body::Ping(heartbeat)) => self.network_time = Timestamp(heartbeat.time_ms),
            Some(Body::StreamOpen(open)) => {
                let contexts = reseal_request(&self.keys, open.kind(), &mut open.sealed, &mut self.rng);
                self.resealed_streams.extend(contexts.map(|contexts| ((sender, open.stream_id), contexts)));
            }
            Some(Body::StreamCancel(cancel)) => _ = self.resealed_streams.remove(&(sender, cancel.stream_id)),
            _ => {}
        }
    }

    /// Returns what `proxy` gets in place of `frame`, if that is a sealed reply of a resealed stream.
    fn reseal_reply(&mut self, proxy: RelayId, frame: &wire::PeerFrame) -> Option<Vec<wire::PeerFrame>> {
        let Body::StreamReply(reply) = frame.body.as_ref()? else { return None };
        let (mut opener, mut sealer) = self.resealed_streams.remove(&(proxy, reply.stream_id))?;
        let stream_reply::Body::Reply(sealed) = reply.body.as_ref()? else { return None };
        let plaintext = wire::Reply { body: Some(opener.open_reply(&sealed.ciphertext).ok()?) };
        // The nonce counts replies, so a delay at this level would only corrupt the stream.
        let plaintexts = match self.falsify_message("sent", &plaintext, (), |_| vec![()]) {
            Some(copies) => copies.into_iter().map(|(_, (), plaintext)| plaintext).collect(),
            None => vec![plaintext],
        };
        let frames = plaintexts.into_iter().filter_map(|plaintext| {
            let sealed = wire::SealedReply { ciphertext: sealer.seal_reply(plaintext.body?), ..sealed.clone() };
            let reply = wire::StreamReply { body: Some(stream_reply::Body::Reply(sealed)), ..reply.clone() };
            Some(wire::PeerFrame { body: Some(Body::StreamReply(reply)) })
        });
        let frames = frames.collect();
        if !sealed.is_last {
            self.resealed_streams.insert((proxy, reply.stream_id), (opener, sealer));
        }
        Some(frames)
    }

    /// Returns the copies that replace `message`, or `None` if it is not falsified.
    fn falsify_message<R: Copy, T: Message + Default>(
        &mut self,
        direction: &str,
        message: &T,
        recipient: R,
        list_broadcast_recipients: impl FnOnce(&Self) -> Vec<R>,
    ) -> Option<Vec<Transmission<R, T>>> {
        let original = self.is_active.then(|| reflect_message(message))?;
        let kind = format!("{direction} {}", get_frame_kind(&original));
        let strategy = self.schedule.get_strategy(&kind, self.uptime)?;
        let mut budget = self.budgets.get(&kind).cloned().unwrap_or_else(|| TokenBucket::new(ADDED_BYTE_RATE));
        if !self.rng.random_bool(strategy.share) || budget.get_refill_delay(self.uptime).is_some() {
            return None;
        }
        tracing::debug!(kind, lies = ?strategy.lies, "falsifying a frame");
        if strategy.lies.contains(&Lie::Drop) {
            self.count_lie(Lie::Drop);
            return Some(Vec::new());
        }
        let recipients =
            if strategy.lies.contains(&Lie::Broadcast) { list_broadcast_recipients(self) } else { vec![recipient] };
        let (is_editable, numbers) =
            (!(self.is_registry_leader && kind.contains(".replication.")), self.list_numbers());

        let mut copies = Vec::new();
        budget.charge(self.uptime, -(message.encoded_len().max(MIN_COPY_BYTES) as f64));
        for delay in strategy.list_delays() {
            let mut edited = original.clone();
            for lie in strategy.edit_message(&mut edited, &numbers, &mut self.rng) {
                self.count_lie(lie);
            }
            let is_allowed = is_editable
                && edited.encoded_len() <= MAX_FRAME_BYTES
                && !has_rejection_code(&edited, self.excluded_codes);
            let encoded = if is_allowed { &edited } else { &original }.encode_to_vec();
            for &recipient in &recipients {
                // Each copy's fields share one buffer, as they do when a link has read them.
                let copy = T::decode(Bytes::from(encoded.clone())).expect("each edit keeps the type of its field");
                copies.push((delay, recipient, copy));
                budget.charge(self.uptime, encoded.len().max(MIN_COPY_BYTES) as f64);
            }
            if budget.get_refill_delay(self.uptime).is_some() {
                break;
            }
        }
        self.budgets.insert(kind, budget);
        Some(copies)
    }

    fn count_lie(&mut self, lie: Lie) {
        *self.lie_counts.entry(lie.get_name()).or_default() += 1;
    }

    fn list_peers(&self) -> Vec<RelayId> {
        self.peers.iter().copied().collect()
    }

    /// Returns the time, the epochs around it and the relays' ids.
    fn list_numbers(&self) -> Vec<u64> {
        let epoch = self.network_time.epoch();
        let relay_ids = self.peers.iter().copied().chain([self.keys.relay_id()]).map(|id| id.0.into());
        [self.network_time.0, epoch.previous().0, epoch.0, epoch.next().0].into_iter().chain(relay_ids).collect()
    }

    fn queue_copies<R, T>(&mut self, copies: Vec<Transmission<R, T>>, build_action: impl Fn(R, T) -> Action) {
        for (delay, recipient, frame) in copies {
            self.queue_action(delay, build_action(recipient, frame));
        }
    }

    fn queue_action(&mut self, delay: Duration, action: Action) {
        self.queued_count += 1;
        self.queued_actions.insert((self.uptime + delay, self.queued_count), action);
    }

    fn pop_due_action(&mut self) -> Option<Action> {
        self.queued_actions.first_entry().filter(|entry| entry.key().0 <= self.uptime).map(|entry| entry.remove())
    }
}
