//! A small process that outlives its node, and frees all that the node had not lent.
//!
//! Workers free a dead node's memory too (`arena_lock.rs`), but only if all of them run. The janitor
//! needs none. It frees a page only once the node's own mark has gone, and with it all of its threads,
//! and only if no row of the table of pins covers that page whose marks any process still has.
//! A dead node lends no more, and a worker takes a mark only while it has the one before, so what is
//! found unused stays so.

use std::{
    collections::HashMap,
    io::{self, Read},
    ops::Range,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::net::UnixStream,
    },
    thread,
    time::Duration,
};

use rustix::fs::{FallocateFlags, fallocate, fstat};

use crate::{
    Mark, Marks, PinTable, Store,
    arena_lock::pages_of,
    descriptors::{Access, Opened},
    marks::is_any_held,
    pin_table, socket,
};

const LOOK_INTERVAL: Duration = Duration::from_millis(200);

/// The node's side. The janitor begins when this is dropped, so that must be with the node's process.
pub struct Lifeline {
    _socket: UnixStream,
    _mark: Mark,
}

/// Gives the janitor at the other end of the socket all that it will need.
pub fn brief(
    socket: UnixStream,
    store: &Store,
    marks: &mut Marks,
    pins: &PinTable,
) -> io::Result<Lifeline> {
    let (file, numbers) = marks.issue()?;
    let mark = Mark::first(file, numbers.clone())?;
    // The node's own opening has a lock, which would keep the workers from freeing anything.
    let arena = Opened::anew(store.as_fd(), Access::ReadWrite)?;
    let files = [arena.fd()?, marks.as_fd(), pins.as_fd()];
    socket::send(&socket, &numbers.start.to_ne_bytes(), &files)?;
    Ok(Lifeline { _socket: socket, _mark: mark })
}

/// Returns when the node has ended, and no process has any of its memory.
pub fn run(mut socket: UnixStream) -> io::Result<()> {
    // So that whoever kills nodes by name spares it.
    rustix::thread::set_name(c"janitor")?;
    let (mut number, mut files) = ([0; 8], Vec::new());
    socket::receive(&socket, &mut number, &mut files)?;
    let [arena, marks, pins]: [OwnedFd; 3] =
        files.try_into().map_err(|_| io::Error::other("only a node can start its janitor"))?;
    socket.read_to_end(&mut Vec::new())?;
    let nodes_mark = u64::from_ne_bytes(number);
    while is_any_held(marks.as_fd(), &(nodes_mark..nodes_mark + 1)) {
        thread::sleep(LOOK_INTERVAL / 10);
    }
    let mut kept = HashMap::<_, Vec<_>>::new();
    for lent in pin_table::read(pins.as_fd())? {
        kept.entry(lent.marks).or_default().push(pages_of(lent.stretch));
    }
    let mut count = None;
    loop {
        kept.retain(|numbers, _| is_any_held(marks.as_fd(), numbers));
        if count.replace(kept.len()) != Some(kept.len()) {
            free_all_but(arena.as_fd(), kept.values().flatten().cloned().collect())?;
        }
        if kept.is_empty() {
            return Ok(());
        }
        thread::sleep(LOOK_INTERVAL);
    }
}

fn free_all_but(arena: BorrowedFd, mut kept: Vec<Range<u64>>) -> io::Result<()> {
    let (mut kept_until, len) = (0, fstat(arena)?.st_size as u64);
    kept.sort_unstable_by_key(|pages| pages.start);
    for pages in kept.into_iter().chain(std::iter::once(len..len)) {
        if kept_until < pages.start {
            let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            rustix::io::retry_on_intr(|| {
                fallocate(arena, mode, kept_until, pages.start - kept_until)
            })?;
        }
        kept_until = kept_until.max(pages.end);
    }
    Ok(())
}
