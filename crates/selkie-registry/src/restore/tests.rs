//! Restores from the log of a backup, with the chain of a registry that has applied other entries.

use prost::Message;
use selkie_protocol::testing::TestNetwork;
use selkie_storage::{Disk, MemoryDisk};

use super::*;
use crate::state::AttestedOrder;
use crate::testing::{START_EPOCH, TestMember, make_network};

#[derive(Clone, Copy)]
enum Step {
    Order,
    /// A checkpoint of release 0.2.0, whose delta names no owners.
    Version1Order,
    Register(u64),
    Withdraw(u64),
}
use Step::{Order, Register, Version1Order, Withdraw};

fn make_entries(network: &Arc<Network>, steps: &[Step]) -> Vec<Entry> {
    let order = Registry::new(network.clone()).make_checkpoint_order(START_EPOCH.start_time(), 0, 0);
    let attested = AttestedOrder { order, observations: Vec::new() };
    let commands = steps.iter().map(|&step| match step {
        Order => Command::OrderV2(attested.clone()),
        Version1Order => Command::OrderV1(attested.clone()),
        Register(seed) => Command::Request(TestMember::new(seed).make_registration(network)),
        Withdraw(seed) => Command::Request(TestMember::new(seed).make_withdrawal(network)),
    });
    let membership = Membership::new_with_defaults(vec![collect_ids(network.genesis.replicas())], []);
    let payloads = [EntryPayload::Membership(membership)].into_iter().chain(commands.map(EntryPayload::Normal));
    let leader_id = Vote::new(1, 0).leader_id;
    (0..).zip(payloads).map(|(index, payload)| Entry { log_id: LogId::new(leader_id, index), payload }).collect()
}

fn make_storage() -> Storage {
    Storage::new(Arc::new(MemoryDisk::new())).unwrap()
}

fn make_chain(network: &Arc<Network>, steps: &[Step]) -> PublishedChain {
    let machine = StateMachine::open(network.clone(), make_storage(), None).unwrap();
    for entry in make_entries(network, steps) {
        assert!(machine.execute_entry(entry).unwrap().is_ok());
    }
    let checkpoints = machine.applied.borrow().registry.get_checkpoints().clone();
    let history = checkpoints
        .iter()
        .map(|committed| (committed.checkpoint.clone(), wire::TreeDelta::decode(committed.delta.clone()).ok()));
    let head = checkpoints.back().unwrap();
    PublishedChain {
        head: head.checkpoint.clone(),
        directory: head.directory.clone(),
        bucket_roots: head.tree.as_ref().unwrap().get_bucket_roots(),
        history: history.collect(),
    }
}

async fn restore_log(
    keys: &TestNetwork,
    steps: &[Step],
    chain: &PublishedChain,
    allow_incomplete_chain: bool,
) -> io::Result<Restored> {
    let (network, storage) = (keys.network.clone(), make_storage());
    let entries = make_entries(&network, steps).into();
    LogStore::open(storage.clone())?.rewrite_log(move |log| log.entries = entries).await?;
    restore_storage(keys, &storage, chain, allow_incomplete_chain).await
}

async fn restore_storage(
    keys: &TestNetwork,
    storage: &Storage,
    chain: &PublishedChain,
    allow_incomplete_chain: bool,
) -> io::Result<Restored> {
    restore_backup(&RestoreOrder { allow_incomplete_chain, ..make_order(keys) }, chain, storage).await
}

fn make_order(keys: &TestNetwork) -> RestoreOrder {
    let network = keys.network.clone();
    let replicas = network.genesis.replicas().ids().map(|id| network.genesis.get_relay(id).unwrap().to_wire());
    RestoreOrder {
        replicas: replicas.collect(),
        network,
        operator_keys: keys.operator_keys.clone(),
        now: START_EPOCH.start_time(),
        allow_old_backup: false,
        discard_later_checkpoints: false,
        allow_incomplete_chain: false,
        allow_unconfirmed_chain: false,
        previous_restore_time: Timestamp(0),
    }
}

