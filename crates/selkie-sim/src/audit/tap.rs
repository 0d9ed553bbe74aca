//! The audit's part of a relay process: it captures log lines of every level, and frames in plaintext.
//!
//! Frames about followed messages are captured in full. Everything else is sampled for each log statement and each kind
//! of frame, ever more sparsely, so that rare kinds are all seen and frequent ones cost next to nothing.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::io;
use std::mem::{Discriminant, discriminant};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::SystemTime;

use anyhow::{Context, Result};
use prost::Message;
use selkie_protocol::push::TOKEN_BYTES;
use selkie_protocol::wire::{self, fanout_message, peer_frame, store_message, validation_message};
use selkie_protocol::{Reassembler, RelayId, RequestKind, Timestamp};
use selkie_transport::FrameLimits;
use tracing::callsite::Identifier;
use tracing::{Metadata, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::filter::dynamic_filter_fn;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::fmt::format::FmtSpan;
use tracing_subscriber::registry::LookupSpan;

use super::capture::{CaptureWriter, Category, Content, Entry, SealedPrefix, get_envelope, get_nullifier};
use super::subjects::{Prefix, Watchlist, get_prefix};

const MAX_LINE_BYTES: usize = 16 << 10;

/// What is counted and sampled separately.
#[derive(PartialEq, Eq, Hash)]
enum Source {
    OwnStatement(Identifier),
    DependencyStatement(Identifier),
    SentFrame(Option<Discriminant<peer_frame::Body>>),
    SentValidation(Option<Discriminant<validation_message::Body>>),
    SentToStore(Option<Discriminant<store_message::Body>>),
    SentToFanout(Option<Discriminant<fanout_message::Body>>),
    Request(RequestKind),
}

impl Source {
    fn from_statement(metadata: &Metadata) -> Self {
        match metadata.target().starts_with("selkie") {
            true => Self::OwnStatement(metadata.callsite()),
            false => Self::DependencyStatement(metadata.callsite()),
        }
    }

    fn from_frame(frame: &wire::PeerFrame) -> Self {
        match &frame.body {
            Some(peer_frame::Body::Validation(message)) => {
                Self::SentValidation(message.body.as_ref().map(discriminant))
            }
            Some(peer_frame::Body::Store(message)) => Self::SentToStore(message.body.as_ref().map(discriminant)),
            Some(peer_frame::Body::Fanout(message)) => Self::SentToFanout(message.body.as_ref().map(discriminant)),
            body => Self::SentFrame(body.as_ref().map(discriminant)),
        }
    }

    fn get_category(&self) -> Category {
        match self {
            Self::OwnStatement(_) => Category::OwnLog,
            Self::DependencyStatement(_) => Category::DependencyLog,
            Self::Request(RequestKind::Publish) => Category::Publish,
            Self::Request(RequestKind::ShardWrite | RequestKind::ShardRead) => Category::Shard,
            Self::Request(_) => Category::OtherRequest,
            _ => Category::Sampled,
        }
    }

    /// Returns how many occurrences are captured each time that their count doubles.
    fn get_density(&self) -> u64 {
        match self {
            Self::OwnStatement(_) => 4096,
            // Only a decryption would show which are the followed members', and it would distort the relay's CPU time.
            Self::Request(RequestKind::Publish) => 16384,
            Self::Request(RequestKind::Subscribe | RequestKind::ShardWrite | RequestKind::ShardRead) => 1024,
            Self::Request(RequestKind::Read | RequestKind::Registry) => 256,
            Self::DependencyStatement(_) => 4,
            _ => 16,
        }
    }
}

/// Identifies a read on its way to a second hop if `is_to_hop`, and else to its store.
fn find_read(frame: &wire::PeerFrame, is_to_hop: bool) -> Option<SealedPrefix> {
    let Some(peer_frame::Body::StreamOpen(request)) = &frame.body else { return None };
    let is_match = request.kind() == RequestKind::Read && request.next_relay_id.is_some() == is_to_hop;
    request.sealed.first_chunk().copied().filter(|_| is_match)
}

/// Captures what one relay process logs, sends and is asked.
#[derive(Clone)]
pub struct Tap(Arc<Mutex<State>>);

struct State {
    network_directory: PathBuf,
    watchlist: Option<Watchlist>,
    writer: CaptureWriter,
    counts: HashMap<Source, u64>,
    /// A frame that goes to a whole group is captured once.
    last_watched_frame: wire::PeerFrame,
    reassembler: Reassembler<Link>,
    /// The reads that the relay has got as a second hop, and not passed on yet.
    hop_reads: HashSet<SealedPrefix>,
    /// The nullifier of each token that the relay has got in the write of a followed message, and not passed on yet.
    watched_tokens: HashMap<Prefix, Prefix>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Link {
    To(RelayId),
    From(RelayId),
    /// The fragments of shards interleave with the others.
    BulkFrom(RelayId),
}

impl State {
    /// Counts an occurrence, and returns whether to capture it.
    fn draw_sample(&mut self, source: Source) -> bool {
        let (category, density) = (source.get_category(), source.get_density());
        let count = self.counts.entry(source).or_default();
        *count += 1;
        count.is_multiple_of(((1 << count.ilog2()) / density).max(1)) && self.writer.has_room(category)
    }

    fn append_content(&mut self, category: Category, content: Content) {
        if self.writer.has_room(category) {
            self.writer.append_entry(category, &Entry { time_ms: Timestamp::from(SystemTime::now()).0, content });
        }
    }

    /// Returns `frame`, or for a fragment the frame that it completes.
    fn reassemble_frame<'a>(&mut self, link: Link, frame: &'a wire::PeerFrame) -> Option<Cow<'a, wire::PeerFrame>> {
        let (link, fragment) = match (link, &frame.body) {
            (link, Some(peer_frame::Body::Fragment(fragment))) => (link, fragment),
            (Link::From(sender), Some(peer_frame::Body::BulkFragment(fragment))) => (Link::BulkFrom(sender), fragment),
            // Its receiver captures the request, and a reply is sealed to the phone.
            (_, Some(peer_frame::Body::BulkFragment(_))) => return None,
            _ => return Some(Cow::Borrowed(frame)),
        };
        self.reassembler.add_fragment(link, fragment).ok()?.map(Cow::Owned)
    }

    fn is_watched(&self, value: &[u8]) -> bool {
        self.watchlist.as_ref().is_some_and(|watchlist| watchlist.contains(value))
    }
}

