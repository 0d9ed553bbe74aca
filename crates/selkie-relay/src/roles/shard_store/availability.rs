//! Which relays can still be relied on to hold shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{RelayId, RelayInfo, Roster};

use super::placements::Placement;
use super::step::Conditions;

/// As for messages, one relay's shards are taken over after an hour, and those of two of a part after five minutes.
const GONE_DELAY: Duration = Duration::from_secs(3600);
const ABSENT_DELAY: Duration = Duration::from_secs(300);
/// Audits wait while more than one relay in this many cannot answer them, because most parts would look incomplete.
const MAX_LEGACY_DIVISOR: usize = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Presence {
    /// Includes a relay that has been unreachable for less than [`ABSENT_DELAY`].
    Present,
    /// It runs a release without audits.
    Legacy,
    Absent,
    /// It leaves, or has been unreachable for [`GONE_DELAY`] or until the handover of its messages.
    Gone,
}

#[derive(Default)]
pub(super) struct Availability {
    /// That of the current epoch.
    roster: Option<Arc<Roster>>,
    presences: BTreeMap<RelayId, Presence>,
    /// Since which uptime each unreachable relay has been so.
    loss_times: BTreeMap<RelayId, Duration>,
    /// Those that the last update has found reachable again.
    returned_ids: BTreeSet<RelayId>,
}

impl Availability {
    /// Returns whether anything has changed that a placement depends on.
    pub fn update(&mut self, conditions: &Conditions) -> bool {
        let Conditions { uptime, directory, keys, legacy_ids, current_epoch, .. } = conditions;
        let is_reachable = |id| id == keys.relay_id() || conditions.is_reachable(id);
        self.returned_ids = self.loss_times.keys().copied().filter(|&id| is_reachable(id)).collect();
        let unreachable_ids = directory.relays().map(|relay| relay.id).filter(|&id| !is_reachable(id));
        self.loss_times = unreachable_ids.map(|id| (id, *self.loss_times.get(&id).unwrap_or(uptime))).collect();
        let get_presence = |relay: &RelayInfo| {
            let has_handover = relay.get_open_suspension().is_some_and(|it| it.handover_epoch.is_some());
            match self.loss_times.get(&relay.id).map(|&time| *uptime - time) {
                _ if relay.end_epoch.is_some() => Presence::Gone,
                Some(duration) if duration >= GONE_DELAY || has_handover => Presence::Gone,
                Some(duration) if duration >= ABSENT_DELAY => Presence::Absent,
                Some(_) if self.presences.get(&relay.id) == Some(&Presence::Legacy) => Presence::Legacy,
                _ if legacy_ids.contains(&relay.id) => Presence::Legacy,
                _ => Presence::Present,
            }
        };
        let presences = directory.relays().map(|relay| (relay.id, get_presence(relay))).collect();
        let roster = directory.get_roster(*current_epoch).cloned();
        let list_ids = |roster: &Option<Arc<Roster>>| {
            BTreeSet::from_iter(roster.iter().flat_map(|roster| roster.relays()).map(|relay| relay.id))
        };
        let has_changed = presences != self.presences || list_ids(&roster) != list_ids(&self.roster);
        (self.presences, self.roster) = (presences, roster);
        has_changed
    }

    /// Returns `None` while no audit can run.
    pub fn get_roster(&self) -> Option<&Arc<Roster>> {
        self.roster.as_ref().filter(|roster| {
            let legacy_count = roster.relays().iter().filter(|relay| self.is_legacy(relay.id)).count();
            legacy_count * MAX_LEGACY_DIVISOR <= roster.relays().len()
        })
    }

    fn get_presence(&self, relay_id: RelayId) -> Presence {
        self.presences.get(&relay_id).copied().unwrap_or(Presence::Gone)
    }

    pub fn is_legacy(&self, relay_id: RelayId) -> bool {
        self.get_presence(relay_id) == Presence::Legacy
    }

    pub fn is_gone(&self, relay_id: RelayId) -> bool {
        self.get_presence(relay_id) == Presence::Gone
    }

    pub fn has_returned(&self, relay_id: RelayId) -> bool {
        self.returned_ids.contains(&relay_id)
    }

    pub fn is_reachable(&self, relay_id: RelayId) -> bool {
        !self.loss_times.contains_key(&relay_id)
    }

    /// Whether a shard of the part with `placement` counts if `relay_id` holds it.
    pub fn is_usable(&self, relay_id: RelayId, placement: &Placement) -> bool {
        let is_missing = |id| matches!(self.get_presence(id), Presence::Absent | Presence::Gone);
        match self.get_presence(relay_id) {
            Presence::Present | Presence::Legacy => true,
            Presence::Absent => {
                let slots = placement.slots.iter();
                slots.filter(|it| is_missing(it.store_id) || it.holder_id.is_some_and(is_missing)).count() < 2
            }
            Presence::Gone => false,
        }
    }
}
