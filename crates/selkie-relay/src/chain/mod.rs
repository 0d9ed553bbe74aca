//! Follows the registry's checkpoints.
#![allow(unused)]
use crate::context::Context;
use crate::role::Role;
use crate::stream::SealedRequest;
use selkie_protocol::*;
use selkie_rln::*;
use selkie_storage::{Storage, StorageError};
use std::sync::Arc;
pub(crate) enum Completion {}
pub(crate) struct Chain(Arc<Directory>);
impl Chain {
    pub fn load(context: &mut Context, storage: &Storage) -> Result<Self, StorageError> {
        todo!()
    }
    pub fn get_height(&self) -> u64 {
        todo!()
    }
    pub fn get_directory(&self) -> &Arc<Directory> {
        todo!()
    }
    /// The newest checkpoint, which names [`Chain::get_directory`].
    pub fn get_signed_head(&self) -> Option<&wire::SignedCheckpoint> {
        todo!()
    }
    pub fn get_roster(&self, epoch: Epoch) -> Result<&Arc<Roster>, Rejection> {
        todo!()
    }
    pub fn is_caught_up(&self) -> bool {
        todo!()
    }
    pub fn check_root(&self, epoch: Epoch, root: &MerkleRoot) -> Result<(), Rejection> {
        todo!()
    }
    pub fn check_admission_root(&self, now: Timestamp, root: &MerkleRoot) -> Result<(), Rejection> {
        todo!()
    }
    pub fn is_blocked(&self, epoch: Epoch, nullifier: &Nullifier) -> bool {
        todo!()
    }
    pub fn is_admission_blocked(&self, nullifier: &Nullifier) -> bool {
        todo!()
    }
    pub fn take_blocked_admissions(&mut self) -> Vec<Nullifier> {
        todo!()
    }
    /// The validator has checked that the secret reproduces the nullifier of the two shares.
    pub fn report_evidence(&mut self, context: &mut Context, evidence: Evidence) {}
    pub fn handle_tick(&mut self, context: &mut Context) {}
    pub fn flush(&mut self, context: &mut Context) {}
    pub fn handle_link_up(&mut self, context: &mut Context, peer: RelayId) {}
    pub fn handle_link_down(&mut self, context: &mut Context, peer: RelayId) {}
    pub fn handle_peer_height(&mut self, context: &mut Context, peer: RelayId, height: u64) {}
    pub fn handle_message(&mut self, context: &mut Context, peer: RelayId, message: wire::ChainMessage) {}
    pub fn handle_request(&mut self, context: &mut Context, request: SealedRequest) {}
    pub fn handle_completion(&mut self, context: &mut Context, completion: Completion) {}
}
