//! A home whose connections go through a SOCKS5 proxy.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use rustix::process::Signal;
use selkie_client::{
    Attachment, Client, DialFuture, Dialer, Environment, HomeOptions, OutgoingFile, PushEndpoint, Session,
};
use selkie_devnet::{GATEWAY_NAME, PortReservations};
use selkie_protocol::RelayId;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::gateway::start_push_service;
use crate::harness::{Workspace, finish, poll_until, reserve_machine};
use crate::recipes::check_recipe;

/// Only the proxy resolves it.
const HOST_NAME: &str = "selkie.invalid";
/// The user and the password, each after its length.
const CREDENTIALS: &[u8] = b"\x04user\x04p@ss";

/// The requested hosts and ports.
type Targets = Arc<Mutex<BTreeSet<(String, u16)>>>;

/// Serves RFC 1928 with the password of RFC 1929, and reaches only loopback. Dropping it closes its connections.
struct SocksServer {
    address: SocketAddr,
    targets: Targets,
    _task: JoinSet<()>,
}

impl SocksServer {
    async fn start(address: SocketAddr) -> Self {
        let (listener, targets) = (TcpListener::bind(address).await.unwrap(), Targets::default());
        let shared_targets = targets.clone();
        let task = JoinSet::from_iter([async move {
            let mut connections = JoinSet::new();
            loop {
                connections.spawn(serve_connection(listener.accept().await.unwrap().0, shared_targets.clone()));
            }
        }]);
        Self { address, targets, _task: task }
    }

    fn take_targets(&self) -> BTreeSet<(String, u16)> {
        std::mem::take(&mut self.targets.lock().unwrap())
    }
}

async fn read_bytes(stream: &mut TcpStream, length: impl Into<usize>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length.into()];
    stream.read_exact(&mut bytes).await.map(|_| bytes)
}

async fn serve_connection(mut stream: TcpStream, targets: Targets) -> io::Result<()> {
    let method_count = read_bytes(&mut stream, 2u8).await?[1];
    read_bytes(&mut stream, method_count).await?;
    stream.write_all(&[5, 2]).await?;
    if read_bytes(&mut stream, 1 + CREDENTIALS.len()).await?[1..] != *CREDENTIALS {
        return stream.write_all(&[1, 1]).await;
    }
    stream.write_all(&[1, 0]).await?;
    let host = match read_bytes(&mut stream, 4u8).await?[3] {
        1 => Ipv4Addr::from(stream.read_u32().await?).to_string(),
        _ => {
            let length = stream.read_u8().await?;
            String::from_utf8(read_bytes(&mut stream, length).await?).unwrap()
        }
    };
    let port = stream.read_u16().await?;
    targets.lock().unwrap().insert((host, port));
    let mut target = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
    [&stream, &target].into_iter().try_for_each(|stream| stream.set_nodelay(true))?;
    stream.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]).await?;
    io::copy_bidirectional(&mut stream, &mut target).await.map(drop)
}

/// Returns the remote ports of the TCP sockets that the process has open.
fn list_remote_ports(process_id: u32) -> BTreeSet<u16> {
    let descriptors = fs::read_dir(format!("/proc/{process_id}/fd")).unwrap();
    let links = BTreeSet::from_iter(descriptors.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok()));
    let table = fs::read_to_string("/proc/net/tcp").unwrap();
    let rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    let own_rows = rows.filter(|row| links.contains(Path::new(&format!("socket:[{}]", row[9]))));
    own_rows.map(|row| u16::from_str_radix(row[2].split_once(':').unwrap().1, 16).unwrap()).collect()
}

async fn open_through_proxy(home: &Path, network_file: Option<PathBuf>, url: &str) -> selkie_client::Result<Client> {
    let proxy = Some(url.parse()?); // such as "socks5://127.0.0.1:9050"
    let client = Client::open_home(home, &HomeOptions { network_file, proxy, ..Default::default() })?;
    client.register(None).await?;
    Ok(client)
}

