//! Dates sent messages, and corrects the times that a wrong clock has given to those which have not left.
//!
//! The history is ordered by time, and paging would skip or repeat a message that passed another entry. So a correction
//! stops at the message's neighbors, and [`Store::list_history`] looks up the current time of a cursor's entry.

use std::time::Duration;

use selkie_protocol::{EPOCH_DURATION, Timestamp};

use super::Store;
use crate::{Invite, Result};

/// How far two phones' estimates of the network time can differ. A message that is dated further ahead moves no reply.
pub(super) const MAX_CLOCK_ERROR: Duration = Duration::from_secs(5);
/// Sets the time of outbox row `?1` as near to `?2` as its neighbors allow.
const MOVE_MESSAGE: &str = "
    WITH moved AS (SELECT channel_secret AS secret, time_ms AS old_time_ms, tiebreak AS old_tiebreak,
                   (SELECT id FROM channels WHERE secret = channel_secret) AS id FROM outbox WHERE sequence = ?1),
    target AS (SELECT min(
        max(?2, min(old_time_ms, 1 + max(
            ifnull((SELECT time_ms FROM outbox WHERE channel_secret = secret
                    AND (time_ms, tiebreak) < (old_time_ms, old_tiebreak) ORDER BY time_ms DESC), 0),
            ifnull((SELECT time_ms FROM received WHERE channel_id = id
                    AND (time_ms, tiebreak) < (old_time_ms, old_tiebreak) ORDER BY time_ms DESC), 0)))),
        max(old_time_ms, min(
            ifnull((SELECT time_ms - 1 FROM outbox WHERE channel_secret = secret
                    AND (time_ms, tiebreak) > (old_time_ms, old_tiebreak) ORDER BY time_ms), ?2),
            ifnull((SELECT time_ms - 1 FROM received WHERE channel_id = id
                    AND (time_ms, tiebreak) > (old_time_ms, old_tiebreak) ORDER BY time_ms), ?2)))
    ) AS new_time_ms FROM moved)
    UPDATE outbox SET time_ms = new_time_ms, revision = revision + 1 FROM target WHERE sequence = ?1 AND time_ms != new_time_ms";

