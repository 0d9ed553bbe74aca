//! Network time: set by a majority of the roster's wall clocks, and carried forward by the monotonic clock.
//!
//! A relay's clock is *checked* once it has the time from such a majority, either directly or from peers whose clocks
//! are checked. So a minority can keep the time and pass it on, but can neither set nor move it. Right after a
//! restore of the registry, a majority of the new replicas stands in for a roster whose majority is absent.
//!
//! The monotonic clock of a paused virtual machine stands still, and its wall clock jumps ahead afterwards. Such a relay
//! takes its wall clock's time if two checked peers have that time. They wait for this before they follow a majority back.
//!
//! A restarted network resumes no earlier than the epochs that two relays show it to have reached, each by its
//! disk or by its signature on the other's.

#[cfg(test)]
mod cluster_tests;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;
use std::time::Duration;

use selkie_protocol::{Directory, Epoch, RelayId, Timestamp};

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// The time that a relay reports is moved this far toward its wall clock. A majority of wall clocks therefore steers
/// the network, while one that is wrong or jumps moves nothing.
const MAX_WALL_CORRECTION_MS: i64 = 50;
/// A smaller correction backward makes the clock stand still instead.
const MAX_STANDSTILL: Duration = Duration::from_secs(5);
/// Clocks agree if they differ by at most this.
pub(crate) const MAX_DISAGREEMENT_MS: u64 = 3000;
pub(crate) const MAX_DISAGREEMENT: Duration = Duration::from_millis(MAX_DISAGREEMENT_MS);
/// With this many checked peers their median is trusted at once, and with fewer after [`SPARSE_SAMPLE_DELAY`].
const SUFFICIENT_SAMPLE_COUNT: usize = 4;
const SPARSE_SAMPLE_DELAY: Duration = Duration::from_secs(2);
/// A time that agrees with the wall clock is kept this long against peers that are far behind. Epochs never reopen, so
/// going back stops the relay for as long as the step.
const BACKWARD_STEP_DELAY: Duration = Duration::from_secs(60);
/// One of this many checked peers is honest.
const MIN_CONFIRMING_PEER_COUNT: usize = 2;
/// A running registry signs a checkpoint in every epoch, so a time this far after the newest follows an outage, or is wrong.
const MAX_CHECKPOINT_AGE: Duration = Duration::from_secs(180);
/// How long absent relays have to object to a time beyond the newest checkpoint's lease, which can expire every message.
const LEASE_SKIP_DELAY: Duration = Duration::from_secs(10);
/// The fewest clocks of which a majority includes an honest relay's.
const MIN_VOTER_COUNT: usize = 3;
/// Replicas sign no checkpoint that is this far ahead of the network time.
const MAX_CHECKPOINT_LEAD: Duration = Duration::from_secs(15);

/// A reading of the machine's two clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Monotonic time since any fixed instant.
    pub uptime: Duration,
    /// The wall clock, which may be wrong and may jump.
    pub wall_time: Timestamp,
}

/// The newest epochs that a relay has frozen before its start, and that it has opened. 0 stands for none.
#[derive(Clone, Copy, Default)]
pub(crate) struct EpochFloor {
    pub frozen_epoch: Epoch,
    pub opened_epoch: Epoch,
}

impl EpochFloor {
    /// Returns where the network resumes if its clocks show `time`. It stopped at `recorded_time`, unless that would
    /// reopen `frozen_epoch`, and in any case before the next freeze. The start of an epoch is only a lower bound.
    fn raise_time(self, time: Timestamp, recorded_time: Timestamp) -> Timestamp {
        let time = if recorded_time == recorded_time.epoch().start_time() { time } else { time.max(recorded_time) };
        let is_reopened = self.frozen_epoch > Epoch(0) && time < self.frozen_epoch.close_time();
        let time = if is_reopened { self.frozen_epoch.next().freeze_time() } else { time };
        time.max(recorded_time).max(self.opened_epoch.open_time())
    }
}

/// One relay's reported time.
#[derive(Clone, Copy)]
pub(crate) struct ClockSample {
    pub relay_id: RelayId,
    /// The reported time minus this relay's uptime.
    pub offset_ms: i64,
    /// Whether it is the network time, as opposed to a wall clock.
    pub is_checked: bool,
    pub chain_height: u64,
    pub floor: EpochFloor,
    pub recorded_time: Timestamp,
    /// The relay holds another relay's signature on the opening of this epoch.
    pub cosigned_epoch: Epoch,
}

