//! The handles on the phones' connections of one thread.

use std::collections::HashMap;

use selkie_protocol::wire::{ProxyFrame, proxy_frame};
use selkie_transport::{FrameSender, abort_slowest_connections};
use tokio::sync::mpsc;

use super::input_queue::Answer;
use crate::ConnectionId;

/// Unsent and partly received frames of all phones together. Beyond it, the connections that hold the most are closed.
const MAX_TOTAL_BUFFERED_BYTES: usize = 96 << 20;
/// The buffers are added up at each sweep, and whenever this much has been queued.
const RECOUNT_BYTES: usize = 8 << 20;

struct Phone {
    sender: FrameSender,
    /// `None` once the phone is admitted.
    answers: Option<mpsc::UnboundedSender<Answer>>,
}

pub(super) struct PhoneTable {
    phones: HashMap<ConnectionId, Phone>,
    /// Closed connections that may still be writing: those since the last sweep, and those before it.
    closing: [Vec<FrameSender>; 2],
    uncounted_bytes: usize,
    table_count: usize,
}

impl PhoneTable {
    /// Creates one of `table_count` tables, which have equal shares of the memory limit.
    pub(super) fn new(table_count: usize) -> Self {
        Self { phones: HashMap::new(), closing: Default::default(), uncounted_bytes: 0, table_count }
    }

    pub(super) fn insert_phone(
        &mut self,
        id: ConnectionId,
        sender: FrameSender,
        answers: mpsc::UnboundedSender<Answer>,
    ) {
        self.phones.insert(id, Phone { sender, answers: Some(answers) });
    }

    pub(super) fn remove_phone(&mut self, id: ConnectionId) {
        self.phones.remove(&id);
    }

    pub(super) fn close_phone(&mut self, id: ConnectionId) {
        if let Some(phone) = self.phones.get(&id) {
            phone.sender.close();
            self.closing[0].push(phone.sender.clone());
        }
    }

    /// Returns the numbers of member and of unauthenticated connections.
    pub(super) fn count_phones(&self) -> (usize, usize) {
        let member_count = self.phones.values().filter(|phone| phone.answers.is_none()).count();
        (member_count, self.phones.len() - member_count)
    }

    /// Returns the frame's size, or 0 if it was dropped, which ends the connection: a phone never sees a gap.
    pub(super) fn send_frame(&mut self, id: ConnectionId, frame: &ProxyFrame) -> usize {
        let Some(phone) = self.phones.get_mut(&id) else { return 0 };
        let Ok(frame_bytes) = phone.sender.send_frame(frame) else {
            phone.sender.abort();
            return 0;
        };
        if let Some(answers) = &phone.answers {
            let is_admission = matches!(frame.body, Some(proxy_frame::Body::Admitted(_)));
            _ = answers.send(Answer { request_id: frame.request_id, frame_bytes, is_admission });
            phone.answers.take_if(|_| is_admission);
        }
        self.uncounted_bytes += frame_bytes;
        if self.uncounted_bytes > RECOUNT_BYTES / self.table_count {
            self.abort_slowest_phones();
        }
        frame_bytes
    }

    /// Enforces the memory limit, and aborts the connections that were closing at the previous sweep already.
    pub(super) fn sweep_phones(&mut self) {
        self.abort_slowest_phones();
        for sender in self.closing[1].drain(..) {
            sender.abort();
        }
        self.closing.swap(0, 1);
    }

    fn abort_slowest_phones(&mut self) {
        self.uncounted_bytes = 0;
        abort_slowest_connections(
            self.phones.values().map(|phone| &phone.sender),
            MAX_TOTAL_BUFFERED_BYTES / self.table_count,
        );
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::wire::SealedReply;
    use selkie_transport::{Connection, FrameLimits};

    use super::*;

    #[test]
    fn stalled_phones_are_closed_at_the_memory_limit_and_the_others_are_not() {
        let mut table = PhoneTable::new(1);
        let connect = |index| {
            let connection = Connection::new(tokio::io::empty(), FrameLimits::MEMBER);
            table.insert_phone(ConnectionId(index), connection.sender().clone(), mpsc::unbounded_channel().0);
            connection
        };
        let connections: Vec<_> = (0..32).map(connect).collect();
        let reply = SealedReply { ciphertext: vec![0; 64 << 10].into(), ..SealedReply::default() };
        let frame = ProxyFrame { request_id: 1, body: Some(proxy_frame::Body::Reply(reply)) };

        table.send_frame(ConnectionId(0), &frame);
        for index in (1..32).cycle().take(31 * 100) {
            table.send_frame(ConnectionId(index), &frame);
            let total_bytes: usize =
                connections.iter().map(|connection| connection.sender().get_buffered_bytes()).sum();
            assert!(total_bytes <= MAX_TOTAL_BUFFERED_BYTES + RECOUNT_BYTES);
        }
        assert_ne!(table.send_frame(ConnectionId(0), &frame), 0);
    }
}
