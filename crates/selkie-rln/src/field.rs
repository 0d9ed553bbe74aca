//! The scalar field of BLS12-381 and its canonical encoding.

use ark_ff::{BigInt, BigInteger, Fp256, MontBackend, MontConfig, MontFp, PrimeField, Zero};
use blst::blst_fr;
use blstrs::Scalar;
use rand::CryptoRng;
use zeroize::Zeroizing;

/// Parameters of the scalar field. Roots of unity are powers of 5, as in snarkjs; arkworks' own definition uses 7, which
/// orders the evaluation domain differently and would not match a ceremony's key.
pub struct FrConfig;

impl MontConfig<4> for FrConfig {
    const MODULUS: BigInt<4> = BigInt!("52435875175126190479447740508185965837690552500527637822603658699938581184513");
    const GENERATOR: Fr = MontFp!("5");
    const TWO_ADIC_ROOT_OF_UNITY: Fr =
        MontFp!("937917089079007706106976984802249742464848817460758522850752807661925904159");
}

/// An element of the scalar field.
pub type Fr = Fp256<MontBackend<FrConfig, 4>>;

/// Length of an encoded scalar.
pub const SCALAR_BYTES: usize = 32;

/// Returns the canonical little-endian encoding of `scalar`.
pub fn encode_scalar(scalar: Fr) -> [u8; SCALAR_BYTES] {
    let mut bytes = [0; SCALAR_BYTES];
    for (chunk, limb) in bytes.as_chunks_mut().0.iter_mut().zip(scalar.into_bigint().0) {
        *chunk = limb.to_le_bytes();
    }
    bytes
}

/// Decodes a little-endian scalar, or returns `None` if it is not below the modulus.
pub fn decode_scalar(bytes: &[u8; SCALAR_BYTES]) -> Option<Fr> {
    Fr::from_bigint(decode_integer(bytes))
}

/// Reports whether the little-endian integer in `bytes` is below the modulus.
pub fn is_canonical(bytes: &[u8; SCALAR_BYTES]) -> bool {
    decode_integer(bytes) < Fr::MODULUS
}

/// Draws a uniform non-zero scalar by rejection sampling.
pub fn sample_scalar(rng: &mut (impl CryptoRng + ?Sized)) -> Fr {
    let mut bytes = Zeroizing::new([0; SCALAR_BYTES]);
    loop {
        rng.fill_bytes(bytes.as_mut());
        bytes[SCALAR_BYTES - 1] &= 0x7f;
        if let Some(scalar) = decode_scalar(&bytes).filter(|scalar| !scalar.is_zero()) {
            return scalar;
        }
    }
}

/// Returns the inner product of `left` and `right` with one Montgomery reduction instead of one for each term.
pub fn compute_inner_product(left: &[Fr], right: &[Fr]) -> Fr {
    // Column sums of the products' 64-bit halves. The bounds below hold for up to 2^16 terms.
    let mut columns = [0u128; 8];
    let add_product = |columns: &mut [u128; 8], index: usize, a: u64, b: u64| {
        let product = u128::from(a) * u128::from(b);
        columns[index] += product & u128::from(u64::MAX);
        columns[index + 1] += product >> 64;
    };
    for (a, b) in left.iter().zip(right) {
        for i in 0..4 {
            (0..4).for_each(|j| add_product(&mut columns, i + j, a.0.0[i], b.0.0[j]));
        }
    }
    for i in 0..4 {
        let factor = (columns[i] as u64).wrapping_mul(FrConfig::INV);
        (0..4).for_each(|j| add_product(&mut columns, i + j, factor, Fr::MODULUS.0[j]));
        columns[i + 1] += columns[i] >> 64;
    }
    // The upper columns now hold the result plus a small multiple of the modulus. This quotient is at most one too low.
    let quotient = (columns[7] >> 32) as u64 / ((Fr::MODULUS.0[3] >> 32) + 1);
    let mut carry = 0i128;
    let mut limbs = BigInt::new(std::array::from_fn(|i| {
        carry += columns[4 + i] as i128 - i128::from(quotient) * i128::from(Fr::MODULUS.0[i]);
        let limb = carry as u64;
        carry >>= 64;
        limb
    }));
    if limbs >= Fr::MODULUS {
        limbs.sub_with_borrow(&Fr::MODULUS);
    }
    Fr::new_unchecked(limbs)
}

/// Converts `scalar` to blst's type. Both are in Montgomery form with radix 2^256.
pub fn convert_to_blst(scalar: Fr) -> Scalar {
    blst_fr { l: scalar.0.0 }.into()
}

fn decode_integer(bytes: &[u8; SCALAR_BYTES]) -> BigInt<4> {
    let chunks = bytes.as_chunks().0;
    BigInt::new(std::array::from_fn(|index| u64::from_le_bytes(chunks[index])))
}
