//! The work that lost, slow and marked relays cause among many phones, and how long it delays the messages.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;
use rayon::prelude::*;
use selkie_client::Invite;
use selkie_harness::Model;
use selkie_protocol::{EPOCH_DURATION, InboxKey, Timestamp, wire};
use selkie_sim::plan::{draw_sizes, list_relay_regions};
use selkie_sim::workload::Workload;

use crate::bottlenecks::Bottlenecks;
use crate::compute_p99;
use crate::network::{CHANNEL_SIZE, Network, Preparation, SECOND};
use crate::work_meter::{WorkKind, WorkMeter};

const RELAY_COUNT: usize = 30;
/// Two relays with about a seventh of the weight.
const LARGE_RELAY_RANKS: Range<usize> = 1..3;
const QUIET_CHANNEL_COUNT: usize = 12;
/// For the tests that only count.
const PHONE_COUNT: usize = 200;
/// The load is that of `volunteers.toml` among 30 relays divided by one of these, and so are the relays' cores and links. A
/// larger divisor is more pessimistic, because batches are smaller and each frame takes longer.
const COARSE_DIVISOR: u32 = 40;
const FINE_DIVISOR: u32 = 10;
/// What a returning phone reads.
const ABSENCE: Duration = Duration::from_secs(10 * 60);
/// The messages start this long before a fault.
const LEAD_S: u32 = 5;

/// Gives `phone` its quiet channels and its inbox, which it reads from `start_time` on.
fn join_chats(network: &mut Network, phone: usize, start_time: Timestamp) {
    let rng = &mut ChaCha12Rng::seed_from_u64(phone as u64);
    network.update_phone(phone, |core, now| {
        core.adopt_inbox(now, &InboxKey::generate(rng), start_time).unwrap();
        for index in 0..QUIET_CHANNEL_COUNT {
            core.join_channel(now, &index.to_string(), &Invite::generate(rng).with_start_time(start_time)).unwrap();
        }
    });
}

/// Relays as unequal as Tor's, and phones with 13 channels and an inbox.
struct Scenario {
    network: Network,
    /// The cores that each relay's protocol can use, and its link in Mbit/s.
    resources: Vec<(f64, f64)>,
    join_time: Timestamp,
}

impl Scenario {
    /// The phones start after `history`. Returns at `epoch_second` of an epoch, once they have settled.
    fn start(seed: u64, phone_count: usize, history: Duration, epoch_second: u32) -> Self {
        let workload = Workload::parse(include_str!("../../../../workloads/unequal-relays.toml")).unwrap().network;
        let (sizes, regions) = (draw_sizes(seed, &workload, RELAY_COUNT), list_relay_regions(&workload, RELAY_COUNT));
        let capacities = Vec::from_iter(sizes.iter().map(|size| Some(size.declared)));
        let mut network = Network::start_relays(&capacities, &regions, phone_count, seed, None);
        network.harness.set_timer_resolution(SECOND);
        network.advance_time(history + 30 * SECOND);
        network.harness.set_timer_resolution(Duration::from_millis(10));
        network.start_phones();
        let join_time = network.harness.get_time();
        (0..phone_count).for_each(|phone| join_chats(&mut network, phone, join_time));
        network.advance_time((join_time.epoch().end_time() + epoch_second * SECOND).duration_since(join_time));
        let resources = sizes.iter().map(|size| (size.class.cores.min(1.5), size.class.mbit_s.into())).collect();
        network.work_meter = Some(WorkMeter::default());
        Self { network, resources, join_time }
    }

    fn get_meter(&mut self) -> &mut WorkMeter {
        self.network.work_meter.as_mut().unwrap()
    }

    /// Returns the relays by their work so far, busiest first.
    fn rank_relays(&mut self) -> Vec<usize> {
        let mut relays = Vec::from_iter(0..RELAY_COUNT);
        relays.sort_by_key(|relay| Reverse(self.get_meter().relay_prices.get(relay).copied()));
        relays
    }

    fn lose_large_relays(&mut self) {
        self.rank_relays()[LARGE_RELAY_RANKS].iter().for_each(|&relay| drop(self.network.harness.stop_relay(relay)));
    }

    /// Runs for `duration`, and returns the counts of `kinds`.
    fn count_work<const N: usize>(&mut self, duration: Duration, kinds: [WorkKind; N]) -> [usize; N] {
        self.get_meter().counts.clear();
        self.network.advance_time(duration);
        kinds.map(|kind| self.get_meter().counts.get(&kind).copied().unwrap_or(0))
    }
}

/// Returns a scenario without messages at `epoch_second`, whose relays have been ranked for 20 s.
fn start_quiet_scenario(epoch_second: u32) -> Scenario {
    let mut scenario = Scenario::start(1, PHONE_COUNT, Duration::ZERO, epoch_second - 20);
    scenario.network.advance_time(20 * SECOND);
    scenario
}

