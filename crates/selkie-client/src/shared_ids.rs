//! Divides an epoch's `message_id`s between the homes of one member.
//!
//! A home that is cut off from the registry cannot notice a takeover, and can send until its last checkpoint's lease ends.
//! It therefore uses only the lower half of the ids, which its successor leaves alone for that long.
//! `journal/takeover.md` has the alternatives.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{Checkpoint, Epoch, MESSAGE_LIMIT, Timestamp, get_takeover_epoch};

const CUT_OFF_ID_COUNT: u16 = MESSAGE_LIMIT / 2;
/// The quota shows a cut once an idle registry's checkpoint is this late. Proxies alert their phones 500 ms later.
const USUAL_CHECKPOINT_LAG: Duration = Duration::from_secs(1);

/// Whether `head`, the newest checkpoint within reach at `network_time`, has lacked a successor for `lag`. Even an idle
/// registry cuts one at the start of each epoch.
pub fn is_outdated(head: &Checkpoint, network_time: Timestamp, lag: Duration) -> bool {
    (network_time - lag).epoch() >= get_takeover_epoch(head.time)
}

/// Whether the quota takes the registry for out of reach.
pub fn is_cut_off(head: &Checkpoint, network_time: Timestamp) -> bool {
    is_outdated(head, network_time, USUAL_CHECKPOINT_LAG)
}

/// Returns the lowest id of `epoch` that no earlier home can use.
pub fn get_first_id(epoch: Epoch, first_exclusive_epoch: Epoch) -> u16 {
    if epoch < first_exclusive_epoch { CUT_OFF_ID_COUNT } else { 0 }
}

/// Returns the end of the ids of `epoch` that no later home can use. `confirmation` is the newest checkpoint known to
/// hold the member at this home's leaf.
pub fn get_end_id(epoch: Epoch, confirmation: Option<&Checkpoint>) -> u16 {
    match confirmation {
        Some(checkpoint) if epoch < get_takeover_epoch(checkpoint.time) => MESSAGE_LIMIT,
        Some(checkpoint) if epoch < checkpoint.lease_end_epoch => CUT_OFF_ID_COUNT,
        _ => 0,
    }
}

/// Returns the ids of `epoch` that no other home can use.
pub fn list_own_ids(epoch: Epoch, first_exclusive_epoch: Epoch, confirmation: Option<&Checkpoint>) -> Range<u16> {
    get_first_id(epoch, first_exclusive_epoch)..get_end_id(epoch, confirmation)
}
