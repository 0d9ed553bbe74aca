//! Whole relays that start with wrong wall clocks.

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Epoch, RelayId, Timestamp};

use crate::test_cluster::{Cluster, ClusterPlan, EPOCH};

const EIGHT_HOURS: Duration = Duration::from_hours(8);
const EIGHT_DAYS: Duration = Duration::from_hours(8 * 24);

fn start_relays(cluster: &mut Cluster, relay_ids: &[RelayId]) {
    for &relay_id in relay_ids {
        cluster.start_relay(relay_id);
    }
    cluster.run_for(Duration::from_secs(5));
}

fn kill_relays(cluster: &mut Cluster, relay_ids: &[RelayId]) {
    for &relay_id in relay_ids {
        cluster.kill_relay(relay_id);
    }
}

fn assert_network_time(cluster: &Cluster, relay_ids: &[RelayId]) {
    for &relay_id in relay_ids {
        let error_ms = cluster.get_relay(relay_id).get_time().0.abs_diff(cluster.get_time().0);
        assert!(error_ms < 200 && cluster.is_storing(relay_id), "relay {relay_id} has error_ms {error_ms}");
    }
}

#[test]
fn first_relays_of_a_restarting_network_with_fast_clocks_delete_and_freeze_nothing() {
    for skew in [EIGHT_DAYS, EIGHT_HOURS] {
        let mut cluster = Cluster::start();
        let (stores, mut relays) = (cluster.list_stores(), cluster.list_relays());
        relays.sort_by_key(|relay_id| !stores.contains(relay_id));
        let message_id = cluster.store_message(&stores);
        cluster.run_past_freeze(EPOCH);
        kill_relays(&mut cluster, &relays);

        cluster.clock_skews.extend([(relays[0], skew), (relays[1], skew)]);
        start_relays(&mut cluster, &relays[..3]);
        start_relays(&mut cluster, &relays[3..]);
        assert_eq!(cluster.count_copies(message_id), stores.len());
        assert_network_time(&cluster, &relays);
        assert!(relays.iter().all(|&relay_id| cluster.get_relay(relay_id).get_heartbeat().is_voting));
    }
}

#[test]
fn minority_side_keeps_its_time_through_wrong_clocks_and_a_restart() {
    let mut cluster = Cluster::start();
    let side = &cluster.list_relays()[..3];
    cluster.set_partition(side);
    cluster.clock_skews.extend(side.iter().map(|&relay_id| (relay_id, EIGHT_DAYS)));
    cluster.run_for(Duration::from_secs(30));
    cluster.kill_relay(side[0]);
    start_relays(&mut cluster, &side[..1]);
    assert_network_time(&cluster, side);
}

#[test]
fn bare_majority_with_a_wrong_clock_starts_once_it_is_corrected() {
    let mut cluster = Cluster::start();
    let relays = cluster.list_relays();
    kill_relays(&mut cluster, &relays);
    let majority = &relays[..5];
    cluster.clock_skews.extend(majority[..3].iter().map(|&relay_id| (relay_id, EIGHT_HOURS)));
    start_relays(&mut cluster, majority);
    assert!(!majority.iter().any(|&relay_id| cluster.is_storing(relay_id)));
    cluster.clock_skews.clear();
    cluster.run_for(Duration::from_secs(2));
    assert_network_time(&cluster, majority);
}

/// Six of nine relays run 20 minutes past the last checkpoint. All then restart with clocks at that checkpoint, and
/// `wiped_count` of the six on empty disks. Also returns the network time at which the six stopped.
fn restart_with_slow_clocks(wiped_count: usize) -> (Cluster, Timestamp) {
    let mut cluster = Cluster::start();
    let relays = cluster.list_relays();
    // No checkpoint follows the first, as in an outage of the registry. Clearing the skews sets all clocks back.
    kill_relays(&mut cluster, &relays);
    cluster.clock_skews.extend(relays.iter().map(|&relay_id| (relay_id, Duration::from_mins(20))));
    start_relays(&mut cluster, &relays[3..]);
    cluster.run_for(Duration::from_secs(70));
    let stop_time = cluster.get_relay(relays[3]).get_time();
    kill_relays(&mut cluster, &relays[3..]);

    cluster.clock_skews.clear();
    cluster.disks.extend(relays[3..3 + wiped_count].iter().map(|&relay_id| (relay_id, Arc::default())));
    start_relays(&mut cluster, &relays[..5]);
    start_relays(&mut cluster, &relays[5..]);
    (cluster, stop_time)
}

