#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| selkie_fuzz::replica::run_script(input));
