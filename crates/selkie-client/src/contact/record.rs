//! The state of contacts and inboxes, as the database, identity codes and the member's devices hold it.
//!
//! Each field moves only one way, so devices that merge the same records in any order, any number of times, end up equal.

use std::cmp::Reverse;

use prost::Message;
use selkie_protocol::{Epoch, hash_parts, take_prefix};
use zeroize::Zeroize;

use super::ContactState;
use super::cipher::{CodeKey, DirectionKey, HintKey, Introduction, derive_pair_secret};
use super::code::{ContactCode, Location};
use crate::invite::InviteDate;

pub const MAX_ANNOUNCEMENTS: usize = 4;

/// How this member has come to know the contact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum Role {
    Inviter = 0,
    Invitee = 1,
    Requester = 2,
    /// It has accepted the contact's request.
    Addressee = 3,
}

/// A contact only moves down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, prost::Enumeration)]
pub enum Standing {
    /// A request that is not listed again. The record has only its id.
    Ignored = 0,
    Open = 1,
    Blocked = 2,
    /// A bound invite that the user has removed. The record has only its id and `removed_acceptor_id`. A device that has bound
    /// another acceptor splits it.
    AcceptorRemoved = 3,
    /// An invite whose acceptors have records of their own, because the devices had bound different ones, or the user has removed
    /// one of several. It has no pair, and gets no chat.
    Split = 4,
    /// The record has only its id.
    Removed = 5,
}

#[derive(Message, Clone, PartialEq, Zeroize)]
#[prost(skip_debug)]
pub struct ContactRecord {
    /// See [`derive_contact_id`].
    #[prost(sfixed64, tag = "1")]
    pub id: i64,
    #[prost(enumeration = "Standing", tag = "2")]
    pub standing: i32,
    #[prost(enumeration = "Role", tag = "3")]
    pub role: i32,
    /// Names the chat in this member's databases. The contact does not know it.
    #[prost(bytes, tag = "4")]
    pub secret: Vec<u8>,
    /// What the user has called the chat. A device on which that is taken adds a suffix.
    #[prost(string, tag = "5")]
    pub name: String,
    /// No message of the chat precedes it.
    #[prost(uint64, tag = "6")]
    pub first_epoch: u64,
    /// The encoded [`ContactCode`] that an invitee or requester has used.
    #[prost(bytes, tag = "7")]
    pub code: Vec<u8>,
    /// Empty until an invite is accepted.
    #[prost(bytes, tag = "8")]
    pub pair_secret: Vec<u8>,
    /// The contact's latest inboxes, newest first.
    #[prost(message, repeated, tag = "10")]
    pub announcements: Vec<Announcement>,
    /// The oldest of this member's inboxes that the contact can have been told.
    #[prost(bytes, tag = "11")]
    pub first_own_location: Vec<u8>,
    /// The newest that it is known to have, or empty.
    #[prost(bytes, tag = "12")]
    pub acknowledged_location: Vec<u8>,
    /// Whether nobody can tell who has accepted the invite first, so that only the user may bind it.
    #[prost(bool, tag = "13")]
    pub is_contested: bool,
    /// The [`Self::derive_pair_record_id`] of an invite before it became [`Standing::AcceptorRemoved`].
    #[prost(sfixed64, optional, tag = "14")]
    pub removed_acceptor_id: Option<i64>,
    /// The blocking device had read a [`Standing::Blocked`] contact's texts of the epochs before this one, so the others show them too.
    #[prost(uint32, tag = "15")]
    pub block_epoch: u32,
    /// Whether the user has removed this [`Standing::Split`] invite, so that its code makes no further request.
    #[prost(bool, tag = "16")]
    pub is_closed: bool,
}

/// One of a contact's inboxes.
#[derive(Message, Clone, PartialEq, Zeroize)]
#[prost(skip_debug)]
pub struct Announcement {
    /// A [`Location`].
    #[prost(bytes, tag = "1")]
    pub location: Vec<u8>,
    /// That of the earliest message which has named it. From then on, the contact may have closed its older inboxes.
    #[prost(uint64, tag = "2")]
    pub epoch: u64,
}

/// Returns the id of the contact whose chat has `secret`.
pub fn derive_contact_id(secret: &[u8]) -> i64 {
    i64::from_le_bytes(take_prefix(&hash_parts("selkie contact id v1", &[secret])))
}

