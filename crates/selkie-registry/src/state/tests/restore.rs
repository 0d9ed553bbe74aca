use std::time::Duration;

use prost::Message;
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{RejectionCode, RelayKeys, Timestamp, wire};
use selkie_rln::TreeNode;

use super::Fixture;
use super::roster::make_layout;
use crate::state::members::Status;
use crate::state::{Outcome, Preview, PublishedChain, Registry};
use crate::testing::{START_EPOCH, TestMember, encode_public_key, make_new_relay};
use crate::{Request, sign_command};

const SECOND: Duration = Duration::from_secs(1);

impl Fixture {
    pub(super) fn describe_chain(&self) -> PublishedChain {
        let checkpoints = self.registry.get_checkpoints().iter();
        let history: Vec<_> = checkpoints
            .map(|committed| (committed.checkpoint.clone(), wire::TreeDelta::decode(committed.delta.clone()).ok()))
            .collect();
        let (head, directory) = (history.last().unwrap().0.clone(), self.registry.directory.clone());
        PublishedChain { head, directory, bucket_roots: self.registry.tree.get_bucket_roots(), history }
    }

    /// Relocates `member` in a checkpoint of its own, and returns its new leaf index.
    fn relocate_member(&mut self, member: &TestMember) -> u32 {
        let (commitment, owner_key) = (member.get_commitment(), member.owner_key.get_public_key());
        let Some(Status::Active { leaf_index }) = get_status(&self.registry, member) else {
            panic!("the member is not active");
        };
        let (vacated_leaf_index, avoided_leaves) = (Some(leaf_index), Vec::new());
        let request = Request::Locate { commitment, owner_key, vacated_leaf_index, avoided_leaves, nonce: 0 };
        let Ok(Outcome::Relocated { leaf_index }) = self.registry.apply_request(&request) else {
            panic!("the relocation was refused");
        };
        self.create_checkpoint_after(SECOND);
        leaf_index
    }

    pub(super) fn restore_backup(&mut self, backup: Registry, chain: &PublishedChain) {
        assert_eq!(self.restore_incomplete_backup(backup, chain), 0);
    }

    /// Restores `backup` onto four of the replicas and a new relay. Returns the number of incomplete checkpoints.
    fn restore_incomplete_backup(&mut self, backup: Registry, chain: &PublishedChain) -> u64 {
        let genesis = self.network.genesis.clone();
        let known = genesis.replicas().ids().skip(1).map(|id| genesis.get_relay(id).unwrap().to_wire());
        let replicas: Vec<_> = known.chain([make_new_relay(9).1]).collect();
        self.registry = backup;
        let incomplete_count = self.registry.replay_chain(chain).unwrap();
        let committed = self
            .registry
            .continue_chain(chain, &self.keys.operator_keys, &replicas, self.now, wire::RestoreKind::Conditional)
            .unwrap();
        assert_eq!(committed.checkpoint.previous_hash, chain.head.hash);
        self.reload_snapshot();
        incomplete_count
    }
}

fn get_status(registry: &Registry, member: &TestMember) -> Option<Status> {
    registry.members.get(&member.get_commitment()).unwrap().map(|member| member.get_status())
}

/// Registers `member`, or else relocates, withdraws or slashes it.
fn change_member(registry: &mut Registry, member: &TestMember, rng: &mut ChaCha20Rng) {
    let (commitment, owner_key) = (member.get_commitment(), member.owner_key.get_public_key());
    let request = match (get_status(registry, member), rng.random_range(0..4)) {
        (None, _) => Request::Register { commitment, owner_key },
        (Some(Status::Active { leaf_index }), 0 | 1) => Request::Locate {
            commitment,
            owner_key,
            vacated_leaf_index: Some(leaf_index),
            avoided_leaves: Vec::new(),
            nonce: 0,
        },
        (_, 2) => Request::Slash { commitment, secret: member.secret.clone() },
        _ => Request::Withdraw { commitment, owner_key },
    };
    registry.apply_request(&request).ok();
}

