//! Turns a target into relays, in the same way on every machine.

use std::cmp::Reverse;
use std::time::Duration;

use rand::Rng;

use super::roster::fetch_status;
use crate::history::{RelayIndex, TimeMs, convert_seconds};
use crate::phones::retry_until_success;
use crate::run::Run;
use crate::workload::Target;

/// If the registry has no leader for this long, `registry_leader` selects nobody.
const LEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// A split run estimates the traffic from this much of the schedule.
const TRAFFIC_WINDOW_MS: TimeMs = 2_000;

/// Returns the relays that `target` selects at `at_s`, which is now.
pub async fn resolve_target(run: &Run, target: &Target, at_s: f64, mut rng: impl Rng) -> Vec<RelayIndex> {
    let plan = run.get_plan();
    let relays = plan.list_relays_at(at_s);
    match target {
        Target::RegistryLeader => {
            let leader = retry_until_success(|| async { find_leader(run).await.ok_or(()) });
            tokio::time::timeout(LEADER_TIMEOUT, leader).await.into_iter().collect()
        }
        Target::Busiest(count) => {
            let traffic = match run.testbed.shard.get_machine_count() {
                1 => measure_traffic(run).await,
                _ => estimate_traffic(run, convert_seconds(at_s)),
            };
            let mut relays = relays;
            relays.sort_by_key(|relay| Reverse(traffic[*relay as usize]));
            relays.truncate(*count as usize);
            relays
        }
        _ => plan.select_targets(target, &relays, &mut rng).expect("the other targets depend only on the plan"),
    }
}

async fn find_leader(run: &Run) -> Option<RelayIndex> {
    let (_, status) = fetch_status(&run.testbed).await.ok()?;
    run.testbed.find_relay(selkie_protocol::RelayId(status.leader_id?))
}

/// Returns the bytes that each running relay has just sent.
async fn measure_traffic(run: &Run) -> Vec<u64> {
    let mut traffic = Vec::new();
    for relay in run.fleet.list_relays() {
        let host = run.fleet.lock_host(relay).await;
        traffic.push(host.get_status().map_or(0, |_| host.meter.get_recent_bytes()));
    }
    traffic
}

/// Returns the payload bytes that each relay has just had to store and push. All other traffic is even.
fn estimate_traffic(run: &Run, time_ms: TimeMs) -> Vec<u64> {
    let testbed = &run.testbed;
    let (mut traffic, directory) = (vec![0; testbed.relays.len()], testbed.network.plan_first_directory());
    for message in
        run.schedule.iter().filter(|message| (time_ms - TRAFFIC_WINDOW_MS..time_ms).contains(&message.time_ms))
    {
        let epoch = run.clock.get_timestamp(message.time_ms).epoch();
        let roster = directory.get_roster(epoch).expect("the first roster has no end");
        let stores = roster.get_stores(testbed.keys.derive_invite(message.channel).derive_tag(epoch).prefix());
        let copy_count = 1 + testbed.plan.topology.subscribers[message.channel as usize].len() as u64;
        for relay in stores.ids().filter_map(|relay_id| testbed.find_relay(relay_id)) {
            traffic[relay as usize] += copy_count * u64::from(message.size);
        }
    }
    traffic
}
