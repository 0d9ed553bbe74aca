//! Registration, withdrawal, refund and moving an identity. These need no member connection, so any process runs them.

use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::{self, MemberState, registry_request, registry_response};
use selkie_protocol::{Directory, EPOCH_DURATION, MAX_CHECKPOINT_LAG, Network, Rejection, RejectionCode, Timestamp};
use selkie_voucher::{IssuerClient, IssuerConnection, IssuerError, Statement, Voucher};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::Client;
use super::claims::ClaimKey;
use super::ownership::Request;
use super::retry::{hedge_request, retry_request};
use super::routes::{Route, RouteHistory};
use crate::error::{make_retryable, reject_unexpected_reply};
use crate::identity::Backup;
use crate::progress::Downloads;
use crate::store::{CacheKey, Member, Transition};
use crate::tree::BucketVersion;
use crate::{BoxedStream, Error, Identity, Membership, RegistryAnswer, Result, Session, Store};

/// After this long another relay is asked too. A registration usually takes one checkpoint interval.
const HEDGE_DELAY: Duration = Duration::from_millis(2500);
/// How long the registry accepts one request for a withdrawal.
const WITHDRAWAL_LIFETIME: Duration = Duration::from_secs(15);
/// How long a registration waits for another on its home, which can retry two credentials for 45 s each. After that the
/// other one counts as stopped.
const VOUCHER_CLAIM_TIMEOUT: Duration = Duration::from_secs(100);

impl Client {
    /// Gets a voucher from the network's issuer and spends it on a new identity. `credential` is what the issuer asks
    /// for, such as an invitation code.
    ///
    /// The keys, the credential and the voucher are stored as they come, so repeating the call after any failure or crash
    /// continues the same registration, and spends no second credential. A registered home checks its state instead.
    /// The credential is stored only once the issuer was reachable.
    pub async fn register(&self, credential: Option<&str>) -> Result<()> {
        let (mut member, is_new) = self.update_store(|store| match store.load_member()? {
            Some(member) => Ok((member, false)),
            None => Ok((save_unregistered(store, Identity::generate(&mut rand::rng()))?, true)),
        })?;
        if !matches!(member.membership, Membership::Unregistered | Membership::Unlisted) {
            // A restore of the registry may have dropped the member.
            self.refresh_membership().await?;
            member = self.read_store(Store::load_registered_member)?;
        }
        if matches!(member.membership, Membership::Unregistered | Membership::Unlisted) {
            let signature = self.obtain_voucher(&member.identity, credential).await?;
            self.spend_voucher(&member, member.identity.clone(), signature, is_new).await?;
        }
        self.check_active()
    }

    /// Registers `identity`, which has never sent, with a voucher for its owner key that was obtained elsewhere.
    pub async fn register_with(&self, identity: Identity, voucher: Voucher) -> Result<()> {
        let (member, is_new) = self.update_store(|store| match store.load_member()? {
            Some(member) if member.identity.secret == identity.secret => Ok((member, false)),
            _ => Ok((save_unregistered(store, identity)?, true)),
        })?;
        if member.membership == Membership::Unregistered {
            let network = &self.environment().network;
            let issuer_key = network.file.issuer.public_key.parse().map_err(IssuerError::Voucher)?;
            let own_voucher = Voucher { owner_key: member.identity.owner_key.get_public_key(), ..voucher.clone() };
            if own_voucher.verify(&issuer_key, &network.id.0).is_ok() {
                let key = CacheKey::VoucherSignature;
                self.update_store(|store| store.save_voucher(&member.identity, key, &voucher.signature))?;
            }
        }
        self.spend_voucher(&member, member.identity.clone(), voucher.signature, is_new).await?;
        self.check_active()
    }

