//! The gateway's files, and the addresses of the gateway and of the machines' push services.

use anyhow::Result;
use rayon::prelude::*;
use selkie_devnet::PortReservations;
use selkie_protocol::push::GatewaySection;

use super::{Keys, Split, Testbed, get_listen_address};
use crate::history::MemberIndex;
use crate::plan::Plan;

/// The machine that runs the gateway. It is in the region of relay 0.
const GATEWAY_MACHINE: u32 = 0;

/// Where the push services of a run with suspended phones listen, as `host:port`.
pub struct PushAddresses {
    gateway: String,
    /// By machine. Each takes the pushes of that machine's phones.
    services: Vec<String>,
}

impl PushAddresses {
    /// Returns how many ports from a split run's base port on cover its relays and all these addresses.
    pub fn count_ports(plan: &Plan, machine_count: u32) -> u32 {
        plan.relay_regions.len() as u32 + 2 * machine_count + 1
    }

    pub(super) fn new(plan: &Plan, split: Option<&Split>, ports: &mut PortReservations) -> Result<Self> {
        let Some(Split { hosts, base_port, .. }) = split else {
            return Ok(Self {
                gateway: ports.reserve_any()?.to_string(),
                services: vec![ports.reserve_any()?.to_string()],
            });
        };
        let last_port = u32::from(*base_port) + Self::count_ports(plan, hosts.len() as u32) - 1;
        Ok(Self {
            gateway: format!("{}:{last_port}", hosts[GATEWAY_MACHINE as usize]),
            services: hosts.iter().zip(1..).map(|(host, offset)| format!("{host}:{}", last_port - offset)).collect(),
        })
    }

    pub(super) fn to_section(&self, keys: &Keys) -> GatewaySection {
        GatewaySection::new(&keys.gateway, "simulated", &self.gateway)
    }

    /// Returns the address of the push service of `machine`.
    pub fn get_service(&self, machine: u32) -> &str {
        &self.services[machine as usize]
    }
}

impl Testbed {
    /// Returns whether this machine runs a gateway.
    pub fn has_gateway(&self) -> bool {
        self.push_addresses.is_some() && self.shard.machine == GATEWAY_MACHINE
    }

    /// Writes the gateway's files, with a registration for every online and suspended phone.
    pub(super) fn write_gateway_files(&self) -> Result<()> {
        let Some(addresses) = self.push_addresses.as_ref().filter(|_| self.has_gateway()) else { return Ok(()) };
        let listen_address = get_listen_address(&addresses.gateway)?;
        let mut config = selkie_gateway::Config::for_loopback(listen_address, ([127, 0, 0, 1], 0).into());
        for service in &addresses.services {
            let hosts = std::net::ToSocketAddrs::to_socket_addrs(service)?;
            config.allowed_networks.extend(hosts.map(|address| ipnet::IpNet::from(address.ip())));
        }
        selkie_devnet::write_gateway_files(&self.layout, &self.keys.gateway, config)?;
        let build_device = |phone: MemberIndex| {
            let url = format!("http://{}/{phone}", addresses.get_service(self.shard.locate_phone(phone)));
            let secret = self.keys.derive_device_secret(phone);
            let endpoint = secret.build_web_push_endpoint(url);
            (secret, endpoint)
        };
        let phones = self.plan.members.online.clone().chain(self.plan.members.suspended.clone());
        let devices: Vec<_> = Vec::from_iter(phones).into_par_iter().map(build_device).collect();
        selkie_gateway::import_devices(&self.layout.get_gateway().data_directory, &self.keys.gateway, devices)
    }
}
