//! Finds out what has become of the member, and takes its identity over from its other homes.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use selkie_protocol::wire::{self, registry_request, registry_response};
use selkie_protocol::{Checkpoint, Rejection, RejectionCode};
use selkie_voucher::Statement;
use tokio::time::sleep;

use super::Client;
use super::membership::verify_status;
use super::retry::retry_request;
use super::routes::RouteHistory;
use crate::error::make_retryable;
use crate::progress::Downloads;
use crate::store::Member;
use crate::tree::check_newest_root;
use crate::{Error, MemberPath, Membership, RegistryAnswer, RegistryTask, Result, Store};

/// Nobody signs that a member is unknown, and a withdrawal takes one checkpoint to reach the tree. Such an answer counts
/// once it is repeated after this long.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(2);
const FIRST_POLL_DELAY: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const WITHDRAWAL_POLL_INTERVAL: Duration = Duration::from_secs(20);
const SLOW_POLL_INTERVAL: Duration = Duration::from_secs(600);

impl Client {
    /// Asks the network for the member's current state. It names only the member's bucket while the tree holds it.
    pub async fn refresh_membership(&self) -> Result<Membership> {
        retry_request(|| self.update_membership(false)).await
    }

    /// Makes this the home that sends for the member, and its other homes [`Membership::Moved`]. They may send until
    /// they notice, so this one's first message waits for 20 to 80 s.
    ///
    /// An imported home does this by itself, and a copied one when it first sends. Cancelling the call stops only the wait.
    pub async fn take_over(&self) -> Result<()> {
        self.refresh_membership().await?;
        self.update_store(|store| match store.load_registered_member()?.membership {
            Membership::Active => store.request_takeover(),
            Membership::Moved => store.save_membership(Membership::Active).and(store.request_takeover()),
            membership => Err(Error::Membership(membership)),
        })?;
        self.wait_for(|state| Ok((!state.core.store().needs_takeover()?).then_some(()))).await
    }

    /// Returns whether another home may be the one that sends. See [`Self::take_over`].
    pub fn needs_takeover(&self) -> Result<bool> {
        self.read_store(Store::needs_takeover)
    }

    /// Works on `task` until the driver ends it, because the core has another or none.
    pub(super) async fn run_registry_task(self, task: RegistryTask) {
        let interval = match task {
            RegistryTask::Locate | RegistryTask::TakeOver => RETRY_INTERVAL,
            RegistryTask::Poll(Membership::Unlisted) => SLOW_POLL_INTERVAL,
            RegistryTask::Poll(_) => WITHDRAWAL_POLL_INTERVAL,
        };
        if let RegistryTask::Poll(membership) = task {
            sleep(FIRST_POLL_DELAY).await;
            let offset = self.read_store(Store::load_clock_offset).unwrap_or_default();
            // Timers stop while the device sleeps, so one long timer would be late.
            while let Membership::Removed { refund_time } = membership
                && let delay = offset.to_local_time(refund_time).duration_since(self.shared.get_time())
                && !delay.is_zero()
            {
                sleep(delay.min(SLOW_POLL_INTERVAL)).await;
            }
        }
        loop {
            if let Err(error) = retry_request(|| self.update_membership(task == RegistryTask::TakeOver)).await {
                tracing::debug!(%error, ?task, "the registry task has failed");
            }
            sleep(interval).await;
        }
    }

