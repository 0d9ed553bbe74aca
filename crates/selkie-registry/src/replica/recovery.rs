//! What a replica does before it starts Raft, because it cannot tell an old disk from a current one.
//!
//! It asks its peers what they hold. Once enough have answered to include one holder of every acknowledged entry and
//! vote, it adopts the highest vote, and the snapshot and entries that need no trust in one follower. For the entries
//! that it cannot adopt, it votes as if it had them.
//!
//! It adopts the entries that an elected leader or two replicas hold. It then votes for no candidate whose log is
//! behind another answer's, for 10 s if only one replica claims that log. Any of these sets of answers is enough:
//!
//! - All other replicas, in any state. Nobody else can hold anything. This is the first boot, or a power cut.
//! - After 1 s, enough running replicas to include a second member of every majority, and the one that their highest vote
//!   names. That is three among five or six replicas, and four among seven. The leader's log covers the acknowledgements
//!   that it still counts, and a vote counts for only 1 s.
//! - After 3 s, as many replicas with non-empty logs, if no majority is running. With at most two replicas
//!   unreachable, wiped or rolled back, one intact copy of every committed entry is among these or on its own disk.
//!   A log without an entry after the last restore counts as empty, because a wiped disk can get the restore file again.
//!
//! The log must also reach the newest checkpoint that the replica's relay knows, because going on would fork the chain.
//! `fork_guard.rs` has what a registry needs beyond that when no majority of it runs.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use selkie_protocol::{RelayId, Timestamp};
use tokio::time::{Instant, sleep};

use super::messages::{PeerRequest, PeerResponse, Report};
use super::node::Node;
use super::raft_checks::is_log_continuation;
use super::raft_network::VOTE_TIMEOUT;
use crate::raft::{LogId, Membership, Vote, select_higher_vote};

/// After this long, peers that are themselves recovering count if their disks are not empty.
const FALLBACK_DELAY: Duration = Duration::from_secs(3);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// The time that a replica whose log is longer than all others' gets to win an election. Its claim may be a lie.
const UNCONFIRMED_LOG_TIMEOUT: Duration = Duration::from_secs(10);
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The recovery of one process.
pub struct Recovery {
    /// Random, so that a command that forces this recovery forces no later one.
    pub id: u64,
    is_forced: AtomicBool,
    /// Set once the operator has confirmed the wall clock of this process.
    pub is_clock_confirmed: AtomicBool,
    /// Set when no two peers can supply what this replica needs.
    needs_single_source: AtomicBool,
    has_ended: AtomicBool,
    /// The membership of the best log seen so far, which can name replicas that this disk does not know.
    reported_membership: Mutex<Option<Membership>>,
    floor: Mutex<LogFloor>,
}

/// The ends of the peers' logs, which may hold entries that this replica has acknowledged and lost.
#[derive(Default)]
struct LogFloor {
    /// An honest replica has reached it.
    confirmed: Option<LogId>,
    /// The highest claim, and when it expires.
    unconfirmed: Option<(LogId, Instant)>,
}

impl Recovery {
    pub fn new() -> Self {
        Self {
            id: rand::random(),
            is_forced: AtomicBool::new(false),
            is_clock_confirmed: AtomicBool::new(false),
            needs_single_source: AtomicBool::new(false),
            has_ended: AtomicBool::new(false),
            reported_membership: Mutex::default(),
            floor: Mutex::default(),
        }
    }

    /// Obeys the operator's command to do without the peers that are silent, if `recovery_ids` names this recovery.
    pub fn force_if_named(&self, recovery_ids: &[u64]) {
        self.is_forced.fetch_or(recovery_ids.contains(&self.id), Ordering::Relaxed);
    }

    fn is_forced(&self) -> bool {
        self.is_forced.load(Ordering::Relaxed) && !self.has_ended.load(Ordering::Relaxed)
    }

    /// Lets a forced recovery believe a single peer from now on. Returns whether that is new.
    fn allow_single_source(&self) -> bool {
        self.is_forced() && !self.needs_single_source.swap(true, Ordering::Relaxed)
    }

