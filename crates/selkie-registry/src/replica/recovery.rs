//! What a replica does before it starts Raft, because it cannot tell an old disk from a current one.
//!
//! It asks its peers what they hold. Once enough have answered to include one holder of every acknowledged entry and
//! vote, it adopts the highest vote and the most up-to-date log among them. `docs/registry.md` gives the argument.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use selkie_protocol::RelayId;
use tokio::time::{Instant, sleep};

use super::messages::{PeerRequest, PeerResponse, Report};
use super::node::Node;
use super::raft_network::VOTE_TIMEOUT;
use crate::raft::log_store::Log;
use crate::raft::{Entry, LogId, Membership, Vote};

/// After this long, peers that are themselves recovering count if their disks are not empty.
const FALLBACK_DELAY: Duration = Duration::from_secs(3);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const ENTRIES_TIMEOUT: Duration = Duration::from_secs(5);
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The recovery of one process.
pub struct Recovery {
    /// Random, so that a command that forces this recovery forces no later one.
    pub id: u64,
    is_forced: AtomicBool,
    /// The membership of the best log seen so far, which can name replicas that this disk does not know.
    reported_membership: Mutex<Option<Membership>>,
}

impl Recovery {
    pub fn new() -> Self {
        Self { id: rand::random(), is_forced: AtomicBool::new(false), reported_membership: Mutex::default() }
    }

    /// Obeys the operator's command to go on with whichever peers answer, if `recovery_ids` names this recovery.
    pub fn force_if_named(&self, recovery_ids: &[u64]) {
        self.is_forced.fetch_or(recovery_ids.contains(&self.id), Ordering::Relaxed);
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
}

impl Round {
    fn find_highest_vote(&self) -> Option<Vote> {
        self.reports.values().map(|report| report.vote).fold(None, select_higher_vote)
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
            && reports().filter(|report| report.last_log_id.is_some()).count() >= required_count;
        reports().count() == other_ids.clone().count() || has_running_quorum || has_fallback_quorum
    }
}

fn select_higher_vote(first: Option<Vote>, second: Option<Vote>) -> Option<Vote> {
    if second > first { second } else { first }
}

impl Node {
    /// Returns what this replica holds.
    pub fn make_report(&self) -> Report {
        let (is_running, membership) = (self.raft.borrow().is_some(), self.find_membership());
        let log = self.log.read_log();
        let snapshot = self.machine.snapshots.get_current();
        Report { is_running, vote: log.vote, last_log_id: log.get_last_log_id(), membership, snapshot }
    }

    /// Returns once the log has every entry and vote that this replica may have acknowledged.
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
        *self.recovery.reported_membership.lock() = None;
    }

    async fn run_recovery_round(&self, elapsed: Duration) -> io::Result<()> {
        let snapshot_end = self.machine.snapshots.get_current_end();
        if self.log.read_log().list_entries_after(snapshot_end).is_none() {
            self.log.align_with_snapshot(snapshot_end).await?;
        }
        let published_height = self.host.get_chain_height();
        let round = Round { own_id: self.host.id, elapsed, reports: self.collect_reports().await };
        let own_report = self.make_report();
        let source = (round.reports.iter().max_by_key(|(_, report)| report.last_log_id))
            .filter(|(_, report)| report.last_log_id > own_report.last_log_id);
        let membership = source.map_or(&own_report, |(_, report)| report).membership.clone();
        self.recovery.reported_membership.lock().clone_from(&membership);

        let configurations: Vec<Vec<RelayId>> = match membership {
            Some(membership) => {
                membership.get_joint_config().iter().map(|ids| ids.iter().copied().map(RelayId).collect()).collect()
            }
            None => vec![self.host.directory.borrow().replicas().ids().collect()],
        };
        let is_sufficient = configurations.iter().all(|voter_ids| round.is_sufficient(voter_ids));
        if !is_sufficient && !self.recovery.is_forced.load(Ordering::Relaxed) {
            let silent_ids: BTreeSet<_> = configurations
                .iter()
                .flatten()
                .filter(|&id| *id != round.own_id && !round.reports.contains_key(id))
                .collect();
            return Err(io::Error::other(format!("waiting for an answer from the replicas {silent_ids:?}")));
        }

        let mut log = match source {
            Some((&source_id, report)) => self.copy_log(source_id, report).await?,
            None => self.log.read_log().clone(),
        };
        // A leader of a term before the last entry's must not be followed, even if the answers were older than it.
        let entry_vote = log.get_last_log_id().map(|id| Vote::new(id.leader_id.term, id.leader_id.node_id));
        log.vote = [own_report.vote, entry_vote].into_iter().fold(round.find_highest_vote(), select_higher_vote);
        let snapshot = self.machine.snapshots.get_current().unwrap_or_default();
        let height = snapshot.height + log.count_cuts_after(snapshot.meta.last_log_id);
        if source.is_some() || log.vote != own_report.vote {
            self.log.rewrite_log(|stored| *stored = log).await?;
        }
        if height < published_height {
            let detail = format!("the best log ends at height {height}, but relays hold height {published_height}");
            return Err(io::Error::other(detail));
        }
        Ok(())
    }

