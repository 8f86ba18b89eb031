//! Receiving messages.

use std::ops::Deref;

use moorings_ipc::{Call, Delivery, Outcome};
use moorings_types::{self as protocol, WorkerId};

use crate::{
    Buffer, ErrorKind, Handle, Result, Wait, Worker,
    error::nonsense,
    send::{NESTS, WRAPPED},
    session::{Inbox, Step, Unwrapping},
};

#[derive(Debug)]
pub struct Message {
    /// [`Worker::id_of`] writes it out.
    pub sender: WorkerId,
    pub body: Body,
    pub handles: Vec<Handle>,
}

/// A message's bytes. Long ones stay in shared memory.
#[derive(Debug)]
pub struct Body(Bytes);

#[derive(Debug)]
enum Bytes {
    Copied(Vec<u8>),
    Pinned { buffer: Buffer, start: usize },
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

impl Worker {
    pub fn recv(&self, wait: Wait) -> Result<Message> {
        let session = self.session();
        let look = || {
            session.await_lease(wait)?;
            self.next_message(&mut session.inbox())
        };
        match session.wait_for("a message", wait, look) {
            // The message is here, so even a mere poll should get it.
            Err(error)
                if error.kind == ErrorKind::Timeout && session.inbox().unwrapping.is_some() =>
            {
                session.wait_for("a message", wait.with_grace(), look)
            }
            result => result,
        }
    }

    /// The next message, if that needs no waiting. `None` does not prove that there is none: for
    /// that, use [`Self::recv`] with no time to wait.
    pub fn try_recv(&self) -> Result<Option<Message>> {
        let session = self.session();
        session.check()?;
        if !session.has_lease() {
            return Ok(None);
        }
        match self.next_message(&mut session.inbox())? {
            Step::Ready(message) => Ok(Some(message)),
            Step::Await(_) => Ok(None),
        }
    }

    /// At least one message, and up to `max` if they are already here.
    pub fn recv_many(&self, max: usize, wait: Wait) -> Result<Vec<Message>> {
        let mut messages = vec![self.recv(wait)?];
        let mut inbox = self.session().inbox();
        while messages.len() < max {
            match self.next_message(&mut inbox) {
                Ok(Step::Ready(message)) => messages.push(message),
                Ok(Step::Await(_)) => break,
                Err(error) => {
                    inbox.failure = Some(error);
                    break;
                }
            }
        }
        Ok(messages)
    }

    fn next_message(&self, inbox: &mut Inbox) -> Result<Step<'_, Message>> {
        if let Some(error) = inbox.failure.take() {
            return Err(error);
        }
        if inbox.unwrapping.is_some() {
            return self.continue_unwrapping(inbox);
        }
        let session = self.session();
        let garbled = || {
            session.disconnect();
            session.check().expect_err("it has just ended")
        };
        if !inbox.reader.is_ready() {
            inbox.inlet.read(inbox.reader.buffer()).map_err(|_| garbled())?;
        }
        let Some(Delivery { sender, mut handles, body }) =
            inbox.reader.take().map_err(|_| garbled())?
        else {
            return Ok(Step::Await(session.shared.delivery_signal()));
        };
        let has_nests = body.first().is_some_and(|form| form & NESTS != 0);
        if let [0 | NESTS, bytes @ ..] = body {
            self.adopt(&handles, bytes, has_nests).map(|(handles, body)| {
                Step::Ready(Message { sender, body: Body(Bytes::Copied(body.to_vec())), handles })
            })
        } else if matches!(body, [form] if form & !NESTS == WRAPPED)
            && let Some(wrapper) = handles.pop()
        {
            inbox.unwrapping =
                Some(Unwrapping { sender, handles, wrapper, has_nests, fetch: None });
            self.continue_unwrapping(inbox)
        } else {
            session.drop_all(&handles);
            Err(nonsense("a message"))
        }
    }

    fn adopt<'a>(
        &self,
        held: &[protocol::Handle],
        bytes: &'a [u8],
        has_nests: bool,
    ) -> Result<(Vec<Handle>, &'a [u8])> {
        match has_nests {
            true => Handle::adopt_with_nests(self, held, bytes),
            false => Handle::adopt_all(self, held, bytes),
        }
    }

    fn continue_unwrapping(&self, inbox: &mut Inbox) -> Result<Step<'_, Message>> {
        let session = self.session();
        let mut next = inbox.unwrapping.take().expect("the caller has checked");
        let answer = next.fetch.and_then(|call| session.notices().answers.remove(&call));
        let Some(answer) = answer else {
            if next.fetch.is_none() {
                let call = *next.fetch.insert(session.new_call_id());
                session.send_call(call, || Ok(Call::Fetch { handle: next.wrapper, slab: None }))?;
            }
            inbox.unwrapping = Some(next);
            return Ok(Step::Await(session.shared.notice_signal()));
        };
        let pin = match answer {
            Ok(Outcome::Pinned(pin)) => pin,
            Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::StoreFull) => {
                inbox.unwrapping = Some(Unwrapping { fetch: None, ..next });
                return Err(error);
            }
            other => {
                session.drop_all(&next.handles);
                session.drop_all(&[next.wrapper]);
                return Err(other.err().unwrap_or_else(|| nonsense("a long message")));
            }
        };
        session.drop_all(&[next.wrapper]);
        let buffer = Buffer::new(session, pin)?.truncate(next.wrapper.size)?;
        let (handles, rest) = self.adopt(&next.handles, &buffer, next.has_nests)?;
        let body = Body(Bytes::Pinned { start: buffer.len() - rest.len(), buffer });
        Ok(Step::Ready(Message { sender: next.sender, body, handles }))
    }
}
