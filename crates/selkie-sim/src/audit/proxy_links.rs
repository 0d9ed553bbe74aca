//! Measures what a coordinator learns from the link on which a message arrives. Without a second hop, that is the
//! link to a proxy, which a phone keeps across epochs.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::matching::{Observation, list_mentioned, list_proxies};
use super::sample::Mention;

/// How well one coordinator matches a message with those that it has itself coordinated in the previous epoch. It takes
/// a second hop for the proxy.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ProxyLinks {
    /// Messages with one known proxy, whose sender has such a message in the previous epoch.
    pub messages: u64,
    /// Those whose coordinator got one of the earlier messages from the same proxy.
    pub linked_messages: u64,
    /// The share of right choices between the sender's earlier message and another member's. Chance is 0.5.
    pub accuracy: f64,
    /// One in this many matching pairs has the same sender, estimated for all senders of the run.
    pub candidates: f64,
}

/// Pairs of messages at one coordinator in neighboring epochs.
#[derive(Clone, Copy, Default)]
struct Pairs {
    count: u64,
    same_proxy_count: u64,
}

impl Pairs {
    fn compute_match_rate(self) -> f64 {
        self.same_proxy_count as f64 / self.count.max(1) as f64
    }
}

impl ProxyLinks {
    /// `member_ratio` is the number of other senders in the run for each other followed one.
    pub(super) fn measure(messages: &[Observation], member_ratio: f64) -> Self {
        let (mut by_coordinator, mut by_member) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
        for message @ Observation { slot, arrival, .. } in messages {
            // With a hedge, the trace does not say which coordinator saw which proxy.
            let (proxies, second_hops) = (list_proxies(message), list_mentioned(message, Mention::SecondHop));
            if let (&[proxy], &[]) | (&[_], &[proxy]) = (&proxies[..], &second_hops[..]) {
                by_coordinator.entry((arrival.coordinator, slot.epoch)).or_default().push((slot.member, proxy));
                by_member.entry((slot.member, slot.epoch)).or_default().push((arrival.coordinator, proxy));
            }
        }
        let (mut links, mut own, mut foreign) = (Self::default(), Pairs::default(), Pairs::default());
        let known = by_member.iter().filter(|((member, epoch), _)| by_member.contains_key(&(*member, epoch - 1)));
        for (&(member, epoch), routes) in known {
            for &(coordinator, proxy) in routes {
                let earlier = by_coordinator.get(&(coordinator, epoch - 1)).map_or(&[][..], Vec::as_slice);
                links.messages += 1;
                links.linked_messages += u64::from(earlier.contains(&(member, proxy)));
                for &(earlier_member, earlier_proxy) in earlier {
                    let pairs = if earlier_member == member { &mut own } else { &mut foreign };
                    pairs.count += 1;
                    pairs.same_proxy_count += u64::from(earlier_proxy == proxy);
                }
            }
        }
        if own.same_proxy_count > 0 {
            links.accuracy = 0.5 + (own.compute_match_rate() - foreign.compute_match_rate()) / 2.0;
            links.candidates = 1.0 + member_ratio * foreign.same_proxy_count as f64 / own.same_proxy_count as f64;
        }
        links
    }
}

impl std::fmt::Display for ProxyLinks {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { messages, linked_messages, accuracy, candidates } = self;
        write!(
            formatter,
            "{linked_messages} of {messages} messages repeat a coordinator and proxy of the epoch before"
        )?;
        if *linked_messages > 0 {
            let percentage = 100.0 * accuracy;
            write!(formatter, "; {percentage:.0}% of two-way guesses right; 1 match in {candidates:.1} is right")?;
        }
        Ok(())
    }
}
