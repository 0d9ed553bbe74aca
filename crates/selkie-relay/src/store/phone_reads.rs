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

enum QueuedRead {
    Sealed(SealedRequest),
    Started(Responder, Box<Lookup>),
}

pub(super) struct PhoneReads {
    queue: FairQueue<RelayId, QueuedRead>,
    /// Whether a slice is running, and its request unless that was cancelled.
    running: Option<Option<Responder>>,
}

impl PhoneReads {
    pub fn new() -> Self {
        Self { queue: FairQueue::new(MAX_QUEUED_READS), running: None }
    }

    pub fn queue_request(&mut self, context: &mut Context, request: SealedRequest) {
        self.queue_read(context, request.key.proxy, QueuedRead::Sealed(request));
    }

    fn queue_read(&mut self, context: &mut Context, proxy: RelayId, read: QueuedRead) {
        let reject = || Rejection::new(RejectionCode::Overloaded, format!("{MAX_QUEUED_READS} reads are queued"));
        match self.queue.push(proxy, read) {
            Some(QueuedRead::Sealed(request)) => request.refuse(context, reject()),
            Some(QueuedRead::Started(responder, _)) => responder.refuse(context, reject()),
            None => {}
        }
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
            self.queue_read(context, responder.key.proxy, QueuedRead::Started(responder, lookup));
        }
    }

    /// Drops the requests of `proxy` for which `is_cancelled` holds.
    pub fn cancel_reads(&mut self, proxy: RelayId, is_cancelled: impl Fn(StreamKey) -> bool) {
        self.queue.retain_from(proxy, |read| match read {
            QueuedRead::Sealed(SealedRequest { key, .. }) | QueuedRead::Started(Responder { key, .. }, _) => {
                !is_cancelled(*key)
            }
        });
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
