//! What the phone believes about the network, combined from its proxies' views: the directory, distances and the time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Checkpoint, Directory, Epoch, Rate, RelayId, RelayInfo, Timestamp, TokenBucket, wire};

use super::ConnectionId;
use super::context::Context;
use crate::store::CacheKey;
use crate::view::ClockOffset;
use crate::{NetworkView, Result};

/// Failures make every phone ask for views, so after a burst a phone asks only this often.
const VIEW_RATE: Rate = Rate { per_second: 0.5, burst: 12.0 };
/// A new measurement replaces the clock offset if it differs by this much, plus its own uncertainty.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(250);
/// Checkpoints that proxies show within this time confirm each other.
const REPORT_WINDOW: Duration = Duration::from_secs(5);

pub struct ViewTracker {
    /// One proxy's measurements, with the newest checkpoint that any proxy has shown.
    merged: Option<NetworkView>,
    /// The newest checkpoint of the phone's side of a partition, while that side lacks the one of `merged`.
    side_head: Option<Arc<Checkpoint>>,
    /// The checkpoint of each recent view that is not of a minority, and when that arrived.
    reported_heads: BTreeMap<RelayId, (Arc<Checkpoint>, Timestamp)>,
    /// That of `merged`, or before the first view the last one known.
    directory: Arc<Directory>,
    home_region: Option<String>,
    /// By region, as the proxies of `home_region` have measured them. A distant or isolated proxy's view cannot tell.
    home_round_trips: BTreeMap<String, Duration>,
    /// The proxy that gave the network time.
    time_source: Option<ConnectionId>,
    /// The last clock offset that no single proxy can have advanced.
    confirmed_offset: Option<ClockOffset>,
    is_stale: bool,
    quota: TokenBucket,
}

impl ViewTracker {
    pub fn new(directory: Arc<Directory>, home_region: Option<String>) -> Self {
        Self {
            merged: None,
            side_head: None,
            reported_heads: BTreeMap::new(),
            home_region: filter_region(&directory, home_region),
            directory,
            home_round_trips: BTreeMap::new(),
            time_source: None,
            confirmed_offset: None,
            is_stale: false,
            quota: TokenBucket::new(VIEW_RATE),
        }
    }

    /// Like [`Self::new`], in the environment's region or else that of the last proxies.
    pub fn open(context: &Context, directory: Arc<Directory>) -> Result<Self> {
        // The relays that admitted the phone within this hour were the nearest then.
        let admitting_ids = context.store.list_admitting_relays(context.get_network_time())?;
        let last_region =
            admitting_ids.iter().find_map(|&relay_id| directory.get_relay(relay_id)).map(|relay| &relay.region);
        let home_region = context.environment.region.as_ref().or(last_region).cloned();
        Ok(Self::new(directory, home_region))
    }

    pub fn merged(&self) -> Option<&NetworkView> {
        self.merged.as_ref()
    }

    /// Returns the checkpoint to compare roots with, if that is not the newest one known.
    pub fn side_head(&self) -> Option<&Arc<Checkpoint>> {
        self.side_head.as_ref()
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// Whether the owner of `proxy_id`, who sees the phone's address, also has `relay_id` and can be avoided.
    pub fn shares_owner(&self, relay_id: RelayId, proxy_id: RelayId) -> bool {
        let roster = self.merged.as_ref().and_then(|view| self.directory.get_roster(view.checkpoint.time.epoch()));
        roster.is_some_and(|roster| roster.shares_owner(relay_id, proxy_id))
    }

    pub fn has_home_region(&self) -> bool {
        self.home_region.is_some()
    }

    /// Asks for a new view, for example because a reply has contradicted this one.
    pub fn invalidate(&mut self) {
        self.is_stale = true;
    }

    pub fn is_stale(&self) -> bool {
        self.is_stale
    }

    /// Whether the view is stale and the quota allows a new one.
    pub fn is_refresh_due(&mut self, context: &mut Context) -> bool {
        let delay = self.quota.get_refill_delay(Duration::from_millis(context.now.0)).unwrap_or_default();
        self.is_stale && context.is_due(context.now + delay)
    }

    /// Notes that the proxies have been asked.
    pub fn record_refresh(&mut self, now: Timestamp) {
        self.is_stale = false;
        self.quota.charge(Duration::from_millis(now.0), 1.0);
    }

    /// Whether a signed checkpoint or two proxies show that `epoch` has opened. A share for a later epoch would outlive
    /// its binding if the identity moved to another home before then.
    pub fn has_opened(&self, now: Timestamp, epoch: Epoch) -> bool {
        let signed_time = self.merged.as_ref().map(|view| view.checkpoint.time);
        signed_time.max(self.confirmed_offset.map(|offset| offset.to_network_time(now))) >= Some(epoch.open_time())
    }

    /// Returns the round trip to the region of `relay`. `None` is the phone's own region.
    pub fn get_distance(&self, relay: &RelayInfo) -> Option<Duration> {
        let home_region = self.home_region.as_deref().unwrap_or_default();
        (relay.region != home_region).then(|| match (self.home_round_trips.get(&relay.region), &self.merged) {
            (Some(&round_trip), _) => round_trip,
            (None, Some(view)) => view.get_round_trip(&relay.region),
            (None, None) => Duration::MAX,
        })
    }

    /// Combines the newest checkpoint with the recent view that reaches the most relays, so that one proxy's false
    /// report of failures blocks no message.
    pub fn adopt_view<'a>(
        &mut self,
        context: &mut Context,
        reporter_id: RelayId,
        view: NetworkView,
        answer: wire::View,
        recent_views: impl Iterator<Item = (&'a RelayInfo, &'a NetworkView)>,
    ) -> Result<()> {
        if !view.is_minority() {
            self.record_head(context.now, reporter_id, &view);
        }
        let head = self.merged.take().filter(|held| held.is_ahead_of(&view)).unwrap_or(view);
        if head.directory.hash() != self.directory.hash() && context.store.is_persistent() {
            let (checkpoint, directory) = (answer.checkpoint, head.directory.encoded().clone());
            context.store.save_cached(CacheKey::View, &wire::View { checkpoint, directory, ..Default::default() })?;
        }
        self.directory = head.directory.clone();
        let views = recent_views.map(|(relay, view)| (view, self.get_distance(relay)));
        let best = views.min_by_key(|&(view, distance)| (view.unreachable_member_count, distance));
        let mut merged = best.map_or(&head, |(view, _)| view).clone();
        (merged.checkpoint, merged.directory) = (head.checkpoint, head.directory);
        self.merged = Some(merged);
        Ok(())
    }

