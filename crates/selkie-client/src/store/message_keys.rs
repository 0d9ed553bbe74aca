//! The hashes that identify a message and its file. Rows store them, because a payload can be erased.
//!
//! A message is identified by its chat and its digest. Its uid is the sender's choice, and any writer can reuse one.

use rusqlite::Connection;
use selkie_protocol::{Hash, Timestamp, hash_bytes};

use super::received::{DIGEST_BYTES, compute_digest};
use crate::attachment::descriptor::Header;
use crate::{MessageUid, Result, SortKey};

/// Returns the hash by which a download refers to `payload`, if that can be a file's descriptor.
pub(super) fn compute_payload_hash(payload: &[u8]) -> Option<Hash> {
    Header::decode_prefix(payload).map(|_| hash_bytes(payload))
}

/// Computes the keys that the rows of a database before version 8 lack.
pub(super) fn fill_message_keys(connection: &Connection) -> Result<()> {
    let mut select = connection.prepare("SELECT sequence, payload FROM received WHERE payload != x''")?;
    let mut files = Vec::new();
    for row in select.query_map([], |row| Ok((row.get(0)?, compute_payload_hash(row.get_ref(1)?.as_blob()?))))? {
        let (sequence, payload_hash): (i64, _) = row?;
        files.extend(payload_hash.map(|payload_hash| (payload_hash, sequence)));
    }
    let mut update = connection.prepare("UPDATE received SET payload_hash = ? WHERE sequence = ?")?;
    files.into_iter().try_for_each(|file| update.execute(file).map(drop))?;

    let sql = "SELECT sequence, uid, payload FROM outbox WHERE silent_length IS NULL AND (payload != x'' OR is_pending OR is_held)";
    let texts: Vec<(i64, _, _)> = (connection.prepare(sql)?)
        .query_map([], |row| {
            let payload = row.get_ref(2)?.as_blob()?;
            Ok((row.get(0)?, compute_digest(&MessageUid(row.get(1)?), payload), compute_payload_hash(payload)))
        })?
        .collect::<Result<_, _>>()?;
    // A text from before version 7 has another tiebreak than its subscribers compute. A settled one keeps its position.
    let sql = "UPDATE outbox SET digest = ?, payload_hash = ?, tiebreak = iif(is_pending OR is_held, ?, tiebreak) WHERE sequence = ?";
    let mut update = connection.prepare(sql)?;
    for (sequence, digest, payload_hash) in texts {
        let tiebreak = SortKey::new(Timestamp(0), &digest).tiebreak;
        update.execute((&digest[..DIGEST_BYTES], payload_hash, tiebreak, sequence))?;
    }
    Ok(())
}
