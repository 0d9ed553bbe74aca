//! The entry store's collection of receipts.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, write_result};
use selkie_protocol::{
    Epoch, Hash, MessageId, Rejection, RejectionCode, RelayId, RelayInfo, STORE_GROUP_SIZE, WRITE_QUORUM,
};
use smallvec::SmallVec;

use crate::common::context::Context;
use crate::network::flow::Subject;
use crate::roles::shared::stores::{compute_attempt_timeout, reject_timeout};

const MAX_COLLECTIONS: usize = 16_384;

struct Collection {
    id: MessageId,
    epoch: Epoch,
    coordinators: SmallVec<[RelayId; 2]>,
    /// The group index and id of the stores that have not answered.
    awaited_stores: SmallVec<[(u32, RelayId); STORE_GROUP_SIZE]>,
    receipts: Vec<wire::Receipt>,
    deadline: Duration,
}

/// By the statement of the receipts.
#[derive(Default)]
pub(crate) struct Receipts(HashMap<Hash, Collection>);

pub(crate) fn send_result(context: &mut Context, relay_id: RelayId, id: MessageId, body: write_result::Body) {
    let message_id = Bytes::copy_from_slice(id.as_bytes());
    let load_percent = context.cpu_loads.get_load_percent(context.uptime, context.id);
    context.send(relay_id, Body::WriteResult(wire::WriteResult { message_id, body: Some(body), load_percent }));
}

impl Receipts {
    pub fn check_room(&self) -> Result<(), Rejection> {
        if self.0.len() < MAX_COLLECTIONS {
            return Ok(());
        }
        Err(Rejection::new(RejectionCode::Overloaded, format!("{MAX_COLLECTIONS} writes wait for receipts")))
    }

    /// Whether `coordinator` already waits for the receipts of `statement`.
    pub fn is_collecting(&self, statement: &Hash, coordinator: RelayId) -> bool {
        self.0.get(statement).is_some_and(|collection| collection.coordinators.contains(&coordinator))
    }

    /// Waits for `stores`, given by group index and id, to sign `statement`, and then answers `coordinator`.
    pub fn start_collection(
        &mut self,
        context: &mut Context,
        (statement, id, epoch): (Hash, MessageId, Epoch),
        coordinator: RelayId,
        stores: &[(u32, RelayId)],
    ) {
        let (coordinators, awaited_stores, receipts, deadline) = Default::default();
        let empty = Collection { id, epoch, coordinators, awaited_stores, receipts, deadline };
        let collection = self.0.entry(statement).or_insert(empty);
        if !collection.coordinators.contains(&coordinator) {
            collection.coordinators.push(coordinator);
        }
        let is_awaited = |&(index, _): &_| collection.receipts.iter().all(|receipt| receipt.signer_index != index);
        collection.awaited_stores = stores.iter().copied().filter(is_awaited).collect();
        collection.deadline = context.uptime + compute_attempt_timeout(context);
    }

    /// Renews the deadlines of the messages for which `is_delayed` holds, and tells their coordinators.
    pub fn extend_collections(&mut self, context: &mut Context, is_delayed: impl Fn(MessageId) -> bool) {
        for collection in self.0.values_mut().filter(|collection| is_delayed(collection.id)) {
            collection.deadline = context.uptime + compute_attempt_timeout(context);
            for &coordinator in &collection.coordinators {
                context.flow.notices.report_delay(coordinator, Subject::Write(collection.id));
            }
        }
    }

    pub fn handle_batch(&mut self, context: &mut Context, store: &RelayInfo, batch: &wire::SignedBatch) {
        let find_key = |collections: &HashMap<Hash, Collection>, statement: &Hash| {
            collections.get(statement).map(|collection| store.get_signing_key(collection.epoch))
        };
        let Some(key) = batch.statements.as_chunks().0.iter().find_map(|statement| find_key(&self.0, statement)) else {
            return;
        };
        for (statement, signature) in batch.list_signed_statements(&key) {
            if find_key(&self.0, &statement) == Some(key) {
                self.handle_answer(context, store.id, &statement, Some(signature));
            }
        }
    }

    /// Counts the valid `signature` of `store`, or its refusal.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        store: RelayId,
        statement: &Hash,
        signature: Option<wire::BatchSignature>,
    ) {
        let Some(Collection { id, coordinators, awaited_stores, receipts, .. }) = self.0.get_mut(statement) else {
            return;
        };
        let Some(position) = awaited_stores.iter().position(|&(_, id)| id == store) else { return };
        let (signer_index, _) = awaited_stores.swap_remove(position);
        receipts.extend(signature.map(|signature| wire::Receipt { signer_index, signature: Some(signature) }));
        let max_count = receipts.len() + awaited_stores.len();
        let partial_count = max_count.min(wire::PartlyStored::SUFFICIENT_RECEIPTS);
        if receipts.len() < if max_count >= WRITE_QUORUM { WRITE_QUORUM } else { partial_count } {
            return;
        }
        let receipts = std::mem::take(receipts);
        let result = match receipts.len() {
            0 => write_result::Body::Refusal(reject_timeout().into()),
            WRITE_QUORUM => write_result::Body::Accepted(wire::Accepted { receipts }),
            _ => write_result::Body::PartlyStored(wire::PartlyStored { receipts }),
        };
        for &coordinator in coordinators.iter() {
            send_result(context, coordinator, *id, result.clone());
        }
        self.0.remove(statement);
    }

    pub fn remove_expired(&mut self, context: &mut Context) {
        self.0.retain(|_, collection| !context.is_due(collection.deadline));
    }
}
