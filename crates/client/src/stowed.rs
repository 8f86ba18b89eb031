//! For `moorings-streams`: calls that outlast their callers' patience, and objects in the form in which
//! a stream keeps them. That is a [published](crate::published) body's, in the log itself if it is short.

use std::ops::Range;

use moorings_ipc::{Call, Outcome};
use moorings_types::{
    self as protocol, CallId, Ticket, TicketId, TicketKind,
    streams::{self, MAX_INLINE_BYTES, Object, Reply},
};

use crate::{
    Buffer, Handle, Result, Value, Wait, Worker,
    error::{nonsense, refused},
    label::Label,
    packing::{Layout, pack_mended, unpack},
    published::{self, start_of_body},
    put_again::Nested,
    session::Undo,
};

/// It goes on however often a wait for it runs out. Dropping this abandons it.
pub struct StreamCall {
    worker: Worker,
    id: Option<CallId>,
}

impl StreamCall {
    pub fn start(worker: &Worker, call: streams::Call) -> Result<Self> {
        let id = worker.session().start(|| Ok(Call::Stream(Box::new(call))))?.detach();
        Ok(Self { worker: worker.clone(), id: Some(id) })
    }

    /// After the outer error it can be waited for again.
    pub fn reply(&mut self, what: &str, wait: Wait) -> Result<Result<Reply>> {
        let id = self.id.expect("a reply is taken once");
        let answer = self.worker.session().await_detached(id, what, wait)?;
        self.id = None;
        Ok(answer.and_then(|outcome| match outcome {
            Outcome::Stream(reply) => Ok(*reply),
            _ => Err(nonsense("the node's answer about a stream")),
        }))
    }
}

impl Drop for StreamCall {
    fn drop(&mut self) {
        drop(self.id.map(|id| self.worker.session().pending(id)));
    }
}

/// An object on its way into a stream. It holds its values until it is dropped.
pub struct Stowed {
    worker: Worker,
    payload: Vec<u8>,
    handles: Vec<Handle>,
    nested: Nested,
    body: Option<Handle>,
}

impl Stowed {
    pub fn new(worker: &Worker, payload: &[u8], handles: &[&Handle]) -> Result<Self> {
        worker.check()?;
        let handles = handles.iter().map(|it| it.check(worker).and_then(|()| it.duplicate()));
        let (handles, nested) = (handles.collect::<Result<_>>()?, Nested::default());
        Ok(Self { worker: worker.clone(), payload: payload.into(), handles, nested, body: None })
    }

    /// The object, and all that its ticket is to hold. With `needs_keepers` that is at least one value.
    pub fn pack(
        &mut self,
        stream: &str,
        needs_keepers: bool,
        wait: Wait,
    ) -> Result<(Object, Vec<protocol::Handle>)> {
        let (worker, handles) = (&self.worker, Vec::from_iter(&self.handles));
        worker.admit(&handles, wait)?;
        worker.secure_mail(wait)?;
        if handles.iter().any(|handle| handle.is_carried()) {
            self.handles = worker.copies_for_a_body(&handles, wait)?;
        }
        let (mut start, listed) =
            start_of_body(pack_mended(&self.handles, &self.nested.saved_again()?)?);
        let is_short = start.len() + self.payload.len() <= MAX_INLINE_BYTES;
        if is_short && !(needs_keepers && listed.is_empty()) {
            start.extend(&self.payload);
            return Ok((Object::Inline(start.into()), listed));
        }
        let site = &format!("an object in the stream {stream}");
        let body = worker.put(Value { site, ..Value::new(&[&start, &self.payload]) }, wait)?;
        let body = self.body.insert(body).listed()?.expect("nobody has fetched it");
        Ok((Object::Value(body), [body].into_iter().chain(listed).collect()))
    }

    /// Saves any lost value again from this host's spare. Says whether there was one.
    pub fn mend(&mut self, wait: Wait) -> Result<bool> {
        self.worker.save_lost(&mut self.handles, &mut self.nested, wait)
    }

    /// What a reader of it would get.
    pub fn into_contents(self) -> Contents {
        let (worker, bytes) = (self.worker, Bytes::Own(self.payload));
        Contents { worker, bytes, payload_start: 0, handles: Handles::Held(self.handles) }
    }
}

/// The bytes of an item or a state, whose values can be held one by one while the stream has it.
pub struct Contents {
    worker: Worker,
    bytes: Bytes,
    payload_start: usize,
    handles: Handles,
}

enum Bytes {
    Own(Vec<u8>),
    Pinned(Buffer),
}

