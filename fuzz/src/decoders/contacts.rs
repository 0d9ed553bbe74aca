//! Contact codes, and the records that identity codes and a member's devices carry.

use selkie_client::{Client, DeviceLink, Identity, Invite};
use selkie_protocol::Epoch;
use selkie_protocol::push::{GatewayId, Handle, PushAddress};

use super::{read_code, use_client, write_code};
use crate::fixture::create_rng;

const CODE_LABEL: &str = "selkie-contact1-";
const ADDRESS_LABEL: &str = "selkie-address1-";
const LINK_LABEL: &str = "selkie-link1-";
const IDENTITY_LABEL: &str = "selkie-identity2-";

pub fn use_member<T>(body: impl FnOnce(&Client) -> T) -> T {
    use_client(|client| {
        client.adopt_identity(Identity::generate(&mut create_rng()), 0).unwrap();
        body(client)
    })
}

fn create_rotation() -> Invite {
    Invite::from_bytes([7; 32]).with_first_epoch(Epoch(1))
}

/// The code of another member than that of [`use_member`].
pub fn build_code() -> Vec<u8> {
    use_client(|client| {
        client.adopt_identity(Identity::generate(&mut rand::rng()), 0).unwrap();
        read_code(CODE_LABEL, &client.invite_contact("bob").unwrap())
    })
}

pub fn accept_code(content: &[u8]) -> bool {
    use_member(|client| client.accept_contact("alice", &write_code(CODE_LABEL, content)).is_ok())
}

pub fn build_identity_code() -> Vec<u8> {
    let code = write_code(CODE_LABEL, &build_code());
    use_member(|client| {
        client.accept_contact("alice", &code).unwrap();
        // The code then has a push record.
        let address = PushAddress { gateway_id: GatewayId(1), handle: Handle([2; 16]) };
        client.adopt_push_registration(&super::push::SECRET, address).unwrap();
        client.set_muted("alice", true).unwrap();
        client.invite_contact("carol").unwrap();
        client.block_contact("carol").unwrap();
        client.publish_address().unwrap();
        client.change_inbox().unwrap();
        client.create_channel("group").unwrap();
        client.apply_rotation("group", &create_rotation()).unwrap();
        read_code(IDENTITY_LABEL, &client.export_identity().unwrap())
    })
}

/// Whatever an import accepts must be usable, and can be exported again.
pub fn import_contacts(content: &[u8]) -> bool {
    use_client(|client| {
        let is_valid = client.import_identity(&write_code(IDENTITY_LABEL, content)).is_ok();
        for contact in client.list_contacts().unwrap() {
            _ = client.prepare_for(&contact.name);
        }
        is_valid && client.export_identity().is_ok()
    })
}

pub fn build_address() -> Vec<u8> {
    use_client(|client| {
        client.adopt_identity(Identity::generate(&mut rand::rng()), 0).unwrap();
        read_code(ADDRESS_LABEL, &client.publish_address().unwrap())
    })
}

pub fn request_contact(content: &[u8]) -> bool {
    use_member(|client| client.request_contact("alice", &write_code(ADDRESS_LABEL, content), b"text").is_ok())
}

/// Returns the key's content, followed by the file.
pub fn build_link() -> Vec<u8> {
    let DeviceLink { key, file } = DeviceLink::from_code("code");
    [read_code(LINK_LABEL, &key), file].concat()
}

pub fn open_link(input: &[u8]) -> bool {
    let (key, file) = input.split_at(input.len().min(32));
    DeviceLink { key: write_code(LINK_LABEL, key), file: file.into() }.to_code().is_ok()
}

/// Returns the version in the code's label, and its content.
pub fn build_rotated_invite() -> Vec<u8> {
    let code = create_rotation().to_code();
    let label_length = code.rfind('-').unwrap() + 1;
    [vec![code.as_bytes()[label_length - 2]], read_code(&code[..label_length], &code)].concat()
}