#[tokio::test]
async fn uncommitted_entries_of_a_backup_do_not_replace_what_the_chain_has_published() {
    let keys = make_network(5);
    let chain = make_chain(&keys.network, &[Order, Register(1), Order, Withdraw(1), Order]);
    for steps in [&[Order, Register(1), Order, Register(2), Order][..], &[Order, Register(1), Order, Register(2)]] {
        assert_eq!(restore_log(&keys, steps, &chain, false).await.unwrap().member_count, 0);
    }
}

#[tokio::test]
async fn entries_after_the_head_of_the_chain_are_kept_and_published() {
    let keys = make_network(5);
    let chain = make_chain(&keys.network, &[Order, Register(1), Order]);
    let restored = restore_log(&keys, &[Order, Register(1), Order, Register(2), Order], &chain, false).await.unwrap();
    let delta = wire::TreeDelta::decode(restored.update.delta).unwrap();
    assert_eq!((restored.member_count, delta.leaves.len(), delta.registrations.len()), (2, 1, 1));
}

#[tokio::test]
async fn chain_that_lacks_a_change_since_the_backup_is_refused_unless_the_operator_allows_it() {
    let keys = make_network(5);
    let make_complete_chain = || make_chain(&keys.network, &[Order, Register(1), Order, Withdraw(1), Order, Order]);
    let (mut without_delta, mut without_checkpoint) = (make_complete_chain(), make_complete_chain());
    without_delta.history[2].1 = None;
    without_checkpoint.history.drain(..3);
    let without_owner = make_chain(&keys.network, &[Version1Order, Register(1), Version1Order, Register(2), Order]);
    for (order, chain) in [(Order, without_delta), (Order, without_checkpoint), (Version1Order, without_owner)] {
        let steps = [order, Register(1), order];
        let error = restore_log(&keys, &steps, &chain, false).await.err().unwrap();
        assert!(error.to_string().contains("--allow-incomplete-chain"), "{error}");
        let restored = restore_log(&keys, &steps, &chain, true).await.unwrap();
        assert_eq!((restored.member_count, restored.unknown_checkpoint_count), (1, 1));
    }
}

#[tokio::test]
async fn registrations_that_were_pending_at_the_upgrade_are_taken_from_the_backup() {
    let keys = make_network(5);
    let chain = make_chain(&keys.network, &[Version1Order, Register(2), Register(3), Order, Register(4), Order]);
    // Member 1 is in an entry that was never committed.
    let steps = [Version1Order, Register(1), Register(2), Register(3)];
    let restored = restore_log(&keys, &steps, &chain, false).await.unwrap();
    let checkpoint = selkie_protocol::Checkpoint::decode(&restored.update.checkpoint.unwrap().checkpoint).unwrap();
    assert_eq!((restored.member_count, checkpoint.root), (3, chain.head.root));
}

/// Returns a disk with a snapshot of the state after `steps`, whose log ends at `last_index`.
fn make_snapshot_disk(network: &Arc<Network>, steps: &[Step], last_index: u64) -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new());
    let machine = StateMachine::open(network.clone(), Storage::new(disk.clone()).unwrap(), None).unwrap();
    for Entry { log_id, payload } in make_entries(network, steps) {
        assert!(
            machine.execute_entry(Entry { log_id: LogId::new(log_id.leader_id, last_index), payload }).unwrap().is_ok()
        );
    }
    machine.freeze_state();
    machine.save_frozen_state().unwrap();
    disk
}

#[tokio::test]
async fn backup_with_any_damaged_block_is_refused() {
    let (keys, steps) = (make_network(9), [Order, Register(1), Order]);
    let (chain, disk) = (make_chain(&keys.network, &steps), make_snapshot_disk(&keys.network, &steps, 3));
    for (name, _) in disk.list_files().unwrap() {
        let copy = MemoryDisk::clone(&disk);
        copy.remove(&name).unwrap();
        let result = restore_storage(&keys, &Storage::new(Arc::new(copy)).unwrap(), &chain, false).await;
        assert!(result.is_err(), "restored without {name}");
    }
    assert_eq!(restore_storage(&keys, &Storage::new(disk).unwrap(), &chain, false).await.unwrap().member_count, 1);
}

