//! Ed25519 raw public keys (RFC 7250) in place of X.509 certificates.

use std::sync::Arc;

use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::danger::{ClientCertVerified, ClientCertVerifier},
    sign::CertifiedKey,
};
use zeroize::Zeroizing;

/// An Ed25519 public key.
pub type PublicKey = [u8; 32];

/// The DER encodings of RFC 8410 are a fixed prefix and the 32 key bytes.
const SPKI_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) fn create_certified_key(signing_seed: &[u8; 32]) -> Arc<CertifiedKey> {
    let pkcs8 = Zeroizing::new([PKCS8_PREFIX, signing_seed].concat());
    let key = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(pkcs8.as_slice()))
        .expect("any 32 bytes are an Ed25519 seed");
    let spki = key.public_key().expect("an Ed25519 key has a public key").to_vec();
    Arc::new(CertifiedKey::new(vec![spki.into()], key))
}

pub(crate) fn parse_public_key(spki: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let key = spki.strip_prefix(SPKI_PREFIX).and_then(|key| key.try_into().ok());
    key.ok_or(CertificateError::BadEncoding.into())
}

/// Checks that the remote holds the private key of the raw public key that it presents.
#[derive(Debug)]
pub(crate) struct RawKeyVerifier {
    pub(crate) algorithms: WebPkiSupportedAlgorithms,
    /// `None` accepts any key; the caller then authorizes it after the handshake.
    pub(crate) expected_key: Option<PublicKey>,
}

impl RawKeyVerifier {
    fn check_key(&self, spki: &CertificateDer<'_>) -> Result<(), Error> {
        let key = parse_public_key(spki)?;
        if self.expected_key.is_some_and(|expected_key| expected_key != key) {
            return Err(Error::General("the relay's public key differs from the expected key".into()));
        }
        Ok(())
    }
}

/// The methods that rustls declares identically in its client and server verifier traits.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _spki: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            spki: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &spki.as_ref().into(), signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    fn verify_server_cert(
        &self,
        spki: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(spki).map(|()| ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for RawKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        spki: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(spki).map(|()| ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}
