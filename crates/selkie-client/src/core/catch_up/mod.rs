//! Reads the gaps in the cursors from the stores. A gap that stays open is retried, and holds nothing else up.

mod batch;
mod blocked;
mod device_wait;
mod gap;
mod id_listing;
mod plan;
mod round;
mod window;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{Epoch, Network, Timestamp};

use self::blocked::BlockedGaps;
pub(super) use self::device_wait::DeviceWait;
pub(super) use self::gap::{Gap, Quorum};
use self::round::Round;
use super::context::Context;
use super::receive_state::ReceiveState;
use super::requests::{Reply, Requests};
use super::subscriber::Subscriber;
use crate::Result;
use crate::store::get_oldest_retained_epoch;

const RETRY_DELAYS: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(10);
const IDLE_RETRY_DELAYS: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(600);
/// Spreads the reads after a partition, and lets the stores reconcile first.
const RELEASE_DELAYS: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(3);
/// Spreads the reads that only confirm an epoch. After a restart of all relays, they would compete with the recovery.
const CONFIRMATION_DELAYS: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(30);
/// The time between two rounds for disputes of one epoch. It bounds the reads that a lying relay can cause. Other epochs
/// do not wait for it, because the end of a partition can dispute three at once.
const DISPUTE_INTERVAL: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(15);
/// How often the view is fetched while a request waits for a lease.
const LEASE_VIEW_INTERVAL: Duration = Duration::from_secs(4);
/// How long a request waits for a second proxy to confirm the rollbacks that the first reports.
const SECOND_REPORT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct CatchUp {
    round: Option<Round>,
    blocked: BlockedGaps,
    /// Rounds in a row that left gaps, and when the next one starts.
    failure_count: u32,
    retry_time: Option<Timestamp>,
    next_dispute_times: BTreeMap<Epoch, Timestamp>,
    /// Set while only one proxy has a view, and that reports rollbacks.
    second_report_deadline: Option<Timestamp>,
    /// Whether every gap was asked for since the phone came online.
    pub has_finished_round: bool,
    /// Whether a frozen epoch has been neither delivered nor asked for since then.
    pub has_missed_epochs: bool,
    /// Whether the last round has ended without an answer for some gap.
    pub has_unanswered_gaps: bool,
    /// Whether the next round also reads the epoch that has ended and is not frozen.
    reads_ended_epoch: bool,
    pub request_progress: RequestProgress,
    /// Whether a lying store can have hidden a message from the rounds that serve the latest request.
    pub lacks_confirmation: bool,
}

/// How far the rounds have come with the application's latest catch-up request.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum RequestProgress {
    #[default]
    NotStarted,
    /// The current rounds have started after the request, and enough stores have answered so far.
    Serving,
    /// Too few stores have answered, so the request waits for the next retry.
    Failed,
}

/// Returns the epochs that are frozen and still retained.
pub fn get_readable_epochs(network: &Network, network_time: Timestamp) -> Range<Epoch> {
    get_oldest_retained_epoch(network, network_time)..network_time.first_unfrozen_epoch()
}

