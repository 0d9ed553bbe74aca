//! The SQLite that rusqlite links: SQLCipher, with a *crypto provider* on the aws-lc that TLS already needs.
//!
//! Each crate that uses rusqlite needs `use selkie_sqlcipher as _`. `journal/encrypted-home.md` has the alternatives.

#![expect(unsafe_code, reason = "SQLCipher calls these functions from C")]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::num::NonZeroU32;
use std::{ptr, slice};

use aws_lc_rs::cipher::{AES_256, AES_256_KEY_LEN, AES_CBC_IV_LEN, DecryptingKey, EncryptingKey, UnboundCipherKey};
use aws_lc_rs::cipher::{DecryptionContext, EncryptionContext};
use aws_lc_rs::digest::SHA512_OUTPUT_LEN;
use aws_lc_rs::error::Unspecified;
use aws_lc_rs::{hmac, pbkdf2};
use rand::TryRng;
use rand::rngs::SysRng;
use rusqlite::ffi::{SQLITE_ERROR, SQLITE_OK};

/// `SQLCIPHER_HMAC_SHA512` and `SQLCIPHER_PBKDF2_HMAC_SHA512`. The other algorithms are for files of SQLCipher 3.
const SHA512: c_int = 2;
/// `SQLCIPHER_ENCRYPT`.
const ENCRYPT: c_int = 1;
const NAME: &CStr = c"aws-lc";

/// This provider has no state, so each is null.
type Context = *mut c_void;
type Input = *const u8;

/// `struct sqlcipher_provider` of SQLCipher 4.22, without the list pointer at its end.
#[repr(C)]
struct Provider {
    init: Option<extern "C" fn() -> c_int>,
    shutdown: Option<extern "C" fn()>,
    get_provider_name: extern "C" fn(Context) -> *const c_char,
    add_random: extern "C" fn(Context, Input, c_int) -> c_int,
    random: unsafe extern "C" fn(Context, *mut u8, c_int) -> c_int,
    hmac: unsafe extern "C" fn(Context, c_int, Input, c_int, Input, c_int, Input, c_int, *mut u8) -> c_int,
    kdf: unsafe extern "C" fn(Context, c_int, Input, c_int, Input, c_int, c_int, c_int, *mut u8) -> c_int,
    cipher: unsafe extern "C" fn(Context, c_int, Input, c_int, Input, Input, c_int, *mut u8) -> c_int,
    get_cipher: extern "C" fn(Context) -> *const c_char,
    get_key_sz: extern "C" fn(Context) -> c_int,
    get_iv_sz: extern "C" fn(Context) -> c_int,
    get_block_sz: extern "C" fn(Context) -> c_int,
    get_hmac_sz: extern "C" fn(Context, c_int) -> c_int,
    ctx_init: extern "C" fn(*mut Context) -> c_int,
    ctx_free: extern "C" fn(*mut Context) -> c_int,
    fips_status: extern "C" fn(Context) -> c_int,
    get_provider_version: extern "C" fn(Context) -> *const c_char,
}

/// SQLCipher calls it once, with its allocation for the provider.
#[unsafe(no_mangle)]
extern "C" fn selkie_set_up_sqlcipher(provider: &mut std::mem::MaybeUninit<Provider>) -> c_int {
    provider.write(Provider {
        init: None,
        shutdown: None,
        get_provider_name: get_name,
        add_random: ignore_entropy,
        random: fill_random,
        hmac: compute_hmac,
        kdf: derive_key,
        cipher: apply_cipher,
        get_cipher: get_cipher_name,
        get_key_sz: get_constant::<AES_256_KEY_LEN>,
        get_iv_sz: get_constant::<AES_CBC_IV_LEN>,
        get_block_sz: get_constant::<AES_CBC_IV_LEN>,
        get_hmac_sz: get_hmac_length,
        ctx_init: ignore_context,
        ctx_free: ignore_context,
        fips_status: get_constant::<0>,
        get_provider_version: get_name,
    });
    SQLITE_OK
}

extern "C" fn get_name(_: Context) -> *const c_char {
    NAME.as_ptr()
}

