//! Garbage at each of a node's doors closes that connection, while honest workers carry on.
//!
//! `GARBAGE_SEED` and `GARBAGE_SECONDS` make a different or a longer run.

use std::{
    io::{ErrorKind, Read, Write},
    net::{Shutdown, TcpStream},
    os::unix::{fs::FileExt, net::UnixStream},
    sync::{Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use fastrand::Rng;
use moorings_client::{Operation, Wait, Worker, operate};
use moorings_daemon::report::{Inventory, Status};
use moorings_ipc::{Call, Hello, PublishedCall, Purpose, Request, VERSION, frame};
use moorings_protocol::{
    CallId, ClusterId, GroupId, Handle, Message, NodeId, Slab, Ticket, TicketId, TicketKind,
    ValueId,
    meaning::{Part, StreamImage},
    streams::{self, Object, Request as Ask, Terms},
    wire,
};
use moorings_transport::{Config, Event, Peer, Route, Transport};

use crate::{cluster::*, vandal::Vandal};

const HOSTS: usize = 3;
const SECRET: &str = "a secret that is long enough";
const CLOSED_WITHIN: Duration = Duration::from_secs(20);

struct Target<'a> {
    cluster: &'a Cluster,
    cluster_id: ClusterId,
    nodes: Vec<Peer>,
    /// The latest handles of the honest workers, which an attack may name.
    overheard: &'a Mutex<Vec<Handle>>,
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

fn ask<T: serde::de::DeserializeOwned>(cluster: &Cluster, operation: Operation) -> T {
    serde_json::from_str(&operate(Some(&cluster.address(0)), operation, patient()).unwrap())
        .unwrap()
}

/// Repeats the attack while new values go round every host. Then all memory must come back.
fn withstands(attack: impl Fn(&Target, &mut Rng) + Sync) {
    let mut secret = tempfile::NamedTempFile::new().unwrap();
    secret.write_all(SECRET.as_bytes()).unwrap();
    let cluster = Cluster::start(HOSTS, &[("--secret-file", secret.path().to_str().unwrap())]);
    let workers: Vec<_> = (0..HOSTS).map(|i| cluster.worker(i, &format!("honest-{i}"))).collect();
    // The first host may not yet have read the view that admits the last.
    let before = std::iter::repeat_with(|| ask::<Status>(&cluster, Operation::Status))
        .take(10_000)
        .find(|status| status.hosts.len() == HOSTS)
        .expect("the hosts never met");
    let peer = |(id, address): (&String, &String)| Peer {
        node: id.parse().unwrap(),
        address: address.clone(),
    };
    let target = Target {
        cluster: &cluster,
        cluster_id: workers[0].cluster(),
        nodes: before.hosts.iter().map(|(id, host)| peer((id, &host.address))).collect(),
        overheard: &Mutex::default(),
    };
    let (began, seconds) = (Instant::now(), setting("GARBAGE_SECONDS", 4));
    thread::scope(|scope| {
        let attacker = scope.spawn(|| {
            let mut random = Rng::with_seed(setting("GARBAGE_SEED", 1));
            let more = |done: &usize| *done < 30 || began.elapsed().as_secs() < seconds;
            (0..).take_while(more).map(|_| attack(&target, &mut random)).count()
        });
        let rounds = exchange(&workers, target.overheard, || attacker.is_finished());
        println!("{} attacks during {rounds} rounds", attacker.join().unwrap());
    });

    let after: Status = ask(&cluster, Operation::Status);
    assert!(after.hosts.keys().eq(before.hosts.keys()), "a host was expelled");
    assert!(after.hosts.values().all(|host| host.reachable), "a node has died");
    workers.iter().for_each(|worker| worker.close(patient()).unwrap());
    // A vandal's open tickets rightly outlive it.
    let_windows_pass();
    let left: Inventory = ask(&cluster, Operation::List { limit: usize::MAX });
    for ticket in left.tickets {
        ask::<serde_json::Value>(&cluster, Operation::Cancel { ticket: ticket.id });
    }
    cluster.await_count("workers", 0);
    cluster.await_empty();
    cluster.await_count("used_bytes", 0);
}

/// Each value is read on every host as its only handle passes through, and once more much later.
fn exchange(workers: &[Worker], overheard: &Mutex<Vec<Handle>>, done: impl Fn() -> bool) -> usize {
    let mut kept = Vec::new();
    for round in (0..).take_while(|round| *round < 10 || !done()) {
        let bytes = pattern(round as u64, 1 + round * 7919 % 100_000);
        let mut handle = put(&workers[round % HOSTS], &bytes);
        let value: ValueId = handle.id().split_once('-').unwrap().1.parse().unwrap();
        let named = Handle { value, size: bytes.len() as u64, is_body: false };
        overheard.lock().unwrap().push(named);
        for next in (1..HOSTS).map(|step| &workers[(round + step) % HOSTS]) {
            let sender = handle.worker().worker_id();
            handle.worker().send(next.id(), b"", &[&handle], patient()).unwrap();
            drop(handle);
            // Anyone may send a worker anything, which at worst can't be read.
            let mut messages = std::iter::repeat_with(|| next.recv(patient()));
            let honest = messages.find_map(|message| match message {
                Err(error) if error.kind != moorings_client::ErrorKind::Timeout => {
                    next.check().map(|()| None).unwrap()
                }
                message => Some(message.unwrap()).filter(|message| message.sender == sender),
            });
            handle = honest.unwrap().handles.remove(0);
            assert_holds(&handle, &bytes);
        }
        kept.push((handle, bytes));
        if kept.len() > 20 {
            let (old, bytes) = kept.remove(0);
            assert_holds(&old, &bytes);
        }
    }
    overheard.lock().unwrap().len()
}

fn noise(random: &mut Rng, longest: usize) -> Vec<u8> {
    let mut bytes = vec![0; random.usize(1..=longest) >> random.u8(..8) | 1];
    random.fill(&mut bytes);
    bytes
}

fn flip_a_bit(random: &mut Rng, mut bytes: Vec<u8>) -> Vec<u8> {
    let at = random.usize(..bytes.len());
    bytes[at] ^= 1 << random.u8(..8);
    bytes
}

/// The stream must have a read timeout.
fn assert_hangs_up(mut stream: impl Read) {
    if let Err(error) = stream.read_to_end(&mut Vec::new()) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset, "the node kept the connection");
    }
}

