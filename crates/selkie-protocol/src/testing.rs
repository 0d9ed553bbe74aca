//! An in-memory network with known keys, for the tests of this workspace's crates.

use std::path::Path;
use std::sync::Arc;

use data_encoding::HEXLOWER;
use prost::Message;
use selkie_rln::{IdentitySecret, UpperTree, VerifyingKey};

use crate::{
    CellsSection, CertifiedMessage, Directory, Envelope, Epoch, IssuerSection, KeyList, MIN_REPLICA_COUNT,
    NETWORK_FILE_VERSION, Network, NetworkFile, Parameters, ProofSection, RelayId, RelayKeys, RelaySection, Roster,
    SignatureChecker, StatusStatement, Tag, VoteSet, get_size_class, hash_bytes, hash_parts, sign_checkpoint,
    sign_vote, wire,
};

/// The generators of G1 and G2 stand for every point of the default verifying key, which no proof satisfies.
fn make_placeholder_key() -> VerifyingKey {
    let decode = |text: &str| HEXLOWER.decode(text.as_bytes()).expect("the constant is hexadecimal");
    let g1 = decode(G1_GENERATOR).try_into().expect("a G1 point has 96 bytes");
    let g2 = decode(G2_GENERATOR).try_into().expect("a G2 point has 192 bytes");
    VerifyingKey::from_points(&g1, &g2, &g2, &g2, &[g1; 7]).expect("the generators are valid points")
}

const G1_GENERATOR: &str = "17f1d3a73197d7942695638c4fa9ac0fc3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb\
    08b3f481e3aaa0f1a09e30ed741d8ae4fcf5e095d5d00af600db18cb2c04b3edd03cc744a2888ae40caa232946c5e7e1";
const G2_GENERATOR: &str = "13e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e\
    024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8\
    0606c4a02ea734cc32acd2b02bc28b99cb3e287e85a763af267492ab572e99ab3f370d275cec1da1aaa9075ff05f79be\
    0ce5d527727d6e118cc9cdc6da2e351aadfd9baa8cbdd3a76d429a695160d12c923ac9cc3baca289e193548608b82801";

/// A network whose private keys are all known. The first five relays are the replicas.
pub struct TestNetwork {
    /// The validated network file.
    pub network: Arc<Network>,
    /// The directory of the first checkpoint, which has the seat table.
    pub directory: Arc<Directory>,
    /// The relays' keys, in the order of the network file.
    pub relay_keys: Vec<RelayKeys>,
    /// The operator's key.
    pub operator_keys: RelayKeys,
}

impl TestNetwork {
    /// A network of `relay_count` relays in three regions, with placeholder proof and issuer keys.
    pub fn new(relay_count: usize) -> Self {
        Self::with_edit(relay_count, |_| {})
    }

    /// The same, after `edit` has changed the network file.
    pub fn with_edit(relay_count: usize, edit: impl FnOnce(&mut NetworkFile)) -> Self {
        let derive_keys = |index: u64| RelayKeys::from_seed(&hash_parts("selkie test key", &[&index.to_le_bytes()]));
        let relay_keys: Vec<_> = (0..relay_count as u64).map(derive_keys).collect();
        let operator_keys = derive_keys(u64::MAX);
        let describe_relay = |(index, keys)| {
            let (name, region) = (format!("relay-{index}"), format!("region-{}", index % 3));
            RelaySection::new(keys, &name, &format!("{name}.invalid:7400"), &region, index < MIN_REPLICA_COUNT)
        };
        let mut file = NetworkFile {
            version: NETWORK_FILE_VERSION,
            name: "test".into(),
            first_epoch: 0,
            operator_key: HEXLOWER.encode(operator_keys.public_key().as_bytes()),
            keys: None,
            restore_time_ms: None,
            restore_hash: None,
            first_uncertain_epoch: None,
            first_directory: None,
            proof: ProofSection::new(&make_placeholder_key(), &[], Path::new("proving.key"), true),
            issuer: IssuerSection { url: "http://issuer.invalid".into(), public_key: String::new() },
            parameters: Parameters::default(),
            cells: Some(CellsSection::default()),
            relays: relay_keys.iter().enumerate().map(describe_relay).collect(),
            gateways: Vec::new(),
        };
        edit(&mut file);
        Self::from_keys(
            Arc::new(Network::new(file).expect("the test network is valid").sign_first_directory(&operator_keys)),
            relay_keys,
            operator_keys,
        )
    }

    /// A new `network` whose keys are known.
    pub fn from_keys(network: Arc<Network>, relay_keys: Vec<RelayKeys>, operator_keys: RelayKeys) -> Self {
        Self { directory: Arc::new(network.plan_first_directory()), network, relay_keys, operator_keys }
    }

    /// The same network before the activation of its seat table.
    pub fn without_seat_table(self) -> Self {
        Self { directory: self.network.genesis.clone(), ..self }
    }

