use std::collections::{BTreeMap, BTreeSet};

use prost::Message;
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};

use crate::testing::TestNetwork;
use crate::{
    COORDINATOR_SEATS, CapacitySection, CellsSection, Directory, DomainKind, Epoch, Group, RelayId, RelaySection, Role,
    Roster, ZoneSection, wire,
};

fn create_network(relay_count: usize, edit: impl Fn(usize, &mut RelaySection)) -> TestNetwork {
    TestNetwork::with_edit(relay_count, |file| {
        file.relays.iter_mut().enumerate().for_each(|(index, relay)| edit(index, relay))
    })
}

fn list_rows(roster: &Roster) -> Vec<Vec<RelayId>> {
    roster.list_cells().chain(roster.list_store_groups()).map(|group| group.ids().collect()).collect()
}

fn count_seats(group: Group, is_counted: impl Fn(&crate::RelayInfo) -> bool) -> usize {
    group.members().filter(|relay| is_counted(relay)).count()
}

/// Returns the fewest and the most seats that a relay has in groups of stores.
fn measure_store_loads(roster: &Roster) -> (usize, usize) {
    let counts = roster.relays().iter().map(|relay| roster.list_store_groups_of(relay.id).count());
    (counts.clone().min().unwrap(), counts.max().unwrap())
}

fn summarize_shortfalls(roster: &Roster) -> Vec<(DomainKind, usize, usize)> {
    roster.list_shortfalls().iter().map(|it| (it.kind, it.store_seat_count, it.cell_seat_count)).collect()
}

/// Relays in eight regions on three continents. Five providers and four owners have 4% to 10% of the relays each.
fn create_volunteers(relay_count: usize, has_continents: bool) -> TestNetwork {
    let rng = &mut ChaCha20Rng::seed_from_u64(relay_count as u64);
    let mut draw_label = |percents: &[u32], other_count: u32| {
        let mut draw: u32 = rng.random_range(0..100);
        let index = percents.iter().position(|&percent| draw.checked_sub(percent).map(|rest| draw = rest).is_none());
        index.map_or_else(|| format!("small-{}", rng.random_range(0..other_count)), |index| index.to_string())
    };
    TestNetwork::with_edit(relay_count, |file| {
        for (index, relay) in file.relays.iter_mut().enumerate() {
            relay.region = if index < 8 { index.to_string() } else { draw_label(&[45, 25, 17, 8, 1, 2, 1, 1], 1) };
            (relay.provider, relay.owner) = (draw_label(&[10, 9, 7, 7, 4], 160), draw_label(&[7, 4, 4, 4], 1000));
        }
        let list_regions = |names: &str| Vec::from_iter(names.chars().map(String::from));
        let zones = [(2, "012"), (2, "230"), (1, "356")];
        file.cells = Some(CellsSection {
            zones: zones.map(|(weight, names)| ZoneSection { weight, regions: list_regions(names) }).into(),
            continents: ["01", "234", "567"].map(list_regions).into_iter().filter(|_| has_continents).collect(),
            ..Default::default()
        });
    })
}

/// Returns `directory` after `edit`, with a revision from `epoch`.
fn revise_directory(
    test: &TestNetwork,
    directory: &Directory,
    epoch: u64,
    edit: impl FnOnce(&mut wire::Directory),
) -> Directory {
    let mut directory = wire::Directory::decode(directory.encoded().clone()).unwrap();
    edit(&mut directory);
    Directory::decode(&test.network, directory.encode_to_vec().into()).unwrap().plan_seats(Epoch(epoch))
}

fn list_revisions(directory: &Directory) -> Vec<wire::SeatRevision> {
    wire::Directory::decode(directory.encoded().clone()).unwrap().seat_revisions
}

