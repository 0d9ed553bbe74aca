use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::push::{DeviceSecret, GatewayId, Handle, HintKey, PushAddress, Wake, WakeList};
use selkie_protocol::{Timestamp, wire};

use super::records::{MAX_GROUP_RECORDS, RECORD_LIFETIME};
use crate::device_state::DeviceState;
use crate::push::recipients::MAX_WOKEN_DEVICES;
use crate::push::record::{Record, Statement};
use crate::store::tests::{TIME, create_store_with_channel};
use crate::store::{Channel, Member, ReceivedItem};
use crate::{Identity, Invite, MessageUid, PushState, Store};

const DAY: Duration = Duration::from_secs(86_400);
const RETENTION: Duration = Duration::from_secs(7 * 86_400);
const GATEWAY_ID: GatewayId = GatewayId(7);

/// A device in the channel `friends`.
struct Device {
    store: Store,
    channel: Channel,
    rng: StdRng,
}

impl Device {
    /// Devices with one `member_seed` are of one member.
    fn new(member_seed: u64, device_seed: u64) -> Self {
        let (store, channel) = create_store_with_channel();
        let identity = Identity::generate(&mut StdRng::seed_from_u64(member_seed));
        store.save_member(&Member::new(identity, DeviceState::Active, 0)).unwrap();
        Self { store, channel, rng: StdRng::seed_from_u64(100 * member_seed + device_seed) }
    }

    fn with_push(mut self) -> Self {
        self.store.reset_push_device(GATEWAY_ID, &DeviceSecret::generate(&mut self.rng), &self.rng.random()).unwrap();
        self.store.save_push_state(PushState::Enabled, &wire::PushEndpoint::default()).unwrap();
        self.store.add_push_handles(TIME).unwrap();
        self.answer_handles();
        self
    }

    /// Does what the gateway does with changed handles.
    fn answer_handles(&mut self) {
        let (settings, known) = (self.store.list_handle_settings().unwrap(), self.store.load_handles().unwrap());
        let handles = settings
            .iter()
            .map(|setting| known.get(&(setting.slot as u8)).map_or_else(|| self.rng.random(), |handle| handle.0));
        self.store.save_handles(&settings, &Vec::from_iter(handles)).unwrap();
    }

    fn get_address(&self) -> PushAddress {
        self.store.load_push_address().unwrap().unwrap()
    }

    fn list_recipients(&self) -> Vec<PushAddress> {
        let recipients = self.store.load_recipients(&self.channel.invite, MessageUid([0; 16]), None).unwrap().unwrap();
        recipients.addresses.into_iter().filter(|address| !recipients.own_addresses.contains(address)).collect()
    }

    /// Goes online at `time`, and returns the number of silent messages that `readers` get from it.
    fn send_due_items(&self, time: Timestamp, readers: &[&Self]) -> usize {
        self.store.share_push_address(time, RETENTION).unwrap();
        for (id, _) in
            self.store.list_repeat_epochs(RETENTION).unwrap().into_iter().filter(|&(_, epoch)| epoch <= time.epoch())
        {
            self.store.repeat_records(id, time).unwrap();
        }
        while self.store.find_item_due_time().unwrap().is_some_and(|due_time| due_time <= time) {
            self.store.enqueue_silent_message(time).unwrap();
        }
        let messages = self.store.load_pending();
        for message in &messages {
            self.store.accept_message(message.uid, time.epoch(), true).unwrap();
            for (reader, item) in
                readers.iter().flat_map(|reader| message.content.items.iter().map(move |item| (reader, item)))
            {
                let received =
                    ReceivedItem { channel_id: reader.channel.id, epoch: time.epoch(), time, item: item.clone() };
                reader.store.apply_item(&received, time).unwrap();
            }
        }
        messages.len()
    }

    fn receive_records(&self, time: Timestamp, records: &[u8]) {
        self.store.apply_records(self.channel.id, time.epoch(), records).unwrap();
    }

    /// Handles `count` wake-ups of `slot` whose hints are made with `secret`, and returns how many name a text to read.
    fn receive_wakes(&mut self, time: Timestamp, slot: u8, secret: &[u8], count: u32) -> usize {
        let hint = HintKey::derive(secret).create_hint(time.epoch(), &self.rng.random(), &self.get_address().handle);
        let last_number = self.store.load_push_device().unwrap().unwrap().cursor.last_number + count;
        let list = WakeList {
            time,
            start_time: Timestamp(0),
            last_number,
            wakes: vec![Wake { slot, epoch: time.epoch(), hint }; count as usize],
        };
        let target_count = self.store.plan_wakes(&list).unwrap().targets.len();
        self.store.commit_wakes(&list, time).unwrap();
        target_count
    }

    fn list_intervals(&self) -> Vec<(u32, u32)> {
        self.store
            .list_handle_settings()
            .unwrap()
            .iter()
            .map(|setting| (setting.slot, setting.min_interval_s))
            .collect()
    }
}

