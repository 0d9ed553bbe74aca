//! A phone's channels and contacts.

use std::collections::BTreeMap;

use anyhow::Result;
use selkie_client::{Client, MessageUid, OutgoingFile};
use selkie_protocol::Timestamp;

use crate::history::{ChannelIndex, MemberIndex};
use crate::testbed::Testbed;

/// The chats of one phone. Each is named by its index.
#[derive(Default)]
pub(super) struct Chats {
    phone: MemberIndex,
    channels: Vec<ChannelIndex>,
    contacts: Vec<ChannelIndex>,
    /// Those of both kinds that have a scheduled message, in a run with a gateway.
    waking_chats: Vec<ChannelIndex>,
}

impl Chats {
    /// Returns the chats of each of this machine's phones among `phones`.
    pub fn collect(testbed: &Testbed, phones: impl IntoIterator<Item = MemberIndex>) -> BTreeMap<MemberIndex, Self> {
        let (plan, phones) = (&testbed.plan, phones.into_iter().filter(|phone| testbed.shard.has_phone(*phone)));
        let mut all_chats: BTreeMap<_, _> = phones.map(|phone| (phone, Self { phone, ..Self::default() })).collect();
        let waking_chats = testbed.push_addresses.as_ref().map(|_| plan.list_active_channels()).unwrap_or_default();
        for (channel, subscribers) in (0..).zip(&plan.topology.subscribers) {
            for phone in subscribers {
                let Some(Self { channels, contacts, waking_chats: own_waking_chats, .. }) = all_chats.get_mut(phone)
                else {
                    continue;
                };
                if plan.topology.is_contact_chat(channel) { contacts } else { channels }.push(channel);
                own_waking_chats.extend(waking_chats.get(&channel));
            }
        }
        all_chats
    }

    /// Gives `client` every chat, with the push addresses in it, as if they had been exchanged before `start_time`.
    pub fn add_to_client(&self, testbed: &Testbed, client: &Client, start_time: Timestamp) -> Result<()> {
        let Testbed { plan, keys, .. } = testbed;
        self.read_from(testbed, client, start_time)?;
        if !self.contacts.is_empty() {
            client.adopt_contacts(
                self.contacts.iter().map(|chat| keys.derive_contact(&plan.topology, *chat, self.phone)),
            )?;
        }
        if testbed.push_addresses.is_some() {
            client.adopt_push_registration(
                &keys.derive_device_secret(self.phone),
                keys.derive_push_address(self.phone),
            )?;
        }
        let own_phones = plan.topology.device_pairs.list_phones(self.phone);
        for chat in self.waking_chats.iter().filter(|_| plan.members.online.contains(&self.phone)) {
            let peers = plan.topology.subscribers[*chat as usize].iter().filter(|phone| !own_phones.contains(phone));
            let addresses = Vec::from_iter(peers.map(|phone| keys.derive_push_address(*phone)));
            client.add_push_addresses(&chat.to_string(), &addresses)?;
        }
        Ok(())
    }

    /// Has `client` read every chat from `start_time` on. A further call with an earlier time adds the epochs between the two.
    pub fn read_from(&self, testbed: &Testbed, client: &Client, start_time: Timestamp) -> Result<()> {
        let Testbed { plan, keys, .. } = testbed;
        if !self.contacts.is_empty() {
            client.adopt_inbox(&keys.derive_inbox_key(self.phone), start_time)?;
            if plan.topology.device_pairs.0.contains(&self.phone) {
                client.link_devices(start_time)?;
            }
        }
        for channel in &self.channels {
            client.join_channel(&channel.to_string(), &keys.derive_invite(*channel).with_start_time(start_time))?;
        }
        Ok(())
    }
}

/// Tells `client` that its user is typing in `chat`.
pub(super) fn prepare_message(testbed: &Testbed, client: &Client, chat: ChannelIndex) -> selkie_client::Result<()> {
    if testbed.plan.topology.is_contact_chat(chat) {
        return client.prepare_for(&chat.to_string());
    }
    client.prepare_to(&testbed.keys.derive_invite(chat));
    Ok(())
}

/// Queues `payload` in `chat`. The client need not have joined a channel.
pub(super) fn send_message(
    testbed: &Testbed,
    client: &Client,
    chat: ChannelIndex,
    payload: &[u8],
) -> selkie_client::Result<MessageUid> {
    match testbed.plan.topology.is_contact_chat(chat) {
        true => client.send(&chat.to_string(), payload),
        false => client.send_to(&testbed.keys.derive_invite(chat), payload),
    }
}

/// Like [`send_message`], for a file.
pub(super) fn send_file(
    testbed: &Testbed,
    client: &Client,
    chat: ChannelIndex,
    file: &OutgoingFile,
) -> selkie_client::Result<MessageUid> {
    match testbed.plan.topology.is_contact_chat(chat) {
        true => client.send_file(&chat.to_string(), file),
        false => client.send_file_to(&testbed.keys.derive_invite(chat), file),
    }
}
