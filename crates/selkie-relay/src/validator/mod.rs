//! Votes.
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
pub(crate) struct Validator;
impl Validator {
    pub fn load(context: &mut Context, storage: &Storage, verifier_threads: usize) -> Result<Self, StorageError> {
        todo!()
    }
    pub fn get_neighbors(&self) -> &[RelayId] {
        todo!()
    }
    pub fn is_voting(&self, context: &Context, chain: &Chain) -> bool {
        todo!()
    }
    pub fn handle_completion(&mut self, context: &mut Context, chain: &Chain, completion: Completion) {}
}
impl Role for Validator {
    fn handle_tick(&mut self, context: &mut Context, chain: &Chain) {}
}