#[test]
fn on_the_port() {
    withstands(|target, random| {
        let mut stream = TcpStream::connect(&target.nodes[random.usize(..HOSTS)].address).unwrap();
        stream.set_read_timeout(Some(CLOSED_WITHIN)).unwrap();
        _ = stream.write_all(&[noise(random, 100_000), vec![0; 64]].concat());
        assert_hangs_up(stream);
    });
}

/// The impostor knows the secret and claims to be a member, so it displaces that member's link.
#[test]
fn inside_an_authenticated_link() {
    withstands(|target, random| {
        let (events, arrivals) = mpsc::channel();
        let config = Config {
            listen: ([127, 0, 0, 1], 0).into(),
            secret: SECRET.into(),
            encrypts_values: false,
            store: 0,
        };
        let impostor = Transport::start(config, move |event| _ = events.send(event)).unwrap();
        let victim = target.nodes[random.usize(..HOSTS)].clone();
        // Sometimes the victim itself, and sometimes a node that has never been.
        let claimed = target.nodes.get(random.usize(..=HOSTS)).map_or(NodeId(999), |p| p.node);
        impostor.set_identity(Some((target.cluster_id, claimed)));
        impostor.ask(vec![victim.clone()], noise(random, 1000), CLOSED_WITHIN, |_| {});
        impostor.dial_link(victim);
        let Ok(Event::Link { mut stream, .. }) = arrivals.recv() else { panic!("no link") };
        stream.socket().set_nonblocking(false).unwrap();
        stream.socket().set_read_timeout(Some(CLOSED_WITHIN)).unwrap();

        let message = target.overheard.lock().unwrap().last().map(|h| Message::Free(h.value));
        let (sent, mut frame) = (random.u64(1 << 40..), Vec::new());
        wire::encode(&wire::Frame { received: sent, sent, view: 1, message }, &mut frame);
        let garbage = match random.u8(..3) {
            0 => frame,
            1 => flip_a_bit(random, frame),
            _ => [noise(random, 100_000), vec![0; 10]].concat(),
        };
        _ = stream.write_all(&garbage);
        assert_hangs_up(stream.socket());
        thread::sleep(Duration::from_millis(random.u64(..20)));
    });
}

