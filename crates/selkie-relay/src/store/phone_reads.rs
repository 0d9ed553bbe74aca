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
/// A larger request is refused once a quarter of the queue is in use, which bounds the queue's memory.
const MAX_REGULAR_READ_BYTES: usize = 64 * 1024;
/// Each proxy has one queue for the first slice of reads up to this size, and one for all other slices.
const MAX_SHORT_READ_BYTES: usize = 4096;

enum QueuedRead {
    Sealed(SealedRequest),
    Started(Responder, Box<Lookup>),
}

pub(super) struct PhoneReads {
    /// By proxy, and by whether the reads are short.
    queue: FairQueue<(RelayId, bool), QueuedRead>,
    /// Whether a slice is running, and its request unless that was cancelled.
    running: Option<Option<Responder>>,
}

impl PhoneReads {
    pub fn new() -> Self {
        Self { queue: FairQueue::new(MAX_QUEUED_READS), running: None }
    }

    pub fn queue_request(&mut self, context: &mut Context, request: SealedRequest) {
        if request.sealed.len() > MAX_REGULAR_READ_BYTES && self.queue.len() >= MAX_QUEUED_READS / 4 {
            return request.refuse(context, self.reject_overload());
        }
        let source = (request.key.proxy, request.sealed.len() <= MAX_SHORT_READ_BYTES);
        self.queue_read(context, source, QueuedRead::Sealed(request));
    }

    fn queue_read(&mut self, context: &mut Context, source: (RelayId, bool), read: QueuedRead) {
        match self.queue.push(source, read) {
            Some(QueuedRead::Sealed(request)) => request.refuse(context, self.reject_overload()),
            Some(QueuedRead::Started(responder, _)) => responder.refuse(context, self.reject_overload()),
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
            let Some((responder, mut lookup)) = open_read(context, read, generation) else { continue };
            self.running = Some(Some(responder));
            let view = get_view();
            context.spawn(Lane::Reads, move |services| {
                let error = lookup.run_slice(&services.storage, &view).err();
                Completion::PhoneSliceRead(lookup, error)
            });
        }
    }

    pub fn finish_slice(&mut self, context: &mut Context, mut lookup: Box<Lookup>) {
        let Some(mut responder) = self.running.take().flatten() else { return };
        for message in lookup.take_messages() {
            responder.send(context, reply::Body::Delivery(message));
        }
        if lookup.is_finished() {
            responder.finish(context, reply::Body::Listing(lookup.into_listing()));
        } else {
            self.queue_read(context, (responder.key.proxy, false), QueuedRead::Started(responder, lookup));
        }
    }

    /// Drops the requests of `proxy` for which `is_cancelled` holds.
    pub fn cancel_reads(&mut self, proxy: RelayId, is_cancelled: impl Fn(StreamKey) -> bool) {
        let is_kept = |read: &QueuedRead| match read {
            QueuedRead::Sealed(SealedRequest { key, .. }) | QueuedRead::Started(Responder { key, .. }, _) => {
                !is_cancelled(*key)
            }
        };
        for is_short in [false, true] {
            self.queue.retain_from((proxy, is_short), is_kept);
        }
        if let Some(running) = &mut self.running {
            running.take_if(|responder| responder.key.proxy == proxy && is_cancelled(responder.key));
        }
    }
}

/// Returns the read's state, or refuses it.
fn open_read(context: &mut Context, read: QueuedRead, generation: LogGeneration) -> Option<(Responder, Box<Lookup>)> {
    let (request, responder) = match read {
        QueuedRead::Started(responder, lookup) => return Some((responder, lookup)),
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
