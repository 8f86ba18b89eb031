//! A small process that outlives its node, and frees all that the node had not lent.
//!
//! Workers free a dead node's memory too (`arena_lock.rs`), but only if all of them run. The janitor
//! needs none. It frees a page only once the node's own mark has gone, and with it all of its threads,
//! and only if no row of the table of pins covers that page whose marks any process still has.
//! A dead node lends no more, and a worker takes a mark only while it has the one before, so what is
//! found unused stays so.
//!
//! A worker that runs does the same, in case the janitor was killed too, and first clears the rows that
//! it has done with.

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
    pin_table::{self, Lent},
    socket,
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
    socket::send(&socket, &[0], &[arena.fd()?, pins.as_fd()])?;
    pins.set_nodes_mark(numbers.start);
    Ok(Lifeline { _socket: socket, _mark: mark })
}

/// Returns when the node has ended, and no process has any of its memory.
pub fn run(mut socket: UnixStream) -> io::Result<()> {
    // So that whoever kills nodes by name spares it.
    rustix::thread::set_name(c"janitor")?;
    let mut files = Vec::new();
    socket::receive(&socket, &mut [0], &mut files)?;
    let [arena, table]: [OwnedFd; 2] =
        files.try_into().map_err(|_| io::Error::other("only a node can start its janitor"))?;
    socket.read_to_end(&mut Vec::new())?;
    let mut kept = loop {
        match pin_table::read(table.as_fd(), |_| false)? {
            Some(lent) => break by_marks(lent),
            None => thread::sleep(LOOK_INTERVAL / 10),
        }
    };
    let mut count = None;
    loop {
        kept.retain(|numbers, _| is_any_held(table.as_fd(), numbers));
        if count.replace(kept.len()) != Some(kept.len()) {
            free_all_but(arena.as_fd(), kept.values().flatten().cloned().collect())?;
        }
        if kept.is_empty() {
            return Ok(());
        }
        thread::sleep(LOOK_INTERVAL);
    }
}

/// What a worker needs to do the janitor's work, and the state of its mark at one moment.
pub struct Leftovers {
    pub(crate) table: Opened,
    pub(crate) numbers: Range<u64>,
    pub(crate) is_passed_on: bool,
}

impl Leftovers {
    /// `own` covers all that the worker had at that moment, and it can get no more. So it covers what
    /// any child that is forked later has, and an earlier child has one of its marks.
    pub(crate) fn free(&self, arena: BorrowedFd, own: &[Range<u64>]) -> io::Result<()> {
        let (table, mut own) = (self.table.fd()?, own.to_vec());
        own.sort_unstable_by_key(|stretch| stretch.start);
        // Each now ends where the furthest so far does.
        (1..own.len()).for_each(|index| own[index].end = own[index].end.max(own[index - 1].end));
        let is_in_use = |stretch: &Range<u64>| {
            let before = own.partition_point(|own| own.start < stretch.end);
            own[..before].last().is_some_and(|own| own.end > stretch.start)
        };
        let mut held = HashMap::new();
        let mut has_child_since = |first: u64| {
            let earlier = first..self.numbers.start;
            *held
                .entry(first)
                .or_insert_with(|| !earlier.is_empty() && is_any_held(table, &earlier))
        };
        let is_spare = |lent: &Lent| {
            lent.marks.end == self.numbers.end
                && !self.is_passed_on
                && !is_in_use(&lent.stretch)
                && !has_child_since(lent.marks.start)
        };
        let Some(lent) = pin_table::read(table, is_spare)? else { return Ok(()) };
        let kept = by_marks(lent).into_iter().filter(|(marks, _)| is_any_held(table, marks));
        free_all_but(arena, kept.flat_map(|(_, pages)| pages).collect())
    }
}

fn by_marks(lent: Vec<Lent>) -> HashMap<Range<u64>, Vec<Range<u64>>> {
    let mut pages = HashMap::<_, Vec<_>>::new();
    for Lent { marks, stretch } in lent {
        pages.entry(marks).or_default().push(pages_of(stretch));
    }
    pages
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
