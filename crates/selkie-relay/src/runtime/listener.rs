//! Accepts connections and rations their handshakes. This is the only code that sees a phone's address.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use selkie_protocol::{Rate, TokenBucket};
use selkie_transport::{Remote, create_socket};
use socket2::SockRef;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::oneshot,
    time::{sleep, timeout},
};

use super::tier::{Arrival, Eviction, MAX_UNAUTHENTICATED_CONNECTIONS, Slot, Tier};
use super::{
    Shared,
    cpu_meter::{meter_future, meter_work},
    link, phone,
    score_queue::count_protected_entries,
    usage::Source,
};

const LISTEN_BACKLOG: u32 = 4096;
/// CPU seconds for accepting and shedding sockets. Beyond it the relay pauses accepting.
const ACCEPT_CPU_BUDGET: Rate = Rate { per_second: 0.15, burst: 0.015 };
/// Long enough to amortize the kernel's compilation of the SYN filter.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
const MAX_ACCEPT_BATCH: usize = 64;
/// The budget refills with the wall clock, so it does not stop a thread that gets less CPU time than the budget.
const MAX_ACCEPT_BATCHES_PER_ROUND: u64 = 4;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(5);
/// CPU seconds charged at a handshake's turn, for what no meter covers: the core's part, and closing the socket.
const UNMETERED_COST: f64 = 100e-6;
/// Handshakes that start before the first of them runs and is charged. That waits for every other ready task, which
/// takes a busy relay up to 100 ms.
const MAX_HANDSHAKE_BATCH: u64 = 8;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Turns of one tier, however cheap they are. Each can evict a connection, so this sets how long one is safe.
const TURN_RATE: Rate = Rate { per_second: 500.0, burst: 32.0 };
/// A phone behind a bot's address needs about this long for a registration or an admission proof.
const MIN_CONNECTION_SECONDS: f64 = 3.0;
const _: () = assert!(
    TURN_RATE.burst + TURN_RATE.per_second * MIN_CONNECTION_SECONDS
        <= count_protected_entries(MAX_UNAUTHENTICATED_CONNECTIONS) as f64
);

/// `[::]` accepts IPv4 too, whatever the system's default is.
pub(super) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    #[cfg(target_os = "linux")]
    if let Err(error) = super::congestion::select_bbr(&SockRef::from(&socket)) {
        tracing::warn!(%error, "cannot select BBR, so packet loss will delay messages: load the kernel module tcp_bbr");
    }
    socket.set_reuseaddr(true)?;
    if address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Queues each new socket in its tier. One that is evicted from there has cost only a few system calls.
pub(super) async fn accept_sockets(shared: Arc<Shared>, listener: TcpListener) {
    let mut budget = TokenBucket::new(ACCEPT_CPU_BUDGET);
    for batch_number in 1u64.. {
        let result = if shared.send_limiter.get_connect_delay().is_some() {
            wait_for_traffic(&shared, &listener).await
        } else if budget.get_refill_delay(shared.get_uptime()).is_some() {
            pause_accepting(&shared, &listener, &mut budget).await
        } else {
            let accept = async { enqueue_batch(&shared, &listener, listener.accept().await?) };
            meter_future(accept, |cost| budget.charge(shared.get_uptime(), cost)).await
        };
        // Errors concern one connection or a shortage of file descriptors, and both pass.
        if result.is_err() {
            shared.metrics.accept_errors.inc();
            sleep(ACCEPT_RETRY_DELAY).await;
        }
        if batch_number.is_multiple_of(MAX_ACCEPT_BATCHES_PER_ROUND) {
            tokio::task::yield_now().await;
        }
    }
}

/// Lets nobody connect until the monthly traffic allows it. The kernel's answers to the peers' redials alone can exceed that.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
async fn wait_for_traffic(shared: &Shared, listener: &TcpListener) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    let filter = super::syn_filter::SynFilter::attach(listener, std::iter::empty());
    while let Some(delay) = shared.send_limiter.get_connect_delay() {
        sleep(delay).await;
    }
    #[cfg(target_os = "linux")]
    filter?;
    Ok(())
}

/// Lets only relays connect, until the backlog is empty and `budget` has recovered.
async fn pause_accepting(shared: &Shared, listener: &TcpListener, budget: &mut TokenBucket) -> io::Result<()> {
    shared.metrics.accept_pauses.inc();
    #[cfg(target_os = "linux")]
    let filter = super::syn_filter::SynFilter::attach(listener, shared.known_relays.read().list_addresses());
    for _ in (0..LISTEN_BACKLOG).step_by(MAX_ACCEPT_BATCH) {
        sleep(budget.get_refill_delay(shared.get_uptime()).unwrap_or_default()).await;
        if !meter_work(|| enqueue_backlog(shared, listener), |cost| budget.charge(shared.get_uptime(), cost)) {
            break;
        }
    }
    sleep(ACCEPT_PAUSE).await;
    #[cfg(target_os = "linux")]
    filter?;
    Ok(())
}

