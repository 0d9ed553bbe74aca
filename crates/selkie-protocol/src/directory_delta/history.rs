//! The deltas from many earlier directories to the newest, in one list.
//!
//! The list has every run of bytes that any of those versions had, in order, with the versions that had it. This is the
//! "weave" of SCCS. One pass over it gives the delta from any version, in which a value that changed often occurs once.
//! It needs only the length of a deleted run.

use std::collections::VecDeque;

use bytes::Bytes;

use super::Edit;
use super::diff::list_edits;
use crate::{Directory, Hash, take_prefix, wire};

/// Eleven days of a change every two minutes.
const MAX_VERSIONS: usize = 8192;
/// 1.5 MB, and 0.3 ms for each delta. Beyond it, the oldest versions are dropped.
const MAX_RUNS: usize = 1 << 17;
/// The `end_version` of the runs of the newest directory.
const LIVE: u32 = u32::MAX;

/// The first bytes of a directory's hash. A collision would cost a phone one connection.
type HashPrefix = [u8; 8];

/// Bytes that the versions `first_version..end_version` have. Versions are indices into `hashes`.
#[derive(Clone, Copy)]
struct Run {
    length: u32,
    first_version: u32,
    end_version: u32,
}

/// The newest directory, and how it differs from those of the last days.
pub struct DirectoryHistory {
    newest: Bytes,
    /// Oldest first, and never empty.
    hashes: Vec<HashPrefix>,
    runs: Vec<Run>,
}

impl DirectoryHistory {
    /// Starts a history that has only `directory`.
    pub fn new(directory: &Directory) -> Self {
        let runs = vec![Run { length: directory.encoded().len() as u32, first_version: 0, end_version: LIVE }];
        Self { newest: directory.encoded().clone(), hashes: vec![take_prefix(directory.hash())], runs }
    }

    /// Makes `directory` the newest version, unless it is that already.
    pub fn append_version(&mut self, directory: &Directory) {
        self.append_bytes(directory.encoded(), directory.hash());
    }

    pub(super) fn append_bytes(&mut self, encoded: &Bytes, hash: &Hash) {
        if self.hashes.last() == Some(&take_prefix(hash)) {
            return;
        }
        let version = self.hashes.len() as u32;
        let mut old_runs = VecDeque::from(std::mem::take(&mut self.runs));
        for Edit { copied, skipped, inserted } in list_edits(&self.newest, encoded) {
            self.move_runs(&mut old_runs, copied as u32, LIVE);
            self.move_runs(&mut old_runs, skipped as u32, version);
            self.push_run(Run { length: inserted as u32, first_version: version, end_version: LIVE });
        }
        self.runs.extend(old_runs);
        self.hashes.push(take_prefix(hash));
        self.newest = encoded.clone();
        while self.hashes.len() > MAX_VERSIONS || self.runs.len() > MAX_RUNS {
            self.drop_oldest_versions(self.hashes.len().div_ceil(8) as u32);
        }
    }

    /// Moves runs from `old_runs` until `length` live bytes have passed, and gives those `end_version`.
    fn move_runs(&mut self, old_runs: &mut VecDeque<Run>, mut length: u32, end_version: u32) {
        while length > 0 {
            let mut run = old_runs.pop_front().expect("the live runs add up to the newest directory");
            if run.end_version == LIVE {
                if run.length > length {
                    old_runs.push_front(Run { length: run.length - length, ..run });
                }
                run = Run { length: run.length.min(length), end_version, ..run };
                length -= run.length;
            }
            self.push_run(run);
        }
    }

    fn push_run(&mut self, run: Run) {
        match self.runs.last_mut() {
            _ if run.length == 0 => {}
            Some(last) if (last.first_version, last.end_version) == (run.first_version, run.end_version) => {
                last.length += run.length;
            }
            _ => self.runs.push(run),
        }
    }

    fn drop_oldest_versions(&mut self, count: u32) {
        self.hashes.drain(..count as usize);
        for run in std::mem::take(&mut self.runs).into_iter().filter(|run| run.end_version > count) {
            let end_version = if run.end_version == LIVE { LIVE } else { run.end_version - count };
            self.push_run(Run { first_version: run.first_version.saturating_sub(count), end_version, ..run });
        }
    }

    /// Returns the delta from the directory with `base_hash` to the newest, if the history has that directory.
    pub fn build_delta(&self, base_hash: &[u8]) -> Option<wire::DirectoryDelta> {
        let version = self.hashes.iter().rposition(|prefix| base_hash.starts_with(prefix))? as u32;
        let (mut edits, mut inserted, mut rest) = (vec![[0; 3]], Vec::new(), &self.newest[..]);
        for &Run { length, first_version, end_version } in &self.runs {
            let [copied_bytes, skipped_bytes, inserted_bytes] = edits.last_mut()?;
            let new_bytes = if end_version == LIVE { rest.split_off(..length as usize)? } else { &[] };
            match ((first_version..end_version).contains(&version), end_version == LIVE) {
                (true, true) if *skipped_bytes + *inserted_bytes == 0 => *copied_bytes += length,
                (true, true) => edits.push([length, 0, 0]),
                (true, false) => *skipped_bytes += length,
                (false, true) => {
                    *inserted_bytes += length;
                    inserted.extend(new_bytes);
                }
                (false, false) => {}
            }
        }
        Some(wire::DirectoryDelta { lengths: edits.into_flattened(), inserted: inserted.into() })
    }

    /// Encodes everything but the newest directory.
    pub fn to_wire(&self) -> wire::DirectoryHistory {
        let encode_run = |run: &Run| [run.length, run.first_version, run.end_version.wrapping_add(1)];
        let runs = self.runs.iter().flat_map(encode_run).collect();
        wire::DirectoryHistory { hash_prefixes: self.hashes.concat().into(), runs }
    }

    /// Returns the history that `stored` encodes, unless it is malformed or does not end with `directory`.
    pub fn from_wire(stored: &wire::DirectoryHistory, directory: &Directory) -> Option<Self> {
        let ((hashes, []), (runs, [])) = (stored.hash_prefixes.as_chunks(), stored.runs.as_chunks()) else {
            return None;
        };
        let decode_run =
            |&[length, first_version, end]: &[u32; 3]| Run { length, first_version, end_version: end.wrapping_sub(1) };
        let runs = Vec::from_iter(runs.iter().map(decode_run));
        let live_bytes: u64 = runs.iter().filter(|run| run.end_version == LIVE).map(|run| u64::from(run.length)).sum();
        let is_valid = hashes.last() == Some(&take_prefix(directory.hash()))
            && live_bytes == directory.encoded().len() as u64
            && runs.iter().map(|run| u64::from(run.length)).sum::<u64>() < u32::MAX.into();
        is_valid.then(|| Self { newest: directory.encoded().clone(), hashes: hashes.to_vec(), runs })
    }
}
