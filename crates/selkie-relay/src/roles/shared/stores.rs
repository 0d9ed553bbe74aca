//! What stores share with the coordinators, fanouts and proxies that call them.

use std::time::Duration;

use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, store_message};
use selkie_protocol::{
    InboxSignature, MIN_RELAY_COUNT, Rejection, RejectionCode, RelayId, Roster, STORE_GROUP_SIZE, WRITE_QUORUM,
};

use crate::common::context::Context;
use crate::common::entry::check_count;

/// A phone can subscribe this many epochs ahead.
pub(crate) const MAX_FUTURE_EPOCHS: u64 = 3;
/// A store takes writes from this long before validators open the epoch, because their clocks may be ahead of its own.
pub(crate) const CLOCK_SLACK: Duration = Duration::from_secs(5);
/// The most prefixes in one `ListPrefixes`.
pub(crate) const MAX_LIST_PREFIXES: usize = 4096;
/// The most `inbox_signatures` in one request to a store, which verifies them in about 6 ms.
pub(crate) const MAX_INBOX_SIGNATURES: usize = 128;
/// A store serves one member's further reads above this size after the first of every other member.
pub(crate) const MAX_SHORT_READ_BYTES: usize = 4096;
/// The tags in one `BusyTags`: more than a store can write at their limit.
pub(crate) const MAX_NOTICE_TAGS: usize = 64;
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// The tags of all subscriptions of one epoch at a fanout. A proxy can take at most as many as it leaves free.
pub(crate) const MAX_EPOCH_TAGS: usize = 1 << 18;
/// Registrations in one epoch at a store with the mean number of seats. Each relay of the roster gets an equal share, which
/// holds its part of [`MAX_EPOCH_TAGS`]. A full share ends other subscriptions, and only chosen tags may cause that.
const MAX_EPOCH_REGISTRATIONS: usize = MAX_EPOCH_TAGS * (STORE_GROUP_SIZE + 1);
/// A smaller roster has shares as for this size, or for twice its own, which bounds the memory that one fanout can take.
const MIN_SHARING_RELAY_COUNT: usize = 18;
/// The share at a store that has no roster of the epoch yet, which no roster exceeds.
pub(crate) const MAX_UNLEASED_REGISTRATIONS: usize = MAX_EPOCH_REGISTRATIONS / (2 * MIN_RELAY_COUNT);
/// In a large roster, a fifth of the relays are an epoch's fanouts. With 1,100 phones per relay and 17 tags each, one of
/// them needs 600 registrations at each store, and one with three times the weight three times that.
pub(crate) const MIN_REGISTRATION_SHARE: usize = 2048;

/// The start of [`selkie_protocol::UncheckedMessage::compute_digest`].
pub(crate) type ShortDigest = [u8; 16];

/// How many prefixes one fanout may register at `store` in an epoch of `roster`. More seats than the mean raise it.
pub(crate) fn get_registration_share(roster: &Roster, store: RelayId) -> usize {
    let relay_count = roster.relays().len();
    let share_count = MIN_SHARING_RELAY_COUNT.clamp(relay_count, 2 * relay_count);
    let share = (MAX_EPOCH_REGISTRATIONS / share_count).max(MIN_REGISTRATION_SHARE);
    let seat_count = roster.list_store_groups().len() * STORE_GROUP_SIZE.min(relay_count);
    share.max(share * roster.list_store_groups_of(store).count() * relay_count / seat_count)
}

pub(crate) fn decode_inbox_signatures(bytes: &[u8]) -> Result<Vec<InboxSignature>, Rejection> {
    check_count("inbox_signatures", bytes.len() / InboxSignature::BYTES, MAX_INBOX_SIGNATURES)?;
    InboxSignature::decode_list(bytes)
}

/// While links are slow, the votes, the write and one hedge each take longer.
pub(crate) fn compute_attempt_timeout(context: &Context) -> Duration {
    ATTEMPT_TIMEOUT + 3 * context.peers.get_timeout_slack()
}

/// The code says that the message may still be stored.
pub(crate) fn reject_timeout() -> Rejection {
    Rejection::new(RejectionCode::Timeout, format!("the attempt ended without {WRITE_QUORUM} receipts"))
}

pub(crate) fn send_to_store(context: &mut Context, store: RelayId, body: store_message::Body) {
    context.send(store, wrap_store_message(body));
}

pub(crate) fn wrap_store_message(body: store_message::Body) -> Body {
    Body::Store(wire::StoreMessage { body: Some(body) })
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    /// 1,100 phones per relay have 17 tags each, and a fifth of the relays are an epoch's fanouts.
    #[test]
    fn every_store_has_room_for_a_fanout_of_three_times_the_mean_load() {
        let network = TestNetwork::new(1000);
        let (roster, tag_count) = (network.roster(), 3 * 5 * 1100 * 17);
        for store in network.list_relay_ids() {
            let demand = tag_count * roster.list_store_groups_of(store).count() / roster.list_store_groups().len();
            assert!(demand <= get_registration_share(roster, store), "store {store}");
        }
    }

    #[test]
    fn evenly_spread_tags_reach_the_limit_of_the_fanout_before_any_share() {
        for network in [18, 30, 80, 400].map(TestNetwork::new) {
            let roster = network.roster();
            for store in network.list_relay_ids() {
                let demand =
                    MAX_EPOCH_TAGS * roster.list_store_groups_of(store).count() / roster.list_store_groups().len();
                assert!(11 * demand <= 10 * get_registration_share(roster, store), "store {store}");
            }
        }
    }
}
