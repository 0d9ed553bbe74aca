//! TLS 1.3 handshakes. Callers apply their own timeouts.

use std::{
    io,
    net::Ipv4Addr,
    ops::RangeInclusive,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicUsize, Ordering},
    },
};

use rustls::{
    AlertDescription, ClientConfig, CommonState, ServerConfig,
    client::{AlwaysResolvesClientRawPublicKeys, Resumption},
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::ServerName,
    server::{
        Acceptor, AlwaysResolvesServerRawPublicKeys, NoClientAuth, NoServerSessionStorage, danger::ClientCertVerifier,
    },
    sign::CertifiedKey,
    version::TLS13,
};
use selkie_protocol::{Pass, get_supported_versions};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use crate::{
    PublicKey, TransportError,
    alpn::{PASS_PREFIX, Protocol, UPGRADE_ALPN, name_key},
    raw_key::{RawKeyVerifier, create_certified_key, parse_public_key},
};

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
    connect_with_pass(stream, relay_key, None).await
}

/// Like [`connect_as_phone`], with `pass` in the clear in the ClientHello. Offer each pass only until one handshake completes.
pub async fn connect_with_pass<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    relay_key: &PublicKey,
    pass: Option<Pass>,
) -> Result<ClientStream<S>, TransportError> {
    let mut config = create_client_config(relay_key, Protocol::Phone.list_offers(get_supported_versions()));
    config.alpn_protocols.extend(pass.map(|pass| [PASS_PREFIX, &pass].concat()));
    config.max_fragment_size = Some(MAX_PHONE_RECORD_BYTES);
    run_client_handshake(stream, config).await
}

/// A relay's TLS identity, with which it accepts connections and dials other relays.
pub struct Endpoint {
    /// One for each key. A dialer gets the one that it asks for.
    identities: Vec<Identity>,
    /// The one with which this relay dials.
    selected_index: AtomicUsize,
    versions: RangeInclusive<u32>,
}

struct Identity {
    key: Arc<CertifiedKey>,
    public_key: PublicKey,
    phone_config: Arc<ServerConfig>,
    relay_config: Arc<ServerConfig>,
}

impl Identity {
    fn new(signing_seed: &[u8; 32], versions: &RangeInclusive<u32>) -> Self {
        let key = create_certified_key(signing_seed);
        let create_config =
            |verifier, protocol: Protocol| create_server_config(&key, verifier, protocol.list_names(versions.clone()));
        Self {
            public_key: parse_public_key(&key.cert[0]).expect("the endpoint's key is an Ed25519 key"),
            phone_config: create_config(Arc::new(NoClientAuth), Protocol::Phone),
            relay_config: create_config(create_verifier(None), Protocol::Relay),
            key,
        }
    }
}

impl Endpoint {
    /// Creates the identity whose Ed25519 private key is `signing_seed`.
    pub fn new(signing_seed: &[u8; 32]) -> Self {
        Self::with_versions(signing_seed, get_supported_versions())
    }

    /// Creates the identity with all keys of a relay.
    pub fn from_keys(keys: &selkie_protocol::RelayKeys) -> Self {
        let versions = get_supported_versions();
        let identities = Vec::from_iter(keys.list_versions().map(|keys| Identity::new(keys.expose_seed(), &versions)));
        Self { selected_index: AtomicUsize::new(identities.len() - 1), identities, versions }
    }

    fn with_versions(signing_seed: &[u8; 32], versions: RangeInclusive<u32>) -> Self {
        Self { identities: vec![Identity::new(signing_seed, &versions)], selected_index: AtomicUsize::new(0), versions }
    }

    /// Dials with `public_key` from now on. Returns false if the endpoint lacks it.
    pub fn select_key(&self, public_key: &PublicKey) -> bool {
        let index = self.identities.iter().position(|identity| identity.public_key == *public_key);
        index.inspect(|&index| self.selected_index.store(index, Ordering::Relaxed)).is_some()
    }

    fn get_selected(&self) -> &Identity {
        &self.identities[self.selected_index.load(Ordering::Relaxed)]
    }

    /// The key with which the endpoint dials.
    pub fn public_key(&self) -> PublicKey {
        self.get_selected().public_key
    }

    /// Authenticates the relay with `relay_key`, and this relay to it.
    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
        relay_key: &PublicKey,
    ) -> Result<ClientStream<S>, TransportError> {
        let mut config = create_client_config(relay_key, Protocol::Relay.list_offers(self.versions.clone()));
        config.client_auth_cert_resolver =
            Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.get_selected().key.clone()));
        run_client_handshake(stream, config).await
    }

    /// Answers a handshake. Anything but a ClientHello with a Selkie ALPN fails before any public-key operation.
    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> Result<(ServerStream<S>, Remote), TransportError> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let hello = handshake.client_hello();
        let offers = hello.alpn().into_iter().flatten().filter_map(Protocol::parse);
        let (protocol, version) =
            offers.max_by_key(|(_, version)| *version).ok_or(TransportError::UnsupportedProtocol)?;
        let is_requested = |identity: &&Identity| {
            hello.alpn().into_iter().flatten().any(|name| name == name_key(&identity.public_key))
        };
        let identity = self.identities.iter().find(is_requested).unwrap_or(self.get_selected());
        // rustls answers offers that the configuration lacks with the alert `no_application_protocol`.
        let mut config = match protocol {
            Protocol::Phone => identity.phone_config.clone(),
            Protocol::Relay => identity.relay_config.clone(),
        };
        if version < *self.versions.start() {
            Arc::make_mut(&mut config).alpn_protocols = vec![UPGRADE_ALPN.to_vec()];
        }
        let mut stream = handshake.into_stream(config).await.map_err(classify_error)?;
        if get_negotiated_version(stream.get_ref().1).is_none() {
            stream.shutdown().await?;
            return Err(TransportError::UnsupportedProtocol);
        }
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
    if stream.get_ref().1.alpn_protocol() == Some(UPGRADE_ALPN) {
        return Err(TransportError::OutdatedProgram);
    }
    get_negotiated_version(stream.get_ref().1).ok_or(TransportError::UnsupportedProtocol)?;
    Ok(stream)
}

