#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| selkie_fuzz::membership::run_script(input));
