//! Receipts: a store's signed statement that a message is on its disk.

use std::time::Duration;

use crate::batch_signature::hash_root;
use crate::batch_tree::compute_root;
use crate::certificate::reject_certificate;
use crate::ed25519::SignedDigest;
use crate::{Envelope, Hash, Rejection, Roster, SignatureChecker, WRITE_QUORUM, hash_parts, wire};

/// The longest that stores delay a receipt to fill their packets and commits. Coordinators and phones hedge only after it.
pub const MAX_STORE_BATCH_DELAY: Duration = Duration::from_millis(175);

/// The statement that a store of `envelope` signs, with [`crate::sign_batches`], once it is on its disk.
pub fn hash_receipt(roster: &Roster, envelope: &Envelope) -> Hash {
    let ballot = envelope.ballot();
    hash_parts("selkie receipt v1", &[roster.hash(), ballot.nullifier.as_bytes(), ballot.x.as_bytes()])
}

/// Whether `receipts` are those of different stores for `envelope`.
fn are_receipts_valid(
    receipts: &[wire::Receipt],
    envelope: &Envelope,
    roster: &Roster,
    checker: &SignatureChecker,
) -> bool {
    let (stores, statement) = (roster.get_stores(envelope.tag().prefix()), hash_receipt(roster, envelope));
    let claims = Vec::from_iter((0..).zip(stores.members()).filter_map(|(index, store)| {
        let signature = receipts.iter().find(|receipt| receipt.signer_index == index)?.signature.as_ref()?;
        let digest = hash_root(&compute_root(statement, signature)?);
        Some(SignedDigest { signer: &store.public_key, digest, signature: signature.signature[..].try_into().ok()? })
    }));
    claims.len() == receipts.len() && checker.are_valid(claims)
}

impl wire::Accepted {
    /// Whether the receipts have the number and size of valid ones.
    pub fn is_well_formed(&self) -> bool {
        const MAX_RECEIPT_BYTES: usize = 340;
        let is_short = |receipt| prost::Message::encoded_len(receipt) <= MAX_RECEIPT_BYTES;
        self.receipts.len() == WRITE_QUORUM && self.receipts.iter().all(is_short)
    }

    /// Checks that the receipts are those of [`WRITE_QUORUM`] different stores for `envelope`.
    pub fn verify_receipts(
        &self,
        envelope: &Envelope,
        roster: &Roster,
        checker: &SignatureChecker,
    ) -> Result<(), Rejection> {
        if self.receipts.len() == WRITE_QUORUM && are_receipts_valid(&self.receipts, envelope, roster, checker) {
            return Ok(());
        }
        Err(reject_certificate(format!("the receipts are not those of {WRITE_QUORUM} different stores")))
    }
}

impl wire::PartlyStored {
    /// The receipts that include an honest store's.
    pub const SUFFICIENT_RECEIPTS: usize = 2;

    /// Checks that the receipts are those of one or more different stores for `envelope`.
    pub fn verify_receipts(
        &self,
        envelope: &Envelope,
        roster: &Roster,
        checker: &SignatureChecker,
    ) -> Result<(), Rejection> {
        if !self.receipts.is_empty() && are_receipts_valid(&self.receipts, envelope, roster, checker) {
            return Ok(());
        }
        Err(reject_certificate("the receipts are not those of one or more different stores"))
    }

    /// Whether an honest store has signed, or all `reachable_store_count` have.
    pub fn is_sufficient(&self, reachable_store_count: usize) -> bool {
        self.receipts.len() >= reachable_store_count.min(Self::SUFFICIENT_RECEIPTS)
    }
}
