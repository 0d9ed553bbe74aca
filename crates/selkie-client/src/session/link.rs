//! Concurrent requests over one connection.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::{self, client_frame, proxy_frame, reply};
use selkie_protocol::{Directory, Rejection, RelayInfo, ReplyOpener, RequestKind, seal_request};
use selkie_transport::{FrameSender, TransportError};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::error::reject_unexpected_reply;
use crate::progress::{Downloads, ProxyConnection};
use crate::view::ClockOffset;
use crate::{Environment, NetworkView, Result};

/// How long a connection attempt, or a request with one reply, may take.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// With this many unread replies to one request, the session stops reading its connection.
const MAX_UNREAD_REPLIES: usize = 16;

/// The replies to one sealed request. Dropping it cancels the request.
pub struct Replies {
    request: OpenRequest,
    opener: ReplyOpener,
}

impl Replies {
    /// Waits for the next reply, or returns `None` after the last. A refusal is an error.
    pub async fn next(&mut self) -> Result<Option<wire::Reply>> {
        if !self.request.needs_cancel {
            return Ok(None);
        }
        let body = self.request.receive_body().await;
        self.request.needs_cancel = matches!(&body, Ok(proxy_frame::Body::Reply(sealed)) if !sealed.is_last);
        let proxy_frame::Body::Reply(sealed) = body? else { return Err(reject_unexpected_reply().into()) };
        match self.opener.open_reply(&sealed.ciphertext)? {
            reply::Body::Refusal(refusal) => Err(Rejection::from(refusal).into()),
            body => Ok(Some(wire::Reply { body: Some(body) })),
        }
    }
}

impl super::Session {
    /// Sends `request` to the registry over a link of its own, with `relay` as both proxy and gateway, which hides nothing
    /// from it. A relay without the network time asks only its own replica.
    pub async fn call_registry_at(
        environment: &Environment,
        relay: &RelayInfo,
        request: &wire::RegistryRequest,
    ) -> Result<wire::RegistryResponse> {
        let (link, _reader) = Self::open_link(environment, relay, Downloads::default()).await?;
        let (sealed, opener) = seal_request(&relay.sealing_key, RequestKind::Registry, request, &mut rand::rng())?;
        let forward =
            wire::Forward { relay_id: relay.id.0, kind: RequestKind::Registry.into(), sealed, ..Default::default() };
        match link.apply_timeout(link.start_forward(forward, opener)?.next()).await?.and_then(|reply| reply.body) {
            Some(reply::Body::Registry(response)) => Ok(response),
            _ => Err(reject_unexpected_reply().into()),
        }
    }
}

/// Routes the proxy's frames to the requests that wait for them.
pub(super) struct Link {
    sender: FrameSender,
    downloads: Downloads,
    request_count: AtomicU64,
    /// `None` once the connection has ended.
    waiters: Mutex<Option<Waiters>>,
}

type Waiters = HashMap<u64, mpsc::Sender<proxy_frame::Body>>;

impl Link {
    /// Starts to read `connection`. Dropping the returned task ends it.
    pub fn start(mut connection: ProxyConnection, downloads: Downloads) -> (Arc<Self>, JoinSet<()>) {
        let waiters = Mutex::new(Some(HashMap::new()));
        let link = Arc::new(Self {
            sender: connection.frames.sender().clone(),
            downloads,
            request_count: AtomicU64::new(0),
            waiters,
        });
        let reader_link = link.clone();
        let read_frames = async move {
            while let Some(frame) = reader_link.downloads.receive_frame(&mut connection).await {
                reader_link.dispatch_frame(frame).await;
            }
            reader_link.lock_waiters().take();
        };
        (link, JoinSet::from_iter([read_frames]))
    }

    pub fn start_forward(self: &Arc<Self>, forward: wire::Forward, opener: ReplyOpener) -> Result<Replies> {
        let mut request = self.start_request(client_frame::Body::Forward(forward))?;
        request.needs_cancel = true;
        Ok(Replies { request, opener })
    }

    pub fn start_request(self: &Arc<Self>, body: client_frame::Body) -> Result<OpenRequest> {
        let request_id = self.request_count.fetch_add(1, Ordering::Relaxed) + 1;
        let (waiter, bodies) = mpsc::channel(MAX_UNREAD_REPLIES);
        self.lock_waiters().as_mut().ok_or(TransportError::Closed)?.insert(request_id, waiter);
        let request = OpenRequest { link: self.clone(), request_id, bodies, needs_cancel: false };
        self.sender.send_frame(&wire::ClientFrame { request_id, body: Some(body) })?;
        Ok(request)
    }

    pub async fn apply_timeout<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        self.downloads.apply_timeout(REQUEST_TIMEOUT, request).await?
    }

    async fn dispatch_frame(&self, frame: wire::ProxyFrame) {
        let waiter = self.lock_waiters().as_ref().and_then(|waiters| waiters.get(&frame.request_id).cloned());
        if let Some((waiter, body)) = waiter.zip(frame.body) {
            // It fails only if the request was dropped in the meantime.
            let _ = waiter.send(body).await;
        }
    }

    pub async fn fetch_view(
        self: &Arc<Self>,
        environment: &Environment,
        held_directory: &Arc<Directory>,
    ) -> Result<(NetworkView, ClockOffset)> {
        let sent_time = environment.clock.get_time();
        let request = wire::GetView { directory_hash: Bytes::copy_from_slice(held_directory.hash()) };
        let body = self.apply_timeout(self.start_request(client_frame::Body::GetView(request))?.receive_body()).await?;
        let proxy_frame::Body::View(view) = body else { return Err(reject_unexpected_reply().into()) };
        let offset = ClockOffset::measure(&view, sent_time, environment.clock.get_time());
        Ok((NetworkView::verify(environment, &view, held_directory)?, offset))
    }

    fn lock_waiters(&self) -> MutexGuard<'_, Option<Waiters>> {
        self.waiters.lock().expect("no panic occurs while the waiters are locked")
    }
}

pub(super) struct OpenRequest {
    link: Arc<Link>,
    request_id: u64,
    bodies: mpsc::Receiver<proxy_frame::Body>,
    needs_cancel: bool,
}

impl OpenRequest {
    pub async fn receive_body(&mut self) -> Result<proxy_frame::Body> {
        match self.bodies.recv().await.ok_or(TransportError::Closed)? {
            proxy_frame::Body::Refusal(refusal) => Err(Rejection::from(refusal).into()),
            body => Ok(body),
        }
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        if let Some(waiters) = self.link.lock_waiters().as_mut() {
            waiters.remove(&self.request_id);
        }
        if self.needs_cancel {
            let body = Some(client_frame::Body::Cancel(wire::Cancel {}));
            // On a closed connection there is nothing left to cancel.
            let _ = self.link.sender.send_frame(&wire::ClientFrame { request_id: self.request_id, body });
        }
    }
}
