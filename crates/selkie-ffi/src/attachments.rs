//! Files: the calls and their types.

use std::time::SystemTime;

use selkie_client as client;
pub use selkie_client::UploadState;

use crate::types::{convert_time, parse_id};
use crate::{Client, Result};

/// A file to send, and what its message says about it.
#[derive(uniffi::Record)]
pub struct OutgoingFile {
    /// A regular file of up to 100 MiB, which must stay unchanged at this path until it is uploaded.
    pub path: String,
    /// The name that receivers see. By default it is the last component of `path`.
    #[uniffi(default = None)]
    pub file_name: Option<String>,
    /// Such as `image/jpeg`. By default it is `application/octet-stream`.
    #[uniffi(default = None)]
    pub media_type: Option<String>,
    /// A text to show with the file.
    #[uniffi(default = "")]
    pub caption: String,
    /// A preview to show before the download. Together with `caption` it has at most 40 KiB.
    #[uniffi(default = None)]
    pub thumbnail: Option<Vec<u8>>,
}

impl From<OutgoingFile> for client::OutgoingFile {
    fn from(OutgoingFile { path, file_name, media_type, caption, thumbnail }: OutgoingFile) -> Self {
        Self { path: path.into(), file_name, media_type, caption, thumbnail: thumbnail.unwrap_or_default() }
    }
}

impl From<client::OutgoingFile> for OutgoingFile {
    fn from(client::OutgoingFile { path, file_name, media_type, caption, thumbnail }: client::OutgoingFile) -> Self {
        Self { path: path.to_string_lossy().into(), file_name, media_type, caption, thumbnail: Some(thumbnail) }
    }
}

/// The file that a message carries. Its sender has chosen every field.
#[derive(uniffi::Record)]
pub struct Attachment {
    /// One path component without control characters or a leading dot, whatever the sender wrote.
    pub file_name: String,
    /// Such as `image/jpeg`. Nothing checks that the content has this type.
    pub media_type: String,
    /// Empty if there is none.
    pub caption: String,
    /// Empty if there is none.
    pub thumbnail: Vec<u8>,
    /// The file's size.
    pub byte_count: u64,
    /// The message's payload, which holds the file's key. Sending it to another chat forwards the file.
    pub payload: Vec<u8>,
}

impl Attachment {
    fn decode(&self) -> client::Result<client::Attachment> {
        let attachment = client::Attachment::from_payload(&self.payload);
        attachment.ok_or_else(|| client::Error::InvalidAttachment("its payload is not that of a file".into()))
    }
}

/// Returns the file of a message or history entry, or nothing if `payload` is an ordinary one.
#[uniffi::export]
pub fn parse_attachment(payload: Vec<u8>) -> Option<Attachment> {
    let client::Attachment { file_name, media_type, caption, thumbnail, byte_count, .. } =
        client::Attachment::from_payload(&payload)?;
    Some(Attachment { file_name, media_type, caption, thumbnail, byte_count, payload })
}

/// A file that this home sends.
#[derive(uniffi::Record)]
pub struct Upload {
    /// The id of the file's message.
    pub id: Vec<u8>,
    /// This phone's name for the channel or contact.
    pub channel: String,
    /// When it was queued.
    pub time: SystemTime,
    /// What was queued, with its defaults filled in. Absent once the upload has ended.
    pub file: Option<OutgoingFile>,
    /// The file's size.
    pub total_bytes: u64,
    /// How much of it the stores have confirmed. It grows in steps of 512 KiB.
    pub transferred_bytes: u64,
    /// Whether the network is too small to keep a relay from linking the file's epochs.
    pub links_epochs: bool,
    /// Whether and how it has ended.
    pub state: UploadState,
}

/// How far an upload has come.
#[uniffi::remote(Enum)]
pub enum UploadState {
    /// The library uploads it whenever the home is open and online.
    Pending,
    /// Like `Pending`, but the stores have refused its latest parts.
    Deferred {
        /// The last refusal.
        detail: String,
    },
    /// Its message is in the outbox, or has left.
    Stored,
    /// It was cancelled, or the file has changed or vanished. This home never sends its message.
    Failed {
        /// The cause.
        detail: String,
    },
}

impl From<client::Upload> for Upload {
    fn from(upload: client::Upload) -> Self {
        let client::Upload { id, channel, time, file, total_bytes, transferred_bytes, links_epochs, state } = upload;
        let (time, file) = (convert_time(time.0), file.map(Into::into));
        Self { id: id.0.into(), channel, time, file, total_bytes, transferred_bytes, links_epochs, state }
    }
}

