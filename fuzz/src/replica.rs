//! Five running registry replicas, with edited requests, replication messages, snapshots, logs and member files.

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arbitrary::{Result, Unstructured};
use prost::Message;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{self, peer_frame, registry_message, replica_message, replica_request};
use selkie_protocol::{MIN_RELAY_COUNT, RelayId};
use selkie_registry::{Replica, ReplicaConfig};
use selkie_sim::mutator::Mutator;
use selkie_storage::{Disk, MemoryDisk, Storage};
use selkie_voucher::OwnerKey;
use tokio::sync::mpsc;

use crate::cluster::get_relay_id;
use crate::damage::damage_record;
use crate::decoders::build_registry_requests;
use crate::fixture::{FIRST_EPOCH, ISSUER, MEMBERS, create_paused_runtime};

const MAX_STEPS: usize = 24;
/// Replicas whose files are damaged may never elect a leader.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(8);
/// A snapshot and a log, which the other replicas download from the first two.
const STORED_FILES: [(&str, &[u8]); 2] = [
    ("registry-log-0.seg", include_bytes!("../../crates/selkie-registry/fixtures/replica-v1/registry-log-0.seg")),
    (
        "registry-snapshot-13.seg",
        include_bytes!("../../crates/selkie-registry/fixtures/replica-v1/registry-snapshot-13.seg"),
    ),
];

/// The network of the stored files.
static TEST: LazyLock<TestNetwork> = LazyLock::new(|| {
    TestNetwork::with_edit(MIN_RELAY_COUNT, |file| file.issuer.public_key = ISSUER.get_public_key().to_string())
});
static REQUESTS: LazyLock<Vec<wire::RegistryRequest>> = LazyLock::new(|| build_registry_requests(&TEST));

type Frame = (usize, RelayId, wire::PeerFrame);

struct Script<'a> {
    replicas: Vec<Replica>,
    mutator: RefCell<Mutator<'a>>,
    /// How many replication messages pass before one is edited.
    intact_count: Cell<u8>,
}

/// Takes the steps that `input` describes.
pub fn run_script(input: &[u8]) {
    let numbers = vec![FIRST_EPOCH.0, get_relay_id(1).0.into()];
    let mut mutator = Mutator { input: Unstructured::new(input), numbers };
    let member_file = tempfile::NamedTempFile::new().unwrap();
    let Ok(first_disk) = prepare_files(&mut mutator, member_file.path()) else { return };
    create_paused_runtime().block_on(async {
        let (sender, receiver) = mpsc::unbounded_channel();
        let start = tokio::time::Instant::now();
        let start_replica = |index: usize| {
            let config = ReplicaConfig {
                open_backup: None,
                network: TEST.network.clone(),
                keys: Arc::new(TEST.relay_keys[index].clone()),
                storage: Storage::new(Arc::new(
                    first_disk.as_deref().filter(|_| index < 2).cloned().unwrap_or_default(),
                ))
                .unwrap(),
                clock: Arc::new(move || FIRST_EPOCH.end_time() + start.elapsed()),
                bulk_load_file: first_disk.is_none().then(|| member_file.path().into()),
                is_first_start: true,
            };
            let sender = sender.clone();
            Replica::start(config, Arc::new(move |receiver, frame| _ = sender.send((index, receiver, frame))))
        };
        let replicas = (0..TEST.relay_keys.len()).map(start_replica).collect();
        let intact_count = Cell::new(mutator.input.arbitrary().unwrap_or_default());
        let script = Script { replicas, mutator: RefCell::new(mutator), intact_count };
        tokio::select! {
            () = script.deliver_frames(receiver) => {}
            () = script.take_steps(input.is_empty()) => {}
        }
        for replica in script.replicas {
            replica.shutdown().await;
        }
    });
}