fn enqueue_batch(shared: &Shared, listener: &TcpListener, first: (TcpStream, SocketAddr)) -> io::Result<()> {
    enqueue_socket(shared, first.0.into_std()?, first.1.ip());
    enqueue_backlog(shared, listener);
    Ok(())
}

/// Queues sockets of the backlog, and returns whether it may have more. They bypass the runtime, which would register
/// each only to drop it.
fn enqueue_backlog(shared: &Shared, listener: &TcpListener) -> bool {
    for _ in 0..MAX_ACCEPT_BATCH {
        let Ok((socket, address)) = SockRef::from(listener).accept() else { return false };
        enqueue_socket(shared, socket.into(), address.as_socket().expect("the listener is an IP socket").ip());
    }
    true
}

fn enqueue_socket(shared: &Shared, stream: std::net::TcpStream, address: IpAddr) {
    let source = shared.usage.lock().derive_source(address);
    let tier = assign_tier(shared, address, source);
    let score = shared.usage.lock().record_connection(source);
    shared.metrics.accepted_connections.inc();
    tier.record_socket();
    let enqueue = |tier: &Tier, arrival: Arrival| tier.cpu_gate.enqueue(arrival.score, arrival);
    let mut shed = Some(Arrival { stream, source, score });
    let is_public = std::ptr::eq(tier, &*shared.public_tier);
    let has_pass = |arrival: &mut Arrival| is_public && shared.passes.lock().take_pass(&arrival.stream);
    // The ClientHello can arrive after the accept, so a socket gets a second look before it is shed.
    let mut promoted = shed.take_if(has_pass);
    if let Some(arrival) = shed {
        shed = enqueue(tier, arrival);
        promoted = shed.take_if(has_pass);
    }
    if let Some(arrival) = promoted {
        shared.metrics.credited_connections.inc();
        shed = enqueue(&shared.member_tier, arrival);
    }
    if shed.is_some() {
        shared.metrics.shed_connections.inc();
    }
}

/// Returns the tier of a new connection. That of the members costs a credit.
fn assign_tier(shared: &Shared, address: IpAddr, source: Source) -> &Tier {
    if shared.known_relays.read().has_address(address) {
        &shared.relay_tier
    } else if shared.member_credits.lock().take_credit(source) {
        shared.metrics.credited_connections.inc();
        &shared.member_tier
    } else {
        &shared.public_tier
    }
}

/// Starts the handshakes of `tier` as fast as its CPU budget, `TURN_RATE` and the core allow.
pub(super) async fn start_handshakes(shared: Arc<Shared>, tier: Arc<Tier>) {
    let mut turns = TokenBucket::new(TURN_RATE);
    for turn_number in 1u64.. {
        if let Some(refill_delay) = turns.get_refill_delay(shared.get_uptime()) {
            sleep(refill_delay).await;
        }
        tier.wait_for_core().await;
        let Arrival { stream, source, score } = tier.cpu_gate.wait_for_turn(UNMETERED_COST).await;
        turns.charge(shared.get_uptime(), 1.0);
        let slot =
            Slot { id: shared.socket_groups.allocate_id(), tier: tier.clone(), source, deposit: tier.take_deposit() };
        let (eviction_sender, eviction) = oneshot::channel();
        if tier.slots.lock().push(score, (slot.id, eviction_sender)).is_some() {
            shared.metrics.shed_connections.inc();
        }
        shared.spawn_connection(slot.id, serve_connection(shared.clone(), stream, slot, eviction));
        if turn_number.is_multiple_of(MAX_HANDSHAKE_BATCH) {
            tokio::task::yield_now().await;
        }
    }
}

fn register_socket(stream: std::net::TcpStream) -> io::Result<TcpStream> {
    stream.set_nonblocking(true)?;
    stream.set_nodelay(true)?;
    TcpStream::from_std(stream)
}

