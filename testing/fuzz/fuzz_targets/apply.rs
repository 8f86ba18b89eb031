//! In `testing`: `cargo +nightly fuzz run --fuzz-dir fuzz apply -- -max_total_time=120`.

#![no_main]

#[path = "../../../crates/protocol/tests/table/play.rs"]
mod play;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    play::play(input);
});
