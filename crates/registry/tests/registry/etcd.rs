use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use moorings_registry::{Error, Registry, Tls};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
};
use rustix::process::Signal;

use crate::racing;
use crate::servers::{Etcd, Process, eventually};

/// The promised two seconds, with room for a busy machine.
const CALL_LIMIT: Duration = Duration::from_secs(3);

fn in_time<T>(call: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = call();
    assert!(start.elapsed() < CALL_LIMIT, "a call took {:?}", start.elapsed());
    result
}

/// One attempt to change a key, whatever it holds.
fn renew(registry: &Registry) -> Option<()> {
    let old = in_time(|| registry.get("leases/1")).ok()?;
    let new = fastrand::u64(..).to_le_bytes();
    in_time(|| registry.swap("leases/1", old.as_deref(), Some(&new))).ok()?.then_some(())
}

fn survives_its_leader(signal: Signal) {
    let etcd = Etcd::start(3);
    let leader = etcd.leader();
    let records = tempfile::tempdir().unwrap();
    let writers = (0..3).map(|i| racing::start_writer(&etcd.url_from(i), records.path())).collect();
    let registry = Registry::open(&etcd.url_from(leader), None).unwrap();
    renew(&registry).unwrap();
    thread::sleep(Duration::from_millis(500));

    etcd.members[leader].signal(signal);
    let lost_at = Instant::now();
    eventually("a swap under the new leader", || renew(&registry));
    println!("{signal:?} to the leader: swaps work again after {:?}", lost_at.elapsed());

    // Going back to a silent member each time would take 250 ms a call.
    let start = Instant::now();
    (0..20).for_each(|_| renew(&registry).unwrap());
    assert!(start.elapsed() < Duration::from_secs(4));

    // A leader that wakes, not knowing that it was replaced, must give no stale answers.
    etcd.members[leader].signal(Signal::CONT);
    thread::sleep(Duration::from_millis(500));
    racing::check_records(&etcd.url(), records.path(), writers);
}

#[test]
fn a_killed_leader_costs_only_time() {
    survives_its_leader(Signal::KILL);
}

#[test]
fn a_paused_leader_costs_only_time() {
    survives_its_leader(Signal::STOP);
}

#[test]
fn a_minority_answers_nothing() {
    let etcd = Etcd::start(3);
    let leader = etcd.leader();
    let registry = Registry::open(&etcd.url_from(leader), None).unwrap();
    renew(&registry).unwrap();

    let followers = [1, 2].map(|i| &etcd.members[(leader + i) % 3]);
    followers.iter().for_each(|follower| follower.signal(Signal::STOP));
    thread::sleep(Duration::from_millis(200));
    assert!(matches!(in_time(|| registry.get("leases/1")), Err(Error::Unavailable(_))));
    assert!(in_time(|| registry.swap("view", None, Some(b"a"))).is_err());

    followers.iter().for_each(|follower| follower.signal(Signal::CONT));
    eventually("a swap after the outage", || renew(&registry));
}

#[test]
fn a_restart_is_ridden_out() {
    let mut etcd = Etcd::start(1);
    let registry = Registry::open(&etcd.url(), None).unwrap();
    assert!(registry.swap("view", None, Some(b"a")).unwrap());

    etcd.members.clear();
    let error = in_time(|| registry.list("leases")).unwrap_err().to_string();
    assert!(error.contains(&etcd.address(0)) && error.contains("refused"), "{error}");

    etcd.members.push(Process::start(&mut etcd.command(0, "http")));
    etcd.wait_until_ready(None);
    assert!(registry.swap("view", Some(b"a"), Some(b"b")).unwrap());
}

/// Passes every request on, but now and then closes the connection instead of passing an answer.
fn start_lossy_proxy(target: String) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (mut client, mut server) = (listener.accept()?.0, TcpStream::connect(&target)?);
            client.set_nodelay(true)?;
            server.set_nodelay(true)?;
            let (mut from_client, mut to_server) = (client.try_clone()?, server.try_clone()?);
            thread::spawn(move || io::copy(&mut from_client, &mut to_server));
            thread::spawn(move || {
                let mut buffer = [0; 4096];
                while let Ok(length @ 1..) = server.read(&mut buffer)
                    && fastrand::u8(..30) != 0
                    && client.write_all(&buffer[..length]).is_ok()
                {}
                client.shutdown(Shutdown::Both)
            });
        }
    });
    address
}

#[test]
fn a_lost_answer_is_never_reported_as_a_lost_swap() {
    let etcd = Etcd::start(1);
    let proxy = start_lossy_proxy(etcd.address(0));
    let lossy = Registry::open(&format!("etcd://{proxy},{proxy}"), None).unwrap();
    let failed: Vec<_> = (0..500)
        .map(|i| format!("names/{i}"))
        .filter(|key| lossy.swap(key, None, Some(b"a")).map(|won| assert!(won)).is_err())
        .collect();
    let direct = Registry::open(&etcd.url(), None).unwrap();
    assert!(failed.iter().any(|key| direct.get(key).unwrap().is_some()), "no answer was lost");
}

