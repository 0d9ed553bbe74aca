//! One linked relay: when it is pinged, and when it counts as unreachable.

use std::time::Duration;

use selkie_protocol::{DelayEstimator, Epoch, Rate, RelayId, Timestamp, TokenBucket, wire};

use super::ping_round::ANSWER_MARGIN;
use super::route_change::RouteChangeDetector;
use crate::network::clock::{ClockSample, EpochFloor, MAX_DISAGREEMENT_MS};
use crate::network::disk_pressure::{MAX_PRESSURE, find_limited_class};

/// This relay needs its neighbors' state before it has traffic for them.
pub(super) const NEIGHBOR_INTERVAL: Duration = Duration::from_millis(500);
/// For a monitored peer that is no neighbor. Most relays learn of its failure a report and a ping later.
pub(super) const MONITOR_INTERVAL: Duration = Duration::from_millis(500);
/// For a peer that two relays have reported.
const REPORTED_PING_INTERVAL: Duration = Duration::from_millis(250);
/// The least time between pings that a report or a state change causes.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The same for pings that only renew the peer's height and clock sample.
pub(super) const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// A peer is pinged if it has sent no frame for this long after a request.
pub(super) const ANSWER_DELAY: Duration = Duration::from_millis(450);
/// A peer is unreachable after a ping has waited for twice its round trip and recent queue delay, plus this.
pub(super) const PONG_SLACK: Duration = Duration::from_millis(300);
/// Once two relays have reported a peer, an honest one has lost it. The ping then waits for one round trip, twice the
/// queue delay and this.
const REPORTED_PONG_SLACK: Duration = Duration::from_millis(120);
/// A peer whose other frames still arrive is busy, or cannot hear this relay. Its pong gets this long.
const BUSY_PONG_TIMEOUT: Duration = Duration::from_secs(2);
/// A slower round trip measures a pause, not the path or the peer's clock.
const MAX_SAMPLE_ROUND_TRIP: Duration = Duration::from_secs(1);
pub(super) const UNKNOWN_ROUND_TRIP: Duration = Duration::from_millis(300);
/// A link is slow if two pongs in a row take this much longer than its shortest round trip. One can be a lost packet.
const SLOW_PONG_DELAY: Duration = Duration::from_millis(200);
/// A full queue drops packets, and two retransmission timeouts silence a slow link for about twice this long.
const SLOW_LINK_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// The shortest round trip rises by 1 ms each second, so that even an undetected route change stops counting as a queue.
const ROUND_TRIP_AGING_DIVISOR: u32 = 1000;
/// Relays that one peer's reports can have probed.
const REPORT_RATE: Rate = Rate { per_second: 5.0, burst: 1024.0 };
const PRESSURE_STEP: u32 = MAX_PRESSURE / 64;

/// The part of a heartbeat by which other relays choose among validators and stores.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Capabilities {
    is_clock_checked: bool,
    is_voting: bool,
    is_storing: bool,
    /// The sum over the disk and its seats, or `None` while no pressure causes refusals.
    pressure_level: Option<u32>,
}

impl From<&wire::Heartbeat> for Capabilities {
    fn from(heartbeat: &wire::Heartbeat) -> Self {
        let &wire::Heartbeat { is_clock_checked, is_voting, is_storing, disk_pressure, .. } = heartbeat;
        let pressures = heartbeat.seat_pressures.iter().map(|seat| seat.pressure).chain([disk_pressure]);
        let limiting = pressures.filter(|&pressure| find_limited_class(pressure).is_some());
        let pressure_level = limiting.map(|pressure| pressure / PRESSURE_STEP).reduce(u32::wrapping_add);
        Self { is_clock_checked, is_voting, is_storing, pressure_level }
    }
}

impl Capabilities {
    /// Adds the abilities of `other`, and returns whether one is new.
    pub fn add_abilities(&mut self, other: Self) -> bool {
        let previous = *self;
        self.is_clock_checked |= other.is_clock_checked;
        self.is_voting |= other.is_voting;
        self.is_storing |= other.is_storing;
        *self != previous
    }
}

