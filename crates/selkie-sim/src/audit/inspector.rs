//! Reduces what one relay left behind to a [`Sample`].

use std::collections::{BTreeSet, HashMap, HashSet};

use prost::Message;
use selkie_client::Invite;
use selkie_protocol::wire::{self, peer_frame, validation_message};
use selkie_protocol::{Ballot, Epoch, InboxSignature, PartName, RelayId, RelayKeys, RequestKind, Tag, open_request};

use super::capture::{Content, Entry, SealedPrefix, get_nullifier};
use super::fields::list_fields;
use super::push::{MIN_SCATTERING_RELAYS, TokenScanner, inspect_gateway};
use super::sample::{Arrival, Evidence, Mention, MessageSlot, Sample, Trace};
use super::scanner::{Hit, Scanner};
use super::subjects::{Subjects, TagIndex, get_prefix, index_tags};
use crate::history::{ChannelIndex, MemberIndex, RelayIndex, TimeMs, get_part_id};

/// A long field is compared in pieces this far apart: one for each coordinate of a proof.
const PIECE_STRIDE: usize = 48;
const MAX_PIECES: usize = 8;
/// In a file, a value is beside a message if it is this close to one of the message's identifiers.
const NEIGHBORHOOD_BYTES: usize = 512;
/// A log line is beside a message if the message's coordinator wrote it this close to the arrival.
const NEIGHBORHOOD_MS: TimeMs = 250;

/// The inputs for one relay.
pub struct RelayEvidence<'a> {
    pub relay: RelayIndex,
    pub keys: &'a RelayKeys,
    /// In order of time.
    pub entries: Vec<Entry>,
    pub standard_error: Vec<u8>,
    pub metrics: Option<String>,
    /// The name and contents of each file in the data directory.
    pub files: Vec<(String, Vec<u8>)>,
}

/// Knows what to look for.
pub struct Inspector<'a> {
    subjects: &'a Subjects,
    /// Of every channel, followed or not.
    tags: TagIndex,
    binary_scanner: Scanner,
    text_scanner: Scanner,
    /// The proxy of each publish and shard's read that a second hop has received.
    pub origin_proxies: HashMap<SealedPrefix, RelayId>,
    /// The reads that a proxy has sent to their store itself.
    pub direct_reads: HashSet<SealedPrefix>,
    pub token_scanner: TokenScanner,
}

impl<'a> Inspector<'a> {
    /// `channels` are all of the run. `ballots` are those in the captures that will be inspected.
    pub fn new(
        subjects: &'a Subjects,
        channels: &[(ChannelIndex, Invite)],
        ballots: impl IntoIterator<Item = Ballot>,
    ) -> Self {
        let (binary_scanner, text_scanner) = Scanner::build_pair(subjects, ballots);
        Self {
            subjects,
            tags: index_tags(channels, &subjects.epochs),
            binary_scanner,
            text_scanner,
            origin_proxies: HashMap::new(),
            direct_reads: HashSet::new(),
            token_scanner: TokenScanner::default(),
        }
    }

    pub fn inspect_gateway(&self, files: &[(String, Vec<u8>)], log: &[u8]) -> Sample {
        inspect_gateway([&self.binary_scanner, &self.text_scanner], files, log)
    }

    pub fn inspect_relay(&self, evidence: &RelayEvidence) -> Sample {
        let mut inspection = Inspection {
            inspector: self,
            relay: evidence.relay,
            sample: Sample::default(),
            logged_mentions: Vec::new(),
            subscriptions: HashSet::new(),
        };
        evidence.entries.iter().for_each(|entry| inspection.inspect_entry(entry, evidence.keys));
        inspection.attach_logged_mentions();
        inspection.count_subscriptions();
        for line in evidence.standard_error.split_inclusive(|byte| *byte == b'\n') {
            inspection.inspect_line(Evidence::LogLine, line);
        }
        for line in evidence.metrics.iter().flat_map(|page| page.lines()) {
            inspection.inspect_line(Evidence::MetricsLine, line.as_bytes());
        }
        evidence.files.iter().for_each(|(name, contents)| inspection.inspect_file(name, contents));
        inspection.sample
    }
}

