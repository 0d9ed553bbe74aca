//! Push on the phone.
//!
//! A device registers with a gateway and gets *handles*. It shares one in each chat as a signed [record](record), and senders
//! attach a [token](recipients) for it to each text. A push then names the chat and the text, and the device reads that one tag.

pub(crate) mod recipients;
pub(crate) mod record;

use selkie_protocol::push::DeviceSecret;
use selkie_protocol::wire::{self, push_endpoint};

use crate::{ContactRequest, Message};

/// Where the device's push service takes its pushes.
#[derive(Clone, PartialEq, Eq)]
pub enum PushEndpoint {
    /// A Web Push or UnifiedPush endpoint. The library has the keys, and takes each push's body as it arrives.
    WebPush {
        /// The endpoint's URL.
        url: String,
    },
    /// The same where the platform has the keys, and passes each push to the app decrypted.
    WebPushWithKeys {
        /// The endpoint's URL.
        url: String,
        /// The subscription's `p256dh`: an uncompressed P-256 point.
        public_key: Vec<u8>,
        /// The subscription's `auth`: 16 bytes.
        auth_secret: Vec<u8>,
    },
    /// Apple's service.
    Apns {
        /// The device token in hexadecimal.
        token: String,
    },
    /// Firebase Cloud Messaging.
    Fcm {
        /// The registration token.
        token: String,
    },
}

impl PushEndpoint {
    pub(crate) fn to_wire(&self, secret: &DeviceSecret) -> wire::PushEndpoint {
        let service = match self.clone() {
            Self::WebPush { url } => return secret.build_web_push_endpoint(url),
            Self::WebPushWithKeys { url, public_key, auth_secret } => {
                let (public_key, auth_secret) = (public_key.into(), auth_secret.into());
                push_endpoint::Service::WebPush(wire::WebPushEndpoint { url, public_key, auth_secret })
            }
            Self::Apns { token } => push_endpoint::Service::ApnsToken(token),
            Self::Fcm { token } => push_endpoint::Service::FcmToken(token),
        };
        wire::PushEndpoint { service: Some(service) }
    }
}

/// How far this device's registration has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PushState {
    /// The device has no registration, or the gateway has dropped its endpoint.
    Disabled,
    /// The gateway has sent a test push, which [`Client::handle_push`](crate::Client::handle_push) has not seen yet.
    Testing,
    /// The gateway wakes the device.
    Enabled,
}

impl PushState {
    /// The state in lower case, as the database stores it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Disabled => "disabled",
            Self::Testing => "testing",
            Self::Enabled => "enabled",
        }
    }
}

/// A summary of this device's push.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PushStatus {
    /// The state of the registration.
    pub state: PushState,
    /// The chats that have not been told yet how to wake this device, or to stop. That needs a connection and spare quota.
    pub unshared_count: u64,
    /// The names of the muted chats.
    pub muted_chats: Vec<String>,
    /// The names of the chats with more devices than one text can wake. The chat is large, or a member has invented devices.
    pub crowded_chats: Vec<String>,
}

/// What a push has announced.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PushResult {
    /// At most 64 messages to show, oldest first. They stay unread, and no other call returns them as a push's again.
    pub messages: Vec<Message>,
    /// The same for requests to the published address.
    pub requests: Vec<ContactRequest>,
    /// If false, more messages may be waiting, which the next push or catch-up fetches.
    pub is_complete: bool,
}
