#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| selkie_fuzz::keys::decode_patched_key(input));
