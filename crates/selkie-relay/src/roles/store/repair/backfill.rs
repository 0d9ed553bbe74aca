//! Fetches the open epochs' messages that other stores of a group have and this one lacks.
//!
//! A store follows the log of each neighbor with a cursor. It therefore depends on what the others really stored, not
//! on what a coordinator says or on what anyone remembers across a restart. Reconciliation takes over at the freeze.

use selkie_protocol::Epoch;

use super::fetcher::{Fetcher, Listing};
use crate::chain::Chain;
use crate::common::context::Context;
use crate::roles::store::lifecycle::Lifecycle;

#[derive(Default)]
pub(crate) struct Backfill {
    followed_epochs: Vec<Epoch>,
}

impl Backfill {
    /// Follows the log of each neighbor in each open epoch, and no other.
    pub fn handle_timeout(&mut self, context: &Context, chain: &Chain, lifecycle: &Lifecycle, fetcher: &mut Fetcher) {
        let is_open = |epoch| lifecycle.check_open(context, epoch).is_ok();
        if self.followed_epochs.extract_if(.., |epoch| !is_open(*epoch)).count() > 0 {
            fetcher
                .retain_listings(|listing| listing.group_id.is_some() || self.followed_epochs.contains(&listing.epoch));
        }
        for epoch in context.now.first_unfrozen_epoch().through(*context.now.open_epochs().end()) {
            if !self.followed_epochs.contains(&epoch)
                && is_open(epoch)
                && let Ok(roster) = chain.get_roster(epoch)
            {
                self.followed_epochs.push(epoch);
                for source_id in roster.list_neighbors(context.id) {
                    fetcher.poll_transfer(context, source_id, Listing { epoch, group_id: None });
                }
            }
        }
    }
}
