//! Requests on their way to the node, in order, without ever blocking.

use moorings_ipc::{MAX_FRAME, Request, frame};
use moorings_shm::{Outlet, RING_BYTES};
use moorings_types::{Handle, Ticket, TicketId};
use rustc_hash::FxHashMap;

use super::{pins::LARGE_BYTES, unflushed::Unflushed};
use crate::{Result, carried::Carried, error::refused, nest::Nests};

/// A handle's state is read and changed only under this object's lock. That is what keeps one
/// thread's send or fetch from reaching the node after another thread's drop.
pub(crate) struct Outbox {
    outlet: Outlet,
    /// Encoded requests. Those from `sent` on did not fit in the ring.
    queue: Vec<u8>,
    sent: usize,
    pub unflushed: Unflushed,
    /// Where in the ring the last message for another host ends.
    mail_end: u64,
    /// Reused by each send, so that it allocates nothing.
    pub spare_body: Vec<u8>,
    pub nests: Nests,
    pub carried: Carried,
    /// Those that are being made, and that the worker cancels if it leaves meanwhile.
    pub unfinished_tickets: FxHashMap<TicketId, Ticket>,
}

impl Outbox {
    pub fn new(outlet: Outlet) -> Self {
        Self {
            outlet,
            queue: Vec::new(),
            sent: 0,
            unflushed: Unflushed::default(),
            mail_end: 0,
            spare_body: Vec::new(),
            nests: Nests::default(),
            carried: Carried::default(),
            unfinished_tickets: FxHashMap::default(),
        }
    }

    /// Queues the request behind whatever is waiting for room.
    pub fn push(&mut self, request: &Request, urgent: bool) -> Result<()> {
        self.encode(request)?;
        self.write(urgent);
        Ok(())
    }

    #[inline]
    pub fn let_go(&mut self, handle: Handle) -> Result<()> {
        self.push(&Request::Drop(handle), handle.size >= LARGE_BYTES)
    }

    /// Lets go of the handles that `change` finds spare.
    pub fn change_nests(
        &mut self,
        change: impl FnOnce(&mut Nests, &mut Vec<Handle>),
    ) -> Result<()> {
        let mut spare = Vec::new();
        change(&mut self.nests, &mut spare);
        spare.into_iter().try_for_each(|handle| self.let_go(handle))
    }

    /// Takes the request only if it goes straight into the ring, where it survives this process.
    pub fn offer(&mut self, request: &Request) -> Result<bool> {
        if !self.drain() {
            return Ok(false);
        }
        let len = self.encode(request)?;
        if len > self.outlet.room().unwrap_or(0) {
            self.queue.clear();
            self.outlet.hurry();
            return Ok(false);
        }
        self.write(true);
        Ok(true)
    }

    /// The request that has just been taken sends a message to another host.
    pub fn note_mail_for_afar(&mut self) {
        self.mail_end = self.outlet.written();
    }

    /// Whether the node has shown, unasked, that all of those are safe.
    pub fn is_mail_marked_safe(&self) -> bool {
        self.mail_end <= self.outlet.safe()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Whether the node has taken every request so far.
    pub fn is_all_read(&self) -> bool {
        self.is_empty() && self.outlet.room().is_ok_and(|room| room == RING_BYTES)
    }

    /// Moves what it can into the ring, and says whether that was everything.
    pub fn drain(&mut self) -> bool {
        if !self.is_empty() {
            self.write(true);
        }
        self.is_empty()
    }

    fn encode(&mut self, request: &Request) -> Result<usize> {
        let start = self.queue.len();
        frame::encode(request, &mut self.queue);
        let len = self.queue.len() - start;
        if len > MAX_FRAME {
            self.queue.truncate(start);
            return Err(refused("too many handles at once; split them into smaller batches"));
        }
        Ok(len)
    }

    fn write(&mut self, urgent: bool) {
        // An overwritten ring takes nothing more. The heartbeat thread notices, and gives up.
        let len = self.outlet.write(&self.queue[self.sent..], urgent).unwrap_or(0);
        self.sent += len;
        if self.sent == self.queue.len() {
            self.sent = 0;
            self.queue.clear();
            self.queue.shrink_to(RING_BYTES);
        } else if self.sent > self.queue.len() / 2 {
            self.queue.drain(..std::mem::take(&mut self.sent));
        }
    }

    pub fn was_cut_off(&self) -> bool {
        self.outlet.was_cut_off()
    }

    pub fn is_corrupt(&self) -> bool {
        self.outlet.room().is_err()
    }
}
