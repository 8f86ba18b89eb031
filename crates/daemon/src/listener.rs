//! The Unix socket. Each connection gets a thread until it has been answered, because claiming a
//! name or asking the cluster means waiting.

use std::{
    env, fs,
    io::{self, Read, Write},
    net::Shutdown,
    os::{
        fd::{AsFd, OwnedFd},
        unix::{
            fs::{DirBuilderExt, FileTypeExt, MetadataExt},
            net::{UnixListener, UnixStream},
        },
    },
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use moorings_ipc::{Failure, FailureKind, Hello, Purpose, VERSION, Welcome, frame};
use moorings_protocol::Settings;
use moorings_shm::{Doorbell, READ_AWAKE_TIME_EVERY, Store, awake_time, socket};
use moorings_transport::Transport;
use serde::Serialize;
use tracing::warn;

use crate::{
    Config,
    admin::{operations, salvage},
    commander::Commander,
    control::Log,
    failures::{not_a_member, refused},
    inbox::{Inbox, Input},
    store::memory,
    workers::{
        Newcomer, mailbox_body_bytes,
        names::{Claim, LOG_WAIT},
    },
};

const MAX_HELLO_BYTES: usize = 4096;
const RETRY_INTERVAL: Duration = Duration::from_millis(25);

/// At each heartbeat a worker also lets go of what late answers have brought it.
const LONGEST_HEARTBEAT: Duration = Duration::from_millis(500);

/// How long a worker waits for its node to join, or for the log to answer.
pub const ADMIT_WITHIN: Duration = Duration::from_secs(10);

pub struct Listener {
    path: PathBuf,
}

struct Porter {
    inbox: Inbox,
    log: Log,
    transport: Arc<Transport>,
    settings: Settings,
    carry_limit: u64,
    mailbox_bytes: u64,
    polls: bool,
    store: Option<Store>,
    /// The arena and the doorbell, which every worker gets after its own. An arbiter has none.
    descriptors: Vec<OwnedFd>,
}

impl Listener {
    pub fn open(
        config: &Config,
        for_workers: Option<(&Store, &Doorbell)>,
        log: Log,
        inbox: Inbox,
        transport: Arc<Transport>,
    ) -> io::Result<Self> {
        let listener = listen(&config.socket).map_err(|error| {
            let path = config.socket.display();
            io::Error::new(
                error.kind(),
                format!("can't listen at {path}: {error}; try another --socket"),
            )
        })?;
        let descriptors = for_workers.into_iter().flat_map(|(store, doorbell)| {
            let [bell, sleep] = doorbell.descriptors();
            [store.as_fd(), bell, sleep].map(|descriptor| descriptor.try_clone_to_owned())
        });
        let porter = Arc::new(Porter {
            inbox,
            log,
            transport,
            settings: config.settings.clone(),
            carry_limit: config.carry_limit,
            polls: config.polls,
            store: for_workers.map(|(store, _)| store.clone()),
            mailbox_bytes: mailbox_body_bytes(config.memory_bytes),
            descriptors: descriptors.collect::<io::Result<_>>()?,
        });
        thread::Builder::new().name("listener".into()).spawn(move || {
            for stream in listener.incoming() {
                let porter = porter.clone();
                let greet = |stream| thread::Builder::new().spawn(move || porter.greet(stream));
                if let Err(error) = stream.and_then(greet) {
                    warn!("could not take a connection: {error}");
                    thread::sleep(Duration::from_secs(1));
                }
            }
        })?;
        Ok(Self { path: config.socket.clone() })
    }

    pub fn close(&self) {
        _ = fs::remove_file(&self.path);
    }
}

fn listen(path: &Path) -> io::Result<UnixListener> {
    if let Some(folder) = path.parent() {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        check_owner(folder)?;
        check_modes(folder)?;
    }
    if UnixStream::connect(path).is_ok() {
        return Err(io::Error::new(io::ErrorKind::AddrInUse, "another node is there"));
    }
    if fs::symlink_metadata(path).is_ok_and(|found| found.file_type().is_socket()) {
        fs::remove_file(path)?;
    }
    socket::listen_privately(path)
}

/// Whoever owns the socket's directory, or a link to it, can swap it for another at any moment.
fn check_owner(folder: &Path) -> io::Result<()> {
    // With a slash at its end, a link would be followed.
    let folder: PathBuf = Path::new(".").join(folder).components().collect();
    let owners = [fs::symlink_metadata(&folder)?.uid(), fs::metadata(&folder)?.uid()];
    match owners.into_iter().find(|owner| ![0, socket::own_uid()].contains(owner)) {
        Some(owner) => {
            let problem = format!("its directory belongs to user {owner}");
            Err(io::Error::new(io::ErrorKind::PermissionDenied, problem))
        }
        None => Ok(()),
    }
}

/// Whoever can write to a directory can move what is in it, unless it is sticky. Only the user's own are
/// refused, and not those for temporary files, which containers often leave so.
fn check_modes(folder: &Path) -> io::Result<()> {
    const STICKY: u32 = 0o1000;
    const ANYONE_WRITES: u32 = 0o002;
    // Where Python's tempfile looks, which makes the folder of a local node.
    let named = ["TMPDIR", "TEMP", "TMP"].into_iter().filter_map(env::var_os);
    let usual = ["/tmp", "/var/tmp", "/usr/tmp"].map(Into::into);
    let temporary = Vec::from_iter(named.chain(usual).flat_map(fs::canonicalize));
    let is_open = |above: &&Path| {
        !temporary.iter().any(|it| it.starts_with(above))
            && fs::metadata(above).is_ok_and(|found| {
                found.uid() == socket::own_uid()
                    && found.mode() & (STICKY | ANYONE_WRITES) == ANYONE_WRITES
            })
    };
    let Ok(folder) = fs::canonicalize(Path::new(".").join(folder)) else { return Ok(()) };
    folder.ancestors().find(is_open).map_or(Ok(()), |above| {
        let problem =
            format!("anyone can move what is in {0}, until you run chmod +t {0}", above.display());
        Err(io::Error::new(io::ErrorKind::PermissionDenied, problem))
    })
}

impl Porter {
    /// Any error only means that the other end gets no answer.
    fn greet(&self, mut stream: UnixStream) -> io::Result<()> {
        if !socket::peer(&stream)?.is_same_user() {
            return refuse(stream, refused("this node is another user's; start your own"));
        }
        stream.set_read_timeout(Some(self.settings.expel_after + ADMIT_WITHIN))?;
        stream.set_write_timeout(Some(self.settings.expel_after + ADMIT_WITHIN))?;
        let mut header = [0; frame::HEADER_BYTES];
        stream.read_exact(&mut header)?;
        let mut body = vec![0; (u32::from_le_bytes(header) as usize).min(MAX_HELLO_BYTES)];
        stream.read_exact(&mut body)?;
        // The version comes first, and is read alone because the rest may have changed.
        let (version, _) = postcard::take_from_bytes::<u32>(&body).map_err(io::Error::other)?;
        if version != VERSION {
            let message = format!(
                "this client speaks version {version} and its node {VERSION}; install the same \
                 release of Moorings for both"
            );
            return refuse(stream, refused(message));
        }
        match postcard::from_bytes::<Hello>(&body).map_err(io::Error::other)?.purpose {
            Purpose::Operate(operation) => {
                let commander = Commander(Arc::new(stream));
                let Self { inbox, log, .. } = self;
                let answer = operations::perform(inbox, log, operation, &commander);
                let answer = answer.map_err(|failure| log.standing().explain(failure));
                (&*commander.0).write_all(&framed(&answer))
            }
            Purpose::Work { .. } if self.descriptors.is_empty() => refuse(
                stream,
                refused("this is an arbiter, which has no workers; connect to a node"),
            ),
            Purpose::Salvage => salvage::serve(stream, &self.inbox, &self.log, &self.transport),
            Purpose::ReadValues { without } => {
                salvage::serve_values(stream, &without, &self.inbox, &self.transport)
            }
            Purpose::BringIn { store, bytes } => {
                self.store
                    .iter()
                    .filter(|it| it.id() == store)
                    .for_each(|it| it.bring_in(bytes.clone()));
                Ok(())
            }
            Purpose::AwaitLeader => stream.write_all(&framed(&self.await_leader())),
            Purpose::Work { name, replace } => match self.admit(&stream, name, replace) {
                Ok((attached, claim)) => self.welcome(&stream, attached, claim),
                Err(failure) => refuse(stream, self.log.standing().explain(failure)),
            },
        }
    }

    fn await_leader(&self) -> Result<(), Failure> {
        let (reply, answered) = mpsc::channel();
        self.inbox.send(Input::Read(reply));
        // With a leader, it is this node's own loop that is behind, and that costs only time.
        let slack = || if self.log.standing().has_leader() { 3 * LOG_WAIT } else { Duration::ZERO };
        let is_answered_within = |limit: Duration| {
            let deadline = awake_time() + limit;
            loop {
                let left = deadline.saturating_sub(awake_time());
                match answered.recv_timeout(left.min(READ_AWAKE_TIME_EVERY)) {
                    Err(mpsc::RecvTimeoutError::Timeout) if !left.is_zero() => {}
                    outcome => return outcome.is_ok(),
                }
            }
        };
        if is_answered_within(LOG_WAIT) || is_answered_within(slack()) {
            return Ok(());
        }
        let message = "could not take the name over in time, and changed nothing; try again";
        Err(self.log.standing().explain(Failure::new(FailureKind::Unavailable, message)))
    }

    fn admit(
        &self,
        stream: &UnixStream,
        name: Option<String>,
        replace: bool,
    ) -> Result<(Newcomer, u64), Failure> {
        let no_resources = |error| {
            let message = format!("the node can't take another worker ({error}); raise its limits");
            Failure::new(FailureKind::Unavailable, message)
        };
        let began = awake_time();
        loop {
            let socket = stream.try_clone().map_err(no_resources)?;
            let answer =
                self.inbox.ask(|reply| Input::Attach { socket, name: name.clone(), reply });
            let Some(attached) = answer.ok_or_else(not_a_member)?.map_err(no_resources)? else {
                if awake_time() - began > ADMIT_WITHIN {
                    return Err(self.log.standing().why_no_member());
                }
                thread::sleep(RETRY_INTERVAL);
                continue;
            };
            let Some(name) = name else { return Ok((attached, 0)) };
            let worker = attached.worker;
            let number =
                self.inbox.ask(|reply| Input::Claim(Claim { worker, name, replace, reply }));
            return Ok((attached, number.ok_or_else(not_a_member)??));
        }
    }

    fn welcome(&self, stream: &UnixStream, newcomer: Newcomer, claim: u64) -> io::Result<()> {
        let Newcomer { cluster, worker, marks, descriptors, wants_long_sums } = newcomer;
        let heartbeat = LONGEST_HEARTBEAT.min(self.settings.heartbeat());
        let Self { carry_limit, mailbox_bytes, polls, .. } = *self;
        let is_apart = memory::is_limited_apart(socket::peer(stream)?.pid);
        let pager = self.store.as_ref().filter(|_| is_apart).map(Store::id);
        let welcome = Welcome {
            cluster,
            worker,
            claim,
            carry_limit,
            mailbox_bytes,
            heartbeat,
            marks,
            polls,
            wants_long_sums,
            pager,
        };
        let descriptors: Vec<_> =
            descriptors.iter().chain(&self.descriptors).map(AsFd::as_fd).collect();
        socket::send(stream, &framed(&Ok::<_, Failure>(welcome)), &descriptors).map(drop)
    }
}

/// The shutdown tells the loop too, if it has made a session for this socket.
fn refuse(mut stream: UnixStream, failure: Failure) -> io::Result<()> {
    let written = stream.write_all(&framed(&Err::<(), _>(failure)));
    stream.shutdown(Shutdown::Both).and(written)
}

pub fn framed(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::encode(message, &mut bytes);
    bytes
}