#[test]
fn inside_a_connection_of_the_log() {
    withstands(|target, random| {
        let config = Config {
            listen: ([127, 0, 0, 1], 0).into(),
            secret: SECRET.into(),
            encrypts_values: false,
            store: 0,
        };
        let stranger = Transport::start(config, drop).unwrap();
        let node = target.nodes.get(random.usize(..=HOSTS));
        let to = Route::Address(node.map_or(&target.cluster.join, |node| &node.address).clone());
        (0..100).for_each(|_| stranger.send_control(to.clone(), noise(random, 1000)));
        thread::sleep(Duration::from_millis(20));
    });
}

#[test]
fn on_the_socket() {
    withstands(|target, random| {
        let text = String::from_utf8_lossy(&noise(random, 600)).into_owned();
        let (a, b) = (random.u64(..) >> random.u8(..64), random.u64(..) >> random.u8(..64));
        let purpose = match random.u8(..7) {
            0 => Purpose::Operate(Operation::Why { value: text }),
            1 => Purpose::Operate(Operation::Why { value: format!("v{a}.{b:012}") }),
            2 => Purpose::Operate(Operation::Cancel { ticket: format!("t{a}.{b}.{a}") }),
            3 => Purpose::Operate(Operation::List { limit: a as usize }),
            _ => Purpose::Work { name: Some(text), replace: false },
        };
        let is_work = matches!(purpose, Purpose::Work { .. });
        let mut bytes = Vec::new();
        frame::encode(&Hello { version: VERSION, purpose }, &mut bytes);
        match random.u8(..4) {
            0 => bytes = noise(random, 100_000),
            1 => bytes.truncate(random.usize(..bytes.len())),
            // Not in an operation, where one bit could make it a sound order to drain.
            2 if is_work => bytes = flip_a_bit(random, bytes),
            _ => bytes.extend(noise(random, 10_000)),
        }
        let mut stream =
            UnixStream::connect(target.cluster.address(random.usize(..HOSTS))).unwrap();
        stream.set_read_timeout(Some(CLOSED_WITHIN)).unwrap();
        _ = stream.write_all(&bytes).and_then(|()| stream.shutdown(Shutdown::Write));
        assert_hangs_up(stream);
    });
}

#[test]
fn in_a_session() {
    withstands(|target, random| {
        let mut vandal = Vandal::attach(&target.cluster.address(random.usize(..HOSTS)));
        (0..random.u8(..20)).for_each(|_| vandal.make_a_request(random, &[]));
        if random.bool() {
            // The table of pins comes last. Its first 8,192 slots stand for the rest.
            let len = vandal.file.metadata().unwrap().len() - 8 * ((1 << 24) - 8192);
            for _ in 0..random.u8(1..) {
                // The positions, which matter most, come first.
                let at = random.u64(..len) >> random.u8(..12);
                _ = vandal.file.write_all_at(&noise(random, 64), at);
            }
            (0..20).for_each(|_| vandal.make_a_request(random, &[]));
        } else {
            vandal.write(&[&[1, 0, 0, 0, 0xff], &*noise(random, 1000)].concat());
            assert_shut_out(vandal);
        }
    });
}

