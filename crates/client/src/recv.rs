//! Receiving messages: taking the oldest that matches, and setting the others aside.

use std::{iter::from_fn, mem::take, ops::Deref, sync::Arc};

use moorings_ipc::{Call, Delivery, Outcome, Request};
use moorings_types::WorkerId;
use smallvec::SmallVec;

use crate::{
    Buffer, ErrorKind, Handle, Result, Select, Tag, Wait, Worker,
    envelope::Envelope,
    error::nonsense,
    packing::{Packing, pack, unpack},
    session::{Content, Filter, Inbox, Letter, Place, Rank, Session},
};

#[derive(Debug)]
pub struct Message {
    /// [`Worker::id_of`] writes it out.
    pub sender: WorkerId,
    pub tag: Option<Tag>,
    pub body: Body,
    pub handles: Vec<Handle>,
    place: Place,
}

/// A message's bytes. Long ones stay in shared memory.
#[derive(Debug)]
pub struct Body(Bytes);

#[derive(Debug)]
enum Bytes {
    /// The usual body is a few bytes, which need no allocation.
    Copied(SmallVec<[u8; 64]>),
    Pinned {
        buffer: Buffer,
        start: usize,
    },
}

impl Body {
    pub(crate) fn pinned(buffer: Buffer, start: usize) -> Self {
        Self(Bytes::Pinned { buffer, start })
    }

    /// Behind `packed`, and out of the store if this process has the memory.
    fn into_content(self, mut packed: Vec<u8>) -> Content {
        if packed.try_reserve_exact(self.len()).is_err() {
            return Content::Uncopied { packed, body: Box::new(self) };
        }
        packed.extend_from_slice(&self);
        Content::Inline(packed)
    }

    fn skip(&mut self, count: usize) {
        match &mut self.0 {
            Bytes::Copied(bytes) => drop(bytes.drain(..count)),
            Bytes::Pinned { start, .. } => *start += count,
        }
    }
}

impl Deref for Body {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.0 {
            Bytes::Copied(bytes) => bytes,
            Bytes::Pinned { buffer, start } => &buffer[*start..],
        }
    }
}

/// What came of one look at the inbox.
pub(crate) enum Look {
    Found(Message),
    /// The oldest match is long, and the node has yet to say where its body is.
    Fetching,
    Nothing,
}

impl Worker {
    pub fn recv(&self, wait: Wait) -> Result<Message> {
        self.recv_selected(Select::default(), wait)
    }

    /// At least one message, and up to `max` if they are already here.
    pub fn recv_many(&self, max: usize, wait: Wait) -> Result<Vec<Message>> {
        let mut messages = vec![self.recv(wait)?];
        let mut inbox = self.session().inbox();
        let more = from_fn(|| self.look_further(&mut inbox, &Filter::default()));
        messages.extend(more.take(max.saturating_sub(1)));
        Ok(messages)
    }

    /// For a caller who has messages to return, and so can't report a failure. It stops short of a
    /// long message, whose loss is for the next call that wants it to hear of.
    pub(crate) fn look_further(&self, inbox: &mut Inbox, wanted: &Filter) -> Option<Message> {
        if inbox.aside.oldest(wanted).is_some_and(|place| inbox.aside.is_wrapped(place)) {
            return None;
        }
        match Self::look_as(self.session(), inbox, Some((self, wanted)), u64::MAX) {
            Ok(Look::Found(message)) => return Some(message),
            Ok(_) => {}
            Err(error) => inbox.failure = Some(error),
        }
        None
    }

    /// Makes a message that could not be given to the program the next to be received, as it was.
    pub fn put_back(&self, message: Message) -> Result<()> {
        let Message { sender, tag, body, handles: outer, place } = message;
        let (session, Packing { held, layout, bytes, .. }) = (self.session(), pack(&outer)?);
        session.request(|outbox| {
            held.iter().try_for_each(|&held| outbox.push(&Request::Duplicate(held), false))
        })?;
        let content = body.into_content(bytes);
        let letter = Letter { sender, tag, handles: held.into(), layout, content };
        session.inbox().aside.put_back(place, letter);
        session.shared.wake_all();
        Ok(())
    }

