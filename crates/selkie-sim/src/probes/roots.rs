//! Measures when a relay accepts proofs against each new root.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use selkie_client::{MemberPath, Result, Session};
use selkie_protocol::Checkpoint;

use crate::history::{Event, MemberIndex, RelayIndex};
use crate::run::Run;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) async fn follow_roots(run: Arc<Run>, relay: RelayIndex) -> anyhow::Result<()> {
    loop {
        // The relay may be down, and its return is measured like everything else.
        let _ = follow_until_error(&run, relay).await;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Polls the relay's checkpoint, and for each new one is admitted on a new connection with a proof against its root.
async fn follow_until_error(run: &Run, relay: RelayIndex) -> Result<Infallible> {
    let (testbed, observations) = (&run.testbed, &run.observations);
    let secret = testbed.keys.derive_secret(testbed.plan.members.probe);
    loop {
        let session = Session::connect(&testbed.observer, testbed.get_relay_info(relay)).await?;
        let checkpoint = session.get_view().checkpoint;
        let height = checkpoint.height;
        record_checkpoint(run, &checkpoint);
        // The probe never leaves the tree, so the statement is true, although the trapdoor needs no current path.
        let path = MemberPath { root: checkpoint.root, checkpoint, ..MemberPath::clone(&observations.first_path) };
        session.admit(&secret, &path, 0).await?;
        run.record_now(|time_ms| Event::RootAccepted { relay, height, time_ms });
        observations.lock_state().relay_heights.insert(relay, height);

        while session.refresh_view().await?.checkpoint.height == height {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        record_checkpoint(run, &session.get_view().checkpoint);
    }
}

fn record_checkpoint(run: &Run, checkpoint: &Checkpoint) {
    let mut state = run.observations.lock_state();
    if !state.checkpoints.insert(checkpoint.hash) {
        return;
    }
    let secrets = checkpoint.slashed_secrets.iter().map(|secret| secret.expose_bytes());
    let slashed: Vec<_> =
        secrets.map(|secret| *run.observations.members.get(secret).unwrap_or(&MemberIndex::MAX)).collect();
    let (height, digest) =
        (checkpoint.height, u64::from_le_bytes(*checkpoint.hash.first_chunk().expect("a hash has 32 bytes")));
    state.slash_heights.extend(slashed.iter().map(|member| (*member, height)));
    run.record_now(|time_ms| Event::CheckpointSeen { height, digest, time_ms, slashed });
}
