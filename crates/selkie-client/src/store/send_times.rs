//! Corrects the times of sent messages, which come from the phone's clock.
//!
//! The history is ordered by time, and paging would skip or repeat a message that passed another entry. So a correction
//! stops at the message's neighbors, and [`Store::list_history`] looks up the current time of a cursor's entry.

use selkie_protocol::Timestamp;

use super::Store;
use crate::{MessageUid, Result};

/// Sets the time of outbox row `?1` as near to `?2` as its neighbors allow. Entries of one time are ordered by sequence
/// number, the received ones first.
const MOVE_MESSAGE: &str = "
    UPDATE outbox AS moved SET time_ms = max(
        ifnull((SELECT time_ms + (sequence > ?1) FROM outbox WHERE channel_secret = moved.channel_secret
                AND (time_ms, sequence) < (moved.time_ms, ?1) ORDER BY time_ms DESC, sequence DESC), 0),
        ifnull((SELECT max(time_ms) FROM received WHERE time_ms <= moved.time_ms
                AND channel_id = (SELECT id FROM channels WHERE secret = moved.channel_secret)), 0),
        min(?2,
            ifnull((SELECT time_ms - (sequence < ?1) FROM outbox WHERE channel_secret = moved.channel_secret
                    AND (time_ms, sequence) > (moved.time_ms, ?1) ORDER BY time_ms, sequence), ?2),
            ifnull((SELECT min(time_ms) - 1 FROM received WHERE time_ms > moved.time_ms
                    AND channel_id = (SELECT id FROM channels WHERE secret = moved.channel_secret)), ?2))
    ) WHERE sequence = ?1";

impl Store {
    /// Dates the pending messages at `network_time` whose time is unknown, or later. Call it before a connection's
    /// first delivery, which would otherwise stop the correction.
    pub(crate) fn correct_send_times(&self, network_time: Timestamp) -> Result<()> {
        self.run_transaction(|| {
            let sql = "SELECT uid FROM outbox WHERE is_pending AND time_ms > ? ORDER BY sequence";
            for uid in self.query_rows(sql, [network_time.0], |row| row.get(0).map(MessageUid))? {
                self.limit_send_time(uid, network_time)?;
            }
            let sql = "SELECT sequence FROM outbox WHERE is_pending AND is_time_unknown ORDER BY sequence DESC";
            for sequence in self.query_rows(sql, [], |row| row.get::<_, i64>(0))? {
                self.execute(MOVE_MESSAGE, (sequence, network_time.0))?;
                self.execute("UPDATE outbox SET is_time_unknown = FALSE WHERE sequence = ?", [sequence])?;
            }
            Ok(())
        })
    }

    /// Adds `step_ms`, by which the clock was set back, to the times of the messages that were queued since the last
    /// contact, up to `network_time`. One that preceded the step is then dated too late, but not after it leaves.
    pub(super) fn advance_send_times(&self, step_ms: u64, network_time: Timestamp) -> Result<()> {
        let sql = "SELECT sequence, time_ms FROM outbox WHERE is_pending
                   AND time_ms >= (SELECT ifnull(verified_time_ms, 0) FROM device) ORDER BY sequence DESC";
        for (sequence, time_ms) in self.query_rows(sql, [], |row| <(i64, u64)>::try_from(row))? {
            self.execute(MOVE_MESSAGE, (sequence, time_ms.saturating_add(step_ms).min(network_time.0)))?;
        }
        Ok(())
    }

    /// Dates message `uid`, and the sent messages before it in its channel, no later than `max_time`.
    pub(super) fn limit_send_time(&self, uid: MessageUid, max_time: Timestamp) -> Result<()> {
        let sql = "SELECT earlier.sequence FROM outbox AS last JOIN outbox AS earlier USING (channel_secret)
                   WHERE last.uid = ? AND earlier.time_ms > ?
                   AND (earlier.time_ms, earlier.sequence) <= (last.time_ms, last.sequence)
                   ORDER BY earlier.time_ms, earlier.sequence";
        let sequences: Vec<i64> = self.query_rows(sql, (uid.0, max_time.0), |row| row.get(0))?;
        sequences.into_iter().try_for_each(|sequence| self.execute(MOVE_MESSAGE, (sequence, max_time.0)).map(drop))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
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
            store.insert_delivery(&missed, connection_time).unwrap();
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
                    2 => store.correct_send_times(time),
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