    /// Reads the ring once at most, so that a flood can't keep it from returning. With nothing
    /// `wanted`, it sets every message aside.
    pub(crate) fn look(&self, inbox: &mut Inbox, wanted: Option<&Filter>) -> Result<Look> {
        inbox.release_mailbox(self.session());
        Self::look_as(self.session(), inbox, wanted.map(|it| (self, it)), u64::MAX)
    }

    fn look_as(
        session: &Arc<Session>,
        inbox: &mut Inbox,
        wanted: Option<(&Self, &Filter)>,
        longest: u64,
    ) -> Result<Look> {
        if let Some(error) = inbox.failure.take() {
            return Err(error);
        }

        if !inbox.aside.is_empty() {
            session.copy_out(inbox, longest);
            if let Some((taker, wanted)) = wanted
                && let Some(place) = inbox.aside.oldest(wanted)
            {
                return taker.take_from_aside(inbox, place);
            }
        }
        let garbled = || {
            session.disconnect();
            session.check().expect_err("it has just ended")
        };
        let mut has_read = false;
        loop {
            if !has_read && !inbox.reader.is_ready() {
                inbox.inlet.read(inbox.reader.buffer()).map_err(|_| garbled())?;
                has_read = true;
            }
            let (sender, mut handles, body) = match inbox.reader.take().map_err(|_| garbled())? {
                Some(Delivery::Message { sender, handles, body }) => (sender, handles, body),
                Some(Delivery::Exhausted(sender)) => {
                    inbox.on_exhausted(sender);
                    continue;
                }
                None if inbox.to_copy_out.is_empty() => return Ok(Look::Nothing),
                None => {
                    session.copy_out(inbox, longest);
                    return Ok(Look::Nothing);
                }
            };
            let is_whole = |(envelope, rest): &(Envelope<_>, &[u8])| {
                !envelope.is_wrapped || rest.is_empty() && !handles.is_empty()
            };
            let Some((Envelope { is_wrapped, layout, tag, name }, bytes)) =
                Envelope::read(body).filter(is_whole)
            else {
                session.drop_all(&handles);
                return Err(nonsense("a message"));
            };
            if let Some((name, claim)) = name {
                let peers = &mut session.notices().peers;
                peers.forget_old_holders(|id| inbox.aside.weight_of(id) > 0);
                peers.note_holder(name, sender, Rank::Claimed(claim));
            }
            let taker = wanted.filter(|(_, wanted)| wanted.matches(sender, &tag)).map(|it| it.0);
            if let Some(taker) = taker.filter(|_| !is_wrapped) {
                let (handles, body) = unpack(taker, &handles, bytes, layout)?;
                let body = Body(Bytes::Copied(SmallVec::from_slice(body)));
                let place = inbox.aside.next_place();
                return Ok(Look::Found(Message { sender, tag, body, handles, place }));
            }
            let content = match is_wrapped.then(|| handles.pop()).flatten() {
                Some(wrapper) => Content::Wrapped { wrapper, fetch: None },
                None => Content::Inline(bytes.to_vec()),
            };
            let letter = Letter { sender, tag, handles, layout, content };
            if let Some(taker) = taker {
                let place = inbox.aside.push(letter);
                return taker.take_from_aside(inbox, place);
            }
            inbox.pass_over(letter, wanted.map(|it| it.1), session);
        }
    }

