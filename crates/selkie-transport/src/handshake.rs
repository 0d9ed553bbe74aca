//! TLS 1.3 handshakes. Callers apply their own timeouts.

use std::{
    io,
    net::Ipv4Addr,
    sync::{Arc, LazyLock},
};

use rustls::{
    AlertDescription, ClientConfig, ServerConfig,
    client::{AlwaysResolvesClientRawPublicKeys, Resumption},
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::ServerName,
    server::{
        Acceptor, AlwaysResolvesServerRawPublicKeys, NoClientAuth, NoServerSessionStorage, danger::ClientCertVerifier,
    },
    sign::CertifiedKey,
    version::TLS13,
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use crate::{
    PublicKey, TransportError,
    raw_key::{RawKeyVerifier, create_certified_key, parse_public_key},
};

/// Names the protocol between a phone and its proxy, and its version.
pub const PHONE_ALPN: &[u8] = b"selkie-phone/2";
/// Names the protocol between relays, and its version.
pub const RELAY_ALPN: &[u8] = b"selkie-relay/3";
/// A relay of wire version 1 closes a connection that does not offer this without an alert, as a flooded relay does. So a
/// dialer offers it last, and refuses a relay that selects it.
const OUTDATED_PHONE_ALPN: &[u8] = b"selkie-phone/1";
const OUTDATED_RELAY_ALPN: &[u8] = b"selkie-relay/1";
const ALPN_PREFIX: &[u8] = b"selkie-";

/// The dialing end of a TLS connection.
pub type ClientStream<S> = tokio_rustls::client::TlsStream<S>;
/// The accepting end of a TLS connection.
pub type ServerStream<S> = tokio_rustls::server::TlsStream<S>;

/// One key exchange group rules out HelloRetryRequest and fixes what a handshake can cost a relay.
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    use aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
    Arc::new(CryptoProvider {
        cipher_suites: vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
});

/// Who dialed an accepted connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remote {
    Phone,
    /// The holder of this key. The caller checks that it belongs to a relay of the network.
    Relay(PublicKey),
}

/// One packet, so that a probe does not wait for 16 KiB of a slow upload that shares its TLS record.
const MAX_PHONE_RECORD_BYTES: usize = 1200;

/// Authenticates the relay with `relay_key`. The handshake carries nothing that links two connections of one phone.
pub async fn connect_as_phone<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    relay_key: &PublicKey,
) -> Result<ClientStream<S>, TransportError> {
    let mut config = create_client_config(relay_key, &[PHONE_ALPN, OUTDATED_PHONE_ALPN]);
    config.max_fragment_size = Some(MAX_PHONE_RECORD_BYTES);
    run_client_handshake(stream, config).await
}

/// A relay's TLS identity, with which it accepts connections and dials other relays.
pub struct Endpoint {
    key: Arc<CertifiedKey>,
    phone_config: Arc<ServerConfig>,
    relay_config: Arc<ServerConfig>,
}

impl Endpoint {
    /// Creates the identity whose Ed25519 private key is `signing_seed`.
    pub fn new(signing_seed: &[u8; 32]) -> Self {
        let key = create_certified_key(signing_seed);
        let phone_config = create_server_config(&key, Arc::new(NoClientAuth), PHONE_ALPN);
        let relay_config = create_server_config(&key, create_verifier(None), RELAY_ALPN);
        Self { key, phone_config, relay_config }
    }

    /// The key that remotes must expect.
    pub fn public_key(&self) -> PublicKey {
        parse_public_key(&self.key.cert[0]).expect("the endpoint's key is an Ed25519 key")
    }

    /// Authenticates the relay with `relay_key`, and this relay to it.
    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
        relay_key: &PublicKey,
    ) -> Result<ClientStream<S>, TransportError> {
        let mut config = create_client_config(relay_key, &[RELAY_ALPN, OUTDATED_RELAY_ALPN]);
        config.client_auth_cert_resolver = Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.key.clone()));
        run_client_handshake(stream, config).await
    }

    /// Answers a handshake. Anything but a ClientHello with a Selkie ALPN fails before any public-key operation.
    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> Result<(ServerStream<S>, Remote), TransportError> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let hello = handshake.client_hello();
        let config = match hello.alpn().into_iter().flatten().find(|protocol| protocol.starts_with(ALPN_PREFIX)) {
            Some(RELAY_ALPN) => &self.relay_config,
            // rustls answers any other version with the alert `no_application_protocol`.
            Some(_) => &self.phone_config,
            None => return Err(TransportError::UnsupportedProtocol),
        };
        let stream = handshake.into_stream(config.clone()).await.map_err(classify_error)?;
        let remote = match stream.get_ref().1.peer_certificates() {
            Some([spki, ..]) => Remote::Relay(parse_public_key(spki).map_err(io::Error::other)?),
            _ => Remote::Phone,
        };
        Ok((stream, remote))
    }
}

