//! Receipts: a store's signed statement that a message is on its disk.

use crate::batch_signature::sign_batch;
use crate::{
    Envelope, Hash, Rejection, RejectionCode, RelayId, RelayKeys, Roster, STORE_GROUP_SIZE, SignatureChecker,
    WRITE_QUORUM, hash_parts, wire,
};

/// A receipt that is not signed yet.
#[derive(Clone)]
pub struct ReceiptStatement {
    digest: Hash,
    signer_index: u32,
}

impl ReceiptStatement {
    /// Returns `None` unless `signer` is one of the envelope's stores in `roster`.
    pub fn new(roster: &Roster, envelope: &Envelope, signer: RelayId) -> Option<Self> {
        let signer_index = roster.get_stores(envelope.tag().prefix()).get_index(signer)? as u32;
        Some(Self { digest: hash_receipt(roster, envelope), signer_index })
    }
}

fn hash_receipt(roster: &Roster, envelope: &Envelope) -> Hash {
    let ballot = envelope.ballot();
    hash_parts("selkie receipt v1", &[roster.hash(), ballot.nullifier.as_bytes(), ballot.x.as_bytes()])
}

/// Signs `statements` as one batch, and returns the receipts in the same order.
pub fn sign_receipts(
    keys: &RelayKeys,
    checker: &SignatureChecker,
    statements: &[ReceiptStatement],
) -> Vec<wire::Receipt> {
    let digests: Vec<Hash> = statements.iter().map(|statement| statement.digest).collect();
    (statements.iter().zip(sign_batch(keys, checker, &digests)))
        .map(|(statement, signature)| wire::Receipt {
            signer_index: statement.signer_index,
            signature: Some(signature),
        })
        .collect()
}

impl wire::Receipt {
    /// The store that signed this receipt for `envelope`, or `None` if the receipt is invalid.
    pub fn identify_signer(&self, envelope: &Envelope, roster: &Roster, checker: &SignatureChecker) -> Option<RelayId> {
        let signer = roster.get_stores(envelope.tag().prefix()).get_member(self.signer_index as usize)?;
        checker
            .has_signed(&signer.public_key, hash_receipt(roster, envelope), self.signature.as_ref())
            .then_some(signer.id)
    }
}

impl wire::Accepted {
    /// Checks that [`WRITE_QUORUM`] different stores have signed for `envelope`.
    pub fn verify_receipts(
        &self,
        envelope: &Envelope,
        roster: &Roster,
        checker: &SignatureChecker,
    ) -> Result<(), Rejection> {
        let signers: std::collections::BTreeSet<RelayId> = (self.receipts.iter().take(STORE_GROUP_SIZE))
            .filter_map(|receipt| receipt.identify_signer(envelope, roster, checker))
            .collect();
        if signers.len() >= WRITE_QUORUM {
            return Ok(());
        }
        let detail = format!("{} stores have signed a receipt, expected {WRITE_QUORUM}", signers.len());
        Err(Rejection::new(RejectionCode::BadCertificate, detail))
    }
}
