//! The messages that `selkie listen` prints next. A file's message waits for its download, and later texts pass it.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::FutureExt;
use selkie_client::{Attachment, ClaimedMessage, Client, DownloadId, Error, Result};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const MAX_DOWNLOADS: usize = 64;
/// After this long without any progress, waiting files replace some downloads.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Only the latest downloads are replaced, so that the others still finish on a slow link.
const MAX_REPLACED_DOWNLOADS: usize = 16;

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
    downloads: JoinSet<(DownloadId, ClaimedMessage, Result<PathBuf>)>,
    /// The files beyond `MAX_DOWNLOADS`, oldest first.
    waiting_files: VecDeque<(ClaimedMessage, Attachment)>,
    /// Those of `downloads`.
    download_ids: Vec<DownloadId>,
    /// When [`Self::replace_stalled_downloads`] is due, and how many bytes the downloads had at its last call.
    stall_check: (Instant, u64),
    /// How many more messages may be claimed.
    remaining_count: u64,
    pub lost_count: u64,
}

impl<'a> ListenQueue<'a> {
    pub fn new(client: &'a Client, name: &'a str, download_directory: Option<PathBuf>, count: Option<u64>) -> Self {
        let remaining_count = count.unwrap_or(u64::MAX);
        Self {
            client,
            name,
            download_directory,
            downloads: JoinSet::new(),
            waiting_files: VecDeque::new(),
            download_ids: Vec::new(),
            stall_check: (Instant::now(), 0),
            remaining_count,
            lost_count: 0,
        }
    }

