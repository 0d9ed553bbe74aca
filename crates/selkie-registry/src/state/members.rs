//! Every commitment and voucher that was ever registered, in 40 bytes each, most of them on disk.

use std::io::{self, Read, Write};

use bytes::Bytes;
use selkie_protocol::{Rejection, RejectionCode, hash_parts};
use selkie_rln::{Commitment, LEAF_COUNT};
use selkie_voucher::OwnerPublicKey;
use serde::{Deserialize, Serialize};

use super::Registry;
use super::table::{Table, TableBuilder};
use super::tiered_table::{DISK_TO_MEMORY_RATIO, TableBlock, TieredTable};
use crate::blocks::{BlockRef, BlockStore, BlockWriter};

// A record is a hash of the commitment, a hash that binds its owner key, and its packed status.
const KEY_BYTES: usize = 16;
const OWNER_BYTES: usize = 12;
const RECORD_BYTES: usize = KEY_BYTES + OWNER_BYTES + size_of::<u32>();
/// A collision only makes a voucher look spent, about once in 10^11 registrations after 100 million.
const VOUCHER_BYTES: usize = 8;
const STATUS_VALUE_BITS: u32 = 30;
/// Set in the packed status of an active member, above its leaf index, once it has been relocated.
const RELOCATION_FLAG: u32 = 1 << (STATUS_VALUE_BITS - 1);
const _: () = assert!(LEAF_COUNT <= RELOCATION_FLAG);

/// What has become of a registered commitment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Status {
    /// In the tree.
    Active { leaf_index: u32 },
    /// Out of the tree from the checkpoint at `height`, and still slashable.
    Withdrawn { height: u64 },
    /// The stake is released.
    Refunded,
    /// The stake is forfeited.
    Slashed,
}

impl Status {
    fn pack(self) -> u32 {
        const MAX_VALUE: u32 = (1 << STATUS_VALUE_BITS) - 1;
        let (tag, value) = match self {
            Self::Active { leaf_index } => (0, leaf_index),
            // 2^30 checkpoints take 34 years at the regular interval.
            Self::Withdrawn { height } => (1, height.min(MAX_VALUE.into()) as u32),
            Self::Refunded => (2, 0),
            Self::Slashed => (3, 0),
        };
        tag << STATUS_VALUE_BITS | value
    }

    fn unpack(packed: u32) -> Self {
        let value = packed % (1 << STATUS_VALUE_BITS);
        match packed >> STATUS_VALUE_BITS {
            0 => Self::Active { leaf_index: value & !RELOCATION_FLAG },
            1 => Self::Withdrawn { height: value.into() },
            2 => Self::Refunded,
            _ => Self::Slashed,
        }
    }
}

/// One registered commitment.
#[derive(Clone, Copy)]
pub struct Member([u8; RECORD_BYTES]);

impl Member {
    /// Returns the record of a new member.
    pub fn new(commitment: &Commitment, owner_key: &OwnerPublicKey, leaf_index: u32) -> Self {
        let key = hash_commitment(commitment);
        let mut record = [0; RECORD_BYTES];
        record[..KEY_BYTES].copy_from_slice(&key);
        record[KEY_BYTES..][..OWNER_BYTES].copy_from_slice(&hash_owner(&key, owner_key));
        Self(record).with_status(Status::Active { leaf_index })
    }

    /// Returns whether `owner_key` registered the member.
    pub fn is_owned_by(&self, owner_key: &OwnerPublicKey) -> bool {
        self.0[KEY_BYTES..][..OWNER_BYTES] == hash_owner(&self.0[..KEY_BYTES], owner_key)
    }

    /// Returns the member's status.
    pub fn get_status(&self) -> Status {
        Status::unpack(self.get_packed_status())
    }

    fn get_packed_status(&self) -> u32 {
        let [.., a, b, c, d] = self.0;
        u32::from_le_bytes([a, b, c, d])
    }

    /// Returns the record of the member after its relocation to `leaf_index`.
    fn with_relocation(self, leaf_index: u32) -> Self {
        self.with_status(Status::Active { leaf_index: leaf_index | RELOCATION_FLAG })
    }

    /// Returns the record with another status.
    pub fn with_status(mut self, status: Status) -> Self {
        self.0[KEY_BYTES + OWNER_BYTES..].copy_from_slice(&status.pack().to_le_bytes());
        self
    }
}

