//! Epochs whose rosters a restore of the registry has changed.

use std::time::Duration;

use prost::Message;
use selkie_protocol::wire::{self, store_message};
use selkie_protocol::{Directory, Epoch, MessageId, RelayId, Tag, is_prefix_complete, sign_restore};

use super::phone::make_read;
use crate::roles::shared::stores::wrap_store_message;
use crate::roles::store::repair::invalidated_epochs::REPORT_TIMEOUT;
use crate::test_cluster::{Cluster, EPOCH, TAG};

const SECOND: Duration = Duration::from_secs(1);

/// Restarts all relays on a restored chain in which the relay `joined_id` is active only from `first_epoch`.
fn restore_chain(cluster: &mut Cluster, joined_id: RelayId, first_epoch: Epoch) {
    let (mut directory, replicas) =
        (wire::Directory::decode(cluster.directory.encoded().clone()).unwrap(), cluster.directory.replicas());
    let joined_key = cluster.network.get_keys(joined_id).public_key();
    let entry = directory.relays.iter_mut().find(|entry| entry.public_key == joined_key.as_bytes()[..]);
    entry.unwrap().first_epoch = first_epoch.0;
    let public_keys = replicas.keys().iter().map(|key| key.as_bytes().to_vec().into()).collect();
    directory.handovers.push(sign_restore(&cluster.network.operator_keys, replicas, public_keys, cluster.get_time()));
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

/// Returns whether `store` reports [`TAG`] in [`EPOCH`] as lost, and delivers no message that a reader cannot verify.
fn is_lost(cluster: &mut Cluster, store: RelayId) -> bool {
    let stream = cluster.send_read(store, &make_read(EPOCH, [Tag::from(TAG).prefix()]));
    let listing = stream.listing.unwrap();
    is_prefix_complete(&listing.unrecoverable, 0)
        && !is_prefix_complete(&listing.complete, 0)
        && stream.delivered_ids.is_empty()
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
#[should_panic(expected = "known issue: the message is missing under its original roster")]
fn known_issue_message_is_readable_once_a_second_restore_brings_its_roster_back() {
    let mut cluster = Cluster::start();
    let (stores, joined_id) = (cluster.list_stores(), cluster.select_fanout().0);
    let id = cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH.next());
    restore_chain(&mut cluster, joined_id, EPOCH.next());
    restore_chain(&mut cluster, joined_id, Epoch(0));
    let ids = cluster.read_tag(stores[0], EPOCH).ids;
    assert_eq!(ids, [id], "known issue: the message is missing under its original roster");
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
#[should_panic(expected = "known issue: the store calls an unreadable epoch complete")]
fn known_issue_store_that_reaches_one_holder_completes_an_epoch_whose_roster_has_changed() {
    let mut cluster = Cluster::start();
    let mut holders = cluster.list_stores();
    let new_store = restore_with_new_store(&mut cluster);
    let group = cluster.directory.get_roster(EPOCH).unwrap().get_stores(Tag::from(TAG).prefix());
    holders.retain(|&holder| group.contains(holder));
    let mut restart_without = |stopped_stores: &[RelayId]| {
        stopped_stores.iter().chain([&new_store]).for_each(|&store| cluster.kill_relay(store));
        cluster.start_relay(new_store);
        cluster.run_for(REPORT_TIMEOUT + 10 * SECOND);
        cluster.read_tag(new_store, EPOCH).is_complete
    };
    assert!(!restart_without(&holders[2..]), "the reports of two holders have no effect");
    assert!(!restart_without(&holders[1..2]), "known issue: the store calls an unreadable epoch complete");
}

/// Restores a chain with the same rosters. Returns the stores of [`TAG`], and their message in [`EPOCH`].
fn restore_same_rosters(cluster: &mut Cluster) -> (Vec<RelayId>, MessageId) {
    let stores = cluster.list_stores();
    let id = cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH);
    restore_chain(cluster, stores[0], Epoch(0));
    (stores, id)
}

#[test]
fn epoch_is_lost_only_after_the_reports_of_two_members() {
    let mut cluster = Cluster::start();
    let (stores, id) = restore_same_rosters(&mut cluster);
    let send_report = |cluster: &mut Cluster, sender| {
        let directory_hash = cluster.directory.hash().to_vec().into();
        let report = wire::InvalidatedEpochs { directory_hash, epochs: vec![EPOCH.0] };
        cluster.send_frame(sender, stores[0], wrap_store_message(store_message::Body::InvalidatedEpochs(report)));
        cluster.run_for(SECOND);
    };
    for sender in [stores[1], stores[1], cluster.select_fanout().0] {
        send_report(&mut cluster, sender);
        cluster.assert_complete(&stores, EPOCH, &[id]);
    }
    send_report(&mut cluster, stores[2]);
    assert!(!cluster.read_tag(stores[0], EPOCH).is_complete);
}

#[test]
fn store_is_complete_after_a_timeout_if_two_reports_are_missing() {
    let mut cluster = Cluster::start();
    let (stores, id) = restore_same_rosters(&mut cluster);
    for (silent_store, expected) in [(stores[1], true), (stores[2], false)] {
        [silent_store, stores[0]].into_iter().for_each(|store| cluster.kill_relay(store));
        cluster.start_relay(stores[0]);
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.read_tag(stores[0], EPOCH).is_complete, expected);
    }
    cluster.run_for(REPORT_TIMEOUT);
    cluster.assert_complete(&stores[..1], EPOCH, &[id]);
}

#[test]
#[should_panic(expected = "known issue: the repair of an unreadable epoch never ends")]
fn known_issue_wiped_store_ends_its_repair_of_an_epoch_whose_roster_has_changed() {
    let mut cluster = Cluster::start();
    let new_store = restore_with_new_store(&mut cluster);
    cluster.replace_disk(new_store, selkie_storage::MemoryDisk::new());
    cluster.run_for(300 * SECOND);
    let backlog_epochs = cluster.get_repair_backlog(new_store);
    assert_eq!(backlog_epochs, 0, "known issue: the repair of an unreadable epoch never ends");
}
