//! The network file: everything that a phone or relay trusts before it has seen a checkpoint.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use data_encoding::{BASE64, HEXLOWER, HEXLOWER_PERMISSIVE};
use prost::Message;
use selkie_rln::{PublicInputs, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::push::{GatewaySection, check_gateways};
use crate::{
    CapacitySection, CellsSection, Directory, Epoch, Hash, KeyList, MIN_RELAY_COUNT, PublicKey, Rejection, RelayKeys,
    ReplicaSet, Timestamp, hash_parts, parse_toml, to_array, wire,
};

/// The `version` of the network files that this release reads and writes.
pub const NETWORK_FILE_VERSION: u32 = 1;
/// The proof system and circuit of this release.
pub const PROOF_SYSTEM: &str = "rln-v2-groth16-bls12-381";

/// A hash of the network file's keys and parameters. Proofs and signatures are bound to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct NetworkId(pub Hash);

/// `network.toml` as written. Keys and hashes are hexadecimal unless stated.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    /// Always [`NETWORK_FILE_VERSION`].
    pub version: u32,
    /// A label for people.
    pub name: String,
    /// The epoch in which the network was created. No earlier epoch has a roster or messages.
    pub first_epoch: u64,
    /// The operator's first root key, an Ed25519 key.
    pub operator_key: String,
    /// An encoded `KeyList` in Base64, which `selkie keys` edits. It overrides `operator_key` and `issuer.public_key`.
    pub keys: Option<String>,
    /// The time of the registry's last restore. Phones and the issuer believe no replica set from before it.
    pub restore_time_ms: Option<u64>,
    /// Identifies that restore, for a rotation of the root key. Releases before 0.4.0 did not write it.
    pub restore_hash: Option<String>,
    /// The first epoch whose roster that restore may have changed. A later restore from an earlier chain needs it.
    pub first_uncertain_epoch: Option<u64>,
    /// The directory from which the registry starts, in Base64: the operator's signature, then the encoded directory.
    /// The files of networks that were created before release 0.4.0 have none.
    pub first_directory: Option<String>,
    /// The proof system and its keys.
    pub proof: ProofSection,
    /// The service that sells stake.
    pub issuer: IssuerSection,
    /// Periods that all relays must agree on.
    #[serde(default)]
    pub parameters: Parameters,
    /// The first cells. Without the table, they have no zones.
    pub cells: Option<CellsSection>,
    /// The relays that are known before any checkpoint. At the network's creation, they are the first roster.
    pub relays: Vec<RelaySection>,
    /// The push gateways that the first directory lists.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<GatewaySection>,
}

/// The `[proof]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProofSection {
    /// Always [`PROOF_SYSTEM`].
    pub system: String,
    /// Set if one party made the key and could forge proofs. A relay runs it only if its own configuration agrees.
    pub is_test_key: bool,
    /// The encoded verifying key, in Base64.
    pub verifying_key: String,
    /// The proving key's path, relative to the network file.
    pub proving_key_file: PathBuf,
    /// The BLAKE3 hash of that file.
    pub proving_key_hash: String,
}

/// The `[issuer]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuerSection {
    /// The base URL of its HTTP API.
    pub url: String,
    /// The key that verifies vouchers, as `selkie-voucher` encodes it.
    pub public_key: String,
}

/// The `[parameters]` table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    /// How far ahead checkpoints fix the roster, and so how long messages flow without the registry.
    pub lease_s: u32,
    /// How long stores keep messages.
    pub retention_s: u32,
    /// How long validators keep shares: the longest partition after which an offender is still found.
    pub evidence_retention_s: u32,
    /// How long a withdrawn stake can still be slashed. Must exceed `evidence_retention_s`.
    pub unbonding_s: u32,
}

impl Default for Parameters {
    fn default() -> Self {
        const DAY_S: u32 = 86_400;
        Self { lease_s: 3600, retention_s: 7 * DAY_S, evidence_retention_s: DAY_S, unbonding_s: 2 * DAY_S }
    }
}

impl Parameters {
    /// `lease_s` as a duration.
    pub fn lease(&self) -> Duration {
        Duration::from_secs(self.lease_s.into())
    }

