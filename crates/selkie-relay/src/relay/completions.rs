//! Returns the result of each task to the component that has spawned it.

use super::Relay;
use crate::chain;
use crate::common::clock_records;
use crate::common::task::{Completion, TaskResult};
use crate::roles::{proxy, shard_store, store, validator};

impl TaskResult for store::Completion {}
impl TaskResult for validator::Completion {}
impl TaskResult for shard_store::Completion {}
impl TaskResult for proxy::Completion {}
impl TaskResult for proxy::VerifiedPasses {}
impl TaskResult for chain::Completion {}
impl TaskResult for clock_records::Completion {}

impl Relay {
    pub(super) fn handle_completion(&mut self, Completion(result): Completion) {
        let (context, chain) = (&mut self.context, &mut self.chain);
        let routed = (result.downcast().map(|result| self.store.handle_completion(context, chain, *result)))
            .or_else(|other| other.downcast().map(|result| self.validator.handle_completion(context, chain, *result)))
            .or_else(|other| other.downcast().map(|result| self.proxy.handle_completion(context, chain, *result)))
            .or_else(|other| other.downcast().map(|result| self.proxy.passes.handle_completion(*result)))
            .or_else(|other| other.downcast().map(|result| self.shard_store.handle_completion(context, *result)))
            .or_else(|other| other.downcast().map(|result| chain.handle_completion(context, *result)))
            .or_else(|other| {
                other.downcast::<clock_records::Completion>().map(|_| self.clock_records.finish_write(context))
            });
        assert!(routed.is_ok(), "a type that implements TaskResult has no route");
        for nullifier in chain.take_blocked_admissions() {
            self.proxy.handle_slashed_admission(context, nullifier);
        }
    }
}
