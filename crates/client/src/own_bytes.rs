//! A rank's side of the PROTOTYPE in [`moorings_shm::lines`], which says what is unsafe.

use std::{cell::RefCell, io, ops::Range, sync::Arc};

use moorings_ipc::{Call, Loaned, Outcome, Request};
use moorings_shm::{
    lines::{self, GIVEN, Hatch, LENT, Line, SERVED, WANTED},
    sums::{self, KeyedSum, PIECE_BYTES, Sum},
    trial::{mark, on},
};
use moorings_types::{self as protocol, CallId, NodeId, ValueId};
use rustc_hash::FxHashMap;

use crate::{
    Buffer, Description, Handle, Result, Value, Wait, Worker,
    copy::{Room, no_memory, total_len},
    put::Place,
    session::{Pending, Session, Step},
};

#[derive(Default)]
struct Own {
    lines: FxHashMap<(NodeId, u64), Line>,
    hatch: Option<Hatch>,
    last_put: Option<LastPut>,
    /// The call for the next put's room.
    spare: Option<CallId>,
}

struct LastPut {
    value: ValueId,
    backup: NodeId,
    sums: Vec<KeyedSum>,
    room: Option<Room>,
}

thread_local! {
    static OWN: RefCell<Own> = RefCell::default();
}

fn writes() -> bool {
    on("write") && !on("bynode")
}

/// A line on which anything has failed is closed.
fn on_line<T>(
    session: &Session,
    key @ (node, kind): (NodeId, u64),
    work: impl FnOnce(&Line) -> io::Result<T>,
) -> io::Result<T> {
    let me = session.welcome.worker;
    let dial = || Line::dial(node.0, [kind, me.node.0.into(), me.index.into()]);
    let line = OWN.with_borrow_mut(|own| own.lines.remove(&key)).map_or_else(dial, Ok)?;
    work(&line).inspect(|_| _ = OWN.with_borrow_mut(|own| own.lines.insert(key, line)))
}

/// Copies an array in, and with `write` gives each piece to the backup while it is in the cache.
/// False if the node has named no backup, and the copy is still to be made.
pub(crate) fn copy_and_write(
    session: &Session,
    put: CallId,
    room: &mut Room,
    parts: &[&[u8]],
    tell: &dyn Fn(Range<u64>, Option<Sum>),
) -> Result<bool> {
    let Some((value, backup)) = session.notices().backups.remove(&put) else { return Ok(false) };
    let (len, writes, mut sums) = (total_len(parts), writes(), Vec::new());
    let (file, offset) = room.place().map_err(no_memory)?;
    let mut copy = |line: Option<&Line>| {
        let mut sent = line.map_or(Ok(()), |it| it.send_header([GIVEN, value.to_bits(), len]));
        let written = room.whole().0.write(parts, |so_far| {
            let (start, end) = (sums.len() * PIECE_BYTES, so_far.len() as u64);
            sums.push(sums::keyed(&so_far[start..]));
            // The node has no use for the pieces of a value that the rank sends, so it sleeps on.
            let told = if line.is_none() { sums.len() - 1 } else { usize::from(end < len) << 20 };
            for (index, sum) in sums.iter().enumerate().skip(told) {
                tell(0..len.min(((index + 1) * PIECE_BYTES) as u64), Some(Sum::Keyed(*sum)));
            }
            if let Some(line) = line.filter(|_| sent.is_ok()) {
                let place = (file, offset + start as u64);
                sent = line.send_piece(&so_far[start..], &sums[sums.len() - 1..], place);
            }
        });
        (written, sent)
    };
    let mut written = None;
    if writes {
        _ = on_line(session, (backup, SERVED), |line| {
            let (outcome, sent) = copy(Some(line));
            written = Some(outcome);
            sent
        });
    }
    written.unwrap_or_else(|| copy(None).0).map_err(no_memory)?;
    note_put(LastPut { value, backup, sums, room: None });
    Ok(true)
}

