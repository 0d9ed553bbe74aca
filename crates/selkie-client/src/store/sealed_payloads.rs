//! The erased content that a late rotation has to repeat.
//!
//! A home erases a silent item at its acceptance, and without history a text too. Nobody reads either if the channel's secret
//! turns out to have been replaced by then. So the home keeps them encrypted under the channel's secret for as long as the network
//! does, where that secret reads them anyway.

use selkie_protocol::Epoch;

use super::{Channel, Store};
use crate::content::APPLICATION_KIND;
use crate::{Invite, MessageUid, Result};

impl Store {
    /// Keeps the application's items of the message `uid`, and its text unless the home `keeps_payload`, if it goes to a
    /// channel. Call it before its acceptance in `epoch` erases them.
    pub(super) fn seal_payloads(&self, uid: MessageUid, epoch: Epoch, keeps_payload: bool) -> Result<()> {
        let sql = "WITH message AS (
                       SELECT sequence, secret FROM outbox JOIN channels ON secret = channel_secret
                       WHERE uid = ?1 AND is_pending AND +kind IN ('channel', 'archived'))
                   SELECT sequence, secret, uid, payload, NULL FROM message JOIN outbox USING (sequence)
                   WHERE NOT ?2 AND silent_length IS NULL
                   UNION ALL SELECT message.sequence, secret, uid, content, expiry_time_ms
                   FROM message JOIN outbox_items ON message_sequence = message.sequence
                   WHERE kind = ?3 AND uid NOT IN (SELECT uid FROM outbox)";
        let rows = self.query_rows(sql, (uid.0, keeps_payload, APPLICATION_KIND.0), |row| {
            <(i64, [u8; 32], [u8; 16], Vec<u8>, Option<u64>)>::try_from(row)
        })?;
        for (sequence, secret, uid, payload, expiry_time_ms) in rows {
            let ciphertext = Invite::from_bytes(secret).encrypt(epoch, MessageUid(uid), &payload)?;
            let sql =
                "INSERT INTO sealed_payloads (message_sequence, epoch, expiry_time_ms, ciphertext) VALUES (?, ?, ?, ?)";
            self.execute(sql, (sequence, epoch.0, expiry_time_ms, &ciphertext[..]))?;
        }
        Ok(())
    }

    /// Gives the accepted message `sequence` of `channel` its text back, and queues its items again.
    pub(super) fn restore_payloads(&self, channel: &Channel, sequence: i64) -> Result<()> {
        let sql = "DELETE FROM sealed_payloads WHERE message_sequence = ? RETURNING epoch, expiry_time_ms, ciphertext";
        for (epoch, expiry_time_ms, ciphertext) in
            self.query_rows(sql, [sequence], |row| <(u64, Option<u64>, Vec<u8>)>::try_from(row))?
        {
            let Some((uid, payload)) = channel.invite.decrypt(Epoch(epoch), &ciphertext) else { continue };
            self.execute("UPDATE outbox SET payload = ? WHERE uid = ? AND silent_length IS NULL", (&payload, uid.0))?;
            let sql = "UPDATE outbox_items SET content = ?, expiry_time_ms = ?, message_sequence = NULL, accepted_epoch = NULL,
                       has_left = TRUE WHERE uid = ?";
            self.execute(sql, (&payload, expiry_time_ms, uid.0))?;
        }
        Ok(())
    }
}
