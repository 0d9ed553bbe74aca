//! Invitation codes: a random serial and its MAC, so that making one needs the issuer's key but not its ledger.

use data_encoding::BASE32_NOPAD;
use rand::{CryptoRng, RngExt};
use selkie_protocol::hash_parts;
use selkie_voucher::IssuerSecretKey;

const SERIAL_BYTES: usize = 10;
const MAC_BYTES: usize = 10;
const GROUP_LENGTH: usize = 4;

/// Makes and checks the invitation codes of one issuer key.
pub struct InvitationKey([u8; 32]);

impl InvitationKey {
    /// Derives the key.
    pub fn new(issuer_key: &IssuerSecretKey) -> Self {
        Self(hash_parts("selkie invitation key v1", &[issuer_key.to_pem().as_bytes()]))
    }

    /// Returns a new single-use code, such as `MFRG-GZDF-MZTW-Q2LK-NNWG-23TP-OBYX-E43U`.
    pub fn generate_code(&self, rng: &mut impl CryptoRng) -> String {
        let serial: [u8; SERIAL_BYTES] = rng.random();
        let text = BASE32_NOPAD.encode(&[&serial, &self.compute_mac(&serial)[..MAC_BYTES]].concat());
        let groups: Vec<_> =
            (0..text.len()).step_by(GROUP_LENGTH).map(|start| &text[start..start + GROUP_LENGTH]).collect();
        groups.join("-")
    }

    /// Returns the serial of a valid code. Letter case, and all characters but letters and digits, are ignored.
    pub(super) fn verify_code(&self, code: &str) -> Option<[u8; SERIAL_BYTES]> {
        let text: String = code.chars().filter(char::is_ascii_alphanumeric).collect();
        let bytes = BASE32_NOPAD.decode(text.to_ascii_uppercase().as_bytes()).ok()?;
        let (serial, mac) = bytes.split_first_chunk()?;
        // blake3 compares hashes in constant time.
        (blake3::hash(mac) == blake3::hash(&self.compute_mac(serial)[..MAC_BYTES])).then_some(*serial)
    }

    fn compute_mac(&self, serial: &[u8; SERIAL_BYTES]) -> [u8; 32] {
        blake3::keyed_hash(&self.0, serial).into()
    }
}