impl ContactRecord {
    /// Returns an open contact that may write to `own_location`.
    pub fn new(role: Role, secret: &[u8; 32], name: &str, first_epoch: Epoch, own_location: Location) -> Self {
        Self {
            id: derive_contact_id(secret),
            standing: Standing::Open.into(),
            role: role.into(),
            secret: secret.into(),
            name: name.into(),
            first_epoch: first_epoch.0,
            first_own_location: own_location.0.into(),
            acknowledged_location: if role == Role::Inviter { own_location.0.into() } else { Vec::new() },
            ..Self::default()
        }
    }

    /// Returns the record of a contact without a chat.
    pub fn from_standing(id: i64, standing: Standing) -> Self {
        Self { id, standing: standing.into(), ..Self::default() }
    }

    /// Starts the pair of an invitee or requester.
    pub fn with_code(mut self, code: &ContactCode) -> Self {
        self.code = code.encode();
        self.pair_secret = derive_pair_secret(&code.public_key, &self.derive_pair_seed()).into();
        if self.role() == Role::Invitee {
            self.add_location(&code.location.0, 0);
        }
        self
    }

    pub fn has_chat(&self) -> bool {
        matches!(self.standing(), Standing::Open | Standing::Blocked | Standing::Split)
    }

    /// Whether this is an invite that its first acceptance will bind without the user.
    pub fn binds_itself(&self) -> bool {
        self.get_state() == ContactState::Invited && !self.is_contested
    }

    /// Returns the invite without its acceptor.
    #[must_use]
    pub fn to_split(&self) -> Self {
        let standing = Standing::Split.into();
        let (pair_secret, announcements, acknowledged_location) = Default::default();
        Self { standing, pair_secret, announcements, acknowledged_location, block_epoch: 0, ..self.clone() }
    }

    /// Returns the record of this contact's removal.
    #[must_use]
    pub fn to_removed(&self) -> Self {
        let removed_acceptor_id = self.extract_acceptor().map(|acceptor| acceptor.id);
        let standing = if removed_acceptor_id.is_some() { Standing::AcceptorRemoved } else { Standing::Removed };
        Self { removed_acceptor_id, ..Self::from_standing(self.id, standing) }
    }

    /// Returns an id that means the same pair on all devices, which the id of a bound invite need not.
    pub fn derive_pair_record_id(&self) -> i64 {
        self.extract_acceptor().map_or(self.id, |acceptor| acceptor.id)
    }

    /// For a bound invite, returns the record that its acceptor would have as a requester.
    pub fn extract_acceptor(&self) -> Option<Self> {
        let pair_secret = self.pair_secret.as_slice().try_into().ok().filter(|_| self.role() == Role::Inviter)?;
        let secret = CodeKey::derive(&self.secret).derive_request_secret(pair_secret);
        let (id, role) = (derive_contact_id(&secret), Role::Addressee.into());
        Some(Self { id, role, secret: secret.into(), is_contested: false, ..self.clone() })
    }

    /// Whether the fields have their lengths. A record of another device or an identity code is checked before its merge.
    pub fn is_valid(&self) -> bool {
        let is_valid_chat = self.secret.len() == 32
            && self.id == derive_contact_id(&self.secret)
            && [0, 32].contains(&self.pair_secret.len())
            && self.announcements.iter().all(|announcement| announcement.location.len() == Location::BYTES)
            && self.first_own_location.len() == Location::BYTES
            && [0, Location::BYTES].contains(&self.acknowledged_location.len())
            && self.announcements.len() <= MAX_ANNOUNCEMENTS
            && (self.announcements.iter().map(|announcement| announcement.epoch))
                .chain([self.first_epoch])
                .all(|epoch| epoch <= u32::MAX.into());
        Standing::try_from(self.standing).is_ok() && (is_valid_chat || !self.has_chat())
    }

