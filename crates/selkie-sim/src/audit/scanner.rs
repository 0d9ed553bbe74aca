//! Finds the subjects' private values in binary data, and in text in the forms that a program is likely to print.

use aho_corasick::AhoCorasick;
use bytes::Bytes;
use data_encoding::{BASE64, HEXLOWER};
use selkie_protocol::{Ballot, InboxSignature, RelayId};

use super::sample::{Mention, MessageSlot};
use super::subjects::Subjects;
use crate::history::{ChannelIndex, MemberIndex};

/// A value is recognized by this many of its bytes.
const PATTERN_BYTES: usize = 8;

/// What a match means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hit {
    Secret(MemberIndex),
    Commitment(MemberIndex),
    /// An address in dotted form.
    Address(MemberIndex),
    ChannelKey(ChannelIndex),
    Tag(ChannelIndex),
    /// The secret or address of a member's inbox.
    InboxKey(MemberIndex),
    /// Its tag or key of one epoch.
    InboxTag(MemberIndex),
    /// What wakes a member's phone.
    Handle(MemberIndex),
    /// A message's nullifier, signal or id.
    Message(MessageSlot),
    /// The key that reserves a message's id.
    Reservation(MessageSlot),
    Mention(Mention),
}

impl Hit {
    /// Names the value without printing it.
    pub fn describe(&self) -> String {
        match self {
            Self::Secret(member) => format!("the secret of member {member}"),
            Self::Commitment(member) => format!("the commitment of member {member}"),
            Self::Address(member) | Self::Mention(Mention::Address(member)) => {
                format!("the address of member {member}")
            }
            Self::ChannelKey(channel) => format!("the secret or routing key of channel {channel}"),
            Self::Tag(channel) => format!("a tag of channel {channel}"),
            Self::InboxKey(member) => format!("the secret or address of the inbox of member {member}"),
            Self::InboxTag(member) => format!("a tag or blinded key of the inbox of member {member}"),
            Self::Handle(member) => format!("the push handle of member {member}"),
            Self::Message(slot) => format!("an identifier of a message of member {}", slot.member),
            Self::Reservation(slot) => format!("a reservation key of member {}", slot.member),
            Self::Mention(Mention::LeafIndex(member)) => format!("the leaf index of member {member}"),
            Self::Mention(
                Mention::Relay(relay)
                | Mention::Proxy(relay)
                | Mention::EntryStore(relay)
                | Mention::Attester(relay)
                | Mention::TransferProxy(relay)
                | Mention::SecondHop(relay),
            ) => format!("the id of relay {relay}"),
        }
    }
}

/// Searches for many patterns in one pass.
pub struct Scanner {
    automaton: AhoCorasick,
    hits: Vec<Hit>,
}

impl Scanner {
    /// Returns a scanner for binary data and one for text. `ballots` add the signals and ids of followed messages.
    pub fn build_pair(subjects: &Subjects, ballots: impl IntoIterator<Item = Ballot>) -> (Self, Self) {
        let values = list_values(subjects, ballots);
        let mut binary: Vec<_> = values.iter().map(|(value, hit)| (value[..PATTERN_BYTES].to_vec(), *hit)).collect();
        let mut text: Vec<_> = values
            .iter()
            .flat_map(|(value, hit)| list_text_forms(value).map(|form| (form.into_bytes(), *hit)))
            .collect();
        let mut add_mention = |value: u32, mention| {
            binary
                .extend([value.to_le_bytes(), value.to_be_bytes()].map(|bytes| (bytes.into(), Hit::Mention(mention))));
        };
        for (index, member) in (0..).zip(&subjects.members) {
            add_mention(member.address.into(), Mention::Address(index));
            add_mention(member.leaf_index, Mention::LeafIndex(index));
        }
        for (index, (id, _)) in (0..).zip(&subjects.relays) {
            add_mention(id.0, Mention::Relay(index));
            text.push((id.to_string().into(), Hit::Mention(Mention::Relay(index))));
        }
        for (index, member) in (0..).zip(&subjects.members) {
            binary.push((member.address.to_string().into(), Hit::Address(index)));
            text.push((member.address.to_string().into(), Hit::Address(index)));
            let leaf_index = Hit::Mention(Mention::LeafIndex(index));
            text.extend([" ", "\n"].map(|end| (format!("={}{end}", member.leaf_index).into(), leaf_index)));
        }
        (Self::new(binary), Self::new(text))
    }

