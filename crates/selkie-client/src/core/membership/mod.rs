//! Registration, withdrawal and questions about the member's state.
//!
//! These calls have their own [`Requests`], whose connections show no admission and last only as long as a call. So they
//! work for a member that the tree lacks, and in a process that is suspended or leaves its messages to another.

mod call;
mod exchange;
mod question;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Directory, Timestamp};

use self::call::Call;
pub(crate) use self::call::{Goal, Outcome};
use super::Event;
use super::connections::Connections;
use super::context::Context;
use super::requests::Requests;
use super::view::ViewTracker;
use crate::Result;
use crate::device_state::DeviceState;

/// A short-lived process usually makes its own call first.
const FIRST_POLL_DELAY: Duration = Duration::from_secs(1);
const LOCATION_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const WITHDRAWAL_POLL_INTERVAL: Duration = Duration::from_secs(20);
const UNLISTED_POLL_INTERVAL: Duration = Duration::from_secs(600);

/// Names a call to the registry until its result is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(u64);

#[derive(Default)]
pub struct RegistryCalls {
    calls: BTreeMap<CallId, Call>,
    results: BTreeMap<CallId, Result<Outcome>>,
    /// Set while there is a call.
    pub requests: Option<Requests>,
    /// Whether the store has the network time of `requests`.
    has_recorded_time: bool,
    /// Set in a state that ends without notice.
    poll: Option<Poll>,
}

struct Poll {
    state: DeviceState,
    interval: Duration,
    next_time: Timestamp,
    call_id: Option<CallId>,
}

impl RegistryCalls {
    pub fn start_call(&mut self, context: &mut Context, goal: Goal) -> CallId {
        let call_id = CallId(context.allocate_id());
        self.calls.insert(call_id, Call::new(goal, context.now));
        call_id
    }

    pub fn take_result(&mut self, call_id: CallId) -> Option<Result<Outcome>> {
        self.results.remove(&call_id)
    }

    pub fn cancel_call(&mut self, context: &mut Context, call_id: CallId) {
        self.results.remove(&call_id);
        if let Some((mut call, requests)) = self.calls.remove(&call_id).zip(self.requests.as_mut()) {
            call.cancel_requests(context, requests);
        }
    }

    /// Closes the connections, and has each call start again.
    pub fn restart(&mut self, context: &mut Context) {
        self.close_connections(context);
        self.calls.values_mut().for_each(|call| call.restart(context.now));
    }

    /// Handles `event` if it concerns one of the calls' connections, and otherwise returns it.
    pub fn handle_event(&mut self, context: &mut Context, event: Event) -> Option<Event> {
        let Some(requests) = &mut self.requests else { return Some(event) };
        if matches!(event, Event::Woken) {
            self.restart(context);
            return Some(event);
        }
        requests.claim_event(context, event).unwrap_or_else(|error| {
            self.fail_calls_after_error(context, Err(error));
            None
        })
    }

    /// Asks the registry from time to time while `state` can end without notice. Returns whether that has started or
    /// cancelled a call.
    pub fn advance_poll(&mut self, context: &mut Context, state: Option<DeviceState>) -> bool {
        let get_call_id = |poll: &Option<Poll>| poll.as_ref().and_then(|poll| poll.call_id);
        let previous_id = get_call_id(&self.poll);
        if let Some(call_id) = self.poll.take_if(|poll| Some(poll.state) != state).and_then(|poll| poll.call_id) {
            self.cancel_call(context, call_id);
        }
        let Some(mut poll) = self.poll.take().or_else(|| Poll::plan(context, state?)) else {
            return previous_id.is_some();
        };
        if let Some(result) = poll.call_id.and_then(|call_id| self.take_result(call_id)) {
            _ = result.inspect_err(|error| tracing::debug!(%error, "cannot refresh the membership"));
            (poll.call_id, poll.next_time) = (None, context.now + poll.interval);
        }
        // The clock may have been set back.
        if !matches!(poll.state, DeviceState::Removed { .. }) {
            poll.next_time = poll.next_time.min(context.now + poll.interval);
        }
        if poll.call_id.is_none() && context.is_due(poll.next_time) {
            poll.call_id = Some(self.start_call(context, Goal::Refresh));
        }
        self.poll = Some(poll);
        get_call_id(&self.poll) != previous_id
    }

