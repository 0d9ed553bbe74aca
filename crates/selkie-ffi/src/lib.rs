//! Kotlin, Swift and Python bindings of [`selkie_client::Client`]. They convert types, and keep the work of
//! asynchronous calls off the caller's thread.
//!
//! The wrappers in `bindings/` add what needs the foreign language: `create`, `receive`, `handle_push`, and cancellation in Swift.

mod attachments;
mod changes;
mod channel_changes;
mod contacts;
mod continuation_queue;
mod error;
mod invites;
mod message_claim;
mod outbox;
mod pending_client;
mod pending_push;
mod pending_receive;
mod push;
mod settings;
mod types;

use std::time::SystemTime;

pub use attachments::{Attachment, Download, DownloadState, OutgoingFile, Upload, UploadState, parse_attachment};
pub use changes::ChangeWatcher;
pub use contacts::{Contact, ContactRequest, ContactState};
pub use error::SelkieError;
pub use message_claim::MessageClaim;
pub use outbox::{SendOptions, SilentItem};
pub use pending_client::{HomeOptions, PendingClient};
pub use pending_push::PendingPush;
pub use pending_receive::PendingReceive;
pub use push::{PushEndpoint, PushResult, PushState, PushStatus};
pub use selkie_client::DeviceLink;
use selkie_protocol::Timestamp;
use tokio::task::JoinSet;
pub use types::{
    CatchUpResult, ExpiredPeriod, HistoryCursor, HistoryEntry, Membership, Message, Quota, RebuildReport, SendState,
    Status,
};

uniffi::setup_scaffolding!("selkie");

/// The two parts of an identity code: a `key` of 73 characters, and a `file` that is useless without it.
#[uniffi::remote(Record)]
pub struct DeviceLink {
    pub key: String,
    pub file: Vec<u8>,
}

type Result<T> = std::result::Result<T, SelkieError>;

/// One identity with its channels, outbox and received messages. It is safe to share between threads. The methods that are not
/// asynchronous use only the local database.
#[derive(uniffi::Object)]
pub struct Client(selkie_client::Client);

