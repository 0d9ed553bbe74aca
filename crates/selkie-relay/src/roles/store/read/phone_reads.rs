//! Serves phones' `Read` requests, in slices and fairly among proxies. Within a proxy's queue, those of low priority
//! run last and are shed first.

use selkie_protocol::wire::{self, reply};
use selkie_protocol::{Rejection, RejectionCode, RelayId};

use super::lookup::{LogGeneration, Lookup, SLICE_STEPS, StoreView};
use crate::Lane;
use crate::common::context::Context;
use crate::common::entry::MAX_PAGE_BYTES;
use crate::common::fair_queue::FairQueue;
use crate::common::stream::{Responder, SealedRequest, StreamKey};
use crate::roles::shared::stores::MAX_SHORT_READ_BYTES;
use crate::roles::store::Completion;

/// Reads that wait for a slice, started ones included.
const MAX_QUEUED_READS: usize = 256;
/// Bounds the queue's memory.
const MAX_QUEUED_LARGE_READS: usize = MAX_QUEUED_READS / 4;
/// Most reads name a few prefixes, and one slice for each would cost more than their lookups. Each takes the event loop
/// a decryption and perhaps a signature.
const MAX_SLICE_READS: usize = 16;
const MAX_REGULAR_READ_BYTES: usize = 64 * 1024;

/// Each proxy has one queue for each class.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ReadClass {
    /// Over [`MAX_REGULAR_READ_BYTES`].
    Large,
    Regular,
    /// The first slice of a read of up to [`MAX_SHORT_READ_BYTES`].
    Short,
}

enum QueuedRead {
    Sealed(SealedRequest),
    Started(Responder, QueuePosition, Box<Lookup>),
}

/// Where the further slices of a read wait.
#[derive(Clone, Copy)]
struct QueuePosition {
    class: ReadClass,
    is_low_priority: bool,
}

impl QueuedRead {
    fn get_next_position(&self) -> QueuePosition {
        match self {
            Self::Sealed(request) => QueuePosition {
                class: classify_request(request).min(ReadClass::Regular),
                is_low_priority: request.is_low_priority,
            },
            Self::Started(_, position, _) => *position,
        }
    }
}

fn classify_request(request: &SealedRequest) -> ReadClass {
    match request.sealed.len() {
        length if length > MAX_REGULAR_READ_BYTES => ReadClass::Large,
        length if length > MAX_SHORT_READ_BYTES => ReadClass::Regular,
        _ => ReadClass::Short,
    }
}

pub(crate) struct PhoneReads {
    queue: FairQueue<(RelayId, ReadClass), QueuedRead>,
    /// For each read of the running slice, its request and next position unless that was cancelled.
    running: Vec<Option<(Responder, QueuePosition)>>,
}

impl PhoneReads {
    pub fn new() -> Self {
        Self { queue: FairQueue::new(MAX_QUEUED_READS), running: Vec::new() }
    }

    pub fn queue_request(&mut self, context: &mut Context, request: SealedRequest) {
        let source = (request.key.proxy, classify_request(&request));
        self.queue_read(context, source, QueuedRead::Sealed(request));
        if source.1 == ReadClass::Large {
            let shed = self.queue.shed_excess(source, MAX_QUEUED_LARGE_READS, |(_, class)| class == ReadClass::Large);
            self.refuse_read(context, shed);
        }
    }

    fn queue_read(&mut self, context: &mut Context, source: (RelayId, ReadClass), read: QueuedRead) {
        let is_low_priority = |read: &QueuedRead| read.get_next_position().is_low_priority;
        let can_overtake = !is_low_priority(&read);
        let shed = self.queue.push_before(source, read, |other| can_overtake && is_low_priority(other));
        self.refuse_read(context, shed);
    }

    fn refuse_read(&self, context: &mut Context, read: Option<QueuedRead>) {
        match read {
            Some(QueuedRead::Sealed(request)) => request.refuse(context, self.reject_overload()),
            Some(QueuedRead::Started(responder, ..)) => responder.refuse(context, self.reject_overload()),
            None => {}
        }
    }

    fn reject_overload(&self) -> Rejection {
        Rejection::new(RejectionCode::Overloaded, format!("{} reads are queued", self.queue.len()))
    }

    /// Starts the next slice unless one is running.
    pub fn start_slice(&mut self, context: &mut Context, generation: LogGeneration, get_view: impl Fn() -> StoreView) {
        if !self.running.is_empty() {
            return;
        }
        let (mut lookups, mut step_count) = (Vec::new(), 0);
        while lookups.len() < MAX_SLICE_READS
            && step_count < SLICE_STEPS
            && let Some(read) = self.queue.pop()
        {
            let position = read.get_next_position();
            let Some((responder, lookup)) = open_read(context, read, generation) else { continue };
            step_count += lookup.count_max_steps();
            self.running.push(Some((responder, position)));
            lookups.push(*lookup);
        }
        if lookups.is_empty() {
            return;
        }
        let view = get_view();
        context.spawn(Lane::Reads, move |services| {
            let (mut message_bytes, mut failure) = (0, None);
            for lookup in &mut lookups {
                failure = lookup.run_slice(&services.storage, &view).err();
                message_bytes += lookup.count_message_bytes();
                if failure.is_some() || message_bytes >= MAX_PAGE_BYTES {
                    break;
                }
            }
            Completion::PhoneSliceRead(lookups, failure)
        });
    }

    pub fn finish_slice(&mut self, context: &mut Context, lookups: Vec<Lookup>) {
        for (running, mut lookup) in std::mem::take(&mut self.running).into_iter().zip(lookups) {
            let Some((mut responder, position)) = running else { continue };
            for message in lookup.take_messages() {
                responder.send(context, reply::Body::Delivery(message));
            }
            if lookup.is_finished() {
                responder.finish(context, reply::Body::Listing(lookup.into_listing()));
            } else {
                let source = (responder.key.proxy, position.class);
                self.queue_read(context, source, QueuedRead::Started(responder, position, Box::new(lookup)));
            }
        }
    }

    /// Drops the requests of `proxy` for which `is_cancelled` holds.
    pub fn cancel_reads(&mut self, proxy: RelayId, is_cancelled: impl Fn(StreamKey) -> bool) {
        let is_kept = |read: &QueuedRead| match read {
            QueuedRead::Sealed(SealedRequest { key, .. }) | QueuedRead::Started(Responder { key, .. }, ..) => {
                !is_cancelled(*key)
            }
        };
        for class in [ReadClass::Large, ReadClass::Regular, ReadClass::Short] {
            self.queue.retain_from((proxy, class), is_kept);
        }
        for running in &mut self.running {
            running.take_if(|(responder, _)| responder.key.proxy == proxy && is_cancelled(responder.key));
        }
    }
}

/// Returns the read's state, or refuses it.
fn open_read(context: &mut Context, read: QueuedRead, generation: LogGeneration) -> Option<(Responder, Box<Lookup>)> {
    let (request, responder) = match read {
        QueuedRead::Started(responder, _, lookup) => return Some((responder, lookup)),
        QueuedRead::Sealed(request) => request.open::<wire::Read>(context)?,
    };
    match Lookup::from_read(request, context.id, generation) {
        Ok(lookup) => Some((responder, Box::new(lookup))),
        Err(rejection) => {
            responder.refuse(context, rejection);
            None
        }
    }
}
