//! Adding a device to a member.

use super::Client;
use crate::identity::Backup;
use crate::store::Member;
use crate::{Error, Result};

impl Client {
    /// Returns the identity, the channels, the contacts and their read marks as a secret code for [`Self::import_identity`]. It grows
    /// with the chats, and [`DeviceLink`](crate::DeviceLink) turns it into a file and a key that fits a QR code.
    ///
    /// Whoever has the code is a device of this member for good: no device can be revoked. The code holds no messages,
    /// and those that are still queued here leave only from this home.
    pub fn export_identity(&self) -> Result<String> {
        self.update_store(|store| {
            let now = self.shared.get_time();
            let Member { identity, state, leaf_index, included_height, .. } = store.load_registered_member()?;
            let backup = Backup {
                network_id: self.environment().network.id.0,
                voucher_signature: store.load_voucher(&identity)?,
                former_uid_keys: store.load_former_uid_keys()?,
                identity,
                state,
                leaf_index,
                included_height,
                restore_time: store.load_restore_time()?,
                channels: store.export_channels()?.into(),
                contacts: Some(store.export_contacts(&self.environment().network, now)?).into(),
                push_chats: store.export_push_chats(store.estimate_network_time(now)?)?.into(),
            };
            Ok(backup.to_code())
        })
    }

    /// Makes this home another device of an exported identity, and joins its channels. It needs no network, and the
    /// member's other devices keep working. A device of that member only gains the chats.
    pub fn import_identity(&self, code: &str) -> Result<()> {
        let backup = Backup::from_code(code)?;
        if backup.network_id != self.environment().network.id.0 {
            return Err(Error::WrongNetwork);
        }
        let Backup { identity, state, leaf_index, included_height, restore_time, .. } = &backup;
        self.update_store(|store| {
            let is_known = store.load_member()?.is_some_and(|stored| {
                stored.identity.secret == identity.secret && stored.get_membership() != crate::Membership::Unregistered
            });
            if !is_known {
                // The member can have left the leaf since, so any root without it is a reason to ask the registry.
                let included_height = included_height.or(Some(0));
                store.save_member(&Member { included_height, ..Member::new(identity.clone(), *state, *leaf_index) })?;
                store.save_restore_time(*restore_time)?;
                store.add_former_uid_keys(&backup.former_uid_keys)?;
            }
            if let Some(signature) = &backup.voucher_signature {
                store.save_voucher(identity, signature)?;
            }
            let now = self.shared.get_time();
            store.import_channels(&backup.channels, now)?;
            backup.contacts.as_ref().map_or(Ok(()), |contacts| store.import_contacts(contacts, now))?;
            store.import_push_chats(&backup.push_chats)
        })
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::Epoch;
    use selkie_protocol::testing::TestNetwork;

    use super::*;
    use crate::device_state::DeviceState;
    use crate::store::Delivery;
    use crate::{DeviceLink, Environment, Identity};

    fn create_client() -> Client {
        let client = Client::open_with(None, Environment::new(TestNetwork::new(5).network)).unwrap();
        client.suspend();
        client
    }

    fn create_member() -> Client {
        let client = create_client();
        client.adopt_identity(Identity::generate(&mut rand::rng()), 0).unwrap();
        client
    }

    #[tokio::test]
    async fn link_of_a_thousand_channels_has_a_short_key() {
        let (phone, laptop) = (create_member(), create_client());
        let names = Vec::from_iter((0..1000).map(|index| format!("contact-{index}")));
        let invites = Vec::from_iter(names.iter().map(|name| phone.create_channel(name).unwrap().to_code()));
        let link = DeviceLink::from_code(&phone.export_identity().unwrap());
        println!("the file has {} bytes", link.file.len());
        assert_eq!(link.key.len(), 73);
        laptop.import_identity(&link.to_code().unwrap()).unwrap();
        assert_eq!(laptop.list_channels().unwrap(), names);
        assert!(names.iter().map(|name| laptop.get_invite(name).unwrap().to_code()).eq(invites));
    }

    #[tokio::test]
    async fn message_from_before_two_refunds_is_own_on_every_device() {
        let (sender, follower, latecomer) = (create_member(), create_client(), create_client());
        sender.create_channel("friends").unwrap();
        follower.import_identity(&sender.export_identity().unwrap()).unwrap();
        let uid = sender.send("friends", b"text").unwrap();
        for _ in 0..2 {
            let successor = follower.get_identity().unwrap().0.derive_successor();
            follower.update_store(|store| store.save_member(&Member::new(successor, DeviceState::Active, 0))).unwrap();
        }
        latecomer.import_identity(&follower.export_identity().unwrap()).unwrap();
        for client in [follower, latecomer] {
            let message = client.update_store(|store| {
                let channel_id = store.find_channel("friends")?.id;
                let delivery = Delivery { channel_id, uid, epoch: Epoch(1), payload: b"text".into() };
                store.insert_delivery(&delivery, Epoch(1).start_time())?;
                store.peek_unread(None)
            });
            assert!(message.unwrap().unwrap().is_own);
        }
    }
}
