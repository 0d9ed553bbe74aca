use std::collections::HashMap;

use super::*;

/// 50 phones can send 1,000 messages per epoch, and 30 per second are offered.
const WORKLOAD: &str = "
name = 'test'
duration_s = 120
network = { relays = 20 }
members = { registered = 1000, online = 50, joins_per_s = 1, withdrawals_per_s = 1, reconnects_per_s = 0.3 }
attacks = [{ kind = 'invalid_proof', sources = 9, rate_per_s = 1 }, { kind = 'over_limit', sources = 3, rate_per_s = 1 }]
[traffic]
payload_bytes = [[200, 0.9], [1000, 0.1]]
phases = [{ at_s = 0, messages_per_s = 30 }, { at_s = 100, messages_per_s = 0 }]
channel_classes = [
    { name = 'direct', channels = 100, subscribers = 2, share = 0.8, zipf = 1.0 },
    { name = 'broadcast', channels = 1, subscribers = 2000, share = 0.2 },
]";

fn build_plan(seed: u64) -> Plan {
    Plan::new(Workload { seed, ..Workload::parse(WORKLOAD).unwrap() })
}

#[test]
fn plan_depends_only_on_the_workload() {
    assert_eq!(build_plan(1).build_schedule(7), build_plan(1).build_schedule(7));
    assert_ne!(build_plan(1).build_schedule(7), build_plan(2).build_schedule(7));
}

#[test]
fn schedule_follows_the_rates_and_shares() {
    let plan = build_plan(1);
    let schedule = plan.build_schedule(0);
    let count_messages = |filter: fn(&&PlannedMessage) -> bool| schedule.iter().filter(filter).count();
    assert!((2_800..3_200).contains(&schedule.len()));
    assert!(schedule.is_sorted_by_key(|message| message.time_ms) && schedule.last().unwrap().time_ms < 100_000);
    assert!((240..360).contains(&count_messages(|message| message.size == 1_000)));
    assert!((520..680).contains(&count_messages(|message| message.channel == 100)));
    assert!((390..540).contains(&count_messages(|message| message.channel == 0)));
    assert_eq!((plan.channels.list_busiest(2), plan.topology.subscribers[100].len()), (vec![100, 0], 50));
}

#[test]
fn senders_are_online_subscribers_with_quota_if_there_are_any() {
    let plan = build_plan(1);
    let mut used_counts = HashMap::new();
    let schedule = plan.build_schedule(15_000);
    for &PlannedMessage { time_ms, channel, sender, .. } in &schedule {
        let epoch = (time_ms + 15_000) / 60_000;
        let is_available = |member: &u32| {
            let mut absences = plan.members.absences.iter().filter(|absence| absence.member == *member);
            used_counts.get(&(*member, epoch)) < Some(&20)
                && !absences.any(|absence| (absence.start_ms - 2_000..absence.end_ms).contains(&time_ms))
        };
        let subscribers = &plan.topology.subscribers[channel as usize];
        let Some(sender) = sender else {
            assert!(!plan.members.online.clone().any(|member| is_available(&member)));
            continue;
        };
        assert!(is_available(&sender));
        assert!(subscribers.contains(&sender) || !subscribers.iter().any(is_available));
        *used_counts.entry((sender, epoch)).or_insert(0) += 1;
    }
    assert!(schedule.iter().any(|message| message.sender.is_none()));
}

#[test]
fn roles_do_not_overlap() {
    let members = build_plan(1).members;
    let mut indices: Vec<_> = members.online.clone().collect();
    indices.extend(members.withdrawals.iter().map(|(member, _)| member));
    indices.extend(members.attackers.iter().cloned().flatten().chain([members.probe]));
    indices.extend(members.joins.iter().map(|(member, _)| member));
    assert!(indices.into_iter().eq(members.list_all()));
    assert_eq!(members.attackers.iter().map(Range::len).collect::<Vec<_>>(), [0, 3]);
    assert!((500..1_000).contains(&members.get_leaf_index(members.probe)));
}

#[test]
fn targets_select_the_stated_relays() {
    let plan = build_plan(1);
    let relays: Vec<_> = (0..20).collect();
    let select = |text: &str| plan.select_targets(&text.parse().unwrap(), &relays, &mut derive_rng(1, "test", 0));
    let counts = ["all", "random:3", "random:99", "random:10%", "random:0.1%", "region:eu-west,eu-east"];
    assert_eq!(counts.map(|text| select(text).unwrap().len()), [20, 3, 20, 2, 1, 7]);
    assert_eq!(select("registry:5"), Some(vec![0, 1, 2, 3, 4]));
    assert_eq!(select("busiest:1"), None);
}

#[test]
fn providers_and_owners_get_their_shares_of_the_relays() {
    let mut workload = Workload::parse(WORKLOAD).unwrap();
    (workload.network.provider_shares, workload.network.owner_shares) = (vec![0.35, 0.01], vec![0.1]);
    let (plan, relays) = (Plan::new(workload), Vec::from_iter(0..20));
    let select = |text: &str| plan.select_targets(&text.parse().unwrap(), &relays, &mut derive_rng(1, "test", 0));
    assert_eq!(["provider:1", "provider:2", "owner:1"].map(|text| select(text).unwrap().len()), [7, 1, 2]);
    let labels =
        std::collections::BTreeSet::from_iter((0..21).map(|relay| format_domain(&plan.topology.providers, relay)));
    assert_eq!(labels.len(), 2 + 13);
}

