//! A program that asks for a flaw compiles for debugging, and does not compile for release.

use std::{fs, path::Path, process::Command};

const PROGRAM: &str = "use moorings_protocol::{Flaw, Settings};
fn main() {
    Settings::default().flaw = Some(Flaw::NoBarrier);
}";

#[test]
fn a_release_build_cannot_switch_a_flaw_on() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let package = Path::new(env!("CARGO_TARGET_TMPDIR")).join("flawed");
    // It has the workspace's own profiles, since those could bring the flaws back.
    let workspace = fs::read_to_string(root.join("Cargo.toml")).unwrap();
    let profiles = workspace.split("\n[").filter(|table| table.starts_with("profile."));
    let manifest = format!(
        "[workspace]\n[package]\nname = 'flawed'\nedition = '2024'\n\
         [dependencies]\nmoorings-protocol.path = {:?}\n{}",
        root.join("crates/protocol"),
        profiles.map(|table| format!("\n[{table}")).collect::<String>(),
    );
    fs::create_dir_all(package.join("src")).unwrap();
    fs::write(package.join("Cargo.toml"), manifest).unwrap();
    fs::write(package.join("src/main.rs"), PROGRAM).unwrap();
    fs::copy(root.join("Cargo.lock"), package.join("Cargo.lock")).unwrap();

    let check = |profile| {
        let arguments = ["check", "--offline", "--target-dir", "target", "--profile", profile];
        let output =
            Command::new(env!("CARGO")).args(arguments).current_dir(&package).output().unwrap();
        (output.status.success(), String::from_utf8_lossy(&output.stderr).into_owned())
    };
    let (compiles, said) = check("dev");
    assert!(compiles, "{said}");
    let (compiles, said) = check("release");
    assert!(!compiles && said.contains("no field `flaw`"), "{said}");
}
