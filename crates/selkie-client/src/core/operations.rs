//! What the application asks of the core. [`Client`](crate::Client) documents each operation.

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{ADMISSION_ROOT_AGE, Epoch, KeyList, Pass, RelayId, Shortfall, Timestamp, VERSION_5};
use selkie_voucher::{IssuerPublicKey, Voucher};

use super::activity::PollState;
use super::catch_up::get_readable_epochs;
use super::preparation::RELAYS_PER_HOUR;
use super::{CallId, ClientCore, Goal, Outcome};
use crate::destination::Destination;
use crate::device_state::DeviceState;
use crate::store::{Expiry, Member};
use crate::{CatchUpResult, Environment, Error, Identity, Invite, Membership, Message, Quota, Result, Status, Store};

impl ClientCore {
    /// Stores an identity that the registry holds at `leaf_index`.
    pub fn adopt_identity(&mut self, now: Timestamp, identity: Identity, leaf_index: u32) -> Result<()> {
        let member = Member::new(identity, DeviceState::Active, leaf_index);
        self.update_store(now, |store| store.save_member(&member))
    }

    /// Subscribes to a channel from the time when `invite` was made.
    pub fn join_channel(&mut self, now: Timestamp, name: &str, invite: &Invite) -> Result<()> {
        self.update_store(now, |store| store.add_channel(name, invite, now))
    }

    /// Unsubscribes, and erases the channel's secret and its received, sent and queued messages.
    pub fn leave_channel(&mut self, now: Timestamp, name: &str) -> Result<()> {
        let directory = self.directory.clone();
        self.update_store(now, |store| {
            store.assume_shared_record(name, now)?;
            // No device of release 0.4.0 can connect under this version.
            if directory.versions().get_version(store.load_verified_time()?.unwrap_or_default().epoch()) >= VERSION_5 {
                store.seal_queued_records(&store.find_own_channel(name)?)?;
            }
            store.remove_channel(name)
        })
    }

    /// Replaces a channel's secret from the next epoch on, and returns the new invite. After [`Error::UnconfirmedTime`], a
    /// [catch-up](Self::request_catch_up) confirms the time.
    pub fn rotate_channel(&mut self, now: Timestamp, name: &str) -> Result<Invite> {
        let secret = rand::RngExt::random(&mut self.context.rng);
        self.update_store(now, |store| store.rotate_channel(name, secret, now))
    }

    /// Makes `invite` the channel's secret from its first epoch on.
    pub fn apply_rotation(&mut self, now: Timestamp, name: &str, invite: &Invite) -> Result<()> {
        let network = self.environment().network.clone();
        self.update_store(now, |store| {
            store.apply_rotation(name, invite, now)?;
            store.hold_unwatched_channel(name, &network)
        })
    }

    /// Sends the held messages of a channel under its present secret.
    pub fn release_channel(&mut self, now: Timestamp, name: &str) -> Result<()> {
        self.update_store(now, |store| store.release_channel(name, now))
    }

    /// Unsubscribes, and keeps the channel's history.
    pub fn archive_channel(&mut self, now: Timestamp, name: &str) -> Result<()> {
        self.update_store(now, |store| store.assume_shared_record(name, now).and_then(|()| store.archive_channel(name)))
    }

    /// Starts to register `identity` with a voucher for its owner key. [`Self::take_call_result`] has the result.
    pub fn start_registration(&mut self, now: Timestamp, identity: Identity, voucher: Voucher) -> Result<CallId> {
        let network = self.environment().network.clone();
        let issuer_keys = network.list_issuer_keys(&self.get_key_list());
        let issuer_keys = Vec::from_iter(issuer_keys.iter().flat_map(|der| IssuerPublicKey::from_der(der)));
        let voucher = Voucher { owner_key: identity.owner_key.get_public_key(), ..voucher };
        self.update_store(now, |store| {
            if !store.holds_identity(&identity)? {
                store.save_member(&Member::new(identity.clone(), DeviceState::Unregistered, 0))?;
            }
            // A stored voucher binds the home to its keys.
            let is_valid = issuer_keys.iter().any(|key| voucher.verify(key, &network.id.0).is_ok());
            if is_valid { store.save_voucher(&identity, &voucher.signature) } else { Ok(()) }
        })?;
        let goal = Goal::Register { original: identity.clone(), identity, voucher_signature: voucher.signature };
        Ok(self.start_call(now, goal))
    }

    /// Returns the later key list of the network file and the phone's directory.
    pub(crate) fn get_key_list(&self) -> Arc<KeyList> {
        self.environment().network.select_keys(&self.directory).clone()
    }

