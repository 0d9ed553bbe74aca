//! The `lie` fault. The relay votes for everything, hides its records from a merge, signs receipts without storing,
//! pushes uncertified messages, lists nothing, alters shards, forges verdicts as a coordinator, and falsifies frames as a proxy.
//! Those scripted lies need valid signatures or knowledge of a role. The `tamperer` module has the general ones.

mod answers;
mod proxy;
mod shards;
mod tamperer;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, chain_message, fanout_message, store_message, validation_message, write_result};
use selkie_protocol::{
    Ballot, Directory, Envelope, Epoch, Network, RelayId, RelayKeys, Roster, TagPrefix, hash_receipt, sign_batches,
    sign_vote,
};
use selkie_relay::{Action, ClientAction, Event};
use shards::ShardLiar;
pub use tamperer::TamperSettings;
use tamperer::Tamperer;

/// Registrations are kept for this many epochs.
const MAX_EPOCH_COUNT: usize = 8;

/// Which lies a relay tells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Deserialize, serde::Serialize)]
pub enum LieMode {
    #[default]
    Honest,
    Scripted,
    /// It tampers with any frame, and adds the scripted lies at times.
    General,
}

/// Watches a relay's frames, answers some of them in its place, and falsifies others.
pub struct Liar {
    network: Arc<Network>,
    keys: Arc<RelayKeys>,
    directory: Arc<Directory>,
    fanouts: BTreeMap<Epoch, HashMap<TagPrefix, Vec<RelayId>>>,
    rng: ChaCha8Rng,
    has_scripted_lies: bool,
    shard_liar: ShardLiar,
    tamperer: Tamperer,
}

/// Signs a vote for `ballot` that no other vote can outdate, if the relay of `keys` is one of its validators.
pub fn sign_false_vote(keys: &RelayKeys, roster: &Roster, ballot: &Ballot) -> Option<wire::Vote> {
    sign_vote(keys, roster, ballot, |relay_id| if relay_id == keys.relay_id() { u64::MAX } else { 0 })
}

impl Liar {
    /// Returns the liar of the relay that has `keys`. It must see every event from the relay's start.
    pub fn new(network: Arc<Network>, keys: Arc<RelayKeys>, settings: TamperSettings) -> Self {
        let (directory, rng) = (network.genesis.clone(), ChaCha8Rng::seed_from_u64(keys.relay_id().0.into()));
        let tamperer = Tamperer::new(keys.clone(), settings);
        Self {
            network,
            keys,
            directory,
            fanouts: BTreeMap::new(),
            rng,
            has_scripted_lies: false,
            shard_liar: ShardLiar::new(),
            tamperer,
        }
    }

    /// Tells the liar whether its relay leads the registry.
    pub fn set_registry_leader(&mut self, is_leader: bool) {
        self.tamperer.is_registry_leader = is_leader;
    }

