#![allow(unsafe_code)]
use std::sync::OnceLock;
pub fn trial() -> u32 {
    static V: OnceLock<u32> = OnceLock::new();
    *V.get_or_init(|| {
        let n: u32 = std::env::var("VARIANTS").map_or(1, |v| v.parse().unwrap());
        let v = (std::process::id().wrapping_mul(2654435761) >> 16) % n;
        _ = std::fs::write("/proc/self/comm", format!("py{v}"));
        v
    })
}
pub fn warm() {
    static L: OnceLock<Vec<(usize, usize, usize)>> = OnceLock::new();
    let l = L.get_or_init(|| {
        let v = trial();
        let mut out = Vec::new();
        for line in std::fs::read_to_string("/proc/self/maps").unwrap().lines() {
            let is_ours = line.contains("libpython") || line.contains("_native") || line.contains("libc.so");
            let (a, b) = line.split(' ').next().unwrap().split_once('-').unwrap();
            let (a, b) = (usize::from_str_radix(a, 16).unwrap(), usize::from_str_radix(b, 16).unwrap());
            let (x, w) = (line.contains("r-xp"), line.contains("rw-p"));
            match v {
                1 if is_ours && (x || w) => out.push((a, b, 32 << 10)),
                2 if is_ours && x => out.push((a, b, 32 << 10)),
                3 if is_ours && (x || w) => out.push((a, b, 128 << 10)),
                _ => {}
            }
        }
        out
    });
    for &(a, b, step) in l {
        for at in (a..b).step_by(step) {
            unsafe { std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>((at + (at >> 15) % 64 * 64) as *const i8) };
        }
    }
}
