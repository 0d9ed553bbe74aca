//! The task that reads one phone's connection.

use std::{future::poll_fn, pin::pin, sync::Arc, time::Duration};

use selkie_protocol::{
    Rejection, RejectionCode, UPLOAD_REPORT_BYTES,
    wire::{ClientFrame, Keepalive, ProxyFrame, client_frame, proxy_frame},
};
use selkie_transport::{ByteStream, Connection, FrameLimits, ServerStream};
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use super::cpu_meter::meter_future;
use super::input_queue::{Answer, InputClass};
use super::send_limiter::Socket;
use super::tier::{Eviction, Slot};
use super::{Input, Shared};
use crate::ConnectionId;

const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// Bytes charged for an unauthenticated request until its answer's size is known: about one bucket of the tree.
const RESERVED_BYTES: f64 = 40_000.0;
/// Established connections go on while their tier is over its budget, but not beyond this.
const MAX_CPU_REFILL_DELAY: Duration = Duration::from_secs(2);

type PhoneConnection = Connection<ServerStream<Socket>>;

pub(super) async fn serve_phone(shared: &Shared, stream: ServerStream<Socket>, slot: Slot, eviction: Eviction) {
    let id = ConnectionId(slot.id);
    let mut connection = Connection::new(stream, FrameLimits::UNAUTHENTICATED);
    let (answer_sender, answers) = mpsc::unbounded_channel();
    let (senders, mut class) = (&shared.socket_groups.get_group(id.0).senders, InputClass::Unauthenticated);
    senders.lock().phones.insert_phone(id, connection.sender().clone(), answer_sender);
    let backlog_entry = slot.tier.enter_backlog();
    send_input(shared, id, class, Input::PhoneOpened(id)).await;
    drop(backlog_entry);

    let tier = slot.tier.clone();
    let session = UnauthenticatedSession { shared, slot, answers, reserved_requests: Vec::new(), download_count: 0 };
    let admission = tokio::select! {
        admission = meter_future(session.serve_until_admitted(&mut connection), |cost| tier.cpu_gate.charge(cost)) => admission,
        _ = eviction => None,
    };
    if admission.is_some() {
        class = InputClass::Member;
        connection.sender().set_limits(FrameLimits::MEMBER);
        while let Some(frame) = receive_with_reports(&mut connection).await {
            shared.precompute(id.0, |precomputer| precomputer.find_member_work(&frame));
            send_input(shared, id, class, Input::PhoneFrame(id, frame)).await;
        }
    }
    drop(connection);
    senders.lock().phones.remove_phone(id);
    send_input(shared, id, class, Input::PhoneClosed(id)).await;
}

async fn send_input(shared: &Shared, id: ConnectionId, class: InputClass, input: Input) {
    shared.input_queues.send_input(&shared.socket_groups.get_group(id.0).event_loop, class, input).await;
}

/// Waits for a member's next frame, and reports its progress. The phone cannot otherwise tell a slow upload from a stalled one.
async fn receive_with_reports(connection: &mut Connection<impl ByteStream>) -> Option<ClientFrame> {
    let mut reported_bytes = 0;
    let result = poll_fn(|context| {
        let poll = pin!(connection.receive_frame()).poll(context);
        if poll.is_pending() && connection.count_undecoded_bytes() >= reported_bytes + UPLOAD_REPORT_BYTES {
            reported_bytes = connection.count_undecoded_bytes();
            let report = ProxyFrame { request_id: 0, body: Some(proxy_frame::Body::Keepalive(Keepalive {})) };
            // This wakes the task, whose next poll writes the report or returns the queue's error.
            _ = connection.sender().send_frame(&report);
        }
        poll
    });
    result.await.ok()?
}

/// Gives waiting requests their turns as fast as the unauthenticated share of bandwidth allows.
pub(super) async fn grant_downloads(shared: Arc<Shared>) {
    loop {
        if shared.download_gate.wait_for_turn(RESERVED_BYTES).await.send(()).is_err() {
            shared.download_gate.charge(-RESERVED_BYTES);
        }
    }
}

/// The proxy closes an unauthenticated connection after a few requests, which bounds both lists here.
struct UnauthenticatedSession<'a> {
    shared: &'a Shared,
    slot: Slot,
    answers: mpsc::UnboundedReceiver<Answer>,
    reserved_requests: Vec<u64>,
    download_count: u16,
}

