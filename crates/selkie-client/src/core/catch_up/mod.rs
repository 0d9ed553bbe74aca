//! Reads the holes in the cursors from the stores. A hole that stays open is retried, and holds nothing else up.

mod blocked;
mod preview;
mod round;

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{Epoch, Network, Timestamp};

use self::blocked::BlockedHoles;
use self::round::Round;
use super::context::Context;
use super::mailbox::Mailbox;
use super::proxies::{Proxies, Reply};
use super::subscriber::Subscriber;
use crate::store::get_oldest_retained_epoch;

const RETRY_DELAYS: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(10);
const IDLE_RETRY_DELAYS: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(600);
/// Spreads the reads after a partition, and lets the stores reconcile first.
const RELEASE_DELAYS: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(3);
/// The time between two rounds for disputes. It bounds the reads that a lying relay can cause.
const DISPUTE_INTERVAL: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(15);

#[derive(Default)]
pub struct CatchUp {
    round: Option<Round>,
    blocked: BlockedHoles,
    /// Rounds in a row that left holes, and when the next one starts.
    failure_count: u32,
    retry_time: Option<Timestamp>,
    next_dispute_time: Timestamp,
    /// Whether every hole was asked for since the phone came online.
    pub has_finished_round: bool,
    /// Whether the current rounds have started after the application's latest catch-up request.
    pub is_serving_request: bool,
}

/// Returns the epochs that are sealed and still retained.
pub fn get_readable_epochs(network: &Network, network_time: Timestamp) -> Range<Epoch> {
    get_oldest_retained_epoch(network, network_time)..network_time.first_unsealed_epoch()
}

impl CatchUp {
    pub fn advance(
        &mut self,
        context: &mut Context,
        proxies: &mut Proxies,
        mailbox: &mut Mailbox,
        subscriber: &Subscriber,
    ) {
        let Some(view) = proxies.get_view().filter(|_| proxies.is_admitted()) else { return };
        let epochs = get_readable_epochs(&context.environment.network, context.get_network_time());
        self.blocked.watch_view(context, proxies, &view);
        loop {
            if self.round.is_none() {
                if self.blocked.take_release(context.now) {
                    self.retry_time = Some(context.now + context.draw_duration(RELEASE_DELAYS));
                }
                self.is_serving_request = context.is_catch_up_requested && !mailbox.is_stale;
                let may_start = self.is_serving_request
                    || (mailbox.has_new_holes && (!self.has_finished_round || context.try_failover()));
                mailbox.has_new_holes &= !may_start;
                if may_start || self.retry_time.is_some_and(|time| context.is_due(time)) {
                    let mut round = Round::new(context, mailbox, subscriber, &self.blocked, epochs.clone());
                    if self.is_serving_request {
                        round.add_live_epochs(context, mailbox, subscriber);
                    }
                    (self.round, self.retry_time) = (Some(round), None);
                } else if let Some(&(epoch, _)) = mailbox.disputes.first()
                    && context.is_due(self.next_dispute_time)
                {
                    self.round = Some(Round::from_disputes(context, mailbox, subscriber, epoch));
                    self.next_dispute_time = context.now + context.draw_duration(DISPUTE_INTERVAL);
                } else {
                    return;
                }
            }
            let Some(round) = self.round.take_if(|round| !round.advance(context, proxies, mailbox, &view)) else {
                return;
            };
            self.blocked.add_holes(context, round.list_blocked_holes());
            if round.has_open_holes() || !self.blocked.is_empty() {
                self.failure_count += 1;
                let delays = if context.is_idle() { IDLE_RETRY_DELAYS } else { RETRY_DELAYS };
                self.retry_time = Some(context.get_retry_time(self.failure_count + 1, delays));
                proxies.invalidate_view();
            } else if self.retry_time.is_none() {
                self.failure_count = 0;
            }
            self.round = round
                .remainder_end
                .map(|end_epoch| Round::new(context, mailbox, subscriber, &self.blocked, epochs.start..end_epoch));
            self.has_finished_round |= self.round.is_none() && !mailbox.has_new_holes;
            context.is_catch_up_requested &= self.round.is_some() || !self.is_serving_request;
        }
    }

    pub fn handle_reply(&mut self, context: &mut Context, proxies: &mut Proxies, mailbox: &mut Mailbox, reply: Reply) {
        if let Some(round) = &mut self.round {
            round.handle_reply(context, proxies, mailbox, reply);
        }
    }
}
