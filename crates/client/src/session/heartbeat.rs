//! The thread that shows the node that this process is alive, and notices when the node is not.
//!
//! It runs none of the caller's code and waits for no lock of an interpreter's, so a long
//! computation is never taken for silence. One that starves this thread, as a bound real-time
//! thread does, shows to the node in the process's processor time.

use std::{
    io,
    sync::{Arc, atomic::Ordering::SeqCst},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use moorings_ipc::Request;

use super::{Outbox, Session, lock, mover, orphans};

/// How long it may wait for room in the ring before it looks at the socket again.
const ROOM_PATIENCE: Duration = Duration::from_millis(50);

const FREEING_INTERVAL: Duration = Duration::from_secs(1);

/// Copying a longer body would hold up the heartbeat, so that is left to the next `recv`.
const LONGEST_BODY_BYTES: u64 = 32 << 20;

pub(super) fn start(session: Arc<Session>) -> io::Result<()> {
    let builder = thread::Builder::new().name("moorings-beat".into());
    builder.spawn(move || run(&session)).map(drop)
}

fn run(session: &Arc<Session>) {
    super::IS_INSIDE.set(true);
    let (mut dead_nodes_arena, mut mover) = (None, None::<JoinHandle<()>>);
    while !is_finished(session) {
        if session.shared.beat() {
            session.tell(&Request::Overslept, true);
        }
        // Or a call that is busy copying, and so reads no clock, would seem to be suspended.
        moorings_shm::awake_time();
        // Late answers to abandoned calls may hold memory, and no other thread need ever look.
        let should_move =
            !session.is_disconnected() && std::mem::take(&mut session.notices().should_move_bodies);
        mover.take_if(|it| it.is_finished());
        if should_move && mover.is_none() {
            // If no thread can start, the node asks again.
            mover = mover::start(session.clone()).ok();
        }
        // So may the bodies that a `recv` passed over, if it returned before the node had answered.
        if session.ended().is_none()
            && mover.is_none()
            && let Ok(mut inbox) = session.inbox.try_lock()
        {
            inbox.report_moved(session);
            session.copy_out(&mut inbox, LONGEST_BODY_BYTES);
            // And so may the parts that come for a team after its end.
            if session.has_lease() && inbox.expects_late_parts(session) {
                session.sort_mail(&mut inbox, LONGEST_BODY_BYTES);
            }
        }
        session.leave_mark_to_children();
        tend_withdrawals(session);
        let longest = session.end_lingering().min(session.welcome.heartbeat);
        let sleep = if drain(session) { longest } else { Duration::ZERO };
        if session.is_disconnected() {
            // Again and again, since other workers let go in their own time.
            let began = Instant::now();
            session.free_around_buffers(None);
            thread::sleep(FREEING_INTERVAL.max(began.elapsed() * 10));
        } else if session.connection.wait(sleep) || session.with_outbox(|out| out.is_corrupt()) {
            // After its welcome, a node writes nothing to the socket.
            dead_nodes_arena = session.pins().arena();
            session.disconnect();
        }
    }
    tend_withdrawals(session);
    session.end_lingering();
    // Letting go frees what nobody has locked, and a dying node's lock can outlast its socket.
    if dead_nodes_arena.is_some() {
        session.connection.close();
        thread::sleep(FREEING_INTERVAL);
        session.free_around_buffers(dead_nodes_arena.as_ref());
    }
    session.pins().give_up_mark();
    session.connection.close();
    session.disconnect();
}

fn tend_withdrawals(session: &Session) {
    if session.ended().is_some() {
        lock(&session.notices).pass_on_withdrawals(session);
    } else if session.has_lease() {
        for orphan in orphans::take(session.welcome.cluster) {
            session.notices().adopt(orphan, session);
        }
    }
}

/// The node keeps buffers pinned only while the socket is open, so it outlasts the worker.
fn is_finished(session: &Session) -> bool {
    if session.ended().is_none() {
        return false;
    }
    // Its handles are void, and may be kept for ever.
    session.with_outbox(|outbox| outbox.carried = Default::default());
    session.pins().close()
        && !session.leaving.load(SeqCst)
        && (session.is_disconnected() || session.with_outbox(Outbox::drain))
}

/// Moves queued requests into the ring, and says whether that was all of them.
fn drain(session: &Session) -> bool {
    if session.is_disconnected() || session.with_outbox(Outbox::drain) {
        return true;
    }
    let room = session.shared.room_signal();
    let key = room.listen();
    let done = session.with_outbox(Outbox::drain);
    if !done {
        room.wait(key, ROOM_PATIENCE.min(session.welcome.heartbeat));
    }
    done
}
