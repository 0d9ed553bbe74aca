//! Sends the tokens that stores pass to this relay to every gateway in the directory, until each has acknowledged them.
//!
//! Each gateway has a queue and a task of its own, so one that is dead costs a bounded queue and delays nothing.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use selkie_protocol::push::{GatewayInfo, MAX_BATCH_TOKENS, TOKEN_BYTES, TOKEN_LIFETIME, Token, decode_token_batch};
use selkie_protocol::{Directory, Hash, Rate, RelayId, STORE_GROUP_SIZE, TokenBucket, compute_backoff, wire};
use selkie_transport::{BoxedStream, Connection, FrameLimits, TransportError, connect_tcp};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Shared;
use crate::common::fair_queue::FairQueue;

/// For one gateway, about 6 MB. That is three minutes of a relay's share at 30,000 messages/s among 1,000 relays.
const MAX_QUEUED_TOKENS: usize = 65_536;
/// The tokens per second that one store can have forwarded, by all relays together. Without the limit, a liar would get
/// every forwarder's share of a gateway.
const STORE_TOKEN_RATE: f64 = 8000.0;
/// A store may send a forwarder this much more than its rate at once.
const STORE_TOKEN_BURST: (Duration, f64) = (Duration::from_secs(2), 64.0);
/// The least time between two batches that are not full. A thousand relays then send a gateway 20,000 a second.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
const MAX_UNACKNOWLEDGED_BATCHES: usize = 16;
/// For a dial, and for each acknowledgement.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(10);
/// A gateway measures [`TOKEN_LIFETIME`] in epochs from the sender's, so it can refuse a token that has waited this long.
const STALE_TOKEN_AGE: Duration = TOKEN_LIFETIME.saturating_sub(Duration::from_secs(60));
/// An idle link carries an empty batch this often.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
const REDIAL_DELAYS: std::ops::Range<Duration> = Duration::from_millis(200)..Duration::from_secs(4);
const FRAME_LIMITS: FrameLimits = FrameLimits {
    max_inbound_frame_bytes: 64,
    max_outbound_frame_bytes: MAX_BATCH_TOKENS * TOKEN_BYTES + 16,
    max_queued_bytes: 2 * MAX_UNACKNOWLEDGED_BATCHES * MAX_BATCH_TOKENS * TOKEN_BYTES,
};

/// The tokens for one gateway.
struct TokenQueue {
    /// By store, with the time of arrival.
    tokens: Mutex<FairQueue<RelayId, (Instant, Token)>>,
    arrival: Notify,
    /// For the next batch.
    has_lost_tokens: AtomicBool,
    /// The batches that were sent. The link's task holds the lock, and a moved gateway's new task takes it over.
    unacknowledged: tokio::sync::Mutex<VecDeque<wire::TokenBatch>>,
}

impl TokenQueue {
    fn new() -> Self {
        let tokens = Mutex::new(FairQueue::new(MAX_QUEUED_TOKENS));
        Self { tokens, arrival: Notify::new(), has_lost_tokens: false.into(), unacknowledged: Default::default() }
    }

    /// Returns the number of tokens that were dropped.
    fn push_tokens(&self, store: RelayId, tokens: &[Token]) -> usize {
        let (mut queue, now) = (self.tokens.lock(), Instant::now());
        self.arrival.notify_one();
        let shed_count = tokens.iter().filter_map(|&token| queue.push(store, (now, token))).count();
        self.has_lost_tokens.fetch_or(shed_count > 0, Ordering::Relaxed);
        shed_count
    }

    /// Returns the number of tokens that were dropped.
    fn remove_expired(&self) -> usize {
        let expired_count = self.tokens.lock().take_expired(|(time, _)| time.elapsed() > TOKEN_LIFETIME).len();
        self.has_lost_tokens.fetch_or(expired_count > 0, Ordering::Relaxed);
        expired_count
    }