    /// Returns whether this replica may vote for a candidate, itself included, whose log ends at `last_log_id`.
    pub fn is_log_electable(&self, last_log_id: Option<LogId>) -> bool {
        let floor = self.floor.lock();
        let unconfirmed = floor.unconfirmed.filter(|&(_, deadline)| Instant::now() < deadline);
        last_log_id >= floor.confirmed.max(unconfirmed.map(|(log_id, _)| log_id))
    }

    /// Returns the membership that the peers report, until the recovery ends.
    pub fn get_reported_membership(&self) -> Option<Membership> {
        self.reported_membership.lock().clone()
    }
}

/// The answers to one round of questions.
struct Round {
    own_id: RelayId,
    /// From the start of the recovery until the questions were sent.
    elapsed: Duration,
    reports: BTreeMap<RelayId, Report>,
    /// Of the last restore, or 0. A restore ends the log at the index that equals its time.
    restore_time: Timestamp,
}

impl Round {
    /// Returns whether a log that ends at `last_log_id` has an entry that no wiped disk gets from the restore file.
    fn has_kept_entries(&self, last_log_id: Option<LogId>) -> bool {
        last_log_id.is_some_and(|id| self.restore_time.0 == 0 || id.index > self.restore_time.0)
    }

    fn has_snapshot(&self) -> bool {
        self.reports.values().any(|report| !report.snapshots.is_empty())
    }

    fn find_highest_vote(&self) -> Option<Vote> {
        self.reports.values().map(|report| report.vote).fold(None, select_higher_vote)
    }

    /// Returns the reports from the most up-to-date log down.
    fn rank_reports(&self) -> Vec<&Report> {
        let mut reports = Vec::from_iter(self.reports.values());
        reports.sort_by_key(|report| std::cmp::Reverse(report.last_log_id));
        reports
    }

    /// Returns whether the answers of `voter_ids`, one Raft configuration, cover all that this replica may have lost.
    fn is_sufficient(&self, voter_ids: &[RelayId]) -> bool {
        let other_ids = voter_ids.iter().filter(|&&id| id != self.own_id);
        let reports = || other_ids.clone().filter_map(|id| self.reports.get(id));
        let majority = voter_ids.len() / 2 + 1;
        // So many others include a second member of every majority.
        let required_count = voter_ids.len() - majority + 1;
        let running_count = reports().filter(|report| report.is_running).count();

        // The leader may still count an acknowledgement from before the restart, so only its own log is known to
        // cover that. A candidate may count an old vote, but only for VOTE_TIMEOUT.
        let leader_id = self.find_highest_vote().map(|vote| RelayId(vote.leader_id.node_id));
        let has_leader = leader_id.is_none_or(|id| id == self.own_id || self.reports.contains_key(&id));
        let has_running_quorum = running_count >= required_count && has_leader && self.elapsed >= VOTE_TIMEOUT;
        // A running majority elects a leader by itself, so this weaker rule is only for when there is none.
        let has_fallback_quorum = running_count < majority
            && self.elapsed >= FALLBACK_DELAY
            && reports().filter(|report| self.has_kept_entries(report.last_log_id)).count() >= required_count;
        reports().count() == other_ids.clone().count() || has_running_quorum || has_fallback_quorum
    }
}

/// Returns whether the reported log has an entry of a leader or a restore.
fn has_state(report: &Report) -> bool {
    report.last_log_id.is_some_and(|id| id.leader_id.term > 0)
}

impl Node {
    /// Returns what this replica holds.
    pub fn make_report(&self) -> Report {
        let (is_running, membership) = (self.has_recovered(), self.find_membership());
        let (snapshots, log) = (self.machine.snapshots.list_complete(), self.log.read_log());
        Report { is_running, vote: log.vote, last_log_id: log.get_last_log_id(), membership, snapshots }
    }

