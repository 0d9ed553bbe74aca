//! The fanout: takes a phone's tags for one epoch, and sends it each of their messages once.
//!
//! It registers each tag's prefix with the tag's stores, which replay the epoch's stored messages. The entry store
//! pushes a new message before its fsync. Any other store that has checked the certificate announces the message within
//! 500 ms of its fsync, and the fanout fetches it after 200 ms without the push. An unchecked push counts as delivered
//! only once a second store has announced the same bytes. While links are slow, a fetch waits for what flow control
//! reports as in transit, and a large message comes from the relay's own store if that gets it too.
//!
//! After the freeze, the fanout lists each tag at its nearest stores and fetches what it lacks, until two complete stores
//! list nothing new.

mod epochs;
mod registrar;
mod replay_queue;
mod shares;
mod source;
mod subscriptions;
mod witness;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use rand::RngExt;
use selkie_protocol::wire::{self, fanout_message, reply, store_response};
use selkie_protocol::{
    Epoch, InboxSignature, MAX_KNOWN_IDS, MAX_SUBSCRIBE_TAGS, MessageId, Rejection, RejectionCode, RelayId, Tag,
    TagPrefix, UncheckedMessage,
};

use self::epochs::Epochs;
use self::registrar::Registrar;
use self::source::{Fetches, Offer, Source};
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::entry::{Entry, MAX_PAGE_ENTRIES, check_count};
use crate::common::fair_queue::FairQueue;
use crate::common::stream::{SealedRequest, StreamKey};
use crate::common::timers::Timer;
use crate::network::flow::Subject;
use crate::roles::Role;
use crate::roles::shared::stores::CLOCK_SLACK;

const MAX_QUEUED_REQUESTS: usize = 512;
/// Each request costs an HPKE decryption, so a burst of them is spread over several flushes.
const MAX_REQUESTS_PER_FLUSH: usize = 16;
/// The listings of one round start at random times within this period.
const LISTING_SPREAD: Duration = Duration::from_secs(3);

/// An inbox that its owner has let this relay serve. The stores demand the same signature.
struct SignedInbox {
    tag: Tag,
    signature: Box<InboxSignature>,
}

pub(crate) struct Fanout {
    requests: FairQueue<RelayId, SealedRequest>,
    epochs: Epochs,
    registrar: Registrar,
    /// Only the stores that have something to fetch or list.
    sources: BTreeMap<RelayId, Source>,
    fetches: Fetches,
}

impl Fanout {
    pub fn new() -> Self {
        Self {
            requests: FairQueue::new(MAX_QUEUED_REQUESTS),
            epochs: Epochs::default(),
            registrar: Registrar::default(),
            sources: BTreeMap::new(),
            fetches: Fetches::new(),
        }
    }

    pub fn handle_request(&mut self, context: &mut Context, request: SealedRequest) {
        if let Some(shed) = self.requests.push(request.key.proxy, request) {
            let detail = format!("{MAX_QUEUED_REQUESTS} subscriptions are queued");
            shed.refuse(context, Rejection::new(RejectionCode::Overloaded, detail));
        }
    }

    fn subscribe(&mut self, context: &mut Context, chain: &Chain, request: SealedRequest) {
        let Some((request, mut responder)) = request.open::<wire::Subscribe>(context) else { return };
        let (epoch, now) = (Epoch(request.epoch), context.now);
        if !request.witness_prefixes.is_empty() {
            let validated = decode_witness_request(&request).and_then(|prefixes| {
                chain.get_roster(epoch)?;
                Ok((self.epochs.open_epoch(context, epoch)?, prefixes, verify_inbox(context, &request)?))
            });
            return match validated {
                Ok((state, prefixes, inbox)) => state.witness.insert(context, responder, prefixes, inbox),
                Err(rejection) => responder.refuse(context, rejection),
            };
        }
        let validated = decode_subscribe(&request).and_then(|(tags, known_ids)| {
            let subscriptions = &mut self.epochs.open_epoch(context, epoch)?.subscriptions;
            let roster = chain.get_roster(epoch)?;
            let inbox = verify_inbox(context, &request)?;
            let reservation = subscriptions.reserve_capacity(context, roster, responder.key.proxy, tags, inbox)?;
            Ok((subscriptions, roster, reservation, known_ids))
        });
        let (subscriptions, roster, reservation, known_ids) = match validated {
            Ok(validated) => validated,
            Err(rejection) => return responder.refuse(context, rejection),
        };
        responder.send(context, reply::Body::Subscribed(wire::Subscribed::default()));
        subscriptions.insert(responder, reservation, known_ids, |prefix, is_new| {
            // Registering again makes the stores replay what the earlier subscribers have received.
            if is_new || now >= epoch.open_time() - CLOCK_SLACK {
                for store in roster.get_stores(prefix).ids() {
                    self.registrar.queue_prefix(context, epoch, store, prefix);
                }
            }
        });
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        store: RelayId,
        message: wire::FanoutMessage,
    ) {
        match message.body {
            Some(fanout_message::Body::Push(push)) => {
                self.deliver_messages(context, chain, store, push.messages, true);
                return;
            }
            Some(fanout_message::Body::Announce(announce)) => self.handle_announce(context, chain, store, announce),
            Some(fanout_message::Body::Response(response)) => self.handle_response(context, chain, store, response),
            None => return,
        }
        if let Some(source) = self.sources.get_mut(&store) {
            source.advance(context, &mut self.epochs, &mut self.fetches);
        }
    }

