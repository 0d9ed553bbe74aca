//! What a seed decides before the run starts.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use selkie_harness::LEASE_EPOCHS;
use selkie_sim::plan::derive_rng;
use selkie_sim::relay::LieMode;
use selkie_sim::world::{RegionIndex, select_region};
use selkie_storage::DiskFault;

use crate::zone_cut::ZoneStep;

pub const PHONE_COUNT: usize = 4;
pub const CHANNEL_COUNT: usize = 2;
pub const REPLICA_COUNT: usize = 5;
/// Sends, attacks and faults start in this interval.
const FIRST_STEP_MS: u64 = 3_000;
const LAST_STEP_MS: u64 = 90_000;
const MAX_PREPARE_LEAD: Duration = Duration::from_millis(FIRST_STEP_MS);
const MAX_DEVICE_LAG: Duration = Duration::from_millis(300);
/// The design tolerates two lost disks beside a liar.
const MAX_LOST_DISKS: usize = 2;

/// What a relay finds on its disk when it starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    Kill,
    PowerLoss,
    Wipe,
    /// The disk as it was when the first step started.
    Rollback,
}

#[derive(Clone, Debug)]
pub enum Fault {
    Crash {
        relays: Vec<usize>,
        crash: Crash,
    },
    Pause {
        relay: usize,
    },
    /// With `is_one_way`, only what the side sends is lost.
    Partition {
        relays: BTreeSet<usize>,
        phones: BTreeSet<usize>,
        is_one_way: bool,
    },
    CutLink {
        relays: [usize; 2],
    },
    ClockSkew {
        relay: usize,
        skew_ms: i64,
    },
    Disk {
        relay: usize,
        fault: DiskFault,
    },
    PhoneOffline {
        phone: usize,
    },
}

#[derive(Clone, Debug)]
pub enum Attack {
    /// One of an offender's messages under its nullifier 0, through any coordinator.
    Signal {
        offender: usize,
        signal: u8,
    },
    /// The liar asks `voters` directly, and tells them that the message is certified so that they forward nothing.
    DirectVoteRequest {
        offender: usize,
        signal: u8,
        voters: Vec<usize>,
    },
    InvalidProof,
    /// Publishes an honest message again.
    Replay,
}

#[derive(Clone, Debug)]
pub enum Step {
    Send {
        phone: usize,
        channel: usize,
    },
    Prepare {
        phone: usize,
    },
    /// The phone notices a jump of its clock.
    Wake {
        phone: usize,
    },
    /// The app is suspended and resumed, which loses its connections, attempts and placeholders.
    Interrupt {
        phone: usize,
    },
    Attack(Attack),
    Zone(ZoneStep),
    StartFault(usize),
    EndFault(usize),
    /// The last relay, which is not in the first roster, is admitted.
    Join,
    Leave {
        relay: usize,
    },
}

/// A network, and what happens to it.
#[derive(Clone, Debug)]
pub struct Scenario {
    pub(crate) seed: u64,
    pub(crate) relay_regions: Vec<RegionIndex>,
    /// The size of the first roster.
    pub(crate) initial_relay_count: usize,
    pub(crate) phone_regions: Vec<RegionIndex>,
    /// Whether the cells follow the continents.
    pub(crate) has_zones: bool,
    pub(crate) lease_epochs: u64,
    /// Whether the first epoch has the ring of an earlier release, and the seat table starts with the second.
    pub(crate) starts_on_ring: bool,
    /// How many consecutive phones have one identity.
    pub(crate) device_count: usize,
    pub(crate) liar: Option<usize>,
    pub(crate) lie_mode: LieMode,
    pub(crate) offender_count: usize,
    /// How far into its first epoch the run starts.
    pub(crate) start_offset: Duration,
    pub(crate) faults: Vec<Fault>,
    pub(crate) steps: Vec<(Duration, Step)>,
}

struct Generator {
    rng: ChaCha8Rng,
    scenario: Scenario,
    lost_disk_count: usize,
}