#[test]
fn independent_relays_get_the_groups_of_the_ring_under_another_hash() {
    for relay_count in [5, 6, 7, 8, 9, 10, 20, 33, 100] {
        let test = TestNetwork::new(relay_count);
        let ring = test.network.genesis.get_roster(Epoch(0)).unwrap();
        assert_eq!(list_rows(test.roster()), list_rows(ring), "{relay_count} relays");
        assert!(test.roster().has_seat_table() && !ring.has_seat_table() && test.roster().hash() != ring.hash());
    }
}

#[test]
fn seven_of_twenty_relays_on_one_host_have_one_seat_in_each_group() {
    let test = create_network(20, |index, relay| {
        if index >= 13 {
            // Neither a region nor an owner of its own separates a relay from its host.
            (relay.address, relay.region) = (format!("192.0.2.1:{}", 7400 + index), format!("own-{index}"));
            relay.owner = format!("owner-{index}");
        }
    });
    let roster = test.roster();
    for group in roster.list_cells().chain(roster.list_store_groups()) {
        assert!(count_seats(group, |relay| relay.address.starts_with("192.")) <= 1, "{group:?}");
    }
    assert_eq!(roster.list_shortfalls(), []);
}

#[test]
fn relays_of_one_subnet_have_two_seats_and_declared_providers_override_the_subnet() {
    for (has_declarations, expected) in [(false, 2), (true, 3)] {
        let test = create_network(21, |index, relay| {
            if index % 3 == 0 {
                relay.address = format!("192.0.{index}.1:7400");
                relay.provider = if has_declarations { format!("provider-{index}") } else { String::new() };
            }
        });
        let groups = test.roster().list_store_groups();
        let counts = groups.map(|group| count_seats(group, |relay| relay.address.starts_with("192.")));
        assert_eq!(counts.max(), Some(expected));
    }
}

#[test]
fn network_without_enough_domains_has_the_least_excess_and_names_it() {
    use DomainKind::{Host, Provider};
    for (host_count, expected) in [
        (1, vec![(Host, 7, 8), (Provider, 7, 8)]),
        (2, vec![(Host, 4, 4), (Provider, 4, 4)]),
        (3, vec![(Host, 3, 3), (Provider, 3, 3)]),
        (4, vec![(Host, 2, 2)]),
        (7, vec![(Host, 1, 2)]),
        (8, vec![]),
    ] {
        let test = create_network(24, |index, relay| {
            (relay.address, relay.region) = (format!("10.{}.0.1:{index}", index % host_count), (index / 3).to_string());
        });
        assert_eq!(summarize_shortfalls(test.roster()), expected, "{host_count} hosts");
    }
    let test = create_network(9, |index, relay| relay.address = format!("127.0.0.1:{index}"));
    assert_eq!(
        test.roster().list_shortfalls()[0].to_string(),
        "1 of 8 required hosts: 127.0.0.1 has up to 7 seats in a group of stores and 8 in a cell, above the limit of 1. \
         Losing its disks can lose accepted messages (P4). Its lies can let a member exceed the rate limit (P2). \
         Its outage stops messages."
    );
}

#[test]
fn owner_takes_a_second_seat_before_a_provider_takes_a_write_quorum() {
    let test = create_network(20, |index, relay| {
        relay.provider = (index / 5).min(2).to_string();
        relay.owner = if index < 10 { relay.provider.clone() } else { String::new() };
    });
    assert!(test.roster().list_shortfalls().iter().all(|shortfall| shortfall.store_seat_count <= 3));
}

#[test]
fn thousand_volunteers_meet_every_rule_in_a_small_table() {
    let test = create_volunteers(1000, true);
    let roster = test.roster();
    assert_eq!((roster.list_cells().len(), roster.list_store_groups().len()), (50, 512));
    assert_eq!(roster.list_shortfalls(), []);
    assert!(measure_store_loads(roster).1 <= 10);
    let count_groups = |regions: &str, min_count| {
        let has_seats = |&group: &Group| count_seats(group, |relay| regions.contains(&relay.region)) >= min_count;
        roster.list_store_groups().filter(has_seats).count()
    };
    // The third continent has 4% of the relays, and takes three times its share at most.
    assert_eq!([count_groups("01", 4), count_groups("234", 1)], [512, 512]);
    assert!(count_groups("567", 1) > 350);
    assert!(list_revisions(&test.directory)[0].encoded_len() < 25_000);
}

