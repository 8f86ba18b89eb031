//! What a forked child can and can't do with the memory and the socket that it inherits.

#![allow(unsafe_code)]

use std::{
    io::{Read, Write},
    os::unix::net::{UnixListener, UnixStream},
    sync::Arc,
    time::Duration,
};

use moorings_shm::{Arena, Connection, Writable, fork::is_main_thread, page_bytes, sums};
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};

fn arena() -> Arc<Arena> {
    let file = memfd_create("arena", MemfdFlags::CLOEXEC).unwrap();
    ftruncate(&file, 1 << 20).unwrap();
    Arc::new(Arena::open(file).unwrap())
}

fn room(arena: &Arc<Arena>, offset: u64, len: u64) -> Option<Writable<()>> {
    // SAFETY: each test has its own file, and uses one stretch at a time.
    unsafe { arena.clone().writable(offset, len, ()) }
}

fn copy_of(arena: &Arc<Arena>, offset: u64, len: u64) -> Option<Vec<u8>> {
    // SAFETY: as above, and this one ends here.
    unsafe { arena.clone().readable(offset, len, ()) }.map(|bytes| bytes.to_vec())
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
    let arena = Arc::new(Arena::open(file).unwrap());
    let mut found = Vec::new();
    let on_written = |so_far: &[u8]| {
        assert!(bytes.starts_with(so_far));
        found.extend(so_far.chunks(sums::PIECE_BYTES).last().map(sums::plain));
    };
    let parts = [&bytes[..7], &bytes[7..300_000], &bytes[300_000..]];
    room(&arena, offset, len).unwrap().whole().0.write(&parts, on_written).unwrap();
    assert!(copy_of(&arena, offset - 1, len + 2).unwrap() == [&[0], &bytes[..], &[0]].concat());
    let sums: Vec<u64> = bytes.chunks(sums::PIECE_BYTES).map(sums::plain).collect();
    assert_eq!((found.len(), found), (10, sums));
}

#[test]
fn a_write_touches_only_its_own_bytes() {
    let (arena, page) = (arena(), page_bytes() as u64);
    room(&arena, page - 2, 4).unwrap().whole().0.write(&[b"ti", b"", b"de"], |_| ()).unwrap();
    assert_eq!(copy_of(&arena, page - 3, 6).unwrap(), b"\0tide\0");
    assert!(room(&arena, (1 << 20) - 1, 3).is_none());
    assert!(copy_of(&arena, u64::MAX, 2).is_none());
}

#[test]
fn the_pieces_of_a_room_cover_it_and_do_not_overlap() {
    let arena = arena();
    let mut room = room(&arena, 1, 9).unwrap().truncate(8).unwrap();
    std::thread::scope(|scope| {
        for (piece, part) in room.whole().0.split(3).zip(b"springs!".chunks(3)) {
            scope.spawn(move || piece.write(&[part], |_| ()).unwrap());
        }
    });
    assert!(room.truncate(9).is_none());
    assert_eq!(copy_of(&arena, 0, 10).unwrap(), b"\0springs!\0");
}

#[test]
#[should_panic = "don't fit"]
fn a_write_cannot_run_past_its_piece() {
    let mut room = room(&arena(), 0, 8).unwrap();
    _ = room.whole().0.split(3).last().unwrap().write(&[b"ebb"], |_| ());
}

#[test]
fn a_window_starts_as_zeros_and_stops_writing_through_once_sealed() {
    let arena = arena();
    room(&arena, 0, 3).unwrap().whole().0.write(&[b"old"], |_| ()).unwrap();
    let mut window = room(&arena, 0, page_bytes() as u64).unwrap().into_window().unwrap();
    window.bytes_mut()[0] = 1;
    window.seal(|_| ()).unwrap();
    window.bytes_mut()[1] = 2;
    assert_eq!(window.bytes_mut()[..3], [1, 2, 0]);
    assert_eq!(copy_of(&arena, 0, 3).unwrap(), [1, 0, 0]);
}

#[test]
fn a_child_cannot_write_through_its_parents_window() {
    let arena = arena();
    let mut window = room(&arena, 0, page_bytes() as u64).unwrap().into_window().unwrap();
    forked(|| window.bytes_mut()[0] = 9, || ());
    window.bytes_mut()[1] = 1;
    window.seal(|_| ()).unwrap();
    assert_eq!(copy_of(&arena, 0, 2).unwrap(), [0, 1]);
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

#[test]
fn a_socket_is_made_private() {
    let path = std::env::temp_dir().join(format!("moorings-private-{}", std::process::id()));
    let _listener = moorings_shm::socket::listen_privately(&path).unwrap();
    let mode = rustix::fs::stat(&path).unwrap().st_mode;
    std::fs::remove_file(path).unwrap();
    assert_eq!(mode & 0o777, 0o600);
}

#[test]
fn a_thread_that_forks_is_the_main_one_in_the_child_alone() {
    let fork_and_ask = || {
        assert!(!is_main_thread());
        let child = || {
            if !is_main_thread() {
                // SAFETY: always safe.
                unsafe { libc::_exit(1) };
            }
        };
        forked(child, || assert!(!is_main_thread()));
    };
    std::thread::spawn(fork_and_ask).join().unwrap();
}
