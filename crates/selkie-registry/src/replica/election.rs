//! Starts an election when the leader falls silent or is deposed.
//!
//! openraft has one setting for two purposes. Its lease is how long followers wait for a silent leader, and a leader
//! also refuses writes unless a majority has acknowledged a message that it sent within the lease. A lease that is short
//! enough for failover therefore stops the registry whenever queues lengthen a round trip. So the lease is long, and a
//! follower gives it up early once the leader's heartbeats stop. Those need no round trip. No read relies on the lease.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use openraft::raft::TransferLeaderRequest;
use openraft::rt::WatchReceiver;
use selkie_protocol::RelayId;
use tokio::time::sleep;

use super::node::{MAX_WRITE_DURATION, Node};
use crate::raft::{Raft, Vote};

/// The silence of the leader after which a follower would vote for another replica.
const LEADER_TIMEOUT: Duration = Duration::from_millis(750);
/// The further wait before it campaigns itself. The other followers time out meanwhile, and one of them is first.
const CAMPAIGN_DELAY_MS: Range<u64> = 250..500;
/// The time that a campaign gets before the next one starts.
const CAMPAIGN_TIMEOUT_MS: Range<u64> = 650..1300;
/// The log writes that can lie between a replica's vote and the winner's first append. A campaign gets their time too.
const CAMPAIGN_WRITE_COUNT: u32 = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Node {
    /// Campaigns whenever this replica has no leader that it hears from.
    pub async fn campaign_when_leaderless(&self, raft: &Raft) -> Infallible {
        let mut metrics = raft.server_metrics();
        loop {
            let (vote, leader_id) = {
                let current = metrics.borrow_watched();
                (current.vote, current.current_leader)
            };
            let is_leader = leader_id == Some(self.host.id.0);
            // openraft's timer would end a campaign that slow disks prolong.
            raft.runtime_config().elect(leader_id.is_some());
            let wait_for_new_vote =
                async { while metrics.changed().await.is_ok() && metrics.borrow_watched().vote == vote {} };
            tokio::select! {
                () = wait_for_new_vote => tokio::task::yield_now().await,
                never = self.repeat_campaigns(raft, vote, leader_id), if !is_leader => match never {},
            }
        }
    }

    async fn repeat_campaigns(&self, raft: &Raft, vote: Vote, leader_id: Option<u32>) -> Infallible {
        // A leader steps down when it learns of a higher vote, such as that of a candidate with a slow disk.
        let has_stepped_down = |id| self.peers.list_votes().get(&id).is_some_and(|&other| other > Some(vote));
        let is_leading =
            |id| self.peers.has_run_within(id, LEADER_TIMEOUT) && !self.is_deposed(id) && !has_stepped_down(id);
        let has_leader = || leader_id.map(RelayId).is_some_and(is_leading);
        loop {
            sleep_randomly(CAMPAIGN_TIMEOUT_MS).await;
            if leader_id.is_none() {
                // A replica whose disk is slower than the majority's lets the others campaign first.
                let write_duration = self.log.get_last_write_duration().min(MAX_WRITE_DURATION);
                sleep(write_duration.max(self.get_majority_write_duration()) * CAMPAIGN_WRITE_COUNT).await;
            }
            while has_leader() {
                sleep(POLL_INTERVAL).await;
            }
            if let Some(leader_id) = leader_id {
                // A transfer to any replica but this one only ends this one's lease.
                raft.handle_transfer_leader(TransferLeaderRequest::new(vote, leader_id, None)).await.ok();
                sleep_randomly(CAMPAIGN_DELAY_MS).await;
            }
            // Raft answers once it has finished a write, which can be that of a vote in a new campaign.
            raft.is_initialized().await.ok();
            if !has_leader() && self.log.read_log().vote <= Some(vote) {
                raft.trigger().elect(true).await.ok();
            }
        }
    }
}

async fn sleep_randomly(duration_ms: Range<u64>) {
    sleep(Duration::from_millis(rand::random_range(duration_ms))).await;
}
