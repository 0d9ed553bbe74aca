//! The files that phones send, and their downloads.
//!
//! A file has the content of a payload with its key, and that key as its thumbnail. Every online subscriber but the sender
//! fetches it on delivery. After the last fault, one of them fetches it again.

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use selkie_client::{Attachment, Client, Error, Message, OutgoingFile};
use tempfile::{TempDir, TempPath};

use crate::history::{AttachmentEvent, Event, MemberIndex, MessageKey, PartRecord, TimeMs};
use crate::payload::{decode_payload, encode_payload};
use crate::run::Run;

/// The most files that one machine fetches again, and how many of them at a time. The disks are checked for all.
const MAX_REPEAT_COUNT: usize = 256;
const REPEAT_CONCURRENCY: usize = 16;

/// What this machine's phones have sent and received.
#[derive(Default)]
pub struct Attachments(Mutex<State>);

#[derive(Default)]
struct State {
    senders: HashSet<(MessageKey, MemberIndex)>,
    delivered_keys: HashSet<MessageKey>,
    /// Each with the first phone that has fetched it.
    fetched: BTreeMap<MessageKey, (MemberIndex, Attachment)>,
}

impl Attachments {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no task panics while it holds the attachments")
    }
}

fn record_event(run: &Run, key: MessageKey, event: AttachmentEvent) {
    run.recorder.record_event(Event::Attachment { key, event });
}

fn create_directory(run: &Run) -> Result<PathBuf> {
    let directory = run.testbed.layout.get_directory().join("attachments");
    fs_err::create_dir_all(&directory)?;
    Ok(directory)
}

/// Writes the file that `member` sends under `key`. Dropping the path deletes it.
pub(super) fn create_file(
    run: &Run,
    key: MessageKey,
    member: MemberIndex,
    size: u32,
) -> Result<(OutgoingFile, TempPath)> {
    run.attachments.lock_state().senders.insert((key, member));
    record_event(run, key, AttachmentEvent::Offered { size });
    let path = tempfile::NamedTempFile::new_in(create_directory(run)?)?.into_temp_path();
    fs_err::write(&path, encode_payload(key, size as usize))?;
    Ok((OutgoingFile { thumbnail: encode_payload(key, 0), ..OutgoingFile::new(&path) }, path))
}

/// Records the parts of the file in `message`, if it has one that is new to this machine.
pub(super) fn record_parts(run: &Run, key: MessageKey, message: &Message) {
    if let Some(attachment) = Attachment::from_payload(&message.payload)
        && run.attachments.lock_state().delivered_keys.insert(key)
    {
        let parts = attachment.list_parts().map(|(part, _)| PartRecord::new(part)).collect();
        record_event(run, key, AttachmentEvent::Described { parts });
    }
}

/// Has the online subscriber `member` fetch the file in `message`, if there is one.
pub(super) fn start_fetch(run: &Arc<Run>, member: MemberIndex, message: &Message) {
    let Some(attachment) = Attachment::from_payload(&message.payload) else { return };
    let (key, mut state) = (decode_payload(&message.payload), run.attachments.lock_state());
    if !state.senders.contains(&(key, member)) {
        state.fetched.entry(key).or_insert_with(|| (member, attachment.clone()));
        record_start(run, key, member, false);
        let shared_run = run.clone();
        run.spawn_task(async move { fetch_file(&shared_run, key, member, &attachment, false).await });
    }
}

/// Fetches files again once `start_ms` has come, evenly from all that have been delivered by then.
pub(super) async fn repeat_fetches(run: Arc<Run>, start_ms: TimeMs) -> Result<()> {
    run.clock.sleep_until(start_ms).await;
    let files = {
        let fetched = &run.attachments.lock_state().fetched;
        let files = fetched.iter().step_by(fetched.len().div_ceil(MAX_REPEAT_COUNT).max(1));
        Vec::from_iter(files.map(|(&key, (member, attachment))| (key, *member, attachment.clone())))
    };
    files.iter().for_each(|&(key, member, _)| record_start(&run, key, member, true));
    let fetches = stream::iter(files).map(|(key, member, attachment)| {
        let run = run.clone();
        async move { fetch_file(&run, key, member, &attachment, true).await }
    });
    fetches.buffer_unordered(REPEAT_CONCURRENCY).try_collect().await
}

fn record_start(run: &Run, key: MessageKey, member: MemberIndex, is_repeat: bool) {
    record_event(run, key, AttachmentEvent::FetchStarted { member, is_repeat, time_ms: run.clock.get_time_ms() });
}

async fn fetch_file(
    run: &Run,
    key: MessageKey,
    member: MemberIndex,
    attachment: &Attachment,
    is_repeat: bool,
) -> Result<()> {
    let directory = TempDir::new_in(create_directory(run)?)?;
    let result = download_file(&run.subscribers.phones[&member].client, attachment, &directory).await;
    let time_ms = run.clock.get_time_ms();
    let failure = match result {
        Ok(path) if fs_err::read(&path)? == encode_payload(key, attachment.byte_count as usize) => None,
        Ok(_) => Some("its content differs".into()),
        Err(error @ (Error::AttachmentLost | Error::DownloadFailed(_))) => Some(error.to_string()),
        Err(error) => return Err(error.into()),
    };
    record_event(run, key, AttachmentEvent::FetchEnded { member, is_repeat, time_ms, failure });
    Ok(())
}

async fn download_file(client: &Client, attachment: &Attachment, directory: &TempDir) -> Result<PathBuf, Error> {
    loop {
        match client.start_download(attachment, directory.path()) {
            Err(Error::LimitReached { .. }) => tokio::time::sleep(super::RETRY_DELAY).await,
            id => return client.wait_for_download(id?).await,
        }
    }
}
