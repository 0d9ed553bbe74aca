//! The phone library of the Selkie relay network. `docs/client.md` describes its behavior and limits.
//!
//! ```no_run
//! # async fn example() -> selkie_client::Result<()> {
//! use std::path::Path;
//!
//! let client = selkie_client::Client::create(Path::new("home"), Path::new("network.toml"))?;
//! client.register(None).await?;
//! let invite = client.create_channel("friends")?;
//! println!("invite: {}", invite.to_code());
//!
//! let id = client.send("friends", b"hello")?;
//! println!("{:?}", client.wait_until_settled(id).await?);
//! let message = client.receive(Some("friends")).await?;
//! assert_eq!(message.payload, b"hello");
//! # Ok(())
//! # }
//! ```
//!
//! | Type | For |
//! |---|---|
//! | [`Client`] | Applications. It never sends two messages under one `message_id`. |
//! | [`ClientCore`] | Simulators: the same logic as a state machine, without sockets or clocks. |
//! | [`Session`] | Tools and tests: one connection that sends whatever it is given. |

mod attachment;
mod client;
mod code;
mod contact;
mod content;
mod core;
mod destination;
mod device_link;
mod device_state;
mod draw;
mod environment;
mod error;
mod home;
mod identity;
mod invite;
mod order;
mod progress;
mod proof;
mod push;
mod reader_key;
mod redial;
mod rollback_counts;
mod rotation;
mod send_options;
mod session;
mod socks;
mod store;
#[cfg(feature = "testing")]
pub mod testing;
mod timing;
mod tree;
mod types;
mod view;

pub use selkie_protocol::{DomainKind, Shortfall};
pub use selkie_transport::{BoxedStream, ByteStream};

pub use self::attachment::{
    Attachment, Download, DownloadId, DownloadState, MAX_ATTACHMENT_BYTES, MAX_PREVIEW_BYTES, MAX_TRANSFERS,
    OutgoingFile, SourceFile, Upload, UploadState,
};
pub use self::client::{ClaimedMessage, Client, HomeOptions};
pub use self::code::CodeError;
pub use self::contact::{
    Contact, ContactRequest, ContactState, EstablishedContact, MAX_CONTACT_REQUESTS, MAX_CONTACTS, MAX_REQUEST_BYTES,
};
pub use self::content::{Content, Item, ItemKind, MAX_ITEM_BYTES, MAX_ITEMS};
pub use self::core::{
    Action, ActivityMode, CallId, ClientCore, ConnectionId, Connectivity, Event, ProofId, TlsExporter, WakeupState,
};
pub use self::device_link::DeviceLink;
pub use self::environment::{Clock, DialFuture, Dialer, Environment, SharedCache, SystemClock, TcpDialer};
pub use self::error::{Error, Result};
pub use self::home::{HomeKey, find_database, set_lock_wait_hook};
pub use self::identity::Identity;
pub use self::invite::{Invite, MessageUid};
pub use self::order::{BurstPosition, SortKey, Stamp};
pub use self::proof::{Groth16Source, PreparedProof, ProofSource};
pub use self::push::{PushEndpoint, PushResult, PushState, PushStatus};
pub use self::reader_key::ReaderKey;
pub use self::rotation::MAX_ROTATIONS;
pub use self::send_options::{MAX_REPLACEMENT_KEY_BYTES, Priority, SendOptions, StopReason};
pub use self::session::{Replies, Session};
pub use self::socks::Socks5Proxy;
pub use self::store::{HISTORY_RETENTION, MAX_CHANNEL_NAME_BYTES, MAX_CHANNELS, MAX_PENDING_MESSAGES, Store};
pub use self::tree::MemberPath;
pub use self::types::{
    CatchUpResult, ExpiredPeriod, HistoryCursor, HistoryEntry, Membership, Message, Quota, RebuildReport, SendState,
    SilentItem, Status,
};
pub use self::view::NetworkView;