impl UnauthenticatedSession<'_> {
    /// Returns `None` if the connection ends first.
    async fn serve_until_admitted(mut self, connection: &mut PhoneConnection) -> Option<()> {
        // Nothing is read behind an Admit until its verdict, because the next frame may have a member's size.
        let mut pending_admit = None;
        loop {
            tokio::select! {
                biased;
                answer = self.answers.recv() => {
                    let answer = answer?;
                    if answer.is_admission {
                        self.shared.usage.lock().refund_connection(self.slot.source, self.download_count);
                        self.shared.member_credits.lock().record_admission(self.slot.source);
                        self.slot.refund_deposit();
                        return Some(());
                    }
                    pending_admit.take_if(|(request_id, _)| *request_id == answer.request_id);
                    self.settle_reservation(&answer);
                }
                frame = receive_unless_paused(connection, pending_admit.is_some()) => {
                    let frame = frame?;
                    pending_admit = matches!(frame.body, Some(client_frame::Body::Admit(_)))
                        .then(|| (frame.request_id, self.slot.tier.enter_backlog()));
                    self.submit_frame(connection, frame).await?;
                }
            }
        }
    }

    async fn submit_frame(&mut self, connection: &mut PhoneConnection, frame: ClientFrame) -> Option<()> {
        if self.slot.tier.cpu_gate.get_refill_delay() > Some(MAX_CPU_REFILL_DELAY) {
            self.shared.metrics.shed_connections.inc();
            return None;
        }
        if matches!(frame.body, Some(client_frame::Body::GetView(_) | client_frame::Body::Forward(_))) {
            let has_turn = tokio::select! {
                has_turn = self.wait_for_download_turn() => has_turn,
                _ = connection.write_until_closed() => return None,
            };
            if !has_turn {
                self.shared.metrics.shed_requests.inc();
                let refusal =
                    create_overload_refusal(frame.request_id, "the unauthenticated share of bandwidth is used up");
                return connection.sender().send_frame(&refusal).ok().map(drop);
            }
            self.reserved_requests.push(frame.request_id);
        }
        let id = ConnectionId(self.slot.id);
        send_input(self.shared, id, InputClass::Unauthenticated, Input::PhoneFrame(id, frame)).await;
        Some(())
    }

    async fn wait_for_download_turn(&mut self) -> bool {
        self.download_count = self.download_count.saturating_add(1);
        let score = self.shared.usage.lock().record_request(self.slot.source);
        let (turn_sender, turn) = oneshot::channel();
        self.shared.download_gate.enqueue(score, turn_sender);
        matches!(timeout(DOWNLOAD_TIMEOUT, turn).await, Ok(Ok(())))
    }

    fn settle_reservation(&mut self, answer: &Answer) {
        let index = self.reserved_requests.iter().position(|request_id| *request_id == answer.request_id);
        let reserved_bytes = index.map_or(0.0, |index| {
            self.reserved_requests.swap_remove(index);
            RESERVED_BYTES
        });
        self.shared.download_gate.charge(answer.frame_bytes as f64 - reserved_bytes);
    }
}

async fn receive_unless_paused(connection: &mut PhoneConnection, is_paused: bool) -> Option<ClientFrame> {
    if is_paused {
        _ = connection.write_until_closed().await;
        return None;
    }
    connection.receive_frame().await.ok()?
}

pub(super) fn create_overload_refusal(request_id: u64, detail: &'static str) -> ProxyFrame {
    let refusal = Rejection::new(RejectionCode::Overloaded, detail).into();
    ProxyFrame { request_id, body: Some(proxy_frame::Body::Refusal(refusal)) }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::wire::Forward;
    use selkie_transport::encode_frame;
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn incomplete_frame_is_reported_once_per_8_kib() {
        let body = client_frame::Body::Forward(Forward { sealed: vec![0; 30_000].into(), ..Forward::default() });
        let (frame, mut bytes) = (ClientFrame { request_id: 1, body: Some(body) }, Vec::new());
        encode_frame(&frame, &mut bytes);
        for (chunk_bytes, expected_count) in [(1200, 3), (bytes.len(), 0)] {
            let (mut phone, proxy) = duplex(bytes.len());
            let mut proxy = Connection::new(proxy, FrameLimits::MEMBER);
            let upload = async {
                for chunk in bytes.chunks(chunk_bytes) {
                    phone.write_all(chunk).await.unwrap();
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            };
            assert!(tokio::join!(upload, receive_with_reports(&mut proxy)).1.as_ref() == Some(&frame));
            drop(proxy);
            let (mut phone, mut request_ids) = (Connection::new(phone, FrameLimits::PHONE), Vec::new());
            while let Some(report) = phone.receive_frame::<ProxyFrame>().await.unwrap() {
                request_ids.push(report.request_id);
            }
            assert_eq!(request_ids, vec![0; expected_count]);
        }
    }
}
