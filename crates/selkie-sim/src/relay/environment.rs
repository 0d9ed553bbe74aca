//! Applies the conditions to a relay's clock, disk, links and events.

use std::io::Write;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Instant, SystemTime};

use anyhow::Result;
use selkie_protocol::{Network, Rate, RejectionCode, RelayId, Timestamp};
use selkie_relay::{Action, Config, Environment, Event, RelayStatus};
use selkie_storage::Disk;
use selkie_transport::BoxedStream;

use super::disk::FillableDisk;
use super::liar::{Liar, TamperSettings};
use super::throttle::CpuThrottle;
use super::trace::SharedTrace;
use super::{RelaySettings, SharedConditions, Status};
use crate::audit::Tap;
use crate::history::RelayIndex;
use crate::link::{self, Node, Path};

/// The parent gets one status in this many.
const STATUS_SAMPLING_INTERVAL: u32 = 2;
/// The checks take an attacker's report of these refusals as evidence.
const EVIDENCE_CODES: [RejectionCode; 3] =
    [RejectionCode::Slashed, RejectionCode::NullifierUsed, RejectionCode::NoQuorum];

pub(super) struct FaultEnvironment {
    settings: RelaySettings,
    conditions: SharedConditions,
    liar: Option<Mutex<Liar>>,
    throttle: Option<Mutex<CpuThrottle>>,
    tap: Tap,
    trace: SharedTrace,
    status_count: AtomicU32,
    start_time: Instant,
}

impl FaultEnvironment {
    pub fn new(
        config: &Config,
        settings: RelaySettings,
        conditions: SharedConditions,
        tap: Tap,
        trace: SharedTrace,
    ) -> Result<Self> {
        let (network, keys) = (Network::load(&config.network_file)?, selkie_relay::read_key_file(&config.key_file)?);
        let tampering = TamperSettings { seed: settings.seed, excluded_codes: &EVIDENCE_CODES };
        let liar = settings.may_lie.then(|| Mutex::new(Liar::new(network.into(), keys.into(), tampering)));
        let throttle = settings.class.map(|class| Mutex::new(CpuThrottle::new(class.cores)));
        Ok(Self {
            settings,
            conditions,
            liar,
            throttle,
            tap,
            trace,
            status_count: AtomicU32::new(0),
            start_time: Instant::now(),
        })
    }

    fn build_cut_test(&self, sender: RelayIndex, receiver: RelayIndex) -> impl Fn() -> bool + use<> {
        let (conditions, sender, receiver) = (self.conditions.clone(), Node::Relay(sender), Node::Relay(receiver));
        move || conditions.read(|conditions| conditions.partitions.values().any(|cut| cut.is_cut(sender, receiver)))
    }
}

impl Environment for FaultEnvironment {
    fn get_wall_time(&self) -> Timestamp {
        let skew_ms = self.conditions.read(|conditions| conditions.skew_ms);
        Timestamp(Timestamp::from(SystemTime::now()).0.saturating_add_signed(skew_ms))
    }

    fn wrap_disk(&self, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        let size_bytes = self.settings.class.map_or(u64::MAX, |class| (class.disk_gb * 1e9) as u64);
        Arc::new(FillableDisk {
            disk,
            size_bytes,
            is_exhausted: false.into(),
            conditions: self.conditions.clone(),
            trace: self.trace.clone(),
        })
    }

    fn get_link_rate(&self) -> Option<Rate> {
        self.settings.class.map(|class| selkie_relay::create_link_rate(class.mbit_s.into()))
    }

    fn wrap_link(&self, remote_id: RelayId, plaintext: BoxedStream) -> BoxedStream {
        let RelaySettings { index: local, network, relays, .. } = &self.settings;
        let remote = relays.iter().position(|(id, _)| *id == remote_id.0).expect("every relay is in the plan");
        let path = Path::new(network, (relays[remote].1, relays[*local as usize].1));
        link::delay_link(plaintext, path, self.build_cut_test(remote as RelayIndex, *local))
    }

    /// The gateway is beside relay 0, on its side of each partition.
    fn wrap_gateway_link(&self, plaintext: BoxedStream) -> BoxedStream {
        let RelaySettings { index, network, relays, .. } = &self.settings;
        let path = Path::new(network, (relays[0].1, relays[*index as usize].1));
        let (stream, transfer) =
            link::delay_both_ways(plaintext, path, self.build_cut_test(*index, 0), self.build_cut_test(0, *index));
        tokio::spawn(transfer);
        stream
    }

    fn intercept_event(&self, event: Event, extra_actions: &mut Vec<Action>) -> Option<Event> {
        if let Some(throttle) = &self.throttle {
            throttle.lock().expect("only the core thread takes the lock").wait_for_budget();
        }
        if let Event::Frame(sender, frame) = &event {
            self.tap.observe_received_frame(*sender, frame);
            self.trace.update(|trace| frame.body.iter().for_each(|body| trace.record_received_frame(*sender, body)));
        }
        let Some(liar) = &self.liar else { return Some(event) };
        let mode = self.conditions.read(|conditions| conditions.lie_mode);
        liar.lock().expect("only the core thread takes the lock").intercept_event(
            self.start_time.elapsed(),
            event,
            mode,
            extra_actions,
        )
    }

    fn intercept_action(&self, action: Action) -> Option<Action> {
        if let Action::Send(receiver, frame) = &action {
            self.tap.observe_sent_frame(*receiver, frame);
            self.trace.update(|trace| frame.body.iter().for_each(|body| trace.record_sent_frame(*receiver, body)));
        }
        match &self.liar {
            Some(liar) => liar.lock().expect("only the core thread takes the lock").falsify_action(action),
            None => Some(action),
        }
    }

    fn observe_status(&self, status: &RelayStatus) {
        if let Some(liar) = &self.liar {
            liar.lock().expect("only the core thread takes the lock").set_registry_leader(status.is_registry_leader);
        }
        if self.status_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(STATUS_SAMPLING_INTERVAL) {
            self.tap.synchronize();
            self.trace.update(|trace| _ = trace.record_usage());
            let RelayStatus { is_ready, sent_bytes, link_bytes, verified_proofs, .. } = *status;
            let line = serde_json::to_string(&Status { is_ready, sent_bytes, link_bytes, verified_proofs })
                .expect("a status is JSON");
            // A failure means that the parent is gone, and this process is about to exit.
            let _ = writeln!(std::io::stdout(), "{line}");
        }
    }
}
