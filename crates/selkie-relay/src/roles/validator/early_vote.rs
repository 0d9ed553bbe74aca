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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use selkie_protocol::testing::TestNetwork;
    use selkie_protocol::{Epoch, Timestamp};
    use selkie_rln::{Nullifier, Signal};
    use selkie_storage::{MemoryDisk, Storage};

    use super::*;
    use crate::Now;
    use crate::common::context::Context;

    #[test]
    fn vote_is_dropped_if_an_incarnation_or_the_roster_changes_during_the_commit() {
        let (network, now) = (TestNetwork::new(5), Now { uptime: Duration::ZERO, wall_time: Timestamp(0) });
        let (keys, roster) = (Arc::new(network.relay_keys[0].clone()), network.roster());
        let mut context = Context::new(network.network.clone(), keys.clone(), [0; 32], now);
        let storage = Storage::new(Arc::new(MemoryDisk::new())).unwrap();
        let incarnations = Incarnations::load(&mut context, &storage).unwrap();
        Incarnations::store(&storage, &incarnations.list_claims()).unwrap();
        let later_incarnations = Incarnations::load(&mut context, &storage).unwrap();
        let other_network = TestNetwork::new(6);
        let x = Signal::derive("test", &[]);
        let ballot = Ballot { epoch: Epoch(0), nullifier: Nullifier::from_bytes(x.as_bytes()).unwrap(), x };
        let take_vote = |current_roster, current_incarnations| {
            let mut vote = EarlyVote::new(roster, &ballot, &incarnations);
            vote.sign_ballot(&keys, &ballot);
            vote.into_current_vote(current_roster, current_incarnations)
        };
        let expected = sign_vote(&keys, roster, &ballot, |relay_id| incarnations.get_number(relay_id));
        assert!(expected.is_some() && take_vote(roster, &incarnations) == expected);
        assert!(take_vote(roster, &later_incarnations).is_none());
        assert!(take_vote(other_network.roster(), &incarnations).is_none());
    }
}