#[test]
fn no_arrival_or_departure_breaks_a_rule_changes_an_earlier_epoch_or_moves_many_seats() {
    for (relay_count, has_continents) in [(60, false), (160, true)] {
        let (test, rng) = (create_volunteers(relay_count, has_continents), &mut ChaCha20Rng::seed_from_u64(1));
        let mut spare_entries = Vec::new();
        let mut directory = revise_directory(&test, &test.directory, 0, |directory| {
            spare_entries = directory.relays.split_off(relay_count - 20)
        });
        let mut hashes = BTreeMap::new();
        for epoch in 1..=40 {
            directory =
                revise_directory(&test, &directory, epoch, |directory| match spare_entries.pop_if(|_| rng.random()) {
                    Some(entry) => directory.relays.push(wire::RelayEntry { first_epoch: epoch, ..entry }),
                    None => _ = directory.relays[rng.random_range(8..relay_count - 20)].end_epoch.get_or_insert(epoch),
                });
            let roster = directory.get_roster(Epoch(epoch)).unwrap();
            assert!(roster.list_shortfalls().iter().all(|it| it.kind == DomainKind::Region), "epoch {epoch}");
            let coordinators = roster.list_cells().flat_map(|cell| cell.ids().take(COORDINATOR_SEATS));
            assert_eq!(BTreeSet::from_iter(coordinators).len(), roster.count_coordinators());
            assert!(measure_store_loads(roster).1 <= 21);
            hashes.insert(epoch, *roster.hash());
        }
        let edits = list_revisions(&directory).into_iter().skip(1).flat_map(|it| it.cells.into_iter().chain(it.stores));
        let edit_count: usize = edits.map(|edits| edits.relay_ids.len()).sum();
        assert!(edit_count < 40 * 30, "{edit_count} edits among {relay_count} relays");

        let merged = revise_directory(&test, &directory, 41, |directory| directory.merge_seat_revisions(Epoch(30)));
        assert!(merged.list_seat_revisions().count() <= 11);
        for (&epoch, hash) in &hashes {
            assert_eq!(directory.get_roster(Epoch(epoch)).unwrap().hash(), hash);
            assert!(epoch < 30 || merged.get_roster(Epoch(epoch)).unwrap().hash() == hash);
        }
    }
}

#[test]
fn rows_shrink_and_grow_with_a_roster_below_their_size() {
    let test = TestNetwork::new(14);
    let directory = test.edit_directory(|directory| {
        (1..).zip(&mut directory.relays[5..9]).for_each(|(epoch, entry)| entry.end_epoch = Some(epoch));
        (5..).zip(&mut directory.relays[9..]).for_each(|(epoch, entry)| entry.first_epoch = epoch);
    });
    let sizes = (0..10).map(|epoch| directory.get_roster(Epoch(epoch)).unwrap().list_cells().next().unwrap().size());
    assert_eq!(Vec::from_iter(sizes), [8, 8, 7, 6, 5, 6, 7, 8, 8, 8]);
}

#[test]
fn arriving_owners_take_the_excess_seats_of_one_host() {
    let test = create_network(16, |index, relay| {
        if index < 9 {
            relay.address = format!("192.0.2.1:{index}");
        }
    });
    let directory = test.edit_directory(|directory| {
        (1..).zip(&mut directory.relays[9..]).for_each(|(epoch, entry)| entry.first_epoch = epoch);
    });
    for epoch in 0..7 {
        let shortfalls = summarize_shortfalls(directory.get_roster(Epoch(epoch as u64)).unwrap());
        assert_eq!(shortfalls[0], (DomainKind::Host, 7 - epoch, 8 - epoch));
    }
    assert!(directory.get_roster(Epoch(7)).unwrap().list_shortfalls().iter().all(|it| it.kind == DomainKind::Region));
}

