//! What the application asks of the core about push, apart from wake-ups. [`Client`](crate::Client) documents each operation.

use std::sync::Arc;

use rand::RngExt;
use selkie_protocol::push::{DeviceSecret, PushAddress};
use selkie_protocol::{Directory, Timestamp, wire};

use super::ClientCore;
use crate::{PushState, Result};

impl ClientCore {
    /// Stores a registration that a bulk load has put at the gateway. The chats that the device has count as told.
    pub fn adopt_push_registration(
        &mut self,
        now: Timestamp,
        secret: &DeviceSecret,
        address: PushAddress,
    ) -> Result<()> {
        let record_seed = self.context.rng.random();
        self.update_store(now, |store| {
            let time = store.estimate_network_time(now)?;
            store.reset_push_device(address.gateway_id, secret, &record_seed)?;
            store.save_push_state(PushState::Enabled, &wire::PushEndpoint::default())?;
            store.adopt_push_handle(address.handle, time)?;
            store.mark_push_address_shared(time)
        })
    }

    /// Makes this member's texts in `chat` wake the devices with `addresses`, which were learned outside the chat.
    pub fn add_push_addresses(&mut self, now: Timestamp, chat: &str, addresses: &[PushAddress]) -> Result<()> {
        let store = self.store();
        store.run_transaction(|| {
            let (channel_id, time) = (store.find_channel(chat)?.id, store.estimate_network_time(now)?);
            addresses.iter().try_for_each(|&address| store.add_push_address(channel_id, address, time))
        })
    }

    /// Sets whether the texts of `chat` wake this device.
    pub fn set_muted(&mut self, now: Timestamp, chat: &str, is_muted: bool) -> Result<()> {
        self.update_store(now, |store| store.set_muted(chat, is_muted))
    }

    /// Lets the follow-ups of the accepted texts take any free id.
    pub fn flush_follow_ups(&mut self, now: Timestamp) -> Result<()> {
        self.update_store(now, crate::Store::release_follow_ups)
    }

    /// The newest directory that this core has seen.
    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// Returns whether the core has found a change of the handles that the gateway lacks, since the last call.
    pub(crate) fn take_unsent_handles(&mut self) -> bool {
        self.online.as_mut().is_some_and(|online| std::mem::take(&mut online.push_sharing.has_unsent_handles))
    }
}
