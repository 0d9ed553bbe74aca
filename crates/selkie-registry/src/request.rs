//! The checks of a request that need no state but the key list: encodings, vouchers, signatures and evidence.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::wire::registry_request::Body;
use selkie_protocol::{
    Evidence, Hash, KeyList, MAX_AVOIDED_LEAVES, Network, PublicKey, Rejection, RejectionCode, RelayKeys, hash_parts,
    require_field, wire,
};
use selkie_rln::{Commitment, IdentitySecret};
use selkie_voucher::{IssuerPublicKey, OwnerPublicKey, Statement, Voucher, VoucherError};

/// The longest command is a compact layout of 32 zones with 8 regions each.
const MAX_COMMAND_BYTES: usize = 1536;

/// A request that [`verify_request`] has authenticated.
#[expect(clippy::large_enum_variant, reason = "a request is neither stored nor queued in bulk")]
pub enum Request {
    /// Spends the voucher of `owner_key` on `commitment`.
    #[non_exhaustive]
    Register { commitment: Commitment, owner_key: OwnerPublicKey },
    /// Signed by `owner_key`, which may or may not own `commitment`.
    #[non_exhaustive]
    Withdraw { commitment: Commitment, owner_key: OwnerPublicKey },
    /// Signed by `owner_key`, which may or may not own `commitment`.
    #[non_exhaustive]
    Locate {
        commitment: Commitment,
        owner_key: OwnerPublicKey,
        vacated_leaf_index: Option<u32>,
        avoided_leaves: Vec<u32>,
        nonce: u64,
    },
    /// Evidence that yields `secret`, whose commitment may or may not be registered.
    #[non_exhaustive]
    Slash { commitment: Commitment, secret: IdentitySecret },
    /// Signed by the root key, a delegate, or the relay that it removes. `digest` identifies the command.
    /// `relay_signature` is unverified, and empty in the log.
    #[non_exhaustive]
    Command { sequence: u64, action: Action, digest: Hash, controls_registry: bool, relay_signature: Bytes },
    /// Signed by the root key or its successor. The list may be outdated.
    #[non_exhaustive]
    ChangeKeys { keys: KeyList },
    /// Reads a bucket's leaves.
    GetBucket { bucket_index: u32 },
    /// Reads the replica's status.
    GetStatus,
}

impl Request {
    /// Returns a hash that two requests share if they have the same effect, whoever sent them and with which proof.
    pub(crate) fn compute_key(&self) -> Hash {
        match self {
            Self::Register { commitment, owner_key } => {
                hash_parts("register", &[commitment.as_bytes(), owner_key.as_bytes()])
            }
            Self::Withdraw { commitment, owner_key } => {
                hash_parts("withdraw", &[commitment.as_bytes(), owner_key.as_bytes()])
            }
            Self::Locate { commitment, owner_key, vacated_leaf_index, nonce, .. } => {
                let leaf_bytes = vacated_leaf_index.map_or(u64::MAX, u64::from).to_le_bytes();
                hash_parts("locate", &[commitment.as_bytes(), owner_key.as_bytes(), &leaf_bytes, &nonce.to_le_bytes()])
            }
            Self::Slash { commitment, .. } => hash_parts("slash", &[commitment.as_bytes()]),
            Self::Command { digest, controls_registry, relay_signature, .. } => {
                hash_parts("command", &[digest, &[(*controls_registry).into()], relay_signature])
            }
            Self::ChangeKeys { keys } => hash_parts("change keys", &[keys.signature()]),
            Self::GetBucket { bucket_index } => hash_parts("get bucket", &[&bucket_index.to_le_bytes()]),
            Self::GetStatus => hash_parts("get status", &[]),
        }
    }
}

/// A key list with its issuer keys decoded.
pub struct RequestKeys {
    list: Arc<KeyList>,
    issuer_keys: Vec<IssuerPublicKey>,
}

impl RequestKeys {
    /// Decodes the issuer keys of `list`. An invalid one verifies no voucher.
    pub fn new(network: &Network, list: &Arc<KeyList>) -> Self {
        let issuer_keys =
            network.list_issuer_keys(list).iter().flat_map(|der| IssuerPublicKey::from_der(der)).collect();
        Self { list: list.clone(), issuer_keys }
    }

