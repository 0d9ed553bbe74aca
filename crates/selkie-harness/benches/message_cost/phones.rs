//! A shard's phones: what their users do, and whether each message is accepted and delivered exactly once.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::RngExt;
use selkie_client::{ClientCore, Environment, Invite, MessageUid, SendState, Store};
use selkie_harness::{Harness, HashProver, Node, Phone};
use selkie_sim::history::MessageKey;
use selkie_sim::payload::{decode_payload, encode_payload};
use selkie_sim::plan::derive_rng;
use selkie_sim::world::get_regions;

use crate::Setup;
use crate::shard::Timer;
use crate::timeline::{PHONE_START_S, ROOT_FETCH_S, WORKLOAD_START_S};
use crate::trace::Trace;

/// The app calls `prepare` this long before a send.
const TYPING_TIME: Duration = Duration::from_secs(2);

pub enum Step {
    Start { channels: Vec<u32> },
    Prepare,
    PrepareMessage { message_index: usize },
    Send { message_index: usize },
    Suspend,
    Resume,
}

struct User {
    phone: Phone,
    /// The messages that are not accepted yet, with their send times.
    pending: Vec<(MessageUid, Duration)>,
    /// A message from before this time does not count for the latency.
    resume_time: Duration,
}

#[derive(Default)]
pub struct Outcomes {
    delivery_latencies: Vec<Duration>,
    acceptance_latencies: Vec<Duration>,
    sent_count: usize,
    deferred_uids: HashSet<MessageUid>,
    /// Indices of messages and phones.
    missing_deliveries: HashSet<(usize, usize)>,
    /// The same for the copies of direct texts, which a sender's other device gets up to an epoch later.
    missing_copies: HashSet<(usize, usize)>,
    copy_latencies: Vec<Duration>,
}

pub struct Phones<'a> {
    setup: &'a Setup,
    environment: Environment,
    users: BTreeMap<usize, Box<User>>,
    pub outcomes: Outcomes,
    pub trace: Option<Trace<'a>>,
}

pub fn derive_invite(channel: u32) -> Invite {
    Invite::generate(&mut derive_rng(0, "invite", channel.into()))
}

fn convert_time(workload_time_ms: i64) -> Duration {
    Duration::from_secs(WORKLOAD_START_S.into()) + Duration::from_millis(workload_time_ms as u64)
}

impl<'a> Phones<'a> {
    /// Schedules the steps of the phones of `shard`.
    pub fn new(setup: &'a Setup, shard: usize, harness: &mut Harness<Timer>, has_trace: bool) -> Self {
        let is_local = |phone: &u32| setup.find_shard(Node::Phone(*phone as usize)) == shard;
        let mut schedule_step = |time, phone: u32, step| harness.schedule_at(time, Timer::Step(phone as usize, step));
        let (plan, mut outcomes) = (&setup.plan, Outcomes::default());
        let mut channels = vec![Vec::new(); plan.members.online.len()];
        for channel in 0..plan.topology.subscribers.len() as u32 {
            plan.list_online_subscribers(channel).iter().for_each(|&phone| channels[phone as usize].push(channel));
        }
        for (phone, channels) in (0..).zip(channels).filter(|(phone, _)| is_local(phone)) {
            let mut rng = derive_rng(0, "steps", phone.into());
            let mut draw_time =
                |range: Range<u32>| Duration::from_secs_f64(rng.random_range(range.start.into()..range.end.into()));
            schedule_step(draw_time(PHONE_START_S), phone, Step::Start { channels });
            schedule_step(draw_time(ROOT_FETCH_S), phone, Step::Prepare);
        }
        for absence in plan.members.absences.iter().filter(|absence| is_local(&absence.member)) {
            schedule_step(convert_time(absence.start_ms), absence.member, Step::Suspend);
            schedule_step(convert_time(absence.end_ms.min(plan.get_duration_ms())), absence.member, Step::Resume);
        }
        for (message_index, message) in setup.schedule.iter().enumerate() {
            let Some(sender) = message.sender else { continue };
            if is_local(&sender) {
                if plan.workload.traffic.is_prepared(message_index as u32) {
                    schedule_step(
                        convert_time(message.time_ms) - TYPING_TIME,
                        sender,
                        Step::PrepareMessage { message_index },
                    );
                }
                schedule_step(convert_time(message.time_ms), sender, Step::Send { message_index });
            }
            let own_phones = plan.members.device_pairs.list_phones(sender);
            for phone in plan.list_online_subscribers(message.channel).iter().copied().filter(is_local) {
                if !plan.topology.is_contact_chat(message.channel) || !own_phones.contains(&phone) {
                    outcomes.missing_deliveries.insert((message_index, phone as usize));
                } else if phone != sender {
                    outcomes.missing_copies.insert((message_index, phone as usize));
                }
            }
        }
        let environment = Environment::new(setup.test.network.clone());
        let environment = Environment { proofs: Arc::new(HashProver), keeps_history: false, ..environment };
        Self { setup, environment, users: BTreeMap::new(), outcomes, trace: has_trace.then(|| Trace::new(setup)) }
    }

