//! Passes the push tokens of stored messages to forwarders, which send them to the gateways.
//!
//! Every store of a message keeps its tokens in memory for a while, and none writes them to disk. The first two stores
//! that take writes *dispatch* them after the fsync. One that has backfilled the message lacks them, and asks the others
//! to dispatch. So an honest store does, whatever one liar withholds.
//!
//! The two draw each token's forwarder from different halves of the roster, and never among the message's stores, so a
//! liar is on one path at most. Each token takes its own forwarder, so that no batch at a gateway holds one message's.
//! Both forwarders of a token can fail together, as with their provider, so a store sends a failed one's tokens again.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use selkie_protocol::push::{MAX_BATCH_TOKENS, Token};
use selkie_protocol::wire::{self, peer_frame::Body};
use selkie_protocol::{Envelope, Epoch, Group, MessageId, RelayId, Role, Roster, TagPrefix};

use super::writer::Writer;
use crate::chain::Chain;
use crate::common::context::Context;

const DISPATCHER_COUNT: usize = 2;
/// How long tokens are kept. A backfill takes about 4 s.
const RETENTION: Duration = Duration::from_secs(30);
/// A store or forwarder that fails is noticed within this time, and another takes its place for the messages since.
const FAILURE_WINDOW: Duration = Duration::from_secs(5);
/// Beyond it, the oldest entries go first.
const MAX_RETAINED_BYTES: usize = 16 << 20;
/// What an entry takes besides its tokens.
const ENTRY_BYTES: usize = 160;
/// After so many unsuitable relays, as in a small network, the store is the forwarder.
const MAX_DRAWS: usize = 32;
/// The ids in one `TokenRequest`.
const MAX_REQUEST_IDS: usize = 1024;
/// A request is repeated until the freeze, because a liar can have a message backfilled before any store has its tokens.
const REQUEST_INTERVAL: Duration = Duration::from_secs(10);
const MAX_BACKFILLED_MESSAGES: usize = 32_768;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// The message is on its way to the disk.
    Writing {
        is_requested: bool,
    },
    Stored,
    Dispatched {
        rank: usize,
    },
}

struct Entry {
    epoch: Epoch,
    prefix: TagPrefix,
    /// A copy, which does not keep the message's frame in memory.
    tokens: Box<[Token]>,
    /// That of each token, once they are dispatched.
    forwarder_ids: Vec<RelayId>,
    state: State,
}

impl Entry {
    fn count_bytes(&self) -> usize {
        ENTRY_BYTES + self.tokens.len() * size_of::<(Token, RelayId)>()
    }
}

/// A message whose tokens the store lacks.
struct BackfilledMessage {
    epoch: Epoch,
    prefix: TagPrefix,
    id: MessageId,
    request_time: Duration,
}

/// The tokens of one event, by forwarder.
type Batches = BTreeMap<RelayId, Vec<Token>>;

fn send_batches(context: &mut Context, batches: Batches) {
    for (forwarder, tokens) in batches {
        for batch in tokens.chunks(MAX_BATCH_TOKENS) {
            context.send(
                forwarder,
                Body::Tokens(wire::TokenBatch { tokens: batch.concat().into(), has_lost_tokens: false }),
            );
        }
    }
}

#[derive(Default)]
pub(crate) struct Dispatcher {
    entries: HashMap<MessageId, Entry>,
    /// Each entry's uptime of creation, in order.
    ages: VecDeque<(Duration, MessageId)>,
    retained_bytes: usize,
    /// The entries in [`State::Writing`].
    writing_ids: Vec<MessageId>,
    backfilled: Vec<BackfilledMessage>,
}

/// Returns the number of the message's stores that come before this one and take writes.
fn find_rank(context: &Context, stores: Group) -> usize {
    stores.ids().take_while(|&id| id != context.id).filter(|&id| context.peers.is_storing(id)).count()
}

/// Draws among the relays whose index has the parity of `rank`. One below the median weight is drawn that much less.
fn draw_forwarder(context: &mut Context, roster: &Roster, stores: Group, rank: usize) -> RelayId {
    let (relays, scale, parity) = (roster.relays(), roster.get_weight_scale(Role::Forwarder), rank % 2);
    let try_draw = |_| {
        let relay = &relays[2 * context.rng.random_range(0..(relays.len() - parity).div_ceil(2)) + parity];
        let is_suitable = !stores.contains(relay.id) && context.peers.is_reachable(relay.id);
        (is_suitable && context.rng.random_range(0..scale.median()) < scale.get_weight(relay)).then_some(relay.id)
    };
    (0..MAX_DRAWS).find_map(try_draw).unwrap_or(context.id)
}

impl Dispatcher {
    /// Notes that `envelope` is queued for the disk, or is there already.
    pub fn record_write(&mut self, uptime: Duration, envelope: &Envelope, is_first_copy: bool) {
        let (epoch, prefix, id) = (envelope.epoch(), envelope.tag().prefix(), envelope.id());
        let tokens = envelope.tokens().as_slice();
        if !tokens.is_empty() && !self.entries.contains_key(&id) {
            let state = State::Writing { is_requested: false };
            let entry = Entry { epoch, prefix, tokens: tokens.into(), forwarder_ids: Vec::new(), state };
            self.retained_bytes += entry.count_bytes();
            self.entries.insert(id, entry);
            self.ages.push_back((uptime, id));
            self.writing_ids.push(id);
            self.remove_expired(uptime);
        } else if is_first_copy && envelope.lacks_tokens() && self.backfilled.len() < MAX_BACKFILLED_MESSAGES {
            self.backfilled.push(BackfilledMessage { epoch, prefix, id, request_time: uptime });
        }
    }