impl Tap {
    /// Starts a capture beside the relay's `config_file`.
    pub fn create(config_file: &Path) -> Result<Self> {
        let relay_directory = config_file.parent().context("the configuration file has no directory")?;
        Ok(Self(Arc::new(Mutex::new(State {
            network_directory: relay_directory.join(".."),
            watchlist: None,
            writer: CaptureWriter::create(relay_directory)?,
            counts: HashMap::new(),
            last_watched_frame: wire::PeerFrame::default(),
            reassembler: Reassembler::new(FrameLimits::PEER.max_inbound_frame_bytes),
            hop_reads: HashSet::new(),
            watched_tokens: HashMap::new(),
        }))))
    }

    /// Returns a log layer that takes events and spans of every level and crate.
    pub fn build_log_layer<S: Subscriber + for<'a> LookupSpan<'a>>(&self) -> impl Layer<S> + use<S> {
        let tap = self.clone();
        let filter =
            dynamic_filter_fn(move |metadata, _| tap.lock_state().draw_sample(Source::from_statement(metadata)));
        let layer = tracing_subscriber::fmt::layer().with_ansi(false).without_time().with_span_events(FmtSpan::NEW);
        layer.with_writer(self.clone()).with_filter(filter)
    }

    /// Sees a frame that the relay sends.
    pub fn observe_sent_frame(&self, receiver: RelayId, frame: &wire::PeerFrame) {
        let mut state = self.lock_state();
        let frame = state.reassemble_frame(Link::To(receiver), frame);
        let Some(frame) = frame.as_deref() else { return };
        if get_nullifier(frame).is_some_and(|nullifier| state.is_watched(nullifier)) {
            if state.last_watched_frame != *frame {
                state.last_watched_frame = frame.clone();
                state.append_content(Category::Watched, Content::SentFrame(frame.encode_to_vec()));
            }
            return;
        }
        if let Some(peer_frame::Body::Store(message)) = &frame.body
            && let Some(store_message::Body::Register(registration)) = &message.body
        {
            state.append_content(Category::Registration, Content::Registration(registration.prefixes.to_vec()));
        }
        if let Some(sealed_prefix) = find_read(frame, false).filter(|prefix| !state.hop_reads.remove(prefix)) {
            state.append_content(Category::DirectRead, Content::DirectRead(sealed_prefix));
        }
        if let Some(peer_frame::Body::Tokens(batch)) = &frame.body {
            for token in batch.tokens.chunks(TOKEN_BYTES).filter_map(get_prefix) {
                if let Some(nullifier) = state.watched_tokens.remove(&token) {
                    state.append_content(Category::Watched, Content::SentToken { nullifier, forwarder_id: receiver.0 });
                }
            }
        }
        if state.draw_sample(Source::from_frame(frame)) {
            state.append_content(Category::Sampled, Content::SentFrame(frame.encode_to_vec()));
        }
    }