    /// Sorts the batch, whose order would otherwise show which tokens came from one store.
    fn take_batch(&self) -> wire::TokenBatch {
        let mut queue = self.tokens.lock();
        let entries = Vec::from_iter(std::iter::from_fn(|| queue.pop()).take(MAX_BATCH_TOKENS));
        let has_lost_tokens = self.has_lost_tokens.swap(false, Ordering::Relaxed)
            || entries.iter().any(|(time, _)| time.elapsed() > STALE_TOKEN_AGE);
        let mut tokens = Vec::from_iter(entries.into_iter().map(|(_, token)| token));
        tokens.sort_unstable();
        wire::TokenBatch { tokens: tokens.into_flattened().into(), has_lost_tokens }
    }

    /// Waits until a batch is due, given the `previous_time` of one.
    async fn wait_for_batch(&self, previous_time: Instant) {
        let wait_for_token = async {
            while self.tokens.lock().len() == 0 && !self.has_lost_tokens.load(Ordering::Relaxed) {
                self.arrival.notified().await;
            }
        };
        _ = tokio::time::timeout_at(previous_time + KEEPALIVE_INTERVAL, wait_for_token).await;
        if self.tokens.lock().len() < MAX_BATCH_TOKENS {
            sleep_until(previous_time + BATCH_INTERVAL).await;
        }
    }
}

struct GatewayLink {
    info: GatewayInfo,
    queue: Arc<TokenQueue>,
    _task: AbortOnDropHandle<Infallible>,
}

pub(super) struct Forwarder {
    shared: Arc<Shared>,
    directory_hash: Hash,
    links: Vec<GatewayLink>,
    store_rate: Rate,
    store_budgets: BTreeMap<RelayId, TokenBucket>,
}

/// Returns what one store may send one forwarder. A store draws among half of the relays outside its group.
fn compute_store_rate(relay_count: usize) -> Rate {
    let per_second = STORE_TOKEN_RATE / (relay_count.saturating_sub(STORE_GROUP_SIZE) / 2).max(1) as f64;
    Rate { per_second, burst: per_second * STORE_TOKEN_BURST.0.as_secs_f64() + STORE_TOKEN_BURST.1 }
}

impl Forwarder {
    pub(super) fn new(shared: Arc<Shared>) -> Self {
        let (directory_hash, links, store_budgets) = Default::default();
        Self { shared, directory_hash, links, store_rate: compute_store_rate(0), store_budgets }
    }

    /// Keeps one link to each gateway of `directory`, and no other. A gateway with a new address keeps its queue.
    pub(super) fn follow_directory(&mut self, directory: &Directory) {
        if std::mem::replace(&mut self.directory_hash, *directory.hash()) == self.directory_hash {
            return;
        }
        self.store_rate = compute_store_rate(directory.relays().filter(|relay| relay.is_staying()).count());
        self.store_budgets.clear();
        let outdated = Vec::from_iter(self.links.extract_if(.., |link| !directory.gateways().contains(&link.info)));
        for info in directory.gateways() {
            if self.links.iter().all(|link| link.info != *info) {
                let previous = outdated.iter().find(|link| link.info.public_key == info.public_key);
                let queue = previous.map_or_else(|| Arc::new(TokenQueue::new()), |link| link.queue.clone());
                let task = tokio::spawn(maintain_link(self.shared.clone(), info.clone(), queue.clone()));
                self.links.push(GatewayLink { info: info.clone(), queue, _task: AbortOnDropHandle::new(task) });
            }
        }
    }

    /// Returns the bytes that will be sent to the gateways.
    pub(super) fn handle_batch(&mut self, store: RelayId, batch: &wire::TokenBatch) -> usize {
        let (tokens, uptime) = (decode_token_batch(batch).unwrap_or_default(), self.shared.get_uptime());
        let budget = self.store_budgets.entry(store).or_insert_with(|| TokenBucket::new(self.store_rate));
        let count = tokens.iter().take_while(|_| budget.try_take(uptime, 1.0)).count();
        let shed_count: usize = self.links.iter().map(|link| link.queue.push_tokens(store, &tokens[..count])).sum();
        self.shared.metrics.dropped_tokens.inc_by((tokens.len() - count + shed_count) as u64);
        count * TOKEN_BYTES * self.links.len()
    }
}

