//! Push: the calls and their types.

use selkie_client as client;
pub use selkie_client::{PushEndpoint, PushState, PushStatus};

use crate::{Client, ContactRequest, Message, Result};

/// Where the device's push service takes its pushes.
#[uniffi::remote(Enum)]
pub enum PushEndpoint {
    /// A Web Push or UnifiedPush endpoint. The library has the keys, and takes each push's body as it arrives.
    WebPush { url: String },
    /// The same where the platform has the keys `p256dh` and `auth`, and passes each push to the app decrypted.
    WebPushWithKeys { url: String, public_key: Vec<u8>, auth_secret: Vec<u8> },
    /// Apple's service, with the device token in hexadecimal.
    Apns { token: String },
    /// Firebase Cloud Messaging.
    Fcm { token: String },
}

/// How far this device's registration has come.
#[uniffi::remote(Enum)]
pub enum PushState {
    /// The device has no registration, or the gateway has dropped its endpoint.
    Disabled,
    /// The gateway has sent a test push, which `handle_push` has not seen yet.
    Testing,
    /// The gateway wakes the device.
    Enabled,
}

/// A summary of this device's push.
#[uniffi::remote(Record)]
pub struct PushStatus {
    /// The state of the registration.
    pub state: PushState,
    /// The chats that have not been told yet how to wake this device, or to stop.
    pub unshared_count: u64,
    /// The names of the muted chats.
    pub muted_chats: Vec<String>,
    /// The names of the chats with more devices than one text can wake.
    pub crowded_chats: Vec<String>,
}

/// What a push has announced.
#[derive(uniffi::Record)]
pub struct PushResult {
    /// The messages to show, oldest first. They stay unread, and no later push returns them.
    pub messages: Vec<Message>,
    /// The same for requests to the published address.
    pub requests: Vec<ContactRequest>,
    /// If false, more messages may be waiting, which the next push or catch-up fetches.
    pub is_complete: bool,
}

impl From<client::PushResult> for PushResult {
    fn from(client::PushResult { messages, requests, is_complete }: client::PushResult) -> Self {
        let messages = messages.into_iter().map(Into::into).collect();
        Self { messages, requests: requests.into_iter().map(Into::into).collect(), is_complete }
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Has the directory's gateway `gateway_name` wake this device at `endpoint`. Call it at each start of the app. For a new
    /// endpoint it returns `Testing`, and `handle_push` completes the registration when the test push arrives.
    pub async fn enable_push(&self, gateway_name: String, endpoint: PushEndpoint) -> Result<PushState> {
        self.run_in_background(async move |client| client.enable_push(&gateway_name, &endpoint).await).await
    }

    /// Has the gateway forget this device.
    pub async fn disable_push(&self) -> Result<()> {
        self.run_in_background(async move |client| client.disable_push().await).await
    }

    /// Sets whether a chat's texts wake this device. They still arrive.
    pub fn set_muted(&self, chat: String, is_muted: bool) -> Result<()> {
        Ok(self.0.set_muted(&chat, is_muted)?)
    }

    /// Returns the state of this device's push.
    pub fn get_push_status(&self) -> Result<PushStatus> {
        Ok(self.0.get_push_status()?)
    }

    /// Waits until the gateway and every chat know how to wake this device, and its latest texts have woken all that they
    /// can. It needs a connection, and tells about ten chats a minute. In the state `Testing` it first waits for the test push.
    pub async fn wait_until_push_flushed(&self) -> Result<()> {
        self.run_in_background(async move |client| client.wait_until_push_flushed().await).await
    }
}
