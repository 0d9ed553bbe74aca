//! A vote that the commit's task signs, so that the state machine's thread need not.
//!
//! The validator decides only after the commit whether it votes. It then uses the signature if it would sign the same.

use std::sync::Arc;

use selkie_protocol::{Ballot, RelayId, RelayKeys, Roster, VALIDATOR_GROUP_SIZE, sign_vote, wire};
use smallvec::SmallVec;

use super::incarnations::Incarnations;

pub struct EarlyVote {
    roster: Arc<Roster>,
    /// Those of the ballot's cell.
    incarnations: SmallVec<[(RelayId, u64); VALIDATOR_GROUP_SIZE]>,
    vote: Option<wire::Vote>,
}

impl EarlyVote {
    pub fn new(roster: &Arc<Roster>, ballot: &Ballot, incarnations: &Incarnations) -> Self {
        let relay_ids = roster.get_validators(&ballot.nullifier).ids();
        let incarnations = relay_ids.map(|relay_id| (relay_id, incarnations.get_number(relay_id))).collect();
        Self { roster: roster.clone(), incarnations, vote: None }
    }

    /// `ballot` is the one that [`Self::new`] was given.
    pub fn sign_ballot(&mut self, keys: &RelayKeys, ballot: &Ballot) {
        let get_number = |relay_id| self.incarnations.iter().find(|(id, _)| *id == relay_id).map_or(0, |entry| entry.1);
        self.vote = sign_vote(keys, &self.roster, ballot, get_number);
    }

    /// Returns the vote, unless it is unsigned or `roster` or `incarnations` has changed.
    pub fn into_current_vote(self, roster: &Arc<Roster>, incarnations: &Incarnations) -> Option<wire::Vote> {
        let is_current = |&(relay_id, number): &(RelayId, u64)| incarnations.get_number(relay_id) == number;
        self.vote.filter(|_| Arc::ptr_eq(roster, &self.roster) && self.incarnations.iter().all(is_current))
    }
}
