//! The raw public key of a TLS handshake, presented by a server that holds the expected private key.

use std::sync::Arc;

use selkie_protocol::get_supported_versions;
use selkie_transport::{Protocol, connect_as_phone};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;
use tokio_rustls::rustls::server::AlwaysResolvesServerRawPublicKeys;
use tokio_rustls::rustls::sign::{CertifiedKey, SigningKey};

use crate::fixture::{TEST, create_paused_runtime};

const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const PIPE_BYTES: usize = 1 << 16;

fn load_signing_key() -> Arc<dyn SigningKey> {
    let pkcs8 = [PKCS8_PREFIX, TEST.relay_keys[0].expose_seed()].concat();
    aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(pkcs8)).unwrap()
}

/// The key's SubjectPublicKeyInfo.
pub(super) fn build_key_info() -> Vec<u8> {
    load_signing_key().public_key().unwrap().to_vec()
}

/// Only the one encoding of the expected key may complete the handshake.
pub(super) fn present_key(key_info: &[u8]) -> bool {
    let key = Arc::new(CertifiedKey::new(vec![key_info.to_vec().into()], load_signing_key()));
    let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    config.alpn_protocols = Protocol::Phone.list_names(get_supported_versions());
    let ((client, server), expected_key) = (tokio::io::duplex(PIPE_BYTES), TEST.relay_keys[0].public_key());
    let (connected, _) = create_paused_runtime().block_on(async {
        tokio::join!(
            connect_as_phone(client, expected_key.as_bytes()),
            TlsAcceptor::from(Arc::new(config)).accept(server)
        )
    });
    assert_eq!(connected.is_ok(), key_info == build_key_info());
    connected.is_ok()
}
