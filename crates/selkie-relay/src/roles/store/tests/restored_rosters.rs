//! Epochs whose rosters a restore of the registry has changed.

use std::time::Duration;

use prost::Message;
use selkie_protocol::wire;
use selkie_protocol::{Directory, Epoch, RelayId, Tag, is_prefix_complete, sign_restore};

use super::phone::make_read;
use crate::test_cluster::{Cluster, EPOCH, TAG};

const SECOND: Duration = Duration::from_secs(1);

/// Restarts all relays on a restored chain in which the relay `joined_id` is active only from `first_epoch`, and
/// [`EPOCH`] is uncertain.
fn restore_chain(cluster: &mut Cluster, joined_id: RelayId, first_epoch: Epoch) {
    let (mut directory, replicas) =
        (wire::Directory::decode(cluster.directory.encoded().clone()).unwrap(), cluster.directory.replicas());
    let joined_key = cluster.network.get_keys(joined_id).public_key();
    let entry = directory.relays.iter_mut().find(|entry| entry.public_key == joined_key.as_bytes()[..]);
    entry.unwrap().first_epoch = first_epoch.0;
    let public_keys = replicas.keys().iter().map(|key| key.as_bytes().to_vec().into()).collect();
    directory.handovers.push(sign_restore(&cluster.network.operator_keys, replicas, public_keys, cluster.get_time()));
    directory.uncertain_periods = vec![wire::UncertainPeriod { first_epoch: EPOCH.0, end_epoch: Some(EPOCH.next().0) }];
    // From `first_epoch` on, the seats are those of the former chain.
    let former_seats = wire::Directory::decode(cluster.network.directory.encoded().clone()).unwrap().seat_revisions;
    let mut directory = wire::Directory::decode(cluster.network.plan_directory(&directory).encoded().clone()).unwrap();
    directory.seat_revisions.retain(|revision| revision.first_epoch < first_epoch.0);
    directory.seat_revisions.push(wire::SeatRevision { first_epoch: first_epoch.0, ..former_seats[0].clone() });
    cluster.directory = Directory::decode(&cluster.network.network, directory.encode_to_vec().into()).unwrap();
    cluster.list_relays().into_iter().for_each(|relay_id| cluster.kill_relay(relay_id));
    cluster.list_relays().into_iter().for_each(|relay_id| cluster.start_relay(relay_id));
    cluster.run_for(30 * SECOND);
}

/// Returns the number of messages that `store` delivers, if it reports [`TAG`] in [`EPOCH`] as unrecoverable.
fn read_reported_epoch(cluster: &mut Cluster, store: RelayId) -> Option<usize> {
    let stream = cluster.send_read(store, &make_read(EPOCH, [Tag::from(TAG).prefix()]));
    let listing = stream.listing.unwrap();
    assert!(!is_prefix_complete(&listing.complete, 0), "store {store} calls an uncertain epoch complete");
    is_prefix_complete(&listing.unrecoverable, 0).then_some(stream.delivered_ids.len())
}

/// Returns whether `store` reports the epoch, and delivers no message that a reader cannot verify.
fn is_lost(cluster: &mut Cluster, store: RelayId) -> bool {
    read_reported_epoch(cluster, store) == Some(0)
}

#[test]
fn epoch_is_lost_while_a_restore_has_changed_its_roster() {
    let mut cluster = Cluster::start();
    let (stores, joined_id) = (cluster.list_stores(), cluster.select_fanout().0);
    cluster.store_message(&stores);
    cluster.run_until(EPOCH.next().start_time());
    let next_id = cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH.next());

    restore_chain(&mut cluster, joined_id, EPOCH.next());
    for &store in &stores {
        assert!(is_lost(&mut cluster, store), "store {store} reports no loss");
    }
    cluster.assert_complete(&stores, EPOCH.next(), &[next_id]);
}

#[test]
fn epoch_is_reported_once_a_second_restore_brings_its_roster_back() {
    let mut cluster = Cluster::start();
    let (stores, joined_id) = (cluster.list_stores(), cluster.select_fanout().0);
    cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH.next());
    restore_chain(&mut cluster, joined_id, EPOCH.next());
    restore_chain(&mut cluster, joined_id, Epoch(0));
    assert!(stores.iter().all(|&store| read_reported_epoch(&mut cluster, store).is_some()));
}

/// Returns a store without a message of [`EPOCH`], whose group for [`TAG`] it has entered through a restore.
fn restore_with_new_store(cluster: &mut Cluster) -> RelayId {
    let stores = cluster.list_stores();
    cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH);
    restore_chain(cluster, stores[0], EPOCH.next());
    let group = cluster.directory.get_roster(EPOCH).unwrap().get_stores(Tag::from(TAG).prefix());
    group.ids().find(|id| !stores.contains(id)).unwrap()
}

#[test]
fn store_without_a_message_reports_an_epoch_whose_roster_has_changed() {
    let mut cluster = Cluster::start();
    let new_store = restore_with_new_store(&mut cluster);
    assert!(is_lost(&mut cluster, new_store), "a store without a message of the epoch reports no loss");

    cluster.kill_relay(new_store);
    cluster.start_relay(new_store);
    cluster.run_for(10 * SECOND);
    assert!(is_lost(&mut cluster, new_store), "a restart has ended the report");
}

#[test]
fn store_that_reaches_no_holder_reports_an_epoch_whose_roster_has_changed() {
    let mut cluster = Cluster::start();
    let holders = cluster.list_stores();
    let new_store = restore_with_new_store(&mut cluster);
    holders.iter().chain([&new_store]).for_each(|&store| cluster.kill_relay(store));
    cluster.start_relay(new_store);
    cluster.run_for(70 * SECOND);
    assert!(is_lost(&mut cluster, new_store));
}

#[test]
fn uncertain_epoch_with_an_unchanged_roster_is_repaired_and_delivered() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH);
    restore_chain(&mut cluster, stores[0], Epoch(0));
    cluster.replace_disk(stores[1], selkie_storage::MemoryDisk::new());
    cluster.run_for(120 * SECOND);
    for store in stores {
        assert_eq!(read_reported_epoch(&mut cluster, store), Some(1), "store {store}");
    }
}

#[test]
fn wiped_store_ends_its_repair_of_an_epoch_whose_roster_has_changed() {
    let mut cluster = Cluster::start();
    let new_store = restore_with_new_store(&mut cluster);
    cluster.replace_disk(new_store, selkie_storage::MemoryDisk::new());
    cluster.run_for(300 * SECOND);
    assert_eq!(cluster.get_repair_backlog(new_store), 0);
    assert!(is_lost(&mut cluster, new_store));
}