    /// Stores an identity that a bulk load has put at `leaf_index`, and that has never sent.
    pub fn adopt_identity(&self, identity: Identity, leaf_index: u32) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.adopt_identity(now, identity, leaf_index))
    }

    /// Returns the member's keys and leaf index. Sending with them through a [`Session`] bypasses the quota's guard.
    pub fn get_identity(&self) -> Result<(Identity, u32)> {
        self.read_store(Store::load_registered_member).map(|member| (member.identity, member.leaf_index))
    }

    /// Returns the height of a checkpoint whose tree holds the member, if this phone has seen one.
    pub fn get_included_height(&self) -> Result<Option<u64>> {
        self.read_store(Store::load_registered_member).map(|member| member.included_height)
    }

    /// Returns the identity and the channels as a secret code for [`Self::import_identity`].
    ///
    /// This home keeps working until another imports the code, and then becomes [`Membership::Moved`]. The code holds
    /// no messages: those that are still queued here leave only from this home.
    pub fn export_identity(&self) -> Result<String> {
        self.update_store(|store| {
            let Member { identity, leaf_index, included_height, .. } = store.load_registered_member()?;
            let backup = Backup {
                network_id: self.environment().network.id.0,
                voucher_signature: store.load_voucher(&identity, CacheKey::VoucherSignature)?,
                identity,
                leaf_index,
                included_height,
                restore_time: store.load_restore_time()?,
                channels: store.export_channels()?.into(),
                foreign_leaves: store.list_foreign_leaves()?,
            };
            Ok(backup.to_code())
        })
    }

    /// Stores an exported identity, joins its channels, and starts to [take it over](Self::take_over).
    ///
    /// For one lease, an hour by default, half of the quota is left to the old home, which may be cut off.
    pub fn import_identity(&self, code: &str) -> Result<()> {
        let Backup {
            network_id,
            identity,
            leaf_index,
            included_height,
            restore_time,
            channels,
            voucher_signature,
            foreign_leaves,
        } = Backup::from_code(code)?;
        if network_id != self.environment().network.id.0 {
            return Err(Error::WrongNetwork);
        }
        let member = Member { included_height, ..Member::new(identity, Membership::Active, leaf_index) };
        self.update_store(|store| {
            store.invalidate_bindings()?;
            store.save_member(&member)?;
            store.save_restore_time(restore_time)?;
            if let Some(signature) = &voucher_signature {
                store.save_voucher(&member.identity, CacheKey::VoucherSignature, signature)?;
            }
            foreign_leaves.iter().chain([&leaf_index]).try_for_each(|&index| store.add_foreign_leaf(index))?;
            store.request_takeover()?;
            store.import_channels(&channels, self.shared.get_time())
        })?;
        Ok(())
    }

    /// Starts the withdrawal of the stake, or reports how far it has come. It cannot be undone.
    ///
    /// A call that fails or is cancelled is never repeated, but its request can still be committed when the registry
    /// returns. [`Self::refresh_membership`] shows whether it took effect, and fails for as long as that is open.
    pub async fn withdraw(&self) -> Result<Membership> {
        let mut member = self.read_store(Store::load_registered_member)?;
        loop {
            let membership = self.request_withdrawal(&member.identity).await?;
            if self.apply_transition(&member, Transition::Withdrawal(membership))? {
                return Ok(membership);
            }
            let stored = self.read_store(Store::load_registered_member)?;
            if stored.identity.secret != member.identity.secret {
                return Ok(membership);
            }
            member = stored;
        }
    }

    /// Once [`Self::withdraw`] reports [`Membership::Refunded`], spends the stake on a new identity in this home.
    ///
    /// Every home of the member gets the same new identity, so this one starts to [take it over](Self::take_over). If
    /// another home has already withdrawn that identity too, this one follows it, and the error names its state.
    pub async fn claim_refund(&self) -> Result<()> {
        loop {
            let member = self.read_store(Store::load_registered_member)?;
            let successor = member.identity.derive_successor();
            let signature = self.obtain_refund(&member, &successor).await?;
            self.spend_voucher(&member, successor, signature, false).await?;
            let stored = self.read_store(Store::load_registered_member)?;
            match stored.membership {
                // Another call has changed the member during the request.
                _ if stored.identity.secret == member.identity.secret => {}
                Membership::Refunded => {}
                Membership::Active => return self.update_store(Store::request_takeover).map(drop),
                membership => return Err(Error::Membership(membership)),
            }
        }
    }

    /// Returns the signature of the voucher of `identity`, and stores it before anything else can fail.
    async fn obtain_voucher(&self, identity: &Identity, credential: Option<&str>) -> Result<Vec<u8>> {
        let (key, issuer) = (CacheKey::VoucherSignature, self.create_issuer_client()?);
        // A refusal shows that a credential is unspent only if no other call is sending it.
        let claim = self.shared.claims.wait_for_claim(ClaimKey::VOUCHER_REQUEST);
        let _claim = timeout(VOUCHER_CLAIM_TIMEOUT, claim).await.ok().transpose()?;
        loop {
            let last_credential = Mutex::new(None);
            let result = retry_request(|| async {
                if let Some(signature) = self.read_store(|store| store.load_voucher(identity, key))? {
                    return Ok(signature);
                }
                // A stored credential counts as spent, so one that cannot leave is not stored.
                let connection = self.connect_to_issuer(&issuer).await?;
                // Meanwhile another call can have stored the voucher or replaced the credential.
                let reserved = match self.update_store(|store| match store.load_voucher(identity, key)? {
                    Some(signature) => Ok(ControlFlow::Break(signature)),
                    None => store.reserve_credential(identity, credential).map(ControlFlow::Continue),
                })? {
                    ControlFlow::Break(signature) => return Ok(signature),
                    ControlFlow::Continue(reserved) => reserved,
                };
                last_credential.lock().await.clone_from(&reserved);
                let Voucher { signature, .. } =
                    connection.request_voucher(&identity.owner_key, reserved.as_deref()).await?;
                self.update_store(|store| store.save_voucher(identity, key, &signature)).map(|()| signature)
            })
            .await;
            let Err(error) = result else { return result };
            let reserved = last_credential.into_inner();
            let is_unspent = matches!(&error, Error::Issuer(cause) if cause.is_credential_unspent());
            let Some(refused) = reserved.as_deref().filter(|_| is_unspent) else { return Err(error) };
            self.update_store(|store| store.release_credential(refused))?;
            if credential.is_none_or(|offered| offered == refused) {
                return Err(error);
            }
        }
    }

    /// Returns the signature of the voucher that the refund of `member` buys for `successor`.
    async fn obtain_refund(&self, member: &Member, successor: &Identity) -> Result<Vec<u8>> {
        let key = CacheKey::RefundVoucherSignature;
        if let Some(signature) = self.read_store(|store| store.load_voucher(&member.identity, key))? {
            return Ok(signature);
        }
        let certificate = self.fetch_refund_certificate(&member.identity).await?;
        let issuer = self.create_issuer_client()?;
        let Voucher { signature, .. } = retry_request(|| async {
            let connection = self.connect_to_issuer(&issuer).await?;
            Ok(connection.request_refund(&member.identity.owner_key, &certificate, &successor.owner_key).await?)
        })
        .await?;
        self.update_store(|store| store.save_voucher(&member.identity, key, &signature)).map(|()| signature)
    }

    /// Registers `identity`, which is that of `original` or its successor, and stores the state that it then has.
    /// `is_new` says that the caller has just stored its keys, so that no copy of the home holds them.
    async fn spend_voucher(
        &self,
        original: &Member,
        identity: Identity,
        voucher_signature: Vec<u8>,
        is_new: bool,
    ) -> Result<()> {
        let is_successor = identity.secret != original.identity.secret;
        // The caller may have refreshed the member since.
        let stored = self.read_store(Store::load_member)?;
        let Some(basis) = stored.filter(|stored| stored.identity.secret == original.identity.secret) else {
            return Ok(());
        };
        let has_no_copy = is_new || !self.read_store(|store| Ok(store.is_persistent()))?;
        // The registry answers a repeated registration with the current leaf, which another home may have drawn.
        let is_first_registration = !is_successor
            && basis.membership == Membership::Unregistered
            && (has_no_copy
                || matches!(self.query_registry(&identity).await?.0, RegistryAnswer::Inactive(Membership::Unlisted)));
        let result = self.request_registration(&identity, &voucher_signature).await;
        let ((answer, restore_time), tree, is_exclusive) = match result {
            // A copy of this home can have registered and taken over during this call.
            Ok((answer, restore_time, tree, was_relocated)) => {
                ((answer, Some(restore_time)), Some(Box::new(tree)), is_first_registration && !was_relocated)
            }
            Err(Error::Refused(Rejection { code: RejectionCode::CommitmentUsed, .. })) => {
                (self.query_registry(&identity).await?, None, false)
            }
            Err(error) => return Err(error),
        };
        let (membership, leaf_index, height) = match answer {
            RegistryAnswer::Located { leaf_index, height } | RegistryAnswer::Relocated { leaf_index, height, .. } => {
                (Membership::Active, leaf_index, height)
            }
            RegistryAnswer::Inactive(membership) => (membership, 0, 0),
        };
        let transition = if is_successor || matches!(basis.membership, Membership::Unregistered | Membership::Unlisted)
        {
            let member = Member { included_height: Some(height), ..Member::new(identity, membership, leaf_index) };
            let restore_time = restore_time.unwrap_or_default();
            Transition::Registration { member: member.into(), restore_time, voucher_signature, tree, is_exclusive }
        } else if restore_time.map_or(Ok(true), |time| self.update_store(|store| store.record_restore_time(time)))? {
            Transition::Answer(answer)
        } else {
            // The answer is from a chain that a restore has replaced.
            return Ok(());
        };
        self.apply_transition(&basis, transition)?;
        Ok(())
    }

    /// Returns the member's leaf, the chain's restore time, the bucket, and whether a relocation has given it that leaf.
    async fn request_registration(
        &self,
        identity: &Identity,
        voucher_signature: &[u8],
    ) -> Result<(RegistryAnswer, Timestamp, wire::Tree, bool)> {
        let commitment = identity.secret.compute_commitment();
        let request = registry_request::Body::Register(wire::Register {
            voucher: Some(wire::Voucher {
                owner_key: Bytes::copy_from_slice(identity.owner_key.get_public_key().as_bytes()),
                signature: Bytes::copy_from_slice(voucher_signature),
            }),
            commitment: Bytes::copy_from_slice(commitment.as_bytes()),
            signature: self.sign_statement(identity, Statement::Register { commitment: commitment.as_bytes() }),
        });
        let check_response = |session: &Session, response| {
            let registry_response::Body::Registered(registered) = response else {
                return Err(reject_unexpected_reply());
            };
            let wire::Registered { leaf_index, checkpoint, leaves, upper_path, was_relocated } = registered;
            let tree = wire::Tree { checkpoint, is_whole_bucket: true, leaves, upper_path, ..Default::default() };
            let path =
                BucketVersion::verify(self.environment(), &session.get_view().directory, leaf_index, None, &tree)?.path;
            if path.leaf == commitment.into() {
                let answer = RegistryAnswer::Located { leaf_index, height: path.checkpoint.height };
                Ok((answer, session.get_view().directory.replicas().restore_time(), tree, was_relocated))
            } else {
                Err(Rejection::malformed("the registration's root does not contain the member"))
            }
        };
        self.call_registry(|_| Ok(request.clone()), check_response).await
    }

    async fn request_withdrawal(&self, identity: &Identity) -> Result<Membership> {
        let (commitment, owner_key) = (identity.secret.compute_commitment(), identity.owner_key.get_public_key());
        let build_request = |session: &Session| {
            // A proxy's false time must not leave the outcome open for long.
            let expiry_time =
                session.get_time().min(session.get_view().checkpoint.time + 2 * EPOCH_DURATION) + WITHDRAWAL_LIFETIME;
            self.update_store(|store| store.extend_withdrawal_deadline(identity, expiry_time + MAX_CHECKPOINT_LAG))?;
            let statement =
                Statement::WithdrawUntil { commitment: commitment.as_bytes(), expiry_time_ms: expiry_time.0 };
            Ok(registry_request::Body::Withdraw(wire::Withdraw {
                commitment: Bytes::copy_from_slice(commitment.as_bytes()),
                signature: self.sign_statement(identity, statement),
                owner_key: Bytes::copy_from_slice(owner_key.as_bytes()),
                expiry_time_ms: Some(expiry_time.0),
            }))
        };
        let check_response = |session: &Session, response| {
            verify_status(&self.environment().network, &session.get_view().directory, owner_key.as_bytes(), response)
        };
        self.call_registry(build_request, check_response).await.map(|(membership, _)| membership)
    }

    pub(super) fn apply_transition(&self, basis: &Member, transition: Transition) -> Result<bool> {
        self.update_store(|store| store.apply_transition(basis, transition))
    }

    fn check_active(&self) -> Result<()> {
        match self.read_store(Store::load_registered_member)?.membership {
            Membership::Active => Ok(()),
            membership => Err(Error::Membership(membership)),
        }
    }

    /// Sends a request through one relay after another, until `check_response` accepts an answer.
    pub(super) async fn call_registry<T>(
        &self,
        build_request: impl Fn(&Session) -> Result<registry_request::Body>,
        check_response: impl Fn(&Session, registry_response::Body) -> Result<T, Rejection>,
    ) -> Result<T> {
        let (build_request, check_response) = (&build_request, &check_response);
        let (downloads, routes) = (&Downloads::default(), &RouteHistory::default());
        hedge_request(HEDGE_DELAY, || async move {
            downloads.wait_until_idle().await;
            let (session, route) = self.open_session(downloads, routes).await?;
            let request = wire::RegistryRequest { body: Some(build_request(&session)?) };
            Ok(async move {
                let response =
                    session.call_registry(request).await.map_err(|error| routes.confirm_refusal(route, error))?;
                let response = response.body.ok_or_else(reject_unexpected_reply);
                Ok(response.and_then(|response| check_response(&session, response)).map_err(make_retryable)?)
            })
        })
        .await
    }

    /// Connects by the next of `routes`, and stores the network time that the proxy reports.
    pub(super) async fn open_session(&self, downloads: &Downloads, routes: &RouteHistory) -> Result<(Session, Route)> {
        let environment = self.reload_environment();
        let directory = self.shared.lock_state().core.directory().clone();
        let avoided_ids = routes.list_avoided_ids();
        let mut session = Session::connect_among(&environment, &directory, downloads, &avoided_ids).await?;
        let route = [session.proxy().id, session.pin_gateway(&avoided_ids)];
        routes.record_attempt(route);
        session.get_view().directory.replicas().check_unrevoked(directory.replicas().restore_time())?;
        // The core's proxies check each other's time.
        if !self.shared.lock_state().connectivity.is_connected {
            self.update_store(|store| store.save_clock_offset(session.get_clock_offset(), self.shared.get_time()))?;
        }
        self.update_store(|store| store.record_verified_time(session.get_view().checkpoint.time))?;
        Ok((session, route))
    }

    pub(super) fn sign_statement(&self, identity: &Identity, statement: Statement) -> Bytes {
        Bytes::copy_from_slice(&identity.owner_key.sign_statement(&self.environment().network.id.0, statement))
    }

    async fn connect_to_issuer<'a>(&self, issuer: &'a IssuerClient) -> Result<IssuerConnection<'a, BoxedStream>> {
        Ok(issuer.connect(|address| self.environment().dialer.dial_issuer(&address)).await?)
    }

    fn create_issuer_client(&self) -> Result<IssuerClient> {
        let network = self.reload_environment().network;
        Ok(IssuerClient::new(&network.file.issuer.url, &network.file.issuer.public_key, &network.id.0)?)
    }
}

