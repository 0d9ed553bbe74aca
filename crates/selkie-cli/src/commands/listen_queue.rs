//! The messages that `selkie listen` prints next. A file's message waits for its download, and later texts pass it.

use std::path::PathBuf;

use futures_util::FutureExt;
use selkie_client::{Attachment, ClaimedMessage, Client, Error, Result};
use tokio::task::JoinSet;

const MAX_DOWNLOADS: u64 = 64;

/// A message to print.
pub struct Printable {
    pub claimed: ClaimedMessage,
    /// Set if its file was to be fetched: the path, or why the network no longer has it.
    pub download: Option<Result<PathBuf, String>>,
}

pub struct ListenQueue<'a> {
    client: &'a Client,
    name: &'a str,
    download_directory: Option<PathBuf>,
    /// Each holds the claim of its message, which stays unread if the process ends.
    downloads: JoinSet<(ClaimedMessage, Result<PathBuf>)>,
    /// How many more messages may be claimed.
    remaining_count: u64,
    pub lost_count: u64,
}

impl<'a> ListenQueue<'a> {
    pub fn new(client: &'a Client, name: &'a str, download_directory: Option<PathBuf>, count: Option<u64>) -> Self {
        let remaining_count = count.unwrap_or(u64::MAX);
        Self { client, name, download_directory, downloads: JoinSet::new(), remaining_count, lost_count: 0 }
    }

    pub fn count_downloads(&self) -> usize {
        self.downloads.len()
    }

    /// Waits for the next message. Cancelling the call loses none.
    pub async fn wait_for_message(&mut self) -> Result<Printable> {
        loop {
            let may_claim = self.may_claim();
            tokio::select! {
                biased;
                Some(result) = self.downloads.join_next() => {
                    if let Some(printable) = self.end_download(result.expect("a download does not panic"))? {
                        return Ok(printable);
                    }
                }
                claimed = self.client.claim_message(Some(self.name)), if may_claim => {
                    if let Some(printable) = self.accept_claim(claimed?)? {
                        return Ok(printable);
                    }
                }
            }
        }
    }

    /// Returns the next message if that needs no waiting.
    pub fn poll_message(&mut self) -> Result<Option<Printable>> {
        while let Some(result) = self.downloads.try_join_next() {
            if let Some(printable) = self.end_download(result.expect("a download does not panic"))? {
                return Ok(Some(printable));
            }
        }
        while self.may_claim()
            && let Some(claimed) = self.client.claim_message(Some(self.name)).now_or_never()
        {
            if let Some(printable) = self.accept_claim(claimed?)? {
                return Ok(Some(printable));
            }
        }
        Ok(None)
    }

    fn may_claim(&self) -> bool {
        self.remaining_count > 0 && (self.downloads.len() as u64) < MAX_DOWNLOADS
    }

    /// Returns the message, unless it has to wait for its file.
    fn accept_claim(&mut self, claimed: ClaimedMessage) -> Result<Option<Printable>> {
        self.remaining_count -= 1;
        let attachment = Attachment::from_payload(&claimed.message().payload);
        let Some((directory, attachment)) = self.download_directory.as_ref().zip(attachment) else {
            return Ok(Some(Printable { claimed, download: None }));
        };
        let (client, id) = (self.client.clone(), self.client.start_download(&attachment, directory)?);
        self.downloads.spawn(async move { (claimed, client.wait_for_download(id).await) });
        Ok(None)
    }

    /// Any failure but a loss leaves the message unread, so that a later run can fetch its file.
    fn end_download(&mut self, (claimed, result): (ClaimedMessage, Result<PathBuf>)) -> Result<Option<Printable>> {
        let download = match result {
            // Another process has deleted the download. If it has left the message, that is claimed again.
            Err(Error::UnknownDownload) => {
                self.remaining_count += 1;
                return Ok(None);
            }
            Err(error @ Error::AttachmentLost) => Err(error.to_string()),
            result => Ok(result?),
        };
        self.lost_count += u64::from(download.is_err());
        Ok(Some(Printable { claimed, download: Some(download) }))
    }
}
