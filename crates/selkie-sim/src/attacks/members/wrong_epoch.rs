//! `wrong_epoch`: valid proofs for past and future epochs.

use std::time::Duration;

use selkie_client::Result;
use selkie_protocol::{Epoch, MESSAGE_LIMIT, Timestamp};

use super::Behavior;
use super::source::Source;
use crate::history::Origin;

/// The epochs of a source's turns, relative to the current one.
const EPOCH_OFFSETS: [i64; 10] = [-2, 10, -1, 1, -10, 2, -1_440, 60, -1_000_000, 1_000_000];
/// How far a correct validator's clock may be behind the proxy's.
const MAX_CLOCK_LAG: Duration = Duration::from_secs(10);
/// How long a paused or partitioned relay may hold a message before a validator sees it.
const MAX_TRANSIT_TIME: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(in crate::attacks) struct WrongEpoch;

impl Behavior for WrongEpoch {
    async fn take_turn(&self, source: &Source, turn_index: u64) -> Result<()> {
        let connection = source.get_connection(&source.member.secret).await?;
        let offset = EPOCH_OFFSETS[(turn_index as usize + source.member.member as usize) % EPOCH_OFFSETS.len()];
        let epoch = Epoch(connection.epoch.0.saturating_add_signed(offset));
        let can_be_open = can_be_open(epoch, connection.session.get_time());
        // A message that validators may rightly accept needs a slot of its own, or it would be an offence.
        let slot = if can_be_open { source.take_slot(epoch) } else { Some(rand::random_range(0..MESSAGE_LIMIT)) };
        let Some(message_id) = slot else {
            source.attack.count_result("skipped");
            return Ok(());
        };
        let mut message = source.build_message(&connection, &connection.path, epoch, message_id).await?;
        if !can_be_open {
            message.origin = Origin::Invalid;
        }
        source.publish(&connection, &message).await.map(drop)
    }
}

/// Returns whether a message that leaves at `now` can reach a validator while `epoch` is open.
fn can_be_open(epoch: Epoch, now: Timestamp) -> bool {
    epoch.open_time() <= now + MAX_TRANSIT_TIME && now - MAX_CLOCK_LAG < epoch.close_time()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_epochs_that_cannot_be_open_count_as_invalid() {
        let list_open_offsets = |second| {
            let now = Epoch(2_000_000).start_time() + Duration::from_secs(second);
            let is_open = |offset: &i64| can_be_open(Epoch(2_000_000_u64.strict_add_signed(*offset)), now);
            Vec::from_iter(EPOCH_OFFSETS.into_iter().filter(is_open))
        };
        assert_eq!(list_open_offsets(24), [-1, 1, 2]);
        assert_eq!(list_open_offsets(25), [1, 2]);
    }
}
