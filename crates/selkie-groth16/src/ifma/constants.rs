//! The parameters of BLS12-381, converted to 52-bit limbs at compile time.

pub const LIMB_COUNT: usize = 8;
pub const LIMB_BITS: u32 = 52;
pub const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// A non-negative integer below 2^416, least significant limb first.
pub type Limbs = [u64; LIMB_COUNT];

/// The base field modulus p.
pub const MODULUS: Limbs =
    parse_hex("1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab");

/// `-1 / p` modulo 2^52.
pub const NEGATED_INVERSE: u64 = 0x3_fffc_fffc_fffd;
const _: () = assert!(NEGATED_INVERSE.wrapping_mul(MODULUS[0]) & LIMB_MASK == LIMB_MASK);

/// A reduction removes this many low columns with [`FOLDING_FACTORS`].
pub const FOLDED_COLUMNS: usize = 6;
/// `2^(52 (column - FOLDED_COLUMNS))` modulo p, for each folded column.
pub const FOLDING_FACTORS: [Limbs; FOLDED_COLUMNS] = build_array!(column in 0 1 2 3 4 5 => {
    halve_modulo(parse_hex("1"), LIMB_BITS * (FOLDED_COLUMNS - column) as u32)
});

/// The exponent of this module's Montgomery radix R.
const RADIX_BITS: u32 = LIMB_BITS * LIMB_COUNT as u32;
/// The exponent of blst's Montgomery radix.
const BLST_RADIX_BITS: u32 = 384;

pub const ONE: Limbs = parse_element("1");
/// blst's representation of one. A Montgomery product with it converts to blst's radix.
pub const BLST_ONE: Limbs = shift_modulo(parse_hex("1"), BLST_RADIX_BITS);
/// A Montgomery product with this converts from blst's radix.
pub const FROM_BLST_RADIX: Limbs = shift_modulo(ONE, RADIX_BITS - BLST_RADIX_BITS);

/// The powers of the cube root of unity β for which `(βx, y) = [-z^2](x, y)` on G1.
pub const BETA_POWERS: [Limbs; 3] = [
    ONE,
    parse_element("5f19672fdf76ce51ba69c6076a0f77eaddb3a93be6f89688de17d813620a00022e01fffffffefffe"),
    parse_element("1a0111ea397fe699ec02408663d4de85aa0d857d89759ad4897d29650fb85f9b409427eb4f49fffd8bfd00000000aaac"),
];

/// `ξ^(k (p - 1) / 6)` in Fp2, by which the Frobenius map multiplies the coefficient of `w^k`.
pub const FROBENIUS_FACTORS: [[Limbs; 2]; 6] = {
    let [c10, c11, c3, c40, c50, c51] = [
        "1904d3bf02bb0667c231beb4202c0d1f0fd603fd3cbd5f4f7b2443d784bab9c4f67ea53d63e7813d8d0775ed92235fb8",
        "00fc3e2b36c4e03288e9e902231f9fb854a14787b6c7b36fec0c8ec971f63c5f282d5ac14d6c7ec22cf78a126ddc4af3",
        "06af0e0437ff400b6831e36d6bd17ffe48395dabc2d3435e77f76e17009241c5ee67992f72ec05f4c81084fbede3cc09",
        "1a0111ea397fe699ec02408663d4de85aa0d857d89759ad4897d29650fb85f9b409427eb4f49fffd8bfd00000000aaad",
        "05b2cfd9013a5fd8df47fa6b48b1e045f39816240c0b8fee8beadf4d8e9c0566c63a3e6e257f87329b18fae980078116",
        "144e4211384586c16bd3ad4afa99cc9170df3560e77982d0db45f3536814f0bd5871c1908bd478cd1ee605167ff82995",
    ];
    let zero = [0; LIMB_COUNT];
    [
        [ONE, zero],
        [parse_element(c10), parse_element(c11)],
        [zero, BETA_POWERS[2]],
        [parse_element(c3), parse_element(c3)],
        [parse_element(c40), zero],
        [parse_element(c50), parse_element(c51)],
    ]
};

/// The absolute value of the curve parameter z.
pub const Z_MAGNITUDE: u64 = 0xd201_0000_0001_0000;

/// A step of left-to-right double-and-add.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Double,
    Add,
}

/// The 63 doublings and 5 additions that multiply by |z|.
pub fn list_steps() -> impl Iterator<Item = Step> {
    let list_bit_steps = |bit: u32| [Step::Double, Step::Add].into_iter().take(1 + (Z_MAGNITUDE >> bit & 1) as usize);
    (0..Z_MAGNITUDE.ilog2()).rev().flat_map(list_bit_steps)
}

/// `value * factor + addend`, for a factor of at most 2^11.
pub const fn multiply_add(mut value: Limbs, factor: u64, addend: u64) -> Limbs {
    let (mut index, mut carry) = (0, addend);
    while index < LIMB_COUNT {
        let sum = value[index] * factor + carry;
        (value[index], carry) = (sum & LIMB_MASK, sum >> LIMB_BITS);
        index += 1;
    }
    value
}

const fn parse_hex(text: &str) -> Limbs {
    let (mut index, mut value) = (0, [0; LIMB_COUNT]);
    while index < text.len() {
        let digit = (text.as_bytes()[index] as char).to_digit(16).expect("constants are hexadecimal");
        value = multiply_add(value, 16, digit as u64);
        index += 1;
    }
    value
}

/// The Montgomery form of a field element.
const fn parse_element(text: &str) -> Limbs {
    shift_modulo(parse_hex(text), RADIX_BITS)
}

/// `value * 2^bit_count` modulo p, for a value below p.
const fn shift_modulo(mut value: Limbs, mut bit_count: u32) -> Limbs {
    while bit_count > 0 {
        value = subtract_modulus_once(multiply_add(value, 2, 0));
        bit_count -= 1;
    }
    value
}

/// `value / 2^bit_count` modulo p, for a value below p.
const fn halve_modulo(mut value: Limbs, mut bit_count: u32) -> Limbs {
    while bit_count > 0 {
        let (mut index, mut carry, is_odd) = (0, 0, value[0] & 1);
        while index < LIMB_COUNT {
            let sum = value[index] + MODULUS[index] * is_odd + carry;
            (value[index], carry) = ((sum & LIMB_MASK) >> 1, sum >> LIMB_BITS);
            if index > 0 {
                value[index - 1] |= (sum & 1) << (LIMB_BITS - 1);
            }
            index += 1;
        }
        bit_count -= 1;
    }
    value
}

/// Reduces a value below 2p.
const fn subtract_modulus_once(value: Limbs) -> Limbs {
    let (mut index, mut borrow, mut difference) = (0, 0, value);
    while index < LIMB_COUNT {
        let limb = value[index].wrapping_sub(MODULUS[index] + borrow);
        (difference[index], borrow) = (limb & LIMB_MASK, limb >> 63);
        index += 1;
    }
    if borrow == 0 { difference } else { value }
}