    /// Sees a frame that the relay receives. Its sender captures it too, but cannot read a sealed request.
    pub fn observe_received_frame(&self, sender: RelayId, frame: &wire::PeerFrame) {
        let mut state = self.lock_state();
        let frame = state.reassemble_frame(Link::From(sender), frame);
        let Some(frame) = frame.as_deref() else { return };
        if let Some(wire::Envelope { nullifier, tokens, .. }) = get_envelope(frame)
            && state.is_watched(nullifier)
        {
            state.append_content(Category::Watched, Content::ReceivedWrite(nullifier.to_vec()));
            let tokens = tokens.chunks(TOKEN_BYTES).filter_map(|token| get_prefix(token).zip(get_prefix(nullifier)));
            state.watched_tokens.extend(tokens);
        }
        state.hop_reads.extend(find_read(frame, true));
        let Some(peer_frame::Body::StreamOpen(request)) = &frame.body else { return };
        if request.next_relay_id.is_some()
            && matches!(request.kind(), RequestKind::Publish | RequestKind::ShardRead)
            && let Some(&sealed_prefix) = request.sealed.first_chunk()
        {
            let content = Content::ForwardedRequest { proxy_id: sender.0, sealed_prefix };
            state.append_content(Category::ForwardedRequest, content);
        }
        if request.next_relay_id.is_none() && state.draw_sample(Source::Request(request.kind())) {
            let content = Content::Request { proxy_id: sender.0, request: request.encode_to_vec() };
            state.append_content(Source::Request(request.kind()).get_category(), content);
        }
    }

    /// Writes out what is captured, and reads the watchlist once it exists. Call it a few times per second.
    pub fn synchronize(&self) {
        let mut state = self.lock_state();
        state.writer.flush();
        if state.watchlist.is_none() {
            state.watchlist = Watchlist::load(&state.network_directory);
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panics while it holds the tap")
    }
}

/// Takes one formatted log line in each `write`.
pub struct LineWriter<'a>(&'a Tap, Category);

impl<'a> MakeWriter<'a> for Tap {
    type Writer = LineWriter<'a>;

    fn make_writer(&'a self) -> Self::Writer {
        LineWriter(self, Category::OwnLog)
    }

    fn make_writer_for(&'a self, metadata: &Metadata) -> Self::Writer {
        LineWriter(self, Source::from_statement(metadata).get_category())
    }
}

impl io::Write for LineWriter<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.0.lock_state().append_content(self.1, Content::LogLine(line[..line.len().min(MAX_LINE_BYTES)].to_vec()));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
