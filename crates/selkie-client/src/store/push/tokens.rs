//! Whom each message of the outbox wakes. [`crate::push::recipients`] has the rules.

use std::collections::HashSet;

use selkie_protocol::push::{HintKey, PushAddress, TOKEN_LIFETIME, Tokens};
use selkie_protocol::{Directory, Epoch, Timestamp, hash_parts, take_prefix};

use crate::identity::derive_uid_key;
use crate::push::recipients::{MAX_FOLLOW_UPS, Recipients, decode_addresses, encode_addresses};
use crate::send_options::Terms;
use crate::store::Outgoing;
use crate::store::contacts::{ADDRESS_KIND, URGENT_UPDATE_KIND};
use crate::{Invite, MessageUid, Priority, Result, Store};

/// What an accepted text still lacks.
struct FollowUp {
    text_sequence: i64,
    invite: Invite,
    recipients: Recipients,
    /// Whether its chat has an accepted text of a later epoch, whose push would be complete without this one. It then precedes
    /// the queued texts, which can leave no id for as long as tokens last.
    is_overdue: bool,
}

/// Returns the first epoch whose tokens still reach the gateway if they leave soon after `time`.
fn get_first_live_epoch(time: Timestamp) -> Epoch {
    (time - TOKEN_LIFETIME).epoch().next()
}

impl Store {
    /// Returns the tokens of `outgoing` in `epoch`. If it is a text that can need a follow-up, also returns whom they wake.
    pub(crate) fn create_tokens(
        &self,
        outgoing: &Outgoing,
        directory: &Directory,
        epoch: Epoch,
    ) -> Result<(Tokens, Option<Vec<PushAddress>>)> {
        if directory.gateways().is_empty() {
            return Ok(Default::default());
        }
        let sql = if outgoing.is_silent() {
            // A follow-up names its text, and any other message its last urgent update or address.
            &format!(
                "SELECT channel_secret, uid, epoch, addresses, FALSE FROM push_wakes JOIN outbox ON outbox.sequence = text_sequence
                 WHERE push_wakes.sequence = ?1
                 UNION ALL SELECT * FROM (SELECT channel_secret, uid, NULL, NULL, kind = {1} FROM outbox_items
                                          WHERE message_sequence = ?1 AND kind IN ({0}, {1}) ORDER BY sequence DESC)",
                URGENT_UPDATE_KIND.0, ADDRESS_KIND.0
            )
        } else {
            "SELECT channel_secret, uid, NULL, NULL, FALSE FROM outbox WHERE sequence = ?"
        };
        type TextRow = ([u8; 32], [u8; 16], Option<u64>, Option<Vec<u8>>, bool);
        let Some((secret, uid, text_epoch, chosen, is_address)) =
            self.query_optional(sql, [outgoing.sequence], |row| TextRow::try_from(row))?
        else {
            return Ok(Default::default());
        };
        let invite = Invite::from_bytes(secret);
        // Only the address that accepts an invite wakes its contact.
        if is_address && !self.is_accepting_invite(&invite)? {
            return Ok(Default::default());
        }
        let Some(mut recipients) = self.load_recipients(&invite, MessageUid(uid), None)? else {
            return Ok(Default::default());
        };
        match &chosen {
            Some(encoded) => recipients.addresses = decode_addresses(encoded),
            None => recipients.select_addresses(&[]),
        }
        // An acceptance has the tokens of a direct text, so that they do not show whether the inviter has push.
        if outgoing.is_silent() && !is_address && recipients.addresses.is_empty() {
            return Ok(Default::default());
        }
        let addresses = recipients.addresses.clone();
        if addresses.iter().any(|address| directory.get_gateway(address.gateway_id).is_none())
            && let (_, Some(code)) = self.find_hint_secret(&invite)?
            && let Some(address) = recipients.addresses.iter_mut().find(|address| Some(**address) == code.push_address)
        {
            *address = code.resolve_push_address(directory).unwrap_or(*address);
        }
        let tokens = recipients.create_tokens(directory, epoch, text_epoch.map_or(epoch, Epoch))?;
        Ok((tokens, (!outgoing.is_silent()).then_some(addresses)))
    }

