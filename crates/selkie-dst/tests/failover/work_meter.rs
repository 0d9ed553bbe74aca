//! Counts the relays' work by kind, and gives it fixed prices in CPU time.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_harness::Work;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{client_frame, store_message};
use selkie_protocol::{RequestKind, TagPrefix};
use selkie_relay::{ClientEvent, Counters, Event};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WorkKind {
    /// Any frame, besides what the other kinds add.
    Frame,
    Connection,
    View,
    /// These three count at their targets.
    Publish,
    Subscribe,
    Read,
    /// One of a fanout's registration.
    Prefix,
    /// One that a store verifies.
    InboxSignature,
}

impl WorkKind {
    /// In microseconds. A message's price includes its proof, votes and receipts.
    fn get_price(self) -> u64 {
        match self {
            Self::Frame => 30,
            Self::Connection => 1200,
            Self::View => 30,
            Self::Publish => 500,
            Self::Subscribe | Self::Read => 300,
            Self::Prefix => 1,
            Self::InboxSignature => 100,
        }
    }
}

#[derive(Default)]
pub struct WorkMeter {
    pub counts: BTreeMap<WorkKind, usize>,
    /// Each relay's factor on the prices. Without one, its work takes no time.
    pub price_factors: Vec<f64>,
    /// Each relay's sum of the prices.
    pub relay_prices: BTreeMap<usize, u64>,
    price: u64,
    /// Each relay's last count of verified registrations.
    registration_counts: BTreeMap<usize, u64>,
}

impl WorkMeter {
    pub fn start_work(&mut self, work: &Work) {
        let Work::Event(event) = work else { return };
        match event {
            Event::Client(ClientEvent::Connected(_)) => self.add_work(WorkKind::Connection, 1),
            Event::Client(ClientEvent::Frame(_, frame)) => {
                self.add_work(WorkKind::Frame, 1);
                self.add_work(WorkKind::View, matches!(frame.body, Some(client_frame::Body::GetView(_))).into());
            }
            Event::Frame(_, frame) => frame.body.iter().for_each(|body| self.add_peer_frame(body)),
            _ => {}
        }
    }

    fn add_peer_frame(&mut self, body: &Body) {
        // The test's small load has as many pings as a large one.
        self.add_work(WorkKind::Frame, (!matches!(body, Body::Ping(_) | Body::Pong(_) | Body::Chain(_))).into());
        match body {
            Body::StreamOpen(open) if open.next_relay_id.is_none() => match open.kind() {
                RequestKind::Publish => self.add_work(WorkKind::Publish, 1),
                RequestKind::Subscribe => self.add_work(WorkKind::Subscribe, 1),
                RequestKind::Read => self.add_work(WorkKind::Read, 1),
                _ => {}
            },
            Body::Store(message) => {
                if let Some(store_message::Body::Register(request)) = &message.body {
                    self.add_work(WorkKind::Prefix, request.prefixes.len() / TagPrefix::BYTES);
                }
            }
            _ => {}
        }
    }

    fn add_work(&mut self, kind: WorkKind, count: usize) {
        *self.counts.entry(kind).or_default() += count;
        self.price += kind.get_price() * count as u64;
    }

    /// Returns the CPU time of the work since [`Self::start_work`].
    pub fn finish_work(&mut self, relay: usize, counters: &Counters) -> Duration {
        let count = counters.verified_registrations;
        let last_count = self.registration_counts.insert(relay, count).unwrap_or(count);
        self.add_work(WorkKind::InboxSignature, (count - last_count) as usize);
        let price = std::mem::take(&mut self.price);
        *self.relay_prices.entry(relay).or_default() += price;
        Duration::from_micros(price).mul_f64(self.price_factors.get(relay).copied().unwrap_or(0.0))
    }
}
