//! What the history shows about one delivery that is missing.

use selkie_protocol::Timestamp;

use super::Context;
use crate::history::{Event, MemberIndex, Outcome, SentMessage, TimeMs};

/// A list shows this many entries from its start, and from its end.
const MAX_END_ENTRIES: usize = 12;
/// A phone's timeline begins this long before the send, and has the last entry before that too.
const LOOKBACK_MS: TimeMs = 5_000;

/// Returns indented lines about the accepted message `send`, and about its recipient `member`.
pub(super) fn describe_delivery(context: &Context, send: &SentMessage, member: MemberIndex) -> String {
    let Context { topology, history, .. } = context;
    let describe_phone = |phone: MemberIndex| {
        let kind = if topology.suspended_phones.contains(&phone) { "suspended" } else { "connected" };
        let devices = Vec::from_iter(topology.device_pairs.list_phones(phone));
        format!("a {kind} phone of the member with {devices:?}: {}", list_timeline(context, send, phone))
    };
    let disks = history.disks.iter().filter(|disk| disk.keys.binary_search(&send.key).is_ok());
    let deliveries = history.get_deliveries(send.key).iter();
    let deliveries = deliveries.map(|delivery| format!("{} at {} ms", delivery.member, delivery.time_ms));
    let copy_note = if topology.is_copy_recipient(send, member) { ", which awaits a copy from the sender" } else { "" };
    let lines = [
        format!("message: {}; the drain ended at {} ms", describe_send(context, send), history.end_ms),
        format!("stored on: relays {:?}", Vec::from_iter(disks.map(|disk| disk.relay))),
        format!("delivered to: {}", join_entries(deliveries.collect())),
        format!("sender {}, {}", send.member, describe_phone(send.member)),
        format!("recipient {member}{copy_note}, {}", describe_phone(member)),
    ];
    lines.map(|line| format!("\n    {line}")).concat()
}

fn describe_send(Context { topology, history, .. }: &Context, send: &SentMessage) -> String {
    let kind = if topology.is_contact_chat(send.channel) { "contact chat" } else { "channel" };
    let phone_count = topology.subscribers[send.channel as usize].len();
    let mut entries = vec![format!("{kind} {} of {phone_count} phones", send.channel)];
    let (mut start_time, mut changed_epoch) = (Timestamp(0), None);
    for event in &history.events {
        match *event {
            Event::RunStarted { unix_ms } => start_time = Timestamp(unix_ms),
            Event::EpochChanged { key, epoch } if key == send.key => changed_epoch = Some(u64::from(epoch)),
            Event::Deferred { key, time_ms } if key == send.key => entries.push(format!("deferred at {time_ms} ms")),
            _ => {}
        }
    }
    let send_time = Timestamp(start_time.0.saturating_add_signed(send.scheduled_ms));
    let (epoch, offset) = (send_time.epoch(), send_time.duration_since(send_time.epoch().start_time()));
    entries.insert(1, format!("sent {} ms into epoch {}", offset.as_millis(), epoch.0));
    if let Outcome::Accepted { time_ms } = send.outcome {
        entries.push(format!("accepted at {time_ms} ms in epoch {}", changed_epoch.unwrap_or(epoch.0)));
    }
    entries.join(", ")
}

/// Returns the absences, pushes and catch-ups of `phone` around `send` and after it.
fn list_timeline(context: &Context, send: &SentMessage, phone: MemberIndex) -> String {
    let describe_event = |event: &Event| match *event {
        Event::WentOffline { member, time_ms } if member == phone => Some((time_ms, "went offline".into())),
        Event::Reconnected { member, returned_ms, time_ms } if member == phone => {
            Some((returned_ms, format!("returned, admitted at {time_ms} ms")))
        }
        Event::CaughtUp { member, time_ms, .. } if member == phone => Some((time_ms, "caught up".into())),
        Event::PushEmitted { member, time_ms } if member == phone => Some((time_ms, "pushed".into())),
        Event::PhoneWoke { member, start_ms, time_ms, result, message_count } if member == phone => {
            Some((start_ms, format!("{result:?} at {time_ms} ms with {message_count} messages")))
        }
        Event::CursorRead { member, until_ms } if member == phone => {
            Some((context.history.end_ms, format!("has read until {until_ms} ms")))
        }
        _ => None,
    };
    let mut entries: Vec<(TimeMs, String)> = context.history.events.iter().filter_map(describe_event).collect();
    entries.sort();
    let earlier_count = entries.partition_point(|(time_ms, _)| *time_ms < send.scheduled_ms - LOOKBACK_MS);
    let entries = entries.into_iter().skip(earlier_count.saturating_sub(1));
    join_entries(entries.map(|(time_ms, text)| format!("{time_ms} ms: {text}")).collect())
}

fn join_entries(mut entries: Vec<String>) -> String {
    if let Some(omitted_count @ 1..) = entries.len().checked_sub(2 * MAX_END_ENTRIES) {
        entries.splice(MAX_END_ENTRIES..MAX_END_ENTRIES + omitted_count, [format!("{omitted_count} more")]);
    }
    if entries.is_empty() { "none".into() } else { entries.join("; ") }
}
