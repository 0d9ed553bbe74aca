//! A network with a known issuer key, and members that can sign requests for it.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::ChaCha20Rng;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{self, registry_request::Body};
use selkie_protocol::{Epoch, Evidence, KeyList, Network, RelayKeys, RelaySection};
use selkie_rln::{Commitment, IdentitySecret, Share, Signal};
use selkie_storage::{Disk, MemoryDisk};
use selkie_voucher::{IssuerSecretKey, OwnerKey, Statement};

/// The epoch in which tests start.
pub const START_EPOCH: Epoch = Epoch(30_000_000);

/// The encoded protobuf field 1000, which no message has.
pub const UNKNOWN_FIELD: [u8; 3] = [0xc0, 0x3e, 1];

/// Stored, because generating an RSA key from a seed gives another key with each release of the library.
pub static ISSUER_KEY: LazyLock<IssuerSecretKey> =
    LazyLock::new(|| IssuerSecretKey::from_pem(include_str!("../fixtures/test-issuer.pem")).unwrap());

/// The key that [`rotate_issuer_key`] lists.
pub static NEXT_ISSUER_KEY: LazyLock<IssuerSecretKey> =
    LazyLock::new(|| IssuerSecretKey::generate(&mut ChaCha20Rng::seed_from_u64(1)));

/// Returns the key list with [`NEXT_ISSUER_KEY`], which also has [`ISSUER_KEY`] unless it `revokes` that.
pub fn rotate_issuer_key(test: &TestNetwork, revokes: bool) -> KeyList {
    let keys = [&NEXT_ISSUER_KEY, &ISSUER_KEY].map(|key| Bytes::from(key.get_public_key().to_der()));
    let set_keys = |grants: &mut wire::Grants| grants.issuer_keys = keys[..if revokes { 1 } else { 2 }].to_vec();
    test.network.keys.edit_grants(&test.operator_keys, set_keys).unwrap()
}

/// Returns `keys` with a further delegate.
pub fn add_delegate(keys: &KeyList, root_keys: &RelayKeys, delegate: &RelayKeys, controls_registry: bool) -> KeyList {
    let delegate = wire::Delegate { public_key: encode_public_key(delegate), controls_registry };
    keys.edit_grants(root_keys, |grants| grants.delegates.push(delegate)).unwrap()
}

/// Returns the request that publishes `keys`.
pub fn make_key_change(keys: &KeyList) -> wire::RegistryRequest {
    make_request(Body::ChangeKeys(keys.to_change()))
}

/// Returns a network of `relay_count` relays, of which the first five are replicas.
pub fn make_network(relay_count: usize) -> TestNetwork {
    make_network_with_replicas(relay_count, 5)
}

/// Returns a network of `relay_count` relays, of which the first `replica_count` are replicas.
pub fn make_network_with_replicas(relay_count: usize, replica_count: usize) -> TestNetwork {
    TestNetwork::with_edit(relay_count, |file| {
        file.issuer.public_key = ISSUER_KEY.get_public_key().to_string();
        file.relays[..replica_count].iter_mut().for_each(|relay| relay.is_replica = true);
    })
}

/// Returns the keys and directory entry of a relay that is not in the network file.
pub fn make_new_relay(seed: u8) -> (RelayKeys, wire::RelayEntry) {
    let keys = RelayKeys::from_seed(&[seed; 32]);
    let entry = RelaySection::new(&keys, "new", "new.invalid:7400", "region-0", false).to_wire().unwrap();
    (keys, entry)
}

/// Returns `keys` after a rotation, and an entry with them.
pub fn rotate_relay_keys(keys: &RelayKeys) -> (RelayKeys, wire::RelayEntry) {
    let keys = keys.clone().rotate_to(RelayKeys::from_seed(&selkie_protocol::hash_bytes(keys.expose_seed())));
    let entry = RelaySection::new(&keys, "rotated", "rotated.invalid:7400", "region-0", false).to_wire().unwrap();
    (keys, entry)
}

/// Returns the wire form of a relay's public key.
pub fn encode_public_key(keys: &RelayKeys) -> Bytes {
    Bytes::copy_from_slice(keys.public_key().as_bytes())
}

