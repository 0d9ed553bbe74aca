//! Finds out what has become of the member, and takes its identity over from its other homes.

use std::cmp::Ordering;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use selkie_protocol::wire::{self, registry_request, registry_response};
use selkie_protocol::{Checkpoint, MAX_CHECKPOINT_LAG, Rejection, RejectionCode, Timestamp, get_takeover_epoch};
use selkie_voucher::Statement;
use tokio::time::sleep;

use super::Client;
use super::membership::verify_status;
use super::retry::retry_request;
use super::routes::RouteHistory;
use crate::error::make_retryable;
use crate::progress::Downloads;
use crate::store::{CacheKey, Member, Transition};
use crate::tree::check_newest_root;
use crate::{Error, Identity, MemberPath, Membership, RegistryAnswer, RegistryTask, Result, Session, Store};

/// Nobody signs that a member is unknown, and a withdrawal takes one checkpoint to reach the tree. Such an answer counts
/// once it is repeated after this long.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(2);
const FIRST_POLL_DELAY: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const WITHDRAWAL_POLL_INTERVAL: Duration = Duration::from_secs(20);
const SLOW_POLL_INTERVAL: Duration = Duration::from_secs(600);
const MISSED_RESTORE_DETAIL: &str = "the relays within reach have missed a restore of the registry";

/// How far [`Client::update_membership`] goes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Query {
    /// Asks the registry only if the tree lacks the member, because that request names it.
    Tree,
    /// Always asks the registry, because a tree can be outdated.
    Registry,
    /// Has an active member relocated.
    Relocation,
}

/// An answer with its evidence.
struct Report {
    answer: RegistryAnswer,
    /// The time of the checkpoint that holds an active member.
    time: Option<Timestamp>,
    /// The restore time of that checkpoint's chain.
    restore_time: Option<Timestamp>,
    /// The replicas' certificate of a final state.
    certificate: Bytes,
    /// The restore time of the chain whose replicas have signed `certificate`.
    certificate_restore_time: Timestamp,
}

impl Report {
    fn from_status(membership: Membership, certificate: Bytes, certificate_restore_time: Timestamp) -> Self {
        let answer = RegistryAnswer::Inactive(membership);
        Self { answer, time: None, restore_time: None, certificate, certificate_restore_time }
    }

    fn from_checkpoint(leaf_index: u32, checkpoint: &Checkpoint, restore_time: Timestamp, is_relocated: bool) -> Self {
        let Checkpoint { height, time, lease_end_epoch, .. } = *checkpoint;
        let answer = if is_relocated {
            RegistryAnswer::Relocated { leaf_index, height, time, lease_end_epoch }
        } else {
            RegistryAnswer::Located { leaf_index, height }
        };
        Self {
            answer,
            time: Some(time),
            restore_time: Some(restore_time),
            certificate: Bytes::new(),
            certificate_restore_time: Timestamp(0),
        }
    }
}

impl Client {
    /// Asks the network for the member's current state. It names only the member's bucket while the tree holds it, and
    /// a refunded member only after a restore of the registry.
    ///
    /// It fails if the relays within reach have no recent checkpoint, and while a failed withdrawal may still take effect.
    pub async fn refresh_membership(&self) -> Result<Membership> {
        retry_request(|| self.update_membership(Query::Tree)).await
    }

    /// Makes this the home that sends for the member, and its other homes [`Membership::Moved`]. They may send until
    /// they notice, so this one's first message waits for 20 to 80 s.
    ///
    /// An imported home does this by itself, and a copied one when it first sends. Cancelling the call stops only the wait.
    pub async fn take_over(&self) -> Result<()> {
        loop {
            retry_request(|| self.update_membership(Query::Registry)).await?;
            if self.apply_transition(&self.read_store(Store::load_registered_member)?, Transition::Takeover)? {
                break;
            }
        }
        self.wait_for(|state| Ok((!state.core.store().needs_takeover()?).then_some(()))).await
    }

    /// Waits for a takeover that this home has started, if any. Unlike [`Self::take_over`], it starts none.
    pub async fn wait_for_takeover(&self) -> Result<()> {
        self.wait_for(|state| {
            Ok((state.core.store().load_registry_task()? != Some(RegistryTask::TakeOver)).then_some(()))
        })
        .await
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
        let query = if task == RegistryTask::TakeOver { Query::Relocation } else { Query::Tree };
        loop {
            if let Err(error) = retry_request(|| self.update_membership(query)).await {
                tracing::debug!(%error, ?task, "the registry task has failed");
            }
            sleep(interval).await;
        }
    }

