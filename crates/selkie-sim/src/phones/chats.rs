//! A phone's channels and contacts.

use std::collections::BTreeMap;

use anyhow::Result;
use selkie_client::Client;
use selkie_protocol::Timestamp;

use crate::history::{ChannelIndex, MemberIndex};
use crate::testbed::Testbed;

/// The chats of one phone.
pub(super) struct Chats {
    channels: Vec<ChannelIndex>,
}

impl Chats {
    /// Returns the chats of each of `phones`.
    pub fn collect(testbed: &Testbed, phones: impl Iterator<Item = MemberIndex>) -> BTreeMap<MemberIndex, Self> {
        let mut chats: BTreeMap<_, _> = phones.map(|phone| (phone, Self { channels: Vec::new() })).collect();
        for (channel, subscribers) in (0..).zip(&testbed.plan.topology.subscribers) {
            for phone in subscribers {
                chats.entry(*phone).and_modify(|chats| chats.channels.push(channel));
            }
        }
        chats
    }

    /// Has `client` read every chat from `start_time` on. A further call with an earlier time adds the epochs between the two.
    pub fn read_from(&self, testbed: &Testbed, client: &Client, start_time: Timestamp) -> Result<()> {
        for channel in &self.channels {
            client.join_channel(
                &channel.to_string(),
                &testbed.keys.derive_invite(*channel).with_start_time(start_time),
            )?;
        }
        Ok(())
    }
}