enum Handles {
    /// Each with where its label is.
    Unheld(Option<TicketId>, Vec<(protocol::Handle, Range<usize>)>),
    /// Nests and carried handles can't be taken apart.
    Held(Vec<Handle>),
}

impl Bytes {
    fn as_slice(&self) -> &[u8] {
        match self {
            Self::Own(bytes) => bytes,
            Self::Pinned(buffer) => buffer,
        }
    }
}

impl Contents {
    pub fn open(
        worker: &Worker,
        (object, ticket): &(Object, Option<TicketId>),
        wait: Wait,
    ) -> Result<Self> {
        let garbled = || nonsense("an object in a stream");
        let bytes = match object {
            Object::Inline(bytes) => Bytes::Own(bytes.to_vec()),
            Object::Value(body) => {
                load(worker, *ticket, vec![*body], wait)?;
                Bytes::Pinned(Handle::adopt(worker, *body, &Label::default()).fetch(wait)?.buffer)
            }
        };
        let all = bytes.as_slice();
        let (published::Contents { handles: listed, layout }, mut rest) =
            postcard::take_from_bytes(all).map_err(|_| garbled())?;
        let handles = if layout == Layout::default() {
            let place = |handle| {
                let start = all.len() - rest.len();
                (_, rest) = postcard::take_from_bytes::<Label>(rest).map_err(|_| garbled())?;
                Ok((handle, start..all.len() - rest.len()))
            };
            Handles::Unheld(*ticket, listed.into_iter().map(place).collect::<Result<_>>()?)
        } else {
            load(worker, *ticket, listed.clone(), wait)?;
            let held;
            (held, rest) = unpack(worker, &listed, rest, layout)?;
            Handles::Held(held)
        };
        let payload_start = all.len() - rest.len();
        Ok(Self { worker: worker.clone(), bytes, payload_start, handles })
    }

    pub fn payload(&self) -> &[u8] {
        &self.bytes.as_slice()[self.payload_start..]
    }

    pub fn handle_count(&self) -> usize {
        match &self.handles {
            Handles::Unheld(_, all) => all.len(),
            Handles::Held(all) => all.len(),
        }
    }

    /// A new handle for each of these places among those that the object was given with.
    pub fn hold(&self, places: &[usize], wait: Wait) -> Result<Vec<Handle>> {
        let count = self.handle_count();
        if let Some(place) = places.iter().find(|place| **place >= count) {
            return Err(refused(format!("an item of {count} handles has none at place {place}")));
        }
        match &self.handles {
            Handles::Held(all) => places.iter().map(|place| all[*place].duplicate()).collect(),
            Handles::Unheld(ticket, all) => {
                let wanted = places.iter().map(|place| &all[*place]);
                load(&self.worker, *ticket, wanted.clone().map(|it| it.0).collect(), wait)?;
                let adopt = |(handle, label): &(protocol::Handle, Range<usize>)| {
                    let label = postcard::from_bytes(&self.bytes.as_slice()[label.clone()]);
                    Handle::adopt(&self.worker, *handle, &label.expect("it has been read before"))
                };
                Ok(wanted.map(adopt).collect())
            }
        }
    }

    pub fn hold_all(&self, wait: Wait) -> Result<Vec<Handle>> {
        self.hold(&Vec::from_iter(0..self.handle_count()), wait)
    }

    /// The same, so that it outlasts its place in the stream.
    pub fn held(self, wait: Wait) -> Result<Self> {
        Ok(Self { handles: Handles::Held(self.hold_all(wait)?), ..self })
    }
}

/// As in a container, a value that is lost fails only its own fetch.
fn load(
    worker: &Worker,
    ticket: Option<TicketId>,
    handles: Vec<protocol::Handle>,
    wait: Wait,
) -> Result<()> {
    if handles.is_empty() {
        return Ok(());
    }
    worker.admit(&[], wait)?;
    let id = ticket.ok_or_else(|| nonsense("an object in a stream"))?;
    let ticket = Ticket { id, kind: TicketKind::Reusable, handles: handles.clone() };
    let load = worker.session().start(|| Ok(Call::Load { ticket, required: 0 }))?;
    let loaded = load.or_undo(Undo::Drop(handles)).finish("a stream's values", wait);
    loaded.map(drop).map_err(|error| match error.kind {
        kind @ crate::ErrorKind::HandleExpired => crate::Error::new(
            kind,
            "this item has left its stream, and its values are gone; read them before `done`, and \
             while its reader is open",
        ),
        _ => error,
    })
}
