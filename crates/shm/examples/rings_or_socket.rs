//! Compares a session's rings with a plain Unix socket, between two processes.
//!
//! One handoff is a send, its delivery (here, straight back to the sender) and a drop.
//! Run with `cargo run --release -p moorings-shm --example rings_or_socket`.

use std::{
    env,
    io::{self, Read, Write},
    os::{
        fd::{AsFd, OwnedFd},
        unix::net::UnixStream,
    },
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use moorings_shm::{Bellpull, Doorbell, NodeSession, Wake, WorkerEnds, WorkerSession, socket};
use rustix::{
    event::{Timespec, epoll},
    time::{ClockId, clock_gettime},
};

const RECORD_BYTES: usize = 32;
const SEND: [u8; RECORD_BYTES] = [1; RECORD_BYTES];
const DROP: [u8; RECORD_BYTES] = [2; RECORD_BYTES];
const STOP: [u8; RECORD_BYTES] = [3; RECORD_BYTES];
const RUN: Duration = Duration::from_secs(1);

fn main() -> io::Result<()> {
    if let Some(kind) = env::args().nth(1) {
        return node(kind == "rings");
    }
    println!("transport  in flight  pause  handoffs/s  p50 us  p99 us  CPU us a handoff");
    for (in_flight, pause_us) in [(1, 250), (1, 0), (256, 0)] {
        for kind in ["socket", "rings"] {
            worker(kind, in_flight, Duration::from_micros(pause_us))?;
        }
    }
    Ok(())
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn node(use_rings: bool) -> io::Result<()> {
    let mut stream = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let (bell, (mut session, file)) = (Doorbell::new()?, NodeSession::create()?);
    let [event, state] = bell.descriptors();
    socket::send(&stream, &[0], &[file.as_fd(), event, state])?;
    let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
    let data = epoll::EventData::new_u64(0);
    epoll::add(&poller, &bell, data, epoll::EventFlags::IN | epoll::EventFlags::ET)?;
    epoll::add(&poller, &stream, data, epoll::EventFlags::IN)?;
    let (mut events, window) = (Vec::with_capacity(2), Timespec { tv_sec: 1, tv_nsec: 0 });
    let (mut input, mut piece, started) = (Vec::new(), vec![0; 64 << 10], cpu_seconds());
    loop {
        bell.arm(Wake::Urgent);
        if !session.has_work(Wake::Urgent) {
            events.clear();
            epoll::wait(&poller, rustix::buffer::spare_capacity(&mut events), Some(&window))?;
        }
        bell.disarm();
        if use_rings {
            session.read_requests(&mut input).map_err(io::Error::other)?;
        } else {
            let len = stream.read(&mut piece)?;
            input.extend_from_slice(&piece[..len]);
        }
        let records = || input.chunks_exact(RECORD_BYTES);
        if records().any(|record| record == STOP) {
            println!("{}", cpu_seconds() - started);
            return Ok(());
        }
        let deliveries = SEND.repeat(records().filter(|&record| record == SEND).count());
        input.drain(..input.len() / RECORD_BYTES * RECORD_BYTES);
        if use_rings {
            assert_eq!(session.write_deliveries(&deliveries).0, deliveries.len());
        } else {
            stream.write_all(&deliveries)?;
        }
    }
}

enum Transport {
    Socket(UnixStream),
    Rings(WorkerEnds),
}

impl Transport {
    fn write(&mut self, record: &[u8]) {
        match self {
            Self::Socket(stream) => stream.write_all(record).unwrap(),
            Self::Rings(ends) => {
                assert_eq!(ends.requests.write(record, record != DROP), Ok(record.len()));
            }
        }
    }

    fn read(&mut self, buffer: &mut Vec<u8>) -> usize {
        match self {
            Self::Socket(stream) => {
                buffer.resize(16 << 10, 0);
                stream.read(buffer).unwrap()
            }
            Self::Rings(ends) => {
                buffer.clear();
                let signal = ends.session.delivery_signal();
                while ends.deliveries.read(buffer) == Ok(0) {
                    let key = signal.listen();
                    if ends.deliveries.read(buffer) != Ok(0) {
                        break;
                    }
                    signal.wait(key, RUN);
                }
                buffer.len()
            }
        }
    }
}

fn worker(kind: &str, in_flight: usize, pause: Duration) -> io::Result<()> {
    let (ours, theirs) = UnixStream::pair()?;
    let mut command = Command::new(env::current_exe()?);
    let node = command.arg(kind).stdin(OwnedFd::from(theirs)).stdout(Stdio::piped()).spawn()?;
    let mut descriptors = Vec::new();
    socket::receive(&ours, &mut [0], &mut descriptors)?;
    let [file, event, state] = descriptors.try_into().expect("three descriptors");
    let mut transport = match kind {
        "rings" => {
            Transport::Rings(WorkerSession::open(file.as_fd(), Bellpull::open([event, state])?)?)
        }
        _ => Transport::Socket(ours.try_clone()?),
    };
    let (start, cpu_at_start) = (Instant::now(), cpu_seconds());
    let (mut waits, mut buffer) = (Vec::new(), Vec::new());
    while start.elapsed() < RUN {
        let sent = Instant::now();
        (0..in_flight).for_each(|_| transport.write(&SEND));
        let mut missing = in_flight * RECORD_BYTES;
        while missing > 0 {
            missing -= transport.read(&mut buffer);
        }
        waits.push(sent.elapsed());
        (0..in_flight).for_each(|_| transport.write(&DROP));
        thread::sleep(pause);
    }
    let (seconds, worker_cpu) = (start.elapsed().as_secs_f64(), cpu_seconds() - cpu_at_start);
    transport.write(&STOP);
    let report = String::from_utf8(node.wait_with_output()?.stdout).expect("a number");
    let node_cpu: f64 = report.trim().parse().expect("a number");
    waits.sort();
    let handoffs = (waits.len() * in_flight) as f64;
    let wait_us = |percent: usize| waits[waits.len() * percent / 100].as_secs_f64() * 1e6;
    println!(
        "{kind:9}  {in_flight:9}  {:5}  {:10.0}  {:6.0}  {:6.0}  worker {:.2} + node {:.2}",
        pause.as_micros(),
        handoffs / seconds,
        wait_us(50),
        wait_us(99),
        worker_cpu / handoffs * 1e6,
        node_cpu / handoffs * 1e6,
    );
    Ok(())
}
