//! What the application asks of the core about messages and silent items. [`Client`](crate::Client) documents each operation.

use rand::RngExt;
use selkie_protocol::{Timestamp, get_size_class};

use super::ClientCore;
use crate::identity::{derive_uid, derive_uid_key};
use crate::store::{Member, NewItem};
use crate::{
    Error, HistoryEntry, Identity, Invite, ItemKind, Membership, MessageUid, Quota, Result, SendOptions, SendState,
    SilentItem, StopReason, Store,
};

impl ClientCore {
    /// Queues a message for a joined channel or a contact.
    pub fn send(&mut self, now: Timestamp, channel: &str, payload: &[u8]) -> Result<MessageUid> {
        self.enqueue_message(now, |store| store.find_writable_chat(channel), payload, &SendOptions::default(), false)
    }

    /// Queues a message for any channel.
    pub fn send_to(&mut self, now: Timestamp, invite: &Invite, payload: &[u8]) -> Result<MessageUid> {
        self.enqueue_message(now, |store| store.resolve_invite(invite), payload, &SendOptions::default(), false)
    }

    /// Queues a message only if the current epoch has quota for it.
    pub fn try_send(&mut self, now: Timestamp, channel: &str, payload: &[u8]) -> Result<MessageUid> {
        self.enqueue_message(now, |store| store.find_writable_chat(channel), payload, &SendOptions::default(), true)
    }

    /// Like [`Self::send`], with a priority, a lifetime or a replacement key.
    pub fn send_with(
        &mut self,
        now: Timestamp,
        channel: &str,
        payload: &[u8],
        options: &SendOptions,
    ) -> Result<MessageUid> {
        self.enqueue_message(now, |store| store.find_writable_chat(channel), payload, options, false)
    }

    /// Queues a silent item for a joined channel or a contact.
    pub fn send_silent(
        &mut self,
        now: Timestamp,
        channel: &str,
        payload: &[u8],
        options: &SendOptions,
    ) -> Result<MessageUid> {
        let (terms, nonce) = (options.to_terms(now)?, self.context.rng.random());
        self.update_outbox(now, |store| {
            let chat = store.find_writable_chat(channel)?;
            load_active_identity(store)?;
            store.enqueue_application_item(&chat, payload, terms, store.estimate_network_time(now)?, nonce)
        })
    }

    /// Queues a silent item of any `kind`, under the rules for the library's own items.
    pub fn send_item(&mut self, now: Timestamp, channel: &str, kind: ItemKind, content: &[u8]) -> Result<MessageUid> {
        let item = NewItem { kind, content, due_time: Timestamp(0), replacement_key: None };
        let nonce = self.context.rng.random();
        self.update_store(now, |store| store.enqueue_item(&store.find_writable_chat(channel)?, item, nonce))
    }

    /// Stops a message or item unless a share of it has left, and returns whether this home will never have sent it.
    pub fn cancel_message(&mut self, now: Timestamp, id: MessageUid) -> Result<bool> {
        self.online.iter_mut().for_each(|online| online.transfers.is_stale = true);
        self.update_outbox(now, |store| store.cancel_message(id))
    }

    /// Returns why a message or item was stopped, if it was.
    pub fn get_stop_reason(&self, id: MessageUid) -> Result<Option<StopReason>> {
        self.store().get_stop_reason(id)
    }

    /// Returns the oldest `limit` unread silent items of `channel`, or of all chats.
    pub fn list_silent_items(&self, channel: Option<&str>, limit: usize) -> Result<Vec<SilentItem>> {
        self.store().list_unread_items(channel, limit)
    }

    /// Erases silent items that [`Self::list_silent_items`] has returned.
    pub fn mark_items_read(&self, items: &[SilentItem]) -> Result<()> {
        self.store().mark_items_read(items)
    }

    /// Returns the last `limit` sent and received messages of `channel`, oldest first.
    pub fn list_history(&self, channel: &str, limit: usize) -> Result<Vec<HistoryEntry>> {
        self.store().list_history(channel, None, limit)
    }

    /// Returns the state of a queued message or item.
    pub fn get_send_state(&self, id: MessageUid) -> Result<SendState> {
        self.store().get_send_state(id)
    }

    /// Returns whether a message is pending because the network is overloaded.
    pub fn is_deferred(&self, id: MessageUid) -> Result<bool> {
        self.store().is_deferred(id)
    }

    /// Calls `find_invite` under the write lock, so that no other process can leave the channel before the commit.
    pub(super) fn enqueue_message(
        &mut self,
        now: Timestamp,
        find_invite: impl FnOnce(&Store) -> Result<Invite>,
        payload: &[u8],
        options: &SendOptions,
        requires_quota: bool,
    ) -> Result<MessageUid> {
        get_size_class(payload.len())?;
        let (terms, nonce) = (options.to_terms(now)?, self.context.rng.random());
        self.update_outbox(now, |store| {
            let invite = &find_invite(store)?;
            let (identity, time) = (load_active_identity(store)?, store.estimate_network_time(now)?);
            if requires_quota && let Quota { remaining: 0, epoch, resets_in, .. } = store.get_quota(time)? {
                return Err(Error::QuotaExhausted { epoch, resets_in });
            }
            let uid = derive_uid(
                &derive_uid_key(identity.owner_key.expose_seed()),
                nonce,
                &store.find_latest_invite(invite)?,
                payload,
            );
            store.enqueue_record_updates(Some(invite), time)?;
            store.insert_outgoing(uid, invite, Some(payload), terms, time).map(|()| uid)
        })
    }

    /// Like [`Self::update_store`], for a `change` of nothing but the outbox.
    fn update_outbox<T>(&mut self, now: Timestamp, change: impl FnOnce(&Store) -> Result<T>) -> Result<T> {
        let result = self.store().run_transaction(|| change(self.store()))?;
        // The commit shows that the disk has room again.
        self.failure.take_if(|(error, _)| matches!(error, Error::Database(_)));
        self.request_connection(now);
        self.context.revision += 1;
        if let Some(online) = &mut self.online {
            online.sender.is_outbox_changed = true;
        }
        Ok(result)
    }
}

fn load_active_identity(store: &Store) -> Result<Identity> {
    let Member { identity, state, .. } = store.load_registered_member()?;
    match state.to_membership() {
        Membership::Active => Ok(identity),
        membership => Err(Error::Membership(membership)),
    }
}