/// The newest checkpoint, or the start of the network at height 0.
pub(crate) struct ChainHead<'a> {
    pub height: u64,
    pub time: Timestamp,
    /// Whether it is the checkpoint of a restore.
    pub is_signed_by_operator: bool,
    pub directory: &'a Directory,
    /// Selects the roster whose majority sets the time. It does not depend on this relay's clock.
    pub roster_epoch: Epoch,
}

impl ChainHead<'_> {
    fn is_voter(&self, relay_id: RelayId) -> bool {
        self.directory.get_relay(relay_id).is_some_and(|relay| relay.is_active(self.roster_epoch))
    }
}

pub(crate) struct NetworkClock {
    own_id: RelayId,
    /// Network time minus uptime. `None` until the clock is checked: the wall clock serves until then.
    offset_ms: Option<i64>,
    start_time: Duration,
    update_time: Duration,
    last_reading: Timestamp,
    /// Wall time minus uptime at the last update.
    wall_offset_ms: i64,
    /// Whether the wall clock has jumped ahead since it last agreed with the network time.
    has_wall_clock_jumped: bool,
    /// The uptime since which a step backward has been delayed.
    backward_step_time: Option<Duration>,
    /// The newest epoch that the store had frozen at the start, unless a checked majority has been behind it.
    frozen_epoch: Option<Epoch>,
    floor: EpochFloor,
    /// The network time in the [`ClockRecords`] at the start.
    recorded_time: Timestamp,
    /// The newest epoch that the store has opened. It enters `floor` once a peer's clock is behind this relay's.
    pub opened_epoch: Epoch,
    /// See [`ClockSample::cosigned_epoch`].
    pub cosigned_epoch: Epoch,
    /// Whether a reported time was below `floor` at the last update.
    is_floor_needed: bool,
    lease: Duration,
    /// The last epoch that can have been leased when the clock was checked. A later floor is ignored.
    max_floor_epoch: Option<Epoch>,
}

impl NetworkClock {
    pub fn new(own_id: RelayId, now: Now, floor: EpochFloor, recorded_time: Timestamp, lease: Duration) -> Self {
        Self {
            own_id,
            offset_ms: None,
            start_time: now.uptime,
            update_time: now.uptime,
            last_reading: Timestamp(0),
            wall_offset_ms: compute_offset(now.wall_time, now.uptime),
            has_wall_clock_jumped: false,
            backward_step_time: None,
            frozen_epoch: Some(floor.frozen_epoch).filter(|&epoch| epoch > Epoch(0)),
            floor,
            recorded_time,
            opened_epoch: floor.opened_epoch,
            cosigned_epoch: Epoch(0),
            is_floor_needed: floor.raise_time(now.wall_time, recorded_time) > now.wall_time,
            lease,
            max_floor_epoch: None,
        }
    }

    pub fn is_checked(&self) -> bool {
        self.offset_ms.is_some()
    }

    /// Takes the wall clock for the network time, without a majority.
    pub fn trust_wall_clock(&mut self, now: Now) {
        self.offset_ms = Some(compute_offset(now.wall_time, now.uptime));
    }

    /// The network time.
    pub fn read_time(&mut self, now: Now) -> Timestamp {
        let Some(offset_ms) = self.offset_ms else { return now.wall_time };
        let time = add_offset(now.uptime, offset_ms);
        if time > self.last_reading || self.last_reading.duration_since(time) > MAX_STANDSTILL {
            self.last_reading = time;
        }
        self.last_reading
    }

    /// The time to put in heartbeats.
    pub fn get_reported_time(&self, now: Now) -> Timestamp {
        add_offset(now.uptime, self.get_reported_offset(now))
    }

    /// The floor and the recorded time to put in heartbeats.
    pub fn get_reported_floor(&self) -> (EpochFloor, Timestamp) {
        if self.is_floor_needed { (self.floor, self.recorded_time) } else { Default::default() }
    }

    /// The uptime of the next update.
    pub fn poll_timeout(&self) -> Duration {
        self.update_time + UPDATE_INTERVAL
    }

