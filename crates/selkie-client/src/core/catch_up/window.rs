//! How many reads a round keeps open.
//!
//! An inbox takes two small reads for each epoch, so a long absence needs hundreds at once. That many would overflow the
//! proxy's queue if they were full pages, and time out on a slow link. The window therefore grows only with small, fast answers.

use std::time::Duration;

use selkie_protocol::MAX_OPEN_READS;

/// This many full pages fit into the proxy's queue for one connection.
const BASE_SIZE: usize = 64;
/// The window quadruples with each round trip.
const GROWTH_PER_ANSWER: usize = 3;
/// A slow or large answer undoes the growth of eight others.
const REDUCTION_PER_ANSWER: usize = 8 * GROWTH_PER_ANSWER;
const MAX_FAST_DURATION: Duration = Duration::from_secs(1);
/// [`MAX_OPEN_READS`] such pages take half of the proxy's queue.
const MAX_SMALL_PAGE_BYTES: usize = 24 << 10;

pub struct ReadWindow(usize);

impl Default for ReadWindow {
    fn default() -> Self {
        Self(BASE_SIZE)
    }
}

impl ReadWindow {
    pub fn get_size(&self) -> usize {
        self.0
    }

    pub fn record_answer(&mut self, duration: Duration, page_bytes: usize) {
        self.0 = match duration <= MAX_FAST_DURATION && page_bytes <= MAX_SMALL_PAGE_BYTES {
            true => (self.0 + GROWTH_PER_ANSWER).min(MAX_OPEN_READS),
            false => self.0.saturating_sub(REDUCTION_PER_ANSWER).max(BASE_SIZE.min(self.0 + 1)),
        };
    }

    /// Thousands of reads can follow one of an inbox. A full window of them would only be refused too.
    pub fn handle_refusal(&mut self, is_inbox_quota: bool) {
        self.0 = if is_inbox_quota { 1 } else { self.0.min(BASE_SIZE) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_answers(window: &mut ReadWindow, count: usize, duration_ms: u64, page_bytes: usize) -> usize {
        (0..count).for_each(|_| window.record_answer(Duration::from_millis(duration_ms), page_bytes));
        window.get_size()
    }

    #[test]
    fn window_stays_large_only_while_answers_are_small_and_fast() {
        for (duration_ms, page_bytes) in [(1500, 0), (200, 256 << 10)] {
            let window = &mut ReadWindow::default();
            assert_eq!(record_answers(window, 1000, duration_ms, page_bytes), BASE_SIZE);
            assert_eq!(record_answers(window, 150, 200, 1000), MAX_OPEN_READS);
            assert_eq!(record_answers(window, 20, duration_ms, page_bytes), BASE_SIZE);
        }
    }

    #[test]
    fn window_recovers_from_a_used_up_quota_even_on_a_slow_link() {
        let window = &mut ReadWindow::default();
        window.handle_refusal(true);
        assert_eq!([window.get_size(), record_answers(window, 100, 1500, 0)], [1, BASE_SIZE]);
    }
}