/// A member's keys.
#[derive(Clone)]
pub struct TestMember {
    pub secret: IdentitySecret,
    pub owner_key: OwnerKey,
}

impl TestMember {
    pub fn new(seed: u64) -> Self {
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        Self { secret: IdentitySecret::generate(rng), owner_key: OwnerKey::generate(rng) }
    }

    pub fn get_commitment(&self) -> Commitment {
        self.secret.compute_commitment()
    }

    pub fn sign_registration(&self, network: &Network) -> wire::Register {
        let commitment = *self.get_commitment().as_bytes();
        let voucher = ISSUER_KEY.issue_voucher(&network.id.0, &self.owner_key).unwrap();
        wire::Register {
            voucher: Some(wire::Voucher {
                owner_key: voucher.owner_key.as_bytes().to_vec().into(),
                signature: voucher.signature.into(),
            }),
            commitment: commitment.to_vec().into(),
            signature: self.sign_statement(network, Statement::Register { commitment: &commitment }),
        }
    }

    pub fn make_registration(&self, network: &Network) -> wire::RegistryRequest {
        make_request(Body::Register(self.sign_registration(network)))
    }

    pub fn make_withdrawal(&self, network: &Network) -> wire::RegistryRequest {
        let commitment = *self.get_commitment().as_bytes();
        make_request(Body::Withdraw(wire::Withdraw {
            commitment: commitment.to_vec().into(),
            signature: self.sign_statement(network, Statement::Withdraw { commitment: &commitment }),
            owner_key: self.owner_key.get_public_key().as_bytes().to_vec().into(),
            expiry_time_ms: None,
        }))
    }

    /// Returns two shares of one nullifier.
    pub fn make_evidence(&self, network: &Network) -> wire::Evidence {
        let make_share = |message: &[u8]| {
            let x = Signal::derive("test", &[message]);
            Share { x, y: self.secret.compute_share(&network.id.derive_external_nullifier(START_EPOCH), 0, x).1 }
        };
        Evidence::new(make_share(b"first"), make_share(b"second")).unwrap().to_wire()
    }

    pub fn make_slashing(&self, network: &Network) -> wire::RegistryRequest {
        make_request(Body::Slash(self.make_evidence(network)))
    }

    fn sign_statement(&self, network: &Network, statement: Statement<'_>) -> Bytes {
        self.owner_key.sign_statement(&network.id.0, statement).to_vec().into()
    }
}

/// Wraps a request body.
pub fn make_request(body: Body) -> wire::RegistryRequest {
    wire::RegistryRequest { body: Some(body) }
}

/// Returns a disk with the files of a directory under `fixtures/`.
pub fn load_disk(fixture: &str) -> MemoryDisk {
    let disk = MemoryDisk::new();
    for entry in std::fs::read_dir(get_fixture_directory(fixture)).unwrap().map(Result::unwrap) {
        disk.write_at(entry.file_name().to_str().unwrap(), 0, &std::fs::read(entry.path()).unwrap()).unwrap();
    }
    disk
}

/// Creates the directory that [`load_disk`] reads. It never overwrites one.
pub fn save_disk(fixture: &str, disk: &MemoryDisk) {
    let directory = get_fixture_directory(fixture);
    std::fs::create_dir(&directory).unwrap();
    for (name, length) in disk.list_files().unwrap() {
        std::fs::write(directory.join(&name), disk.read_at(&name, 0, length as usize).unwrap()).unwrap();
    }
}

fn get_fixture_directory(fixture: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures").join(fixture)
}

/// Returns a handover to the replica set `version`, in which the first five relays follow themselves.
pub fn make_handover(keys: &TestNetwork, version: u32) -> wire::ReplicaHandover {
    let public_keys: Vec<_> = keys.relay_keys[..5].iter().map(encode_public_key).collect();
    let sign_as = |(signer_index, signer)| wire::ReplicaSignature {
        signer_index,
        signature: selkie_protocol::sign_handover(signer, &keys.network.id, version, &public_keys),
    };
    let signatures = (0..3).zip(&keys.relay_keys).map(sign_as).collect();
    wire::ReplicaHandover { public_keys, signatures, restore_time_ms: 0 }
}
