//! A put whose bytes the caller writes straight into the store, over many calls, before its backup starts.

use std::{ops::Range, time::Duration};

use moorings_ipc::{Call, Request};
use moorings_types as protocol;

use crate::{
    Handle, Result, StartedPut, Wait, Worker,
    copy::{Room, no_memory},
    label::Label,
    put::allow_in_clear_if_array,
    task,
};

/// A whole number of huge pages.
const PIECE_BYTES: usize = 4 << 20;

/// Room in the store. Dropping it gives that back, unless its put has started.
pub struct Packing {
    worker: Worker,
    room: Room,
    len: usize,
}

impl Packing {
    pub fn new(worker: &Worker, len: usize, wait: Wait) -> Result<Self> {
        worker.admit(&[], wait)?;
        Ok(Self { worker: worker.clone(), room: worker.allocate(len as u64, wait)?, len })
    }

    pub fn nbytes(&self) -> usize {
        self.len
    }

    /// Lends these bytes, which can be written only during the call.
    pub fn with(&mut self, bytes: Range<usize>, visit: impl FnOnce(&mut [u8])) -> Result<()> {
        // The pages of an expelled worker's room have gone back, and a forked child has none.
        self.worker.check()?;
        self.room.whole().0.fill_part(bytes, visit).map_err(no_memory)
    }

    /// Lends all of it, in pieces and in order. Between those the caller can give up, and other tasks run.
    pub fn fill(&mut self, wait: Wait, mut write: impl FnMut(&mut [u8])) -> Result<()> {
        let wait = if wait.spares_copies { wait.without_deadline() } else { wait };
        let mut timer = wait.with_grace().without_interruptions().start();
        for start in (0..self.len).step_by(PIECE_BYTES) {
            if start > 0 {
                timer.next_sleep("a value to be copied")?;
                task::pause(Duration::ZERO, &mut || true)?;
            }
            self.with(start..self.len.min(start + PIECE_BYTES), &mut write)?;
        }
        Ok(())
    }

    /// Gives a pledge, as [`Worker::start_put`] does. After that the bytes must be left alone.
    pub fn start_put(&self, meta: &[u8], site: &str) -> Result<(Handle, StartedPut)> {
        let (session, pin) = (self.worker.session(), self.room.pin().id());
        let (put, size) = (session.new_call_id(), self.len as u64);
        session.request(|outbox| outbox.push(&Request::Pledge(put), false))?;
        let held = protocol::Handle { value: protocol::ValueId::pledge(put), size, is_body: false };
        let pledge = Handle::adopt(&self.worker, held, &Label { meta, ..Label::default() });
        allow_in_clear_if_array(session, pin, meta);
        let call = Call::Put { pin, site: site.into(), to: Vec::new() };
        let (saving, worker) = (session.start_as(put, || Ok(call))?, self.worker.clone());
        let ending = move |outcome| Handle::from_outcome(&worker, outcome, &Label::default());
        Ok((pledge, StartedPut::new(&self.worker, saving.detach(), Box::new(ending))))
    }
}
