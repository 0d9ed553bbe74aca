//! Lets only one of two issuers take over from a pairing, even if neither runs while the other does.
//!
//! The registry accepts a voucher for one commitment only. Both issuers derive the same voucher from their [`Generation`], and
//! a takeover registers a commitment of its own with it. Only a merge gives the other issuer the next generation.
//!
//! So a ledger is current exactly if its generation is unspent. Whoever continues from one ledger alone spends that first: an
//! issuer that takes over, and one that fills an empty ledger from its partner's.

use std::io;

use selkie_protocol::wire::{self, registry_request::Body};
use selkie_protocol::{Hash, hash_parts, take_prefix};
use selkie_rln::Commitment;
use selkie_voucher::{IssuerSecretKey, OwnerKey, Statement};
use serde::{Deserialize, Serialize};

use super::{Issuer, OpenError};

/// A refused attempt is dropped only once a generation has this many others, because one relay's refusal can be false.
const MAX_KEPT_ATTEMPT_COUNT: usize = 2;

/// Identifies the period between two takeovers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    pub takeover_count: u128,
    /// Secret, and stored so that it outlasts a rotation of the issuer's key.
    pub seed: [u8; 16],
}

impl Generation {
    /// Returns the generation of two ledgers that have stored none.
    pub fn derive_first(key: &IssuerSecretKey) -> Self {
        let seed = take_prefix(&hash_parts("selkie issuer generation seed v1", &[key.to_pem().as_bytes()]));
        Self { takeover_count: 0, seed }
    }

    fn compute_hash(&self, label: &str, nonce: &[u8]) -> Hash {
        hash_parts(label, &[&self.seed, &self.takeover_count.to_le_bytes(), nonce])
    }
}

/// A registration that the registry may have recorded, but after which no issuer has served.
///
/// A start serves only after an attempt that it has created itself. So a generation that a stored attempt has spent can be
/// skipped, by this issuer or by a partner that has merged its ledger.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TakeoverAttempt {
    /// That of the [`Generation`] whose voucher it uses.
    pub takeover_count: u128,
    pub nonce: [u8; 16],
}

/// The requests that record one takeover.
#[derive(Clone)]
pub struct TakeoverRequests {
    /// No identity secret is known for it, so it can send nothing.
    pub commitment: Commitment,
    /// Is refused with `VoucherSpent` if the other issuer has taken over.
    pub registration: wire::RegistryRequest,
    /// Frees the leaf once the takeover is complete. The voucher stays spent.
    pub withdrawal: wire::RegistryRequest,
}

/// How an issuer whose ledger is empty asks the network whether it may serve.
pub trait NetworkCheck {
    /// Whether the issuer may serve although spent claims are lost.
    fn allows_lost_claims(&self) -> bool;

    /// Fails if the network has members.
    fn check_no_members(&self) -> impl Future<Output = io::Result<()>>;

    /// Like `register` of [`Issuer::complete_takeover`].
    fn register_takeover(&self, requests: TakeoverRequests) -> impl Future<Output = io::Result<bool>>;

    /// Sends the withdrawal of a registration that is no longer needed, without waiting for the answer.
    fn withdraw_takeover(&self, requests: TakeoverRequests);
}

impl Issuer {
    /// Completes [`Topology::TakeOver`](super::Topology::TakeOver) if it is pending, and returns the requests of each
    /// registration that has succeeded.
    ///
    /// `register` sends the registration, and returns whether a signed checkpoint has the commitment, or false for
    /// `VoucherSpent` and `CommitmentUsed`. Blocks.
    pub async fn complete_takeover<E: From<OpenError>>(
        &mut self,
        register: impl AsyncFn(&TakeoverRequests) -> Result<bool, E>,
    ) -> Result<Vec<TakeoverRequests>, E> {
        let Some(allows_outdated_ledger) = self.pending_takeover else { return Ok(Vec::new()) };
        let first_generation = Generation::derive_first(&self.keys.list_keys()[0].secret_key);
        let generation = self.ledger.read_generation().map_err(to_ledger_error)?.unwrap_or(first_generation);
        let register = &register;
        let spent = self.spend_generation(generation, allows_outdated_ledger, |it| async move { register(&it).await });
        let (generation, registered) = spent.await?.ok_or(OpenError::OutdatedLedger)?;
        self.ledger.record_takeover(generation).map_err(to_ledger_error)?;
        self.pending_takeover = None;
        Ok(registered)
    }

