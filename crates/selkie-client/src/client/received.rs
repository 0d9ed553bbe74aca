//! Reading received messages and the history, and learning of those that expired unread.

use std::pin::pin;

use futures_util::future::{Either, select};
use selkie_protocol::Epoch;

use super::{Client, Role, State};
use crate::home::claims::{Claim, ClaimKey, RELEASE_POLL_INTERVAL};
use crate::home::ownership::Request;
use crate::store::Expiry;
use crate::{ExpiredPeriod, HistoryCursor, HistoryEntry, Message, MessageUid, Result, SortKey};

/// An unread message that [`Client::claim_message`] and [`Client::receive`] skip, in all processes, while this value lives.
pub struct ClaimedMessage {
    _claim: Claim,
    message: Message,
}

enum ScanResult {
    Claimed(ClaimedMessage),
    /// The keys of all unread messages, which other readers have claimed.
    Skipped(Vec<ClaimKey>),
}

impl ClaimedMessage {
    /// The message, which stays unread until [`Client::mark_read`].
    pub fn message(&self) -> &Message {
        &self.message
    }
}

impl Client {
    /// Waits for the oldest unread message of `channel`, or of any channel, and marks it as read. The phone's own
    /// messages arrive too. Cancelling the call loses nothing. It waits while the client is [suspended](Self::suspend).
    pub async fn receive(&self, channel: Option<&str>) -> Result<Message> {
        let claimed = self.wait_for_claim(channel, |state, message| state.core.mark_read(message)).await?;
        self.announce_read_marks(true);
        Ok(claimed.message)
    }

    /// Like [`Self::receive`], but the message stays unread until [`Self::mark_read`], and so survives a crash. Concurrent
    /// calls return the same message.
    pub async fn peek(&self, channel: Option<&str>) -> Result<Message> {
        self.wait_for(|state| state.core.peek_message(channel)).await
    }

    /// Like [`Self::peek`], for concurrent readers: it skips the messages that are claimed.
    pub async fn claim_message(&self, channel: Option<&str>) -> Result<ClaimedMessage> {
        self.wait_for_claim(channel, |state, message| state.core.store().is_unread(message)).await
    }

    /// Waits for the oldest message that can be claimed. `confirm` returns whether it was still unread under the claim.
    async fn wait_for_claim(
        &self,
        channel: Option<&str>,
        confirm: fn(&State, &Message) -> Result<bool>,
    ) -> Result<ClaimedMessage> {
        let (claims, mut skipped_keys) = (&self.shared.claims, Vec::new());
        loop {
            let scan = self.wait_for(|state| {
                // The process may be frozen at any moment, and must hold no lock then.
                if state.role == Role::Suspended && !state.is_driver_stopped {
                    return Ok(None);
                }
                let (mut keys, mut previous) = (Vec::new(), None);
                while let Some(message) = state.core.store().find_unread(channel, previous.as_ref())? {
                    let key = ClaimKey::from(&message);
                    match claims.try_claim(key)? {
                        Some(claim) if confirm(state, &message)? => {
                            return Ok(Some(ScanResult::Claimed(ClaimedMessage { _claim: claim, message })));
                        }
                        Some(_) => {}
                        None => keys.push(key),
                    }
                    previous = Some(message);
                }
                Ok((keys != skipped_keys).then_some(ScanResult::Skipped(keys)))
            });
            // Unlike `tokio::select!`, this never yields before the scan, which `now_or_never` depends on.
            let result = match select(pin!(scan), pin!(self.wait_for_release(&skipped_keys))).await {
                Either::Left((result, _)) => result?,
                Either::Right(_) => ScanResult::Skipped(Vec::new()),
            };
            match result {
                ScanResult::Claimed(claimed) => return Ok(claimed),
                ScanResult::Skipped(keys) => skipped_keys = keys,
            }
        }
    }

    /// Waits until one of `keys` is not claimed or the client is suspended, or for ever if there are none.
    async fn wait_for_release(&self, keys: &[ClaimKey]) {
        if keys.is_empty() {
            return std::future::pending().await;
        }
        // The caller's next claim reports an error.
        let is_released = |&key| !matches!(self.shared.claims.try_claim(key), Ok(None));
        loop {
            tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
            let state = self.shared.lock_state();
            if state.role == Role::Suspended || keys.iter().any(is_released) {
                return;
            }
        }
    }

    /// Marks `entries` of the history of `channel` as read, for an app that displays the history.
    pub fn mark_entries_read(&self, channel: &str, entries: &[HistoryEntry]) -> Result<()> {
        self.read_store(|store| store.mark_entries_read(channel, entries, self.environment().keeps_history))
            .map(|had_unread| self.announce_read_marks(had_unread))
    }

