//! Ten relays on the harness. The test plays a proxy.

mod audit;
mod repair;

use std::time::Duration;

use prost::Message;
use rand::SeedableRng;
use rand::rngs::StdRng;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{reply, stream_reply};
use selkie_protocol::{
    Epoch, MAX_PART_BYTES, PART_UNIT_BYTES, Part, PartLayout, Reassembler, RejectionCode, RelayId, RequestKind,
    seal_request, wire,
};
use selkie_rln::Nullifier;
use selkie_storage::{Disk, DiskFault, MemoryDisk};

use super::scan_stored_shards;
use crate::test_cluster::{Cluster, ClusterPlan, EPOCH, TESTER};

const RETENTION_S: u32 = 300;

fn start_cluster(departures: Vec<(usize, Epoch)>) -> Cluster {
    Cluster::start_with(ClusterPlan { relay_count: 10, retention_s: RETENTION_S, departures, ..ClusterPlan::default() })
}

/// Returns a certified part of the current epoch, and the write for each of `store_ids`.
fn create_part(cluster: &mut Cluster, part_bytes: usize, store_ids: &[RelayId]) -> (Part, Vec<wire::ShardWrite>) {
    let (layout, number) = (PartLayout::new(store_ids.len(), part_bytes).unwrap(), cluster.allocate_number());
    let create_data =
        |index| [number, index as u64].map(u64::to_le_bytes).concat().repeat(layout.shard_bytes() / 16).into();
    let (part, shards) =
        Part::build(cluster.get_time().epoch(), layout, store_ids, (0..store_ids.len()).map(create_data).collect());
    let nullifier = Nullifier::from_bytes(&[1; 32]).unwrap();
    let certificate = cluster.network.certify_ballot(part.create_ballot(nullifier));
    (part, shards.into_iter().map(|shard| part.create_write(shard, nullifier, certificate.clone())).collect())
}

/// Sends `request` to the first relay of `path`, which is a second hop if there are two, and returns the reply.
fn send_request(
    cluster: &mut Cluster,
    path: &[RelayId],
    kind: RequestKind,
    request: &impl Message,
) -> Result<reply::Body, RejectionCode> {
    let (stream_id, key) = (cluster.allocate_number(), cluster.network.get_keys(path[path.len() - 1]).sealing_key());
    let (sealed, mut opener) = seal_request(&key, kind, request, &mut StdRng::seed_from_u64(stream_id)).unwrap();
    let next_relay_id = path.get(1).map(|id| id.0);
    let open = wire::StreamOpen { stream_id, kind: kind.into(), sealed, next_relay_id, ..Default::default() };
    cluster.received.clear();
    cluster.send_frame(TESTER, path[0], Body::StreamOpen(open));
    let mut reassembler = Reassembler::new(1 << 20);
    for _ in 0..200 {
        cluster.run_for(Duration::from_millis(10));
        for (sender, _, mut body) in std::mem::take(&mut cluster.received) {
            if let Body::BulkFragment(fragment) = &body {
                cluster.send_frame(TESTER, sender, Body::BulkAcknowledgement(fragment.sequence));
                let Some(frame) = reassembler.add_fragment(sender, fragment).unwrap() else { continue };
                body = frame.body.unwrap();
            }
            let Body::StreamReply(wire::StreamReply { body: Some(body), .. }) = body else { continue };
            return match body {
                stream_reply::Body::Refusal(refusal) => Err(refusal.code()),
                stream_reply::Body::Reply(reply) => match opener.open_reply(&reply.ciphertext).unwrap() {
                    reply::Body::Refusal(refusal) => Err(refusal.code()),
                    body => Ok(body),
                },
            };
        }
    }
    panic!("the {kind:?} request has no reply after 2 s");
}

fn write_shard(cluster: &mut Cluster, store_id: RelayId, write: &wire::ShardWrite) -> Result<(), RejectionCode> {
    let reply::Body::ShardReceipt(receipt) = send_request(cluster, &[store_id], RequestKind::ShardWrite, write)? else {
        panic!("the reply is no receipt");
    };
    let store = cluster.directory.get_relay(store_id).unwrap();
    Part::from_wire(write.part.as_ref()).unwrap().verify_receipt(store, &receipt).map_err(|rejection| rejection.code)
}

/// Whether the last relay of `path` returns a valid shard of `part`. Otherwise it must say that it has none.
fn has_shard(cluster: &mut Cluster, path: &[RelayId], part: &Part) -> bool {
    match send_request(cluster, path, RequestKind::ShardRead, &part.create_read()) {
        Ok(reply::Body::Shard(shard)) => part.verify_shard(path[path.len() - 1], &shard).map(|()| true).unwrap(),
        Ok(reply::Body::ShardMissing(_)) => false,
        other => panic!("the read has failed with {:?}", other.err()),
    }
}

/// Writes a new part's shard to the first relay.
fn store_part(cluster: &mut Cluster, part_bytes: usize) -> Result<Part, RejectionCode> {
    let ids = cluster.list_relays();
    let (part, writes) = create_part(cluster, part_bytes, &ids);
    write_shard(cluster, ids[0], &writes[0]).map(|()| part)
}