    async fn update_membership(&self, takes_over: bool) -> Result<Membership> {
        let Some(member) = self.read_store(Store::load_member)? else { return Ok(Membership::Unregistered) };
        if matches!(member.membership, Membership::Unregistered | Membership::Refunded) {
            return Ok(member.membership);
        }
        let mut answer = self.find_member(&member).await?;
        let is_doubtful = match answer {
            RegistryAnswer::Inactive(Membership::Unlisted) => member.membership != Membership::Unlisted,
            RegistryAnswer::Located { .. } => member.membership == Membership::Leaving,
            _ => false,
        };
        if is_doubtful {
            sleep(CONFIRMATION_DELAY).await;
            answer = self.find_member(&member).await?;
        }
        if let (RegistryAnswer::Located { leaf_index, .. }, true) = (answer, takes_over) {
            answer = self.locate_member(&member, Some(leaf_index)).await?;
        }
        self.update_store(|store| {
            // Another call may have stored a later answer in the meantime.
            let stored = store.load_registered_member()?;
            if (stored.identity.secret, stored.membership) == (member.identity.secret, member.membership) {
                store.record_registry_answer(answer)?;
            }
            Ok(store.load_registered_member()?.membership)
        })
    }

    /// Asks the registry only if the tree lacks the member, because that request names it.
    async fn find_member(&self, member: &Member) -> Result<RegistryAnswer> {
        if matches!(member.membership, Membership::Active | Membership::Moved)
            && let Some(path) = self.fetch_own_path(member, member.leaf_index, &RouteHistory::default()).await?
        {
            return Ok(RegistryAnswer::Located { leaf_index: member.leaf_index, height: path.checkpoint.height });
        }
        match self.locate_member(member, None).await {
            Err(Error::Refused(Rejection { code: RejectionCode::Conflict, .. })) => {
                Ok(RegistryAnswer::Inactive(Membership::Unlisted))
            }
            result => result,
        }
    }

    async fn locate_member(&self, member: &Member, vacated_leaf_index: Option<u32>) -> Result<RegistryAnswer> {
        let (commitment, owner_key) =
            (member.identity.secret.compute_commitment(), member.identity.owner_key.get_public_key());
        let statement = Statement::Locate { commitment: commitment.as_bytes(), vacated_leaf_index };
        let request = registry_request::Body::Locate(wire::Locate {
            commitment: Bytes::copy_from_slice(commitment.as_bytes()),
            signature: self.sign_statement(&member.identity, statement),
            owner_key: Bytes::copy_from_slice(owner_key.as_bytes()),
            vacated_leaf_index,
            avoided_leaves: Vec::new(),
            nonce: rand::rng().random(),
        });
        let location = self.call_registry(request, |session, response| match response {
            registry_response::Body::Location(location) => Ok(Ok(location)),
            response => verify_status(
                &self.environment().network,
                &session.get_view().directory,
                owner_key.as_bytes(),
                response,
            )
            .map(Err),
        });
        let wire::Location { leaf_index, is_relocated } = match location.await? {
            Ok(location) => location,
            Err((membership, _)) => return Ok(RegistryAnswer::Inactive(membership)),
        };
        let routes = &RouteHistory::default();
        let confirmation = retry_request(|| async {
            let rejection = Rejection::new(RejectionCode::NotReady, "the newest root lacks the member's reported leaf");
            self.fetch_own_path(member, leaf_index, routes).await?.ok_or(rejection.into())
        });
        let checkpoint = confirmation.await?.checkpoint;
        Ok(if is_relocated && vacated_leaf_index.is_some_and(|vacated| vacated != leaf_index) {
            let Checkpoint { height, time, lease_end_epoch, .. } = *checkpoint;
            RegistryAnswer::Relocated { leaf_index, height, time, lease_end_epoch }
        } else {
            RegistryAnswer::Located { leaf_index, height: checkpoint.height }
        })
    }

    /// Returns the path to the newest root, if that has `member` at `leaf_index`.
    async fn fetch_own_path(
        &self,
        member: &Member,
        leaf_index: u32,
        routes: &RouteHistory,
    ) -> Result<Option<MemberPath>> {
        let (session, _) = self.open_session(&Downloads::default(), routes).await?;
        let path = session.fetch_path(leaf_index, None).await?;
        check_newest_root(&path.checkpoint, &session.get_view().checkpoint, session.get_time())
            .map_err(make_retryable)?;
        Ok(Some(path).filter(|path| path.leaf == member.identity.secret.compute_commitment().into()))
    }
}
