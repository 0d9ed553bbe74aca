//! What the stores and the proxies of attachments can link.

use std::collections::{BTreeMap, BTreeSet};

use selkie_protocol::{MAX_SHARD_COUNT, MIN_SEPARATING_ROSTER};

use super::sample::{Sample, Search};
use crate::history::{Event, History};

/// Returns the checks of a run with attachments.
pub(super) fn judge_shards(sample: &Sample, history: &History) -> Vec<(&'static str, Search)> {
    let disk_count = history.events.iter().filter(|event| matches!(event, Event::ShardsFound { .. })).count();
    if disk_count == 0 {
        return Vec::new();
    }
    let (holders, mut proxies, mut pools) = (history.collect_shard_holders(), Search::default(), Search::default());
    for (part_id, proxy) in sample.shard_proxies.iter().filter(|_| disk_count >= MIN_SEPARATING_ROSTER) {
        proxies.judged_count += 1;
        let is_store = holders.get(part_id).is_some_and(|relays| relays.contains(proxy));
        proxies.add_findings(is_store.then(|| format!("relay {proxy} is both a store and a proxy of one part")));
    }
    // A sender that cannot reach enough relays leaves its pool, and reports that.
    let has_faults = history.events.iter().any(|event| matches!(event, Event::FaultStarted { .. }));
    for (key, attachment) in history.collect_attachments().into_iter().filter(|_| !has_faults) {
        let mut epochs = BTreeMap::<_, BTreeSet<_>>::new();
        for part in attachment.parts {
            holders
                .get(&part.id)
                .into_iter()
                .flatten()
                .for_each(|relay| _ = epochs.entry(relay).or_default().insert(part.epoch));
        }
        let epoch_count = BTreeSet::from_iter(attachment.parts.iter().map(|part| part.epoch)).len();
        // The sender plans one more pool than it may need.
        if epoch_count > 1 && disk_count >= (epoch_count + 1) * MAX_SHARD_COUNT {
            pools.judged_count += 1;
            let shared = epochs.iter().find(|(_, epochs)| epochs.len() > 1);
            pools.add_findings(shared.map(|(relay, _)| format!("relay {relay} stores parts of {key} from two epochs")));
        }
    }
    vec![("separate_shard_proxies", proxies), ("separate_shard_pools", pools)]
}