/// Returns the TLS exporter of `stream`: a secret that both ends share, and that no other connection has.
pub fn derive_exporter<S>(stream: &ClientStream<S>) -> Result<[u8; 32], TransportError> {
    let result = stream.get_ref().1.export_keying_material([0; 32], b"EXPORTER-selkie-placeholder", None);
    Ok(result.map_err(io::Error::other)?)
}

/// Returns the protocol version of an established connection.
pub fn get_negotiated_version(state: &CommonState) -> Option<u32> {
    Some(Protocol::parse(state.alpn_protocol()?)?.1)
}

fn classify_error(error: io::Error) -> TransportError {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::NoApplicationProtocol) => TransportError::UnsupportedProtocol,
        Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => TransportError::OutdatedRelay,
        _ => error.into(),
    }
}

fn create_verifier(expected_key: Option<PublicKey>) -> Arc<RawKeyVerifier> {
    Arc::new(RawKeyVerifier { algorithms: PROVIDER.signature_verification_algorithms, expected_key })
}

fn create_client_config(relay_key: &PublicKey, protocols: Vec<Vec<u8>>) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .dangerous()
        .with_custom_certificate_verifier(create_verifier(Some(*relay_key)))
        .with_no_client_auth();
    config.alpn_protocols = protocols;
    config.alpn_protocols.push(name_key(relay_key));
    config.resumption = Resumption::disabled();
    config
}

fn create_server_config(
    key: &Arc<CertifiedKey>,
    verifier: Arc<dyn ClientCertVerifier>,
    protocols: Vec<Vec<u8>>,
) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key.clone())));
    // rustls selects the first of these that the dialer offers.
    config.alpn_protocols = protocols;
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

    /// Returns the version that both ends have negotiated, or the dialer's error.
    async fn negotiate_version(offers: Vec<Vec<u8>>, relay: &Endpoint) -> Result<u32, TransportError> {
        let mut config = create_client_config(&relay.public_key(), offers);
        if config.alpn_protocols.iter().any(|offer| offer.starts_with(b"selkie-relay")) {
            let key = create_certified_key(&[2; 32]);
            config.client_auth_cert_resolver = Arc::new(AlwaysResolvesClientRawPublicKeys::new(key));
        }
        let (near, far) = duplex(PIPE_BYTES);
        let (dialed, accepted) = tokio::join!(run_client_handshake(near, config), relay.accept(far));
        assert_eq!(dialed.is_ok(), accepted.is_ok());
        let version = get_negotiated_version(dialed?.get_ref().1);
        assert_eq!(get_negotiated_version(accepted?.0.get_ref().1), version);
        Ok(version.unwrap())
    }

    #[tokio::test]
    async fn both_ends_take_the_highest_shared_version_or_the_dialer_learns_who_must_upgrade() {
        let relay = Endpoint::with_versions(&[1; 32], 9..=11);
        for protocol in [Protocol::Phone, Protocol::Relay] {
            for (versions, expected) in [(4..=9, 9), (10..=10, 10), (4..=14, 11), (11..=12, 11)] {
                let mut offers = protocol.list_offers(versions);
                assert_eq!(negotiate_version(offers.clone(), &relay).await.unwrap(), expected);
                offers.reverse();
                assert_eq!(negotiate_version(offers, &relay).await.unwrap(), expected);
            }
            let result = negotiate_version(protocol.list_offers(4..=8), &relay).await;
            assert!(matches!(result, Err(TransportError::OutdatedProgram)));
            let result = negotiate_version(protocol.list_offers(12..=13), &relay).await;
            assert!(matches!(result, Err(TransportError::OutdatedRelay)));
        }
    }

    #[tokio::test]
    async fn version_before_negotiation_gets_an_alert_and_another_protocol_gets_nothing() {
        let relay = Endpoint::new(&[1; 32]);
        for (offer, expects_alert) in [("selkie-phone/2", true), ("selkie-relay/3", true), ("h2", false)] {
            let error = negotiate_version(vec![offer.into()], &relay).await.unwrap_err();
            assert_eq!(matches!(error, TransportError::OutdatedRelay), expects_alert, "{offer}");
        }
    }

    #[tokio::test]
    async fn phone_refuses_a_relay_that_selects_no_version() {
        let relay = Endpoint::new(&[1; 32]);
        let acceptor =
            TlsAcceptor::from(create_server_config(&relay.get_selected().key, Arc::new(NoClientAuth), Vec::new()));
        let ((near, far), relay_key) = (duplex(PIPE_BYTES), relay.public_key());
        let (dialed, _) = tokio::join!(connect_as_phone(near, &relay_key), acceptor.accept(far));
        assert!(matches!(dialed, Err(TransportError::UnsupportedProtocol)));
    }
}