async fn maintain_link(shared: Arc<Shared>, gateway: GatewayInfo, queue: Arc<TokenQueue>) -> Infallible {
    let dial = async || {
        let stream =
            shared.endpoint.connect(connect_tcp(&gateway.address).await?, gateway.public_key.as_bytes()).await?;
        Ok(shared.environment.wrap_gateway_link(Box::new(stream)))
    };
    forward_tokens(&queue, dial, |progress| match progress {
        Progress::Acknowledged(count) => _ = shared.metrics.forwarded_tokens.inc_by(count as u64),
        Progress::Expired(count) => _ = shared.metrics.dropped_tokens.inc_by(count as u64),
        Progress::Failed(error) => tracing::debug!(gateway = gateway.name, %error, "no link to the gateway"),
    })
    .await
}

enum Progress {
    Acknowledged(usize),
    Expired(usize),
    Failed(TransportError),
}

async fn forward_tokens<F: Future<Output = Result<BoxedStream, TransportError>>>(
    queue: &TokenQueue,
    dial: impl Fn() -> F,
    report: impl Fn(Progress),
) -> Infallible {
    let (mut unacknowledged, mut failure_count) = (queue.unacknowledged.lock().await, 0);
    let mut acknowledgement_time = Instant::now();
    loop {
        let Err(error) = async {
            let stream = timeout(GATEWAY_TIMEOUT, dial()).await.map_err(std::io::Error::from)??;
            let handle_acknowledgement = |count| {
                (failure_count, acknowledgement_time) = (0, Instant::now());
                report(Progress::Acknowledged(count));
            };
            serve_link(Connection::new(stream, FRAME_LIMITS), queue, &mut unacknowledged, handle_acknowledgement).await
        }
        .await;
        report(Progress::Failed(error));
        sleep(compute_backoff(failure_count, REDIAL_DELAYS).mul_f64(rand::random_range(0.5..1.0))).await;
        failure_count += 1;
        if acknowledgement_time.elapsed() > STALE_TOKEN_AGE
            && unacknowledged.iter().any(|batch| !batch.tokens.is_empty())
        {
            queue.has_lost_tokens.store(true, Ordering::Relaxed);
        }
        report(Progress::Expired(queue.remove_expired()));
    }
}

