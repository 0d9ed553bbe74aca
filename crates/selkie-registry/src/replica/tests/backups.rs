//! The backup that each replica keeps.

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::{self, operator_command::Action};
use selkie_storage::{Disk, DiskFault, MemoryDisk, Storage};
use tokio::time::{advance, sleep};

use super::cluster::Cluster;
use crate::raft::log_store::LogStore;
use crate::raft::state_machine::StateMachine;
use crate::replica::messages::{Message, PeerResponse};
use crate::testing::TestMember;

const BACKUP_DELAY: Duration = Duration::from_secs(35);

/// Returns the number of members in the backup of the relay at `index`, after its log.
fn count_backed_up_members(cluster: &Cluster, index: usize) -> u64 {
    let (disk, copy) = (cluster.get_backup_disk(index), MemoryDisk::new());
    for (name, length) in disk.list_files().unwrap() {
        copy.write_at(&name, 0, &disk.read_at(&name, 0, length as usize).unwrap()).unwrap();
    }
    let storage = Storage::new(Arc::new(copy)).unwrap();
    let machine = StateMachine::open(cluster.network.clone(), storage.clone(), None).unwrap();
    let log = LogStore::open(storage).unwrap();
    for entry in log.read_log().list_entries_after(machine.snapshots.get_current_end()).unwrap() {
        machine.apply_entry(entry.clone()).unwrap().ok();
    }
    machine.applied.borrow().registry.get_member_count()
}

#[tokio::test(start_paused = true)]
async fn backup_follows_the_log_and_outlasts_the_loss_of_every_data_directory() {
    let cluster = Cluster::start().await;
    for member_count in 1..=3 {
        cluster.register_member(&TestMember::new(member_count)).await;
        sleep(BACKUP_DELAY).await;
        assert_eq!([0, 4].map(|index| count_backed_up_members(&cluster, index)), [member_count; 2]);
    }
    assert_eq!(cluster.get_backup_disk(5).list_files().unwrap(), []);

    (0..5).for_each(|index| cluster.replace_disk(index, MemoryDisk::new()));
    (0..5).for_each(|index| cluster.start_relay(index));
    sleep(3 * BACKUP_DELAY).await;
    assert_eq!(count_backed_up_members(&cluster, 0), 3);
    assert!(cluster.get_replica(0).unwrap().get_backup_age() >= Some(3 * BACKUP_DELAY - Duration::from_secs(1)));
}

#[tokio::test(start_paused = true)]
async fn backup_recovers_from_a_full_disk_and_from_damage_without_stopping_the_replica() {
    let (cluster, index) = (Cluster::start().await, 0);
    let disk = cluster.get_backup_disk(index);
    sleep(BACKUP_DELAY).await;
    disk.set_fault(Some(DiskFault::Full));
    cluster.register_member(&TestMember::new(1)).await;
    sleep(3 * BACKUP_DELAY).await;
    assert!(cluster.is_running(index) && cluster.get_replica(index).unwrap().get_backup_age() > Some(2 * BACKUP_DELAY));
    disk.set_fault(None);
    sleep(BACKUP_DELAY).await;
    assert_eq!(count_backed_up_members(&cluster, index), 1);

    disk.list_files().unwrap().iter().for_each(|(name, length)| disk.write_at(name, length / 2, &[0xff; 8]).unwrap());
    advance(Duration::from_secs(3600)).await;
    sleep(2 * BACKUP_DELAY).await;
    assert_eq!(count_backed_up_members(&cluster, index), 1);
}

#[tokio::test(start_paused = true)]
async fn deleted_backup_is_written_again_in_the_next_round() {
    let cluster = Cluster::start().await;
    cluster.register_member(&TestMember::new(1)).await;
    sleep(2 * BACKUP_DELAY).await;
    let disk = cluster.get_backup_disk(0);
    disk.list_files().unwrap().iter().for_each(|(name, _)| disk.remove(name).unwrap());
    sleep(BACKUP_DELAY).await;
    assert_eq!(count_backed_up_members(&cluster, 0), 1);
}

#[tokio::test(start_paused = true)]
async fn standby_keeps_a_backup_despite_a_lying_replica_and_after_the_loss_of_all() {
    let cluster = Cluster::start().await;
    let relay_ids = vec![cluster.get_keys(5).relay_id().0];
    cluster.run_command(1, Action::SetStandbys(wire::Standbys { relay_ids })).await.unwrap();
    cluster.edit_messages(0, |message| match message {
        Message::Response { response: PeerResponse::SnapshotChunk(chunk), .. } => *chunk = vec![0; chunk.len()].into(),
        Message::Response { response: PeerResponse::Entries(Some(entries)), .. } => {
            entries.iter_mut().for_each(|entry| entry.payload = openraft::EntryPayload::Blank)
        }
        _ => {}
    });
    for member_count in 1..=3 {
        cluster.register_member(&TestMember::new(member_count)).await;
        sleep(BACKUP_DELAY).await;
        assert_eq!(count_backed_up_members(&cluster, 5), member_count);
    }
    assert_eq!(cluster.get_backup_disk(6).list_files().unwrap(), []);
    assert_eq!(cluster.get_replica(5).unwrap().get_member_count(), None, "the standby runs a replica");

    (0..5).for_each(|index| cluster.replace_disk(index, MemoryDisk::new()));
    cluster.kill_relay(5);
    (0..6).for_each(|index| cluster.start_relay(index));
    sleep(3 * BACKUP_DELAY).await;
    assert_eq!(count_backed_up_members(&cluster, 5), 3);
}
