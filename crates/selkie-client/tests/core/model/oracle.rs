//! What each device has to show and must not show, from a log of the calls and acceptances alone.

use std::collections::{BTreeMap, BTreeSet};

use selkie_client::{ExpiredPeriod, Invite, Message, MessageUid};
use selkie_protocol::{Epoch, Timestamp};

use super::steps::MEMBER_COUNT;
use crate::world::CHANNEL;

/// The member whom a rotation can remove from the group.
pub const REMOVABLE_MEMBER: usize = MEMBER_COUNT - 1;
pub const FORGED_TEXT: &str = "forged";

/// The first violation of each rule.
#[derive(Debug, Default)]
pub struct Violations(pub BTreeMap<&'static str, String>);

impl Violations {
    pub fn require(&mut self, condition: bool, rule: &'static str, describe: impl FnOnce() -> String) {
        if !condition {
            self.0.entry(rule).or_insert_with(describe);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Chat {
    Group,
    /// An index into [`Oracle::pairs`].
    Pair(usize),
}

impl Chat {
    /// Both members of a pair give it this name.
    pub fn get_name(self) -> String {
        if let Self::Pair(index) = self { format!("pair {index}") } else { CHANNEL.into() }
    }
}

#[derive(Debug, Default)]
pub struct Pair {
    pub inviter: usize,
    pub code: String,
    pub acceptor: Option<usize>,
    /// When a device of the inviter first listed the contact as active.
    pub activation_time: Option<Timestamp>,
    /// The first pair of the same invite, if this one starts as a request.
    pub first_pair: Option<usize>,
    pub is_approved: bool,
    /// Whether a restore may have erased the only record of it, or its acceptance may have expired unread.
    pub may_be_lost: bool,
}

#[derive(Debug)]
pub struct Text {
    pub uid: MessageUid,
    pub chat: Chat,
    pub device: usize,
    pub queue_time: Timestamp,
    pub accepted_epoch: Option<Epoch>,
    /// Whether it must not reach the party that its sender has excluded.
    pub is_confidential: bool,
    pub is_cancelled: bool,
    /// Whether its sender has erased it, and so can repeat it neither for its readers nor for its other devices.
    pub is_erased: bool,
    /// Whether a restore has taken it from its sender's outbox.
    pub is_rolled_back: bool,
}

/// A block, a removal, or a rotation that removes a member.
#[derive(Debug)]
pub struct Exclusion {
    pub chat: Chat,
    pub member: usize,
    pub device: usize,
    /// The earliest time from which it can apply.
    pub start_time: Timestamp,
    /// From then on its update is in a frozen epoch of the devices' channel.
    pub effective_time: Option<Timestamp>,
    pub has_expired: bool,
}

/// What a copy of a home inherits.
#[derive(Clone, Debug, Default)]
pub struct Knowledge {
    /// Indices into [`Oracle::texts`].
    pub delivered_texts: BTreeSet<usize>,
    /// Those that the home may or may not deliver.
    pub optional_texts: BTreeSet<usize>,
    pub deleted_texts: BTreeSet<usize>,
    /// Indices into [`Oracle::exclusions`].
    pub exclusions: BTreeSet<usize>,
}

#[derive(Debug)]
pub struct Device {
    pub member: usize,
    /// The number of texts when it was added or last restored.
    pub first_text: usize,
    pub knowledge: Knowledge,
}

#[derive(Default)]
pub struct Oracle {
    pub devices: Vec<Device>,
    pub pairs: Vec<Pair>,
    pub texts: Vec<Text>,
    pub exclusions: Vec<Exclusion>,
    /// Each rotation, and whether [`REMOVABLE_MEMBER`] gets it.
    pub rotations: Vec<(Invite, bool)>,
    pub has_inbox_change: bool,
    /// The messages of earlier epochs have expired.
    pub first_retained_epoch: Epoch,
}

/// No other text, and nothing else in a home, contains the result.
pub fn format_text(index: usize) -> String {
    format!("<text {index}>")
}

impl Oracle {
    pub fn is_in_chat(&self, member: usize, chat: Chat) -> bool {
        let Chat::Pair(index) = chat else { return true };
        self.pairs[index].inviter == member || self.pairs[index].acceptor == Some(member)
    }

    pub fn list_chats(&self, member: usize) -> Vec<Chat> {
        let chats = [Chat::Group].into_iter().chain((0..self.pairs.len()).map(Chat::Pair));
        chats.filter(|&chat| self.is_in_chat(member, chat)).collect()
    }

    pub fn is_removed(&self, member: usize) -> bool {
        member == REMOVABLE_MEMBER && self.rotations.iter().any(|&(_, is_shared)| !is_shared)
    }

    /// Whether the texts of `member` in `chat` have to arrive, and those to it.
    pub fn is_open(&self, member: usize, chat: Chat) -> bool {
        let Chat::Pair(index) = chat else { return !self.is_removed(member) };
        let is_excluded = |chat| self.exclusions.iter().any(|exclusion| exclusion.chat == chat);
        let Pair { acceptor, first_pair, is_approved, may_be_lost, .. } = self.pairs[index];
        // Ending an invite before its second acceptance was read can end that too.
        let may_be_ended = !is_approved && first_pair.is_some_and(|first| is_excluded(Chat::Pair(first)));
        acceptor.is_some() && !may_be_lost && !may_be_ended && !is_excluded(chat)
    }

    /// Notes that `device` has read all that the network has at `time`.
    pub fn record_catch_up(&mut self, device: usize, time: Timestamp) {
        let Device { member, knowledge, .. } = &mut self.devices[device];
        for (index, exclusion) in self.exclusions.iter().enumerate() {
            if exclusion.member == *member
                && !exclusion.has_expired
                && exclusion.effective_time.is_some_and(|t| t <= time)
            {
                knowledge.exclusions.insert(index);
            }
        }
    }

    /// Whether `device` has to know, when `text` is queued, that it excludes the other party of that text.
    fn is_excluding(&self, device: usize, text: &Text) -> bool {
        let Device { member, knowledge, .. } = &self.devices[device];
        self.exclusions.iter().enumerate().any(|(index, exclusion)| {
            (exclusion.chat, exclusion.member) == (text.chat, *member)
                && exclusion.effective_time.is_some_and(|time| time <= text.queue_time)
                && (!exclusion.has_expired || knowledge.exclusions.contains(&index))
        })
    }

    /// Records a text that `device` has just queued, and returns its index.
    pub fn record_text(&mut self, device: usize, chat: Chat, uid: MessageUid, queue_time: Timestamp) -> usize {
        let (accepted_epoch, is_confidential, is_cancelled, is_erased, is_rolled_back) = Default::default();
        let text = Text {
            uid,
            chat,
            device,
            queue_time,
            accepted_epoch,
            is_confidential,
            is_cancelled,
            is_erased,
            is_rolled_back,
        };
        self.texts.push(Text { is_confidential: self.is_excluding(device, &text), ..text });
        self.texts.len() - 1
    }

    pub fn record_delivery(&mut self, device: usize, message: &Message, violations: &mut Violations) {
        let payload = String::from_utf8_lossy(&message.payload);
        let describe = || format!("device {device} shows {payload} in {:?}", message.channel);
        if payload == FORGED_TEXT {
            return violations.require(!message.is_own, "is_own marks exactly the member's texts", describe);
        }
        let index: usize = payload.trim_matches(|character: char| !character.is_ascii_digit()).parse().unwrap();
        let (text, member) = (&self.texts[index], self.devices[device].member);
        let sender = self.devices[text.device].member;
        let is_in_chat = self.is_in_chat(member, text.chat) && message.channel == text.chat.get_name();
        violations.require(is_in_chat, "a text is shown only in its own chat", describe);
        violations.require(message.is_own == (sender == member), "is_own marks exactly the member's texts", describe);
        violations.require(!text.is_cancelled, "a cancelled text is not sent", describe);
        if sender != member {
            let is_other_party = |member| text.chat != Chat::Group || member == REMOVABLE_MEMBER;
            let is_excluded = is_other_party(sender) && self.is_excluding(device, text);
            violations.require(!is_excluded, "no text of an excluded party is shown", describe);
            let is_leaked = is_other_party(member) && text.is_confidential;
            violations.require(!is_leaked, "no text is sent to an excluded party", describe);
        }
        let knowledge = &mut self.devices[device].knowledge;
        violations.require(!knowledge.deleted_texts.contains(&index), "a deleted text is not shown again", describe);
        violations.require(knowledge.delivered_texts.insert(index), "a text is shown once", describe)
    }

    /// Checks that `device` has shown each text that it must, or has that among its `unreadable_periods`.
    pub fn check_deliveries(&self, device: usize, unreadable_periods: &[ExpiredPeriod], violations: &mut Violations) {
        let Device { member, first_text, knowledge } = &self.devices[device];
        for (index, text) in self.texts.iter().enumerate() {
            let (Some(epoch), sender) = (text.accepted_epoch, self.devices[text.device].member) else { continue };
            let (is_group, has_expired) = (text.chat == Chat::Group, epoch < self.first_retained_epoch);
            let may_need_repeat = if is_group { !self.rotations.is_empty() } else { self.has_inbox_change };
            let is_copy = !is_group && sender == *member;
            let is_required = self.is_in_chat(*member, text.chat)
                && self.is_open(*member, text.chat)
                && self.is_open(sender, text.chat)
                && !text.is_erased
                && !(text.is_rolled_back && (may_need_repeat || is_copy))
                && !(is_copy && (text.device == device || index < *first_text || has_expired))
                && !knowledge.optional_texts.contains(&index)
                && !knowledge.deleted_texts.contains(&index);
            let is_reported = has_expired && unreadable_periods.iter().any(|period| period.epochs.contains(&epoch));
            violations.require(
                !is_required || is_reported || knowledge.delivered_texts.contains(&index),
                if has_expired { "an expired text is reported" } else { "an accepted text arrives" },
                || format!("device {device} lacks text {index}: {text:?}"),
            );
        }
    }
}
