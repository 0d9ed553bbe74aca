//! Precomputed multiples of the key's G1 points, which turn a scalar multiplication into 32 additions.

use blst::{blst_p1, blst_p1_affine, p1_affines};
use blstrs::{G1Affine, G1Projective, Scalar};

use crate::VerifyingKey;

/// A table takes 384 KiB, so a key with more public inputs than this gets none.
const MAX_TABLE_INPUTS: usize = 16;

/// One window for each byte of a scalar.
const WINDOW_COUNT: usize = 32;
/// Digits are signed, in `-127..=128`.
const MULTIPLES_PER_WINDOW: usize = 128;

/// A finite point to add or subtract.
#[derive(Clone, Copy)]
pub(crate) struct Term<'a> {
    pub point: &'a blst_p1_affine,
    pub is_negated: bool,
}

/// `digit * 256^window * base` for each window and positive digit. Empty if the base is the identity.
pub(crate) struct BaseTable(Vec<blst_p1_affine>);

impl BaseTable {
    fn new(base: &G1Affine) -> Self {
        if *base == G1Affine::default() {
            return Self(Vec::new());
        }
        let mut multiples: Vec<blst_p1> = Vec::with_capacity(WINDOW_COUNT * MULTIPLES_PER_WINDOW);
        let mut window_base = G1Projective::from(base);
        for _ in 0..WINDOW_COUNT {
            let mut multiple = window_base;
            multiples.push(*multiple.as_ref());
            for _ in 1..MULTIPLES_PER_WINDOW {
                multiple += window_base;
                multiples.push(*multiple.as_ref());
            }
            window_base = multiple + multiple;
        }
        Self(p1_affines::from(&multiples).as_slice().to_vec())
    }

    /// The terms whose sum is `scalar * base`. A scalar is below 2^255, so the last window never carries.
    pub fn list_terms<'a>(&'a self, scalar: &Scalar) -> impl Iterator<Item = Term<'a>> + use<'a> {
        let mut is_negated = false;
        self.0.chunks(MULTIPLES_PER_WINDOW).zip(scalar.to_bytes_le()).filter_map(move |(multiples, byte)| {
            let digit = usize::from(byte) + usize::from(is_negated);
            is_negated = digit > MULTIPLES_PER_WINDOW;
            let magnitude = if is_negated { 2 * MULTIPLES_PER_WINDOW - digit } else { digit };
            Some(Term { point: &multiples[magnitude.checked_sub(1)?], is_negated })
        })
    }
}

/// The tables of alpha and of the input bases.
pub(crate) struct KeyTables {
    #[cfg(target_arch = "x86_64")]
    pub alpha: BaseTable,
    pub inputs: Vec<BaseTable>,
}

impl KeyTables {
    /// Returns `None` if `key` has more than [`MAX_TABLE_INPUTS`] public inputs.
    pub fn new(key: &VerifyingKey) -> Option<Self> {
        (key.public_input_count() <= MAX_TABLE_INPUTS).then(|| Self {
            #[cfg(target_arch = "x86_64")]
            alpha: BaseTable::new(&key.alpha),
            inputs: key.input_bases.iter().map(BaseTable::new).collect(),
        })
    }

    /// Every point of every table.
    #[cfg(target_arch = "x86_64")]
    pub fn list_points_mut(&mut self) -> impl Iterator<Item = &mut blst_p1_affine> {
        self.inputs.iter_mut().chain([&mut self.alpha]).flat_map(|table| &mut table.0)
    }

    /// The terms whose sum is the linear combination of the input bases with `coefficients`.
    pub fn list_input_terms<'a>(&'a self, coefficients: &[Scalar]) -> impl Iterator<Item = Term<'a>> {
        self.inputs.iter().zip(coefficients).flat_map(|(table, coefficient)| table.list_terms(coefficient))
    }
}