/// With `ahead`, a put of an array into room that was asked for during the last.
pub(crate) fn put_ahead<'a>(
    session: &'a Arc<Session>,
    put: CallId,
    value: Value,
    wait: Wait,
) -> Result<Option<(Place, Pending<'a>)>> {
    let len = total_len(value.parts);
    let is_array = matches!(Description::from_meta(value.meta), Ok(Description::Array { .. }));
    if !(on("ahead") && is_array && lines::BYTES.contains(&len) && value.to.is_empty()) {
        return Ok(None);
    }
    let ask = || session.start(|| Ok(Call::Allocate { len }));
    let spare = OWN.with_borrow_mut(|own| own.spare.take()).map(|call| Ok(session.pending(call)));
    mark(0, 0, len);
    let Outcome::Pinned(pin) = spare.unwrap_or_else(ask)?.finish("room", wait)? else {
        return Ok(None);
    };
    let Some(mut room) = Some(session.lend_room(pin)?).filter(|_| pin.len == len) else {
        return Ok(None);
    };
    mark(1, 0, len);
    let tell = |end, sum, is_urgent| {
        session.tell(&Request::Written { pin: pin.id, bytes: 0..end, sum }, is_urgent)
    };
    session.tell(&Request::AllowInClear(pin.id), false);
    tell(0, None, false);
    let call = Call::Put { pin: pin.id, site: value.site.into(), to: Vec::new() };
    let (saving, writes, mut sums) = (session.start_as(put, || Ok(call))?, writes(), Vec::new());
    let written = room.whole().0.write(value.parts, |so_far| {
        let (sum, end) = (sums::keyed(&so_far[sums.len() * PIECE_BYTES..]), so_far.len() as u64);
        sums.push(sum);
        if !writes {
            tell(end, Some(Sum::Keyed(sum)), end == len);
        }
    });
    written.map_err(no_memory)?;
    let named = (writes || lines::has_a_second_leg(len)).then(|| {
        session.wait_for("a backup", wait.for_at_most(lines::PATIENCE), || {
            let named = session.notices().backups.remove(&put);
            Ok(named.map_or(Step::Await(session.shared.notice_signal()), Step::Ready))
        })
    });
    for (end, sum) in (PIECE_BYTES as u64..).step_by(PIECE_BYTES).zip(&sums).filter(|_| writes) {
        tell(end.min(len), Some(Sum::Keyed(*sum)), false);
    }
    let spare = ask()?.detach();
    OWN.with_borrow_mut(|own| own.spare = Some(spare));
    if let Some(Ok((value, backup))) = named {
        if writes {
            _ = on_line(session, (backup, SERVED), |line| {
                line.send_value(value.to_bits(), (room.written(), &sums), room.place()?)
            });
        }
        note_put(LastPut { value, backup, sums, room: None });
    }
    mark(2, 0, len);
    Ok(Some((Place::Store { _room: room }, saving)))
}

fn note_put(put: LastPut) {
    OWN.with_borrow_mut(|own| {
        own.hatch = own.hatch.take().or_else(|| Hatch::of_this_worker().ok());
        own.last_put = Some(put);
    });
}

/// The rank may be about to send these bytes.
pub(crate) fn keep_for_push(saved: ValueId, place: Place) {
    if let Place::Store { _room: room } = place
        && (on("push") || on("pushn"))
        && !on("bynode")
    {
        OWN.with_borrow_mut(|own| {
            own.last_put.iter_mut().find(|it| it.value == saved).map(|it| it.room.insert(room));
        });
    }
}

/// Just after the message has gone to the node.
pub(crate) fn push(session: &Session, to: NodeId, handles: &[&Handle]) {
    let is_sent = |it: &mut LastPut| handles.iter().any(|handle| handle.first_id() == it.value);
    if let Some(last) = OWN.with_borrow_mut(|own| own.last_put.take_if(is_sent))
        && let LastPut { value, backup, sums, room: Some(room) } = last
        && to != backup
        && to != session.welcome.worker.node
        && let Ok((file, offset)) = room.place()
    {
        _ = on_line(session, (to, if on("push") { LENT } else { SERVED }), |line| {
            line.send_value(value.to_bits(), (room.written(), &sums), (file, offset))
        });
        mark(20, value.to_bits(), 0);
    }
}

/// Brings the value into the room that the node lent with its handle, if it did.
pub(crate) fn fetch(worker: &Worker, handle: protocol::Handle) -> Result<Option<Buffer>> {
    let (session, value) = (worker.session(), handle.value.to_bits());
    let loaned = session.notices().rooms.remove(&handle.value);
    let Some(Loaned { to_write, to_read, ask }) = loaned else { return Ok(None) };
    let mut room = session.lend_room(to_write)?;
    let read = |line: &Line| {
        ask.map_or(Ok(()), |_| line.send_header([WANTED, value, handle.size]))?;
        let mut receive = |room: &mut [u8]| loop {
            match line.receive_header()? {
                [kind, given, len] if (given, len) == (value, handle.size) => {
                    return line.receive_value(kind, room);
                }
                [_, _, len] if lines::BYTES.contains(&len) => line.skip_value(len)?,
                _ => return Err(io::ErrorKind::InvalidData.into()),
            }
        };
        let mut outcome = Ok(Vec::new());
        room.whole().0.fill(|room| outcome = (&mut receive)(room))?;
        outcome
    };
    let sums = match ask {
        Some(keeper) => on_line(session, (keeper, SERVED), read),
        None => (OWN.with_borrow(|own| own.hatch.as_ref().map(|it| it.take(value))))
            .unwrap_or(Err(io::ErrorKind::NotFound.into()))
            .and_then(|line| { read }(&line)),
    };
    let Ok(sums) = sums else {
        session.unpin(to_read);
        return Ok(None);
    };
    // Nobody waits for that, so it need not wake a busy node.
    session.tell(&Request::Filled { value: handle.value, sums }, false);
    session.tell(&Request::Fetched(handle), false);
    Buffer::new(session, to_read).map(Some)
}
