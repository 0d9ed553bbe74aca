//! The simulator's history files and reports, which pass from machine to machine, and the options that add to them.

use std::sync::LazyLock;

use selkie_sim::history::{
    Delivery, DiskContents, Event, ExternalPartition, History, HistoryFile, HistoryHeader, KeySpace, MessageKey,
    Origin, Outcome, Prediction, SentMessage,
};
use selkie_sim::plan::{Plan, PlannedMessage};
use selkie_sim::report::{Report, plot_timeline, render_html};
use selkie_sim::testbed::Shard;
use selkie_sim::workload::{FaultAction, Workload};

/// The magic number and the version.
const HISTORY_PREFIX_BYTES: usize = 15;
const WORKLOAD: &str = "
name = 'seed'
duration_s = 2
network = { relays = 5 }
members = { registered = 20, online = 3 }
traffic = { phases = [{ messages_per_s = 3 }], channel_classes = [{ name = 'a', channels = 1, subscribers = 2, share = 1.0 }] }
faults = [{ action = 'pause', at_s = 1, for_s = 1, target = 'random:1' }]
";

static RUN: LazyLock<(Plan, Vec<PlannedMessage>)> = LazyLock::new(|| {
    let plan = Plan::new(Workload::parse(WORKLOAD).unwrap());
    let schedule = plan.build_schedule(0);
    (plan, schedule)
});

static HISTORY_FILE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut history = History { end_ms: 5000, ..History::default() };
    for (index, &PlannedMessage { time_ms, channel, sender, .. }) in (0..).zip(&RUN.1) {
        let (key, member) = (MessageKey::new(KeySpace::Schedule, index), sender.unwrap());
        let outcome = Outcome::new(time_ms + 9, (index == 0).then(|| "overloaded".into()));
        history.sends.push(SentMessage {
            key,
            member,
            channel,
            origin: Origin::Honest,
            scheduled_ms: time_ms,
            outcome,
        });
        history.deliveries.push(Delivery { key, member, time_ms: time_ms + 20, epoch: index % 2 });
        history.disks.push(DiskContents { relay: index % 5, keys: vec![key] });
    }
    history.events.extend([
        Event::FaultStarted { index: 0, action: FaultAction::Pause, time_ms: 1000, relays: vec![1], phones: vec![] },
        Event::RelayUsage(Default::default()),
        Event::AuditSample(Box::default()),
    ]);
    let header = HistoryHeader { workload: WORKLOAD.into(), start_unix_ms: 0, shard: Shard::WHOLE };
    let file = tempfile::NamedTempFile::new().unwrap();
    HistoryFile::pack(header, history, &get_prediction()).save(file.path()).unwrap();
    std::fs::read(file.path()).unwrap()
});

fn get_prediction() -> Prediction<'static> {
    Prediction { schedule: &RUN.1, subscribers: &RUN.0.topology.subscribers }
}

fn unpack_history(file: &[u8]) -> Option<History> {
    HistoryFile::from_bytes(file).ok()?.unpack(&get_prediction()).ok()
}

pub(super) fn read_history_content() -> Vec<u8> {
    liblzma::decode_all(&HISTORY_FILE[HISTORY_PREFIX_BYTES..]).unwrap()
}

/// Compresses `content` first, because the fuzzer could not find the XZ stream's checksum.
pub(super) fn decode_history(content: &[u8]) -> bool {
    unpack_history(&[&HISTORY_FILE[..HISTORY_PREFIX_BYTES], &liblzma::encode_all(content, 0).unwrap()].concat())
        .is_some()
}

pub(super) fn build_report() -> Vec<u8> {
    let (plan, mut history) = (&RUN.0, unpack_history(&HISTORY_FILE).unwrap());
    serde_json::to_vec(&Report::new(&plan.workload, &plan.topology, &mut history)).unwrap()
}

pub(super) fn render_report(json: &str) -> bool {
    Report::parse(json).map(|report| (report.to_string(), render_html(&report), plot_timeline(&report))).is_ok()
}

pub(super) fn decode_partition(text: &str) -> bool {
    let shard = Shard::new(0, 3, Some(1), 0).unwrap();
    text.parse().map(|partition: ExternalPartition| partition.to_events(1, &RUN.0, &shard, 100_000)).is_ok()
}