#[test]
fn relay_that_is_in_every_cell_for_its_provider_coordinates_at_most_one() {
    let test = create_network(100, |index, relay| relay.provider = if index < 2 { index } else { 2 }.to_string());
    for relay_id in test.list_relay_ids().take(2) {
        let seat_indices = Vec::from_iter(test.roster().list_cells().filter_map(|cell| cell.get_index(relay_id)));
        assert_eq!(seat_indices.len(), 13);
        assert!(seat_indices.iter().filter(|&&index| index < COORDINATOR_SEATS).count() <= 1, "{seat_indices:?}");
    }
}

#[test]
fn member_of_the_only_cell_hands_its_coordinator_seat_over() {
    let test = TestNetwork::new(8);
    let coordinator = test.roster().list_cells().next().unwrap().get_member(0).unwrap();
    let directory = test.edit_directory(|directory| {
        let entry = directory.relays.iter_mut().find(|entry| entry.name == coordinator.name).unwrap();
        entry.coordination_toggle_epochs.push(5);
    });
    assert!(!directory.get_roster(Epoch(5)).unwrap().is_coordinator(coordinator.id));
}

#[test]
fn roster_hash_covers_each_seat_and_a_table_that_does_not_fit_gives_no_roster() {
    let test = TestNetwork::new(20);
    let decode_edited = |edit: &dyn Fn(&mut wire::SeatEdits)| {
        let mut directory = wire::Directory::decode(test.directory.encoded().clone()).unwrap();
        edit(directory.seat_revisions[0].stores.as_mut().unwrap());
        let directory = Directory::decode(&test.network, directory.encode_to_vec().into());
        directory
            .map(|directory| directory.get_roster(Epoch(0)).map(|roster| roster.hash() == test.roster().hash()))
            .ok()
    };
    assert_eq!(decode_edited(&|_| {}), Some(Some(true)));
    assert_eq!(decode_edited(&|edits| edits.relay_ids.swap(138, 139)), Some(Some(false)));
    assert_eq!(decode_edited(&|edits| edits.relay_ids[0] = edits.relay_ids[1]), Some(None));
    assert_eq!(decode_edited(&|edits| edits.relay_ids[0] = 0), Some(None));
    assert_eq!(decode_edited(&|edits| edits.row_count += 1), Some(None));
    assert_eq!(decode_edited(&|edits| edits.row_count = u32::MAX), None);
    assert_eq!(decode_edited(&|edits| edits.seat_numbers[0] = 160), None);
    assert_eq!(decode_edited(&|edits| edits.relay_ids.truncate(1)), None);
}

/// Prints the numbers of `journal/seat-table.md`.
#[test]
#[ignore = "a measurement"]
fn measure_a_week_of_churn_among_a_thousand_relays() {
    let (test, rng) = (create_volunteers(1070, true), &mut ChaCha20Rng::seed_from_u64(1));
    let (mut spare_entries, start) = (Vec::new(), std::time::Instant::now());
    let mut directory = revise_directory(&test, &test.directory, 0, |it| spare_entries = it.relays.split_off(1000));
    let describe_roster = |directory: &Directory, epoch| {
        let roster = directory.get_roster(Epoch(epoch)).unwrap();
        let neighbor_counts = roster.relays().iter().map(|relay| roster.list_neighbors(relay.id).len());
        let (mean_count, max_count) = (neighbor_counts.clone().sum::<usize>() / 1000, neighbor_counts.max());
        let table_bytes: usize = list_revisions(directory).iter().map(Message::encoded_len).sum();
        let (bytes, loads) = (directory.encoded().len(), measure_store_loads(roster));
        format!("{bytes} B, table {table_bytes} B, seats {loads:?}, neighbors {mean_count} and {max_count:?}")
    };
    println!("first plan: {:?}, {}", start.elapsed(), describe_roster(&directory, 0));
    let start = std::time::Instant::now();
    for epoch in 1..=140 {
        directory = revise_directory(&test, &directory, epoch, |it| match spare_entries.pop_if(|_| epoch % 2 == 0) {
            Some(entry) => it.relays.push(wire::RelayEntry { first_epoch: epoch, ..entry }),
            None => _ = it.relays[rng.random_range(8..1000)].end_epoch.get_or_insert(epoch),
        });
    }
    println!("revision: {:?}, {}", start.elapsed() / 140, describe_roster(&directory, 140));
    let start = std::time::Instant::now();
    let directory = Directory::decode(&test.network, directory.encoded().clone()).unwrap();
    println!("decoding: {:?}", start.elapsed());
    for (name, step) in [("roster", 0), ("domains", 1)] {
        let start = std::time::Instant::now();
        let rosters = (0..140).map(|epoch| directory.get_roster(Epoch(epoch)).unwrap());
        rosters.for_each(|roster| _ = (step == 1).then(|| roster.list_domains()));
        println!("{name}: {:?}", start.elapsed() / 140);
    }
}

