//! Receipts, refusals, disk faults and retention.

use std::time::Duration;

use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, store_message};
use selkie_protocol::{Epoch, MAX_PAYLOAD_BYTES, RejectionCode};
use selkie_storage::{Disk, DiskFault, MemoryDisk};

use crate::test_cluster::{COMMIT_TIME, Cluster, ClusterPlan, EPOCH, TAG, TASK_TIME};

#[test]
fn receipt_follows_the_fsync() {
    let mut cluster = Cluster::start();
    let (store, message) = (cluster.list_stores()[0], cluster.make_message());
    cluster.send_write(message.to_wire(), &[store]);
    cluster.run_for(TASK_TIME / 2);
    assert!(cluster.list_write_results(0).is_empty());
    cluster.run_for(TASK_TIME);
    assert!(matches!(cluster.list_write_results(0)[..], [Ok(_)]));
    assert_eq!(cluster.list_durable_ids(store), [message.envelope().id()]);
}

#[test]
fn writes_that_arrive_during_an_fsync_share_the_next_one_and_its_signature() {
    let mut cluster = Cluster::start();
    let store = cluster.list_stores()[0];
    for _ in 0..20 {
        let message = cluster.make_message();
        cluster.send_write(message.to_wire(), &[store]);
    }
    cluster.run_for(COMMIT_TIME);
    let batch_sizes = cluster.received.iter().filter_map(|(_, _, body)| match body {
        Body::Store(wire::StoreMessage { body: Some(store_message::Body::Receipts(batch)) }) => {
            Some(batch.statements.len() / 32)
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(batch_sizes), [1, 16, 3]);
}

#[test]
fn duplicate_write_gets_a_receipt_and_no_second_copy() {
    let mut cluster = Cluster::start();
    let (store, message) = (cluster.list_stores()[0], cluster.make_message());
    assert_eq!(cluster.write_message(&message, &[store, store]), [Ok(()), Ok(())]);
    cluster.kill_relay(store);
    cluster.start_relay(store);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.write_message(&message, &[store]), [Ok(())]);
    assert_eq!(cluster.list_durable_ids(store).len(), 1);
}

#[test]
fn failing_disk_refuses_and_recovers() {
    for fault in [DiskFault::Full, DiskFault::SyncFails] {
        let mut cluster = Cluster::start();
        let store = cluster.list_stores()[0];
        let earlier_id = cluster.store_message(&[store]);
        cluster.disks[&store].set_fault(Some(fault));
        let message = cluster.make_message();
        assert_eq!(cluster.write_message(&message, &[store, store]), [Err(RejectionCode::DiskFailure); 2]);
        cluster.run_for(Duration::from_secs(3));
        assert!(!cluster.is_storing(store));
        assert_eq!(cluster.write_message(&message, &[store]), [Err(RejectionCode::DiskFailure)]);

        cluster.disks[&store].set_fault(None);
        cluster.run_for(Duration::from_secs(2));
        assert!(cluster.is_storing(store));
        assert_eq!(cluster.write_message(&message, &[store]), [Ok(())]);
        assert_eq!(cluster.list_durable_ids(store), [earlier_id, message.envelope().id()]);
    }
}

#[test]
fn store_at_its_disk_budget_refuses_and_still_freezes() {
    let mut cluster = Cluster::start();
    let store = cluster.list_stores()[0];
    // Another role's file leaves the messages 15/16 MiB of their 30 MiB.
    cluster.disk_budget_bytes = 32 << 20;
    let disk = MemoryDisk::new();
    disk.truncate("other-0.seg", (30 << 20) - (15 << 16)).unwrap();
    cluster.replace_disk(store, disk);
    cluster.run_for(Duration::from_secs(1));
    let mut results = Vec::new();
    for _ in 0..16 {
        let message = cluster.make_message_with(EPOCH, TAG.into(), MAX_PAYLOAD_BYTES);
        results.extend(cluster.write_message(&message, &[store]));
    }
    assert_eq!(results, [&[Ok(()); 14][..], &[Err(RejectionCode::DiskFailure); 2]].concat());
    cluster.run_past_freeze(EPOCH);
    let result = cluster.read_tag(store, EPOCH);
    assert_eq!((result.ids.len(), result.is_complete), (14, true));
}

#[test]
fn overloaded_store_refuses_explicitly_and_keeps_what_it_signed_for() {
    let mut cluster = Cluster::start();
    let store = cluster.list_stores()[0];
    for _ in 0..300 {
        let message = cluster.make_message_with(EPOCH, TAG.into(), MAX_PAYLOAD_BYTES);
        cluster.send_write(message.to_wire(), &[store]);
    }
    cluster.run_for(COMMIT_TIME);
    let results = cluster.list_write_results(0);
    let refused_count = results.iter().filter(|&result| *result == Err(RejectionCode::Overloaded)).count();
    assert_eq!(results.len(), 300);
    assert!(refused_count > 0);
    assert_eq!(cluster.list_durable_ids(store).len(), 300 - refused_count);
}

/// Pitfall test (proofs): Writing and repair verify the certificate.
#[test]
fn write_needs_a_certificate_the_right_store_and_an_open_epoch() {
    let mut cluster = Cluster::start();
    let (other_relay, stores) = cluster.select_fanout();
    let message = cluster.make_message();
    let forged =
        wire::CertifiedEnvelope { certificate: cluster.make_message().to_wire().certificate, ..message.to_wire() };
    cluster.send_write(forged, &stores);
    cluster.run_for(COMMIT_TIME);
    assert_eq!(cluster.list_write_results(0), [Err(RejectionCode::BadCertificate); 7]);
    assert_eq!(cluster.write_message(&message, &[other_relay]), [Err(RejectionCode::WrongRelay)]);
    let early_message = cluster.make_message_with(EPOCH.next(), TAG.into(), 1);
    assert_eq!(cluster.write_message(&early_message, &stores[..1]), [Err(RejectionCode::BadEpoch)]);

    cluster.run_until(EPOCH.freeze_time());
    assert_eq!(cluster.write_message(&message, &stores[..1]), [Err(RejectionCode::BadEpoch)]);
    assert!(cluster.list_relays().into_iter().all(|relay_id| cluster.list_durable_ids(relay_id).is_empty()));
}

#[test]
fn store_with_a_lost_disk_does_not_reopen_a_frozen_epoch() {
    let mut cluster = Cluster::start();
    let (store, message) = (cluster.list_stores()[0], cluster.make_message());
    cluster.run_past_freeze(EPOCH);
    cluster.replace_disk(store, MemoryDisk::new());
    assert_eq!(cluster.write_message(&message, &[store]), [Err(RejectionCode::NotReady)]);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.write_message(&message, &[store]), [Err(RejectionCode::BadEpoch)]);
}

