//! Measures when a relay blocks an offender on evidence, before it has the checkpoint that slashes it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use selkie_client::{Error, Result, Session};
use selkie_protocol::RejectionCode;

use crate::history::{Event, MemberIndex, RelayIndex, TimeMs};
use crate::run::Run;

/// Bounds the probe's load on a relay.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);
/// The time between the offence and the first attempt as the offender, and between further attempts.
const RECHECK_MS: TimeMs = 500;

pub(super) async fn test_offenders(run: Arc<Run>, relay: RelayIndex) -> anyhow::Result<()> {
    let mut due = VecDeque::new();
    let mut known_count = 0;
    loop {
        tokio::time::sleep(ATTEMPT_INTERVAL).await;
        {
            let state = run.observations.lock_state();
            due.extend(state.offenders[known_count..].iter().map(|(member, time_ms)| (*member, time_ms + RECHECK_MS)));
            known_count = state.offenders.len();
            let relay_height = state.relay_heights.get(&relay);
            due.retain(|(member, _)| state.slash_heights.get(member).is_none_or(|height| Some(height) > relay_height));
        }
        // The clock of a removal starts at the heal.
        if !run.testbed.read_partitions(|partitions| partitions.is_empty()) {
            continue;
        }
        let Some((member, _)) = due.pop_front_if(|(_, due_ms)| *due_ms <= run.clock.get_time_ms()) else { continue };
        match admit_offender(&run, relay, member).await {
            Err(Error::Refused(rejection)) if rejection.code == RejectionCode::Slashed => {
                run.record_now(|time_ms| Event::Blocked { relay, member, time_ms });
            }
            _ => due.push_back((member, run.clock.get_time_ms() + RECHECK_MS)),
        }
    }
}

/// Uses admission slot 1, so that the offender's own connection stays.
async fn admit_offender(run: &Run, relay: RelayIndex, member: MemberIndex) -> Result<()> {
    let session = Session::connect(&run.testbed.observer, run.testbed.get_relay_info(relay)).await?;
    session.admit(&run.testbed.keys.derive_secret(member), &run.observations.first_path, 1).await
}
