//! A node's side of the PROTOTYPE in [`moorings_shm::lines`], which says what is unsafe.
//!
//! The protocol and admission run as usual. Only the pull is replaced, by a wait for a rank's bytes, and it
//! begins after all if those are late.

#![allow(unsafe_code)]

use std::{
    collections::VecDeque,
    io,
    net::Shutdown,
    sync::{Arc, Condvar, Mutex, MutexGuard, atomic::Ordering::Relaxed},
    thread,
    time::Instant,
};

use moorings_ipc::{Loaned, Notice};
use moorings_protocol::{NodeId, Purpose, ValueId, WorkerId};
use moorings_shm::{
    Blob, BlobMut,
    lines::{self, Hatch, LENT, Line, PATIENCE, WANTED},
    sums::{KeyedSum, PIECE_BYTES, Sum},
    trial::{self, mark, on},
};
use moorings_transport::Transport;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    inbox::{Inbox, Input},
    workers::{Workers, session::PinUse},
};

#[derive(Default)]
struct Shared {
    /// For the threads to fill.
    rooms: Mutex<FxHashMap<u64, BlobMut>>,
    has_new_room: Condvar,
    to_write: Mutex<VecDeque<(ValueId, NodeId, Blob)>>,
    has_to_write: Condvar,
    to_lend: Mutex<FxHashMap<WorkerId, Arc<Line>>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the node")
}

enum Awaited {
    FromThread,
    ToLend(BlobMut),
    FromRank(WorkerId, Blob, Option<Arc<Line>>),
}

#[derive(Default)]
pub struct Lines {
    shared: Arc<Shared>,
    port: u16,
    awaited: FxHashMap<ValueId, (Awaited, Instant)>,
    late: FxHashSet<ValueId>,
    unwritten: Vec<(ValueId, NodeId, Blob)>,
    hatches: FxHashMap<WorkerId, Hatch>,
}

impl Lines {
    pub fn start(transport: Arc<Transport>, inbox: Inbox) -> io::Result<Self> {
        let mut this = Self::default();
        if trial::port_of(0).is_none() {
            return Ok(this);
        }
        let (listener, shared) = (lines::listen()?, this.shared.clone());
        this.port = listener.local_addr()?.port();
        for shared in [(); 4].map(|()| shared.clone()) {
            thread::Builder::new().name("line".into()).spawn(move || write(&shared))?;
        }
        thread::spawn(move || {
            for line in listener.incoming().flatten().map(Line) {
                let (shared, transport, inbox) = (shared.clone(), transport.clone(), inbox.clone());
                let serving = move || serve(line, &shared, &transport, &inbox);
                _ = thread::Builder::new().name("line".into()).spawn(serving);
            }
        });
        Ok(this)
    }

    pub fn announce(&self, me: NodeId) {
        trial::port_of(me.0).inspect(|port| port.store(self.port.into(), Relaxed));
    }

    /// For `bynode`.
    pub fn write(&mut self, value: ValueId, to: NodeId, blob: Option<Arc<Blob>>) {
        self.unwritten
            .extend(blob.filter(|_| on("bynode")).map(|it| (value, to, Blob::clone(&it))));
        self.write_whole_values();
    }

