//! Holds all that a relay writes to its sockets to the bandwidth and the monthly traffic of its configuration.
//!
//! A write that exceeds a limit waits, as it would on a slow link, so the roles need no other way to fail. Waiting
//! connections take turns.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use selkie_protocol::{Rate, TRAFFIC_PERIOD_S, Timestamp, TokenBucket};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, Sleep, sleep};

use crate::Config;

const SEGMENT_BYTES: usize = 1220;
/// Of Ethernet, IPv4 and TCP with timestamps.
const HEADER_BYTES: usize = 66;
/// The kernel's packets that open and close a connection: a SYN with its options, a FIN, and their acknowledgements.
const CONNECTION_BYTES: usize = 4 * HEADER_BYTES + 8;
/// What a connection sends in one turn.
const TURN_BYTES: usize = 2 * SEGMENT_BYTES;
/// The relay may run ahead of its bandwidth by this many seconds' worth.
const BANDWIDTH_BURST_S: f64 = 0.5;
/// The part of the monthly traffic that can be sent at once. The rest accrues evenly, so no period exceeds the limit.
const TRAFFIC_BURST_SHARE: f64 = 0.125;
/// With less than this part of that burst left, the relay sheds load before its writes have to wait.
const LOW_TRAFFIC_SHARE: f64 = 0.1;
/// A repair leaves this part of each burst to other traffic.
const RESERVED_BURST_SHARE: f64 = 0.5;
/// Waits that are less than this apart are one saturation.
const SATURATION_GAP: Duration = Duration::from_secs(1);
/// A shorter saturation is one burst, and no reason for phones to avoid the relay.
const MIN_OVERLOAD_DURATION: Duration = Duration::from_secs(3);
/// Acknowledgements are not charged to the bandwidth while writes wait this long.
const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_secs(2);
/// While writes wait this long for the monthly traffic, a new connection would only time out.
const MAX_CONNECT_DELAY: Duration = Duration::from_secs(2);
/// A write that has reached `recorded_bytes` tries again after this long.
const RECORD_RETRY_DELAY: Duration = Duration::from_millis(5);

/// A relay's socket, below TLS.
pub(super) type Socket = LimitedStream<TcpStream>;

/// Returns the rate of a link with `mbit_s`, in bytes.
pub fn create_link_rate(mbit_s: f64) -> Rate {
    let per_second = mbit_s * 1e6 / 8.0;
    Rate { per_second, burst: per_second * BANDWIDTH_BURST_S }
}

/// Returns the rate, in bytes, at which a relay sends at most `monthly_gb` in any [`TRAFFIC_PERIOD_S`].
pub(super) fn create_traffic_rate(monthly_gb: u32) -> Rate {
    let limit_bytes = f64::from(monthly_gb) * 1e9;
    let burst = limit_bytes * TRAFFIC_BURST_SHARE;
    Rate { per_second: (limit_bytes - burst) / TRAFFIC_PERIOD_S as f64, burst }
}

/// The used part of the monthly traffic's burst at some time.
#[derive(Clone, Copy, Default)]
pub(super) struct TrafficRecord {
    pub time: Timestamp,
    pub used_bytes: f64,
}

impl TrafficRecord {
    fn compute_used_bytes(&self, rate: Rate, time: Timestamp) -> f64 {
        (self.used_bytes - rate.per_second * time.duration_since(self.time).as_secs_f64()).max(0.0)
    }
}

/// Dates the records of the monthly traffic.
#[derive(Default)]
struct TrafficClock {
    /// The time of the relay's start.
    start_time: Timestamp,
    /// The record that the start has found, until the network time has confirmed `start_time`.
    unconfirmed_record: Option<TrafficRecord>,
}

struct State {
    bandwidth: TokenBucket,
    traffic: Option<TokenBucket>,
    /// A simulated link, whose waits the relay does not learn of.
    link: Option<TokenBucket>,
    sent_bytes: u64,
    /// The `sent_bytes` that the record of the monthly traffic covers. Writes wait there, so a crash forgets none.
    recorded_bytes: u64,
    /// The start and the end of the last saturation.
    saturation: Option<(Duration, Duration)>,
}

/// The limits that all sockets of a relay share.
pub(super) struct SendLimiter {
    start_time: Instant,
    bandwidth_rate: Rate,
    traffic_rate: Option<Rate>,
    state: Mutex<State>,
    /// Notified when `sent_bytes` grows, if there is a monthly limit.
    sent_bytes_changed: Notify,
    traffic_clock: Mutex<TrafficClock>,
    /// Notified when the network time has corrected `traffic_clock`.
    pub clock_corrected: Notify,
}