    /// Returns whether these are the keys of `list`.
    pub fn has_list(&self, list: &KeyList) -> bool {
        self.list.signature() == list.signature()
    }

    /// Returns whether any voucher can be valid.
    pub fn has_issuer_key(&self) -> bool {
        !self.issuer_keys.is_empty()
    }
}

/// Authenticates `request`. A replica does so when a request arrives, and again when it applies it from the log.
pub fn verify_request(
    network: &Network,
    keys: &RequestKeys,
    request: &wire::RegistryRequest,
) -> Result<Request, Rejection> {
    match require_field("request body", request.body.as_ref())? {
        Body::Register(register) => verify_registration(network, &keys.issuer_keys, register),
        Body::Withdraw(withdraw) => {
            let commitment = Commitment::from_bytes(&withdraw.commitment)?;
            let owner_key = OwnerPublicKey::from_bytes(&withdraw.owner_key).map_err(to_rejection)?;
            let statement = match withdraw.expiry_time_ms {
                Some(expiry_time_ms) => Statement::WithdrawUntil { commitment: commitment.as_bytes(), expiry_time_ms },
                None => Statement::Withdraw { commitment: commitment.as_bytes() },
            };
            owner_key.verify_statement(&network.id.0, statement, &withdraw.signature).map_err(to_rejection)?;
            Ok(Request::Withdraw { commitment, owner_key })
        }
        Body::Locate(locate) => {
            let (commitment, vacated_leaf_index) =
                (Commitment::from_bytes(&locate.commitment)?, locate.vacated_leaf_index);
            let owner_key = OwnerPublicKey::from_bytes(&locate.owner_key).map_err(to_rejection)?;
            let statement = Statement::Locate { commitment: commitment.as_bytes(), vacated_leaf_index };
            owner_key.verify_statement(&network.id.0, statement, &locate.signature).map_err(to_rejection)?;
            let avoided_leaves = locate.avoided_leaves.clone();
            if avoided_leaves.len() > MAX_AVOIDED_LEAVES {
                return Err(Rejection::malformed(format!("avoided_leaves has more than {MAX_AVOIDED_LEAVES} entries")));
            }
            Ok(Request::Locate { commitment, owner_key, vacated_leaf_index, avoided_leaves, nonce: locate.nonce })
        }
        Body::Slash(evidence) => {
            let secret = Evidence::from_wire(evidence)?.secret().clone();
            Ok(Request::Slash { commitment: secret.compute_commitment(), secret })
        }
        Body::Command(command) => verify_command(network, &keys.list, command),
        Body::ChangeKeys(change) => {
            let keys = keys.list.verify_change(change)?;
            if keys.has_unknown_fields() {
                return Err(reject_unknown_fields());
            }
            keys.grants()
                .issuer_keys
                .iter()
                .try_for_each(|der| IssuerPublicKey::from_der(der).map(drop))
                .map_err(to_rejection)?;
            Ok(Request::ChangeKeys { keys })
        }
        Body::GetBucket(request) => Ok(Request::GetBucket { bucket_index: request.bucket_index }),
        Body::GetStatus(_) => Ok(Request::GetStatus),
    }
}

/// Signs a command with the root key or a delegate's, or a relay's removal with its own.
///
/// `sequence` is one more than the `command_sequence` of the registry's status.
pub fn sign_command(network: &Network, keys: &RelayKeys, sequence: u64, action: Action) -> wire::RegistryRequest {
    sign_encoded_command(network, keys, wire::OperatorCommand { sequence, action: Some(action) }.encode_to_vec())
}

pub(crate) fn sign_encoded_command(network: &Network, keys: &RelayKeys, command: Vec<u8>) -> wire::RegistryRequest {
    let signature = keys.sign_digest(&hash_command(network, &command));
    let signed = wire::SignedCommand { command: command.into(), signature, ..Default::default() };
    wire::RegistryRequest { body: Some(Body::Command(signed)) }
}

