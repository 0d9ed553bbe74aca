//! Checks that an honest relay neither keeps nor passes on a liar's padding. Each bound is a few times the largest
//! value of runs without tampering.

use selkie_protocol::wire::peer_frame::Body;
use selkie_storage::Disk;

use crate::trace::{describe_frame, get_body_kind};
use crate::world::World;

const MAX_MEMORY_BYTES: u64 = 2 << 20;
pub const MAX_DISK_BYTES: u64 = 512 << 10;
pub const MAX_FRAME_BYTES: usize = 256 << 10;
/// A store keeps the prefixes in these frames by design, within a limit that is sized for the peak load.
const RETAINED_KIND: &str = "PeerFrame.store.register";
/// The memory that it may use for each byte that the liar has sent in such frames, and for all of them.
const MEMORY_PER_RETAINED_BYTE: u64 = 8;
const MAX_RETAINED_MEMORY_BYTES: u64 = 64 << 20;

impl World<'_> {
    /// Checks the disk of an honest `relay`, and the `memory_bytes` of its state machine, which has just stopped.
    pub fn check_relay_size(&mut self, relay: usize, memory_bytes: u64) {
        let files = self.relays[relay].disk.list_files().expect("no fault prevents a listing");
        let disk_bytes: u64 = files.iter().map(|(_, length)| length).sum();
        self.oracle.totals.add("relay sizes", 1);
        // The relay's next process starts without an allowance.
        let retained_frame_bytes = std::mem::take(&mut self.relays[relay].retained_frame_bytes);
        let allowance = (MEMORY_PER_RETAINED_BYTE * retained_frame_bytes).min(MAX_RETAINED_MEMORY_BYTES);
        if memory_bytes > MAX_MEMORY_BYTES + allowance {
            self.report_now(format!("resources: relay {relay} holds {memory_bytes} bytes of memory"));
        }
        if disk_bytes > MAX_DISK_BYTES {
            self.report_now(format!("resources: relay {relay} holds {disk_bytes} bytes on disk"));
        }
    }

    pub fn check_frame_size(&mut self, sender: usize, receiver: usize, body: &Body) {
        if self.scenario.liar == Some(sender) {
            if get_body_kind(body) == RETAINED_KIND {
                self.relays[receiver].retained_frame_bytes += body.encoded_len() as u64;
            }
        } else if body.encoded_len() > MAX_FRAME_BYTES {
            self.report_now(format!("resources: relay {sender} sends a {}", describe_frame(body)));
        }
    }
}
