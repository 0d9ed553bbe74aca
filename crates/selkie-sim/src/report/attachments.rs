//! How many attachments were accepted, and how soon their subscribers had them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::absences::Absences;
use super::percentiles::Percentiles;
use crate::history::{History, Topology};

/// The figures of the messages with a file, which count in none of the texts' figures.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct AttachmentFigures {
    pub attachments_offered: u64,
    pub attachments_accepted: u64,
    /// By size in bytes, until a subscriber that was online throughout has the whole file.
    pub attachment_ms: BTreeMap<String, Percentiles>,
}

impl AttachmentFigures {
    /// Summarizes a sorted `history`.
    pub(super) fn new(history: &History, topology: &Topology) -> Self {
        let (mut figures, mut durations) = (Self::default(), BTreeMap::<_, Vec<_>>::new());
        let absences = Absences::new(history);
        for (key, attachment) in history.collect_attachments() {
            let Some(send) = history.find_send(key).map(|index| &history.sends[index]) else { continue };
            figures.attachments_offered += 1;
            figures.attachments_accepted += u64::from(send.is_accepted());
            let live = attachment.fetches.iter().filter_map(|(&(member, is_repeat), fetch)| {
                let end_ms = fetch.end_ms.filter(|_| !is_repeat && fetch.failure.is_none())?;
                let is_live =
                    topology.is_live_recipient(send, member) && absences.is_online(member, send.scheduled_ms..=end_ms);
                is_live.then_some(end_ms - send.scheduled_ms)
            });
            durations.entry(attachment.size.to_string()).or_default().extend(live);
        }
        let attachment_ms = durations.into_iter().map(|(size, values)| (size, values.into_iter().collect())).collect();
        Self { attachment_ms, ..figures }
    }
}
