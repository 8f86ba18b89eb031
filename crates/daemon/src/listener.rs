//! The Unix socket. Each connection gets a thread until it has been answered, because claiming a
//! name or asking the cluster means waiting.

use std::{
    fs,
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
use moorings_protocol::{Settings, WorkerId};
use moorings_registry as registry;
use moorings_shm::{Doorbell, Store, awake_time, socket};
use rustix::net::RecvFlags;
use serde::Serialize;
use tracing::warn;

use crate::{
    Config,
    failures::{not_a_member, refused},
    hearings::{Asker, Heard, Subject},
    inbox::{Inbox, Input},
    names, operations,
    registry::Records,
    workers::{Newcomer, mailbox_carried_bytes},
};

const MAX_HELLO_BYTES: usize = 4096;
const RETRY_INTERVAL: Duration = Duration::from_millis(25);

/// At each heartbeat a worker also lets go of what late answers have brought it.
const LONGEST_HEARTBEAT: Duration = Duration::from_millis(500);

/// How long a worker waits for its node to join, or for the registry to answer.
const ADMIT_WITHIN: Duration = Duration::from_secs(10);

/// A name's last holder may have only just died, and its node not noticed yet.
const NAME_FREED_WITHIN: Duration = Duration::from_secs(1);

const UNDONE: &str = "the claim was undone";
const UNHEARD: &str = "a host that may know who has the name does not answer";

pub struct Listener {
    path: PathBuf,
}

struct Porter {
    inbox: Inbox,
    records: Records,
    settings: Settings,
    carry_limit: u64,
    mailbox_bytes: u64,
    /// The arena and the doorbell, which every worker gets after its own.
    descriptors: [OwnedFd; 3],
}

impl Listener {
    pub fn open(
        config: &Config,
        records: Records,
        store: &Store,
        doorbell: &Doorbell,
        inbox: Inbox,
    ) -> io::Result<Self> {
        let listener = listen(&config.socket).map_err(|error| {
            let path = config.socket.display();
            io::Error::new(
                error.kind(),
                format!("can't listen at {path}: {error}; try another --socket"),
            )
        })?;
        let [bell, sleep] = doorbell.descriptors();
        let porter = Arc::new(Porter {
            inbox,
            records,
            settings: config.settings.clone(),
            carry_limit: config.carry_limit,
            mailbox_bytes: mailbox_carried_bytes(config.memory_bytes),
            descriptors: [
                store.as_fd().try_clone_to_owned()?,
                bell.try_clone_to_owned()?,
                sleep.try_clone_to_owned()?,
            ],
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
                let is_awaited = || !has_hung_up(&stream);
                let answer = operations::perform(&self.inbox, &self.records, operation, is_awaited);
                stream.write_all(&framed(&answer))
            }
            Purpose::Work { name, replace } => match self.admit(&stream, name, replace) {
                Ok((attached, claim)) => self.welcome(&stream, attached, claim),
                Err(failure) => refuse(stream, failure),
            },
        }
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
            match answer.ok_or_else(not_a_member)?.map_err(no_resources)? {
                Some(attached) => {
                    let claim =
                        name.map(|name| self.claim(stream, &name, attached.worker, replace));
                    return Ok((attached, claim.transpose()?.unwrap_or(0)));
                }
                None if awake_time() - began > ADMIT_WITHIN => return Err(not_a_member()),
                None => thread::sleep(RETRY_INTERVAL),
            }
        }
    }

    /// Gives the claim's number. A client that has hung up takes nothing, and keeps nothing.
    fn claim(
        &self,
        client: &UnixStream,
        name: &str,
        worker: WorkerId,
        replace: bool,
    ) -> Result<u64, Failure> {
        let (began, mut from, mut has_taken) = (awake_time(), None, false);
        let announce =
            |from| self.inbox.ask(|reply| Input::Claimed(name.into(), worker, from, reply));
        // Whoever has the name by its own node's word. The registry may have lost that.
        let mut rival = None;
        let is_alive = |holder| operations::may_be_alive(&self.inbox, holder);
        let is_replaced = || self.inbox.ask(|reply| Input::IsReplaced(worker, reply)) == Some(true);
        let mut is_announced = false;
        let failure = loop {
            // This runs between the read and the swap, so the client was still waiting when that
            // holder had the name. A swap that gets no answer may have been made, so it is noted.
            let (mut is_current, mut is_overtaken) = (Ok(()), false);
            let may_take_from = |holder: Option<WorkerId>| {
                is_current = self.records.check_is_current();
                // To take the name a second time would leave it with neither.
                let is_successor = |it| ![from, rival].contains(&Some(it)) && is_alive(it);
                is_overtaken = is_current.is_ok()
                    && (replace || has_taken)
                    && (is_replaced() || has_taken && holder.is_some_and(is_successor));
                if is_overtaken {
                    return false;
                }
                if is_current.is_err() || !replace && holder.is_some_and(is_alive) {
                    rival = None;
                    return false;
                }
                let heard = self.hear(Subject::Worker {
                    name: name.into(),
                    besides: holder,
                    claimant: Some(worker),
                });
                rival = heard.holder;
                if !replace && !heard.is_conclusive && rival.is_none() {
                    is_current = Err(registry::Error::Unavailable(UNHEARD.into()));
                }
                let may_take = (replace || is_current.is_ok() && rival.is_none())
                    && !socket::has_hung_up(client);
                from = if may_take { holder } else { from };
                may_take
            };
            let claimed = names::claim(&self.records, name, worker, may_take_from);
            let numbered = match is_current.and(claimed) {
                Ok(None) => {
                    has_taken = true;
                    self.make_known(name, from, began + ADMIT_WITHIN)
                        .and_then(|()| names::number_claim(&self.records, name, worker).map(Ok))
                }
                Ok(Some(_)) if is_overtaken => Ok(Ok(0)),
                Ok(Some(holder)) => Ok(Err(rival.unwrap_or(holder))),
                Err(error) => Err(error),
            };
            let undone = || registry::Error::Unavailable(UNDONE.into());
            let kept = match numbered {
                Ok(_) if socket::has_hung_up(client) => break refused("the client has hung up"),
                Ok(Ok(0)) if !is_overtaken => Err(undone()),
                Ok(Ok(_)) if is_overtaken && is_announced => return Ok(self.give_way(name, worker)),
                Ok(Ok(number)) => {
                    if rival.is_some() {
                        announce(rival);
                    }
                    announce(from);
                    is_announced = true;
                    let replaced = from.into_iter().chain(rival).collect();
                    self.hear(Subject::Claim { number, replaced });
                    // A restore that asked this node before the announcement has left the name out.
                    match names::holder(&self.records, name) {
                        _ if is_overtaken => return Ok(self.give_way(name, worker)),
                        Ok(holder) if holder == Some(worker) => return Ok(number),
                        other => other.and(Err(undone())),
                    }
                }
                Ok(Err(holder)) => Ok(holder),
                Err(error) => Err(error),
            };
            match kept {
                Ok(holder) if awake_time() - began > NAME_FREED_WITHIN => {
                    break refused(format!(
                        "the name {name:?} belongs to worker {holder}; choose another, or take it \
                         over by connecting with replace=True (moorings_take_over in C)"
                    ));
                }
                Err(registry::Error::Invalid(why)) => return Err(refused(why)),
                Err(error) if awake_time() - began > ADMIT_WITHIN => {
                    let message = format!("could not claim the name {name:?}: {error}; try again");
                    break Failure::new(FailureKind::Unavailable, message);
                }
                _ => thread::sleep(RETRY_INTERVAL),
            }
        };
        // If that fails, whoever has lost the name must hear of it.
        let is_given_back = names::swap(
            &self.records,
            name,
            Some(worker),
            from.filter(|_| replace && !is_announced),
        );
        if has_taken && !is_given_back.is_ok_and(|is_done| is_done) {
            announce(from);
        }
        Err(failure)
    }

    /// Has a worker told that it was overtaken, of which a successor may know nothing. Gives its claim's number.
    fn give_way(&self, name: &str, worker: WorkerId) -> u64 {
        let others = Subject::Worker { name: name.into(), besides: Some(worker), claimant: None };
        self.inbox.send(Input::Overtaken(name.into(), worker, self.hear(others).holder));
        0
    }

    fn hear(&self, subject: Subject) -> Heard {
        self.inbox.ask(|reply| Input::Hear(subject, Asker::Thread(reply))).unwrap_or_default()
    }

    /// Sees to it that the registry can't go back to before a claim without stalling the members.
    fn make_known(
        &self,
        name: &str,
        from: Option<WorkerId>,
        by: Duration,
    ) -> Result<(), registry::Error> {
        let (reply, renewed) = mpsc::channel();
        self.inbox.send(Input::Renew(reply));
        let count = renewed.recv_timeout(by.saturating_sub(awake_time()).max(NAME_FREED_WITHIN));
        let unavailable = |why: &str| registry::Error::Unavailable(why.into());
        let count = count.map_err(|_| unavailable("no lease was renewed"))?;
        self.hear(Subject::Renewals(count, Vec::new()));
        let is_undone = from.is_some() && names::holder(&self.records, name)? == from;
        if is_undone { Err(unavailable(UNDONE)) } else { Ok(()) }
    }

    fn welcome(&self, stream: &UnixStream, newcomer: Newcomer, claim: u64) -> io::Result<()> {
        let Newcomer { cluster, worker, marks, descriptors } = newcomer;
        let heartbeat = LONGEST_HEARTBEAT.min(self.settings.heartbeat());
        let Self { carry_limit, mailbox_bytes, .. } = *self;
        let welcome =
            Welcome { cluster, worker, claim, carry_limit, mailbox_bytes, heartbeat, marks };
        let descriptors: Vec<_> =
            descriptors.iter().chain(&self.descriptors).map(AsFd::as_fd).collect();
        socket::send(stream, &framed(&Ok::<_, Failure>(welcome)), &descriptors).map(drop)
    }
}

fn has_hung_up(stream: &UnixStream) -> bool {
    let peeked = rustix::net::recv(stream, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT);
    matches!(peeked, Ok((0, _)))
}

/// The shutdown tells the loop too, if it has made a session for this socket.
fn refuse(mut stream: UnixStream, failure: Failure) -> io::Result<()> {
    let written = stream.write_all(&framed(&Err::<(), _>(failure)));
    stream.shutdown(Shutdown::Both).and(written)
}

fn framed(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::encode(message, &mut bytes);
    bytes
}
