//! Measures one replica with many members: time to its first checkpoint, snapshot size and peak memory (on Linux).
//! The first run on a directory is a bulk load, and each later one a restart from the snapshot.
//!
//! ```text
//! cargo run --release -p selkie-registry --example capacity -- 2000000 /tmp/registry
//! ```

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use rand::RngExt;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire;
use selkie_registry::{Replica, ReplicaConfig, write_bulk_load_file};
use selkie_rln::Commitment;
use selkie_storage::Storage;
use selkie_voucher::{IssuerSecretKey, OwnerPublicKey};
use tokio::sync::Notify;

/// The snapshot is taken to be complete once the data directory has not grown for this long.
const QUIET_PERIOD: Duration = Duration::from_secs(5);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, member_count, directory] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: capacity MEMBER_COUNT DIRECTORY".into());
    };
    let issuer_key = IssuerSecretKey::from_pem(include_str!("../fixtures/test-issuer.pem"))?.get_public_key();
    let network = TestNetwork::with_edit(5, |file| {
        file.issuer.public_key = issuer_key.to_string();
        file.relays[1..].iter_mut().for_each(|relay| relay.is_replica = false);
    });
    let storage = Storage::open(Path::new(directory))?;
    let member_file = Path::new(directory).join("members.bin");
    if !member_file.exists() {
        write_bulk_load_file(&member_file, (0..member_count.parse()?).map(|_: u32| generate_member(&mut rand::rng())))?;
    }

    let start_time = Instant::now();
    let replica = start_replica(&network, &storage, &member_file).await;
    println!("first checkpoint after {:.1?}", start_time.elapsed());
    println!("{} MB on disk", wait_for_snapshot(&storage).await / 1_000_000);
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!("peak memory {}", status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim());
    replica.shutdown().await;
    Ok(())
}

fn generate_member(rng: &mut impl RngExt) -> (Commitment, OwnerPublicKey) {
    let mut bytes: [u8; 32] = rng.random();
    bytes[31] = 1;
    let commitment = Commitment::from_bytes(&bytes).expect("the value is non-zero and below the modulus");
    (commitment, OwnerPublicKey::from_bytes(&bytes).expect("the key has 32 bytes"))
}

/// Returns once the replica has published a checkpoint.
async fn start_replica(network: &TestNetwork, storage: &Storage, member_file: &Path) -> Replica {
    let config = ReplicaConfig {
        open_backup: None,
        network: network.network.clone(),
        keys: Arc::new(network.relay_keys[0].clone()),
        storage: storage.clone(),
        clock: Arc::new(|| SystemTime::now().into()),
        bulk_load_file: Some(member_file.into()),
        is_first_start: true,
    };
    let published = Arc::new(Notify::new());
    let notifier = published.clone();
    // The only replica sends nothing but checkpoints.
    let replica = Replica::start(config, Arc::new(move |_, _: wire::PeerFrame| notifier.notify_one()));
    published.notified().await;
    replica
}

/// Returns the size of the data directory.
async fn wait_for_snapshot(storage: &Storage) -> u64 {
    loop {
        let previous_bytes = storage.get_used_bytes();
        tokio::time::sleep(QUIET_PERIOD).await;
        if storage.get_used_bytes() == previous_bytes {
            return previous_bytes;
        }
    }
}
