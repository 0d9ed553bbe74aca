//! Files that are being received.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rusqlite::{Params, Row};
use selkie_protocol::{Hash, Timestamp, hash_bytes, hash_parts};

use super::Store;
use super::uploads::read_path;
use crate::attachment::output::create_partial_file;
use crate::attachment::source::has_content;
use crate::attachment::{Attachment, Download, DownloadId, DownloadState, MAX_TRANSFERS, count_content_bytes};
use crate::{Error, Result};

const SELECT_DOWNLOADS: &str = "SELECT id, byte_count, saved_bytes, state, detail, path FROM downloads";
/// Stands for the hash of a part that is not in the partial file.
pub(crate) const MISSING_HASH: Hash = [0; 32];

/// What the core needs to fetch a file's parts.
pub(crate) struct PendingDownload {
    pub id: DownloadId,
    pub attachment: Attachment,
    pub partial_path: PathBuf,
    /// Set if the partial file may have been renamed to it.
    pub path: Option<PathBuf>,
    /// Those of the contents that were written to the partial file.
    pub part_hashes: Vec<Hash>,
}

impl Store {
    /// Returns the download of `attachment` into `directory` that is under way or whose file is still there, or else starts one.
    pub(crate) fn insert_download(
        &self,
        attachment: &Attachment,
        directory: &Path,
        time: Timestamp,
    ) -> Result<DownloadId> {
        let (directory, digest) = identify_download(attachment, directory)?;
        let sql = "SELECT id, partial_path, path FROM downloads WHERE digest = ? AND state IN ('pending', 'saved')";
        let earlier =
            self.query_optional(sql, [digest], |row| Ok((row.get(0)?, read_path(row, 1)?, read_path(row, 2)?)))?;
        if let Some((id, partial_path, path)) = earlier
            && (partial_path.is_some_and(|path| path.exists())
                || path.is_some_and(|path| has_content(&path, attachment.byte_count, &attachment.file_hash)))
        {
            return Ok(DownloadId(id));
        }
        if self.list_pending_downloads()?.len() >= MAX_TRANSFERS {
            return Err(Error::LimitReached { name: "MAX_TRANSFERS", limit: MAX_TRANSFERS });
        }
        std::fs::create_dir_all(&directory).map_err(|error| Error::from_io(&directory, error))?;
        if self.home().is_some_and(|home| home.is_at(&directory)) {
            let detail = "a download's directory must not be the home, in which a sender's file name could damage it";
            return Err(Error::from_io(&directory, io::Error::new(io::ErrorKind::InvalidInput, detail)));
        }
        let partial_path = create_partial_file(&directory, attachment.byte_count)?;
        let sql =
            "REPLACE INTO downloads (digest, payload_hash, time_ms, byte_count, partial_path, part_hashes, descriptor)
                   VALUES (?, ?, ?, ?, ?, zeroblob(32 * ?), ?) RETURNING id";
        let Attachment { byte_count, parts, payload, .. } = attachment;
        let path_bytes = partial_path.as_os_str().as_bytes();
        let result =
            self.query_value(sql, (digest, hash_bytes(payload), time.0, byte_count, path_bytes, parts.len(), payload));
        result.map(DownloadId).inspect_err(|_| _ = std::fs::remove_file(&partial_path))
    }

    pub(crate) fn list_pending_downloads(&self) -> Result<Vec<DownloadId>> {
        self.query_rows("SELECT id FROM downloads WHERE state = 'pending' ORDER BY id", [], |row| {
            row.get(0).map(DownloadId)
        })
    }

    /// Returns `None` unless the download is pending.
    pub(crate) fn load_pending_download(&self, id: DownloadId) -> Result<Option<PendingDownload>> {
        let sql =
            "SELECT descriptor, partial_path, path, part_hashes FROM downloads WHERE id = ? AND state = 'pending'";
        self.query_optional(sql, [id.0], |row| {
            Ok(PendingDownload {
                id,
                attachment: Attachment::from_payload(row.get_ref(0)?.as_blob()?)
                    .ok_or(rusqlite::Error::InvalidQuery)?,
                partial_path: read_path(row, 1)?.unwrap_or_default(),
                path: read_path(row, 2)?,
                part_hashes: row.get_ref(3)?.as_blob()?.as_chunks().0.to_vec(),
            })
        })
    }

    /// Gives a pending download an empty partial file beside its former one. Returns `None` if it has ended, or the file cannot be created.
    pub(crate) fn restart_download(&self, id: DownloadId) -> Result<Option<PendingDownload>> {
        self.run_transaction(|| {
            let Some(mut download) = self.load_pending_download(id)? else { return Ok(None) };
            let create_file = |directory| create_partial_file(directory, download.attachment.byte_count).ok();
            let Some(partial_path) = download.partial_path.parent().and_then(create_file) else { return Ok(None) };
            download.part_hashes.fill(MISSING_HASH);
            let sql = "UPDATE downloads SET partial_path = ?, saved_bytes = 0, part_hashes = ? WHERE id = ?";
            self.execute(sql, (partial_path.as_os_str().as_bytes(), download.part_hashes.as_flattened(), id.0))
                .inspect_err(|_| _ = std::fs::remove_file(&partial_path))?;
            Ok(Some(PendingDownload { partial_path, ..download }))
        })
    }

