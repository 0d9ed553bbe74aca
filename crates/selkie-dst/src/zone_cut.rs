//! A zone without the registry is cut off for over ten minutes, and phones on both sides keep chatting.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use selkie_client::MessageUid;
use selkie_harness::Node;
use selkie_protocol::{EPOCH_DURATION, Group, MESSAGE_LIMIT};
use selkie_sim::plan::derive_rng;
use selkie_sim::relay::LieMode;
use selkie_sim::world::{apportion_regions, get_regions};

use crate::Scenario;
use crate::progress::Probe;
use crate::scenario::{Attack, CHANNEL_COUNT, Fault, Step};
use crate::world::World;

const ZONES: [&[&str]; 2] = [&["eu-west", "eu-east"], &["asia-south", "asia-east", "oceania"]];
/// Gives each zone one cell.
const RELAY_COUNT: usize = 24;
const LEASE_EPOCHS: u64 = 60;
const CUT_DURATION: Duration = Duration::from_secs(620);
const UNDETECTED_CUT_TIMES: Range<Duration> = Duration::ZERO..Duration::from_millis(800);
const INSIDE_SENDERS: [usize; 2] = [0, 1];
/// It is inside, and offline for several epochs.
const RETURNING_PHONE: usize = 2;
const OUTSIDE_SENDER: usize = 3;
/// One epoch's quota covers all that a phone sends in the cut.
const SEND_COUNT: u32 = 16;
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);
/// It includes the timeouts of the dials that were lost while the phone was offline.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
const HEAL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub enum ZoneStep {
    /// Notes that the messages without a delivery will take the first ids of the new epoch.
    StartEpoch,
    /// If `phone` has a usable id and a store on its side, `receiver` must get the message in [`DELIVERY_TIMEOUT`].
    Send { phone: usize, channel: usize, receiver: usize },
    /// Within `timeout`, `receiver` must have all that `holder` has now.
    ExpectMessages { holder: usize, receiver: usize, timeout: Duration, kind: &'static str },
}

impl Scenario {
    /// Draws a cut of Europe for an even `seed`, and of Asia-Pacific for an odd one.
    pub fn generate_zone_cut(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let is_inside = |region: &usize| ZONES[seed as usize % 2].contains(&get_regions()[*region].name);
        let (inside, outside): (Vec<_>, Vec<_>) = (0..get_regions().len()).partition(is_inside);
        let phone_regions =
            [&inside, &inside, &inside, &outside].map(|side| *side.choose(&mut rng).expect("a side has regions"));
        let relay_regions = apportion_regions(RELAY_COUNT);
        let partition = Fault::Partition {
            relays: (0..RELAY_COUNT).filter(|&relay| is_inside(&relay_regions[relay])).collect(),
            phones: BTreeSet::from_iter(0..OUTSIDE_SENDER),
            is_one_way: false,
        };
        Self {
            seed,
            relay_regions,
            initial_relay_count: RELAY_COUNT,
            phone_regions: phone_regions.into(),
            has_zones: true,
            lease_epochs: LEASE_EPOCHS,
            starts_on_ring: false,
            device_count: 1,
            liar: None,
            lie_mode: LieMode::Scripted,
            offender_count: 1,
            start_offset: Duration::ZERO,
            faults: vec![partition, Fault::PhoneOffline { phone: RETURNING_PHONE }],
            steps: draw_steps(&mut rng),
        }
    }

    /// Like [`Self::generate_zone_cut`], but the cut is short, and a message leaves before any relay has noticed it.
    pub fn generate_zone_cut_start(seed: u64) -> Self {
        let mut rng = derive_rng(seed, "start of a zone cut", 0);
        let cut_time = Duration::from_millis(rng.random_range(15_000..45_000));
        let [phone, receiver] = INSIDE_SENDERS;
        let steps = vec![
            (cut_time, Step::StartFault(0)),
            (
                cut_time + rng.random_range(UNDETECTED_CUT_TIMES),
                Step::Zone(ZoneStep::Send { phone, channel: 0, receiver }),
            ),
            (cut_time + 2 * DELIVERY_TIMEOUT, Step::EndFault(0)),
        ];
        Self { steps, offender_count: 0, ..Self::generate_zone_cut(seed) }
    }
}

fn draw_steps(rng: &mut ChaCha8Rng) -> Vec<(Duration, Step)> {
    let cut_time = Duration::from_millis(rng.random_range(15_000..75_000));
    let (return_time, heal_time) = (cut_time + 9 * EPOCH_DURATION, cut_time + CUT_DURATION);
    let expect_messages =
        |holder, receiver, timeout, kind| Step::Zone(ZoneStep::ExpectMessages { holder, receiver, timeout, kind });
    let [first, second] = INSIDE_SENDERS;
    let mut steps = vec![
        (cut_time, Step::StartFault(0)),
        (return_time - 4 * EPOCH_DURATION, Step::StartFault(1)),
        (return_time, Step::EndFault(1)),
        (return_time, expect_messages(first, RETURNING_PHONE, CATCH_UP_TIMEOUT, "catch-ups in a cut")),
        (heal_time, Step::EndFault(0)),
        (heal_time, expect_messages(first, OUTSIDE_SENDER, HEAL_TIMEOUT, "deliveries out of a healed zone")),
        (heal_time, expect_messages(OUTSIDE_SENDER, first, HEAL_TIMEOUT, "deliveries into a healed zone")),
    ];
    steps.extend((0..12).map(|index| (index * EPOCH_DURATION, Step::Zone(ZoneStep::StartEpoch))));
    let interval = (CUT_DURATION - DELIVERY_TIMEOUT) / SEND_COUNT;
    for index in 0..SEND_COUNT {
        let start_time = cut_time + index * interval;
        for (phone, receiver) in [(first, second), (second, first), (OUTSIDE_SENDER, OUTSIDE_SENDER)] {
            let step = ZoneStep::Send { phone, channel: rng.random_range(0..CHANNEL_COUNT), receiver };
            steps.push((rng.random_range(start_time..start_time + interval), Step::Zone(step)));
        }
        let attack = Attack::Signal { offender: 0, signal: index as u8 };
        steps.push((5 * EPOCH_DURATION + Duration::from_secs(index.into()), Step::Attack(attack)));
    }
    steps
}

impl World<'_> {
    pub fn take_zone_step(&mut self, step: ZoneStep) {
        match step {
            ZoneStep::StartEpoch => {
                self.needed_id_counts.fill(0);
                for (&uid, &phone) in &self.oracle.sent {
                    self.needed_id_counts[phone] += usize::from(!self.oracle.is_delivered(uid, phone));
                }
            }
            ZoneStep::Send { phone, channel, receiver } => {
                self.needed_id_counts[phone] += 1;
                if let Some(uid) = self.send_message(phone, channel).filter(|_| self.can_deliver(phone, channel)) {
                    let probe = Probe::ExpectDelivery { phone: receiver, uid, kind: "deliveries in a cut" };
                    self.schedule_probe(DELIVERY_TIMEOUT, probe);
                }
            }
            ZoneStep::ExpectMessages { holder, receiver, timeout, kind } => {
                let is_held = |uid: &MessageUid| self.oracle.is_delivered(*uid, holder);
                for uid in Vec::from_iter(self.oracle.sent.keys().copied().filter(is_held)) {
                    self.schedule_probe(timeout, Probe::ExpectDelivery { phone: receiver, uid, kind });
                }
            }
        }
    }

    /// Whether the side of `phone` has a store of `channel`, and a quorum for as many ids as the phone needs.
    fn can_deliver(&self, phone: usize, channel: usize) -> bool {
        let (epoch, roster) = (self.get_time().epoch(), self.test.roster());
        let count_reachable = |group: Group| {
            let relays = (0..self.relays.len()).filter(|&relay| group.contains(self.relays[relay].keys.relay_id()));
            relays
                .filter(|&relay| self.conditions.is_connected(self.scenario, Node::Phone(phone), Node::Relay(relay)))
                .count()
        };
        let scope = self.test.network.id.derive_external_nullifier(epoch);
        let cells =
            (0..MESSAGE_LIMIT).map(|id| roster.get_validators(&self.members[phone].compute_nullifier(&scope, id)));
        cells.filter(|&cell| count_reachable(cell) >= cell.vote_quorum()).count() >= self.needed_id_counts[phone]
            && count_reachable(roster.get_stores(self.invites[channel].derive_tag(epoch).prefix())) > 0
    }
}