/// Returns the state and certificate in the answer to a withdrawal, which one relay has passed on.
pub(super) fn verify_status(
    network: &Network,
    directory: &Directory,
    owner_key: &[u8; 32],
    response: registry_response::Body,
) -> Result<(Membership, Bytes), Rejection> {
    let registry_response::Body::MemberStatus(status) = response else { return Err(reject_unexpected_reply()) };
    status.verify(network, directory, owner_key)?;
    let membership = match status.state() {
        MemberState::Leaving => Membership::Leaving,
        MemberState::Removed => Membership::Removed { refund_time: Timestamp(status.refund_time_ms) },
        MemberState::Refunded => Membership::Refunded,
        MemberState::Slashed => Membership::Slashed,
        MemberState::Unknown | MemberState::Active => return Err(reject_unexpected_reply()),
    };
    Ok((membership, status.certificate))
}

fn save_unregistered(store: &Store, identity: Identity) -> Result<Member> {
    store.save_member(&Member::new(identity, Membership::Unregistered, 0))?;
    Ok(store.load_member()?.expect("this transaction has stored the member"))
}

#[cfg(test)]
mod tests {
    use selkie_protocol::StatusStatement;
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn final_state_needs_a_majority_that_attests_it_for_this_member() {
        let (test, owner_key) = (TestNetwork::new(5), [1; 32]);
        let verify = |StatusStatement { state, refund_time_ms }, certificate: Vec<u8>| {
            let status = wire::MemberStatus { state: state.into(), refund_time_ms, certificate: certificate.into() };
            let result = verify_status(
                &test.network,
                &test.network.genesis,
                &owner_key,
                registry_response::Body::MemberStatus(status),
            );
            result.ok().map(|(membership, _)| membership)
        };
        let cases = [
            (MemberState::Removed, 7, Membership::Removed { refund_time: Timestamp(7) }),
            (MemberState::Removed, 8, Membership::Removed { refund_time: Timestamp(8) }),
            (MemberState::Refunded, 0, Membership::Refunded),
            (MemberState::Slashed, 0, Membership::Slashed),
        ]
        .map(|(state, refund_time_ms, expected)| (StatusStatement { state, refund_time_ms }, expected));
        for (claimed, expected) in cases {
            assert_eq!(verify(claimed, Vec::new()), None);
            assert_eq!(verify(claimed, test.certify_status(claimed, &owner_key, 2)), None);
            assert_eq!(verify(claimed, test.certify_status(claimed, &[2; 32], 3)), None);
            for (signed, _) in cases {
                let certificate = test.certify_status(signed, &owner_key, 3);
                assert_eq!(verify(claimed, certificate), (signed == claimed).then_some(expected));
            }
        }
    }
}
