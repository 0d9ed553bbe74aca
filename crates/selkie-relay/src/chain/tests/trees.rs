//! Tree data for phones.

use bytes::Bytes;
use prost::Message;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, chain_message, registry_response, reply};
use selkie_protocol::{
    Checkpoint, Epoch, Rejection, RejectionCode, RequestKind, decode_nodes, encode_leaf_prefixes, encode_nodes,
    encode_sibling_prefixes,
};
use selkie_rln::{BUCKET_COUNT, BUCKET_LEAF_COUNT, Bucket, TreeNode, UpperPath};
use selkie_storage::{SegmentId, Storage};

use super::cluster::{Cluster, REPLICA_COUNT, SECOND, START_EPOCH};

/// A phone's copy of one bucket.
#[derive(Default)]
struct Phone {
    bucket_index: u32,
    height: u64,
    bucket: Bucket,
    upper_path: Bytes,
    leaf_prefixes: Bytes,
}

impl Phone {
    /// Fetches the bucket and checks it against the signed root.
    fn sync_bucket(
        &mut self,
        cluster: &mut Cluster,
        target: usize,
        epoch: Option<Epoch>,
    ) -> Result<wire::Tree, Rejection> {
        let request = wire::GetTree {
            bucket_index: self.bucket_index,
            known_height: self.height,
            epoch: epoch.map(|epoch| epoch.0),
            sibling_prefixes: encode_sibling_prefixes(&self.upper_path),
            leaf_prefixes: self.leaf_prefixes.clone(),
        };
        let reply::Body::Tree(tree) = cluster.call_relay(target, RequestKind::Tree, &request)? else {
            panic!("no tree")
        };
        if tree.is_whole_bucket {
            self.bucket = Bucket::from_leaves(&decode_nodes("leaves", &tree.leaves)?).unwrap();
        }
        let decode_change = |change: &wire::NodeChange| {
            (change.index % BUCKET_LEAF_COUNT, TreeNode::from_bytes(&change.value).unwrap())
        };
        self.bucket.apply_changes(&tree.changes.iter().map(decode_change).collect::<Vec<_>>()).unwrap();
        let checkpoint = cluster.network.network.genesis.verify_checkpoint(tree.checkpoint.as_ref().unwrap())?;
        assert_eq!(tree.path_changes.is_some(), !self.upper_path.is_empty());
        self.upper_path = match &tree.path_changes {
            Some(changes) => changes.apply_to(&self.upper_path)?,
            None => tree.upper_path.clone(),
        };
        assert_eq!(
            UpperPath::from_bytes(&self.upper_path).unwrap().compute_root(self.bucket.get_root()),
            checkpoint.root
        );
        if let Some(epoch) = epoch {
            assert!(checkpoint.precedes_epoch(epoch));
            assert!(tree.successor.is_empty() || !Checkpoint::decode(&tree.successor)?.precedes_epoch(epoch));
        }
        self.height = checkpoint.height;
        Ok(tree)
    }
}

#[test]
fn buckets_follow_the_chain_forward_and_backward_under_churn() {
    let (mut cluster, mut rng) = (Cluster::start(7), ChaCha12Rng::seed_from_u64(1));
    let mut phones = [0, 1, 2].map(|bucket_index| Phone { bucket_index, ..Phone::default() });
    cluster.skip_to(START_EPOCH.end_time());
    for _ in 0..60 {
        for _ in 0..4 {
            let number = rng.random_range(0..3) * BUCKET_LEAF_COUNT + rng.random_range(0..12);
            if rng.random() { cluster.registry.add_member(number) } else { cluster.registry.remove_member(number) }
        }
        cluster.skip_to(cluster.get_time() + 4 * SECOND);
        cluster.publish_checkpoint(false);
        cluster.run_for(SECOND / 4);
        let phone = &mut phones[rng.random_range(0..3)];
        let is_new = rng.random_ratio(1, 3) || phone.height == 0;
        phone.height *= u64::from(!is_new);
        let epoch = rng.random::<bool>().then(|| cluster.get_time().epoch());
        let tree = phone.sync_bucket(&mut cluster, rng.random_range(0..7), epoch).unwrap();
        assert_eq!(tree.is_whole_bucket, is_new);
    }
}

#[test]
fn an_epoch_of_peak_churn_costs_a_phone_under_2_kb() {
    let (mut cluster, mut rng) = (Cluster::start(5), ChaCha12Rng::seed_from_u64(2));
    let mut phone = Phone::default();
    phone.sync_bucket(&mut cluster, 0, None).unwrap();
    // 3,000 changes among 2 million members put 1.5 into one bucket on average. This one gets 8.
    for _ in 0..8 {
        cluster.run_for(SECOND / 10);
        cluster.add_member(rng.random_range(1..BUCKET_LEAF_COUNT));
    }
    cluster.skip_to(START_EPOCH.end_time());
    cluster.add_member(2_000_000);
    let tree = phone.sync_bucket(&mut cluster, 0, Some(START_EPOCH.next())).unwrap();
    assert_eq!(tree.changes.len(), 8);
    assert!(tree.encoded_len() < 2048, "{}", tree.encoded_len());
}

#[test]
fn the_replicas_serve_a_bucket_once_for_all_relays() {
    let mut cluster = Cluster::start(12);
    for target in 0..12 {
        Phone::default().sync_bucket(&mut cluster, target, None).unwrap();
    }
    assert_eq!(cluster.calls.len(), 1);
}

