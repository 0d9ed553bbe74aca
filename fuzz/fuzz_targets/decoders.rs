#![no_main]

libfuzzer_sys::fuzz_target!(init: selkie_fuzz::decoders::write_seeds(), |input: &[u8]| selkie_fuzz::decoders::decode_input(input));
