//! A put whose bytes the caller writes straight into the store, while its backup follows.

use std::ops::Range;

use moorings_ipc::{Call, Request};
use moorings_shm::Piece;

use crate::{
    Handle, Result, Wait, Worker,
    copy::Room,
    label::Label,
    put::{WHAT, allow_in_clear_if_array},
    session::Pending,
};

pub struct Filling<'w> {
    worker: &'w Worker,
    /// It must be kept until the put is answered.
    room: Option<Room>,
    saving: Pending<'w>,
}

impl<'w> Filling<'w> {
    /// Of a value that fits in the worker's ring. It takes no allowance, so the caller bounds how many are under way.
    pub fn of_short(worker: &'w Worker, bytes: Vec<u8>, site: &str) -> Result<Self> {
        let call = Call::PutBytes { bytes: bytes.into(), site: site.into(), to: Vec::new() };
        Ok(Self { worker, room: None, saving: worker.session().start(|| Ok(call))? })
    }

    /// Returns once there is room, which is then [to be written](Self::to_write).
    pub fn of_long(
        worker: &'w Worker,
        len: u64,
        meta: &[u8],
        site: &str,
        wait: Wait,
    ) -> Result<Self> {
        let (session, room) = (worker.session(), worker.allocate(len, wait)?);
        let pin = room.pin().id();
        session.tell(&Request::Written { pin, bytes: 0..0, sum: None }, true);
        allow_in_clear_if_array(session, pin, meta);
        let saving = session.start(|| Ok(Call::Put { pin, site: site.into(), to: Vec::new() }))?;
        Ok(Self { worker, room: Some(room), saving })
    }

    /// A long value's room, and what tells the node that a stretch of it has been written.
    pub fn to_write(&mut self) -> (Piece<'_>, impl Fn(Range<u64>) + Sync) {
        let room = self.room.as_mut().expect("it is long");
        let (session, pin) = (self.worker.session(), room.pin().id());
        let tell = move |bytes| session.tell(&Request::Written { pin, bytes, sum: None }, true);
        (room.whole().0, tell)
    }

    /// Returns once the value is saved.
    pub fn finish(self, meta: &[u8], wait: Wait) -> Result<Handle> {
        let outcome = self.saving.finish(WHAT, wait)?;
        Handle::from_outcome(self.worker, outcome, &Label { meta, ..Label::default() })
    }
}
