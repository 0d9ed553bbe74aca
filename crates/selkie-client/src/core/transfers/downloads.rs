//! Takes files from their descriptor to their directory. The file with the fewest missing parts goes first, and stalled ones last.
//!
//! A file gets its name only once every part's hash has been computed in this process, and those give the descriptor's.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::io::ErrorKind;

use selkie_protocol::{EPOCH_DURATION, RelayId, RequestKind, hash_bytes};

use super::fetch::{Fetch, ReadState};
use super::links::{Conflict, Links, ShardReply};
use crate::attachment::output::{publish_file, write_part};
use crate::attachment::source::{has_content, read_part};
use crate::attachment::{Attachment, DownloadState, count_content_bytes, get_part_range, hash_file};
use crate::core::connections::Connections;
use crate::core::context::Context;
use crate::draw::compute_remaining_share;
use crate::store::{MISSING_HASH, PendingDownload};
use crate::{Error, NetworkView, Result};

/// The parts that all downloads together fetch at once, apart from one for each. A part takes up to 512 KiB.
/// With fewer, the delays before second hops limit a large download.
const MAX_FETCHES: usize = 24;
/// Apart from the rule for the carried part, a proxy avoids stores only while they leave this share of the roster's weight. The sender names those
/// stores, and could otherwise leave only a relay of its own, which would see the reader's address.
const MIN_PROXY_SHARE: f64 = 0.25;

struct ActiveDownload {
    stored: PendingDownload,
    /// Those of all parts.
    store_ids: BTreeSet<RelayId>,
    /// The parts that an earlier process has written, and that have not been read back yet.
    unchecked_indices: Vec<usize>,
    unstarted_indices: BTreeSet<usize>,
    fetches: Vec<Fetch>,
    state: DownloadState,
}

#[derive(Default)]
pub struct Downloads {
    downloads: Vec<ActiveDownload>,
    read_state: ReadState,
}

impl ActiveDownload {
    fn new(stored: PendingDownload) -> Self {
        let (unstarted, unchecked_indices): (Vec<_>, _) =
            (0..stored.part_hashes.len()).partition(|&index| stored.part_hashes[index] == MISSING_HASH);
        let unstarted_indices = unstarted.into_iter().collect();
        let store_ids = stored.attachment.parts.iter().flat_map(|(_, location)| location.list_stores()).collect();
        let (fetches, state) = (Vec::new(), DownloadState::Pending);
        Self { stored, store_ids, unchecked_indices, unstarted_indices, fetches, state }
    }

    /// Sends the reads of the fetch at `index` through a proxy that stores no part of the file, or else not that part.
    fn advance_fetch(
        &mut self,
        context: &mut Context,
        (connections, view): (&Connections, &NetworkView),
        (links, read_state): (&mut Links, &mut ReadState),
        index: usize,
    ) {
        let epoch = context.get_network_time().epoch();
        let directory = connections.view.directory();
        let can_avoid =
            |store_ids: &BTreeSet<RelayId>| compute_remaining_share(directory, epoch, store_ids) >= MIN_PROXY_SHARE;
        let avoids_all_stores = LazyCell::new(|| can_avoid(&self.store_ids));
        let find_conflict = |relay_id| Conflict {
            stores_part: self.fetches[index].has_store(relay_id),
            has_related_role: self.store_ids.contains(&relay_id) && *avoids_all_stores,
        };
        let fetched = self.fetches[index..].iter().map(|fetch| fetch.part_index);
        let next_indices = fetched.chain(self.unstarted_indices.iter().copied()).take(MAX_FETCHES);
        let avoided_parts = next_indices.scan(BTreeSet::new(), |avoided_ids, index| {
            let store_ids = self.stored.attachment.parts[index].1.list_stores();
            avoided_ids.extend(store_ids.clone());
            can_avoid(avoided_ids).then_some(store_ids)
        });
        let store_ids = avoided_parts.flatten();
        if let Some(link_index) =
            links.require_link(context, connections, (epoch, RequestKind::ShardRead), find_conflict, store_ids)
            && links.is_ready(context, link_index)
        {
            self.fetches[index].send_reads(context, &view.directory, (links, link_index), read_state);
        }
    }

    /// Fails the download, or starts it again if its partial file is gone. A copy of the home shares that file, and can have renamed or deleted it.
    fn handle_file_error(&mut self, context: &mut Context, error: &Error) -> Result<()> {
        if matches!(error, Error::File { cause, .. } if cause.kind() == ErrorKind::NotFound)
            && let Some(stored) = context.store.restart_download(self.stored.id)?
        {
            *self = Self::new(stored);
            context.revision += 1;
            context.wake_at(context.now);
        } else {
            self.state = DownloadState::Failed { detail: error.to_string() };
        }
        Ok(())
    }

    /// Writes the part that `fetch` has completed.
    fn save_part(&mut self, context: &mut Context, fetch: &Fetch) -> Result<()> {
        let (Attachment { key, byte_count, .. }, index) = (&self.stored.attachment, fetch.part_index);
        let decrypt =
            |ciphertext: Vec<u8>| key.decrypt_part(index, &ciphertext, count_content_bytes(*byte_count, index));
        let Some(content) = fetch.decode().and_then(decrypt) else {
            self.state = DownloadState::Lost;
            return Ok(());
        };
        if let Err(error) = write_part(&self.stored.partial_path, get_part_range(*byte_count, index).start, &content) {
            return self.handle_file_error(context, &error);
        }
        self.stored.part_hashes[index] = hash_bytes(&content);
        context.revision += 1;
        context.store.save_download_progress(&self.stored)
    }

