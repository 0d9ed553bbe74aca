//! Flow control for bulk requests to one relay.
//!
//! Responses share their link with votes and pushes, so the bytes in flight are limited to what the link has delivered
//! within [`MAX_QUEUE_DELAY`]. Each relay has its own window, and one that answers slowly shrinks no other's.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::common::entry::MAX_PAGE_BYTES;

/// A response that takes this much longer than the fastest one halves the window.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);
const MIN_PAGE_BYTES: usize = 4096;
/// Its replacement while flow control paces the responses.
const MIN_FLOW_CONTROLLED_BYTES: usize = 32 << 10;
const MAX_REQUESTS: usize = 64;
/// 80 Mbit/s from one relay at a round trip of 200 ms.
const MAX_WINDOW_BYTES: usize = 2 << 20;
/// A large window is spread over this many requests. One request that takes all of it waits for every other to end.
const REQUESTS_PER_WINDOW: usize = 4;

pub(super) struct Request<T> {
    pub purpose: T,
    pub max_bytes: usize,
    pub send_time: Duration,
    /// [`Window::received_bytes`] at `send_time`.
    received_bytes: u64,
}

/// The unanswered requests to one relay, each with a purpose of type `T`.
pub(super) struct Window<T> {
    requests: BTreeMap<u64, Request<T>>,
    /// Below [`MIN_PAGE_BYTES`] after a late response of the smallest size.
    size_bytes: usize,
    received_bytes: u64,
    min_response_time: Duration,
}

impl<T> Default for Window<T> {
    fn default() -> Self {
        Self {
            requests: BTreeMap::new(),
            size_bytes: MIN_PAGE_BYTES,
            received_bytes: 0,
            min_response_time: Duration::MAX,
        }
    }
}

impl<T> Window<T> {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Whether a response of `response_bytes` is expected to arrive in time.
    pub fn can_carry(&self, response_bytes: usize) -> bool {
        response_bytes.max(MIN_PAGE_BYTES) <= self.size_bytes
    }

    /// Returns how many of `desired_bytes` the next request may ask for, or `None` if it has to wait.
    pub fn get_allowance(&self, desired_bytes: usize, is_flow_controlled: bool) -> Option<usize> {
        let size_bytes =
            self.size_bytes.max(if is_flow_controlled { MIN_FLOW_CONTROLLED_BYTES } else { MIN_PAGE_BYTES });
        let used_bytes: usize = self.requests.values().map(|request| request.max_bytes).sum();
        let share_bytes = (size_bytes / REQUESTS_PER_WINDOW).clamp(MIN_FLOW_CONTROLLED_BYTES, MAX_PAGE_BYTES);
        let max_bytes = desired_bytes.min(size_bytes).min(share_bytes);
        (self.requests.len() < MAX_REQUESTS && used_bytes + max_bytes <= size_bytes).then_some(max_bytes)
    }

    pub fn add_request(&mut self, request_id: u64, purpose: T, max_bytes: usize, send_time: Duration) {
        self.requests
            .insert(request_id, Request { purpose, max_bytes, send_time, received_bytes: self.received_bytes });
    }

    /// Discards a fastest response time below `min_round_trip`, which dates from a faster route.
    pub fn raise_min_response_time(&mut self, min_round_trip: Duration) {
        self.min_response_time = self.min_response_time.max(min_round_trip);
    }

    /// Resizes the window, and returns the answered request. An unknown `request_id` gives `None`.
    pub fn finish_request(
        &mut self,
        request_id: u64,
        response_bytes: usize,
        uptime: Duration,
        round_trip: Duration,
    ) -> Option<Request<T>> {
        let request = self.requests.remove(&request_id)?;
        let response_time = uptime - request.send_time;
        self.received_bytes += response_bytes as u64;
        self.min_response_time = self.min_response_time.min(response_time);
        // `round_trip` rises with a standing queue, and `min_response_time` is too high until a small response arrives.
        let is_late = response_time > self.min_response_time.min(round_trip) + MAX_QUEUE_DELAY;
        let delivered_bytes = (self.received_bytes - request.received_bytes).min(MAX_WINDOW_BYTES as u64) as usize;
        self.size_bytes = if is_late {
            self.size_bytes / 2
        } else {
            self.size_bytes.max(delivered_bytes * 3 / 2).clamp(MIN_PAGE_BYTES, MAX_WINDOW_BYTES)
        };
        Some(request)
    }

    /// Drops the requests that were sent before the uptime `end_time`, and returns their purposes.
    pub fn take_expired(&mut self, end_time: Duration) -> Vec<T> {
        let expired = self.requests.extract_if(.., |_, request| request.send_time < end_time);
        expired.map(|(_, request)| request.purpose).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_grows_after_the_round_trip_rises() {
        let mut window = Window::default();
        for round_trip in [10, 500, 500, 500].map(Duration::from_millis) {
            let max_bytes = window.get_allowance(MAX_PAGE_BYTES, false).unwrap();
            window.add_request(0, (), max_bytes, Duration::ZERO);
            window.raise_min_response_time(round_trip);
            window.finish_request(0, max_bytes, round_trip, round_trip);
        }
        assert!(window.can_carry(4 * MIN_PAGE_BYTES));
    }
}
