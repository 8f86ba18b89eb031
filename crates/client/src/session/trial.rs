#![allow(unsafe_code)]
use std::sync::{OnceLock, atomic::{AtomicBool, Ordering::Relaxed}};
pub fn on(word: &str) -> bool {
    static V: OnceLock<Vec<String>> = OnceLock::new();
    let v = V.get_or_init(|| std::env::var("TRIALS").unwrap_or_default().split(' ').map(String::from).collect());
    v[(moorings_shm::boottime().as_millis() / 700) as usize % v.len()].contains(word)
}
unsafe extern "C" { fn syscall(n: i64, ...) -> i64; }
pub fn short(is: bool) {
    static IS: AtomicBool = AtomicBool::new(false);
    if IS.load(Relaxed) == is || is && !on("wshort") { return }
    IS.store(is, Relaxed);
    let a: [u64; 6] = [48, 0, 0, if is { 100_000 } else { 0 }, 0, 0];
    unsafe { syscall(314, 0i64, a.as_ptr(), 0i64) };
}
