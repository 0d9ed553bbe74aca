//! TCP ports that stay free while their relay is down.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

/// Below every system's ephemeral range, so that no outgoing connection takes a stopped relay's port.
const PORTS: Range<u16> = 16_384..32_768;
const MAX_ATTEMPT_COUNT: usize = 1_000;

/// Loopback ports that no other network of this crate uses until this value is dropped.
///
/// A TCP port is reserved by binding the UDP port of the same number. That works between processes and users, leaves the
/// TCP port for the relay, and ends with the process. Against other programs, Linux also lets a TCP socket stay bound
/// without listening. Only a socket with `SO_REUSEADDR`, such as the relay's, can then bind the port.
#[derive(Debug, Default)]
pub struct PortReservations(Vec<(UdpSocket, Option<TcpSocket>)>);

impl PortReservations {
    /// Reserves a random free port.
    pub fn reserve_any(&mut self) -> Result<SocketAddr> {
        let addresses = std::iter::repeat_with(|| SocketAddr::from((Ipv4Addr::LOCALHOST, rand::random_range(PORTS))));
        let address = addresses.take(MAX_ATTEMPT_COUNT).find(|address| self.reserve_address(*address).is_ok());
        address.with_context(|| format!("found no free port in {PORTS:?} in {MAX_ATTEMPT_COUNT} attempts"))
    }

    /// Reserves `count` consecutive ports, and returns the first.
    pub fn reserve_range(count: u16) -> Result<(u16, Self)> {
        let reserve_from = |first_port: u16| {
            let mut ports = Self::default();
            let mut addresses = (first_port..first_port + count).map(|port| (Ipv4Addr::LOCALHOST, port).into());
            addresses.all(|address| ports.reserve_address(address).is_ok()).then_some((first_port, ports))
        };
        let mut first_ports = (PORTS.start..PORTS.end.saturating_sub(count)).step_by(count.max(1).into());
        first_ports.find_map(reserve_from).with_context(|| format!("found no {count} free ports in a row in {PORTS:?}"))
    }

    /// Reserves `address`, as a network that resumes must.
    pub fn reserve_address(&mut self, address: SocketAddr) -> Result<()> {
        let reservation = UdpSocket::bind(address).and_then(|udp_socket| {
            // It never listens, because a child that another thread is spawning holds a copy until its `exec`.
            let tcp_socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            tcp_socket.set_reuseaddr(true)?;
            tcp_socket.bind(address)?;
            Ok((udp_socket, cfg!(target_os = "linux").then_some(tcp_socket)))
        });
        self.0.push(reservation.with_context(|| format!("cannot reserve {address}"))?);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn reserved_port_is_free_for_its_relay_but_not_for_another_network() {
        let (mut first, mut second) = (PortReservations::default(), PortReservations::default());
        let address = first.reserve_any().unwrap();
        assert!(second.reserve_address(address).is_err());
        let _listener = TcpListener::bind(address).unwrap();
        drop(first);
        assert!(second.reserve_address(address).unwrap_err().to_string().contains(&address.to_string()));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn reserved_port_is_in_use_for_a_program_that_probes_for_a_free_one() {
        let mut ports = PortReservations::default();
        let address = ports.reserve_any().unwrap();
        assert!(tokio::net::TcpSocket::new_v4().unwrap().bind(address).is_err());
    }
}