#[test]
fn a_wrong_bucket_is_fetched_again_from_another_source() {
    let mut cluster = Cluster::start(7);
    let home_id = cluster.network.roster().relays()[0].id;
    let home = cluster.nodes.iter().position(|node| node.context.id == home_id).unwrap();
    cluster.filter = Box::new(move |from, to, mut body| {
        if let Body::Chain(wire::ChainMessage { body: Some(chain_message::Body::Reply(reply)) }) = &mut body
            && let Some(registry_response::Body::Bucket(bucket)) = &mut reply.response.as_mut()?.body
            && from == home
            && to != home
        {
            bucket.leaves = vec![1; 32].into();
        }
        Some(body)
    });
    Phone::default().sync_bucket(&mut cluster, (home + 1) % 7, None).unwrap();
}

#[test]
fn a_bulk_load_replaces_cached_buckets() {
    let (mut cluster, mut phone) = (Cluster::start(6), Phone::default());
    phone.sync_bucket(&mut cluster, 5, None).unwrap();
    (1..50).for_each(|number| cluster.registry.add_member(number));
    cluster.publish_checkpoint(true);
    cluster.run_for(SECOND);
    assert_eq!(phone.sync_bucket(&mut cluster, 5, None).unwrap().leaves.len(), 50 * 32);
}

/// At 50 changes per second among 2 million members, these many leaves of a bucket change in one hour, two and 24.
#[test]
fn leaf_prefixes_replace_changes_that_the_relay_does_not_have() {
    for (changed_count, expected_change_count) in [(88, 88), (169, 169), (906, 0)] {
        let (mut cluster, mut phone) = (Cluster::start(6), Phone::default());
        (1..BUCKET_LEAF_COUNT).for_each(|number| cluster.registry.add_member(number));
        let mut sync_after_bulk_load = |cluster: &mut Cluster| {
            cluster.publish_checkpoint(true);
            cluster.run_for(SECOND);
            let tree = phone.sync_bucket(cluster, 5, None).unwrap();
            phone.leaf_prefixes = encode_leaf_prefixes(&encode_nodes(&phone.bucket.get_leaves()));
            tree
        };
        let first_bytes = sync_after_bulk_load(&mut cluster).encoded_len();
        (1..=changed_count).for_each(|number| cluster.registry.remove_member(number));
        let tree = sync_after_bulk_load(&mut cluster);
        println!("first download: {first_bytes} bytes; {changed_count} changed leaves: {} bytes", tree.encoded_len());
        assert_eq!((tree.changes.len(), tree.is_whole_bucket), (expected_change_count, expected_change_count == 0));
    }
}

#[test]
fn requests_outside_the_chain_are_refused_by_name() {
    let mut cluster = Cluster::start(5);
    for (bucket_index, known_height, epoch, expected_code) in [
        (BUCKET_COUNT, 0, None, RejectionCode::Malformed),
        (0, u64::MAX, None, RejectionCode::NotReady),
        (0, 0, Some(0), RejectionCode::NotReady),
    ] {
        let request = wire::GetTree { bucket_index, known_height, epoch, ..Default::default() };
        assert_eq!(cluster.call_relay(0, RequestKind::Tree, &request).err().unwrap().code, expected_code);
    }
}

#[test]
fn a_flood_of_unadmitted_requests_is_refused_and_delays_no_member() {
    let mut cluster = Cluster::start(5);
    let request = wire::GetTree { bucket_index: 0, known_height: 1, ..Default::default() };
    let flood: Vec<_> = (0..1000).map(|_| cluster.start_request(1, 0, RequestKind::Tree, &request, false)).collect();
    let start_time = cluster.get_time();
    for (proxy, is_from_member) in [(1, true), (2, false)] {
        let stream_id = cluster.start_request(proxy, 0, RequestKind::Tree, &request, is_from_member);
        assert!(cluster.wait_for_reply(stream_id).is_ok());
    }
    assert!(cluster.get_time().duration_since(start_time) <= SECOND / 4);
    let codes: Vec<_> = flood.into_iter().filter_map(|id| Some(cluster.wait_for_reply(id).err()?.code)).collect();
    assert!(codes.len() >= 488 && codes.iter().all(|&code| code == RejectionCode::Overloaded));
}

/// Cuts off the replicas after two minutes in which no phone has asked, restarts `restarted`, and asks relay 5.
fn sync_without_replicas(restarted: std::ops::Range<usize>) -> Result<wire::Tree, Rejection> {
    let mut cluster = Cluster::start(12);
    cluster.add_member(BUCKET_LEAF_COUNT);
    cluster.run_for(120 * SECOND);
    cluster.add_member(BUCKET_LEAF_COUNT + 1);
    cluster.run_for(SECOND);
    cluster.partition(|index| index < REPLICA_COUNT);
    restarted.for_each(|index| cluster.restart_node(index));
    cluster.run_for(10 * SECOND);
    Phone { bucket_index: 1, ..Phone::default() }.sync_bucket(&mut cluster, 5, None)
}

#[test]
fn a_side_without_a_replica_serves_buckets_that_no_phone_has_asked_for() {
    for restarted in [5..5, 5..11] {
        assert_eq!(sync_without_replicas(restarted).unwrap().leaves.len(), 2 * 32);
    }
}

#[test]
fn side_without_a_replica_serves_buckets_after_all_of_it_has_restarted() {
    assert_eq!(sync_without_replicas(5..12).unwrap().leaves.len(), 2 * 32);
}

#[test]
fn stored_buckets_have_one_record_each_after_a_restart() {
    let mut cluster = Cluster::start(6);
    cluster.add_member(BUCKET_LEAF_COUNT);
    cluster.run_for(60 * SECOND);
    cluster.restart_node(5);
    cluster.run_for(60 * SECOND);
    let storage = Storage::new(cluster.disks[5].clone()).unwrap();
    assert_eq!(storage.scan(SegmentId { kind: "buckets-v1", number: 0 }).unwrap().len(), 2);
}
