//! `join` and `leave`, by the operator's commands.

use std::time::Duration;

use anyhow::Result;
use selkie_client::{Error, Session};
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{RelayId, wire};

use super::REPAIR_MS;
use crate::history::{Event, RelayIndex};
use crate::phones::{RETRY_DELAY, retry_until_success};
use crate::probes::connect_to_any;
use crate::run::Run;
use crate::testbed::Testbed;

/// A command that the registry refuses this often with an unchanged sequence number is given up.
const MAX_REFUSAL_COUNT: u32 = 3;
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(30);

/// Admits `relay` and starts its process. Returns whether the registry agreed.
pub(super) async fn admit_relay(run: &Run, relay: RelayIndex) -> Result<bool> {
    let entry = run.testbed.relays[relay as usize].to_section().to_wire()?;
    let is_admitted = send_command(run, relay, |_| Some(Action::AdmitRelay(entry.clone()))).await;
    if is_admitted {
        run.fleet.lock_host(relay).await.commission().await?;
    }
    Ok(is_admitted)
}

/// Removes `relay` from the roster, and stops it once its last epoch is repaired. Returns whether the registry agreed.
pub(super) async fn remove_relay(run: &Run, relay: RelayIndex, leaving: &[RelayIndex]) -> Result<bool> {
    let keys = &run.testbed.keys.relays[relay as usize];
    let removal = Action::RemoveRelay(encode_public_key(&run.testbed, relay));
    if !hand_over_replica(run, relay, leaving).await || !send_command(run, relay, |_| Some(removal.clone())).await {
        return Ok(false);
    }
    let end_epoch = retry_until_success(|| async {
        let directory = connect_to_any(&run.testbed).await.map_err(drop)?.get_view().directory;
        directory.get_relay(keys.relay_id()).and_then(|entry| entry.end_epoch).ok_or(())
    });
    let stop_ms = run.clock.convert_timestamp(end_epoch.await.previous().freeze_time()) + REPAIR_MS;
    run.postpone_end(stop_ms + REPAIR_MS);
    run.clock.sleep_until(stop_ms).await;
    run.fleet.lock_host(relay).await.retire().await?;
    Ok(true)
}

/// If `relay` is a registry replica, replaces it with a relay that stays. Returns whether it is none afterwards.
async fn hand_over_replica(run: &Run, relay: RelayIndex, leaving: &[RelayIndex]) -> bool {
    let testbed = &run.testbed;
    let mut successor = None;
    let is_done = send_command(run, relay, |session| {
        let directory = session.get_view().directory;
        let get_index = |relay_id: RelayId| testbed.find_relay(relay_id).expect("every relay is in the plan");
        let replicas: Vec<_> = directory.replicas().ids().map(get_index).collect();
        let staying = directory.relays().filter(|entry| entry.end_epoch.is_none()).map(|entry| get_index(entry.id));
        let candidate = staying.filter(|other| !replicas.contains(other) && !leaving.contains(other)).min();
        successor = Some(candidate.filter(|_| replicas.contains(&relay))?);
        let (old_public_key, new_public_key) =
            (encode_public_key(testbed, relay), encode_public_key(testbed, successor?));
        Some(Action::ReplaceReplica(wire::ReplaceReplica { old_public_key, new_public_key }))
    })
    .await;
    let Some(new_relay) = successor else { return is_done };
    // The handover is signed some time after its command is committed, and a repeated command is refused meanwhile.
    let handover = retry_until_success(|| async {
        let directory = connect_to_any(testbed).await.map_err(drop)?.get_view().directory;
        if directory.replicas().contains(testbed.keys.relays[relay as usize].relay_id()) { Err(()) } else { Ok(()) }
    });
    let is_replaced = tokio::time::timeout(HANDOVER_TIMEOUT, handover).await.is_ok();
    if is_replaced {
        run.record_now(|time_ms| Event::ReplicaReplaced { old_relay: relay, new_relay, time_ms });
    }
    is_replaced
}

fn encode_public_key(testbed: &Testbed, relay: RelayIndex) -> bytes::Bytes {
    testbed.keys.relays[relay as usize].public_key().as_bytes().to_vec().into()
}

/// Sends the command that `build_action` makes, if any, until it takes effect. Returns false if the registry refuses it.
pub(super) async fn send_command(
    run: &Run,
    relay: RelayIndex,
    mut build_action: impl FnMut(&Session) -> Option<Action>,
) -> bool {
    let testbed = &run.testbed;
    let (mut refused_sequence, mut refusal_count) = (0, 0);
    loop {
        let (session, status) = retry_until_success(|| fetch_status(testbed)).await;
        let Some(action) = build_action(&session) else { return true };
        let sequence = status.command_sequence + 1;
        let request = selkie_registry::sign_command(&testbed.network, &testbed.keys.operator, sequence, action);
        let mut first_session = Some(session);
        let call = || {
            let (session, request) = (first_session.take(), request.clone());
            async move {
                match session {
                    Some(session) => session.call_registry(request).await,
                    None => connect_to_any(testbed).await?.call_registry(request).await,
                }
            }
        };
        match call_until_decided(call).await {
            Ok(_) => return true,
            // Another machine's command may have taken the sequence number.
            Err(error) => {
                refusal_count = if sequence == refused_sequence { refusal_count + 1 } else { 1 };
                refused_sequence = sequence;
                if refusal_count == MAX_REFUSAL_COUNT {
                    eprintln!("the registry refused the command for relay {relay}: {error}");
                    return false;
                }
            }
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Repeats `call` until the registry has applied or refused its command. A lost answer can hide a commit, after which the
/// registry confirms the same command, but refuses its action under the next sequence number.
async fn call_until_decided<T, F: Future<Output = Result<T, Error>>>(mut call: impl FnMut() -> F) -> Result<T, Error> {
    loop {
        match call().await {
            Err(error) if error.is_retryable() || !matches!(error, Error::Refused(_)) => {}
            result => return result,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Asks for the registry's status through a random relay, and returns that connection too.
pub(super) async fn fetch_status(testbed: &Testbed) -> Result<(Session, wire::RegistryStatus), Error> {
    let session = connect_to_any(testbed).await?;
    let status = session.fetch_registry_status().await?;
    Ok((session, status))
}

#[cfg(test)]
mod tests {
    use selkie_protocol::{Rejection, RejectionCode};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn command_whose_answer_is_lost_is_repeated_and_a_refused_one_is_not() {
        let refuse = |code| Err(Error::from(Rejection::new(code, "")));
        let results = [Err(Error::Timeout(RETRY_DELAY)), refuse(RejectionCode::Timeout), Ok(())];
        let mut results = results.into_iter().chain([refuse(RejectionCode::Conflict), Ok(())]);
        assert!(call_until_decided(|| std::future::ready(results.next().unwrap())).await.is_ok());
        assert!(call_until_decided(|| std::future::ready(results.next().unwrap())).await.is_err());
    }
}
