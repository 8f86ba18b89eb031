//! The third member's side of a detour: one connection in, one out, and the bytes copied between them.
//!
//! Invariant: it only forwards. The two ends do their own handshake through it, so it has none of their
//! keys, and can do no more to their bytes than the network could.
//!
//! A third's work grows with the square of the cluster, and its own must go on. So a quarter of its open
//! files is not for forwarding. At that mark, a new connection takes the place of ones that are quiet, or
//! is refused. To the ends either is a broken connection, and they dial again.

use std::{
    fs, io,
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
    crew::BUSY_BYTES,
    handshake::Failure,
    lock,
    peers::Membership,
    socket::{self, STALL_LIMIT, within},
};

const BUFFER_BYTES: usize = 64 << 10;

/// A pull's connection that is quiet for this long is probably only waiting in its pool.
const QUIET: Duration = Duration::from_millis(100);
const FILES_OF_A_JOINT: usize = 2;

/// All the connections that this node forwards.
#[derive(Default)]
pub struct Forwarded(Mutex<Vec<Weak<Joint>>>);

struct Joint {
    is_link: bool,
    /// The higher of its two descriptors.
    number: usize,
    moved_at: Mutex<Instant>,
    closed: CancellationToken,
}

impl Forwarded {
    /// `None` if there are too few files, and no connection is quiet enough to give its own up.
    fn add(&self, is_link: bool, number: usize) -> Option<Arc<Joint>> {
        let mut all = lock(&self.0);
        all.retain(|joint| joint.strong_count() > 0);
        let joints = Vec::from_iter(all.iter().filter_map(Weak::upgrade));
        let excess = files_beyond_the_mark(&joints, number);
        // One more than it takes, so that the node's own files can grow.
        if excess > 0 && !close_quietest(&joints, excess.div_ceil(FILES_OF_A_JOINT) + 1) {
            return None;
        }
        let (moved_at, closed) = (Mutex::new(Instant::now()), CancellationToken::new());
        let joint = Arc::new(Joint { is_link, number, moved_at, closed });
        all.push(Arc::downgrade(&joint));
        Some(joint)
    }
}

/// The kernel gives out the lowest number that is free, so the files need counting only once a number
/// has passed the mark. A low number proves nothing after that, since it may only fill a gap.
fn files_beyond_the_mark(joints: &[Arc<Joint>], newest: usize) -> usize {
    let mark = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |most| most as usize / 4 * 3);
    let highest = joints.iter().map(|joint| joint.number).fold(newest, usize::max);
    if highest < mark {
        return 0;
    }
    let open = fs::read_dir("/proc/self/fd").map_or(highest + 1, Iterator::count);
    let closing = joints.iter().filter(|joint| joint.closed.is_cancelled()).count();
    open.saturating_sub(mark + closing * FILES_OF_A_JOINT)
}

/// Says whether there was any. A link goes last, since its ends take its loss for a sign of trouble.
fn close_quietest(joints: &[Arc<Joint>], count: usize) -> bool {
    let open = joints.iter().filter(|joint| !joint.closed.is_cancelled());
    let timed = open.map(|joint| (joint, *lock(&joint.moved_at)));
    let mut quiet = Vec::from_iter(timed.filter(|(_, moved_at)| moved_at.elapsed() >= QUIET));
    quiet.sort_unstable_by_key(|&(joint, moved_at)| (joint.is_link, moved_at));
    quiet.iter().take(count).for_each(|(joint, _)| joint.closed.cancel());
    !quiet.is_empty()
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
    let (for_joint, filled) = (shared.clone(), CancellationToken::new());
    let is_filled = filled.clone().cancelled_owned();
    let mut forwarding = Box::pin(async move {
        let joining = join(&for_joint, caller, &target.address, is_link, filled);
        let joining = far.closed.run_until_cancelled(near.closed.run_until_cancelled(joining));
        if let Some(Some(Err(error))) = joining.await {
            tracing::debug!("no longer forwarding from {from} to {to}: {error}");
        }
    });
    // Most are probes, which must not start a thread on every member whenever some host is silent.
    tokio::select! {
        () = &mut forwarding => {}
        () = is_filled => drop(shared.helpers.spawn(BUSY_BYTES, forwarding)),
    }
    Some(())
}

/// No end ever closes only its own direction, so the first to close ends both. `filled` is set off by the
/// first read that fills a buffer.
async fn join(
    shared: &Shared,
    mut caller: TcpStream,
    address: &str,
    is_link: bool,
    filled: CancellationToken,
) -> io::Result<()> {
    let mut callee = within(STALL_LIMIT, socket::connect(shared, address)).await?;
    let number = caller.as_raw_fd().max(callee.as_raw_fd()) as usize;
    let Some(joint) = shared.forwarded.add(is_link, number) else {
        shared.complaints.make(address, &Failure::TooManyForwarded);
        return Ok(());
    };
    let ((asked, to_caller), (answered, to_callee)) = (caller.split(), callee.split());
    tokio::select! {
        outcome = joint.copy(asked, to_callee, &filled) => outcome,
        outcome = joint.copy(answered, to_caller, &filled) => outcome,
        () = joint.closed.cancelled() => Ok(()),
    }
}

impl Joint {
    async fn copy(
        &self,
        mut from: ReadHalf<'_>,
        mut to: WriteHalf<'_>,
        filled: &CancellationToken,
    ) -> io::Result<()> {
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        while from.read_buf(&mut buffer).await? > 0 {
            *lock(&self.moved_at) = Instant::now();
            if buffer.len() == BUFFER_BYTES {
                filled.cancel();
            }
            to.write_all(&buffer).await?;
            buffer.clear();
        }
        Ok(())
    }
}
