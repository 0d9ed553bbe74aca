//! Checks a Raft message before openraft sees it, because openraft believes every replica.
//!
//! Heartbeats carry each replica's vote, so a claim of one replica can be compared with what the others say.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use openraft::raft::{AppendEntriesRequest, VoteRequest};
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;
use selkie_protocol::RelayId;
use tokio::time::Instant;

use super::encoding::encode_entry;
use super::node::Node;
use crate::raft::{Entry, LogId, MAX_ENTRIES_PER_MESSAGE, Membership, Types, Vote};
use crate::state::{collect_key_ids, decode_directory};

/// How far a term may exceed what two other replicas have. Exhausting the terms then takes 2^44 elections.
const MAX_TERM_STEP: u64 = 1 << 20;
/// The longest valid command is a checkpoint order in which each replica has the longest findings.
pub const MAX_ENTRY_BYTES: usize = 3072;
/// Learners that no known replica set has: a successor, and the one before it if its handover is still to be applied.
const MAX_UNLISTED_LEARNER_COUNT: usize = 2;

/// Lets each replica do something twice in a row, and then once in each interval.
pub struct RateLimit {
    interval: Duration,
    /// When each replica's allowance is full again.
    refill_times: Mutex<HashMap<RelayId, Instant>>,
}

impl RateLimit {
    pub fn new(interval: Duration) -> Self {
        Self { interval, refill_times: Mutex::default() }
    }

    pub fn try_acquire(&self, relay_id: RelayId) -> bool {
        let (now, mut refill_times) = (Instant::now(), self.refill_times.lock());
        let refill_time = refill_times.entry(relay_id).or_insert(now);
        let is_allowed = *refill_time <= now + self.interval;
        if is_allowed {
            *refill_time = now.max(*refill_time) + self.interval;
        }
        is_allowed
    }
}

/// Bounds how often one replica can interrupt the others' election or leader.
pub struct InterruptionLimits {
    campaigns: RateLimit,
    higher_votes: RateLimit,
}

impl InterruptionLimits {
    pub fn new() -> Self {
        Self {
            campaigns: RateLimit::new(Duration::from_secs(5)),
            higher_votes: RateLimit::new(Duration::from_secs(30)),
        }
    }
}

/// Returns whether `entries` can follow `previous` in the log of a replica that has `vote`.
pub fn is_log_continuation(previous: Option<LogId>, entries: &[Entry], vote: Vote) -> bool {
    let log_ids = || previous.into_iter().chain(entries.iter().map(|entry| entry.log_id));
    entries.len() <= MAX_ENTRIES_PER_MESSAGE
        && entries.iter().zip(previous.next_index()..).all(|(entry, index)| entry.log_id.index == index)
        && log_ids().map(|log_id| log_id.leader_id).chain([vote.leader_id]).is_sorted()
}

impl Node {
    /// Returns whether `sender` has won the election of `vote`: a majority has voted for it, or this replica or a
    /// third one has seen that before.
    pub fn is_elected_leader(&self, sender: RelayId, vote: Vote) -> bool {
        let mut votes = self.peers.list_votes();
        votes.insert(self.host.id, self.log.read_log().vote);
        votes.remove(&sender);
        let is_supporter = |id: RelayId| {
            id == sender || votes.get(&id).copied().flatten().is_some_and(|other| other.leader_id == vote.leader_id)
        };
        vote.committed
            && vote.leader_id.node_id == sender.0
            && (votes.values().any(|other| *other == Some(vote)) || self.is_majority(is_supporter))
    }

    /// Returns whether the entries of `request` are in order, replace no committed entry, and change the voters only as
    /// handovers have.
    pub fn is_valid_append(&self, request: &AppendEntriesRequest<Types>) -> bool {
        is_log_continuation(request.prev_log_id, &request.entries, request.vote)
            && is_log_continuation(request.leader_commit, &[], request.vote)
            && request.entries.iter().all(|entry| self.is_valid_entry(entry))
            && !self.contradicts_committed_log(request)
    }

    /// A candidate can win by claiming a log that it lacks, and openraft would truncate committed entries for it. An entry
    /// is known to be committed once this replica has applied it, or two others have, because one may lie.
    fn contradicts_committed_log(&self, request: &AppendEntriesRequest<Types>) -> bool {
        let own_end = self.machine.applied.borrow().meta.last_log_id;
        let (heartbeats, log) = (self.peers.list_reachable(), self.log.read_log());
        let is_contradicted = |committed: &LogId| {
            let mut log_ids = request.prev_log_id.into_iter().chain(request.entries.iter().map(|entry| entry.log_id));
            log_ids.any(|log_id| log.is_contradiction(log_id, *committed))
        };
        own_end.as_ref().is_some_and(is_contradicted)
            || heartbeats.values().filter_map(|heartbeat| heartbeat.applied_end).filter(is_contradicted).count() >= 2
    }

    /// Returns whether `entry` is valid as far as that can be known before it is applied.
    pub fn is_valid_entry(&self, entry: &Entry) -> bool {
        let EntryPayload::Membership(membership) = &entry.payload else {
            return entry.log_id.index > 0 && encode_entry(entry).len() <= MAX_ENTRY_BYTES;
        };
        let applied_count = self.machine.applied.borrow().meta.last_log_id.next_index();
        entry.log_id.index < applied_count || self.is_valid_membership(membership)
    }

