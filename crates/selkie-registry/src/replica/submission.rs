//! Gets a verified request into the log, through the leader, unless this replica's own state settles it.

use std::sync::Arc;
use std::time::Duration;

use openraft::ReadPolicy;
use openraft::rt::WatchReceiver;
use selkie_protocol::wire::registry_request::Body;
use selkie_protocol::{Rejection, RejectionCode, RelayId, wire};
use tokio::time::{sleep, timeout};

use super::messages::{PeerRequest, PeerResponse};
use super::node::Node;
use crate::Request;
use crate::raft::{Command, Raft};
use crate::state::{Outcome, Preview};

pub const FORWARD_TIMEOUT: Duration = Duration::from_secs(2);
/// Ends a submission that overlapping repeats would keep alive. It is below the timeout of a single call.
const SUBMISSION_TIMEOUT: Duration = Duration::from_millis(5500);
/// The wait before the same leader is asked again. A new leader is asked at once, so an election costs no polling,
/// which thousands of waiting calls would do on the thread that runs the election.
const RETRY_DELAY: Duration = Duration::from_millis(200);

impl Node {
    /// Returns the outcome of `request`. Phones, relays and followers all repeat a slow request, and its copies share
    /// one submission, so that a slow log does not receive more entries than a fast one.
    pub async fn submit_request(
        self: &Arc<Self>,
        encoded: wire::RegistryRequest,
        request: Arc<Request>,
    ) -> Result<Outcome, Rejection> {
        let (node, key) = (self.clone(), request.compute_key());
        let submission = async move {
            let leader_id = node.get_leader_id();
            timeout(SUBMISSION_TIMEOUT, node.execute_request(&encoded, &request)).await.unwrap_or_else(|_| {
                node.report_stalled_leader(leader_id);
                let detail = format!("the registry did not commit the request within {SUBMISSION_TIMEOUT:?}");
                Err(Rejection::new(RejectionCode::Timeout, detail))
            })
        };
        self.submissions.run_or_join(key, submission).await
    }

    /// Follows changes of leader until the request is settled. Every request is idempotent.
    async fn execute_request(&self, encoded: &wire::RegistryRequest, request: &Request) -> Result<Outcome, Rejection> {
        loop {
            let raft =
                self.get_raft().ok_or_else(|| Rejection::new(RejectionCode::NotReady, "the replica is recovering"))?;
            self.check_quorum()?;
            match self.read_registry(|registry| registry.preview_request(request)) {
                Preview::Settled(result) if !can_be_outdated(request, &result) => return result,
                _ => self.check_expiry(encoded)?,
            }
            let mut metrics = raft.server_metrics();
            let leader_id = metrics.borrow_watched().current_leader.map(RelayId);
            let wait_for_new_leader = async {
                while metrics.changed().await.is_ok()
                    && metrics.borrow_watched().current_leader.map(RelayId) == leader_id
                {}
            };
            let attempt = async {
                let result = self.send_to_leader(&raft, leader_id, encoded, request).await;
                if result.is_none() {
                    sleep(RETRY_DELAY).await;
                }
                result
            };
            tokio::select! {
                result = attempt => if let Some(result) = result { return result },
                () = wait_for_new_leader => tokio::task::yield_now().await,
            }
        }
    }

    async fn send_to_leader(
        &self,
        raft: &Raft,
        leader_id: Option<RelayId>,
        encoded: &wire::RegistryRequest,
        request: &Request,
    ) -> Option<Result<Outcome, Rejection>> {
        if leader_id? == self.host.id {
            return self.execute_as_leader(raft, encoded, request).await;
        }
        match self.peers.call_peer(leader_id?, PeerRequest::Forward(encoded.clone()), FORWARD_TIMEOUT).await {
            PeerResponse::Outcome(result) => self.confirm_result(request, result.map_err(Into::into)).await,
            _ => None,
        }
    }

    /// Waits until this replica's own state settles `request`, or refuses it as the leader has. Otherwise a lying
    /// leader could answer through every replica without committing anything.
    async fn confirm_result(
        &self,
        request: &Request,
        claimed: Result<Outcome, Rejection>,
    ) -> Option<Result<Outcome, Rejection>> {
        let mut applied = self.machine.applied.subscribe();
        let wait_for_result = async {
            loop {
                match (self.read_registry(|registry| registry.preview_request(request)), &claimed) {
                    (Preview::Settled(own), _) if can_be_outdated(request, &own) && own != claimed => {}
                    (Preview::Settled(result), _) => return result,
                    (Preview::Refused(own), Err(rejection)) if own.code == rejection.code => return Err(own),
                    // A replica that cannot read its state has nothing to compare with.
                    (Preview::Refused(own), _) if own.code == RejectionCode::DiskFailure => return claimed.clone(),
                    _ => {}
                }
                applied.changed().await.ok();
            }
        };
        timeout(if claimed.is_ok() { FORWARD_TIMEOUT } else { RETRY_DELAY }, wait_for_result).await.ok()
    }

    /// Writes to the log only what changes the state, so that requests without a stake cannot fill it.
    async fn execute_as_leader(
        &self,
        raft: &Raft,
        encoded: &wire::RegistryRequest,
        request: &Request,
    ) -> Option<Result<Outcome, Rejection>> {
        let preview = || self.read_registry(|registry| registry.preview_request(request));
        let needs_confirmation = match preview() {
            Preview::Settled(result) => can_be_outdated(request, &result),
            Preview::Refused(_) => true,
            Preview::Effective => false,
        };
        if needs_confirmation {
            raft.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
        }
        Some(match preview() {
            Preview::Settled(result) => result,
            Preview::Refused(rejection) => Err(rejection),
            Preview::Effective => {
                self.log.group_commit.join_group().await;
                if let Err(rejection) = self.check_expiry(encoded) {
                    return Some(Err(rejection));
                }
                let mut encoded = encoded.clone();
                // A replica that does not know the field would store another entry.
                if let Some(Body::Command(command)) = &mut encoded.body {
                    command.relay_signature.clear();
                }
                raft.client_write(Command::Request(encoded)).await.ok()?.data.map_err(Into::into)
            }
        })
    }

    /// Keeps a late withdrawal out of the log, so that a checkpoint from after its expiry shows its outcome.
    fn check_expiry(&self, encoded: &wire::RegistryRequest) -> Result<(), Rejection> {
        match &encoded.body {
            Some(Body::Withdraw(wire::Withdraw { expiry_time_ms: Some(time_ms), .. }))
                if *time_ms < self.host.get_time().0 =>
            {
                Err(Rejection::new(
                    RejectionCode::Timeout,
                    format!("the withdrawal's expiry_time_ms {time_ms} has passed"),
                ))
            }
            _ => Ok(()),
        }
    }
}

/// Whether `result` says that the member is active, which an entry that this replica lacks can have ended.
fn can_be_outdated(request: &Request, result: &Result<Outcome, Rejection>) -> bool {
    matches!((request, result), (Request::Locate { .. }, Ok(Outcome::Registered { .. })))
}
