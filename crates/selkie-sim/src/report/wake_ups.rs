//! How soon suspended phones are woken, and what that costs them.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};

use super::percentiles::Percentiles;
use crate::history::{Event, History, MemberIndex, TimeMs, Topology, WakeResult};

/// A push can be for any message that was sent to its phone this shortly before.
const AMBIGUITY_MS: TimeMs = 3_000;

/// The figures of scheduled messages to suspended phones.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct WakeUpFigures {
    /// Until the gateway emits the next push for the phone. A push does not name its messages, so this covers only
    /// those that follow the phone's previous one by over 3 s.
    pub wake_request_ms: Percentiles,
    /// Until the phone has the message, also after a lost push.
    pub wake_delivery_ms: Percentiles,
    /// On the phone's connections, both ways, for one push.
    pub wake_bytes: Percentiles,
    /// The suspended phones that the gateway has pushed.
    pub woken_phones: usize,
    /// Those that completed their return after the drain, for which all together have 30 s.
    pub returned_phones: usize,
}

impl WakeUpFigures {
    /// Summarizes a sorted `history`.
    pub(super) fn new(history: &History, topology: &Topology) -> Self {
        let mut send_times: HashMap<MemberIndex, Vec<TimeMs>> = HashMap::new();
        let mut delivery_delays = Vec::new();
        for send in history.sends.iter().filter(|send| send.key.is_scheduled()) {
            let deliveries = history.get_deliveries(send.key).iter();
            for delivery in deliveries.filter(|delivery| topology.suspended_phones.contains(&delivery.member)) {
                delivery_delays.push(delivery.time_ms - send.scheduled_ms);
                send_times.entry(delivery.member).or_default().push(send.scheduled_ms);
            }
        }
        let (mut push_times, mut byte_counts) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        let mut returned_members = HashSet::new();
        for event in &history.events {
            match *event {
                Event::PushEmitted { member, time_ms } => push_times.entry(member).or_default().push(time_ms),
                Event::WakeUpMeasured { byte_count } => byte_counts.push(TimeMs::from(byte_count)),
                Event::PhoneWoke { member, start_ms, result: WakeResult::CaughtUp, .. }
                    if start_ms >= history.end_ms =>
                {
                    returned_members.insert(member);
                }
                _ => {}
            }
        }
        let woken_phones = push_times.len();
        let returned_phones = push_times.keys().filter(|member| returned_members.contains(*member)).count();
        let request_delays = send_times.into_iter().flat_map(|(member, send_times)| {
            measure_requests(send_times, push_times.remove(&member).unwrap_or_default())
        });
        Self {
            wake_request_ms: request_delays.collect(),
            wake_delivery_ms: delivery_delays.into_iter().collect(),
            wake_bytes: byte_counts.into_iter().collect(),
            woken_phones,
            returned_phones,
        }
    }
}

/// Returns the time until the next push, for each of one phone's unambiguous messages that has one.
fn measure_requests(mut send_times: Vec<TimeMs>, mut push_times: Vec<TimeMs>) -> Vec<TimeMs> {
    send_times.sort_unstable();
    push_times.sort_unstable();
    let bursts = send_times.chunk_by(|previous_ms, next_ms| next_ms - previous_ms <= AMBIGUITY_MS);
    let measure_burst = |burst: &[TimeMs]| {
        push_times.get(push_times.partition_point(|time_ms| *time_ms < burst[0])).map(|time_ms| time_ms - burst[0])
    };
    bursts.filter_map(measure_burst).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn push_for_an_earlier_message_is_not_counted_for_a_later_one() {
        assert_eq!(measure_requests(vec![9_000, 1_000, 1_390, 20_000], vec![1_400, 1_800, 9_700]), [400, 700]);
    }
}
