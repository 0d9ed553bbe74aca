//! Gets the chain from a relay that has dialed this one and is not in its directory.
//!
//! A wiped relay knows only the network file's relays, which may all have left. The current ones still dial it. It sends
//! its head in place of the hello, takes one answer and closes, and the directory in that answer then starts the links.

use std::io;
use std::time::Duration;

use selkie_protocol::RelayId;
use selkie_protocol::wire::{ChainMessage, PeerFrame, peer_frame::Body};
use selkie_transport::{BoxedStream, Connection, FrameLimits, TransportError};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::{Input, Shared};
use crate::chain::Probe;

/// Anyone can dial. Further connections are closed at once.
pub(super) const MAX_CONCURRENT_PROBES: usize = 4;
/// A probe counts for this long after its end, which bounds the rate of answers that the core verifies.
const PROBE_HOLD_TIME: Duration = Duration::from_secs(1);
/// A head, with 380 bytes for each replica handover.
const MAX_HEAD_FRAME_BYTES: usize = 128 << 10;
/// Enough for the snapshot of ten million members at 200 kbit/s.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);

/// Sends this relay's head on `stream`, and passes the answer to the core.
pub(super) async fn probe_chain(shared: &Shared, stream: BoxedStream) {
    let Ok(_permit) = shared.probe_permits.try_acquire() else { return };
    let request_answer = async {
        let (sender, probe) = oneshot::channel();
        shared.inboxes.control.send(Input::UnknownRelayConnected(sender)).await.ok()?;
        let Probe { message, accepts_snapshot } = probe.await.ok()?;
        let head_limits = FrameLimits { max_inbound_frame_bytes: MAX_HEAD_FRAME_BYTES, ..FrameLimits::PEER };
        let mut connection = Connection::new(stream, if accepts_snapshot { FrameLimits::PEER } else { head_limits });
        connection.sender().send_frame(&PeerFrame { body: Some(Body::Chain(message)) }).ok()?;
        // The first frame can be the dialer's hello.
        for _ in 0..2 {
            if let Some(Body::Chain(answer)) = connection.receive_frame::<PeerFrame>().await.ok()??.body {
                return Some(answer);
            }
        }
        None
    };
    if let Ok(Some(answer)) = timeout(ANSWER_TIMEOUT, request_answer).await {
        _ = shared.inboxes.control.send(Input::ChainProbeAnswer(answer)).await;
    }
    sleep(PROBE_HOLD_TIME).await;
}

/// Answers the `probe` that the relay `relay_id` has sent on `connection`.
pub(super) async fn answer_probe(
    shared: &Shared,
    relay_id: RelayId,
    probe: ChainMessage,
    connection: &mut Connection<BoxedStream>,
) -> Result<(), TransportError> {
    let (sender, receiver) = oneshot::channel();
    _ = shared.inboxes.control.send(Input::ChainProbe { relay_id, probe, answer: sender }).await;
    if let Ok(Some(answer)) = receiver.await {
        connection.sender().send_frame(&PeerFrame { body: Some(Body::Chain(answer)) })?;
        // The other relay closes once it has the answer.
        timeout(ANSWER_TIMEOUT, connection.receive_body()).await.map_err(io::Error::from)??;
    }
    Ok(())
}