    /// Checks or corrects the clock. `peer_samples` are those of the reachable peers.
    pub fn handle_timeout(&mut self, now: Now, head: &ChainHead<'_>, peer_samples: impl Iterator<Item = ClockSample>) {
        if self.is_checked() && now.uptime < self.update_time + UPDATE_INTERVAL {
            return;
        }
        self.update_time = now.uptime;
        let own_sample = ClockSample {
            relay_id: self.own_id,
            offset_ms: self.get_reported_offset(now),
            is_checked: self.is_checked(),
            chain_height: head.height,
            floor: self.floor,
            recorded_time: self.recorded_time,
            cosigned_epoch: self.cosigned_epoch,
        };
        let mut samples: Vec<_> = peer_samples.chain([own_sample]).collect();
        samples.sort_unstable_by_key(|sample| sample.offset_ms);
        if own_sample.offset_ms.abs_diff(samples[0].offset_ms) > MAX_DISAGREEMENT_MS {
            // A newer `frozen_epoch` would move that peer ahead of this relay.
            self.floor.opened_epoch = self.opened_epoch;
        }
        let earliest_time = add_offset(now.uptime, samples[0].offset_ms);
        self.is_floor_needed = self.floor.raise_time(earliest_time, self.recorded_time) > earliest_time;
        let checked_samples: Vec<_> = samples.iter().copied().filter(|sample| sample.is_checked).collect();
        self.record_wall_clock(now);
        let offset_ms = match self.offset_ms {
            Some(_) if self.is_jump_confirmed(&checked_samples) => Some(self.wall_offset_ms),
            Some(offset_ms) => {
                Some(self.delay_backward_step(now, offset_ms, correct_offset(offset_ms, head, &checked_samples)))
            }
            None => self.inherit_offset(now, &checked_samples).or_else(|| {
                elect_offset(head, &samples, self.has_waited(now))
                    .filter(|&offset_ms| !self.may_override_running_relays(now, head, &samples, offset_ms))
            }),
        };
        // Epochs before the newest checkpoint are frozen, so a network whose clocks are behind it resumes from there.
        self.offset_ms = offset_ms.map(|offset_ms| {
            let offset_ms = self.skip_frozen_epochs(now, head, &checked_samples, offset_ms);
            let is_behind = add_offset(now.uptime, offset_ms) + MAX_CHECKPOINT_LEAD < head.time;
            let offset_ms = if is_behind { compute_offset(head.time, now.uptime) } else { offset_ms };
            let time = add_offset(now.uptime, offset_ms);
            compute_offset(self.raise_to_confirmed_floor(time, head, &samples), now.uptime)
        });
    }

    /// Raises `time` to the highest floor of [`MIN_CONFIRMING_PEER_COUNT`] relays of the roster. If a signature shows
    /// that `time` has gone back, the floor of its holder suffices, up to the next opening.
    fn raise_to_confirmed_floor(
        &mut self,
        time: Timestamp,
        head: &ChainHead<'_>,
        samples: &[ClockSample],
    ) -> Timestamp {
        let max_epoch = *self.max_floor_epoch.get_or_insert((time + MAX_CHECKPOINT_LEAD + self.lease).epoch().next());
        let raise_time = |sample: &ClockSample| sample.floor.raise_time(time, sample.recorded_time);
        // No other sample changes the result, and a running network has none of these.
        let raising_samples = samples.iter().filter(|sample| raise_time(sample) > time);
        let voters = raising_samples.filter(|ClockSample { relay_id, floor, recorded_time, .. }| {
            let epochs = [floor.frozen_epoch, floor.opened_epoch, recorded_time.epoch()];
            epochs.iter().all(|&epoch| epoch <= max_epoch) && head.is_voter(*relay_id)
        });
        let mut floor_times = Vec::from_iter(voters.clone().map(raise_time));
        floor_times.sort_unstable();
        let confirmed_time = floor_times.into_iter().nth_back(MIN_CONFIRMING_PEER_COUNT - 1).unwrap_or(time);
        (voters.filter(|sample| time + MAX_DISAGREEMENT < sample.cosigned_epoch.open_time()))
            .map(|sample| raise_time(sample).min(sample.cosigned_epoch.next().open_time()))
            .fold(confirmed_time, Timestamp::max)
    }

    /// Returns `offset_ms`, unless it would reopen `frozen_epoch`, which can be a lease after the newest checkpoint.
    fn skip_frozen_epochs(
        &mut self,
        now: Now,
        head: &ChainHead<'_>,
        checked_samples: &[ClockSample],
        offset_ms: i64,
    ) -> i64 {
        let is_behind = |offset_ms, epoch: Epoch| add_offset(now.uptime, offset_ms) < epoch.close_time();
        let Some(epoch) = self.frozen_epoch.filter(|&epoch| is_behind(offset_ms, epoch)) else { return offset_ms };
        let majority_range = Votes::count_roster(head, checked_samples).find_median_range();
        if majority_range.is_some_and(|range| is_behind(*range.end(), epoch)) {
            self.frozen_epoch = None;
            return offset_ms;
        }
        let floor = EpochFloor { frozen_epoch: epoch, ..self.floor };
        compute_offset(floor.raise_time(add_offset(now.uptime, offset_ms), self.recorded_time), now.uptime)
    }

