//! In `testing`: `cargo +nightly fuzz run --fuzz-dir fuzz decode -- -malloc_limit_mb=1 -max_total_time=120`.
//!
//! Inputs are at most 4 KB, so an allocation of 1 MB is out of all proportion.

#![no_main]

use moorings_protocol::wire;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = wire::decode(input);

    // A fuzzer would hardly ever guess the checksums, so the input is also given a good header.
    let length = (input.len() as u32).to_le_bytes();
    let length_check = crc32fast::hash(&length).to_le_bytes();
    let framed = [&length[..], &length_check, &crc32fast::hash(input).to_le_bytes(), input].concat();
    if let Ok(decoded) = wire::decode(&framed) {
        let (frame, length) = decoded.expect("the frame is whole");
        assert_eq!(length, framed.len());
        let mut again = Vec::new();
        wire::encode(&frame, &mut again);
        assert_eq!(wire::decode(&again), Ok(Some((frame, again.len()))));
    }
});