/// In second 44, most fanouts have the next epoch's subscriptions too.
#[test]
fn lost_relays_cause_at_once_only_the_work_that_deliveries_wait_for() {
    let mut scenario = start_quiet_scenario(44);
    scenario.lose_large_relays();
    let counts @ [connection_count, subscription_count] =
        scenario.count_work(SECOND, [WorkKind::Connection, WorkKind::Subscribe]);
    println!("{counts:?}");
    assert!(connection_count <= 5 && (40..=70).contains(&subscription_count), "{counts:?}");
}

/// Two epochs are open in second 5, and the earlier one has few messages.
#[test]
fn lost_relays_move_the_subscriptions_of_an_ended_epoch_later() {
    let mut scenario = start_quiet_scenario(65);
    scenario.lose_large_relays();
    let counts @ [first_count, later_count] =
        [SECOND, 6 * SECOND].map(|duration| scenario.count_work(duration, [WorkKind::Subscribe])[0]);
    println!("{counts:?}");
    assert!((30..=70).contains(&first_count) && later_count >= first_count, "{counts:?}");
}

/// In second 35 the last epoch is frozen and not yet complete, so a lost witness can only be replaced by reads.
#[test]
fn lost_witnesses_cause_most_of_their_reads_later() {
    let mut scenario = start_quiet_scenario(95);
    scenario.lose_large_relays();
    let counts @ [first_count, later_count] =
        [4 * SECOND, 30 * SECOND].map(|duration| scenario.count_work(duration, [WorkKind::Read])[0]);
    println!("{counts:?}");
    assert!(5 * first_count <= later_count && later_count >= 200, "{counts:?}");
}

/// A mark would move that relay's phones too.
#[test]
fn relay_that_is_overloaded_just_after_a_loss_is_marked_only_if_that_lasts() {
    let mut scenario = start_quiet_scenario(40);
    scenario.lose_large_relays();
    let (relay, network) = (scenario.rank_relays()[0], &mut scenario.network);
    network.advance_time(2 * SECOND);
    let mark_counts = [(); 10].map(|()| {
        let (relay_id, report) =
            (network.harness.get_relay_id(relay), wire::LoadReport { is_overloaded: true, ..Default::default() });
        network.load_reports.record_report(network.harness.now(), network.test.roster(), relay_id, report);
        network.advance_time(SECOND);
        network.registry.marked_relay_ids.len()
    });
    assert_eq!((mark_counts[5], mark_counts[9]), (0, 1), "{mark_counts:?}");
}

#[test]
fn briefly_silent_proxy_loses_only_the_subscriptions_of_open_epochs() {
    let mut scenario = start_quiet_scenario(50);
    let relays = scenario.rank_relays()[LARGE_RELAY_RANKS].to_vec();
    scenario.network.subscription_count = 0;
    relays.iter().for_each(|&relay| scenario.network.harness.set_paused(relay, true));
    scenario.network.advance_time(2 * SECOND);
    let count = scenario.network.subscription_count;
    println!("{count}");
    assert!((30..=65).contains(&count), "{count}");
}

#[test]
fn mark_costs_each_phone_one_view_and_is_spread_over_seconds() {
    let mut scenario = start_quiet_scenario(40);
    let (relay, network) = (scenario.rank_relays()[1], &mut scenario.network);
    let (relay_id, report) =
        (network.harness.get_relay_id(relay), wire::LoadReport { is_overloaded: true, ..Default::default() });
    network.load_reports.record_report(network.harness.now(), network.test.roster(), relay_id, report);
    let counts = [(); 10].map(|()| scenario.count_work(SECOND, [WorkKind::View])[0]);
    println!("{counts:?}");
    assert_eq!(scenario.network.registry.marked_relay_ids, [relay_id.0]);
    assert!(
        counts.iter().sum::<usize>() <= 5 * PHONE_COUNT / 4 && counts.iter().all(|&count| count <= 4 * PHONE_COUNT / 5),
        "{counts:?}"
    );
}

/// Each of a phone's three proxies alerts it. The first alert asks all three, and each later one its sender.
#[test]
fn silent_relay_costs_each_phone_at_most_six_views() {
    let mut scenario = start_quiet_scenario(42);
    let relay = scenario.rank_relays()[RELAY_COUNT - 2];
    scenario.network.harness.set_paused(relay, true);
    let [count] = scenario.count_work(3 * SECOND, [WorkKind::View]);
    println!("{count}");
    assert!((PHONE_COUNT..=6 * PHONE_COUNT).contains(&count), "{count}");
}