    /// The first directory after `edit`, with the seats that a registry plans for each of its rosters.
    pub fn edit_directory(&self, edit: impl FnOnce(&mut wire::Directory)) -> Directory {
        let mut directory = wire::Directory::decode(self.directory.encoded().clone()).expect("the directory is valid");
        edit(&mut directory);
        self.plan_directory(&directory)
    }

    /// Decodes `directory`. If it has a seat table, plans that again for each of its rosters.
    pub fn plan_directory(&self, directory: &wire::Directory) -> Directory {
        let directory = Directory::decode(&self.network, directory.encode_to_vec().into()).expect("the edit is valid");
        let first_epoch = directory.list_seat_revisions().next().unwrap_or(Epoch(u64::MAX));
        let epochs = Vec::from_iter(directory.list_roster_changes().filter(|&epoch| epoch >= first_epoch));
        epochs.into_iter().fold(directory, |directory, epoch| directory.plan_seats(epoch))
    }

    /// The first roster.
    pub fn roster(&self) -> &Arc<Roster> {
        self.directory.get_roster(Epoch(self.network.file.first_epoch)).expect("a valid network has a first roster")
    }

    /// The relays' ids, in the order of the network file.
    pub fn list_relay_ids(&self) -> impl Iterator<Item = RelayId> {
        self.relay_keys.iter().map(RelayKeys::relay_id)
    }

    /// The keys of `relay_id`.
    pub fn get_keys(&self, relay_id: RelayId) -> &RelayKeys {
        self.relay_keys.iter().find(|keys| keys.relay_id() == relay_id).expect("relay_id is in the test network")
    }

    /// Returns the encoded certificate of `statement` about `owner_key`, signed by the first `signer_count` replicas.
    pub fn certify_status(&self, statement: StatusStatement, owner_key: &[u8; 32], signer_count: u32) -> Vec<u8> {
        let digest = statement.compute_digest(&self.network.id, owner_key);
        let signatures = ((0..signer_count).zip(&self.relay_keys))
            .map(|(signer_index, keys)| wire::ReplicaSignature { signer_index, signature: keys.sign_digest(&digest) })
            .collect();
        wire::MemberCertificate { owner_key: owner_key.to_vec().into(), signatures, ..Default::default() }
            .encode_to_vec()
    }

    /// Signs `checkpoint` with the first replica set.
    pub fn sign_checkpoint(&self, checkpoint: &wire::Checkpoint) -> wire::SignedCheckpoint {
        let encoded = checkpoint.encode_to_vec();
        let sign = |relay_id| {
            let signer = self.network.genesis.replicas().find_signer(self.get_keys(relay_id));
            let (signer_index, keys) = signer.expect("relay_id is a replica's");
            let signature = sign_checkpoint(keys, &self.network.id, &encoded);
            wire::ReplicaSignature { signer_index, signature }
        };
        let signatures = self.network.genesis.replicas().ids().map(sign).collect();
        wire::SignedCheckpoint { checkpoint: encoded.into(), signatures }
    }

    /// The directory after a restore of the registry onto the same replicas. Its `replica_set_version` is 1.
    pub fn make_restored_directory(&self, restore_time: crate::Timestamp) -> Arc<Directory> {
        let replicas = self.network.genesis.replicas();
        let public_keys = replicas.keys().iter().map(|key| key.as_bytes().to_vec().into()).collect();
        let handover = crate::sign_restore(&self.operator_keys, replicas, public_keys, restore_time);
        Arc::new(self.edit_directory(|directory| directory.handovers.push(handover)))
    }

    /// The keys of the relay at `index` after a rotation, and the directory in which they sign from `epoch` on.
    pub fn rotate_relay_key(&self, index: usize, epoch: Epoch) -> (RelayKeys, Directory) {
        let former = &self.relay_keys[index];
        let keys = former.clone().rotate_to(RelayKeys::from_seed(&hash_bytes(former.expose_seed())));
        let directory = self.edit_directory(|directory| {
            for entry in directory.relays.iter_mut().filter(|entry| entry.public_key == former.public_key().to_wire()) {
                let public_key = std::mem::replace(&mut entry.public_key, keys.public_key().to_wire());
                entry.former_keys.push(wire::FormerKey { public_key, end_epoch: epoch.0 });
                entry.sealing_key = keys.sealing_key().to_bytes().to_vec().into();
            }
        });
        (keys, directory)
    }

    /// The root key with `index`, of which `operator_keys` is the first.
    pub fn derive_root_keys(&self, index: u8) -> RelayKeys {
        let derive_keys = || RelayKeys::from_seed(&hash_parts("selkie test root key", &[&[index]]));
        if index == 0 { self.operator_keys.clone() } else { derive_keys() }
    }

