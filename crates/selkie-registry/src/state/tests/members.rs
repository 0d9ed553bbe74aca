use std::time::Duration;

use bytes::Bytes;
use data_encoding::HEXLOWER;
use selkie_protocol::wire::{self, registry_request::Body};
use selkie_protocol::{RejectionCode, Timestamp};
use selkie_voucher::{OwnerKey, Statement};

use super::Fixture;
use crate::state::{Observation, Outcome};
use crate::testing::{START_EPOCH, TestMember, make_request};

const SCALAR_MODULUS: &[u8] = b"01000000fffffffffe5bfeff02a4bd5305d8a10908d83933487d9d2953a7ed73";
const SECOND: Duration = Duration::from_secs(1);

fn register_member(fixture: &mut Fixture, seed: u64) -> TestMember {
    let member = TestMember::new(seed);
    assert!(fixture.apply_request(&member.make_registration(&fixture.network)).is_ok());
    member
}

#[test]
fn voucher_and_commitment_register_once_and_a_retry_changes_nothing() {
    let mut fixture = Fixture::new(9);
    let (member, other) = (register_member(&mut fixture, 1), TestMember::new(2));
    fixture.reload_snapshot();
    fixture.expect_outcome(&member.make_registration(&fixture.network), Outcome::Registered { leaf_index: 0 });
    let same_voucher = TestMember { owner_key: member.owner_key.clone(), ..other.clone() };
    fixture.expect_refusal(&same_voucher.make_registration(&fixture.network), RejectionCode::VoucherSpent);
    let same_commitment = TestMember { secret: member.secret, ..other.clone() };
    fixture.expect_refusal(&same_commitment.make_registration(&fixture.network), RejectionCode::CommitmentUsed);
    fixture.expect_outcome(&other.make_registration(&fixture.network), Outcome::Registered { leaf_index: 1 });
    assert_eq!(fixture.registry.get_member_count(), 2);
}

#[test]
fn forged_and_stolen_vouchers_are_refused() {
    let mut fixture = Fixture::new(9);
    let [victim, thief] = [1, 2].map(|seed| TestMember::new(seed).sign_registration(&fixture.network));
    let forged_voucher = wire::Voucher { signature: vec![1; 256].into(), ..thief.voucher.clone().unwrap() };
    for (voucher, code) in [
        (victim.voucher, RejectionCode::Unauthorized),
        (Some(forged_voucher), RejectionCode::BadVoucher),
        (None, RejectionCode::Malformed),
    ] {
        fixture.expect_refusal(&make_request(Body::Register(wire::Register { voucher, ..thief.clone() })), code);
    }
}

/// Pitfall test (roots): Empty leaves and non-canonical values are not members.
#[test]
fn empty_leaf_and_values_from_the_modulus_up_cannot_be_registered() {
    let (mut fixture, member) = (Fixture::new(9), TestMember::new(1));
    let modulus: [u8; 32] = HEXLOWER.decode(SCALAR_MODULUS).unwrap().try_into().unwrap();
    for commitment in [[0; 32], modulus, [0xff; 32]] {
        let signature =
            member.owner_key.sign_statement(&fixture.network.id.0, Statement::Register { commitment: &commitment });
        let register = wire::Register {
            commitment: commitment.to_vec().into(),
            signature: signature.to_vec().into(),
            ..member.sign_registration(&fixture.network)
        };
        fixture.expect_refusal(&make_request(Body::Register(register)), RejectionCode::Malformed);
    }
}

#[test]
fn only_the_owner_key_withdraws() {
    let mut fixture = Fixture::new(9);
    let member = register_member(&mut fixture, 1);
    let impostor = TestMember { owner_key: OwnerKey::from_seed(&[9; 32]), ..member.clone() };
    fixture.expect_refusal(&impostor.make_withdrawal(&fixture.network), RejectionCode::Conflict);
    let Some(Body::Withdraw(withdraw)) = member.make_withdrawal(&fixture.network).body else { unreachable!() };
    let signature = member.sign_registration(&fixture.network).signature;
    fixture.expect_refusal(
        &make_request(Body::Withdraw(wire::Withdraw { signature, ..withdraw })),
        RejectionCode::Unauthorized,
    );
    assert_eq!(fixture.registry.get_member_count(), 1);
}

#[test]
fn member_is_removed_when_the_last_epoch_with_its_root_is_frozen_and_refunded_after_unbonding() {
    // A checkpoint in an epoch's last 10 s is too young for the next epoch's root.
    for (cut_delay_s, last_epoch) in [(49, START_EPOCH), (51, START_EPOCH.next())] {
        let mut fixture = Fixture::new(9);
        let member = register_member(&mut fixture, 1);
        let withdrawal = member.make_withdrawal(&fixture.network);
        fixture.create_checkpoint_after(SECOND);
        fixture.expect_outcome(&withdrawal, Outcome::Leaving);
        fixture.create_checkpoint_after(SECOND * (cut_delay_s - 1));
        fixture.create_checkpoint_after(last_epoch.freeze_time().duration_since(fixture.now) - SECOND);
        fixture.expect_outcome(&withdrawal, Outcome::Leaving);

        fixture.create_checkpoint_after(SECOND);
        fixture.reload_snapshot();
        let unbonding = fixture.network.parameters().unbonding();
        let removed = Outcome::Removed { refund_time_ms: (fixture.now + unbonding).0 };
        fixture.create_checkpoint_after(unbonding - SECOND);
        fixture.expect_outcome(&withdrawal, removed);
        fixture.create_checkpoint_after(SECOND);
        fixture.expect_outcome(&withdrawal, Outcome::Refunded);
        assert!(fixture.registry.has_outcome(
            &member.get_commitment(),
            &member.owner_key.get_public_key(),
            Outcome::Refunded
        ));
        fixture.expect_refusal(&member.make_registration(&fixture.network), RejectionCode::CommitmentUsed);
    }
}

