//! What relays see of a phone's inboxes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selkie_protocol::{EPOCH_DURATION, Envelope, Epoch, InboxKey, InboxSignature, RelayId, Tag, get_size_class, wire};
use selkie_rln::Nullifier;

use crate::relays::Seen;
use crate::world::World;

const SECOND: Duration = Duration::from_secs(1);

fn connect_with_inbox(relay_count: usize) -> (World, InboxKey) {
    let (mut world, key) = (World::new(relay_count, 1, 0), InboxKey::from_bytes([1; 32]));
    world.use_coarse_timers();
    world.core.adopt_inbox(world.time, &key, world.time).unwrap();
    world.run_for(10 * SECOND);
    assert!(world.core.get_connectivity().is_caught_up);
    (world, key)
}

/// No contact has written it, so the phone only counts it.
fn certify_noise(world: &World, key: &InboxKey, epoch: Epoch) -> wire::CertifiedEnvelope {
    let (payload, nullifier) = (vec![0; get_size_class(1).unwrap()], Nullifier::from_bytes(&[1; 32]).unwrap());
    world.relays.test.certify(Envelope::new(epoch, key.derive_tag(epoch), payload.into(), nullifier).unwrap()).to_wire()
}

fn get_inbox_tag(seen: &Seen<wire::Subscribe>) -> Option<Tag> {
    let signature = InboxSignature::decode_optional(&seen.content.inbox_signature).unwrap()?;
    Some(signature.verify(Epoch(seen.content.epoch), seen.target).unwrap())
}

fn list_inbox_reads(world: &World) -> Vec<&Seen<wire::Read>> {
    world.relays.reads.iter().filter(|seen| seen.content.inbox.is_some()).collect()
}

fn count_missing_epochs(world: &World) -> u64 {
    world.core.get_status(world.time).unwrap().missing_epoch_count
}

#[test]
fn inbox_shares_the_subscription_of_the_channels_and_needs_no_read() {
    let (mut world, key) = connect_with_inbox(9);
    let epoch = world.time.epoch();
    world.relays.store_message(certify_noise(&world, &key, epoch), true);
    world.run_until(epoch.freeze_time() + 45 * SECOND);
    let [fanouts, witnesses] = [&world.relays.subscribes, &world.relays.witness_requests]
        .map(|requests| Vec::from_iter(requests.iter().filter(|seen| seen.content.epoch == epoch.0)));
    assert_eq!([fanouts.len(), witnesses.len()], [1, 1]);
    assert_eq!([fanouts[0], witnesses[0]].map(get_inbox_tag), [Some(key.derive_tag(epoch)); 2]);
    assert!(Tag::decode_list(&fanouts[0].content.tags).unwrap().contains(&world.invite.derive_tag(epoch)));
    assert!(world.relays.reads.iter().all(|seen| !seen.list_epochs().contains(&epoch)));
    assert_eq!(count_missing_epochs(&world), 0);
}

#[test]
fn message_that_the_fanout_withholds_from_an_inbox_is_read() {
    let (mut world, key) = connect_with_inbox(9);
    let epoch = world.time.epoch();
    world.relays.store_message(certify_noise(&world, &key, epoch), false);
    world.run_until(epoch.freeze_time() + 45 * SECOND);
    let reads = Vec::from_iter(list_inbox_reads(&world).into_iter().filter(|seen| seen.list_epochs() == [epoch]));
    // The second read names the message that the first has brought.
    assert_eq!(Vec::from_iter(reads.iter().map(|seen| seen.content.known_ids.len())), [0, 16]);
    assert_eq!(count_missing_epochs(&world), 0);
}

