//! What a member proves knowledge of.

use std::fmt;

use crate::circuit::CircuitInputs;
use crate::field::Fr;
use crate::{
    ExternalNullifier, IdentitySecret, MerklePath, MerkleRoot, Nullifier, PublicInputs, ShareValue, Signal, formulas,
};

/// Everything that a proof needs except the signal.
#[derive(Clone)]
pub struct Witness {
    pub secret: IdentitySecret,
    /// The path of the secret's commitment. The proof is against the root that it leads to.
    pub path: MerklePath,
    pub external_nullifier: ExternalNullifier,
    /// The slot to spend. Must be below `limit`.
    pub message_id: u16,
    pub limit: u16,
}

impl fmt::Debug for Witness {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Witness").field("limit", &self.limit).finish_non_exhaustive()
    }
}

/// Why a witness cannot be proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WitnessError {
    /// The slot does not exist.
    #[error("message_id {message_id} is not below limit {limit}")]
    MessageIdOutOfRange { message_id: u16, limit: u16 },
}

/// A valid witness with the values that follow from it for every signal.
pub(crate) struct Slot {
    witness: Witness,
    root: MerkleRoot,
    nullifier: Nullifier,
    slope: zeroize::Zeroizing<Fr>,
    children: Vec<Vec<Fr>>,
}

impl Slot {
    pub fn new(witness: &Witness) -> Result<Self, WitnessError> {
        let Witness { secret, path, external_nullifier, message_id, limit } = witness;
        if message_id >= limit {
            return Err(WitnessError::MessageIdOutOfRange { message_id: *message_id, limit: *limit });
        }
        let mut children = Vec::new();
        let root = path.fold(secret.compute_commitment().into(), |nodes| {
            children.push(nodes.iter().map(|&node| node.into()).collect());
        });
        let slope = secret.compute_slope(external_nullifier, *message_id);
        let nullifier = Nullifier::from_scalar(formulas::compute_nullifier(slope));
        Ok(Self { witness: witness.clone(), root, nullifier, slope: slope.into(), children })
    }

    pub fn compute_public_inputs(&self, x: Signal) -> PublicInputs {
        let Witness { external_nullifier, limit, .. } = self.witness;
        let y = ShareValue::from_scalar(self.compute_share_value(x.into()));
        PublicInputs { y, root: self.root, nullifier: self.nullifier, x, external_nullifier, limit }
    }

    /// Returns inputs that satisfy the circuit. `x` may be zero here, because they are not disclosed.
    pub fn compute_circuit_inputs(&self, x: Fr) -> CircuitInputs {
        CircuitInputs {
            y: self.compute_share_value(x),
            root: self.root.into(),
            nullifier: self.nullifier.into(),
            x,
            external_nullifier: self.witness.external_nullifier.into(),
            limit: self.witness.limit.into(),
            secret: self.witness.secret.expose_scalar(),
            message_id: self.witness.message_id.into(),
            children: self.children.clone(),
        }
    }

    fn compute_share_value(&self, x: Fr) -> Fr {
        formulas::compute_share_value(self.witness.secret.expose_scalar(), *self.slope, x)
    }
}