    /// Does the next step that needs no network. It reads at most one part, so that texts do not wait for the disk.
    fn check_file(&mut self, context: &mut Context, view: &NetworkView) -> Result<()> {
        let PendingDownload { id, attachment, partial_path, path, part_hashes } = &mut self.stored;
        let (byte_count, parameters) = (attachment.byte_count, context.environment.network.parameters());
        let is_gone = |index: usize| {
            let (part, _) = &attachment.parts[index];
            // The time of a checkpoint is one that no relay can have advanced.
            view.checkpoint.time >= part.get_expiry_time(parameters)
                || part.epoch.start_time() > context.get_network_time().max(view.checkpoint.time) + 60 * EPOCH_DURATION
        };
        if self.fetches.iter().any(|fetch| fetch.is_lost() || is_gone(fetch.part_index))
            || self.unstarted_indices.first().is_some_and(|&index| is_gone(index))
        {
            self.state = DownloadState::Lost;
        } else if let Some(path) = path.take().filter(|path| has_content(path, byte_count, &attachment.file_hash)) {
            self.state = DownloadState::Saved { path };
        } else if let Some(index) = self.unchecked_indices.pop() {
            if read_part(partial_path, byte_count, index, &part_hashes[index]).is_err() {
                self.unstarted_indices.insert(index);
            }
            context.wake_at(context.now);
        } else if self.unstarted_indices.is_empty() && self.fetches.is_empty() {
            let record_path = |path: &_| context.store.save_download_path(*id, path);
            let is_intact = hash_file(part_hashes) == attachment.file_hash;
            self.state = match is_intact.then(|| publish_file(partial_path, &attachment.file_name, record_path)) {
                None => DownloadState::Lost,
                Some(Ok(path)) => DownloadState::Saved { path },
                Some(Err(error @ (Error::File { .. } | Error::UnknownDownload))) => {
                    return self.handle_file_error(context, &error);
                }
                Some(Err(error)) => return Err(error),
            };
        }
        Ok(())
    }
}

impl Downloads {
    pub fn reload(&mut self, context: &Context) -> Result<()> {
        let ids = context.store.list_pending_downloads()?;
        self.downloads.retain(|download| ids.contains(&download.stored.id));
        let last_id = self.downloads.iter().map(|download| download.stored.id).max();
        for id in ids.into_iter().filter(|&id| Some(id) > last_id) {
            self.downloads.extend(context.store.load_pending_download(id)?.map(ActiveDownload::new));
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.downloads.is_empty()
    }

    pub fn handle_reply(&mut self, context: &mut Context, links: &mut Links, reply: ShardReply) -> Result<()> {
        let Some((index, download)) = self.downloads.iter_mut().find_map(|download| {
            Some((download.fetches.iter().position(|fetch| fetch.has_request(reply.request_id))?, download))
        }) else {
            return Ok(());
        };
        download.fetches[index].handle_reply(context, &mut self.read_state, reply);
        if download.fetches[index].is_complete() {
            let fetch = download.fetches.remove(index);
            fetch.list_requests().for_each(|request_id| links.cancel_request(context, request_id));
            download.save_part(context, &fetch)?;
        }
        Ok(())
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        connections: &Connections,
        view: &NetworkView,
        links: &mut Links,
    ) -> Result<()> {
        for download in self.downloads.iter_mut().filter(|download| download.state == DownloadState::Pending) {
            download.check_file(context, view)?;
        }
        for download in self.downloads.extract_if(.., |download| download.state != DownloadState::Pending) {
            context.store.end_download(download.stored.id, &download.state)?;
            context.revision += 1;
        }
        if self.downloads.is_empty() {
            return Ok(());
        }
        self.downloads.sort_by_cached_key(|download| {
            let stall_level = download.fetches.iter().map(Fetch::get_stall_level).max().unwrap_or(0);
            (
                stall_level,
                download.unstarted_indices.len() + download.fetches.len(),
                download.stored.attachment.byte_count,
            )
        });
        context.is_network_time_due(context.get_network_time().epoch().end_time());
        self.read_state.restart_after_idle_period(context.now, links);
        let mut fetch_count: usize = self.downloads.iter().map(|download| download.fetches.len()).sum();
        for download in &mut self.downloads {
            for index in 0..download.fetches.len() {
                download.advance_fetch(context, (connections, view), (links, &mut self.read_state), index);
            }
            while self.read_state.has_room(links)
                && (fetch_count < MAX_FETCHES || download.fetches.is_empty())
                && let Some(part_index) = download.unstarted_indices.pop_first()
            {
                let fetch =
                    Fetch::new(context, &view.directory, part_index, &download.stored.attachment.parts[part_index]);
                if fetch.is_lost() {
                    context.wake_at(context.now);
                }
                download.fetches.push(fetch);
                download.advance_fetch(
                    context,
                    (connections, view),
                    (links, &mut self.read_state),
                    download.fetches.len() - 1,
                );
                fetch_count += 1;
            }
        }
        Ok(())
    }
}
