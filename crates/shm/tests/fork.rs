//! What a forked child can and can't do with the memory and the socket that it inherits.

#![allow(unsafe_code)]

use std::{
    io::{Read, Write},
    os::unix::net::{UnixListener, UnixStream},
    sync::Arc,
    time::Duration,
};

use moorings_shm::{Arena, Connection, page_bytes, sums};
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};

fn arena() -> Arc<Arena> {
    let file = memfd_create("arena", MemfdFlags::CLOEXEC).unwrap();
    ftruncate(&file, 1 << 20).unwrap();
    Arc::new(Arena::open(file).unwrap())
}

/// Runs `child` in a fork, and then `parent` while that process is still alive.
fn forked(child: impl FnOnce(), parent: impl FnOnce()) {
    let (mut ours, mut theirs) = UnixStream::pair().unwrap();
    // SAFETY: the child takes no lock, and leaves without running any destructor.
    let pid = unsafe { libc::fork() };
    if pid == 0 {
        drop(ours);
        child();
        let _ = theirs.write(&[0]).and_then(|_| theirs.read(&mut [0]));
        // SAFETY: always safe.
        unsafe { libc::_exit(0) };
    }
    drop(theirs);
    ours.read_exact(&mut [0]).expect("the child should survive");
    parent();
    ours.write_all(&[0]).unwrap();
    // SAFETY: a null status is allowed.
    unsafe { libc::waitpid(pid, std::ptr::null_mut(), 0) };
}

#[test]
fn a_long_write_is_shown_in_steps_whose_sums_are_the_whole_values() {
    let file = memfd_create("arena", MemfdFlags::CLOEXEC).unwrap();
    let bytes: Vec<u8> = (0..2_500_000_u32).map(|at| (at % 251) as u8 + 1).collect();
    // It crosses a huge page's edge, and ends in one that the file cuts short.
    let (offset, len) = (2_000_003, bytes.len() as u64);
    ftruncate(&file, (offset + len + 1).next_multiple_of(page_bytes() as u64)).unwrap();
    let (arena, mut running, mut steps) = (Arena::open(file).unwrap(), sums::Running::default(), 0);
    let on_written = |so_far: &[u8]| {
        assert!(bytes.starts_with(so_far));
        running.catch_up(so_far);
        steps += 1;
    };
    arena.write(offset, &[&bytes[..7], &bytes[7..300_000], &bytes[300_000..]], on_written).unwrap();
    assert!(arena.bytes(offset - 1, len + 2).unwrap() == [&[0], &bytes[..], &[0]].concat());
    let sums: Vec<u64> = bytes.chunks(sums::CHUNK_BYTES).map(sums::of_chunk).collect();
    assert_eq!((running.sums(), steps), (sums, 10));
}

#[test]
fn a_write_touches_only_its_own_bytes() {
    let (arena, page) = (arena(), page_bytes() as u64);
    arena.write(page - 2, &[b"ti", b"", b"de"], |_| ()).unwrap();
    assert_eq!(arena.bytes(page - 3, 6).unwrap(), b"\0tide\0");
    assert!(arena.write((1 << 20) - 1, &[b"far"], |_| ()).is_err());
    assert!(arena.bytes(u64::MAX, 2).is_none());
}

#[test]
fn a_window_starts_as_zeros_and_stops_writing_through_once_detached() {
    let arena = arena();
    arena.write(0, &[b"old"], |_| ()).unwrap();
    let mut window = arena.window(0, page_bytes()).unwrap();
    window.bytes_mut()[0] = 1;
    window.detach().unwrap();
    window.bytes_mut()[1] = 2;
    assert_eq!(window.bytes_mut()[..3], [1, 2, 0]);
    assert_eq!(arena.bytes(0, 3).unwrap(), [1, 0, 0]);
}

#[test]
fn a_child_cannot_write_through_its_parents_window() {
    let arena = arena();
    let mut window = arena.window(0, page_bytes()).unwrap();
    forked(|| window.bytes_mut()[0] = 9, || ());
    window.bytes_mut()[1] = 1;
    assert_eq!(arena.bytes(0, 2).unwrap(), [0, 1]);
}

#[test]
fn a_child_does_not_keep_its_parents_socket_open() {
    let path = std::env::temp_dir().join(format!("moorings-fork-{}", std::process::id()));
    let listener = UnixListener::bind(&path).unwrap();
    let connection = Connection::open(&path).unwrap();
    std::fs::remove_file(path).unwrap();
    let (mut node, _) = listener.accept().unwrap();
    node.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    forked(
        || (),
        || {
            drop(connection);
            assert_eq!(node.read(&mut [0]).unwrap(), 0);
        },
    );
}
