//! Stores that exchange their messages through a list, which is thousands of times as fast as relays.

mod acceptors;
mod cases;
mod copied_homes;
mod deliveries;
mod hostile_input;
mod model;
mod read_order;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{EPOCH_DURATION, MAX_PAYLOAD_BYTES, Network, Tag};

use super::*;
use crate::contact::code::ADDRESS_LABEL;
use crate::device_state::DeviceState;
use crate::identity::{derive_uid, derive_uid_key};
use crate::store::tests::TIME;
use crate::store::{Member, ReceivedItem, get_oldest_retained_epoch};
use crate::{Identity, MessageUid};

static NETWORK: LazyLock<Arc<Network>> =
    LazyLock::new(|| TestNetwork::with_edit(5, |file| file.first_epoch = TIME.epoch().0 - 1).network);

/// The index in [`Phones::stores`].
type Device = usize;

struct StoredMessage {
    sender: Device,
    epoch: Epoch,
    tag: Tag,
    ciphertext: Bytes,
}

struct Phones {
    stores: Vec<Store>,
    messages: Vec<StoredMessage>,
    time: Timestamp,
    rng: StdRng,
    keeps_history: bool,
}

impl Phones {
    fn new(seed: u64) -> Self {
        Self {
            stores: Vec::new(),
            messages: Vec::new(),
            time: TIME,
            rng: StdRng::seed_from_u64(seed),
            keeps_history: true,
        }
    }

    fn add_store(&mut self, store: Store, identity: Identity) -> Device {
        store.save_member(&Member::new(identity, DeviceState::Active, 0)).unwrap();
        store.record_verified_time(self.time).unwrap();
        self.stores.push(store);
        self.stores.len() - 1
    }

    fn add_member(&mut self) -> Device {
        let identity = Identity::generate(&mut self.rng);
        self.add_store(Store::open_in_memory(&NETWORK.id).unwrap(), identity)
    }

    fn add_device(&mut self, source: Device) -> Device {
        let exported = self.stores[source].export_contacts(&NETWORK, self.time).unwrap().encode_to_vec();
        let identity = self.stores[source].load_registered_member().unwrap().identity;
        let device = self.add_store(Store::open_in_memory(&NETWORK.id).unwrap(), identity);
        self.stores[device].import_contacts(&ExportedContacts::decode(&exported[..]).unwrap(), self.time).unwrap();
        device
    }

    fn invite(&mut self, device: Device, name: &str) -> String {
        self.stores[device].invite_contact(name, &self.rng.random(), self.time).unwrap()
    }

    fn accept(&self, device: Device, name: &str, code: &str) -> Result<()> {
        let code = ContactCode::from_text(INVITE_LABEL, code)?;
        self.stores[device].use_contact_code(name, &code, Role::Invitee, self.time).map(drop)
    }

    fn publish(&mut self, device: Device) -> String {
        self.stores[device].publish_address(&self.rng.random(), self.time).unwrap()
    }

    fn request(&mut self, device: Device, name: &str, address: &str, text: &str) {
        let code = ContactCode::from_text(ADDRESS_LABEL, address).unwrap();
        self.stores[device].use_contact_code(name, &code, Role::Requester, self.time).unwrap();
        self.send(device, name, text);
    }

    /// Makes two members contacts, under the names that each gives the other.
    fn connect(&mut self, (inviter, inviter_name): (Device, &str), (invitee, invitee_name): (Device, &str)) {
        let code = self.invite(inviter, invitee_name);
        self.accept(invitee, inviter_name, &code).unwrap();
        self.run(&[invitee, inviter, invitee]);
    }

    fn change_inbox(&mut self, device: Device) -> Result<()> {
        self.stores[device].change_inbox(&self.rng.random(), self.time)
    }

    fn send(&mut self, device: Device, name: &str, text: &str) -> MessageUid {
        let store = &self.stores[device];
        let (chat, member) = (store.find_writable_chat(name).unwrap(), store.load_registered_member().unwrap());
        let uid_key = derive_uid_key(member.identity.owner_key.expose_seed());
        let uid = derive_uid(&uid_key, self.rng.random(), &chat, text.as_bytes());
        store.enqueue_message(uid, &chat, text.as_bytes(), self.time).map(|()| uid).unwrap()
    }