/// Starts with the batches that an earlier link has left in `unacknowledged`.
async fn serve_link(
    mut connection: Connection<BoxedStream>,
    queue: &TokenQueue,
    unacknowledged: &mut VecDeque<wire::TokenBatch>,
    mut handle_acknowledgement: impl FnMut(usize),
) -> Result<Infallible, TransportError> {
    let (mut batch_time, mut progress_time) = (Instant::now(), Instant::now());
    unacknowledged.iter().try_for_each(|batch| connection.sender().send_frame(batch).map(drop))?;
    loop {
        tokio::select! {
            frame = connection.receive_frame::<wire::TokenAcknowledgement>() => {
                let batch = frame?.and_then(|_| unacknowledged.pop_front()).ok_or(TransportError::Closed)?;
                handle_acknowledgement(batch.tokens.len() / TOKEN_BYTES);
                progress_time = Instant::now();
            }
            () = queue.wait_for_batch(batch_time), if unacknowledged.len() < MAX_UNACKNOWLEDGED_BATCHES => {
                batch_time = Instant::now();
                if unacknowledged.is_empty() {
                    progress_time = batch_time;
                }
                connection.sender().send_frame(unacknowledged.push_back_mut(queue.take_batch()))?;
            }
            () = sleep_until(progress_time + GATEWAY_TIMEOUT), if !unacknowledged.is_empty() => {
                return Err(std::io::Error::from(std::io::ErrorKind::TimedOut).into());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{DuplexStream, duplex};
    use tokio::sync::mpsc;
    use tokio::task::AbortHandle;

    use super::*;

    /// Returns the queue, and the gateway's end of each link that the forwarder opens.
    fn start_forwarder() -> (Arc<TokenQueue>, mpsc::UnboundedReceiver<Connection<DuplexStream>>) {
        let queue = Arc::new(TokenQueue::new());
        (queue.clone(), start_link_task(queue).1)
    }

    fn start_link_task(queue: Arc<TokenQueue>) -> (AbortHandle, mpsc::UnboundedReceiver<Connection<DuplexStream>>) {
        let (sender, links) = mpsc::unbounded_channel();
        let dial = move || {
            let (near, far) = duplex(4096);
            let result = sender.send(Connection::new(far, FrameLimits::PEER)).map_err(|_| TransportError::Closed);
            std::future::ready(result.map(|()| Box::new(near) as BoxedStream))
        };
        (tokio::spawn(async move { forward_tokens(&queue, dial, drop).await }).abort_handle(), links)
    }

    async fn receive_tokens(link: &mut Connection<DuplexStream>) -> Vec<u8> {
        let batch: wire::TokenBatch = link.receive_frame().await.unwrap().unwrap();
        decode_token_batch(&batch).unwrap().iter().map(|token| token[0]).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn batch_is_sorted_and_repeated_until_it_is_acknowledged() {
        let (queue, mut links) = start_forwarder();
        queue.push_tokens(RelayId(1), &[[3; _], [1; _]]);
        queue.push_tokens(RelayId(2), &[[2; _]]);
        assert_eq!(receive_tokens(&mut links.recv().await.unwrap()).await, [1, 2, 3]);
        let mut silent_link = links.recv().await.unwrap();
        assert_eq!(receive_tokens(&mut silent_link).await, [1, 2, 3]);
        let mut link = links.recv().await.unwrap();
        assert_eq!(receive_tokens(&mut link).await, [1, 2, 3]);
        link.sender().send_frame(&wire::TokenAcknowledgement {}).unwrap();
        assert_eq!(receive_tokens(&mut link).await, [0; 0], "the next batch is a keepalive");
        link.sender().send_frame(&wire::TokenAcknowledgement {}).unwrap();
        link.flush().await.unwrap();
        drop(link);
        queue.push_tokens(RelayId(1), &[[4; _]]);
        assert_eq!(receive_tokens(&mut links.recv().await.unwrap()).await, [4]);
    }

    #[tokio::test(start_paused = true)]
    async fn unacknowledged_batch_follows_a_gateway_to_its_new_address() {
        let queue = Arc::new(TokenQueue::new());
        queue.push_tokens(RelayId(1), &[[1; _]]);
        for _ in 0..2 {
            let (task, mut links) = start_link_task(queue.clone());
            assert_eq!(receive_tokens(&mut links.recv().await.unwrap()).await, [1]);
            task.abort();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn dead_gateway_costs_a_bounded_queue_in_which_a_flood_displaces_only_itself() {
        let (queue, links) = start_forwarder();
        drop(links);
        assert_eq!(queue.push_tokens(RelayId(1), &vec![[1; _]; MAX_QUEUED_TOKENS + 5]), 5);
        assert_eq!(queue.push_tokens(RelayId(2), &[[2; _]]), 1);
        assert_eq!(queue.take_batch().tokens.last(), Some(&2));
        sleep(TOKEN_LIFETIME + 2 * REDIAL_DELAYS.end).await;
        assert_eq!(queue.tokens.lock().len(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn one_batch_reports_shed_or_stale_tokens() {
        let queue = TokenQueue::new();
        queue.push_tokens(RelayId(1), &vec![[1; _]; MAX_QUEUED_TOKENS + 1]);
        assert_eq!([(); 2].map(|()| queue.take_batch().has_lost_tokens), [true, false]);

        for (outage_duration, expected) in [(Duration::from_secs(60), false), (TOKEN_LIFETIME * 2, true)] {
            let (queue, mut links) = start_forwarder();
            queue.push_tokens(RelayId(1), &[[1; _]]);
            let (end_time, mut link) = (Instant::now() + outage_duration, links.recv().await.unwrap());
            while Instant::now() < end_time {
                link = links.recv().await.unwrap();
            }
            assert_eq!(receive_tokens(&mut link).await, [1]);
            link.sender().send_frame(&wire::TokenAcknowledgement {}).unwrap();
            let batch: wire::TokenBatch = link.receive_frame().await.unwrap().unwrap();
            assert_eq!(batch.has_lost_tokens, expected);
        }
    }

    #[test]
    fn one_store_gets_the_same_total_rate_in_any_roster() {
        for relay_count in [9, 20, 100, 1000] {
            let total = compute_store_rate(relay_count).per_second * (relay_count - STORE_GROUP_SIZE) as f64;
            assert!((2.0 * STORE_TOKEN_RATE..2.2 * STORE_TOKEN_RATE).contains(&total), "{relay_count}: {total}");
        }
    }
}
