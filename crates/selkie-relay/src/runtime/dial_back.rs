//! Finds out whether others can dial this relay. It links to its peers through its own dials, so it would otherwise not
//! notice a firewall or a wrong address that keeps every phone away.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IteratorRandom;
use selkie_protocol::RelayId;
use selkie_protocol::wire::DialBackResult;
use tracing::{info, warn};

/// It takes this many peers that fail in a row, because one can lie or have a fault of its own.
const MIN_FAILURE_COUNT: usize = 3;
/// Between two requests while the answer is open. A peer serves a relay no more often.
pub(super) const MIN_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const DIALABLE_REQUEST_INTERVAL: Duration = Duration::from_secs(60);
const UNDIALABLE_REQUEST_INTERVAL: Duration = Duration::from_secs(5);
const MAX_ERROR_CHARS: usize = 200;

/// What the peers have found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) enum Dialability {
    #[default]
    Unknown,
    Dialable,
    /// With the last peer's error.
    Undialable(String),
}

#[derive(Default)]
pub(super) struct DialBackCheck {
    dialability: Dialability,
    /// The peers that owe a result.
    asked_ids: BTreeSet<RelayId>,
    /// Since the last success.
    failed_ids: BTreeSet<RelayId>,
    next_request_time: Duration,
}

impl DialBackCheck {
    pub(super) fn dialability(&self) -> &Dialability {
        &self.dialability
    }

    /// Returns which of `linked_ids` to ask now, if any.
    pub(super) fn poll_request(
        &mut self,
        uptime: Duration,
        linked_ids: impl Iterator<Item = RelayId>,
    ) -> Option<RelayId> {
        if uptime < self.next_request_time {
            return None;
        }
        let (tried_ids, new_ids): (Vec<_>, Vec<_>) =
            linked_ids.partition(|relay_id| self.failed_ids.contains(relay_id) || self.asked_ids.contains(relay_id));
        let relay_id = if new_ids.is_empty() { tried_ids } else { new_ids }.into_iter().choose(&mut rand::rng())?;
        let is_undialable = matches!(self.dialability, Dialability::Undialable(_));
        self.next_request_time =
            uptime + if is_undialable { UNDIALABLE_REQUEST_INTERVAL } else { MIN_REQUEST_INTERVAL };
        self.asked_ids.insert(relay_id);
        Some(relay_id)
    }

    pub(super) fn handle_result(&mut self, uptime: Duration, relay_id: RelayId, result: DialBackResult) {
        if !self.asked_ids.remove(&relay_id) {
            return;
        }
        let was_undialable = matches!(self.dialability, Dialability::Undialable(_));
        let Some(error) = result.error else {
            if was_undialable {
                info!("other relays can dial this relay again");
            }
            let next_request_time = uptime + DIALABLE_REQUEST_INTERVAL;
            *self = Self { dialability: Dialability::Dialable, next_request_time, ..Self::default() };
            return;
        };
        self.failed_ids.insert(relay_id);
        if self.failed_ids.len() >= MIN_FAILURE_COUNT {
            let error = String::from_iter(error.chars().filter(|char| !char.is_control()).take(MAX_ERROR_CHARS));
            if !was_undialable {
                warn!("{}", describe_failure(&error));
            }
            self.dialability = Dialability::Undialable(error);
        }
    }
}

pub(super) fn describe_failure(error: &str) -> String {
    format!(
        "other relays cannot dial this relay ({error}), so phones cannot either: check the firewall, the port forwarding, \
         listen_address and the address in its roster entry"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_three_peers_that_were_asked_make_a_relay_undialable_and_one_success_ends_that() {
        let (mut check, mut uptime) = (DialBackCheck::default(), Duration::ZERO);
        let make_result = |error: Option<&str>| DialBackResult { error: error.map(Into::into) };
        (0..5).for_each(|id| check.handle_result(uptime, RelayId(id), make_result(Some("not asked"))));
        let mut run_round = |peer_count, error| {
            uptime += DIALABLE_REQUEST_INTERVAL;
            let relay_id = check.poll_request(uptime, (0..peer_count).map(RelayId)).unwrap();
            check.handle_result(uptime, relay_id, make_result(error));
            check.dialability().clone()
        };
        assert!((0..5).all(|_| run_round(2, Some("refused")) == Dialability::Unknown));
        assert_eq!(run_round(5, Some("timed\n out")), Dialability::Undialable("timed out".into()));
        assert_eq!(run_round(5, None), Dialability::Dialable);
        assert_eq!(run_round(5, Some("refused")), Dialability::Dialable);
    }
}