impl CatchUp {
    /// Clears `has_finished_round` until a new round has ended. That can also read the ended epoch that is not frozen, because
    /// nothing marks the end of a subscription's replay.
    pub fn request_round(&mut self, receive_state: &mut ReceiveState, reads_ended_epoch: bool) {
        (self.has_finished_round, self.has_unanswered_gaps, receive_state.has_new_gaps) = (false, false, true);
        self.reads_ended_epoch = reads_ended_epoch;
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        receive_state: &mut ReceiveState,
        subscriber: &Subscriber,
    ) -> Result<()> {
        let Some(view) = requests.connections.get_view().filter(|_| requests.connections.is_admitted()) else {
            return Ok(());
        };
        let epochs = get_readable_epochs(&context.environment.network, context.get_network_time());
        self.blocked.watch_view(context, requests, &view);
        // Past the lease the registry may have changed the stores, so no answer shows that the phone has every message.
        let has_lease = context.get_network_time().epoch() < view.checkpoint.lease_end_epoch;
        if context.is_catch_up_requested && !has_lease {
            requests.connections.poll_view(context, LEASE_VIEW_INTERVAL);
        }
        let deadline = self.second_report_deadline.unwrap_or(context.now + SECOND_REPORT_TIMEOUT);
        self.second_report_deadline = requests.connections.lacks_second_rollback_report().then_some(deadline);
        let awaits_report = self.second_report_deadline.is_some_and(|time| !context.is_due(time));
        loop {
            if self.round.is_none() {
                receive_state.has_new_gaps |= !std::mem::take(&mut receive_state.rotated_ids).is_empty();
                // Only between rounds, because a running one can hold answers from before the reopening.
                let has_quorum_rollback = |epoch, prefix| requests.connections.has_quorum_rollback(epoch, prefix);
                receive_state.reopen_epochs(requests.connections.list_rollback_ranges(), &epochs, has_quorum_rollback);
                if std::mem::take(&mut receive_state.has_unconfirmed_epochs) {
                    self.retry_time.get_or_insert(context.now + context.draw_duration(CONFIRMATION_DELAYS));
                }
                if self.blocked.take_release(context.now) {
                    self.retry_time = Some(context.now + context.draw_duration(RELEASE_DELAYS));
                    self.failure_count = 0;
                }
                let is_requested =
                    context.is_catch_up_requested && has_lease && !receive_state.is_stale && !awaits_report;
                let is_new_request = is_requested && self.request_progress == RequestProgress::NotStarted;
                if is_new_request {
                    self.blocked.clear();
                }
                let is_live_read_due = receive_state.device_wait.is_live_read_due();
                let may_start = is_new_request
                    || is_live_read_due
                    || (receive_state.has_new_gaps && (!self.has_finished_round || context.try_failover()));
                receive_state.has_new_gaps &= !may_start;
                if may_start || self.retry_time.is_some_and(|time| context.is_due(time)) {
                    let mut round = Round::new(context, receive_state, subscriber, &self.blocked, epochs.clone())?;
                    if is_requested {
                        self.request_progress = RequestProgress::Failed;
                    }
                    let serves_request = is_requested && !self.blocked.lacks_answers;
                    let reads_ended_epoch = std::mem::take(&mut self.reads_ended_epoch);
                    if serves_request || is_live_read_due {
                        round.add_live_epochs(context, receive_state, subscriber);
                    } else if reads_ended_epoch {
                        round.add_ended_epoch(context, receive_state);
                    }
                    if is_live_read_due {
                        receive_state.device_wait.start_live_read(subscriber, context.get_network_time().epoch());
                    }
                    if serves_request {
                        let open_epochs = epochs.end.through(context.get_network_time().epoch());
                        for epoch in open_epochs.filter(|&epoch| view.directory.is_uncertain(epoch)) {
                            receive_state.report_uncertain(epoch);
                        }
                        self.request_progress = RequestProgress::Serving;
                        self.lacks_confirmation = self.blocked.lacks_confirmation;
                    }
                    (self.round, self.retry_time) = (Some(round), None);
                } else if let Some(&(epoch, _)) = receive_state
                    .disputes
                    .iter()
                    .find(|(epoch, _)| self.next_dispute_times.get(epoch).is_none_or(|&time| context.is_due(time)))
                {
                    self.round = Some(Round::from_disputes(context, receive_state, subscriber, epoch));
                    self.next_dispute_times.retain(|_, time| context.now < *time);
                    self.next_dispute_times.insert(epoch, context.now + context.draw_duration(DISPUTE_INTERVAL));
                } else {
                    return Ok(());
                }
            }
            let Some(mut round) = self.round.take_if(|round| !round.advance(context, requests, receive_state, &view))
            else {
                return Ok(());
            };
            round.record_end(context, receive_state, &view)?;
            self.blocked.add_gaps(context, round.list_blocked_gaps());
            self.has_unanswered_gaps = round.has_unanswered_gaps();
            self.lacks_confirmation |= context.is_catch_up_requested && round.lacks_confirmation();
            if self.request_progress == RequestProgress::Serving && round.lacks_answers() {
                self.request_progress = RequestProgress::Failed;
            }
            if round.has_open_gaps() || !self.blocked.is_empty() || self.request_progress == RequestProgress::Failed {
                self.failure_count += 1;
                let delays = if context.is_idle() { IDLE_RETRY_DELAYS } else { RETRY_DELAYS };
                self.retry_time = Some(context.get_retry_time(self.failure_count + 1, delays));
                requests.view_mut().invalidate();
            } else if self.retry_time.is_none() {
                self.failure_count = 0;
            }
            if let Some(end_epoch) = round.remainder_end {
                self.round =
                    Some(Round::new(context, receive_state, subscriber, &self.blocked, epochs.start..end_epoch)?);
            }
            if self.round.is_none() && !receive_state.has_new_gaps {
                (self.has_finished_round, self.has_missed_epochs) = (true, false);
            }
            context.is_catch_up_requested &= self.round.is_some() || self.request_progress != RequestProgress::Serving;
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        receive_state: &mut ReceiveState,
        reply: Reply,
    ) {
        if let Some(round) = &mut self.round {
            round.handle_reply(context, requests, receive_state, reply);
        }
    }
}