/// Loses two relays in `epoch_second`, under a load that takes CPU time. Returns the p99 of each second since then.
fn measure_recovery(seed: u64, epoch_second: u32, load_divisor: u32) -> Vec<u128> {
    measure_loss(seed, epoch_second, load_divisor, 900).split_off(LEAD_S as usize)
}

/// Returns the p99 of each second, with `rate` messages per second before the division. The loss follows `LEAD_S`.
fn measure_loss(seed: u64, epoch_second: u32, load_divisor: u32, rate: u32) -> Vec<u128> {
    let (phone_count, duration_s) = (33_000 / load_divisor as usize / CHANNEL_SIZE * CHANNEL_SIZE, LEAD_S + 20);
    let mut scenario = Scenario::start(seed, phone_count, ABSENCE, epoch_second - LEAD_S - 1);
    let (divisor, start_time) = (f64::from(load_divisor), scenario.join_time - ABSENCE + EPOCH_DURATION);
    scenario.get_meter().price_factors = scenario.resources.iter().map(|(cores, _)| divisor / cores).collect();
    let network = &mut scenario.network;
    network.bottlenecks = Bottlenecks::limit_each_link(scenario.resources.iter().map(|(_, mbit_s)| mbit_s / divisor));
    (network.preparation, network.payload_lengths) = (Preparation::ForOwnChannel, vec![200]);
    network.start_traffic(0..phone_count / 2, rate / load_divisor, duration_s);
    let (mut returning_phones, return_rate) = ((0..phone_count).rev(), 160 / load_divisor);
    for second in 0..duration_s {
        if second == LEAD_S {
            scenario.lose_large_relays();
        }
        for phone in returning_phones.by_ref().take(return_rate as usize) {
            scenario.network.update_phone(phone, |core, now| core.suspend(now));
            join_chats(&mut scenario.network, phone, start_time);
            scenario.network.update_phone(phone, |core, now| core.resume(now));
            scenario.network.advance_time(SECOND / return_rate);
        }
        let counts: BTreeMap<_, _> = std::mem::take(&mut scenario.get_meter().counts);
        println!("second {second}: {counts:?}");
    }
    // Without the limits, the backlog of a collapse takes little time to simulate.
    (scenario.network.work_meter, scenario.network.bottlenecks) = Default::default();
    scenario.network.advance_time(15 * SECOND);
    scenario.network.take_latencies().iter().map(|latencies| compute_p99(latencies)).collect()
}

fn has_recovered(p99s: &[u128]) -> bool {
    p99s[10..].iter().all(|&p99| p99 < 1000)
}

#[test]
fn p99_is_under_a_second_ten_seconds_after_a_loss_late_in_an_epoch() {
    let p99s = measure_recovery(1, 50, COARSE_DIVISOR);
    println!("{p99s:?}");
    assert!(has_recovered(&p99s), "{p99s:?}");
}

#[test]
#[ignore = "takes a quarter of an hour of CPU time"]
#[should_panic(expected = "known issue: some losses")]
fn known_issue_losses_in_some_parts_of_an_epoch_delay_messages_for_over_ten_seconds() {
    let cases = Vec::from_iter([1, 2].into_iter().flat_map(|seed| [20, 35, 50, 65].map(|second| (seed, second))));
    let measure = |(seed, second)| (seed, second % 60, measure_recovery(seed, second, FINE_DIVISOR));
    let results: Vec<_> = cases.into_par_iter().with_max_len(1).map(measure).collect();
    results.iter().for_each(|result| println!("seed, second and p99s: {result:?}"));
    assert!(results.iter().all(|(.., p99s)| has_recovered(p99s)), "known issue: some losses take longer");
}

/// Two epochs are open then, so twice as many subscriptions have to move at once.
#[test]
#[should_panic(expected = "known issue: a loss early in an epoch")]
fn known_issue_loss_early_in_an_epoch_delays_messages_for_over_ten_seconds() {
    let p99s = measure_recovery(1, 65, COARSE_DIVISOR);
    assert!(has_recovered(&p99s), "known issue: a loss early in an epoch gives {p99s:?}");
}

/// The relays carry this load before the loss.
#[test]
#[should_panic(expected = "known issue: a loss under more load")]
fn known_issue_loss_under_a_third_more_load_keeps_the_p99_over_two_seconds() {
    let p99s = measure_loss(1, 50, COARSE_DIVISOR, 1200);
    assert!(p99s[..3].iter().all(|&p99| p99 < 2000), "the load alone gives {p99s:?}");
    let later_p99s = &p99s[LEAD_S as usize + 10..];
    assert!(later_p99s.iter().all(|&p99| p99 < 2000), "known issue: a loss under more load gives {p99s:?}");
}