    /// Starts to ask for the member's state. [`Self::take_call_result`] has the result.
    pub fn start_refresh(&mut self, now: Timestamp) -> CallId {
        self.start_call(now, Goal::Refresh)
    }

    /// Starts the withdrawal of the stake. [`Self::take_call_result`] has the result.
    pub fn start_withdrawal(&mut self, now: Timestamp) -> Result<CallId> {
        let Member { identity, .. } = self.store().load_registered_member()?;
        Ok(self.start_call(now, Goal::Withdraw(identity)))
    }

    /// Returns the member's state once a call to the registry has ended, which changes [`Self::get_revision`].
    pub fn take_call_result(&mut self, call_id: CallId) -> Option<Result<Membership>> {
        Some(self.take_outcome(call_id)?.map(|outcome| outcome.membership))
    }

    /// Ends a call to the registry, and forgets its result. A request that has left can still take effect.
    pub fn cancel_call(&mut self, now: Timestamp, call_id: CallId) {
        self.set_time(now);
        self.registry_calls.cancel_call(&mut self.context, call_id);
    }

    pub(crate) fn start_call(&mut self, now: Timestamp, goal: Goal) -> CallId {
        self.set_time(now);
        self.registry_calls.start_call(&mut self.context, goal)
    }

    pub(crate) fn take_outcome(&mut self, call_id: CallId) -> Option<Result<Outcome>> {
        self.registry_calls.take_result(call_id)
    }

    /// Goes online even without a channel or a pending message.
    pub fn request_connection(&mut self, now: Timestamp) {
        self.set_time(now);
        (self.is_connection_requested, self.poll_state) = (true, PollState::Working);
    }

    /// Sets whether the phone proves its admissions for the next 23 to 24 hours whenever it is online. The home keeps this.
    pub fn set_admission_preparation(&mut self, now: Timestamp, is_enabled: bool) -> Result<()> {
        self.update_store(now, |store| store.set_admission_preparation(is_enabled))
    }

    /// Proves the missing admissions for the 24 hours from `now`.
    pub fn prepare_admissions(&mut self, now: Timestamp) {
        self.request_connection(now);
        self.context.preparation_goal.request_time = Some(now);
    }

    /// Returns the unspent pass for a dial of `relay_id`. A failing store stops the core, which reports it.
    pub fn find_pass(&self, relay_id: RelayId) -> Option<Pass> {
        self.store().load_pass(relay_id, self.context.get_network_time().hour()).unwrap_or_default()
    }

    /// Whether the call to [`Self::prepare_admissions`] at `request_time` has finished, in any process.
    pub fn has_prepared_admissions(&self, request_time: Timestamp) -> Result<bool> {
        let horizon = self.store().load_clock_offset()?.to_network_time(request_time) + ADMISSION_ROOT_AGE;
        Ok(self.store().list_admitting_relays(horizon - Duration::from_millis(1))?.len() >= RELAYS_PER_HOUR)
    }

    /// Prepares the proof and reserves the id of one upcoming message.
    pub fn prepare(&mut self, now: Timestamp) {
        self.announce_message(now, None);
    }

    /// Like [`Self::prepare`], for a message to the channel of `invite`.
    pub fn prepare_to(&mut self, now: Timestamp, invite: &Invite) {
        self.announce_message(now, Some(Destination::Channel(invite.clone())));
    }

    /// Like [`Self::prepare`], for a message to a joined channel or a contact.
    pub fn prepare_for(&mut self, now: Timestamp, channel: &str) -> Result<()> {
        self.prepare_chat(now, &self.store().find_writable_chat(channel)?)
    }

    /// Like [`Self::prepare_for`], for the chat whose rows in the outbox have the key `chat`.
    pub(crate) fn prepare_chat(&mut self, now: Timestamp, chat: &Invite) -> Result<()> {
        let destination = self.store().find_destination(chat)?;
        self.announce_message(now, destination);
        Ok(())
    }

    /// Clears [`Environment::uses_placeholders`](crate::Environment::uses_placeholders) for later calls to `prepare`.
    pub fn disable_placeholders(&mut self) {
        self.context.environment.uses_placeholders = false;
    }

    #[cfg(test)]
    pub(crate) fn list_announced_tags(&self, epoch: selkie_protocol::Epoch) -> Vec<Option<selkie_protocol::Tag>> {
        self.announcements.list_tags(epoch)
    }

    fn announce_message(&mut self, now: Timestamp, destination: Option<Destination>) {
        self.request_connection(now);
        self.context.record_send();
        if self.online.is_none() {
            self.announcements.retain_recent(now);
        }
        self.announcements.insert(now, destination);
    }

    /// Returns the oldest unread message of `channel`, or of any channel, and leaves it unread.
    pub fn peek_message(&self, channel: Option<&str>) -> Result<Option<Message>> {
        self.store().peek_unread(channel)
    }

