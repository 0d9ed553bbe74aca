//! Checks at the end of a run that no acknowledged registration was lost.

use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use selkie_protocol::Rejection;

use super::connect_to_any;
use crate::history::{Event, MemberIndex};
use crate::phones::retry_until_success;
use crate::run::Run;

const CONCURRENCY: usize = 8;

/// Reads the leaf of each member that registered from this machine.
pub async fn check_leaves(run: Arc<Run>) -> Result<()> {
    run.record_now(|time_ms| Event::LeafChecksStarted { time_ms });
    let leaves = run.observations.lock_state().leaves.clone();
    let checks = stream::iter(leaves).for_each_concurrent(CONCURRENCY, |(member, (leaf_index, height))| {
        check_leaf(run.clone(), member, leaf_index, height)
    });
    checks.await;
    Ok(())
}

async fn check_leaf(run: Arc<Run>, member: MemberIndex, leaf_index: u32, height: u64) {
    let path = retry_until_success(|| async {
        let path = connect_to_any(&run.testbed).await?.fetch_path(leaf_index, None).await?;
        let is_current = path.checkpoint.height >= height;
        selkie_client::Result::<_>::Ok(is_current.then_some(path).ok_or(Rejection::malformed("the relay is behind"))?)
    });
    let is_present = path.await.leaf == run.testbed.keys.derive_secret(member).compute_commitment().into();
    run.recorder.record_event(Event::LeafChecked { member, is_present });
}
