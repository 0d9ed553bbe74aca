//! Every secret of a test network, derived from the workload's seed.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use rand::RngExt;
use selkie_client::{EstablishedContact, Identity, Invite};
use selkie_protocol::push::{DeviceSecret, GatewayId, PushAddress};
use selkie_protocol::{InboxKey, RelayKeys};
use selkie_rln::{Commitment, IdentitySecret};
use selkie_voucher::{IssuerSecretKey, OwnerKey, OwnerPublicKey};

use crate::history::{ChannelIndex, DevicePairs, MemberIndex, Topology};
use crate::plan::{Plan, derive_rng};
use crate::trapdoor::Trapdoor;

/// The keys of the setup, the issuer, the operator, the gateway, the relays, the members and the channels.
pub struct Keys {
    seed: u64,
    device_pairs: DevicePairs,
    pub trapdoor: Arc<Trapdoor>,
    pub issuer: IssuerSecretKey,
    pub operator: RelayKeys,
    pub gateway: RelayKeys,
    /// By relay index.
    pub relays: Vec<RelayKeys>,
}

impl Keys {
    /// Derives the keys of `plan`.
    pub fn new(plan: &Plan) -> Self {
        let seed = plan.workload.seed;
        let derive_relay_keys = |index| RelayKeys::generate(&mut derive_rng(seed, "relay key", index));
        Self {
            seed,
            device_pairs: plan.members.device_pairs.clone(),
            trapdoor: Arc::new(Trapdoor::from_seed(seed)),
            issuer: IssuerSecretKey::generate(&mut derive_rng(seed, "issuer key", 0)),
            operator: RelayKeys::generate(&mut derive_rng(seed, "operator key", 0)),
            gateway: RelayKeys::generate(&mut derive_rng(seed, "gateway key", 0)),
            relays: (0..plan.relay_regions.len() as u64).map(derive_relay_keys).collect(),
        }
    }

    /// Returns the RLN secret of `member`.
    pub fn derive_secret(&self, member: MemberIndex) -> IdentitySecret {
        IdentitySecret::generate(&mut derive_rng(self.seed, "secret", self.device_pairs.get_member(member).into()))
    }

    /// Returns both secrets of `member`.
    pub fn derive_identity(&self, member: MemberIndex) -> Identity {
        let owner_key =
            OwnerKey::generate(&mut derive_rng(self.seed, "owner key", self.device_pairs.get_member(member).into()));
        Identity { secret: self.derive_secret(member), owner_key }
    }

    /// Returns the secret of `channel`.
    pub fn derive_invite(&self, channel: ChannelIndex) -> Invite {
        Invite::generate(&mut derive_rng(self.seed, "channel", channel.into()))
    }

    /// Returns the inbox of the member of `phone`.
    pub fn derive_inbox_key(&self, phone: MemberIndex) -> InboxKey {
        InboxKey::generate(&mut derive_rng(self.seed, "inbox", self.device_pairs.get_member(phone).into()))
    }

    /// Returns the side of the contact chat `channel` that the member of `phone` has.
    pub fn derive_contact(&self, topology: &Topology, channel: ChannelIndex, phone: MemberIndex) -> EstablishedContact {
        let own_phones = self.device_pairs.list_phones(phone);
        let peer = topology.subscribers[channel as usize].iter().find(|phone| !own_phones.contains(phone));
        let derive_absent_key = || InboxKey::generate(&mut derive_rng(self.seed, "absent inbox", channel.into()));
        EstablishedContact {
            name: channel.to_string(),
            pair_secret: derive_rng(self.seed, "pair", channel.into()).random(),
            is_inviter: peer.is_none_or(|peer| phone < *peer),
            address: peer.map_or_else(derive_absent_key, |peer| self.derive_inbox_key(*peer)).address(),
        }
    }

    /// Returns what `phone` shares with the gateway.
    pub fn derive_device_secret(&self, phone: MemberIndex) -> DeviceSecret {
        DeviceSecret::generate(&mut derive_rng(self.seed, "push device", phone.into()))
    }

    /// Returns the address that wakes `phone`.
    pub fn derive_push_address(&self, phone: MemberIndex) -> PushAddress {
        let handle = selkie_gateway::derive_handle(&self.gateway, &self.derive_device_secret(phone).derive_id(), 0, 0);
        PushAddress { gateway_id: GatewayId(self.gateway.relay_id().0), handle }
    }

    /// Writes the members that are registered before the run. Those that never act get random leaves, without secrets.
    pub(super) fn write_members(&self, plan: &Plan, path: &Path) -> Result<()> {
        let members = &plan.members;
        let mut rng = derive_rng(self.seed, "idle members", 0);
        let mut acting = (0..=members.probe).filter(|&phone| self.device_pairs.get_member(phone) == phone).peekable();
        let entries = (0..members.loaded_count).map(|leaf_index| {
            if let Some(member) = acting.next_if(|member| members.get_leaf_index(*member) == leaf_index) {
                let Identity { secret, owner_key } = self.derive_identity(member);
                return (secret.compute_commitment(), owner_key.get_public_key());
            }
            let (mut commitment, owner_key): ([u8; 32], [u8; 32]) = rng.random();
            commitment[31] = 1;
            let commitment = Commitment::from_bytes(&commitment).expect("the value is below the modulus, and not zero");
            (commitment, OwnerPublicKey::from_bytes(&owner_key).expect("the key has 32 bytes"))
        });
        Ok(selkie_registry::write_bulk_load_file(path, entries)?)
    }
}
