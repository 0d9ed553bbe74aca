//! One epoch's witness requests. A witness tells a phone which messages the stores hold, as one digest, so that the
//! phone notices a fanout that has withheld one.
//!
//! The work is per prefix, however many phones ask for it, and shares the fanout's listings.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use selkie_protocol::wire::{self, reply};
use selkie_protocol::{
    COMPLETE_STORE_QUORUM, Hash, InboxSignature, MessageId, Rejection, RejectionCode, RelayId, TagPrefix,
    compute_epoch_digest, hash_message_ids, is_prefix_complete,
};

use super::SignedInbox;
use crate::common::context::Context;
use crate::common::entry::Entry;
use crate::common::stream::{Responder, StreamKey};

/// The prefixes of all requests of one epoch. A proxy can take at most as many as it leaves free.
const MAX_EPOCH_PREFIXES: usize = 1 << 18;
/// A request counts as at least this many prefixes, which bounds the number of requests.
const MIN_COUNTED_PREFIXES: usize = 8;
/// A store that lists more ids under one prefix does not count for it. A phone remembers no more either.
const MAX_PREFIX_IDS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Witness {
    requests: BTreeMap<StreamKey, Request>,
    /// For each requested prefix, the hash of the ids that each complete store has listed.
    reports: HashMap<TagPrefix, Reports>,
    /// For each store, the prefix in which its last page ended, and that prefix's ids so far.
    truncated_prefixes: BTreeMap<RelayId, (TagPrefix, BTreeSet<MessageId>)>,
    /// What each proxy has taken of [`MAX_EPOCH_PREFIXES`].
    proxy_prefix_counts: BTreeMap<RelayId, usize>,
    has_new_reports: bool,
}

struct Request {
    responder: Responder,
    prefixes: Vec<TagPrefix>,
    /// The agreed hashes of the first prefixes.
    hashes: Vec<Hash>,
}

#[derive(Default)]
struct Reports {
    request_count: usize,
    stores: Vec<RelayId>,
    hashes: Vec<Hash>,
    inbox_signature: Option<Box<InboxSignature>>,
}

impl Reports {
    /// Returns the hash that enough stores have reported for one of them to be honest.
    fn find_agreed_hash(&self) -> Option<Hash> {
        let count_equal = |hash: &Hash| self.hashes.iter().filter(|&other| other == hash).count();
        self.hashes.iter().copied().find(|hash| count_equal(hash) >= COMPLETE_STORE_QUORUM)
    }
}

impl Witness {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Adds a request, or refuses it if `prefixes` would exceed the share of its proxy.
    pub fn insert(
        &mut self,
        context: &mut Context,
        responder: Responder,
        mut prefixes: Vec<TagPrefix>,
        inbox: Option<SignedInbox>,
    ) {
        self.remove(responder.key);
        prefixes.extend(inbox.as_ref().map(|inbox| inbox.tag.prefix()));
        let free_count = MAX_EPOCH_PREFIXES - self.proxy_prefix_counts.values().sum::<usize>();
        let proxy_count = self.proxy_prefix_counts.entry(responder.key.proxy).or_default();
        let new_proxy_count = *proxy_count + prefixes.len().max(MIN_COUNTED_PREFIXES);
        if new_proxy_count > free_count {
            let detail = format!("the epoch has room for {free_count} of {MAX_EPOCH_PREFIXES} witness_prefixes");
            return responder.refuse(context, Rejection::new(RejectionCode::Overloaded, detail));
        }
        *proxy_count = new_proxy_count;
        for &prefix in &prefixes {
            self.reports.entry(prefix).or_default().request_count += 1;
        }
        if let Some(SignedInbox { tag, signature }) = inbox {
            self.reports.entry(tag.prefix()).or_default().inbox_signature = Some(signature);
        }
        self.requests.insert(responder.key, Request { responder, prefixes, hashes: Vec::new() });
    }

    pub fn get_inbox_signature(&self, prefix: TagPrefix) -> Option<&InboxSignature> {
        self.reports.get(&prefix)?.inbox_signature.as_deref()
    }

    pub fn remove(&mut self, key: StreamKey) -> Option<Responder> {
        let Request { responder, prefixes, .. } = self.requests.remove(&key)?;
        *self.proxy_prefix_counts.entry(key.proxy).or_default() -= prefixes.len().max(MIN_COUNTED_PREFIXES);
        for prefix in prefixes {
            let reports = self.reports.entry(prefix).or_default();
            reports.request_count -= 1;
            if reports.request_count == 0 {
                self.reports.remove(&prefix);
            }
        }
        Some(responder)
    }

    pub fn remove_proxy(&mut self, proxy: RelayId) {
        for key in Vec::from_iter(self.requests.keys().copied().filter(|key| key.proxy == proxy)) {
            self.remove(key);
        }
    }

    pub fn refuse_all(self, context: &mut Context, rejection: &Rejection) {
        self.requests.into_values().for_each(|request| request.responder.refuse(context, rejection.clone()));
    }

    /// Returns each prefix on which no two stores agree yet, with the stores that have reported, in no fixed order.
    pub fn list_undecided(&self) -> impl Iterator<Item = (TagPrefix, &[RelayId])> {
        let undecided = self.reports.iter().filter(|(_, reports)| reports.find_agreed_hash().is_none());
        undecided.map(|(&prefix, reports)| (prefix, &reports.stores[..]))
    }

    /// Takes a page of the listing of `prefixes` at `store`. The page finishes the first `listed_count` of them, and
    /// `complete` has their completeness bits.
    pub fn record_page(
        &mut self,
        store: RelayId,
        prefixes: &[TagPrefix],
        listed_count: usize,
        complete: &[u8],
        entries: &[Entry],
    ) {
        let mut ids_by_prefix = BTreeMap::from_iter(self.truncated_prefixes.remove(&store));
        for entry in entries.iter().filter(|entry| self.reports.contains_key(&entry.prefix)) {
            let ids = ids_by_prefix.entry(entry.prefix).or_default();
            if ids.len() <= MAX_PREFIX_IDS {
                ids.insert(entry.id);
            }
        }
        for (index, prefix) in prefixes[..listed_count].iter().enumerate() {
            let ids = ids_by_prefix.remove(prefix).unwrap_or_default();
            if let Some(reports) = self.reports.get_mut(prefix)
                && is_prefix_complete(complete, index)
                && ids.len() <= MAX_PREFIX_IDS
                && !reports.stores.contains(&store)
            {
                reports.stores.push(store);
                reports.hashes.push(hash_message_ids(ids));
                self.has_new_reports = true;
            }
        }
        if let Some(truncated) = prefixes.get(listed_count).and_then(|prefix| ids_by_prefix.remove_entry(prefix)) {
            self.truncated_prefixes.insert(store, truncated);
        }
    }

    /// Answers the requests whose prefixes are all decided.
    pub fn send_digests(&mut self, context: &mut Context) {
        if !std::mem::take(&mut self.has_new_reports) {
            return;
        }
        let digests = self.requests.iter_mut().filter_map(|(&key, Request { prefixes, hashes, .. })| {
            hashes.extend(prefixes[hashes.len()..].iter().map_while(|prefix| self.reports[prefix].find_agreed_hash()));
            (hashes.len() == prefixes.len()).then(|| (key, compute_epoch_digest(hashes.iter().copied())))
        });
        for (key, digest) in Vec::from_iter(digests) {
            if let Some(responder) = self.remove(key) {
                responder.finish(context, reply::Body::EpochComplete(wire::EpochComplete { digest }));
            }
        }
    }
}