    /// Marks a message that [`Self::peek`] returned as read.
    pub fn mark_read(&self, message: &Message) -> Result<()> {
        let was_unread = self.shared.lock_state().core.mark_read(message);
        was_unread.map(|was_unread| self.announce_read_marks(was_unread))
    }

    /// An app that marks the visible entries at each notification would loop if one without a change were sent.
    fn announce_read_marks(&self, has_changed: bool) {
        self.shared.changes.send_if_modified(|()| has_changed);
        // The other processes poll the database.
        if let Some(ownership) = self.shared.ownership.as_ref().filter(|ownership| has_changed && !ownership.is_held())
        {
            ownership.send_request(Request::Notify);
        }
    }

    /// Puts a message that [`Self::receive`] returned back, so that the next call returns it again.
    pub fn mark_unread(&self, message: &Message) -> Result<()> {
        self.update_store(|store| store.mark_unread(message))
    }

    /// Erases the message `id` of `channel` from this home's files, and returns whether it was there. It is not delivered again.
    /// Other subscribers and devices keep it. A pending message is stopped, and so is a download of its file. A saved file stays.
    ///
    /// Any writer can reuse an id. If several messages have it, the call fails with [`Error::AmbiguousMessageId`](crate::Error::AmbiguousMessageId).
    pub fn delete_message(&self, channel: &str, id: MessageUid) -> Result<bool> {
        self.run_small_deletion(|store| store.delete_message(channel, id))
    }

    /// Like [`Self::delete_message`], for the one message that has both `id` and `sort_key`.
    pub fn delete_message_at(&self, channel: &str, id: MessageUid, sort_key: SortKey) -> Result<bool> {
        self.run_small_deletion(|store| store.delete_matching_message(channel, id, Some(sort_key)))
    }

    /// Returns the last `limit` sent and received messages of `channel`, oldest first.
    pub fn list_history(&self, channel: &str, limit: usize) -> Result<Vec<HistoryEntry>> {
        self.read_store(|store| store.list_history(channel, None, limit))
    }

    /// Like [`Self::list_history`], for the messages before the entry that has `cursor`.
    pub fn list_history_before(&self, channel: &str, cursor: HistoryCursor, limit: usize) -> Result<Vec<HistoryEntry>> {
        self.read_store(|store| store.list_history(channel, Some(cursor), limit))
    }

    /// Returns the oldest retained epoch that is not yet read completely in some channel, or `None` without a channel.
    /// Every accepted message of the epochs before it has been received, unless it has [expired](Self::list_expired).
    /// It can move back, because an epoch is read again after a late rollback of its stores.
    pub fn find_first_incomplete_epoch(&self) -> Result<Option<Epoch>> {
        self.read_store(|store| store.find_first_incomplete_epoch(&self.environment().network))
    }

    /// Returns the periods of `channel`, or of all channels, whose messages the network deleted before this phone had read
    /// them, as of the last contact with the network. Those of one channel are in order.
    pub fn list_expired(&self, channel: Option<&str>) -> Result<Vec<ExpiredPeriod>> {
        self.read_store(|store| store.list_expired(&self.environment().network, channel, Expiry::Expired))
    }

    /// Like [`Self::list_expired`], for the periods of which nobody can tell whether they could hold messages: the expired time
    /// between an invite's verified start and its date, or before the join if it has no date, and the epochs that a
    /// restore of the registry has left uncertain.
    pub fn list_unknown(&self, channel: Option<&str>) -> Result<Vec<ExpiredPeriod>> {
        self.read_store(|store| store.list_expired(&self.environment().network, channel, Expiry::Unknown))
    }

    /// Returns the periods of `channel`, or of all channels, from which accepted messages may be missing, because too many of
    /// their stores have left or lost their disks. [`Self::wait_until_caught_up`] does not wait for those messages. A
    /// period leaves this list when the network recovers it, or when it [expires](Self::list_expired).
    pub fn list_lost(&self, channel: Option<&str>) -> Result<Vec<ExpiredPeriod>> {
        self.read_store(|store| store.find_lost(&self.environment().network, channel))
    }

    /// Removes `period`, and its channel's earlier expired ones, from [`Self::list_expired`] and [`Self::list_unknown`]. Call it
    /// once the user was told.
    pub fn dismiss_expired(&self, period: &ExpiredPeriod) -> Result<()> {
        self.update_store(|store| store.dismiss_expired(&self.environment().network, period))
    }
}
