//! Admits phones and forwards their sealed requests.
#![allow(unused)]
use crate::chain::Chain;
use crate::context::Context;
use crate::role::Role;
use crate::stream::SealedRequest;
use selkie_protocol::*;
use selkie_rln::*;
use selkie_storage::{Storage, StorageError};
use std::sync::Arc;
pub enum ClientEvent {}
pub enum ClientAction {}
pub(crate) enum Completion {}
pub(crate) struct Proxy;
impl Proxy {
    pub fn new(setup: &crate::RelaySetup) -> Self {
        todo!()
    }
    pub fn handle_client_event(&mut self, context: &mut Context, chain: &Chain, event: ClientEvent) {}
    pub fn handle_stream_reply(&mut self, context: &mut Context, peer: RelayId, reply: wire::StreamReply) {}
    pub fn handle_slashed_admission(&mut self, context: &mut Context, nullifier: Nullifier) {}
    pub fn handle_completion(&mut self, context: &mut Context, chain: &Chain, completion: Completion) {}
}
impl Role for Proxy {
    fn handle_tick(&mut self, context: &mut Context, chain: &Chain) {}
}
