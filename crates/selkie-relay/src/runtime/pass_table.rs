//! The unspent passes. Each moves one connection out of the bots' tier, from any address.

use std::collections::{BTreeMap, HashSet};
use std::net::TcpStream;

use rustix::net::{RecvFlags, recv};
use selkie_protocol::Pass;
use selkie_transport::find_pass;

/// Three times what ten million members prepare at each of 1,000 relays. All hours together take at most 15 MB.
const MAX_HOURLY_PASSES: usize = 57_000;
/// Covers a phone's whole ClientHello.
const PEEK_BYTES: usize = 384;

#[derive(Default)]
pub(super) struct PassTable {
    hour: u64,
    by_hour: BTreeMap<u64, HashSet<Pass>>,
}

impl PassTable {
    /// Adds `passes`, and forgets those before the network's current `hour`.
    pub(super) fn update(&mut self, hour: u64, passes: Vec<(u64, Pass)>) {
        for (hour, pass) in passes {
            let held = self.by_hour.entry(hour).or_default();
            if held.len() < MAX_HOURLY_PASSES {
                held.insert(pass);
            }
        }
        self.hour = hour;
        self.by_hour.retain(|&other_hour, _| other_hour >= hour);
    }

    /// Spends the pass in the bytes that have arrived on `stream`, and returns whether there is one.
    pub(super) fn take_pass(&mut self, stream: &TcpStream) -> bool {
        let Some(passes) = self.by_hour.get_mut(&self.hour) else { return false };
        let mut buffer = [0; PEEK_BYTES];
        let length = recv(stream, &mut buffer, RecvFlags::PEEK | RecvFlags::DONTWAIT).map_or(0, |(length, _)| length);
        find_pass(&buffer[..length]).is_some_and(|pass| passes.remove(&pass))
    }
}
