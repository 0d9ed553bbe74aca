//! Writes a workload's messages to the relays' disks, as if they had been sent before the relays start.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use rayon::prelude::*;
use selkie_client::MessageUid;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{CertifiedMessage, Envelope, Epoch, MESSAGE_LIMIT, Timestamp};
use selkie_storage::{Disk, MemoryDisk, Storage};

use crate::history::{KeySpace, MessageKey, RelayIndex};
use crate::payload::encode_payload;
use crate::plan::PlannedMessage;
use crate::testbed::Testbed;

/// Certifies `schedule`, which starts at `start_time`, and stores every epoch before `end_epoch` as complete.
pub(crate) fn write_past(
    testbed: &Testbed,
    schedule: &[PlannedMessage],
    start_time: Timestamp,
    end_epoch: Epoch,
) -> Result<()> {
    let (relay_keys, operator_keys) = (testbed.keys.relays.clone(), testbed.keys.operator.clone());
    let test = TestNetwork::from_keys(testbed.network.clone(), relay_keys, operator_keys);
    let certify_message = |(index, message): (usize, &PlannedMessage)| {
        let epoch = Timestamp(start_time.0 + message.time_ms as u64).epoch();
        let (invite, key) =
            (testbed.keys.derive_invite(message.channel), MessageKey::new(KeySpace::Schedule, index as u32));
        let payload = invite.encrypt(epoch, MessageUid(rand::random()), &encode_payload(key, message.size as usize))?;
        let secret = testbed.keys.derive_secret(message.sender.unwrap_or_default());
        let message_id = (index % usize::from(MESSAGE_LIMIT)) as u16;
        let nullifier = secret.compute_nullifier(&test.network.id.derive_external_nullifier(epoch), message_id);
        anyhow::Ok(test.certify(Envelope::new(epoch, invite.derive_tag(epoch), payload, nullifier)?))
    };
    let first_epoch = Epoch(testbed.network.file.first_epoch);
    let mut epochs: BTreeMap<_, _> =
        first_epoch.through(end_epoch.previous()).map(|epoch| (epoch, Vec::new())).collect();
    for message in schedule.par_iter().enumerate().map(certify_message).collect::<Result<Vec<_>>>()? {
        epochs.entry(message.envelope().epoch()).or_default().push(message);
    }
    let relays: Vec<_> = testbed.list_local_relays().collect();
    relays.into_par_iter().try_for_each(|relay| write_disk(testbed, &test, relay, &epochs))
}

/// The files are built in memory, because each would cost an fsync.
fn write_disk(
    testbed: &Testbed,
    test: &TestNetwork,
    relay: RelayIndex,
    epochs: &BTreeMap<Epoch, Vec<CertifiedMessage>>,
) -> Result<()> {
    let disk = Arc::new(MemoryDisk::new());
    let (storage, store_id) = (Storage::new(disk.clone())?, test.relay_keys[relay as usize].relay_id());
    for (epoch, messages) in epochs {
        selkie_relay::import_complete_epoch(&storage, store_id, test.roster(), *epoch, messages)?;
    }
    let directory = testbed.layout.get_relay(relay as usize).data_directory;
    fs_err::create_dir_all(&directory)?;
    for (name, length) in disk.list_files()? {
        fs_err::write(directory.join(&name), disk.read_at(&name, 0, length as usize)?)?;
    }
    Ok(())
}
