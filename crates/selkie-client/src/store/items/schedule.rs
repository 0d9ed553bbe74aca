//! When the library's own items take an id. The sender, the activity modes and a flush all follow [`Store::plan_library_message`].
//!
//! | Items | Take |
//! |---|---|
//! | An urgent update, or the copy of a deleted text | Any free id, ahead of texts |
//! | A copy, an address or a changed push record that is *overdue*: it has waited since an earlier epoch | The first id of an epoch, ahead of texts |
//! | A follow-up that the application waits for | Any id beyond those of the queued messages |
//! | All others, and other follow-ups | The ids beyond those of the queued texts and ten more |
//!
//! An outbox row that precedes texts is a silent message of [`Priority::High`]. `journal/bugs/library-item-schedule.md` has the reasons.

use std::time::Duration;

use selkie_protocol::{Epoch, MESSAGE_LIMIT, Timestamp};

use crate::content::{APPLICATION_KIND, MAX_ITEMS};
use crate::push::record::RECORD_KIND;
use crate::send_options::TEXT_ID_COUNT;
use crate::store::Store;
use crate::store::bindings::IS_DELAYED;
use crate::store::contacts::{ADDRESS_KIND, COPY_KIND, URGENT_UPDATE_KIND};
use crate::{Invite, Priority, Result};

/// How many ids of an epoch one device spends on the others, apart from urgent updates, overdue copies and its push address.
const MAX_MESSAGES_PER_EPOCH: u32 = 2;
/// For this long a pending urgent message holds back the next one, so that a burst of changes makes batches.
const URGENT_BATCH_DELAY: Duration = Duration::from_secs(3);
/// A message that is stuck then holds back no later change, and an outage queues no message for each.
const MAX_URGENT_MESSAGES: usize = 2;

/// The items of the devices' channel `?1` also wait until `?2`.
const DUE_TIME: &str = "max(due_time_ms, iif(channel_secret = ?1, ?2, 0))";
/// Selects the library's own items that are part of no message. The application's have a budget of their own.
const IS_WAITING: &str = "message_sequence IS NULL AND kind != 3";
/// Selects the urgent items.
pub(super) const IS_URGENT: &str = "(kind = 20 OR kind = 19 AND priority > 0)";
/// Selects the items that can become overdue. No contact can cause more than a few.
const HAS_DEADLINE: &str = "due_time_ms = 0 AND kind IN (16, 19, 2)";
const _: () = assert!(APPLICATION_KIND.0 == 3 && URGENT_UPDATE_KIND.0 == 20);
const _: () = assert!(ADDRESS_KIND.0 == 16 && COPY_KIND.0 == 19 && RECORD_KIND.0 == 2);
/// Selects the silent messages that still need an id or an answer.
const PENDING_SILENT: &str = "outbox WHERE is_pending AND NOT is_waiting AND silent_length IS NOT NULL";

/// The library's next silent message.
pub(crate) struct LibraryPlan {
    /// The network time from which it may take an id. The end of an epoch means that this epoch has none for it.
    pub send_time: Timestamp,
    source: Source,
}

enum Source {
    /// The waiting items of this chat, ahead of texts.
    UrgentChat(Invite),
    /// The outbox's message with this sequence, which texts have overtaken.
    OverdueMessage(i64),
    /// A follow-up, or else the items that have been due the longest.
    DueItems,
}

impl LibraryPlan {
    /// Whether the message precedes texts.
    pub fn is_urgent(&self) -> bool {
        !matches!(self.source, Source::DueItems)
    }
}

impl Store {
    /// Returns the message that may leave first, as of the network time `time`.
    pub(crate) fn plan_library_message(&self, time: Timestamp) -> Result<Option<LibraryPlan>> {
        let plans = [self.plan_urgent_message(time)?, self.plan_overdue_message(time)?, self.plan_due_message(time)?];
        Ok(plans.into_iter().flatten().min_by_key(|plan| plan.send_time.max(time)))
    }