#[test]
fn write_in_flight_at_the_freeze_is_indexed() {
    let mut cluster = Cluster::start();
    let (stores, message) = (cluster.list_stores(), cluster.make_message());
    cluster.run_until(EPOCH.freeze_time() - Duration::from_millis(1));
    let other_message = cluster.make_message_with(EPOCH, TAG.into(), 1);
    cluster.send_write(other_message.to_wire(), &stores[..4]);
    cluster.send_write(message.to_wire(), &stores[..4]);
    cluster.run_for(Duration::from_secs(1));
    assert!(matches!(cluster.list_write_results(0)[..], [Ok(_), .., Ok(_)]));
    cluster.run_past_freeze(EPOCH);
    cluster.assert_complete(&stores, EPOCH, &[message.envelope().id(), other_message.envelope().id()]);
}

/// Pitfall test (delivery): Expiry bounds the disk and spares younger messages.
#[test]
fn disk_use_levels_off_at_the_retention_and_nothing_younger_is_lost() {
    let retention = Duration::from_secs(180);
    let mut cluster = Cluster::start_with(ClusterPlan { retention_s: 180, ..ClusterPlan::default() });
    let stores = cluster.list_stores();
    let (mut stored, mut used_bytes) = (Vec::new(), Vec::new());
    for epoch in EPOCH.through(Epoch(EPOCH.0 + 9)) {
        cluster.run_until(epoch.end_time() - Duration::from_secs(1));
        stored.push((cluster.get_time(), cluster.store_message(&stores)));
        used_bytes.push(cluster.open_storage(stores[0]).get_used_bytes());
        let durable_ids = cluster.list_durable_ids(stores[0]);
        assert!(stored.iter().all(|(time, id)| durable_ids.contains(id) || *time + retention < cluster.get_time()));
    }
    assert_eq!(used_bytes[9], used_bytes[6]);
    assert_eq!(cluster.read_tag(stores[0], EPOCH).ids, []);
}

#[test]
fn messages_leave_room_for_the_registry_on_a_file_system_that_is_smaller_than_the_budget() {
    const CAPACITY_BYTES: u64 = 2_000_000;
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.disks[&stores[6]].set_capacity(CAPACITY_BYTES);
    for _ in 0..40 {
        let message = cluster.make_message_with(EPOCH, TAG.into(), 60_000);
        assert_eq!(cluster.write_message(&message, &stores[..4]), [Ok(()); 4]);
    }
    cluster.run_past_freeze(EPOCH);
    let free_bytes = cluster.disks[&stores[6]].get_free_bytes().unwrap();
    assert!((CAPACITY_BYTES / 20..CAPACITY_BYTES / 2).contains(&free_bytes), "{free_bytes} bytes are free");
    cluster.disks[&stores[6]].set_capacity(100 * CAPACITY_BYTES);
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(cluster.list_durable_ids(stores[6]).len(), 40);
}
