#![no_main]

libfuzzer_sys::fuzz_target!(init: selkie_fuzz::chats::write_seeds(), |input: &[u8]| selkie_fuzz::chats::run_script(input));
