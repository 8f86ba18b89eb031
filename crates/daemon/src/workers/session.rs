//! One worker's rings, socket and pins.
//!
//! A session outlives its worker's membership. A process that has left, been expelled or written
//! garbage may still have arrays, so their pins stay until it unpins them or its socket closes.

use std::{
    collections::VecDeque,
    io::{self, Read},
    mem::take,
    ops::Range,
    os::unix::net::UnixStream,
    sync::Arc,
    time::Duration,
};

use moorings_ipc::{Delivery, Failure, FailureKind, Notice, Pin, frame};
use moorings_protocol::{CallId, Handles, WorkerId};
use moorings_shm::{
    Blob, Fence, NodeSession, PinIds, PinTable, Wake, boottime, cpu_time_of, socket,
    sums::{PIECE_BYTES, Sum},
};
use moorings_transport::Stripes;
use rustc_hash::FxHashMap;

use crate::workers::{
    inherited_pins::{Lot, Pinned},
    waker::Waker,
    writing::{self, Writing},
};

/// Senders are throttled once this much waits for a worker, until half of it has gone.
const MAILBOX_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy)]
pub enum PinUse {
    /// The program will see it, as what a fetch returns or as a draft.
    Array,
    /// The library copies a value into it, and nothing that it reads there matters once it is expelled.
    Put { waited_for_room: Duration },
}

/// A message that its sender has yet to release.
pub struct Staged {
    pub to: WorkerId,
    pub handles: Handles,
    pub body: Vec<u8>,
}

/// An offset and a length. The offset alone would confuse every empty blob with the store's first.
type Place = (u64, u64);

fn place_of(blob: &Blob) -> Place {
    (blob.offset(), blob.len())
}

pub struct Session {
    /// What it connected as, until another takes the name.
    pub name: Option<String>,
    /// Its name may yet be refused.
    pub is_claiming: bool,
    pub pid: u32,
    /// When its heartbeat was last late, and the processor time that it had used by then.
    last_reading: Option<(Duration, Duration)>,
    pub shared: NodeSession,
    pins: FxHashMap<u64, (Pinned, PinUse)>,
    pin_table: PinTable,
    /// In place of the pins of the puts that it was making when it was expelled.
    fences: FxHashMap<u64, Fence>,
    /// How far the worker has got with the allocations that it is still writing.
    writing: FxHashMap<Place, Writing>,
    /// Absent once the worker has written garbage, and while its requests are being served.
    pub requests: Option<frame::Reader>,
    pub staged: FxHashMap<CallId, Staged>,
    is_member: bool,
    pin_ids: PinIds,
    socket: UnixStream,
    /// From the last that the worker has said it has. It may have got further.
    marks: Range<u64>,
    notices: Backlog,
    deliveries: Backlog,
    /// For each unread delivery with a long body, where it ends in the stream, and the size of that.
    bodies: VecDeque<(u64, u64)>,
    body_bytes: u64,
    mailbox_full: bool,
    /// As the worker has last said, for [idle receivers](super::idle_receivers).
    pub is_mailbox_held: bool,
    pub moved_bytes: u64,
}

/// Bytes on their way into a ring.
#[derive(Default)]
struct Backlog {
    bytes: Vec<u8>,
    start: usize,
    written_ever: u64,
}

impl Backlog {
    fn len(&self) -> u64 {
        (self.bytes.len() - self.start) as u64
    }

    fn write(&mut self, write: impl FnOnce(&[u8]) -> usize) {
        let len = write(&self.bytes[self.start..]);
        self.start += len;
        self.written_ever += len as u64;
        if self.start as u64 > self.len() {
            self.bytes.drain(..take(&mut self.start));
            self.bytes.shrink_to((2 * self.bytes.len()).max(4096));
        }
    }
}