    pub fn count_downloads(&self) -> usize {
        self.downloads.len() + self.waiting_files.len()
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
                () = sleep_until(self.stall_check.0), if !self.waiting_files.is_empty() => self.replace_stalled_downloads()?,
            }
        }
    }

    /// Cancels downloads that have no part yet. Their messages are claimed again, and then wait behind the other files.
    fn replace_stalled_downloads(&mut self) -> Result<()> {
        let mut downloads = self.client.list_downloads()?;
        downloads.retain(|download| self.download_ids.contains(&download.id));
        let transferred_bytes = downloads.iter().map(|download| download.transferred_bytes).sum();
        let (_, previous_bytes) =
            std::mem::replace(&mut self.stall_check, (Instant::now() + STALL_TIMEOUT, transferred_bytes));
        if transferred_bytes > previous_bytes {
            return Ok(());
        }
        let unstarted = downloads.iter().rev().filter(|download| download.transferred_bytes == 0);
        let replaced_count = self.waiting_files.len().min(MAX_REPLACED_DOWNLOADS);
        unstarted.take(replaced_count).try_for_each(|download| self.client.cancel_download(download.id))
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
        self.remaining_count > 0
    }

    /// Returns the message, unless it has to wait for its file.
    fn accept_claim(&mut self, claimed: ClaimedMessage) -> Result<Option<Printable>> {
        self.remaining_count -= 1;
        let attachment = Attachment::from_payload(&claimed.message().payload);
        let Some(attachment) = attachment.filter(|_| self.download_directory.is_some()) else {
            return Ok(Some(Printable { claimed, download: None }));
        };
        self.waiting_files.push_back((claimed, attachment));
        self.start_downloads().map(|()| None)
    }

    fn start_downloads(&mut self) -> Result<()> {
        while let Some(directory) = self.download_directory.as_ref().filter(|_| self.downloads.len() < MAX_DOWNLOADS)
            && let Some((claimed, attachment)) = self.waiting_files.pop_front()
        {
            let (client, id) = (self.client.clone(), self.client.start_download(&attachment, directory)?);
            self.download_ids.push(id);
            self.stall_check.0 = Instant::now() + STALL_TIMEOUT;
            self.downloads.spawn(async move { (id, claimed, client.wait_for_download(id).await) });
        }
        Ok(())
    }

    /// Any failure but a loss leaves the message unread, so that a later run can fetch its file.
    fn end_download(
        &mut self,
        (id, claimed, result): (DownloadId, ClaimedMessage, Result<PathBuf>),
    ) -> Result<Option<Printable>> {
        // Two messages can have the same file.
        if let Some(index) = self.download_ids.iter().position(|&other| other == id) {
            self.download_ids.swap_remove(index);
        }
        self.start_downloads()?;
        let download = match result {
            // The download was replaced, or another process has deleted it. If the message remains, it is claimed again.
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

#[cfg(test)]
mod tests {
    use ed25519_dalek::{Signer, SigningKey};
    use prost::encoding::{bytes, uint32, uint64};
    use selkie_client::Identity;

    use super::*;
    use crate::commands::test_home::{create_client, insert_messages, insert_payloads};

    /// Returns the descriptor of a file that was never uploaded.
    fn forge_descriptor(index: u8) -> Vec<u8> {
        let (signing_key, mut header, mut location) = (SigningKey::from_bytes(&[1; 32]), Vec::new(), Vec::new());
        bytes::encode(1, &vec![2; 32], &mut header);
        bytes::encode(2, &signing_key.verifying_key().to_bytes().to_vec(), &mut header);
        uint64::encode(3, &1000, &mut header);
        bytes::encode(4, &vec![index; 32], &mut header);
        let mut payload = [b"\xff\x00selkie-file\xc0\x9e\x01", &[header.len() as u8][..], &header].concat();
        uint32::encode(1, &1, &mut location);
        bytes::encode(2, &vec![index; 32], &mut location);
        uint32::encode_packed(3, &[1, 2, 3, 4, 5], &mut location);
        bytes::encode(1, &location, &mut payload);
        payload.extend(signing_key.sign(&payload).to_bytes());
        assert!(Attachment::from_payload(&payload).is_some());
        payload
    }

    /// Returns a home whose 70 files never arrive, and are followed by a text.
    fn create_backlog() -> (tempfile::TempDir, Client) {
        let home = tempfile::tempdir().unwrap();
        let client = create_client(home.path());
        client.adopt_identity(Identity::generate(&mut rand::rng()), 0).unwrap();
        insert_payloads(home.path(), 1, (0..70).map(forge_descriptor));
        insert_messages(home.path(), 2, ["text".into()]);
        (home, client)
    }

    async fn wait_for_text(queue: &mut ListenQueue<'_>) -> ClaimedMessage {
        let result = tokio::time::timeout(std::time::Duration::from_secs(5), queue.wait_for_message()).await;
        let claimed = result.expect("the text waits for the files").unwrap().claimed;
        assert_eq!(claimed.message().payload, b"text");
        claimed
    }

    #[tokio::test(start_paused = true)]
    async fn text_passes_more_files_than_are_fetched_at_once() {
        let (home, client) = create_backlog();
        let mut queue = ListenQueue::new(&client, "chat", Some(home.path().join("files")), None);
        let _text = wait_for_text(&mut queue).await;
        let downloads = client.list_downloads().unwrap();
        assert_eq!((queue.count_downloads(), downloads.len()), (70, 64));
    }

    #[tokio::test(start_paused = true)]
    async fn later_files_replace_downloads_that_never_arrive() {
        let (home, client) = create_backlog();
        let mut queue = ListenQueue::new(&client, "chat", Some(home.path().join("files")), None);
        let _text = wait_for_text(&mut queue).await;
        let is_started = |index| {
            let attachment = Attachment::from_payload(&forge_descriptor(index)).unwrap();
            client.find_download(&attachment, &home.path().join("files")).unwrap().is_some()
        };
        let start_time = Instant::now();
        // The replaced files get their next turn, and the oldest keep theirs.
        for expected in [[true, false, true], [true, true, false]] {
            let deadline = queue.stall_check.0 + Duration::from_secs(1);
            assert!(tokio::time::timeout_at(deadline, queue.wait_for_message()).await.is_err());
            assert_eq!(([0, 63, 69].map(is_started), queue.count_downloads()), (expected, 70));
        }
        assert!(start_time.elapsed() <= Duration::from_secs(120), "{:?}", start_time.elapsed());
    }
}