fn count_stored_shards(cluster: &Cluster, store_id: RelayId) -> usize {
    let mut count = 0;
    scan_stored_shards(&cluster.open_storage(store_id), |_, _, _| count += 1).unwrap();
    count
}

fn restart_relay(cluster: &mut Cluster, relay_id: RelayId) {
    cluster.kill_relay(relay_id);
    cluster.start_relay(relay_id);
    cluster.run_for(Duration::from_secs(2));
}

#[test]
fn shard_with_a_receipt_survives_power_losses_and_is_missing_once_it_has_expired() {
    let mut cluster = start_cluster(Vec::new());
    let (ids, part) = (cluster.list_relays(), store_part(&mut cluster, MAX_PART_BYTES).unwrap());
    restart_relay(&mut cluster, ids[0]);
    assert!(has_shard(&mut cluster, &ids[..1], &part) && !has_shard(&mut cluster, &ids[1..2], &part));
    let later_part = store_part(&mut cluster, PART_UNIT_BYTES).unwrap();
    cluster.run_until(EPOCH.freeze_time() + Duration::from_secs(12));
    assert_eq!(cluster.open_storage(ids[0]).list("shard-index-v1").unwrap(), [EPOCH.0]);
    restart_relay(&mut cluster, ids[0]);
    let expiry_time = part.get_expiry_time(cluster.network.network.parameters());
    cluster.run_until(expiry_time - Duration::from_secs(2));
    assert!(has_shard(&mut cluster, &ids[..1], &later_part) && has_shard(&mut cluster, &[ids[1], ids[0]], &part));

    cluster.run_until(expiry_time + Duration::from_secs(12));
    assert!(!has_shard(&mut cluster, &ids[..1], &part));
    assert!(cluster.disks[&ids[0]].list_files().unwrap().iter().all(|(name, _)| !name.starts_with("shard")));
}

#[test]
fn one_certificate_buys_one_shard_of_its_size_at_each_named_store_until_the_freeze() {
    let mut cluster = start_cluster(Vec::new());
    let (ids, store_id) = (cluster.list_relays(), cluster.list_relays()[0]);
    let (_, writes) = create_part(&mut cluster, PART_UNIT_BYTES, &[store_id; 10]);
    let (_, other_writes) = create_part(&mut cluster, PART_UNIT_BYTES, &ids);
    let (_, short_tree_writes) = create_part(&mut cluster, PART_UNIT_BYTES, &ids[..6]);
    let mut larger = other_writes[0].clone();
    larger.shard.as_mut().unwrap().data = vec![0; 100_000].into();
    let uncertified = wire::ShardWrite { certificate: writes[0].certificate.clone(), ..other_writes[0].clone() };
    for (write, expected) in [
        (&other_writes[1], RejectionCode::Malformed),
        (&short_tree_writes[0], RejectionCode::Malformed),
        (&larger, RejectionCode::Malformed),
        (&uncertified, RejectionCode::BadCertificate),
    ] {
        assert_eq!(write_shard(&mut cluster, store_id, write), Err(expected));
    }
    for (index, write) in writes.iter().enumerate() {
        assert_eq!(write_shard(&mut cluster, store_id, write), Ok(()));
        if index == 4 {
            restart_relay(&mut cluster, store_id);
        }
    }
    cluster.run_until(EPOCH.freeze_time());
    assert_eq!(write_shard(&mut cluster, store_id, &other_writes[0]), Err(RejectionCode::BadEpoch));
    assert_eq!(count_stored_shards(&cluster, store_id), 1);
}

#[test]
fn failed_sync_gives_no_receipt_and_the_retry_does() {
    let mut cluster = start_cluster(Vec::new());
    let ids = cluster.list_relays();
    let (part, writes) = create_part(&mut cluster, PART_UNIT_BYTES, &ids);
    cluster.disks[&ids[0]].set_fault(Some(DiskFault::SyncFails));
    assert_eq!(write_shard(&mut cluster, ids[0], &writes[0]), Err(RejectionCode::DiskFailure));
    cluster.disks[&ids[0]].set_fault(None);
    assert_eq!(write_shard(&mut cluster, ids[0], &writes[0]), Ok(()));
    restart_relay(&mut cluster, ids[0]);
    assert!(has_shard(&mut cluster, &ids[..1], &part));
}

#[test]
fn full_file_system_is_refused_as_storage_full() {
    let mut cluster = start_cluster(Vec::new());
    cluster.disks[&cluster.list_relays()[0]].set_fault(Some(DiskFault::Full));
    assert_eq!(store_part(&mut cluster, PART_UNIT_BYTES), Err(RejectionCode::StorageFull));
}

