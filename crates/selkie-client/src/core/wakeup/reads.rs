//! The reads of a wake-up: one for each tag that holds a missing text.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::{Epoch, Timestamp};

use crate::Result;
use crate::core::context::Context;
use crate::core::receive_state::ReceiveState;
use crate::core::requests::Requests;
use crate::core::tag_read::TagRead;
use crate::store::{ChannelId, Target};

/// A push can leave once one store has the text, so a read that finds it at none is repeated once.
const MAX_ROUNDS: u32 = 2;
const ROUND_DELAY: Duration = Duration::from_millis(500);

pub struct Reads {
    /// The indexes of the targets whose texts have not arrived.
    missing_indexes: Vec<usize>,
    /// The core's revision when that was checked.
    checked_revision: Option<u64>,
    /// Loaded once the network time is known.
    receive_state: Option<ReceiveState>,
    reads: BTreeMap<(Epoch, ChannelId), TagRead>,
    round_count: u32,
    next_round_time: Timestamp,
}

impl Reads {
    pub fn new(targets: &[Target]) -> Self {
        Self {
            missing_indexes: (0..targets.len()).filter(|&index| !targets[index].reader_ids.is_empty()).collect(),
            checked_revision: None,
            receive_state: None,
            reads: BTreeMap::new(),
            round_count: 0,
            next_round_time: Timestamp(0),
        }
    }

    /// Whether every text has arrived, by any connection, or the stores were asked for it often enough.
    pub fn is_finished(&mut self, context: &Context, targets: &[Target]) -> Result<bool> {
        if self.checked_revision.replace(context.revision) != Some(context.revision) {
            for index in std::mem::take(&mut self.missing_indexes) {
                self.missing_indexes.extend((!context.store.has_target(&targets[index])?).then_some(index));
            }
        }
        Ok(self.missing_indexes.is_empty() || (self.reads.is_empty() && self.round_count == MAX_ROUNDS))
    }

    /// Makes the next connection start with the first round.
    pub fn forget_requests(&mut self) {
        (self.reads, self.round_count) = (BTreeMap::new(), 0);
    }

    pub fn advance(&mut self, context: &mut Context, requests: &mut Requests, targets: &[Target]) -> Result<()> {
        loop {
            requests.fail_orphaned_requests();
            requests.start_pass(context);
            self.save_replies(context, requests)?;
            if self.is_finished(context, targets)? {
                return Ok(());
            }
            if requests.connections.is_admitted() {
                self.advance_round(context, requests, targets)?;
            }
            requests.connections.advance(context)?;
            requests.fail_orphaned_requests();
            if !requests.has_replies() {
                return Ok(());
            }
        }
    }

    fn save_replies(&mut self, context: &mut Context, requests: &mut Requests) -> Result<()> {
        let Some(receive_state) = &mut self.receive_state else { return Ok(()) };
        while let Some(reply) = requests.poll_reply() {
            let read = self.reads.iter_mut().find(|(_, read)| read.has_request(reply.request_id));
            if let Some((&(_, channel_id), read)) = read
                && let Some(message) = read.handle_reply(context, requests, reply)
            {
                receive_state.accept_message(channel_id, &message);
            }
        }
        receive_state.save(context).map(drop)
    }

    fn advance_round(&mut self, context: &mut Context, requests: &mut Requests, targets: &[Target]) -> Result<()> {
        let missing = self.missing_indexes.iter().map(|&index| &targets[index]);
        let keys = Vec::from_iter(missing.flat_map(|target| target.reader_ids.iter().map(|&id| (target.epoch, id))));
        if self.reads.is_empty() && context.is_due(self.next_round_time) {
            let receive_state = self.receive_state.insert(ReceiveState::load_for_wakeup(context)?);
            for &key @ (epoch, channel_id) in &keys {
                let Some(channel) = receive_state.channels.get(&channel_id) else { continue };
                let known_ids = receive_state.list_known_ids([key].into_iter());
                self.reads.insert(key, TagRead::new(channel.get_reader_key(), epoch, known_ids));
            }
            self.round_count += 1;
        } else if self.reads.is_empty() {
            return Ok(());
        }
        self.reads.retain(|key, read| read.advance(context, requests, !keys.contains(key)));
        if self.reads.is_empty() {
            self.next_round_time = context.now + ROUND_DELAY;
            context.wake_at(self.next_round_time);
            // The proxy may have withheld the replies.
            requests.connections.request_standby(context);
        }
        Ok(())
    }
}
