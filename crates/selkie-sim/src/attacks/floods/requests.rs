//! Requests that are as plausible as they can be without stake, so that a relay must do the most work to refuse them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use bytes::Bytes;
use prost::Message;
use rand::seq::IndexedRandom;
use selkie_protocol::wire::{self, client_frame};
use selkie_protocol::{Envelope, Epoch, RelayInfo, RequestKind, Timestamp, get_size_class, seal_request};
use selkie_rln::{BUCKET_LEAF_COUNT, Proof};
use selkie_voucher::{OwnerKey, Voucher};

use super::bot::{Bot, GRANTED, Request};
use crate::history::RelayIndex;
use crate::phones::build_registration;
use crate::phones::retry_until_success;
use crate::run::Run;

/// Forged proofs are made once. A relay remembers no proof that fails, so reuse saves it nothing.
const POOL_SIZE: usize = 64;

pub struct RequestFactory {
    run: Arc<Run>,
    relays: Vec<Arc<RelayInfo>>,
    forged_proofs: Vec<Proof>,
    /// The one voucher that the bots have paid for.
    voucher: Voucher,
    owner_key: OwnerKey,
    is_voucher_spent: AtomicBool,
}

impl RequestFactory {
    pub fn new(run: Arc<Run>) -> Result<Self> {
        let testbed = &run.testbed;
        let owner_key = OwnerKey::generate(&mut rand::rng());
        Ok(Self {
            relays: (0..testbed.relays.len() as RelayIndex).map(|relay| testbed.get_relay_info(relay)).collect(),
            forged_proofs: (0..POOL_SIZE)
                .map(|_| testbed.keys.trapdoor.generate_invalid_proof(&mut rand::rng()))
                .collect(),
            voucher: testbed.keys.issuer.issue_voucher(&testbed.network.id.0, &owner_key)?,
            owner_key,
            is_voucher_spent: AtomicBool::new(false),
            run,
        })
    }

    /// An Admit that passes every check but the proof's, until `edit` changes it.
    pub fn forge_admit(&self, edit: impl FnOnce(&mut wire::Admit)) -> Request {
        let nullifier = draw_scalar().to_vec().into();
        let mut admit = wire::Admit {
            hour: self.get_time().hour(),
            nullifier,
            proof: Some(self.forge_proof()),
            ..Default::default()
        };
        edit(&mut admit);
        Request(client_frame::Body::Admit(admit), None)
    }

    pub fn forge_publish(&self) -> Result<Request> {
        let (tag, payload) = (rand::random::<[u8; 16]>().into(), vec![0; get_size_class(0)?].into());
        let envelope =
            Envelope::new(self.get_epoch(), tag, payload, selkie_rln::Nullifier::from_bytes(&draw_scalar())?)?;
        self.seal(
            RequestKind::Publish,
            &wire::Publish {
                envelope: Some(envelope.to_wire()),
                proof: Some(self.forge_proof()),
                ..Default::default()
            },
        )
    }

    pub fn build_subscribe(&self) -> Result<Request> {
        let subscribe = wire::Subscribe { epoch: self.get_epoch().0, tags: draw_bytes(1024), ..Default::default() };
        self.seal(RequestKind::Subscribe, &subscribe)
    }

    pub fn build_read(&self) -> Result<Request> {
        let queries = (0..128).map(|_| (self.get_epoch().previous(), rand::random::<[u8; 8]>().into()));
        self.seal(RequestKind::Read, &wire::Read::for_channels(queries))
    }

    /// Asks for the whole of a random bucket that has members.
    pub fn build_get_tree(&self) -> Result<Request> {
        let bucket_index = rand::random_range(0..self.run.get_plan().members.loaded_count) / BUCKET_LEAF_COUNT;
        self.seal(RequestKind::Tree, &wire::GetTree { bucket_index, ..Default::default() })
    }

    /// Registers one member with the bots' voucher, through `bot`.
    pub async fn spend_voucher(&self, bot: &Bot) {
        let commitment = draw_scalar();
        let register = async || {
            let result = bot.send_requests(|| Ok(vec![self.build_register(&self.owner_key, &commitment)?])).await?;
            ensure!(result == GRANTED, "the registration ended with {result}");
            Ok(())
        };
        retry_until_success(register).await;
        self.is_voucher_spent.store(true, Ordering::Relaxed);
    }

    /// Registers a new commitment with the spent voucher, or with that voucher's signature on another key.
    pub fn forge_register(&self) -> Result<Request> {
        if self.is_voucher_spent.load(Ordering::Relaxed) && rand::random() {
            return self.build_register(&self.owner_key, &draw_scalar());
        }
        self.build_register(&OwnerKey::generate(&mut rand::rng()), &draw_scalar())
    }

    fn build_register(&self, owner_key: &OwnerKey, commitment: &[u8; 32]) -> Result<Request> {
        let request = build_registration(&self.run.testbed.network.id, owner_key, &self.voucher, commitment);
        self.seal(RequestKind::Registry, &request)
    }

    fn seal(&self, kind: RequestKind, request: &impl Message) -> Result<Request> {
        let target = self.relays.choose(&mut rand::rng()).expect("a network has relays");
        let (sealed, opener) = seal_request(&target.sealing_key, kind, request, &mut rand::rng())?;
        let forward = wire::Forward { relay_id: target.id.0, kind: kind.into(), sealed, ..Default::default() };
        Ok(Request(client_frame::Body::Forward(forward), Some(opener)))
    }

    fn forge_proof(&self) -> wire::MembershipProof {
        let proof = self.forged_proofs.choose(&mut rand::rng()).expect("the pool is not empty");
        let root = self.run.observations.first_path.root.as_bytes().to_vec().into();
        wire::MembershipProof { proof: proof.as_bytes().to_vec().into(), root, y: draw_scalar().to_vec().into() }
    }

    fn get_time(&self) -> Timestamp {
        self.run.clock.get_timestamp(self.run.clock.get_time_ms())
    }

    fn get_epoch(&self) -> Epoch {
        self.get_time().epoch()
    }
}

pub fn draw_bytes(length: usize) -> Bytes {
    rand::random_iter::<u8>().take(length).collect()
}

/// Returns a canonical field element: its most significant byte is zero.
fn draw_scalar() -> [u8; 32] {
    let mut scalar: [u8; 32] = rand::random();
    scalar[31] = 0;
    scalar
}