async fn run_client_handshake<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    config: ClientConfig,
) -> Result<ClientStream<S>, TransportError> {
    // The key identifies the relay. rustls requires a name, and sends no SNI for an IP address.
    let server_name = ServerName::from(std::net::IpAddr::V4(Ipv4Addr::UNSPECIFIED));
    let stream = TlsConnector::from(Arc::new(config)).connect(server_name, stream).await.map_err(classify_error)?;
    if matches!(stream.get_ref().1.alpn_protocol(), Some(OUTDATED_PHONE_ALPN | OUTDATED_RELAY_ALPN)) {
        return Err(TransportError::OutdatedRelay);
    }
    Ok(stream)
}

fn classify_error(error: io::Error) -> TransportError {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::NoApplicationProtocol) => TransportError::UnsupportedProtocol,
        Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => TransportError::VersionRefused,
        _ => error.into(),
    }
}

fn create_verifier(expected_key: Option<PublicKey>) -> Arc<RawKeyVerifier> {
    Arc::new(RawKeyVerifier { algorithms: PROVIDER.signature_verification_algorithms, expected_key })
}

fn create_client_config(relay_key: &PublicKey, protocols: &[&[u8]]) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .dangerous()
        .with_custom_certificate_verifier(create_verifier(Some(*relay_key)))
        .with_no_client_auth();
    config.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
    config.resumption = Resumption::disabled();
    config
}

fn create_server_config(
    key: &Arc<CertifiedKey>,
    verifier: Arc<dyn ClientCertVerifier>,
    protocol: &[u8],
) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key.clone())));
    config.alpn_protocols = vec![protocol.to_vec()];
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

#[cfg(test)]
mod tests {
    use tokio::io::duplex;
    use tokio_rustls::TlsAcceptor;

    use super::*;

    const PIPE_BYTES: usize = 4096;

    #[tokio::test]
    async fn phone_and_relay_name_a_relay_of_wire_version_1() {
        let (relay, dialer) = (Endpoint::new(&[1; 32]), Endpoint::new(&[2; 32]));
        let phone_config = create_server_config(&relay.key, Arc::new(NoClientAuth), b"selkie-phone/1");
        let relay_config = create_server_config(&relay.key, create_verifier(None), b"selkie-relay/1");
        let ([phone_pipe, relay_pipe], relay_key) = ([PIPE_BYTES; 2].map(duplex), relay.public_key());
        let results = tokio::join!(
            connect_as_phone(phone_pipe.0, &relay_key),
            dialer.connect(relay_pipe.0, &relay_key),
            TlsAcceptor::from(phone_config).accept(phone_pipe.1),
            TlsAcceptor::from(relay_config).accept(relay_pipe.1)
        );
        assert!(matches!(results, (Err(TransportError::OutdatedRelay), Err(TransportError::OutdatedRelay), ..)));
    }

    #[tokio::test]
    async fn another_wire_version_gets_an_alert_and_another_protocol_gets_nothing() {
        let relay = Endpoint::new(&[1; 32]);
        for (protocol, expects_alert) in
            [("selkie-phone/1", true), ("selkie-relay/1", true), ("selkie-relay/2", true), ("h2", false)]
        {
            let config = create_client_config(&relay.public_key(), &[protocol.as_bytes()]);
            let (near, far) = duplex(PIPE_BYTES);
            let (dialed, accepted) = tokio::join!(run_client_handshake(near, config), relay.accept(far));
            assert_eq!(matches!(dialed.unwrap_err(), TransportError::VersionRefused), expects_alert, "{protocol}");
            assert!(matches!(accepted, Err(TransportError::UnsupportedProtocol)), "{protocol}");
        }
    }
}
