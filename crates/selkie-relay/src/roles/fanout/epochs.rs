//! The epochs that a fanout serves, from their first subscription until each is complete or abandoned.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::{COMPLETE_STORE_QUORUM, Epoch, InboxSignature, Rejection, RejectionCode, RelayId, TagPrefix};

use super::subscriptions::Subscriptions;
use super::witness::Witness;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::entry::Entry;
use crate::roles::shared::stores::MAX_FUTURE_EPOCHS;

/// The first round of listings starts this long after the freeze, by when stores are usually complete.
const ROUND_INTERVAL: Duration = Duration::from_secs(5);
/// Subscriptions that are still incomplete this long after the freeze end, and their phones read the epoch themselves.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Default)]
pub(super) struct EpochState {
    pub subscriptions: Subscriptions,
    pub witness: Witness,
    /// The uptime of the last round of listings. No subscription is added after the first.
    round_time: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Epochs(BTreeMap<Epoch, EpochState>);

impl Epochs {
    pub fn contains(&self, epoch: Epoch) -> bool {
        self.0.contains_key(&epoch)
    }

    pub fn get_subscriptions(&mut self, epoch: Epoch) -> Option<&mut Subscriptions> {
        self.0.get_mut(&epoch).map(|state| &mut state.subscriptions)
    }

    pub fn list_subscriptions(&mut self) -> impl Iterator<Item = (Epoch, &mut Subscriptions)> {
        self.0.iter_mut().map(|(&epoch, state)| (epoch, &mut state.subscriptions))
    }

    pub fn get_witness(&mut self, epoch: Epoch) -> Option<&mut Witness> {
        self.0.get_mut(&epoch).map(|state| &mut state.witness)
    }

    pub fn list_witnesses(&mut self) -> impl Iterator<Item = &mut Witness> {
        self.0.values_mut().map(|state| &mut state.witness)
    }

    /// Returns `None` for a channel, and for an inbox that no open request names.
    pub fn find_inbox_signature(&self, epoch: Epoch, prefix: TagPrefix) -> Option<&InboxSignature> {
        let state = self.0.get(&epoch).filter(|_| prefix.is_inbox())?;
        state.subscriptions.get_inbox_signature(prefix).or_else(|| state.witness.get_inbox_signature(prefix))
    }

    /// Whether some subscriber lacks the message of `entry`.
    pub fn is_needed(&self, epoch: Epoch, entry: &Entry) -> bool {
        self.0.get(&epoch).is_some_and(|state| state.subscriptions.is_needed(entry.prefix, entry.id))
    }

    /// Charges an offer of `entry` to a subscriber that lacks it, and returns whether one had any allowance left.
    pub fn take_replay_allowance(&mut self, epoch: Epoch, entry: &Entry) -> bool {
        self.get_subscriptions(epoch)
            .is_some_and(|subscriptions| subscriptions.take_replay_allowance(entry.prefix, entry.id))
    }

    /// Returns the state of `epoch` if it can take another request.
    pub fn open_epoch(&mut self, context: &Context, epoch: Epoch) -> Result<&mut EpochState, Rejection> {
        let listed_epoch = self.0.iter().rev().find(|(_, state)| state.round_time.is_some());
        let first_unlisted_epoch = listed_epoch.map_or(Epoch(0), |(epoch, _)| epoch.next());
        let first_epoch = context.now.first_unfrozen_epoch().max(first_unlisted_epoch);
        epoch.check_within(&(first_epoch..=Epoch(context.now.epoch().0 + MAX_FUTURE_EPOCHS)))?;
        Ok(self.0.entry(epoch).or_default())
    }

    /// Drops the frozen epochs that have no subscription left, and abandons those that are overdue.
    pub fn remove_finished(&mut self, context: &mut Context) {
        let now = context.now;
        let is_finished = |epoch: &Epoch, state: &mut EpochState| {
            (now >= epoch.freeze_time() && state.subscriptions.is_empty() && state.witness.is_empty())
                || now >= epoch.freeze_time() + COMPLETION_TIMEOUT
        };
        for (epoch, state) in self.0.extract_if(.., is_finished) {
            let detail = format!("fewer than {COMPLETE_STORE_QUORUM} complete stores have answered for epoch {epoch}");
            let rejection = Rejection::new(RejectionCode::NoQuorum, detail);
            state.subscriptions.refuse_all(context, &rejection);
            state.witness.refuse_all(context, &rejection);
        }
    }

    /// Starts the rounds that are due, and returns the prefixes to list at each store, with the inboxes last.
    ///
    /// The first round asks the two nearest stores of each prefix. Later rounds ask every store that has not confirmed.
    pub fn start_rounds(&mut self, context: &mut Context, chain: &Chain) -> BTreeMap<(Epoch, RelayId), Vec<TagPrefix>> {
        let mut listings = BTreeMap::<_, Vec<_>>::new();
        for (&epoch, state) in &mut self.0 {
            let is_waiting = state.round_time.is_some_and(|time| !context.is_due(time + ROUND_INTERVAL));
            if is_waiting || context.now < epoch.freeze_time() + ROUND_INTERVAL {
                continue;
            }
            let is_first_round = state.round_time.replace(context.uptime).is_none();
            let max_store_count = if is_first_round { COMPLETE_STORE_QUORUM } else { usize::MAX };
            let incomplete = state.subscriptions.list_channels().filter(|(_, channel)| !channel.is_complete());
            let incomplete = incomplete.map(|(prefix, channel)| (prefix, &channel.confirming_stores[..]));
            let Some(roster) = chain.get_directory().get_roster(epoch) else { continue };
            let mut groups = Vec::from_iter(roster.list_store_groups().map(|group| (group, Vec::new())));
            for query @ (prefix, _) in incomplete.chain(state.witness.list_undecided()) {
                groups[roster.get_stores(prefix).id().0 as usize].1.push(query);
            }
            for (group, queries) in groups.into_iter().filter(|(_, queries)| !queries.is_empty()) {
                let custodians = chain.get_directory().get_group_custodians(epoch, group, context.now.epoch());
                let mut stores = Vec::from_iter(custodians.into_iter().map(|relay| relay.id));
                stores.retain(|&store| context.peers.is_reachable(store));
                stores.sort_by_cached_key(|&store| context.peers.get_round_trip(store));
                // No store has confirmed anything before the first round.
                for store in stores.into_iter().take(max_store_count) {
                    let unconfirmed =
                        queries.iter().filter(|(_, confirming_stores)| !confirming_stores.contains(&store));
                    let mut prefixes = unconfirmed.map(|&(prefix, _)| prefix).peekable();
                    if prefixes.peek().is_some() {
                        listings.entry((epoch, store)).or_default().extend(prefixes);
                    }
                }
            }
        }
        for prefixes in listings.values_mut() {
            prefixes.sort_unstable_by_key(|&prefix| (prefix.is_inbox(), prefix));
            prefixes.dedup();
        }
        listings
    }
}