struct Inspection<'a> {
    inspector: &'a Inspector<'a>,
    relay: RelayIndex,
    sample: Sample,
    /// In order of time.
    logged_mentions: Vec<(TimeMs, Mention)>,
    /// The proxy, epoch, channels and followed inbox of each request that the relay got as a fanout or witness.
    subscriptions: HashSet<(RelayId, Epoch, BTreeSet<ChannelIndex>, Option<MemberIndex>)>,
}

impl Inspection<'_> {
    fn inspect_entry(&mut self, entry: &Entry, keys: &RelayKeys) {
        let subjects = self.inspector.subjects;
        let time_ms = entry.time_ms as TimeMs - subjects.start_time.0 as TimeMs;
        match &entry.content {
            Content::LogLine(line) => {
                let hits = self.inspect_line(Evidence::LogLine, line);
                self.logged_mentions.extend(list_mentions(&hits).map(|mention| (time_ms, mention)));
            }
            Content::SentFrame(bytes) => self.inspect_frame(bytes, time_ms),
            Content::Request { proxy_id, request } => _ = self.inspect_request(RelayId(*proxy_id), request, keys),
            Content::ForwardedRequest { .. } | Content::DirectRead(_) => {}
            Content::ReceivedWrite(nullifier) => {
                if let Some(slot) = self.inspector.subjects.find_slot(nullifier) {
                    let relay = self.relay;
                    self.get_trace(slot).stores.insert(relay);
                }
            }
            Content::SentToken { nullifier, forwarder_id } => {
                if let Some((slot, forwarder)) =
                    subjects.find_slot(nullifier).zip(subjects.find_relay(RelayId(*forwarder_id)))
                    && subjects.relays.len() >= MIN_SCATTERING_RELAYS
                {
                    let store = self.relay;
                    self.get_trace(slot).forwarders.entry(store).or_default().insert(forwarder);
                }
            }
            Content::Registration(prefixes) => {
                let fanout = (self.relay, subjects.relays[self.relay as usize].1);
                for (channel, epoch) in
                    prefixes.as_chunks().0.iter().filter_map(|prefix| self.inspector.tags.get(prefix))
                {
                    self.sample.fanouts.entry((epoch.0, *channel)).or_default().insert(fanout);
                }
            }
        }
    }

    /// Text may hold no private value at all.
    fn inspect_line(&mut self, evidence: Evidence, line: &[u8]) -> Vec<(usize, Hit)> {
        let hits = self.inspector.text_scanner.find_hits(line);
        let leak = hits.iter().find(|(_, hit)| !matches!(hit, Hit::Mention(_)));
        let describe = |(_, hit): &(_, Hit)| {
            format!("{} is in the line {:.120?}", hit.describe(), String::from_utf8_lossy(line).trim_end())
        };
        self.record_case(evidence, leak.map(describe));
        hits
    }

    /// Binary data may hold commitments, or messages, but not both, and never a key, a handle or an address.
    fn inspect_data(&mut self, evidence: Evidence, name: &str, data: &[u8]) -> Vec<(usize, Hit)> {
        let hits = self.inspector.binary_scanner.find_hits(data);
        let has_message = hits
            .iter()
            .any(|(_, hit)| matches!(hit, Hit::Message(_) | Hit::Reservation(_) | Hit::Tag(_) | Hit::InboxTag(_)));
        let leak = hits.iter().find_map(|(_, hit)| match hit {
            Hit::Secret(_) | Hit::ChannelKey(_) | Hit::InboxKey(_) | Hit::Handle(_) | Hit::Address(_) => {
                Some(format!("{} is in {name}", hit.describe()))
            }
            Hit::Commitment(_) if has_message => Some(format!("{} is beside a message in {name}", hit.describe())),
            _ => None,
        });
        self.record_case(evidence, leak);
        hits
    }

    fn record_case(&mut self, evidence: Evidence, finding: Option<String>) {
        let search = self.sample.searches.entry(evidence).or_default();
        search.judged_count += 1;
        search.add_findings(finding.map(|finding| format!("relay {}: {finding}", self.relay)));
    }

    /// A value belongs to the record of the nearest message before or after it. It counts only once for a member, whose
    /// messages can be adjacent in an index.
    fn inspect_file(&mut self, name: &str, contents: &[u8]) {
        let hits = self.inspect_data(Evidence::File, name, contents);
        if self.inspector.token_scanner.has_match(contents) {
            self.record_case(Evidence::File, Some(format!("a push token is in {name}")));
        }
        let get_message =
            |&(offset, hit): &(usize, Hit)| if let Hit::Message(slot) = hit { Some((offset, slot)) } else { None };
        let messages: Vec<_> = hits.iter().filter_map(get_message).collect();
        for (offset, hit) in hits {
            let Hit::Mention(mention) = hit else { continue };
            let (before, after) = messages.split_at(messages.partition_point(|&(other, _)| other < offset));
            let mut neighbors = Vec::from_iter(before.last().into_iter().chain(after.first()));
            neighbors.retain(|(other, _)| other.abs_diff(offset) <= NEIGHBORHOOD_BYTES);
            neighbors.dedup_by_key(|(_, slot)| slot.member);
            for &(_, slot) in neighbors {
                self.get_trace(slot).mentions.insert(mention);
            }
        }
    }

    fn inspect_frame(&mut self, bytes: &[u8], time_ms: TimeMs) {
        let hits = self.inspect_data(Evidence::Frame, "a frame that it sent", bytes);
        // A power cut can damage the end of a capture.
        let frame = wire::PeerFrame::decode(bytes).unwrap_or_default();
        if let Some(peer_frame::Body::Tokens(_)) = frame.body {
            let leak = hits.iter().find(|(_, hit)| !matches!(hit, Hit::Mention(_)));
            self.record_case(Evidence::Frame, leak.map(|(_, hit)| format!("{} is beside a token", hit.describe())));
        }
        if let Some(peer_frame::Body::Validation(message)) = &frame.body
            && let Some(validation_message::Body::ReservationRequest(request)) = &message.body
        {
            request.reservations.iter().for_each(|reservation| self.inspect_reservation(reservation));
        }
        let Some(slot) = get_nullifier(&frame).and_then(|nullifier| self.inspector.subjects.find_slot(nullifier))
        else {
            return;
        };
        self.record_fields(slot, "PeerFrame", bytes);
        let epoch_start_ms =
            Epoch(slot.epoch).start_time().0 as TimeMs - self.inspector.subjects.start_time.0 as TimeMs;
        let (relay, subjects) = (self.relay, self.inspector.subjects);
        let find_relay = |relay_id| subjects.find_relay(RelayId(relay_id));
        let trace = self.get_trace(slot);
        match frame.body {
            Some(peer_frame::Body::Validation(message)) => match message.body {
                Some(validation_message::Body::VoteRequest(request)) => {
                    trace.mentions.extend(request.attester.and_then(find_relay).map(Mention::Attester));
                    let epoch_offset_ms = time_ms - epoch_start_ms;
                    trace.arrival.get_or_insert(Arrival { time_ms, epoch_offset_ms, coordinator: relay });
                }
                Some(validation_message::Body::Vote(_)) => _ = trace.signers.insert(relay),
                _ => {}
            },
            Some(peer_frame::Body::Write(write)) => {
                trace.mentions.extend(find_relay(write.entry_store).map(Mention::EntryStore));
                trace.mentions.extend(write.attester.and_then(find_relay).map(Mention::Attester));
                let envelope = write.message.and_then(|message| message.envelope);
                trace.payload_bytes = envelope.map_or(0, |envelope| envelope.payload.len());
            }
            _ => {}
        }
    }

    /// Opens a sealed request with the relay's key. Returns `None` if a hostile client made it undecryptable.
    fn inspect_request(&mut self, proxy_id: RelayId, bytes: &[u8], keys: &RelayKeys) -> Option<()> {
        let (request, subjects) = (wire::StreamOpen::decode(bytes).ok()?, self.inspector.subjects);
        let plaintext = match request.kind() {
            RequestKind::Publish => {
                let publish: wire::Publish = open_plaintext(keys, &request)?;
                let plaintext = publish.encode_to_vec();
                publish.reservation.iter().for_each(|reservation| self.inspect_reservation(reservation));
                let nullifier = publish.envelope.map(|it| it.nullifier).or(publish.part.map(|it| it.nullifier));
                if let Some(slot) = nullifier.and_then(|nullifier| subjects.find_slot(&nullifier)) {
                    self.record_fields(slot, "Publish", &plaintext);
                    let origin_id = self.inspector.origin_proxies.get(request.sealed.first_chunk()?).copied();
                    let mentions = &mut self.get_trace(slot).mentions;
                    mentions.extend(subjects.find_relay(origin_id.unwrap_or(proxy_id)).map(Mention::Proxy));
                    mentions.extend(origin_id.and(subjects.find_relay(proxy_id)).map(Mention::SecondHop));
                }
                plaintext
            }
            RequestKind::Read => {
                let read: wire::Read = open_plaintext(keys, &request)?;
                if let Some(inbox) = &read.inbox {
                    let has_second_hop = !self.inspector.direct_reads.contains(request.sealed.first_chunk()?);
                    let finding =
                        [(!has_second_hop, "shows its proxy"), (!read.prefixes.is_empty(), "names other tags")]
                            .into_iter()
                            .find_map(|(is_found, leak)| {
                                is_found.then(|| format!("a read of an inbox in epoch {} {leak}", inbox.epoch))
                            });
                    self.record_case(Evidence::InboxRead, finding);
                }
                let queries = read.decode_queries(keys.relay_id()).ok()?;
                let tags = queries.iter().filter_map(|(_, prefix)| subjects.tags.get(prefix.as_bytes()));
                self.sample.reads.push(tags.map(|(channel, epoch)| (*channel, epoch.0)).collect());
                read.encode_to_vec()
            }
            RequestKind::Subscribe => {
                let subscribe: wire::Subscribe = open_plaintext(keys, &request)?;
                self.inspect_subscription(proxy_id, &subscribe);
                subscribe.encode_to_vec()
            }
            RequestKind::Tree => open_plaintext::<wire::GetTree>(keys, &request)?.encode_to_vec(),
            RequestKind::Registry => open_plaintext::<wire::RegistryRequest>(keys, &request)?.encode_to_vec(),
            RequestKind::Pass => open_plaintext::<wire::PassRequest>(keys, &request)?.encode_to_vec(),
            RequestKind::ShardWrite => {
                let write: wire::ShardWrite = open_plaintext(keys, &request)?;
                let (plaintext, proxy) = (write.encode_to_vec(), subjects.find_relay(proxy_id)?);
                self.sample.shard_proxies.insert((get_part_id(&PartName::from_bytes(&write.part?.name).ok()?), proxy));
                if let Some(slot) = subjects.find_slot(&write.nullifier) {
                    self.record_fields(slot, "ShardWrite", &plaintext);
                    self.get_trace(slot).mentions.insert(Mention::TransferProxy(proxy));
                }
                plaintext
            }
            RequestKind::ShardRead => {
                let read: wire::ShardRead = open_plaintext(keys, &request)?;
                let origin_id = self.inspector.origin_proxies.get(request.sealed.first_chunk()?).copied();
                let proxy = subjects.find_relay(origin_id.unwrap_or(proxy_id))?;
                self.sample.shard_proxies.insert((get_part_id(&PartName::from_bytes(&read.name).ok()?), proxy));
                read.encode_to_vec()
            }
            RequestKind::Unspecified => return None,
        };
        self.inspect_data(Evidence::Frame, "a request that it decrypted", &[bytes, &plaintext].concat());
        Some(())
    }

    /// A reservation must not identify its message, and its fields are judged like those of the message.
    fn inspect_reservation(&mut self, reservation: &wire::Reservation) {
        let bytes = reservation.encode_to_vec();
        let mut finding = None;
        for (_, hit) in self.inspector.binary_scanner.find_hits(&bytes) {
            match hit {
                Hit::Reservation(slot) => self.record_fields(slot, "Reservation", &bytes),
                Hit::Message(_) | Hit::Tag(_) | Hit::InboxTag(_) => {
                    finding = Some(format!("{} is in a reservation", hit.describe()))
                }
                _ => {}
            }
        }
        self.record_case(Evidence::Frame, finding);
    }

    /// A request to a fanout or a witness may name the tags of only one epoch.
    fn inspect_subscription(&mut self, proxy_id: RelayId, request: &wire::Subscribe) {
        let prefixes = request.tags.chunks(Tag::BYTES).filter_map(get_prefix);
        let prefixes = prefixes.chain(request.witness_prefixes.as_chunks().0.iter().copied());
        let (channels, mut epochs): (BTreeSet<_>, BTreeSet<_>) =
            prefixes.filter_map(|prefix| self.inspector.tags.get(&prefix).copied()).unzip();
        let (epoch, signature) =
            (Epoch(request.epoch), InboxSignature::decode_optional(&request.inbox_signature).ok().flatten());
        let inbox = signature.and_then(|signature| {
            self.inspector.subjects.inbox_tags.get(&signature.compute_claimed_tag(epoch)).copied()
        });
        epochs.extend(inbox.map(|_| epoch));
        if epochs.len() > 1 {
            self.record_case(Evidence::Frame, Some(format!("a subscription has tags of {} epochs", epochs.len())));
        }
        self.subscriptions.extend(epochs.first().map(|&epoch| (proxy_id, epoch, channels, inbox)));
    }

    fn count_subscriptions(&mut self) {
        let subscriptions = std::mem::take(&mut self.subscriptions);
        for (proxy_id, epoch, channels, inbox) in &subscriptions {
            self.record_case(Evidence::Subscription, None);
            if subscriptions.contains(&(*proxy_id, epoch.previous(), channels.clone(), *inbox)) {
                self.record_case(Evidence::RepeatedSubscription, None);
            }
        }
    }

    fn record_fields(&mut self, slot: MessageSlot, message_name: &str, encoded: &[u8]) {
        for (name, value) in list_fields(message_name, encoded) {
            let hits = self.inspector.binary_scanner.find_hits(&value);
            let pieces = value.chunks(PIECE_STRIDE).take(MAX_PIECES).filter_map(get_prefix).map(u64::from_le_bytes);
            // Zeros pad the tree of every part.
            let pieces = Vec::from_iter(pieces.filter(|&piece| piece != 0 || name != "Shard.path"));
            let trace = self.get_trace(slot);
            trace.mentions.extend(list_mentions(&hits));
            trace.values.entry(name).or_default().extend(pieces);
        }
    }

    /// A line needs no identifier to be about a message: its time is enough.
    fn attach_logged_mentions(&mut self) {
        for trace in self.sample.traces.values_mut() {
            let Some(Arrival { time_ms, .. }) = trace.arrival else { continue };
            let start = self.logged_mentions.partition_point(|(logged_ms, _)| *logged_ms < time_ms - NEIGHBORHOOD_MS);
            let nearby = self.logged_mentions[start..]
                .iter()
                .take_while(|(logged_ms, _)| *logged_ms <= time_ms + NEIGHBORHOOD_MS);
            trace.mentions.extend(nearby.map(|(_, mention)| *mention));
        }
    }

    fn get_trace(&mut self, slot: MessageSlot) -> &mut Trace {
        self.sample.traces.entry(slot).or_default()
    }
}

fn list_mentions(hits: &[(usize, Hit)]) -> impl Iterator<Item = Mention> {
    hits.iter().filter_map(|(_, hit)| if let Hit::Mention(mention) = hit { Some(*mention) } else { None })
}

fn open_plaintext<T: Message + Default>(keys: &RelayKeys, request: &wire::StreamOpen) -> Option<T> {
    open_request(keys, request.kind(), &request.sealed, &mut rand::rng()).ok().map(|(plaintext, _)| plaintext)
}
