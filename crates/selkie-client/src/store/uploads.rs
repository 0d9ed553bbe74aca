//! Files that are being sent. A file's message enters the outbox once all its parts are stored, so it holds up no text.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use ed25519_dalek::SigningKey;
use prost::Message;
use rand::{CryptoRng, RngExt};
use rusqlite::{Params, Row};
use selkie_protocol::{Epoch, Hash, Timestamp};
use zeroize::Zeroizing;

use super::Store;
use super::received::{DIGEST_BYTES, compute_digest};
use crate::attachment::coding::FileKey;
use crate::attachment::descriptor::{Header, PartLocation, encode_descriptor};
use crate::attachment::{MAX_TRANSFERS, OutgoingFile, SourceFile, Upload, UploadState};
use crate::identity::derive_attachment_uid;
use crate::send_options::Terms;
use crate::{Error, Invite, MessageUid, Result, SortKey, StopReason};

const SELECT_UPLOADS: &str =
    "SELECT uid, ifnull((SELECT name FROM channels WHERE secret = channel_secret), ''), byte_count,
                              stored_bytes, links_epochs, is_pending, detail, time_ms, path, descriptor_prefix FROM uploads";

/// What the core needs to upload a file's parts.
pub(crate) struct PendingUpload {
    pub sequence: i64,
    pub uid: MessageUid,
    pub chat: Invite,
    pub path: PathBuf,
    pub key: FileKey,
    pub byte_count: u64,
    pub part_hashes: Vec<Hash>,
    /// `None` for each part that is not stored yet.
    pub locations: Vec<Option<PartLocation>>,
}

