//! The backend for x86-64 CPUs with AVX-512 IFMA, whose multiply-add instructions work on eight 52-bit lanes.
//!
//! The arithmetic is safe Rust over [`vector`], which wraps the intrinsics. [`fp`] and [`product`] state and prove the
//! limb bounds. The only other `unsafe` code is in this file: the calls that follow the detection of the CPU feature,
//! and two calls into blst.
//!
//! Nothing here runs in constant time. Proofs are public, and a batch's weights are drawn after its proofs are fixed.

#[macro_use]
mod macros;

mod affine_loop;
mod bound;
mod combined;
mod constants;
mod cyclotomic;
mod final_exponentiation;
mod fp;
mod fp12;
mod fp2;
mod fp4;
mod g1;
mod g2;
mod input_lines;
mod inversion;
mod karatsuba;
mod key_functions;
mod lanes;
mod miller;
mod packed;
mod prepared_key;
mod product;
mod separate;
mod spread;
mod subgroup;
#[cfg(test)]
mod tests;
mod trace;
mod vector;
mod weight;
mod weighting;

use blst::blst_fp;
use prepared_key::PreparedKey;

use crate::VerifyingKey;
use crate::bases::KeyTables;
use crate::statement::{Candidate, Verdict};
use crate::verifier::Backend;

/// A value of this type exists only if the CPU supports AVX-512 IFMA.
pub(crate) struct IfmaBackend(PreparedKey);

#[expect(unsafe_code)]
impl IfmaBackend {
    /// Returns `None` if the CPU lacks AVX-512 IFMA, or if `key` has too many inputs for tables.
    pub fn new(key: &VerifyingKey) -> Option<Self> {
        if !is_x86_feature_detected!("avx512ifma") {
            return None;
        }
        let tables = KeyTables::new(key)?;
        // SAFETY: the CPU supports the target feature, as detected above.
        Some(Self(unsafe { PreparedKey::new(key, tables) }))
    }
}

#[expect(unsafe_code)]
impl Backend for IfmaBackend {
    fn get_name(&self) -> &'static str {
        "avx512-ifma"
    }

    fn check_combined(&self, candidates: &[Candidate]) -> bool {
        // SAFETY: `new` detected the target feature.
        unsafe { self.0.check_combined(candidates) }
    }

    fn check_separately(&self, candidates: &[Candidate]) -> Vec<Verdict> {
        // SAFETY: `new` detected the target feature.
        unsafe { self.0.check_separately(candidates) }
    }
}

/// Multiplies by 2^32, the ratio of this backend's Montgomery radix to blst's.
#[expect(unsafe_code)]
fn convert_radix(value: &mut blst_fp) {
    // SAFETY: both pointers come from references to initialized values.
    unsafe { blst::blst_fp_lshift(value, &{ *value }, 32) };
}

/// Inverts one field element with blst's binary GCD, which has no safe wrapper.
#[expect(unsafe_code)]
fn invert_with_blst(value: &blst_fp) -> blst_fp {
    let mut inverse = blst_fp::default();
    // SAFETY: both pointers come from references to initialized values.
    unsafe { blst::blst_fp_inverse(&mut inverse, value) };
    inverse
}