#[tokio::test]
async fn every_connection_uses_the_proxy_and_none_bypasses_a_dead_one() {
    check_recipe(include_str!("socks.rs"), "open_through_proxy");
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let (devnet, mut ports) = (workspace.start_devnet().await, PortReservations::default());
    let server = SocksServer::start(ports.reserve_any().unwrap()).await;
    let (address, url) = (server.address, format!("socks5://user:p%40ss@{}", server.address));
    let network = fs::read_to_string(workspace.join("net/network.toml")).unwrap();
    fs::write(workspace.join("net/named.toml"), network.replace("127.0.0.1", HOST_NAME)).unwrap();

    // The issuer and the relays have names that only the proxy resolves.
    drop(
        finish(open_through_proxy(&workspace.join("alice"), Some(workspace.join("net/named.toml")), &url))
            .await
            .unwrap(),
    );
    let named_count = server.take_targets().iter().filter(|(host, _)| host == HOST_NAME).count();
    assert!(named_count >= 2, "the proxy has resolved {named_count} targets");
    workspace.run(&format!("--home bob register --network net/network.toml --proxy {url}")).await;
    assert!(server.take_targets().len() >= 2);
    workspace.share_channel(&["alice", "bob"]).await;

    // A running process follows the setting, also with its transfers.
    workspace.run("--home bob settings --no-proxy").await;
    let mut listener = workspace.spawn("--home bob listen chat --download-dir downloads");
    workspace.run("--home alice send chat direct").await;
    assert_eq!(listener.read_line().await, "direct");
    let proxy_ports = BTreeSet::from([address.port()]);
    assert!(!list_remote_ports(listener.get_id()).is_subset(&proxy_ports));
    assert_eq!(workspace.run_json(&format!("--home bob settings --proxy {url}")).await["proxy"], address.to_string());
    poll_until(async || (list_remote_ports(listener.get_id()) == proxy_ports).then_some(())).await;
    fs::write(workspace.join("photo"), [7; 100_000]).unwrap();
    workspace.run("--home alice send chat --file photo").await;
    listener.read_line().await;
    assert_eq!(fs::read(workspace.join("downloads/photo")).unwrap(), [7; 100_000]);
    assert_eq!(list_remote_ports(listener.get_id()), proxy_ports);

    drop(server);
    let (push_address, _bodies) = start_push_service().await;
    let endpoint = PushEndpoint::WebPush { url: format!("http://{push_address}/") };
    let bob = Client::open(&workspace.join("bob")).unwrap();
    let error = bob.enable_push(GATEWAY_NAME, &endpoint).await.unwrap_err().to_string();
    assert!(error.contains(&format!("SOCKS5 proxy {address}")), "{error}");
    workspace.expect_failure("--home alice send chat delayed --timeout 3", 4, "still queued").await;
    assert!(list_remote_ports(listener.get_id()).is_subset(&proxy_ports));

    let _server = SocksServer::start(address).await;
    finish(bob.enable_push(GATEWAY_NAME, &endpoint)).await.unwrap();
    workspace.run("--home alice send chat again").await;
    assert_eq!([listener.read_line().await, listener.read_line().await], ["delayed", "again"]);
    devnet.stop(Signal::TERM).await;
}

/// Refuses every connection, like a firewall that allows only the proxy, and records the addresses.
#[derive(Default)]
struct BlockedDialer(Mutex<Vec<String>>);

impl Dialer for BlockedDialer {
    fn dial(&self, _: RelayId, address: &str) -> DialFuture {
        self.0.lock().unwrap().push(address.into());
        Box::pin(async { Err(io::ErrorKind::PermissionDenied.into()) })
    }
}

#[tokio::test]
async fn every_call_works_where_only_the_proxy_is_reachable() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let (devnet, mut ports) = (workspace.start_devnet().await, PortReservations::default());
    let server = SocksServer::start(ports.reserve_any().unwrap()).await;
    let (direct_dialer, home) = (Arc::new(BlockedDialer::default()), workspace.join("alice"));
    let environment = Environment::load(&workspace.join("net/network.toml")).unwrap();
    let environment = Environment { dialer: direct_dialer.clone(), ..environment };
    let [client, other_process] =
        [(); 2].map(|()| Client::open_suspended_with(Some(&home), environment.clone()).unwrap());
    let client_environment = client.environment().clone();
    other_process.set_proxy(Some(&format!("socks5://user:p%40ss@{}", server.address).parse().unwrap())).unwrap();
    finish(Session::connect_any(&client_environment)).await.unwrap();

    client.resume();
    finish(client.register(None)).await.unwrap();
    let (push_address, mut bodies) = start_push_service().await;
    let endpoint = PushEndpoint::WebPush { url: format!("http://{push_address}/") };
    finish(client.enable_push(GATEWAY_NAME, &endpoint)).await.unwrap();
    finish(client.handle_push(&finish(bodies.recv()).await.unwrap())).await.unwrap();
    client.create_channel("chat").unwrap();
    fs::write(workspace.join("photo"), [7; 1000]).unwrap();
    client.send_file("chat", &OutgoingFile::new(workspace.join("photo"))).unwrap();
    let attachment = Attachment::from_payload(&finish(client.receive(None)).await.unwrap().payload).unwrap();
    let download_id = client.start_download(&attachment, &workspace.join("downloads")).unwrap();
    finish(client.wait_for_download(download_id)).await.unwrap();
    finish(client.wait_until_caught_up()).await.unwrap();
    finish(client.refresh_membership()).await.unwrap();
    finish(client.disable_push()).await.unwrap();
    finish(client.withdraw()).await.unwrap();

    drop(client);
    finish(Session::connect_any(&client_environment)).await.unwrap();
    assert_eq!(*direct_dialer.0.lock().unwrap(), [""; 0]);
    devnet.stop(Signal::TERM).await;
}
