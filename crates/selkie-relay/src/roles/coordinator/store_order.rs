//! Which stores a coordinator gives the work of an entry store and an attester.
//!
//! The nearest stores are in the coordinators' own regions, where most relays are coordinators too. Their cores run out
//! first, so the work moves away from a store as its load rises.

use std::time::Duration;

use rand::RngExt;
use selkie_protocol::{RelayId, Role, Roster, TagPrefix};

use super::window::Windows;
use crate::common::context::Context;
use crate::network::peers::Duty;
use crate::roles::shared::forwarding::Priority;

/// Stores whose round trips differ by less than this share the load at random.
const ROUND_TRIP_TOLERANCE: Duration = Duration::from_millis(15);
/// Below this load, a store's queues cost less time than a detour. `journal/threads.md` has the measurements.
const MAX_SPARE_LOAD_PERCENT: u32 = 75;
/// A store counts as this much farther away for each further percent.
const DISTANCE_PER_LOAD_PERCENT: Duration = Duration::from_millis(8);
/// A store counts as this much farther away for each large frame that it reports as delayed.
const DISTANCE_PER_DELAYED_FRAME: Duration = Duration::from_millis(500);
/// This many retries under way show a backlog, for whose messages capacity matters more than distance.
const MIN_BACKLOG_RETRIES: u32 = 4;
/// Those go to stores within this round trip at random, and coordinators count as half of it farther away.
const BACKLOG_TOLERANCE: Duration = Duration::from_millis(800);

/// How a coordinator's backlog changes the distances of the stores.
#[derive(Clone, Copy)]
pub struct LoadBias {
    /// Added for a store that is a coordinator.
    coordinator_distance: Duration,
    /// Up to this much is added at random.
    tolerance: Duration,
}

impl LoadBias {
    /// For a message of `priority`, given the attempts that this relay has under way.
    pub fn new(windows: &Windows, priority: Priority) -> Self {
        if priority == Priority::Retry && windows.count_attempts(priority) >= MIN_BACKLOG_RETRIES {
            return Self { coordinator_distance: BACKLOG_TOLERANCE / 2, tolerance: BACKLOG_TOLERANCE };
        }
        Self { coordinator_distance: ROUND_TRIP_TOLERANCE, tolerance: ROUND_TRIP_TOLERANCE }
    }
}

/// The stores of `prefix` that say they write: the entry store, the attester, and then their replacements.
pub fn order_stores(context: &mut Context, roster: &Roster, prefix: TagPrefix, bias: LoadBias) -> Vec<RelayId> {
    let peers = &context.peers;
    let mut stores: Vec<_> = roster.get_stores(prefix).ids().filter(|&id| peers.is_storing(id)).collect();
    stores.sort_by_cached_key(|&id| {
        let excess_percent =
            context.cpu_loads.get_load_percent(context.uptime, id).saturating_sub(MAX_SPARE_LOAD_PERCENT);
        let load_distance = bias.coordinator_distance * u32::from(roster.is_coordinator(id))
            + DISTANCE_PER_LOAD_PERCENT * excess_percent;
        let frame_count = match id == context.id && peers.are_links_slow() {
            true => context.flow.get_mean_queue_length(),
            false => context.flow.notices.count_announced(context.uptime, id),
        };
        let backlog_distance = peers.get_standing_delay(id) + DISTANCE_PER_DELAYED_FRAME * frame_count as u32;
        peers.get_distance(id) + load_distance + backlog_distance + bias.tolerance.mul_f32(context.rng.random())
    });
    // The entry store sends several times as much as another, so a light one yields even to a distant one.
    let scale = roster.get_weight_scale(Role::Forwarder);
    let light_stores = roster.get_stores(prefix).members().filter(|relay| {
        let share = scale.get_candidate_share(relay);
        share < 1.0 && !context.rng.random_bool(share)
    });
    let light_ids = Vec::from_iter(light_stores.map(|relay| relay.id));
    stores.sort_by_key(|&id| (context.is_demoted(id, Duty::EntryStore), light_ids.contains(&id)));
    // No delivery waits for the attester.
    if let [_, others @ ..] = &mut stores[..] {
        others.sort_by_key(|&id| (context.is_demoted(id, Duty::EntryStore), roster.is_coordinator(id)));
    }
    stores
}
