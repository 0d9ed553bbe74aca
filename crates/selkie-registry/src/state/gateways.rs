//! Edits of the directory's list of push gateways. They affect no roster, so they apply at once.

use std::sync::Arc;

use selkie_protocol::push::{GatewayInfo, check_gateways};
use selkie_protocol::{Directory, PublicKey, Rejection, wire};

use super::roster::{DirectoryEditor, to_conflict};

impl DirectoryEditor<'_> {
    /// Lists a gateway, or changes the name and address of a listed one.
    pub fn add_gateway(&self, entry: wire::GatewayEntry) -> Result<Arc<Directory>, Rejection> {
        let gateway = GatewayInfo::from_wire(entry)?;
        let mut gateways = self.directory.gateways().to_vec();
        gateways
            .retain(|listed| (listed.public_key, &listed.sealing_key) != (gateway.public_key, &gateway.sealing_key));
        gateways.push(gateway);
        check_gateways(&gateways).map_err(|rejection| to_conflict(rejection.detail))?;
        Ok(self.edit_directory(|directory| directory.gateways = gateways.iter().map(GatewayInfo::to_wire).collect()))
    }

    pub fn remove_gateway(&self, public_key: &[u8]) -> Result<Arc<Directory>, Rejection> {
        let key = PublicKey::from_bytes(public_key)?;
        if self.directory.gateways().iter().all(|gateway| gateway.public_key != key) {
            return Err(to_conflict("no gateway has this public_key"));
        }
        Ok(self.edit_directory(|directory| directory.gateways.retain(|entry| entry.public_key != public_key)))
    }
}
