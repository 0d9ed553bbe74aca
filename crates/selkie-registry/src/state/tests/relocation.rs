//! The relocations in stored logs, which must replay to the checkpoints that were signed from them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::RejectionCode;
use selkie_protocol::wire::{self, registry_request::Body};
use selkie_rln::TreeNode;
use selkie_voucher::Statement;

use super::Fixture;
use crate::state::{AttestedOrder, Outcome};
use crate::testing::{TestMember, make_request};

const SECOND: Duration = Duration::from_secs(1);

fn sign_location(fixture: &Fixture, member: &TestMember, vacated_leaf_index: Option<u32>) -> wire::Locate {
    let commitment = *member.secret.compute_commitment().as_bytes();
    let statement = Statement::Locate { commitment: &commitment, vacated_leaf_index };
    wire::Locate {
        commitment: commitment.to_vec().into(),
        signature: member.owner_key.sign_statement(&fixture.network.id.0, statement).to_vec().into(),
        owner_key: member.owner_key.get_public_key().as_bytes().to_vec().into(),
        vacated_leaf_index,
        avoided_leaves: Vec::new(),
        nonce: 0,
    }
}

fn locate_member(fixture: &mut Fixture, seed: u64, vacated_leaf_index: Option<u32>) -> Result<Outcome, RejectionCode> {
    let request = sign_location(fixture, &TestMember::new(seed), vacated_leaf_index);
    fixture.apply_request(&make_request(Body::Locate(request)))
}

/// Each member's seed is its leaf index.
fn create_fixture(member_count: u64) -> Fixture {
    let mut fixture = Fixture::new(9);
    for seed in 0..member_count {
        assert!(fixture.apply_request(&TestMember::new(seed).make_registration(&fixture.network)).is_ok());
    }
    fixture.create_checkpoint_after(SECOND);
    fixture
}

#[test]
fn only_the_first_request_that_names_the_leaf_relocates_the_member() {
    let mut fixture = create_fixture(1);
    assert!(locate_member(&mut fixture, 0, None) == Ok(Outcome::Registered { leaf_index: 0 }));
    assert!(locate_member(&mut fixture, 0, Some(0)) == Ok(Outcome::Relocated { leaf_index: 1 }));
    fixture.reload_snapshot();
    assert!(locate_member(&mut fixture, 0, Some(0)) == Ok(Outcome::Registered { leaf_index: 1 }));
    let leaves = fixture.create_checkpoint_after(SECOND).tree.as_ref().unwrap().get_leaves();
    assert!(leaves == [TreeNode::EMPTY_LEAF, TestMember::new(0).secret.compute_commitment().into()]);
    assert_eq!(fixture.registry.get_member_count(), 1);
}

#[test]
fn relocation_skips_the_avoided_leaves() {
    let mut fixture = create_fixture(1);
    let relocation = sign_location(&fixture, &TestMember::new(0), Some(0));
    let avoid_leaves = |leaves: Range<u32>| {
        let avoided_leaves = leaves.collect();
        make_request(Body::Locate(wire::Locate { avoided_leaves, ..relocation.clone() }))
    };
    fixture.expect_refusal(&avoid_leaves(1..18), RejectionCode::Malformed);
    fixture.expect_outcome(&avoid_leaves(1..17), Outcome::Relocated { leaf_index: 17 });
}

#[test]
fn withdrawn_or_unknown_member_gets_no_leaf() {
    let mut fixture = create_fixture(1);
    fixture.expect_outcome(&TestMember::new(0).make_withdrawal(&fixture.network), Outcome::Leaving);
    fixture.create_checkpoint_after(SECOND);
    assert!(locate_member(&mut fixture, 0, Some(0)) == Ok(Outcome::Leaving));
    assert!(locate_member(&mut fixture, 1, Some(0)) == Err(RejectionCode::Conflict));
    assert_eq!(fixture.registry.get_member_count(), 0);
}

#[test]
fn signature_of_a_query_authorizes_no_change() {
    let mut fixture = create_fixture(1);
    let query = sign_location(&fixture, &TestMember::new(0), None);
    let relocation = Body::Locate(wire::Locate { vacated_leaf_index: Some(0), ..query.clone() });
    let wire::Locate { commitment, signature, owner_key, .. } = query;
    for body in [relocation, Body::Withdraw(wire::Withdraw { commitment, signature, owner_key, expiry_time_ms: None })]
    {
        fixture.expect_refusal(&make_request(body), RejectionCode::Unauthorized);
    }
}