impl Store {
    /// Returns the time for a message of `chat` that is queued at the estimated network time `time`, and whether that is only
    /// a lower bound. It follows this home's earlier messages, and those that the user can have read.
    ///
    /// Another writer's time, or that of a message that will never be sent, counts only if the network has reached it.
    pub(super) fn choose_send_time(&self, chat: &Invite, time: Timestamp) -> Result<(Timestamp, bool)> {
        let is_clock_behind = Some(time) <= self.load_verified_time()?;
        let receipt_time = Timestamp(self.query_value("SELECT receipt_time_ms FROM device", [])?);
        let max_seen_time =
            (time + if is_clock_behind { EPOCH_DURATION } else { MAX_CLOCK_ERROR }).max(receipt_time + MAX_CLOCK_ERROR);
        let sql = "SELECT 1 + max(
                       ifnull((SELECT time_ms FROM outbox INDEXED BY outbox_history WHERE channel_secret = ?1
                               AND (time_ms <= ?2 OR NOT is_time_adopted AND (is_pending OR is_held OR epoch IS NOT NULL))
                               ORDER BY time_ms DESC), 0),
                       ifnull((SELECT max(time_ms) FROM received
                               WHERE channel_id = (SELECT id FROM channels WHERE secret = ?1) AND time_ms <= ?2), 0))";
        let min_time = Timestamp(self.query_value(sql, (chat.expose_secret(), max_seen_time.0))?);
        Ok((time.max(min_time), is_clock_behind || time + MAX_CLOCK_ERROR < min_time))
    }

    /// Notes that texts are being saved at `network_time`. Replies follow those, even if the clock is then set back.
    ///
    /// The network time can step back too, so a later stored time stays. It may be a proxy's false one, and is capped at an epoch ahead.
    pub(crate) fn record_receipt_time(&self, network_time: Timestamp) -> Result<()> {
        let sql = "UPDATE device SET receipt_time_ms = max(?1, min(receipt_time_ms, ?2))";
        self.execute(sql, [network_time.0, (network_time + EPOCH_DURATION).0]).map(drop)
    }

    /// Dates the unsent messages at `network_time` whose time is unknown, or later. Call it before a connection's
    /// first delivery, which would otherwise stop the correction. Returns whether it has changed a message.
    pub(crate) fn correct_send_times(&self, network_time: Timestamp) -> Result<bool> {
        self.run_transaction(|| {
            // A message that is dated two epochs ahead cannot have left, although its home was copied.
            let sql = "SELECT sequence FROM outbox
                       WHERE channel_secret IN (SELECT channel_secret FROM outbox WHERE is_pending AND time_ms > ?1
                           UNION ALL SELECT channel_secret FROM outbox
                           WHERE stop_reason IS NOT NULL AND silent_length IS NULL AND time_ms > ?1)
                       AND time_ms > ?1 AND (NOT has_left OR time_ms > ?2) ORDER BY time_ms, tiebreak";
            let max_times = [MAX_CLOCK_ERROR, 2 * EPOCH_DURATION].map(|lead| (network_time + lead).0);
            let mut moved_count = 0;
            for sequence in self.query_rows(sql, max_times, |row| row.get::<_, i64>(0))? {
                moved_count += self.execute(MOVE_MESSAGE, (sequence, network_time.0))?;
            }
            let sql = "SELECT sequence, epoch IS NULL AND NOT has_left FROM outbox WHERE is_pending AND is_time_unknown ORDER BY sequence DESC";
            for (sequence, may_move) in self.query_rows(sql, [], |row| <(i64, bool)>::try_from(row))? {
                if may_move {
                    moved_count += self.execute(MOVE_MESSAGE, (sequence, network_time.0))?;
                }
                self.execute("UPDATE outbox SET is_time_unknown = FALSE WHERE sequence = ?", [sequence])?;
            }
            Ok(moved_count > 0)
        })
    }

    /// Adds `step_ms`, by which the clock was set back, to the times of the messages that were queued since the last
    /// contact, up to `network_time`. One that preceded the step is then dated too late, but not after it leaves.
    pub(super) fn advance_send_times(&self, step_ms: u64, network_time: Timestamp) -> Result<()> {
        // A smaller step is an error of measurement. A copy of the home would measure another, and send another time.
        if u128::from(step_ms) <= MAX_CLOCK_ERROR.as_millis() {
            return Ok(());
        }
        let sql = "SELECT sequence, time_ms FROM outbox WHERE is_pending AND epoch IS NULL AND NOT has_left
                   AND time_ms >= (SELECT ifnull(verified_time_ms, 0) FROM device) ORDER BY sequence DESC";
        for (sequence, time_ms) in self.query_rows(sql, [], |row| <(i64, u64)>::try_from(row))? {
            self.execute(MOVE_MESSAGE, (sequence, time_ms.saturating_add(step_ms).min(network_time.0)))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::MessageUid;
    use crate::store::Delivery;
    use crate::store::tests::{TIME, create_delivery, create_store_with_channel};
    use crate::view::ClockOffset;

    const MINUTE: Duration = Duration::from_secs(60);

    #[test]
    fn message_queued_after_the_clock_was_set_back_follows_the_older_ones() {
        // The last contact is at minute 0, the `send` at minute 10 and the connection at minute 12.
        for (step_minutes, is_clock_restored, expected_minute) in [(60, false, 12), (60, true, 12), (8, false, 10)] {
            let (store, channel) = create_store_with_channel();
            let (uid, step, connection_time) = (MessageUid([2; 16]), step_minutes * MINUTE, TIME + 12 * MINUTE);
            store.record_verified_time(TIME).unwrap();
            store.insert_delivery(&create_delivery(&channel, TIME.epoch(), "seen"), TIME + MINUTE / 6).unwrap();
            let queue_time = store.estimate_network_time(TIME + 10 * MINUTE - step).unwrap();
            store.enqueue_message(uid, &channel.invite, b"own", queue_time).unwrap();
            if !is_clock_restored {
                store.save_clock_offset(ClockOffset(step.as_millis() as i64), connection_time - step).unwrap();
            }
            store.correct_send_times(connection_time).unwrap();
            let missed = create_delivery(&channel, (TIME + 5 * MINUTE).epoch(), "missed");
            store.insert_delivery(&missed, TIME + 5 * MINUTE).unwrap();
            store.accept_message(uid, connection_time.epoch(), true).unwrap();
            let history = store.list_history("friends", None, 9).unwrap();
            assert_eq!((history[2].id, history[2].time), (uid, TIME + expected_minute * MINUTE));
        }
    }

    #[test]
    fn no_correction_moves_a_message_across_a_cursor() {
        for seed in 0..40 {
            let ((store, channel), mut rng) = (create_store_with_channel(), StdRng::seed_from_u64(seed));
            let list_ids = |cursor| -> Vec<_> {
                store.list_history("friends", cursor, 99).unwrap().iter().map(|entry| entry.id).collect()
            };
            for index in 0..40 {
                let history = store.list_history("friends", None, 99).unwrap();
                let (uid, time) = (MessageUid([index; 16]), TIME + rng.random_range(0..12) * MINUTE / 2);
                match rng.random_range(0..6) {
                    0 => store.insert_delivery(&Delivery { uid, ..create_delivery(&channel, time.epoch(), "") }, time),
                    1 => store.accept_message(MessageUid([rng.random_range(0..=index); 16]), time.epoch(), true),
                    2 => store.correct_send_times(time).map(drop),
                    3 => store.save_clock_offset(ClockOffset(rng.random_range(-99_000..99_000)), time),
                    _ => store.enqueue_message(uid, &channel.invite, b"", time),
                }
                .unwrap();
                for (position, entry) in history.iter().enumerate() {
                    let earlier_ids = list_ids(Some(entry.cursor)).into_iter().filter(|&id| id != uid);
                    assert!(
                        earlier_ids.eq(history[..position].iter().map(|entry| entry.id)),
                        "seed {seed}, step {index}"
                    );
                }
            }
        }
    }
}