    async fn collect_reports(&self) -> BTreeMap<RelayId, Report> {
        let request_report = |peer_id| async move {
            match self.peers.call_peer(peer_id, PeerRequest::GetReport, REPORT_TIMEOUT).await {
                PeerResponse::Report(report) => Some((peer_id, report)),
                _ => None,
            }
        };
        let peer_ids = self.peers.list_reachable().into_keys().filter(|&id| id != self.host.id);
        join_all(peer_ids.map(request_report)).await.into_iter().flatten().collect()
    }

    /// Returns the log of `source` as far as `report` describes it, reusing what this replica has.
    async fn copy_log(&self, source: RelayId, report: &Report) -> io::Result<Log> {
        let snapshots = &self.machine.snapshots;
        let own_log = self.log.read_log().clone();
        // The log may start from a bulk load, which a replica without the file gets from the snapshot.
        let has_initial_state = snapshots.get_current().is_some() || self.host.config.bulk_load_file.is_some();
        if has_initial_state || report.snapshot.is_none() {
            for log in [own_log, Log { purged: snapshots.get_current_end(), ..Log::default() }] {
                if let Some(log) = self.extend_log(log, source, report.last_log_id).await? {
                    return Ok(log);
                }
            }
        }
        let make_error = || io::Error::other(format!("the log of replica {source} changed while it was copied"));
        let descriptor = report.snapshot.clone().ok_or_else(make_error)?;
        tracing::info!(%source, chunk_count = descriptor.chunk_count, "downloading a registry snapshot");
        snapshots.download_snapshot(&descriptor, self.peers.fetch_chunks(source, &descriptor)).await?;
        snapshots.promote_snapshot(descriptor).await;
        let log = Log { purged: snapshots.get_current_end(), ..Log::default() };
        self.extend_log(log, source, report.last_log_id).await?.ok_or_else(make_error)
    }

    /// Appends the entries of `source` up to `target`. Returns `None` if its log does not continue `log` that far.
    async fn extend_log(&self, mut log: Log, source: RelayId, target: Option<LogId>) -> io::Result<Option<Log>> {
        while log.get_last_log_id() < target {
            match self.fetch_entries(source, log.get_last_log_id()).await? {
                Some(entries) if !entries.is_empty() => log.entries.extend(entries),
                _ => return Ok(None),
            }
        }
        Ok(Some(log))
    }

    async fn fetch_entries(&self, source: RelayId, previous: Option<LogId>) -> io::Result<Option<Vec<Entry>>> {
        match self.peers.call_peer(source, PeerRequest::GetEntries { previous }, ENTRIES_TIMEOUT).await {
            PeerResponse::Entries(entries) => Ok(entries),
            _ => Err(io::Error::other(format!("replica {source} did not send its log"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Replica 0 of five asks after `elapsed_s`. Each character describes one other replica: the running `L`eader,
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
        let round = Round { own_id: RelayId(0), elapsed: Duration::from_secs(elapsed_s), reports };
        round.is_sufficient(&[0, 1, 2, 3, 4].map(RelayId))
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
    fn three_non_empty_disks_suffice_after_the_delay() {
        assert!(is_sufficient("rrd-", 3));
        assert!(!is_sufficient("rrd-", 2));
        assert!(!is_sufficient("rre-", 60));
        assert!(!is_sufficient("Lr--", 60));
    }
}
