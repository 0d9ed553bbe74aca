//! Domain-separated hashing, and fixed-size byte fields.

use crate::Rejection;

/// A BLAKE3 digest.
pub type Hash = [u8; 32];

/// Hashes `domain` and `parts`, each preceded by its length as 8 little-endian bytes.
pub fn hash_parts(domain: &str, parts: &[&[u8]]) -> Hash {
    let mut hasher = blake3::Hasher::new();
    for part in [domain.as_bytes()].iter().chain(parts) {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    hasher.finalize().into()
}

/// The plain BLAKE3 hash, used for encoded checkpoints, directories, deltas and key files.
pub fn hash_bytes(bytes: &[u8]) -> Hash {
    blake3::hash(bytes).into()
}

/// Converts the wire field `name` to an array.
pub fn to_array<const N: usize>(name: &str, bytes: &[u8]) -> Result<[u8; N], Rejection> {
    bytes.try_into().map_err(|_| Rejection::malformed(format!("{name} has {} bytes, expected {N}", bytes.len())))
}

/// Splits the wire field `name` into items of `N` bytes.
pub fn split_chunks<'a, const N: usize>(name: &str, bytes: &'a [u8]) -> Result<&'a [[u8; N]], Rejection> {
    match bytes.as_chunks() {
        (chunks, []) => Ok(chunks),
        _ => Err(Rejection::malformed(format!("{name} has {} bytes, expected a multiple of {N}", bytes.len()))),
    }
}

/// The first `N` bytes of a longer array.
pub fn take_prefix<const N: usize, const M: usize>(bytes: &[u8; M]) -> [u8; N] {
    const { assert!(N <= M) };
    std::array::from_fn(|index| bytes[index])
}