    fn take_from_aside(&self, inbox: &mut Inbox, place: Place) -> Result<Look> {
        let mut letter = inbox.aside.take(place).expect("the caller has just found it");
        let may_pass = |kind| matches!(kind, ErrorKind::Unavailable | ErrorKind::StoreFull);
        let body = match self.session().body_of(&mut letter) {
            Ok(Some(body)) => Ok(body),
            Err(error) if !may_pass(error.kind) => {
                self.session().drop_all(&letter.handles);
                if let Content::Wrapped { wrapper, .. } = letter.content {
                    self.session().drop_all(&[wrapper]);
                }
                Err(error)
            }
            not_yet => {
                inbox.aside.put_back(place, letter);
                return not_yet.map(|_| Look::Fetching);
            }
        };
        let Letter { sender, tag, handles, layout, content } = letter;
        inbox.on_received(sender, self.session());
        let mut body = body?;
        let (handles, start) = match content {
            Content::Uncopied { packed, .. } if !packed.is_empty() => {
                (unpack(self, &handles, &packed, layout)?.0, 0)
            }
            _ => unpack(self, &handles, &body, layout)
                .map(|(it, rest)| (it, body.len() - rest.len()))?,
        };
        body.skip(start);
        Ok(Look::Found(Message { sender, tag, body, handles, place }))
    }
}

impl Session {
    /// Sets aside all that has come. Any failure is left for the next receive.
    pub(crate) fn sort_mail(self: &Arc<Self>, inbox: &mut Inbox, longest: u64) {
        inbox.failure = Worker::look_as(self, inbox, None, longest).err();
    }

    /// For a call that may need the room of this worker's unread bodies. They move to its own memory.
    pub(crate) fn clear_bodies_from_store(self: &Arc<Self>, inbox: &mut Inbox) {
        inbox.release_mailbox(self);
        self.sort_mail(inbox, u64::MAX);
        inbox.queue_bodies_in_store();
        self.copy_out(inbox, u64::MAX);
    }

    pub(crate) fn forget_old_holders(&self) {
        if self.notices().peers.has_many_holders() {
            let inbox = self.inbox();
            self.notices().peers.forget_old_holders(|id| inbox.aside.weight_of(id) > 0);
        }
    }

    /// Takes the letter's content, if that is at hand. If not, asks the node for it.
    fn body_of(self: &Arc<Self>, letter: &mut Letter) -> Result<Option<Body>> {
        let session = self;
        let (wrapper, fetch) = match &mut letter.content {
            Content::Inline(bytes) => return Ok(Some(Body(Bytes::Copied(take(bytes).into())))),
            Content::Uncopied { body, .. } => {
                return Ok(Some(std::mem::replace(body, Body(Bytes::Copied(SmallVec::new())))));
            }
            Content::Wrapped { wrapper, fetch } => (*wrapper, fetch),
        };
        let Some(call) = *fetch else {
            let call = *fetch.insert(session.new_call_id());
            session.send_call(call, || Ok(Call::Fetch { handle: wrapper, slab: None }))?;
            return Ok(None);
        };
        let Some(answer) = session.notices().answers.remove(&call) else { return Ok(None) };
        *fetch = None;
        let Outcome::Pinned(pin) = answer? else { return Err(nonsense("a long message")) };
        let buffer = Buffer::new(session, pin)?.truncate(wrapper.size)?;
        session.drop_all(&[wrapper]);
        Ok(Some(Body(Bytes::Pinned { buffer, start: 0 })))
    }

    /// Moves the long bodies that are waiting for it into this process's own memory, as far as the
    /// node has answered. One that fails stays in the store, for its receiver to hear of that.
    /// One of over `longest` bytes goes on waiting.
    pub(crate) fn copy_out(self: &Arc<Self>, inbox: &mut Inbox, longest: u64) {
        inbox.to_copy_out.retain(|&place| {
            let Some(mut letter) = inbox.aside.take(place) else { return false };
            let body = match letter.content {
                Content::Wrapped { wrapper, .. } if wrapper.size > longest => Ok(None),
                _ => self.body_of(&mut letter),
            };
            let is_awaited = matches!(body, Ok(None));
            if let Ok(Some(body)) = body {
                let packed = match letter.content {
                    Content::Uncopied { packed, .. } => packed,
                    _ => Vec::new(),
                };
                letter.content = body.into_content(packed);
            }
            inbox.aside.put_back(place, letter);
            is_awaited
        });
    }
}
