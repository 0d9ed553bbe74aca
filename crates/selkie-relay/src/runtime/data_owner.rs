//! Binds a data directory to one relay of one network. Another's indexes would claim messages that it never had.

use std::path::Path;

use selkie_protocol::{NetworkId, PublicKey, RelayKeys};
use selkie_storage::{SCRUB_INTERVAL, SegmentId, Storage, StorageError};
use tracing::warn;

use crate::roles::validator::has_only_foreign_claims;
use crate::{Config, read_key_file};

/// Its one record is the network's id, followed by the relay's public key.
const SEGMENT: SegmentId = SegmentId { kind: "owner-v1", number: 0 };

/// Returns the keys of the relay whose configuration lies beside `data_directory` and names it, as after `relay init`.
pub(super) fn find_configured_owner(data_directory: &Path) -> Option<Vec<PublicKey>> {
    let config = Config::load(&data_directory.with_file_name("relay.toml")).ok()?;
    let is_named = config.data_directory.canonicalize().ok()? == data_directory.canonicalize().ok()?;
    Some(list_public_keys(&is_named.then(|| read_key_file(&config.key_file))?.ok()?))
}

/// Oldest first.
pub(super) fn list_public_keys(keys: &RelayKeys) -> Vec<PublicKey> {
    keys.list_versions().map(RelayKeys::public_key).collect()
}

pub(super) fn encode_owner(network_id: &NetworkId, public_key: &PublicKey) -> Vec<u8> {
    [&network_id.0[..], public_key.as_bytes()].concat()
}

/// Records the owner of `storage` if it has none, and returns whether it is the relay with `public_keys` in the network
/// `network_id`. The first key identifies the relay, and any can have signed its last start.
pub(super) fn claim_storage(
    storage: &Storage,
    network_id: &NetworkId,
    public_keys: &[PublicKey],
    find_configured_owner: impl FnOnce() -> Option<Vec<PublicKey>>,
) -> Result<bool, StorageError> {
    let owner = encode_owner(network_id, &public_keys[0]);
    let is_inherited = storage.get_length(SEGMENT) == 0;
    if let Some((_, record)) = storage.scan_intact(SEGMENT)?.first() {
        return Ok(*record == owner);
    }
    // Releases before 0.3.0 recorded no owner, and their claims include those of the neighbors.
    let is_foreign_to = |keys: &[PublicKey]| keys.iter().all(|key| has_only_foreign_claims(storage, network_id, key));
    if is_inherited
        && (is_foreign_to(public_keys)
            || find_configured_owner()
                .is_some_and(|keys| keys[0] != public_keys[0] && storage.get_used_bytes() > 0 && !is_foreign_to(&keys)))
    {
        return Ok(false);
    }
    write_owner(storage, &owner);
    Ok(true)
}

fn write_owner(storage: &Storage, owner: &[u8]) {
    if let Err(error) = storage.replace(SEGMENT, [owner]) {
        warn!(%error, "cannot record the owner of data_directory; retrying");
    }
}

