//! The crate's error type.

use std::io;

use crate::resolver::LookupError;

/// Why a connection failed. No variant holds an address or the content of a frame.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The byte stream failed, or TLS did.
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the remote supports no Selkie protocol version of this program")]
    UnsupportedProtocol,
    #[error("the relay's protocol version is too old: its operator must upgrade it")]
    OutdatedRelay,
    #[error("upgrade this program: its protocol version is too old for the relay")]
    OutdatedProgram,
    #[error("frame length {length} exceeds the maximum of {maximum} bytes")]
    FrameTooLarge { length: usize, maximum: usize },
    #[error("the stream ended inside a frame")]
    TruncatedFrame,
    #[error("malformed frame: {0}")]
    MalformedFrame(#[from] prost::DecodeError),
    /// The remote does not read fast enough. The connection is closed, because a frame was lost.
    #[error("the send queue exceeds the maximum of {maximum} bytes")]
    SendQueueFull { maximum: usize },
    #[error("the connection is closed")]
    Closed,
}

impl TransportError {
    /// Whether a dial has failed because the host name has no known address.
    pub fn is_lookup_failure(&self) -> bool {
        matches!(self, Self::Io(error) if error.get_ref().is_some_and(|cause| cause.is::<LookupError>()))
    }

    /// Whether a dial has failed because the two programs share no protocol version.
    pub fn is_version_mismatch(&self) -> bool {
        matches!(self, Self::OutdatedRelay | Self::OutdatedProgram)
    }
}
