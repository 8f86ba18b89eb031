//! The third member's side of a detour: one connection in, one out, and the bytes copied between them.
//!
//! Invariant: it only forwards. The two ends do their own handshake through it, so it has none of their
//! keys, and can do no more to their bytes than the network could.
//!
//! A third's work grows with the square of the cluster, and its own must go on. So a quarter of its open
//! files is not for forwarding. At that mark, a new connection takes the place of ones that are quiet, or
//! is refused. To the ends either is a broken connection, and they dial again.

use std::{
    io,
    os::fd::AsRawFd,
    sync::{Arc, Mutex, Weak},
    time::{Duration, Instant},
};

use moorings_types::NodeId;
use rustix::process::{Resource, getrlimit};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
};
use tokio_util::sync::CancellationToken;

use crate::{
    Shared,
    handshake::Failure,
    lock,
    peers::Membership,
    socket::{self, STALL_LIMIT, within},
};

const BUFFER_BYTES: usize = 64 << 10;

/// A pull's connection that is quiet for this long is probably only waiting in its pool.
const QUIET: Duration = Duration::from_millis(100);
/// One more than come, so that the node's own files can grow.
const CLOSED_FOR_EACH_NEW: usize = 2;

/// All the connections that this node forwards.
#[derive(Default)]
pub struct Forwarded(Mutex<Vec<Weak<Joint>>>);

struct Joint {
    is_link: bool,
    moved_at: Mutex<Instant>,
    closed: CancellationToken,
}

impl Forwarded {
    fn add(&self, is_link: bool) -> Arc<Joint> {
        let (moved_at, closed) = (Mutex::new(Instant::now()), CancellationToken::new());
        let (joint, mut all) = (Arc::new(Joint { is_link, moved_at, closed }), lock(&self.0));
        all.retain(|joint| joint.strong_count() > 0);
        all.push(Arc::downgrade(&joint));
        joint
    }

    /// Says whether there was any. A link goes last, since its ends take its loss for a sign of trouble.
    fn close_quietest(&self) -> bool {
        let all = Vec::from_iter(lock(&self.0).iter().filter_map(Weak::upgrade));
        let open = all.iter().filter(|joint| !joint.closed.is_cancelled());
        let timed = open.map(|joint| (joint, *lock(&joint.moved_at)));
        let mut quiet = Vec::from_iter(timed.filter(|(_, moved_at)| moved_at.elapsed() >= QUIET));
        quiet.sort_unstable_by_key(|&(joint, moved_at)| (joint.is_link, moved_at));
        quiet.iter().take(CLOSED_FOR_EACH_NEW).for_each(|(joint, _)| joint.closed.cancel());
        !quiet.is_empty()
    }
}

/// Only between two members, and only for as long as both are.
pub async fn run(
    shared: Arc<Shared>,
    membership: Arc<Membership>,
    caller: TcpStream,
    (from, to): (NodeId, NodeId),
    is_link: bool,
) -> Option<()> {
    let target = membership.introduced(from).and(membership.introduced(to))?;
    let (near, far) = (membership.pool(from), membership.pool(to));
    let joining = near.closed.run_until_cancelled(join(&shared, caller, &target.address, is_link));
    if let Err(error) = far.closed.run_until_cancelled(joining).await?? {
        tracing::debug!("no longer forwarding from {from} to {to}: {error}");
    }
    Some(())
}

/// No end ever closes only its own direction, so the first to close ends both.
async fn join(
    shared: &Shared,
    mut caller: TcpStream,
    address: &str,
    is_link: bool,
) -> io::Result<()> {
    let mut callee = within(STALL_LIMIT, socket::connect(shared, address)).await?;
    let is_short_of_files = is_beyond_the_mark(&caller) || is_beyond_the_mark(&callee);
    if is_short_of_files && !shared.forwarded.close_quietest() {
        shared.complaints.make(address, &Failure::TooManyForwarded);
        return Ok(());
    }
    let joint = shared.forwarded.add(is_link);
    let ((asked, to_caller), (answered, to_callee)) = (caller.split(), callee.split());
    tokio::select! {
        outcome = joint.copy(asked, to_callee) => outcome,
        outcome = joint.copy(answered, to_caller) => outcome,
        () = joint.closed.cancelled() => Ok(()),
    }
}

/// The kernel gives out the lowest number that is free, so all below a new one are in use.
fn is_beyond_the_mark(new: &TcpStream) -> bool {
    getrlimit(Resource::Nofile).current.is_some_and(|most| new.as_raw_fd() as u64 >= most / 4 * 3)
}

impl Joint {
    async fn copy(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        while from.read_buf(&mut buffer).await? > 0 {
            *lock(&self.moved_at) = Instant::now();
            to.write_all(&buffer).await?;
            buffer.clear();
        }
        Ok(())
    }
}
