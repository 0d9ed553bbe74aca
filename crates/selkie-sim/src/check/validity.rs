//! An invalid message is never stored or delivered, and a valid one reaches only its own channel.

use super::{Check, Context, Verdict};
use crate::history::{Event, MessageKey, Origin, SentMessage};

const PROMISE: &str = "an invalid proof is never stored or delivered";

pub(super) fn check_validity(context: &Context, verdict: &mut Verdict) {
    let Context { topology, history, outages, .. } = context;
    let attempt_count = count_invalid_attempts(context);

    let mut delivered = Check::new(PROMISE, "invalid_not_delivered");
    delivered.add_cases(attempt_count);
    for deliveries in history.deliveries.chunk_by(|left, right| left.key == right.key) {
        let send = find_valid_send(context, deliveries[0].key);
        let is_due = |phone| send.is_some_and(|send| topology.is_recipient(send, phone));
        for delivery in deliveries.iter().filter(|delivery| !is_due(delivery.member)) {
            let cause = if send.is_some() { "is for another channel" } else { "had no valid proof" };
            delivered.add_violation(|| format!("member {} got {}, which {cause}", delivery.member, delivery.key));
        }
    }
    verdict.counts.invalid_delivered = delivered.violated;

    let mut stored = Check::new(PROMISE, "invalid_not_stored");
    stored.add_cases(attempt_count);
    for disk in history.disks.iter().filter(|disk| !outages.has_ever_lied(disk.relay)) {
        for key in disk.keys.iter().filter(|key| find_valid_send(context, **key).is_none()) {
            stored.add_violation(|| format!("relay {} holds {key}, which had no valid proof", disk.relay));
        }
    }
    for send in history.sends.iter().filter(|send| send.origin == Origin::Invalid && send.is_accepted()) {
        stored.add_violation(|| format!("{} had no valid proof, and was accepted", send.key));
    }
    verdict.checks.extend([delivered, stored]);
}

fn find_valid_send<'a>(context: &Context<'a>, key: MessageKey) -> Option<&'a SentMessage> {
    let send = &context.history.sends[context.history.find_send(key)?];
    (send.origin != Origin::Invalid).then_some(send)
}

fn count_invalid_attempts(context: &Context) -> u64 {
    let recorded_count = context.history.sends.iter().filter(|send| send.origin == Origin::Invalid).count();
    let flood_counts = context.history.events.iter().map(|event| match event {
        Event::AttackTotals(totals) => totals.invalid_message_count,
        _ => 0,
    });
    recorded_count as u64 + flood_counts.sum::<u64>()
}
