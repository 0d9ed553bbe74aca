//! Framed, authenticated connections between phones and relays.
//!
//! A connection has two layers, and each is generic over the byte stream below it:
//!
//! - TLS 1.3 with Ed25519 raw public keys ([`connect_as_phone`], [`Endpoint`]). A relay serves phones and other relays
//!   on one port and tells them apart by ALPN, which also selects the highest shared version. Phones are anonymous and never resume a session.
//! - Length-prefixed Protocol Buffers frames ([`Connection`]).

mod address;
mod alpn;
mod connection;
mod error;
mod frame;
mod handshake;
mod no_signal;
mod raw_key;
mod resolver;
mod send_queue;
mod socket;

pub use address::{AddressError, PublicAddress, connect_tcp, connect_with_fallback};
pub use alpn::{Protocol, find_pass};
pub use connection::Connection;
pub use error::TransportError;
pub use frame::{FrameDecoder, FrameLimits, encode_frame};
pub use handshake::{
    ClientStream, Endpoint, Remote, ServerStream, connect_as_phone, connect_with_pass, derive_exporter,
    get_negotiated_version,
};
pub use no_signal::NoSignalStream;
pub use raw_key::PublicKey;
pub use resolver::{apply_dial_timeout, wait_for_lookup};
pub use send_queue::{FrameClass, FrameSender, abort_slowest_connections};
pub use socket::create_socket;
pub use tokio_rustls::TlsStream;

use tokio::io::{AsyncRead, AsyncWrite};

/// Any bidirectional byte stream.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for S {}

/// A type-erased [`ByteStream`].
pub type BoxedStream = Box<dyn ByteStream>;