    pub fn write_whole_values(&mut self) {
        for whole in self.unwritten.extract_if(.., |(.., blob)| blob.is_whole()) {
            lock(&self.shared.to_write).push_back(whole);
            self.shared.has_to_write.notify_one();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.awaited.is_empty()
    }

    pub fn awaits(&self, value: ValueId) -> bool {
        self.awaited.contains_key(&value)
    }

    /// Gives the room back if the value is to be pulled.
    pub fn take(&mut self, value: ValueId, purpose: Purpose, room: BlobMut) -> Option<BlobMut> {
        let is_coming = match purpose {
            Purpose::Backup => on("write") && lines::BYTES.contains(&room.len()),
            Purpose::Prefetch => lines::has_a_second_leg(room.len()),
            _ => false,
        };
        if !is_coming || self.late.remove(&value) {
            return Some(room);
        }
        let awaited = if purpose == Purpose::Backup || on("pushn") {
            lock(&self.shared.rooms).insert(value.to_bits(), room);
            self.shared.has_new_room.notify_all();
            Awaited::FromThread
        } else {
            Awaited::ToLend(room)
        };
        self.awaited.insert(value, (awaited, Instant::now()));
        None
    }

    /// As the value's handle is delivered.
    pub fn lend(&mut self, value: ValueId, [from, to]: [WorkerId; 2], workers: &mut Workers) {
        let Some((awaited @ Awaited::ToLend(_), _)) = self.awaited.get_mut(&value) else { return };
        let Awaited::ToLend(room) = std::mem::replace(awaited, Awaited::FromThread) else { return };
        let line = lock(&self.shared.to_lend).get(&from).filter(|_| on("push")).cloned();
        if !self.hatches.contains_key(&to) {
            let hatch = workers.pid_of(to).and_then(|pid| Hatch::to(pid).ok());
            self.hatches.extend(hatch.map(|hatch| (to, hatch)));
        }
        let hatch = self.hatches.get(&to);
        let line =
            line.filter(|line| hatch.is_some_and(|it| it.lend(value.to_bits(), line).is_ok()));
        let (blob, ask) = (room.lend(), line.is_none().then_some(from.node));
        let purposes = [PinUse::Put { waited_for_room: Default::default() }, PinUse::Array];
        if let [Some(to_write), Some(to_read)] =
            purposes.map(|purpose| workers.pin(to, Arc::new(blob.clone()), purpose))
        {
            workers.notify(to, &Notice::Room(value, Loaned { to_write, to_read, ask }));
        }
        *awaited = Awaited::FromRank(to, blob, line);
    }

    pub fn on_filled(&mut self, by: WorkerId, value: ValueId, sums: &[KeyedSum]) -> Option<Blob> {
        let (Awaited::FromRank(worker, blob, line), _) = self.awaited.get_mut(&value)? else {
            return None;
        };
        (*worker == by).then(|| {
            *line = None;
            // SAFETY: the worker has said so.
            unsafe { blob.note_written(blob.len()) };
            keep_sums(blob, sums);
            blob.clone()
        })
    }

    pub fn stop(&mut self, value: ValueId) {
        match self.awaited.remove(&value) {
            Some((Awaited::FromThread, _)) => {
                drop(lock(&self.shared.rooms).remove(&value.to_bits()))
            }
            Some((Awaited::FromRank(.., Some(line)), _)) => _ = line.0.shutdown(Shutdown::Both),
            _ => {}
        }
    }

    /// These are to be pulled into other room.
    pub fn take_late(&mut self) -> Vec<ValueId> {
        let late = self.awaited.iter().filter(|(_, (_, since))| since.elapsed() > PATIENCE);
        let late = Vec::from_iter(late.map(|(value, _)| *value));
        for &value in &late {
            mark(15, value.to_bits(), 0);
            self.stop(value);
            self.late.insert(value);
        }
        late
    }
}

fn keep_sums(blob: &Blob, sums: &[KeyedSum]) {
    for (start, sum) in (0..).step_by(PIECE_BYTES).zip(sums) {
        let piece = start..(blob.len() as usize).min(start + PIECE_BYTES);
        blob.sums().inspect(|kept| kept.add(piece, Sum::Keyed(*sum)));
    }
}

fn serve(line: Line, shared: &Shared, transport: &Transport, inbox: &Inbox) -> io::Result<()> {
    if let [LENT, node, index] = line.receive_header()? {
        line.lose_patience()?;
        let worker = WorkerId { node: NodeId(node as u32), index: index as u32 };
        lock(&shared.to_lend).insert(worker, Arc::new(line));
        return Ok(());
    }
    loop {
        let [kind, bits, len] = line.receive_header()?;
        let value = ValueId::new(moorings_protocol::GroupId((bits >> 40) as u32), bits);
        mark(6, bits, kind);
        if kind == WANTED {
            let blob = transport.published(value).ok_or(io::ErrorKind::NotFound)?;
            send(&line, bits, &blob)?;
            continue;
        }
        let lacks = |rooms: &mut FxHashMap<u64, BlobMut>| !rooms.contains_key(&bits);
        let waited = shared.has_new_room.wait_timeout_while(lock(&shared.rooms), PATIENCE, lacks);
        let room = waited.expect("a panic ends the node").0.remove(&bits);
        let Some(mut room) = room.filter(|room| room.len() == len) else {
            line.skip_value(len)?;
            continue;
        };
        room.prefaulter().prefault(0..len);
        let sums = line.receive_value(kind, room.as_mut_slice())?;
        let blob = room.freeze();
        keep_sums(&blob, &sums);
        mark(7, bits, 0);
        inbox.send(Input::Line(value, blob));
    }
}

fn send(line: &Line, bits: u64, blob: &Blob) -> io::Result<()> {
    let (bytes, kept) = (blob.as_slice(), blob.sums().ok_or(io::ErrorKind::NotFound)?);
    let pieces = (0..).step_by(PIECE_BYTES).zip(bytes.chunks(PIECE_BYTES));
    let sums = Vec::from_iter(pieces.map_while(|(start, piece)| kept.keyed(start, piece)));
    let loan = blob.prefix(blob.len()).lend_pages();
    line.send_value(bits, (bytes, &sums), loan.place_of(0))?;
    loan.end();
    Ok(())
}

fn write(shared: &Shared) -> io::Result<()> {
    let mut lines = FxHashMap::default();
    loop {
        let waited = shared.has_to_write.wait_while(lock(&shared.to_write), |it| it.is_empty());
        let next = waited.expect("a panic ends the node").pop_front();
        let Some((value, to, blob)) = next else { continue };
        let line = lines.remove(&to).map_or_else(|| Line::dial(to.0, [lines::SERVED, 0, 0]), Ok)?;
        if send(&line, value.to_bits(), &blob).is_ok() {
            lines.insert(to, line);
        }
    }
}
