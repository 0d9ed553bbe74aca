use std::time::Duration;

use prost::Message;
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::{RejectionCode, wire};
use selkie_rln::{Commitment, MerkleTree, TreeNode};
use selkie_voucher::OwnerPublicKey;

use super::{Fixture, encode_snapshot};
use crate::Request;
use crate::state::checkpoints::MAX_CHANGES_PER_CHECKPOINT;
use crate::state::{Outcome, Registry};
use crate::testing::{TestMember, make_network};

const SECOND: Duration = Duration::from_secs(1);

/// Returns a commitment and an owner key that need no hashing.
fn make_keys(number: u64) -> (Commitment, OwnerPublicKey) {
    let mut bytes = [0; 32];
    bytes[..8].copy_from_slice(&(number + 1).to_le_bytes());
    (Commitment::from_bytes(&bytes).unwrap(), OwnerPublicKey::from_bytes(&bytes).unwrap())
}

fn make_registration(number: u64) -> Request {
    let (commitment, owner_key) = make_keys(number);
    Request::Register { commitment, owner_key }
}

/// Pitfall test (roots): The root does not depend on how changes are batched.
#[test]
fn any_batching_of_joins_and_removals_gives_the_same_root_and_exact_deltas() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let mut fixture = Fixture::new(9);
    // The last leaves of a bucket are free, so that the joins soon have to reuse leaves.
    fixture.registry =
        Registry::with_members(fixture.network.clone(), (0..1020_u32).map(|number| Ok(make_keys(number.into()))))
            .unwrap();
    let first_checkpoint = fixture.create_checkpoint_after(SECOND);
    assert!(wire::TreeDelta::decode(first_checkpoint.delta.clone()).unwrap().leaves_omitted);
    let (mut singly, mut from_deltas) =
        (first_checkpoint.tree.clone().unwrap(), first_checkpoint.tree.clone().unwrap());
    let mut active: Vec<(u64, u32)> = (1010..1020).map(|leaf_index| (leaf_index.into(), leaf_index)).collect();

    let mut numbers = 1020..;
    for _ in 0..40 {
        for _ in 0..rng.random_range(0..6) {
            if active.is_empty() || rng.random() {
                let number = numbers.next().unwrap();
                let Ok(Outcome::Registered { leaf_index }) = fixture.registry.apply_request(&make_registration(number))
                else {
                    panic!("registration {number} was refused");
                };
                assert_eq!(singly.get_leaf(leaf_index), Ok(TreeNode::EMPTY_LEAF));
                singly.apply_changes(&[(leaf_index, make_keys(number).0.into())]).unwrap();
                active.push((number, leaf_index));
            } else {
                let (number, leaf_index) = active.swap_remove(rng.random_range(0..active.len()));
                let (commitment, owner_key) = make_keys(number);
                assert!(fixture.registry.apply_request(&Request::Withdraw { commitment, owner_key }).is_ok());
                singly.apply_changes(&[(leaf_index, TreeNode::EMPTY_LEAF)]).unwrap();
            }
        }
        fixture.reload_snapshot();
        let committed = fixture.create_checkpoint_after(SECOND);
        apply_delta(&mut from_deltas, &wire::TreeDelta::decode(committed.delta.clone()).unwrap());
        assert_eq!([singly.get_root(), from_deltas.get_root()], [committed.checkpoint.root; 2]);
    }
}

fn apply_delta(tree: &mut MerkleTree, delta: &wire::TreeDelta) {
    for change in &delta.leaves {
        assert_eq!(tree.get_leaf(change.index).unwrap().as_bytes()[..], change.previous);
        tree.apply_changes(&[(change.index, TreeNode::from_bytes(&change.value).unwrap())]).unwrap();
    }
    for change in &delta.bucket_roots {
        assert_eq!(tree.get_bucket_root(change.index).unwrap().as_bytes()[..], change.value);
    }
}

#[test]
fn burst_of_registrations_is_refused_at_the_limit_of_one_checkpoint() {
    let mut fixture = Fixture::new(9);
    let limit = MAX_CHANGES_PER_CHECKPOINT as u64;
    assert!((0..limit).all(|number| fixture.registry.apply_request(&make_registration(number)).is_ok()));
    assert_eq!(
        fixture.registry.apply_request(&make_registration(limit)).err().unwrap().code,
        RejectionCode::Overloaded
    );
    assert!(fixture.registry.is_checkpoint_due(fixture.now, 0, SECOND / 4, false));
    assert!(fixture.create_checkpoint_after(SECOND).delta.len() < 512 * 1024);
    assert!(fixture.registry.apply_request(&make_registration(limit)).is_ok());
}

#[test]
fn checkpoint_is_due_after_a_change_or_for_the_lease() {
    let (mut fixture, member) = (Fixture::new(9), TestMember::new(1));
    let is_due =
        |fixture: &Fixture, elapsed| fixture.registry.is_checkpoint_due(fixture.now + elapsed, 0, elapsed, false);
    assert!(!is_due(&fixture, SECOND * 59) && is_due(&fixture, SECOND * 60));
    assert!(fixture.apply_request(&member.make_registration(&fixture.network)).is_ok());
    assert!(!is_due(&fixture, SECOND / 2) && is_due(&fixture, SECOND));
    fixture.expect_outcome(&member.make_slashing(&fixture.network), Outcome::Slashed);
    assert!(is_due(&fixture, SECOND / 4));
}

#[test]
fn time_and_lease_never_decrease() {
    let mut fixture = Fixture::new(9);
    let first = fixture.create_checkpoint_after(SECOND * 59).checkpoint.clone();
    assert!(first.lease_end_epoch.start_time() > first.time + fixture.network.parameters().lease());
    fixture.now = fixture.now - SECOND * 600;
    let second = fixture.create_checkpoint_after(Duration::ZERO).checkpoint.clone();
    assert!(second.time > first.time && second.lease_end_epoch == first.lease_end_epoch);
}

#[test]
fn state_from_another_bulk_load_or_network_is_refused() {
    let fixture = Fixture::new(9);
    let load_members = |numbers: [u64; 2]| {
        Registry::with_members(fixture.network.clone(), numbers.into_iter().map(|number| Ok(make_keys(number))))
    };
    assert!(load_members([1, 1]).is_err());
    let order = load_members([1, 2]).unwrap().make_checkpoint_order(fixture.now, 0, 0);
    assert!(load_members([2, 1]).unwrap().create_checkpoint(&order, super::CHECKPOINT_VERSION).is_err());

    let mut other_file = make_network(9).network.file.clone();
    other_file.parameters.lease_s += 1;
    let other_network = selkie_protocol::Network::new(other_file).unwrap().into();
    assert!(Registry::read_snapshot(other_network, &mut &encode_snapshot(&fixture.registry)[..]).is_err());
}