/// What a restore needs to add a member: its record without the status, and the hash of its voucher.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Registration {
    member: [u8; KEY_BYTES + OWNER_BYTES],
    voucher: [u8; VOUCHER_BYTES],
}

impl Registration {
    /// Describes the registration of `commitment` with the voucher of `owner_key`.
    pub fn new(commitment: &Commitment, owner_key: &OwnerPublicKey) -> Self {
        let Member([member @ .., _, _, _, _]) = Member::new(commitment, owner_key, 0);
        Self { member, voucher: hash_voucher(owner_key) }
    }

    /// Returns an entry of a delta's `registrations`.
    pub fn to_bytes(self) -> Bytes {
        [&self.member[..], &self.voucher].concat().into()
    }

    /// Decodes the result of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (member, voucher) = bytes.split_first_chunk()?;
        Some(Self { member: *member, voucher: voucher.try_into().ok()? })
    }
}

/// The members by commitment, and the spent vouchers. Nothing is ever removed.
#[derive(Clone)]
pub struct Members {
    records: TieredTable<KEY_BYTES, RECORD_BYTES>,
    /// Also has a hash of each member and leaf that a relocation has separated.
    spent_vouchers: TieredTable<VOUCHER_BYTES, VOUCHER_BYTES>,
}

impl Members {
    /// Returns the empty tables.
    pub fn new() -> Self {
        Self::with_records(Table::new())
    }

    fn with_records(records: Table<KEY_BYTES, RECORD_BYTES>) -> Self {
        Self { records: TieredTable::new(records), spent_vouchers: TieredTable::new(Table::new()) }
    }

    /// Returns the member that registered `commitment`.
    pub fn get(&self, commitment: &Commitment) -> Result<Option<Member>, Rejection> {
        Ok(self.records.get(&hash_commitment(commitment)).map_err(to_disk_failure)?.map(Member))
    }

    /// Adds or updates a member.
    pub fn insert(&mut self, member: Member) {
        self.records.insert(member.0);
    }

    /// Returns whether the voucher of `owner_key` has registered a commitment.
    pub fn is_voucher_spent(&self, owner_key: &OwnerPublicKey) -> Result<bool, Rejection> {
        Ok(self.spent_vouchers.get(&hash_voucher(owner_key)).map_err(to_disk_failure)?.is_some())
    }

    /// Records that the voucher of `owner_key` has registered a commitment.
    pub fn spend_voucher(&mut self, owner_key: &OwnerPublicKey) {
        self.spent_vouchers.insert(hash_voucher(owner_key));
    }

    /// Returns whether a relocation has moved `commitment` away from `leaf_index`.
    pub fn has_vacated(&self, commitment: &Commitment, leaf_index: u32) -> Result<bool, Rejection> {
        Ok(self.spent_vouchers.get(&hash_vacated_leaf(commitment, leaf_index)).map_err(to_disk_failure)?.is_some())
    }

    /// Records that `member`, which has `commitment`, has moved from `vacated_index` to `leaf_index`.
    pub fn record_relocation(&mut self, member: Member, commitment: &Commitment, vacated_index: u32, leaf_index: u32) {
        self.insert(member.with_relocation(leaf_index));
        self.spent_vouchers.insert(hash_vacated_leaf(commitment, vacated_index));
    }

    /// Spends the voucher of `registration`, and adds its member with `status` unless it has a record. Returns the member.
    pub fn add_registration(&mut self, registration: &Registration, status: Status) -> io::Result<Member> {
        let mut record = [0; RECORD_BYTES];
        record[..KEY_BYTES + OWNER_BYTES].copy_from_slice(&registration.member);
        let existing = self.records.get(&std::array::from_fn(|index| record[index]))?;
        let member = existing.map_or(Member(record).with_status(status), Member);
        self.insert(member);
        self.spent_vouchers.insert(registration.voucher);
        Ok(member)
    }

    /// Returns the most that [`Self::write_to`] writes after a compaction.
    pub fn estimate_snapshot_bytes(&self) -> usize {
        (self.records.count_bytes() + self.spent_vouchers.count_bytes()) / DISK_TO_MEMORY_RATIO
    }

