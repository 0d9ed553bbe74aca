//! The members and channels that the audit follows. Their number is fixed, so its cost does not grow with the run.

use std::collections::{HashMap, HashSet};
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rayon::prelude::*;
use selkie_client::Invite;
use selkie_protocol::push::{DeviceSecret, Handle};
use selkie_protocol::{
    Epoch, InboxKey, MESSAGE_LIMIT, NetworkId, OwnedKey, RelayId, ReservationKey, Roster, Tag, Timestamp,
};
use selkie_rln::{IdentitySecret, Nullifier};
use serde::{Deserialize, Serialize};

use super::sample::MessageSlot;
use crate::history::{ChannelIndex, MemberIndex, RelayIndex};
use crate::testbed::{PhoneDialer, Testbed};
use crate::world::RegionIndex;

const MAX_MEMBERS: u32 = 128;
pub const MAX_CHANNELS: usize = 256;
const MAX_EPOCHS: usize = 12;
const WATCHLIST_FILE: &str = "audit-watchlist";

/// The first bytes of a value. They identify a nullifier, a tag or a key among all those of a run.
pub type Prefix = [u8; 8];

pub fn get_prefix(bytes: &[u8]) -> Option<Prefix> {
    bytes.first_chunk().copied()
}

/// The channel and epoch of each tag.
pub type TagIndex = HashMap<Prefix, (ChannelIndex, Epoch)>;

pub fn index_tags(channels: &[(ChannelIndex, Invite)], epochs: &[Epoch]) -> TagIndex {
    let tags = channels.par_iter().flat_map_iter(|(channel, invite)| {
        epochs.iter().map(move |&epoch| (*invite.derive_tag(epoch).prefix().as_bytes(), (*channel, epoch)))
    });
    tags.collect()
}

/// What a followed member must not reveal.
pub struct Member {
    pub secret: IdentitySecret,
    pub address: Ipv4Addr,
    pub leaf_index: u32,
    pub inbox: InboxKey,
    pub device_secret: DeviceSecret,
    pub handle: Handle,
}

/// Everything that the audit knows and a relay does not.
pub struct Subjects {
    pub start_time: Timestamp,
    /// By member index. The first members include those with the real prover.
    pub members: Vec<Member>,
    pub channels: Vec<(ChannelIndex, Invite)>,
    /// The id and region of each relay, by index.
    pub relays: Vec<(RelayId, RegionIndex)>,
    pub nullifiers: HashMap<Prefix, (Nullifier, MessageSlot)>,
    /// Only for the epochs whose roster has the cells of the first.
    pub reservation_keys: HashMap<Prefix, (ReservationKey, MessageSlot)>,
    pub epochs: Vec<Epoch>,
    pub tags: TagIndex,
    pub inbox_tags: HashMap<Tag, MemberIndex>,
}

impl Subjects {
    /// Selects the same subjects on every machine of a run.
    pub fn select(testbed: &Testbed, start_time: Timestamp) -> Self {
        let Testbed { plan, keys, .. } = testbed;
        let build_member = |member| Member {
            secret: keys.derive_secret(member),
            address: PhoneDialer::get_source_address(member),
            leaf_index: plan.members.get_leaf_index(member),
            inbox: keys.derive_inbox_key(member),
            device_secret: keys.derive_device_secret(member),
            handle: keys.derive_push_address(member).handle,
        };
        // A nullifier does not tell which of two devices has used it.
        let members = (0..plan.members.device_pairs.0.start.min(MAX_MEMBERS)).map(build_member).collect();
        let channel_count = plan.topology.list_shared_channels().count();
        let channels = plan.topology.list_shared_channels().step_by(channel_count.div_ceil(MAX_CHANNELS));
        let channels = channels.map(|channel| (channel, keys.derive_invite(channel))).collect();
        let relays = keys.relays.iter().map(|keys| keys.relay_id()).zip(plan.relay_regions.clone()).collect();
        let end_time = start_time + Duration::from_secs_f64(plan.workload.duration_s);
        let roster = testbed.network.genesis.get_roster(Epoch(testbed.network.file.first_epoch));
        let roster = roster.expect("the network has a roster in its first epoch");
        Self::new(&testbed.network.id, roster, start_time..end_time, members, channels, relays)
    }