struct Ping {
    sequence: u64,
    send_time: Duration,
    waited: Duration,
    /// The part of `waited` since the peer's last frame.
    silence: Duration,
}

#[derive(Default)]
pub(super) struct Peer {
    pub is_reachable: bool,
    round_trip: Option<DelayEstimator<8>>,
    /// The shortest recent round trip, which no standing queue raises, and the uptime of the last pong.
    min_round_trip: Option<(Duration, Duration)>,
    /// By how much the last two pongs exceeded it, the newer first.
    pong_delays: [Duration; 2],
    route_change: RouteChangeDetector,
    /// The recent peak of a pong's delay beyond `round_trip`. Declaring a congested peer unreachable ends its streams,
    /// and their retries add to the congestion.
    queue_delay: Duration,
    pub clock_sample: Option<ClockSample>,
    pub heartbeat: wire::Heartbeat,
    /// What the peer was last told about this relay.
    pub sent_capabilities: Capabilities,
    /// When the first request since the peer's last frame was sent.
    pub request_time: Option<Duration>,
    /// Shortens the interval before the next ping.
    requested_interval: Option<Duration>,
    report_budget: Option<TokenBucket>,
    /// The first relay that has reported the peer since its last pong.
    reporter: Option<RelayId>,
    /// Whether a second relay has, or it seems to be beyond a partition.
    is_suspected: bool,
    ping: Option<Ping>,
    last_ping_time: Duration,
    last_frame_time: Duration,
}

impl Peer {
    pub fn get_round_trip(&self) -> Option<Duration> {
        self.round_trip.map(DelayEstimator::get_mean)
    }

    /// Whether a ping can start without a given interval, or time out.
    pub fn is_pending(&self) -> bool {
        self.ping.is_some() || self.list_intervals(Duration::MAX).next().is_some()
    }

    pub fn is_ping_due(&self, uptime: Duration, interval: Option<Duration>) -> bool {
        let mut intervals = self.list_intervals(uptime).chain(interval);
        self.ping.is_none() && intervals.any(|interval| uptime >= self.last_ping_time + interval)
    }

    /// The first uptime after `uptime` at which a ping can become due, or the open one can time out.
    pub fn get_timeout(&self, uptime: Duration, interval: Option<Duration>) -> Duration {
        let ping_times = self.list_intervals(uptime).chain(interval).map(|interval| self.last_ping_time + interval);
        let pong_deadline = self.get_remaining_wait().map(|wait| uptime + wait);
        let times = ping_times.chain(self.request_time.map(|time| time + ANSWER_DELAY)).chain(pong_deadline);
        times.filter(|&time| time > uptime).min().unwrap_or(Duration::MAX)
    }

    /// The intervals between pings that the peer's state calls for.
    fn list_intervals(&self, uptime: Duration) -> impl Iterator<Item = Duration> {
        let is_overdue = self.request_time.is_some_and(|time| uptime >= time + ANSWER_DELAY);
        let lacks_sample = !self.clock_sample.is_some_and(|sample| sample.is_checked);
        // Each pong halves a past delay, which would otherwise slow the detection of a failure for minutes.
        let needs_refresh = lacks_sample || self.queue_delay > PONG_SLACK / 4;
        [self.requested_interval, is_overdue.then_some(ANSWER_DELAY), needs_refresh.then_some(REFRESH_INTERVAL)]
            .into_iter()
            .flatten()
    }

    /// Has the peer pinged as soon as its last ping is `interval` old.
    pub fn request_ping(&mut self, interval: Duration) {
        self.requested_interval = Some(self.requested_interval.unwrap_or(interval).min(interval));
    }

    pub fn record_report(&mut self, reporter: RelayId) {
        self.request_ping(PROBE_INTERVAL);
        if *self.reporter.get_or_insert(reporter) != reporter {
            self.shorten_pong_timeout();
        }
    }

    /// Gives the peer only [`REPORTED_PONG_SLACK`] for its next pong.
    pub fn shorten_pong_timeout(&mut self) {
        self.is_suspected = true;
        self.request_ping(REPORTED_PING_INTERVAL);
    }

