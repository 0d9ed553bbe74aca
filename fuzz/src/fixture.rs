//! One valid network, and valid values on it for the fuzzer to start from.

use std::sync::LazyLock;

use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{Epoch, MIN_RELAY_COUNT};
use selkie_rln::IdentitySecret;
use selkie_voucher::IssuerSecretKey;
use tokio::runtime::Runtime;

pub const FIRST_EPOCH: Epoch = Epoch(30_000_000);
pub const ISSUER_PEM: &str = include_str!("../../crates/selkie-registry/fixtures/test-issuer.pem");

pub static ISSUER: LazyLock<IssuerSecretKey> = LazyLock::new(|| IssuerSecretKey::from_pem(ISSUER_PEM).unwrap());

pub static TEST: LazyLock<TestNetwork> = LazyLock::new(|| {
    TestNetwork::with_edit(MIN_RELAY_COUNT, |file| {
        file.first_epoch = FIRST_EPOCH.0;
        file.issuer.public_key = ISSUER.get_public_key().to_string();
    })
});

pub static MEMBERS: LazyLock<[IdentitySecret; 2]> =
    LazyLock::new(|| [0, 1].map(|seed| IdentitySecret::generate(&mut ChaCha8Rng::seed_from_u64(seed))));

pub fn create_rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(0)
}

/// A runtime without sockets, whose clock jumps to the next timer whenever all tasks wait.
pub fn create_paused_runtime() -> Runtime {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}
