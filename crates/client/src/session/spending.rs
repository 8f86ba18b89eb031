//! The last step of a load: cancelling its ticket, or an addressee's share of that.
//!
//! Invariant: the cancel is in the ring before the load returns, so it survives this process.

use std::{thread, time::Duration};

use moorings_ipc::{Call, Request};
use moorings_shm::awake_time;
use moorings_types::{Ticket, TicketKind};

use super::{Outbox, Session, Step};
use crate::{Result, Wait};

/// The cancel of a ticket with this many handles is sure to fit in the ring.
const MAX_HANDLES_AT_ONCE: usize = 1024;

/// How long a longer one may take to pass through. The heartbeat thread writes whatever is left.
const LONGEST_WRITE: Duration = Duration::from_secs(1);
const WRITE_POLL_INTERVAL: Duration = Duration::from_micros(100);

impl Session {
    pub fn spend(&self, ticket: &Ticket, wait: Wait) -> Result<()> {
        const WHAT: &str = "the node to take the end of a load";
        self.wait_for(WHAT, wait, || {
            wait.check_interrupted(WHAT)?;
            let is_spent = self.try_spend(ticket)?;
            Ok(if is_spent { Step::Ready(()) } else { Step::Await(self.shared.room_signal()) })
        })
    }

    /// `false` means that the ring has no room, and nothing has happened.
    pub fn try_spend(&self, ticket: &Ticket) -> Result<bool> {
        if ticket.kind != TicketKind::Open {
            return self.offer_last(&Request::CancelShare(ticket.id), false);
        }
        // Before the lock below, which a forked child must not take.
        self.check()?;
        let (id, is_long) = (self.new_call_id(), ticket.handles.len() > MAX_HANDLES_AT_ONCE);
        // Locked throughout, so that the answer can't come before there is a place for it.
        let mut notices = self.notices();
        if !self.offer_last(&Request::Call(id, Call::Cancel(ticket.clone())), is_long)? {
            return Ok(false);
        }
        notices.see_through(id, ticket.clone(), self);
        drop(notices);
        let deadline = awake_time() + LONGEST_WRITE;
        while is_long && !self.with_outbox(Outbox::drain) && awake_time() < deadline {
            thread::sleep(WRITE_POLL_INTERVAL);
        }
        Ok(true)
    }

    /// A long request only has to be next in line.
    fn offer_last(&self, request: &Request, is_long: bool) -> Result<bool> {
        self.request(|outbox| {
            let is_taken = match is_long && outbox.drain() {
                true => outbox.push(request, true).map(|()| true)?,
                false => outbox.offer(request)?,
            };
            // The process may have been paused, and expelled, between the last check and the write.
            if outbox.was_cut_off() { self.check().map(|()| is_taken) } else { Ok(is_taken) }
        })
    }
}
