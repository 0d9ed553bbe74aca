use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{FIRST_VERSION, RejectionCode};

use super::{Fixture, encode_snapshot};
use crate::Request;

#[test]
fn activation_of_an_unsupported_or_active_version_changes_nothing() {
    let mut fixture = Fixture::new(9);
    let snapshot = encode_snapshot(&fixture.registry);
    for (version, expected) in [(FIRST_VERSION, RejectionCode::Conflict), (90, RejectionCode::UpgradeRequired)] {
        let request = Request::Command {
            sequence: 1,
            action: Action::ActivateVersion(version),
            digest: [1; 32],
            controls_registry: true,
            relay_signature: Default::default(),
        };
        assert_eq!(fixture.registry.apply_request(&request).err().unwrap().code, expected);
        assert!(encode_snapshot(&fixture.registry) == snapshot);
    }
}