impl Session {
    pub fn new(
        name: Option<String>,
        socket: UnixStream,
        shared: NodeSession,
        marks: Range<u64>,
        pin_table: PinTable,
    ) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        Ok(Self {
            is_claiming: name.is_some(),
            name,
            pid: socket::peer(&socket)?.pid,
            last_reading: None,
            shared,
            pins: FxHashMap::default(),
            pin_table,
            fences: FxHashMap::default(),
            writing: FxHashMap::default(),
            requests: Some(frame::Reader::of_requests()),
            staged: FxHashMap::default(),
            is_member: true,
            pin_ids: PinIds::default(),
            socket,
            marks,
            notices: Backlog::default(),
            deliveries: Backlog::default(),
            bodies: VecDeque::new(),
            body_bytes: 0,
            mailbox_full: false,
            is_mailbox_held: false,
            moved_bytes: 0,
        })
    }

    /// A process that runs is not silent, though its other threads may starve the one that beats.
    pub fn look_for_life(&mut self, late_after: Duration) {
        let now = boottime();
        if self.shared.heartbeat().is_some_and(|at| now.saturating_sub(at) >= late_after)
            && let Some(used) = cpu_time_of(self.pid)
            && let Some((then, used_then)) = self.last_reading.replace((now, used))
            && used > used_then
        {
            self.shared.note_run(then);
        }
    }

    pub fn is_member(&self) -> bool {
        self.is_member
    }

    pub fn is_mailbox_full(&self) -> bool {
        self.mailbox_full
    }

    pub fn socket(&self) -> &UnixStream {
        &self.socket
    }

    pub fn notify(&mut self, notice: &Notice) {
        let start = self.notices.bytes.len();
        frame::encode(notice, &mut self.notices.bytes);
        if let Notice::Done(call, _) = notice
            && self.notices.bytes.len() - start > frame::LONGEST
        {
            self.notices.bytes.truncate(start);
            let why = "the answer would be over 4 GiB; ask for less, such as one prefix at a time";
            self.notify(&Notice::Done(*call, Err(Failure::new(FailureKind::Refused, why))));
        }
    }

    pub fn has_every_notice(&self) -> bool {
        self.notices.len() == 0
    }

    pub fn deliver(&mut self, delivery: &Delivery) {
        let body_len = match delivery {
            Delivery::Message { handles, .. } => {
                handles.last().filter(|last| last.is_body).map_or(0, |body| body.size)
            }
            Delivery::Exhausted(_) => 0,
        };
        let backlog = &mut self.deliveries;
        frame::encode(delivery, &mut backlog.bytes);
        if body_len > 0 {
            self.bodies.push_back((backlog.written_ever + backlog.len(), body_len));
            self.body_bytes += body_len;
        }
    }

    pub fn lot_for_child(&self, pins: &[u64]) -> Lot {
        let marks = self.marks.start..self.marks.start + 1;
        let blobs = pins.iter().filter_map(|pin| self.pinned_blob(*pin));
        let blobs = blobs.map(|blob| Pinned::new(blob.clone(), &marks, &self.pin_table)).collect();
        Lot { marks, blobs, fences: Vec::new() }
    }

    /// `None` if it has no more.
    pub fn advance_mark(&mut self) -> Option<()> {
        self.marks.clone().nth(1).map(|next| self.marks.start = next)
    }

    /// The worker may live on without its socket, or have children that it never got to report.
    pub fn into_lot(self) -> Lot {
        let blobs = self.pins.into_values().map(|(pinned, _)| pinned).collect();
        Lot { marks: self.marks, blobs, fences: self.fences.into_values().collect() }
    }

    /// Lends the worker part of a blob.
    pub fn pin(&mut self, blob: Arc<Blob>, start: u64, len: u64, purpose: PinUse) -> Pin {
        let offset = blob.offset() + start;
        let pinned = Pinned::on_offer(blob, &self.marks, &self.pin_table);
        let pin = Pin { id: self.pin_ids.begin(), row: pinned.row.number(), offset, len };
        self.pins.insert(pin.id, (pinned, purpose));
        pin
    }

    pub fn unpin(&mut self, pin: u64) {
        match self.pins.remove(&pin) {
            Some((Pinned { blob, .. }, _)) => {
                self.writing.remove(&place_of(&blob));
                self.pin_ids.end(pin);
            }
            None => _ = self.fences.remove(&pin),
        }
    }

    pub fn pinned_blob(&self, pin: u64) -> Option<&Arc<Blob>> {
        self.pins.get(&pin).map(|(pinned, _)| &pinned.blob)
    }

    /// A worker that saves its room has finished with it, unless it is reporting how far it has got.
    pub fn blob_to_save(&self, pin: u64) -> Option<Arc<Blob>> {
        let blob = self.pinned_blob(pin)?;
        if !self.writing.contains_key(&place_of(blob)) {
            writing::believe_whole(blob);
        }
        Some(blob.clone())
    }

    pub fn waited_for_room(&self, pin: u64) -> Duration {
        match self.pins.get(&pin) {
            Some((_, PinUse::Put { waited_for_room })) => *waited_for_room,
            _ => Duration::ZERO,
        }
    }

    pub fn pinned(&self) -> impl Iterator<Item = &Arc<Blob>> {
        self.pins.values().map(|(pinned, _)| &pinned.blob)
    }

    /// Takes back all but its arrays from a worker that has been told that it is expelled, since it
    /// may never run again to unpin the rest. After garbage, what it says it has taken means nothing.
    pub fn keep_only_arrays(&mut self) {
        if self.requests.is_none() {
            return;
        }
        self.writing.clear();
        self.pins.retain(|&pin, (Pinned { blob, .. }, purpose)| match purpose {
            PinUse::Array => pin <= self.shared.last_taken_in_slot_of(pin),
            PinUse::Put { .. } => {
                blob.fence().map(|fence| self.fences.insert(pin, fence)).is_none()
            }
        });
    }

    pub fn note_written(&mut self, pin: u64, bytes: Range<u64>, sum: Option<Sum>) -> Option<()> {
        let (Pinned { blob, .. }, _) = self.pins.get(&pin)?;
        // What anyone else has may be a value already, which this worker must not spoil.
        let is_private = Arc::strong_count(blob) == 1 && !blob.is_shared() && !blob.is_empty();
        if !is_private && !self.writing.contains_key(&place_of(blob)) {
            return None;
        }
        if let Some((sum, kept)) = sum.and_then(|sum| Some((sum, blob.sums()?))) {
            let end = bytes.end as usize;
            kept.add(end.saturating_sub(1) / PIECE_BYTES * PIECE_BYTES..end, sum);
        }
        self.writing.entry(place_of(blob)).or_insert_with(|| Writing::new(blob)).note(blob, bytes);
        if blob.is_whole() {
            self.writing.remove(&place_of(blob));
        }
        Some(())
    }

    /// Absent if the blob is whole.
    pub fn progress_with(&self, blob: &Blob) -> Option<Stripes> {
        self.writing.get(&place_of(blob)).map(Writing::watch)
    }

    pub fn has_work(&self, wake: Wake) -> bool {
        self.requests.is_some() && self.shared.has_work(wake)
    }

    /// Returns whether the socket is still open.
    pub fn read_socket(&mut self) -> bool {
        loop {
            match self.socket.read(&mut [0; 256]) {
                Ok(0) => return false,
                Ok(_) => {}
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return error.kind() == io::ErrorKind::WouldBlock,
            }
        }
    }

    /// Writes what fits. Returns whether the mailbox is full, if that has changed.
    pub fn write(&mut self, body_limit: u64, waker: &mut Waker) -> Option<bool> {
        let mut note_sleeper = |(len, sleeper)| {
            waker.add(sleeper);
            len
        };
        self.notices.write(|bytes| note_sleeper(self.shared.write_notices(bytes)));
        self.deliveries.write(|bytes| note_sleeper(self.shared.write_deliveries(bytes)));
        while let Some(&(end, size)) = self.bodies.front()
            && end <= self.shared.deliveries_read()
        {
            self.body_bytes -= size;
            self.bodies.pop_front();
        }
        let scale = if self.mailbox_full { 2 } else { 1 };
        let full = self.deliveries.len() * scale > MAILBOX_BYTES
            || self.body_bytes.saturating_mul(scale) > body_limit
            || self.mailbox_full && self.is_mailbox_held;
        (std::mem::replace(&mut self.mailbox_full, full) != full).then_some(full)
    }

    pub fn free_buffers(&mut self) {
        for backlog in [&mut self.notices, &mut self.deliveries] {
            if backlog.bytes.is_empty() {
                backlog.bytes = Vec::new();
            }
        }
    }

    pub fn end_membership(&mut self) {
        self.is_member = false;
        (self.deliveries, self.bodies, self.staged) = Default::default();
        (self.body_bytes, self.mailbox_full) = (0, false);
    }
}
