//! The third member's side of a detour: one connection in, one out, and the bytes copied between them.
//!
//! Invariant: it only forwards. The two ends do their own handshake through it, so it has none of their
//! keys, and can do no more to their bytes than the network could.

use std::{io, sync::Arc};

use moorings_types::NodeId;
use tokio::{
    io::{BufReader, copy_buf},
    net::TcpStream,
};

use crate::{
    Shared,
    peers::Membership,
    socket::{self, STALL_LIMIT, within},
};

const BUFFER_BYTES: usize = 64 << 10;

/// Only between two members, and only for as long as both are.
pub async fn run(
    shared: Arc<Shared>,
    membership: Arc<Membership>,
    caller: TcpStream,
    (from, to): (NodeId, NodeId),
) -> Option<()> {
    let target = membership.introduced(from).and(membership.introduced(to))?;
    let (near, far) = (membership.pool(from), membership.pool(to));
    let joining = near.closed.run_until_cancelled(join(&shared, caller, &target.address));
    if let Err(error) = far.closed.run_until_cancelled(joining).await?? {
        tracing::debug!("no longer forwarding from {from} to {to}: {error}");
    }
    Some(())
}

/// No end ever closes only its own direction, so the first to close ends both.
async fn join(shared: &Shared, mut caller: TcpStream, address: &str) -> io::Result<u64> {
    let mut callee = within(STALL_LIMIT, socket::connect(shared, address)).await?;
    let ((asked, mut to_caller), (answered, mut to_callee)) = (caller.split(), callee.split());
    let [mut asked, mut answered] =
        [asked, answered].map(|half| BufReader::with_capacity(BUFFER_BYTES, half));
    tokio::select! {
        outcome = copy_buf(&mut asked, &mut to_callee) => outcome,
        outcome = copy_buf(&mut answered, &mut to_caller) => outcome,
    }
}