impl SendLimiter {
    pub fn new(config: &Config, link_rate: Option<Rate>) -> Self {
        let traffic_rate = config.monthly_traffic_gb.map(|limit| create_traffic_rate(limit.get()));
        let bandwidth_rate = create_link_rate(config.bandwidth_budget_mbit_s.get().into());
        let state = State {
            bandwidth: TokenBucket::new(bandwidth_rate),
            traffic: traffic_rate.map(TokenBucket::new),
            link: link_rate.map(TokenBucket::new),
            sent_bytes: 0,
            recorded_bytes: u64::MAX,
            saturation: None,
        };
        Self {
            start_time: Instant::now(),
            bandwidth_rate,
            traffic_rate,
            state: Mutex::new(state),
            sent_bytes_changed: Notify::new(),
            traffic_clock: Mutex::default(),
            clock_corrected: Notify::new(),
        }
    }

    /// Also charges the packets that open and close the connection.
    pub fn wrap_socket(self: &Arc<Self>, stream: TcpStream) -> Socket {
        self.charge_kernel_bytes(CONNECTION_BYTES);
        self.wrap_stream(stream)
    }

    pub fn wrap_stream<S>(self: &Arc<Self>, stream: S) -> LimitedStream<S> {
        LimitedStream { stream, limiter: self.clone(), reserved_bytes: 0, timer: None }
    }

    /// Reserves up to `byte_count` bytes. Returns their number, which can be zero, and the delay before the next step.
    fn reserve_bytes(&self, byte_count: usize) -> (usize, Option<Duration>) {
        let (now, mut state) = (self.start_time.elapsed(), self.state.lock());
        let State { bandwidth, traffic, link, sent_bytes, recorded_bytes, saturation } = &mut *state;
        let byte_count = recorded_bytes.saturating_sub(*sent_bytes).min(byte_count as u64) as usize;
        if byte_count == 0 {
            return (0, Some(RECORD_RETRY_DELAY));
        }
        let get_cost = |byte_count: usize| byte_count + byte_count.div_ceil(SEGMENT_BYTES) * HEADER_BYTES;
        let mut buckets = [Some(bandwidth), traffic.as_mut(), link.as_mut()];
        let is_affordable =
            buckets.iter().flatten().all(|bucket| bucket.get_balance(now) >= get_cost(byte_count) as f64);
        let byte_count = if is_affordable { byte_count } else { byte_count.min(TURN_BYTES) };
        *sent_bytes += get_cost(byte_count) as u64;
        self.notify_recorder();
        let [bandwidth_delay, traffic_delay, link_delay] = buckets.each_mut().map(|bucket| {
            let bucket = bucket.as_mut()?;
            bucket.charge(now, get_cost(byte_count) as f64);
            bucket.get_refill_delay(now)
        });
        let own_delay = bandwidth_delay.max(traffic_delay);
        if let Some(delay) = own_delay {
            let ongoing = saturation.filter(|&(_, end_time)| now < end_time + SATURATION_GAP);
            *saturation = Some((ongoing.map_or(now, |(start_time, _)| start_time), now + delay));
        }
        (byte_count, own_delay.max(link_delay))
    }

    /// Charges TCP's acknowledgements of `received_bytes`, which are one for every second segment.
    fn charge_acknowledgements(&self, received_bytes: usize) {
        self.charge_kernel_bytes(received_bytes.div_ceil(2 * SEGMENT_BYTES) * HEADER_BYTES);
    }

    /// Charges packets that cannot wait. A flood of them must not keep the writes waiting for bandwidth for ever.
    fn charge_kernel_bytes(&self, byte_count: usize) {
        let (now, mut state) = (self.start_time.elapsed(), self.state.lock());
        let State { bandwidth, traffic, link, sent_bytes, .. } = &mut *state;
        *sent_bytes += byte_count as u64;
        self.notify_recorder();
        let links = [Some(bandwidth), link.as_mut()].into_iter().flatten();
        let links = links.filter(|bucket| bucket.get_refill_delay(now) < Some(MAX_ACKNOWLEDGEMENT_DELAY));
        links.chain(traffic).for_each(|bucket| bucket.charge(now, byte_count as f64));
    }

    /// Returns for how long the relay must neither dial nor accept, because it has used up its monthly traffic.
    pub fn get_connect_delay(&self) -> Option<Duration> {
        let (rate, balance) = self.get_traffic()?;
        Duration::try_from_secs_f64(-balance / rate.per_second).ok().filter(|&delay| delay >= MAX_CONNECT_DELAY)
    }

