//! Replacing a channel's secret, and leaving a channel without erasing it.

use selkie_protocol::Epoch;

use crate::invites::parse_secret;
use crate::{Client, Result};

#[uniffi::export]
impl Client {
    /// Replaces the secret of a channel from the next epoch on, and returns the new invite code. Give it in private to each
    /// member who stays, for `apply_rotation`. It fails as `Unavailable` unless the home was online in the last minutes; repeat it
    /// after `wait_until_caught_up`.
    pub fn rotate_channel(&self, name: String) -> Result<String> {
        Ok(self.0.rotate_channel(&name)?.to_code())
    }

    /// Makes the result of another member's `rotate_channel` the secret of the channel `name`, on all devices.
    pub fn apply_rotation(&self, name: String, invite_code: String) -> Result<()> {
        Ok(self.0.apply_rotation(&name, &invite_code.parse()?)?)
    }

    /// Like `apply_rotation`, for a `secret` of 32 bytes that the members have derived, and that applies from `first_epoch`,
    /// in minutes since 1970.
    pub fn apply_derived_rotation(&self, name: String, secret: Vec<u8>, first_epoch: u64) -> Result<()> {
        Ok(self.0.apply_rotation(&name, &parse_secret(secret)?.with_first_epoch(Epoch(first_epoch)))?)
    }

    /// Returns the names of the channels whose messages stay pending because their secret may have been replaced. A hold ends with
    /// `apply_rotation` of a code under seven days old, with `release_channel`, or after a message has waited for a day.
    pub fn list_held_channels(&self) -> Result<Vec<String>> {
        Ok(self.0.list_held_channels()?)
    }

    /// Sends the messages of a held channel under its present secret, which a removed member can have.
    pub fn release_channel(&self, name: String) -> Result<()> {
        Ok(self.0.release_channel(&name)?)
    }

    /// Leaves a channel on all devices, and keeps its history. `join_channel` under the same name returns to it.
    pub fn archive_channel(&self, name: String) -> Result<()> {
        Ok(self.0.archive_channel(&name)?)
    }

    /// Returns the names of the archived channels.
    pub fn list_archived_channels(&self) -> Result<Vec<String>> {
        Ok(self.0.list_archived_channels()?)
    }
}
