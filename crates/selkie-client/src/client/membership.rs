//! Registration, withdrawal and refund. This file talks to the issuer, and the core to the registry. Neither needs a
//! member connection, so any process runs them.

use std::ops::ControlFlow;
use std::time::Duration;

use selkie_protocol::{Rejection, RejectionCode};
use selkie_voucher::{IssuerClient, IssuerConnection, IssuerError, IssuerPublicKey, Voucher};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::Client;
use super::retry::retry_request;
use crate::core::{Goal, Outcome};
use crate::device_state::DeviceState;
use crate::home::claims::ClaimKey;
use crate::home::ownership::Request;
use crate::store::Member;
use crate::{BoxedStream, CallId, ClientCore, Error, Identity, Membership, Result, Store};

/// How long a registration waits for another on its home, which can retry two credentials for 60 s each. After that the
/// other one counts as stopped.
const VOUCHER_CLAIM_TIMEOUT: Duration = Duration::from_secs(130);

/// Cancels a call that has no result yet, and has the home's owner read what it has stored.
struct CallGuard<'a>(&'a Client, CallId);

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.0.update_core(Request::Reload, |core, now| core.cancel_call(now, self.1));
    }
}

impl Client {
    /// Gets a voucher from the network's issuer and spends it on a new identity. `credential` is what the issuer asks
    /// for, such as an invitation code.
    ///
    /// The keys, the credential and the voucher are stored as they come, so repeating the call after any failure or crash
    /// continues the same registration, and spends no second credential. A registered home checks its state instead.
    /// The credential is stored only once the issuer was reachable. If the operator has revoked the key of an unspent
    /// voucher, the call needs a new credential. With a credential, a refunded home runs [`Self::claim_refund`], and spends
    /// the credential only if the refund is void.
    ///
    /// Like the other calls about the membership, it also works while the client is suspended, and retries for about 30 s.
    pub async fn register(&self, credential: Option<&str>) -> Result<()> {
        let state = self.update_store(|store| match store.load_member()? {
            Some(member) => Ok(member.state),
            None => {
                let member = Member::new(Identity::generate(&mut rand::rng()), DeviceState::Unregistered, 0);
                store.save_member(&member).map(|()| member.state)
            }
        })?;
        let mut membership = state.to_membership();
        if !matches!(membership, Membership::Unregistered | Membership::Unlisted) {
            // A restore of the registry may have dropped the member.
            membership = self.refresh_membership().await?;
        }
        if membership == Membership::Refunded && credential.is_some() {
            return self.register_successor(credential).await;
        }
        if matches!(membership, Membership::Unregistered | Membership::Unlisted) {
            let Member { identity, .. } = self.read_store(Store::load_member)?.ok_or(Error::Membership(membership))?;
            let signature = self.obtain_voucher(&identity, &identity, credential, None).await?;
            membership = match self.spend_voucher(&identity, identity.clone(), signature.clone()).await {
                Err(error) if is_voucher_void(&error) => {
                    let signature = self.obtain_voucher(&identity, &identity, credential, Some(&signature)).await?;
                    self.spend_voucher(&identity, identity.clone(), signature).await?
                }
                result => result?,
            };
        }
        check_active(membership)
    }

    /// Registers `identity` with a voucher for its owner key that was obtained elsewhere.
    pub async fn register_with(&self, identity: Identity, voucher: Voucher) -> Result<()> {
        let outcome = self.run_call(|core, now| core.start_registration(now, identity, voucher)).await?;
        check_active(outcome.membership)
    }

