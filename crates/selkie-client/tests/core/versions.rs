//! A phone that lacks a protocol version which the operator has activated.

use std::time::Duration;

use prost::Message;
use selkie_client::{Error, SendState};
use selkie_protocol::{Directory, EPOCH_DURATION, Epoch, UpgradeRequired, wire};

use crate::world::World;

#[test]
fn phone_works_until_the_version_starts_and_then_asks_for_an_upgrade_without_dialing() {
    let mut world = World::connect(9, 1);
    let (network, first_epoch) = (world.relays.test.network.clone(), Epoch(world.time.epoch().0 + 3));
    let mut directory = wire::Directory::decode(world.relays.test.directory.encoded().clone()).unwrap();
    directory.version_activations.push(wire::VersionActivation { first_epoch: first_epoch.0, version: 90 });
    world.relays.chain.restored_directory =
        Some(Directory::decode(&network, directory.encode_to_vec().into()).unwrap().into());
    world.run_for(EPOCH_DURATION);
    world.restart_phone();
    let early_id = world.send("before");
    world.run_until(first_epoch.start_time() + Duration::from_secs(1));
    assert_eq!(world.list_accepted(&[early_id]).len(), 1);

    let late_id = world.send("after");
    world.costs = Default::default();
    world.run_for(EPOCH_DURATION);
    world.restart_phone();
    world.run_for(EPOCH_DURATION);
    assert_eq!(world.costs.frame_bytes, 0);
    assert_eq!(world.core.get_send_state(late_id).unwrap(), SendState::Pending);

    let call_id = world.core.start_refresh(world.time);
    world.run_for(Duration::from_secs(1));
    let expected = UpgradeRequired { version: 90, first_epoch };
    assert!(
        matches!(world.core.take_call_result(call_id), Some(Err(Error::UpgradeRequired(error))) if error == expected)
    );
}
