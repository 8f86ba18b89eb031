use std::{
    io::Write,
    net::TcpListener,
    process::{Command, Stdio},
};

use moorings_tls::Endpoint;
use moorings_transport::VERSION;

const SECRET: &[u8] = b"a secret that is long enough";

#[test]
fn a_node_that_finds_another_wire_version_at_its_join_address_exits_and_says_so() {
    let (directory, seed) =
        (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut secret = tempfile::NamedTempFile::new().unwrap();
    secret.write_all(SECRET).unwrap();
    let node = Command::new(env!("CARGO_BIN_EXE_moorings"))
        .args(["node", "--listen=127.0.0.1:0", "--memory=16MiB", "--secret-file"])
        .arg(secret.path())
        .arg(format!("--join={}", seed.local_addr().unwrap()))
        .arg(format!("--socket={}/socket", directory.path().display()))
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut other = Endpoint::new(SECRET, "node", VERSION + 1).accept().unwrap();
    let (mut socket, _) = seed.accept().unwrap();
    other.complete_io(&mut socket).unwrap_err();
    while other.wants_write() {
        other.write_tls(&mut socket).unwrap();
    }
    let output = node.wait_with_output().unwrap();
    let last_words = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && output.stdout.is_empty());
    assert!(last_words.lines().last().unwrap().contains("run the same release"), "{last_words}");
}