    fn remove_expired(&mut self, uptime: Duration) {
        while let Some((_, id)) =
            self.ages.pop_front_if(|(time, _)| *time + RETENTION <= uptime || self.retained_bytes > MAX_RETAINED_BYTES)
        {
            self.retained_bytes -= self.entries.remove(&id).map_or(0, |entry| entry.count_bytes());
        }
    }

    /// Asks the other stores to dispatch for the backfilled messages. The store's timer expires every second.
    pub fn handle_timeout(&mut self, context: &mut Context, chain: &Chain) {
        self.remove_expired(context.uptime);
        self.backfilled
            .retain(|message| context.now < message.epoch.freeze_time() && !self.entries.contains_key(&message.id));
        let mut requests = BTreeMap::<RelayId, Vec<MessageId>>::new();
        for message in self.backfilled.iter_mut().filter(|message| message.request_time <= context.uptime) {
            message.request_time = context.uptime + REQUEST_INTERVAL;
            let Ok(roster) = chain.get_roster(message.epoch) else { continue };
            let stores = roster.get_stores(message.prefix);
            if find_rank(context, stores) < DISPATCHER_COUNT {
                stores
                    .ids()
                    .filter(|&id| id != context.id)
                    .for_each(|id| requests.entry(id).or_default().push(message.id));
            }
        }
        for (store, ids) in requests {
            for ids in ids.chunks(MAX_REQUEST_IDS) {
                let message_ids = MessageId::encode_list(ids.iter().copied());
                context.send(store, Body::TokenRequest(wire::TokenRequest { message_ids }));
            }
        }
    }

    /// Dispatches for the messages that the last batch has made durable.
    pub fn finish_writes(&mut self, context: &mut Context, chain: &Chain, writer: &Writer) {
        let mut batches = Batches::new();
        self.writing_ids.retain(|&id| {
            let Some(entry) = self.entries.get_mut(&id) else { return false };
            // After a failed write, a repeated one can succeed.
            if !writer.is_durable(entry.epoch, id) {
                return true;
            }
            let is_requested =
                std::mem::replace(&mut entry.state, State::Stored) == State::Writing { is_requested: true };
            dispatch_entry(context, chain, &mut batches, entry, |_, rank| is_requested || rank < DISPATCHER_COUNT);
            false
        });
        send_batches(context, batches);
    }

    /// Takes the place of a store that has failed, and may not have dispatched. Replaces a forwarder that has failed.
    pub fn handle_unreachable(&mut self, context: &mut Context, chain: &Chain, peer: RelayId) {
        let (mut batches, uptime) = (Batches::new(), context.uptime);
        for (_, id) in self.ages.iter().rev().take_while(|(time, _)| uptime < *time + FAILURE_WINDOW) {
            let entry = self.entries.get_mut(id).expect("each age has its entry");
            dispatch_entry(context, chain, &mut batches, entry, |stores, rank| {
                stores.contains(peer) && rank < DISPATCHER_COUNT
            });
            replace_forwarder(context, chain, &mut batches, entry, peer);
        }
        send_batches(context, batches);
    }

    /// Dispatches, once at most, the tokens that another of their message's stores lacks.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        peer: RelayId,
        request: &wire::TokenRequest,
    ) {
        let mut batches = Batches::new();
        for id in request.message_ids.as_chunks().0.iter().take(MAX_REQUEST_IDS).map(|&id| MessageId::from(id)) {
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            if !chain.get_roster(entry.epoch).is_ok_and(|roster| roster.get_stores(entry.prefix).contains(peer)) {
                continue;
            }
            match &mut entry.state {
                State::Writing { is_requested } => *is_requested = true,
                _ => dispatch_entry(context, chain, &mut batches, entry, |_, _| true),
            }
        }
        send_batches(context, batches);
    }
}

/// Dispatches a stored entry if `is_due` holds for the message's stores and this store's rank.
fn dispatch_entry(
    context: &mut Context,
    chain: &Chain,
    batches: &mut Batches,
    entry: &mut Entry,
    is_due: impl FnOnce(Group, usize) -> bool,
) {
    let roster = match chain.get_roster(entry.epoch) {
        Ok(roster) if entry.state == State::Stored && !chain.get_directory().gateways().is_empty() => roster,
        _ => return,
    };
    let stores = roster.get_stores(entry.prefix);
    let rank = find_rank(context, stores);
    if is_due(stores, rank) {
        entry.state = State::Dispatched { rank };
        entry.forwarder_ids = entry.tokens.iter().map(|_| draw_forwarder(context, roster, stores, rank)).collect();
        for (&token, &forwarder_id) in entry.tokens.iter().zip(&entry.forwarder_ids) {
            batches.entry(forwarder_id).or_default().push(token);
        }
    }
}

/// Passes the tokens of `entry` that went to `failed_id` to other forwarders of the same half. The gateway drops duplicates.
fn replace_forwarder(
    context: &mut Context,
    chain: &Chain,
    batches: &mut Batches,
    entry: &mut Entry,
    failed_id: RelayId,
) {
    let State::Dispatched { rank } = entry.state else { return };
    for (&token, forwarder_id) in entry.tokens.iter().zip(&mut entry.forwarder_ids).filter(|(_, id)| **id == failed_id)
    {
        let Ok(roster) = chain.get_roster(entry.epoch) else { return };
        *forwarder_id = draw_forwarder(context, roster, roster.get_stores(entry.prefix), rank);
        batches.entry(*forwarder_id).or_default().push(token);
    }
}
