//! Stores certified messages.
#![allow(unused)]
use crate::chain::Chain;
use crate::context::Context;
use crate::role::Role;
use crate::stream::SealedRequest;
use selkie_protocol::*;
use selkie_rln::*;
use selkie_storage::{Storage, StorageError};
use std::sync::Arc;
pub(crate) enum Completion {}
pub(crate) struct Store;
impl Store {
    pub fn load(context: &mut Context, chain: &Chain, storage: &Storage) -> Result<Self, StorageError> {
        todo!()
    }
    pub fn is_storing(&self, context: &Context) -> bool {
        todo!()
    }
    /// Answers `coordinator` with a `WriteResult`. `stores` is the coordinator's unchecked claim.
    pub fn handle_write(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        coordinator: RelayId,
        message: CertifiedMessage,
        stores: &[RelayId],
    ) {
    }
    pub fn handle_message(&mut self, context: &mut Context, chain: &Chain, peer: RelayId, message: wire::StoreMessage) {
    }
    pub fn handle_request(&mut self, context: &mut Context, chain: &Chain, request: SealedRequest) {}
    pub fn handle_completion(&mut self, context: &mut Context, chain: &Chain, completion: Completion) {}
}
impl Role for Store {
    fn handle_tick(&mut self, context: &mut Context, chain: &Chain) {}
}