    /// Returns what this record and `other`, which has the same id, say together. Two different pairs split an invite.
    #[must_use]
    pub fn merge(&self, other: &Self) -> Self {
        let standing = self.standing().max(other.standing());
        let rank_pair = |record: &&Self| (!record.has_chat(), record.pair_secret.is_empty());
        let winner = std::cmp::min_by_key(self, other, rank_pair);
        let mut merged = Self { standing: standing.into(), ..winner.clone() };
        if !merged.has_chat() {
            let removed_acceptor_id = self.removed_acceptor_id.max(other.removed_acceptor_id);
            let removed_acceptor_id = removed_acceptor_id.filter(|_| standing == Standing::AcceptorRemoved);
            return Self { removed_acceptor_id, ..Self::from_standing(self.id, standing) };
        }
        for record in [self, other].into_iter().filter(|record| record.has_chat()) {
            merged.name = merged.name.min(record.name.clone());
            merged.code = merged.code.max(record.code.clone());
            merged.first_own_location = merged.first_own_location.min(record.first_own_location.clone());
            merged.first_epoch = merged.first_epoch.min(record.first_epoch);
            merged.is_contested |= record.is_contested;
            merged.is_closed |= record.is_closed;
            if record.pair_secret == merged.pair_secret {
                record
                    .announcements
                    .iter()
                    .for_each(|Announcement { location, epoch }| merged.add_location(location, *epoch));
                merged.acknowledged_location = merged.acknowledged_location.max(record.acknowledged_location.clone());
            } else if !record.pair_secret.is_empty() {
                merged.set_standing(Standing::Split);
            }
        }
        merged.code = ContactCode::remove_oversized_field(std::mem::take(&mut merged.code));
        let blocks = [self, other].into_iter().filter(|record| record.standing() == Standing::Blocked);
        merged.block_epoch = blocks.map(|record| record.block_epoch).min().unwrap_or_default();
        if merged.standing() == Standing::Split { merged.to_split() } else { merged }
    }

    pub fn has_acknowledged(&self) -> bool {
        !self.acknowledged_location.is_empty()
    }

    /// Returns the oldest of this member's inboxes that the contact may still write to.
    pub fn get_known_location(&self) -> &[u8] {
        // A contact can acknowledge any location, and would reopen the inboxes from before it.
        std::cmp::max(&self.acknowledged_location, &self.first_own_location)
    }

    /// Takes note that a message of `epoch` has announced `location`.
    pub fn add_location(&mut self, location: &[u8], epoch: u64) {
        self.announcements.push(Announcement { location: location.into(), epoch });
        self.announcements.sort_by_key(|announcement| (Reverse(announcement.location.clone()), announcement.epoch));
        self.announcements.dedup_by(|first, second| first.location == second.location);
        self.announcements.truncate(MAX_ANNOUNCEMENTS);
    }

    #[must_use]
    pub fn with_location(mut self, location: &[u8], epoch: u64) -> Self {
        self.add_location(location, epoch);
        self
    }

    /// Returns where the contact receives, once that is known.
    pub fn get_location(&self) -> Option<Location> {
        self.announcements.first()?.location.as_slice().try_into().ok().map(Location)
    }

    pub fn get_state(&self) -> ContactState {
        match self.role() {
            _ if self.standing() != Standing::Open => ContactState::Blocked,
            Role::Inviter if self.pair_secret.is_empty() => ContactState::Invited,
            Role::Invitee if !self.has_acknowledged() => ContactState::Accepted,
            Role::Requester if self.announcements.is_empty() => ContactState::Requested,
            _ => ContactState::Active,
        }
    }

    pub fn derive_sending_key(&self) -> Option<DirectionKey> {
        (!self.pair_secret.is_empty()).then(|| DirectionKey::new(&self.pair_secret, self.is_introducer()))
    }

    pub fn derive_receiving_key(&self) -> Option<DirectionKey> {
        (!self.pair_secret.is_empty()).then(|| DirectionKey::new(&self.pair_secret, !self.is_introducer()))
    }

    /// Returns the key that recognizes the introductions to an invite.
    pub fn derive_code_hint_key(&self) -> Option<HintKey> {
        let is_invite = self.has_chat() && self.role() == Role::Inviter;
        is_invite.then(|| HintKey::from_code(&CodeKey::derive(&self.secret).compute_public_key()))
    }

    /// Returns the introduction of an invitee or requester, and the code's location.
    pub fn build_introduction(&self, own_location: Location) -> Option<(Introduction, Location)> {
        let ContactCode { location, public_key, .. } = ContactCode::decode(&self.code)?;
        Some((Introduction { public_key, pair_seed: self.derive_pair_seed(), location: own_location }, location))
    }

