//! The open-loop message schedule.

use std::collections::BTreeSet;

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt};
use selkie_protocol::MAX_PART_BYTES;

use super::{Plan, derive_rng, draw_arrivals};
use crate::history::{ChannelIndex, DevicePairs, MemberIndex, TimeMs, convert_seconds};

const EPOCH_MS: TimeMs = 60_000;
const MESSAGES_PER_EPOCH: u8 = 20;
/// A user sends nothing this shortly before going offline.
const OFFLINE_MARGIN_MS: TimeMs = 2_000;

/// One arrival of the traffic phases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedMessage {
    pub time_ms: TimeMs,
    pub channel: ChannelIndex,
    /// `None` if no phone has quota left, so that the message is not offered.
    pub sender: Option<MemberIndex>,
    /// Of the text or the file.
    pub size: u32,
    pub is_attachment: bool,
}

impl Plan {
    /// Returns all arrivals in order of time. Quotas reset with the epoch, so senders depend on `start_unix_ms`.
    pub fn build_schedule(&self, start_unix_ms: u64) -> Vec<PlannedMessage> {
        let workload = &self.workload;
        let traffic = &workload.traffic;
        let sizes =
            WeightedIndex::new(traffic.payload_bytes.iter().map(|(_, share)| *share)).expect("a share is positive");
        let mut message_rng = derive_rng(workload.seed, "messages", 0);
        let mut sender_rng = derive_rng(workload.seed, "senders", 0);
        let mut attachment_rng = derive_rng(workload.seed, "attachments", 0);
        let mut senders = SenderPool::new(self, start_unix_ms as TimeMs % EPOCH_MS);
        let mut schedule = Vec::new();
        for (index, phase) in traffic.phases.iter().enumerate() {
            let end_s = traffic.phases.get(index + 1).map_or(f64::MAX, |next| next.at_s).min(workload.duration_s);
            let arrival_rng = derive_rng(workload.seed, "arrivals", index as u64);
            for time_ms in draw_arrivals(arrival_rng, phase.messages_per_s, phase.at_s..end_s) {
                let channel = self.chats.draw_channel(&mut message_rng);
                let text_size = traffic.payload_bytes[message_rng.sample(&sizes)].0;
                let file_size = draw_file_size(&traffic.attachments, &mut attachment_rng);
                let id_count = 1 + file_size.map_or(0, |size| size.div_ceil(MAX_PART_BYTES as u32)) as u8;
                let (subscribers, is_private) = (self.list_online_subscribers(channel), self.is_private(channel));
                let sender = senders.take_sender(time_ms, subscribers, is_private, id_count, &mut sender_rng);
                let (size, is_attachment) = (file_size.unwrap_or(text_size), file_size.is_some());
                schedule.push(PlannedMessage { time_ms, channel, sender, size, is_attachment });
            }
        }
        schedule
    }

    /// Returns when the last phone returns and the last fault is undone, or the measured time ends if that is later.
    pub fn get_last_event_ms(&self) -> TimeMs {
        let fault_ends =
            self.workload.faults.iter().filter_map(|fault| Some(convert_seconds(fault.at_s + fault.for_s?)));
        let returns = self.members.absences.iter().map(|absence| self.get_return_ms(absence));
        fault_ends.chain(returns).fold(self.get_duration_ms(), TimeMs::max)
    }

    /// Returns whether only its subscribers send the scheduled messages of `channel`. Others could not wake its phones.
    pub fn is_private(&self, channel: ChannelIndex) -> bool {
        self.topology.is_contact_chat(channel) || !self.list_suspended_subscribers(channel).is_empty()
    }

    /// Returns the channels that have a scheduled message.
    pub fn list_active_channels(&self) -> BTreeSet<ChannelIndex> {
        // The start time decides only who sends.
        self.build_schedule(0).iter().map(|message| message.channel).collect()
    }

    /// Returns the suspended phones that have a scheduled message.
    pub fn list_woken_phones(&self) -> BTreeSet<MemberIndex> {
        if self.members.suspended.is_empty() {
            return BTreeSet::new();
        }
        self.list_active_channels()
            .into_iter()
            .flat_map(|channel| self.list_suspended_subscribers(channel))
            .copied()
            .collect()
    }

