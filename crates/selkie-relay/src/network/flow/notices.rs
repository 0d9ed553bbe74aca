//! Tells relays which frames a slow link is holding up, so that nobody asks for them a second time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{DELAY_NOTICE_VALIDITY, MessageId, RelayId, wire};

/// Several notices fit in their validity.
pub const NOTICE_INTERVAL: Duration = Duration::from_millis(400);
/// Notices postpone a timeout by at most this long, because they can be lies.
pub const MAX_TRANSFER_TIME: Duration = Duration::from_secs(45);
/// In one notice, and remembered of one peer.
const MAX_SUBJECTS: usize = 512;

/// What a frame belongs to. The frames of one subject keep their order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// A phone's request and its replies, by stream id.
    Stream(u64),
    /// A store's response, by request id.
    Response(u64),
    Write(MessageId),
    Push(MessageId),
}

fn encode_notice(subjects: BTreeSet<Subject>) -> wire::DelayNotice {
    let (mut stream_ids, mut request_ids, mut write_ids, mut push_ids) = (vec![], vec![], vec![], vec![]);
    for subject in subjects {
        match subject {
            Subject::Stream(id) => stream_ids.push(id),
            Subject::Response(id) => request_ids.push(id),
            Subject::Write(id) => write_ids.push(id),
            Subject::Push(id) => push_ids.push(id),
        }
    }
    let [write_ids, push_ids] = [write_ids, push_ids].map(MessageId::encode_list);
    wire::DelayNotice { stream_ids, request_ids, write_ids, push_ids, queue_delay_ms: 0 }
}

pub fn decode_notice(notice: wire::DelayNotice) -> Vec<Subject> {
    let decode_ids = |bytes| MessageId::decode_list(bytes).into_iter().flatten();
    let subjects = (notice.stream_ids.into_iter().map(Subject::Stream))
        .chain(notice.request_ids.into_iter().map(Subject::Response))
        .chain(decode_ids(&notice.write_ids).map(Subject::Write))
        .chain(decode_ids(&notice.push_ids).map(Subject::Push));
    subjects.take(MAX_SUBJECTS).collect()
}

#[derive(Default)]
pub struct Notices {
    unsent: BTreeMap<RelayId, BTreeSet<Subject>>,
    /// For each peer and subject, the uptimes of the first and the last notice.
    received: BTreeMap<RelayId, BTreeMap<Subject, Range<Duration>>>,
    /// The uptime of each peer's last notice, and its `queue_delay_ms`.
    queue_delays: BTreeMap<RelayId, (Duration, Duration)>,
}

impl Notices {
    /// Adds `subject` to the next notice to `relay_id`, which may be this relay.
    pub fn report_delay(&mut self, relay_id: RelayId, subject: Subject) {
        let subjects = self.unsent.entry(relay_id).or_default();
        if subjects.len() < MAX_SUBJECTS {
            subjects.insert(subject);
        }
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn take_unsent(&mut self) -> impl Iterator<Item = (RelayId, wire::DelayNotice)> + use<> {
        std::mem::take(&mut self.unsent).into_iter().map(|(relay_id, subjects)| (relay_id, encode_notice(subjects)))
    }

    pub fn record_received(&mut self, uptime: Duration, peer: RelayId, subjects: &[Subject]) {
        // Records outlast their validity, so that a liar cannot renew one without a gap.
        self.received.retain(|_, records| {
            records.retain(|_, times| uptime < times.end + 2 * DELAY_NOTICE_VALIDITY);
            !records.is_empty()
        });
        let records = self.received.entry(peer).or_default();
        for &subject in subjects {
            if records.len() < MAX_SUBJECTS || records.contains_key(&subject) {
                records.entry(subject).or_insert(uptime..uptime).end = uptime;
            }
        }
    }

    /// Whether some peer says that it has a frame of `subject` queued for this relay.
    pub fn is_announced(&self, uptime: Duration, subject: Subject) -> bool {
        self.received.values().filter_map(|records| records.get(&subject)).any(|times| is_valid(uptime, times))
    }

    /// Counts the peers whose queue to this relay has a frame that is older than `min_delay`.
    pub fn count_delaying_peers(&self, uptime: Duration, min_delay: Duration) -> usize {
        let is_delaying = |&&(time, delay): &&_| uptime < time + 4 * NOTICE_INTERVAL && delay > min_delay;
        self.queue_delays.values().filter(is_delaying).count()
    }

    pub fn record_queue_delay(&mut self, uptime: Duration, peer: RelayId, delay: Duration) {
        self.queue_delays.insert(peer, (uptime, delay));
    }

    /// For how many subjects `peer` says so.
    pub fn count_announced(&self, uptime: Duration, peer: RelayId) -> usize {
        self.received.get(&peer).map_or(0, |records| records.values().filter(|times| is_valid(uptime, times)).count())
    }
}

fn is_valid(uptime: Duration, times: &Range<Duration>) -> bool {
    uptime < (times.end + DELAY_NOTICE_VALIDITY).min(times.start + MAX_TRANSFER_TIME)
}
