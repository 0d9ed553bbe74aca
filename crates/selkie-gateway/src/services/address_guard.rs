//! Keeps Web Push requests, whose URLs come from strangers, away from the gateway's own networks.
//!
//! The HTTP client dials only what this resolver returns, so a name cannot change between the check and the connection.
//! The client does not resolve an IP address, which is therefore checked in the URL.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};

use futures_util::future::{BoxFuture, FutureExt, Shared};
use ipnet::IpNet;
use parking_lot::Mutex;
use reqwest::Url;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use selkie_protocol::Rejection;

/// The IANA's special-purpose ranges, multicast, and all IPv6 outside 2000::/3. That includes the ranges that embed an
/// IPv4 address: 6to4, Teredo and local NAT64.
static NON_PUBLIC_NETWORKS: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
    "0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 169.254.0.0/16 172.16.0.0/12 192.0.0.0/24 192.0.2.0/24 \
     192.88.99.0/24 192.168.0.0/16 198.18.0.0/15 198.51.100.0/24 203.0.113.0/24 224.0.0.0/3 \
     ::/3 4000::/2 8000::/1 2001::/23 2001:db8::/32 2002::/16 3fff::/20"
        .split_whitespace()
        .map(|text| text.parse().expect("each is a network"))
        .collect()
});

/// Returns the IPv4 address that `ip` stands for. Behind DNS64, each IPv4-only service has an address in 64:ff9b::/96.
fn translate_nat64(ip: IpAddr) -> IpAddr {
    match ip {
        IpAddr::V6(ip) if ip.segments().starts_with(&[0x64, 0xff9b, 0, 0, 0, 0]) => {
            Ipv4Addr::from_bits(ip.to_bits() as u32).into()
        }
        _ => ip.to_canonical(),
    }
}

type Lookup = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, Arc<io::Error>>>>;

#[derive(Clone)]
pub(super) struct AddressGuard {
    pub allowed_networks: Arc<[IpNet]>,
    /// Blocks.
    look_up_host: fn(&str) -> io::Result<Vec<SocketAddr>>,
    /// By host name. A lookup keeps its thread after a timeout, so one dead name server would otherwise take all threads.
    running_lookups: Arc<Mutex<HashMap<String, Lookup>>>,
}

impl AddressGuard {
    pub fn new(allowed_networks: Arc<[IpNet]>) -> Self {
        let look_up_host = |host: &str| Ok((host, 0).to_socket_addrs()?.collect());
        Self { allowed_networks, look_up_host, running_lookups: Arc::default() }
    }

    /// Returns the running lookup of `host`, or starts one.
    fn join_lookup(&self, host: &str) -> Lookup {
        let start_lookup = || {
            let (guard, host) = (self.clone(), host.to_owned());
            let task = tokio::task::spawn_blocking(move || {
                let result = (guard.look_up_host)(&host);
                guard.running_lookups.lock().remove(&host);
                result
            });
            async { task.await.unwrap_or_else(|error| Err(error.into())).map_err(Arc::new) }.boxed().shared()
        };
        self.running_lookups.lock().entry(host.to_owned()).or_insert_with(start_lookup).clone()
    }

    fn check_address(&self, ip: IpAddr) -> Result<(), Rejection> {
        let contains_ip = |networks: &[IpNet]| networks.iter().any(|network| network.contains(&ip.to_canonical()));
        let is_public = !NON_PUBLIC_NETWORKS.iter().any(|network| network.contains(&translate_nat64(ip)));
        if !is_public && !contains_ip(&self.allowed_networks) {
            return Err(Rejection::malformed(
                "the endpoint has a private address outside the gateway's allowed_networks",
            ));
        }
        Ok(())
    }

    /// Checks all but the addresses of a name.
    pub fn check_url(&self, url: &Url) -> Result<(), Rejection> {
        let is_scheme_allowed =
            url.scheme() == "https" || (url.scheme() == "http" && !self.allowed_networks.is_empty());
        if !is_scheme_allowed || !url.username().is_empty() || url.password().is_some() {
            return Err(Rejection::malformed("the endpoint is not an https URL without credentials"));
        }
        // `Url` has normalized forms such as 0x7f.1.
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        host.parse().map_or(Ok(()), |ip| self.check_address(ip))
    }
}

impl Resolve for AddressGuard {
    fn resolve(&self, name: Name) -> Resolving {
        let guard = self.clone();
        Box::pin(async move {
            let addresses = guard.join_lookup(name.as_str()).await?;
            addresses.iter().try_for_each(|address| guard.check_address(address.ip()))?;
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No name server is asked.
    #[test]
    fn dead_name_server_delays_no_other_lookup() {
        static OUTAGE: parking_lot::RwLock<()> = parking_lot::RwLock::new(());
        let look_up_host = |host: &str| {
            drop((host == "dead.test").then(|| OUTAGE.read()));
            Ok(vec![SocketAddr::from(([11, 0, 0, 1], 0))])
        };
        let guard = AddressGuard { look_up_host, ..AddressGuard::new(Arc::default()) };
        let runtime =
            tokio::runtime::Builder::new_current_thread().max_blocking_threads(2).enable_time().build().unwrap();
        let resolve = async |host: &str| guard.resolve(host.parse().unwrap()).await.is_ok();
        let resolve_in_time =
            |host| async move { tokio::time::timeout(std::time::Duration::from_secs(30), resolve(host)).await };
        let outage = OUTAGE.write();
        runtime.block_on(async {
            assert!((0..4).all(|_| resolve("dead.test").now_or_never().is_none()));
            assert_eq!(resolve_in_time("live.test").await, Ok(true));
        });
        drop(outage);
        assert_eq!(runtime.block_on(resolve_in_time("dead.test")), Ok(true));
        assert!(guard.running_lookups.lock().is_empty());
    }

    /// No request is made.
    #[test]
    fn only_public_and_allowed_addresses_pass() {
        let is_accepted = |allowed_networks: &[&str], url: &str| {
            let guard = AddressGuard::new(allowed_networks.iter().map(|text| text.parse().unwrap()).collect());
            guard.check_url(&url.parse().unwrap()).is_ok()
        };
        let private_hosts = "127.0.0.1 0x7f.1 2130706433 0177.0.0.1 127.1. 0 10.1.2.3 172.31.0.1 192.168.0.1 169.254.0.1 \
            100.64.0.1 224.0.0.1 255.255.255.255 [::] [::1] [::ffff:10.0.0.1] [::10.0.0.1] [64:ff9b::a00:1] \
            [2002:a00:1::] [2001::1] [fd00::1] [fe80::1] [ff02::1]";
        for host in private_hosts.split_whitespace() {
            assert!(!is_accepted(&[], &format!("https://{host}/a")), "{host}");
        }
        for host in ["push.example.org", "11.0.0.1", "172.32.0.1", "[2a00::1]", "[::ffff:11.0.0.1]", "[64:ff9b::b00:1]"]
        {
            assert!(is_accepted(&[], &format!("https://{host}:8443/a")), "{host}");
        }
        for url in ["http://push.example.org/", "file:///etc/passwd", "https://user@push.example.org/"] {
            assert!(!is_accepted(&[], url), "{url}");
        }
        assert!(
            is_accepted(&["10.1.0.0/16"], "http://10.1.2.3/") && !is_accepted(&["10.1.0.0/16"], "http://10.2.2.3/")
        );
    }
}