    /// Returns the subscribers of `channel` that run only after a push.
    pub fn list_suspended_subscribers(&self, channel: ChannelIndex) -> &[MemberIndex] {
        &self.topology.subscribers[channel as usize][self.list_online_subscribers(channel).len()..]
    }

    /// Returns the subscribers of `channel` that are not suspended.
    pub fn list_online_subscribers(&self, channel: ChannelIndex) -> &[MemberIndex] {
        let subscribers = &self.topology.subscribers[channel as usize];
        &subscribers[..subscribers.partition_point(|phone| self.members.online.contains(phone))]
    }
}

/// Returns `None` for a text.
fn draw_file_size(attachments: &[(u32, f64)], rng: &mut impl Rng) -> Option<u32> {
    let mut rest: f64 = rng.random();
    attachments.iter().find_map(|&(size, share)| {
        rest -= share;
        (rest < 0.0).then_some(size)
    })
}

/// Tracks which phones are online and have quota left.
struct SenderPool {
    epoch_offset_ms: TimeMs,
    epoch: TimeMs,
    device_pairs: DevicePairs,
    /// By member.
    used_counts: Vec<u8>,
    absence_counts: Vec<i32>,
    /// Changes of `absence_counts`, latest first.
    changes: Vec<(TimeMs, MemberIndex, i32)>,
    /// Every available phone, and some that no longer are.
    candidates: Vec<MemberIndex>,
}

impl SenderPool {
    fn new(plan: &Plan, epoch_offset_ms: TimeMs) -> Self {
        let changes = plan.members.absences.iter().flat_map(|absence| {
            [(absence.start_ms - OFFLINE_MARGIN_MS, absence.member, 1), (absence.end_ms, absence.member, -1)]
        });
        let mut changes: Vec<_> = changes.collect();
        changes.sort_unstable_by(|left, right| right.cmp(left));
        let phone_count = plan.members.online.len();
        let (used_counts, absence_counts) = (vec![0; phone_count], vec![0; phone_count]);
        let device_pairs = plan.members.device_pairs.clone();
        Self { epoch_offset_ms, epoch: -1, device_pairs, used_counts, absence_counts, changes, candidates: Vec::new() }
    }

    /// Spends `id_count` ids of one of `subscribers`, or else of any phone unless the chat `is_private`.
    fn take_sender(
        &mut self,
        time_ms: TimeMs,
        subscribers: &[MemberIndex],
        is_private: bool,
        id_count: u8,
        rng: &mut impl Rng,
    ) -> Option<MemberIndex> {
        self.advance_time(time_ms);
        let (before, after) = subscribers.split_at(rng.random_range(0..subscribers.len().max(1) as u32) as usize);
        let subscriber = after.iter().chain(before).copied().find(|member| self.is_available(*member));
        let sender = if is_private { subscriber } else { subscriber.or_else(|| self.draw_candidate(rng)) }?;
        self.used_counts[self.device_pairs.get_member(sender) as usize] += id_count;
        Some(sender)
    }

    fn advance_time(&mut self, time_ms: TimeMs) {
        let epoch = (time_ms + self.epoch_offset_ms) / EPOCH_MS;
        if epoch != self.epoch {
            self.epoch = epoch;
            self.used_counts.fill(0);
            self.candidates = (0..self.used_counts.len() as MemberIndex).collect();
        }
        while let Some((_, member, change)) = self.changes.pop_if(|change| change.0 <= time_ms) {
            self.absence_counts[member as usize] += change;
            if change < 0 {
                self.candidates.push(member);
            }
        }
    }

    fn is_available(&self, phone: MemberIndex) -> bool {
        self.used_counts[self.device_pairs.get_member(phone) as usize] < MESSAGES_PER_EPOCH
            && self.absence_counts[phone as usize] == 0
    }

    fn draw_candidate(&mut self, rng: &mut impl Rng) -> Option<MemberIndex> {
        while !self.candidates.is_empty() {
            let index = rng.random_range(0..self.candidates.len() as u32) as usize;
            if self.is_available(self.candidates[index]) {
                return Some(self.candidates[index]);
            }
            self.candidates.swap_remove(index);
        }
        None
    }
}
