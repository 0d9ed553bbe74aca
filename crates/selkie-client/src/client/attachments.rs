//! Sending and fetching files.

use std::path::{Path, PathBuf};

use super::Client;
use crate::home::ownership::Request;
use crate::{
    Attachment, Download, DownloadId, DownloadState, Error, Invite, MessageUid, OutgoingFile, Result, SourceFile,
    Store, Upload, UploadState,
};

impl Client {
    /// Queues a file of up to 100 MiB, and returns the id of its message. The call reads the file once to hash it.
    ///
    /// The library uploads from the file's path, also after a restart, and then sends the message. If the file changes or
    /// vanishes before that, the upload [fails](Self::wait_for_upload). [`Self::cancel_message`] stops it. Later texts do
    /// not wait for it, and later files of the same chat do.
    pub fn send_file(&self, channel: &str, file: &OutgoingFile) -> Result<MessageUid> {
        let file = SourceFile::read(file)?;
        self.update_core(Request::Reload, |core, now| core.send_file(now, channel, file))
    }

    /// Like [`Self::send_file`], for a channel that this phone need not have joined.
    pub fn send_file_to(&self, invite: &Invite, file: &OutgoingFile) -> Result<MessageUid> {
        let file = SourceFile::read(file)?;
        self.update_core(Request::Reload, |core, now| core.send_file_to(now, invite, file))
    }

    /// Returns the progress of a file that this home sends or has sent. [`Self::watch_changes`] reports each step.
    pub fn get_upload(&self, id: MessageUid) -> Result<Upload> {
        self.read_store(|store| store.get_upload(id))
    }

    /// Returns the files that are being uploaded, oldest first. Each enters the history when it leaves this list, unless
    /// it was cancelled. The entry of a failed one has [`StopReason::UploadFailed`](crate::StopReason), and its name and caption as text.
    pub fn list_uploads(&self) -> Result<Vec<Upload>> {
        self.read_store(Store::list_uploads)
    }

    /// Waits until a file is stored, and its message is in the outbox. It fails if the upload has.
    pub async fn wait_for_upload(&self, id: MessageUid) -> Result<()> {
        self.wait_for(|state| match state.core.get_upload(id)?.state {
            UploadState::Pending | UploadState::Deferred { .. } => Ok(None),
            UploadState::Stored => Ok(Some(())),
            UploadState::Failed { detail } => Err(Error::UploadFailed(detail)),
        })
        .await
    }

    /// Starts to fetch `attachment` into `directory`, which it creates if necessary, and which must not be the home. That continues after a restart.
    ///
    /// The file appears only when it is complete and checked, under [`Attachment::file_name`] or, if that is taken, a numbered
    /// variant. Repeating the call returns the same download while that is pending or its file is unchanged.
    pub fn start_download(&self, attachment: &Attachment, directory: &Path) -> Result<DownloadId> {
        self.update_core(Request::Reload, |core, now| core.start_download(now, attachment, directory))
    }

    /// Returns the progress and the state of a download. [`Self::watch_changes`] reports each step.
    pub fn get_download(&self, id: DownloadId) -> Result<Download> {
        self.read_store(|store| store.get_download(id))
    }

    /// Returns the latest download of `attachment` into `directory`, and starts none. It does not look at a saved file.
    pub fn find_download(&self, attachment: &Attachment, directory: &Path) -> Result<Option<Download>> {
        self.read_store(|store| store.find_download(attachment, directory))
    }

    /// Returns the pending downloads, oldest first.
    pub fn list_downloads(&self) -> Result<Vec<Download>> {
        self.read_store(Store::list_downloads)
    }

    /// Stops and forgets a download, and deletes its partial file. A saved file stays.
    pub fn cancel_download(&self, id: DownloadId) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.cancel_download(now, id))
    }

    /// Waits until a download has ended, and returns the path of its file. Dropping the future leaves the download running.
    pub async fn wait_for_download(&self, id: DownloadId) -> Result<PathBuf> {
        self.wait_for(|state| match state.core.get_download(id)?.state {
            DownloadState::Pending => Ok(None),
            DownloadState::Saved { path } => Ok(Some(path)),
            DownloadState::Lost => Err(Error::AttachmentLost),
            DownloadState::Failed { detail } => Err(Error::DownloadFailed(detail)),
        })
        .await
    }
}