#[test]
fn unconfirmed_withdrawal_lasts_until_the_lease_before_it_expires() {
    let mut fixture = Fixture::new(9);
    let withdrawal = register_member(&mut fixture, 1).make_withdrawal(&fixture.network);
    let last_with_member = fixture.create_checkpoint_after(SECOND).checkpoint.clone();
    fixture.confirmed_height = last_with_member.height;
    fixture.expect_outcome(&withdrawal, Outcome::Leaving);
    fixture.create_checkpoint_after(SECOND * 120);

    let expiry_time: Timestamp = last_with_member.lease_end_epoch.previous().freeze_time();
    fixture.create_checkpoint_after(expiry_time.duration_since(fixture.now) - SECOND);
    fixture.expect_outcome(&withdrawal, Outcome::Leaving);
    fixture.create_checkpoint_after(SECOND);
    assert!(matches!(fixture.apply_request(&withdrawal), Ok(Outcome::Removed { .. })));
}

/// Pitfall test (roots): A slashing outlasts snapshots and withdrawals, and pays nobody.
#[test]
fn offender_recovers_no_stake_at_any_stage_of_a_withdrawal_and_stays_banned() {
    let unbonding = Fixture::new(9).network.parameters().unbonding();
    let delays = [SECOND, SECOND * 200, unbonding];
    for stage in 0..=delays.len() {
        let mut fixture = Fixture::new(9);
        let offender = register_member(&mut fixture, 1);
        let withdrawal = offender.make_withdrawal(&fixture.network);
        if stage > 0 {
            fixture.expect_outcome(&withdrawal, Outcome::Leaving);
        }
        delays[..stage].iter().for_each(|&delay| drop(fixture.create_checkpoint_after(delay)));
        for _ in 0..2 {
            fixture.expect_outcome(&offender.make_slashing(&fixture.network), Outcome::Slashed);
        }
        assert_eq!(
            fixture.create_checkpoint_after(SECOND).checkpoint.slashed_secrets,
            std::slice::from_ref(&offender.secret)
        );

        fixture.create_checkpoint_after(unbonding * 2);
        fixture.reload_snapshot();
        fixture.expect_outcome(&withdrawal, Outcome::Slashed);
        let with_new_voucher = TestMember { secret: offender.secret, ..TestMember::new(2) };
        fixture.expect_refusal(&with_new_voucher.make_registration(&fixture.network), RejectionCode::CommitmentUsed);
        assert_eq!(fixture.registry.get_member_count(), 0);
    }
}

/// Pitfall test (proofs): A zero signal is refused, and a repeated share is no evidence.
#[test]
fn invalid_evidence_removes_nobody() {
    let mut fixture = Fixture::new(9);
    let member = register_member(&mut fixture, 1);
    let valid = member.make_evidence(&fixture.network);
    let secret = Bytes::copy_from_slice(member.secret.expose_bytes());
    for (second_x, second_y, code) in [
        (valid.first_x.clone(), valid.first_y.clone(), RejectionCode::Malformed),
        (vec![0; 32].into(), secret, RejectionCode::Malformed),
        (valid.second_x.clone(), valid.first_y.clone(), RejectionCode::Conflict),
    ] {
        fixture
            .expect_refusal(&make_request(Body::Slash(wire::Evidence { second_x, second_y, ..valid.clone() })), code);
    }
    assert_eq!(fixture.registry.get_member_count(), 1);
}

#[test]
fn evidence_that_waited_through_an_outage_precedes_the_refund() {
    fn create_attested_checkpoint_after(fixture: &mut Fixture, duration: Duration) {
        fixture.now = fixture.now + duration;
        let observation = Observation { time_ms: fixture.now.0, confirmed_height: u64::MAX, ..Observation::default() };
        let sign_observation = |keys| fixture.registry.sign_observation(keys, observation.clone());
        let observations: Vec<_> = fixture.keys.relay_keys[..5].iter().map(sign_observation).collect();
        let attested = fixture.registry.make_attested_order(fixture.now, &observations).unwrap();
        fixture.registry.apply_attested_order(&attested, 2).unwrap();
    }
    let mut fixture = Fixture::new(9);
    let members = [1, 2].map(|seed| register_member(&mut fixture, seed));
    let withdrawals = members.each_ref().map(|member| member.make_withdrawal(&fixture.network));
    withdrawals.iter().for_each(|withdrawal| fixture.expect_outcome(withdrawal, Outcome::Leaving));
    for duration in [SECOND, 120 * SECOND, 2 * fixture.network.parameters().unbonding()] {
        create_attested_checkpoint_after(&mut fixture, duration);
    }
    assert!(matches!(fixture.apply_request(&withdrawals[0]), Ok(Outcome::Removed { .. })));
    fixture.expect_outcome(&members[0].make_slashing(&fixture.network), Outcome::Slashed);

    (0..61).for_each(|_| create_attested_checkpoint_after(&mut fixture, 60 * SECOND));
    fixture.expect_outcome(&withdrawals[1], Outcome::Refunded);
}
