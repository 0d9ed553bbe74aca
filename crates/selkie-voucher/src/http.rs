//! The TLS settings of every HTTP client.

use std::sync::{Arc, LazyLock};

use rustls::crypto::aws_lc_rs;
use rustls::{ClientConfig, RootCertStore};

pub(crate) static TLS_CONFIG: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
    let mut roots = RootCertStore::from_iter(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth()
        .into()
});

/// Returns the TLS settings of [`configure_http_client`], which offer no ALPN protocol.
pub fn create_tls_config() -> ClientConfig {
    ClientConfig::clone(&TLS_CONFIG)
}

/// Starts an HTTP client that trusts Mozilla's root certificates, which are built in, and those of the system.
///
/// The default of `reqwest` fails on a system without CA certificates, even for plain HTTP, and panics on Android
/// unless the app has given it the JVM.
pub fn configure_http_client() -> reqwest::ClientBuilder {
    reqwest::Client::builder().tls_backend_preconfigured(create_tls_config())
}
