//! Hosts the registry replica.
#![allow(unused)]
use super::Shared;
use selkie_protocol::*;
use std::{sync::Arc, time::Duration};
pub(super) struct RegistryHost {
    pub(super) handle: RegistryHandle,
}
#[derive(Clone)]
pub(super) struct RegistryHandle;
impl RegistryHost {
    pub(super) fn start(
        shared: &Arc<Shared>,
        network: Arc<Network>,
        keys: Arc<RelayKeys>,
        storage: selkie_storage::Storage,
        bulk_load_file: Option<std::path::PathBuf>,
    ) -> std::io::Result<Self> {
        Ok(Self { handle: RegistryHandle })
    }
    pub(super) fn stop_replica(self) {}
}
impl RegistryHandle {
    pub(super) fn handle_message(&self, from: RelayId, message: wire::RegistryMessage) {}
    pub(super) fn is_leader(&self) -> bool {
        false
    }
    pub(super) fn set_network_time(&self, time: Timestamp, uptime: Duration) {}
}