    /// `retention_s` as a duration.
    pub fn retention(&self) -> Duration {
        Duration::from_secs(self.retention_s.into())
    }

    /// `evidence_retention_s` as a duration.
    pub fn evidence_retention(&self) -> Duration {
        Duration::from_secs(self.evidence_retention_s.into())
    }

    /// `unbonding_s` as a duration.
    pub fn unbonding(&self) -> Duration {
        Duration::from_secs(self.unbonding_s.into())
    }
}

/// One `[[relays]]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelaySection {
    /// A label for operators.
    pub name: String,
    /// `host:port`.
    pub address: String,
    /// The operator's label for the relay's part of the world.
    pub region: String,
    /// Who controls the relay. By default, the relays of one host have one owner.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub owner: String,
    /// Who hosts the relay. By default, the relays of one subnet have one provider.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub provider: String,
    /// The relay's Ed25519 key.
    pub public_key: String,
    /// The Ed25519 keys that rotations have replaced, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_keys: Vec<String>,
    /// The relay's X25519 key.
    pub sealing_key: String,
    /// Whether the relay is in the first replica set of the registry.
    #[serde(default)]
    pub is_replica: bool,
    /// Whether the relay is among the first standbys of the registry.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_standby: bool,
    /// Whether the relay declines a coordinator's seat in a cell.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub declines_coordination: bool,
    /// What the relay may use. Its share of the load follows from that.
    pub capacity: Option<CapacitySection>,
}

impl RelaySection {
    /// Describes the relay that has `keys`.
    pub fn new(keys: &RelayKeys, name: &str, address: &str, region: &str, is_replica: bool) -> Self {
        let mut former_keys =
            Vec::from_iter(keys.list_versions().map(|keys| HEXLOWER.encode(keys.public_key().as_bytes())));
        let public_key = former_keys.pop().expect("the newest keys are the last version");
        Self {
            name: name.into(),
            address: address.into(),
            region: region.into(),
            owner: String::new(),
            provider: String::new(),
            public_key,
            former_keys,
            sealing_key: HEXLOWER.encode(&keys.sealing_key().to_bytes()),
            is_replica,
            is_standby: false,
            declines_coordination: false,
            capacity: None,
        }
    }

    /// The relay's directory entry, active from epoch 0.
    pub fn to_wire(&self) -> Result<wire::RelayEntry, Rejection> {
        let decode_former_key = |text: &String| {
            Ok(wire::FormerKey { public_key: decode_hex("former_keys", text)?.to_vec().into(), end_epoch: 0 })
        };
        Ok(wire::RelayEntry {
            former_keys: self.former_keys.iter().map(decode_former_key).collect::<Result<_, Rejection>>()?,
            public_key: decode_hex("public_key", &self.public_key)?.to_vec().into(),
            sealing_key: decode_hex("sealing_key", &self.sealing_key)?.to_vec().into(),
            name: self.name.clone(),
            address: self.address.clone(),
            region: self.region.clone(),
            owner: self.owner.clone(),
            provider: self.provider.clone(),
            former_domains: Vec::new(),
            capacity: self.capacity.as_ref().map(CapacitySection::to_wire).transpose()?,
            credit: None,
            first_epoch: 0,
            end_epoch: None,
            suspensions: Vec::new(),
            coordination_toggle_epochs: Vec::from_iter(self.declines_coordination.then_some(0)),
        })
    }
}

pub(crate) fn decode_hex(key: &str, text: &str) -> Result<[u8; 32], Rejection> {
    let bytes = HEXLOWER_PERMISSIVE.decode(text.trim().as_bytes());
    to_array(key, &bytes.map_err(|error| Rejection::malformed(format!("{key} is not hexadecimal: {error}")))?)
}

/// Why a network file is unusable.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    /// The file cannot be read.
    #[error("cannot read network file {}: {cause}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        cause: std::io::Error,
    },
    /// The content of the file at `path` is unusable.
    #[error("{}: {cause}", path.display())]
    Content {
        /// The file.
        path: PathBuf,
        /// What is wrong with its content.
        cause: Box<NetworkError>,
    },
    /// The file is not TOML of the expected shape. The message names the line.
    #[error("invalid network file: {0}")]
    Syntax(toml::de::Error),
    /// A value is invalid.
    #[error("invalid network file: {0}")]
    Invalid(String),
}