    /// Sets `side_head` once two proxies lack the newest checkpoint and no recent one has it. A single proxy may lie, in order
    /// to make the phone use an outdated root.
    fn record_head(&mut self, now: Timestamp, reporter_id: RelayId, view: &NetworkView) {
        self.reported_heads.retain(|_, (_, time)| now < *time + REPORT_WINDOW);
        self.reported_heads.insert(reporter_id, (view.checkpoint.clone(), now));
        let is_confirmed = self.side_head.is_some() || self.reported_heads.len() >= 2;
        let heads = self.reported_heads.values().map(|(head, _)| head).chain(&self.side_head);
        let newest = self.merged.as_ref().filter(|held| is_confirmed && held.is_ahead_of(view));
        self.side_head = heads
            .max_by_key(|head| head.height)
            .filter(|head| newest.is_some_and(|newest| head.height < newest.checkpoint.height))
            .cloned();
    }

    /// Takes in the round trips in the `view` of a proxy in `region`. The first proxy to answer sets the home region.
    pub fn record_round_trips(&mut self, region: &str, view: &NetworkView) {
        if self.home_region.get_or_insert_with(|| region.to_owned()) == region {
            let regions = BTreeSet::from_iter(view.directory.relays().map(|relay| &relay.region));
            self.home_round_trips.extend(view.round_trips.iter().filter(|(name, _)| regions.contains(name)).cloned());
        }
    }

    /// Forgets the distances, because the phone's network path has changed.
    pub fn reset_distances(&mut self, home_region: Option<String>) {
        self.home_region = filter_region(&self.directory, home_region);
        self.home_round_trips.clear();
    }

    /// Updates the clock offset after a view that was requested at `sent_time`. `offsets` are those of all proxies, in
    /// ascending order, and `source` is set if the view is the best proxy's.
    pub fn adopt_time(
        &mut self,
        context: &mut Context,
        offsets: &[ClockOffset],
        source: Option<(ConnectionId, ClockOffset)>,
        sent_time: Timestamp,
    ) -> Result<()> {
        if offsets.len() >= 2 && !is_time_disputed(offsets) {
            self.confirmed_offset = Some(offsets[(offsets.len() - 1) / 2]);
        }
        let mut adopted = context.clock_offset;
        if let Some((connection_id, offset)) = source {
            (self.time_source, adopted) = (Some(connection_id), offset);
        }
        let adopted = self.confirmed_offset.filter(|confirmed| !confirmed.agrees_with(adopted)).unwrap_or(adopted);
        let uncertainty = context.now.duration_since(sent_time) / 2;
        if adopted.get_distance(context.clock_offset) > CLOCK_TOLERANCE + uncertainty {
            context.store.save_clock_offset(adopted, context.now)?;
            context.clock_offset = adopted;
        }
        Ok(())
    }

    /// Returns the proxy that gave the network time, unless a second has confirmed it.
    pub fn get_unconfirmed_time_source(&self) -> Option<ConnectionId> {
        self.time_source.filter(|_| self.confirmed_offset.is_none())
    }

    /// Forgets the confirmed time, because the phone's clock has jumped.
    pub fn handle_wake(&mut self) {
        self.confirmed_offset = None;
    }
}

/// A region without a relay says nothing about distances, so the relay that answers first decides instead.
fn filter_region(directory: &Directory, region: Option<String>) -> Option<String> {
    region.filter(|region| directory.relays().any(|relay| relay.region == *region))
}

/// Whether there are two `offsets` and they disagree, so that a third proxy has to decide.
pub fn is_time_disputed(offsets: &[ClockOffset]) -> bool {
    matches!(*offsets, [earlier, later] if !earlier.agrees_with(later))
}
