//! Five running registry replicas, fed edited requests and messages.

use std::sync::Arc;
use std::time::Duration;

use arbitrary::{Result, Unstructured};
use selkie_protocol::wire;
use selkie_registry::{Replica, ReplicaConfig};
use selkie_storage::{MemoryDisk, Storage};

use crate::cluster::get_relay_id;
use crate::fixture::{FIRST_EPOCH, TEST};
use crate::mutator::Mutator;

const MAX_STEPS: usize = 32;

/// Takes the steps that `input` describes.
pub fn run_script(input: &[u8]) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let mut mutator =
        Mutator { input: Unstructured::new(input), numbers: vec![FIRST_EPOCH.0, get_relay_id(1).0.into()] };
    runtime.block_on(async {
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let start = tokio::time::Instant::now();
        let start_replica = |index: usize| {
            let config = ReplicaConfig {
                network: TEST.network.clone(),
                keys: Arc::new(TEST.relay_keys[index].clone()),
                storage: Storage::new(Arc::new(MemoryDisk::new())).unwrap(),
                clock: Arc::new(move || FIRST_EPOCH.start_time() + start.elapsed()),
                bulk_load_file: None,
            };
            let sender = sender.clone();
            Replica::start(config, Arc::new(move |receiver, frame| _ = sender.send((index, receiver, frame))))
        };
        let replicas: Vec<_> = (0..TEST.relay_keys.len()).map(start_replica).collect();
        let deliver_frames = async {
            while let Some((sender, relay_id, frame)) = receiver.recv().await {
                let target = (0..replicas.len()).find(|index| get_relay_id(*index) == relay_id);
                if let (Some(target), Some(wire::peer_frame::Body::Registry(message))) = (target, frame.body) {
                    replicas[target].handle_message(get_relay_id(sender), message);
                }
            }
        };
        tokio::select! {
            () = deliver_frames => {}
            _ = send_messages(&replicas, &mut mutator) => {}
        }
        for replica in replicas {
            replica.shutdown().await;
        }
    });
}

async fn send_messages(replicas: &[Replica], mutator: &mut Mutator<'_>) -> Result<()> {
    while !replicas.iter().any(Replica::is_leader) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    for _ in 0..MAX_STEPS {
        if mutator.input.is_empty() {
            break;
        }
        let requests = &*crate::decoders::REGISTRY_REQUESTS;
        let request = mutator.input.choose(requests)?;
        let request = mutator.mutate_message(request)?;
        let call = wire::registry_message::Body::Call(wire::RegistryCall { call_id: 1, request: Some(request) });
        let mut message = wire::RegistryMessage { body: Some(call) };
        if mutator.input.arbitrary()? {
            message = mutator.mutate_message(&message)?;
        }
        mutator.input.choose(replicas)?.handle_message(get_relay_id(0), message);
        tokio::time::sleep(Duration::from_millis(mutator.input.int_in_range(1..=200)?)).await;
    }
    Ok(())
}
