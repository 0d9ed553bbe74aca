//! Takes files from their first part to their message.
//!
//! One chat's files go in order. Among chats, the file with the fewest missing bytes goes first. Only the parts with a quorum
//! of receipts are saved, so after a restart each other part takes another id.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{
    Directory, Epoch, MAX_PART_BYTES, Part, PartLayout, PartName, RelayId, RequestKind, Roster, Timestamp,
    count_shards, wire,
};
use selkie_rln::Nullifier;

use super::last_proxy::{EXCLUSION_PERIODS, LastProxy, list_message_relays};
use super::links::{AVOIDANCE_PERIOD, Conflict, Links, MAX_OPEN_BYTES, ShardReply};
use super::open_part::OpenPart;
use super::pools::draw_stores;
use crate::attachment::coding::{count_part_bytes, encode_shards};
use crate::attachment::count_content_bytes;
use crate::attachment::source::read_part;
use crate::core::connections::Connections;
use crate::core::context::Context;
use crate::destination::Destination;
use crate::store::PendingUpload;
use crate::{Error, NetworkView, Result};

/// The most parts that wait for their certificate or for the uplink. Each takes 1 MB.
const MAX_QUEUED_PARTS: usize = 4;
/// Beyond the first, only as many wait as the uplink takes in this time. Further ones could miss their epoch's freeze.
const QUEUE_TIME: Duration = Duration::from_secs(2);
/// Before the next id, after parts in a row that have found no quorum.
const FAILURE_DELAYS: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(120);

#[derive(Default)]
pub struct Uploads {
    /// Oldest first.
    files: Vec<PendingUpload>,
    /// Oldest first.
    parts: Vec<OpenPart>,
    avoided_until: BTreeMap<RelayId, Timestamp>,
    /// Those of the newest view.
    marked_ids: Vec<RelayId>,
    failure_count: u32,
    resume_time: Timestamp,
    /// The size of the smallest part among those failures. Stores refuse the largest first, so a smaller one does not wait.
    failed_part_bytes: usize,
    /// In bytes per second.
    uplink_rate: Option<usize>,
    /// The current epoch and the transfer proxy of the next part, while that may take an id.
    proxy: Option<(Epoch, RelayId)>,
    /// The destination of each file's message, by its sequence number.
    destinations: BTreeMap<i64, Destination>,
    /// The results of [`list_message_relays`], by sequence number and epoch.
    message_relays: BTreeMap<(i64, Epoch), BTreeSet<RelayId>>,
    last_proxies: Vec<LastProxy>,
    /// The destinations of the files whose last part has just started.
    announcements: Vec<Destination>,
}

