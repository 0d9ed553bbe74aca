//! Refuses a message before its vote if its stores report a full disk or a channel at its rate limit.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::{COORDINATOR_SEATS, Envelope, Rejection, RejectionCode, RelayId, Roster, Tag, wire};

use crate::common::context::Context;
use crate::network::disk_pressure::{GroupPressure, get_class_index, reject_class};
use crate::roles::shared::stores::MAX_NOTICE_TAGS;

/// Notices come every 500 ms, and one can be 250 ms late.
const NOTICE_VALIDITY: Duration = Duration::from_millis(750);
/// One store may lie.
const MIN_REPORTING_STORES: usize = 2;

/// Refuses a new message whose stores lack the room for its size class. Returns the share of the usual limit on a channel's
/// rate that they allow.
pub fn check_room(context: &mut Context, roster: &Roster, envelope: &Envelope) -> Result<f64, Rejection> {
    let (stores, class_index) = (roster.get_stores(envelope.tag().prefix()), get_class_index(envelope.payload().len()));
    let pressure = GroupPressure::new(stores.id(), stores.ids().filter_map(|store| context.peers.get_heartbeat(store)));
    let has_room = pressure.has_room(class_index, &mut context.rng);
    if has_room { Ok(pressure.compute_rate_share()) } else { Err(reject_class(class_index)) }
}

/// The last notice of each store, with the uptime at which it expires.
#[derive(Default)]
pub struct BusyTagNotices(BTreeMap<RelayId, (Duration, Vec<Tag>)>);

impl BusyTagNotices {
    pub fn handle_notice(&mut self, uptime: Duration, store: RelayId, notice: &wire::BusyTags) {
        let tags = notice.tags.as_chunks().0.iter().take(MAX_NOTICE_TAGS).map(|&bytes| Tag::from(bytes));
        self.0.insert(store, (uptime + NOTICE_VALIDITY, tags.collect()));
    }

    /// Refuses `envelope` if this relay has no seat in its cell, and its stores report that its channel is at the limit.
    pub fn check_spare_rate(&self, context: &Context, roster: &Roster, envelope: &Envelope) -> Result<(), Rejection> {
        let (tag, cell) = (envelope.tag(), roster.get_validators(&envelope.ballot().nullifier));
        let is_seatless =
            roster.has_cells() && cell.get_index(context.id).is_some_and(|index| index >= COORDINATOR_SEATS);
        let notices = roster.get_stores(tag.prefix()).ids().filter_map(|store| self.0.get(&store));
        let reports = notices.filter(|(expiry_time, tags)| context.uptime < *expiry_time && tags.contains(&tag));
        if is_seatless && reports.count() >= MIN_REPORTING_STORES {
            return Err(Rejection::new(RejectionCode::QuotaExceeded, "the channel exceeds its messages per second"));
        }
        Ok(())
    }
}