#[test]
fn every_member_gets_the_status_that_the_chain_gave_it() {
    let members: Vec<_> = (0..60).map(TestMember::new).collect();
    for seed in 0..10 {
        let (rng, mut fixture, mut backup) = (&mut ChaCha20Rng::seed_from_u64(seed), Fixture::new(9), None);
        for step in 0..160 {
            change_member(&mut fixture.registry, &members[rng.random_range(0..members.len())], rng);
            if step % 4 == 3 {
                fixture.create_checkpoint_after(SECOND);
                // Vacated leaves are then reused at once.
                fixture.registry.rebuild_allocator();
            }
            backup = backup.or_else(|| (step == 50 + seed).then(|| fixture.registry.clone()));
        }
        let (backup, lost) = (backup.unwrap(), fixture.registry.clone());
        fixture.restore_backup(backup, &fixture.describe_chain());

        assert_eq!(fixture.registry.tree.get_root(), lost.tree.get_root(), "seed {seed}");
        for member in &members {
            match [&lost, &fixture.registry].map(|registry| get_status(registry, member)) {
                [Some(Status::Withdrawn { .. }), restored] => {
                    assert!(matches!(restored, Some(Status::Withdrawn { .. })), "seed {seed}");
                }
                [expected, restored] => assert!(restored == expected, "seed {seed}"),
            }
            if get_status(&lost, member).is_some() {
                let with_same_voucher = TestMember { owner_key: member.owner_key.clone(), ..TestMember::new(99) };
                fixture.expect_refusal(
                    &with_same_voucher.make_registration(&fixture.network),
                    RejectionCode::VoucherSpent,
                );
                let record = fixture.registry.members.get(&member.get_commitment()).unwrap().unwrap();
                assert!(record.is_owned_by(&member.owner_key.get_public_key()), "seed {seed}");
            }
        }
        let leaves = fixture.create_checkpoint_after(SECOND).tree.as_ref().unwrap().get_bucket(0).unwrap().get_leaves();
        let leaf_count = leaves.iter().filter(|&&leaf| leaf != TreeNode::EMPTY_LEAF).count();
        assert_eq!(fixture.registry.get_member_count(), leaf_count as u64, "seed {seed}");
    }
}

#[test]
fn restore_from_an_old_chain_changes_no_roster_that_later_checkpoints_have_leased() {
    let mut fixture = Fixture::new(9);
    let (backup, chain) = (fixture.registry.clone(), fixture.describe_chain());
    let lost = fixture.create_checkpoint_after(3 * fixture.network.parameters().lease());
    fixture.restore_backup(backup, &chain);
    // Commands and a checkpoint without a majority's time can precede the first lease of the restored registry.
    let removal = Action::RemoveRelay(encode_public_key(&fixture.keys.relay_keys[8]));
    for action in [Action::AdmitRelay(make_new_relay(1).1), removal, make_layout(1)] {
        let sequence = fixture.registry.get_command_sequence() + 1;
        let command = sign_command(&fixture.network, &fixture.keys.operator_keys, sequence, action);
        fixture.expect_outcome(&command, Outcome::Done);
        let order = fixture.registry.make_checkpoint_order(Timestamp(0), 0, 0);
        fixture.registry.create_checkpoint(&order, super::CHECKPOINT_VERSION).unwrap();
    }
    let is_checkpoint_due = fixture.registry.is_checkpoint_due(chain.head.time, 0, SECOND, false);
    let restored = fixture.create_checkpoint_after(Duration::ZERO);
    let lease_end_epoch = lost.checkpoint.lease_end_epoch;
    for epoch in START_EPOCH.through(lease_end_epoch.previous()) {
        let [expected, actual] =
            [&lost, &restored].map(|committed| *committed.directory.get_roster(epoch).unwrap().hash());
        assert_eq!(actual, expected, "epoch {epoch}");
    }
    let get_relay = |keys: &RelayKeys| restored.directory.get_relay(keys.relay_id()).unwrap();
    assert_eq!([1, 9].map(|seed| get_relay(&make_new_relay(seed).0).first_epoch), [lease_end_epoch; 2]);
    assert_eq!(get_relay(&fixture.keys.relay_keys[8]).end_epoch, Some(lease_end_epoch));
    assert_eq!(restored.directory.get_newest_cell_layout().unwrap().first_epoch, lease_end_epoch.0);
    assert!(is_checkpoint_due);
}

/// Returns the chain from before an admission, and the last checkpoint of the chain that has it, three leases later.
fn lose_admission(fixture: &mut Fixture) -> (PublishedChain, std::sync::Arc<crate::state::CommittedCheckpoint>) {
    let chain = fixture.describe_chain();
    fixture.run_command(Action::AdmitRelay(make_new_relay(1).1)).unwrap();
    (chain, fixture.create_checkpoint_after(3 * fixture.network.parameters().lease()))
}

