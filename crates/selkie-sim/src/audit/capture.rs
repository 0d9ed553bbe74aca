//! The file in which one relay process records for the audit. It is read only by the run that wrote it.

use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Result;
use prost::Message;
use selkie_protocol::wire::{self, peer_frame, validation_message};
use selkie_protocol::{Ballot, RelayId};
use serde::{Deserialize, Serialize};

use super::subjects::{Prefix, get_prefix};

const CAPTURE_DIRECTORY: &str = "audit";
/// What one process writes at most for each [`Category`].
const MAX_CATEGORY_BYTES: usize = 16 << 20;

/// Each has its own size limit, so that none displaces another.
#[derive(Clone, Copy)]
pub enum Category {
    /// Frames about followed messages.
    Watched,
    Registration,
    Publish,
    ForwardedRequest,
    DirectRead,
    OtherRequest,
    Shard,
    /// Any other frames.
    Sampled,
    OwnLog,
    DependencyLog,
}

/// One observation, at a Unix time in milliseconds by the machine's true clock.
#[derive(Deserialize, Serialize)]
pub struct Entry {
    pub time_ms: u64,
    pub content: Content,
}

#[derive(Deserialize, Serialize)]
pub enum Content {
    LogLine(Vec<u8>),
    /// An encoded `PeerFrame` that the relay sent.
    SentFrame(Vec<u8>),
    /// An encoded `StreamOpen` that the relay received from the proxy or second hop with this id, and so can decrypt.
    Request {
        proxy_id: u32,
        request: Vec<u8>,
    },
    /// The relay, as a fanout, registered these tag prefixes with a store.
    Registration(Vec<u8>),
    /// The relay, as a store, received the write of the followed message with this nullifier.
    ReceivedWrite(Vec<u8>),
    /// The relay, as a second hop, received a publish or a shard's read from the proxy with this id.
    ForwardedRequest {
        proxy_id: u32,
        sealed_prefix: SealedPrefix,
    },
    /// The relay, as a proxy, sent this read to its store without a second hop.
    DirectRead(SealedPrefix),
    /// The relay, as a store, passed a token of a followed message to a forwarder.
    SentToken {
        nullifier: Prefix,
        forwarder_id: u32,
    },
}

/// The start of a sealed request, which is random and the same on each of its links.
pub type SealedPrefix = [u8; 8];

impl Entry {
    /// Returns a request that the relay got as a second hop, and its proxy.
    pub fn find_forwarded_request(&self) -> Option<(SealedPrefix, RelayId)> {
        let Content::ForwardedRequest { proxy_id, sealed_prefix } = self.content else { return None };
        Some((sealed_prefix, RelayId(proxy_id)))
    }

    pub fn find_direct_read(&self) -> Option<SealedPrefix> {
        if let Content::DirectRead(sealed_prefix) = self.content { Some(sealed_prefix) } else { None }
    }

    /// Returns the first token of a sent write.
    pub fn find_token(&self) -> Option<Prefix> {
        let Content::SentFrame(bytes) = &self.content else { return None };
        get_prefix(&get_envelope(&wire::PeerFrame::decode(&bytes[..]).ok()?)?.tokens)
    }

    /// Returns the ballot of a sent vote request or vote.
    pub fn find_ballot(&self) -> Option<Ballot> {
        let Content::SentFrame(bytes) = &self.content else { return None };
        Ballot::from_wire(get_ballot(&wire::PeerFrame::decode(&bytes[..]).ok()?)).ok()
    }
}

fn get_ballot(frame: &wire::PeerFrame) -> Option<&wire::Ballot> {
    let peer_frame::Body::Validation(message) = frame.body.as_ref()? else { return None };
    match message.body.as_ref()? {
        validation_message::Body::VoteRequest(request) => request.ballot.as_ref(),
        validation_message::Body::Vote(vote) => vote.ballot.as_ref(),
        validation_message::Body::VoteRefusal(refusal) => refusal.ballot.as_ref(),
        _ => None,
    }
}

/// Returns the envelope of a write.
pub fn get_envelope(frame: &wire::PeerFrame) -> Option<&wire::Envelope> {
    let peer_frame::Body::Write(write) = frame.body.as_ref()? else { return None };
    write.message.as_ref()?.envelope.as_ref()
}

/// Returns the nullifier of a frame that is about one message.
pub fn get_nullifier(frame: &wire::PeerFrame) -> Option<&[u8]> {
    get_envelope(frame).map(|envelope| &envelope.nullifier[..]).or_else(|| Some(&get_ballot(frame)?.nullifier))
}

/// Appends entries to a new file. Each start of a relay has its own, because a kill can tear the last entry.
pub struct CaptureWriter {
    file: BufWriter<std::fs::File>,
    written_bytes: [usize; Category::DependencyLog as usize + 1],
}

impl CaptureWriter {
    pub fn create(relay_directory: &Path) -> Result<Self> {
        let directory = relay_directory.join(CAPTURE_DIRECTORY);
        fs_err::create_dir_all(&directory)?;
        let (file, _) = tempfile::Builder::new().prefix("capture-").tempfile_in(directory)?.keep()?;
        Ok(Self { file: BufWriter::with_capacity(64 << 10, file), written_bytes: Default::default() })
    }

    pub fn has_room(&self, category: Category) -> bool {
        self.written_bytes[category as usize] < MAX_CATEGORY_BYTES
    }

    /// A failed write only lowers the number of cases that the report shows as judged.
    pub fn append_entry(&mut self, category: Category, entry: &Entry) {
        let bytes = postcard::to_stdvec(entry).expect("an entry is serializable");
        self.written_bytes[category as usize] += bytes.len();
        let _ = self.file.write_all(&bytes);
    }

    pub fn flush(&mut self) {
        let _ = self.file.flush();
    }
}

/// Returns the complete entries of all starts of a relay, in order of time.
pub fn load_entries(relay_directory: &Path) -> Result<Vec<Entry>> {
    let (directory, mut entries) = (relay_directory.join(CAPTURE_DIRECTORY), Vec::<Entry>::new());
    if !directory.exists() {
        return Ok(entries);
    }
    for file in fs_err::read_dir(directory)? {
        let bytes = fs_err::read(file?.path())?;
        let mut rest = &bytes[..];
        while let Ok((entry, remainder)) = postcard::take_from_bytes(rest) {
            entries.push(entry);
            rest = remainder;
        }
    }
    entries.sort_by_key(|entry| entry.time_ms);
    Ok(entries)
}