    fn notify_recorder(&self) {
        if self.traffic_rate.is_some() {
            self.sent_bytes_changed.notify_one();
        }
    }

    /// Returns once [`Self::get_sent_bytes`] has reached `byte_count`. It needs a monthly limit, and supports one caller.
    pub async fn wait_for_sent_bytes(&self, byte_count: u64) {
        while self.get_sent_bytes() < byte_count {
            self.sent_bytes_changed.notified().await;
        }
    }

    /// Makes writes wait once [`Self::get_sent_bytes`] has reached `byte_count`.
    pub fn set_recorded_bytes(&self, byte_count: u64) {
        self.state.lock().recorded_bytes = byte_count;
    }

    /// The bytes since the start, with their packets' headers.
    pub fn get_sent_bytes(&self) -> u64 {
        self.state.lock().sent_bytes
    }

    /// Returns for how long writes have been waiting, or `None` if none has just now.
    pub fn get_saturation_duration(&self) -> Option<Duration> {
        let (now, (start_time, end_time)) = (self.start_time.elapsed(), self.state.lock().saturation?);
        (now < end_time + SATURATION_GAP).then(|| end_time - start_time)
    }

    /// Whether the relay has more load than its limits sustain.
    pub fn is_overloaded(&self) -> bool {
        let is_traffic_low = |(rate, balance): (Rate, f64)| balance < LOW_TRAFFIC_SHARE * rate.burst;
        self.get_saturation_duration() >= Some(MIN_OVERLOAD_DURATION) || self.get_traffic().is_some_and(is_traffic_low)
    }

    /// Whether a repair may send more without delaying other writes, now or later in the month.
    pub fn has_spare_bytes(&self) -> bool {
        let bandwidth = (self.bandwidth_rate, self.state.lock().bandwidth.get_balance(self.start_time.elapsed()));
        self.get_traffic()
            .into_iter()
            .chain([bandwidth])
            .all(|(rate, balance)| balance > RESERVED_BURST_SHARE * rate.burst)
    }

    /// The rate of the monthly traffic and the bytes that it allows now, if there is a limit.
    pub fn get_traffic(&self) -> Option<(Rate, f64)> {
        Some((self.traffic_rate?, self.state.lock().traffic.as_ref()?.get_balance(self.start_time.elapsed())))
    }

    /// Charges what remains of `record` at `wall_time`. A wall clock before the record is wrong, and is not used.
    pub fn restore_record(&self, record: TrafficRecord, wall_time: Timestamp) {
        let Some(rate) = self.traffic_rate else { return };
        let start_time = (wall_time - self.start_time.elapsed()).max(record.time);
        *self.traffic_clock.lock() = TrafficClock { start_time, unconfirmed_record: Some(record) };
        self.charge_traffic(record.compute_used_bytes(rate, start_time));
    }

    /// Takes back the traffic that a fast wall clock has credited for the downtime, or adds what a slow one has withheld.
    /// Only the first call has an effect.
    pub fn confirm_time(&self, network_time: Timestamp) {
        let mut clock = self.traffic_clock.lock();
        let Some((rate, record)) = self.traffic_rate.zip(clock.unconfirmed_record.take()) else { return };
        let charged_bytes = record.compute_used_bytes(rate, clock.start_time);
        clock.start_time = network_time - self.start_time.elapsed();
        self.charge_traffic(record.compute_used_bytes(rate, clock.start_time) - charged_bytes);
        self.clock_corrected.notify_one();
    }

    /// Returns the record for the present, if there is a limit. Steps of the wall clock do not affect its time.
    pub fn create_record(&self) -> Option<TrafficRecord> {
        let (clock, (rate, balance)) = (self.traffic_clock.lock(), self.get_traffic()?);
        Some(TrafficRecord { time: clock.start_time + self.start_time.elapsed(), used_bytes: rate.burst - balance })
    }

    /// Counts bytes from before the start against the monthly traffic.
    pub fn charge_traffic(&self, byte_count: f64) {
        self.state.lock().traffic.iter_mut().for_each(|bucket| bucket.charge(self.start_time.elapsed(), byte_count));
    }
}

/// A stream whose writes wait for a [`SendLimiter`].
pub(super) struct LimitedStream<S> {
    pub stream: S,
    limiter: Arc<SendLimiter>,
    /// They may be written once `timer` has expired.
    reserved_bytes: usize,
    timer: Option<Pin<Box<Sleep>>>,
}

