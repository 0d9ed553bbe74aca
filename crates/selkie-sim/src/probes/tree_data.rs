//! Measures the tree data that a sending phone needs for each epoch: its bucket's changes and a path to the epoch root.

use std::sync::Arc;

use prost::Message;
use selkie_client::{Result, Session};
use selkie_protocol::wire::{self, reply};
use selkie_protocol::{Checkpoint, Epoch, Rejection, RequestKind, require_field};
use selkie_rln::BUCKET_LEAF_COUNT;

use super::connect_to_any;
use super::roots::admit_probe;
use crate::history::{Event, TimeMs};
use crate::phones::retry_until_success;
use crate::run::Run;

/// The probe follows this many buckets, at equal distances among those of the bulk load.
const MAX_BUCKET_COUNT: u32 = 32;

/// Fetches each bucket at the start of each epoch of the measured time, as a change to the previous epoch's.
pub(super) async fn follow_buckets(run: Arc<Run>) -> anyhow::Result<()> {
    let (bucket_count, start_time) =
        (run.get_plan().members.loaded_count.div_ceil(BUCKET_LEAF_COUNT), run.clock.start_time);
    let bucket_indices: Vec<_> = (0..bucket_count).step_by(bucket_count.div_ceil(MAX_BUCKET_COUNT) as usize).collect();
    let (mut epoch, mut known_height) = (start_time.epoch().next(), 0);
    loop {
        let time_ms = epoch.start_time().duration_since(start_time).as_millis() as TimeMs;
        if time_ms > run.get_plan().get_duration_ms() {
            return Ok(());
        }
        run.clock.sleep_until(time_ms).await;
        let (height, sizes) = retry_until_success(|| fetch_buckets(&run, &bucket_indices, known_height, epoch)).await;
        if known_height > 0 {
            run.recorder.record_event(Event::TreeDataFetched { sizes });
        }
        (epoch, known_height) = (epoch.next(), height);
    }
}

/// Returns the height of the epoch root, and the size of each reply.
async fn fetch_buckets(run: &Run, bucket_indices: &[u32], known_height: u64, epoch: Epoch) -> Result<(u64, Vec<u32>)> {
    let session = connect_to_any(&run.testbed).await?;
    admit_probe(run, &session, session.get_view().checkpoint).await?;
    let (mut height, mut sizes) = (0, Vec::new());
    for &bucket_index in bucket_indices {
        let tree =
            fetch_tree(run, &session, wire::GetTree { bucket_index, known_height, epoch: Some(epoch.0) }).await?;
        sizes.push(tree.encoded_len() as u32);
        height = Checkpoint::decode(&require_field("checkpoint", tree.checkpoint)?.checkpoint)?.height;
    }
    Ok((height, sizes))
}

async fn fetch_tree(run: &Run, session: &Session, request: wire::GetTree) -> Result<wire::Tree> {
    let relay = rand::random_range(0..run.get_plan().topology.relay_count as usize);
    let reply = session.request(run.testbed.keys.relays[relay].relay_id(), RequestKind::Tree, &request)?.next().await?;
    match reply.and_then(|reply| reply.body) {
        Some(reply::Body::Tree(tree)) => Ok(tree),
        _ => Err(Rejection::malformed("the reply is not a tree").into()),
    }
}
