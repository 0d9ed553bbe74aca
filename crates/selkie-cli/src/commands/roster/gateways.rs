//! `selkie roster add-gateway` and `remove-gateway`.

use std::path::Path;

use anyhow::{Context, Result};
use selkie_protocol::push::{GatewayInfo, GatewaySection};
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{parse_toml, read_text_file};
use selkie_transport::PublicAddress;
use serde_json::json;

use super::{CommandSigner, Summary};

pub(super) fn read_gateway_entry(path: &Path) -> Result<GatewayInfo> {
    let read = || {
        let section: GatewaySection = parse_toml(&read_text_file(path)?)?;
        section.address.parse::<PublicAddress>()?;
        anyhow::Ok(GatewayInfo::from_wire(section.to_wire()?)?)
    };
    read().with_context(|| format!("{} is not a gateway entry", path.display()))
}

impl CommandSigner {
    pub(super) async fn add_gateway(&self, gateway: GatewayInfo) -> Result<Summary> {
        self.submit_action(Action::AddGateway(gateway.to_wire())).await?;
        self.client.wait_for_directory(|directory| directory.gateways().contains(&gateway).then_some(())).await?;
        let GatewayInfo { id, name, address, .. } = gateway;
        Ok((format!("Gateway {name} ({id}) is listed at {address}."), json!({ "id": id.to_string() })))
    }

    pub(super) async fn remove_gateway(&self, label: &str) -> Result<Summary> {
        let directory = self.client.fetch_directory().await?;
        let gateway =
            directory.gateways().iter().find(|gateway| gateway.name == label || gateway.id.to_string() == label);
        let GatewayInfo { id, name, public_key, .. } =
            gateway.with_context(|| format!("no gateway has the name or id {label:?}"))?;
        self.submit_action(Action::RemoveGateway(public_key.as_bytes().to_vec().into())).await?;
        self.client.wait_for_directory(|directory| directory.get_gateway(*id).is_none().then_some(())).await?;
        Ok((format!("Gateway {name} ({id}) is no longer listed."), json!({ "id": id.to_string() })))
    }
}
