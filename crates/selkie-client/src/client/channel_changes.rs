//! Replacing a channel's secret, and leaving a channel without erasing it.

use super::Client;
use crate::home::ownership::Request;
use crate::{Error, Invite, Result, Store};

impl Client {
    /// Replaces the secret of a channel from the next epoch on, and returns the new invite. Give it in private to each member
    /// who stays, for [`Self::apply_rotation`]. [`Self::get_invite`] returns it from now on.
    ///
    /// It fails with [`Error::UnconfirmedTime`] unless the home was online in the last minutes. Repeat it after
    /// [`Self::wait_until_caught_up`].
    pub fn rotate_channel(&self, name: &str) -> Result<Invite> {
        let result = self.update_secret(|core, now| core.rotate_channel(now, name));
        if matches!(result, Err(Error::UnconfirmedTime)) {
            self.update_core(Request::Connect, crate::ClientCore::request_connection);
        }
        result
    }

    /// Makes `invite` the secret of the channel `name` from its [first epoch](Invite::with_first_epoch) on, on all devices.
    /// Queued and new messages wait for that epoch. If it has begun, the phone reads the time since then again, drops the
    /// unread messages of the former secret, and repeats the messages that it has sent under that.
    pub fn apply_rotation(&self, name: &str, invite: &Invite) -> Result<()> {
        self.update_secret(|core, now| core.apply_rotation(now, name, invite))
    }

    /// Returns the names of the channels whose messages stay pending because their secret may have been replaced: a member has
    /// announced a rotation, or messages that can have included such a notice have expired unread. A hold ends with
    /// [`Self::apply_rotation`] of a code under seven days old, with [`Self::release_channel`], or after a message has waited for a day.
    pub fn list_held_channels(&self) -> Result<Vec<String>> {
        self.read_store(Store::list_held_channels)
    }

    /// Sends the messages of a [held](Self::list_held_channels) channel under its present secret, which a removed member can have.
    pub fn release_channel(&self, name: &str) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.release_channel(now, name))
    }

    /// Leaves a channel on all devices, and keeps its history and secret. Queued messages still leave, but new ones are refused.
    /// [`Self::join_channel`] under the same name returns to it, and [`Self::leave_channel`] erases it.
    pub fn archive_channel(&self, name: &str) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.archive_channel(now, name))
    }

    /// Returns the names of the archived channels, which [`Self::list_channels`] omits.
    pub fn list_archived_channels(&self) -> Result<Vec<String>> {
        self.read_store(Store::list_archived_channels)
    }

    fn update_secret<T>(
        &self,
        change: impl FnOnce(&mut crate::ClientCore, selkie_protocol::Timestamp) -> Result<T>,
    ) -> Result<T> {
        let result = self.update_core(Request::Reload, change)?;
        // Otherwise a wait could end before the driver has seen the new secret.
        self.update_state(|state, _| {
            (state.connectivity.is_subscribed, state.connectivity.is_caught_up) = (false, false)
        });
        Ok(result)
    }
}
