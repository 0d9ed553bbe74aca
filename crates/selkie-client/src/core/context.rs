//! What every part of the core shares: time, randomness, the store and the outgoing actions.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use selkie_protocol::{Directory, Timestamp};
use selkie_rln::IdentitySecret;

use super::failover::FailoverBudget;
use super::preparation::PreparationGoal;
use super::{Action, ActivityMode, ProofId};
use crate::proof::Claim;
use crate::timing::{MAX_TIMEOUT_EXTENSION, compute_backoff};
use crate::view::ClockOffset;
use crate::{Environment, MemberPath, PreparedProof, Result, Store};

/// A phone that has neither sent nor received for this long is idle, and then wakes as rarely as it can.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Its replacement outside the foreground, where only sent messages count.
const BACKGROUND_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// For this long after a refusal as overload, a late answer is more likely queued than lost.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(10);
/// How long an answer is then awaited before its request is hedged.
pub const SLOW_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// Each running proof takes a core and some tens of MB.
pub const MAX_RUNNING_PROOFS: usize = 3;

/// Until this time a large frame occupies the phone's link, and explains late answers on every connection.
#[derive(Clone, Copy, Default)]
pub struct BusyPeriod(pub Timestamp);

impl BusyPeriod {
    pub fn extend_deadline(self, deadline: Timestamp) -> Timestamp {
        self.0.clamp(deadline, deadline + MAX_TIMEOUT_EXTENSION)
    }
}

pub struct Context {
    pub environment: Environment,
    pub store: Store,
    pub rng: StdRng,
    /// By the phone's clock, as are all deadlines.
    pub now: Timestamp,
    pub clock_offset: ClockOffset,
    pub actions: VecDeque<Action>,
    /// The earliest time that [`Self::is_due`] was asked about in the last pass and found in the future.
    pub deadline: Option<Timestamp>,
    pub mode: ActivityMode,
    /// Of the last message in either direction, or change of the channels.
    pub last_activity_time: Timestamp,
    /// When the application last queued or announced a message.
    pub last_send_time: Timestamp,
    /// When a relay last refused a message as overload.
    pub overload_time: Timestamp,
    pub busy_period: BusyPeriod,
    /// That of the attachments' connections, which share the link with all others.
    pub transfer_busy_period: BusyPeriod,
    pub failover_budget: FailoverBudget,
    /// Counts the changes that a waiting caller can observe.
    pub revision: u64,
    /// Set from [`ClientCore::request_catch_up`](super::ClientCore::request_catch_up) until a round has served it.
    pub is_catch_up_requested: bool,
    /// Drawn once, so that a relay rarely sees two devices of a member present one admission nullifier.
    pub first_admission_slot: u16,
    pub preparation_goal: PreparationGoal,
    pub running_proof_count: usize,
    /// Those of earlier times online, until their epochs get tables again.
    pub kept_placeholders: Vec<super::sender::KeptPlaceholder>,
    pub last_id: u64,
}

impl Context {
    pub fn get_network_time(&self) -> Timestamp {
        self.clock_offset.to_network_time(self.now)
    }

    /// Whether the local `time` has come. If not, the core runs again then.
    pub fn is_due(&mut self, time: Timestamp) -> bool {
        if self.now < time {
            self.wake_at(time);
        }
        self.now >= time
    }

    /// Like [`Self::is_due`], for the `deadline` of an answer.
    pub fn is_timed_out(&mut self, deadline: Timestamp) -> bool {
        self.is_due(self.busy_period.extend_deadline(deadline))
    }

    /// Like [`Self::is_due`], for a network time.
    pub fn is_network_time_due(&mut self, time: Timestamp) -> bool {
        self.is_due(self.clock_offset.to_local_time(time))
    }

    /// Fails from the first epoch whose protocol version this program lacks, and wakes the core then.
    pub fn check_version(&mut self, directory: &Directory) -> Result<()> {
        let unsupported = directory.versions().find_unsupported();
        unsupported
            .filter(|error| self.is_network_time_due(error.first_epoch.start_time()))
            .map_or(Ok(()), |error| Err(error.into()))
    }

    pub fn wake_at(&mut self, time: Timestamp) {
        self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
    }

    pub fn is_idle(&self) -> bool {
        self.now >= self.get_idle_time()
    }

    /// Returns when the phone becomes idle, unless there is further activity.
    pub fn get_idle_time(&self) -> Timestamp {
        match self.mode {
            ActivityMode::Foreground => self.last_activity_time + IDLE_TIMEOUT,
            ActivityMode::Background | ActivityMode::Push => self.last_send_time + BACKGROUND_IDLE_TIMEOUT,
        }
    }

    pub fn record_send(&mut self) {
        (self.last_activity_time, self.last_send_time) = (self.now, self.now);
    }

    /// Whether a message was recently deferred for overload.
    pub fn is_overloaded(&self) -> bool {
        self.now < self.overload_time + OVERLOAD_MEMORY
    }

    /// Returns the shortest delay before a hedge. In an overloaded network, hedges and their probes only add load.
    pub fn get_min_hedge_delay(&self) -> Duration {
        if self.is_overloaded() { SLOW_ANSWER_TIMEOUT } else { Duration::ZERO }
    }

    /// Returns a number that no connection, request or proof of this core has had.
    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn draw_duration(&mut self, range: Range<Duration>) -> Duration {
        self.rng.random_range(range)
    }

    /// Returns when to retry after `failure_count` failures in a row: at once after the first, then with a jittered
    /// delay that doubles through `delays`.
    pub fn get_retry_time(&mut self, failure_count: u32, delays: Range<Duration>) -> Timestamp {
        let Some(exponent) = failure_count.checked_sub(2) else { return self.now };
        let delay = compute_backoff(exponent, delays);
        self.now + self.draw_duration(delay / 2..delay)
    }

    /// Starts to prove `claim`, or returns `None` while the prover is busy.
    pub fn start_proof(
        &mut self,
        claim: Claim,
        secret: &IdentitySecret,
        path: &MemberPath,
    ) -> Result<Option<ProofJob>> {
        if self.running_proof_count >= MAX_RUNNING_PROOFS || !self.environment.may_prove {
            return Ok(None);
        }
        let (id, witness) = (ProofId(self.allocate_id()), claim.to_witness(secret, path));
        if self.environment.proofs.is_instant() {
            return Ok(Some(ProofJob { id, claim, prepared: Some(self.environment.proofs.prepare(&witness)?) }));
        }
        self.running_proof_count += 1;
        self.actions.push_back(Action::PrepareProof(id, witness));
        Ok(Some(ProofJob { id, claim, prepared: None }))
    }
}

/// A proof that is being prepared, or waits for its signal.
pub struct ProofJob {
    pub id: ProofId,
    pub claim: Claim,
    pub prepared: Option<Box<dyn PreparedProof>>,
}

impl ProofJob {
    /// Removes the job in `slot` if its proof is prepared.
    pub fn take_prepared(slot: &mut Option<Self>) -> Option<(Claim, Box<dyn PreparedProof>)> {
        let job = slot.take_if(|job| job.prepared.is_some())?;
        Some((job.claim, job.prepared?))
    }
}