impl From<Rejection> for NetworkError {
    fn from(rejection: Rejection) -> Self {
        Self::Invalid(rejection.detail.into_owned())
    }
}

/// A validated network file.
pub struct Network {
    /// Covers the keys and parameters, but no address, URL or path: those can be edited.
    pub id: NetworkId,
    /// The file as written.
    pub file: NetworkFile,
    /// Verifies message and admission proofs.
    pub verifying_key: VerifyingKey,
    /// The hash that the proving key file must have.
    pub proving_key_hash: Hash,
    /// The first root key, which the id covers.
    pub operator_key: PublicKey,
    /// The file's key list. `genesis` lacks it, because a stored log replays from that directory.
    pub keys: Arc<KeyList>,
    /// The first relays and replica set. It has no seat table, which the first checkpoint adds.
    pub genesis: Arc<Directory>,
}

impl Network {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self, NetworkError> {
        let text = crate::read_text_file(path).map_err(|cause| NetworkError::Read { path: path.into(), cause })?;
        Self::parse(&text).map_err(|cause| NetworkError::Content { path: path.into(), cause: Box::new(cause) })
    }

    /// Validates the text of a network file.
    pub fn parse(text: &str) -> Result<Self, NetworkError> {
        Self::new(parse_toml(text).map_err(NetworkError::Syntax)?)
    }

    /// Validates `file`.
    pub fn new(file: NetworkFile) -> Result<Self, NetworkError> {
        file.check_values().map_err(NetworkError::Invalid)?;
        let verifying_key = decode_verifying_key(&file.proof)
            .map_err(|cause| NetworkError::Invalid(format!("proof.verifying_key: {cause}")))?;
        let proving_key_hash = decode_hex("proof.proving_key_hash", &file.proof.proving_key_hash)?;
        let operator_key = PublicKey::from_bytes(&decode_hex("operator_key", &file.operator_key)?)?;
        let to_entry =
            |section: &RelaySection| Ok(wire::RelayEntry { first_epoch: file.first_epoch, ..section.to_wire()? });
        let relays = file.relays.iter().map(to_entry).collect::<Result<Vec<_>, Rejection>>()?;
        let replica_keys = (file.relays.iter().zip(&relays).filter(|(section, _)| section.is_replica))
            .map(|(_, entry)| entry.decode_first_key())
            .collect::<Result<Vec<_>, _>>()?;

        let Parameters { lease_s, retention_s, evidence_retention_s, unbonding_s } = file.parameters;
        let id = NetworkId(hash_parts(
            "selkie network v1",
            &[
                &verifying_key.to_bytes(),
                &[u8::from(file.proof.is_test_key)],
                &file.first_epoch.to_le_bytes(),
                operator_key.as_bytes(),
                file.issuer.public_key.trim().as_bytes(),
                [lease_s, retention_s, evidence_retention_s, unbonding_s].map(u32::to_le_bytes).as_flattened(),
                &replica_keys.iter().flat_map(|key| *key.as_bytes()).collect::<Vec<u8>>(),
            ],
        ));
        let standby_ids = (file.relays.iter().zip(&relays).filter(|(section, _)| section.is_standby))
            .map(|(_, entry)| Ok(entry.decode_first_key()?.relay_id().0))
            .collect::<Result<_, Rejection>>()?;
        let layout = file.cells.as_ref().map(|cells| cells.to_wire(Epoch(file.first_epoch), &relays)).transpose()?;
        let gateways = file.gateways.iter().map(GatewaySection::to_wire).collect::<Result<_, _>>()?;
        let encoded = wire::Directory {
            relays,
            gateways,
            standby_ids,
            cell_layouts: Vec::from_iter(layout),
            ..Default::default()
        }
        .encode_to_vec()
        .into();
        let genesis = Directory::decode_from_genesis(id, ReplicaSet::new(id, operator_key, replica_keys)?, encoded)?;
        check_gateways(genesis.gateways())?;
        genesis.check_standbys(genesis.standby_ids())?;
        let keys = decode_key_list(genesis.keys(), file.keys.as_deref().unwrap_or_default())
            .map_err(|cause| NetworkError::Invalid(format!("keys: {cause}")))?;
        Ok(Self { id, file, verifying_key, proving_key_hash, operator_key, keys, genesis: Arc::new(genesis) })
    }

