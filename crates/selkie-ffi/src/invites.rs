//! Channels whose secret the app derives, and channels that the phone has not joined.

use std::time::SystemTime;

use selkie_client::{CodeError, Invite};

use crate::{Client, Result};

/// Returns the undated invite of a `secret` of 32 bytes.
pub(crate) fn parse_secret(secret: Vec<u8>) -> Result<Invite> {
    Ok(Invite::from_bytes(secret.try_into().map_err(|_| CodeError::Malformed)?))
}

/// Returns the invite code of the channel with a `secret` of 32 bytes. Whoever joins with it reads from `start_time`, or else
/// all that the network retains.
#[uniffi::export(default(start_time = None))]
pub fn derive_invite(secret: Vec<u8>, start_time: Option<SystemTime>) -> Result<String> {
    let invite = parse_secret(secret)?;
    Ok(start_time.map_or(invite.clone(), |time| invite.with_start_time(time.into())).to_code())
}

/// Returns the secret of an invite's channel, from which an app can derive further ones.
#[uniffi::export]
pub fn extract_invite_secret(invite_code: String) -> Result<Vec<u8>> {
    Ok(invite_code.parse::<Invite>()?.expose_secret().into())
}

#[uniffi::export]
impl Client {
    /// Like `send`, for a channel that this phone need not have joined.
    pub fn send_to(&self, invite_code: String, payload: Vec<u8>) -> Result<Vec<u8>> {
        Ok(self.0.send_to(&invite_code.parse()?, &payload)?.0.into())
    }

    /// Like `prepare_for`, for a channel that this phone need not have joined.
    pub fn prepare_to(&self, invite_code: String) -> Result<()> {
        self.0.prepare_to(&invite_code.parse()?);
        Ok(())
    }
}
