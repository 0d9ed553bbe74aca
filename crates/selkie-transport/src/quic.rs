//! The phone's hop over QUIC: the same raw public keys, and the same frames on one bidirectional stream.
//!
//! It has no flood protection, so no relay listens with it. `examples/phone_hop.rs` compares it with TCP.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{ClientConfig, EndpointConfig, Incoming, RecvStream, SendStream, ServerConfig, TransportConfig};
use tokio::io::{Join, join};

use crate::handshake::create_client_config;
use crate::{Endpoint, PHONE_ALPN, PublicKey};

/// A proxy's timeout for a silent member.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// The byte stream of a QUIC connection, which ends when it is dropped.
pub type QuicStream = Join<RecvStream, SendStream>;

/// A phone's UDP socket. Each connection has its own, so that two relays see no common port.
pub struct QuicSocket(quinn::Endpoint);

impl QuicSocket {
    /// Moves the connection to a new socket. The relay learns that both addresses belong to one phone.
    pub fn migrate_connection(&self) -> io::Result<()> {
        self.0.rebind(bind_socket(self.0.local_addr()?)?)
    }
}

/// Authenticates the relay with `relay_key`. The handshake carries nothing that links two connections of one phone.
pub async fn connect_quic(address: SocketAddr, relay_key: &PublicKey) -> io::Result<(QuicStream, QuicSocket)> {
    let tls = QuicClientConfig::try_from(create_client_config(relay_key, &[PHONE_ALPN])).map_err(io::Error::other)?;
    let mut config = ClientConfig::new(Arc::new(tls));
    config.transport_config(create_transport_config()).token_store(Arc::new(quinn::NoneTokenStore));
    let endpoint =
        quinn::Endpoint::new(EndpointConfig::default(), None, bind_socket(address)?, Arc::new(quinn::TokioRuntime))?;
    // rustls sends no SNI for an IP address.
    let connection = endpoint.connect_with(config, address, "0.0.0.0").map_err(io::Error::other)?.await?;
    let (writer, reader) = connection.open_bi().await?;
    Ok((join(reader, writer), QuicSocket(endpoint)))
}

/// Listens for phones on a UDP port.
pub fn listen_quic(endpoint: &Endpoint, address: SocketAddr) -> io::Result<quinn::Endpoint> {
    let tls = QuicServerConfig::try_from(endpoint.phone_config.clone()).map_err(io::Error::other)?;
    let mut config = ServerConfig::with_crypto(Arc::new(tls));
    config.transport_config(create_transport_config());
    quinn::Endpoint::server(config, address)
}

/// Answers a handshake, and waits for the phone's first bytes.
pub async fn accept_quic(incoming: Incoming) -> io::Result<QuicStream> {
    let (writer, reader) = incoming.await?.accept_bi().await?;
    Ok(join(reader, writer))
}

/// Turns off what an idle connection would hold or send.
fn create_transport_config() -> Arc<TransportConfig> {
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(1u8.into())
        .max_concurrent_uni_streams(0u8.into())
        .datagram_receive_buffer_size(None)
        .mtu_discovery_config(None)
        .allow_spin(false)
        .max_idle_timeout(Some(IDLE_TIMEOUT.try_into().expect("IDLE_TIMEOUT fits in 62 bits")));
    Arc::new(config)
}

/// Binds any port, in the family of `address`.
fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    match address {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
    }
}