impl Scenario {
    /// Draws the scenario of `seed`.
    pub fn generate(seed: u64) -> Self {
        Self::draw_scenario(seed, LieMode::Scripted)
    }

    /// Draws a scenario that always has a liar, which tampers with any frame.
    pub fn generate_with_tampering(seed: u64) -> Self {
        Self::draw_scenario(seed, LieMode::General)
    }

    /// Two stores restart between a failed fsync and a repeated write of the same message.
    pub fn generate_restart_after_failed_fsync(seed: u64) -> Self {
        let (relay_count, at) = (7, Duration::from_millis);
        let fail_sync = |relay| Fault::Disk { relay, fault: DiskFault::SyncFails };
        let mut steps = vec![(at(5000), Step::Send { phone: 0, channel: 0 })];
        steps.extend([0, 1].map(|index| (at(10_000), Step::StartFault(index))));
        steps.extend([(at(10_000), Step::Send { phone: 0, channel: 0 }), (at(10_600), Step::StartFault(2))]);
        steps.extend([0, 1, 2].map(|index| (at(10_700), Step::EndFault(index))));
        steps.extend((15..20).map(|second| (at(1000 * second), Step::Attack(Attack::Replay))));
        Self {
            relay_regions: vec![0; relay_count],
            initial_relay_count: relay_count,
            phone_regions: vec![0; PHONE_COUNT],
            liar: None,
            offender_count: 0,
            start_offset: Duration::ZERO,
            faults: vec![fail_sync(0), fail_sync(1), Fault::Crash { relays: vec![0, 1], crash: Crash::Kill }],
            steps,
            ..Self::generate(seed)
        }
    }

    /// Has the app call `prepare` before each send, so that ids are reserved ahead of their messages. Some phones sleep between the two.
    pub fn prepare_messages(mut self) -> Self {
        let mut rng = derive_rng(self.seed, "preparation", 0);
        for (time, step) in std::mem::take(&mut self.steps) {
            if let Step::Send { phone, .. } | Step::Zone(ZoneStep::Send { phone, .. }) = step {
                self.steps.push((time - rng.random_range(Duration::ZERO..MAX_PREPARE_LEAD), Step::Prepare { phone }));
                self.steps.extend(rng.random_bool(0.25).then_some((time, Step::Wake { phone })));
            }
            self.steps.push((time, step));
        }
        self
    }

    /// Makes each pair of phones the devices of one member. Both send at nearly the same times, half of their messages
    /// prepared, and some are interrupted on the way.
    pub fn pair_devices(mut self) -> Self {
        let mut rng = derive_rng(self.seed, "devices", 0);
        for (time, step) in self.steps.clone() {
            let Step::Send { phone, channel } = step else { continue };
            let other_time = time + rng.random_range(Duration::ZERO..MAX_DEVICE_LAG);
            self.steps.push((other_time, Step::Send { phone: phone ^ 1, channel }));
            for (time, phone) in [(time, phone), (other_time, phone ^ 1)] {
                let [lead, lag] = [MAX_PREPARE_LEAD, MAX_DEVICE_LAG].map(|max| rng.random_range(Duration::ZERO..max));
                self.steps.extend(rng.random_bool(0.5).then_some((time - lead, Step::Prepare { phone })));
                self.steps.extend(rng.random_bool(0.1).then_some((time + lag, Step::Interrupt { phone })));
            }
        }
        Self { device_count: 2, ..self }
    }

    /// Has the seat table replace the ring amid the traffic, as after an upgrade. With an odd seed the ring has no cells.
    pub fn start_on_ring(self) -> Self {
        Self { starts_on_ring: true, ..self }
    }

