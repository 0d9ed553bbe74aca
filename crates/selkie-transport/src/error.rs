//! The crate's error type.

use std::io;

/// Why a connection failed. No variant holds an address or the content of a frame.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The byte stream failed, or TLS did.
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the remote offered no supported ALPN protocol; it runs an incompatible version")]
    UnsupportedProtocol,
    #[error("the relay speaks wire version 1: its operator must upgrade it")]
    OutdatedRelay,
    #[error("the relay has refused this wire version: upgrade the older of the two programs")]
    VersionRefused,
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
    /// Whether a dial has failed because the relay speaks another wire version.
    pub fn is_version_mismatch(&self) -> bool {
        matches!(self, Self::OutdatedRelay | Self::VersionRefused)
    }
}
