//! A simulated phone's access to the network.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Weak};

use selkie_client::{DialFuture, Dialer};
use selkie_protocol::RelayId;
use selkie_transport::{BoxedStream, create_socket};
use tokio::net::TcpStream;
use tokio_util::io::{InspectReader, InspectWriter};

use super::Testbed;
use crate::history::{MemberIndex, RelayIndex};
use crate::link::{self, Node, Path, SYN_INTERVAL};
use crate::world::RegionIndex;

/// Connects from the phone's own loopback address, with its region's latency, on its side of each partition.
pub struct PhoneDialer {
    testbed: Arc<Testbed>,
    member: MemberIndex,
    region: RegionIndex,
    /// The relays of its connections, oldest first. An entry dies with its connection.
    connections: Mutex<Vec<Weak<RelayIndex>>>,
    /// The bytes that it has sent and received, with TLS.
    byte_counts: [Arc<AtomicU64>; 2],
}

impl PhoneDialer {
    pub(super) fn new(testbed: Arc<Testbed>, member: MemberIndex) -> Self {
        Self {
            region: testbed.plan.members.get_region(member),
            testbed,
            member,
            connections: Mutex::default(),
            byte_counts: Default::default(),
        }
    }

    /// Returns the bytes that the phone has sent and received on all its connections, with TLS.
    pub fn get_byte_counts(&self) -> [u64; 2] {
        self.byte_counts.each_ref().map(|count| count.load(Ordering::Relaxed))
    }

    /// Returns the sum of [`Self::get_byte_counts`].
    pub fn count_bytes(&self) -> u64 {
        self.get_byte_counts().iter().sum()
    }

    /// Returns the relay of the phone's oldest connection, or its home relay if it has none.
    pub fn get_proxy(&self) -> RelayIndex {
        let connections = self.connections.lock().expect("no task panics while it holds the connections");
        connections
            .iter()
            .find_map(Weak::upgrade)
            .map_or_else(|| self.testbed.plan.find_home_relay(self.member), |relay| *relay)
    }

    /// Returns the address that the phone has on loopback. Phones use the lower half of 127/8, and different /24s.
    pub fn get_source_address(member: MemberIndex) -> Ipv4Addr {
        Ipv4Addr::new(127, (1 + member % 127) as u8, (member / 127) as u8, (1 + member / (127 * 256) % 254) as u8)
    }

    fn build_cut_test(&self, sender: Node, receiver: Node) -> impl Fn() -> bool + Send + Unpin + use<> {
        let testbed = self.testbed.clone();
        move || testbed.read_partitions(|partitions| partitions.values().any(|cut| cut.is_cut(sender, receiver)))
    }
}

impl Dialer for PhoneDialer {
    fn dial(&self, relay_id: RelayId, _: &str) -> DialFuture {
        // Only the testbed's own addresses are dialed, whatever a directory says.
        let Some(relay) = self.testbed.find_relay(relay_id) else {
            return Box::pin(
                async move { Err(io::Error::other(format!("relay {relay_id} is not in the test network"))) },
            );
        };
        let (plan, address) = (&self.testbed.plan, self.testbed.relays[relay as usize].address.clone());
        let path = Path::new(&plan.workload.network, (self.region, plan.relay_regions[relay as usize]));
        let is_upstream_cut = self.build_cut_test(Node::Phone(self.member), Node::Relay(relay));
        let is_downstream_cut = self.build_cut_test(Node::Relay(relay), Node::Phone(self.member));
        let source = Self::get_source_address(self.member);
        let [count_sent, count_received] = (self.byte_counts.clone())
            .map(|count| move |bytes: &[u8]| _ = count.fetch_add(bytes.len() as u64, Ordering::Relaxed));
        let registration = Arc::new(relay);
        let mut connections = self.connections.lock().expect("no task panics while it holds the connections");
        connections.retain(|connection| connection.strong_count() > 0);
        connections.push(Arc::downgrade(&registration));

        Box::pin(async move {
            while is_upstream_cut() || is_downstream_cut() {
                tokio::time::sleep(SYN_INTERVAL).await;
            }
            let handshake_delay = path.draw_handshake_delay(&mut rand::rng());
            tokio::time::sleep(handshake_delay).await;
            let socket = Box::new(connect_from(source, resolve_address(&address).await?).await?);
            let (near_end, transfer) = link::delay_both_ways(socket, path, is_upstream_cut, is_downstream_cut);
            tokio::spawn(async move {
                transfer.await;
                drop(registration);
            });
            Ok(Box::new(InspectReader::new(InspectWriter::new(near_end, count_sent), count_received)) as BoxedStream)
        })
    }
}

/// Returns the IPv4 address of `address`, which is `host:port`.
pub async fn resolve_address(address: &str) -> io::Result<SocketAddr> {
    let resolved = tokio::net::lookup_host(address).await?.find(SocketAddr::is_ipv4);
    resolved.ok_or_else(|| io::Error::other(format!("{address} has no IPv4 address")))
}

/// Connects to `address`, from `source` if `address` is on loopback.
pub async fn connect_from(source: Ipv4Addr, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = create_socket(address)?;
    if address.ip().is_loopback() {
        socket.bind((source, 0).into())?;
    }
    socket.connect(address).await
}
