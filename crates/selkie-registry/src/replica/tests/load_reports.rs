//! Relays that are slow or lower their own capacity, without the operator.

use std::time::Duration;

use selkie_protocol::wire::{self, registry_message};
use tokio::time::sleep;

use super::cluster::Cluster;
use super::forks::send_body;

/// Has each of `senders` repeat `report` to every replica for `duration_s`.
async fn repeat_report(cluster: &Cluster, senders: &[usize], report: &wire::LoadReport, duration_s: u64) {
    for _ in 0..duration_s.div_ceil(4) {
        for (&from, to) in senders.iter().flat_map(|from| (0..5).map(move |to| (from, to))) {
            send_body(cluster, from, to, registry_message::Body::LoadReport(report.clone()));
        }
        sleep(Duration::from_secs(4)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn slow_relay_is_marked_within_seconds_then_halved_and_a_relay_lowers_only_its_own_limit() {
    let cluster = Cluster::start().await;
    let [slow_id, modest_id] = [8, 7].map(|index| cluster.get_keys(index).relay_id());
    let list_marks = || cluster.get_chain().last().unwrap().marked_relay_ids.clone();
    let list_bandwidths = || {
        let directory = cluster.get_directory();
        [slow_id, modest_id].map(|id| directory.get_relay(id).unwrap().get_credited_capacity().bandwidth_kbit_s)
    };
    let own_limit = Some(wire::Capacity { bandwidth_kbit_s: 3000, ..wire::Capacity::DEFAULT });
    let report = wire::LoadReport { slow_relay_ids: vec![slow_id.0], ..Default::default() };
    repeat_report(&cluster, &[7], &wire::LoadReport { own_limit, ..report.clone() }, 70).await;
    assert_eq!((list_marks(), list_bandwidths()), (vec![], [100_000, 3000]));

    repeat_report(&cluster, &[0, 5, 6], &report, 4).await;
    assert_eq!(list_marks(), [slow_id]);
    repeat_report(&cluster, &[0, 5, 6], &report, 370).await;
    assert_eq!(list_bandwidths(), [50_000, 3000]);
    // A limit rises only once a day.
    repeat_report(
        &cluster,
        &[7],
        &wire::LoadReport { own_limit: Some(wire::Capacity::DEFAULT), ..Default::default() },
        400,
    )
    .await;
    assert_eq!((list_marks(), list_bandwidths()), (vec![], [50_000, 3000]));
}