#[test]
fn every_past_epoch_whose_roster_a_restore_changes_is_uncertain_until_it_expires() {
    let mut fixture = Fixture::new(9);
    let backup = fixture.registry.clone();
    let (chain, lost) = lose_admission(&mut fixture);
    fixture.restore_backup(backup, &chain);
    // A second restore continues one that has never started.
    fixture.now = fixture.now + SECOND;
    let restored_chain = fixture.describe_chain();
    fixture.restore_backup(fixture.registry.clone(), &restored_chain);
    let restored = fixture.create_checkpoint_after(SECOND).directory.clone();
    let last_epoch = *fixture.now.open_epochs().end();
    assert_eq!(restored.uncertain_periods(), std::slice::from_ref(&(chain.head.lease_end_epoch..last_epoch.next())));
    for epoch in START_EPOCH.through(last_epoch) {
        let [old, new] = [&lost.directory, &restored].map(|directory| *directory.get_roster(epoch).unwrap().hash());
        assert_eq!(restored.is_uncertain(epoch), old != new, "epoch {epoch}");
    }
    let retention = fixture.network.parameters().retention();
    assert!(fixture.create_checkpoint_after(retention).directory.is_uncertain(last_epoch));
    assert!(fixture.create_checkpoint_after(300 * SECOND).directory.uncertain_periods().is_empty());
}

#[test]
fn restore_within_the_lease_leaves_no_uncertain_epoch() {
    let mut fixture = Fixture::new(9);
    let chain = fixture.describe_chain();
    fixture.restore_backup(fixture.registry.clone(), &chain);
    fixture.create_checkpoint_after(fixture.network.parameters().lease() - 60 * SECOND);
    assert_eq!(fixture.registry.find_first_uncertain_epoch(), None);
}

#[test]
fn restore_that_brings_a_later_chain_back_keeps_the_epochs_of_the_first_restore_uncertain() {
    let mut fixture = Fixture::new(9);
    let backup = fixture.registry.clone();
    let (old_chain, _) = lose_admission(&mut fixture);
    let (mut later_backup, later_chain) = (fixture.registry.clone(), fixture.describe_chain());
    fixture.restore_backup(backup, &old_chain);
    let mut file = fixture.network.file.clone();
    file.restore_time_ms = Some(fixture.now.0);
    file.first_uncertain_epoch = fixture.registry.find_first_uncertain_epoch().map(|epoch| epoch.0);
    fixture.create_checkpoint_after(600 * SECOND);

    later_backup.network = selkie_protocol::Network::new(file).unwrap().into();
    fixture.restore_backup(later_backup, &later_chain);
    let restored = fixture.create_checkpoint_after(SECOND).directory.clone();
    assert!(old_chain.head.lease_end_epoch.through(fixture.now.epoch()).all(|epoch| restored.is_uncertain(epoch)));
}

#[test]
fn restore_keeps_the_leased_rosters_and_no_later_command_can_be_replayed() {
    let mut fixture = Fixture::new(9);
    let backup = fixture.registry.clone();
    let removal = Action::RemoveRelay(encode_public_key(&fixture.keys.relay_keys[8]));
    let commands = [(1, Action::AdmitRelay(make_new_relay(1).1)), (2, removal), (3, make_layout(1))]
        .map(|(sequence, action)| sign_command(&fixture.network, &fixture.keys.operator_keys, sequence, action));
    for command in &commands {
        fixture.expect_outcome(command, Outcome::Done);
        fixture.create_checkpoint_after(600 * SECOND);
    }
    let chain = fixture.describe_chain();
    fixture.restore_backup(backup, &chain);
    // Relays use the restore's own directory until the restored registry starts.
    for epoch in START_EPOCH.through(chain.head.lease_end_epoch.previous()) {
        let [old, new] =
            [&chain.directory, fixture.registry.get_directory()].map(|directory| directory.get_roster(epoch));
        assert_eq!(old.unwrap().hash(), new.unwrap().hash(), "epoch {epoch}");
    }
    fixture.create_checkpoint_after(Duration::ZERO);

    for epoch in START_EPOCH.through(chain.head.lease_end_epoch) {
        let [old, new] =
            [&chain.directory, fixture.registry.get_directory()].map(|directory| directory.get_roster(epoch));
        assert_eq!(old.unwrap().hash() == new.unwrap().hash(), epoch < chain.head.lease_end_epoch, "epoch {epoch}");
    }
    assert_eq!(fixture.registry.get_directory().get_newest_cell_layout().unwrap().max_count, 1);
    fixture.expect_refusal(&commands[0], RejectionCode::Conflict);
}