/// Returns the first two replicas' disk, or writes the `member_file` that all start from. Either may be damaged.
fn prepare_files(mutator: &mut Mutator, member_file: &Path) -> Result<Option<Arc<MemoryDisk>>> {
    let variant = mutator.input.int_in_range(0..=7)?;
    if variant == 7 {
        let owner_key = OwnerKey::from_seed(&[1; 32]).get_public_key();
        let members = MEMBERS.iter().map(|secret| (secret.compute_commitment(), owner_key));
        selkie_registry::write_bulk_load_file(member_file, members).unwrap();
        std::fs::write(member_file, mutator.edit_bytes(&std::fs::read(member_file).unwrap())?).unwrap();
        return Ok(None);
    }
    let disk = Arc::new(MemoryDisk::new());
    STORED_FILES.iter().for_each(|(name, content)| disk.write_at(name, 0, content).unwrap());
    if variant >= 4 {
        damage_record(&disk, mutator)?;
    }
    Ok(Some(disk))
}

/// Edits the fields of `message`, or of one of the log entries that it appends, which it holds as bytes.
fn edit_fields(mutator: &mut Mutator, mut message: wire::ReplicaMessage) -> Result<bytes::Bytes> {
    if let Some(replica_message::Body::Request(request)) = &mut message.body
        && let Some(replica_request::Body::Append(append)) = &mut request.body
        && let Some(entry) = append.entries.last_mut()
        && mutator.input.arbitrary()?
    {
        *entry = mutator.mutate_message(&wire::LogEntry::decode(entry.clone()).unwrap())?.encode_to_vec().into();
        return Ok(message.encode_to_vec().into());
    }
    Ok(mutator.mutate_message(&message)?.encode_to_vec().into())
}

impl Script<'_> {
    async fn deliver_frames(&self, mut receiver: mpsc::UnboundedReceiver<Frame>) {
        while let Some((sender, relay_id, frame)) = receiver.recv().await {
            if let (Some(target), Some(peer_frame::Body::Registry(mut message))) =
                (TEST.list_relay_ids().position(|id| id == relay_id), frame.body)
            {
                if let Some(
                    registry_message::Body::Replication(encoded) | registry_message::Body::BulkReplication(encoded),
                ) = &mut message.body
                {
                    _ = self.edit_replication(encoded);
                }
                self.replicas[target].handle_message(get_relay_id(sender), message);
            }
        }
    }

    fn edit_replication(&self, encoded: &mut bytes::Bytes) -> Result<()> {
        let mutator = &mut *self.mutator.borrow_mut();
        if !mutator.input.is_empty() && self.intact_count.replace(self.intact_count.get().saturating_sub(1)) == 0 {
            *encoded = match mutator.input.arbitrary()? {
                true => mutator.edit_bytes(encoded)?,
                false => edit_fields(mutator, wire::ReplicaMessage::decode(encoded.clone()).unwrap())?,
            };
            self.intact_count.set(mutator.input.arbitrary()?);
        }
        Ok(())
    }

    async fn take_steps(&self, is_intact: bool) {
        let has_members = |replica: &Replica| replica.get_member_count() > Some(0);
        let wait_for_leader = async {
            while !(self.replicas.iter().any(Replica::is_leader) && self.replicas.iter().all(has_members)) {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        let has_leader = tokio::time::timeout(ELECTION_TIMEOUT, wait_for_leader).await.is_ok();
        assert!(has_leader || !is_intact, "the replicas do not resume from intact files");
        for _ in 0..MAX_STEPS {
            let Ok(delay) = self.send_request() else { return };
            tokio::time::sleep(delay).await;
        }
    }

    /// Returns the time until the next request.
    fn send_request(&self) -> Result<Duration> {
        let mutator = &mut *self.mutator.borrow_mut();
        if mutator.input.is_empty() {
            return Err(arbitrary::Error::NotEnoughData);
        }
        let request = mutator.input.choose(&REQUESTS)?;
        let request = Some(mutator.mutate_message(request)?);
        let mut message = wire::RegistryMessage {
            body: Some(registry_message::Body::Call(wire::RegistryCall { call_id: 1, request })),
        };
        if mutator.input.arbitrary()? {
            message = mutator.mutate_message(&message)?;
        }
        mutator.input.choose(&self.replicas)?.handle_message(get_relay_id(0), message);
        Ok(Duration::from_millis(mutator.input.int_in_range(1..=200)?))
    }
}
