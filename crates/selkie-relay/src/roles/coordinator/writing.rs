//! Hands a certified message to an entry store, and to the next one if that fails.

use std::time::Duration;

use selkie_protocol::Rejection;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::reply;
use selkie_protocol::{DELAY_NOTICE_VALIDITY, MAX_STORE_BATCH_DELAY, MessageId, RelayId, WRITE_QUORUM, wire};

use crate::common::context::Context;
use crate::network::flow::Subject;
use crate::network::peers::Duty;
use crate::roles::shared::stores::reject_timeout;

/// One entry store that refuses may be lying.
const MAX_REFUSALS: usize = 2;
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Writing {
    message_id: MessageId,
    message: wire::CertifiedEnvelope,
    /// In the order in which they become the entry store.
    stores: Vec<RelayId>,
    entry_count: usize,
    refusing_stores: Vec<RelayId>,
    /// When to try the next store.
    hedge_time: Option<Duration>,
    /// The attester's copy while it waits for the entry store's, and when to check on that again.
    attester_write: Option<(RelayId, wire::Write, Duration)>,
}

impl Writing {
    pub fn start(
        context: &mut Context,
        message_id: MessageId,
        message: wire::CertifiedEnvelope,
        stores: Vec<RelayId>,
        hedge_slack: Duration,
    ) -> Self {
        let attester = stores.get(1).copied();
        let mut writing = Self {
            message_id,
            message,
            stores,
            entry_count: 0,
            refusing_stores: Vec::new(),
            hedge_time: None,
            attester_write: None,
        };
        writing.send_write(context, attester, hedge_slack);
        writing
    }

    fn send_write(&mut self, context: &mut Context, attester: Option<RelayId>, hedge_slack: Duration) {
        let Some(&entry_store) = self.stores.get(self.entry_count) else { return };
        if context.peers.are_links_slow() || self.entry_count > 0 {
            self.stores[..=self.entry_count].iter().for_each(|&store| context.probe_link(store));
        }
        self.entry_count += 1;
        let message = Some(self.message.clone());
        let write = wire::Write { message, entry_store: entry_store.0, attester: attester.map(|id| id.0) };
        context.send_payload(entry_store, Subject::Write(self.message_id), Body::Write(write.clone()));
        // The second entry store is the attester, so a hedge replaces its copy.
        self.attester_write = attester.map(|attester| (attester, write, context.uptime));
        self.send_attester_write(context);
        // A store is at most its own distance farther from the others than this relay is.
        let max_round_trip = self.stores.iter().map(|&store| context.peers.get_round_trip(store)).max();
        let detour =
            context.peers.get_round_trip(entry_store) + context.peers.get_round_trip(attester.unwrap_or(entry_store));
        let path_time = detour + max_round_trip.unwrap_or_default();
        self.hedge_time = Some(context.uptime + path_time + MAX_STORE_BATCH_DELAY + hedge_slack);
    }

    /// On slow links the attester could have a large message long before the entry store. The other stores and the fanouts
    /// would then fetch it from the attester, and get it from the entry store again.
    fn send_attester_write(&mut self, context: &mut Context) {
        match &mut self.attester_write {
            Some((.., poll_time))
                if context.peers.are_links_slow()
                    && context.flow.is_queued(self.stores[0], Subject::Write(self.message_id)) =>
            {
                *poll_time = context.uptime + QUEUE_POLL_INTERVAL
            }
            _ => self.release_attester_write(context),
        }
    }

    /// Sends the attester's copy at once, so that an entry store cannot keep it back by answering early.
    pub fn release_attester_write(&mut self, context: &mut Context) {
        if let Some((attester, write, _)) = self.attester_write.take() {
            context.send_payload(attester, Subject::Write(self.message_id), Body::Write(write));
        }
    }

    /// The uptime at which [`Self::advance`] has something to do.
    pub fn get_timeout(&self) -> Option<Duration> {
        self.attester_write.iter().map(|&(.., time)| time).chain(self.hedge_time).min()
    }

    pub fn is_awaiting(&self, store: RelayId) -> bool {
        self.stores[..self.entry_count].contains(&store) && !self.refusing_stores.contains(&store)
    }

    /// Whether no other entry store can do better than `partial`.
    pub fn is_final_result(&self, context: &Context, partial: &wire::PartlyStored) -> bool {
        let store_count = self.stores.iter().filter(|&&store| context.peers.is_reachable(store)).count();
        store_count < WRITE_QUORUM && partial.is_sufficient(store_count)
    }

    /// Notes the entry stores that were tried before `accepting_store`.
    pub fn record_late_stores(&self, context: &mut Context, accepting_store: RelayId) {
        for &store in self.stores.iter().take_while(|&&store| store != accepting_store) {
            context.record_lateness(store, Duty::EntryStore);
        }
    }

    /// Gives the entry store the time that a notice asks for.
    pub fn postpone_hedge(&mut self, uptime: Duration) {
        self.hedge_time = self.hedge_time.max(Some(uptime + DELAY_NOTICE_VALIDITY));
    }

    pub fn record_refusal(&mut self, store: RelayId) {
        self.refusing_stores.push(store);
    }

    /// Tries the next store if the last has refused, is unreachable or is late. Then every store checks for itself.
    /// A store behind a backlog would be no faster.
    pub fn advance(&mut self, context: &mut Context, hedge_slack: Duration) -> Option<Outcome> {
        if self.refusing_stores.len() >= MAX_REFUSALS.min(self.stores.len()) {
            return Some(Err(reject_timeout()));
        }
        self.send_attester_write(context);
        let mut is_late = self.hedge_time.take_if(|time| *time <= context.uptime).is_some();
        while self.stores.get(self.entry_count).is_some_and(|&store| !context.peers.is_backlogged(store)) {
            let last_store = self.stores[self.entry_count - 1];
            if !std::mem::take(&mut is_late) && self.is_awaiting(last_store) && context.peers.is_reachable(last_store) {
                break;
            }
            self.send_write(context, None, hedge_slack);
        }
        None
    }
}

/// How an attempt ends: with receipts, which are a quorum only in an `Accepted`, or without any.
pub type Outcome = Result<reply::Body, Rejection>;
