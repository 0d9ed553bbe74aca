//! The copies of deleted texts. A deletion concerns only this device, so the member's others still get the text, but it must
//! leave the home's files at once. Its copy therefore waits encrypted for the other devices' keys, and is urgent. The deleting
//! process also keeps it in memory and prefers that, for the devices whose keys it lacks.

use std::cell::RefCell;
use std::collections::BTreeMap;

use zeroize::Zeroizing;

use crate::content::Item;
use crate::store::Store;
use crate::store::contacts::COPY_KIND;
use crate::{MessageUid, Result};

/// The contents by the uids of their items, whose rows are encrypted or empty.
#[derive(Default)]
pub(super) struct ErasedCopies(RefCell<BTreeMap<[u8; 16], Zeroizing<Vec<u8>>>>);

impl Store {
    /// Makes the unsent copies of the direct text `uid` unreadable in the database.
    pub(in crate::store) fn erase_queued_copies(&self, uid: MessageUid) -> Result<()> {
        for (sequence, message_sequence) in self.list_queued_copies(|copied_uid| Ok(copied_uid == uid.0))? {
            // The message can lack the room for the encrypted form.
            message_sequence.map(|sequence| self.stop_message(sequence)).transpose()?;
            let sql = "SELECT uid, content FROM outbox_items WHERE sequence = ?";
            let copy = self.query_optional(sql, [sequence], |row| Ok((row.get(0)?, Zeroizing::new(row.get(1)?))))?;
            let Some((item_uid, content)): Option<(_, Zeroizing<Vec<u8>>)> = copy else { continue };
            let sql = "UPDATE outbox_items SET content = ?, priority = 1 WHERE sequence = ?";
            self.execute(sql, (self.seal_copy(&content)?, sequence))?;
            self.item_state.erased_copies.0.borrow_mut().insert(item_uid, content);
        }
        Ok(())
    }

    /// Gives `item` its content back if that is in memory.
    pub(super) fn restore_copy(&self, item: Item) -> Item {
        let content = self.item_state.erased_copies.0.borrow().get(&item.uid.0).map(|content| content.to_vec());
        Item { content: content.unwrap_or(item.content), ..item }
    }

    /// Deletes the waiting copies whose only content was in another process.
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
