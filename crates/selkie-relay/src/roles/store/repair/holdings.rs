//! What the store holds, as the fetcher sees it: the writer has the open epochs, and the reconciler the frozen ones.

use bytes::Bytes;
use selkie_protocol::{Epoch, RelayId};

use super::fetcher::{Destination, Listing};
use super::reconciler::Reconciler;
use crate::chain::Chain;
use crate::common::entry::Entry;
use crate::roles::store::write::writer::Writer;

pub(crate) struct Holdings<'a> {
    pub store_id: RelayId,
    pub chain: &'a Chain,
    pub writer: &'a Writer,
    pub reconciler: &'a Reconciler,
}

impl Destination for Holdings<'_> {
    fn get_digest(&self, listing: Listing) -> Option<Bytes> {
        Some(self.reconciler.get_plan(listing.epoch)?.groups.get(&listing.group_id?)?.digest.clone())
    }

    fn is_in_listing(&self, listing: Listing, entry: &Entry) -> bool {
        self.chain.get_roster(listing.epoch).is_ok_and(|roster| {
            let group = roster.get_stores(entry.prefix);
            listing.group_id.map_or_else(|| group.contains(self.store_id), |group_id| group.id() == group_id)
        })
    }

    fn has_message(&self, Listing { epoch, group_id }: Listing, entry: &Entry) -> bool {
        match group_id {
            Some(_) => self.reconciler.get_plan(epoch).is_some_and(|plan| plan.stored_ids.contains(&entry.id)),
            None => self.has_short_id(epoch, entry.get_short_id()),
        }
    }

    fn has_short_id(&self, epoch: Epoch, short_id: u64) -> bool {
        self.writer.has_short_id(epoch, short_id)
    }

    fn count_running_appends(&self) -> usize {
        self.reconciler.count_running_appends()
    }

    fn can_take(&self, Listing { epoch, group_id }: Listing, entry: &Entry) -> bool {
        group_id.is_some() || (!self.writer.contains(epoch, entry.id) && self.writer.check_capacity(true).is_ok())
    }
}