impl<S: AsyncRead + Unpin> AsyncRead for LimitedStream<S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.limiter.charge_acknowledgements(buffer.filled().len() - previous_length);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for LimitedStream<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(self: Pin<&mut Self>, context: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let (this, total_bytes) = (self.get_mut(), slices.iter().map(|slice| slice.len()).sum());
        loop {
            if let Some(timer) = &mut this.timer {
                ready!(timer.as_mut().poll(context));
                this.timer = None;
            }
            if this.reserved_bytes > 0 || total_bytes == 0 {
                break;
            }
            let (reserved_bytes, delay) = this.limiter.reserve_bytes(total_bytes);
            (this.reserved_bytes, this.timer) = (reserved_bytes, delay.map(|delay| Box::pin(sleep(delay))));
        }
        let stream = Pin::new(&mut this.stream);
        let written_bytes = ready!(match slices.iter().find(|slice| !slice.is_empty()) {
            Some(first) if this.reserved_bytes < total_bytes =>
                stream.poll_write(context, &first[..first.len().min(this.reserved_bytes)]),
            _ => stream.poll_write_vectored(context, slices),
        })?;
        this.reserved_bytes -= written_bytes;
        Poll::Ready(Ok(written_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::num::NonZeroU32;

    use tokio::io::{AsyncReadExt, AsyncWriteExt, repeat, sink};
    use tokio::time::timeout;

    use super::*;

    pub fn create_limiter(bandwidth_mbit_s: u32, monthly_traffic_gb: u32) -> Arc<SendLimiter> {
        let config = Config {
            bandwidth_budget_mbit_s: NonZeroU32::new(bandwidth_mbit_s).unwrap(),
            monthly_traffic_gb: NonZeroU32::new(monthly_traffic_gb),
            ..Config::new("", "", "", ([127, 0, 0, 1], 0).into())
        };
        Arc::new(SendLimiter::new(&config, None))
    }

    /// Writes as fast as possible for `duration`, and returns the number of bytes.
    pub async fn flood_stream(limiter: &Arc<SendLimiter>, duration: Duration) -> usize {
        let (mut stream, mut total_bytes) = (limiter.wrap_stream(sink()), 0);
        let flood = async {
            loop {
                total_bytes += stream.write(&[0; 65_536]).await.unwrap();
            }
        };
        _ = timeout(duration, flood).await;
        total_bytes
    }

    #[tokio::test(start_paused = true)]
    async fn connections_share_the_bandwidth_and_a_short_write_waits_for_one_turn_of_each() {
        let (limiter, duration) = (create_limiter(1, 0), Duration::from_secs(20));
        let write_ping = async {
            sleep(duration / 2).await;
            let start_time = Instant::now();
            limiter.wrap_stream(sink()).write_all(b"ping").await.unwrap();
            start_time.elapsed()
        };
        let (first_bytes, second_bytes, ping_delay) =
            tokio::join!(flood_stream(&limiter, duration), flood_stream(&limiter, duration), write_ping);
        assert!((2_400_000..2_500_000).contains(&(first_bytes + second_bytes)), "{first_bytes} + {second_bytes}");
        assert!(first_bytes.abs_diff(second_bytes) < 100_000 && ping_delay < Duration::from_millis(50));
        assert!(limiter.is_overloaded());
        sleep(2 * SATURATION_GAP).await;
        assert!(!limiter.is_overloaded() && limiter.get_saturation_duration().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn acknowledgements_of_a_flood_count_but_delay_writes_for_only_two_seconds() {
        let limiter = create_limiter(1, 0);
        tokio::io::copy(&mut limiter.wrap_stream(repeat(0)).take(100_000_000), &mut sink()).await.unwrap();
        let start_time = Instant::now();
        limiter.wrap_stream(sink()).write_all(b"ping").await.unwrap();
        assert_eq!(start_time.elapsed().as_secs(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn acknowledgements_count_against_the_monthly_traffic_while_writes_wait() {
        let limiter = create_limiter(100, 1);
        limiter.charge_traffic(create_traffic_rate(1).burst);
        tokio::io::copy(&mut limiter.wrap_stream(repeat(0)).take(1_000_000), &mut sink()).await.unwrap();
        assert_eq!(limiter.get_traffic().unwrap().1, -(limiter.get_sent_bytes() as f64));
        sleep(limiter.get_connect_delay().unwrap()).await;
        assert_eq!(limiter.get_connect_delay(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn month_of_flooding_sends_the_monthly_traffic() {
        let limiter = create_limiter(100, 1);
        flood_stream(&limiter, Duration::from_secs(TRAFFIC_PERIOD_S)).await;
        let sent_bytes = limiter.get_sent_bytes() - (TURN_BYTES + 2 * HEADER_BYTES) as u64;
        assert!((999_000_000..=1_000_000_000).contains(&sent_bytes), "{sent_bytes}");
    }
}