    /// Whether a reachable peer has been silent for longer than its pong should take.
    pub fn is_pong_overdue(&self) -> bool {
        let timeout = self.get_round_trip().unwrap_or(UNKNOWN_ROUND_TRIP) + 2 * self.queue_delay + ANSWER_MARGIN;
        self.is_reachable && self.ping.as_ref().is_some_and(|ping| ping.silence >= timeout)
    }

    pub fn start_ping(&mut self, sequence: u64, uptime: Duration) {
        self.ping = Some(Ping { sequence, send_time: uptime, waited: Duration::ZERO, silence: Duration::ZERO });
        self.last_ping_time = uptime;
    }

    /// The ping leaves now, so it also serves the requests since its start.
    pub fn record_sent_ping(&mut self, capabilities: Capabilities) {
        (self.sent_capabilities, self.requested_interval) = (capabilities, None);
    }

    pub fn record_frame(&mut self, uptime: Duration) {
        (self.request_time, self.last_frame_time) = (None, uptime);
        if let Some(ping) = &mut self.ping {
            ping.silence = Duration::ZERO;
        }
    }

    /// Returns whether the peer may report another `relay_count` relays.
    pub fn take_report_budget(&mut self, uptime: Duration, relay_count: usize) -> bool {
        self.report_budget.get_or_insert_with(|| TokenBucket::new(REPORT_RATE)).try_take(uptime, relay_count as f64)
    }

    /// Returns whether the network time has jumped against this relay's monotonic clock, according to the peer.
    pub fn handle_pong(&mut self, relay_id: RelayId, heartbeat: wire::Heartbeat, uptime: Duration) -> bool {
        let Some(ping) = self.ping.take_if(|ping| ping.sequence == heartbeat.sequence) else { return false };
        (self.is_reachable, self.heartbeat) = (true, heartbeat.clone());
        (self.reporter, self.is_suspected) = (None, false);
        let sample = uptime - ping.send_time;
        let aged = self.min_round_trip.map(|(min, time)| min + (uptime - time) / ROUND_TRIP_AGING_DIVISOR);
        let min_round_trip = sample.min(aged.unwrap_or(MAX_SAMPLE_ROUND_TRIP));
        self.min_round_trip = Some((min_round_trip, uptime));
        self.pong_delays = [sample - min_round_trip, self.pong_delays[0]];
        if self.pong_delays[0] > SLOW_PONG_DELAY {
            self.request_ping(NEIGHBOR_INTERVAL);
            self.route_change.record_sample(sample, self.pong_delays[0]);
        } else {
            self.route_change = RouteChangeDetector::default();
        }
        let delay = sample.saturating_sub(self.get_round_trip().unwrap_or(sample));
        self.queue_delay = delay.min(MAX_SAMPLE_ROUND_TRIP).max(self.queue_delay / 2);
        if sample > MAX_SAMPLE_ROUND_TRIP {
            self.request_ping(PROBE_INTERVAL);
            return false;
        }
        self.round_trip.get_or_insert(DelayEstimator::new(sample)).record_upper_bound(sample);
        let midpoint_ms = (ping.send_time + sample / 2).as_millis() as i64;
        let clock_sample = i64::try_from(heartbeat.time_ms).ok().map(|time_ms| ClockSample {
            relay_id,
            offset_ms: time_ms - midpoint_ms,
            is_checked: heartbeat.is_clock_checked,
            chain_height: heartbeat.chain_height,
            floor: EpochFloor {
                frozen_epoch: Epoch(heartbeat.frozen_epoch),
                opened_epoch: Epoch(heartbeat.opened_epoch),
            },
            recorded_time: Timestamp(heartbeat.recorded_time_ms),
            cosigned_epoch: Epoch(0),
        });
        let samples = std::mem::replace(&mut self.clock_sample, clock_sample).zip(clock_sample);
        samples.is_some_and(|(old, new)| old.is_checked && old.offset_ms.abs_diff(new.offset_ms) > MAX_DISAGREEMENT_MS)
    }

    /// `None` before the first pong.
    pub fn get_min_round_trip(&self) -> Option<Duration> {
        self.min_round_trip.map(|(round_trip, _)| round_trip)
    }

