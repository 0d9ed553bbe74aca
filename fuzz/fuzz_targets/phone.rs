#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| selkie_fuzz::phone::run_script(input));