    /// Stores an identity that a bulk load has put at `leaf_index`.
    pub fn adopt_identity(&self, identity: Identity, leaf_index: u32) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.adopt_identity(now, identity, leaf_index))
    }

    /// Returns the member's keys and leaf index. Sending with them through a [`Session`](crate::Session) bypasses the
    /// quota's guard.
    pub fn get_identity(&self) -> Result<(Identity, u32)> {
        self.read_store(Store::load_registered_member).map(|member| (member.identity, member.leaf_index))
    }

    /// Returns the height of a checkpoint whose tree holds the member, if this phone has seen one.
    pub fn get_included_height(&self) -> Result<Option<u64>> {
        self.read_store(Store::load_registered_member).map(|member| member.included_height)
    }

    /// Asks the network for the member's current state, which another device can have changed. It names only the member's
    /// bucket while the tree holds it, and a refunded member only after a restore of the registry. If a restore has lost
    /// an active member, the call repeats its registration.
    ///
    /// It fails if the relays within reach have no recent checkpoint, and while a failed withdrawal may still take effect.
    pub async fn refresh_membership(&self) -> Result<Membership> {
        Ok(self.run_call(|core, now| Ok(core.start_refresh(now))).await?.membership)
    }

    /// Starts the withdrawal of the stake, for all of the member's devices, or reports how far it has come. It cannot be
    /// undone.
    ///
    /// A call that fails or is cancelled is never repeated, but its request can still be committed when the registry
    /// returns. [`Self::refresh_membership`] shows whether it took effect, and fails for as long as that is open.
    pub async fn withdraw(&self) -> Result<Membership> {
        Ok(self.run_call(ClientCore::start_withdrawal).await?.membership)
    }

    /// Once [`Self::withdraw`] reports [`Membership::Refunded`], spends the stake on a new identity in this home.
    ///
    /// Each device of the member gets the same new identity from this call. If another device has already withdrawn that
    /// identity too, this one follows it, and the error names its state.
    pub async fn claim_refund(&self) -> Result<()> {
        self.register_successor(None).await
    }

    /// Registers the successor of a refunded identity with its refund, or with `credential` if that is void.
    async fn register_successor(&self, credential: Option<&str>) -> Result<()> {
        loop {
            let Member { identity, .. } = self.read_store(Store::load_registered_member)?;
            let successor = identity.derive_successor();
            let (signature, refusal) = match self.obtain_refund(&identity, &successor).await {
                // Another device can have registered the successor under a key that the issuer no longer has.
                Err(Error::Issuer(cause)) if cause.is_already_used() => (Vec::new(), Some(Error::Issuer(cause))),
                result => (result?, None),
            };
            let membership = match self.spend_voucher(&identity, successor.clone(), signature.clone()).await {
                Err(error) if is_voucher_void(&error) && credential.is_some() => {
                    let signature = self.obtain_voucher(&identity, &successor, credential, Some(&signature)).await?;
                    self.spend_voucher(&identity, successor, signature).await?
                }
                Err(error) if is_voucher_void(&error) => return Err(refusal.unwrap_or(error)),
                result => result?,
            };
            if membership != Membership::Refunded {
                return check_active(membership);
            }
        }
    }

    /// Returns the signature of the voucher of `subject`, which is `identity` or its successor, and stores it before anything
    /// else can fail. A stored `void_signature` stays until then, because only relays have said that it is void.
    async fn obtain_voucher(
        &self,
        identity: &Identity,
        subject: &Identity,
        credential: Option<&str>,
        void_signature: Option<&[u8]>,
    ) -> Result<Vec<u8>> {
        let is_successor = subject.secret != identity.secret;
        let load_signature = if is_successor { Store::load_refund_voucher } else { Store::load_voucher };
        let save_signature = if is_successor { Store::save_refund_voucher } else { Store::save_voucher };
        let load_voucher = |store: &Store| {
            Ok(load_signature(store, identity)?.filter(|signature| Some(&signature[..]) != void_signature))
        };
        // A refusal shows that a credential is unspent only if no other call is sending it.
        let claim = self.shared.claims.wait_for_claim(ClaimKey::VOUCHER_REQUEST);
        let _claim = timeout(VOUCHER_CLAIM_TIMEOUT, claim).await.ok().transpose()?;
        loop {
            let last_credential = &Mutex::new(None);
            let result = self
                .call_issuer(|issuer| async move {
                    if let Some(signature) = self.read_store(load_voucher)? {
                        return Ok(signature);
                    }
                    // A stored credential counts as spent, so one that cannot leave is not stored.
                    let connection = self.connect_to_issuer(&issuer).await?;
                    // Meanwhile another call can have stored the voucher or replaced the credential.
                    let reserved = match self.update_store(|store| match load_voucher(store)? {
                        Some(signature) => Ok(ControlFlow::Break(signature)),
                        None => store.reserve_credential(identity, credential).map(ControlFlow::Continue),
                    })? {
                        ControlFlow::Break(signature) => return Ok(signature),
                        ControlFlow::Continue(reserved) => reserved,
                    };
                    last_credential.lock().await.clone_from(&reserved);
                    let Voucher { signature, .. } =
                        connection.request_voucher(&subject.owner_key, reserved.as_deref()).await?;
                    self.update_store(|store| save_signature(store, identity, &signature)).map(|()| signature)
                })
                .await;
            let Err(error) = result else { return result };
            let reserved = last_credential.lock().await.take();
            let is_unspent = matches!(&error, Error::Issuer(cause) if cause.is_credential_unspent());
            let Some(refused) = reserved.as_deref().filter(|_| is_unspent) else { return Err(error) };
            self.update_store(|store| store.release_credential(refused))?;
            if credential.is_none_or(|offered| offered == refused) {
                return Err(error);
            }
        }
    }

    /// Returns the signature of the voucher that the refund of `identity` buys for `successor`.
    async fn obtain_refund(&self, identity: &Identity, successor: &Identity) -> Result<Vec<u8>> {
        if let Some(signature) = self.read_store(|store| store.load_refund_voucher(identity))? {
            return Ok(signature);
        }
        let goal = Goal::CertifyRefund(identity.clone());
        let Outcome { certificate, .. } = self.run_call(|core, now| Ok(core.start_call(now, goal))).await?;
        let certificate = &certificate;
        let Voucher { signature, .. } = self
            .call_issuer(|issuer| async move {
                let connection = self.connect_to_issuer(&issuer).await?;
                Ok(connection.request_refund(&identity.owner_key, certificate, &successor.owner_key).await?)
            })
            .await?;
        self.update_store(|store| store.save_refund_voucher(identity, &signature)).map(|()| signature)
    }

    /// Registers `identity`, which is `original` or its successor, and returns the state that the home then has.
    async fn spend_voucher(&self, original: &Identity, identity: Identity, signature: Vec<u8>) -> Result<Membership> {
        let goal = Goal::Register { original: original.clone(), identity, voucher_signature: signature };
        Ok(self.run_call(|core, now| Ok(core.start_call(now, goal))).await?.membership)
    }

    /// Waits for the result of the call that `start_call` starts in this process's core.
    async fn run_call(
        &self,
        start_call: impl FnOnce(&mut ClientCore, selkie_protocol::Timestamp) -> Result<CallId>,
    ) -> Result<Outcome> {
        self.reload_environment();
        let mut changes = self.watch_changes();
        let guard = CallGuard(self, self.update_state(|state, now| start_call(&mut state.core, now))?);
        loop {
            {
                let mut state = self.shared.lock_state();
                match state.core.take_outcome(guard.1) {
                    Some(Err(error @ Error::Timeout(_))) => return Err(state.dial_error.clone().unwrap_or(error)),
                    Some(result) => return result,
                    None if state.is_driver_stopped => return Err(state.get_stop_error()),
                    None => {}
                }
            }
            changes.changed().await.expect("the client holds the sender");
        }
    }

    async fn connect_to_issuer<'a>(&self, issuer: &'a IssuerClient) -> Result<IssuerConnection<'a, BoxedStream>> {
        let dialer = self.reload_environment().dialer;
        Ok(issuer.connect_with_delay(dialer.get_max_delay(), |address| dialer.dial_issuer(&address)).await?)
    }

    /// Repeats `request` until it succeeds or fails for good.
    async fn call_issuer<T, F: Future<Output = Result<T>>>(&self, request: impl Fn(IssuerClient) -> F) -> Result<T> {
        retry_request(|| self.try_issuer_keys(&request)).await
    }

    /// Tries the issuer's current key, and then the former ones, under which an earlier attempt can have paid.
    async fn try_issuer_keys<T, F: Future<Output = Result<T>>>(
        &self,
        request: impl Fn(IssuerClient) -> F,
    ) -> Result<T> {
        let network = self.reload_environment().network;
        let issuer = IssuerClient::new(&network.file.issuer.url, &network.file.issuer.public_key, &network.id.0)?;
        let mut list = self.shared.lock_state().core.get_key_list();
        let (mut issuer_keys, mut refusal) = (network.list_issuer_keys(&list).into_iter(), None);
        while let Some(der) = issuer_keys.next() {
            let issuer_key = IssuerPublicKey::from_der(&der).map_err(IssuerError::Voucher)?;
            match request(issuer.clone().with_key(issuer_key)).await {
                Err(Error::Issuer(cause)) if cause.is_already_used() => refusal = Some(cause),
                Err(Error::Issuer(cause)) => {
                    let IssuerError::OtherKey { keys } = &*cause else { return Err(Error::Issuer(cause)) };
                    if let Some(later) = network.verify_keys(keys).ok().filter(|later| later.supersedes(&list)) {
                        (issuer_keys, list) = (network.list_issuer_keys(&later).into_iter(), later.into());
                    }
                    refusal.get_or_insert(cause);
                }
                result => return result,
            }
        }
        Err(Error::Issuer(refusal.expect("a key list has an issuer key")))
    }
}

fn is_voucher_void(error: &Error) -> bool {
    matches!(error, Error::Refused(Rejection { code: RejectionCode::BadVoucher, .. }))
}

fn check_active(membership: Membership) -> Result<()> {
    if membership == Membership::Active { Ok(()) } else { Err(Error::Membership(membership)) }
}