    /// Returns whether Raft runs, with a log that has reached what the recovery found on honest peers.
    pub fn has_recovered(&self) -> bool {
        let floor = self.recovery.floor.lock().confirmed;
        !self.is_hung() && self.raft.borrow().is_some() && self.log.read_log().get_last_log_id() >= floor
    }

    /// Returns how many peers must hold a snapshot or entry before this replica adopts it.
    pub fn count_required_holders(&self) -> usize {
        let majority = self.host.directory.borrow().replicas().majority();
        let needs_single_source = self.recovery.needs_single_source.load(Ordering::Relaxed);
        if self.recovery.is_forced() && needs_single_source { 1 } else { majority.min(2) }
    }

    /// Returns once this replica can vote without contradicting an entry or vote that it may have acknowledged.
    pub async fn recover_log(&self) {
        let start_time = Instant::now();
        let mut warning_time = start_time + WARNING_INTERVAL;
        while let Err(cause) = self.run_recovery_round(start_time.elapsed()).await {
            if Instant::now() >= warning_time {
                tracing::warn!(%cause, "the registry replica is still recovering");
                warning_time = Instant::now() + WARNING_INTERVAL;
            }
            sleep(ROUND_INTERVAL).await;
        }
        if self.recovery.is_forced() {
            self.signing_record.forget_chain();
        }
        *self.recovery.reported_membership.lock() = None;
        self.recovery.has_ended.store(true, Ordering::Relaxed);
    }

    async fn run_recovery_round(&self, elapsed: Duration) -> io::Result<()> {
        let snapshot_end = self.machine.snapshots.get_current_end();
        if self.log.read_log().list_entries_after(snapshot_end).is_none() {
            self.log.align_with_snapshot(snapshot_end).await?;
        }
        let published_height = self.host.get_chain_height();
        let reports = self.collect_reports(REPORT_TIMEOUT).await;
        let restore_time = self.get_newest_directory().replicas().restore_time();
        let round = Round { own_id: self.host.id, elapsed, reports, restore_time };
        self.check_answers(&round)?;

        // The log starts from the first directory, and perhaps a bulk load. A snapshot has both.
        let needs_snapshot = snapshot_end.is_none() && !self.can_start_from_file(&round);
        if needs_snapshot || snapshot_end.is_none() && self.host.config.bulk_load_file.is_none() {
            self.install_snapshot_after(&round, None).await?;
        }
        if needs_snapshot {
            self.recovery.allow_single_source();
            return Err(io::Error::other(match round.has_snapshot() {
                true => "no second replica confirms the registry's snapshot",
                false => {
                    "no replica has a snapshot, and the network file has no first_directory; if the network has never run, \
                     run `selkie network create` again, and otherwise `selkie network restore`"
                }
            }));
        }
        let own_report = self.make_report();
        let mut log = self.copy_log(&round.reports).await;
        let last_log_id = log.get_last_log_id();
        // A leader of a term before the last entry's must not be followed, even if the answers were older than it.
        let leader_ids = [last_log_id.map(|id| id.leader_id), round.find_highest_vote().map(|vote| vote.leader_id)];
        // Uncommitted, because a committed vote tells the other replicas that this one has checked the election.
        let votes = leader_ids.map(|leader_id| leader_id.map(|id| Vote::new(id.term, id.node_id)));
        log.vote = votes.into_iter().fold(own_report.vote, select_higher_vote);
        let snapshot_height = self.machine.snapshots.get_current().map_or(0, |snapshot| snapshot.height);
        let height = snapshot_height + log.count_checkpoints_after(snapshot_end);
        if (last_log_id, log.vote) != (own_report.last_log_id, own_report.vote) {
            self.log.rewrite_log(|stored| *stored = log).await?;
        }
        self.install_snapshot_after(&round, last_log_id).await?;

        // Each replica writes an entry of term 0 for itself at the first boot.
        let mut claims = round.rank_reports();
        claims.retain(|report| report.last_log_id.filter(|id| id.leader_id.term > 0) > last_log_id);
        let is_empty = last_log_id.is_none() || !(round.has_kept_entries(last_log_id) || self.recovery.is_forced());
        let (is_unconfirmed, is_behind_chain) = (is_empty && !claims.is_empty(), height < published_height);
        let has_lowered_requirement = (is_unconfirmed || is_behind_chain) && self.recovery.allow_single_source();
        if is_unconfirmed || has_lowered_requirement {
            return Err(io::Error::other("no second replica confirms the registry's state"));
        }
        // Raft can still deliver the published checkpoints if a running replica has them.
        let confirmed =
            if is_behind_chain { claims.iter().take(2).rfind(|report| report.is_running) } else { claims.get(1) };
        if is_behind_chain && confirmed.is_none() {
            let detail = format!(
                "the best log ends at height {height}, but relays hold height {published_height}; \
                 if no replica has more, run `selkie network restore`"
            );
            return Err(io::Error::other(detail));
        }
        self.check_start(&round, last_log_id, height.max(published_height))?;
        let deadline = Instant::now() + UNCONFIRMED_LOG_TIMEOUT;
        *self.recovery.floor.lock() = LogFloor {
            confirmed: confirmed.and_then(|report| report.last_log_id),
            unconfirmed: claims.first().and_then(|report| Some((report.last_log_id?, deadline))),
        };
        Ok(())
    }