#[test]
fn network_that_restarts_with_slow_clocks_resumes_after_its_last_frozen_epoch() {
    let (cluster, stop_time) = restart_with_slow_clocks(0);
    for relay_id in cluster.list_relays() {
        let time = cluster.get_relay(relay_id).get_time();
        assert!((stop_time..stop_time + Duration::from_secs(70)).contains(&time), "{time:?} after {stop_time:?}");
        assert!(cluster.is_storing(relay_id));
    }
}

#[test]
fn repeated_restarts_with_slow_clocks_do_not_move_the_network_time_ahead() {
    let (mut cluster, _) = restart_with_slow_clocks(0);
    let relays = cluster.list_relays();
    for run_duration_s in [10, 25, 25, 60, 10] {
        cluster.run_for(Duration::from_secs(run_duration_s));
        let (stop_time, true_stop_time) = (cluster.get_relay(relays[0]).get_time(), cluster.get_time());
        kill_relays(&mut cluster, &relays);
        start_relays(&mut cluster, &relays);
        let max_time = stop_time + cluster.get_time().duration_since(true_stop_time) + Duration::from_secs(1);
        let time = cluster.get_relay(relays[0]).get_time();
        assert!((stop_time..max_time).contains(&time), "{time:?} after {stop_time:?}");
    }
}

#[test]
fn restart_with_clocks_set_back_by_seconds_stays_in_the_epoch() {
    let mut cluster = Cluster::start();
    let relays = cluster.list_relays();
    let step = Duration::from_secs(30);
    kill_relays(&mut cluster, &relays);
    cluster.clock_skews.extend(relays.iter().map(|&relay_id| (relay_id, step)));
    start_relays(&mut cluster, &relays);
    cluster.run_until(EPOCH.end_time() + Duration::from_secs(5) - step);
    assert_eq!(cluster.get_relay(relays[0]).get_time().epoch(), EPOCH.next());
    kill_relays(&mut cluster, &relays);

    cluster.clock_skews.clear();
    start_relays(&mut cluster, &relays);
    let open_epochs = cluster.get_relay(relays[0]).get_time().open_epochs();
    assert!(open_epochs.contains(&EPOCH.next()), "the network time is back in {open_epochs:?}");
}

#[test]
fn majority_with_slow_clocks_and_old_disks_keeps_the_network_time() {
    let (cluster, stop_time) = restart_with_slow_clocks(2);
    let time = cluster.get_relay(cluster.list_relays()[0]).get_time();
    assert!(time >= stop_time, "the network time is back at {time:?} from {stop_time:?}");
}

#[test]
fn two_running_relays_keep_the_time_of_a_majority_that_restarts_with_slow_clocks() {
    let mut cluster = Cluster::start();
    let (relays, skew) = (cluster.list_relays(), Duration::from_secs(200));
    let (running, restarted) = relays.split_at(2);
    kill_relays(&mut cluster, &relays);
    cluster.clock_skews.extend(relays.iter().map(|&relay_id| (relay_id, skew)));
    start_relays(&mut cluster, &relays);
    kill_relays(&mut cluster, restarted);
    cluster.run_for(skew);

    // The majority's wall clocks have stood still, and it elects a time before it reaches the running relays.
    cluster.clock_skews.retain(|relay_id, _| running.contains(relay_id));
    cluster.set_partition(running);
    start_relays(&mut cluster, restarted);
    cluster.set_partition(&[]);
    cluster.run_for(Duration::from_secs(80));
    for relay_id in relays {
        // The slow wall clocks steer the network time by 0.1 s per second.
        let error_ms = cluster.get_relay(relay_id).get_time().0.abs_diff((cluster.get_time() + skew).0);
        assert!(error_ms < 10_000 && cluster.is_storing(relay_id), "relay {relay_id} has error_ms {error_ms}");
    }
}

