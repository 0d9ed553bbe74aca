//! Relays whose keys change between two epochs.

use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::write_result;
use selkie_protocol::{CertifiedMessage, Directory, SignatureChecker, wire};
use selkie_storage::MemoryDisk;

use crate::test_cluster::{Cluster, EPOCH};

/// Returns the receipts that the entry store has collected for `message`.
fn collect_receipts(cluster: &mut Cluster, message: &CertifiedMessage) -> wire::Accepted {
    let stores = cluster.list_stores();
    cluster.received.clear();
    cluster.enter_message(message.to_wire(), stores[0], stores[1]);
    cluster.run_for(Duration::from_secs(1));
    let find_receipts = |(_, _, body): (_, _, Body)| match body {
        Body::WriteResult(wire::WriteResult { body: Some(write_result::Body::Accepted(accepted)), .. }) => {
            Some(accepted)
        }
        _ => None,
    };
    cluster.received.drain(..).find_map(find_receipts).expect("the message is accepted")
}

#[test]
fn each_epoch_keeps_its_keys_and_a_wiped_store_repairs_both() {
    let mut cluster = Cluster::start();
    let mut directory = wire::Directory::decode(cluster.directory.encoded().clone()).unwrap();
    for index in 0..cluster.network.relay_keys.len() {
        let (keys, rotated) = cluster.network.rotate_relay_key(index, EPOCH.next());
        directory.relays[index] = rotated.get_relay(keys.relay_id()).unwrap().to_wire();
        cluster.network.relay_keys[index] = keys;
    }
    let stores = cluster.list_stores();
    cluster.directory = Directory::decode(&cluster.network.network, directory.encode_to_vec().into()).unwrap();
    cluster.list_relays().into_iter().for_each(|relay_id| cluster.replace_disk(relay_id, MemoryDisk::new()));
    cluster.run_for(Duration::from_secs(20));
    let [former, current] = [EPOCH, EPOCH.next()].map(|epoch| cluster.directory.get_roster(epoch).unwrap().clone());
    assert_eq!(former.hash(), cluster.network.roster().hash());
    assert!(
        former
            .list_store_groups()
            .zip(current.list_store_groups())
            .all(|(former, current)| former.ids().eq(current.ids()))
    );

    let (checker, early) = (SignatureChecker::default(), cluster.make_message());
    assert!(collect_receipts(&mut cluster, &early).verify_receipts(early.envelope(), &former, &checker).is_ok());
    cluster.run_until(EPOCH.next().start_time());
    let stolen = cluster.make_message();
    assert!(CertifiedMessage::from_wire(stolen.to_wire(), &current, &checker).is_err());
    // The test network now certifies under the new keys.
    directory.relays.iter_mut().for_each(|entry| entry.former_keys[0].end_epoch = 0);
    cluster.network.directory =
        Arc::new(Directory::decode(&cluster.network.network, directory.encode_to_vec().into()).unwrap());
    let late = cluster.make_message();
    assert!(collect_receipts(&mut cluster, &late).verify_receipts(late.envelope(), &current, &checker).is_ok());

    cluster.run_past_freeze(EPOCH.next());
    cluster.replace_disk(stores[2], MemoryDisk::new());
    cluster.run_for(Duration::from_secs(120));
    let mut ids = cluster.list_durable_ids(stores[2]);
    ids.sort_by_key(|&id| id != early.envelope().id());
    assert_eq!(ids, [early, late].map(|message| message.envelope().id()));
}