    /// Returns whether the log can be replayed from the network file. Without `first_directory` that is editable, so only
    /// a replica that has begun its log does so, and only while no snapshot is known. `genesis_check.rs` has checked it.
    fn can_start_from_file(&self, round: &Round) -> bool {
        self.machine.network.file.first_directory.is_some()
            || has_state(&self.make_report()) && (!round.has_snapshot() || self.recovery.is_forced())
    }

    /// Fails if this replica, whose log ends at `last_log_id`, could start a second chain after `height`.
    fn check_start(&self, round: &Round, last_log_id: Option<LogId>, height: u64) -> io::Result<()> {
        if last_log_id.is_none_or(|id| id.leader_id.term == 0) {
            let detail = "no replica has the registry's state, and this relay has no first-start file; if the network \
                          has ever run, bring back a replica's data or run `selkie network restore`";
            // The file can be a copy from before the first start, so the other relays get the time to object.
            return match self.host.config.is_first_start {
                true => self.check_relay_heights(height, round.elapsed, true),
                false => Err(io::Error::other(detail)),
            };
        }
        if self.is_majority(|id| round.reports.get(&id).is_some_and(|report| report.is_running)) {
            return Ok(());
        }
        self.check_restore_unblocked()?;
        // A restore file waives no relay, because it can be installed again on wiped or rolled-back disks.
        self.check_relay_heights(height, round.elapsed, self.recovery.is_forced())
    }

    /// Fails unless enough voters have answered, or the recovery is forced.
    fn check_answers(&self, round: &Round) -> io::Result<()> {
        let (own_report, newest_set) = (self.make_report(), self.list_replica_sets().pop().unwrap_or_default());
        let is_credible = |membership: &Membership| {
            let holders = round.reports.values().filter(|report| report.membership.as_ref() == Some(membership));
            holders.count() >= self.count_required_holders()
                || (membership.get_joint_config().contains(&newest_set) && self.is_valid_membership(membership))
        };
        let newer_reports =
            round.rank_reports().into_iter().filter(|report| report.last_log_id > own_report.last_log_id);
        let membership =
            newer_reports.filter_map(|report| report.membership.clone()).find(is_credible).or(own_report.membership);
        self.recovery.reported_membership.lock().clone_from(&membership);

        let configurations = self.list_configurations(membership);
        if configurations.iter().all(|voter_ids| round.is_sufficient(voter_ids)) || self.recovery.is_forced() {
            return Ok(());
        }
        let is_silent = |id: &&RelayId| **id != round.own_id && !round.reports.contains_key(id);
        let silent_ids = BTreeSet::from_iter(configurations.iter().flatten().filter(is_silent));
        Err(io::Error::other(format!("waiting for an answer from the replicas {silent_ids:?}")))
    }