fn invent_record(index: usize, time: Timestamp) -> Record {
    let seed = blake3::hash(&index.to_le_bytes()).into();
    let address = Some(PushAddress { gateway_id: GATEWAY_ID, handle: Handle(selkie_protocol::take_prefix(&seed)) });
    Record::sign(&seed, &[0; 32], &[0; 32], Statement { time, first_epoch: time.epoch(), address })
}

#[test]
fn texts_wake_every_device_of_the_other_members_until_one_mutes_the_chat() {
    let [phone, laptop, other] =
        [(1, 1), (1, 2), (2, 1)].map(|(member, device)| Device::new(member, device).with_push());
    for device in [&phone, &laptop, &other] {
        assert_eq!(device.store.count_unshared_chats(TIME).unwrap(), 1);
        assert_eq!(device.send_due_items(TIME, &[&phone, &laptop, &other]), 1);
        assert_eq!((device.send_due_items(TIME, &[]), device.store.count_unshared_chats(TIME).unwrap()), (0, 0));
    }
    assert!(other.list_recipients() == [phone.get_address(), laptop.get_address()]);
    assert!(phone.list_recipients() == [other.get_address()]);

    let old_records = other.store.export_records(other.channel.id).unwrap();
    phone.store.set_muted("friends", true).unwrap();
    phone.send_due_items(TIME, &[&other]);
    other.receive_records(TIME + DAY, &old_records);
    assert!(other.list_recipients() == [laptop.get_address()]);
    phone.store.set_muted("friends", false).unwrap();
    phone.send_due_items(TIME, &[&other]);
    assert_eq!(other.list_recipients().len(), 2);
}

#[test]
fn text_in_a_group_carries_no_record() {
    let device = Device::new(1, 1).with_push();
    device.store.share_push_address(TIME, RETENTION).unwrap();
    device.store.enqueue_message(MessageUid([1; 16]), &device.channel.invite, &[7; 100], TIME).unwrap();
    assert_eq!(device.store.load_pending()[0].content.items, []);
    let reader = Device::new(2, 1);
    assert_eq!(device.send_due_items(TIME, &[&reader]), 2);
    assert!(reader.list_recipients() == [device.get_address()]);
}

#[test]
fn member_repeats_a_sleeping_device_for_those_who_join_later() {
    let (sleeper, member) = (Device::new(1, 1).with_push(), Device::new(2, 1));
    sleeper.send_due_items(TIME, &[&member]);
    assert_eq!(member.send_due_items(TIME + 3 * DAY, &[]), 0);
    // A joiner reads the last seven days, which always hold a repeat.
    for day in (4..88).step_by(4) {
        let joiner = Device::new(3, 1);
        assert_eq!(member.send_due_items(TIME + day * DAY, &[&joiner]), 1);
        assert!(joiner.list_recipients() == [sleeper.get_address()]);
    }
    assert_eq!((member.send_due_items(TIME + RECORD_LIFETIME + DAY, &[]), member.list_recipients().len()), (0, 0));
}

#[test]
fn joiner_with_a_later_invite_causes_one_repeat() {
    let (sleeper, member, bystander) = (Device::new(1, 1).with_push(), Device::new(2, 1), Device::new(3, 1));
    sleeper.send_due_items(TIME, &[&member, &bystander]);
    let (joiner, time) = (Device::new(4, 1).with_push(), TIME + DAY);
    joiner.store.execute("UPDATE channels SET first_epoch = ?", [time.epoch().0]).unwrap();
    joiner.send_due_items(time, &[&member, &bystander]);
    assert_eq!(member.send_due_items(time, &[&joiner, &bystander]), 1);
    assert_eq!((bystander.send_due_items(time + DAY, &[]), member.send_due_items(time + DAY, &[])), (0, 0));
    assert!(joiner.list_recipients() == [sleeper.get_address()]);
}

#[test]
fn device_signs_its_record_again_before_it_expires() {
    let (device, member) = (Device::new(1, 1).with_push(), Device::new(2, 1));
    for day in (0..200).step_by(10) {
        device.send_due_items(TIME + day * DAY, &[&member]);
        member.send_due_items(TIME + day * DAY, &[&device]);
        assert!(member.list_recipients() == [device.get_address()], "day {day}");
    }
}

#[test]
fn record_that_a_fast_clock_has_dated_is_replaced() {
    let (device, member) = (Device::new(1, 1).with_push(), Device::new(2, 1));
    device.store.enqueue_record_updates(None, TIME + DAY).unwrap();
    device.send_due_items(TIME, &[&member]);
    assert!(member.list_recipients() == [device.get_address()]);
}

