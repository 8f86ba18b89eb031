//! Short values whose pages a real socket has, and which share a huge page with others.

use std::{
    io::Read,
    net::{TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use moorings_shm::{Blob, Room, Store, store::PageLoan};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

const LEN: usize = 512 << 10;
/// It fits in any socket.
const SENT: usize = 8 << 10;
const ARRAY: u8 = 1;
const SECRET: u8 = 2;

fn filled(store: &Store, byte: u8) -> Blob {
    let mut room = store.allocate(LEN as u64, Room::Saved).unwrap();
    room.as_mut_slice().fill(byte);
    room.freeze()
}

/// Four that fill one page, which is huge if the kernel can do that.
fn neighbours() -> (Store, [Blob; 4]) {
    let store = Store::new(16 << 20).unwrap();
    store.allocate(2 << 20, Room::Saved).unwrap().prefaulter().prefault(0..2 << 20);
    let blobs = [ARRAY; 4].map(|byte| filled(&store, byte));
    assert!(blobs.iter().all(|blob| blob.offset() < 2 << 20));
    (store, blobs)
}

/// Gives the end at which the blob's first bytes lie unread.
fn lend(blob: &Blob) -> (PageLoan, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (loan, far) = (blob.prefix(blob.len()).lend_pages(), listener.accept().unwrap().0);
    let (file, mut offset) = loan.place_of(0);
    assert_eq!(rustix::fs::sendfile(&near, file, Some(&mut offset), SENT), Ok(SENT));
    (loan, far)
}

fn read_all(mut far: TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    assert_eq!(far.read_to_end(&mut bytes).unwrap(), SENT);
    bytes
}

#[track_caller]
fn eventually(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(20);
    while !condition() {
        assert!(Instant::now() < deadline, "it never happened");
        thread::sleep(Duration::from_millis(2));
    }
}

/// Waits until a secret has been written at this place.
fn retake(store: &Store, place: u64) {
    eventually(|| {
        let all = [SECRET; 12].map(|byte| filled(store, byte));
        all.iter().any(|blob| (blob.offset()..blob.offset() + blob.len()).contains(&place))
    });
}

#[test]
fn a_loan_that_is_never_ended_gives_its_room_back_and_shows_no_other_value() {
    // A packet that is read on another core than sent it is freed only with that one's next.
    let mut this_core = CpuSet::new();
    this_core.set(sched_getcpu());
    sched_setaffinity(None, &this_core).unwrap();
    for is_dropped in [true, false] {
        let (store, [first, lent, third, fourth]) = neighbours();
        let ((loan, far), place) = (lend(&lent), lent.offset());
        let _kept_by_a_stalled_connection = (!is_dropped).then_some(loan);
        drop(lent);
        eventually(|| {
            let mut first_byte = [ARRAY];
            rustix::io::pread(&store, &mut first_byte, place).unwrap();
            first_byte == [0]
        });
        // The store sees to such stretches in turn, so it is done with that one when it is done with this.
        let later = filled(&store, ARRAY);
        drop((later.prefix(0).lend_pages(), later));
        eventually(|| store.usage().used == 3 * LEN as u64 && store.usage().warm >= LEN as u64);

        let secrets = [SECRET; 8].map(|byte| filled(&store, byte));
        assert!(!read_all(far).contains(&SECRET));
        assert!([first, third, fourth].iter().all(|blob| blob.as_slice() == [ARRAY; LEN]));
        assert!(secrets.iter().all(|blob| blob.as_slice() == [SECRET; LEN]));

        drop(secrets);
        retake(&store, place);
    }
}

#[test]
fn a_huge_page_with_no_value_left_comes_back_from_sockets_that_are_never_read() {
    let (store, blobs) = neighbours();
    let places = [blobs[1].offset(), blobs[2].offset()];
    let unread = [lend(&blobs[1]).1, lend(&blobs[2]).1];
    drop(blobs);
    places.into_iter().for_each(|place| retake(&store, place));
    assert!(unread.into_iter().all(|far| !read_all(far).contains(&SECRET)));
}

#[test]
fn bytes_on_their_way_outlive_their_value_but_take_no_room_and_leave_its_pages_warm() {
    let (store, [_first, lent, _third, _fourth]) = neighbours();
    let ((loan, far), place) = (lend(&lent), lent.offset());
    drop(lent);
    assert_eq!(store.usage().used, 3 * LEN as u64);
    let _secret = filled(&store, SECRET);
    assert_eq!(read_all(far), [ARRAY; SENT]);
    loan.end();
    let mut next = store.allocate(LEN as u64, Room::Warm).unwrap();
    assert_eq!((next.offset(), store.usage().used), (place, 5 * LEN as u64));
    assert!(next.as_mut_slice() == [ARRAY; LEN]);
}
