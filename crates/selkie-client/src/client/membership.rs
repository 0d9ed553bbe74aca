//! Registration, withdrawal, refund and moving an identity. These need no member connection, so any process runs them.

use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::{self, MemberState, registry_request, registry_response};
use selkie_protocol::{Directory, Network, Rejection, Timestamp};
use selkie_voucher::{IssuerClient, Statement, Voucher};

use super::Client;
use super::ownership::Request;
use super::retry::{hedge_request, retry_request};
use super::routes::{Route, RouteHistory};
use crate::error::{make_retryable, reject_unexpected_reply};
use crate::identity::Backup;
use crate::progress::Downloads;
use crate::store::{CacheKey, Member};
use crate::tree::BucketVersion;
use crate::{Error, Identity, Membership, Result, Session, Store};

/// After this long another relay is asked too. A registration usually takes one checkpoint interval.
const HEDGE_DELAY: Duration = Duration::from_millis(2500);

impl Client {
    /// Gets a voucher from the network's issuer and spends it on a new identity. `credential` is what the issuer asks
    /// for, such as an invitation code.
    ///
    /// The keys are stored first, so repeating the call after any failure or crash continues the same registration.
    pub async fn register(&self, credential: Option<&str>) -> Result<()> {
        let member = self.update_store(|store| match store.load_member()? {
            Some(member) => Ok(member),
            None => save_unregistered(store, Identity::generate(&mut rand::rng())),
        })?;
        match member.membership {
            Membership::Unregistered => {}
            // Another home of this identity may register it too.
            Membership::Unlisted => self.update_store(Store::invalidate_bindings)?,
            Membership::Active => return Ok(()),
            membership => return Err(Error::Membership(membership)),
        }
        let (issuer, owner_key) = (&self.create_issuer_client()?, &member.identity.owner_key);
        let voucher = match self.read_store(|store| store.load_cached(CacheKey::VoucherSignature))? {
            Some(signature) => Voucher { owner_key: owner_key.get_public_key(), signature },
            None => retry_request(|| async move { Ok(issuer.request_voucher(owner_key, credential).await?) }).await?,
        };
        self.register_with(member.identity, voucher).await
    }