    fn draw_scenario(seed: u64, lie_mode: LieMode) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let initial_relay_count = *[5, 6, 7, 8, 8, 9, 9, 9, 12].choose(&mut rng).expect("the list is not empty");
        let (has_new_relay, is_worldwide) = (rng.random_bool(0.15), rng.random_bool(0.7));
        let mut draw_regions =
            |count| (0..count).map(|_| if is_worldwide { select_region(rng.random()) } else { 0 }).collect();
        let scenario = Self {
            seed,
            relay_regions: draw_regions(initial_relay_count + usize::from(has_new_relay)),
            initial_relay_count,
            phone_regions: draw_regions(PHONE_COUNT),
            has_zones: false,
            lease_epochs: LEASE_EPOCHS,
            starts_on_ring: false,
            device_count: 1,
            lie_mode,
            liar: (rng.random_bool(0.4) || lie_mode == LieMode::General)
                .then(|| rng.random_range(0..initial_relay_count)),
            offender_count: 0,
            start_offset: Duration::from_millis(rng.random_range(0..60_000)),
            faults: Vec::new(),
            steps: Vec::new(),
        };
        let mut generator = Generator { rng, scenario, lost_disk_count: 0 };
        generator.add_traffic();
        generator.add_roster_changes(has_new_relay);
        generator.add_attacks();
        for _ in 0..generator.rng.random_range(0..8) {
            generator.add_random_fault();
        }
        generator.scenario
    }

    /// When the last step is taken.
    pub(crate) fn get_last_step_time(&self) -> Duration {
        self.steps.iter().map(|(time, _)| *time).max().unwrap_or_default()
    }

    pub(crate) fn get_backup_time() -> Duration {
        Duration::from_millis(FIRST_STEP_MS)
    }
}

impl Generator {
    fn draw_time(&mut self) -> Duration {
        Duration::from_millis(self.rng.random_range(FIRST_STEP_MS..LAST_STEP_MS))
    }

    /// Log-uniform between 10 ms and `max_s`, so that both races and long outages occur.
    fn draw_duration(&mut self, max_s: f64) -> Duration {
        Duration::from_secs_f64(self.rng.random_range(0.01f64.ln()..max_s.ln()).exp())
    }

    fn draw_relay(&mut self) -> usize {
        self.rng.random_range(0..self.scenario.initial_relay_count)
    }

    fn draw_subset<T: FromIterator<usize>>(&mut self, count: usize) -> T {
        let share = self.rng.random_range(0.1..0.6);
        (0..count).filter(|_| self.rng.random_bool(share)).collect()
    }

    fn add_send(&mut self, time: Duration, phone: usize) {
        let channel = self.rng.random_range(0..CHANNEL_COUNT);
        self.scenario.steps.push((time, Step::Send { phone, channel }));
    }

    fn add_traffic(&mut self) {
        for index in 0..20 {
            let time = self.draw_time();
            self.add_send(time, index % PHONE_COUNT);
        }
        if self.rng.random_bool(0.15) {
            let time = self.draw_time();
            for _ in 0..25 {
                self.add_send(time, 0);
            }
        }
    }

    fn add_roster_changes(&mut self, has_new_relay: bool) {
        let (time, relay) = (self.draw_time() / 4, self.draw_relay());
        self.scenario.steps.extend(has_new_relay.then_some((time, Step::Join)));
        if relay >= REPLICA_COUNT && self.rng.random_bool(0.3) {
            // Its copies are lost with it.
            self.lost_disk_count += 1;
            self.scenario.steps.push((time, Step::Leave { relay }));
        }
    }

    fn add_attacks(&mut self) {
        for attack in [Attack::InvalidProof, Attack::Replay, Attack::Replay] {
            let time = self.draw_time();
            self.scenario.steps.push((time, Step::Attack(attack)));
        }
        for _ in 0..3 {
            let (offender, start_time) = (self.add_offender(), self.draw_time());
            for signal in 0..4 {
                // The last one comes long after the removal.
                let time = start_time + if signal == 3 { Duration::from_secs(40) } else { self.draw_duration(10.0) };
                self.scenario.steps.push((time, Step::Attack(Attack::Signal { offender, signal })));
            }
        }
        if let Some(liar) = self.scenario.liar {
            self.add_split_vote(liar);
        }
    }

