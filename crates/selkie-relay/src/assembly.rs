//! Assembles certificates at a store. Votes come straight from the validators while the body comes from the
//! coordinator, which saves a round trip to the coordinator before delivery.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use selkie_protocol::{Ballot, CertifiedMessage, CheckedVote, Envelope, Rejection, RelayId, Roster, VoteSet, wire};

use crate::chain::Chain;
use crate::context::Context;

/// What exceeds these limits is dropped: the coordinator then sends the whole certificate.
const MAX_PENDING_BALLOTS: usize = 16_384;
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
    stores: Vec<RelayId>,
}

#[derive(Default)]
struct Pending {
    votes: VoteSet,
    write: Option<UncertifiedWrite>,
}

#[derive(Default)]
pub(crate) struct Assembly {
    pending: HashMap<Ballot, Pending>,
    /// When each ballot expires, in order.
    expiries: VecDeque<(Duration, Ballot)>,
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
        let (ballot, roster) = (*envelope.ballot(), chain.get_roster(envelope.epoch())?);
        if !votes.is_empty() {
            let message = CertifiedMessage::new(envelope, votes, roster, &context.checker)?;
            return Ok(Some(CertifiedWrite { coordinator, message, stores }));
        }
        let payload_bytes = envelope.payload().len();
        if self.payload_bytes + payload_bytes <= MAX_PENDING_PAYLOAD_BYTES
            && let Some(pending) = self.get_pending(context, ballot)
            && pending.write.replace(UncertifiedWrite { coordinator, envelope, stores }).is_none()
        {
            self.payload_bytes += payload_bytes;
        }
        Ok(self.try_certify(&ballot, roster))
    }

    pub fn handle_vote(
        &mut self,
        context: &Context,
        roster: &Roster,
        ballot: Ballot,
        vote: CheckedVote,
    ) -> Option<CertifiedWrite> {
        self.get_pending(context, ballot)?.votes.insert(vote);
        self.try_certify(&ballot, roster)
    }

    pub fn is_waiting_for(&self, ballot: &Ballot) -> bool {
        self.pending.contains_key(ballot)
    }

    pub fn handle_tick(&mut self, context: &Context) {
        while let Some((_, ballot)) = self.expiries.pop_front_if(|(expiry_time, _)| *expiry_time <= context.uptime) {
            self.remove(&ballot);
        }
    }

    fn get_pending(&mut self, context: &Context, ballot: Ballot) -> Option<&mut Pending> {
        if self.pending.len() < MAX_PENDING_BALLOTS && !self.is_waiting_for(&ballot) {
            self.pending.insert(ballot, Pending::default());
            self.expiries.push_back((context.uptime + PENDING_LIFETIME, ballot));
        }
        self.pending.get_mut(&ballot)
    }

    fn try_certify(&mut self, ballot: &Ballot, roster: &Roster) -> Option<CertifiedWrite> {
        let pending = self.pending.get(ballot)?;
        let message = pending.votes.certify(&pending.write.as_ref()?.envelope, roster)?;
        let UncertifiedWrite { coordinator, stores, .. } = self.remove(ballot)?;
        Some(CertifiedWrite { coordinator, message, stores })
    }

    fn remove(&mut self, ballot: &Ballot) -> Option<UncertifiedWrite> {
        let write = self.pending.remove(ballot)?.write?;
        self.payload_bytes -= write.envelope.payload().len();
        Some(write)
    }
}