    /// Puts the planned message into the outbox, if it may take an id at `time`.
    pub(crate) fn enqueue_library_message(&self, time: Timestamp) -> Result<()> {
        self.run_transaction(|| {
            self.drop_lost_copies()?;
            let Some(plan) = self.plan_library_message(time)?.filter(|plan| plan.send_time <= time) else {
                return Ok(());
            };
            match plan.source {
                Source::UrgentChat(chat) => self.pack_items_with(&chat, Priority::High, time),
                Source::OverdueMessage(sequence) => {
                    let sql = "UPDATE outbox SET priority = ?, revision = revision + 1 WHERE sequence = ?";
                    self.execute(sql, (Priority::High as i8, sequence)).map(drop)
                }
                Source::DueItems if self.enqueue_follow_up(time)? => Ok(()),
                Source::DueItems => self.pack_due_items(time),
            }
        })
    }

    /// Like [`Self::enqueue_library_message`], without regard to the quota.
    #[cfg(test)]
    pub(crate) fn enqueue_silent_message(&self, time: Timestamp) -> Result<()> {
        match self.plan_urgent_message(time)? {
            Some(LibraryPlan { source: Source::UrgentChat(chat), .. }) => {
                self.pack_items_with(&chat, Priority::High, time)
            }
            _ => self.pack_due_items(time),
        }
    }

    fn plan_urgent_message(&self, time: Timestamp) -> Result<Option<LibraryPlan>> {
        let sql = format!(
            "SELECT channel_secret FROM outbox_items WHERE channel_secret = (SELECT secret FROM channels WHERE kind = 'devices')
             AND message_sequence IS NULL AND {IS_URGENT} AND due_time_ms <= ? LIMIT {MAX_ITEMS} + 1"
        );
        let secrets: Vec<[u8; 32]> = self.query_rows(&sql, [time.0], |row| row.get(0))?;
        let Some(&secret) = secrets.first() else { return Ok(None) };
        let sql = format!(
            "SELECT time_ms, epoch IS NOT ? FROM {PENDING_SILENT} AND priority > 0 AND NOT has_receipt AND channel_secret = ?"
        );
        let pending = self.query_rows(&sql, (time.epoch().0, secret), |row| <(u64, bool)>::try_from(row))?;
        if pending.len() >= MAX_URGENT_MESSAGES {
            return Ok(None);
        }
        let unbound_count = pending.iter().filter(|&&(_, is_unbound)| is_unbound).count();
        let (bound_count, silent_count) = self.count_bindings(time.epoch())?;
        // A bulk of changes, such as an imported address book, leaves texts their half of the ids.
        let is_over_budget = secrets.len() > MAX_ITEMS && silent_count + unbound_count >= TEXT_ID_COUNT;
        // Items that wait for an id stay out of the outbox, so that later changes can join them.
        let send_time = if bound_count + unbound_count >= MESSAGE_LIMIT.into() || is_over_budget {
            time.epoch().end_time()
        } else {
            let end_times = pending.iter().map(|&(time_ms, _)| Timestamp(time_ms) + URGENT_BATCH_DELAY);
            // A later one is by a clock that was wrong.
            end_times.filter(|&end_time| end_time <= time + 2 * URGENT_BATCH_DELAY).max().unwrap_or_default()
        };
        Ok(Some(LibraryPlan { send_time, source: Source::UrgentChat(Invite::from_bytes(secret)) }))
    }

