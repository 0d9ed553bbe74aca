//! Evidence between relays, and the nullifiers that slashed members cannot use.

use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, chain_message, registry_request};
use selkie_protocol::{Epoch, Evidence, MESSAGE_LIMIT};
use selkie_rln::{ExternalNullifier, Nullifier, Share, Signal};
use selkie_storage::{Disk, MemoryDisk};

use super::cluster::{Cluster, REPLICA_COUNT, SECOND, START_EPOCH};
use super::registry::make_secret;
use super::signatures::make_restored_snapshot;
use crate::chain::evidence_pool::{MAX_REPORTS_PER_ORIGIN, hash_report};

fn make_evidence(number: u64) -> Evidence {
    let make_share = |text: &str| {
        let x = Signal::derive(text, &[]);
        Share { x, y: make_secret(number).compute_share(&ExternalNullifier::derive("test", &[]), 0, x).1 }
    };
    Evidence::new(make_share("first"), make_share("second")).unwrap()
}

fn report_offender(cluster: &mut Cluster, index: usize, number: u64) {
    let node = &mut cluster.nodes[index];
    node.chain.report_evidence(&mut node.context, make_evidence(number));
}

fn compute_nullifier(cluster: &Cluster, number: u64, epoch: Epoch, message_id: u16) -> Nullifier {
    make_secret(number).compute_nullifier(&cluster.network.network.id.derive_external_nullifier(epoch), message_id)
}

/// Waits until the relays that `is_selected` selects block member `number` in the current epoch.
#[track_caller]
fn wait_until_blocked(cluster: &mut Cluster, seconds: u32, number: u64, is_selected: impl Fn(usize) -> bool) {
    let epoch = cluster.get_time().epoch();
    let nullifier = compute_nullifier(cluster, number, epoch, 0);
    cluster.run_until_all(seconds * SECOND, |index, chain| !is_selected(index) || chain.is_blocked(epoch, &nullifier));
}

fn count_submissions(cluster: &Cluster) -> usize {
    cluster.calls.iter().filter(|(_, request)| matches!(request, registry_request::Body::Slash(_))).count()
}

#[test]
fn a_slashed_member_is_blocked_in_every_epoch_that_accepts_a_root_with_it() {
    let mut cluster = Cluster::start(6);
    cluster.add_member(1);
    // The next epoch's root is already fixed, and contains the member.
    cluster.skip_to(START_EPOCH.end_time() - 5 * SECOND);
    cluster.registry.slash_member(&make_secret(1));
    cluster.publish_checkpoint(false);
    cluster.run_for(SECOND);
    let assert_blocked = |cluster: &Cluster, epoch| {
        for message_id in 0..MESSAGE_LIMIT {
            assert!(cluster.nodes[5].chain.is_blocked(epoch, &compute_nullifier(cluster, 1, epoch, message_id)));
            assert!(!cluster.nodes[5].chain.is_blocked(epoch, &compute_nullifier(cluster, 0, epoch, message_id)));
        }
    };
    START_EPOCH.through(START_EPOCH.next()).for_each(|epoch| assert_blocked(&cluster, epoch));
    assert!(
        cluster.nodes[5].chain.check_root(START_EPOCH.next().next(), &cluster.registry.trees[2].get_root()).is_err()
    );

    for is_wiped in [false, true] {
        if is_wiped {
            cluster.disks[5] = MemoryDisk::new().into();
        }
        cluster.restart_node(5);
        cluster.run_until_all(SECOND, |_, chain| chain.is_caught_up());
        START_EPOCH.through(START_EPOCH.next()).for_each(|epoch| assert_blocked(&cluster, epoch));
    }
}

#[test]
fn a_slashed_member_loses_its_old_connections_and_gets_no_new_one_for_a_day() {
    let mut cluster = Cluster::start(5);
    let (network_id, relay_id) = (cluster.network.network.id, cluster.nodes[0].context.id);
    let compute_admission = |cluster: &Cluster| {
        make_secret(0).compute_nullifier(
            &network_id.derive_admission_scope(relay_id, cluster.get_time().hour()).external_nullifier,
            1,
        )
    };
    let old_admission = compute_admission(&cluster);
    cluster.skip_to(cluster.get_time() + 5 * 3600 * SECOND);
    cluster.registry.slash_member(&make_secret(0));
    cluster.publish_checkpoint(false);
    cluster.run_for(SECOND);
    assert!(cluster.nodes[0].chain.take_blocked_admissions().contains(&old_admission));

    cluster.skip_to(cluster.get_time() + 23 * 3600 * SECOND);
    cluster.restart_node(0);
    cluster.run_for(SECOND);
    assert!(cluster.nodes[0].chain.is_admission_blocked(&compute_admission(&cluster)));
}

