//! Checks at the end of a run that no acknowledged registration was lost.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use selkie_protocol::Rejection;
use selkie_rln::BUCKET_LEAF_COUNT;

use super::connect_to_any;
use crate::history::{Event, MemberIndex};
use crate::phones::retry_until_success;
use crate::run::Run;

const CONCURRENCY: usize = 8;

/// A member, its leaf index, and the height of its registration.
type Registration = (MemberIndex, u32, u64);

/// Reads the leaf of each member that registered from this machine, with one request for each bucket.
pub async fn check_leaves(run: Arc<Run>) -> Result<()> {
    run.record_now(|time_ms| Event::LeafChecksStarted { time_ms });
    let mut buckets = BTreeMap::<_, Vec<_>>::new();
    for (&member, &(leaf_index, height)) in &run.observations.lock_state().leaves {
        buckets.entry(leaf_index / BUCKET_LEAF_COUNT).or_default().push((member, leaf_index, height));
    }
    let check = |(bucket_index, registrations)| check_bucket(run.clone(), bucket_index, registrations);
    stream::iter(buckets).for_each_concurrent(CONCURRENCY, check).await;
    Ok(())
}

async fn check_bucket(run: Arc<Run>, bucket_index: u32, registrations: Vec<Registration>) {
    let leaves = retry_until_success(|| async {
        let (bucket, height) =
            connect_to_any(&run.testbed).await?.fetch_bucket(bucket_index * BUCKET_LEAF_COUNT).await?;
        let is_current = registrations.iter().all(|(_, _, registered_height)| *registered_height <= height);
        selkie_client::Result::<_>::Ok(
            is_current.then(|| bucket.get_leaves()).ok_or(Rejection::malformed("the relay is behind"))?,
        )
    });
    let leaves = leaves.await;
    for &(member, leaf_index, _) in &registrations {
        let expected = run.testbed.keys.derive_secret(member).compute_commitment().into();
        let is_present = leaves.get((leaf_index % BUCKET_LEAF_COUNT) as usize) == Some(&expected);
        run.recorder.record_event(Event::LeafChecked { member, is_present });
    }
}
