//! The task that establishes and reads one link to another relay.
//!
//! Either relay may dial, so a relay that restarts or is flooded links through its own outbound connections. The one
//! with the lower id picks among duplicates: the other sends a hello (an empty frame) on every connection, and uses
//! only one on which the hello is returned.

use std::{io, sync::Arc, time::Duration};

use prost::Message;
use selkie_protocol::wire::{DialBackResult, PeerFrame, peer_frame::Body};
use selkie_protocol::{Directory, RelayId, RelayInfo};
use selkie_transport::{
    BoxedStream, Connection, FrameLimits, FrameSender, PublicKey, ServerStream, TlsStream, TransportError,
    apply_dial_timeout, connect_as_phone, connect_tcp, connect_with_fallback,
};
use tokio::time::timeout;
use tracing::{debug, warn};

use super::chain_probe::{answer_probe, probe_chain};
use super::send_limiter::Socket;
use super::{Input, Shared};

/// Applies to the TCP and TLS handshakes together, and again to the hello.
const SETUP_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) const HELLO: PeerFrame = PeerFrame { body: None };

/// `file_directory` is that of the network file.
pub(super) async fn dial_link(
    shared: Arc<Shared>,
    link_id: u64,
    relay: Arc<RelayInfo>,
    file_directory: Arc<Directory>,
) {
    let (shared, public_key) = (&shared, relay.public_key.as_bytes());
    let connect = |address| async move {
        let stream = connect_tcp(address).await?;
        let address = stream.peer_addr()?;
        let stream = shared.endpoint.connect(shared.send_limiter.wrap_socket(stream), public_key).await?;
        shared.known_relays.write().record_address(public_key, address.ip());
        Ok(prepare_stream(stream.into())?)
    };
    match dial_relay(&relay, &file_directory, connect).await {
        Ok(stream) => serve_link(shared, relay.id, *public_key, link_id, stream).await,
        Err(error)
            if (error.is_version_mismatch() || error.is_lookup_failure())
                && shared.reported_relays.lock().insert(relay.id) =>
        {
            warn!(relay = relay.name, %error, "cannot link to the relay");
        }
        Err(error) => debug!(relay = %relay.id, %error, "cannot dial the relay"),
    }
    shared.input_queues.send_control(Input::DialEnded(relay.id)).await;
}

/// Calls `connect` with the addresses of `relay`, and applies the timeout.
pub(super) async fn dial_relay<'a, T, F: Future<Output = Result<T, TransportError>>>(
    relay: &'a RelayInfo,
    file_directory: &'a Directory,
    connect: impl Fn(&'a str) -> F,
) -> Result<T, TransportError> {
    let dial = connect_with_fallback(&relay.address, file_directory.get_address(relay.id), connect);
    apply_dial_timeout(&relay.address, SETUP_TIMEOUT, dial).await.ok_or(io::Error::from(io::ErrorKind::TimedOut))?
}

/// Starts no link unless `public_key` is in the directory.
pub(super) async fn serve_accepted_link(
    shared: &Shared,
    link_id: u64,
    stream: ServerStream<Socket>,
    public_key: PublicKey,
) {
    let (Ok(address), Ok(stream)) = (stream.get_ref().0.stream.peer_addr(), prepare_stream(stream.into())) else {
        return;
    };
    let relay_id = shared.known_relays.write().record_address(&public_key, address.ip());
    match relay_id {
        Some(relay_id) => serve_link(shared, relay_id, public_key, link_id, stream).await,
        None => {
            shared.metrics.failed_handshakes.inc();
            let source = shared.usage.lock().derive_source(address.ip());
            let score = shared.usage.lock().record_request(source);
            probe_chain(shared, stream, score).await;
        }
    }
}

async fn serve_link(shared: &Shared, relay_id: RelayId, public_key: PublicKey, link_id: u64, stream: BoxedStream) {
    let mut connection = Connection::new(shared.environment.wrap_link(relay_id, stream), FrameLimits::PEER);
    if let Err(error) = forward_frames(shared, relay_id, public_key, link_id, &mut connection).await {
        debug!(relay = %relay_id, %error, "the link failed");
    }
    shared.socket_groups.get_group(link_id).senders.lock().links.remove(&link_id);
    shared.input_queues.send_control(Input::LinkClosed { relay_id, link_id }).await;
}

async fn forward_frames(
    shared: &Shared,
    relay_id: RelayId,
    public_key: PublicKey,
    link_id: u64,
    connection: &mut Connection<BoxedStream>,
) -> Result<(), TransportError> {
    if shared.relay_id > relay_id {
        connection.sender().send_frame(&HELLO)?;
    }
    match timeout(SETUP_TIMEOUT, connection.receive_frame::<PeerFrame>()).await.map_err(io::Error::from)?? {
        None => return Ok(()),
        Some(PeerFrame { body: Some(Body::Chain(probe)) }) => {
            return answer_probe(shared, relay_id, probe, connection).await;
        }
        Some(_) => {}
    }
    let (group, sender) = (shared.socket_groups.get_group(link_id), connection.sender().clone());
    group.senders.lock().links.insert(link_id, (relay_id, sender.clone()));
    shared.input_queues.send_control(Input::LinkOpened { relay_id, public_key, link_id, sender }).await;
    while let Some(body) = connection.receive_body().await? {
        let (frame_bytes, frame) = (body.len(), PeerFrame::decode(body)?);
        shared.precompute(link_id, |precomputer| precomputer.find_peer_work(&frame));
        // A full input queue stops the reading, but not the writing.
        tokio::select! {
            biased;
            () = shared.input_queues.send_peer_frame(&group.event_loop, (relay_id, link_id), frame, frame_bytes) => {}
            result = connection.write_until_closed() => return result,
        }
    }
    Ok(())
}

fn prepare_stream(stream: TlsStream<Socket>) -> io::Result<BoxedStream> {
    #[cfg(target_os = "linux")]
    return super::congestion::configure_link(stream);
    #[cfg(not(target_os = "linux"))]
    Ok(Box::new(stream))
}

/// Dials `relay`, and reports the result on its link. `file_directory` is that of the network file.
pub(super) async fn dial_back(
    shared: Arc<Shared>,
    relay: Arc<RelayInfo>,
    file_directory: Arc<Directory>,
    link: FrameSender,
) {
    let (limiter, public_key) = (&shared.send_limiter, relay.public_key.as_bytes());
    let connect =
        |address| async move { connect_as_phone(limiter.wrap_socket(connect_tcp(address).await?), public_key).await };
    let error = dial_relay(&relay, &file_directory, connect).await.err().map(|error| error.to_string());
    // A dial that has waited for this relay's own limits says nothing about the other one, which asks again.
    if error.is_some() && limiter.get_saturation_duration().is_some() {
        return;
    }
    // It also asks again if the link has closed.
    _ = link.send_frame(&PeerFrame { body: Some(Body::DialBackResult(DialBackResult { error })) });
}