    fn agrees_with_wall_clock(&self, offset_ms: i64) -> bool {
        offset_ms.abs_diff(self.wall_offset_ms) <= MAX_DISAGREEMENT_MS
    }

    fn record_wall_clock(&mut self, now: Now) {
        let previous_ms = std::mem::replace(&mut self.wall_offset_ms, compute_offset(now.wall_time, now.uptime));
        let is_far_ahead_of =
            |offset_ms: i64| self.wall_offset_ms > offset_ms.saturating_add_unsigned(MAX_DISAGREEMENT_MS);
        self.has_wall_clock_jumped =
            (self.has_wall_clock_jumped || is_far_ahead_of(previous_ms)) && self.offset_ms.is_some_and(is_far_ahead_of);
    }

    fn is_jump_confirmed(&self, checked_samples: &[ClockSample]) -> bool {
        let is_confirming =
            |sample: &&ClockSample| sample.relay_id != self.own_id && self.agrees_with_wall_clock(sample.offset_ms);
        self.has_wall_clock_jumped && checked_samples.iter().filter(is_confirming).count() >= MIN_CONFIRMING_PEER_COUNT
    }

    /// Returns `corrected_ms`, or `offset_ms` during [`BACKWARD_STEP_DELAY`].
    fn delay_backward_step(&mut self, now: Now, offset_ms: i64, corrected_ms: i64) -> i64 {
        let is_doubtful = corrected_ms < offset_ms.saturating_sub_unsigned(MAX_DISAGREEMENT_MS)
            && self.agrees_with_wall_clock(offset_ms);
        self.backward_step_time = is_doubtful.then(|| self.backward_step_time.unwrap_or(now.uptime));
        let is_delayed = self.backward_step_time.is_some_and(|time| now.uptime < time + BACKWARD_STEP_DELAY);
        if is_delayed { offset_ms } else { corrected_ms }
    }

    fn get_reported_offset(&self, now: Now) -> i64 {
        let wall_offset = compute_offset(now.wall_time, now.uptime);
        self.offset_ms.map_or(wall_offset, |offset| {
            wall_offset
                .clamp(offset.saturating_sub(MAX_WALL_CORRECTION_MS), offset.saturating_add(MAX_WALL_CORRECTION_MS))
        })
    }

    /// Whether the peers have had the time to connect.
    fn has_waited(&self, now: Now) -> bool {
        now.uptime >= self.start_time + SPARSE_SAMPLE_DELAY
    }

    /// Whether the elected `offset_ms` is ahead of two relays that have the network time, or far ahead of the checkpoint while
    /// such relays may still link. They would follow the majority, and no step forward can be undone.
    fn may_override_running_relays(
        &self,
        now: Now,
        head: &ChainHead<'_>,
        samples: &[ClockSample],
        offset_ms: i64,
    ) -> bool {
        let is_behind = |sample: &&ClockSample| {
            sample.is_checked
                && sample.offset_ms.saturating_add_unsigned(MAX_DISAGREEMENT_MS) < offset_ms
                && head.is_voter(sample.relay_id)
        };
        let (votes, time) = (Votes::count_roster(head, samples), add_offset(now.uptime, offset_ms));
        let running_offsets_ms = Vec::from_iter(samples.iter().filter(is_behind).map(|sample| sample.offset_ms));
        let absent_count = votes.voter_count - votes.sorted_offsets_ms.len();
        let age = time.duration_since(head.roster_epoch.start_time());
        let delay = if age > MAX_CHECKPOINT_AGE + self.lease { LEASE_SKIP_DELAY } else { SPARSE_SAMPLE_DELAY };
        running_offsets_ms
            .windows(MIN_CONFIRMING_PEER_COUNT)
            .any(|pair| pair[0].abs_diff(pair[1]) <= MAX_DISAGREEMENT_MS)
            || running_offsets_ms.len() + absent_count >= MIN_CONFIRMING_PEER_COUNT
                && head.height > 0
                && age > MAX_CHECKPOINT_AGE
                && now.uptime < self.start_time + delay
    }

