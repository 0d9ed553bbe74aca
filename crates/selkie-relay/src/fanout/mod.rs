//! Serves one epoch's subscriptions.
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
pub(crate) struct Fanout;
impl Fanout {
    pub fn new() -> Self {
        todo!()
    }
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        peer: RelayId,
        message: wire::FanoutMessage,
    ) {
    }
    pub fn handle_request(&mut self, context: &mut Context, chain: &Chain, request: SealedRequest) {}
    pub fn handle_completion(&mut self, context: &mut Context, chain: &Chain, completion: Completion) {}
}
impl Role for Fanout {
    fn handle_tick(&mut self, context: &mut Context, chain: &Chain) {}
}
