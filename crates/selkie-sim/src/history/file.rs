//! The file in which one machine of a split run keeps its history.
//!
//! It is a magic number and a version, then an XZ stream of Postcard values. Sends and deliveries that the plan
//! predicts are stored as columns of delays in the plan's order, at about 10 bits each. All others are stored in full.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use selkie_protocol::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Delivery, DiskContents, History, KeySpace, MessageKey, Origin, Outcome, SentMessage, TimeMs};
use crate::plan::PlannedMessage;
use crate::testbed::Shard;

const MAGIC: &[u8] = b"selkie-history";
const VERSION: u8 = 3;
const COMPRESSION_LEVEL: u32 = 6;

/// Identifies the run and the machine that a history belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct HistoryHeader {
    /// The scaled workload, as TOML.
    pub workload: String,
    pub start_unix_ms: u64,
    pub shard: Shard,
}

/// What the plan predicts of a run.
pub struct Prediction<'a> {
    pub schedule: &'a [PlannedMessage],
    pub subscribers: &'a [Vec<u32>],
}

/// A machine's history in its stored form.
#[derive(Debug, Deserialize, Serialize)]
pub struct HistoryFile {
    pub header: HistoryHeader,
    /// For each message that the plan has this machine send: the delay until it was accepted.
    accept_delays: DelayColumn,
    /// For each pair of a planned message and a local subscriber: the delay until the delivery.
    delivery_delays: DelayColumn,
    /// Each disk's relay, and the differences between its sorted keys.
    disks: Vec<(u32, Vec<u64>)>,
    /// Everything else.
    rest: History,
}

/// Delays plus one, or zero for an entry that is not as predicted. The two byte planes compress better apart.
#[derive(Debug, Default, Deserialize, Serialize)]
struct DelayColumn {
    low_bits: Vec<u8>,
    high_bits: Vec<u64>,
}

impl DelayColumn {
    const LOW_BIT_COUNT: u32 = 4;

    fn push_delay(&mut self, delay_ms: Option<TimeMs>) {
        let value = delay_ms.map_or(0, |delay_ms| delay_ms as u64 + 1);
        self.low_bits.push((value % (1 << Self::LOW_BIT_COUNT)) as u8);
        self.high_bits.push(value >> Self::LOW_BIT_COUNT);
    }

    fn list_delays(&self) -> impl Iterator<Item = Option<TimeMs>> {
        let values =
            self.low_bits.iter().zip(&self.high_bits).map(|(low, high)| high << Self::LOW_BIT_COUNT | u64::from(*low));
        values.map(|value| value.checked_sub(1).map(|delay_ms| delay_ms as TimeMs))
    }
}

impl Prediction<'_> {
    fn list_messages(&self) -> impl Iterator<Item = (MessageKey, &PlannedMessage)> {
        (0..).map(|index| MessageKey::new(KeySpace::Schedule, index)).zip(self.schedule)
    }

    /// Returns the machine's planned sends in order, as if each were accepted at once.
    fn list_sends(&self, header: &HistoryHeader) -> impl Iterator<Item = SentMessage> {
        self.list_messages().filter_map(|(key, &PlannedMessage { time_ms, channel, sender, .. })| {
            let member = sender.filter(|sender| header.shard.has_phone(*sender))?;
            let outcome = Outcome::Accepted { time_ms };
            Some(SentMessage { key, member, channel, origin: Origin::Honest, scheduled_ms: time_ms, outcome })
        })
    }

    /// Returns the machine's planned deliveries in order, as if each happened at once.
    fn list_deliveries(&self, header: &HistoryHeader) -> impl Iterator<Item = Delivery> {
        let mut local_subscribers = self.subscribers.to_vec();
        local_subscribers.iter_mut().for_each(|members| members.retain(|member| header.shard.has_phone(*member)));
        let mut deliveries = Vec::new();
        for (key, &PlannedMessage { time_ms, channel, .. }) in self.list_messages() {
            let epoch = Timestamp(header.start_unix_ms + time_ms as u64).epoch().0 as u32;
            deliveries.extend(local_subscribers[channel as usize].iter().map(|&member| Delivery {
                key,
                member,
                time_ms,
                epoch,
            }));
        }
        deliveries.into_iter()
    }
}