    /// Returns this network with `keys` in its file.
    pub fn replace_keys(&self, keys: Option<&KeyList>) -> Result<Self, NetworkError> {
        let encoded = keys.map(|keys| keys.to_wire().encode_to_vec()).filter(|encoded| !encoded.is_empty());
        Self::new(NetworkFile { keys: encoded.map(|encoded| BASE64.encode(&encoded)), ..self.file.clone() })
    }

    /// Returns the key list of `directory`, unless the file has a later one, or another successor of a root key.
    pub fn select_keys<'a>(&'a self, directory: &'a Directory) -> &'a Arc<KeyList> {
        let has_conflict = self.keys.roots().conflicts_with(directory.keys().roots());
        if has_conflict || self.keys.supersedes(directory.keys()) { &self.keys } else { directory.keys() }
    }

    /// Verifies an encoded `KeyList` of this network, however old it is.
    pub fn verify_keys(&self, encoded: &[u8]) -> Result<KeyList, Rejection> {
        self.genesis.keys().verify_successor(0, &wire::KeyList::decode(encoded)?)
    }

    /// Returns the keys under which vouchers are valid by `keys`, as DER. The first is the issuer's current one.
    pub fn list_issuer_keys(&self, keys: &KeyList) -> Vec<Bytes> {
        match &keys.grants().issuer_keys[..] {
            [] => vec![BASE64.decode(self.file.issuer.public_key.trim().as_bytes()).unwrap_or_default().into()],
            issuer_keys => issuer_keys.to_vec(),
        }
    }

    /// Returns the file's `restore_hash`.
    pub fn decode_restore_hash(&self) -> Result<Option<Hash>, Rejection> {
        self.file.restore_hash.as_deref().map(|text| decode_hex("restore_hash", text)).transpose()
    }

    /// Fixes `genesis` and `keys` as the directory from which the registry starts, whatever later edits of the file say.
    pub fn sign_first_directory(mut self, operator_keys: &RelayKeys) -> Self {
        let keys = self.file.keys.as_ref().map(|_| self.keys.to_wire());
        // The registry would plan the first seats by the rules of the first version.
        let first_epoch = Epoch(self.file.first_epoch);
        let planned = self.genesis.plan_seats_with(first_epoch, crate::VERSION_5);
        let directory =
            if planned.hash() == self.genesis.plan_seats(first_epoch).hash() { &*self.genesis } else { &planned };
        // Concatenated messages decode as one.
        let encoded =
            [&directory.encoded()[..], &wire::Directory { keys, ..Default::default() }.encode_to_vec()].concat();
        let signature = operator_keys.sign_digest(&self.hash_first_directory(&encoded));
        self.file.first_directory = Some(BASE64.encode(&[&signature[..], &encoded].concat()));
        self
    }

    /// Returns the directory from which the registry starts, or `None` if the file has none. Only replicas need it.
    pub fn verify_first_directory(&self) -> Result<Option<Directory>, NetworkError> {
        let Some(text) = &self.file.first_directory else { return Ok(None) };
        let bytes = BASE64.decode(text.trim().as_bytes()).unwrap_or_default();
        match bytes.split_at_checked(ed25519_dalek::SIGNATURE_LENGTH) {
            Some((signature, encoded))
                if self.operator_key.has_signed(&self.hash_first_directory(encoded), signature) =>
            {
                Ok(Some(Directory::decode(self, encoded.to_vec().into())?))
            }
            _ => Err(NetworkError::Invalid(
                "first_directory is not signed for this network; its keys, parameters and replicas cannot be edited"
                    .into(),
            )),
        }
    }

    fn hash_first_directory(&self, encoded: &[u8]) -> Hash {
        hash_parts("selkie first directory v1", &[&self.id.0, encoded])
    }

