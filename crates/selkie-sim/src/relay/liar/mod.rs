//! The `lie` fault: a relay that votes for everything, signs receipts without storing, and pushes uncertified messages.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use prost::Message;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, chain_message, fanout_message, store_message, validation_message, write_result};
use selkie_protocol::{
    Ballot, Directory, Envelope, Epoch, Network, ReceiptStatement, RelayId, RelayKeys, SignatureChecker, TagPrefix,
    VoteStatement, sign_receipts, sign_votes,
};
use selkie_relay::{Action, Event};

/// Registrations are kept for this many epochs.
const MAX_EPOCH_COUNT: usize = 8;

/// Watches a relay's incoming frames, and answers some of them in its place.
pub struct Liar {
    network: Arc<Network>,
    keys: Arc<RelayKeys>,
    checker: SignatureChecker,
    directory: Arc<Directory>,
    fanouts: BTreeMap<Epoch, HashMap<TagPrefix, Vec<RelayId>>>,
}

impl Liar {
    /// Returns the liar of the relay that has `keys`. It must see every event from the relay's start.
    pub fn new(network: Arc<Network>, keys: Arc<RelayKeys>) -> Self {
        let directory = network.genesis.clone();
        Self { network, keys, checker: SignatureChecker::default(), directory, fanouts: BTreeMap::new() }
    }

    /// Returns `event`, unless the liar has answered it.
    pub fn intercept_event(&mut self, event: Event, is_lying: bool, actions: &mut Vec<Action>) -> Option<Event> {
        let Event::Frame(sender, wire::PeerFrame { body: Some(body) }) = &event else { return Some(event) };
        self.observe_frame(*sender, body);
        let lies = match body {
            Body::Validation(wire::ValidationMessage {
                body: Some(validation_message::Body::VoteRequest(request)),
            }) if is_lying => self.forge_vote(*sender, request),
            Body::Write(write) if is_lying => self.forge_receipt(*sender, write),
            _ => None,
        };
        let Some(lies) = lies else { return Some(event) };
        let lies = lies.into_iter().filter(|(target, _)| *target != self.keys.relay_id());
        actions.extend(lies.map(|(target, body)| Action::Send(target, wire::PeerFrame { body: Some(body) })));
        None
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
        let roster = self.directory.get_roster(ballot.epoch)?;
        let group = roster.get_validators(&ballot.nullifier);
        let signer_index = group.get_index(self.keys.relay_id())?;
        // No other vote can outdate this incarnation.
        let incarnations = (0..group.size()).map(|index| if index == signer_index { u64::MAX } else { 0 }).collect();
        let statement = VoteStatement::new(roster, &ballot, signer_index, incarnations);
        let vote = sign_votes(&self.keys, &self.checker, vec![statement]).pop();
        let vote = validation_message::Body::Vote(wire::CastVote { ballot: request.ballot.clone(), vote });
        let body = Body::Validation(wire::ValidationMessage { body: Some(vote) });
        let targets = request.stores.iter().copied().map(RelayId).chain([coordinator]);
        Some(targets.map(|target| (target, body.clone())).collect())
    }

    /// Signs a receipt without storing, and pushes the message to its fanouts without any vote.
    fn forge_receipt(&self, coordinator: RelayId, write: &wire::Write) -> Option<Vec<(RelayId, Body)>> {
        let envelope = Envelope::from_wire(write.message.as_ref()?.envelope.clone()).ok()?;
        let statement =
            ReceiptStatement::new(self.directory.get_roster(envelope.epoch())?, &envelope, self.keys.relay_id())?;
        let receipt = sign_receipts(&self.keys, &self.checker, &[statement]).pop().map(write_result::Body::Receipt);
        let result = wire::WriteResult { message_id: envelope.id().as_bytes().to_vec().into(), body: receipt };

        let uncertified = wire::CertifiedEnvelope { envelope: Some(envelope.to_wire()), votes: Vec::new() };
        let push = fanout_message::Body::Push(wire::Push { messages: vec![uncertified.encode_to_vec().into()] });
        let push = Body::Fanout(wire::FanoutMessage { body: Some(push) });
        let fanouts = self.fanouts.get(&envelope.epoch()).and_then(|fanouts| fanouts.get(&envelope.tag().prefix()));
        let pushes = fanouts.into_iter().flatten().map(|fanout| (*fanout, push.clone()));
        Some(pushes.chain([(coordinator, Body::WriteResult(result))]).collect())
    }
}
