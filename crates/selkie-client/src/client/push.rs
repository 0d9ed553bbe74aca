//! Handling a push, and what the app sets for each chat.

use std::time::Duration;

use selkie_protocol::push::{Push, PushAddress, WakeList};
use tokio::time::{Instant, timeout_at};

use super::{Client, Role, State};
use crate::home::ownership::Request;
use crate::{ClientCore, Error, PushResult, PushState, PushStatus, Result, Store, WakeupState};

/// iOS gives a notification extension 30 s.
const PUSH_TIMEOUT: Duration = Duration::from_secs(25);
/// How long a push waits for the gateway to throttle an abused handle. The next push tries again.
const THROTTLE_TIMEOUT: Duration = Duration::from_secs(3);

/// Ends the wake-up and its catch-up, also if the call is cancelled.
struct WakeupGuard<'a>(&'a Client);

impl Drop for WakeupGuard<'_> {
    fn drop(&mut self) {
        self.0.update_core(Request::Reload, |core, now| core.cancel_wakeup(now));
        self.0.update_state(|state, _| {
            if state.is_resumed_for_push {
                self.0.shared.suspend(state);
            }
        });
    }
}

impl Client {
    /// Takes the `payload` of a push, reads the texts that it announces, and returns those to show. It ends within 25 s.
    ///
    /// It works on a suspended client, which stays suspended, and beside any other process of the home. A test push completes
    /// [`Self::enable_push`]. A payload that is not from this device's gateway fails with [`Error::InvalidPush`].
    pub async fn handle_push(&self, payload: &[u8]) -> Result<PushResult> {
        let deadline = Instant::now() + PUSH_TIMEOUT;
        if let Some(test) = self.read_store(Store::load_push_test)?
            && let Ok(Push::Test { code }) = test.secret.open_push(payload)
        {
            let confirmation = timeout_at(deadline, self.confirm_endpoint(&test, &code));
            confirmation.await.map_err(|_| Error::Timeout(PUSH_TIMEOUT))??;
            return Ok(PushResult { is_complete: true, ..PushResult::default() });
        }
        let device = self.read_store(Store::load_push_device)?;
        let device = device.filter(|device| device.state != PushState::Disabled).ok_or(Error::InvalidPush)?;
        match device.secret.open_push(payload).map_err(|_| Error::InvalidPush)? {
            // It repeats one that has registered the endpoint, but can have failed to register the handles.
            Push::Test { .. } => {
                if self.read_store(Store::has_unsent_handles)? {
                    timeout_at(deadline, self.send_handles()).await.map_err(|_| Error::Timeout(PUSH_TIMEOUT))??;
                }
                Ok(PushResult { is_complete: true, ..PushResult::default() })
            }
            Push::Wakes(list) => self.handle_wakes(list, deadline).await,
        }
    }

    /// Makes the same push, or the next, return the messages and requests of `result` again, because the app could not show them.
    pub fn mark_unshown(&self, result: &PushResult) -> Result<()> {
        self.shared.lock_state().core.mark_unshown(result)
    }

    async fn handle_wakes(&self, list: WakeList, deadline: Instant) -> Result<PushResult> {
        let Ok(_turn) = timeout_at(deadline, self.shared.push_turn.lock()).await else {
            return Ok(PushResult::default());
        };
        self.reload_environment();
        let guard = WakeupGuard(self);
        self.update_state(|state, now| state.core.start_wakeup(now, list))?;
        let reads = self
            .wait_for(|state| Ok(Some(state.core.get_wakeup_state()).filter(|&state| state != WakeupState::Reading)));
        let has_caught_up = match timeout_at(deadline, reads).await.ok().transpose()? {
            Some(WakeupState::NeedsCatchUp) => {
                matches!(timeout_at(deadline, self.catch_up_for_push()).await, Ok(Ok(())))
            }
            _ => false,
        };
        let result = self.update_state(|state, now| state.core.finish_wakeup(now, has_caught_up))?;
        drop(guard);
        // A cancellation during this wait would drop the messages.
        if result.messages.is_empty() && result.requests.is_empty() && self.read_store(Store::has_unsent_handles)? {
            _ = timeout_at(deadline.min(Instant::now() + THROTTLE_TIMEOUT), self.send_handles()).await;
        }
        Ok(result)
    }

    /// The guard of the wake-up suspends the client again, unless the app has resumed it meanwhile.
    async fn catch_up_for_push(&self) -> Result<()> {
        self.update_state(|state, now| {
            if state.role == Role::Suspended {
                state.resume(now);
                state.is_resumed_for_push = true;
            }
        });
        self.wait_for_store_answers().await.map(drop)
    }

    /// Sets whether a chat's texts wake this device. They still arrive. The chat is told, and a push for it from a sender that
    /// ignores this opens no connection and returns nothing.
    pub fn set_muted(&self, chat: &str, is_muted: bool) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.set_muted(now, chat, is_muted))
    }

    /// Returns the state of this device's push, without using the network.
    pub fn get_push_status(&self) -> Result<PushStatus> {
        let directory = self.shared.lock_state().core.directory().clone();
        // The network file's directory, which has no seat table, can be older than the gateway.
        let is_listed = |id| !directory.has_seat_table() || directory.get_gateway(id).is_some();
        self.read_store(|store| {
            let device = store.load_push_device()?.filter(|device| is_listed(device.gateway_id));
            let state = device.map_or(PushState::Disabled, |device| device.state);
            Ok(PushStatus {
                state: store.load_push_test()?.map_or(state, |_| PushState::Testing),
                unshared_count: store.count_unshared_chats(store.estimate_network_time(self.shared.get_time())?)?,
                muted_chats: store.list_muted_chats()?,
                crowded_chats: store.list_crowded_chats()?,
            })
        })
    }

    /// Waits until the gateway and every chat know how to wake this device, and this device's latest texts have woken all
    /// that they can. It needs a connection, and tells about ten chats a minute. In [`PushState::Testing`] it first waits until
    /// [`Self::handle_push`] has taken the test push.
    pub async fn wait_until_push_flushed(&self) -> Result<()> {
        let check = |state: &mut State| {
            let store = state.core.store();
            let time = store.estimate_network_time(self.shared.get_time())?;
            // The catch-up can bring the record of a device that a text has missed.
            let is_pending = store.load_push_test()?.is_some()
                || store.has_unsent_handles()?
                || (!state.connectivity.is_caught_up && store.has_recent_text(time)?)
                || store.needs_follow_up(time)?
                || store.has_pending_follow_up()?
                || store.count_unshared_chats(time)? > 0;
            Ok((!is_pending).then_some(()))
        };
        if check(&mut self.shared.lock_state())?.is_none() {
            self.update_core(Request::Reload, ClientCore::flush_follow_ups)?;
            self.update_core(Request::Connect, ClientCore::request_connection);
        }
        self.wait_for(check).await
    }

    /// Whether an accepted text has yet to wake a part of its group, which it can do for four minutes.
    pub fn has_unsent_wakes(&self) -> Result<bool> {
        self.read_store(|store| {
            Ok(store.needs_follow_up(store.estimate_network_time(self.shared.get_time())?)?
                || store.has_pending_follow_up()?)
        })
    }

    /// Makes this member's texts in `chat` wake the devices with `addresses`, which were learned outside the chat.
    pub fn add_push_addresses(&self, chat: &str, addresses: &[PushAddress]) -> Result<()> {
        self.shared.lock_state().core.add_push_addresses(self.shared.get_time(), chat, addresses)
    }
}
