//! Reads which messages and checkpoints are in the data directories of stopped relays.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use rayon::prelude::*;
use selkie_client::Invite;
use selkie_protocol::{Checkpoint, Envelope, Epoch, Tag};
use selkie_storage::Storage;

use crate::history::{DiskContents, MessageKey, RelayIndex};
use crate::payload::decode_payload;
use crate::testbed::Testbed;

/// Decrypts every stored message of `relays`, so that only an intact copy counts. Also calls `visit_checkpoint` with each
/// stored checkpoint.
pub fn scan_disks(
    testbed: &Testbed,
    relays: Vec<RelayIndex>,
    visit_checkpoint: impl Fn(&Checkpoint) + Sync,
) -> Result<Vec<DiskContents>> {
    let channel_count = if relays.is_empty() { 0 } else { testbed.plan.topology.subscribers.len() as u32 };
    let invites = (0..channel_count).map(|channel| testbed.keys.derive_invite(channel)).collect();
    let identifier = Identifier { invites, channels: Mutex::default() };
    let scan_disk = |relay: RelayIndex| {
        let directory = testbed.layout.get_relay(relay as usize).data_directory;
        let mut keys = Vec::new();
        if directory.exists() {
            let storage = Storage::open(&directory)?;
            selkie_relay::scan_stored_messages(&storage, |envelope| keys.push(identifier.identify(&envelope)))?;
            selkie_relay::list_stored_checkpoints(&storage)?.iter().for_each(&visit_checkpoint);
        }
        anyhow::Ok(DiskContents { relay, keys })
    };
    relays.into_par_iter().map(|relay| scan_disk(relay).with_context(|| format!("cannot scan relay {relay}"))).collect()
}

struct Identifier {
    invites: Vec<Invite>,
    /// For each epoch seen so far, the position in `invites` of each tag's channel.
    channels: Mutex<HashMap<Epoch, Arc<HashMap<Tag, usize>>>>,
}

impl Identifier {
    fn identify(&self, envelope: &Envelope) -> MessageKey {
        let epoch = envelope.epoch();
        let derive_tags = || Arc::new(self.invites.iter().map(|invite| invite.derive_tag(epoch)).zip(0..).collect());
        let channels = self.channels.lock().expect("no scan panics").entry(epoch).or_insert_with(derive_tags).clone();
        let plaintext =
            channels.get(&envelope.tag()).and_then(|index| self.invites[*index].decrypt(epoch, envelope.payload()));
        plaintext.map_or(MessageKey::UNKNOWN, |(_, payload)| decode_payload(&payload))
    }
}
