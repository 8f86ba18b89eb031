//! Drives the protocol's [`PutCalls`]: it lends or fills the room that they are given, and answers for them.

use std::sync::Arc;

use moorings_ipc::{Call, LEAST_COLD_DRAFT_BYTES, MAX_INLINE_BODY, Notice, Outcome, Pin};
use moorings_protocol::{
    self as protocol, Body, CallId, Handle, Misuse, NodeId, Reason, Time, WorkerId,
    admission::PutKind,
    calls::put_calls::{Ask, Failure, Next, Parts, PutCalls, ROOM_WAIT, Save, Source},
};
use moorings_shm::{Blob, BlobMut};

use crate::{
    failures,
    store::space::Space,
    workers::{
        call_handler::CallHandler,
        calls::{CallKey, Waiting},
        session::PinUse,
    },
};

/// A new call for room first has the older ones tried, until this many have been refused.
const MOST_REFUSALS: usize = 32;

/// A put's own, since its worker may unpin them or go.
pub struct Bytes {
    pub blob: Arc<Blob>,
    pub site: Arc<str>,
}

pub enum UseOfRoom {
    /// The worker is lent it, for a put or a long body.
    Lend,
    LendAsDraft,
    LendAndPut(NextPut),
    /// The node writes these there, and saves them.
    Fill {
        bytes: Body,
        site: String,
        to: Vec<NodeId>,
    },
}

/// The put that begins once an allocation has its room.
pub struct NextPut {
    id: CallId,
    site: String,
    to: Vec<NodeId>,
    can_give_way: bool,
}