#[test]
fn evidence_reaches_every_relay_at_once_and_the_registry_once() {
    let mut cluster = Cluster::start(30);
    report_offender(&mut cluster, 20, 0);
    wait_until_blocked(&mut cluster, 1, 0, |_| true);
    cluster.run_for(SECOND);
    assert!(cluster.registry.has_changes());
    cluster.publish_checkpoint(false);
    cluster.run_for(15 * SECOND);
    assert_eq!(count_submissions(&cluster), 1);
}

#[test]
fn a_side_without_the_registry_blocks_the_offender_through_restarts_and_reports_it_after_the_heal() {
    let mut cluster = Cluster::start(12);
    let is_cut_off = |index| index > REPLICA_COUNT;
    cluster.partition(is_cut_off);
    report_offender(&mut cluster, 11, 0);
    wait_until_blocked(&mut cluster, 1, 0, is_cut_off);

    cluster.skip_to(cluster.get_time() + 600 * SECOND);
    (REPLICA_COUNT + 1..12).for_each(|index| cluster.restart_node(index));
    wait_until_blocked(&mut cluster, 1, 0, is_cut_off);
    assert!(!cluster.registry.has_changes());

    cluster.heal();
    wait_until_blocked(&mut cluster, 1, 0, |_| true);
    cluster.run_for(4 * SECOND);
    assert!(cluster.registry.has_changes());
}

#[test]
fn evidence_outlives_its_origin() {
    let mut cluster = Cluster::start(20);
    cluster.partition(|index| index >= 18);
    report_offender(&mut cluster, 19, 0);
    wait_until_blocked(&mut cluster, 1, 0, |index| index == 18);
    cluster.heal();
    cluster.partition(|index| index == 19);
    wait_until_blocked(&mut cluster, 10, 0, |_| true);
    cluster.run_for(10 * SECOND);
    assert!(cluster.registry.has_changes());
}

#[test]
fn a_replica_that_drops_or_refuses_evidence_does_not_suppress_it() {
    let mut cluster = Cluster::start(6);
    let mut liar = None;
    cluster.filter = Box::new(move |_, to, body| match body {
        Body::Registry(wire::RegistryMessage { body: Some(wire::registry_message::Body::Call(mut call)) }) => {
            if *liar.get_or_insert(to) == to {
                call.request = Some(wire::RegistryRequest {
                    body: Some(registry_request::Body::Slash(make_evidence(99).to_wire())),
                });
            }
            Some(Body::Registry(wire::RegistryMessage { body: Some(wire::registry_message::Body::Call(call)) }))
        }
        body => Some(body),
    });
    report_offender(&mut cluster, 5, 0);
    cluster.run_for(4 * SECOND);
    assert!(cluster.registry.has_changes());
}

#[test]
fn evidence_against_nobody_is_dropped_after_two_refusals() {
    let mut cluster = Cluster::start(5);
    report_offender(&mut cluster, 4, 99);
    cluster.run_for(30 * SECOND);
    assert_eq!(count_submissions(&cluster), 2 * 5);

    cluster.skip_to(cluster.get_time() + 600 * SECOND);
    cluster.publish_checkpoint(false);
    cluster.run_for(SECOND);
    cluster.skip_to(cluster.get_time() + 600 * SECOND);
    cluster.run_for(SECOND);
    let epoch = cluster.get_time().epoch();
    assert!(cluster.nodes.iter().all(|node| !node.chain.is_blocked(epoch, &compute_nullifier(&cluster, 99, epoch, 0))));
}

#[test]
fn invalid_reports_from_a_liar_are_bounded_and_wait_behind_real_evidence() {
    let mut cluster = Cluster::start(5);
    let (network, liar_id, honest_id) =
        (cluster.network.clone(), cluster.nodes[1].context.id, cluster.nodes[2].context.id);
    let sign_report = |signer: usize, origin: selkie_protocol::RelayId, number| {
        let signature = network.relay_keys[signer].sign_digest(&hash_report(&network.network.id, &make_secret(number)));
        wire::EvidenceReport { evidence: Some(make_evidence(number).to_wire()), origin: origin.0, signature }
    };
    let invalid_reports: Vec<_> =
        (100..).take(MAX_REPORTS_PER_ORIGIN + 100).map(|number| sign_report(1, liar_id, number)).collect();
    let pages = invalid_reports
        .chunks(256)
        .map(<[_]>::to_vec)
        .chain([vec![sign_report(1, honest_id, 99)], vec![sign_report(2, honest_id, 0)]]);
    for reports in pages {
        cluster.deliver_chain_message(1, 0, chain_message::Body::Evidence(wire::EvidenceReports { reports }));
    }

    let nullifier = compute_nullifier(&cluster, 0, START_EPOCH, 0);
    let chain = &mut cluster.nodes[0].chain;
    assert_eq!([liar_id, honest_id].map(|origin| chain.evidence.count_reports(origin)), [MAX_REPORTS_PER_ORIGIN, 1]);
    let batch = chain.blocklist.start_batch().unwrap();
    chain.blocklist.finish_batch(batch.compute_nullifiers());
    assert!(chain.is_blocked(START_EPOCH, &nullifier));
}