fn assert_shut_out(mut vandal: Vandal) {
    let began = Instant::now();
    while !vandal.is_shut_out() {
        assert!(began.elapsed() < CLOSED_WITHIN, "the node put up with garbage");
        thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn in_a_request_that_names_the_handle_of_another_worker() {
    withstands(|target, random| {
        let Some(handle) = target.overheard.lock().unwrap().last().copied() else { return };
        let mut vandal = Vandal::attach(&target.cluster.address(random.usize(..HOSTS)));
        let (id, handles) = (TicketId { maker: vandal.id, serial: 1 }, vec![handle]);
        let call = |call| Request::Call(CallId(1), call);
        let request = match random.u8(..7) {
            0 => {
                Request::Send { to: vandal.id, handles: handles.into(), body: b"", staged_as: None }
            }
            1 => Request::Drop(handle),
            2 => Request::Duplicate(handle),
            3 => call(Call::Resave(handle)),
            4 => call(Call::Fetch { handle, slab: None }),
            5 => call(Call::Fetch { handle, slab: Some(Slab::range(0..1)) }),
            _ => {
                let ticket = Ticket { id, kind: TicketKind::Reusable, handles };
                call(Call::MakeTicket { ticket, required: 1, ttl: None })
            }
        };
        let mut bytes = Vec::new();
        frame::encode(&request, &mut bytes);
        vandal.write(&bytes);
        assert_shut_out(vandal);
    });
}

#[test]
fn in_requests_that_are_well_formed_but_senseless() {
    withstands_senseless_requests(false);
}

#[test]
fn in_senseless_requests_that_also_create_arrays() {
    withstands_senseless_requests(true);
}

fn withstands_senseless_requests(creates: bool) {
    withstands(|target, random| {
        let attach = |random: &mut Rng| {
            let mut vandal = Vandal::attach(&target.cluster.address(random.usize(..HOSTS)));
            vandal.creates = creates;
            vandal
        };
        let mut vandals: Vec<_> = (0..4).map(|_| attach(random)).collect();
        for _ in 0..400 {
            let overheard = target.overheard.lock().unwrap();
            let latest = overheard[overheard.len().saturating_sub(30)..].to_vec();
            drop(overheard);
            let [one, other] = [(); 2].map(|()| random.usize(..vandals.len()));
            let (id, tickets) = (vandals[other].id, vandals[other].tickets.clone());
            if vandals[one].is_out() {
                vandals[one].make_a_request(random, &latest);
                vandals[one] = attach(random);
            }
            vandals[one].meet(id, tickets.last());
            vandals[one].make_a_request(random, &latest);
        }
    });
}

#[test]
fn in_a_put_that_brings_more_bytes_than_a_short_value_has() {
    let cluster = Cluster::start(1, &[("--no-backups", "")]);
    let mut vandal = Vandal::attach(&cluster.address(0));
    let bytes = vec![0; moorings_ipc::MAX_INLINE_BODY + 1].into();
    vandal.ask(&[
        Request::Call(CallId(1), Call::CreateWarm { len: u64::MAX }),
        Request::Call(CallId(2), Call::PutBytes { bytes, site: String::new(), to: Vec::new() }),
    ]);
    let_windows_pass();
    assert_holds(&put(&cluster.worker(0, "honest"), b"tide"), b"tide");
    assert_shut_out(vandal);
}

/// The new call lets the older one have its room, and that begins a put under the new call's id.
#[test]
fn in_a_call_that_has_the_id_of_a_put_that_waits_for_room() {
    let cluster = Cluster::start(1, &[("--memory", "8388608"), ("--no-backups", "")]);
    let mut vandal = Vandal::attach(&cluster.address(0));
    let call = |id, call| Request::Call(CallId(id), call);
    let (len, site) = (5 * MB as u64, String::new());
    vandal.ask(&[
        call(1, Call::Allocate { len }),
        call(
            2,
            Call::AllocateAndPut { len, put: CallId(3), site, to: Vec::new(), tried_for: None },
        ),
    ]);
    let_windows_pass();
    vandal.ask(&[Request::Unpin(1), call(3, Call::Allocate { len: 1 })]);
    let_windows_pass();
    for handle in vandal.handles() {
        vandal.ask(&[call(4, Call::Fetch { handle, slab: None })]);
    }
    let_windows_pass();
    assert_holds(&put(&cluster.worker(0, "honest"), b"tide"), b"tide");
    assert_shut_out(vandal);
}

#[test]
fn in_a_call_about_a_published_name() {
    let cluster = Cluster::start(2, &[]);
    let honest = cluster.worker(0, "honest");
    honest.publish("state", b"step 3", &[&put(&honest, b"tide")], Wait::FOREVER).unwrap();
    let forged = Handle { value: ValueId::new(GroupId(3), 7), size: 1, is_body: false };
    let change = |name: &str, handles: &[Handle]| {
        let (name, handles) = (name.into(), handles.into());
        PublishedCall::Change { name, handles, required: usize::MAX, is_named: false }
    };
    for call in [
        change("state", &[forged]),
        change("state", &[Handle { is_body: true, ..forged }]),
        PublishedCall::Await { name: "x".repeat(1000) },
        change("", &[]),
        PublishedCall::LookUp { name: "x".repeat(1000), outrun_for: Duration::MAX },
    ] {
        let mut vandal = Vandal::attach(&cluster.address(1));
        let hint = PublishedCall::LookUp { name: "state".into(), outrun_for: Duration::MAX };
        vandal.ask(&[
            Request::Call(CallId(1), Call::Published(hint)),
            Request::Call(CallId(2), Call::Published(call)),
        ]);
        assert_shut_out(vandal);
    }
    let (body, handles) = cluster.worker(1, "reader").lookup("state", Wait::FOREVER).unwrap();
    assert_eq!(&*body, b"step 3");
    assert_holds(&handles[0], b"tide");
    assert_eq!(honest.published("", Wait::FOREVER).unwrap(), ["state"]);
    assert!(honest.unpublish("state", Wait::FOREVER).unwrap());
}

/// Honest parties of the stream that is named must lose nothing by it.
fn with_an_honest_stream(attack: impl FnOnce(&Cluster)) {
    let cluster = Cluster::start(2, &[]);
    let honest = cluster.worker(0, "honest");
    let terms = Terms { cursors: vec!["honest".into()], ..Terms::default() };
    let writer = moorings_streams::Writer::open(&honest, "s", &terms, patient()).unwrap();
    writer.append(b"first", &[&put(&honest, b"tide")], None, patient()).unwrap();
    attack(&cluster);
    let other = cluster.worker(1, "reader");
    let reader = moorings_streams::Reader::open(&other, "s", Some("honest"), 1, patient()).unwrap();
    let contents = reader.read(patient()).unwrap().unwrap().contents(patient()).unwrap();
    assert_eq!(contents.payload(), b"first");
    assert_holds(&contents.hold_all(patient()).unwrap()[0], b"tide");
    for name in honest.published("", patient()).unwrap() {
        honest.unpublish(&name, patient()).unwrap();
    }
    [honest, other].iter().for_each(|worker| worker.close(patient()).unwrap());
    cluster.await_empty();
}

fn about_a_stream(party: u64, request: Ask, handles: &[Handle]) -> Call {
    Call::Stream(Box::new(streams::Call::Ask { party, request, handles: handles.into() }))
}

fn open_writer(name: &str, terms: Terms) -> Ask {
    Ask::OpenWriter { name: name.into(), terms, is_named: false }
}

#[test]
fn in_a_call_about_a_stream() {
    let forged = Handle { value: ValueId::new(GroupId(3), 7), size: 1, is_body: false };
    let inline = |len| Object::Inline(vec![0; len].into());
    let append =
        |object, handles: &[_]| about_a_stream(1, Ask::Append { object, step: None }, handles);
    let open = |name, terms| about_a_stream(2, open_writer(name, terms), &[]);
    let cursors = |cursors| Terms { cursors, ..Terms::default() };
    let long_state = Some(inline(streams::MAX_INLINE_BYTES + 1));
    let calls = [
        append(Object::Value(forged), &[forged]),
        append(Object::Value(forged), &[]),
        append(inline(1), &[]),
        about_a_stream(1, Ask::Done { loan: 1, state: long_state }, &[]),
        about_a_stream(1, Ask::Done { loan: 1, state: Some(Object::Value(forged)) }, &[]),
        about_a_stream(1, Ask::Close, &[forged]),
        open("", Terms::default()),
        open("s", Terms { keep: 0, ..Terms::default() }),
        open("s", cursors(vec!["x".repeat(1000)])),
        open("s", cursors((0..=streams::MAX_CURSORS).map(|it| it.to_string()).collect())),
    ];
    with_an_honest_stream(|cluster| {
        for call in calls {
            let mut vandal = Vandal::attach(&cluster.address(1));
            let open = about_a_stream(1, open_writer("s", Terms::default()), &[]);
            vandal.ask(&[Request::Call(CallId(1), open), Request::Call(CallId(2), call)]);
            assert_shut_out(vandal);
        }
    });
}

/// The table applies these on every node, so none may panic it.
#[test]
fn in_calls_about_a_stream_that_are_out_of_turn() {
    with_an_honest_stream(|cluster| {
        let random = &mut Rng::with_seed(setting("GARBAGE_SEED", 1));
        let mut vandal = Vandal::attach(&cluster.address(1));
        let bytes = b"junk".to_vec().into();
        let put = Call::PutBytes { bytes, site: String::new(), to: Vec::new() };
        vandal.ask(&[Request::Call(CallId(1), put)]);
        let began = Instant::now();
        let own = loop {
            assert!(began.elapsed() < CLOSED_WITHIN, "the put got no answer");
            let Some(own) = vandal.handles().pop() else { continue };
            break own;
        };
        for id in (2..=1500).map(CallId) {
            let (party, number) =
                (random.u64(..6), [0, 1, 2, 3, id.0, u64::MAX][random.usize(..6)]);
            let (name, cursor) =
                (["s", "t"][random.usize(..2)], random.bool().then(|| "x".to_owned()));
            let ask = |request| about_a_stream(party, request, &[]);
            let call = match random.u8(..16) {
                0 | 1 => {
                    let (is_team, resume) = (random.bool(), random.bool());
                    let cursors = cursor.into_iter().collect();
                    ask(open_writer(name, Terms { is_team, resume, cursors, ..Terms::default() }))
                }
                2 | 3 => ask(Ask::OpenReader {
                    name: name.into(),
                    cursor,
                    hold: number as u32,
                    is_named: false,
                }),
                4 | 5 => {
                    let step = random.bool().then_some(number as i64);
                    about_a_stream(party, Ask::Append { object: Object::Value(own), step }, &[own])
                }
                6 | 7 => ask(Ask::Read { read: number, told: number }),
                8 => about_a_stream(
                    party,
                    Ask::Done { loan: number, state: Some(Object::Value(own)) },
                    &[own],
                ),
                9 => ask(Ask::Done { loan: number, state: None }),
                10 => ask([Ask::Unread(number), Ask::GiveBack(number)][random.usize(..2)].clone()),
                11 => ask([Ask::Withdraw, Ask::Close, Ask::Abort][random.usize(..3)].clone()),
                12 => ask(Ask::RemoveCursor {
                    name: name.into(),
                    cursor: "x".into(),
                    is_named: false,
                }),
                13 => Call::Stream(Box::new(streams::Call::Await { party })),
                14 => Call::Stream(Box::new(streams::Call::Confirm(Handle {
                    value: ValueId::new(GroupId(number as _), 7),
                    ..own
                }))),
                _ => {
                    let image = StreamImage { appended: number, ..StreamImage::default() };
                    let (part, handles) = match random.bool() {
                        true => (Part::Stream(image.into()), vec![]),
                        false => (Part::OfStream(number as usize), vec![own]),
                    };
                    let (name, count) = (name.into(), random.usize(..3));
                    Call::Published(PublishedCall::OneOfSet {
                        name,
                        part,
                        handles,
                        count,
                        by: None,
                    })
                }
            };
            vandal.ask(&[Request::Call(id, call)]);
            // Each of these waits for the log, so that the calls meet many states.
            if id.0 % 20 == 0 {
                vandal.handles();
                cluster.worker(1, &format!("witness-{}", id.0)).close(patient()).unwrap();
            }
        }
        assert!(!vandal.is_shut_out(), "no correct library asks these, but they are well formed");
    });
}
