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

/// A probe counts for this long after its end, which bounds the rate of answers that the core verifies.
const PROBE_HOLD_TIME: Duration = Duration::from_secs(1);
/// A head, with 380 bytes for each replica handover.
const MAX_HEAD_FRAME_BYTES: usize = 128 << 10;
/// Enough for the snapshot of ten million members at 200 kbit/s.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);

/// Queues a probe on `stream`, whose source has `score`, and runs queued probes if a permit is free.
pub(super) async fn probe_chain(shared: &Shared, stream: BoxedStream, score: u32) {
    shared.waiting_probes.lock().push(score, stream);
    let Ok(_permit) = shared.probe_permits.try_acquire() else { return };
    let take_stream = || shared.waiting_probes.lock().pop(&mut rand::rng());
    while let Some(stream) = take_stream() {
        run_probe(shared, stream).await;
    }
}

/// Sends this relay's head on `stream`, and passes the answer to the core.
async fn run_probe(shared: &Shared, stream: BoxedStream) {
    let request_answer = async {
        let (sender, probe) = oneshot::channel();
        shared.input_queues.send_control(Input::UnknownRelayConnected(sender)).await;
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
        shared.input_queues.send_control(Input::ChainProbeAnswer(answer)).await;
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
    shared.input_queues.send_control(Input::ChainProbe { relay_id, probe, answer: sender }).await;
    if let Ok(Some(answer)) = receiver.await {
        connection.sender().send_frame(&PeerFrame { body: Some(Body::Chain(answer)) })?;
        // The other relay closes once it has the answer.
        timeout(ANSWER_TIMEOUT, connection.receive_body()).await.map_err(io::Error::from)??;
    }
    Ok(())
}

#[cfg(test)]
mod tests {

    use futures_util::future::join_all;
    use selkie_protocol::testing::TestNetwork;
    use tokio::io::{AsyncReadExt, duplex};

    use super::*;
    use crate::runtime::input_queue::create_input_queues;
    use crate::runtime::shared::MAX_CONCURRENT_PROBES;

    #[tokio::test(start_paused = true)]
    async fn dialer_is_probed_although_silent_ones_hold_every_permit() {
        let keys = &TestNetwork::new(5).relay_keys[0];
        let (input_queues, mut receivers) = create_input_queues();
        let shared = Shared::with_defaults(keys, input_queues);
        let run_core = async {
            loop {
                receivers.wait_for_input().await;
                for input in receivers.take_burst() {
                    if let Input::UnknownRelayConnected(sender) = input {
                        _ = sender.send(Probe { message: ChainMessage::default(), accepts_snapshot: true });
                    }
                }
            }
        };
        let (mut dialers, streams): (Vec<_>, Vec<_>) = (0..3 * MAX_CONCURRENT_PROBES).map(|_| duplex(1024)).unzip();
        let get_score = |index| u32::from(index != MAX_CONCURRENT_PROBES);
        let probes = streams
            .into_iter()
            .enumerate()
            .map(|(index, stream)| probe_chain(&shared, Box::new(stream), get_score(index)));
        let read_probe = timeout(2 * ANSWER_TIMEOUT, dialers[MAX_CONCURRENT_PROBES].read_u8());
        tokio::select! {
            _ = async { tokio::join!(run_core, join_all(probes)) } => unreachable!("run_core never returns"),
            result = read_probe => assert!(matches!(result, Ok(Ok(_)))),
        }
    }
}