#[test]
fn each_missed_epoch_of_an_inbox_is_read_alone_through_a_second_hop_in_random_order() {
    let (mut world, key) = connect_with_inbox(20);
    let first_epoch = world.time.epoch();
    world.skip_offline_time(200 * EPOCH_DURATION, &[certify_noise(&world, &key, first_epoch.next())]);
    world.relays.reads.clear();
    world.core.resume(world.time);
    world.run_for(3 * SECOND);
    assert!(world.core.get_connectivity().is_caught_up && count_missing_epochs(&world) == 0);

    let (reads, mut stores) = (list_inbox_reads(&world), BTreeMap::<Epoch, BTreeSet<RelayId>>::new());
    for seen in &reads {
        let [(epoch, prefix)] = seen.list_queries()[..] else { panic!("a read names more than one epoch") };
        assert!(prefix == key.derive_tag(epoch).prefix() && stores.entry(epoch).or_default().insert(seen.target));
        assert_ne!(seen.sender, seen.proxy, "the store sees the proxy");
    }
    assert!(stores.len() >= 199 && stores.values().all(|stores| stores.len() == 2));
    let descent_count = reads.windows(2).filter(|pair| pair[0].list_epochs() > pair[1].list_epochs()).count();
    assert!((reads.len() * 2 / 5..reads.len() * 3 / 5).contains(&descent_count), "{descent_count}");
    assert!(BTreeSet::from_iter(reads.iter().map(|seen| seen.sender)).len() >= 17);
}

#[test]
fn published_and_former_inboxes_have_their_own_fanout_witness_and_proxy() {
    let (mut world, former_key) = connect_with_inbox(20);
    world.core.invite_contact(world.time, "unanswered").unwrap();
    world.core.change_inbox(world.time).unwrap();
    world.core.publish_address(world.time).unwrap();
    let first_epoch = world.time.epoch().next();
    // The phone is idle in the last epochs.
    world.run_for(9 * EPOCH_DURATION);
    for epoch in first_epoch.through(Epoch(first_epoch.0 + 6)) {
        let requests = world.relays.subscribes.iter().chain(&world.relays.witness_requests);
        let requests = Vec::from_iter(requests.filter(|seen| seen.content.epoch == epoch.0));
        let channel_prefix = world.invite.derive_tag(epoch).prefix();
        let has_channel = |seen: &Seen<wire::Subscribe>| {
            let fields = [&seen.content.tags, &seen.content.witness_prefixes];
            fields.iter().any(|field| field.as_chunks().0.contains(channel_prefix.as_bytes()))
        };
        let (shared, alone): (Vec<_>, Vec<_>) = requests.iter().copied().partition(|seen| has_channel(seen));
        assert_eq!([shared.len(), alone.len()], [2, 4]);
        assert!(alone.iter().any(|seen| get_inbox_tag(seen) == Some(former_key.derive_tag(epoch))));
        assert_eq!(BTreeSet::from_iter(requests.iter().map(|seen| get_inbox_tag(seen).unwrap())).len(), 3);
        assert_eq!(BTreeSet::from_iter(requests.iter().map(|seen| seen.target)).len(), 6);
        assert!(alone.iter().all(|seen| shared.iter().all(|other| other.proxy != seen.proxy)));
    }
    assert_eq!(count_missing_epochs(&world), 0);
}

/// Two inboxes need more reads than one proxy's quota.
#[test]
#[ignore = "takes 40 s"]
fn week_of_one_or_two_inboxes_is_read_within_the_limits_of_real_relays() {
    for inbox_count in [1, 2] {
        let (mut world, _) = connect_with_inbox(9);
        if inbox_count == 2 {
            world.core.publish_address(world.time).unwrap();
        }
        world.skip_offline_time(10_000 * EPOCH_DURATION, &[]);
        world.relays.reads.clear();
        world.core.resume(world.time);
        let return_time = world.time;
        while !world.core.get_connectivity().is_caught_up || count_missing_epochs(&world) > 0 {
            assert!(world.time < return_time + 60 * SECOND, "{} epochs are missing", count_missing_epochs(&world));
            world.run_for(SECOND);
        }
        let read_count = list_inbox_reads(&world).len();
        println!("{inbox_count} inboxes: {read_count} reads in {:?}", world.time.duration_since(return_time));
        assert!(read_count < inbox_count * 21_000);
    }
}