extern "C" fn get_cipher_name(_: Context) -> *const c_char {
    c"AES-256-CBC".as_ptr()
}

extern "C" fn get_constant<const VALUE: usize>(_: Context) -> c_int {
    VALUE as c_int
}

extern "C" fn get_hmac_length(_: Context, _algorithm: c_int) -> c_int {
    SHA512_OUTPUT_LEN as c_int
}

extern "C" fn ignore_context(_: *mut Context) -> c_int {
    SQLITE_OK
}

extern "C" fn ignore_entropy(_: Context, _: Input, _: c_int) -> c_int {
    SQLITE_OK
}

/// # Safety
///
/// `pointer` must be null, or valid for `length` bytes during `'a`.
unsafe fn borrow_bytes<'a>(pointer: Input, length: c_int) -> &'a [u8] {
    // SAFETY: The caller guarantees it.
    if pointer.is_null() { &[] } else { unsafe { slice::from_raw_parts(pointer, length as usize) } }
}

unsafe extern "C" fn fill_random(_: Context, output: *mut u8, length: c_int) -> c_int {
    // SAFETY: SQLCipher passes a buffer of `length` bytes.
    let output = unsafe { slice::from_raw_parts_mut(output, length as usize) };
    SysRng.try_fill_bytes(output).map_or(SQLITE_ERROR, |()| SQLITE_OK)
}

unsafe extern "C" fn compute_hmac(
    _: Context,
    algorithm: c_int,
    key: Input,
    key_length: c_int,
    prefix: Input,
    prefix_length: c_int,
    suffix: Input,
    suffix_length: c_int,
    output: *mut u8,
) -> c_int {
    if algorithm != SHA512 {
        return SQLITE_ERROR;
    }
    // SAFETY: SQLCipher passes each input with its length, and an output of `get_hmac_length` bytes.
    unsafe {
        let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA512, borrow_bytes(key, key_length)));
        context.update(borrow_bytes(prefix, prefix_length));
        context.update(borrow_bytes(suffix, suffix_length));
        ptr::copy(context.sign().as_ref().as_ptr(), output, SHA512_OUTPUT_LEN);
    }
    SQLITE_OK
}

unsafe extern "C" fn derive_key(
    _: Context,
    algorithm: c_int,
    secret: Input,
    secret_length: c_int,
    salt: Input,
    salt_length: c_int,
    iteration_count: c_int,
    output_length: c_int,
    output: *mut u8,
) -> c_int {
    let (SHA512, Some(iteration_count)) = (algorithm, NonZeroU32::new(iteration_count as u32)) else {
        return SQLITE_ERROR;
    };
    // SAFETY: SQLCipher passes three separate buffers, each with its length.
    unsafe {
        let (secret, salt) = (borrow_bytes(secret, secret_length), borrow_bytes(salt, salt_length));
        let output = slice::from_raw_parts_mut(output, output_length as usize);
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA512, iteration_count, salt, secret, output);
    }
    SQLITE_OK
}

unsafe extern "C" fn apply_cipher(
    _: Context,
    mode: c_int,
    key: Input,
    key_length: c_int,
    iv: Input,
    input: Input,
    length: c_int,
    output: *mut u8,
) -> c_int {
    // SAFETY: `input` and `output` have `length` bytes, and `iv` has `get_iv_sz`. `key` is in another allocation than `output`.
    let (key, iv, data) = unsafe {
        ptr::copy(input, output, length as usize);
        (
            borrow_bytes(key, key_length),
            iv.cast::<[u8; AES_CBC_IV_LEN]>().read(),
            slice::from_raw_parts_mut(output, length as usize),
        )
    };
    let mut apply = || -> Result<(), Unspecified> {
        let key = UnboundCipherKey::new(&AES_256, key)?;
        match mode {
            ENCRYPT => EncryptingKey::cbc(key)?.less_safe_encrypt(data, EncryptionContext::Iv128(iv.into())).map(drop),
            _ => DecryptingKey::cbc(key)?.decrypt(data, DecryptionContext::Iv128(iv.into())).map(drop),
        }
    };
    apply().map_or(SQLITE_ERROR, |()| SQLITE_OK)
}