    pub fn take_step(&mut self, harness: &mut Harness<Timer>, index: usize, step: Step) -> selkie_client::Result<()> {
        let (now, Setup { plan, keys, schedule, .. }) = (harness.get_time(), self.setup);
        let (topology, phone) = (&plan.topology, index as u32);
        if let Step::Start { .. } = step {
            let (mut rng, region) =
                (derive_rng(0, "phone", index as u64), &get_regions()[self.setup.phone_regions[index]]);
            let environment = Environment { region: Some(region.name.into()), ..self.environment.clone() };
            let mut core =
                ClientCore::new(Store::open_in_memory(&environment.network.id)?, environment, rng.random(), now)?;
            core.adopt_identity(now, keys.derive_identity(phone), topology.device_pairs.get_member(phone))?;
            let phone = Phone::new(index, core, 0, rng.random());
            self.users.insert(index, Box::new(User { phone, pending: Vec::new(), resume_time: harness.now() }));
        }
        let user = self.users.get_mut(&index).expect("a phone's first step is its start");
        let core = &mut user.phone.core;
        match step {
            Step::Start { channels } => {
                let (contacts, channels): (Vec<_>, Vec<_>) =
                    channels.into_iter().partition(|&chat| topology.is_contact_chat(chat));
                if !contacts.is_empty() {
                    core.adopt_inbox(now, &keys.derive_inbox_key(phone), now)?;
                    if topology.device_pairs.0.contains(&phone) {
                        core.link_devices(now, now)?;
                    }
                    core.adopt_contacts(now, contacts.iter().map(|&chat| keys.derive_contact(topology, chat, phone)))?;
                }
                for channel in channels {
                    core.join_channel(now, &channel.to_string(), &derive_invite(channel).with_start_time(now))?;
                }
            }
            Step::Prepare => core.prepare(now),
            Step::PrepareMessage { message_index } => match schedule[message_index].channel {
                chat if topology.is_contact_chat(chat) => core.prepare_for(now, &chat.to_string())?,
                channel => core.prepare_to(now, &derive_invite(channel)),
            },
            Step::Send { message_index } => {
                let message = &schedule[message_index];
                let payload = encode_payload(MessageKey(message_index as u64), message.size as usize);
                let uid = match topology.is_contact_chat(message.channel) {
                    true => core.send(now, &message.channel.to_string(), &payload)?,
                    false => core.send_to(now, &derive_invite(message.channel), &payload)?,
                };
                user.pending.push((uid, harness.now()));
                self.outcomes.sent_count += 1;
                self.trace.iter_mut().for_each(|trace| trace.record_send(harness.now(), index, message_index));
            }
            Step::Suspend => core.suspend(now),
            Step::Resume => {
                core.resume(now);
                user.resume_time = harness.now();
            }
        }
        self.update_phone(harness, index, Phone::perform_actions);
        Ok(())
    }

