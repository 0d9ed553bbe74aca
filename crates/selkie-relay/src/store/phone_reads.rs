//! Serves phones' `Read` requests, in slices and fairly among proxies.

use selkie_protocol::wire::{self, reply};
use selkie_protocol::{Rejection, RejectionCode, RelayId};

use super::Completion;
use super::lookup::{LogGeneration, Lookup, StoreView};
use crate::Lane;
use crate::context::Context;
use crate::fair_queue::FairQueue;
use crate::stream::{Responder, SealedRequest, StreamKey};

/// Reads that wait for a slice, started ones included.
const MAX_QUEUED_READS: usize = 256;
/// Bounds the queue's memory.
const MAX_QUEUED_LARGE_READS: usize = MAX_QUEUED_READS / 4;
const MAX_REGULAR_READ_BYTES: usize = 64 * 1024;
const MAX_SHORT_READ_BYTES: usize = 4096;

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
    Started(Responder, ReadClass, Box<Lookup>),
}

fn classify_request(request: &SealedRequest) -> ReadClass {
    match request.sealed.len() {
        length if length > MAX_REGULAR_READ_BYTES => ReadClass::Large,
        length if length > MAX_SHORT_READ_BYTES => ReadClass::Regular,
        _ => ReadClass::Short,
    }
}

pub(super) struct PhoneReads {
    queue: FairQueue<(RelayId, ReadClass), QueuedRead>,
    /// Whether a slice is running, and its request and next class unless that was cancelled.
    running: Option<Option<(Responder, ReadClass)>>,
}

impl PhoneReads {
    pub fn new() -> Self {
        Self { queue: FairQueue::new(MAX_QUEUED_READS), running: None }
    }

    pub fn queue_request(&mut self, context: &mut Context, request: SealedRequest) {
        let source = (request.key.proxy, classify_request(&request));
        let mut shed = self.queue.push(source, QueuedRead::Sealed(request));
        self.refuse_read(context, shed);
        if source.1 == ReadClass::Large {
            shed = self.queue.shed_excess(source, MAX_QUEUED_LARGE_READS, |(_, class)| class == ReadClass::Large);
            self.refuse_read(context, shed);
        }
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
        while self.running.is_none()
            && let Some(read) = self.queue.pop()
        {
            let class = match &read {
                QueuedRead::Sealed(request) => classify_request(request).min(ReadClass::Regular),
                QueuedRead::Started(_, class, _) => *class,
            };
            let Some((responder, mut lookup)) = open_read(context, read, generation) else { continue };
            self.running = Some(Some((responder, class)));
            let view = get_view();
            context.spawn(Lane::Reads, move |services| {
                let error = lookup.run_slice(&services.storage, &view).err();
                Completion::PhoneSliceRead(lookup, error)
            });
        }
    }

    pub fn finish_slice(&mut self, context: &mut Context, mut lookup: Box<Lookup>) {
        let Some((mut responder, class)) = self.running.take().flatten() else { return };
        for message in lookup.take_messages() {
            responder.send(context, reply::Body::Delivery(message));
        }
        if lookup.is_finished() {
            responder.finish(context, reply::Body::Listing(lookup.into_listing()));
        } else {
            let shed = self.queue.push((responder.key.proxy, class), QueuedRead::Started(responder, class, lookup));
            self.refuse_read(context, shed);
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
        if let Some(running) = &mut self.running {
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
    match Lookup::from_read(request, generation) {
        Ok(lookup) => Some((responder, Box::new(lookup))),
        Err(rejection) => {
            responder.refuse(context, rejection);
            None
        }
    }
}
