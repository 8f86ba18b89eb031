//! The thread that moves unread long bodies to this process's own memory, when the node asks for their room.
//!
//! The program may be waiting for their senders in any way at all, so this can't be left to its calls.
//! Invariant: senders that a full mailbox holds up stay so until the program itself looks at its mail.

use std::{
    collections::BTreeMap,
    io,
    sync::Arc,
    thread::{self, JoinHandle},
};

use moorings_ipc::Request;

use super::{Inbox, Place, Session, Step};
use crate::Wait;

/// How much of the mailbox one move goes through, in reads of the ring. A flood must not keep it going.
const MOST_READS: usize = 4096;

#[derive(Default)]
pub(crate) struct Moved {
    /// The sizes of the bodies, until they are found to have been received.
    sizes: BTreeMap<Place, u64>,
    told_bytes: u64,
    holds_mailbox: bool,
}

impl Inbox {
    /// For each of the program's own looks at its mail.
    #[inline]
    pub fn release_mailbox(&mut self, session: &Session) {
        if self.moved.holds_mailbox {
            self.moved.holds_mailbox = false;
            session.tell(&Request::HoldMailbox(false), true);
        }
    }

    pub(super) fn report_moved(&mut self, session: &Session) {
        self.moved.sizes.retain(|place, _| self.aside.has(*place));
        let bytes = self.moved.sizes.values().sum();
        if std::mem::replace(&mut self.moved.told_bytes, bytes) != bytes {
            session.tell(&Request::MovedBodies(bytes), true);
        }
    }
}

pub(super) fn start(session: Arc<Session>) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name("moorings-move".into()).spawn(move || run(&session))
}

fn run(session: &Arc<Session>) {
    for reads in 1.. {
        let mut inbox = session.inbox();
        if session.ended().is_some() {
            return;
        }
        if reads == 1 {
            inbox.moved.holds_mailbox = true;
            session.tell(&Request::HoldMailbox(true), true);
        }
        session.sort_mail(&mut inbox, 0);
        if reads == MOST_READS || !inbox.inlet.has_more() {
            let sizes = Vec::from_iter(inbox.aside.bodies_in_store());
            inbox.moved.sizes.extend(sizes);
            inbox.report_moved(session);
            inbox.queue_bodies_in_store();
            break;
        }
        drop(inbox);
        thread::yield_now();
    }
    // A call that is waiting for mail must look again, and so release the mailbox.
    session.shared.wake_all();
    _ = session.wait_for("long bodies to be moved", Wait::FOREVER, || {
        let inbox = &mut *session.inbox();
        if session.ended().is_some() {
            return Ok(Step::Ready(()));
        }
        session.copy_out(inbox, u64::MAX);
        Ok(match inbox.to_copy_out.iter().any(|place| inbox.moved.sizes.contains_key(place)) {
            true => Step::Await(session.shared.notice_signal()),
            false => Step::Ready(()),
        })
    });
    // The node may have asked again before it had heard of this move.
    session.notices().should_move_bodies = false;
}