    /// Calls `update`, and records the acceptances and deliveries that it causes.
    pub fn update_phone(
        &mut self,
        harness: &mut Harness<Timer>,
        index: usize,
        update: impl FnOnce(&mut Phone, &mut Harness<Timer>),
    ) {
        let User { phone, pending, resume_time } = &mut **self.users.get_mut(&index).expect("the phone is started");
        let (outcomes, now, revision) = (&mut self.outcomes, harness.now(), phone.core.get_revision());
        update(phone, harness);
        if phone.core.get_revision() == revision {
            return;
        }
        let deferred = pending.iter().filter(|(uid, _)| matches!(phone.core.is_deferred(*uid), Ok(true)));
        outcomes.deferred_uids.extend(deferred.map(|&(uid, _)| uid));
        let accepted = pending
            .extract_if(.., |(uid, _)| matches!(phone.core.get_send_state(*uid), Ok(SendState::Accepted { .. })));
        outcomes.acceptance_latencies.extend(accepted.map(|(_, send_time)| now - send_time));
        for message in phone.take_messages() {
            let message_index = decode_payload(&message.payload).0 as usize;
            let send_time = convert_time(self.setup.schedule[message_index].time_ms);
            if outcomes.missing_copies.remove(&(message_index, index)) {
                outcomes.copy_latencies.extend((send_time >= *resume_time).then_some(now - send_time));
                continue;
            }
            let is_expected = outcomes.missing_deliveries.remove(&(message_index, index));
            assert!(
                is_expected,
                "P4: phone {index} received message {message_index} twice, altered or without subscribing"
            );
            if send_time >= *resume_time {
                outcomes.delivery_latencies.push(now - send_time);
                self.trace.iter_mut().for_each(|trace| trace.record_delivery(now, index, message_index, *resume_time));
            }
        }
    }
}

/// Prints the latencies, and fails unless every message was accepted and reached all its subscribers.
pub fn report_outcomes(shards: &[&Outcomes]) -> Result<()> {
    let deliveries = Vec::from_iter(shards.iter().flat_map(|outcomes| &outcomes.delivery_latencies));
    let acceptances = Vec::from_iter(shards.iter().flat_map(|outcomes| &outcomes.acceptance_latencies));
    let pending_count = shards.iter().map(|outcomes| outcomes.sent_count).sum::<usize>() - acceptances.len();
    let missing_count: usize = shards.iter().map(|outcomes| outcomes.missing_deliveries.len()).sum();
    println!("{} deferred messages", shards.iter().map(|outcomes| outcomes.deferred_uids.len()).sum::<usize>());
    let copies = Vec::from_iter(shards.iter().flat_map(|outcomes| &outcomes.copy_latencies));
    let copies = (!copies.is_empty()).then_some(("copies", copies));
    for (name, mut latencies) in [("deliveries", deliveries), ("acceptances", acceptances)].into_iter().chain(copies) {
        latencies.sort_unstable();
        ensure!(!latencies.is_empty(), "the run has no {name}");
        let [p50, p99, p999] = [500, 990, 999].map(|permille| latencies[latencies.len() * permille / 1000].as_millis());
        let max = latencies[latencies.len() - 1].as_millis();
        println!("{} {name}: p50 {p50} ms, p99 {p99} ms, p99.9 {p999} ms, max {max} ms", latencies.len());
    }
    if let count @ 1.. = shards.iter().map(|outcomes| outcomes.missing_copies.len()).sum::<usize>() {
        println!("{count} copies for other devices are still awaited");
    }
    ensure!(
        pending_count + missing_count == 0,
        "P4: {pending_count} messages are pending and {missing_count} deliveries are missing"
    );
    Ok(())
}
