use std::time::Duration;

use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{RelayInfo, wire};

use super::Fixture;
use crate::state::findings::Reports;
use crate::testing::make_new_relay;

const MINUTE: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(86_400);

fn create_capacity(bandwidth_mbit_s: u32) -> wire::Capacity {
    wire::Capacity { bandwidth_kbit_s: 1000 * bandwidth_mbit_s, ..wire::Capacity::DEFAULT }
}

impl Fixture {
    fn get_last_relay(&self) -> &RelayInfo {
        self.registry.get_directory().get_relay(self.keys.relay_keys.last().unwrap().relay_id()).unwrap()
    }

    fn get_credited_mbit_s(&self) -> u32 {
        self.get_last_relay().get_credited_capacity().bandwidth_kbit_s / 1000
    }

    /// Applies the `findings` of `replica_count` replicas, of which three are a majority, and lets a minute pass.
    fn report_load(&mut self, replica_count: usize, findings: &wire::Findings) {
        self.registry.apply_findings(&Reports { findings: vec![findings.clone(); replica_count], majority: 3 });
        self.create_checkpoint_after(MINUTE);
    }

    fn find_overloaded(&self) -> wire::Findings {
        let ids = vec![self.get_last_relay().id.0];
        wire::Findings { slow_relay_ids: ids.clone(), overloaded_relay_ids: ids, ..Default::default() }
    }
}

#[test]
fn new_relay_starts_at_the_median_and_grows_by_a_quarter_a_day_to_its_declaration() {
    let (mut fixture, (keys, entry)) = (Fixture::new(9), make_new_relay(1));
    // The relay cannot give itself credit through its entry.
    let credit = Some(wire::Credit { earned: Some(create_capacity(1000)), ..Default::default() });
    let entry = wire::RelayEntry { capacity: Some(create_capacity(200)), credit, ..entry };
    fixture.run_command(Action::AdmitRelay(entry)).unwrap();
    fixture.keys.relay_keys.push(keys);
    let bandwidths = [(); 6].map(|()| {
        let bandwidth_mbit_s = fixture.get_credited_mbit_s();
        fixture.create_checkpoint_after(DAY);
        bandwidth_mbit_s
    });
    assert_eq!(bandwidths, [100, 125, 156, 195, 200, 200]);
    assert_eq!(fixture.get_last_relay().credit, None);
}

#[test]
fn overloaded_relay_is_halved_once_a_lease_loses_its_seats_after_it_and_grows_a_week_later() {
    let mut fixture = Fixture::new(20);
    let (findings, relay_id) = (fixture.find_overloaded(), fixture.get_last_relay().id);
    fixture.report_load(3, &findings);
    fixture.reload_snapshot();
    assert_eq!((fixture.registry.list_marked_relays(), fixture.get_credited_mbit_s()), (&[relay_id][..], 100));
    let lease_end_epoch = fixture.registry.get_lease_end_epoch();
    (0..60).for_each(|_| fixture.report_load(3, &findings));
    assert_eq!(fixture.get_credited_mbit_s(), 50);
    let seat_counts = [lease_end_epoch.previous(), lease_end_epoch].map(|epoch| {
        fixture.registry.get_directory().get_roster(epoch).unwrap().list_store_groups_of(relay_id).count()
    });
    assert_eq!(seat_counts, [7, 5]);

    (0..600).for_each(|_| fixture.report_load(3, &findings));
    assert_eq!(fixture.get_last_relay().get_credited_capacity().bandwidth_kbit_s, 100_000 / 64);
    fixture.report_load(3, &wire::Findings { recovered_relay_ids: vec![relay_id.0], ..Default::default() });
    assert_eq!(fixture.registry.list_marked_relays(), []);
    let bandwidths = [6, 3].map(|day_count| {
        (0..day_count).for_each(|_| drop(fixture.create_checkpoint_after(DAY)));
        fixture.get_credited_mbit_s()
    });
    assert!(bandwidths[0] == 1 && bandwidths[1] >= 2, "{bandwidths:?}");
}

#[test]
fn minority_of_the_replicas_changes_nothing_and_a_majority_marks_at_most_a_fifth() {
    let mut fixture = Fixture::new(20);
    let own_limit = wire::OwnLimit { relay_id: fixture.get_last_relay().id.0, capacity: Some(create_capacity(1)) };
    let findings = wire::Findings { own_limits: vec![own_limit; 3], ..fixture.find_overloaded() };
    (0..3).for_each(|_| fixture.report_load(2, &findings));
    assert_eq!((fixture.registry.list_marked_relays(), fixture.get_last_relay().credit), (&[][..], None));
    let slow_relay_ids = fixture.keys.list_relay_ids().map(|relay_id| relay_id.0).chain([7]).collect();
    fixture.report_load(3, &wire::Findings { slow_relay_ids, ..Default::default() });
    assert_eq!(fixture.registry.list_marked_relays().len(), 4);
}

#[test]
fn own_limit_lowers_the_credit_at_once_and_never_raises_it_above_the_declaration() {
    let mut fixture = Fixture::new(9);
    let bandwidths = [10, 60, 5000].map(|bandwidth_mbit_s| {
        let (relay_id, capacity) = (fixture.get_last_relay().id.0, Some(create_capacity(bandwidth_mbit_s)));
        let own_limits = vec![wire::OwnLimit { relay_id, capacity }];
        fixture.report_load(3, &wire::Findings { own_limits, ..Default::default() });
        fixture.get_credited_mbit_s()
    });
    assert_eq!((bandwidths, fixture.get_last_relay().credit), ([10, 60, 100], None));
}

#[test]
fn declaration_keeps_a_removal_and_every_value_that_it_does_not_name() {
    let mut fixture = Fixture::new(9);
    fixture.run_command(fixture.make_removal(8)).unwrap();
    let before = fixture.get_last_relay().clone();
    let declaration = wire::Declaration {
        public_key: before.public_key.as_bytes().to_vec().into(),
        owner: "alice".into(),
        capacity: Some(wire::Capacity { bandwidth_kbit_s: 20_000, ..Default::default() }),
        ..Default::default()
    };
    fixture.run_command(Action::Declare(declaration.clone())).unwrap();
    let after = RelayInfo { former_domains: Vec::new(), ..fixture.get_last_relay().clone() };
    assert_eq!(after, RelayInfo { owner: "alice".into(), capacity: Some(create_capacity(20)), ..before });
    let with_space = wire::Declaration { owner: "a b".into(), ..declaration };
    assert_eq!(fixture.run_command(Action::Declare(with_space)), Err(wire::RejectionCode::Malformed));
}