fn verify_registration(
    network: &Network,
    issuer_keys: &[IssuerPublicKey],
    register: &wire::Register,
) -> Result<Request, Rejection> {
    let commitment = Commitment::from_bytes(&register.commitment)?;
    let voucher = require_field("voucher", register.voucher.as_ref())?;
    let owner_key = OwnerPublicKey::from_bytes(&voucher.owner_key).map_err(to_rejection)?;
    let voucher = Voucher { owner_key, signature: voucher.signature.to_vec() };
    if !issuer_keys.iter().any(|key| voucher.verify(key, &network.id.0).is_ok()) {
        let detail = "voucher is not signed by this network's issuer, or the operator has revoked that key";
        return Err(Rejection::new(RejectionCode::BadVoucher, detail));
    }
    let statement = Statement::Register { commitment: commitment.as_bytes() };
    owner_key.verify_statement(&network.id.0, statement, &register.signature).map_err(to_rejection)?;
    Ok(Request::Register { commitment, owner_key })
}

fn verify_command(network: &Network, keys: &KeyList, signed: &wire::SignedCommand) -> Result<Request, Rejection> {
    let length = signed.command.len();
    if length > MAX_COMMAND_BYTES {
        return Err(Rejection::malformed(format!("command has {length} bytes, expected at most {MAX_COMMAND_BYTES}")));
    }
    let command = wire::OperatorCommand::decode(signed.command.clone())?;
    let digest = hash_command(network, &signed.command);
    let is_signer = |key: &[u8]| PublicKey::from_bytes(key).is_ok_and(|key| key.has_signed(&digest, &signed.signature));
    let root = wire::Delegate { public_key: keys.roots().get_root_key().to_wire(), controls_registry: true };
    let signer = [&root].into_iter().chain(&keys.grants().delegates).find(|signer| is_signer(&signer.public_key));
    if command.encoded_len() != length && signer.is_some() {
        return Err(reject_unknown_fields());
    }
    let action = require_field("action", command.action)?;
    if signer.is_none() && !matches!(&action, Action::RemoveRelay(key) if is_signer(key)) {
        let detail = "command is not signed by the network's operator_key or a delegate, or that key is revoked";
        return Err(Rejection::new(RejectionCode::Unauthorized, detail));
    }
    // A relay's own removal needs no limit beyond its signature.
    let controls_registry = signer.is_none_or(|signer| signer.controls_registry);
    if !controls_registry && !is_routine_action(&action) {
        return Err(reject_routine_delegate("this command"));
    }
    let relay_signature = signed.relay_signature.clone();
    Ok(Request::Command { sequence: command.sequence, action, digest, controls_registry, relay_signature })
}

/// Whether `action` can neither hand the registry to other relays nor be irreversible. A rotation is irreversible, so it
/// also needs the relay's signature.
fn is_routine_action(action: &Action) -> bool {
    matches!(
        action,
        Action::AdmitRelay(_)
            | Action::RemoveRelay(_)
            | Action::RotateRelayKey(_)
            | Action::Declare(_)
            | Action::SetCellLayout(_)
            | Action::SetCompactCellLayout(_)
            | Action::AddGateway(_)
            | Action::RemoveGateway(_)
    )
}

/// Refuses `subject` to a delegate without `controls_registry`.
pub(crate) fn reject_routine_delegate(subject: &str) -> Rejection {
    let detail = format!("{subject} needs the root key, or a delegate with --controls-registry");
    Rejection::new(RejectionCode::Unauthorized, detail)
}

/// Decoding drops what a later release has added, and the rest would lead to another state than that release's.
fn reject_unknown_fields() -> Rejection {
    let detail = "upgrade the registry's replicas: the command has an action or field that this one does not know";
    Rejection::new(RejectionCode::UpgradeRequired, detail)
}

fn hash_command(network: &Network, command: &[u8]) -> Hash {
    hash_parts("selkie operator command v1", &[&network.id.0, command])
}

fn to_rejection(error: VoucherError) -> Rejection {
    let code = match error {
        VoucherError::BadOwnerSignature => RejectionCode::Unauthorized,
        _ => RejectionCode::Malformed,
    };
    Rejection::new(code, error.to_string())
}