impl CallHandler<'_> {
    pub(super) fn ask_for_room(&mut self, key: CallKey, call: Call) -> Result<(), Misuse> {
        // Room may have come free this very moment, and those that wait have first choice.
        // That can begin a put, so only afterwards is it known whether this call's id is free.
        self.serve_line_for_room();
        let node = self.host.node().filter(|_| !self.calls.is_open(key)).ok_or(Misuse)?;
        let (mut since, mut kind) = (self.now, PutKind::Value);
        let (len, then) = match call {
            Call::Allocate { len } => (len, UseOfRoom::Lend),
            Call::AllocateBody { len, to } => {
                if let Some(receiver) = node.view().members.get(&to).map(|it| &it.profile)
                    && len > receiver.store_bytes
                {
                    let failure = failures::too_long_for(receiver, len);
                    self.answer(key, Err(failure));
                    return Ok(());
                }
                kind = PutKind::Body;
                (len, UseOfRoom::Lend)
            }
            Call::Create { len } => {
                if len >= LEAST_COLD_DRAFT_BYTES {
                    kind = PutKind::Draft;
                }
                (len, UseOfRoom::LendAsDraft)
            }
            Call::AllocateAndPut { len, put, site, to, tried_for } => {
                since = since.saturating_sub(tried_for.unwrap_or_default().min(ROOM_WAIT));
                let next = NextPut { id: put, site, to, can_give_way: tried_for.is_some() };
                (len, UseOfRoom::LendAndPut(next))
            }
            Call::PutBytes { bytes, site, to } if bytes.len() <= MAX_INLINE_BODY => {
                (bytes.len() as u64, UseOfRoom::Fill { bytes, site, to })
            }
            _ => return Err(Misuse),
        };
        let has_bytes = matches!(then, UseOfRoom::Fill { .. });
        let (puts, mut parts) = self.puts();
        let next = puts.ask(key, Ask { len, kind, since, has_bytes, then }, &mut parts);
        self.take_next(key, next);
        Ok(())
    }

    /// Saves room that the worker was lent.
    pub(super) fn put_pinned(
        &mut self,
        key @ (worker, _): CallKey,
        pin: u64,
        site: &str,
        to: Vec<NodeId>,
        can_give_way: bool,
    ) -> Result<(), Misuse> {
        let blob = self.workers.blob_to_save(worker, pin).ok_or(Misuse)?;
        let since = self.now.saturating_sub(self.workers.waited_for_room(worker, pin));
        self.save(key, Bytes { blob, site: site.into() }, Source::New(to), since, can_give_way)
    }

    pub(super) fn resave(&mut self, key: CallKey, lost: Handle, since: Time) -> Result<(), Misuse> {
        let node = self.host.node_mut().ok_or(Misuse)?;
        let answer = if node.has_keepers(lost) {
            node.duplicate(key.0, lost)?;
            Ok(Outcome::Handle(lost))
        } else if !node.can_fetch_alone(lost) {
            node.call_lost(key.0, lost)?;
            Err(failures::explain(Reason::ValueLost, &Waiting::Peers(None)))
        } else if self.copies.is_only_on_disk(lost.value) {
            Err(failures::last_copy_spilled())
        } else {
            let blob = self.copies.blob(lost.value).ok_or(Misuse)?;
            let site = format!("{}-{}, put again", node.view().cluster, lost.value).into();
            return self.save(key, Bytes { blob, site }, Source::Lost(lost), since, false);
        };
        self.answer(key, answer);
        Ok(())
    }

    pub(super) fn advance_put(&mut self, key: CallKey) {
        if let Some((_, bytes)) = self.calls.puts.saving(key)
            && self.workers.progress_with(key.0, &bytes.blob).is_some()
        {
            self.calls.puts.note_unwritten(key, self.now);
        }
        let (puts, mut parts) = self.puts();
        let next = puts.advance(key, &mut parts);
        self.take_next(key, next);
    }

    pub(super) fn abandon_put(&mut self, key: CallKey) {
        let (puts, mut parts) = self.puts();
        let next = puts.abandon(key, &mut parts);
        self.take_next(key, next);
    }

    pub(super) fn on_put_done(&mut self, key: CallKey, result: Result<protocol::Outcome, Reason>) {
        let (puts, mut parts) = self.puts();
        let next = puts.on_done(key, result, &mut parts);
        self.take_next(key, next);
    }

    /// The chores try the rest of a long line. Doing so for each new call would take its square.
    fn serve_line_for_room(&mut self) {
        let (mut place, mut refusals) = (None, 0);
        while refusals < MOST_REFUSALS
            && let Some(next @ (_, key)) = self.calls.puts.next_in_line(place)
        {
            self.advance_put(key);
            (place, refusals) = (Some(next), refusals + usize::from(self.calls.puts.is_open(key)));
        }
    }

    fn take_next(&mut self, key @ (worker, id): CallKey, next: Option<Next<BlobMut, UseOfRoom>>) {
        let answer = match next {
            None => return,
            Some(Next::Room(room, ask)) => match self.use_room(key, room, ask) {
                Ok(()) => return,
                Err(Misuse) => Err(failures::dropped_meanwhile()),
            },
            Some(Next::Resave { handle, since }) => match self.resave(key, handle, since) {
                Ok(()) => return,
                Err(Misuse) => Err(failures::dropped_meanwhile()),
            },
            Some(Next::Saved(protocol::Outcome::Handle(handle))) => Ok(Outcome::Handle(handle)),
            Some(Next::Saved(_) | Next::GaveWay) => Ok(Outcome::Nothing),
            Some(Next::Failed(failure, then)) => {
                let failure = match failure {
                    Failure::NoRoom(len) => self.store_full(len),
                    Failure::BehindSentPut => failures::behind_a_sent_put(),
                    Failure::Unsaved(reason) => failures::unsaved(reason),
                    Failure::Refused => failures::dropped_meanwhile(),
                };
                if let Some(UseOfRoom::LendAndPut(put)) = then {
                    self.workers.notify(worker, &Notice::Done(put.id, Err(failure.clone())));
                }
                Err(failure)
            }
        };
        self.workers.notify(worker, &Notice::Done(id, answer));
    }

    fn use_room(
        &mut self,
        key @ (worker, id): CallKey,
        mut room: BlobMut,
        Ask { since, then, .. }: Ask<UseOfRoom>,
    ) -> Result<(), Misuse> {
        let purpose = match then {
            UseOfRoom::Fill { bytes, site, to } => {
                room.as_mut_slice().copy_from_slice(&bytes);
                let bytes = Bytes { blob: Arc::new(room.freeze()), site: site.into() };
                return self.save(key, bytes, Source::New(to), since, false);
            }
            UseOfRoom::LendAsDraft => PinUse::Array,
            _ => PinUse::Put { waited_for_room: self.now.saturating_sub(since) },
        };
        let pin = self.workers.pin(worker, Arc::new(room.lend()), purpose).ok_or(Misuse)?;
        if let UseOfRoom::LendAndPut(put) = then {
            self.begin_put(worker, put, pin);
        }
        self.workers.notify(worker, &Notice::Done(id, Ok(Outcome::Pinned(pin))));
        Ok(())
    }

    fn begin_put(&mut self, worker: WorkerId, next: NextPut, pin: Pin) {
        let NextPut { id, site, to, can_give_way } = next;
        let has_begun = !self.calls.is_open((worker, id))
            && self.workers.note_written(worker, pin.id, 0..0, None).is_ok()
            && self.put_pinned((worker, id), pin.id, &site, to, can_give_way).is_ok();
        if !has_begun {
            self.workers.notify(worker, &Notice::Done(id, Err(failures::dropped_meanwhile())));
        }
    }

    fn save(
        &mut self,
        key: CallKey,
        bytes: Bytes,
        source: Source,
        since: Time,
        can_give_way: bool,
    ) -> Result<(), Misuse> {
        let (puts, mut parts) = self.puts();
        puts.save(
            key,
            Save { len: bytes.blob.len(), source, since, can_give_way, bytes },
            &mut parts,
        )
    }

    fn puts(&mut self) -> (&mut PutCalls<UseOfRoom, Bytes>, Parts<'_, Space>) {
        let (admission, progress) = (&mut self.copies.admission, &mut self.calls.progress);
        (&mut self.calls.puts, Parts { host: self.host, admission, progress, now: self.now })
    }
}