#[test]
fn backup_is_refused_once_a_later_member_can_have_been_refunded() {
    let (mut fixture, member) = (Fixture::new(9), TestMember::new(1));
    let (backup, withdrawal) = (fixture.registry.clone(), member.make_withdrawal(&fixture.network));
    fixture.apply_request(&member.make_registration(&fixture.network)).unwrap();
    let mut accepted_count = 0;
    while fixture.apply_request(&withdrawal).unwrap() != Outcome::Refunded {
        fixture.create_checkpoint_after(3600 * SECOND);
        accepted_count += usize::from(backup.check_backup_age(fixture.describe_chain().head.time).is_ok());
    }
    assert_eq!(accepted_count, 47);
    let error = backup.check_backup_age(fixture.describe_chain().head.time).unwrap_err();
    assert!(error.to_string().contains("unbonding_s is 172800"), "{error}");
}

#[test]
fn members_newer_than_the_backup_are_refunded_or_slashed_after_two_restores() {
    let (mut fixture, [withdrawer, offender]) = (Fixture::new(9), [1, 2].map(TestMember::new));
    let (backup, withdrawal) = (fixture.registry.clone(), withdrawer.make_withdrawal(&fixture.network));
    for member in [&withdrawer, &offender] {
        fixture.apply_request(&member.make_registration(&fixture.network)).unwrap();
    }
    fixture.reload_snapshot();
    fixture.create_checkpoint_after(SECOND);
    fixture.expect_outcome(&withdrawal, Outcome::Leaving);
    fixture.create_checkpoint_after(SECOND);
    let first_chain = fixture.describe_chain();
    fixture.restore_backup(backup.clone(), &first_chain);
    fixture.create_checkpoint_after(SECOND);
    let mut second_chain = fixture.describe_chain();
    second_chain.history.splice(..0, first_chain.history);
    fixture.restore_backup(backup, &second_chain);

    fixture.expect_refusal(&withdrawer.make_registration(&fixture.network), RejectionCode::CommitmentUsed);
    fixture.expect_outcome(&offender.make_slashing(&fixture.network), Outcome::Slashed);
    fixture.create_checkpoint_after(200 * SECOND);
    fixture.create_checkpoint_after(fixture.network.parameters().unbonding());
    fixture.expect_outcome(&withdrawal, Outcome::Refunded);
}

#[test]
fn member_that_joins_before_the_backup_and_leaves_after_it_within_one_checkpoint_stays_withdrawn() {
    let (mut fixture, member) = (Fixture::new(9), TestMember::new(1));
    fixture.apply_request(&member.make_registration(&fixture.network)).unwrap();
    let backup = fixture.registry.clone();
    fixture.expect_outcome(&member.make_withdrawal(&fixture.network), Outcome::Leaving);
    fixture.create_checkpoint_after(SECOND);
    fixture.restore_backup(backup, &fixture.describe_chain());
    assert_eq!(fixture.registry.get_member_count(), 0);
}

#[test]
fn upgraded_registry_takes_no_registration_before_its_deltas_can_list_it() {
    let mut fixture = Fixture::new(9);
    let order = fixture.registry.make_checkpoint_order(fixture.now, 0, 0);
    fixture.registry.create_checkpoint(&order, 1).unwrap();
    let member = TestMember::new(1);
    let request =
        Request::Register { commitment: member.get_commitment(), owner_key: member.owner_key.get_public_key() };
    let preview = fixture.registry.preview_request(&request);
    assert!(matches!(preview, Preview::Refused(rejection) if rejection.code == RejectionCode::NotReady));
    assert!(fixture.registry.is_checkpoint_due(fixture.now, 0, SECOND, false));

    fixture.create_checkpoint_after(SECOND);
    assert!(matches!(fixture.registry.preview_request(&request), Preview::Effective));
    assert!(!fixture.registry.is_checkpoint_due(fixture.now, 0, SECOND, false));
}