    /// Keeps a backlog of texts from holding back the items that have a deadline, at the price of one id per epoch.
    fn plan_overdue_message(&self, time: Timestamp) -> Result<Option<LibraryPlan>> {
        let sql =
            format!("SELECT EXISTS (SELECT 1 FROM outbox_items WHERE message_sequence IS NULL AND {HAS_DEADLINE})");
        if !self.query_value::<bool>(&sql, [])? && !self.has_silent_message()? {
            return Ok(None);
        }
        let (epoch, (bound_count, silent_count)) = (time.epoch(), self.count_bindings(time.epoch())?);
        let delayed_chats = self.list_delayed_chats(epoch)?;
        let sendable = format!("{PENDING_SILENT} AND NOT has_receipt AND NOT {IS_DELAYED}");
        let sql = format!("SELECT EXISTS (SELECT 1 FROM {sendable} AND priority > 0)");
        if silent_count > 0
            || bound_count >= MESSAGE_LIMIT.into()
            || self.query_value(&sql, (epoch.0, &delayed_chats))?
        {
            return Ok(None);
        }
        let sql = format!(
            "SELECT sequence FROM {sendable} AND time_ms < ?3 AND epoch IS NULL
             AND EXISTS (SELECT 1 FROM outbox_items WHERE message_sequence = outbox.sequence AND ({HAS_DEADLINE} OR {IS_URGENT}))"
        );
        let send_time = epoch.start_time();
        if let Some(sequence) = self.query_optional(&sql, (epoch.0, &delayed_chats, send_time.0), |row| row.get(0))? {
            return Ok(Some(LibraryPlan { send_time, source: Source::OverdueMessage(sequence) }));
        }
        let sql = format!(
            "SELECT channel_secret FROM outbox_items WHERE message_sequence IS NULL AND {HAS_DEADLINE}
             AND queue_time_ms BETWEEN 1 AND ?1 - 1 AND NOT instr(?2, channel_secret)
             ORDER BY queue_time_ms, channel_secret IS NOT (SELECT secret FROM channels WHERE kind = 'devices'), sequence LIMIT 1"
        );
        let secret = self.query_optional(&sql, (send_time.0, &delayed_chats), |row| row.get(0))?;
        Ok(secret.map(|secret| LibraryPlan { send_time, source: Source::UrgentChat(Invite::from_bytes(secret)) }))
    }

    fn plan_due_message(&self, time: Timestamp) -> Result<Option<LibraryPlan>> {
        let is_overdue = self.is_follow_up_overdue(time)?;
        if is_overdue == Some(true) {
            let (bound_count, silent_count) = self.count_bindings(time.epoch())?;
            let unbound_count = self.count_unbound_silent_messages(time.epoch())?;
            // Texts keep their half of the ids.
            if bound_count + unbound_count < MESSAGE_LIMIT.into() && silent_count + unbound_count < TEXT_ID_COUNT {
                return Ok(Some(LibraryPlan { send_time: Timestamp(0), source: Source::DueItems }));
            }
        }
        let due_time = if is_overdue.is_some() { Some(Timestamp(0)) } else { self.find_due_time(time.epoch())? };
        let Some(mut send_time) = due_time else { return Ok(None) };
        let reserved_count = if self.has_due_follow_up(time, true)? { 0 } else { TEXT_ID_COUNT };
        if send_time < time.epoch().end_time() && !self.has_spare_id(time.epoch(), reserved_count)? {
            send_time = time.epoch().end_time();
        }
        Ok(Some(LibraryPlan { send_time, source: Source::DueItems }))
    }

    /// Whether `reserved_count` ids of `epoch` remain after the queued messages and one more.
    fn has_spare_id(&self, epoch: Epoch, reserved_count: usize) -> Result<bool> {
        Ok(usize::from(self.count_free_ids(epoch)?) > reserved_count + self.count_unbound_silent_messages(epoch)?)
    }

    fn count_unbound_silent_messages(&self, epoch: Epoch) -> Result<usize> {
        let sql = format!("SELECT count(*) FROM {PENDING_SILENT} AND epoch IS NOT ?1 AND NOT {IS_DELAYED}");
        self.query_value(&sql, (epoch.0, self.list_delayed_chats(epoch)?))
    }

    /// Returns the earliest due time among the items that are part of no message, as of `epoch`.
    fn find_due_time(&self, epoch: Epoch) -> Result<Option<Timestamp>> {
        let sql = format!("SELECT min({DUE_TIME}) FROM outbox_items WHERE {IS_WAITING}");
        Ok(self
            .query_value::<Option<i64>>(&sql, self.find_device_send_time(epoch)?)?
            .filter(|&time_ms| time_ms < i64::MAX)
            .map(|time_ms| Timestamp(time_ms.cast_unsigned())))
    }

    #[cfg(test)]
    pub(crate) fn find_item_due_time(&self) -> Result<Option<Timestamp>> {
        self.find_due_time(Epoch(0))
    }