/// An entry that may equal its prediction but for a delay.
trait Delayed: Sized + PartialEq {
    fn get_identity(&self) -> (MessageKey, u32);
    fn get_time_ms(&self) -> Option<TimeMs>;
    fn with_time(&self, time_ms: TimeMs) -> Self;
}

impl Delayed for SentMessage {
    fn get_identity(&self) -> (MessageKey, u32) {
        (self.key, 0)
    }

    fn get_time_ms(&self) -> Option<TimeMs> {
        if let Outcome::Accepted { time_ms } = self.outcome { Some(time_ms) } else { None }
    }

    fn with_time(&self, time_ms: TimeMs) -> Self {
        Self { outcome: Outcome::Accepted { time_ms }, ..self.clone() }
    }
}

impl Delayed for Delivery {
    fn get_identity(&self) -> (MessageKey, u32) {
        (self.key, self.member)
    }

    fn get_time_ms(&self) -> Option<TimeMs> {
        Some(self.time_ms)
    }

    fn with_time(&self, time_ms: TimeMs) -> Self {
        Self { time_ms, ..*self }
    }
}

/// Moves the predicted entries of the sorted `entries` into a column.
fn extract_delays<T: Delayed>(entries: &mut Vec<T>, predictions: impl Iterator<Item = T>) -> DelayColumn {
    let mut remaining = std::mem::take(entries).into_iter().peekable();
    let mut column = DelayColumn::default();
    for predicted in predictions {
        entries
            .extend(std::iter::from_fn(|| remaining.next_if(|entry| entry.get_identity() < predicted.get_identity())));
        let measure_delay = |entry: &T| {
            let time_ms = entry.get_time_ms().filter(|time_ms| predicted.with_time(*time_ms) == *entry)?;
            Some(time_ms - predicted.get_time_ms()?).filter(|delay_ms| *delay_ms >= 0)
        };
        column.push_delay(remaining.next_if(|entry| measure_delay(entry).is_some()).as_ref().and_then(measure_delay));
    }
    entries.extend(remaining);
    column
}

fn restore_entries<T: Delayed>(
    entries: &mut Vec<T>,
    column: &DelayColumn,
    predictions: impl Iterator<Item = T>,
) -> Result<()> {
    let predictions: Vec<_> = predictions.collect();
    ensure!(predictions.len() == column.low_bits.len(), "the history was recorded with another plan");
    let pairs = predictions.iter().zip(column.list_delays());
    entries.extend(pairs.filter_map(|(predicted, delay_ms)| {
        Some(predicted.with_time(predicted.get_time_ms()?.saturating_add(delay_ms?)))
    }));
    Ok(())
}

impl HistoryFile {
    /// Encodes `history` against `prediction`. Nothing is lost.
    pub fn pack(header: HistoryHeader, mut history: History, prediction: &Prediction) -> Self {
        history.sort();
        let encode_disk = |DiskContents { relay, keys }| {
            let differences = keys.iter().scan(0, |previous, key| Some(key.0 - std::mem::replace(previous, key.0)));
            (relay, differences.collect())
        };
        Self {
            accept_delays: extract_delays(&mut history.sends, prediction.list_sends(&header)),
            delivery_delays: extract_delays(&mut history.deliveries, prediction.list_deliveries(&header)),
            disks: history.disks.drain(..).map(encode_disk).collect(),
            rest: history,
            header,
        }
    }

    /// Decodes the history, with the `prediction` that it was packed against.
    pub fn unpack(self, prediction: &Prediction) -> Result<History> {
        let mut history = self.rest;
        let channel_count = prediction.subscribers.len();
        let unknown = history.sends.iter().find(|send| send.channel as usize >= channel_count);
        ensure!(unknown.is_none(), "a message names a channel outside the plan's 0..{channel_count}");
        if self.header.shard.phone_machines.contains(&self.header.shard.machine) {
            restore_entries(&mut history.sends, &self.accept_delays, prediction.list_sends(&self.header))?;
            restore_entries(&mut history.deliveries, &self.delivery_delays, prediction.list_deliveries(&self.header))?;
        }
        for (relay, differences) in self.disks {
            let keys = differences.into_iter().scan(0u64, |key, difference| {
                *key = key.wrapping_add(difference);
                Some(MessageKey(*key))
            });
            history.disks.push(DiskContents { relay, keys: keys.collect() });
        }
        Ok(history)
    }