    /// The time of a network that is running.
    fn inherit_offset(&self, now: Now, checked_samples: &[ClockSample]) -> Option<i64> {
        let is_sufficient = self.has_waited(now) || checked_samples.len() >= SUFFICIENT_SAMPLE_COUNT;
        Votes::count_all(checked_samples).find_agreed_offset().filter(|_| is_sufficient)
    }
}

/// The time of a network that is starting.
fn elect_offset(head: &ChainHead<'_>, samples: &[ClockSample], has_waited: bool) -> Option<i64> {
    // A majority of an outdated roster can be a minority. One peer may lie about its height.
    let is_roster_current = samples.iter().filter(|sample| sample.chain_height > head.height).count() <= 1;
    let mut votes = Votes::count_roster(head, samples);
    if has_waited && votes.find_median_range().is_none() && is_restore_in_progress(head) {
        votes = Votes::count_replicas(head, samples);
    }
    votes.find_agreed_offset().filter(|_| is_roster_current)
}

/// Whether the replicas of a restore have yet to sign a checkpoint or to enter the roster, whose majority may be lost.
fn is_restore_in_progress(head: &ChainHead<'_>) -> bool {
    let replicas = head.directory.replicas();
    let is_joining = |relay_id| head.directory.get_relay(relay_id).is_some_and(|it| it.first_epoch > head.roster_epoch);
    replicas.restore_time() > Timestamp(0) && (head.is_signed_by_operator || replicas.ids().any(is_joining))
}

/// Follows a majority of the roster. Fewer peers correct only a monotonic clock that has stopped, as in a suspension.
fn correct_offset(offset_ms: i64, head: &ChainHead<'_>, checked_samples: &[ClockSample]) -> i64 {
    match Votes::count_roster(head, checked_samples).find_median_range() {
        Some(range) => offset_ms.clamp(*range.start(), *range.end()),
        None => (Votes::count_all(checked_samples).find_agreed_offset())
            .filter(|agreed_ms| agreed_ms.abs_diff(offset_ms) > MAX_DISAGREEMENT_MS)
            .unwrap_or(offset_ms),
    }
}

/// The clocks of some of `voter_count` relays.
struct Votes {
    sorted_offsets_ms: Vec<i64>,
    voter_count: usize,
}

impl Votes {
    fn count_all(sorted_samples: &[ClockSample]) -> Self {
        Self {
            sorted_offsets_ms: sorted_samples.iter().map(|sample| sample.offset_ms).collect(),
            voter_count: sorted_samples.len().max(MIN_VOTER_COUNT),
        }
    }

    fn count_roster(head: &ChainHead<'_>, sorted_samples: &[ClockSample]) -> Self {
        let relays = head.directory.relays().filter(|relay| relay.is_active(head.roster_epoch));
        let voter_ids = Vec::from_iter(relays.map(|relay| relay.id));
        debug_assert!(voter_ids.is_sorted());
        let voters = sorted_samples.iter().filter(|sample| voter_ids.binary_search(&sample.relay_id).is_ok());
        Self { sorted_offsets_ms: voters.map(|sample| sample.offset_ms).collect(), voter_count: voter_ids.len() }
    }

    fn count_replicas(head: &ChainHead<'_>, sorted_samples: &[ClockSample]) -> Self {
        let replicas = head.directory.replicas();
        let voters = sorted_samples.iter().filter(|sample| replicas.contains(sample.relay_id));
        Self { sorted_offsets_ms: voters.map(|sample| sample.offset_ms).collect(), voter_count: replicas.keys().len() }
    }

    /// Where the median of all voters lies, whatever the absent ones' clocks show. `None` without a majority.
    fn find_median_range(&self) -> Option<RangeInclusive<i64>> {
        let index = self.voter_count / 2;
        Some(*self.sorted_offsets_ms.iter().nth_back(index)?..=self.sorted_offsets_ms[index])
    }

    /// The median, if the absent voters could hardly change it.
    fn find_agreed_offset(&self) -> Option<i64> {
        let range = self.find_median_range()?;
        let median_ms = self.sorted_offsets_ms[self.sorted_offsets_ms.len() / 2];
        (range.end().abs_diff(*range.start()) <= MAX_DISAGREEMENT_MS).then_some(median_ms)
    }
}

fn compute_offset(time: Timestamp, uptime: Duration) -> i64 {
    time.0 as i64 - uptime.as_millis() as i64
}

fn add_offset(uptime: Duration, offset_ms: i64) -> Timestamp {
    Timestamp((uptime.as_millis() as u64).saturating_add_signed(offset_ms))
}