    /// Registers `identity`, which has never sent, with a voucher for its owner key that was obtained elsewhere.
    pub async fn register_with(&self, identity: Identity, voucher: Voucher) -> Result<()> {
        let member = self.update_store(|store| match store.load_member()? {
            Some(member) if member.identity.secret == identity.secret => Ok(member),
            _ => save_unregistered(store, identity),
        })?;
        self.spend_voucher(member.identity, voucher, |_| Ok(())).await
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
    /// This home keeps working until another imports the code, and then becomes [`Membership::Moved`]. From now on it
    /// has half of the quota whenever it is cut off from the registry, and so could miss an import.
    pub fn export_identity(&self) -> Result<String> {
        self.update_store(|store| {
            let Member { identity, leaf_index, included_height, .. } = store.load_registered_member()?;
            store.mark_exported()?;
            let channels = store.export_channels()?.into();
            Ok(Backup { network_id: self.environment().network.id.0, identity, leaf_index, included_height, channels }
                .to_code())
        })
    }

    /// Stores an exported identity, joins its channels, and starts to [take it over](Self::take_over).
    ///
    /// For one lease, an hour by default, half of the quota is left to the old home, which may be cut off.
    pub fn import_identity(&self, code: &str) -> Result<()> {
        let Backup { network_id, identity, leaf_index, included_height, channels } = Backup::from_code(code)?;
        if network_id != self.environment().network.id.0 {
            return Err(Error::WrongNetwork);
        }
        self.update_store(|store| {
            store.save_member(&Member { identity, membership: Membership::Active, leaf_index, included_height })?;
            store.invalidate_bindings()?;
            store.mark_exported()?;
            store.request_takeover()?;
            channels.iter().try_for_each(|channel| store.import_channel(channel, self.shared.get_time()))
        })?;
        Ok(())
    }

    /// Starts the withdrawal of the stake, or reports how far it has come. It cannot be undone.
    ///
    /// A call that fails or is cancelled is never repeated. [`Self::refresh_membership`] shows whether it took effect.
    pub async fn withdraw(&self) -> Result<Membership> {
        self.request_withdrawal().await.map(|(membership, _)| membership)
    }

    /// Once [`Self::withdraw`] reports [`Membership::Refunded`], spends the stake on a new identity in this home.
    pub async fn claim_refund(&self) -> Result<()> {
        // The request for the certificate would start a withdrawal.
        let membership = self.refresh_membership().await?;
        if membership != Membership::Refunded {
            return Err(Error::Membership(membership));
        }
        let (_, certificate) = self.request_withdrawal().await?;
        let (withdrawn, _) = self.get_identity()?;
        let successor = withdrawn.derive_successor();
        let issuer = self.create_issuer_client()?;
        let voucher = retry_request(|| async {
            Ok(issuer.request_refund(&withdrawn.owner_key, &certificate, &successor.owner_key).await?)
        })
        .await?;
        self.spend_voucher(successor, voucher, Store::remove_member).await
    }

    /// Registers `identity`, and then stores it in one transaction with `prepare_store`.
    async fn spend_voucher(
        &self,
        identity: Identity,
        voucher: Voucher,
        prepare_store: fn(&Store) -> Result<()>,
    ) -> Result<()> {
        let commitment = identity.secret.compute_commitment();
        let statement = Statement::Register { commitment: commitment.as_bytes() };
        let request = registry_request::Body::Register(wire::Register {
            voucher: Some(wire::Voucher {
                owner_key: Bytes::copy_from_slice(voucher.owner_key.as_bytes()),
                signature: voucher.signature.clone().into(),
            }),
            commitment: Bytes::copy_from_slice(commitment.as_bytes()),
            signature: self.sign_statement(&identity, statement),
        });
        let (leaf_index, height, tree) = self
            .call_registry(request, |session, response| {
                let registry_response::Body::Registered(registered) = response else {
                    return Err(reject_unexpected_reply());
                };
                let wire::Registered { leaf_index, checkpoint, leaves, upper_path } = registered;
                let tree = wire::Tree { checkpoint, is_whole_bucket: true, leaves, upper_path, ..Default::default() };
                let path =
                    BucketVersion::verify(self.environment(), &session.get_view().directory, leaf_index, None, &tree)?
                        .path;
                if path.leaf == commitment.into() {
                    Ok((leaf_index, path.checkpoint.height, tree))
                } else {
                    Err(Rejection::malformed("the registration's root does not contain the member"))
                }
            })
            .await?;
        self.update_store(|store| {
            prepare_store(store)?;
            store.save_member(&Member {
                identity,
                membership: Membership::Active,
                leaf_index,
                included_height: Some(height),
            })?;
            store.save_cached(CacheKey::VoucherSignature, &voucher.signature)?;
            store.save_cached(CacheKey::Tree, &tree)
        })?;
        Ok(())
    }

    /// Returns the member's state and the replicas' certificate of it.
    async fn request_withdrawal(&self) -> Result<(Membership, Bytes)> {
        let member = self.read_store(Store::load_registered_member)?;
        let commitment = member.identity.secret.compute_commitment();
        let request = registry_request::Body::Withdraw(wire::Withdraw {
            commitment: Bytes::copy_from_slice(commitment.as_bytes()),
            signature: self.sign_statement(&member.identity, Statement::Withdraw { commitment: commitment.as_bytes() }),
            owner_key: Bytes::copy_from_slice(member.identity.owner_key.get_public_key().as_bytes()),
            expiry_time_ms: None,
        });
        let (network, owner_key) = (&self.environment().network, member.identity.owner_key.get_public_key());
        let (membership, certificate) = self
            .call_registry(request, |session, response| {
                verify_status(network, &session.get_view().directory, owner_key.as_bytes(), response)
            })
            .await?;
        self.update_store(|store| {
            // The cached root still holds the member, and the next start must not take it for the newest.
            store.remove_cached(CacheKey::NewestRootPeriod)?;
            store.save_membership(membership)
        })?;
        Ok((membership, certificate))
    }

    /// Sends `request` through one relay after another, until `check_response` accepts an answer.
    pub(super) async fn call_registry<T>(
        &self,
        request: registry_request::Body,
        check_response: impl Fn(&Session, registry_response::Body) -> Result<T, Rejection>,
    ) -> Result<T> {
        let (request, check_response) = (&wire::RegistryRequest { body: Some(request) }, &check_response);
        let (downloads, routes) = (&Downloads::default(), &RouteHistory::default());
        hedge_request(HEDGE_DELAY, || async move {
            downloads.wait_until_idle().await;
            let (session, route) = self.open_session(downloads, routes).await?;
            Ok(async move {
                let response = session
                    .call_registry(request.clone())
                    .await
                    .map_err(|error| routes.confirm_refusal(route, error))?;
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
            self.update_store(|store| store.save_clock_offset(session.get_clock_offset()))?;
        }
        self.update_store(|store| store.record_verified_time(session.get_view().checkpoint.time))?;
        Ok((session, route))
    }

    pub(super) fn sign_statement(&self, identity: &Identity, statement: Statement) -> Bytes {
        Bytes::copy_from_slice(&identity.owner_key.sign_statement(&self.environment().network.id.0, statement))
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
    let member = Member { identity, membership: Membership::Unregistered, leaf_index: 0, included_height: None };
    store.save_member(&member).map(|()| member)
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
