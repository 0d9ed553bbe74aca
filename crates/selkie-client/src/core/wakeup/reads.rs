//! The reads of a wake-up: one for each tag that holds a missing text.
//!
//! A *round* asks the stores through one proxy. That proxy may withhold or refuse the replies, so each round takes another.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selkie_protocol::{Epoch, Timestamp};

use crate::Result;
use crate::core::context::Context;
use crate::core::receive_state::ReceiveState;
use crate::core::requests::Requests;
use crate::core::tag_read::TagRead;
use crate::store::{ChannelId, Target};

/// A push can leave once one store has the text, so it counts as missing only after stores have answered in two rounds.
const MAX_ANSWERED_ROUNDS: u32 = 2;
const ROUND_DELAY: Duration = Duration::from_millis(300);
/// The first round ends if no store answers for this long. Each further one waits this much longer.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Reads {
    /// The indexes of the targets whose texts have not arrived.
    missing_indexes: Vec<usize>,
    /// The core's revision when that was checked.
    checked_revision: Option<u64>,
    round: Option<Round>,
    round_count: u32,
    answered_count: u32,
    has_ended_round: bool,
    /// The frozen tags of which the phone has every accepted message.
    complete_keys: BTreeSet<(Epoch, ChannelId)>,
    next_round_time: Timestamp,
}

struct Round {
    receive_state: ReceiveState,
    reads: BTreeMap<(Epoch, ChannelId), TagRead>,
    start_time: Timestamp,
    network_start_time: Timestamp,
    /// When a store last answered.
    answer_time: Option<Timestamp>,
}

impl Reads {
    pub fn new(targets: &[Target]) -> Self {
        Self {
            missing_indexes: (0..targets.len()).filter(|&index| !targets[index].reader_ids.is_empty()).collect(),
            checked_revision: None,
            round: None,
            round_count: 0,
            answered_count: 0,
            has_ended_round: false,
            complete_keys: BTreeSet::new(),
            next_round_time: Timestamp(0),
        }
    }

    /// Whether every text has arrived, by any connection, or the stores have answered often enough without it. The texts
    /// of earlier pushes get one round, so that a forged hint delays no later text for long.
    pub fn is_finished(&mut self, context: &Context, targets: &[Target]) -> Result<bool> {
        if self.checked_revision.replace(context.revision) != Some(context.revision) {
            for index in std::mem::take(&mut self.missing_indexes) {
                self.missing_indexes.extend((!context.store.has_target(&targets[index])?).then_some(index));
            }
        }
        let is_given_up = |&index: &usize| self.has_ended_round && targets[index].is_pending;
        Ok(self.missing_indexes.iter().all(is_given_up) || self.answered_count == MAX_ANSWERED_ROUNDS)
    }

    pub fn mark_absent_targets(&self, targets: &mut [Target]) {
        for &index in &self.missing_indexes {
            let Target { epoch, reader_ids, is_absent, .. } = &mut targets[index];
            *is_absent |= reader_ids.iter().all(|&id| self.complete_keys.contains(&(*epoch, id)));
        }
    }

    /// Call it when the connections are closed.
    pub fn forget_requests(&mut self) {
        self.round = None;
    }

    pub fn advance(&mut self, context: &mut Context, requests: &mut Requests, targets: &[Target]) -> Result<()> {
        loop {
            requests.fail_orphaned_requests();
            requests.start_pass(context);
            self.save_replies(context, requests)?;
            if !self.is_finished(context, targets)? && requests.connections.is_admitted() {
                self.advance_round(context, requests, targets)?;
            }
            if self.is_finished(context, targets)? {
                return Ok(());
            }
            requests.connections.advance(context)?;
            requests.fail_orphaned_requests();
            if !requests.has_replies() {
                return Ok(());
            }
        }
    }

    fn save_replies(&mut self, context: &mut Context, requests: &mut Requests) -> Result<()> {
        while let Some(reply) = requests.poll_reply() {
            let Some(round) = &mut self.round else { continue };
            let mut reads = round.reads.iter_mut();
            let Some((&(epoch, channel_id), read)) = reads.find(|(_, read)| read.has_request(reply.request_id)) else {
                continue;
            };
            if reply.body.is_ok() {
                round.answer_time = Some(context.now);
            }
            if let Some(message) = read.handle_reply(context, requests, reply) {
                round.receive_state.accept_message(channel_id, &message);
            }
            if epoch.freeze_time() <= round.network_start_time && read.has_quorum() {
                self.complete_keys.insert((epoch, channel_id));
            }
        }
        self.round.as_mut().map_or(Ok(()), |round| round.receive_state.save(context).map(drop))
    }

    fn advance_round(&mut self, context: &mut Context, requests: &mut Requests, targets: &[Target]) -> Result<()> {
        let missing = self.missing_indexes.iter().map(|&index| &targets[index]);
        let keys = Vec::from_iter(missing.flat_map(|target| target.reader_ids.iter().map(|&id| (target.epoch, id))));
        if self.round.is_none() && context.is_due(self.next_round_time) {
            self.round = Some(Round::new(context, &keys)?);
            self.round_count += 1;
        }
        let Some(round) = &mut self.round else { return Ok(()) };
        round.reads.retain(|key, read| read.advance(context, requests, !keys.contains(key)));
        let deadline = round.answer_time.unwrap_or(round.start_time) + self.round_count * SILENCE_TIMEOUT;
        let request_ids = Vec::from_iter(round.reads.values().flat_map(TagRead::list_request_ids));
        if round.reads.is_empty() || requests.is_timed_out(context, request_ids, deadline) {
            self.answered_count += u32::from(round.reads.is_empty() && round.answer_time.is_some());
            self.has_ended_round = true;
            (self.round, self.next_round_time) = (None, context.now + ROUND_DELAY);
            context.wake_at(self.next_round_time);
            for connection_id in Vec::from_iter(requests.connections.list_proxies().map(|proxy| proxy.connection_id)) {
                requests.connections.fail_proxy(context, connection_id);
            }
        }
        Ok(())
    }
}

impl Round {
    fn new(context: &Context, keys: &[(Epoch, ChannelId)]) -> Result<Self> {
        let receive_state = ReceiveState::load_for_wakeup(context)?;
        let reads = keys.iter().filter_map(|&key @ (epoch, channel_id)| {
            let reader_key = receive_state.channels.get(&channel_id)?.get_reader_key(epoch);
            Some((key, TagRead::new(channel_id, reader_key, epoch, receive_state.list_known_ids([key].into_iter()))))
        });
        let (start_time, network_start_time) = (context.now, context.get_network_time());
        Ok(Self { reads: reads.collect(), receive_state, start_time, network_start_time, answer_time: None })
    }
}
