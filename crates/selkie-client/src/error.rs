//! The library's error type.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Epoch, NetworkError, Rejection, RejectionCode, RetryClass, UpgradeRequired};
use selkie_rln::{TreeError, WitnessError};
use selkie_transport::TransportError;
use selkie_voucher::IssuerError;

use crate::{CodeError, Membership};

/// The result of the library's operations.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation failed. No variant holds a key, tag, leaf index or message.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// [`Client::create`](crate::Client::create) never ran for this directory.
    #[error("{} is not a Selkie home: register first", .0.display())]
    NoHome(PathBuf),
    /// The client's database is no longer the one in its home directory. The client has stopped for good.
    #[error("the home's database was deleted, moved or replaced while it was open; open the home again")]
    HomeReplaced,
    /// SQLite has found the home's database damaged. The next opening checks it, and [rebuilds](crate::RebuildReport) it.
    #[error("the home's database is damaged ({0}); open the home again to rebuild it")]
    HomeDamaged(Arc<rusqlite::Error>),
    /// The home's `client.sqlite` cannot be imported. Do not delete it unchecked: until its first import, it is the only
    /// database of a home from before 0.4.0.
    #[error("cannot import {}: {detail}", path.display())]
    BackupRefused { path: PathBuf, detail: String },
    /// The home needs [`HomeOptions::key`](crate::HomeOptions::key). It stays intact.
    #[error("the home is encrypted, and no key was given")]
    MissingHomeKey,
    /// The home stays intact.
    #[error("the home is encrypted with another key")]
    WrongHomeKey,
    /// The bytes are no [`HomeKey`](crate::HomeKey).
    #[error("the home's key has {length} bytes, expected 32")]
    InvalidHomeKey { length: usize },
    /// A file of the home directory is inaccessible.
    #[error("cannot access {}: {cause}", path.display())]
    File { path: PathBuf, cause: Arc<io::Error> },
    /// SQLite failed, for example on a full disk.
    #[error("database: {0}")]
    Database(Arc<rusqlite::Error>),
    /// A newer release wrote the database.
    #[error("database version {version} is not supported, expected {supported}")]
    UnsupportedStoreVersion { version: u32, supported: u32 },
    /// The network has activated a protocol version that this release lacks. The home stays intact.
    #[error(transparent)]
    UpgradeRequired(#[from] UpgradeRequired),
    /// The network file is unusable.
    #[error("{0}")]
    Network(Arc<NetworkError>),
    /// The home directory or identity code was made for a different network file.
    #[error("the home directory or identity code belongs to another network")]
    WrongNetwork,
    /// The proving key is unreadable, damaged, or not the one that the network file pins.
    #[error("proving key {}: {detail}", path.display())]
    ProvingKey { path: PathBuf, detail: String },
    /// The prover refused its input.
    #[error("proof: {0}")]
    Witness(Arc<WitnessError>),
    /// The text is no [`Socks5Proxy`](crate::Socks5Proxy).
    #[error("the proxy is not socks5://[USER:PASSWORD@]HOST:PORT: {0}")]
    InvalidProxy(String),
    /// An invite or identity code is invalid.
    #[error(transparent)]
    Code(#[from] CodeError),
    /// The operation needs another state of the membership.
    #[error("the membership is {0}")]
    Membership(Membership),
    /// A home holds one identity.
    #[error("the home directory already holds another identity")]
    IdentityExists,
    /// Replacing the home's identity would destroy the stake that its registration may have cost.
    #[error(
        "the home directory holds an unfinished registration that may have cost a stake: repeat it, or use another home"
    )]
    RegistrationUnfinished,
    /// The channel name is empty, too long, or has a control character.
    #[error(
        "a channel name or contact name must have 1 to {} bytes and no control character",
        crate::MAX_CHANNEL_NAME_BYTES
    )]
    InvalidChannelName,
    /// No channel or contact has this name.
    #[error("no channel is named {0:?}, and no contact")]
    UnknownChannel(String),
    /// The name is taken by another channel.
    #[error("channel {0:?} already exists")]
    ChannelExists(String),
    /// The invite's channel was joined under this other name.
    #[error("the invite's channel is already joined under the name {0:?}")]
    ChannelJoined(String),
    /// The operation needs a channel that is not archived.
    #[error("channel {0:?} is archived: join it again first")]
    ChannelArchived(String),
    /// The invite has no first epoch.
    #[error("the invite does not come from a rotation of a channel's secret")]
    NotARotation,
    /// The invite's first epoch is over an hour ahead.
    #[error(
        "the rotation's first_epoch {first_epoch} is after {max_epoch}: check the clock of this phone and of its maker"
    )]
    RotationTooLate { first_epoch: Epoch, max_epoch: Epoch },
    /// The phone's clock does not agree with a recent contact with the network. The client connects, and the call can be repeated.
    #[error("the network's time is not confirmed: connect to the network, and repeat the call")]
    UnconfirmedTime,
    /// The operation needs a channel.
    #[error("{0:?} is a contact, not a channel")]
    NotAChannel(String),
    /// No contact has this name.
    #[error("no contact is named {0:?}")]
    UnknownContact(String),
    /// The name is taken by a contact.
    #[error("contact {0:?} already exists")]
    ContactExists(String),
    /// The contact is blocked.
    #[error("contact {0:?} is blocked")]
    ContactBlocked(String),
    /// This member has accepted the invite, or written to the published address, under this name.
    #[error("this code was already used for the contact {0:?}")]
    ContactCodeUsed(String),
    /// The invite or published address is this member's own.
    #[error("this member has made the code itself: give it to the other person")]
    OwnContactCode,
    /// No listed request has this id.
    #[error("no contact request has the id {0:?}")]
    UnknownContactRequest(String),
    /// An argument has too many bytes.
    #[error("{name} has more than {limit} bytes")]
    TooLong { name: &'static str, limit: usize },
    /// The text of a contact request is too long.
    #[error("the request's text has {length} bytes, and at most {} are allowed", crate::MAX_REQUEST_BYTES)]
    RequestTooLong { length: usize },
    /// Another change of the inbox would make the phone read more old ones than this.
    #[error("{limit} old inboxes are still in use: wait for the contacts that use them, or block those")]
    TooManyOldInboxes { limit: usize },
    /// No message in the outbox has this id.
    #[error("no sent message has this id")]
    UnknownMessage,
    /// A writer has reused the id of another message of the chat.
    #[error("{count} messages of this chat have this id: select one by its sort key")]
    AmbiguousMessageId { count: usize },
    /// A text is not the `Display` form of a [`SortKey`](crate::SortKey).
    #[error("a sort key has 32 hexadecimal digits")]
    InvalidSortKey,
    /// A file or its preview is too large, or its media type is malformed.
    #[error("invalid attachment: {0}")]
    InvalidAttachment(String),
    /// See [`UploadState::Failed`](crate::UploadState::Failed).
    #[error("the file was not sent: {0}")]
    UploadFailed(String),
    /// No download has this id.
    #[error("no download has this id")]
    UnknownDownload,
    /// See [`DownloadState::Lost`](crate::DownloadState::Lost).
    #[error("the file has expired, or the relays have no intact copy: ask the sender for it again")]
    AttachmentLost,
    /// See [`DownloadState::Failed`](crate::DownloadState::Failed).
    #[error("the download has failed: {0}")]
    DownloadFailed(String),
    /// A queue or table is at its named maximum.
    #[error("{name} is at its limit of {limit}")]
    LimitReached { name: &'static str, limit: usize },
    /// Every `message_id` of the epoch is used or reserved.
    #[error("no quota is left in epoch {epoch}; the next usable epoch starts in {} s", resets_in.as_millis().div_ceil(1000))]
    QuotaExhausted { epoch: Epoch, resets_in: Duration },
    /// The issuer gave no voucher.
    #[error(transparent)]
    Issuer(Arc<IssuerError>),
    /// The network's directory has no push gateway with this name or id.
    #[error("the network has no push gateway {0:?}")]
    UnknownGateway(String),
    /// The connection to the push gateway failed.
    #[error("push gateway connection: {0}")]
    Gateway(Arc<TransportError>),
    /// The payload is damaged or forged, or is for a registration that this home does not have.
    #[error("the payload is not a push from this home's gateway")]
    InvalidPush,
    /// The connection to a relay failed.
    #[error("relay connection: {0}")]
    Transport(Arc<TransportError>),
    /// A relay gave no answer in time.
    #[error("no answer from the network within {} s", .0.as_secs())]
    Timeout(Duration),
    /// The task that does the network work has ended. Queued messages leave once the home is opened again.
    #[error("the client's background task has panicked or its runtime has shut down; open the home again")]
    DriverStopped,
    /// A relay refused the request, its answer was invalid, or the request was invalid before it left.
    #[error(transparent)]
    Refused(#[from] Rejection),
}

impl Error {
    /// Whether the same call can succeed later without any other change.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Transport(_) | Self::Gateway(_) | Self::Timeout(_) | Self::QuotaExhausted { .. } => true,
            Self::UnconfirmedTime => true,
            Self::Refused(rejection) => rejection.code.retry_class() != RetryClass::Never,
            Self::Issuer(error) => error.is_retryable(),
            _ => false,
        }
    }

    pub(crate) fn from_io(path: &Path, cause: impl Into<io::Error>) -> Self {
        Self::File { path: path.into(), cause: Arc::new(cause.into()) }
    }
}

/// Shares each cause, so that one failure can reach every waiting caller.
macro_rules! convert_shared {
    ($($variant:ident($cause:ty)),+) => {$(
        impl From<$cause> for Error {
            fn from(cause: $cause) -> Self {
                Self::$variant(Arc::new(cause))
            }
        }
    )+};
}

convert_shared!(
    Database(rusqlite::Error),
    Network(NetworkError),
    Witness(WitnessError),
    Issuer(IssuerError),
    Transport(TransportError)
);

pub(crate) fn reject_tree_data(error: TreeError) -> Rejection {
    Rejection::malformed(format!("tree data: {error}"))
}

/// An invalid reply is the fault of one relay, so the request can be retried through another.
pub(crate) fn make_retryable(rejection: Rejection) -> Rejection {
    Rejection { code: RejectionCode::Unreachable, ..rejection }
}

pub(crate) fn reject_unexpected_reply() -> Rejection {
    Rejection::malformed("the reply does not match the request's kind")
}
