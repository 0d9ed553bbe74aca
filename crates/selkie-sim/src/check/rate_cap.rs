//! P2: no member gets more than 20 messages of one epoch delivered, counted over all its devices and all subscribers.
//! Each part of an attachment counts as one.
//!
//! The network keeps the cap during partitions too, so the check makes no exception for them.

use super::{Check, Context, Verdict};
use crate::history::Origin;

const MESSAGES_PER_EPOCH: usize = 20;

pub(super) fn check_rate_cap(context: &Context, verdict: &mut Verdict) {
    let history = context.history;
    let mut delivered = Vec::new();
    for send in history.sends.iter().filter(|send| send.origin != Origin::Invalid) {
        let runs = history.get_deliveries(send.key).chunk_by(|left, right| left.epoch == right.epoch);
        let member = context.topology.device_pairs.get_member(send.member);
        delivered.extend(runs.map(|run| (member, run[0].epoch, send.origin, send.key, None)));
        let parts = context.attachments.get(&send.key).into_iter().flat_map(|attachment| attachment.parts);
        delivered.extend(parts.map(|part| (member, part.epoch, send.origin, send.key, Some(part.id))));
    }
    delivered.sort_unstable();
    delivered.dedup();

    let mut check = Check::new("P2", "rate_cap");
    for messages in delivered.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
        let (member, epoch, ..) = messages[0];
        // A second message in one slot is excess even below the cap.
        let reuse_count =
            messages.windows(2).filter(|pair| pair[0].2 != Origin::Honest && pair[0].2 == pair[1].2).count();
        let excess_count = reuse_count.max(messages.len().saturating_sub(MESSAGES_PER_EPOCH));
        verdict.counts.excess_delivered += excess_count as u64;
        check.judge_case(excess_count == 0, || {
            let count = messages.len();
            format!("member {member} got {count} messages of epoch {epoch} delivered, {reuse_count} in a used slot")
        });
    }
    verdict.checks.push(check);
}
