//! Coordinates.
#![allow(unused)]
use crate::chain::Chain;
use crate::context::Context;
use crate::role::Role;
use crate::stream::SealedRequest;
use selkie_protocol::*;
use selkie_rln::*;
use selkie_storage::{Storage, StorageError};
use std::sync::Arc;
pub(crate) struct Coordinator;
impl Coordinator {
    pub fn new() -> Self {
        todo!()
    }
    pub fn handle_request(&mut self, context: &mut Context, request: SealedRequest) {}
}
impl Role for Coordinator {
    fn handle_tick(&mut self, context: &mut Context, chain: &Chain) {}
}