#[test]
fn hostile_member_can_neither_alter_nor_evict_a_record_and_its_flood_is_bounded_and_reported() {
    let (device, sender) = (Device::new(1, 1).with_push(), Device::new(2, 1));
    device.send_due_items(TIME, &[&sender]);
    let record = sender.store.export_records(sender.channel.id).unwrap();
    for index in 0..record.len() {
        let mut altered = record.clone();
        altered[index] ^= 1;
        sender.receive_records(TIME, &altered);
    }
    sender.receive_records(TIME, &invent_record(0, TIME + DAY).0);
    assert!(sender.list_recipients() == [device.get_address()]);

    let flood = Vec::from_iter((0..MAX_GROUP_RECORDS + 50).map(|index| invent_record(index, TIME - DAY).0));
    sender.receive_records(TIME, flood[..MAX_WOKEN_DEVICES - 1].as_flattened());
    assert!(sender.store.list_crowded_chats().unwrap().is_empty());
    sender.receive_records(TIME, flood.as_flattened());
    assert_eq!(
        (sender.list_recipients().len(), sender.store.list_crowded_chats().unwrap()),
        (MAX_GROUP_RECORDS, vec!["friends".into()])
    );
    assert!(sender.list_recipients()[0] == device.get_address());

    device.store.set_muted("friends", true).unwrap();
    device.send_due_items(TIME, &[&sender]);
    assert!(!sender.list_recipients().contains(&device.get_address()));
}

#[test]
fn abused_handle_is_throttled_replaced_at_most_daily_and_deleted_after_a_week() {
    let (mut device, member) = (Device::new(1, 1).with_push(), Device::new(2, 1));
    device.send_due_items(TIME, &[&member]);
    let (first_address, secret) = (device.get_address(), *device.channel.invite.expose_secret());
    assert_eq!((device.receive_wakes(TIME, 0, &secret, 16), device.receive_wakes(TIME, 0, b"unknown", 7)), (16, 0));
    assert!(!device.store.has_unsent_handles().unwrap());
    device.receive_wakes(TIME, 0, b"unknown", 1);
    assert_eq!(
        (device.store.has_unsent_handles().unwrap(), device.list_intervals()),
        (true, vec![(0, 60), (1, 60), (2, 0)])
    );
    // The chats have only the old handle until they are told.
    device.send_due_items(TIME, &[&member]);
    device.answer_handles();
    device.send_due_items(TIME, &[&member]);
    assert_eq!(device.list_intervals()[0], (0, 60));
    assert!(member.list_recipients() == [device.get_address()] && device.get_address() != first_address);
    device.send_due_items(TIME, &[&member]);

    device.store.set_muted("friends", true).unwrap();
    assert_eq!(device.receive_wakes(TIME, 2, &secret, 8), 0);
    assert_eq!(device.list_intervals(), [(0, 900), (1, 60), (2, 60)]);
    device.send_due_items(TIME + DAY, &[]);
    device.answer_handles();
    device.send_due_items(TIME + DAY, &[]);
    assert_eq!(device.list_intervals(), [(0, 900), (1, 60), (2, 900), (3, 0)]);
    device.send_due_items(TIME + 9 * DAY, &[]);
    assert_eq!(device.list_intervals(), [(1, 60), (3, 0)]);
}

#[test]
fn retired_handle_stays_until_every_chat_was_told_of_its_successor() {
    let mut device = Device::new(1, 1).with_push();
    device.store.add_channel("second", &Invite::from_bytes([3; 32]), TIME).unwrap();
    device.send_due_items(TIME, &[]);
    device.store.replace_push_handle().unwrap();
    device.answer_handles();
    for (day, expected_count) in [(20, 3), (26, 3), (28, 2)] {
        device.send_due_items(TIME + day * DAY, &[]);
        assert_eq!(device.list_intervals().len(), expected_count, "day {day}");
    }
}

#[test]
fn repeated_registration_has_unsent_handles_until_the_gateway_has_answered() {
    let mut device = Device::new(1, 1).with_push();
    assert!(!device.store.has_unsent_handles().unwrap());
    device.store.add_push_handles(TIME).unwrap();
    assert!(device.store.has_unsent_handles().unwrap());
    device.answer_handles();
    assert!(!device.store.has_unsent_handles().unwrap());
}

#[test]
fn only_an_address_from_before_the_registration_is_unadvertised_until_its_withdrawal() {
    let device = Device::new(1, 1);
    device.store.publish_address(&[1; 32], TIME).unwrap();
    let device = device.with_push();
    device.store.mark_unadvertised_handles(false).unwrap();
    assert_eq!(device.store.find_unadvertised_time().unwrap(), Some(TIME));
    device.store.withdraw_address().unwrap();
    device.store.publish_address(&[2; 32], TIME).unwrap();
    assert_eq!(device.store.find_unadvertised_time().unwrap(), None);

    let device = Device::new(2, 1).with_push();
    device.store.mark_unadvertised_handles(false).unwrap();
    device.store.publish_address(&[1; 32], TIME).unwrap();
    assert_eq!(device.store.find_unadvertised_time().unwrap(), None);
}

#[test]
fn absent_member_gets_the_withdrawal_of_a_groups_last_address() {
    let (device, member) = (Device::new(1, 1).with_push(), Device::new(2, 1));
    device.send_due_items(TIME, &[&member]);
    device.store.set_muted("friends", true).unwrap();
    for day in (1..14).step_by(4) {
        device.send_due_items(TIME + day * DAY, &[]);
    }
    device.send_due_items(TIME + 17 * DAY, &[&member]);
    assert_eq!(member.list_recipients().len(), 0);
}
