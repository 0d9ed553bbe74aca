//! Requests that a slow link between relays is holding up, according to their proxy.
//!
//! Their timeouts wait, as for a transfer on the phone's own link. A large message costs those links its bytes even if it
//! is refused, so the phone sends none while one is delayed, and waits ever longer after each such refusal.
//!
//! A proxy cannot tell a slow link of its own from a slow network. The phone finds out by trying another proxy.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{DELAY_NOTICE_VALIDITY, RequestKind, Timestamp};

use super::Proxies;
use crate::core::context::Context;
use crate::core::{ConnectionId, RequestId};
use crate::timing::MAX_TIMEOUT_EXTENSION;

const REFUSAL_DELAYS: Range<Duration> = Duration::from_secs(8)..Duration::from_secs(32);
/// The phone replaces a proxy that has reported one message as delayed for this long. The largest takes 6 s at 1 Mbit/s.
const MAX_PUBLISH_DELAY: Duration = Duration::from_secs(8);
/// It then avoids that relay for this long, and attributes further delays to the network.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(120);

/// When the next large message may leave.
#[derive(Default)]
pub struct UploadBackoff {
    pub resume_time: Timestamp,
    refusal_count: u32,
    /// Until then, no proxy is replaced for a delay.
    next_replacement_time: Timestamp,
}

impl UploadBackoff {
    /// Notes the end of a delayed upload.
    pub fn record_result(&mut self, context: &mut Context, is_overloaded: bool) {
        self.refusal_count = if is_overloaded { self.refusal_count + 1 } else { 0 };
        self.resume_time = context.get_retry_time(self.refusal_count + 1, REFUSAL_DELAYS);
    }
}

impl Proxies {
    pub(super) fn handle_delay(&mut self, context: &mut Context, connection_id: ConnectionId, request_id: RequestId) {
        let now = context.now;
        if let Some(request) = self.requests.get_mut(&request_id)
            && request.connection_id == connection_id
            && let first_delay_time = *request.first_delay_time.get_or_insert(now)
            && now < first_delay_time + MAX_TIMEOUT_EXTENSION
        {
            let end_time = now + DELAY_NOTICE_VALIDITY;
            if request.kind == RequestKind::Publish {
                if now >= (first_delay_time + MAX_PUBLISH_DELAY).max(self.upload_backoff.next_replacement_time) {
                    return self.replace_slow_proxy(context, connection_id);
                }
                self.upload_backoff.resume_time = self.upload_backoff.resume_time.max(end_time);
            }
            self.find_proxy_mut(connection_id).into_iter().for_each(|proxy| proxy.transfers.expect_answers(end_time));
        }
    }

    fn replace_slow_proxy(&mut self, context: &mut Context, connection_id: ConnectionId) {
        let Some(relay_id) = self.find_proxy(connection_id).map(|proxy| proxy.relay.id) else { return };
        let end_time = context.now + REPLACEMENT_INTERVAL;
        self.fail_proxy(context, connection_id);
        self.avoided_until.insert(relay_id, end_time);
        (self.upload_backoff.resume_time, self.upload_backoff.next_replacement_time) = (context.now, end_time);
    }
}