    /// Returns the generation after the first one from `generation` on that a new attempt has spent, and the requests that have
    /// succeeded. Returns `None` if an issuer has served in a later one, unless `allows_outdated_ledger`. Blocks.
    pub(super) async fn spend_generation<E: From<OpenError>, F: Future<Output = Result<bool, E>>>(
        &self,
        mut generation: Generation,
        allows_outdated_ledger: bool,
        register: impl Fn(TakeoverRequests) -> F,
    ) -> Result<Option<(Generation, Vec<TakeoverRequests>)>, E> {
        let mut registered = Vec::new();
        let stored_attempts = self.ledger.read_attempts().map_err(to_ledger_error)?;
        // They are sorted by `takeover_count`.
        let mut remaining_attempts = stored_attempts.iter().peekable();
        loop {
            let takeover_count = generation.takeover_count;
            if let Some(attempt) = remaining_attempts.next_if(|attempt| attempt.takeover_count <= takeover_count) {
                let requests = self.build_takeover_requests(&generation, &attempt.nonce)?;
                if attempt.takeover_count == takeover_count && register(requests.clone()).await? {
                    registered.push(requests);
                    generation.takeover_count += 1;
                }
                continue;
            }
            let attempt = TakeoverAttempt { takeover_count, nonce: rand::random() };
            let requests = self.build_takeover_requests(&generation, &attempt.nonce)?;
            self.ledger.add_attempts([attempt]).map_err(to_ledger_error)?;
            let is_registered = register(requests.clone()).await?;
            generation.takeover_count += 1;
            if is_registered {
                registered.push(requests);
                return Ok(Some((generation, registered)));
            }
            let kept_count = stored_attempts.iter().filter(|stored| stored.takeover_count == takeover_count).count();
            if kept_count >= MAX_KEPT_ATTEMPT_COUNT {
                self.ledger.write_attempts(&stored_attempts).map_err(to_ledger_error)?;
            }
            if !allows_outdated_ledger {
                return Ok(None);
            }
        }
    }

    fn build_takeover_requests(&self, generation: &Generation, nonce: &[u8]) -> Result<TakeoverRequests, OpenError> {
        let network_id = &self.network.id.0;
        let owner_key = OwnerKey::from_seed(&generation.compute_hash("selkie issuer takeover owner v1", &[]));
        let voucher = self.keys.list_keys()[0].secret_key.issue_voucher(network_id, &owner_key);
        let voucher = voucher.map_err(|_| OpenError::WrongKey)?;
        let mut commitment = generation.compute_hash("selkie issuer takeover commitment v1", nonce);
        commitment[31] = 1;
        let sign_statement = |statement| owner_key.sign_statement(network_id, statement).to_vec().into();
        let encoded_owner_key = bytes::Bytes::copy_from_slice(voucher.owner_key.as_bytes());
        let registration = Body::Register(wire::Register {
            voucher: Some(wire::Voucher { owner_key: encoded_owner_key.clone(), signature: voucher.signature.into() }),
            commitment: commitment.to_vec().into(),
            signature: sign_statement(Statement::Register { commitment: &commitment }),
        });
        let withdrawal = Body::Withdraw(wire::Withdraw {
            commitment: commitment.to_vec().into(),
            signature: sign_statement(Statement::Withdraw { commitment: &commitment }),
            owner_key: encoded_owner_key,
            expiry_time_ms: None,
        });
        Ok(TakeoverRequests {
            commitment: Commitment::from_bytes(&commitment).expect("a top byte of 1 gives a canonical non-zero scalar"),
            registration: wire::RegistryRequest { body: Some(registration) },
            withdrawal: wire::RegistryRequest { body: Some(withdrawal) },
        })
    }
}

pub fn to_ledger_error(cause: io::Error) -> OpenError {
    OpenError::ClaimLedger { name: "--data or --mirror", cause }
}
