//! Checks at the end of a run that no acknowledged registration was lost.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use selkie_client::Session;
use selkie_protocol::Rejection;
use selkie_rln::BUCKET_LEAF_COUNT;
use tokio::time::{Instant, sleep_until};

use super::roots::admit_probe;
use crate::history::{Event, MemberIndex};
use crate::phones::retry_until_success;
use crate::run::Run;

const CONCURRENCY: usize = 8;
/// For all buckets together.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// A member, its leaf index, and the height of its registration.
type Registration = (MemberIndex, u32, u64);

/// Reads the leaf of each member that registered from this machine, with one request for each bucket.
pub async fn check_leaves(run: &Run) -> Vec<Event> {
    let (start, deadline) =
        (Event::LeafChecksStarted { time_ms: run.clock.get_time_ms() }, Instant::now() + READ_TIMEOUT);
    let mut buckets = BTreeMap::<_, Vec<_>>::new();
    for (&member, &(leaf_index, height)) in &run.observations.lock_state().leaves {
        buckets.entry(leaf_index / BUCKET_LEAF_COUNT).or_default().push((member, leaf_index, height));
    }
    let checks =
        stream::iter(buckets).map(|(bucket_index, registrations)| check_bucket(run, bucket_index, registrations));
    let results = checks.buffer_unordered(CONCURRENCY).take_until(sleep_until(deadline)).concat().await;
    if run.testbed.shard.get_machine_count() > 1 && !run.get_plan().members.joins.is_empty() {
        // This machine's relays serve the other machines' reads.
        sleep_until(deadline).await;
    }
    [vec![start], results].concat()
}

/// Reads as a member, because an overloaded relay serves connections without an admission last.
async fn check_bucket(run: &Run, bucket_index: u32, registrations: Vec<Registration>) -> Vec<Event> {
    let leaves = retry_until_success(|| async {
        let session = Session::connect_any(&run.testbed.observer).await?;
        admit_probe(run, &session, session.get_view().checkpoint).await?;
        let (bucket, height) = session.fetch_bucket(bucket_index * BUCKET_LEAF_COUNT).await?;
        let is_current = registrations.iter().all(|(_, _, registered_height)| *registered_height <= height);
        selkie_client::Result::<_>::Ok(
            is_current.then(|| bucket.get_leaves()).ok_or(Rejection::malformed("the relay is behind"))?,
        )
    });
    let leaves = leaves.await;
    let check_leaf = |&(member, leaf_index, _): &Registration| {
        let expected = run.testbed.keys.derive_secret(member).compute_commitment().into();
        Event::LeafChecked {
            member,
            is_present: leaves.get((leaf_index % BUCKET_LEAF_COUNT) as usize) == Some(&expected),
        }
    };
    registrations.iter().map(check_leaf).collect()
}