    /// Writes the file.
    pub fn save(&self, path: &Path) -> Result<()> {
        let mut file = fs_err::File::create(path)?;
        file.write_all(&[MAGIC, &[VERSION]].concat())?;
        let mut encoder = liblzma::write::XzEncoder::new(file, COMPRESSION_LEVEL);
        encoder.write_all(&postcard::to_stdvec(self)?)?;
        Ok(encoder.finish()?.sync_all()?)
    }

    /// Reads a file that [`Self::save`] wrote.
    pub fn load(path: &Path) -> Result<Self> {
        Self::from_bytes(&fs_err::read(path)?).with_context(|| format!("cannot decode {}", path.display()))
    }

    /// Decodes the content of such a file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let (version, compressed) =
            bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first).context("it is not a history file")?;
        ensure!(
            *version == VERSION,
            "version = {version}, expected {VERSION}: merge with the program that made the run"
        );
        let content = liblzma::decode_all(compressed)?;
        let file: Self = postcard::from_bytes(&content)?;
        let shard = &file.header.shard;
        let is_valid = shard.machine < shard.get_machine_count()
            && [&shard.relay_machines, &shard.phone_machines, &shard.bot_machines]
                .iter()
                .all(|range| !range.is_empty());
        ensure!(is_valid, "{shard:?} is not a machine of a run");
        Ok(file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Event;

    #[test]
    fn predicted_and_unpredicted_entries_survive_a_file() {
        let plan_message = |time_ms, sender| PlannedMessage {
            time_ms,
            channel: 0,
            sender: Some(sender),
            size: 9,
            is_attachment: false,
        };
        let schedule = [plan_message(10, 1), plan_message(20, 3), plan_message(30, 2), plan_message(40, 1)];
        let prediction = Prediction { schedule: &schedule, subscribers: &[vec![1, 2, 3]] };
        let header =
            HistoryHeader { workload: String::new(), start_unix_ms: 60_000, shard: Shard::new(1, 2, None, 0).unwrap() };
        let mut history = History {
            end_ms: 99,
            sends: prediction.list_sends(&header).map(|send| send.with_time(5_000)).collect(),
            deliveries: prediction.list_deliveries(&header).map(|delivery| delivery.with_time(300)).collect(),
            disks: vec![DiskContents { relay: 4, keys: vec![MessageKey(2), MessageKey(3), MessageKey::UNKNOWN] }],
            events: vec![Event::Removed { member: 1, time_ms: -4 }],
        };
        history.sends[1].outcome = Outcome::Unresolved;
        history.deliveries.remove(0);
        history.deliveries[1].epoch += 1;
        history.deliveries[2].time_ms = 0;
        history.deliveries.extend([history.deliveries[4], Delivery { member: 7, ..history.deliveries[4] }]);
        history.sort();

        let file = tempfile::NamedTempFile::new().unwrap();
        let packed = HistoryFile::pack(header, history.clone(), &prediction);
        assert_eq!((packed.rest.sends.len(), packed.rest.deliveries.len()), (1, 4));
        packed.save(file.path()).unwrap();
        let mut restored = HistoryFile::load(file.path()).unwrap().unpack(&prediction).unwrap();
        restored.sort();
        assert_eq!(restored, history);

        let bytes = std::fs::read(file.path()).unwrap();
        std::fs::write(file.path(), &bytes[..bytes.len() - 1]).unwrap();
        assert!(HistoryFile::load(file.path()).is_err());
    }

    #[test]
    fn machine_or_channel_outside_the_run_is_refused() {
        let (prediction, file) =
            (Prediction { schedule: &[], subscribers: &[] }, tempfile::NamedTempFile::new().unwrap());
        let (key, origin, outcome) = (MessageKey(0), Origin::Honest, Outcome::Unresolved);
        let sends = vec![SentMessage { key, member: 0, channel: 0, origin, scheduled_ms: 0, outcome }];
        let header =
            HistoryHeader { workload: String::new(), start_unix_ms: 0, shard: Shard { machine: 1, ..Shard::WHOLE } };
        let packed = HistoryFile::pack(header, History { sends, ..History::default() }, &prediction);
        packed.save(file.path()).unwrap();
        assert!(format!("{:#}", HistoryFile::load(file.path()).unwrap_err()).contains("machine: 1"));
        assert!(packed.unpack(&prediction).unwrap_err().to_string().contains("channel"));
    }
}