    /// Appends the records that are in no block to a snapshot.
    pub fn write_to(&self, output: &mut impl Write) -> io::Result<()> {
        self.records.write_to(output)?;
        self.spent_vouchers.write_to(output)
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(input: &mut impl Read) -> io::Result<Self> {
        Ok(Self { records: TieredTable::read_from(input)?, spent_vouchers: TieredTable::read_from(input)? })
    }
}

/// The blocks of both tables.
#[derive(Default, Serialize, Deserialize)]
pub struct MemberBlocks {
    records: Vec<TableBlock>,
    spent_vouchers: Vec<TableBlock>,
}

impl MemberBlocks {
    /// Returns all blocks.
    pub fn list_blocks(&self) -> impl Iterator<Item = BlockRef> {
        self.records.iter().chain(&self.spent_vouchers).map(|entry| entry.block)
    }
}

impl Registry {
    /// Adds a refunded member and its voucher, whose hashes are parts of `hashes`.
    #[cfg(test)]
    pub fn insert_former_member(&mut self, hashes: [u8; RECORD_BYTES]) {
        self.members.insert(Member(hashes).with_status(Status::Refunded));
        self.members.spent_vouchers.insert(*hashes.last_chunk().unwrap());
    }

    /// Returns the copy of the state that is saved as a snapshot while this one goes on changing.
    pub fn freeze_members(&mut self) -> Self {
        self.members.records.freeze_changes();
        self.members.spent_vouchers.freeze_changes();
        self.clone()
    }

    /// Moves most records of a frozen copy from memory to blocks, and returns all blocks of the tables.
    pub fn compact_members(&mut self, writer: &mut BlockWriter) -> io::Result<MemberBlocks> {
        let Members { records, spent_vouchers } = &mut self.members;
        records.compact_records(writer)?;
        spent_vouchers.compact_records(writer)?;
        Ok(MemberBlocks { records: records.list_blocks(), spent_vouchers: spent_vouchers.list_blocks() })
    }

    /// Switches to the blocks of `compacted`, the copy that was frozen last.
    pub fn adopt_compaction(&mut self, compacted: &Self) {
        self.members.records.adopt_compaction(&compacted.members.records);
        self.members.spent_vouchers.adopt_compaction(&compacted.members.spent_vouchers);
    }

    /// Completes the result of [`Self::read_snapshot`] with the blocks that [`Self::compact_members`] returned.
    pub fn attach_member_blocks(&mut self, store: &BlockStore, blocks: &MemberBlocks) {
        self.members.records.attach_blocks(store, &blocks.records);
        self.members.spent_vouchers.attach_blocks(store, &blocks.spent_vouchers);
    }
}

/// Builds the tables of a bulk load. Its members spent no voucher.
pub struct MembersBuilder(TableBuilder<KEY_BYTES, RECORD_BYTES>);

impl MembersBuilder {
    /// Reserves memory for `member_count` members.
    pub fn with_capacity(member_count: usize) -> Self {
        Self(TableBuilder::with_capacity(member_count))
    }

    /// Adds a member.
    pub fn push(&mut self, member: Member) {
        self.0.push(member.0);
    }

    /// Returns the tables, or `None` if a commitment occurs twice.
    pub fn build(self) -> Option<Members> {
        self.0.build().map(Members::with_records)
    }
}

fn to_disk_failure(error: io::Error) -> Rejection {
    Rejection::new(RejectionCode::DiskFailure, error.to_string())
}

fn hash_commitment(commitment: &Commitment) -> [u8; KEY_BYTES] {
    hash_truncated("selkie member v1", &[commitment.as_bytes()])
}

/// Salted by the member, so that one search for a preimage attacks one member.
fn hash_owner(member_key: &[u8], owner_key: &OwnerPublicKey) -> [u8; OWNER_BYTES] {
    hash_truncated("selkie member owner v1", &[member_key, owner_key.as_bytes()])
}

fn hash_voucher(owner_key: &OwnerPublicKey) -> [u8; VOUCHER_BYTES] {
    hash_truncated("selkie spent voucher v1", &[owner_key.as_bytes()])
}

fn hash_vacated_leaf(commitment: &Commitment, leaf_index: u32) -> [u8; VOUCHER_BYTES] {
    hash_truncated("selkie vacated leaf v1", &[commitment.as_bytes(), &leaf_index.to_le_bytes()])
}

fn hash_truncated<const N: usize>(domain: &str, parts: &[&[u8]]) -> [u8; N] {
    let hash = hash_parts(domain, parts);
    std::array::from_fn(|index| hash[index])
}
