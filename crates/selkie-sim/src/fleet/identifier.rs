//! Finds which simulated message a stored envelope is.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use selkie_client::{EstablishedContact, Invite};
use selkie_protocol::{Envelope, Epoch, InboxAddress, Tag};

use crate::history::MessageKey;
use crate::payload::decode_payload;
use crate::testbed::Testbed;

/// Where the phones of a run write, with the keys that decrypt what is there.
enum Destination {
    Channel(Invite),
    /// The channel of one member's devices. Its messages are copies, and no sends of the history.
    Devices(Invite),
    Inbox(InboxAddress, Vec<EstablishedContact>),
}

pub(super) struct Identifier {
    destinations: Vec<Destination>,
    /// For each epoch seen so far, the index in `destinations` of each tag.
    indices: Mutex<HashMap<Epoch, Arc<HashMap<Tag, usize>>>>,
}

impl Identifier {
    pub fn new(Testbed { plan, keys, .. }: &Testbed) -> Self {
        let topology = &plan.topology;
        let mut writers = HashMap::<_, (_, Vec<_>)>::new();
        for chat in plan.list_active_channels().into_iter().filter(|chat| topology.is_contact_chat(*chat)) {
            for &phone in &topology.subscribers[chat as usize] {
                let contact = keys.derive_contact(topology, chat, phone);
                writers.entry(*contact.address.as_bytes()).or_insert((contact.address, Vec::new())).1.push(contact);
            }
        }
        let channels = topology.list_shared_channels().map(|channel| Destination::Channel(keys.derive_invite(channel)));
        let devices = (topology.device_pairs.0.clone().step_by(2))
            .map(|phone| Destination::Devices(keys.derive_identity(phone).derive_device_channel()));
        let inboxes = writers.into_values().map(|(address, contacts)| Destination::Inbox(address, contacts));
        Self { destinations: channels.chain(devices).chain(inboxes).collect(), indices: Mutex::default() }
    }

    /// Returns the key of the text in `envelope`, or `None` if it is a phone's valid message without a text of its own.
    pub fn identify(&self, envelope: &Envelope) -> Option<MessageKey> {
        let (epoch, ciphertext) = (envelope.epoch(), envelope.payload());
        let derive_tag = |destination: &Destination| match destination {
            Destination::Channel(invite) | Destination::Devices(invite) => invite.derive_tag(epoch),
            Destination::Inbox(address, _) => address.derive_tag(epoch),
        };
        let derive_tags = || Arc::new(self.destinations.iter().map(derive_tag).zip(0..).collect());
        let indices = self.indices.lock().expect("no scan panics").entry(epoch).or_insert_with(derive_tags).clone();
        let text = indices.get(&envelope.tag()).and_then(|index| match &self.destinations[*index] {
            Destination::Channel(invite) => Some(invite.decrypt_content(epoch, ciphertext)?.text),
            Destination::Devices(invite) => invite.decrypt_content(epoch, ciphertext).map(|_| None),
            Destination::Inbox(_, contacts) => {
                Some(contacts.iter().find_map(|contact| contact.decrypt_sent(epoch, ciphertext))?.text)
            }
        });
        text.map_or(Some(MessageKey::UNKNOWN), |text| text.map(|(_, payload)| decode_payload(&payload)))
    }
}