#[test]
fn one_current_disk_keeps_the_network_time() {
    let [with_two_disks, with_one_disk] = [4, 5].map(|wiped_count| {
        let (cluster, stop_time) = restart_with_slow_clocks(wiped_count);
        cluster.get_relay(cluster.list_relays()[0]).get_time() >= stop_time
    });
    assert!(with_two_disks);
    assert!(with_one_disk, "the network time is back");
}

#[test]
fn wiped_relay_that_waits_for_a_network_with_slow_clocks_counts_the_last_open_epoch_as_lost() {
    let (mut cluster, _) = restart_with_slow_clocks(0);
    let relays = cluster.list_relays();
    let last_epoch = cluster.get_relay(relays[0]).get_time().epoch();
    kill_relays(&mut cluster, &relays);
    cluster.disks.insert(relays[0], Arc::default());
    start_relays(&mut cluster, &relays[..1]);
    cluster.run_for(Duration::from_mins(3));
    start_relays(&mut cluster, &relays[1..]);
    let lost_epoch = cluster.open_storage(relays[0]).list("lost").unwrap().pop();
    assert!(lost_epoch >= Some(last_epoch.0), "{lost_epoch:?} is before {last_epoch}");
}

#[test]
fn majority_that_restarts_with_fast_clocks_takes_the_time_of_the_running_relays() {
    for (skew, link_delay_s) in [(EIGHT_DAYS, 0), (EIGHT_DAYS, 6), (Duration::from_mins(20), 1)] {
        let mut cluster =
            Cluster::start_with(ClusterPlan { lease_end_epoch: Epoch(EPOCH.0 + 60), ..Default::default() });
        let (relays, stores) = (cluster.list_relays(), cluster.list_stores());
        let (message_id, (running, restarted)) = (cluster.store_message(&stores), relays.split_at(2));
        kill_relays(&mut cluster, restarted);
        cluster.clock_skews.extend(restarted.iter().map(|&relay_id| (relay_id, skew)));
        cluster.set_partition(running);
        restarted.iter().for_each(|&relay_id| cluster.start_relay(relay_id));
        cluster.run_for(Duration::from_secs(link_delay_s));
        cluster.set_partition(&[]);
        cluster.run_for(Duration::from_secs(10));
        for &relay_id in &relays {
            // The fast wall clocks steer the network time by 0.1 s per second.
            let error_ms = cluster.get_relay(relay_id).get_time().0.abs_diff(cluster.get_time().0);
            assert!(error_ms < 2000, "error_ms = {error_ms}, skew = {skew:?}, link_delay_s = {link_delay_s}");
        }
        assert_eq!(cluster.count_copies(message_id), stores.len());
    }
}

/// A catch-up reads no epoch that has yet to start.
#[test]
fn restart_with_slow_clocks_resumes_no_earlier_than_the_start_of_the_last_epoch() {
    for step_s in [20, 26, 34] {
        let (mut cluster, step) = (Cluster::start(), Duration::from_secs(step_s));
        let relays = cluster.list_relays();
        kill_relays(&mut cluster, &relays);
        cluster.clock_skews.extend(relays.iter().map(|&relay_id| (relay_id, step)));
        start_relays(&mut cluster, &relays);
        cluster.run_until(EPOCH.end_time() + Duration::from_secs(16) - step);
        kill_relays(&mut cluster, &relays);

        cluster.clock_skews.clear();
        relays.iter().for_each(|&relay_id| cluster.start_relay(relay_id));
        cluster.run_for(Duration::from_secs(2));
        for &relay_id in &relays {
            assert_eq!(cluster.get_relay(relay_id).get_time().epoch(), EPOCH.next(), "step_s = {step_s}");
        }
    }
}