/// Gives each relay one of Tor's classes of capacity.
fn create_unequal_network(relay_count: usize) -> TestNetwork {
    let classes = [(10, [500, 5, 20]), (25, [1000, 20, 50]), (70, [1000, 85, 300]), (92, [2000, 200, 1000])];
    create_network(relay_count, |index, relay| {
        let class = classes.iter().find(|(end_percent, _)| 100 * index / relay_count < *end_percent);
        let [millicores, mbit_s, disk_gb] = class.map_or([4000, 500, 4000], |class| class.1);
        let capacity = wire::Capacity::from_resources([millicores, mbit_s * 1000, disk_gb * 1000]);
        (relay.capacity, relay.region) = (Some(CapacitySection::from_wire(capacity)), format!("region-{}", index % 5));
    })
}

#[test]
fn seats_follow_the_weights() {
    for relay_count in [30, 200] {
        let test = create_unequal_network(relay_count);
        let roster = test.roster();
        let scale = roster.get_weight_scale(Role::Store);
        let total_weight: u64 = roster.relays().iter().map(|relay| scale.get_weight(relay)).sum();
        for relay in roster.relays() {
            let share = (7 * relay_count as u64 * scale.get_weight(relay)) as f64 / total_weight as f64;
            let seat_count = roster.list_store_groups_of(relay.id).count() as f64;
            assert!((0.7 * share - 1.0..=1.3 * share).contains(&seat_count), "{seat_count} seats, share {share}");
            let bandwidth_kbit_s = relay.get_declared_capacity().bandwidth_kbit_s;
            assert!(bandwidth_kbit_s > 20_000 || !roster.is_coordinator(relay.id));
            assert!(bandwidth_kbit_s > 5_000 || roster.list_cells_of(relay.id).count() == 0);
        }
    }
}

#[test]
fn zone_without_a_vote_quorum_of_capable_relays_gets_no_cell() {
    let coordinator_counts = [100, 5].map(|bandwidth_mbit_s| {
        let test = TestNetwork::with_edit(24, |file| {
            for (index, relay) in file.relays.iter_mut().enumerate() {
                relay.region = format!("{}-{}", if index < 5 { "far" } else { "near" }, index % 3);
            }
            let capacity = wire::Capacity { bandwidth_kbit_s: 1000 * bandwidth_mbit_s, ..wire::Capacity::DEFAULT };
            file.relays[4].capacity = Some(CapacitySection::from_wire(capacity));
            let create_zone =
                |name| ZoneSection { weight: 1, regions: (0..3).map(|index| format!("{name}-{index}")).collect() };
            file.cells = Some(CellsSection { zones: ["near", "far"].map(create_zone).into(), ..Default::default() });
        });
        test.list_relay_ids().take(5).filter(|&relay_id| test.roster().is_coordinator(relay_id)).count()
    });
    assert_eq!(coordinator_counts, [3, 0]);
}