/// Writes the encoded `owner` of the claimed `storage` again whenever its record is missing or damaged.
pub(super) async fn scrub_owner(storage: Storage, owner: Vec<u8>) {
    loop {
        tokio::time::sleep(SCRUB_INTERVAL).await;
        let (storage, owner) = (storage.clone(), owner.clone());
        let repair_record = move || {
            if !storage.is_intact(SEGMENT) {
                write_owner(&storage, &owner);
            }
        };
        _ = tokio::task::spawn_blocking(repair_record).await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use selkie_protocol::testing::TestNetwork;
    use selkie_protocol::{Network, RelaySection, parse_toml};
    use selkie_storage::{Disk, MemoryDisk};

    use super::*;

    /// Returns the network, the key and the incarnation claims of a relay of version 0.1.0.
    fn load_fixture() -> (Network, PublicKey, Storage) {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/roles/store/tests/fixtures/relay-v1");
        let network = Network::load(&directory.join("network.toml")).unwrap();
        let entry: RelaySection = parse_toml(&std::fs::read_to_string(directory.join("entry.toml")).unwrap()).unwrap();
        let public_key = PublicKey::from_bytes(&entry.to_wire().unwrap().public_key).unwrap();
        let (disk, name) = (MemoryDisk::new(), "incarnations-v1-0.seg");
        disk.write_at(name, 0, &std::fs::read(directory.join("data").join(name)).unwrap()).unwrap();
        (network, public_key, Storage::new(Arc::new(disk)).unwrap())
    }

    #[test]
    fn directory_without_an_owner_opens_only_for_the_relay_and_network_that_wrote_it() {
        let ((network, public_key, storage), other) = (load_fixture(), TestNetwork::new(5));

        // The second round meets the record that the first has written.
        for _ in 0..2 {
            assert!(!claim_storage(&storage, &other.network.id, &[public_key], || None).unwrap());
            assert!(!claim_storage(&storage, &network.id, &[other.relay_keys[0].public_key()], || None).unwrap());
            assert!(claim_storage(&storage, &network.id, &[public_key], || None).unwrap());
        }
    }

    #[test]
    fn directory_without_an_owner_is_refused_to_a_neighbor_while_it_lies_beside_its_configuration() {
        let ((network, public_key, storage), other) = (load_fixture(), TestNetwork::new(5));
        let neighbor = network.genesis.relays().find(|relay| relay.public_key != public_key).unwrap();
        assert!(!claim_storage(&storage, &network.id, &[neighbor.public_key], || Some(vec![public_key])).unwrap());
        // A configuration whose key has never run in the network says nothing.
        assert!(
            claim_storage(&storage, &network.id, &[public_key], || Some(vec![other.relay_keys[0].public_key()]))
                .unwrap()
        );
    }

    #[test]
    fn directory_without_an_owner_opens_for_a_relay_whose_later_key_has_signed_its_claim() {
        let ((network, public_key, storage), other) = (load_fixture(), TestNetwork::new(5));
        let first_key = other.relay_keys[0].public_key();
        assert!(claim_storage(&storage, &network.id, &[first_key, public_key], || None).unwrap());
        assert!(claim_storage(&storage, &network.id, &[first_key], || None).unwrap());
    }

    #[test]
    fn configuration_names_the_owner_of_its_own_directory_only() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), &TestNetwork::new(5).relay_keys[0]);
        let config = Config::new("network.toml", "relay.key", "data", ([127, 0, 0, 1], 7400).into());
        std::fs::write(directory.path().join("relay.toml"), config.to_toml()).unwrap();
        crate::write_key_file(&directory.path().join("relay.key"), keys).unwrap();
        for (name, expected) in [("data", Some(vec![keys.public_key()])), ("other-data", None)] {
            std::fs::create_dir(directory.path().join(name)).unwrap();
            assert!(find_configured_owner(&directory.path().join(name)) == expected, "{name}");
        }
    }

    #[test]
    fn damaged_claims_or_a_damaged_owner_refuse_no_relay() {
        let (network, public_key, _) = load_fixture();
        for has_owner in [false, true] {
            let (disk, claims) = (Arc::new(MemoryDisk::new()), SegmentId { kind: "incarnations-v1", number: 0 });
            let storage = Storage::new(disk.clone()).unwrap();
            storage.replace(claims, ["claim of a peer", "own claim"]).unwrap();
            if has_owner {
                storage.replace(SEGMENT, ["owner"]).unwrap();
                disk.flip_bit(&SEGMENT.to_string(), 8 * 45);
            } else {
                disk.truncate(&claims.to_string(), storage.get_length(claims) - 1).unwrap();
            }
            assert!(claim_storage(&Storage::new(disk).unwrap(), &network.id, &[public_key], || None).unwrap());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn owner_that_is_damaged_while_the_relay_runs_still_refuses_a_neighbor() {
        let (disk, test) = (Arc::new(MemoryDisk::new()), TestNetwork::new(5));
        let (network_id, [owner, neighbor]) =
            (test.network.id, [0, 1].map(|index| test.relay_keys[index].public_key()));
        let storage = Storage::new(disk.clone()).unwrap();
        assert!(claim_storage(&storage, &network_id, &[owner], || None).unwrap());
        disk.flip_bit(&SEGMENT.to_string(), 8 * 45);
        _ = tokio::time::timeout(SCRUB_INTERVAL * 3 / 2, scrub_owner(storage, encode_owner(&network_id, &owner))).await;
        assert!(!claim_storage(&Storage::new(disk).unwrap(), &network_id, &[neighbor], || None).unwrap());
    }
}