#[test]
fn prefixes_keep_clusters_apart() {
    let etcd = Etcd::start(1);
    for prefix in ["", "/a", "/ab", "/a/b/"] {
        let registry = Registry::open(&format!("{}{prefix}", etcd.url()), None).unwrap();
        assert_eq!(registry.list("leases").unwrap(), []);
        assert!(registry.swap("leases/1", None, Some(b"a")).unwrap());
    }
}

#[test]
fn renewals_never_fill_etcd() {
    let mut etcd = Etcd::plan(1);
    let quota = ["--quota-backend-bytes=8000000", "--backend-batch-limit=10"];
    etcd.members.push(Process::start(etcd.command(0, "http").args(quota)));
    etcd.wait_until_ready(None);
    // 20 MB in all.
    let renew_often = |history: &str| {
        let registry = Registry::open(&format!("{}?history={history}", etcd.url()), None)?;
        (0..2000u32).try_for_each(|round| {
            let (old, new) = (registry.get("view")?, round.to_le_bytes().repeat(2500));
            registry.swap("view", old.as_deref(), Some(&new)).map(|won| assert!(won))
        })
    };
    renew_often("50").unwrap();
    let error = renew_often("all").unwrap_err().to_string();
    assert!(error.contains("database space exceeded"), "{error}");
}

/// Makes an authority, and has it sign a server's certificate for `host` and a client's. Each is
/// good for its one purpose and has a common name, as a careful site would have it.
fn issue_certificates(dir: &Path, host: &str) -> (Tls, Tls) {
    let ca = dir.join("ca.pem");
    let ca_key = KeyPair::generate().unwrap();
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    fs::write(&ca, params.self_signed(&ca_key).unwrap().pem()).unwrap();
    let issuer = Issuer::new(params, ca_key);

    let issue = |name: &str, purpose| {
        let key = KeyPair::generate().unwrap();
        let mut params = CertificateParams::new([host.to_owned()]).unwrap();
        params.distinguished_name.push(DnType::CommonName, name);
        params.extended_key_usages = vec![purpose];
        let [cert_file, key_file] = ["pem", "key"].map(|end| dir.join(name).with_extension(end));
        fs::write(&cert_file, params.signed_by(&key, &issuer).unwrap().pem()).unwrap();
        fs::write(&key_file, key.serialize_pem()).unwrap();
        Tls { ca: ca.clone(), cert: cert_file, key: key_file }
    };
    (
        issue("server", ExtendedKeyUsagePurpose::ServerAuth),
        issue("client", ExtendedKeyUsagePurpose::ClientAuth),
    )
}

#[test]
fn tls_checks_both_sides() {
    let mut etcd = Etcd::plan(1);
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (server, client) = issue_certificates(dirs[0].path(), &etcd.host);
    let (_, stranger) = issue_certificates(dirs[1].path(), &etcd.host);
    let mut command = etcd.command(0, "https");
    command.arg("--client-cert-auth").arg("--trusted-ca-file").arg(&server.ca);
    command.arg("--cert-file").arg(&server.cert).arg("--key-file").arg(&server.key);
    etcd.members.push(Process::start(&mut command));
    etcd.wait_until_ready(Some(client.clone()));

    let registry = Registry::open(&etcd.url(), Some(client.clone())).unwrap();
    assert!(registry.swap("leases/1", None, Some(b"a")).unwrap());
    assert_eq!(registry.list("leases").unwrap(), [("1".into(), b"a".into())]);

    let untrusted_client = Tls { ca: client.ca.clone(), ..stranger.clone() };
    let untrusted_server = Tls { ca: stranger.ca, ..client.clone() };
    thread::scope(|scope| {
        for tls in [None, Some(untrusted_client), Some(untrusted_server)] {
            let registry = Registry::open(&etcd.url(), tls).unwrap();
            scope.spawn(move || println!("{}", in_time(|| registry.get("view")).unwrap_err()));
        }
    });

    let wrong_key = Tls { key: stranger.key, ..client.clone() };
    let no_authority = Tls { ca: client.key.clone(), ..client };
    for tls in [wrong_key, no_authority] {
        assert!(matches!(Registry::open(&etcd.url(), Some(tls)), Err(Error::Invalid(_))));
    }
}

#[test]
fn renewed_certificates_are_used_and_half_written_ones_are_not() {
    let mut etcd = Etcd::plan(1);
    let dir = tempfile::tempdir().unwrap();
    let (server, client) = issue_certificates(dir.path(), &etcd.host);
    let registry = Registry::open(&etcd.url(), Some(client.clone())).unwrap();
    let restart = |etcd: &mut Etcd| {
        etcd.members.clear();
        let mut command = etcd.command(0, "https");
        command.arg("--client-cert-auth").arg("--trusted-ca-file").arg(&server.ca);
        command.arg("--cert-file").arg(&server.cert).arg("--key-file").arg(&server.key);
        etcd.members.push(Process::start(&mut command));
        etcd.wait_until_ready(Some(client.clone()));
    };
    // Another authority signs these, so the first ones are of no use.
    issue_certificates(dir.path(), &etcd.host);
    restart(&mut etcd);
    registry.get("view").unwrap();

    restart(&mut etcd);
    fs::write(&client.key, KeyPair::generate().unwrap().serialize_pem()).unwrap();
    registry.get("view").unwrap();
}