#[tokio::test]
async fn restore_supersedes_a_backup_whose_log_index_is_ahead_of_the_clock() {
    let (keys, steps) = (make_network(9), [Order, Register(1), Order]);
    let last_index = START_EPOCH.start_time().0 + 7_200_000;
    let storage = Storage::new(make_snapshot_disk(&keys.network, &steps, last_index)).unwrap();
    restore_storage(&keys, &storage, &make_chain(&keys.network, &steps), false).await.unwrap();
    let machine = StateMachine::open(keys.network, storage, None).unwrap();
    assert_eq!(machine.applied.borrow().registry.get_height(), 3);
}

/// Restores a registry with the members `1..=member_count`, and writes the file to `disk`. The restore's time grows
/// with `member_count`.
async fn write_restore_file(keys: &TestNetwork, member_count: u64, disk: &Arc<MemoryDisk>) -> RestoreFile {
    let steps: Vec<_> = [Order].into_iter().chain((1..=member_count).map(Register)).chain([Order]).collect();
    let last_index = START_EPOCH.start_time().0 + member_count;
    let source = Storage::new(make_snapshot_disk(&keys.network, &steps, last_index)).unwrap();
    let restored = restore_storage(keys, &source, &make_chain(&keys.network, &steps), false).await.unwrap();
    let file = RestoreFile { storage: Storage::new(disk.clone()).unwrap(), restore_time: restored.restore_time };
    file.write_records(&keys.network, [b"chain".to_vec()].into_iter(), &source).unwrap();
    file
}

/// Returns the number of members in the snapshot on `disk`, and of the log entries after it.
fn count_members_and_entries(keys: &TestNetwork, disk: &Arc<MemoryDisk>) -> (u64, usize) {
    let storage = Storage::new(disk.clone()).unwrap();
    let machine = StateMachine::open(keys.network.clone(), storage.clone(), None).unwrap();
    let member_count = machine.applied.borrow().registry.get_member_count();
    (member_count, LogStore::open(storage).unwrap().read_log().entries.len())
}

async fn append_first_entry(storage: &Storage) {
    let append_entry = |log: &mut Log| {
        let log_id = log.purged.map(|purged| LogId::new(purged.leader_id, purged.index + 1)).unwrap();
        log.entries.push_back(Entry { log_id, payload: EntryPayload::Blank });
    };
    LogStore::open(storage.clone()).unwrap().rewrite_log(append_entry).await.unwrap();
}

#[tokio::test]
async fn installation_discards_an_unreadable_file_only_if_the_state_precedes_the_restore() {
    for prefix in ["registry-log", "registry-state", "registry-block"] {
        let (keys, disk) = (make_network(5), Arc::new(MemoryDisk::new()));
        let install_with_read_error = async || {
            let files = disk.list_files().unwrap().into_iter().filter(|(name, _)| name.starts_with(prefix));
            files.for_each(|(name, _)| disk.mark_bad_sector(&name, 0));
            let file = RestoreFile::find_latest(&Storage::new(disk.clone()).unwrap()).unwrap().unwrap();
            let result = file.install_snapshot(&keys.network).await;
            disk.clear_bad_sectors();
            result
        };
        let file = write_restore_file(&keys, 1, &disk).await;
        file.install_snapshot(&keys.network).await.unwrap();
        append_first_entry(&file.storage).await;
        let result = install_with_read_error().await;
        assert_eq!(count_members_and_entries(&keys, &disk), (1, 1), "{prefix}");
        assert!(result.unwrap_err().to_string().contains("move the registry-* files away"), "{prefix}");

        write_restore_file(&keys, 3, &disk).await;
        install_with_read_error().await.unwrap();
        assert_eq!(count_members_and_entries(&keys, &disk), (3, 0), "{prefix}");
    }
}

