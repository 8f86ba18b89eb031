//! Published names.
//!
//! The object goes in a value of its own, the body, so that it is copied and encrypted as values are,
//! and the log has none of it. The published ticket holds the body and all that it lists.

use std::{
    collections::VecDeque,
    mem::take,
    time::{Duration, Instant},
};

use moorings_ipc::{Call, Outcome, PublishedCall, check_published_name};
use moorings_types::{
    self as protocol, Ticket, TicketId, TicketKind,
    meaning::{Meaning, Part},
    streams::Object,
};
use serde::{Deserialize, Serialize};

use crate::{
    Body, Error, ErrorKind, Handle, Result, Value, Wait, Worker,
    error::nonsense,
    label::Label,
    nest::SavedAgain,
    packing::{Layout, Packing, pack_mended, unpack},
    put_again::Nested,
    session::{Pending, Undo},
    task,
};

/// The pause before looking again while names can't be read doubles from and to these.
const FIRST_RETRY: Duration = Duration::from_millis(5);
const SLOWEST_RETRY: Duration = Duration::from_millis(200);

/// A lookup that waits for a silent host asks this often whether the name has moved on.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Enough of a body to list a few hundred handles.
const FIRST_LOOK_BYTES: u64 = 4 << 10;

/// A name's ticket and body.
type Edition = (TicketId, protocol::Handle);

/// What starts a body. The rest of the [packed](crate::packing) handles follows, then the payload.
#[derive(Serialize, Deserialize)]
pub(crate) struct Contents {
    /// The publisher's listed ones, and then those in their nests.
    pub handles: Vec<protocol::Handle>,
    pub layout: Layout,
}

/// All of a body but its payload, and what the name's ticket is to hold beside it.
pub(crate) fn start_of_body(packing: Packing) -> (Vec<u8>, Vec<protocol::Handle>) {
    let contents = Contents { handles: packing.held, layout: packing.layout };
    let mut start = postcard::to_stdvec(&contents).expect("handles are plain data");
    start.extend(packing.bytes);
    (start, contents.handles)
}

/// An object that can be read at leisure, since its body and all that it lists are held.
pub struct HeldObject {
    worker: Worker,
    /// Absent if the log has the bytes.
    body: Option<Handle>,
    contents: Contents,
    /// As much of the body as it took to learn those.
    start: Vec<u8>,
    contents_len: usize,
}

impl HeldObject {
    /// The body after its contents.
    pub fn fetch_rest(&self, wait: Wait) -> Result<Vec<u8>> {
        Ok(match &self.body {
            Some(body) if (self.start.len() as u64) < body.nbytes() => {
                body.fetch(wait)?.buffer[self.contents_len..].to_vec()
            }
            _ => self.start[self.contents_len..].to_vec(),
        })
    }

    /// The payload and the handles.
    pub fn open(mut self, mut rest: Vec<u8>) -> Result<(Vec<u8>, Vec<Handle>)> {
        let held = take(&mut self.contents.handles);
        let (handles, payload) = unpack(&self.worker, &held, &rest, self.contents.layout)?;
        rest.drain(..rest.len() - payload.len());
        Ok((rest, handles))
    }
}

impl Drop for HeldObject {
    fn drop(&mut self) {
        self.worker.session().drop_all(&self.contents.handles);
    }
}

impl Worker {
    /// Gives a name to `payload` and `handles`, in place of whatever it meant. They stay alive,
    /// whatever becomes of this worker, until the name is published again or unpublished.
    ///
    /// After `Timeout`, `Unavailable` or `Expelled`, the name may mean the old object or the new.
    pub fn publish(
        &self,
        name: &str,
        payload: &[u8],
        handles: &[&Handle],
        wait: Wait,
    ) -> Result<()> {
        check_published_name(name)?;
        self.await_steps(wait)?;
        self.admit(handles, wait)?;
        self.secure_mail(wait)?;
        let mut handles = self.copies_for_a_body(handles, wait)?;
        let mut nested = Nested::default();
        loop {
            match self.publish_as_they_are(name, payload, &handles, &nested.saved_again()?, wait) {
                // This host may have the last bytes of such a value.
                Err(error)
                    if error.kind == ErrorKind::ValueLost
                        && self.save_lost(&mut handles, &mut nested, wait)? => {}
                outcome => return outcome,
            }
        }
    }

    fn publish_as_they_are(
        &self,
        name: &str,
        payload: &[u8],
        handles: &[Handle],
        saved_again: &SavedAgain,
        wait: Wait,
    ) -> Result<()> {
        let (start, listed) = start_of_body(pack_mended(handles, saved_again)?);
        let body = self.put_body(name, &start, payload, wait)?;
        self.change(name, body.listed()?.into_iter().chain(listed).collect(), wait).map(drop)
    }

    /// `start` is from [`start_of_body`].
    pub fn put_body(&self, name: &str, start: &[u8], payload: &[u8], wait: Wait) -> Result<Handle> {
        let site = &format!("the object published as {name}");
        self.put(Value { site, ..Value::new(&[start, payload]) }, wait)
    }

