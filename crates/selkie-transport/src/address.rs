//! The `host:port` addresses of relays, and dialing a relay that has several.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::str::FromStr;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use rustls::pki_types::DnsName;
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::create_socket;
use crate::resolver::{RESOLVER, split_address};

/// How long one of a host's IP addresses is tried alone.
const IP_ADDRESS_DELAY: Duration = Duration::from_millis(250);
/// How long a relay's listed address is tried alone. Its other address may be a stranger's by now.
const FALLBACK_ADDRESS_DELAY: Duration = Duration::from_secs(2);

/// An address that another host can dial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicAddress {
    /// `None` for a DNS name.
    pub ip: Option<IpAddr>,
    /// The TCP port.
    pub port: NonZeroU16,
}

/// Why no host can dial an address.
#[derive(Debug, thiserror::Error)]
#[error("address {address:?} {cause}")]
pub struct AddressError {
    address: String,
    cause: &'static str,
}

impl FromStr for PublicAddress {
    type Err = AddressError;

    fn from_str(address: &str) -> Result<Self, AddressError> {
        let create_error = |cause| AddressError { address: address.into(), cause };
        let (host, port) = address.rsplit_once(':').unwrap_or_default();
        let ip = address.parse::<SocketAddr>().ok().map(|address| address.ip().to_canonical());
        match ip {
            None if DnsName::try_from(host).is_err() => Err(create_error(
                "is not host:port, such as relay.example.org:7400, 192.0.2.1:7400 or [2001:db8::1]:7400",
            )),
            Some(ip) if !is_dialable(ip) => {
                Err(create_error("is a wildcard, multicast, broadcast or link-local address, which nobody can dial"))
            }
            _ => Ok(Self { ip, port: port.parse().map_err(|_| create_error("has no port from 1 to 65535"))? }),
        }
    }
}

fn is_dialable(ip: IpAddr) -> bool {
    let is_link_scoped = match ip {
        IpAddr::V4(ip) => ip.is_broadcast(),
        IpAddr::V6(ip) => ip.is_unicast_link_local(),
    };
    !(is_link_scoped || ip.is_unspecified() || ip.is_multicast())
}

/// Opens a TCP connection from [`create_socket`]. An IP address that drops packets only delays the host's next one.
pub async fn connect_tcp(address: &str) -> io::Result<TcpStream> {
    let (host, port) = split_address(address);
    let port = port.parse().map_err(|_| io::Error::new(io::ErrorKind::InvalidInput, "the address is not host:port"))?;
    let attempts = RESOLVER.resolve_host(host).await?.into_iter().map(|ip| connect_socket(SocketAddr::new(ip, port)));
    race_attempts(attempts.collect(), IP_ADDRESS_DELAY).await
}

async fn connect_socket(address: SocketAddr) -> io::Result<TcpStream> {
    create_socket(address)?.connect(address).await
}

/// Calls `connect` with a relay's `listed_address`, from the directory. If that fails or takes long, it also tries
/// `file_address`, from the network file: the directory can be updated only through relays that can be reached.
pub async fn connect_with_fallback<'a, T, E: From<io::Error>, F: Future<Output = Result<T, E>>>(
    listed_address: &'a str,
    file_address: Option<&'a str>,
    connect: impl Fn(&'a str) -> F,
) -> Result<T, E> {
    let mut attempts = vec![connect(listed_address)];
    attempts.extend(file_address.filter(|&address| address != listed_address).map(connect));
    race_attempts(attempts, FALLBACK_ADDRESS_DELAY).await
}

/// Starts each attempt once the previous one has failed or run for `delay`. Returns the first success or the last error.
async fn race_attempts<T, E: From<io::Error>>(
    attempts: Vec<impl Future<Output = Result<T, E>>>,
    delay: Duration,
) -> Result<T, E> {
    let (mut waiting, mut running) = (attempts.into_iter(), FuturesUnordered::new());
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host has no address").into();
    loop {
        running.extend(waiting.next());
        tokio::select! {
            biased;
            result = running.next() => match result {
                Some(Ok(value)) => return Ok(value),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = sleep(delay), if waiting.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[test]
    fn only_addresses_that_can_be_dialed_parse() {
        for address in ["relay-1.example.org:7400", "relay_1:1", "localhost:65535", "192.0.2.1:7400", "[::1]:7400"] {
            assert!(address.parse::<PublicAddress>().is_ok(), "{address}");
        }
        let cases = [
            ("host:port", &["host", "::1:7400", "[::1]", "[host]:1", "192.0.2.256:1", "tcp://host:1", ":1"][..]),
            ("1 to 65535", &["host:0", "[::1]:0", "host:65536", "host:"]),
            ("nobody can dial", &["0.0.0.0:1", "[::]:1", "224.0.0.1:1", "255.255.255.255:1", "[fe80::1]:1"]),
        ];
        for (expected, addresses) in cases {
            for address in addresses {
                let message = address.parse::<PublicAddress>().unwrap_err().to_string();
                assert!(message.contains(expected), "{message}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn file_address_is_dialed_when_the_listed_one_refuses_or_is_silent() {
        let connect = |address| async move {
            match address {
                "silent" => std::future::pending().await,
                "refusing" => Err(io::Error::from(io::ErrorKind::ConnectionRefused)),
                _ => Ok(address),
            }
        };
        for (listed_address, file_address, expected) in [
            ("listed", "file", (Some("listed"), Duration::ZERO)),
            ("refusing", "file", (Some("file"), Duration::ZERO)),
            ("silent", "file", (Some("file"), FALLBACK_ADDRESS_DELAY)),
            ("refusing", "refusing", (None, Duration::ZERO)),
        ] {
            let start_time = Instant::now();
            let result = connect_with_fallback(listed_address, Some(file_address), connect).await;
            assert_eq!((result.ok(), start_time.elapsed()), expected);
        }
    }
}
