#![no_main]

libfuzzer_sys::fuzz_target!(init: selkie_fuzz::replica::ignore_raft_panics(), |input: &[u8]| selkie_fuzz::replica::run_script(input));
