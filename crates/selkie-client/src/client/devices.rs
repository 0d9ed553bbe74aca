//! Adding a device to a member.

use super::Client;
use crate::identity::Backup;
use crate::store::Member;
use crate::{Error, Result};

impl Client {
    /// Returns the identity, the channels and their read marks as a secret code for [`Self::import_identity`]. It grows
    /// with the channels, and [`DeviceLink`](crate::DeviceLink) turns it into a file and a key that fits a QR code.
    ///
    /// Whoever has the code is a device of this member for good: no device can be revoked. The code holds no messages,
    /// and those that are still queued here leave only from this home.
    pub fn export_identity(&self) -> Result<String> {
        self.update_store(|store| {
            let Member { identity, state, leaf_index, included_height, .. } = store.load_registered_member()?;
            let backup = Backup {
                network_id: self.environment().network.id.0,
                voucher_signature: store.load_voucher(&identity)?,
                identity,
                state,
                leaf_index,
                included_height,
                restore_time: store.load_restore_time()?,
                channels: store.export_channels()?.into(),
            };
            Ok(backup.to_code())
        })
    }

    /// Makes this home another device of an exported identity, and joins its channels. It needs no network, and the
    /// member's other devices keep working. A device of that member only gains the channels.
    pub fn import_identity(&self, code: &str) -> Result<()> {
        let backup = Backup::from_code(code)?;
        if backup.network_id != self.environment().network.id.0 {
            return Err(Error::WrongNetwork);
        }
        let Backup { identity, state, leaf_index, included_height, restore_time, .. } = &backup;
        self.update_store(|store| {
            let is_known = store.load_member()?.is_some_and(|stored| {
                stored.identity.secret == identity.secret && stored.get_membership() != crate::Membership::Unregistered
            });
            if !is_known {
                // The member can have left the leaf since, so any root without it is a reason to ask the registry.
                let included_height = included_height.or(Some(0));
                store.save_member(&Member { included_height, ..Member::new(identity.clone(), *state, *leaf_index) })?;
                store.save_restore_time(*restore_time)?;
            }
            if let Some(signature) = &backup.voucher_signature {
                store.save_voucher(identity, signature)?;
            }
            store.import_channels(&backup.channels, self.shared.get_time())
        })
    }
}
