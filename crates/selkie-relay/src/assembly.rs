//! Assembles certificates at a store. Votes come straight from the validators while the body comes from the
//! coordinator, which saves a round trip to the coordinator before delivery.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::{
    CertifiedMessage, CheckedVote, Envelope, MessageId, Rejection, RelayId, Roster, VALIDATOR_GROUP_SIZE, VoteSet, wire,
};

use crate::chain::Chain;
use crate::context::Context;

/// What exceeds these limits is dropped: the coordinator then sends the whole certificate.
const MAX_PENDING_MESSAGES: usize = 16_384;
/// Above the encoding of any valid vote.
const MAX_VOTE_BYTES: usize = 512;
const MAX_PENDING_PAYLOAD_BYTES: usize = 32 << 20;
const PENDING_LIFETIME: Duration = Duration::from_secs(2);

/// A write that the store can take.
pub(crate) struct CertifiedWrite {
    pub coordinator: RelayId,
    pub message: CertifiedMessage,
    pub stores: Vec<RelayId>,
}

struct UncertifiedWrite {
    coordinator: RelayId,
    envelope: Envelope,
    roster: Arc<Roster>,
    stores: Vec<RelayId>,
    votes: VoteSet,
}

#[derive(Default)]
struct Pending {
    write: Option<UncertifiedWrite>,
    /// One for each sender. They wait for the write and for enough of them, because they cost less to check together.
    /// They are encoded, so that they hold on to no frame.
    unchecked_votes: Vec<(RelayId, Bytes)>,
}

#[derive(Default)]
pub(crate) struct Assembly {
    pending: HashMap<MessageId, Pending>,
    /// When each message expires, in order.
    expiries: VecDeque<(Duration, MessageId)>,
    payload_bytes: usize,
}

impl Assembly {
    pub fn handle_write(
        &mut self,
        context: &Context,
        chain: &Chain,
        coordinator: RelayId,
        write: wire::Write,
    ) -> Result<Option<CertifiedWrite>, Rejection> {
        let wire::CertifiedEnvelope { envelope, votes } = write.message.unwrap_or_default();
        let envelope = Envelope::from_wire(envelope)?;
        let stores = write.stores.into_iter().map(RelayId).collect();
        let (id, roster) = (envelope.id(), chain.get_roster(envelope.epoch())?);
        if !votes.is_empty() {
            let message = CertifiedMessage::new(envelope, votes, roster, &context.checker)?;
            return Ok(Some(CertifiedWrite { coordinator, message, stores }));
        }
        let payload_bytes = envelope.payload().len();
        let has_room = self.payload_bytes + payload_bytes <= MAX_PENDING_PAYLOAD_BYTES;
        let Some(pending) = self.get_pending(context, id).filter(|_| has_room) else { return Ok(None) };
        if let Some(write) = &mut pending.write {
            (write.coordinator, write.stores) = (coordinator, stores);
            return Ok(None);
        }
        let (roster, votes) = (roster.clone(), VoteSet::default());
        pending.write = Some(UncertifiedWrite { coordinator, envelope, roster, stores, votes });
        self.payload_bytes += payload_bytes;
        Ok(self.try_certify(context, id))
    }

    pub fn handle_vote(
        &mut self,
        context: &Context,
        voter: RelayId,
        id: MessageId,
        vote: wire::Vote,
    ) -> Option<CertifiedWrite> {
        let votes = &mut self.get_pending(context, id)?.unchecked_votes;
        votes.retain(|&(sender, _)| sender != voter);
        if votes.len() < VALIDATOR_GROUP_SIZE && vote.encoded_len() <= MAX_VOTE_BYTES {
            votes.push((voter, vote.encode_to_vec().into()));
        }
        self.try_certify(context, id)
    }

    pub fn is_waiting_for(&self, id: MessageId) -> bool {
        self.pending.contains_key(&id)
    }

    pub fn handle_tick(&mut self, context: &Context) {
        while let Some((_, id)) = self.expiries.pop_front_if(|(expiry_time, _)| *expiry_time <= context.uptime) {
            self.remove(id);
        }
    }

    fn get_pending(&mut self, context: &Context, id: MessageId) -> Option<&mut Pending> {
        if self.pending.len() < MAX_PENDING_MESSAGES && !self.is_waiting_for(id) {
            self.pending.insert(id, Pending::default());
            self.expiries.push_back((context.uptime + PENDING_LIFETIME, id));
        }
        self.pending.get_mut(&id)
    }

    fn try_certify(&mut self, context: &Context, id: MessageId) -> Option<CertifiedWrite> {
        let Pending { write: Some(write), unchecked_votes } = self.pending.get_mut(&id)? else { return None };
        let ballot = write.envelope.ballot();
        if write.votes.count_votes() + unchecked_votes.len()
            < write.roster.get_validators(&ballot.nullifier).vote_quorum()
        {
            return None;
        }
        let votes = unchecked_votes.drain(..).map(|(_, vote)| vote).collect();
        for vote in CheckedVote::select_valid(votes, ballot, &write.roster, &context.checker) {
            write.votes.insert(vote);
        }
        let message = write.votes.certify(&write.envelope, &write.roster)?;
        let UncertifiedWrite { coordinator, stores, .. } = self.remove(id)?;
        Some(CertifiedWrite { coordinator, message, stores })
    }

    fn remove(&mut self, id: MessageId) -> Option<UncertifiedWrite> {
        let write = self.pending.remove(&id)?.write?;
        self.payload_bytes -= write.envelope.payload().len();
        Some(write)
    }
}