    /// Publishes all of these or none. Each object comes with its body, and then all that it lists.
    pub fn publish_together(
        &self,
        parts: Vec<(String, Part, Vec<protocol::Handle>)>,
        by: Option<protocol::WorkerId>,
        wait: Wait,
    ) -> Result<()> {
        const WHAT: &str = "names to be published";
        let count = parts.len();
        let start = |(name, part, handles)| {
            let call = Call::Published(PublishedCall::OneOfSet { name, part, handles, count, by });
            self.session().start(|| Ok(call))
        };
        let mut calls = parts.into_iter().map(start).collect::<Result<VecDeque<_>>>()?;
        while !calls.is_empty() {
            // One that has failed holds up all the others.
            calls[0].is_answered_within(LOOK_AGAIN_AFTER, WHAT, wait)?;
            let answered = calls.iter().position(Pending::is_answered);
            answered.and_then(|at| calls.remove(at)).map(|it| it.finish(WHAT, wait)).transpose()?;
        }
        Ok(())
    }

    /// What the names that start with `prefix` mean, at one index of the log.
    pub fn meanings(
        &self,
        prefix: &str,
        outrun_for: Duration,
        wait: Wait,
    ) -> Result<Vec<(String, Meaning)>> {
        match self.ask(PublishedCall::Meanings { prefix: prefix.into(), outrun_for }, wait)? {
            Outcome::Meanings(meanings) => Ok(meanings),
            _ => Err(nonsense("the node's list of names")),
        }
    }

    /// Lets go of what the name means. Says whether it meant anything.
    pub fn unpublish(&self, name: &str, wait: Wait) -> Result<bool> {
        check_published_name(name)?;
        self.admit(&[], wait)?;
        self.change(name, Vec::new(), wait)
    }

    /// The payload that the name means, and a new handle for each that it was published with.
    ///
    /// The deadline says only how long to wait for a name that is unknown. Reading one that is known
    /// takes as long as a call without a deadline may.
    pub fn lookup(&self, name: &str, wait: Wait) -> Result<(Body, Vec<Handle>)> {
        check_published_name(name)?;
        let (mut timer, mut pause, mut failed) = (wait.start(), FIRST_RETRY, None);
        let (patience, wait, mut first_outrun) = (wait, wait.without_deadline(), None::<Instant>);
        loop {
            let outrun_for = first_outrun.map_or(Duration::ZERO, |at| at.elapsed());
            let began = Instant::now();
            let why_not = match self.current_edition(name, outrun_for, wait) {
                // A failure counts only if the name has not been replaced meanwhile.
                Ok(Some(edition)) => match failed.take() {
                    Some((same, error)) if same == edition => return Err(unreadable(name, error)),
                    _ => match self.read(name, edition, wait) {
                        Err(error) if is_about_the_edition(&error) => {
                            first_outrun.get_or_insert(began);
                            failed = Some((edition, error));
                            continue;
                        }
                        read => return read,
                    },
                },
                Ok(None) if patience.has_run_out() => return Err(not_found(name)),
                Ok(None) => {
                    first_outrun = None;
                    self.await_edition(name, patience)?;
                    continue;
                }
                Err(error) if error.kind == ErrorKind::Unavailable => error,
                Err(error) => return Err(error),
            };
            match timer.next_sleep("a name to be published") {
                Ok(longest) => task::sleep(longest.min(pause))?,
                Err(error) if error.kind == ErrorKind::Timeout => return Err(why_not),
                Err(interrupted) => return Err(interrupted),
            }
            pause = SLOWEST_RETRY.min(2 * pause);
        }
    }

    /// The published names that start with `prefix`, sorted.
    pub fn published(&self, prefix: &str, wait: Wait) -> Result<Vec<String>> {
        match wait.outlast_node(|| self.ask(PublishedCall::List { prefix: prefix.into() }, wait))? {
            Outcome::Names(names) => Ok(names),
            _ => Err(nonsense("the node's list of names")),
        }
    }

    fn change(&self, name: &str, handles: Vec<protocol::Handle>, wait: Wait) -> Result<bool> {
        // The name's old object goes, so no value of the new one may be lost, however deep it lies.
        let (name, required, is_named) = (name.into(), handles.len(), self.name().is_some());
        let change = Call::Published(PublishedCall::Change { name, handles, required, is_named });
        self.session().check()?;
        match self.session().start(|| Ok(change))?.finish("a published name", wait) {
            Ok(Outcome::WasPublished(was_published)) => Ok(was_published),
            Ok(_) => Err(nonsense("the node's answer about a name")),
            // That would say that nothing has changed, and the node's verdict has not been heard.
            Err(error) if error.kind == ErrorKind::Refused && self.session().check().is_err() => {
                let message = format!("the name may mean the old object or the new, since {error}");
                Err(Error::new(ErrorKind::Unavailable, message))
            }
            Err(error) => Err(error),
        }
    }

