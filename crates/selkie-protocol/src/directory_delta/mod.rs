//! Differences between encoded directories. They work on bytes, so they cover every field, and the result's hash
//! authenticates them.

mod diff;
mod history;
#[cfg(test)]
mod tests;

use bytes::Bytes;

pub use self::history::DirectoryHistory;
use crate::{Rejection, wire};

/// Bounds what a compressed directory expands to. No frame could carry a larger directory between relays.
const MAX_INFLATED_BYTES: usize = 1 << 20;
const COMPRESSION_LEVEL: u8 = 6;

/// Copies bytes of the base, skips further ones, and then inserts new ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Edit {
    copied: usize,
    skipped: usize,
    inserted: usize,
}

impl wire::DirectoryDelta {
    /// Returns the encoded directory that this delta makes of `base`. Only a checkpoint's `directory_hash` can confirm it.
    pub fn apply_to(&self, mut base: &[u8]) -> Result<Bytes, Rejection> {
        let refuse = || Rejection::malformed("the directory_delta does not fit the directory that it is based on");
        let (mut result, mut inserted) = (Vec::with_capacity(base.len() + self.inserted.len()), &self.inserted[..]);
        let (edits, []) = self.lengths.as_chunks() else { return Err(refuse()) };
        for &[copied_bytes, skipped_bytes, inserted_bytes] in edits {
            result.extend(base.split_off(..copied_bytes as usize).ok_or_else(refuse)?);
            base.split_off(..skipped_bytes as usize).ok_or_else(refuse)?;
            result.extend(inserted.split_off(..inserted_bytes as usize).ok_or_else(refuse)?);
        }
        if base.is_empty() && inserted.is_empty() { Ok(result.into()) } else { Err(refuse()) }
    }
}

/// Returns the `compressed_directory` of a `View`.
pub fn compress_directory(encoded: &[u8]) -> Bytes {
    miniz_oxide::deflate::compress_to_vec(encoded, COMPRESSION_LEVEL).into()
}

impl wire::View {
    /// Returns the unverified directory that this view carries, if any. `held` is the one that its request named.
    pub fn extract_directory(&self, held: &[u8]) -> Result<Option<Bytes>, Rejection> {
        if let Some(delta) = &self.directory_delta {
            return delta.apply_to(held).map(Some);
        }
        if self.compressed_directory.is_empty() {
            return Ok(Some(self.directory.clone()).filter(|encoded| !encoded.is_empty()));
        }
        match miniz_oxide::inflate::decompress_to_vec_with_limit(&self.compressed_directory, MAX_INFLATED_BYTES) {
            Ok(encoded) => Ok(Some(encoded.into())),
            Err(error) => Err(Rejection::malformed(format!("compressed_directory is invalid: {error}"))),
        }
    }
}