    /// Puts a silent message into the outbox for the chat whose item has been due the longest at `time`. The member's
    /// other devices go first.
    fn pack_due_items(&self, time: Timestamp) -> Result<()> {
        let sql = format!(
            "SELECT channel_secret FROM outbox_items WHERE {IS_WAITING} AND {DUE_TIME} <= ?3
             ORDER BY channel_secret IS NOT ?1, due_time_ms, sequence LIMIT 1"
        );
        let (device_secret, device_time_ms) = self.find_device_send_time(time.epoch())?;
        let secret = self.query_optional(&sql, (device_secret, device_time_ms, time.0), |row| row.get(0))?;
        secret.map_or(Ok(()), |secret| self.pack_items(&Invite::from_bytes(secret), time))
    }

    /// Returns the devices' channel, and the time before which no further message without an urgent item may be queued for it
    /// in `epoch`. Waiting for the pending one makes batches.
    fn find_device_send_time(&self, epoch: Epoch) -> Result<(Option<[u8; 32]>, i64)> {
        let Some(channel) = self.find_device_channel()? else { return Ok((None, 0)) };
        let secret = *channel.invite.expose_secret();
        let sql = "SELECT is_pending OR is_held, epoch FROM outbox WHERE channel_secret = ?
                   ORDER BY time_ms DESC, sequence DESC LIMIT ?";
        let latest =
            self.query_rows(sql, (secret, MAX_MESSAGES_PER_EPOCH), |row| <(bool, Option<u64>)>::try_from(row))?;
        // Until the others have this device's push address, their urgent updates cannot wake it.
        let sql = format!(
            "SELECT EXISTS (SELECT 1 FROM outbox_items WHERE channel_secret = ?1 AND message_sequence IS NULL AND {HAS_DEADLINE}
                            AND (kind = ?2 OR queue_time_ms BETWEEN 1 AND ?3 - 1))"
        );
        let is_exempt = || self.query_value::<bool>(&sql, (secret, RECORD_KIND.0, epoch.start_time().0));
        let time_ms = match latest.get(MAX_MESSAGES_PER_EPOCH as usize - 1) {
            _ if latest.iter().any(|&(is_pending, _)| is_pending) => i64::MAX,
            Some(&(_, Some(epoch))) if !is_exempt()? => Epoch(epoch).end_time().0.cast_signed(),
            _ => 0,
        };
        Ok((Some(secret), time_ms))
    }

    /// Notes that the waiting items have been overtaken by a message of `epoch`, and so are overdue in the next.
    pub(super) fn date_waiting_items(&self, epoch: Epoch) -> Result<()> {
        let sql = format!(
            "UPDATE outbox_items SET queue_time_ms = ? WHERE message_sequence IS NULL AND {HAS_DEADLINE} AND queue_time_ms = 0"
        );
        self.execute(&sql, [epoch.start_time().0]).map(drop)
    }

    /// Whether [`Self::release_copies`] would let a copy leave in the epoch of `time`.
    pub(crate) fn has_batched_copies(&self, time: Timestamp) -> Result<bool> {
        let sql =
            "SELECT EXISTS (SELECT 1 FROM outbox_items WHERE message_sequence IS NULL AND due_time_ms = 0 AND kind = ?
                                  AND queue_time_ms NOT BETWEEN 1 AND ? - 1)";
        Ok(self.query_value(sql, (COPY_KIND.0, time.epoch().start_time().0))?
            && self.has_spare_id(time.epoch(), TEXT_ID_COUNT)?)
    }

    /// Makes the waiting copies overdue, because the application may be gone by the next epoch.
    pub(crate) fn release_copies(&self) -> Result<()> {
        let sql = "UPDATE outbox_items SET queue_time_ms = 1 WHERE message_sequence IS NULL AND kind = ?";
        self.execute(sql, [COPY_KIND.0]).map(drop)
    }

    /// Whether a silent message is pending that has an id of the epoch of `time`, or can still get one.
    pub(crate) fn has_sendable_silent_message(&self, time: Timestamp) -> Result<bool> {
        let sql = format!("SELECT EXISTS (SELECT 1 FROM {PENDING_SILENT} AND NOT {IS_DELAYED} AND (?3 OR epoch = ?1))");
        let has_free_id = self.count_bindings(time.epoch())?.0 < MESSAGE_LIMIT.into();
        self.query_value(&sql, (time.epoch().0, self.list_delayed_chats(time.epoch())?, has_free_id))
    }
}