    fn is_introducer(&self) -> bool {
        matches!(self.role(), Role::Invitee | Role::Requester)
    }

    fn derive_pair_seed(&self) -> [u8; 32] {
        hash_parts("selkie pair seed v1", &[&self.secret])
    }
}

/// One of the member's inboxes.
#[derive(Message, Clone, PartialEq, Zeroize)]
#[prost(skip_debug)]
pub struct InboxRecord {
    /// That of its [`InboxKey`](selkie_protocol::InboxKey).
    #[prost(bytes, tag = "1")]
    pub secret: Vec<u8>,
    /// See [`Location`].
    #[prost(uint32, tag = "2")]
    pub generation: u32,
    #[prost(uint32, tag = "3")]
    pub first_epoch: u32,
    #[prost(uint32, tag = "4")]
    pub invite_epoch: u32,
    /// Whether it receives requests, and no direct chats.
    #[prost(bool, tag = "5")]
    pub is_published: bool,
    #[prost(bool, tag = "6")]
    pub is_withdrawn: bool,
    /// The contacts that were blocked before its creation, and must never learn its address, each by its
    /// [`ContactRecord::derive_pair_record_id`]. Sorted.
    #[prost(sfixed64, repeated, tag = "7")]
    pub excluded_ids: Vec<i64>,
    /// For a published inbox, the `shared_seed` of its push handle.
    #[prost(bytes, tag = "8")]
    pub push_seed: Vec<u8>,
    /// How often a later publication has overruled a withdrawal. The greatest count decides `is_withdrawn`.
    #[prost(uint32, tag = "9")]
    pub republication_count: u32,
}

impl InboxRecord {
    pub fn new(secret: &[u8; 32], generation: u32, date: InviteDate) -> Self {
        let [first_epoch, invite_epoch] =
            [date.first_epoch, date.invite_epoch].map(|epoch| u32::try_from(epoch.0).unwrap_or(u32::MAX));
        Self { secret: secret.into(), generation, first_epoch, invite_epoch, ..Self::default() }
    }

    pub fn get_date(&self) -> InviteDate {
        InviteDate { first_epoch: Epoch(self.first_epoch.into()), invite_epoch: Epoch(self.invite_epoch.into()) }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Draws a state that one device can have of one invite.
    fn draw_record(rng: &mut StdRng) -> ContactRecord {
        let own_location = Location([1; Location::BYTES]);
        let mut record =
            ContactRecord::new(Role::Inviter, &[1; 32], "bob", Epoch(rng.random_range(0..3)), own_location);
        if let pair_number @ 1.. = rng.random_range(0..3) {
            (record.pair_secret, record.is_contested) = (vec![pair_number; 32], rng.random());
            record.add_location(&[rng.random_range(0..3); Location::BYTES], rng.random_range(0..3));
            record.first_own_location = vec![rng.random_range(0..2); Location::BYTES];
            record.acknowledged_location = vec![rng.random_range(1..4); Location::BYTES];
        }
        match rng.random_range(0..8) {
            0 => ContactRecord::from_standing(record.id, Standing::Removed),
            1 => ContactRecord::from_standing(record.id, Standing::Ignored),
            2 => ContactRecord { standing: Standing::Blocked.into(), block_epoch: rng.random_range(0..3), ..record },
            3 => record.to_split(),
            _ => record,
        }
    }

    #[test]
    fn merge_is_idempotent_commutative_and_associative() {
        let mut rng = StdRng::seed_from_u64(1);
        for index in 0..2000 {
            let [first, second, third] = [(); 3].map(|()| draw_record(&mut rng));
            assert!(first.merge(&first) == first, "{index}");
            assert!(first.merge(&second) == second.merge(&first), "{index}");
            assert!(first.merge(&second).merge(&third) == first.merge(&second.merge(&third)), "{index}");
            assert!(first.merge(&second).is_valid(), "{index}");
            // A removal erases the fields that a split would restore, so the two are not associative.
            let removed = third.to_removed();
            assert!(removed.merge(&removed) == removed && first.merge(&removed) == removed.merge(&first), "{index}");
        }
    }
}