    /// Returns all devices of the chat of `invite`, or those that have asked to be woken by `end_time`. A contact's chat has only
    /// the contact's, and the devices' channel this member's others. Returns `None` for a channel that is neither joined nor archived.
    pub(super) fn load_recipients(
        &self,
        invite: &Invite,
        text_uid: MessageUid,
        end_time: Option<Timestamp>,
    ) -> Result<Option<Recipients>> {
        let Some(chat) = self.find_push_chat("secret", invite.expose_secret())? else { return Ok(None) };
        let sql = "SELECT key, ifnull(address, x''), NOT ?3 AND origin != 'peer' FROM push_records JOIN channels ON id = channel_id
                   WHERE id = ?1 AND (NOT ?3 OR origin = iif(kind = 'devices', 'member', 'peer')) AND time_ms <= ifnull(?2, time_ms)
                   ORDER BY iif(?3, -time_ms, join_epoch), sequence";
        let parameters = (chat.id.0, end_time.map(|time| time.0), chat.is_direct());
        let records: Vec<([u8; 32], Vec<u8>, bool)> = self.query_rows(sql, parameters, |row| row.try_into())?;
        let (hint_secret, code) = self.find_hint_secret(invite)?;
        let code = code.filter(|code| !records.iter().any(|(key, ..)| key.starts_with(&code.record_key_prefix)));
        let mut addresses = Vec::from_iter(records.iter().flat_map(|(_, address, _)| decode_addresses(address)));
        addresses.extend(code.and_then(|code| code.push_address));
        let mut seen = HashSet::new();
        addresses.retain(|address| seen.insert(*address));
        let own_records = records.iter().filter(|(.., is_own)| *is_own);
        Ok(Some(Recipients {
            addresses,
            own_addresses: own_records.flat_map(|(_, address, _)| decode_addresses(address)).collect(),
            is_direct: chat.is_direct(),
            text_uid,
            hint_key: HintKey::derive(&hint_secret),
            uid_key: derive_uid_key(self.load_registered_member()?.identity.owner_key.expose_seed()),
        }))
    }