    /// Has the network accept all that the device may send now.
    fn flush(&mut self, device: Device) {
        let (store, epoch) = (&self.stores[device], self.time.epoch());
        loop {
            store.enqueue_silent_message(self.time).unwrap();
            let pending = store.load_pending();
            if pending.is_empty() {
                return;
            }
            for outgoing in pending {
                let tag = outgoing.destination.derive_tag(epoch);
                let ciphertext = outgoing.destination.encrypt_content(epoch, &outgoing.content).unwrap();
                self.messages.push(StoredMessage { sender: device, epoch, tag, ciphertext });
                store.accept_message(outgoing.uid, epoch, self.keeps_history).unwrap();
            }
        }
    }

    /// Delivers the retained messages of the device's gaps in random order, each with probability `share`. A full read
    /// completes the past epochs. Returns whether the device has to read again, because it has learned of more to read.
    fn read(&mut self, device: Device, share: f64) -> bool {
        let (store, time) = (&self.stores[device], self.time);
        store.record_verified_time(time).unwrap();
        store.follow_copies(time).unwrap();
        store.reopen_skipped_epochs().unwrap();
        let (mut channels, first_epoch) = (store.load_channels().unwrap(), get_oldest_retained_epoch(&NETWORK, time));
        let mut found = Vec::new();
        for channel in &channels {
            let messages = self.messages.iter().filter(|message| message.epoch >= first_epoch);
            let messages = Vec::from_iter(messages.filter(|message| channel.needs_epoch(message.epoch)));
            for messages in messages.chunk_by(|first, second| first.epoch == second.epoch) {
                let tag = channel.derive_tag(messages[0].epoch);
                found.extend(messages.iter().filter(|message| message.tag == tag).map(|&message| (channel, message)));
            }
        }
        found.shuffle(&mut self.rng);
        found.retain(|_| self.rng.random_bool(share));
        for (channel, StoredMessage { epoch, ciphertext, .. }) in found {
            let (channel_id, epoch, kind) = (channel.id, *epoch, channel.kind.clone());
            if kind.is_inbox() {
                let message = InboxMessage { inbox_id: channel_id, kind, epoch, ciphertext: ciphertext.clone() };
                store.receive_inbox_message(&message, time).unwrap();
            } else {
                for item in channel.invite.decrypt_content(epoch, ciphertext).unwrap().items {
                    store.apply_item(&ReceivedItem { channel_id, epoch, time, item }, time).unwrap();
                }
            }
        }
        if share < 1.0 {
            return false;
        }
        for channel in &mut channels {
            let epochs = first_epoch.max(channel.first_epoch).0..time.epoch().0;
            channel.complete_epochs.extend(Some(epochs).filter(|epochs| !epochs.is_empty()));
            store.save_cursor(channel).unwrap();
        }
        let list_keys =
            |channels: &[Channel]| Vec::from_iter(channels.iter().map(|channel| (channel.id, channel.first_epoch)));
        let has_changed = || {
            let is_reopened = !store.reopen_skipped_epochs().unwrap().is_empty();
            is_reopened || list_keys(&store.load_channels().unwrap()) != list_keys(&channels)
        };
        has_changed() || (store.maintain_contacts(&NETWORK, time).unwrap() && has_changed())
    }

    /// Lets each of `devices` send, catch up and send again, in an epoch of its own.
    fn run(&mut self, devices: &[Device]) {
        for &device in devices {
            self.skip_time(EPOCH_DURATION);
            self.flush(device);
            while self.read(device, 1.0) {}
            self.flush(device);
        }
    }

    fn skip_time(&mut self, duration: Duration) {
        self.time = self.time + duration;
    }

    /// Returns the unread messages, sorted. An own one has `>` in place of `:`.
    fn take_lines(&self, device: Device) -> Vec<String> {
        let (store, mut lines) = (&self.stores[device], Vec::new());
        while let Some(message) = store.peek_unread(None).unwrap() {
            store.mark_read(&message, true).unwrap();
            let separator = if message.is_own { '>' } else { ':' };
            lines.push(format!("{}{separator} {}", message.channel, String::from_utf8(message.payload).unwrap()));
        }
        lines.sort();
        lines
    }

    /// Returns the current tags of the inboxes that the device reads.
    fn list_inbox_tags(&self, device: Device) -> Vec<Tag> {
        let inboxes =
            self.stores[device].load_channels().unwrap().into_iter().filter(|channel| channel.kind.is_inbox());
        inboxes.map(|inbox| inbox.derive_tag(self.time.epoch())).collect()
    }

    fn find_destination(&self, device: Device, name: &str) -> Destination {
        let store = &self.stores[device];
        store.find_destination(&store.find_channel(name).unwrap().invite).unwrap().unwrap()
    }
}