impl Client {
    /// Runs `call` on the library's thread, and aborts it if the caller is cancelled. uniffi polls a future on the caller's
    /// thread, where an fsync or a wait for the client's lock would block an event loop.
    async fn run_in_background<T: Send + 'static, U: From<T>, F>(
        &self,
        call: impl FnOnce(selkie_client::Client) -> F,
    ) -> Result<U>
    where
        F: Future<Output = selkie_client::Result<T>> + Send + 'static,
    {
        let mut task = JoinSet::from_iter([call(self.0.clone())]);
        Ok(task.join_next().await.expect("the set has a task").expect("the client does not panic")?.into())
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Gets a voucher from the issuer with `credential`, such as an invitation code, and joins the network. Repeating
    /// the call continues the same registration.
    pub async fn register(&self, credential: Option<String>) -> Result<()> {
        self.run_in_background(async move |client| client.register(credential.as_deref()).await).await
    }

    /// Starts the withdrawal of the stake, or reports how far it has come. It cannot be undone.
    pub async fn withdraw(&self) -> Result<Membership> {
        self.run_in_background(async move |client| client.withdraw().await).await
    }

    /// Asks the network for the member's current state.
    pub async fn refresh_membership(&self) -> Result<Membership> {
        self.run_in_background(async move |client| client.refresh_membership().await).await
    }

    /// Spends a refunded stake on a new identity in this home.
    pub async fn claim_refund(&self) -> Result<()> {
        self.run_in_background(async move |client| client.claim_refund().await).await
    }

    /// Returns the identity and the channels as a secret code. Whoever has it is a device of the member for good.
    pub fn export_identity(&self) -> Result<String> {
        Ok(self.0.export_identity()?)
    }

    /// Writes the keys, channels and messages to the file `path`, outside any home. The app may use the client meanwhile.
    pub fn write_backup(&self, path: String) -> Result<()> {
        Ok(self.0.write_backup(path.as_ref())?)
    }

    /// Returns the report of the last rebuild of a damaged database, until `dismiss_rebuild_report`.
    pub fn get_rebuild_report(&self) -> Result<Option<RebuildReport>> {
        Ok(self.0.get_rebuild_report()?.map(Into::into))
    }

    /// Deletes the result of `get_rebuild_report`. Call it once the user was told.
    pub fn dismiss_rebuild_report(&self) -> Result<()> {
        Ok(self.0.dismiss_rebuild_report()?)
    }

    /// Makes this home another device of an exported identity, and joins its channels.
    pub fn import_identity(&self, code: String) -> Result<()> {
        Ok(self.0.import_identity(&code)?)
    }

    /// Like `export_identity`, as an encrypted file and a key that fits a QR code however many channels there are.
    pub fn export_device_link(&self) -> Result<DeviceLink> {
        Ok(DeviceLink::from_code(&self.0.export_identity()?))
    }

    /// Like `import_identity`, for the result of `export_device_link`.
    pub fn import_device_link(&self, link: DeviceLink) -> Result<()> {
        self.import_identity(link.to_code()?)
    }

    /// Creates and joins a channel, and returns its invite code.
    pub fn create_channel(&self, name: String) -> Result<String> {
        Ok(self.0.create_channel(&name)?.to_code())
    }

    /// Joins the channel of `invite_code` under a local `name`, and reads from the time when the invite was made.
    pub fn join_channel(&self, name: String, invite_code: String) -> Result<()> {
        Ok(self.0.join_channel(&name, &invite_code.parse()?)?)
    }

    /// Leaves a channel, and erases its secret and its messages, queued ones included.
    pub fn leave_channel(&self, name: String) -> Result<()> {
        Ok(self.0.leave_channel(&name)?)
    }

    /// Returns the names of the joined channels.
    pub fn list_channels(&self) -> Result<Vec<String>> {
        Ok(self.0.list_channels()?)
    }

    /// Fails unless a channel or contact has this `name`.
    pub fn check_chat(&self, name: String) -> Result<()> {
        Ok(self.0.check_chat(&name)?)
    }

    /// Returns the invite code of a joined channel.
    pub fn get_invite(&self, name: String) -> Result<String> {
        Ok(self.0.get_invite(&name)?.to_code())
    }

    /// Prepares the proof and reserves the id of one message. Call it when the user starts to type.
    pub fn prepare(&self) {
        self.0.prepare();
    }

    /// Like `prepare`, for a message to a joined channel, which makes some sends faster.
    pub fn prepare_for(&self, channel: String) -> Result<()> {
        Ok(self.0.prepare_for(&channel)?)
    }

    /// Makes later calls to `prepare` reserve no id, which costs each message a round trip. Call it first if the
    /// process's memory can be snapshotted and run twice.
    pub fn disable_placeholders(&self) {
        self.0.disable_placeholders();
    }

    /// Puts up to 64 KiB into the durable outbox and returns the message's id. Without quota it waits there.
    pub fn send(&self, channel: String, payload: Vec<u8>) -> Result<Vec<u8>> {
        Ok(self.0.send(&channel, &payload)?.0.into())
    }

    /// Like `send`, but without quota it fails and queues nothing.
    pub fn try_send(&self, channel: String, payload: Vec<u8>) -> Result<Vec<u8>> {
        Ok(self.0.try_send(&channel, &payload)?.0.into())
    }

    /// Like `wait_until_settled`, but it returns `Pending` as soon as an overloaded network has deferred the message.
    pub async fn wait_until_answered(&self, id: Vec<u8>) -> Result<SendState> {
        let id = types::parse_id(&id)?;
        self.run_in_background(async move |client| client.wait_until_answered(id).await).await
    }

    /// Waits until the sent message `id` is accepted, rejected or unconfirmed.
    pub async fn wait_until_settled(&self, id: Vec<u8>) -> Result<SendState> {
        let id = types::parse_id(&id)?;
        self.run_in_background(async move |client| client.wait_until_settled(id).await).await
    }

    /// Waits for the oldest unread message of `channel`, or of any channel. It stays unread until `mark_read`.
    pub async fn peek(&self, channel: Option<String>) -> Result<Message> {
        self.run_in_background(async move |client| client.peek(channel.as_deref()).await).await
    }

    /// Marks a message that `peek` returned as read.
    pub fn mark_read(&self, message: Message) -> Result<()> {
        Ok(self.0.mark_read(&message.try_into()?)?)
    }

    /// Puts a message that was read back, so that `receive` returns it again.
    pub fn mark_unread(&self, message: Message) -> Result<()> {
        Ok(self.0.mark_unread(&message.try_into()?)?)
    }

    /// Marks `entries` of the history of `channel` as read, for an app that displays the history.
    pub fn mark_entries_read(&self, channel: String, entries: Vec<HistoryEntry>) -> Result<()> {
        let entries = entries.into_iter().map(TryInto::try_into).collect::<Result<Vec<_>>>()?;
        Ok(self.0.mark_entries_read(&channel, &entries)?)
    }

    /// Erases the message `id` of `channel` from this home's files, and returns whether it was there. It is not delivered again.
    /// Other subscribers and devices keep it. A pending message is stopped, and so is a download of its file. A saved file stays.
    ///
    /// Any writer can reuse an id. If several messages have it, the call fails.
    pub fn delete_message(&self, channel: String, id: Vec<u8>) -> Result<bool> {
        Ok(self.0.delete_message(&channel, types::parse_id(&id)?)?)
    }

    /// Like `delete_message`, for the one message that has both `id` and `sort_key`.
    pub fn delete_message_at(&self, channel: String, id: Vec<u8>, sort_key: String) -> Result<bool> {
        Ok(self.0.delete_message_at(&channel, types::parse_id(&id)?, sort_key.parse()?)?)
    }

    /// Returns the oldest retained epoch that is not yet read completely in some channel, or nothing without a channel.
    pub fn find_first_incomplete_epoch(&self) -> Result<Option<u64>> {
        Ok(self.0.find_first_incomplete_epoch()?.map(|epoch| epoch.0))
    }

    /// Returns the last `limit` sent and received messages of `channel`, oldest first.
    pub fn list_history(&self, channel: String, limit: u32) -> Result<Vec<HistoryEntry>> {
        Ok(self.0.list_history(&channel, limit as usize)?.into_iter().map(Into::into).collect())
    }

    /// Like `list_history`, for the messages before the entry that has `cursor`.
    pub fn list_history_before(&self, channel: String, cursor: HistoryCursor, limit: u32) -> Result<Vec<HistoryEntry>> {
        Ok(self.0.list_history_before(&channel, cursor, limit as usize)?.into_iter().map(Into::into).collect())
    }

    /// Returns the periods of `channel`, or of all channels, whose messages expired before this phone had read them.
    pub fn list_expired(&self, channel: Option<String>) -> Result<Vec<ExpiredPeriod>> {
        Ok(self.0.list_expired(channel.as_deref())?.into_iter().map(Into::into).collect())
    }

    /// Returns the periods of `channel`, or of all channels, from which messages may be missing because relays have lost
    /// them. Each stays in this list until the network recovers it, or it expires.
    pub fn list_lost(&self, channel: Option<String>) -> Result<Vec<ExpiredPeriod>> {
        Ok(self.0.list_lost(channel.as_deref())?.into_iter().map(Into::into).collect())
    }

    /// Like `list_expired`, for the periods in which the channel may not have existed yet, or which a restore of the
    /// registry has left uncertain.
    pub fn list_unknown(&self, channel: Option<String>) -> Result<Vec<ExpiredPeriod>> {
        Ok(self.0.list_unknown(channel.as_deref())?.into_iter().map(Into::into).collect())
    }

    /// Removes `period`, and its channel's earlier ones, from `list_expired` and `list_unknown`.
    pub fn dismiss_expired(&self, period: ExpiredPeriod) -> Result<()> {
        Ok(self.0.dismiss_expired(&period.into())?)
    }

    /// Returns the membership, the quota and the numbers of queued and unread messages.
    pub fn get_status(&self) -> Result<Status> {
        Ok(self.0.get_status()?.into())
    }

    /// Returns what is left of the current epoch's quota.
    pub fn get_quota(&self) -> Result<Quota> {
        Ok(self.0.get_quota()?.into())
    }

    /// Waits until a relay has admitted the phone.
    pub async fn wait_until_connected(&self) -> Result<()> {
        self.run_in_background(async move |client| client.wait_until_connected().await).await
    }

    /// Returns the placement rules that the network cannot meet. Returns nothing until the phone has seen a checkpoint.
    pub fn list_shortfalls(&self) -> Option<Vec<types::Shortfall>> {
        Some(self.0.list_shortfalls()?.into_iter().map(Into::into).collect())
    }

    /// Returns why the latest attempt to connect has failed or was refused, if it was. The library keeps trying.
    pub fn get_dial_error(&self) -> Option<String> {
        self.0.get_dial_error().map(|error| error.to_string())
    }

    /// Closes all connections until `go_online`. Call it before the app is suspended. Sends still queue, and `receive`
    /// waits.
    pub fn go_offline(&self) {
        self.0.suspend();
    }

    /// Reconnects, sends what is queued and catches up.
    pub fn go_online(&self) {
        self.0.resume();
    }

    /// Waits until the phone has every message that was accepted before the call, as far as its stores answer. A
    /// background task calls it between `go_online` and `go_offline`. It keeps waiting while the phone is offline.
    /// The result says whether enough stores have answered to rule out a lie, or that a period is lost or has expired.
    pub async fn wait_until_caught_up(&self) -> Result<CatchUpResult> {
        self.run_in_background(async move |client| client.wait_until_caught_up().await).await
    }

    /// Waits until each queued message is settled or needs the quota of a later epoch. A background task calls it before
    /// `go_offline`. It keeps waiting while the phone is offline. With `end_id`, it waits only for the messages before that one.
    #[uniffi::method(default(end_id = None))]
    pub async fn wait_until_flushed(&self, end_id: Option<Vec<u8>>) -> Result<()> {
        let end_id = end_id.as_deref().map(types::parse_id).transpose()?;
        self.run_in_background(async move |client| client.wait_until_flushed(end_id).await).await
    }

    /// Returns when a sleeping device should wake and call `handle_alarm`, or nothing if the client needs no alarm.
    pub fn get_next_deadline(&self) -> Result<Option<SystemTime>> {
        Ok(self.0.get_next_deadline()?.map(|time| types::convert_time(time.0)))
    }

    /// Does the work that has become due while the device slept, and returns the next deadline. Keep the device awake until
    /// it returns, which takes at most 10 s.
    pub async fn handle_alarm(&self) -> Result<Option<SystemTime>> {
        let deadline: Option<Timestamp> =
            self.run_in_background(async move |client| client.handle_alarm().await).await?;
        Ok(deadline.map(|time| types::convert_time(time.0)))
    }

    /// Waits until the phone can connect during the next 24 hours without computing a proof. Call it before `go_offline`.
    pub async fn prepare_admissions(&self) -> Result<()> {
        self.run_in_background(async move |client| client.prepare_admissions().await).await
    }

    /// Tells the library whether the app is in the background, and whether pushes wake it there.
    pub fn set_activity_mode(&self, mode: selkie_client::ActivityMode) {
        self.0.set_activity_mode(mode);
    }

    /// Waits until the phone is subscribed and has read its time offline. The last 90 s can follow a moment later. Unlike
    /// `wait_until_caught_up`, it sends no request of its own.
    pub async fn wait_until_resumed(&self) -> Result<()> {
        self.run_in_background(async move |client| client.wait_until_resumed().await).await
    }

    /// Reconnects at once. Call it when the device changes its network.
    pub fn handle_network_change(&self) {
        self.0.handle_network_change();
    }
}
