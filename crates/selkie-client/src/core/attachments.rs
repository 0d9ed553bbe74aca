//! What the application asks of the core about files. [`Client`](crate::Client) documents each operation.

use std::path::Path;

use rand::SeedableRng;
use rand::rngs::StdRng;
use selkie_protocol::Timestamp;

use super::ClientCore;
use crate::identity::derive_uid_key;
use crate::{
    Attachment, Download, DownloadId, Error, Invite, Membership, MessageUid, Result, SourceFile, Store, Upload,
};

impl ClientCore {
    /// Queues a file for a joined channel or a contact.
    pub fn send_file(&mut self, now: Timestamp, channel: &str, file: SourceFile) -> Result<MessageUid> {
        self.enqueue_file(now, |store| store.find_writable_chat(channel), file)
    }

    /// Queues a file for any channel.
    pub fn send_file_to(&mut self, now: Timestamp, invite: &Invite, file: SourceFile) -> Result<MessageUid> {
        self.enqueue_file(now, |store| store.resolve_invite(invite), file)
    }

    /// Returns the progress of a file that this home sends or has sent.
    pub fn get_upload(&self, id: MessageUid) -> Result<Upload> {
        self.store().get_upload(id)
    }

    /// Starts or continues to fetch `attachment` into `directory`.
    pub fn start_download(&mut self, now: Timestamp, attachment: &Attachment, directory: &Path) -> Result<DownloadId> {
        self.update_store(now, |store| store.insert_download(attachment, directory, store.estimate_network_time(now)?))
    }

    /// Returns the progress and the state of a download.
    pub fn get_download(&self, id: DownloadId) -> Result<Download> {
        self.store().get_download(id)
    }

    /// Stops a download, and deletes its partial file.
    pub fn cancel_download(&mut self, now: Timestamp, id: DownloadId) -> Result<()> {
        self.update_store(now, |store| store.delete_download(id))
    }

    fn enqueue_file(
        &mut self,
        now: Timestamp,
        find_invite: impl FnOnce(&Store) -> Result<Invite>,
        file: SourceFile,
    ) -> Result<MessageUid> {
        let mut rng = StdRng::from_rng(&mut self.context.rng);
        let uid = self.update_store(now, |store| {
            let (chat, member) = (find_invite(store)?, store.load_registered_member()?);
            if member.get_membership() != Membership::Active {
                return Err(Error::Membership(member.get_membership()));
            }
            let uid_key = derive_uid_key(member.identity.owner_key.expose_seed());
            store.insert_upload((&chat, file), &uid_key, store.estimate_network_time(now)?, &mut rng)
        })?;
        self.context.record_send();
        Ok(uid)
    }
}
