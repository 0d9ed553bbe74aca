//! Gets a certified message stored.

use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::{CertifiedMessage, Envelope, Group, RelayId, Roster, WRITE_QUORUM, wire};

use super::attempt::{Outcome, reject_timeout};
use crate::context::Context;

pub struct Writing {
    /// The stores that seemed able to write, less those that have refused.
    stores: Vec<RelayId>,
    receipts: Vec<(RelayId, wire::Receipt)>,
}

/// The stores of `group` that say they write.
pub fn list_stores(context: &Context, group: Group) -> Vec<RelayId> {
    group.ids().filter(|&id| context.peers.get_heartbeat(id).is_some_and(|state| state.is_storing)).collect()
}

impl Writing {
    pub fn start(context: &mut Context, message: CertifiedMessage, stores: Vec<RelayId>) -> Self {
        let write = wire::Write { message: Some(message.into_wire()), stores: stores.iter().map(|id| id.0).collect() };
        for &store in &stores {
            context.send(store, Body::Write(write.clone()));
        }
        Self { stores, receipts: Vec::new() }
    }

    pub fn handle_result(
        &mut self,
        context: &Context,
        envelope: &Envelope,
        roster: &Roster,
        store: RelayId,
        result: wire::write_result::Body,
    ) {
        match result {
            _ if self.receipts.iter().any(|&(id, _)| id == store) => {}
            wire::write_result::Body::Receipt(receipt)
                if receipt.identify_signer(envelope, roster, &context.checker) == Some(store) =>
            {
                self.receipts.push((store, receipt));
            }
            _ => self.stores.retain(|&id| id != store),
        }
    }

    pub fn get_outcome(&self) -> Option<Outcome> {
        if self.receipts.len() >= WRITE_QUORUM {
            let receipts = self.receipts.iter().map(|(_, receipt)| receipt.clone()).collect();
            return Some(Ok(wire::Accepted { receipts }));
        }
        (self.stores.len() < WRITE_QUORUM).then(|| Err(reject_timeout()))
    }
}