    /// Installs the peers' snapshot if it is past `last_log_id`, and then fails, because `round` is out of date.
    async fn install_snapshot_after(&self, round: &Round, last_log_id: Option<LogId>) -> io::Result<()> {
        let min_number = self.machine.snapshots.get_current_end().next_index() + 1;
        let selected = self.select_snapshot(&round.reports, min_number);
        let Some(descriptor) = selected.filter(|descriptor| descriptor.meta.last_log_id > last_log_id) else {
            return Ok(());
        };
        self.download_snapshot(&descriptor).await?;
        self.machine.replace_state(descriptor).await?;
        Err(io::Error::other("it has installed a snapshot, and still needs the log after it"))
    }

    /// Returns the self-consistent reports of the reachable replicas.
    pub async fn collect_reports(&self, timeout: Duration) -> BTreeMap<RelayId, Report> {
        let is_consistent = |report: &Report| match report.vote {
            Some(vote) => self.is_plausible_vote(vote) && is_log_continuation(report.last_log_id, &[], vote),
            None => report.last_log_id.is_none_or(|log_id| log_id.index == 0 && log_id.leader_id.term == 0),
        };
        let request_report = |peer_id| async move {
            match self.peers.call_peer(peer_id, PeerRequest::GetReport, timeout).await {
                PeerResponse::Report(report) if is_consistent(&report) => Some((peer_id, report)),
                _ => None,
            }
        };
        let peer_ids = self.peers.list_reachable().into_keys().filter(|&id| id != self.host.id);
        join_all(peer_ids.map(request_report)).await.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Replica 0 asks after `elapsed_s`. Each character describes one other replica: the running `L`eader,
    /// `r`unning, recovering from a `d`isk, recovering from an `e`mpty one, an unreachable leader `x`, or `-`.
    fn is_sufficient(peers: &str, elapsed_s: u64) -> bool {
        let vote = Vote::new_committed(1, peers.find(['L', 'x']).map_or(0, |index| index as u32 + 1));
        let make_report = |(id, peer)| {
            let has_disk = peer != 'e';
            let (vote, last_log_id) = (has_disk.then_some(vote), has_disk.then_some(LogId::new(vote.leader_id, 7)));
            let report = Report { is_running: "Lr".contains(peer), vote, last_log_id, ..Report::default() };
            (!"x-".contains(peer)).then_some((RelayId(id), report))
        };
        let reports = (1..).zip(peers.chars()).filter_map(make_report).collect();
        let round =
            Round { own_id: RelayId(0), elapsed: Duration::from_secs(elapsed_s), reports, restore_time: Timestamp(0) };
        round.is_sufficient(&Vec::from_iter((0..=peers.len() as u32).map(RelayId)))
    }

    #[test]
    fn all_other_replicas_suffice_in_any_state() {
        assert!(is_sufficient("eeee", 0));
        assert!(is_sufficient("dder", 0));
        assert!(!is_sufficient("eee-", 60));
    }

    #[test]
    fn three_running_replicas_suffice_with_their_leader_once_old_votes_have_expired() {
        assert!(is_sufficient("Lrr-", 1));
        assert!(!is_sufficient("Lrr-", 0));
        assert!(!is_sufficient("xrrr", 60));
    }

    #[test]
    fn six_replicas_need_three_answers_and_seven_need_four() {
        for (peers, expected) in [("Lrr--", true), ("Lr---", false), ("Lrrr--", true), ("Lrr---", false)] {
            assert_eq!(is_sufficient(peers, 1), expected, "peers {peers}");
            assert_eq!(is_sufficient(&peers.replace(['L', 'r'], "d"), 3), expected, "peers {peers}");
        }
    }

    #[test]
    fn three_non_empty_disks_suffice_after_the_delay() {
        assert!(is_sufficient("rrd-", 3));
        assert!(!is_sufficient("rrd-", 2));
        assert!(!is_sufficient("rre-", 60));
        assert!(!is_sufficient("Lr--", 60));
    }
}