/// How far a download has come.
#[derive(uniffi::Enum)]
pub enum DownloadState {
    /// The library fetches it whenever the home is open and online.
    Pending,
    /// The file at `path` is complete, and equals the sender's.
    Saved { path: String },
    /// The network no longer has the file. Ask the sender for it again.
    Lost,
    /// The file cannot be written.
    Failed { detail: String },
}

/// A file that this home fetches.
#[derive(uniffi::Record)]
pub struct Download {
    /// The result of `start_download`.
    pub id: i64,
    /// The file's size.
    pub total_bytes: u64,
    /// How much of it is on disk. It grows in steps of 512 KiB.
    pub transferred_bytes: u64,
    /// Whether and how it has ended.
    pub state: DownloadState,
}

impl From<client::Download> for Download {
    fn from(client::Download { id, total_bytes, transferred_bytes, state }: client::Download) -> Self {
        let state = match state {
            client::DownloadState::Pending => DownloadState::Pending,
            client::DownloadState::Saved { path } => DownloadState::Saved { path: path.to_string_lossy().into() },
            client::DownloadState::Lost => DownloadState::Lost,
            client::DownloadState::Failed { detail } => DownloadState::Failed { detail },
        };
        Self { id: id.0, total_bytes, transferred_bytes, state }
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Queues a file, and returns the id of its message. The call reads the file once. The upload continues after a restart.
    /// If the file changes or vanishes before it has ended, the upload fails. `cancel_message` stops it.
    pub fn send_file(&self, channel: String, file: OutgoingFile) -> Result<Vec<u8>> {
        Ok(self.0.send_file(&channel, &file.into())?.0.into())
    }

    /// Like `send_file`, for a channel that this phone need not have joined.
    pub fn send_file_to(&self, invite_code: String, file: OutgoingFile) -> Result<Vec<u8>> {
        Ok(self.0.send_file_to(&invite_code.parse()?, &file.into())?.0.into())
    }

    /// Returns the progress of a file that this home sends or has sent.
    pub fn get_upload(&self, id: Vec<u8>) -> Result<Upload> {
        Ok(self.0.get_upload(parse_id(&id)?)?.into())
    }

    /// Returns the files that are being uploaded, oldest first. Each enters the history when it leaves this list.
    pub fn list_uploads(&self) -> Result<Vec<Upload>> {
        Ok(self.0.list_uploads()?.into_iter().map(Into::into).collect())
    }

    /// Waits until a file is stored, and its message is in the outbox. It fails if the upload has.
    pub async fn wait_for_upload(&self, id: Vec<u8>) -> Result<()> {
        let id = parse_id(&id)?;
        self.run_in_background(async move |client| client.wait_for_upload(id).await).await
    }

    /// Starts to fetch `attachment` into `directory`, also after a restart, and returns the download's id. The file appears only
    /// when it is complete, and replaces none. Repeating the call returns the same download.
    pub fn start_download(&self, attachment: Attachment, directory: String) -> Result<i64> {
        Ok(self.0.start_download(&attachment.decode()?, directory.as_ref())?.0)
    }

    /// Returns the progress and the state of a download.
    pub fn get_download(&self, id: i64) -> Result<Download> {
        Ok(self.0.get_download(client::DownloadId(id))?.into())
    }

    /// Returns the latest download of `attachment` into `directory`, and starts none.
    pub fn find_download(&self, attachment: Attachment, directory: String) -> Result<Option<Download>> {
        Ok(self.0.find_download(&attachment.decode()?, directory.as_ref())?.map(Into::into))
    }

    /// Returns the pending downloads, oldest first.
    pub fn list_downloads(&self) -> Result<Vec<Download>> {
        Ok(self.0.list_downloads()?.into_iter().map(Into::into).collect())
    }

    /// Stops and forgets a download, and deletes its partial file.
    pub fn cancel_download(&self, id: i64) -> Result<()> {
        Ok(self.0.cancel_download(client::DownloadId(id))?)
    }

    /// Waits until a download has ended, and returns the path of its file. Cancelling the wait leaves the download running.
    pub async fn wait_for_download(&self, id: i64) -> Result<String> {
        self.run_in_background(async move |client| {
            Ok(client.wait_for_download(client::DownloadId(id)).await?.to_string_lossy().into_owned())
        })
        .await
    }
}
