//! Entry points for fuzz targets, whose edits would not pass the encryption or a Merkle path.

use std::collections::BTreeMap;

use bytes::Bytes;
use selkie_protocol::{PartLayout, Timestamp};

use crate::contact::cipher::{Introduction, Target};
use crate::contact::code::{ContactCode, Location};
use crate::store::{ChannelKind, InboxMessage, ReceivedItem};
use crate::{ClientCore, Content, Item, Result, Store};

/// Returns the ciphertext of a part from `shards` by index, or `None` if they are too few or do not fit `layout`.
pub fn decode_shards(layout: PartLayout, shards: &BTreeMap<usize, Bytes>) -> Option<Vec<u8>> {
    crate::attachment::coding::decode_shards(layout, shards)
}

impl ClientCore {
    /// Acts on `item` as if it had arrived in `chat`, or without one in the channel of the member's devices.
    pub fn inject_item(&mut self, now: Timestamp, chat: Option<&str>, item: Item) -> Result<()> {
        self.inject(now, |store| {
            let channel = match chat {
                Some(name) => store.query_channels("name = ?", [name])?.pop(),
                None => store.query_channels("kind = 'devices'", [])?.pop(),
            };
            let Some(channel) = channel else { return Ok(()) };
            store
                .apply_item(&ReceivedItem { channel_id: channel.id, epoch: now.epoch(), time: now, item }, now)
                .map(drop)
        })
    }

    /// Acts on `content` as if a holder of the encoded contact code or address `code` had written it with `pair_seed`, and
    /// had claimed to read the inbox at `location`.
    pub fn inject_introduction(
        &mut self,
        now: Timestamp,
        code: &[u8],
        (pair_seed, location): ([u8; 32], [u8; 36]),
        content: &Content,
    ) -> Result<()> {
        let Some(code) = ContactCode::decode(code).filter(|_| Introduction::has_room(content)) else { return Ok(()) };
        let introduction = Introduction { public_key: code.public_key, pair_seed, location: Location(location) };
        self.inject(now, |store| {
            for inbox in store.query_channels("id IN (SELECT channel_id FROM inboxes)", [])? {
                if let ChannelKind::Inbox(key) | ChannelKind::PublishedInbox(key) = &inbox.kind
                    && code.location.get_address() == Some(key.address())
                {
                    let (epoch, kind) = (now.epoch(), inbox.kind.clone());
                    let ciphertext = introduction.encrypt(Target(epoch, key.address()), content)?;
                    store.receive_inbox_message(&InboxMessage { inbox_id: inbox.id, kind, epoch, ciphertext }, now)?;
                }
            }
            Ok(())
        })
    }

    fn inject(&mut self, now: Timestamp, change: impl FnOnce(&Store) -> Result<()>) -> Result<()> {
        let network = self.environment().network.clone();
        self.update_store(now, |store| change(store).and_then(|()| store.maintain_contacts(&network, now).map(drop)))
    }
}
