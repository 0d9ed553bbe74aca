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