    fn handle_announce(&mut self, context: &Context, chain: &Chain, store: RelayId, announce: wire::Announce) {
        let (epoch, digests) = (Epoch(announce.epoch), announce.digests.as_chunks().0);
        let Ok(roster) = chain.get_roster(epoch) else { return };
        for (index, entry) in Entry::decode_list(&announce.entries, MAX_PAGE_ENTRIES).into_iter().flatten().enumerate()
        {
            let digest = digests.get(index).filter(|_| roster.get_stores(entry.prefix).contains(store));
            let offer = Offer::new(context.uptime, epoch, entry, digest.copied());
            if offer.is_needed(&mut self.epochs, store) {
                self.sources.entry(store).or_insert_with(|| Source::new(store)).add_announced(&mut self.epochs, offer);
            }
        }
    }

    fn handle_response(&mut self, context: &mut Context, chain: &Chain, store: RelayId, response: wire::StoreResponse) {
        // The response can complete another store's listing, or a witness request.
        context.trigger_timer(Timer::Fanout);
        let mut page = None;
        match response.body {
            Some(store_response::Body::Messages(push)) => {
                let delivered_count = self.deliver_messages(context, chain, store, push.messages, false);
                self.fetches.charge_messages(context.uptime, delivered_count);
            }
            Some(store_response::Body::PrefixPage(prefix_page)) => page = Some(prefix_page),
            _ => {}
        }
        if let Some(source) = self.sources.get_mut(&store) {
            source.finish_request(&mut self.epochs, &mut self.fetches, response.request_id, page);
        }
    }

    /// An honest store sends no invalid message, so the first one ends the frame. Returns how many were needed.
    fn deliver_messages(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        store: RelayId,
        messages: Vec<Bytes>,
        is_push: bool,
    ) -> usize {
        let results = messages.into_iter().map_while(|message| {
            let result = self.deliver_message(context, chain, store, message, is_push);
            result.inspect_err(|rejection| tracing::debug!(%rejection, "message from a store dropped")).ok()
        });
        results.filter(|&was_needed| was_needed).count()
    }

    /// Phones check every certificate, so most pushes pass unchecked. A forgery still cannot displace the real message,
    /// which stays needed until a check or a second store confirms the delivered bytes.
    fn deliver_message(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        store: RelayId,
        message: Bytes,
        is_push: bool,
    ) -> Result<bool, Rejection> {
        let message = wire::CertifiedEnvelope::decode(message)?;
        let Some(subscriptions) = self.epochs.get_subscriptions(message.epoch()) else { return Ok(false) };
        let roster = chain.get_roster(message.epoch())?;
        let message = UncheckedMessage::from_wire(message, roster).inspect_err(|_| context.record_lie(store))?;
        let prefix = message.envelope().tag().prefix();
        if !subscriptions.is_needed(prefix, message.envelope().id()) {
            return Ok(false);
        }
        let is_trusted = is_push && roster.get_stores(prefix).contains(store) && !context.needs_spot_check(store);
        if !is_trusted || !subscriptions.deliver_unchecked(context, store, &message) {
            let message = message.check(roster, &context.checker).inspect_err(|_| context.record_lie(store))?;
            subscriptions.deliver_message(context, &message);
        }
        Ok(true)
    }

    /// Ends the subscriptions with the most queued bytes, which would otherwise close a link that all phones share.
    fn shed_queued_subscriptions(&mut self, context: &mut Context) {
        for (proxy, stream_id) in context.flow.list_overflowing_streams() {
            let key = StreamKey { proxy, stream_id };
            if context.flow.is_overflowing(proxy)
                && let Some(responder) = self.epochs.list_subscriptions().find_map(|(_, epoch)| epoch.remove(key))
            {
                context.flow.cancel_frames(proxy, Subject::Stream(stream_id));
                // The phone cannot open a sealed reply that follows a gap.
                let detail = "the link from the fanout has too many queued deliveries";
                responder.refuse_openly(context, Rejection::new(RejectionCode::Overloaded, detail));
            }
        }
    }

