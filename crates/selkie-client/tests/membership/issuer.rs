//! What reaches the issuer, by which connection, and what the home keeps of an unanswered request.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};

use selkie_client::{BoxedStream, Client, DialFuture, Dialer, Environment, Error, Identity};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{Network, RelayId, hash_bytes};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::network::ISSUER_KEY;

/// An app's dialer, behind which a reverse proxy answers one request with each of `statuses`, and is then unreachable.
#[derive(Default)]
struct ScriptedDialer {
    statuses: Mutex<VecDeque<u16>>,
    addresses: Mutex<Vec<String>>,
    /// The first bytes of each connection.
    requests: Arc<Mutex<Vec<Vec<u8>>>>,
}

impl Dialer for ScriptedDialer {
    fn dial(&self, _: RelayId, address: &str) -> DialFuture {
        self.addresses.lock().unwrap().push(address.into());
        let Some(status) = self.statuses.lock().unwrap().pop_front() else {
            return Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) });
        };
        let ((client_end, mut proxy_end), requests) = (tokio::io::duplex(1 << 16), self.requests.clone());
        tokio::spawn(async move {
            let mut request = Vec::with_capacity(1 << 16);
            while request.is_empty() || (request.starts_with(b"POST") && !request.ends_with(b"}")) {
                assert!(proxy_end.read_buf(&mut request).await.unwrap() > 0);
            }
            requests.lock().unwrap().push(request);
            _ = proxy_end.write_all(format!("HTTP/1.1 {status} Status\r\nconnection: close\r\n\r\n").as_bytes()).await;
        });
        Box::pin(async { Ok(Box::new(client_end) as BoxedStream) })
    }
}

impl ScriptedDialer {
    fn list_requests(&self) -> Vec<String> {
        self.requests.lock().unwrap().iter().map(|request| String::from_utf8_lossy(request).into()).collect()
    }
}

/// Writes the network that `index` selects into `directory`, and returns the path of its file.
fn write_network(directory: &Path, index: u64, url: &str) -> std::path::PathBuf {
    let mut file = TestNetwork::new(5).network.file.clone();
    file.first_epoch += index;
    (file.issuer.url, file.issuer.public_key) = (url.into(), ISSUER_KEY.get_public_key().to_string());
    file.proof.proving_key_hash = hash_bytes(b"key").map(|byte| format!("{byte:02x}")).concat();
    std::fs::write(directory.join(&file.proof.proving_key_file), b"key").unwrap();
    let path = directory.join("network.toml");
    std::fs::write(&path, Network::new(file).unwrap().to_toml()).unwrap();
    path
}

/// Installs the network that `index` selects in `home`, and opens a client that dials through a new [`ScriptedDialer`].
fn open_client(home: &Path, index: u64, url: &str, statuses: &[u16]) -> (Client, Arc<ScriptedDialer>) {
    let source = TempDir::new().unwrap();
    let environment = Client::create(home, &write_network(source.path(), index, url)).unwrap().environment().clone();
    let dialer = Arc::new(ScriptedDialer { statuses: Mutex::new(statuses.to_vec().into()), ..Default::default() });
    (Client::open_with(Some(home), Environment { dialer: dialer.clone(), ..environment }).unwrap(), dialer)
}

const URL: &str = "http://issuer.invalid/selkie/";

#[tokio::test(start_paused = true)]
async fn each_attempt_is_one_request_through_the_dialer_of_the_app() {
    let home = TempDir::new().unwrap();
    let (client, dialer) = open_client(home.path(), 0, URL, &[503, 429, 403, 409]);
    for expected_status in ["403", "409"] {
        let error = client.register(Some("the code")).await.unwrap_err();
        assert!(error.to_string().contains(expected_status), "{error}");
    }
    assert_eq!(*dialer.addresses.lock().unwrap(), ["issuer.invalid:80"; 4]);
    for request in dialer.list_requests() {
        assert!(request.starts_with("POST /selkie/v1/vouchers HTTP/1.1\r\n"), "{request}");
        assert!(request.contains("host: issuer.invalid\r\n") && request.contains("the code"), "{request}");
    }
}

#[tokio::test(start_paused = true)]
async fn dialer_sees_no_credential_for_an_https_issuer() {
    let home = TempDir::new().unwrap();
    let (client, dialer) = open_client(home.path(), 0, "https://issuer.invalid", &[200]);
    assert!(client.register(Some("the code")).await.unwrap_err().is_retryable());
    assert_eq!(dialer.addresses.lock().unwrap()[0], "issuer.invalid:443");
    let [hello] = &dialer.list_requests()[..] else { panic!("expected one connection") };
    assert!(hello.starts_with('\x16') && hello.contains("issuer.invalid") && !hello.contains("the code"));
}

#[tokio::test(start_paused = true)]
async fn unanswered_credential_goes_only_to_its_own_network_and_with_the_same_keys() {
    for statuses in [[502, 502], [521, 521], [504, 429]] {
        let home = TempDir::new().unwrap();
        let register = async |index, credential| {
            let (client, dialer) = open_client(home.path(), index, URL, &statuses);
            assert!(client.register(Some(credential)).await.unwrap_err().is_retryable());
            dialer.list_requests().remove(0)
        };
        let first_request = register(0, "first").await;
        let source = TempDir::new().unwrap();
        assert!(matches!(Client::create(home.path(), &write_network(source.path(), 1, URL)), Err(Error::WrongNetwork)));
        assert_eq!(register(0, "third").await, first_request);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_credential_that_has_left_keeps_other_keys_out_of_the_home() {
    for statuses in [&[][..], &[502]] {
        let home = TempDir::new().unwrap();
        let (client, _) = open_client(home.path(), 0, URL, statuses);
        assert!(client.register(Some("the code")).await.unwrap_err().is_retryable());
        let result = client.adopt_identity(Identity::generate(&mut rand::rng()), 0);
        assert_eq!(matches!(result, Err(Error::RegistrationUnfinished)), !statuses.is_empty(), "{result:?}");
    }
}