#[test]
fn checkpoint_has_at_most_32_relocations_and_one_per_member() {
    let mut fixture = create_fixture(33);
    assert!(locate_member(&mut fixture, 0, Some(0)) == Ok(Outcome::Relocated { leaf_index: 33 }));
    assert!(locate_member(&mut fixture, 0, Some(33)) == Err(RejectionCode::Overloaded));
    assert!((1..32).all(|index| locate_member(&mut fixture, index.into(), Some(index)).is_ok()));
    assert!(locate_member(&mut fixture, 32, Some(32)) == Err(RejectionCode::Overloaded));
    fixture.create_checkpoint_after(SECOND);
    assert!(locate_member(&mut fixture, 32, Some(32)).is_ok());
}

/// Relocates one member, and returns its leaves. The allocator offers the vacated leaves first.
fn list_successive_leaves(relocation_count: usize) -> Vec<u32> {
    let (mut fixture, mut leaves) = (create_fixture(1), vec![0]);
    for _ in 0..relocation_count {
        let Ok(Outcome::Relocated { leaf_index }) = locate_member(&mut fixture, 0, leaves.last().copied()) else {
            panic!("the relocation was refused");
        };
        leaves.push(leaf_index);
        fixture.create_checkpoint_after(SECOND);
        fixture.registry.rebuild_allocator();
        fixture.reload_snapshot();
    }
    leaves
}

#[test]
fn member_gets_no_leaf_twice() {
    assert_eq!(BTreeSet::from_iter(list_successive_leaves(65)).len(), 66);
}

#[test]
fn relocations_of_members_with_chosen_leaves_open_no_bucket() {
    let mut fixture = create_fixture(17);
    // Each member moves until its leaf index is 16 modulo 64, or until it has moved as often as that could take.
    let mut leaves = Vec::from_iter(0..17);
    for _ in 0..16 {
        for (seed, leaf) in (0..).zip(&mut leaves).filter(|(_, leaf)| **leaf % 64 != 16) {
            let Ok(Outcome::Relocated { leaf_index }) = locate_member(&mut fixture, seed, Some(*leaf)) else {
                panic!("the relocation was refused");
            };
            *leaf = leaf_index;
        }
        fixture.create_checkpoint_after(SECOND);
    }
    assert_eq!(fixture.registry.tree.get_bucket_roots().len(), 1);
}

#[test]
fn relocation_under_a_version_1_checkpoint_replays_to_the_first_free_leaf() {
    let mut fixture = create_fixture(3);
    let order = fixture.registry.make_checkpoint_order(fixture.now, 0, 0);
    fixture.registry.create_checkpoint(&order, 1).unwrap();
    assert!(locate_member(&mut fixture, 0, Some(0)) == Ok(Outcome::Relocated { leaf_index: 3 }));
}

/// Returns whether a member gets back the leaf that it has vacated under a checkpoint of `version`.
fn is_vacated_leaf_reused(version: u32) -> bool {
    let mut fixture = create_fixture(1);
    let order = fixture.registry.make_checkpoint_order(fixture.now, 0, 0);
    fixture.registry.create_checkpoint(&order, version).unwrap();
    assert!(locate_member(&mut fixture, 0, Some(0)) == Ok(Outcome::Relocated { leaf_index: 1 }));
    fixture.registry.apply_upgrade_order(&AttestedOrder { order, observations: Vec::new() }).unwrap();
    fixture.reload_snapshot();
    // The vacated leaf becomes the first free one.
    fixture.registry.rebuild_allocator();
    locate_member(&mut fixture, 0, Some(1)).unwrap() == Outcome::Relocated { leaf_index: 0 }
}

#[test]
fn relocation_draws_no_leaf_that_was_vacated_before_the_upgrade() {
    assert_eq!([1, 2].map(is_vacated_leaf_reused), [false; 2]);
}

#[test]
fn relocation_after_an_upgrade_without_an_upgrade_order_replays_to_the_first_free_leaf() {
    let mut fixture = create_fixture(3);
    let order = fixture.registry.make_checkpoint_order(fixture.now, 0, 0);
    fixture.registry.create_checkpoint(&order, 1).unwrap();
    fixture.registry.apply_attested_order(&AttestedOrder { order, observations: Vec::new() }, 2).unwrap();
    assert!(locate_member(&mut fixture, 0, Some(0)) == Ok(Outcome::Relocated { leaf_index: 3 }));
}
