//! What the equation `e(-A, B) e(α, β) e(inputs, γ) e(C, δ) = 1` needs of a key. [`separate`](super::separate) and
//! [`combined`](super::combined) evaluate it.

use super::convert_radix;
use super::g1::AffineG1;
use super::key_functions::KeyPoint;
use super::lanes::LANE_COUNT;
use super::miller::KeyLoop;
use super::packed::PackedFp12;
use crate::VerifyingKey;
use crate::bases::KeyTables;

pub struct PreparedKey {
    /// In the Montgomery radix of [`fp`](super::fp), not blst's.
    pub tables: KeyTables,
    pub key_loop: KeyLoop,
    /// The Miller loop of alpha and beta.
    pub alpha_beta: Box<PackedFp12>,
}

impl PreparedKey {
    #[target_feature(enable = "avx512ifma")]
    pub fn new(key: &VerifyingKey, mut tables: KeyTables) -> Self {
        for point in tables.list_points_mut() {
            [&mut point.x, &mut point.y].into_iter().for_each(convert_radix);
        }
        let key_loop = KeyLoop::new(key);
        let alpha = AffineG1::from_blst([key.alpha.as_ref(); LANE_COUNT]);
        Self { alpha_beta: Box::new(key_loop.run_shared(&mut [], &[KeyPoint::Beta], &alpha)), tables, key_loop }
    }
}