    /// Returns the replicas' certificate that `identity` is refunded. Unlike a withdrawal, asking for it changes nothing.
    pub(super) async fn fetch_refund_certificate(&self, identity: &Identity) -> Result<Bytes> {
        retry_request(|| async {
            let member = self.read_store(Store::load_registered_member)?;
            if member.identity.secret != identity.secret {
                return Err(Error::Membership(member.membership));
            }
            match self.store_report(&member, Query::Tree).await? {
                (Membership::Refunded, certificate) => Ok(certificate),
                (membership, _) => Err(Error::Membership(membership)),
            }
        })
        .await
    }

    /// Returns the registry's own answer about `identity` and the restore time of any height in it. It stores nothing.
    pub(super) async fn query_registry(&self, identity: &Identity) -> Result<(RegistryAnswer, Option<Timestamp>)> {
        retry_request(|| self.locate_member(identity, None)).await.map(|report| (report.answer, report.restore_time))
    }

    async fn update_membership(&self, query: Query) -> Result<Membership> {
        let Some(member) = self.read_store(Store::load_member)? else { return Ok(Membership::Unregistered) };
        if member.membership == Membership::Unregistered
            || (member.membership == Membership::Refunded && !self.is_restored_since_refund().await?)
        {
            return Ok(member.membership);
        }
        self.store_report(&member, query).await.map(|(membership, _)| membership)
    }

    /// Whether a restore of the registry may have undone the member's withdrawal. The request names no member.
    async fn is_restored_since_refund(&self) -> Result<bool> {
        let (session, _) = self.open_session(&Downloads::default(), &RouteHistory::default()).await?;
        check_checkpoint_age(&session.get_view().checkpoint, &session)?;
        let stored_time = self.read_store(|store| store.load_cached(CacheKey::RefundRestoreTime))?.unwrap_or(0);
        match session.get_view().directory.replicas().restore_time().cmp(&Timestamp(stored_time)) {
            Ordering::Less => Err(reject_as_undecided(MISSED_RESTORE_DETAIL)),
            ordering => Ok(ordering.is_gt()),
        }
    }

    /// Asks about `member` and stores the answer. Returns the resulting state and any certificate of it.
    async fn store_report(&self, member: &Member, query: Query) -> Result<(Membership, Bytes)> {
        let mut report = self.find_member(member, query).await?;
        let is_doubtful = match report.answer {
            RegistryAnswer::Inactive(Membership::Unlisted) => member.membership != Membership::Unlisted,
            RegistryAnswer::Located { .. } => member.membership == Membership::Leaving,
            _ => false,
        };
        if is_doubtful {
            sleep(CONFIRMATION_DELAY).await;
            report = self.find_member(member, query).await?;
        }
        if let (RegistryAnswer::Located { leaf_index, .. }, Query::Relocation) = (report.answer, query)
            && (leaf_index == member.leaf_index || !self.read_store(Store::owns_leaf)?)
        {
            self.update_store(|store| {
                // From here on, another leaf can be the result of this request, and shows no displacement.
                if store.needs_takeover()? {
                    store.invalidate_bindings()?;
                }
                store.add_foreign_leaf(leaf_index)
            })?;
            report = self.locate_member(&member.identity, Some(leaf_index)).await?;
        }
        self.update_store(|store| {
            if let Some(restore_time) = report.restore_time
                && !store.record_restore_time(restore_time)?
            {
                return Err(reject_as_undecided(MISSED_RESTORE_DETAIL));
            }
            let deadline = store.load_withdrawal_deadline()?;
            let is_relocated = matches!(report.answer, RegistryAnswer::Relocated { .. });
            if !is_relocated && report.time.is_some_and(|time| time < deadline) {
                return Err(reject_as_undecided("a withdrawal that got no answer may still take effect"));
            }
            // The leaf may be the result of this home's takeover, whose own answer would then come too late.
            let is_left_to_takeover = query != Query::Relocation
                && matches!(report.answer, RegistryAnswer::Located { .. })
                && store.load_registry_task()? == Some(RegistryTask::TakeOver);
            if !is_left_to_takeover && !store.apply_transition(member, Transition::Answer(report.answer))? {
                return Err(reject_as_undecided("another call has changed the membership during the request"));
            }
            let stored = store.load_registered_member()?;
            let is_other_leaf =
                matches!(report.answer, RegistryAnswer::Located { leaf_index, .. } if leaf_index != stored.leaf_index);
            if !is_left_to_takeover && is_other_leaf {
                return Err(reject_as_undecided("the answer is older than a checkpoint that this home has seen"));
            }
            if stored.membership == Membership::Refunded {
                store.save_cached(CacheKey::RefundRestoreTime, &report.certificate_restore_time.0)?;
            }
            Ok((stored.membership, report.certificate))
        })
    }