/// The files hold a snapshot at height 2, the history before it, the slashing of member 1 at height 3, and evidence
/// against member 0.
#[test]
fn version_1_chain_and_evidence_load_without_help_from_peers() {
    const FIXTURES: [(&str, &[u8]); 2] = [
        ("chain-0.seg", include_bytes!("fixtures/chain-0.seg")),
        ("evidence-0.seg", include_bytes!("fixtures/evidence-0.seg")),
    ];
    let (mut cluster, disk) = (Cluster::start(6), MemoryDisk::new());
    for (name, content) in FIXTURES {
        disk.write_at(name, 0, content).and_then(|()| disk.sync(name)).unwrap();
    }
    cluster.disks[5] = disk.into();
    cluster.partition(|index| index == 5);
    cluster.restart_node(5);
    assert_eq!(cluster.nodes[5].chain.get_height(), 3);
    assert!(cluster.nodes[5].chain.check_root(START_EPOCH, &cluster.registry.trees[1].get_root()).is_ok());
    for number in [0, 1] {
        wait_until_blocked(&mut cluster, 1, number, |index| index == 5);
    }
}

#[test]
fn evidence_after_a_damaged_record_is_kept() {
    let mut cluster = Cluster::start(6);
    cluster.add_member(1);
    cluster.run_for(SECOND);
    cluster.partition(|index| index == 5);
    for number in [0, 1] {
        report_offender(&mut cluster, 5, number);
        cluster.run_for(SECOND);
    }
    cluster.disks[5].flip_bit("evidence-0.seg", 50 * 8);
    cluster.restart_node(5);
    wait_until_blocked(&mut cluster, 1, 1, |index| index == 5);
}

#[test]
fn evidence_outlives_the_disk_of_its_origin_and_a_restart_of_every_relay() {
    let mut cluster = Cluster::start(9);
    cluster.partition(|index| index >= REPLICA_COUNT);
    report_offender(&mut cluster, 8, 0);
    cluster.run_for(2 * SECOND);
    cluster.disks[8] = MemoryDisk::new().into();
    (0..9).for_each(|index| cluster.restart_node(index));
    cluster.heal();
    cluster.run_for(10 * SECOND);
    assert!(cluster.registry.has_changes());
}

#[test]
fn evidence_that_the_registry_has_answered_is_submitted_again_after_a_restore() {
    let mut cluster = Cluster::start(9);
    report_offender(&mut cluster, 8, 99);
    cluster.run_for(30 * SECOND);
    let settled_count = count_submissions(&cluster);
    let restored = make_restored_snapshot(&cluster, &cluster.network.operator_keys);
    for index in 0..9 {
        cluster.deliver_chain_message(index, index, chain_message::Body::Snapshot(restored.clone()));
    }
    cluster.run_for(30 * SECOND);
    assert_eq!(count_submissions(&cluster), 2 * settled_count);

    // The restored registry has refused it too, but an unlisted offender may still register.
    let node = &mut cluster.nodes[8];
    let (directory, head_time) = (node.chain.get_directory().clone(), node.context.now + 3600 * SECOND);
    node.chain.evidence.handle_timeout(&mut node.context, &directory, &mut node.chain.blocklist, head_time);
    cluster.run_for(SECOND);
    assert_eq!(count_submissions(&cluster), 2 * settled_count + 1);
}

#[test]
fn evidence_that_was_unreadable_at_two_starts_is_reported_later() {
    let mut cluster = Cluster::start(7);
    cluster.partition(|index| index == 6);
    for number in 0..2 {
        report_offender(&mut cluster, 6, number);
        cluster.run_for(SECOND);
        cluster.disks[6].mark_bad_sector("evidence-0.seg", 0);
        cluster.restart_node(6);
    }
    cluster.run_for(10 * SECOND);
    cluster.disks[6].clear_bad_sectors();
    wait_until_blocked(&mut cluster, 25, 0, |index| index == 6);
    cluster.run_for(SECOND);
    assert!(cluster.disks[6].list_files().unwrap().iter().all(|(name, _)| !name.contains("unreadable")));
    cluster.restart_node(6);
    cluster.heal();
    (0..2).for_each(|number| wait_until_blocked(&mut cluster, 2, number, |_| true));
}
