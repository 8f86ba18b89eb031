//! The exchanges that happen on the node's socket.

use std::{
    env, io,
    ops::Range,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use moorings_ipc::{Hello, Operation, Purpose, VERSION, Welcome, default_socket, frame};
use moorings_shm::{Connection, Pager, awake_time, socket};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, ErrorKind, Result, Wait,
    error::{nonsense, refused},
    task,
};

const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// How long past its timeout a take-over that has been sent is awaited.
const TAKE_OVER_GRACE: Duration = Duration::from_secs(2);

const PAGED_AT_ONCE: u64 = 8 << 20;
const PAGER_WAIT: Duration = Duration::from_secs(1);

/// `$MOORINGS_NODE`. `moorings run` also gives it the names that srun and Open MPI always pass on.
pub fn address_in_environment() -> Option<PathBuf> {
    let names = ["MOORINGS_NODE", "SLURM_MOORINGS_NODE", "OMPI_MOORINGS_NODE"];
    names.into_iter().filter_map(env::var_os).find(|path| !path.is_empty()).map(Into::into)
}

/// That, or else the usual socket.
pub fn default_address() -> PathBuf {
    address_in_environment().unwrap_or_else(default_socket)
}

/// See [`moorings_ipc::path_as_typed`].
pub fn path_as_typed(path: &Path) -> Result<PathBuf> {
    moorings_ipc::path_as_typed(path).map_err(refused)
}

pub fn socket_at(address: Option<&Path>) -> Result<PathBuf> {
    path_as_typed(&address.map_or_else(default_address, Into::into))
}

/// Asks a node one question, without becoming a worker. The answer is JSON.
pub fn operate(address: Option<&Path>, operation: Operation, wait: Wait) -> Result<String> {
    Ok(greet(&socket_at(address)?, Purpose::Operate(operation), wait)?.answer)
}

pub struct Greeted<T> {
    pub connection: Arc<Connection>,
    pub answer: T,
    pub descriptors: Vec<OwnedFd>,
}

/// A take-over can't be called back once it has been sent, so it is sent only if the log has a leader.
pub(crate) fn greet_as_worker(
    address: &Path,
    name: Option<String>,
    replace: bool,
    wait: Wait,
) -> Result<Greeted<Welcome>> {
    let purpose = || Purpose::Work { name: name.clone(), replace };
    if !replace {
        return wait.outlast_node(|| greet(address, purpose(), wait));
    }
    wait.outlast_node(|| greet::<()>(address, Purpose::AwaitLeader, wait))?;
    greet(address, purpose(), wait.extended_by(TAKE_OVER_GRACE)).map_err(|error| match error.kind {
        ErrorKind::Timeout => Error::new(
            error.kind,
            "timed out, and the outcome of the take-over is unknown: the name's holder may yet lose \
             it; connect again",
        ),
        _ => error,
    })
}

pub fn greet<T: DeserializeOwned>(
    address: &Path,
    purpose: Purpose,
    wait: Wait,
) -> Result<Greeted<T>> {
    let connection = retry(address, wait, || Connection::open(address))?;
    // Anyone can make a socket under /tmp, and what a node delivers gets unpickled.
    let node = socket::peer(&*connection).map_err(|error| unreachable_node(address, &error))?;
    if !node.is_same_user() {
        let (address, uid) = (address.display(), node.uid);
        return Err(refused(format!("the node at {address} is user {uid}'s; start your own")));
    }
    let (hello, mut descriptors) = (Hello { version: VERSION, purpose }, Vec::new());
    let answer = exchange(&connection, address, &hello, &mut descriptors, wait)?;
    Ok(Greeted { connection, answer, descriptors })
}

/// See [`Welcome::pager`]. If the node does not answer, the worker brings the pages in itself.
pub(crate) fn pager(address: PathBuf, store: u64) -> Pager {
    let ask = move |bytes| {
        let (connection, mut framed) = (Connection::open(&address)?, Vec::new());
        let purpose = Purpose::BringIn { store, bytes };
        frame::encode(&Hello { version: VERSION, purpose }, &mut framed);
        socket::send(&*connection, &framed, &[])?;
        // It is in the middle of a write, so no other task may run. A signal ends a wait early.
        let deadline = awake_time() + PAGER_WAIT;
        while !connection.wait(RETRY_INTERVAL) && awake_time() < deadline {}
        connection.is_readable().then_some(()).ok_or(io::Error::from(io::ErrorKind::TimedOut))
    };
    Box::new(move |bytes: Range<u64>| {
        let mut starts = bytes.clone().step_by(PAGED_AT_ONCE as usize);
        _ = starts.try_for_each(|start| ask(start..bytes.end.min(start + PAGED_AT_ONCE)));
    })
}

/// Sends one frame, and reads its answer.
pub fn exchange<T: DeserializeOwned>(
    connection: &Connection,
    address: &Path,
    request: &impl Serialize,
    descriptors: &mut Vec<OwnedFd>,
    wait: Wait,
) -> Result<T> {
    let mut framed = Vec::new();
    frame::encode(request, &mut framed);
    let mut unsent = &framed[..];
    while !unsent.is_empty() {
        unsent = &unsent[retry(address, wait, || socket::send(connection, unsent, &[]))?..];
    }
    let (mut reader, mut piece, mut timer) =
        (frame::Reader::default(), [0; 16 << 10], wait.start());
    loop {
        match socket::receive(connection, &mut piece, descriptors) {
            Ok(0) => return Err(unreachable_node(address, &io::ErrorKind::UnexpectedEof.into())),
            Ok(len) => reader.buffer().extend_from_slice(&piece[..len]),
            Err(error) if is_passing(&error) => {
                let longest = timer.next_sleep("the node to answer")?;
                match task::is_running() {
                    true => task::sleep(longest.min(task::POLL_INTERVAL))?,
                    false => _ = connection.wait(longest),
                }
            }
            Err(error) => return Err(unreachable_node(address, &error)),
        }
        if let Some(answer) = reader.take().map_err(|_| nonsense("the node's greeting"))? {
            return answer;
        }
    }
}

fn retry<T>(address: &Path, wait: Wait, mut attempt: impl FnMut() -> io::Result<T>) -> Result<T> {
    let mut timer = wait.start();
    loop {
        match attempt() {
            Err(error) if is_passing(&error) => {
                task::sleep(timer.next_sleep("the node to answer")?.min(RETRY_INTERVAL))?;
            }
            result => return result.map_err(|error| unreachable_node(address, &error)),
        }
    }
}

fn is_passing(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted)
}

fn unreachable_node(address: &Path, error: &io::Error) -> Error {
    let address = address.to_string_lossy();
    let advice = if error.kind() == io::ErrorKind::NotFound && is_host_and_port(&address) {
        "that looks like its --listen address, which is for other nodes; a worker needs the path \
        that was given as --socket to the node on its own host"
    } else {
        "start one with `moorings up` or `moorings node`, or set MOORINGS_NODE to the socket of \
        one that is running"
    };
    let message = format!("could not connect to a node at {address} ({error}); {advice}");
    Error::new(ErrorKind::Unavailable, message)
}

fn is_host_and_port(address: &str) -> bool {
    !address.starts_with(['/', '.'])
        && address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok())
}