    /// Notes that the accepted text `sequence` has woken `addresses`. Only the latest text of a chat in each epoch gets
    /// follow-ups, because a wake-up makes its device read that epoch.
    pub(crate) fn record_woken(&self, sequence: i64, addresses: &[PushAddress], time: Timestamp) -> Result<()> {
        let sql = "DELETE FROM push_wakes WHERE (SELECT ifnull(epoch, 0) < ?1 OR push_wakes.sequence = text_sequence
                       AND (sequence = ?2 OR (channel_secret, epoch) = (SELECT channel_secret, epoch FROM outbox WHERE sequence = ?2))
                   FROM outbox WHERE sequence = text_sequence)";
        self.execute(sql, (get_first_live_epoch(time).0, sequence))?;
        let sql = "INSERT INTO push_wakes (sequence, text_sequence, addresses, acceptance_time_ms)
                   SELECT sequence, sequence, ?, ? FROM outbox WHERE sequence = ?";
        self.execute(sql, (encode_addresses(addresses), time.0, sequence)).map(drop)
    }

    /// Whether a text that was accepted shortly before `time` can get a follow-up.
    pub(crate) fn has_recent_text(&self, time: Timestamp) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM push_wakes CROSS JOIN outbox ON outbox.sequence = text_sequence WHERE epoch >= ?)";
        self.query_value(sql, [get_first_live_epoch(time).0])
    }

    pub(crate) fn needs_follow_up(&self, time: Timestamp) -> Result<bool> {
        Ok(self.find_follow_up(time, None)?.is_some())
    }

    /// Whether the next follow-up at `time` is [overdue](FollowUp::is_overdue), or `None` if none is needed.
    pub(in crate::store) fn is_follow_up_overdue(&self, time: Timestamp) -> Result<Option<bool>> {
        Ok(self.find_follow_up(time, None)?.map(|follow_up| follow_up.is_overdue))
    }

    /// Lets the follow-ups of the accepted texts take the ids that are kept for texts, because the application is about to end.
    pub(crate) fn release_follow_ups(&self) -> Result<()> {
        self.execute("UPDATE push_wakes SET is_flushed = TRUE WHERE sequence = text_sequence AND NOT is_flushed", [])
            .map(drop)
    }

    /// Whether a follow-up is needed at `time` for which [`Self::release_follow_ups`] was called, or else was not.
    pub(crate) fn has_due_follow_up(&self, time: Timestamp, is_flushed: bool) -> Result<bool> {
        Ok(self.find_follow_up(time, Some(is_flushed))?.is_some())
    }

    pub(crate) fn has_pending_follow_up(&self) -> Result<bool> {
        self.query_value(
            "SELECT EXISTS (SELECT 1 FROM push_wakes CROSS JOIN outbox USING (sequence) WHERE is_pending)",
            [],
        )
    }

    /// Queues a follow-up if one is needed at `time`, and returns whether it has.
    pub(crate) fn enqueue_follow_up(&self, time: Timestamp) -> Result<bool> {
        self.run_transaction(|| {
            let Some(FollowUp { text_sequence, invite, recipients, is_overdue }) = self.find_follow_up(time, None)? else {
                return Ok(false);
            };
            let encoded = encode_addresses(&recipients.addresses);
            let parts = [&recipients.text_uid.0[..], &encoded, &time.0.to_le_bytes()];
            let uid = MessageUid(take_prefix(&hash_parts("selkie follow-up uid v1", &parts)));
            let priority = if is_overdue { Priority::High } else { Priority::Normal };
            self.insert_outgoing(uid, &invite, None, Terms { priority, ..Terms::default() }, time)?;
            self.execute(
                "INSERT INTO push_wakes (sequence, text_sequence, addresses) SELECT sequence, ?, ? FROM outbox WHERE uid = ?",
                (text_sequence, encoded, uid.0),
            )?;
            Ok(true)
        })
    }

    fn find_follow_up(&self, time: Timestamp, is_flushed: Option<bool>) -> Result<Option<FollowUp>> {
        let sql = "SELECT sequence, channel_secret, uid, max(time_ms, acceptance_time_ms), EXISTS (
                       SELECT 1 FROM push_wakes AS wakes CROSS JOIN outbox AS later ON later.sequence = wakes.text_sequence
                       WHERE later.channel_secret = outbox.channel_secret AND later.epoch > outbox.epoch) AS is_overdue
                   FROM push_wakes CROSS JOIN outbox USING (sequence)
                   WHERE sequence = text_sequence AND epoch >= ? AND NOT is_pending AND is_flushed = ifnull(?, is_flushed)
                   ORDER BY is_overdue DESC, is_flushed DESC, sequence";
        let texts = self.query_rows(sql, (get_first_live_epoch(time).0, is_flushed), |row| row.try_into())?;
        for (text_sequence, secret, uid, time_ms, is_overdue) in texts {
            let sql = "SELECT addresses FROM push_wakes WHERE text_sequence = ?";
            let (invite, woken) =
                (Invite::from_bytes(secret), self.query_rows(sql, [text_sequence], |row| row.get::<_, Vec<u8>>(0))?);
            let recipients = self.load_recipients(&invite, MessageUid(uid), Some(Timestamp(time_ms)))?;
            let Some(mut recipients) = recipients.filter(|_| woken.len() <= MAX_FOLLOW_UPS) else { continue };
            recipients.select_addresses(&decode_addresses(&woken.concat()));
            if !recipients.addresses.is_empty() {
                return Ok(Some(FollowUp { text_sequence, invite, recipients, is_overdue }));
            }
        }
        Ok(None)
    }
}