    /// Saves which parts the partial file has.
    pub(crate) fn save_download_progress(&self, download: &PendingDownload) -> Result<()> {
        let saved = download.part_hashes.iter().enumerate().filter(|(_, hash)| **hash != MISSING_HASH);
        let saved_bytes: usize =
            saved.map(|(index, _)| count_content_bytes(download.attachment.byte_count, index)).sum();
        let sql = "UPDATE downloads SET saved_bytes = ?, part_hashes = ? WHERE id = ? AND state = 'pending'";
        self.execute(sql, (saved_bytes, download.part_hashes.as_flattened(), download.id.0)).map(drop)
    }

    /// Notes that the partial file is about to be renamed to `path`. It fails if another process has ended the download.
    pub(crate) fn save_download_path(&self, id: DownloadId, path: &Path) -> Result<()> {
        let sql = "UPDATE downloads SET path = ? WHERE id = ? AND state = 'pending'";
        if self.execute(sql, (path.as_os_str().as_bytes(), id.0))? == 1 { Ok(()) } else { Err(Error::UnknownDownload) }
    }

    /// Gives a pending download its last `state`, and deletes any partial file.
    pub(crate) fn end_download(&self, id: DownloadId, state: &DownloadState) -> Result<()> {
        let (state, detail, path) = match state {
            DownloadState::Pending => return Ok(()),
            DownloadState::Saved { path } => ("saved", None, Some(path.as_os_str().as_bytes())),
            DownloadState::Lost => ("lost", None, None),
            DownloadState::Failed { detail } => ("failed", Some(detail), None),
        };
        self.remove_partial_file(id)?;
        let sql =
            "UPDATE downloads SET state = ?, detail = ?, path = ifnull(?, path), partial_path = NULL, part_hashes = NULL,
                   descriptor = NULL WHERE id = ? AND state = 'pending'";
        self.execute(sql, (state, detail, path, id.0)).map(drop)
    }

    /// Forgets a download. A saved file stays.
    pub(crate) fn delete_download(&self, id: DownloadId) -> Result<()> {
        self.remove_partial_file(id)?;
        self.execute("DELETE FROM downloads WHERE id = ?", [id.0]).map(drop)
    }

    /// Returns the hashes of the files among the messages `rows`, which names a table and a condition.
    pub(super) fn list_payload_hashes(&self, rows: &str, parameters: impl Params) -> Result<Vec<Hash>> {
        let sql = format!("SELECT payload_hash FROM {rows} AND payload_hash IS NOT NULL");
        self.query_rows(&sql, parameters, |row| row.get(0))
    }

    /// Forgets the downloads of those files among `payload_hashes` that no message has any more. A forward has the same hash.
    pub(super) fn delete_orphaned_downloads(&self, payload_hashes: &[Hash]) -> Result<()> {
        let sql = "SELECT id FROM downloads WHERE payload_hash = ?1
                   AND NOT EXISTS (SELECT 1 FROM received WHERE payload_hash = ?1)
                   AND NOT EXISTS (SELECT 1 FROM outbox WHERE payload_hash = ?1)
                   AND NOT EXISTS (SELECT 1 FROM discarded_texts WHERE payload_hash = ?1)";
        for payload_hash in payload_hashes {
            let ids = self.query_rows(sql, [payload_hash], |row| row.get(0).map(DownloadId))?;
            ids.into_iter().try_for_each(|id| self.delete_download(id))?;
        }
        Ok(())
    }

    fn remove_partial_file(&self, id: DownloadId) -> Result<()> {
        let path =
            self.query_optional("SELECT partial_path FROM downloads WHERE id = ?", [id.0], |row| read_path(row, 0))?;
        // It can have been renamed, or removed with its directory.
        _ = path.flatten().map(std::fs::remove_file);
        Ok(())
    }

    pub(crate) fn get_download(&self, id: DownloadId) -> Result<Download> {
        self.query_optional(&format!("{SELECT_DOWNLOADS} WHERE id = ?"), [id.0], read_download)?
            .ok_or(Error::UnknownDownload)
    }

    pub(crate) fn find_download(&self, attachment: &Attachment, directory: &Path) -> Result<Option<Download>> {
        let (_, digest) = identify_download(attachment, directory)?;
        self.query_optional(&format!("{SELECT_DOWNLOADS} WHERE digest = ?"), [digest], read_download)
    }

    /// Returns the pending downloads, oldest first.
    pub(crate) fn list_downloads(&self) -> Result<Vec<Download>> {
        self.query_rows(&format!("{SELECT_DOWNLOADS} WHERE state = 'pending' ORDER BY id"), [], read_download)
    }
}

/// Returns the absolute form of `directory`, and the digest of the download.
fn identify_download(attachment: &Attachment, directory: &Path) -> Result<(PathBuf, Hash)> {
    let directory = std::path::absolute(directory).map_err(|error| Error::from_io(directory, error))?;
    let directory = PathBuf::from_iter(directory.components());
    let digest = hash_parts("selkie download v1", &[&attachment.payload, directory.as_os_str().as_bytes()]);
    Ok((directory, digest))
}

fn read_download(row: &Row) -> rusqlite::Result<Download> {
    let state = match row.get_ref(3)?.as_str()? {
        "pending" => DownloadState::Pending,
        "saved" => DownloadState::Saved { path: read_path(row, 5)?.unwrap_or_default() },
        "lost" => DownloadState::Lost,
        _ => DownloadState::Failed { detail: row.get(4)? },
    };
    Ok(Download { id: DownloadId(row.get(0)?), total_bytes: row.get(1)?, transferred_bytes: row.get(2)?, state })
}