async fn serve_connection(shared: Arc<Shared>, stream: std::net::TcpStream, slot: Slot, mut eviction: Eviction) {
    let Ok(stream) = register_socket(stream) else { return };
    let stream = shared.send_limiter.wrap_socket(stream);
    let result = tokio::select! {
        result = meter_future(timeout(HANDSHAKE_TIMEOUT, shared.endpoint.accept(stream)), |cost| slot.tier.cpu_gate.charge(cost)) => result,
        _ = &mut eviction => return,
    };
    match result {
        Ok(Ok((stream, Remote::Phone))) => phone::serve_phone(&shared, stream, slot, eviction).await,
        Ok(Ok((stream, Remote::Relay(public_key)))) => {
            let link_id = slot.id;
            drop(slot);
            Box::pin(link::serve_accepted_link(&shared, link_id, stream, public_key)).await;
        }
        Ok(Err(_)) | Err(_) => _ = shared.metrics.failed_handshakes.inc(),
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use selkie_protocol::testing::TestNetwork;

    use super::*;
    use crate::runtime::input_queue::create_input_queues;
    use crate::runtime::tier::{MAX_CORE_BACKLOG, MAX_WAITING_SOCKETS};

    #[tokio::test]
    async fn handshakes_pause_while_the_backlog_of_the_core_is_full() {
        let tier = Tier::new(MAX_UNAUTHENTICATED_CONNECTIONS);
        let mut entries: Vec<_> = (0..MAX_CORE_BACKLOG).map(|_| tier.enter_backlog()).collect();
        assert!(tier.wait_for_core().now_or_never().is_none());
        entries.pop();
        assert!(tier.wait_for_core().now_or_never().is_some());
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn accepted_socket_inherits_the_options_of_the_listener() {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let _dialed = selkie_transport::connect_tcp(&listener.local_addr().unwrap().to_string()).await.unwrap();
        let (accepted, _) = listener.accept().await.unwrap();
        let algorithms = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_available_congestion_control").unwrap();
        assert_eq!(SockRef::from(&accepted).tcp_congestion().unwrap().starts_with(b"bbr"), algorithms.contains("bbr"));
        assert!(accepted.nodelay().unwrap());
    }

    #[tokio::test]
    async fn pass_enters_the_tier_of_members_once_even_if_it_arrives_after_the_accept() {
        let test = TestNetwork::new(5);
        let shared = Shared::with_defaults(&test.relay_keys[0], create_input_queues().0);
        shared.passes.lock().update(7, vec![(7, [1; 8]), (7, [2; 8]), (8, [3; 8])]);
        let (listener, key) = (bind_listener(([127, 0, 0, 1], 0).into()).unwrap(), shared.endpoint.public_key());
        let connect = async || {
            let dialed = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            (dialed, listener.accept().await.unwrap().0)
        };
        let send_hello = async |dialed: &mut TcpStream, pass| {
            dialed.writable().await.unwrap();
            assert!(selkie_transport::connect_with_pass(dialed, &key, Some(pass)).now_or_never().is_none());
        };
        let enqueue =
            |accepted: TcpStream| enqueue_socket(&shared, accepted.into_std().unwrap(), [192, 0, 2, 1].into());
        for (pass, expected_count) in [([9; 8], 0), ([3; 8], 0), ([1; 8], 1), ([1; 8], 1)] {
            let (mut dialed, accepted) = connect().await;
            send_hello(&mut dialed, pass).await;
            accepted.readable().await.unwrap();
            enqueue(accepted);
            assert_eq!(shared.metrics.credited_connections.get(), expected_count);
        }

        let (mut dialed, accepted) = connect().await;
        enqueue(accepted);
        send_hello(&mut dialed, [2; 8]).await;
        // Its address has the highest score, so it is among the first to be evicted.
        for index in 0..MAX_WAITING_SOCKETS as u8 + 8 {
            enqueue_socket(&shared, connect().await.1.into_std().unwrap(), [10, index, 0, 1].into());
        }
        assert_eq!(shared.metrics.credited_connections.get(), 2);
    }

    #[test]
    fn admitted_host_bypasses_the_public_tier_until_its_credits_are_spent() {
        let keys = &TestNetwork::new(5).relay_keys[0];
        let shared = Shared::with_defaults(keys, create_input_queues().0);
        let derive_source = |address| shared.usage.lock().derive_source(address);
        let is_member =
            |address| std::ptr::eq(assign_tier(&shared, address, derive_source(address)), &*shared.member_tier);
        let [member, neighbor] = ["192.0.2.1", "192.0.2.2"].map(|address| address.parse().unwrap());
        assert!(!is_member(member));
        shared.member_credits.lock().record_admission(derive_source(member));
        assert_eq!([neighbor, member, member, member].map(is_member), [false, true, true, false]);
    }
}
