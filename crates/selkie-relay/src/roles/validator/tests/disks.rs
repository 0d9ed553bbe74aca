//! Publishing on disks that are small or damaged.

use std::time::Duration;

use selkie_protocol::{MAX_PAYLOAD_BYTES, RejectionCode};
use selkie_storage::Disk;

use super::{count_records, make_message, make_tagged_message, publish, publish_all};
use crate::test_cluster::{Cluster, ClusterPlan, EPOCH, TAG};

const LARGE_PAYLOAD: &[u8] = &[0; MAX_PAYLOAD_BYTES];

fn restart_relays(cluster: &mut Cluster) {
    for relay_id in cluster.list_relays() {
        cluster.kill_relay(relay_id);
        cluster.start_relay(relay_id);
    }
    cluster.run_for(Duration::from_secs(6));
}

/// Each store sustains 9 KB/s, and its bucket holds 700 KB.
fn start_with_small_disks() -> Cluster {
    let mut cluster = Cluster::start_with(ClusterPlan { retention_s: 120, ..ClusterPlan::default() });
    cluster.disk_budget_bytes = 4_000_000;
    restart_relays(&mut cluster);
    cluster
}

#[test]
fn large_messages_beyond_the_capacity_get_no_text_refused_and_leave_no_copy() {
    let mut cluster = start_with_small_disks();
    let mut accepted_count = 0;
    for round in 0..80 {
        let epoch = cluster.get_time().epoch();
        let large = make_message(&cluster, epoch, 2 * round, LARGE_PAYLOAD);
        let text = make_message(&cluster, epoch, 2 * round + 1, b"text");
        let outcomes = publish_all(&mut cluster, &[(&large, 0), (&text, 0)]);
        assert_eq!(outcomes[1], Ok(()), "round {round}");
        cluster.run_for(Duration::from_secs(1));
        match outcomes[0] {
            Ok(()) => accepted_count += 1,
            Err(code) => assert_eq!((code, cluster.count_copies(large.envelope.id())), (RejectionCode::StorageFull, 0)),
        }
        assert!(cluster.list_stores().into_iter().all(|store| cluster.is_storing(store)));
    }
    assert!((9..14).contains(&accepted_count), "{accepted_count}");
}

#[test]
fn flood_of_texts_on_one_tag_gets_no_other_text_of_its_stores_refused() {
    const ROUND_COUNT: u16 = 60;
    const FLOOD_COUNT: u16 = 30;
    let (mut cluster, mut flood_tag, text) = (start_with_small_disks(), TAG, [0; 1000]);
    cluster.disk_budget_bytes *= 2;
    restart_relays(&mut cluster);
    *flood_tag.last_mut().unwrap() ^= 1;
    let mut accepted_counts = Vec::new();
    for round in 0..ROUND_COUNT {
        let (epoch, first_id) = (cluster.get_time().epoch(), round * (FLOOD_COUNT + 1));
        let make_text = |index| {
            make_tagged_message(
                &cluster,
                epoch,
                first_id + index,
                if index == 0 { TAG } else { flood_tag }.into(),
                &text,
            )
        };
        let messages = Vec::from_iter((0..=FLOOD_COUNT).map(make_text));
        let outcomes = publish_all(&mut cluster, &Vec::from_iter(messages.iter().zip((0..3).cycle())));
        assert_eq!(outcomes[0], Ok(()), "round {round}");
        accepted_counts.push(outcomes[1..].iter().flatten().count());
    }
    // The stores sustain about eight texts in a round.
    assert!((60..100).contains(&accepted_counts.iter().rev().take(10).sum::<usize>()), "{accepted_counts:?}");
}

#[test]
fn stores_limit_a_coordinator_that_ignores_their_pressure_also_after_a_restart() {
    let mut cluster = start_with_small_disks();
    let stores = cluster.list_stores();
    for index in 0..12 {
        let message = cluster.make_message_with(EPOCH, TAG.into(), MAX_PAYLOAD_BYTES);
        let expected = if index < 3 { Ok(()) } else { Err(RejectionCode::StorageFull) };
        assert_eq!(cluster.write_message(&message, &stores), [expected; 7], "message {index}");
    }
    cluster.store_messages(425, &stores);
    restart_relays(&mut cluster);
    let [large, text] = [(0, LARGE_PAYLOAD), (1, b"text")].map(|(id, text)| make_message(&cluster, EPOCH, id, text));
    assert_eq!((publish(&mut cluster, &large, 0), count_records(&cluster)), (Err(RejectionCode::StorageFull), 0));
    assert_eq!(publish(&mut cluster, &text, 0), Ok(()));
}

#[test]
fn relays_with_a_flipped_bit_in_every_file_keep_the_later_messages_and_shares() {
    let mut cluster = Cluster::start();
    let messages = [0, 1, 2, 3, 4, 5].map(|message_id| make_message(&cluster, EPOCH, message_id, b"first"));
    for (index, message) in messages.iter().enumerate() {
        assert_eq!(publish(&mut cluster, message, index), Ok(()));
    }
    for disk in cluster.disks.values() {
        disk.list_files().unwrap().iter().for_each(|(name, _)| disk.flip_bit(name, 50 * 8));
    }
    restart_relays(&mut cluster);
    assert!(messages[1..].iter().all(|message| cluster.count_copies(message.envelope.id()) == 7));
    let [reuse, new] = [5, 6].map(|message_id| make_message(&cluster, EPOCH, message_id, b"second"));
    assert_eq!(publish(&mut cluster, &new, 0), Ok(()));
    assert!(publish(&mut cluster, &reuse, 0).is_err());
}

#[test]
fn restart_revives_no_pressure_that_has_drained() {
    let mut cluster = start_with_small_disks();
    let stores = cluster.list_stores();
    cluster.store_messages(700, &stores);
    let get_pressure = |cluster: &Cluster| cluster.get_relay(stores[0]).get_heartbeat().disk_pressure;
    cluster.run_for(Duration::from_secs(150));
    assert_eq!(get_pressure(&cluster), 0);
    cluster.disk_budget_bytes /= 2;
    restart_relays(&mut cluster);
    assert_eq!((get_pressure(&cluster), cluster.list_durable_ids(stores[0]).len()), (0, 700));
}
