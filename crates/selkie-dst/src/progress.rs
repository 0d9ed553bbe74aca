//! Checks that a liar alone does not stop the network: once all other faults have ended, messages are accepted and
//! checkpoints spread without waiting for it.

use std::time::Duration;

use selkie_client::MessageUid;
use selkie_protocol::{RejectionCode, wire};

use crate::scenario::{CHANNEL_COUNT, PHONE_COUNT};
use crate::world::{Wakeup, World};

pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// P1's deadline.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(10);
/// The rounds span more than an epoch, and use less than half of a phone's quota.
const ROUND_COUNT: u32 = 9;
const ROUND_INTERVAL: Duration = Duration::from_secs(8);

pub enum Probe {
    StartRound { channel: usize },
    ExpectAcceptance { phone: usize, uid: MessageUid },
    ExpectDelivery { phone: usize, uid: MessageUid, kind: &'static str },
    ExpectHeight(u64),
}

impl World<'_> {
    /// Returns the time of the last round.
    pub fn schedule_probes(&mut self) -> Duration {
        for round in 1..=ROUND_COUNT {
            let probe = Probe::StartRound { channel: round as usize % CHANNEL_COUNT };
            self.harness.schedule_after(ROUND_INTERVAL * round, Wakeup::Probe(probe));
        }
        self.harness.now() + ROUND_INTERVAL * ROUND_COUNT
    }

    pub fn schedule_probe(&mut self, delay: Duration, probe: Probe) {
        self.harness.schedule_after(delay, Wakeup::Probe(probe));
    }

    pub fn run_probe(&mut self, probe: Probe) {
        match probe {
            Probe::StartRound { channel } => self.start_round(channel),
            Probe::ExpectAcceptance { phone, uid } => {
                self.oracle.totals.add("progress probes", 1);
                if let Some(state) = self.phones[phone].describe_unaccepted(uid) {
                    self.report_now(format!(
                        "progress: a message of phone {phone} is {state} after {PROGRESS_TIMEOUT:?}"
                    ));
                }
            }
            Probe::ExpectDelivery { phone, uid, kind } => {
                self.oracle.totals.add(kind, 1);
                if !self.oracle.is_delivered(uid, phone) {
                    let sender = self.oracle.sent[&uid];
                    let state = self.phones[sender].describe_unaccepted(uid).unwrap_or("Accepted".into());
                    self.report_now(format!("{kind}: phone {phone} lacks message {uid} of phone {sender} ({state})"));
                }
            }
            Probe::ExpectHeight(height) => {
                for relay in (0..self.relays.len()).filter(|relay| self.scenario.liar != Some(*relay)) {
                    if self.get_height(relay).is_some_and(|relay_height| relay_height < height) {
                        self.report_now(format!(
                            "P1: relay {relay} lacks checkpoint {height} after {CHECKPOINT_TIMEOUT:?}"
                        ));
                    }
                }
            }
        }
    }

    /// Every phone is honest, and a ban takes one of its proxies away for the rest of the hour.
    pub fn check_proxy_frame(&mut self, proxy: usize, frame: &wire::ProxyFrame) {
        if let Some(wire::proxy_frame::Body::Refusal(refusal)) = &frame.body
            && refusal.code() == RejectionCode::Banned
            && self.scenario.liar != Some(proxy)
        {
            self.report_now(format!("progress: relay {proxy} has banned an honest phone"));
        }
    }

    fn start_round(&mut self, channel: usize) {
        let probe = Probe::ExpectHeight(self.registry.updates.len() as u64);
        self.harness.schedule_after(CHECKPOINT_TIMEOUT, Wakeup::Probe(probe));
        for phone in 0..PHONE_COUNT {
            if let Some(uid) = self.send_message(phone, channel) {
                self.harness.schedule_after(PROGRESS_TIMEOUT, Wakeup::Probe(Probe::ExpectAcceptance { phone, uid }));
            }
        }
    }
}
