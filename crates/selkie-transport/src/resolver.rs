//! Looks up host names so that a slow or dead name server delays a dial once, and fails none.
//!
//! A lookup outlives the dial that started it, and its result serves later dials whenever a new one is slow or fails.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// Dials within this time after a lookup use its addresses.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// How long a dial waits for a lookup if it has the addresses of an earlier one.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);

/// IPv4 literals go through `getaddrinfo` too, which maps them to IPv6 addresses behind a NAT64 gateway.
pub(crate) static RESOLVER: LazyLock<Resolver> =
    LazyLock::new(|| Resolver::new(|host| Ok(dns_lookup::lookup_host(host)?.collect())));

/// Why a host has no known address.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot resolve the host name: {0}")]
pub(crate) struct LookupError(String);

type LookupFunction = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

#[derive(Default)]
struct Host {
    /// The last addresses found, or else the last failure.
    result: Option<Result<Vec<IpAddr>, LookupError>>,
    is_lookup_running: bool,
    /// When the last lookup started.
    lookup_time: Option<Instant>,
}

impl Host {
    fn has_addresses(&self) -> bool {
        matches!(self.result, Some(Ok(_)))
    }

    fn is_resolving(&self) -> bool {
        self.is_lookup_running && !self.has_addresses()
    }

    fn finish_lookup(&mut self, result: io::Result<Vec<IpAddr>>) {
        self.is_lookup_running = false;
        if result.is_ok() || !self.has_addresses() {
            self.result = Some(result.map_err(|error| LookupError(error.to_string())));
        }
    }
}

pub(crate) struct Resolver {
    look_up: Arc<LookupFunction>,
    /// One entry for each host that this process has dialed, with at most one running lookup.
    hosts: Mutex<HashMap<String, watch::Sender<Host>>>,
}

impl Resolver {
    fn new(look_up: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync + 'static) -> Self {
        Self { look_up: Arc::new(look_up), hosts: Mutex::default() }
    }

    pub(crate) async fn resolve_host(&self, name: &str) -> io::Result<Vec<IpAddr>> {
        let host = self.lock_hosts().entry(name.into()).or_default().clone();
        self.refresh_host(name, &host);
        let mut changes = host.subscribe();
        _ = timeout(REFRESH_TIMEOUT, changes.wait_for(|host| !host.is_lookup_running)).await;
        let host = changes.wait_for(|host| !host.is_resolving()).await.expect("the table holds the sender");
        host.result.clone().expect("a lookup has ended").map_err(io::Error::other)
    }

    fn refresh_host(&self, name: &str, host: &watch::Sender<Host>) {
        let is_started = host.send_if_modified(|host| {
            let is_fresh =
                host.has_addresses() && host.lookup_time.is_some_and(|time| time.elapsed() < REFRESH_INTERVAL);
            if is_fresh || host.is_lookup_running {
                return false;
            }
            (host.is_lookup_running, host.lookup_time) = (true, Some(Instant::now()));
            true
        });
        if is_started {
            let (name, look_up, sender) = (name.to_owned(), self.look_up.clone(), host.clone());
            let run_lookup = move || {
                let result = look_up(&name);
                sender.send_modify(|host| host.finish_lookup(result));
            };
            // A runtime's shutdown would wait for a lookup among its blocking tasks.
            if let Err(error) = std::thread::Builder::new().name("selkie-lookup".into()).spawn(run_lookup) {
                host.send_modify(|host| host.finish_lookup(Err(error)));
            }
        }
    }

    async fn wait_for_lookup(&self, name: &str) {
        let changes = self.lock_hosts().get(name).map(watch::Sender::subscribe);
        if let Some(mut changes) = changes {
            _ = changes.wait_for(|host| !host.is_resolving()).await;
        }
    }

    async fn apply_timeout<T>(&self, name: &str, duration: Duration, dial: impl Future<Output = T>) -> Option<T> {
        let expiry = async {
            self.wait_for_lookup(name).await;
            sleep(duration).await;
        };
        tokio::select! {
            // The dial's first poll starts the lookup.
            biased;
            output = dial => Some(output),
            () = expiry => None,
        }
    }