impl Store {
    /// Queues `file`, and returns the id of its message. `uid_key` is the member's.
    pub(crate) fn insert_upload(
        &self,
        (chat, file): (&Invite, SourceFile),
        uid_key: &[u8; 32],
        time: Timestamp,
        rng: &mut impl CryptoRng,
    ) -> Result<MessageUid> {
        if self.count_uploads()? >= MAX_TRANSFERS as u64 {
            return Err(Error::LimitReached { name: "MAX_TRANSFERS", limit: MAX_TRANSFERS });
        }
        let (SourceFile { path, header, part_hashes }, signing_key) = (file, SigningKey::from_bytes(&rng.random()));
        let verifying_key = signing_key.verifying_key().to_bytes().into();
        let header = Header { key: rng.random::<[u8; 32]>().into(), verifying_key, ..header };
        let prefix = Zeroizing::new(header.encode_prefix());
        let uid = derive_attachment_uid(uid_key, rng.random(), &self.find_latest_invite(chat)?, &prefix);
        let sql = "INSERT INTO uploads (uid, channel_secret, time_ms, byte_count, path, signing_seed, part_hashes, descriptor_prefix,
                   first_epoch) VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)";
        let first_epoch = chat.first_epoch().map(|epoch| epoch.0);
        let (secret, path, hashes) = (chat.expose_secret(), path.as_os_str().as_bytes(), part_hashes.as_flattened());
        self.execute(
            sql,
            (uid.0, secret, time.0, header.byte_count, path, signing_key.as_bytes(), hashes, &*prefix, first_epoch),
        )?;
        Ok(uid)
    }

    pub(crate) fn count_uploads(&self) -> Result<u64> {
        self.query_value("SELECT count(*) FROM uploads WHERE is_pending", [])
    }

    /// Returns the sequence numbers of the pending uploads, oldest first. It skips those that wait for a contact's address,
    /// whose parts could expire before their message leaves.
    pub(crate) fn list_sendable_uploads(&self) -> Result<Vec<i64>> {
        let sql = "SELECT sequence, channel_secret FROM uploads WHERE is_pending ORDER BY sequence";
        let mut sequences = Vec::new();
        for (sequence, chat) in
            self.query_rows(sql, [], |row| Ok((row.get::<_, i64>(0)?, Invite::from_bytes(row.get(1)?))))?
        {
            sequences.extend((!self.lacks_address(&chat, false)?).then_some(sequence));
        }
        Ok(sequences)
    }

    /// Whether an upload or a download needs the network.
    pub(crate) fn has_transfer(&self) -> Result<bool> {
        Ok(!self.list_sendable_uploads()?.is_empty() || !self.list_pending_downloads()?.is_empty())
    }

    /// Returns `None` unless the upload is pending.
    pub(crate) fn load_pending_upload(&self, sequence: i64) -> Result<Option<PendingUpload>> {
        let sql = "SELECT uid, channel_secret, path, part_hashes, descriptor_prefix FROM uploads
                   WHERE sequence = ? AND is_pending";
        let upload = self.query_optional(sql, [sequence], |row| {
            let (header, _) = Header::decode_prefix(row.get_ref(4)?.as_blob()?).ok_or(rusqlite::Error::InvalidQuery)?;
            let part_hashes = row.get_ref(3)?.as_blob()?.as_chunks().0.to_vec();
            Ok(PendingUpload {
                sequence,
                uid: MessageUid(row.get(0)?),
                chat: Invite::from_bytes(row.get(1)?),
                path: read_path(row, 2)?.unwrap_or_default(),
                key: header.get_key().ok_or(rusqlite::Error::InvalidQuery)?,
                byte_count: header.byte_count,
                locations: vec![None; part_hashes.len()],
                part_hashes,
            })
        })?;
        let Some(mut upload) = upload else { return Ok(None) };
        let sql = "SELECT part_index, location FROM upload_parts WHERE upload_sequence = ?";
        for (index, location) in self.query_rows(sql, [sequence], |row| <(usize, Vec<u8>)>::try_from(row))? {
            upload.locations[index] = PartLocation::decode(&location[..]).ok();
        }
        Ok(Some(upload))
    }

    /// Saves the location of a part of `upload`, and the upload's progress.
    pub(crate) fn save_upload_part(&self, upload: &PendingUpload, part_index: usize) -> Result<()> {
        let stored = upload.locations.iter().enumerate().filter(|(_, location)| location.is_some());
        let stored_bytes: usize =
            stored.map(|(index, _)| crate::attachment::count_content_bytes(upload.byte_count, index)).sum();
        let links_epochs = PartLocation::has_shared_store(upload.locations.iter().flatten());
        let location = upload.locations[part_index].as_ref().map(PartLocation::encode_to_vec).unwrap_or_default();
        self.run_transaction(|| {
            let sql = "UPDATE uploads SET stored_bytes = ?, links_epochs = ?, detail = NULL WHERE sequence = ? AND is_pending";
            if self.execute(sql, (stored_bytes, links_epochs, upload.sequence))? == 1 {
                self.execute("REPLACE INTO upload_parts VALUES (?, ?, ?)", (upload.sequence, part_index, location))?;
            }
            Ok(())
        })
    }

    /// Notes why the stores have refused a part. The upload counts as deferred until its next part is stored.
    pub(crate) fn defer_upload(&self, sequence: i64, refusal: &str) -> Result<()> {
        let sql = "UPDATE uploads SET detail = ? WHERE sequence = ? AND is_pending";
        self.execute(sql, (refusal, sequence)).map(drop)
    }

    /// Puts the message of an upload whose parts are all stored into the outbox, unless the upload has ended meanwhile.
    /// `deadlines` are the network times at which the message expires before and after its first acceptance.
    pub(crate) fn finish_upload(
        &self,
        upload: &PendingUpload,
        time: Timestamp,
        deadlines: [Timestamp; 2],
    ) -> Result<()> {
        self.run_transaction(|| {
            let sql = "SELECT channel_secret, signing_seed, descriptor_prefix, first_epoch FROM uploads
                       WHERE sequence = ? AND is_pending";
            let row =
                self.query_optional(sql, [upload.sequence], |row| <(_, _, Vec<u8>, Option<u64>)>::try_from(row))?;
            let Some((secret, seed, prefix, first_epoch)) = row else { return Ok(()) };
            let chat = first_epoch.map(Epoch).into_iter().fold(Invite::from_bytes(secret), Invite::with_first_epoch);
            let locations = upload.locations.iter().flatten().cloned().collect();
            let payload = encode_descriptor(&prefix, locations, &SigningKey::from_bytes(&seed));
            self.enqueue_record_updates(Some(&chat), time)?;
            self.insert_outgoing(upload.uid, &chat, Some(&payload), Terms::default(), time)?;
            let sql = "UPDATE outbox SET has_left = (SELECT has_left FROM uploads WHERE uid = ?1), deadline_ms = ?2,
                       repeat_deadline_ms = ?3 WHERE uid = ?1";
            self.execute(sql, (upload.uid.0, deadlines[0].0, deadlines[1].0))?;
            self.end_upload(upload.sequence, None)
        })
    }

    pub(crate) fn fail_upload(&self, uid: MessageUid, detail: &str) -> Result<()> {
        self.run_transaction(|| self.settle_received_upload(uid))?;
        let sql = "SELECT EXISTS (SELECT 1 FROM uploads WHERE uid = ? AND has_left)";
        let note = if self.query_value(sql, [uid.0])? { "; the original of this home may have sent it" } else { "" };
        self.stop_uploads("uid = ?", [uid.0], StopReason::UploadFailed, &format!("{detail}{note}"))
    }

    /// Calls [`Self::settle_sent_upload`] if the message of the upload `uid` has arrived.
    pub(super) fn settle_received_upload(&self, uid: MessageUid) -> Result<()> {
        let sql = "SELECT epoch FROM uploads JOIN channels ON secret = channel_secret CROSS JOIN received ON channel_id = channels.id
                   WHERE uploads.uid = ?1 AND received.uid = ?1 AND is_own";
        let epoch = self.query_optional(sql, [uid.0], |row| row.get(0).map(Epoch))?;
        epoch.map_or(Ok(()), |epoch| self.settle_sent_upload(uid, epoch))
    }

    /// Ends the pending or failed upload `uid` as stored, because another database of this device has had its message accepted
    /// in `epoch`. The history then shows that message, if it arrives.
    pub(super) fn settle_sent_upload(&self, uid: MessageUid, epoch: Epoch) -> Result<()> {
        let sql = "SELECT sequence FROM uploads WHERE uid = ?1
                   AND (is_pending OR EXISTS (SELECT 1 FROM outbox WHERE uid = ?1 AND stop_reason = ?2))";
        let Some(sequence) = self.query_optional(sql, (uid.0, StopReason::UploadFailed as i32), |row| row.get(0))?
        else {
            return Ok(());
        };
        let sql =
            "REPLACE INTO outbox (uid, channel_secret, time_ms, silent_length, payload, is_pending, has_left, epoch)
                   SELECT uid, channel_secret, time_ms, 0, x'', FALSE, TRUE, ? FROM uploads WHERE sequence = ?";
        self.execute(sql, (epoch.0, sequence))?;
        self.execute("UPDATE uploads SET stored_bytes = byte_count WHERE sequence = ?", [sequence])?;
        self.end_upload(sequence, None)
    }

    /// Ends the pending uploads that meet `condition` early, and settles their messages.
    pub(super) fn stop_uploads(
        &self,
        condition: &str,
        parameters: impl Params,
        reason: StopReason,
        detail: &str,
    ) -> Result<()> {
        self.run_transaction(|| {
            let sql = format!("SELECT sequence FROM uploads WHERE is_pending AND {condition}");
            for sequence in self.query_rows(&sql, parameters, |row| row.get(0))? {
                let sql = "INSERT INTO outbox (uid, channel_secret, time_ms, silent_length, payload, has_left)
                           SELECT uid, channel_secret, time_ms, 0, x'', has_left FROM uploads WHERE sequence = ? RETURNING sequence";
                let message_sequence = self.query_value(sql, [sequence])?;
                self.settle_row(message_sequence, reason)?;
                if reason == StopReason::UploadFailed {
                    self.save_failed_entry(sequence, message_sequence)?;
                }
                self.end_upload(sequence, Some(detail))?;
            }
            Ok(())
        })
    }

    /// Makes the tombstone `message_sequence` of the pending upload `sequence` an entry of the history. Its text is the file's name,
    /// and any caption on the next line.
    fn save_failed_entry(&self, sequence: i64, message_sequence: i64) -> Result<()> {
        let upload = self.query_optional(&format!("{SELECT_UPLOADS} WHERE sequence = ?"), [sequence], read_upload)?;
        let Some(Upload { id, time, file: Some(file), .. }) = upload else { return Ok(()) };
        let text = format!("{}\n{}", file.file_name.unwrap_or_default(), file.caption);
        let payload = text.trim_end_matches('\n').as_bytes();
        let digest = compute_digest(&id, payload);
        let sql =
            "UPDATE outbox SET silent_length = NULL, payload = ?1, length = length(?1), tiebreak = ?2, digest = ?3
                   WHERE sequence = ?4";
        self.execute(sql, (payload, SortKey::new(time, &digest).tiebreak, &digest[..DIGEST_BYTES], message_sequence))
            .map(drop)
    }

    /// Erases all but the progress.
    fn end_upload(&self, sequence: i64, detail: Option<&str>) -> Result<()> {
        self.execute("DELETE FROM upload_parts WHERE upload_sequence = ?", [sequence])?;
        let sql =
            "UPDATE uploads SET is_pending = FALSE, detail = ?, path = NULL, signing_seed = NULL, part_hashes = NULL,
                   descriptor_prefix = NULL WHERE sequence = ?";
        self.execute(sql, (detail, sequence)).map(drop)
    }

    pub(crate) fn get_upload(&self, uid: MessageUid) -> Result<Upload> {
        self.query_optional(&format!("{SELECT_UPLOADS} WHERE uid = ?"), [uid.0], read_upload)?
            .ok_or(Error::UnknownMessage)
    }

    /// Returns the pending uploads, oldest first.
    pub(crate) fn list_uploads(&self) -> Result<Vec<Upload>> {
        self.query_rows(&format!("{SELECT_UPLOADS} WHERE is_pending ORDER BY sequence"), [], read_upload)
    }

    /// Returns whether [`Self::prune_transfers`] would delete a row.
    pub(super) fn has_prunable_transfer(&self, time: Timestamp) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM uploads WHERE NOT is_pending AND time_ms < ?1)
                   OR EXISTS (SELECT 1 FROM downloads WHERE state != 'pending' AND time_ms < ?1)";
        self.query_value(sql, [time.0])
    }

    /// Deletes the uploads and downloads that have ended and were started before `time`.
    pub(super) fn prune_transfers(&self, time: Timestamp) -> Result<()> {
        self.execute("DELETE FROM uploads WHERE NOT is_pending AND time_ms < ?", [time.0])?;
        self.execute("DELETE FROM downloads WHERE state != 'pending' AND time_ms < ?", [time.0]).map(drop)
    }
}