#[tokio::test]
async fn restore_file_replaces_only_the_state_of_an_earlier_restore() {
    let keys = make_network(5);
    // The replaced snapshot has a higher number than the restored ones.
    let disk = make_snapshot_disk(&keys.network, &[Order], 2 * START_EPOCH.start_time().0);
    let earlier_time = write_restore_file(&keys, 1, &disk).await.restore_time;
    let file = write_restore_file(&keys, 2, &disk).await;
    assert_eq!(RestoreFile::find_latest(&file.storage).unwrap().unwrap().restore_time, file.restore_time);
    let earlier_file = RestoreFile { storage: file.storage.clone(), restore_time: earlier_time };
    for (file, member_count) in [(&earlier_file, 1), (&file, 2)] {
        file.install_snapshot(&keys.network).await.unwrap();
        assert_eq!(count_members_and_entries(&keys, &disk), (member_count, 0));
    }

    append_first_entry(&file.storage).await;
    for file in [&file, &earlier_file] {
        file.install_snapshot(&keys.network).await.unwrap();
        assert_eq!(count_members_and_entries(&keys, &disk), (2, 1));
    }
    file.remove_files().unwrap();
    assert!(RestoreFile::find_latest(&earlier_file.storage).unwrap().is_none());
}

#[tokio::test]
async fn truncated_restore_file_is_refused_and_replaces_nothing() {
    let keys = make_network(5);
    let disk = make_snapshot_disk(&keys.network, &[Order, Register(1), Order], 3);
    let segment = write_restore_file(&keys, 2, &disk).await.get_segment();
    let open_file = || RestoreFile::find_latest(&Storage::new(disk.clone()).unwrap()).unwrap().unwrap();
    assert_eq!(open_file().read_chain().unwrap(), [b"chain"]);
    let full_length = open_file().storage.get_length(segment);
    for length in [full_length - 9, full_length / 2, 0] {
        disk.truncate(&segment.to_string(), length).unwrap();
        assert!(open_file().read_chain().is_err(), "length {length}");
        let error = open_file().install_snapshot(&keys.network).await.unwrap_err();
        assert!(error.to_string().contains("copy the file again"), "{error}");
        assert_eq!(count_members_and_entries(&keys, &disk), (1, 0));
    }
}

/// Restores a registry from a backup and a chain that end at the same checkpoint.
async fn restore_with_order(order: &RestoreOrder) -> io::Result<Restored> {
    let steps = [Order, Register(1), Order];
    let storage = Storage::new(make_snapshot_disk(&order.network, &steps, 3)).unwrap();
    restore_backup(order, &make_chain(&order.network, &steps), &storage).await
}

#[tokio::test]
async fn backup_is_dated_by_the_clock_if_later_checkpoints_can_exist() {
    let keys = make_network(5);
    let now = START_EPOCH.start_time() + 2 * keys.network.parameters().unbonding();
    restore_with_order(&RestoreOrder { now, ..make_order(&keys) }).await.unwrap();
    for (discard_later_checkpoints, allow_unconfirmed_chain) in [(true, false), (false, true)] {
        let order = RestoreOrder { now, discard_later_checkpoints, allow_unconfirmed_chain, ..make_order(&keys) };
        let result = restore_with_order(&order).await;
        assert!(result.is_err_and(|error| error.to_string().contains("--allow-old-backup")));
        restore_with_order(&RestoreOrder { allow_old_backup: true, ..order }).await.unwrap();
    }
}

#[tokio::test]
async fn repeated_restore_is_later_than_the_previous_one_whatever_the_clock_shows() {
    let (keys, mut previous_restore_time) = (make_network(5), Timestamp(0));
    for now in [Timestamp(1), Timestamp(2), START_EPOCH.next().start_time(), START_EPOCH.start_time()] {
        let restored =
            restore_with_order(&RestoreOrder { now, previous_restore_time, ..make_order(&keys) }).await.unwrap();
        assert!(restored.restore_time > previous_restore_time, "now = {now:?}");
        previous_restore_time = restored.restore_time;
    }
}