    /// The key list in which the first root key has committed the second.
    pub fn commit_successor(&self) -> KeyList {
        let successor_key = self.derive_root_keys(1).public_key();
        self.network.keys.commit_successor(&self.operator_keys, successor_key).expect("no successor is committed")
    }

    /// The key list after the rotation to that second key, in a registry that has not been restored.
    pub fn rotate_root(&self) -> KeyList {
        let (keys, next_key) = (self.derive_root_keys(1), self.derive_root_keys(2).public_key());
        self.commit_successor().rotate_root(&keys, next_key, None).expect("the key is committed")
    }

    /// A frame with one checkpoint that leases every roster of `directory`. Its tree is empty.
    pub fn make_snapshot(&self, directory: &Directory) -> wire::PeerFrame {
        self.make_leased_snapshot(directory, 1, Epoch(u32::MAX.into()))
    }

    /// Like [`Self::make_snapshot`], at `height` and with a lease that ends before `lease_end_epoch`.
    pub fn make_leased_snapshot(&self, directory: &Directory, height: u64, lease_end_epoch: Epoch) -> wire::PeerFrame {
        let checkpoint = wire::Checkpoint {
            height,
            time_ms: height - 1,
            previous_hash: self.network.id.0.to_vec().into(),
            root: UpperTree::new().get_root().as_bytes().to_vec().into(),
            directory_hash: directory.hash().to_vec().into(),
            lease_end_epoch: lease_end_epoch.0,
            replica_set_version: directory.replicas().version(),
            delta_hash: hash_bytes(&[]).to_vec().into(),
            ..Default::default()
        };
        let (checkpoint, directory) = (Some(self.sign_checkpoint(&checkpoint)), directory.encoded().clone());
        let snapshot = wire::ChainSnapshot { checkpoint, directory, ..Default::default() };
        let message = wire::ChainMessage { body: Some(wire::chain_message::Body::Snapshot(snapshot)) };
        wire::PeerFrame { body: Some(wire::peer_frame::Body::Chain(message)) }
    }

    /// An envelope of `text`, padded with zeros, under the nullifier `message_id` of `secret`.
    pub fn make_envelope(
        &self,
        secret: &IdentitySecret,
        message_id: u16,
        epoch: Epoch,
        tag: Tag,
        text: &[u8],
    ) -> Envelope {
        let mut payload = text.to_vec();
        payload.resize(get_size_class(text.len()).expect("text fits a size class"), 0);
        let nullifier = secret.compute_nullifier(&self.network.id.derive_external_nullifier(epoch), message_id);
        Envelope::new(epoch, tag, payload.into(), nullifier).expect("the payload is padded")
    }

    /// The vote for `envelope` of the validator at `signer_index`.
    pub fn sign_vote(&self, envelope: &Envelope, signer_index: usize, incarnations: Vec<u64>) -> wire::Vote {
        let group = self.roster().get_validators(&envelope.ballot().nullifier);
        let keys = self.get_keys(group.get_member(signer_index).expect("signer_index is in the group").id);
        let get_incarnation = |id| incarnations[group.get_index(id).expect("the id is from the group")];
        sign_vote(keys, self.roster(), envelope.ballot(), get_incarnation).expect("the keys are from the group")
    }

    /// Certifies `ballot` with the votes of the first validators of its group.
    pub fn certify_ballot(&self, ballot: crate::Ballot) -> wire::Certificate {
        let group = self.roster().get_validators(&ballot.nullifier);
        let mut votes = VoteSet::new(self.roster().clone(), ballot);
        for id in group.ids().take(group.vote_quorum()) {
            let vote =
                sign_vote(self.get_keys(id), self.roster(), &ballot, |_| 1).expect("the keys are from the group");
            votes.insert(&vote, None).expect("the vote is valid");
        }
        votes.build_certificate().expect("a quorum has voted")
    }

    /// Attaches the certificate of [`Self::certify_ballot`] to `envelope`.
    pub fn certify(&self, envelope: Envelope) -> CertifiedMessage {
        let message = wire::CertifiedEnvelope::new(&envelope, self.certify_ballot(*envelope.ballot()));
        CertifiedMessage::from_wire(message, self.roster(), &SignatureChecker::default()).expect("the votes are valid")
    }

    /// The receipts for `envelope` of the first `store_count` stores of its group.
    pub fn sign_receipts(&self, envelope: &Envelope, store_count: usize) -> wire::Accepted {
        let statement = crate::hash_receipt(self.roster(), envelope);
        let stores = self.roster().get_stores(envelope.tag().prefix()).members().take(store_count);
        let receipts = (0..).zip(stores).map(|(signer_index, store)| {
            let batch = crate::sign_batches(self.get_keys(store.id), &[statement]).remove(0);
            wire::Receipt { signer_index, signature: Some(batch.list_signed_statements(&store.public_key).remove(0).1) }
        });
        wire::Accepted { receipts: receipts.collect() }
    }
}
