//! Epochs whose rosters a restore of the registry has changed.

use std::time::Duration;

use prost::Message;
use selkie_protocol::{Directory, Epoch, RelayId, Tag, is_prefix_complete, sign_restore, wire};

use super::phone::make_read;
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

#[test]
#[should_panic(expected = "known issue: a store without a message of the epoch reports no loss")]
fn known_issue_store_without_a_message_reports_an_epoch_whose_roster_has_changed() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH);
    restore_chain(&mut cluster, stores[0], EPOCH.next());
    let group = cluster.directory.get_roster(EPOCH).unwrap().get_stores(Tag::from(TAG).prefix());
    let new_store = group.ids().find(|id| !stores.contains(id)).unwrap();
    assert!(is_lost(&mut cluster, new_store), "known issue: a store without a message of the epoch reports no loss");
}
