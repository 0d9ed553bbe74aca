//! Gives access to the plaintext of a relay's sealed replies.

use bytes::Bytes;
use prost::Message;
use rand::CryptoRng;
use selkie_protocol::{Rejection, RelayKeys, ReplyOpener, ReplySealer, RequestKind, open_request, seal_request, wire};

/// Opens the request `sealed` with the `keys` of its target, and seals it again under a new context. Returns the opener
/// of the relay's replies, and the sealer of those that the phone gets.
pub fn reseal_request<R: CryptoRng>(
    keys: &RelayKeys,
    kind: RequestKind,
    sealed: &mut Bytes,
    rng: &mut R,
) -> Result<(ReplyOpener, ReplySealer), Rejection> {
    let reseal = match kind {
        RequestKind::Publish => reseal_plaintext::<wire::Publish, R>,
        RequestKind::Subscribe => reseal_plaintext::<wire::Subscribe, R>,
        RequestKind::Read => reseal_plaintext::<wire::Read, R>,
        RequestKind::Tree => reseal_plaintext::<wire::GetTree, R>,
        RequestKind::Pass => reseal_plaintext::<wire::PassRequest, R>,
        RequestKind::ShardWrite => reseal_plaintext::<wire::ShardWrite, R>,
        RequestKind::ShardRead => reseal_plaintext::<wire::ShardRead, R>,
        RequestKind::Registry | RequestKind::Unspecified => reseal_plaintext::<wire::RegistryRequest, R>,
    };
    reseal(keys, kind, sealed, rng)
}

fn reseal_plaintext<T: Message + Default, R: CryptoRng>(
    keys: &RelayKeys,
    kind: RequestKind,
    sealed: &mut Bytes,
    rng: &mut R,
) -> Result<(ReplyOpener, ReplySealer), Rejection> {
    let (plaintext, sealer) = open_request::<T>(keys, kind, sealed, rng)?;
    let (resealed, opener) = seal_request(&keys.sealing_key(), kind, &plaintext, rng)?;
    *sealed = resealed;
    Ok((opener, sealer))
}
