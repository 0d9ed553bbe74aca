//! The routes that the attempts of one request take, so that no single relay can block or refuse it.

use std::sync::{Mutex, MutexGuard};

use selkie_protocol::{RejectionCode, RelayId};

use crate::Error;
use crate::error::make_retryable;

/// A proxy, and the gateway behind it.
pub(super) type Route = [RelayId; 2];

#[derive(Default)]
pub(super) struct RouteHistory(Mutex<State>);

#[derive(Default)]
struct State {
    last_route: Option<Route>,
    /// Each final refusal that no other route has confirmed.
    refusals: Vec<(Route, RejectionCode)>,
}

impl RouteHistory {
    /// Returns the relays that the next attempt takes only if no other answers. It may return to those of older attempts,
    /// because during a partition the nearest relays are the only reachable ones.
    pub fn list_avoided_ids(&self) -> Vec<RelayId> {
        let state = self.lock_state();
        state.refusals.iter().map(|(route, _)| *route).chain(state.last_route).flatten().collect()
    }

    pub fn record_attempt(&self, route: Route) {
        self.lock_state().last_route = Some(route);
    }

    /// Makes a final refusal from `route` retryable, unless a route with none of its relays has given the same.
    pub fn confirm_refusal(&self, route: Route, error: Error) -> Error {
        let is_final = !error.is_retryable();
        let rejection = match error {
            Error::Refused(rejection) if is_final => rejection,
            error => return error,
        };
        let refusals = &mut self.lock_state().refusals;
        let is_disjoint = |other: &Route| other.iter().all(|relay_id| !route.contains(relay_id));
        if refusals.iter().any(|(other, code)| *code == rejection.code && is_disjoint(other)) {
            return rejection.into();
        }
        refusals.push((route, rejection.code));
        make_retryable(rejection).into()
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no panic occurs while the history is locked")
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::Rejection;

    use super::*;

    #[test]
    fn refusal_is_final_once_two_disjoint_routes_agree() {
        let history = RouteHistory::default();
        for (route, code, is_expected_final) in [
            ([1, 2], RejectionCode::VoucherSpent, false),
            ([3, 1], RejectionCode::VoucherSpent, false),
            ([4, 5], RejectionCode::BadVoucher, false),
            ([6, 7], RejectionCode::Overloaded, false),
            ([3, 4], RejectionCode::VoucherSpent, true),
        ] {
            let error = history.confirm_refusal(route.map(RelayId), Rejection::new(code, "refused").into());
            assert_eq!(!error.is_retryable(), is_expected_final, "{route:?}");
        }
    }
}