    fn lock_hosts(&self) -> MutexGuard<'_, HashMap<String, watch::Sender<Host>>> {
        self.hosts.lock().expect("no panic occurs while the table is locked")
    }
}

/// Returns the host and the port of `address`.
pub(crate) fn split_address(address: &str) -> (&str, &str) {
    let (host, port) = address.rsplit_once(':').unwrap_or_default();
    (host.trim_matches(['[', ']']), port)
}

/// Waits while a call of [`connect_tcp`](crate::connect_tcp) for `address` has to wait for a name server. It starts no lookup.
pub async fn wait_for_lookup(address: &str) {
    RESOLVER.wait_for_lookup(split_address(address).0).await;
}

/// Awaits `dial`, which connects to `address`, until `duration` after the lookup of that address. The system's resolver has
/// timeouts of its own. Returns `None` after a timeout.
pub async fn apply_dial_timeout<T>(address: &str, duration: Duration, dial: impl Future<Output = T>) -> Option<T> {
    RESOLVER.apply_timeout(split_address(address).0, duration, dial).await
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    const NAME: &str = "relay.test";
    const ADDRESSES: [[u8; 4]; 2] = [[192, 0, 2, 1], [192, 0, 2, 2]];

    /// Each lookup blocks until the test sends its result.
    fn create_resolver() -> (Resolver, impl Fn(Option<[u8; 4]>)) {
        let (sender, receiver) = mpsc::channel::<Option<[u8; 4]>>();
        let receiver = Mutex::new(receiver);
        let resolver = Resolver::new(move |_| {
            let address = receiver.lock().unwrap().recv().ok().flatten();
            Ok(vec![address.ok_or(io::Error::other("no answer"))?.into()])
        });
        (resolver, move |address| sender.send(address).unwrap())
    }

    async fn wait_until_idle(resolver: &Resolver) {
        let mut changes = resolver.lock_hosts()[NAME].subscribe();
        changes.wait_for(|host| !host.is_lookup_running).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_of_a_dial_starts_after_its_lookup() {
        let (resolver, answer_lookup) = create_resolver();
        let (start_time, [lookup_time, dial_timeout]) = (Instant::now(), [10, 5].map(Duration::from_secs));
        let dial = async {
            resolver.resolve_host(NAME).await.unwrap();
            std::future::pending::<()>().await;
        };
        let run_name_server = async {
            sleep(lookup_time).await;
            answer_lookup(Some(ADDRESSES[0]));
        };
        assert_eq!(tokio::join!(resolver.apply_timeout(NAME, dial_timeout, dial), run_name_server).0, None);
        assert_eq!(start_time.elapsed().as_secs(), (lookup_time + dial_timeout).as_secs());
    }

    #[tokio::test(start_paused = true)]
    async fn known_addresses_serve_while_lookups_are_slow_or_fail() {
        let (resolver, answer_lookup) = create_resolver();
        answer_lookup(None);
        assert_eq!(
            resolver.resolve_host(NAME).await.unwrap_err().to_string(),
            "cannot resolve the host name: no answer"
        );
        // The lookup of a dial that has given up still counts.
        assert!(timeout(Duration::from_secs(1), resolver.resolve_host(NAME)).await.is_err());
        for (answer, expected) in [(Some(ADDRESSES[0]), 0), (None, 0), (Some(ADDRESSES[1]), 1)] {
            answer_lookup(answer);
            wait_until_idle(&resolver).await;
            sleep(REFRESH_INTERVAL).await;
            assert_eq!(resolver.resolve_host(NAME).await.unwrap(), [IpAddr::from(ADDRESSES[expected])]);
        }
    }

    #[tokio::test]
    async fn system_resolver_takes_literals_of_both_families() {
        for (address, expected) in [("192.0.2.1:7400", "192.0.2.1"), ("[2001:db8::1]:7400", "2001:db8::1")] {
            let addresses = RESOLVER.resolve_host(split_address(address).0).await.unwrap();
            assert_eq!(addresses, [expected.parse::<IpAddr>().unwrap()]);
        }
    }
}