#[test]
fn two_devices_share_a_leaf_and_a_quota() {
    let mut workload = Workload::parse(WORKLOAD).unwrap();
    workload.members.second_device_share = 0.4;
    let plan = Plan::new(workload);
    let (members, mut used_counts) = (&plan.members, HashMap::<_, Vec<_>>::new());
    for message in plan.build_schedule(0).iter().filter(|message| message.time_ms < 60_000) {
        message.sender.inspect(|&phone| used_counts.entry(members.get_leaf_index(phone)).or_default().push(phone));
    }
    assert_eq!(used_counts.len(), 40);
    assert_eq!(used_counts.values().map(Vec::len).max(), Some(20));
    assert_eq!(used_counts.values().filter(|phones| phones.iter().any(|phone| *phone != phones[0])).count(), 10);
}

#[test]
fn prepared_share_selects_that_share_of_the_messages() {
    let mut traffic = Workload::parse(WORKLOAD).unwrap().traffic;
    for (share, expected_count) in [(1.0, 1000), (0.0, 0), (0.25, 250)] {
        traffic.prepared_share = share;
        assert_eq!((0..1000).filter(|&index| traffic.is_prepared(index)).count(), expected_count);
    }
}

const EVENING: &str = "
name = 'test'
duration_s = 120
network = { relays = 20 }
[members]
registered = 100
online = 50
suspended = 30
second_device_share = 0.4
reconnects_per_s = 1
absences = [[10, 0.5], [930, 0.5]]
[traffic]
phases = [{ messages_per_s = 30 }]
channel_classes = [
    { name = 'direct', kind = 'contact', channels = 20, subscribers = 2, share = 0.8, zipf = 2.0 },
    { name = 'group', channels = 5, subscribers = 3, suspended_subscribers = 2, share = 0.1 },
    { name = 'sleeping', kind = 'contact', channels = 20, subscribers = 1, suspended_subscribers = 1, share = 0.1 },
]";

#[test]
fn only_online_members_of_a_contact_chat_send_in_it() {
    let plan = Plan::new(Workload::parse(EVENING).unwrap());
    let Topology { subscribers, device_pairs, .. } = &plan.topology;
    assert_eq!(plan.topology.contact_chats, [0..20, 25..45]);
    for phones in subscribers[..20].iter().chain(&subscribers[25..]) {
        assert!(phones.iter().flat_map(|phone| device_pairs.list_phones(*phone)).all(|phone| phones.contains(&phone)));
    }
    assert!(
        subscribers[20..25].iter().all(|phones| phones[3..].iter().all(|phone| plan.members.suspended.contains(phone)))
    );
    let mut texts = plan.build_schedule(0);
    texts.retain(|message| plan.topology.is_contact_chat(message.channel));
    assert!(texts.iter().any(|text| text.sender.is_none()), "the busiest chat exceeds its members' quota");
    for PlannedMessage { channel, sender, .. } in texts {
        assert!(sender.is_none_or(|sender| sender < 50 && subscribers[channel as usize].contains(&sender)));
    }
    assert!(std::collections::BTreeSet::from_iter(plan.channels.list_busiest(9)).into_iter().eq(20..25));
}

#[test]
fn each_return_reads_the_rest_of_its_absence_before_the_run() {
    let members = Plan::new(Workload::parse(EVENING).unwrap()).members;
    let mut totals = HashMap::new();
    let measure_absence = |absence: &Absence| {
        (absence.past_duration - totals.insert(absence.member, absence.past_duration).unwrap_or_default()).as_secs()
    };
    let lengths = std::collections::BTreeSet::from_iter(members.absences.iter().map(measure_absence));
    assert_eq!(lengths, [0, 900].into());
}

#[test]
fn relays_follow_their_classes_and_regions_and_domains_their_share_of_the_bandwidth() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/unequal-relays.toml");
    let mut workload = Workload::load(path.as_ref()).unwrap().scale(0.001).unwrap();
    workload.network.relays = 200;
    let Plan { relay_sizes, relay_regions, topology, .. } = Plan::new(workload);
    let count_relays = |mbit_s, declared_mbit_s| {
        let sizes = relay_sizes.iter().map(|size| (size.class.mbit_s, size.declared.bandwidth_mbit_s.get()));
        sizes.filter(|&size| size == (mbit_s, declared_mbit_s)).count()
    };
    assert_eq!(
        [count_relays(5, 5), count_relays(5, 50), count_relays(20, 200), count_relays(500, 500)],
        [18, 2, 3, 16]
    );
    assert!(relay_sizes[..5].iter().all(|size| size.class.mbit_s >= 85));
    assert_eq!(relay_regions.iter().filter(|&&region| world::get_regions()[region].name == "eu-west").count(), 90);
    let sum_bandwidth = |is_counted: &dyn Fn(usize) -> bool| {
        (0..200).filter(|&relay| is_counted(relay)).map(|relay| relay_sizes[relay].class.mbit_s).sum::<u32>()
    };
    let provider_mbit_s = sum_bandwidth(&|relay| topology.providers[relay] == Some(0));
    assert!(provider_mbit_s.abs_diff(sum_bandwidth(&|_| true) / 10) <= 5, "{provider_mbit_s}");
}