    fn add_offender(&mut self) -> usize {
        self.scenario.offender_count += 1;
        self.scenario.offender_count - 1
    }

    /// Some validators vote for one signal and crash. Then they and the others are asked for a second signal, and the
    /// remaining ones for the first.
    fn add_split_vote(&mut self, liar: usize) {
        let (offender, start_time) = (self.add_offender(), self.draw_time());
        let honest: Vec<usize> = (0..self.scenario.initial_relay_count).filter(|&relay| relay != liar).collect();
        let shuffled: Vec<usize> = honest.sample(&mut self.rng, honest.len()).copied().collect();
        let (crashing, others) = shuffled.split_at(self.rng.random_range(1..=2));
        let (first_side, second_side) = others.split_at(others.len() / 2);
        let add_vote_request = |generator: &mut Self, time, signal, voters: &[usize]| {
            let attack = Attack::DirectVoteRequest { offender, signal, voters: voters.to_vec() };
            generator.scenario.steps.push((time, Step::Attack(attack)));
        };
        add_vote_request(self, start_time, 0, crashing);
        let crash = self.draw_crash(crashing.len());
        let crash_time = start_time + Duration::from_millis(400);
        self.add_fault(crash_time, Duration::from_millis(50), Fault::Crash { relays: crashing.to_vec(), crash });
        let is_early = self.rng.random_bool(0.5);
        let second_time = crash_time + Duration::from_millis(self.rng.random_range(1000..6000));
        add_vote_request(self, if is_early { start_time } else { second_time }, 0, first_side);
        add_vote_request(self, second_time, 1, &[crashing, second_side].concat());
    }

    fn draw_crash(&mut self, relay_count: usize) -> Crash {
        let crash = *[Crash::Kill, Crash::PowerLoss, Crash::Wipe, Crash::Rollback]
            .choose(&mut self.rng)
            .expect("the list is not empty");
        if matches!(crash, Crash::Wipe | Crash::Rollback) {
            if self.lost_disk_count + relay_count > MAX_LOST_DISKS {
                return Crash::PowerLoss;
            }
            self.lost_disk_count += relay_count;
        }
        crash
    }

    fn add_random_fault(&mut self) {
        let (relay, relay_count) = (self.draw_relay(), self.scenario.relay_regions.len());
        let fault = match self.rng.random_range(0..12) {
            0..3 => Fault::Crash { relays: vec![relay], crash: self.draw_crash(1) },
            3 => Fault::Crash { relays: self.draw_subset(relay_count), crash: Crash::PowerLoss },
            4 => Fault::Crash { relays: (0..relay_count).collect(), crash: Crash::PowerLoss },
            5 => Fault::Pause { relay },
            6 | 7 => Fault::Partition {
                relays: self.draw_subset(relay_count),
                phones: self.draw_subset(PHONE_COUNT),
                is_one_way: self.rng.random_bool(0.3),
            },
            8 => Fault::CutLink { relays: [relay, self.draw_relay()] },
            9 => Fault::ClockSkew { relay, skew_ms: self.rng.random_range(-400_000..400_000) },
            10 => Fault::Disk { relay, fault: if self.rng.random() { DiskFault::Full } else { DiskFault::SyncFails } },
            _ => Fault::PhoneOffline { phone: self.rng.random_range(0..PHONE_COUNT) },
        };
        let (mut time, duration) = (self.draw_time(), self.draw_duration(8.0) * 15);
        let is_flapping = matches!(fault, Fault::Partition { .. }) && duration < Duration::from_secs(5);
        for _ in 0..if is_flapping { 4 } else { 1 } {
            self.add_fault(time, duration, fault.clone());
            time += duration * 2;
        }
    }

    fn add_fault(&mut self, time: Duration, duration: Duration, fault: Fault) {
        let index = self.scenario.faults.len();
        self.scenario.faults.push(fault);
        self.scenario.steps.extend([(time, Step::StartFault(index)), (time + duration, Step::EndFault(index))]);
    }
}