impl Uploads {
    pub(super) fn reload(&mut self, context: &Context) -> Result<()> {
        let sequences = context.store.list_sendable_uploads()?;
        self.parts.retain(|part| part.has_quorum() || sequences.contains(&part.upload_sequence));
        let mut loaded = BTreeMap::from_iter(self.files.drain(..).map(|file| (file.sequence, file)));
        for sequence in sequences {
            let file = loaded
                .remove(&sequence)
                .map_or_else(|| context.store.load_pending_upload(sequence), |file| Ok(Some(file)))?;
            self.files.extend(file);
        }
        (self.destinations, self.message_relays) = Default::default();
        for file in &self.files {
            let destination = context.store.find_destination(&file.chat)?;
            self.destinations.extend(destination.map(|destination| (file.sequence, destination)));
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.parts.is_empty()
    }

    pub fn list_last_proxies(&self) -> &[LastProxy] {
        &self.last_proxies
    }

    /// Returns the transfer proxy of the part that [`Self::start_part`] would start.
    pub fn get_next_proxy(&self) -> Option<RelayId> {
        self.proxy.map(|(_, proxy_id)| proxy_id)
    }

    /// Returns the destinations for which the sender is to prepare an id, because a file's message will soon need it.
    pub fn take_announcements(&mut self) -> Vec<Destination> {
        std::mem::take(&mut self.announcements)
    }

    /// Returns how many parts could take an id of `epoch` now.
    pub fn count_ready_parts(&self, epoch: Epoch) -> usize {
        let queue_bytes = self.uplink_rate.map_or(2 * MAX_PART_BYTES, |rate| rate * QUEUE_TIME.as_secs() as usize);
        let max_count = (1 + queue_bytes / (2 * MAX_PART_BYTES)).min(MAX_QUEUED_PARTS);
        let room = max_count.saturating_sub(self.parts.iter().filter(|part| part.has_unsent_shard()).count());
        let unstarted = self.files.iter().flat_map(|file| self.list_unstarted(file));
        unstarted.take(if self.proxy.is_some_and(|(proxy_epoch, _)| proxy_epoch == epoch) { room } else { 0 }).count()
    }

    /// Encodes the next part for the id with `nullifier`. Returns `None` if too few stores are reachable, or the file has
    /// changed.
    pub fn start_part(
        &mut self,
        context: &mut Context,
        connections: &mut Connections,
        roster: &Roster,
        (epoch, nullifier): (Epoch, Nullifier),
    ) -> Result<Option<Part>> {
        let Some((file, proxy_id)) = self.find_next_file().zip(self.get_next_proxy()) else { return Ok(None) };
        let (sequence, unstarted) = (file.sequence, Vec::from_iter(self.list_unstarted(file)));
        let open = self.parts.iter().filter(|part| part.upload_sequence == sequence).map(|part| &part.location);
        let now = context.now;
        let rank = |relay_id| {
            let has_failed = self.avoided_until.get(&relay_id).is_some_and(|&time| now < time);
            (connections.is_unreachable(relay_id), relay_id == proxy_id, has_failed)
        };
        let others = file.locations.iter().flatten().chain(open);
        let store_ids =
            draw_stores(roster, (epoch, unstarted.len() - 1), others, &self.marked_ids, &mut context.rng, rank);
        let part_index = unstarted[0];
        let content_bytes = count_content_bytes(file.byte_count, part_index);
        let layout = PartLayout::new(count_shards(roster), count_part_bytes(content_bytes))?;
        if store_ids.iter().filter(|&&store_id| !connections.is_unreachable(store_id)).count() < layout.receipt_quorum()
        {
            connections.view.invalidate();
            self.record_failure(context, (sequence, layout), "too few relays are reachable to store a part")?;
            return Ok(None);
        }
        let content = match read_part(&file.path, file.byte_count, part_index, &file.part_hashes[part_index]) {
            Ok(content) => content,
            Err(error) => {
                context.store.fail_upload(file.uid, &error.to_string())?;
                context.revision += 1;
                context.wake_at(now);
                return self.reload(context).map(|()| None);
            }
        };
        let shards = encode_shards(layout, file.key.encrypt_part(part_index, (epoch, &nullifier), &content));
        let built = Part::build(epoch, layout, &store_ids, shards);
        if unstarted.len() == 1 {
            self.record_proxy(sequence, epoch, proxy_id);
            self.announcements.extend(self.destinations.get(&sequence).cloned());
            // The next file can need another proxy.
            self.proxy = None;
            context.wake_at(now);
        }
        Ok(Some(
            self.parts
                .push_mut(OpenPart::new((sequence, part_index), nullifier, built, &store_ids, self.failure_count))
                .part,
        ))
    }

    fn find_next_file(&self) -> Option<&PendingUpload> {
        let unfinished = self.files.iter().filter(|file| self.list_unstarted(file).next().is_some());
        let heads = unfinished.clone().filter(|file| {
            unfinished.clone().find(|other| other.chat == file.chat).is_some_and(|head| head.sequence == file.sequence)
        });
        heads.min_by_key(|file| {
            self.list_unstarted(file).map(|index| count_content_bytes(file.byte_count, index)).sum::<usize>()
        })
    }

    /// Notes that `relay_id` carries the latest shard of the file `sequence`.
    fn record_proxy(&mut self, sequence: i64, epoch: Epoch, relay_id: RelayId) {
        let file = self.files.iter().find(|file| file.sequence == sequence);
        if let Some((&PendingUpload { uid, .. }, destination)) = file.zip(self.destinations.get(&sequence).cloned()) {
            self.last_proxies.retain(|proxy| proxy.uid != uid);
            self.last_proxies.push(LastProxy { uid, destination, relay_id, epoch, end_time: None });
        }
    }

    pub fn has_part(&self, name: PartName) -> bool {
        self.parts.iter().any(|part| part.part.name == name)
    }

    /// Makes the part `name` take another id.
    pub fn abandon_part(&mut self, name: PartName) {
        self.parts.retain(|part| part.part.name != name);
    }

    /// Lets the shards of the part `name` leave.
    pub fn record_certificate(&mut self, name: PartName, certificate: wire::Certificate) {
        if let Some(part) = self.parts.iter_mut().find(|part| part.part.name == name) {
            part.certificate = Some(certificate);
        }
    }

    /// Handles `reply` if it concerns an upload, and otherwise returns it.
    pub(super) fn handle_reply(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        reply: ShardReply,
    ) -> Result<Option<ShardReply>> {
        let Some((index, part)) =
            self.parts.iter_mut().find_map(|part| Some((part.find_request(reply.request_id)?, part)))
        else {
            return Ok(Some(reply));
        };
        let had_quorum = part.has_quorum();
        if let Some(store_id) = part.handle_outcome(context, directory, index, reply.outcome) {
            self.avoided_until.insert(store_id, context.now + AVOIDANCE_PERIOD);
        }
        if let Some(file) = self.files.iter_mut().find(|file| file.sequence == part.upload_sequence)
            && !had_quorum
            && part.has_quorum()
        {
            file.locations[part.part_index] = Some(part.location.clone());
            context.store.save_upload_part(file, part.part_index)?;
            context.revision += 1;
            self.failure_count = 0;
        }
        Ok(None)
    }

    /// Returns whether a message has entered the outbox.
    pub(super) fn advance(
        &mut self,
        context: &mut Context,
        connections: &Connections,
        view: &NetworkView,
        links: &mut Links,
    ) -> Result<bool> {
        self.marked_ids.clone_from(&view.checkpoint.marked_relay_ids);
        self.send_shards(context, connections, links);
        self.remove_ended_parts(context, connections)?;
        let has_queued = self.finish_files(context, view)?;

        let epoch = context.get_network_time().epoch();
        self.message_relays.retain(|(_, other), _| *other >= epoch.previous());
        let is_smaller = |file: &PendingUpload| {
            self.list_unstarted(file)
                .all(|index| count_part_bytes(count_content_bytes(file.byte_count, index)) < self.failed_part_bytes)
        };
        let file = self.find_next_file().filter(|file| context.is_due(self.resume_time) || is_smaller(file));
        let sequence = file.map(|file| file.sequence);
        let link_index = sequence.and_then(|sequence| {
            context.is_network_time_due(epoch.end_time());
            self.require_link(context, connections, links, (sequence, epoch), &[])
        });
        self.proxy = link_index.map(|index| (epoch, links[index].proxy_id));
        Ok(has_queued)
    }

    /// Returns the index of the link for a part of the file `sequence` in `epoch`, which has `store_ids`.
    fn require_link(
        &mut self,
        context: &mut Context,
        connections: &Connections,
        links: &mut Links,
        (sequence, epoch): (i64, Epoch),
        store_ids: &[RelayId],
    ) -> Option<usize> {
        let (directory, destination) = (connections.view.directory(), self.destinations.get(&sequence));
        let message_relays = self.message_relays.entry((sequence, epoch)).or_insert_with(|| {
            destination.map(|destination| list_message_relays(directory, epoch, destination)).unwrap_or_default()
        });
        let find_conflict =
            |id| Conflict { stores_part: store_ids.contains(&id), has_related_role: message_relays.contains(&id) };
        let open = self.parts.iter().filter(|part| part.part.epoch == epoch);
        links.require_link(
            context,
            connections,
            (epoch, RequestKind::ShardWrite),
            find_conflict,
            open.flat_map(|part| part.location.list_stores()),
        )
    }

    fn send_shards(&mut self, context: &mut Context, connections: &Connections, links: &mut Links) {
        // The index of each part whose link is ready, and that of the link.
        let mut routes = Vec::new();
        for index in 0..self.parts.len() {
            let OpenPart { upload_sequence, part, ref location, .. } = self.parts[index];
            let store_ids = Vec::from_iter(location.list_stores());
            let link_index = self.require_link(context, connections, links, (upload_sequence, part.epoch), &store_ids);
            routes.extend(
                link_index.filter(|&index| links.is_ready(context, index)).map(|link_index| (index, link_index)),
            );
        }
        while links.has_room(RequestKind::ShardWrite, MAX_OPEN_BYTES) {
            let due = routes.iter().filter_map(|&(index, link_index)| {
                let ((is_spare, failure_count), shard_index) = self.parts[index].find_due_shard(context)?;
                Some(((is_spare, self.parts[index].part.epoch, failure_count), index, link_index, shard_index))
            });
            let Some(((is_spare, epoch, _), index, link_index, shard_index)) = due.min() else { return };
            // Each link has a window of its own, so they take turns on the uplink.
            let is_other_uploading = (links.list_links().enumerate())
                .any(|(other_index, other)| other_index != link_index && other.connections().is_uploading());
            let link = &mut links[link_index];
            self.uplink_rate = link.connections().estimate_uplink_rate().or(self.uplink_rate);
            if is_other_uploading || !link.connections().has_shard_window(context) {
                return;
            }
            self.parts[index].send_shard(context, connections.view.directory(), link, shard_index);
            if !is_spare {
                self.record_proxy(self.parts[index].upload_sequence, epoch, link.proxy_id);
            }
        }
    }

    fn remove_ended_parts(&mut self, context: &mut Context, connections: &Connections) -> Result<()> {
        let now = context.now;
        let is_working = |relay_id| {
            !connections.is_unreachable(relay_id) && self.avoided_until.get(&relay_id).is_none_or(|&time| now >= time)
        };
        let has_ended = |part: &mut OpenPart| {
            let relays =
                connections.view.directory().get_roster(part.part.epoch).into_iter().flat_map(|roster| roster.relays());
            // One more than a quorum, because the transfer proxy is no store.
            let has_other_stores =
                relays.filter(|relay| is_working(relay.id)).nth(part.part.layout.receipt_quorum()).is_some();
            part.is_settled() || part.has_failed(has_other_stores) || context.is_network_time_due(part.get_end_time())
        };
        for part in Vec::from_iter(self.parts.extract_if(.., has_ended)).into_iter().filter(|part| !part.has_quorum()) {
            // Parts that were under way together show one failure.
            if part.earlier_failure_count >= self.failure_count {
                let cause =
                    part.refusal.map_or("the link is too slow to store a part within its epoch".into(), |refusal| {
                        refusal.to_string()
                    });
                self.record_failure(context, (part.upload_sequence, part.part.layout), &cause)?;
            }
        }
        Ok(())
    }

    fn record_failure(
        &mut self,
        context: &mut Context,
        (sequence, layout): (i64, PartLayout),
        refusal: &str,
    ) -> Result<()> {
        let earlier_bytes = if self.failure_count == 0 { usize::MAX } else { self.failed_part_bytes };
        self.failed_part_bytes = layout.part_bytes().min(earlier_bytes);
        self.failure_count += 1;
        self.resume_time = context.get_retry_time(self.failure_count, FAILURE_DELAYS);
        self.proxy = None;
        context.wake_at(self.resume_time);
        if self.failure_count > 1 {
            context.store.defer_upload(sequence, refusal)?;
            context.revision += 1;
        }
        Ok(())
    }

    /// Queues the messages of the files whose shards have all been tried, and whose parts all have a quorum.
    fn finish_files(&mut self, context: &mut Context, view: &NetworkView) -> Result<bool> {
        // Readers must have time to fetch every part, so one that a long pause has aged is stored again.
        let retention = context.environment.network.parameters().shard_retention();
        let min_time = view.checkpoint.time - retention / 3;
        let (mut index, file_count) = (0, self.files.len());
        while let Some(file) = self.files.get_mut(index) {
            for location in &mut file.locations {
                location.take_if(|location| location.get_epoch().freeze_time() < min_time);
            }
            let file = &self.files[index];
            let is_finished = file.locations.iter().all(Option::is_some)
                && self.parts.iter().all(|part| part.upload_sequence != file.sequence || !part.has_unsent_shard())
                && self.files[..index].iter().all(|earlier| earlier.chat != file.chat);
            let finish_upload = || {
                // The user can have edited a part since it was read.
                let check_part = |(index, hash)| read_part(&file.path, file.byte_count, index, hash).map(drop);
                if let Err(error) = file.part_hashes.iter().enumerate().try_for_each(check_part) {
                    return context.store.fail_upload(file.uid, &error.to_string());
                }
                // The message can wait in the outbox too, and must not be accepted once readers would lack that time.
                let epoch = file.locations.iter().flatten().map(|location| location.get_epoch()).min();
                // A repeat has readers who lack the file, and is useful as long as its parts are.
                let deadlines = [retention * 2 / 3, retention].map(|age| epoch.unwrap_or_default().freeze_time() + age);
                context.store.finish_upload(file, context.get_network_time(), deadlines)
            };
            match is_finished.then(finish_upload) {
                // The outbox is full, and each message that leaves it causes a pass.
                None | Some(Err(Error::LimitReached { .. })) => index += 1,
                Some(result) => {
                    let uid = result.map(|()| self.files.remove(index).uid)?;
                    for proxy in self.last_proxies.iter_mut().filter(|proxy| proxy.uid == uid) {
                        proxy.end_time = Some(context.now + context.draw_duration(EXCLUSION_PERIODS));
                    }
                }
            }
        }
        let is_pending = |uid| self.files.iter().any(|file| file.uid == uid);
        self.last_proxies.retain(|proxy| proxy.end_time.map_or(is_pending(proxy.uid), |time| context.now < time));
        context.revision += (file_count - self.files.len()) as u64;
        Ok(self.files.len() < file_count)
    }

    /// Returns the indices of the parts of `file` that are neither stored nor open.
    fn list_unstarted<'a>(&'a self, file: &'a PendingUpload) -> impl Iterator<Item = usize> + Clone + 'a {
        (0..file.locations.len()).filter(|&index| {
            file.locations[index].is_none()
                && self.parts.iter().all(|part| (part.upload_sequence, part.part_index) != (file.sequence, index))
        })
    }
}