#[test]
fn damaged_index_is_rebuilt_and_only_the_damaged_shard_is_missing() {
    let mut cluster = start_cluster(Vec::new());
    let (store_id, parts) =
        (cluster.list_relays()[0], [0; 2].map(|_| store_part(&mut cluster, PART_UNIT_BYTES).unwrap()));
    cluster.run_until(EPOCH.freeze_time() + Duration::from_secs(12));
    for (kind, offset) in [("shards-v1", 1000), ("shard-index-v1", 50)] {
        let name = selkie_storage::SegmentId { kind, number: EPOCH.0 }.to_string();
        cluster.disks[&store_id].write_at(&name, offset, &[0xaa; 8]).unwrap();
    }
    assert_eq!(parts.map(|part| has_shard(&mut cluster, &[store_id], &part)), [false, true]);
    cluster.replace_disk(store_id, MemoryDisk::new());
    cluster.run_for(Duration::from_secs(2));
    assert!(!has_shard(&mut cluster, &[store_id], &parts[1]));
}

/// A reader takes `ShardMissing` as final.
#[test]
fn shard_behind_a_transient_read_error_is_refused_and_not_missing() {
    let mut cluster = start_cluster(Vec::new());
    let (store_id, part) = (cluster.list_relays()[0], store_part(&mut cluster, PART_UNIT_BYTES).unwrap());
    cluster.disks[&store_id].mark_bad_sector(&repair::get_log_name(&part), 5000);
    // The second read finds an index that was rebuilt without the shard.
    for _ in 0..2 {
        let reply = send_request(&mut cluster, &[store_id], RequestKind::ShardRead, &part.create_read());
        assert_eq!(reply.err(), Some(RejectionCode::DiskFailure));
        restart_relay(&mut cluster, store_id);
    }
    assert!(send_request(&mut cluster, &[store_id], RequestKind::ShardRead, &part.create_read()).is_err());
    cluster.disks[&store_id].clear_bad_sectors();
    cluster.run_until(EPOCH.freeze_time() + Duration::from_secs(12));
    assert!(has_shard(&mut cluster, &[store_id], &part));
}

#[test]
fn full_disk_refuses_large_parts_then_small_ones_and_no_text_even_after_a_restart() {
    let mut cluster = start_cluster(Vec::new());
    let store_id = cluster.list_relays()[0];
    cluster.disk_budget_bytes = 6_000_000;
    restart_relay(&mut cluster, store_id);
    let fill_disk = |cluster: &mut Cluster, part_bytes| {
        let mut results = (0..200).map(|_| store_part(cluster, part_bytes));
        results.position(|result| result.is_err_and(|code| code == RejectionCode::StorageFull)).unwrap()
    };
    assert!(fill_disk(&mut cluster, MAX_PART_BYTES) >= 3 && fill_disk(&mut cluster, PART_UNIT_BYTES) >= 40);
    restart_relay(&mut cluster, store_id);
    assert_eq!(fill_disk(&mut cluster, MAX_PART_BYTES), 0);
    let tag = (0..=u8::MAX)
        .map(|byte| selkie_protocol::Tag::from([byte; 16]))
        .find(|tag| cluster.network.roster().get_stores(tag.prefix()).contains(store_id));
    let message = cluster.make_message_with(EPOCH, tag.unwrap(), 16_000);
    assert_eq!(cluster.write_message(&message, &[store_id]), [Ok(())]);
}

#[test]
fn departed_relay_serves_its_shards_and_reports_them_until_they_expire() {
    let mut cluster = start_cluster(vec![(0, EPOCH.next())]);
    let (ids, store_id) = (cluster.list_relays(), cluster.list_stores()[0]);
    let (part, writes) = create_part(&mut cluster, PART_UNIT_BYTES, &ids);
    let index = ids.iter().position(|&id| id == store_id).unwrap();
    assert_eq!(write_shard(&mut cluster, store_id, &writes[index]), Ok(()));
    let expiry_time = part.get_expiry_time(cluster.network.network.parameters());
    cluster.run_until(expiry_time - Duration::from_secs(2));
    assert!(has_shard(&mut cluster, &[ids[(index + 1) % 10], store_id], &part));
    assert_eq!(cluster.get_relay(store_id).get_shard_status().first_epoch, Some(EPOCH));
    cluster.run_until(expiry_time + Duration::from_secs(12));
    assert_eq!(cluster.get_relay(store_id).get_shard_status().first_epoch, None);
}

#[test]
fn fast_clocks_delete_no_shard_while_the_lease_is_not_extended() {
    let plan = ClusterPlan { relay_count: 10, lease_end_epoch: Epoch(EPOCH.0 + 60), ..ClusterPlan::default() };
    let mut cluster = Cluster::start_with(plan);
    let (ids, part) = (cluster.list_relays(), store_part(&mut cluster, PART_UNIT_BYTES).unwrap());
    for skew in [Duration::from_hours(8 * 24), Duration::ZERO] {
        ids.iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
        cluster.clock_skews.extend(ids.iter().map(|&relay_id| (relay_id, skew)));
        ids.iter().for_each(|&relay_id| cluster.start_relay(relay_id));
        cluster.run_for(Duration::from_secs(25));
    }
    assert!(has_shard(&mut cluster, &ids[..1], &part));
}
