//! Divides an epoch's `message_id`s between the homes of an exported identity.
//!
//! A home that is cut off from the registry cannot notice a takeover, and can send until its last checkpoint's lease ends.
//! It therefore uses only the lower half of the ids, which its successor leaves alone for that long.
//! `journal/takeover.md` has the alternatives.

use std::ops::Range;

use selkie_protocol::{Checkpoint, EPOCH_ROOT_AGE, Epoch, MESSAGE_LIMIT, Timestamp};

use crate::tree::MAX_CHECKPOINT_LAG;

const CUT_OFF_ID_COUNT: u16 = MESSAGE_LIMIT / 2;

/// Returns the first epoch of a home that the checkpoint at `time` has relocated the member to. Every connected home
/// fetches that epoch's root after the checkpoint has reached its relays.
pub fn get_takeover_epoch(time: Timestamp) -> Epoch {
    (time + MAX_CHECKPOINT_LAG + EPOCH_ROOT_AGE).epoch().next()
}

/// Returns the lowest id of `epoch` that no earlier home can use.
pub fn get_first_id(epoch: Epoch, first_exclusive_epoch: Option<Epoch>) -> u16 {
    if Some(epoch) < first_exclusive_epoch { CUT_OFF_ID_COUNT } else { 0 }
}

/// Returns the ids of `epoch` that no other home can use. `confirmation` is the newest checkpoint known to hold the
/// member at this home's leaf.
pub fn list_own_ids(
    epoch: Epoch,
    first_exclusive_epoch: Option<Epoch>,
    confirmation: Option<&Checkpoint>,
) -> Range<u16> {
    let end_id = match confirmation {
        _ if first_exclusive_epoch.is_none() => MESSAGE_LIMIT,
        Some(checkpoint) if epoch < get_takeover_epoch(checkpoint.time) => MESSAGE_LIMIT,
        Some(checkpoint) if epoch < checkpoint.lease_end_epoch => CUT_OFF_ID_COUNT,
        _ => 0,
    };
    get_first_id(epoch, first_exclusive_epoch)..end_id
}