    /// Returns the oldest unread message and marks it as read. Each message goes to one caller, in any process.
    pub fn take_message(&self, channel: Option<&str>) -> Result<Option<Message>> {
        while let Some(message) = self.peek_message(channel)? {
            if self.mark_read(&message)? {
                return Ok(Some(message));
            }
        }
        Ok(None)
    }

    /// Marks `message` as read, and returns whether it was unread.
    pub fn mark_read(&self, message: &Message) -> Result<bool> {
        self.store().mark_read(message, self.context.environment.keeps_history)
    }

    /// Returns the result of the latest [`Self::request_catch_up`], or `None` while the phone is not caught up.
    pub fn get_catch_up_result(&self) -> Option<CatchUpResult> {
        let online = self.online.as_ref().filter(|_| self.connectivity.is_caught_up)?;
        Some(if online.catch_up.lacks_confirmation { CatchUpResult::Unconfirmed } else { CatchUpResult::Confirmed })
    }

    /// Returns what is left of the current epoch's quota.
    pub fn get_quota(&self, now: Timestamp) -> Result<Quota> {
        self.store().get_quota(self.store().estimate_network_time(now)?)
    }

    /// See [`crate::Client::list_shortfalls`].
    pub fn list_shortfalls(&self) -> Option<Vec<Shortfall>> {
        // The network file's directory has no seat table.
        let directory = Some(&self.directory).filter(|directory| directory.has_seat_table())?;
        Some(directory.get_roster(self.context.get_network_time().epoch())?.list_shortfalls())
    }

    /// Returns the bytes of membership tree data that this core has received for its identity.
    pub fn count_tree_bytes(&self) -> u64 {
        self.member.as_ref().map_or(0, |(_, roots)| roots.received_bytes)
    }

    /// Returns a summary of the phone's state.
    pub fn get_status(&self, now: Timestamp) -> Result<Status> {
        let store = self.store();
        let channels = store.load_channels()?;
        let reported = store.select_channels(None)?;
        let epochs = get_readable_epochs(&self.context.environment.network, store.estimate_network_time(now)?);
        let missing_epochs = channels.iter().flat_map(|channel| {
            let is_covered =
                |epoch| self.online.as_ref().is_some_and(|online| online.subscriber.covers(epoch, channel));
            channel.list_gaps(epochs.clone()).into_iter().flatten().filter(move |&epoch| !is_covered(Epoch(epoch)))
        });
        Ok(Status {
            membership: self.get_membership()?,
            quota: self.get_quota(now)?,
            is_connected: self.connectivity.is_connected,
            is_subscribed: self.connectivity.is_subscribed,
            missing_epoch_count: missing_epochs.count() as u64,
            expired_epoch_count: store.count_expired(&self.context.environment.network, &reported, Expiry::Expired)?,
            unknown_epoch_count: store.count_expired(&self.context.environment.network, &reported, Expiry::Unknown)?,
            lost_epoch_count: store.count_lost(&self.context.environment.network)?,
            pending_count: store.count_pending()? + store.count_uploads()?,
            unread_count: store.count_unread()?,
            channel_count: store.count_channels()? as u64,
        })
    }

    /// Fails if waiting for the network is pointless: the store or prover has failed, or the member is removed.
    pub(crate) fn check_progress(&self) -> Result<()> {
        if let Some((error, _)) = &self.failure {
            return Err(error.clone());
        }
        if self.online.is_some() {
            return Ok(());
        }
        let membership = self.get_membership()?;
        let is_removed = self.member.as_ref().is_some_and(|(_, roots)| roots.is_removed);
        // A removed member's pending messages are about to be settled.
        if membership == Membership::Active
            || (membership.can_send() && !is_removed)
            || self.store().count_pending()? > 0
        {
            Ok(())
        } else {
            Err(Error::Membership(membership))
        }
    }

    pub(crate) fn store(&self) -> &Store {
        &self.context.store
    }

    pub(crate) fn store_mut(&mut self) -> &mut Store {
        &mut self.context.store
    }

    pub(crate) fn environment(&self) -> &Environment {
        &self.context.environment
    }

    /// Runs `change` in one transaction, and makes the core act on the result.
    pub(crate) fn update_store<T>(&mut self, now: Timestamp, change: impl FnOnce(&Store) -> Result<T>) -> Result<T> {
        self.reload(now);
        self.store().run_transaction(|| change(self.store()))
    }

    fn get_membership(&self) -> Result<Membership> {
        Ok(self.store().load_member()?.map_or(Membership::Unregistered, |member| member.get_membership()))
    }
}
