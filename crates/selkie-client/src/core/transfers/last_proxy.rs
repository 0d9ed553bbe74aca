//! Keeps a file's message from the transfer proxy of its last shard.
//!
//! The message follows that shard at once. As its store, validator or fanout, the proxy could match the two by time, and so
//! the tag with the phone's address. The proxy is drawn outside the stores and fanouts, and the id outside the proxy's cells.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{Directory, Epoch, MIN_SEPARATING_ROSTER, RelayId, Timestamp};

use crate::MessageUid;
use crate::core::second_hops::list_second_hops;
use crate::destination::Destination;

/// How long after its upload a message waits for an epoch and an id that its proxy has no role in. It then takes any, at a time
/// that the proxy does not know.
pub const EXCLUSION_PERIODS: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(30);

/// The transfer proxy of a file's latest shard.
#[derive(Clone)]
pub struct LastProxy {
    /// Of the file's message.
    pub uid: MessageUid,
    pub destination: Destination,
    pub relay_id: RelayId,
    /// Of the shard.
    pub epoch: Epoch,
    /// When the exclusion ends, or `None` until the upload has.
    pub end_time: Option<Timestamp>,
}

/// Returns the relays that can see a message to `destination` in `epoch`, whichever id it takes. A small roster promises no
/// separation, and has none.
pub fn list_message_relays(directory: &Directory, epoch: Epoch, destination: &Destination) -> BTreeSet<RelayId> {
    let Some(roster) = directory.get_roster(epoch).filter(|roster| roster.relays().len() >= MIN_SEPARATING_ROSTER)
    else {
        return BTreeSet::new();
    };
    let (stores, hop_ids) =
        (roster.get_stores(destination.derive_tag(epoch).prefix()), list_second_hops(directory, epoch));
    let has_role = |&relay_id: &RelayId| {
        !hop_ids.contains(&relay_id)
            || stores.excludes_proxy(relay_id)
            || roster.list_cells().all(|cell| cell.excludes_proxy(relay_id))
    };
    roster.relays().iter().map(|relay| relay.id).filter(has_role).collect()
}
