//! The file of members that a test network starts with: a header, then a commitment and an owner key for each.
//!
//! A replica with a different file does not become a voter. Delete its `registry-*.seg` files and its `bulk_load_file`
//! setting, and restart it.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::Path;
use std::sync::Arc;

use selkie_protocol::Network;
use selkie_rln::Commitment;
use selkie_voucher::OwnerPublicKey;

use crate::codec::to_invalid_data;
use crate::state::Registry;

const HEADER: &[u8] = b"selkie members 1";
const RECORD_BYTES: u64 = 64;

/// Writes the file for `ReplicaConfig::bulk_load_file`. A member's leaf index is its position in `members`.
pub fn write_bulk_load_file(
    path: &Path,
    members: impl IntoIterator<Item = (Commitment, OwnerPublicKey)>,
) -> io::Result<()> {
    let mut output = BufWriter::new(File::create(path)?);
    output.write_all(HEADER)?;
    for (commitment, owner_key) in members {
        output.write_all(commitment.as_bytes())?;
        output.write_all(owner_key.as_bytes())?;
    }
    output.flush()
}

/// Returns the registry that starts with the members in the file at `path`.
pub fn read_bulk_load_file(network: Arc<Network>, path: &Path) -> io::Result<Registry> {
    let read_registry = || {
        if !network.file.proof.is_test_key {
            return Err(io::Error::other("its members have no stake, so the network must have is_test_key = true"));
        }
        let file = File::open(path)?;
        let body_bytes = file.metadata()?.len().saturating_sub(HEADER.len() as u64);
        let mut input = BufReader::new(file);
        let mut header = [0; HEADER.len()];
        if input.read_exact(&mut header).is_err() || header != HEADER || !body_bytes.is_multiple_of(RECORD_BYTES) {
            return Err(to_invalid_data("it is truncated, or is not a member file of version 1"));
        }
        let member_count = (body_bytes / RECORD_BYTES) as usize;
        Registry::with_members(network, (0..member_count).map(|_| read_member(&mut input)))
    };
    read_registry().map_err(|error| io::Error::new(error.kind(), format!("bulk_load_file {}: {error}", path.display())))
}

fn read_member(input: &mut impl Read) -> io::Result<(Commitment, OwnerPublicKey)> {
    let mut record = [0; RECORD_BYTES as usize];
    input.read_exact(&mut record)?;
    let (commitment, owner_key) = record.split_at(32);
    let commitment = Commitment::from_bytes(commitment).map_err(to_invalid_data)?;
    Ok((commitment, OwnerPublicKey::from_bytes(owner_key).map_err(to_invalid_data)?))
}