    /// Runs the calls, and returns whether one has ended. `directory` is the newest known, before and after. The calls'
    /// proxies set the network time only if they are the `sole_time_source`, because they do not check each other.
    pub fn advance(
        &mut self,
        context: &mut Context,
        directory: &mut Arc<Directory>,
        is_sole_time_source: bool,
    ) -> bool {
        let call_count = self.calls.len();
        if call_count > 0 {
            let result = self.advance_calls(context, directory, is_sole_time_source);
            self.fail_calls_after_error(context, result);
        }
        if self.calls.is_empty() {
            self.close_connections(context);
        }
        self.calls.len() < call_count
    }

    fn advance_calls(
        &mut self,
        context: &mut Context,
        directory: &mut Arc<Directory>,
        is_sole_time_source: bool,
    ) -> Result<()> {
        let requests = match &mut self.requests {
            Some(requests) => requests,
            None => {
                let view = ViewTracker::open(context, directory.clone())?;
                self.requests.insert(Requests::new(Connections::without_admission(context.now, view)))
            }
        };
        let clock_offset = requests.connections.list_proxies().find_map(|proxy| proxy.clock_offset);
        if let Some((view, clock_offset)) = requests.view().merged().zip(clock_offset) {
            if !std::mem::replace(&mut self.has_recorded_time, true) {
                if is_sole_time_source {
                    context.store.save_clock_offset(clock_offset, context.now)?;
                    context.clock_offset = clock_offset;
                }
                context.store.record_verified_time(view.checkpoint.time)?;
            }
            *directory = view.directory.clone();
        }
        context.check_version(requests.view().directory())?;
        loop {
            requests.fail_orphaned_requests();
            requests.start_pass(context);
            while let Some(reply) = requests.poll_reply() {
                if let Some((&call_id, call)) = self.calls.iter_mut().find(|(_, call)| call.has_request(&reply))
                    && let Some(result) = call.handle_reply(context, requests, reply)
                {
                    self.calls.remove(&call_id);
                    self.results.insert(call_id, result);
                }
            }
            self.calls.retain(|&call_id, call| {
                call.advance(context, requests).map(|result| self.results.insert(call_id, result)).is_none()
            });
            if self.calls.is_empty() {
                return Ok(());
            }
            requests.connections.advance(context)?;
            requests.fail_orphaned_requests();
            if !requests.has_replies() {
                return Ok(());
            }
        }
    }

    /// Ends every call if `result` is an error.
    fn fail_calls_after_error(&mut self, context: &mut Context, result: Result<()>) {
        if let Err(error) = result {
            self.results.extend(std::mem::take(&mut self.calls).into_keys().map(|id| (id, Err(error.clone()))));
            context.revision += 1;
        }
    }

    fn close_connections(&mut self, context: &mut Context) {
        if let Some(mut requests) = self.requests.take() {
            requests.close_all(context);
        }
        self.has_recorded_time = false;
    }
}

impl Poll {
    fn plan(context: &Context, state: DeviceState) -> Option<Self> {
        let first_time = context.now + FIRST_POLL_DELAY;
        let (next_time, interval) = match state {
            DeviceState::Locating => (context.now, LOCATION_RETRY_INTERVAL),
            DeviceState::Leaving => (first_time, WITHDRAWAL_POLL_INTERVAL),
            DeviceState::Removed { refund_time } => {
                (first_time.max(context.clock_offset.to_local_time(refund_time)), WITHDRAWAL_POLL_INTERVAL)
            }
            DeviceState::Unlisted | DeviceState::UnlistedAfterRemoval => (first_time, UNLISTED_POLL_INTERVAL),
            DeviceState::Unregistered | DeviceState::Active | DeviceState::Refunded | DeviceState::Slashed => {
                return None;
            }
        };
        Some(Self { state, interval, next_time, call_id: None })
    }
}
