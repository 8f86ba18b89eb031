//! Links the functions of a handoff side by side: see journal/decisions/pages-of-a-handoff.md.

use std::{env, fs};

fn main() {
    // Cargo mends a path in there when a checkout is moved, and no other.
    let script = env::var("OUT_DIR").expect("Cargo sets it") + "/hot.ld";
    fs::copy("hot.ld", &script).expect("scripts/order_functions.py writes hot.ld");
    println!("cargo::rerun-if-changed=hot.ld");
    println!("cargo::rustc-link-arg=-T{script}");
}