    /// Returns how many general lies it has told, by name.
    pub fn get_lie_counts(&self) -> &BTreeMap<&'static str, u64> {
        &self.tamperer.lie_counts
    }

    /// Sets the liar's time and mode, and appends the delayed lies that are due to `actions`.
    pub fn advance_time(&mut self, uptime: Duration, mode: LieMode, actions: &mut Vec<Action>) {
        (self.tamperer.uptime, self.tamperer.is_active) = (uptime, mode == LieMode::General);
        self.has_scripted_lies =
            mode == LieMode::Scripted || (self.tamperer.is_active && self.tamperer.has_scripted_lies());
        self.tamperer.release_actions(actions);
    }

    /// Advances the time, and returns `event` unless the liar has answered it.
    pub fn intercept_event(
        &mut self,
        uptime: Duration,
        event: Event,
        mode: LieMode,
        actions: &mut Vec<Action>,
    ) -> Option<Event> {
        self.advance_time(uptime, mode, actions);
        let event = self.shard_liar.reassemble_event(event, actions)?;
        let mut event = self.answer_event(event, actions)?;
        self.tamperer.intercept_event(&mut event, actions);
        Some(event)
    }

    /// Returns what the relay does instead of `action`, if anything. It must see every action, in any mode.
    pub fn falsify_action(&mut self, action: Action) -> Option<Action> {
        let action = if self.has_scripted_lies { self.apply_scripted_lies(action)? } else { action };
        self.tamperer.falsify_action(action)
    }

    fn answer_event(&mut self, event: Event, actions: &mut Vec<Action>) -> Option<Event> {
        let Event::Frame(sender, wire::PeerFrame { body: Some(body) }) = &event else { return Some(event) };
        self.observe_frame(*sender, body);
        let Some(lies) = self.has_scripted_lies.then(|| self.forge_answers(*sender, body)).flatten() else {
            return Some(event);
        };
        let lies = lies.into_iter().filter(|(target, _)| *target != self.keys.relay_id());
        actions.extend(lies.map(|(target, body)| Action::Send(target, wire::PeerFrame { body: Some(body) })));
        None
    }

    fn apply_scripted_lies(&mut self, mut action: Action) -> Option<Action> {
        match action {
            Action::Client(ClientAction::Send(connection_id, frame)) => {
                let frame = proxy::falsify_frame(frame, &self.directory, &mut self.rng)?;
                return Some(Action::Client(ClientAction::Send(connection_id, frame)));
            }
            Action::Send(_, wire::PeerFrame { body: Some(Body::Validation(ref mut message)) }) => {
                if let Some(validation_message::Body::MergePage(page)) = &mut message.body {
                    page.records.clear();
                }
            }
            _ => {}
        }
        Some(action)
    }

    fn forge_answers(&mut self, sender: RelayId, body: &Body) -> Option<Vec<(RelayId, Body)>> {
        match body {
            Body::Validation(wire::ValidationMessage {
                body: Some(validation_message::Body::VoteRequest(request)),
            }) => self.forge_vote(sender, request),
            Body::Write(write) => self.forge_receipt(sender, write),
            Body::StreamOpen(open) => Some(vec![(
                sender,
                answers::forge_stream_reply(&self.keys, open, &mut self.shard_liar, &mut self.rng)?,
            )]),
            Body::Store(message) => Some(vec![(sender, answers::forge_listing(message.body.as_ref()?)?)]),
            _ => None,
        }
    }

    fn observe_frame(&mut self, sender: RelayId, body: &Body) {
        match body {
            Body::Chain(wire::ChainMessage { body: Some(chain_message::Body::Update(update)) })
                if !update.directory.is_empty() =>
            {
                if let Ok(directory) = Directory::decode(&self.network, update.directory.clone()) {
                    self.directory = Arc::new(directory);
                }
            }
            Body::Store(wire::StoreMessage { body: Some(store_message::Body::Register(request)) }) => {
                let fanouts = self.fanouts.entry(Epoch(request.epoch)).or_default();
                for prefix in TagPrefix::decode_list(&request.prefixes).unwrap_or_default() {
                    fanouts.entry(prefix).or_default().push(sender);
                }
                if self.fanouts.len() > MAX_EPOCH_COUNT {
                    self.fanouts.pop_first();
                }
            }
            _ => {}
        }
    }

    /// Votes without verifying the proof or recording the nullifier.
    fn forge_vote(&self, coordinator: RelayId, request: &wire::VoteRequest) -> Option<Vec<(RelayId, Body)>> {
        let ballot = Ballot::from_wire(request.ballot.as_ref()).ok()?;
        let vote = Some(sign_false_vote(&self.keys, self.directory.get_roster(ballot.epoch)?, &ballot)?);
        let vote = validation_message::Body::Vote(wire::CastVote { ballot: request.ballot.clone(), vote });
        let body = Body::Validation(wire::ValidationMessage { body: Some(vote) });
        Some(vec![(coordinator, body)])
    }

    /// Signs a receipt without storing, and pushes the message to its fanouts with invalid signatures. As the entry store
    /// it passes nothing on, and either stays silent or reports an acceptance without receipts.
    fn forge_receipt(&mut self, sender: RelayId, write: &wire::Write) -> Option<Vec<(RelayId, Body)>> {
        let mut uncertified = write.message.clone()?;
        uncertified.certificate.as_mut()?.incarnations.fill(0);
        let envelope = Envelope::from_wire(uncertified.envelope.clone()).ok()?;
        let statement = hash_receipt(self.directory.get_roster(envelope.epoch())?, &envelope);
        let answer = if write.entry_store == self.keys.relay_id().0 {
            let body = Some(write_result::Body::Accepted(wire::Accepted::default()));
            let result =
                wire::WriteResult { message_id: envelope.id().as_bytes().to_vec().into(), body, load_percent: 0 };
            self.rng.random::<bool>().then_some((sender, Body::WriteResult(result)))
        } else {
            let body = sign_batches(&self.keys, &[statement]).pop().map(store_message::Body::Receipts);
            Some((RelayId(write.entry_store), Body::Store(wire::StoreMessage { body })))
        };

        let push = fanout_message::Body::Push(wire::Push { messages: vec![uncertified.encode_to_vec().into()] });
        let push = Body::Fanout(wire::FanoutMessage { body: Some(push) });
        let fanouts = self.fanouts.get(&envelope.epoch()).and_then(|fanouts| fanouts.get(&envelope.tag().prefix()));
        let pushes = fanouts.into_iter().flatten().map(|fanout| (*fanout, push.clone()));
        Some(pushes.chain(answer).collect())
    }
}