    fn get_source(&mut self, store: RelayId) -> &mut Source {
        self.sources.entry(store).or_insert_with(|| Source::new(store))
    }
}

fn decode_subscribe(request: &wire::Subscribe) -> Result<(Vec<Tag>, Vec<MessageId>), Rejection> {
    check_count("tags", request.tags.len() / Tag::BYTES, MAX_SUBSCRIBE_TAGS)?;
    check_count("known_ids", request.known_ids.len() / MessageId::BYTES, MAX_KNOWN_IDS)?;
    if request.tags.is_empty() {
        return Err(Rejection::malformed("tags is empty"));
    }
    let tags = Tag::decode_list(&request.tags)?;
    if tags.iter().any(|tag| tag.prefix().is_inbox()) {
        return Err(Rejection::malformed("tags has an inbox's tag, which needs an inbox_signature"));
    }
    Ok((tags, MessageId::decode_list(&request.known_ids)?))
}

fn verify_inbox(context: &Context, request: &wire::Subscribe) -> Result<Option<SignedInbox>, Rejection> {
    let Some(signature) = InboxSignature::decode_optional(&request.inbox_signature)? else { return Ok(None) };
    Ok(Some(SignedInbox { tag: signature.verify(Epoch(request.epoch), context.id)?, signature: signature.into() }))
}

fn decode_witness_request(request: &wire::Subscribe) -> Result<Vec<TagPrefix>, Rejection> {
    check_count("witness_prefixes", request.witness_prefixes.len() / TagPrefix::BYTES, MAX_SUBSCRIBE_TAGS)?;
    if !request.tags.is_empty() || !request.known_ids.is_empty() {
        return Err(Rejection::malformed("witness_prefixes excludes tags and known_ids"));
    }
    TagPrefix::decode_list(&request.witness_prefixes)
}

impl Role for Fanout {
    fn handle_timeout(&mut self, context: &mut Context, chain: &Chain) {
        self.epochs.list_witnesses().for_each(|witness| witness.send_digests(context));
        self.epochs.remove_finished(context);
        self.registrar.poll_stores(context, chain, &mut self.epochs);
        for ((epoch, store), prefixes) in self.epochs.start_rounds(context, chain) {
            let start_time = context.uptime + LISTING_SPREAD.mul_f64(context.rng.random());
            self.get_source(store).add_listing(epoch, prefixes, start_time);
        }
        self.fetches.remove_expired(context);
        self.sources.retain(|_, source| {
            source.advance(context, &mut self.epochs, &mut self.fetches);
            !source.is_idle()
        });
    }

    fn flush(&mut self, context: &mut Context, chain: &Chain) {
        for _ in 0..MAX_REQUESTS_PER_FLUSH {
            let Some(request) = self.requests.pop() else { break };
            self.subscribe(context, chain, request);
        }
        if self.requests.len() > 0 {
            context.trigger_timer(Timer::Flush);
        }
        for (_, subscriptions) in self.epochs.list_subscriptions() {
            subscriptions.shed_largest(context);
        }
        self.shed_queued_subscriptions(context);
        self.registrar.send_batches(context, &mut self.epochs);
    }

    /// The store may have restarted, or frames may be lost: registering again also replays what it holds.
    fn handle_link_up(&mut self, context: &mut Context, chain: &Chain, store: RelayId) {
        for (epoch, subscriptions) in self.epochs.list_subscriptions() {
            let Ok(roster) = chain.get_roster(epoch) else { continue };
            for prefix in subscriptions.select_prefixes(roster, |group| group.contains(store)) {
                self.registrar.queue_prefix(context, epoch, store, prefix);
            }
        }
    }

    fn handle_link_down(&mut self, _context: &mut Context, _chain: &Chain, peer: RelayId) {
        self.sources.remove(&peer);
        self.requests.remove_source(peer);
        self.epochs.list_witnesses().for_each(|witness| witness.remove_proxy(peer));
        for (_, subscriptions) in self.epochs.list_subscriptions() {
            subscriptions.remove_proxy(peer);
        }
    }

    fn handle_cancel(&mut self, _context: &mut Context, stream: StreamKey) {
        self.requests.retain_from(stream.proxy, |request| request.key != stream);
        self.epochs.list_witnesses().for_each(|witness| drop(witness.remove(stream)));
        for (_, subscriptions) in self.epochs.list_subscriptions() {
            subscriptions.remove(stream);
        }
    }
}
