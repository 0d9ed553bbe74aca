//! Where a relay's time goes: when sampled messages arrive and leave, and what its threads do each second.
//!
//! `scripts/time_breakdown.py` reads the files. A line has a kind, the Unix time in µs, and then the kind's numbers.

use std::collections::HashSet;
use std::fmt::Arguments;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use prost::Message;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, fanout_message, stream_reply, validation_message};
use selkie_protocol::{RelayId, RelayKeys, RequestKind, open_request};
use selkie_relay::Config;

use super::RelaySettings;
use crate::world::get_regions;

/// No shorter reply holds a message.
const MIN_DELIVERY_BYTES: usize = 600;

/// A sealed frame or a nullifier is known by its last bytes.
pub fn get_trace_key(bytes: &[u8]) -> u64 {
    bytes.last_chunk().map_or(0, |chunk| u64::from_le_bytes(*chunk))
}

/// Calls `visit` with the kind and the key of each message that `body` moves towards its subscribers.
pub fn visit_hops(body: &Body, mut visit: impl FnMut(&'static str, u64)) {
    let mut visit = |kind, bytes: &[u8]| visit(kind, get_trace_key(bytes));
    match body {
        Body::StreamOpen(open) if open.kind() == RequestKind::Publish => visit("open", &open.sealed),
        Body::StreamReply(wire::StreamReply { body: Some(stream_reply::Body::Reply(reply)), .. })
            if reply.ciphertext.len() >= MIN_DELIVERY_BYTES =>
        {
            visit("reply", &reply.ciphertext)
        }
        Body::Validation(wire::ValidationMessage {
            body: Some(validation_message::Body::VoteRequest(wire::VoteRequest { ballot: Some(ballot), .. })),
        }) => visit("request", &ballot.nullifier),
        Body::Write(wire::Write { message: Some(message), .. }) => {
            message.envelope.iter().for_each(|envelope| visit("write", &envelope.nullifier))
        }
        Body::Fanout(wire::FanoutMessage { body: Some(fanout_message::Body::Push(push)) }) => {
            let messages = push.messages.iter().flat_map(|bytes| wire::CertifiedEnvelope::decode(bytes.clone()));
            messages.flat_map(|message| message.envelope).for_each(|envelope| visit("push", &envelope.nullifier));
        }
        _ => {}
    }
}

/// A [`Trace`] that the relay's threads share, if the workload asks for one.
#[derive(Clone)]
pub(super) struct SharedTrace(Option<Arc<Mutex<Trace>>>);

impl SharedTrace {
    pub fn create(config: &Config, settings: &RelaySettings, path: &Path) -> Result<Self> {
        let Some(interval) = settings.network.trace_one_in else { return Ok(Self(None)) };
        let trace = Trace::create(path, settings, selkie_relay::read_key_file(&config.key_file)?, interval.get())?;
        Ok(Self(Some(Arc::new(Mutex::new(trace)))))
    }

    pub fn update(&self, edit: impl FnOnce(&mut Trace)) {
        if let Some(trace) = &self.0 {
            edit(&mut trace.lock().expect("no thread panics while it holds the trace"));
        }
    }
}

pub(super) struct Trace {
    file: BufWriter<fs_err::File>,
    keys: RelayKeys,
    sampling_interval: u64,
    /// The nullifiers of the sampled requests that this relay coordinates, until it has asked for their votes.
    opened_keys: HashSet<u64>,
    sync_count: u64,
    sync_duration: Duration,
}

impl Trace {
    fn create(path: &Path, settings: &RelaySettings, keys: RelayKeys, interval: u32) -> Result<Self> {
        let file = fs_err::OpenOptions::new().create(true).append(true).open(path)?;
        let mut trace = Self {
            file: BufWriter::new(file),
            keys,
            sampling_interval: interval.into(),
            opened_keys: HashSet::new(),
            sync_count: 0,
            sync_duration: Duration::ZERO,
        };
        let (id, region) = settings.relays[settings.index as usize];
        trace.write_line("relay", format_args!("{id} {} {}", settings.index, get_regions()[region].name));
        Ok(trace)
    }

    /// A failed write only shortens the sample.
    fn write_line(&mut self, kind: &str, numbers: Arguments) {
        _ = writeln!(
            self.file,
            "{kind} {} {numbers}",
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros()
        );
    }

    pub fn record_sent_frame(&mut self, receiver: RelayId, body: &Body) {
        visit_hops(body, |kind, key| {
            if kind == "request" && self.opened_keys.remove(&key) {
                self.write_line("verified", format_args!("{key}"));
            }
            if key.is_multiple_of(self.sampling_interval) {
                self.write_line("sent", format_args!("{kind} {key} {}", receiver.0));
            }
        });
    }

    pub fn record_received_frame(&mut self, sender: RelayId, body: &Body) {
        visit_hops(body, |kind, key| {
            if !key.is_multiple_of(self.sampling_interval) {
                return;
            }
            self.write_line("received", format_args!("{kind} {key} {}", sender.0));
            if let Body::StreamOpen(open @ wire::StreamOpen { next_relay_id: None, .. }) = body
                && let Ok((wire::Publish { envelope: Some(envelope), .. }, _)) =
                    open_request(&self.keys, open.kind(), &open.sealed, &mut rand::rng())
            {
                let nullifier_key = get_trace_key(&envelope.nullifier);
                self.opened_keys.insert(nullifier_key);
                self.write_line("opened", format_args!("{nullifier_key} {key}"));
            }
        });
    }

    pub fn record_sync(&mut self, duration: Duration) {
        self.sync_count += 1;
        self.sync_duration += duration;
    }

    /// Writes totals since the start, in ms: the process in user space and in the kernel, the calling thread running and
    /// waiting for a core, fsyncs, and the machine's cores stolen and idle. The count of fsyncs follows.
    pub fn record_usage(&mut self) -> Result<()> {
        let (process, machine) = (Process::myself()?, KernelStats::current()?.total);
        let stat = process.stat()?;
        let [user_ms, kernel_ms] = [stat.utime, stat.stime].map(|ticks| ticks * 1_000 / procfs::ticks_per_second());
        let thread = process.task_from_tid(rustix::thread::gettid().as_raw_nonzero().get())?.schedstat()?;
        let [running_ms, queued_ms] = [thread.sum_exec_runtime, thread.run_delay].map(|time_ns| time_ns / 1_000_000);
        let (sync_ms, sync_count) = (self.sync_duration.as_millis(), self.sync_count);
        let (stolen_ms, idle_ms) = (machine.steal_ms().unwrap_or(0), machine.idle_ms());
        self.write_line(
            "usage",
            format_args!("{user_ms} {kernel_ms} {running_ms} {queued_ms} {sync_ms} {stolen_ms} {idle_ms} {sync_count}"),
        );
        Ok(self.file.flush()?)
    }
}