#[test]
fn relocation_after_a_restore_avoids_the_leaf_of_one_that_the_chain_has_lost() {
    let (mut fixture, member) = (Fixture::new(9), TestMember::new(1));
    fixture.apply_request(&member.make_registration(&fixture.network)).unwrap();
    fixture.create_checkpoint_after(SECOND);
    let backup = fixture.registry.clone();
    let (commitment, owner_key) = (member.get_commitment(), member.owner_key.get_public_key());
    let request =
        Request::Locate { commitment, owner_key, vacated_leaf_index: Some(0), avoided_leaves: Vec::new(), nonce: 0 };
    let lost_outcome = fixture.registry.apply_request(&request).unwrap();
    fixture.create_checkpoint_after(SECOND);
    let mut chain = fixture.describe_chain();
    chain.history.last_mut().unwrap().1 = None;
    assert_eq!(fixture.restore_incomplete_backup(backup, &chain), 1);
    let outcome = fixture.registry.apply_request(&request).unwrap();
    assert!(matches!(outcome, Outcome::Relocated { .. }) && outcome != lost_outcome);
}

#[test]
fn no_relocation_after_a_restore_gets_a_leaf_that_the_member_has_held_since_the_backup() {
    for lost_count in 0..=3 {
        let (mut fixture, member) = (Fixture::new(9), TestMember::new(1));
        fixture.apply_request(&member.make_registration(&fixture.network)).unwrap();
        fixture.create_checkpoint_after(SECOND);
        let (backup, mut leaves) = (fixture.registry.clone(), vec![0]);
        let mut relocate_member = |fixture: &mut Fixture| {
            let leaf_index = fixture.relocate_member(&member);
            assert!(!leaves.contains(&leaf_index), "leaf {leaf_index} returns after {lost_count} lost deltas");
            leaves.push(leaf_index);
        };
        (0..3).for_each(|_| relocate_member(&mut fixture));
        let mut chain = fixture.describe_chain();
        chain.history.last_chunk_mut::<3>().unwrap()[..lost_count].iter_mut().for_each(|entry| entry.1 = None);
        assert_eq!(fixture.restore_incomplete_backup(backup, &chain), lost_count as u64);
        // As after enough registrations, the lowest leaves are next.
        fixture.registry.rebuild_allocator();
        (0..3).for_each(|_| relocate_member(&mut fixture));
    }
}

#[test]
fn relocation_after_an_incomplete_restore_avoids_a_former_leaf_of_an_emptied_bucket() {
    let (mut fixture, member) = (Fixture::new(9), TestMember::new(1));
    fixture.apply_request(&member.make_registration(&fixture.network)).unwrap();
    fixture.create_checkpoint_after(SECOND);
    let backup = fixture.registry.clone();
    // As if the first bucket were full, and later had a free leaf again.
    fixture.registry.metadata.leaves.reset_leaves(selkie_rln::BUCKET_LEAF_COUNT);
    let former_index = fixture.relocate_member(&member);
    fixture.registry.rebuild_allocator();
    fixture.relocate_member(&member);
    let mut chain = fixture.describe_chain();
    chain.history.last_chunk_mut::<2>().unwrap().iter_mut().for_each(|entry| entry.1 = None);
    assert_eq!(fixture.restore_incomplete_backup(backup, &chain), 2);
    assert_ne!(fixture.relocate_member(&member), former_index);
}

/// Returns a fixture in which `member` is registered, with a backup and a chain of that state.
fn back_up_member(member: &TestMember) -> (Fixture, Registry, PublishedChain) {
    let mut fixture = Fixture::new(9);
    fixture.apply_request(&member.make_registration(&fixture.network)).unwrap();
    fixture.create_checkpoint_after(SECOND);
    let (backup, chain) = (fixture.registry.clone(), fixture.describe_chain());
    (fixture, backup, chain)
}

#[test]
fn restores_from_a_stale_chain_repeat_no_leaf_of_an_undone_relocation_or_registration() {
    let [member, later_member] = [1, 2].map(TestMember::new);
    let (mut fixture, backup, chain) = back_up_member(&member);
    let mut leaves = Vec::new();
    for restore_count in 0..3 {
        let relocated_index = fixture.relocate_member(&member);
        fixture.apply_request(&later_member.make_registration(&fixture.network)).unwrap();
        let Some(Status::Active { leaf_index }) = get_status(&fixture.registry, &later_member) else {
            panic!("later_member is not active");
        };
        for leaf_index in [relocated_index, leaf_index] {
            assert!(!leaves.contains(&leaf_index), "leaf {leaf_index} returns after {restore_count} restore(s)");
            leaves.push(leaf_index);
        }
        fixture.restore_backup(backup.clone(), &chain);
    }
}
