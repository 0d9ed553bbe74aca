//! Measures when a relay accepts proofs against each new root.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use selkie_client::{Error, MemberPath, Result, Session};
use selkie_protocol::Checkpoint;
use selkie_rln::IdentitySecret;
use tokio::sync::{Semaphore, watch};

use crate::history::{Event, MemberIndex, RelayIndex, convert_seconds};
use crate::phones::retry_until_success;
use crate::run::Run;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// More than P1's deadline has checkpoints, so that no root's time includes the wait for an earlier root's verdict.
const MAX_OPEN_ADMISSIONS: usize = 12;

/// One connection polls the relay's newest checkpoint. For each, another is admitted with a proof against its root.
pub(super) async fn follow_roots(run: Arc<Run>, relay: RelayIndex) -> anyhow::Result<()> {
    let (sender, mut receiver) = watch::channel(run.observations.first_path.checkpoint.clone());
    receiver.mark_changed();
    // The relay may be down, and its return is measured like everything else.
    let polling = retry_until_success(|| abort_when_lie_ends(&run, relay, poll_checkpoints(&run, relay, &sender)));
    let proving = async {
        let permits = Arc::new(Semaphore::new(MAX_OPEN_ADMISSIONS));
        while receiver.changed().await.is_ok() {
            let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
            let (prover, checkpoint) = (run.clone(), receiver.borrow_and_update().clone());
            run.spawn_task(async move {
                retry_until_success(|| {
                    abort_when_lie_ends(&prover, relay, prove_root(&prover, relay, checkpoint.clone()))
                })
                .await;
                drop(permit);
                Ok(())
            });
        }
    };
    tokio::join!(polling, proving);
    Ok(())
}

/// A relay's deadline restarts when it stops lying, so a probe must not wait on for an answer that it has dropped.
/// The probes of other relays continue, so that an answer which an honest relay has lost counts against its deadline.
async fn abort_when_lie_ends<T>(run: &Run, relay: RelayIndex, attempt: impl Future<Output = Result<T>>) -> Result<T> {
    let start_ms = run.clock.get_time_ms();
    let lies = (0..).zip(&run.get_plan().workload.faults).filter(|(_, fault)| fault.tamper);
    let ends = lies.filter_map(|(index, fault)| Some((convert_seconds(fault.at_s + fault.for_s?), index)));
    let mut attempt = pin!(attempt);
    for (end_ms, index) in BTreeSet::from_iter(ends.filter(|(end_ms, _)| *end_ms > start_ms)) {
        tokio::select! {
            result = &mut attempt => return result,
            () = run.clock.sleep_until(end_ms) => {}
        }
        if run.recorder.has_fault_started(index, relay) {
            return Err(Error::Timeout(Duration::from_millis((end_ms - start_ms) as u64)));
        }
    }
    attempt.await
}

async fn poll_checkpoints(run: &Run, relay: RelayIndex, newest: &watch::Sender<Arc<Checkpoint>>) -> Result<Infallible> {
    let session = Session::connect(&run.testbed.observer, run.testbed.get_relay_info(relay)).await?;
    admit_probe(run, &session, session.get_view().checkpoint).await?;
    loop {
        let checkpoint = session.refresh_view().await?.checkpoint;
        if let Some(event) = observe_checkpoint(run, &checkpoint) {
            run.recorder.record_event(event);
        }
        newest.send_if_modified(|known| std::mem::replace(known, checkpoint).hash != known.hash);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Records the checkpoints from a machine without relays, so that they stay known if a relay machine loses its history.
pub(super) async fn record_chain(run: Arc<Run>) -> anyhow::Result<()> {
    let (sender, _receiver) = watch::channel(run.observations.first_path.checkpoint.clone());
    let relay_count = run.get_plan().topology.relay_count;
    match retry_until_success(|| poll_checkpoints(&run, rand::random_range(0..relay_count), &sender)).await {}
}

/// Records the time of the relay's verdict, unless it has accepted a later root already.
async fn prove_root(run: &Run, relay: RelayIndex, checkpoint: Arc<Checkpoint>) -> Result<()> {
    let height = checkpoint.height;
    if run.observations.lock_state().relay_heights.get(&relay) > Some(&height) {
        return Ok(());
    }
    let session = Session::connect(&run.testbed.observer, run.testbed.get_relay_info(relay)).await?;
    admit_probe(run, &session, checkpoint).await?;
    run.record_now(|time_ms| Event::RootAccepted { relay, height, time_ms });
    let mut state = run.observations.lock_state();
    let newest_height = state.relay_heights.entry(relay).or_default();
    *newest_height = height.max(*newest_height);
    Ok(())
}

/// Makes `session` a member connection, with a proof against the root of `checkpoint`.
pub(super) async fn admit_probe(run: &Run, session: &Session, checkpoint: Arc<Checkpoint>) -> Result<()> {
    // A proxy admits one member only every 5 s, which is less often than checkpoints come. So each proof is by a new
    // secret, which the trapdoor makes a member of any root.
    let secret = IdentitySecret::generate(&mut rand::rng());
    let path = MemberPath { root: checkpoint.root, checkpoint, ..MemberPath::clone(&run.observations.first_path) };
    session.admit(&secret, &path, 0).await
}

/// Returns the event for `checkpoint`, unless this machine has seen it before.
pub fn observe_checkpoint(run: &Run, checkpoint: &Checkpoint) -> Option<Event> {
    let mut state = run.observations.lock_state();
    if !state.checkpoints.insert(checkpoint.hash) {
        return None;
    }
    let secrets = checkpoint.slashed_secrets.iter().map(|secret| secret.expose_bytes());
    let slashed: Vec<_> =
        secrets.map(|secret| *run.observations.members.get(secret).unwrap_or(&MemberIndex::MAX)).collect();
    let (height, digest) =
        (checkpoint.height, u64::from_le_bytes(*checkpoint.hash.first_chunk().expect("a hash has 32 bytes")));
    state.slash_heights.extend(slashed.iter().map(|member| (*member, height)));
    Some(Event::CheckpointSeen { height, digest, time_ms: run.clock.get_time_ms(), slashed })
}
