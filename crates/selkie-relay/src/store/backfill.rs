//! Copies an open epoch's messages to the stores that were away when they were written.
//!
//! Reconciliation starts only at the seal. Until then a message that few stores took would stay one lost disk away from
//! having too few copies, although the others have returned. This only shortens that time: what it drops,
//! reconciliation still copies.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::{Epoch, Group, RelayId, wire};
use selkie_storage::{SegmentId, Storage, StorageError};

use super::entry::Entry;
use super::{Completion, log};
use crate::Lane;
use crate::chain::Chain;
use crate::context::Context;

/// Three copies remain of this many after one liar and two lost disks.
const SAFE_COPY_COUNT: usize = 6;
/// The first holders in the group's order copy a message. One of them may lie or be down.
const SENDER_COUNT: usize = 2;
/// A store that has returned first catches up with the chain and its groups.
const RETURN_DELAY: Duration = Duration::from_secs(5);
const MAX_MESSAGES_PER_TICK: usize = 16;
/// For each store: 2.5 MiB.
const MAX_OWED_MESSAGES: usize = 1 << 16;
const DEBT_KIND: &str = "backfill";
const DEBT_VERSION: u8 = 1;

fn get_debt_segment(epoch: Epoch) -> SegmentId {
    SegmentId { kind: DEBT_KIND, number: epoch.0 }
}

fn encode_debt(store: RelayId, entry: &Entry) -> Vec<u8> {
    [&[DEBT_VERSION][..], &store.0.to_be_bytes(), &entry.encode()].concat()
}

fn decode_debt(record: &[u8]) -> Option<(RelayId, Entry)> {
    let (store, entry) = record.strip_prefix(&[DEBT_VERSION])?.split_first_chunk()?;
    Some((RelayId(u32::from_be_bytes(*store)), Entry::decode(entry.try_into().ok()?)))
}

/// What one store lacks.
struct Debt {
    /// Oldest first.
    entries: VecDeque<(Epoch, Entry)>,
    /// The uptime from which the store gets them.
    send_time: Duration,
}

#[derive(Default)]
pub(super) struct Backfill {
    debts: BTreeMap<RelayId, Debt>,
    unlogged_records: BTreeMap<Epoch, Vec<Vec<u8>>>,
    logged_epochs: BTreeSet<Epoch>,
    is_reading: bool,
}

impl Backfill {
    /// Restores the debts of an earlier process, including those that it had paid.
    pub fn load(context: &Context, storage: &Storage) -> Result<Self, StorageError> {
        let mut backfill = Self::default();
        for epoch in storage.list(DEBT_KIND)?.into_iter().map(Epoch) {
            backfill.logged_epochs.insert(epoch);
            storage.scan_with(get_debt_segment(epoch), |_, record| {
                if let Some((store, entry)) = decode_debt(&record) {
                    backfill.add_debt(context, store, epoch, entry);
                }
            })?;
        }
        Ok(backfill)
    }

    /// Notes a message that is on this store's disk, and that `holders` were asked to write.
    pub fn add_message(
        &mut self,
        context: &Context,
        epoch: Epoch,
        entry: Entry,
        group: Group,
        holders: impl ExactSizeIterator<Item = RelayId> + Clone,
    ) {
        if holders.len() >= SAFE_COPY_COUNT || !holders.clone().take(SENDER_COUNT).any(|id| id == context.id) {
            return;
        }
        for store in group.ids().filter(|&id| holders.clone().all(|holder| holder != id)) {
            self.add_debt(context, store, epoch, entry);
            self.unlogged_records.entry(epoch).or_default().push(encode_debt(store, &entry));
        }
    }

    fn add_debt(&mut self, context: &Context, store: RelayId, epoch: Epoch, entry: Entry) {
        let create_debt = || Debt { entries: VecDeque::new(), send_time: context.uptime + RETURN_DELAY };
        let entries = &mut self.debts.entry(store).or_insert_with(create_debt).entries;
        if entries.len() < MAX_OWED_MESSAGES {
            entries.push_back((epoch, entry));
        }
    }

    /// Writes the new debts and deletes those of sealed epochs, on the lane of the messages, which bounds the tasks.
    pub fn update_log(&mut self, context: &mut Context) {
        for (epoch, records) in std::mem::take(&mut self.unlogged_records) {
            self.logged_epochs.insert(epoch);
            context.spawn(Lane::Messages, move |services| {
                let storage = log::limit_to_message_budget(&services.storage);
                Completion::DebtsLogged(storage.append(get_debt_segment(epoch), &records).map(drop))
            });
        }
        let (now, is_clock_checked) = (context.now, context.is_clock_checked);
        for epoch in self.logged_epochs.extract_if(.., |epoch| is_clock_checked && now >= epoch.seal_time()) {
            context.spawn(Lane::Messages, move |services| {
                Completion::DebtsLogged(services.storage.remove(get_debt_segment(epoch)))
            });
        }
    }

    /// Reads the next messages for the store that has waited longest.
    pub fn handle_tick(&mut self, context: &mut Context) {
        self.debts.retain(|&store, debt| {
            while debt.entries.pop_front_if(|(epoch, _)| context.now >= epoch.seal_time()).is_some() {}
            if !context.peers.get_heartbeat(store).is_some_and(|heartbeat| heartbeat.is_storing) {
                debt.send_time = context.uptime + RETURN_DELAY;
            }
            !debt.entries.is_empty()
        });
        let next = self.debts.iter_mut().min_by_key(|(_, debt)| debt.send_time);
        let Some((&store, debt)) = next.filter(|(_, debt)| !self.is_reading && debt.send_time <= context.uptime) else {
            return;
        };
        (debt.send_time, self.is_reading) = (context.uptime, true);
        let entries: Vec<_> = debt.entries.drain(..debt.entries.len().min(MAX_MESSAGES_PER_TICK)).collect();
        context.spawn(Lane::Reads, move |services| {
            let read = |(epoch, entry)| Some((epoch, entry, log::read_message(&services.storage, epoch, &entry).ok()?));
            Completion::BackfillRead { store, messages: entries.into_iter().filter_map(read).collect() }
        });
    }

    /// Sends ordinary writes. They name the whole group, so that `store` pushes no more than its usual share.
    pub fn send_messages(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        store: RelayId,
        messages: Vec<(Epoch, Entry, Bytes)>,
    ) {
        self.is_reading = false;
        for (epoch, entry, encoded) in messages {
            let Ok(roster) = chain.get_roster(epoch) else { continue };
            let stores = roster.get_stores(entry.prefix).ids().map(|id| id.0).collect();
            let message = wire::CertifiedEnvelope::decode(encoded).ok();
            context.send(store, Body::Write(wire::Write { message, stores }));
        }
    }
}