    /// Raises the shortest round trip to what a new link would measure, if the pongs show a slower route. Returns whether
    /// it did. Pongs do not count while `is_window_limited`, because a window keeps its own queue constant too.
    /// `has_backlog` tells whether large frames wait on any link.
    pub fn detect_route_change(&mut self, is_window_limited: bool, has_backlog: bool) -> bool {
        if is_window_limited {
            self.route_change = RouteChangeDetector::default();
        } else if has_backlog {
            self.route_change.reset_minima();
        }
        let round_trip = self.route_change.get_round_trip().or(self.route_change.get_constant_minimum());
        let Some(round_trip) = round_trip else { return false };
        let Some((min_round_trip, _)) = &mut self.min_round_trip else { return false };
        *min_round_trip = round_trip.min(MAX_SAMPLE_ROUND_TRIP).max(*min_round_trip);
        self.route_change = RouteChangeDetector::default();
        true
    }

    /// The longer delay of the last two pongs.
    pub fn get_pong_delay(&self) -> Duration {
        self.pong_delays[0].max(self.pong_delays[1])
    }

    /// The shorter one.
    pub fn get_repeated_pong_delay(&self) -> Duration {
        self.pong_delays[0].min(self.pong_delays[1])
    }

    pub fn has_slow_pong(&self) -> bool {
        self.get_pong_delay() > SLOW_PONG_DELAY
    }

    /// Whether no frame has just arrived from a peer whose pongs were fast.
    pub fn has_fallen_silent(&self, uptime: Duration) -> bool {
        uptime > self.last_frame_time + SLOW_PONG_DELAY && !self.has_slow_pong()
    }

    /// The delay of a queue that two pings in a row have met, or zero. An open ping counts while other frames arrive.
    pub fn get_standing_delay(&self) -> Duration {
        let ping_age = self.ping.as_ref().map_or(Duration::ZERO, |ping| ping.waited - ping.silence);
        let open_delay = ping_age.saturating_sub(self.get_min_round_trip().unwrap_or_default());
        match self.pong_delays {
            [last, previous] if last.min(previous.max(open_delay)) > SLOW_PONG_DELAY => last.max(open_delay),
            _ if open_delay > 2 * SLOW_PONG_DELAY => open_delay,
            _ => Duration::ZERO,
        }
    }

    /// Allows for the delay that any burst can cause on a slow link.
    pub fn extend_pong_timeout(&mut self) {
        self.queue_delay = SLOW_LINK_QUEUE_DELAY;
    }

    /// Whether its pong is overdue although its other frames still arrive.
    pub fn is_congested(&self) -> bool {
        self.ping.as_ref().is_some_and(|ping| ping.waited > BUSY_PONG_TIMEOUT && ping.silence < ping.waited / 2)
    }

    /// Counts `elapsed` against the open ping, and returns whether the peer has just become unreachable.
    pub fn advance_ping(&mut self, uptime: Duration, elapsed: Duration) -> bool {
        let Some(ping) = &mut self.ping else { return false };
        ping.waited = (ping.waited + elapsed).min(uptime - ping.send_time);
        ping.silence = (ping.silence + elapsed).min(uptime - self.last_frame_time).min(ping.waited);
        self.get_remaining_wait() == Some(Duration::ZERO) && std::mem::take(&mut self.is_reachable)
    }

    /// How much longer the open ping may wait.
    fn get_remaining_wait(&self) -> Option<Duration> {
        let (ping, round_trip) = (self.ping.as_ref()?, self.get_round_trip().unwrap_or(UNKNOWN_ROUND_TRIP));
        let slack = if self.is_suspected { REPORTED_PONG_SLACK } else { round_trip + PONG_SLACK };
        let timeout = round_trip + 2 * self.queue_delay + slack;
        // A queue that has delayed the last pong may still be growing.
        let busy_timeout =
            BUSY_PONG_TIMEOUT + 2 * self.queue_delay + 4 * self.pong_delays[0].min(MAX_SAMPLE_ROUND_TRIP);
        Some(timeout.saturating_sub(ping.silence).min(busy_timeout.saturating_sub(ping.waited)))
    }
}