    fn current_edition(
        &self,
        name: &str,
        outrun_for: Duration,
        wait: Wait,
    ) -> Result<Option<Edition>> {
        match self.ask(PublishedCall::LookUp { name: name.into(), outrun_for }, wait)? {
            Outcome::Published(edition) => Ok(edition),
            _ => Err(nonsense("the node's answer about a name")),
        }
    }

    /// Returns when the name has been published, or the time has run out. Only a new look tells which.
    fn await_edition(&self, name: &str, wait: Wait) -> Result<()> {
        match self.ask(PublishedCall::Await { name: name.into() }, wait) {
            Err(error) if ![ErrorKind::Timeout, ErrorKind::Unavailable].contains(&error.kind) => {
                Err(error)
            }
            _ => Ok(()),
        }
    }

    fn ask(&self, call: PublishedCall, wait: Wait) -> Result<Outcome> {
        self.session().check()?;
        self.session().call(Call::Published(call), "a published name", wait)
    }

    pub(crate) fn read(
        &self,
        name: &str,
        edition: Edition,
        wait: Wait,
    ) -> Result<(Body, Vec<Handle>)> {
        // All is held before the bulk of the body moves, which may take longer than the edition lasts.
        let mut object =
            self.hold_object(name, &(Object::Value(edition.1), Some(edition.0)), wait)?;
        let buffer = object.body.as_ref().expect("it is a value").fetch(wait)?.buffer;
        let (held, labels) = (take(&mut object.contents.handles), &buffer[object.contents_len..]);
        let (handles, payload) = unpack(self, &held, labels, object.contents.layout)?;
        let start = buffer.len() - payload.len();
        Ok((Body::pinned(buffer, start), handles))
    }

    /// One of those in the name's [`Meaning`].
    pub fn hold_object(
        &self,
        name: &str,
        (object, ticket): &(Object, Option<TicketId>),
        wait: Wait,
    ) -> Result<HeldObject> {
        self.admit(&[], wait)?;
        let garbled = || nonsense("a published object");
        let hold = |handles: &[protocol::Handle]| match ticket {
            Some(ticket) => self.hold(name, *ticket, handles, wait),
            None => handles.is_empty().then_some(()).ok_or_else(garbled),
        };
        let (body, mut start) = match object {
            Object::Inline(bytes) => (None, bytes.to_vec()),
            Object::Value(body) => {
                hold(&[*body])?;
                (Some(Handle::adopt(self, *body, &Label::default())), Vec::new())
            }
        };
        loop {
            if let Ok((contents, rest)) = postcard::take_from_bytes::<Contents>(&start) {
                let contents_len = start.len() - rest.len();
                hold(&contents.handles)?;
                return Ok(HeldObject {
                    worker: self.clone(),
                    body,
                    contents,
                    start,
                    contents_len,
                });
            }
            let read = start.len() as u64;
            let body = body.as_ref().filter(|it| read < it.nbytes()).ok_or_else(garbled)?;
            start = match FIRST_LOOK_BYTES.max(4 * read) {
                len if len < body.nbytes() => body.fetch_range(0..len, wait)?.to_vec(),
                _ => body.fetch(wait)?.buffer.to_vec(),
            };
        }
    }

    /// A published ticket is loaded as a reusable one is, by asking whether its values are still there.
    /// As in a container, a value that is lost fails only its own fetch.
    fn hold(
        &self,
        name: &str,
        id: TicketId,
        handles: &[protocol::Handle],
        wait: Wait,
    ) -> Result<()> {
        const WHAT: &str = "a published object";
        if handles.is_empty() {
            return Ok(());
        }
        let ticket = Ticket { id, kind: TicketKind::Reusable, handles: handles.into() };
        let load = self.session().start(|| Ok(Call::Load { ticket, required: 0 }))?;
        let mut load = load.or_undo(Undo::Drop(handles.into()));
        while !load.is_answered_within(LOOK_AGAIN_AFTER, WHAT, wait)? {
            match self.current_edition(name, Duration::ZERO, wait.for_at_most(LOOK_AGAIN_AFTER)) {
                Ok(current) if current.is_none_or(|(current, _)| current != id) => {
                    return Err(Error::new(ErrorKind::HandleExpired, "it has been replaced"));
                }
                Err(error) if error.kind == ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        load.finish(WHAT, wait).map(drop)
    }
}

pub fn is_about_the_edition(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::HandleExpired | ErrorKind::Unavailable | ErrorKind::ValueLost)
}

fn not_found(name: &str) -> Error {
    let message = format!(
        "nothing is published as {name:?}; `published()` lists the names, and a timeout waits for one"
    );
    Error::new(ErrorKind::NotFound, message)
}

pub fn unreadable(name: &str, error: Error) -> Error {
    if error.kind != ErrorKind::HandleExpired {
        return Error::new(error.kind, format!("could not look up {name:?}: {error}"));
    }
    let message = format!("{name:?} means an object which has been freed; publish the name again");
    Error::new(ErrorKind::Unavailable, message)
}