pub(super) fn read_path(row: &Row, index: usize) -> rusqlite::Result<Option<PathBuf>> {
    Ok(row.get_ref(index)?.as_blob_or_null()?.map(|bytes| OsStr::from_bytes(bytes).into()))
}

fn read_upload(row: &Row) -> rusqlite::Result<Upload> {
    let (uid, channel, total_bytes, transferred_bytes, links_epochs, is_pending, detail, time_ms) = row.try_into()?;
    let header = row.get_ref(9)?.as_blob_or_null()?.and_then(Header::decode_prefix);
    let file =
        read_path(row, 8)?.zip(header).map(|(path, (Header { file_name, media_type, caption, thumbnail, .. }, _))| {
            OutgoingFile { path, file_name: Some(file_name), media_type: Some(media_type), caption, thumbnail }
        });
    let state = match (is_pending, detail) {
        (true, None) => UploadState::Pending,
        (true, Some(detail)) => UploadState::Deferred { detail },
        (false, None) => UploadState::Stored,
        (false, Some(detail)) => UploadState::Failed { detail },
    };
    Ok(Upload {
        id: MessageUid(uid),
        channel,
        time: Timestamp(time_ms),
        file,
        total_bytes,
        transferred_bytes,
        links_epochs,
        state,
    })
}
