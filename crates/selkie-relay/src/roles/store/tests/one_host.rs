//! Seven of 20 relays on one host, in regions that make them neighbors on the ring.

use std::time::Duration;

use selkie_protocol::{CertifiedMessage, Epoch, NetworkFile, RelayId, Tag, is_prefix_complete};

use super::phone::make_read;
use crate::test_cluster::{Cluster, ClusterPlan, EPOCH};

const ADJACENT_REGIONS: [&str; 7] = ["eu-974", "eu-928", "eu-92", "eu-910", "eu-804", "eu-932", "eu-922"];

fn share_host(file: &mut NetworkFile) {
    file.relays.iter_mut().for_each(|relay| relay.region = "local".into());
    for (port, (relay, region)) in (7400..).zip(file.relays[13..].iter_mut().zip(ADJACENT_REGIONS)) {
        (relay.address, relay.region) = (format!("192.0.2.1:{port}"), region.into());
    }
}

/// Returns the cluster and the relays of the shared host.
fn start_cluster() -> (Cluster, Vec<RelayId>) {
    let cluster = Cluster::start_with(ClusterPlan { relay_count: 20, edit_file: share_host, ..ClusterPlan::default() });
    let host_ids = cluster.network.list_relay_ids().skip(13).collect();
    (cluster, host_ids)
}

/// Stores one message in each group of the roster of `cluster.network`.
fn fill_groups(cluster: &mut Cluster, epoch: Epoch) -> Vec<CertifiedMessage> {
    let roster = cluster.network.roster().clone();
    let store_message = |group: selkie_protocol::Group| {
        let mut tags = (0u128..).map(|number| Tag::from(number.to_le_bytes()));
        let tag = tags.find(|tag| roster.get_stores(tag.prefix()).id() == group.id()).unwrap();
        let message = cluster.make_message_with(epoch, tag, 1);
        assert_eq!(cluster.write_message(&message, &Vec::from_iter(group.ids())), [Ok(()); 7]);
        message
    };
    roster.list_store_groups().map(store_message).collect()
}

/// Returns how many custodians outside `absent_ids` serve `message`, and are complete for its tag.
fn count_complete_copies(cluster: &mut Cluster, message: &CertifiedMessage, absent_ids: &[RelayId]) -> usize {
    let (epoch, prefix) = (message.envelope().epoch(), message.envelope().tag().prefix());
    let custodians = cluster.directory.get_custodians(epoch, prefix, cluster.get_time().epoch());
    let store_ids = Vec::from_iter(custodians.iter().map(|relay| relay.id).filter(|id| !absent_ids.contains(id)));
    let streams = store_ids.into_iter().map(|store_id| cluster.send_read(store_id, &make_read(epoch, [prefix])));
    streams
        .filter(|stream| stream.listing.as_ref().is_some_and(|listing| is_prefix_complete(&listing.complete, 0)))
        .filter(|stream| stream.delivered_ids.contains(&message.envelope().id()))
        .count()
}

#[test]
fn every_message_keeps_six_complete_copies_when_the_host_dies() {
    let (mut cluster, host_ids) = start_cluster();
    let messages = fill_groups(&mut cluster, EPOCH);
    host_ids.iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    cluster.run_past_freeze(EPOCH);
    for message in &messages {
        assert!(count_complete_copies(&mut cluster, message, &host_ids) >= 6);
    }
}

#[test]
fn epochs_of_the_ring_stay_readable_and_are_repaired_after_the_table_has_started() {
    let (mut cluster, host_ids) = start_cluster();
    let (table_epoch, genesis) = (Epoch(EPOCH.0 + 2), cluster.network.network.genesis.clone());
    let table = std::mem::replace(&mut cluster.network.directory, genesis.clone());
    cluster.directory = genesis.plan_seats(table_epoch);
    for relay_id in cluster.list_relays() {
        cluster.replace_disk(relay_id, selkie_storage::MemoryDisk::new());
    }
    cluster.run_until(EPOCH.next().start_time() + Duration::from_secs(30));
    let ring_messages = fill_groups(&mut cluster, EPOCH.next());
    let mut groups = cluster.network.roster().list_store_groups();
    assert!(groups.any(|group| group.ids().all(|id| host_ids.contains(&id))), "no group of the ring is on one host");
    drop(groups);

    cluster.run_until(table_epoch.start_time());
    cluster.network.directory = table.clone();
    let table_messages = fill_groups(&mut cluster, table_epoch);
    cluster.run_past_freeze(table_epoch);
    cluster.replace_disk(host_ids[3], selkie_storage::MemoryDisk::new());
    cluster.run_for(Duration::from_secs(60));
    for (directory, messages) in [(genesis, ring_messages), (table, table_messages)] {
        // The test's phone verifies the certificates with this directory.
        cluster.network.directory = directory;
        assert!(messages.iter().all(|message| count_complete_copies(&mut cluster, message, &[]) == 7));
    }
}