    /// Returns the directory that a new registry publishes first.
    pub fn plan_first_directory(&self) -> Directory {
        let signed = self.verify_first_directory().ok().flatten().filter(Directory::has_seat_table);
        signed.unwrap_or_else(|| self.genesis.plan_seats(Epoch(self.file.first_epoch)))
    }

    /// The periods that all relays agree on.
    pub fn parameters(&self) -> &Parameters {
        &self.file.parameters
    }

    /// The time of the last restore that this file or `directory` names.
    pub fn get_restore_time(&self, directory: &Directory) -> Timestamp {
        directory.replicas().restore_time().max(Timestamp(self.file.restore_time_ms.unwrap_or(0)))
    }

    /// The same for [`ReplicaSet::revocation_time`].
    pub fn get_revocation_time(&self, directory: &Directory) -> Timestamp {
        self.get_restore_time(directory).max(self.select_keys(directory).roots().get_start_time())
    }

    /// Refuses `replicas` if their chain lacks a restore or a root record that this file or `held_directory` has.
    pub fn check_unrevoked(&self, replicas: &ReplicaSet, held_directory: &Directory) -> Result<(), Rejection> {
        replicas.check_unrevoked(Timestamp(self.file.restore_time_ms.unwrap_or(0)), self.keys.roots())?;
        replicas.check_continues(held_directory.replicas())
    }

    /// The text of the network file.
    pub fn to_toml(&self) -> String {
        toml::to_string(&self.file).expect("a network file holds only values that TOML can express")
    }
}

impl std::fmt::Debug for Network {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Network({:?})", self.file.name)
    }
}

fn decode_key_list(first: &KeyList, text: &str) -> Result<Arc<KeyList>, Box<dyn std::error::Error>> {
    let list = wire::KeyList::decode(&BASE64.decode(text.trim().as_bytes())?[..])?;
    Ok(Arc::new(first.verify_successor(0, &list)?))
}

fn decode_verifying_key(proof: &ProofSection) -> Result<VerifyingKey, Box<dyn std::error::Error>> {
    let key = VerifyingKey::from_bytes(&BASE64.decode(proof.verifying_key.trim().as_bytes())?)?;
    if !proof.is_test_key {
        key.check_setup()?;
    }
    match key.public_input_count() {
        PublicInputs::COUNT => Ok(key),
        count => Err(format!("the key has {count} public inputs, expected {}", PublicInputs::COUNT).into()),
    }
}

impl ProofSection {
    /// Describes a key pair. `proving_key` is the content of `proving_key_file`.
    pub fn new(verifying_key: &VerifyingKey, proving_key: &[u8], proving_key_file: &Path, is_test_key: bool) -> Self {
        Self {
            system: PROOF_SYSTEM.into(),
            is_test_key,
            verifying_key: BASE64.encode(&verifying_key.to_bytes()),
            proving_key_file: proving_key_file.into(),
            proving_key_hash: HEXLOWER.encode(&crate::hash_bytes(proving_key)),
        }
    }
}

impl NetworkFile {
    fn check_values(&self) -> Result<(), String> {
        let Parameters { lease_s, retention_s, evidence_retention_s, unbonding_s } = self.parameters;
        if self.version != NETWORK_FILE_VERSION {
            Err(format!("version {} is not supported, expected {NETWORK_FILE_VERSION}", self.version))
        } else if self.proof.system != PROOF_SYSTEM {
            Err(format!("proof.system {:?} is not supported, expected {PROOF_SYSTEM:?}", self.proof.system))
        } else if self.relays.len() < MIN_RELAY_COUNT {
            Err(format!("relays has {} entries, expected at least {MIN_RELAY_COUNT}", self.relays.len()))
        } else if !self.relays.iter().any(|relay| relay.is_replica) {
            Err("no entry of relays has is_replica = true".into())
        } else if lease_s == 0 || retention_s < 120 || evidence_retention_s < 120 {
            Err("parameters: lease_s must be positive, and retention_s and evidence_retention_s at least 120".into())
        } else if unbonding_s <= evidence_retention_s {
            Err(format!("parameters.unbonding_s {unbonding_s} must exceed evidence_retention_s {evidence_retention_s}"))
        } else {
            Ok(())
        }
    }
}