    /// Derives the nullifiers, reservation keys and tags of the epochs in `period`.
    pub fn new(
        network_id: &NetworkId,
        roster: &Roster,
        period: std::ops::Range<Timestamp>,
        members: Vec<Member>,
        channels: Vec<(ChannelIndex, Invite)>,
        relays: Vec<(RelayId, RegionIndex)>,
    ) -> Self {
        let epochs: Vec<_> = period.start.epoch().through(period.end.epoch()).take(MAX_EPOCHS).collect();
        let mut nullifiers = HashMap::new();
        for &epoch in &epochs {
            let scope = &network_id.derive_external_nullifier(epoch);
            nullifiers.par_extend(members.par_iter().enumerate().flat_map_iter(|(index, member)| {
                (0..MESSAGE_LIMIT).map(move |message_id| {
                    let nullifier = member.secret.compute_nullifier(scope, message_id);
                    let slot = MessageSlot { member: index as MemberIndex, epoch: epoch.0, message_id };
                    (get_prefix(nullifier.as_bytes()).expect("a nullifier has 32 bytes"), (nullifier, slot))
                })
            }));
        }
        let derive_key = |(_, &(nullifier, slot)): (&Prefix, &(Nullifier, MessageSlot))| {
            let key = OwnedKey::derive(&members[slot.member as usize].secret, &nullifier, roster).key;
            (get_prefix(key.locator().as_bytes()).expect("a key has 32 bytes"), (key, slot))
        };
        let reservation_keys = nullifiers.par_iter().map(derive_key).collect();
        let tags = index_tags(&channels, &epochs);
        let inboxes = (0..).zip(&members);
        let inbox_tags = inboxes
            .flat_map(|(index, member)| epochs.iter().map(move |&epoch| (member.inbox.derive_tag(epoch), index)))
            .collect();
        Self {
            inbox_tags,
            start_time: period.start,
            members,
            channels,
            relays,
            nullifiers,
            reservation_keys,
            epochs,
            tags,
        }
    }

    /// Returns whose `nullifier` this is, if a followed member's.
    pub fn find_slot(&self, nullifier: &[u8]) -> Option<MessageSlot> {
        self.nullifiers.get(&get_prefix(nullifier)?).map(|(_, slot)| *slot)
    }

    pub fn find_relay(&self, relay_id: RelayId) -> Option<RelayIndex> {
        (0..).zip(&self.relays).find_map(|(index, (id, _))| (*id == relay_id).then_some(index))
    }

    pub fn build_watchlist(&self) -> Watchlist {
        Watchlist(self.nullifiers.keys().copied().collect())
    }
}

/// The nullifiers whose frames a relay captures in full.
#[derive(Deserialize, Serialize)]
pub struct Watchlist(HashSet<Prefix>);

impl Watchlist {
    pub fn contains(&self, value: &[u8]) -> bool {
        get_prefix(value).is_some_and(|prefix| self.0.contains(&prefix))
    }

    /// Writes the list atomically into the network's `directory`.
    pub fn save(&self, directory: &Path) -> Result<()> {
        let file = tempfile::NamedTempFile::new_in(directory)?;
        fs_err::write(file.path(), postcard::to_stdvec(self)?)?;
        file.persist(directory.join(WATCHLIST_FILE))?;
        Ok(())
    }

    /// Returns `None` until the list is saved, shortly before the measured time.
    pub fn load(directory: &Path) -> Option<Self> {
        postcard::from_bytes(&std::fs::read(directory.join(WATCHLIST_FILE)).ok()?).ok()
    }
}
