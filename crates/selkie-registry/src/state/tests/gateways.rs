use selkie_protocol::push::{GatewaySection, MAX_GATEWAYS};
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{RejectionCode, RelayKeys};

use super::Fixture;
use crate::Request;

#[test]
fn gateways_have_distinct_names_and_a_limit_and_change_no_seat() {
    let (mut fixture, mut sequence) = (Fixture::new(9), 0);
    let first_directory = fixture.registry.directory.clone();
    let build_entry = |seed: u8, name: &str, address: &str| {
        GatewaySection::new(&RelayKeys::from_seed(&[100 + seed; 32]), name, address).to_wire().unwrap()
    };
    let mut apply_action = |action| {
        let request = Request::Command {
            sequence: sequence + 1,
            action,
            digest: [sequence as u8 + 1; 32],
            controls_registry: true,
            relay_signature: Default::default(),
        };
        fixture.registry.apply_request(&request).map_err(|rejection| rejection.code)?;
        sequence += 1;
        Ok(fixture.registry.directory.clone())
    };
    apply_action(Action::AddGateway(build_entry(0, "0", "old:1"))).unwrap();
    for (entry, expected) in [
        (build_entry(1, "0", "a:1"), RejectionCode::Conflict),
        (build_entry(1, "1", "no-port"), RejectionCode::Malformed),
        (build_entry(1, "\x1b[2J", "a:1"), RejectionCode::Malformed),
    ] {
        assert_eq!(apply_action(Action::AddGateway(entry)).err(), Some(expected));
    }
    for seed in 0..MAX_GATEWAYS as u8 {
        let directory = apply_action(Action::AddGateway(build_entry(seed, &seed.to_string(), "new:1"))).unwrap();
        assert_eq!((directory.gateways().len(), &*directory.gateways()[0].address), (usize::from(seed) + 1, "new:1"));
    }
    let extra = build_entry(99, "extra", "a:1");
    for action in [Action::AddGateway(extra.clone()), Action::RemoveGateway(extra.public_key)] {
        assert_eq!(apply_action(action).err(), Some(RejectionCode::Conflict));
    }
    let directories = (0..MAX_GATEWAYS as u8)
        .map(|seed| apply_action(Action::RemoveGateway(build_entry(seed, "a", "a:1").public_key)));
    assert_eq!(Vec::from_iter(directories).pop().unwrap().unwrap().hash(), first_directory.hash());
}
