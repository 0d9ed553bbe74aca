//! The copies of deleted texts. A deletion concerns only this device, so the member's others still get the text, but it must
//! leave the home's files at once. Its copy therefore waits in the memory of the deleting process, and is urgent.

use std::cell::RefCell;
use std::collections::BTreeMap;

use zeroize::Zeroizing;

use crate::content::Item;
use crate::store::Store;
use crate::store::contacts::COPY_KIND;
use crate::{MessageUid, Result};

/// The contents by the uids of their items, whose rows are empty.
#[derive(Default)]
pub(super) struct ErasedCopies(RefCell<BTreeMap<[u8; 16], Zeroizing<Vec<u8>>>>);

impl Store {
    /// Moves the unsent copies of the direct text `uid` from the database to memory.
    pub(in crate::store) fn erase_queued_copies(&self, uid: MessageUid) -> Result<()> {
        for (sequence, _) in self.list_queued_copies(|copied_uid| Ok(copied_uid == uid.0))? {
            let sql = "SELECT uid, content FROM outbox_items WHERE sequence = ?";
            let copy = self.query_optional(sql, [sequence], |row| Ok((row.get(0)?, Zeroizing::new(row.get(1)?))))?;
            self.item_state.erased_copies.0.borrow_mut().extend(copy);
            self.execute("UPDATE outbox_items SET content = x'', priority = 1 WHERE sequence = ?", [sequence])?;
        }
        Ok(())
    }

    /// Gives `item` its content back if that is in memory.
    pub(super) fn restore_copy(&self, item: Item) -> Item {
        let content = self.item_state.erased_copies.0.borrow().get(&item.uid.0).map(|content| content.to_vec());
        Item { content: content.unwrap_or(item.content), ..item }
    }

    /// Deletes the waiting copies whose content was in another process.
    pub(super) fn drop_lost_copies(&self) -> Result<()> {
        let sql = "SELECT uid FROM outbox_items WHERE message_sequence IS NULL AND kind = ? AND length(content) = 0";
        let mut uids: Vec<[u8; 16]> = self.query_rows(sql, [COPY_KIND.0], |row| row.get(0))?;
        uids.retain(|uid| !self.item_state.erased_copies.0.borrow().contains_key(uid));
        uids.iter().try_for_each(|uid| self.execute("DELETE FROM outbox_items WHERE uid = ?", [uid]).map(drop))
    }

    /// Erases the contents of the copies that were accepted or deleted.
    pub(super) fn forget_sent_copies(&self) -> Result<()> {
        let uids = Vec::from_iter(self.item_state.erased_copies.0.borrow().keys().copied());
        for uid in uids {
            let sql = "SELECT EXISTS (SELECT 1 FROM outbox_items WHERE uid = ? AND accepted_epoch IS NULL)";
            if !self.query_value::<bool>(sql, [uid])? {
                self.item_state.erased_copies.0.borrow_mut().remove(&uid);
            }
        }
        Ok(())
    }
}