    /// Returns whether the voters of `membership` are signed replica sets that are no older than the applied voters.
    ///
    /// A learner has no vote, and the command that names it may be unapplied or cancelled, so only their number counts.
    pub fn is_valid_membership(&self, membership: &Membership) -> bool {
        let applied = self.machine.applied.borrow().meta.last_membership.clone();
        let (sets, configurations) = (self.list_replica_sets(), membership.get_joint_config());
        let first_index = sets.iter().position(|set| applied.membership().get_joint_config().contains(set));
        let unlisted_nodes = membership.nodes().filter(|(id, ())| !sets.iter().any(|set| set.contains(id)));
        (1..=2).contains(&configurations.len())
            && configurations.iter().all(|voter_ids| sets[first_index.unwrap_or(0)..].contains(voter_ids))
            && membership.voter_ids().all(|id| membership.get_node(&id).is_some())
            && unlisted_nodes.count() <= MAX_UNLISTED_LEARNER_COUNT
    }

    /// Returns whether `sender` asks for a vote for itself, in a plausible term, and may get this replica's.
    pub fn is_valid_candidate(&self, sender: RelayId, request: &VoteRequest<Types>) -> bool {
        request.vote == Vote::new(request.vote.leader_id.term, sender.0)
            && request.leadership_transfer_from.is_none()
            && self.is_plausible_vote(request.vote)
            && is_log_continuation(request.last_log_id, &[], request.vote)
            && self.recovery.is_log_electable(request.last_log_id)
    }

    /// Counts a campaign of `candidate`. Each postpones the others' campaigns, so too frequent ones are refused.
    pub fn admit_campaign(&self, candidate: RelayId) -> bool {
        self.interruption_limits.campaigns.try_acquire(candidate)
    }

    /// Returns the vote to adopt now that `sender` has answered with `higher`, or `None` to ignore the answer.
    ///
    /// Adopting it ends this replica's campaign or leadership. An honest sender needs that to rejoin, so it is only
    /// rate-limited, and only while a majority remains without the sender.
    pub fn admit_higher_vote(&self, sender: RelayId, higher: Vote) -> Option<Vote> {
        let (own_vote, heartbeats) = (self.log.read_log().vote, self.peers.list_reachable());
        let is_supporter = |id: RelayId| {
            let heartbeat = heartbeats.get(&id).filter(|_| id != sender);
            heartbeat.is_some_and(|heartbeat| heartbeat.recovery_id.is_none() && heartbeat.vote <= own_vote)
        };
        let is_admitted = self.is_plausible_vote(higher)
            && (!self.is_majority(is_supporter) || self.interruption_limits.higher_votes.try_acquire(sender));
        // Uncommitted, so that it shows no election, and never in this replica's name, which openraft takes for its own.
        let (term, node_id) = (higher.leader_id.term, higher.leader_id.node_id);
        is_admitted
            .then(|| if node_id == self.host.id.0 { Vote::new(term + 1, sender.0) } else { Vote::new(term, node_id) })
    }

    /// Returns whether the term of `vote` is near those of two other replicas. Its own term does not extend the
    /// limit, or one replica could raise it step by step until the others refuse it.
    pub fn is_plausible_vote(&self, vote: Vote) -> bool {
        let get_term = |vote: Option<Vote>| vote.map_or(0, |vote| vote.leader_id.term);
        let own_term = get_term(self.log.read_log().vote);
        let mut terms = Vec::from_iter(self.peers.list_votes().into_values().map(get_term));
        terms.sort_unstable();
        let confirmed_term = terms.into_iter().nth_back(self.count_required_holders() - 1).unwrap_or(own_term);
        vote.leader_id.term <= own_term.max(confirmed_term.saturating_add(MAX_TERM_STEP))
    }

    /// Returns the ids of each replica set that the chain has had, oldest first.
    pub fn list_replica_sets(&self) -> Vec<BTreeSet<u32>> {
        let genesis = self.machine.network.genesis.replicas().ids().map(|id| id.0).collect();
        let handovers = decode_directory(&self.get_newest_directory()).handovers;
        let later = handovers.iter().map(|handover| collect_key_ids(&handover.public_keys));
        [genesis].into_iter().chain(later).collect()
    }

    /// Returns the sets of voters in `membership`, or the newest replica set if there is none yet.
    pub fn list_configurations(&self, membership: Option<Membership>) -> Vec<Vec<RelayId>> {
        match membership {
            Some(membership) => {
                membership.get_joint_config().iter().map(|ids| ids.iter().copied().map(RelayId).collect()).collect()
            }
            None => vec![self.get_newest_directory().replicas().ids().collect()],
        }
    }

    /// Returns whether `is_included` holds for a majority of each set of voters.
    pub fn is_majority(&self, is_included: impl Fn(RelayId) -> bool) -> bool {
        let has_majority = |ids: &Vec<RelayId>| ids.iter().filter(|&&id| is_included(id)).count() > ids.len() / 2;
        self.list_configurations(self.find_membership()).iter().all(has_majority)
    }
}