    async fn find_member(&self, member: &Member, query: Query) -> Result<Report> {
        // A relocation gives up the home's claim to its leaf, so the registry must first show that it answers.
        let needs_registry =
            query == Query::Registry || (query == Query::Relocation && self.read_store(Store::owns_leaf)?);
        if !needs_registry
            && matches!(member.membership, Membership::Active | Membership::Moved)
            && let Some((path, restore_time)) =
                self.fetch_own_path(&member.identity, member.leaf_index, &RouteHistory::default()).await?
        {
            return Ok(Report::from_checkpoint(member.leaf_index, &path.checkpoint, restore_time, false));
        }
        self.locate_member(&member.identity, None).await
    }

    async fn locate_member(&self, identity: &Identity, vacated_leaf_index: Option<u32>) -> Result<Report> {
        let (commitment, owner_key) = (identity.secret.compute_commitment(), identity.owner_key.get_public_key());
        let statement = Statement::Locate { commitment: commitment.as_bytes(), vacated_leaf_index };
        let avoided_leaves =
            if vacated_leaf_index.is_some() { self.read_store(Store::list_foreign_leaves)? } else { Vec::new() };
        let request = registry_request::Body::Locate(wire::Locate {
            commitment: Bytes::copy_from_slice(commitment.as_bytes()),
            signature: self.sign_statement(identity, statement),
            owner_key: Bytes::copy_from_slice(owner_key.as_bytes()),
            vacated_leaf_index,
            avoided_leaves,
            nonce: rand::rng().random(),
        });
        let location = self.call_registry(
            |_| Ok(request.clone()),
            |session, response| match response {
                registry_response::Body::Location(location) => Ok(Ok(location)),
                response => {
                    let directory = &session.get_view().directory;
                    let (membership, certificate) =
                        verify_status(&self.environment().network, directory, owner_key.as_bytes(), response)?;
                    Ok(Err(Report::from_status(membership, certificate, directory.replicas().restore_time())))
                }
            },
        );
        let wire::Location { leaf_index, is_relocated } = match location.await {
            Ok(Ok(location)) => location,
            Ok(Err(report)) => return Ok(report),
            Err(Error::Refused(Rejection { code: RejectionCode::Conflict, .. })) if vacated_leaf_index.is_none() => {
                return Ok(Report::from_status(Membership::Unlisted, Bytes::new(), Timestamp(0)));
            }
            Err(error) => return Err(error),
        };
        let routes = &RouteHistory::default();
        let confirm_leaf = || async {
            let path = self.fetch_own_path(identity, leaf_index, routes).await?;
            path.ok_or_else(|| reject_as_undecided("the newest root lacks the member's reported leaf"))
        };
        let is_relocated = is_relocated && vacated_leaf_index.is_some_and(|vacated| vacated != leaf_index);
        // A relocation is reported only once. Any other leaf may have been vacated since, so the caller asks again.
        let (path, restore_time) =
            if is_relocated { retry_request(confirm_leaf).await? } else { confirm_leaf().await? };
        Ok(Report::from_checkpoint(leaf_index, &path.checkpoint, restore_time, is_relocated))
    }

    /// Returns the path to the newest root and the restore time of its chain, if that root has `identity` at `leaf_index`.
    async fn fetch_own_path(
        &self,
        identity: &Identity,
        leaf_index: u32,
        routes: &RouteHistory,
    ) -> Result<Option<(MemberPath, Timestamp)>> {
        let (session, _) = self.open_session(&Downloads::default(), routes).await?;
        let path = session.fetch_path(leaf_index, None).await?;
        check_newest_root(&path.checkpoint, &session.get_view().checkpoint, session.get_time())
            .map_err(make_retryable)?;
        if path.leaf != identity.secret.compute_commitment().into() {
            return Ok(None);
        }
        check_checkpoint_age(&path.checkpoint, &session)?;
        Ok(Some((path, session.get_view().directory.replicas().restore_time())))
    }
}

fn check_checkpoint_age(checkpoint: &Checkpoint, session: &Session) -> Result<()> {
    // Even an idle registry cuts a checkpoint at the start of each epoch.
    if (session.get_time() - MAX_CHECKPOINT_LAG).epoch() >= get_takeover_epoch(checkpoint.time) {
        return Err(reject_as_undecided("the relays within reach are cut off from the registry"));
    }
    Ok(())
}

fn reject_as_undecided(detail: &'static str) -> Error {
    Rejection::new(RejectionCode::NotReady, detail).into()
}