    fn new(patterns: Vec<(Vec<u8>, Hit)>) -> Self {
        let (patterns, hits): (Vec<_>, _) = patterns.into_iter().unzip();
        Self { automaton: AhoCorasick::new(patterns).expect("the number of subjects is bounded"), hits }
    }

    /// Returns each match and its offset, in order.
    pub fn find_hits(&self, data: &[u8]) -> Vec<(usize, Hit)> {
        self.automaton.find_overlapping_iter(data).map(|found| (found.end(), self.hits[found.pattern()])).collect()
    }
}

fn list_values(subjects: &Subjects, ballots: impl IntoIterator<Item = Ballot>) -> Vec<(Vec<u8>, Hit)> {
    let mut values = Vec::<(Vec<u8>, Hit)>::new();
    for (index, member) in (0..).zip(&subjects.members) {
        values.push((member.secret.expose_bytes().into(), Hit::Secret(index)));
        values.push((member.secret.compute_commitment().as_bytes().into(), Hit::Commitment(index)));
        values.push((member.device_secret.expose_bytes().into(), Hit::Secret(index)));
        values.push((member.handle.0.into(), Hit::Handle(index)));
        let inbox = &member.inbox;
        values
            .extend([inbox.expose_secret(), inbox.address().as_bytes()].map(|key| (key.into(), Hit::InboxKey(index))));
        for &epoch in &subjects.epochs {
            // A signature starts with the blinded key.
            let signature = InboxSignature::encode_list([&inbox.sign_request(epoch, RelayId::default())]);
            values.extend(
                [&signature[..], inbox.derive_tag(epoch).as_bytes()].map(|value| (value.into(), Hit::InboxTag(index))),
            );
        }
    }
    for (channel, invite) in &subjects.channels {
        values.extend(
            [invite.expose_secret(), invite.expose_routing_key()].map(|key| (key.into(), Hit::ChannelKey(*channel))),
        );
    }
    values.extend(subjects.tags.iter().map(|(prefix, (channel, _))| (prefix.into(), Hit::Tag(*channel))));
    values.extend(
        subjects.nullifiers.values().map(|(nullifier, slot)| (nullifier.as_bytes().into(), Hit::Message(*slot))),
    );
    let keys = subjects.reservation_keys.values();
    values.extend(keys.map(|(key, slot)| (key.locator().as_bytes().into(), Hit::Reservation(*slot))));
    for ballot in ballots.into_iter().collect::<std::collections::BTreeSet<_>>() {
        if let Some(slot) = subjects.find_slot(ballot.nullifier.as_bytes()) {
            values.push((ballot.x.as_bytes().into(), Hit::Message(slot)));
            values.push((ballot.compute_message_id().as_bytes().into(), Hit::Message(slot)));
        }
    }
    values
}

/// Hexadecimal in both byte orders, Base64, and the `Debug` forms of a slice and of [`Bytes`].
fn list_text_forms(value: &[u8]) -> [String; 5] {
    let prefix = &value[..PATTERN_BYTES];
    let reversed: Vec<_> = prefix.iter().rev().copied().collect();
    let (list, literal) = (format!("{prefix:?}"), format!("{:?}", Bytes::copy_from_slice(prefix)));
    [
        HEXLOWER.encode(prefix),
        HEXLOWER.encode(&reversed),
        BASE64.encode(prefix)[..PATTERN_BYTES * 8 / 6].into(),
        list[1..list.len() - 1].into(),
        literal[2..literal.len() - 1].into(),
    ]
}
