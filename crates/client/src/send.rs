//! Sending messages.
//!
//! On the wire a body is an [`Envelope`], the graph of any nests, the labels of the caller's
//! handles, and the caller's bytes. The handles are the caller's, and then those in the nests.
//! If the body is too long, all but the envelope is a value, whose handle comes last.
//!
//! Invariant: a message is sent by one write that fits in the ring, made by its sender. One with too many
//! handles for that is first staged at the node, and that write only releases it.

use std::mem;

use moorings_ipc::{Call, MAX_INLINE_BODY, Request};
use moorings_types::{CallId, Handles, WorkerId};

use crate::{
    Error, ErrorKind, Handle, Result, Tag, To, Wait, Worker,
    envelope::Envelope,
    handle::{labels_of, pack_nests},
    nest::Packed,
    session::{Outbox, Session, Step},
};

/// This many handles and the longest inline body are sure to fit in the ring together.
const MAX_HANDLES_AT_ONCE: usize = 1024;

/// All that one message takes along.
#[derive(Clone, Copy)]
struct Parcel<'a> {
    tag: Option<&'a Tag>,
    body: &'a [u8],
    handles: &'a [&'a Handle],
    nests: &'a Packed,
}

impl Parcel<'_> {
    fn is_long(&self) -> bool {
        self.handles.len() + self.nests.held.len() > MAX_HANDLES_AT_ONCE
    }
}

/// The long message that one send has staged, if any. The node forgets it when this is dropped.
struct Stage<'a> {
    session: &'a Session,
    staged: Option<(CallId, Message)>,
}

/// The receiver, the handles and the body.
type Message = (WorkerId, Handles, Vec<u8>);

impl Stage<'_> {
    /// Stages it again if it has changed, as when another thread has made a handle into a carried one.
    fn offer(&mut self, outbox: &mut Outbox, message: Message, goal: Goal) -> Result<Offer> {
        if let Some((staged, _)) = self.staged.take_if(|(_, staged)| *staged != message) {
            outbox.push(&Request::Release { staged, is_sent: false }, true)?;
        }
        let Some((staged, _)) = self.staged else {
            let (id, (to, handles, body)) = (self.session.new_call_id(), message.clone());
            outbox.push(&Request::Send { to, handles, body: &body, staged_as: Some(id) }, true)?;
            self.staged = Some((id, message));
            return Ok(Offer::Staged);
        };
        let offer = goal.offer(outbox, &Request::Release { staged, is_sent: true })?;
        self.staged.take_if(|_| matches!(offer, Offer::Sent));
        Ok(offer)
    }
}

impl Drop for Stage<'_> {
    fn drop(&mut self) {
        if let Some((staged, _)) = self.staged {
            self.session.tell(&Request::Release { staged, is_sent: false }, true);
        }
    }
}

/// What became of a message that was offered to the ring.
enum Offer {
    Sent,
    /// It would have been sent.
    Ready,
    /// It is to be offered again.
    Staged,
    NoRoom,
    MustWrap,
}

/// How far an offer goes.
#[derive(Clone, Copy)]
enum Goal {
    Ready,
    Sent,
}

impl Goal {
    /// `request` is the one that sends the message.
    fn offer(self, outbox: &mut Outbox, request: &Request) -> Result<Offer> {
        Ok(match self {
            Self::Ready if outbox.would_take(request)? => Offer::Ready,
            Self::Sent if outbox.offer(request)? => Offer::Sent,
            _ => Offer::NoRoom,
        })
    }
}

/// A send in two steps, for a caller who has something to do just before the message goes. If this is
/// dropped sooner, nothing has been sent.
pub struct Sending<'a> {
    worker: &'a Worker,
    addressee: To<'a>,
    to: WorkerId,
    /// As they were before `to` was found.
    doubts: u64,
    has_waited: bool,
    tag: Option<&'a Tag>,
    body: &'a [u8],
    handles: &'a [&'a Handle],
    nests: Packed,
    wrapper: Option<Handle>,
    stage: Stage<'a>,
}

impl Sending<'_> {
    /// Does all but the write that sends it.
    pub fn prepare(&mut self, wait: Wait) -> Result<()> {
        self.reach(Goal::Ready, wait)
    }

    /// Never waits. `false` means that it has to be prepared again.
    pub fn finish(&mut self) -> Result<bool> {
        let Self { worker, tag, body, handles, ref nests, .. } = *self;
        worker.session().check()?;
        if worker.session().notices().peers.doubts() != self.doubts {
            return Ok(false);
        }
        let (parcel, wrapper) = (Parcel { tag, body, handles, nests }, self.wrapper.as_ref());
        let offer = worker.offer(self.to, parcel, wrapper, &mut self.stage, Goal::Sent)?;
        Ok(matches!(offer, Offer::Sent))
    }

    fn reach(&mut self, goal: Goal, wait: Wait) -> Result<()> {
        let Self { worker, addressee, tag, body, handles, ref nests, .. } = *self;
        let (session, parcel) = (worker.session(), Parcel { tag, body, handles, nests });
        let patience = if parcel.is_long() { wait.with_grace() } else { wait };
        session.wait_for("the receiver to catch up", patience, || {
            if mem::replace(&mut self.has_waited, true) && worker.may_be_stale(addressee) {
                self.to = worker.resolve(addressee, wait)?;
            }
            loop {
                session.check()?;
                let (is_throttled, doubts_now) = {
                    let peers = &session.notices().peers;
                    (peers.throttled.contains(&self.to), peers.doubts())
                };
                // A receiver on a silent host never catches up, but its name may be taken over.
                if mem::replace(&mut self.doubts, doubts_now) != doubts_now {
                    self.to = worker.resolve(addressee, wait)?;
                    continue;
                }
                if is_throttled {
                    return Ok(Step::Await(session.shared.notice_signal()));
                }
                wait.check_interrupted("the receiver to catch up")?;
                match worker.offer(self.to, parcel, self.wrapper.as_ref(), &mut self.stage, goal)? {
                    Offer::NoRoom => return Ok(Step::Await(session.shared.room_signal())),
                    Offer::MustWrap => self.wrapper = Some(worker.wrap_body(parcel, wait)?),
                    Offer::Staged => {}
                    Offer::Ready | Offer::Sent => return Ok(Step::Ready(())),
                }
            }
        })
    }
}

impl Worker {
    /// Hands `body` and `handles` to another worker. The sender keeps its own handles, and may drop
    /// them or exit at once. Waits only to know who has a name, or for a slow receiver.
    /// If it fails, nothing has been sent.
    pub fn send<'a>(
        &self,
        to: impl Into<To<'a>>,
        body: &[u8],
        handles: &[&Handle],
        wait: Wait,
    ) -> Result<()> {
        self.send_tagged(to.into(), None, body, handles, wait)
    }

    /// The same, with a tag by which the receiver can pick the message out.
    pub fn send_tagged(
        &self,
        addressee: To,
        tag: Option<&Tag>,
        body: &[u8],
        handles: &[&Handle],
        wait: Wait,
    ) -> Result<()> {
        if self.try_send(addressee, tag, body, handles)? {
            return Ok(());
        }
        self.begin_send(addressee, tag, body, handles, wait)?.reach(Goal::Sent, wait)
    }

    /// Finds the receiver, and sends nothing yet.
    pub fn begin_send<'a>(
        &'a self,
        addressee: To<'a>,
        tag: Option<&'a Tag>,
        body: &'a [u8],
        handles: &'a [&'a Handle],
        wait: Wait,
    ) -> Result<Sending<'a>> {
        let session = self.session();
        self.admit(handles, wait)?;
        let doubts = session.notices().peers.doubts();
        Ok(Sending {
            worker: self,
            addressee,
            to: self.resolve(addressee, wait)?,
            doubts,
            has_waited: false,
            tag,
            body,
            handles,
            nests: pack_nests(handles.iter().copied())?,
            wrapper: None,
            stage: Stage { session, staged: None },
        })
    }

    /// Sends if that needs no waiting, and there are no nests to pack. `false` means that nothing
    /// happened: use [`Self::send`].
    pub fn try_send<'a>(
        &self,
        to: impl Into<To<'a>>,
        tag: Option<&Tag>,
        body: &[u8],
        handles: &[&Handle],
    ) -> Result<bool> {
        let session = self.session();
        handles.iter().try_for_each(|handle| handle.check(self))?;
        session.check()?;
        let to = to.into();
        if self.may_be_stale(to) {
            return Ok(false);
        }
        let ready = {
            let peers = &session.notices().peers;
            peers.find(to).filter(|to| !peers.throttled.contains(to))
        };
        let is_simple = handles.len() <= MAX_HANDLES_AT_ONCE
            && !handles.iter().any(|handle| handle.is_container());
        match ready {
            Some(to) if session.has_lease() && is_simple => {
                let parcel = Parcel { tag, body, handles, nests: &Packed::default() };
                let stage = &mut Stage { session, staged: None };
                Ok(matches!(self.offer(to, parcel, None, stage, Goal::Sent)?, Offer::Sent))
            }
            _ => Ok(false),
        }
    }

    fn offer(
        &self,
        to: WorkerId,
        parcel: Parcel,
        wrapper: Option<&Handle>,
        stage: &mut Stage,
        goal: Goal,
    ) -> Result<Offer> {
        self.session().request(|outbox| {
            if !outbox.drain() {
                return Ok(Offer::NoRoom);
            }
            let mut bytes = mem::take(&mut outbox.spare_body);
            bytes.clear();
            // A staged message must not depend on what other threads send meanwhile.
            let must_say_name = parcel.is_long() || !outbox.unflushed.has(to);
            let envelope = Envelope {
                is_wrapped: wrapper.is_some(),
                has_nests: !parcel.nests.held.is_empty(),
                tag: parcel.tag,
                name: self
                    .name()
                    .zip(Some(self.session().welcome.claim))
                    .filter(|_| must_say_name && !self.session().is_replaced()),
            };
            envelope.write(&mut bytes);
            let offer = if wrapper.is_some() || encode_inline(parcel, &mut bytes) {
                offer_encoded(outbox, to, &bytes, parcel, wrapper, stage, goal)
            } else {
                Ok(Offer::MustWrap)
            };
            outbox.spare_body = bytes;
            // The process may have been paused, and expelled, between the last check and the write.
            if outbox.was_cut_off() { self.session().check().and(offer) } else { offer }
        })
    }

    fn wrap_body(&self, Parcel { body, handles, nests, .. }: Parcel, wait: Wait) -> Result<Handle> {
        self.wrap(&[&nests.graph, &labels_of(handles.iter().copied()), body], wait)
    }

    /// Returns once everything sent so far has reached its receiver's host.
    pub fn flush(&self, wait: Wait) -> Result<()> {
        let session = self.session();
        let (flush, receivers) = session.request(|outbox| Ok(outbox.unflushed.begin_flush()))?;
        let mut flushed = Ok(());
        if !receivers.is_empty() {
            let call = Call::Flush(receivers);
            flushed = session.call(call, "messages to reach their hosts", wait).map(drop);
        }
        if flushed.as_ref().is_err_and(|error| error.kind != ErrorKind::PeerGone) {
            return flushed;
        }
        let missed = {
            let peers = &mut session.notices().peers;
            session.with_outbox(|Outbox { unflushed, .. }| {
                unflushed.note_lost(&mem::take(&mut peers.bounced));
                match flushed {
                    Ok(()) => unflushed.confirm(flush),
                    // The next flush still has to ask after those who are left.
                    Err(_) => unflushed.give_up(flush, |to| !peers.live.contains(&to)),
                }
                unflushed.take_losses(flush)
            })
        };
        if flushed.is_err() || missed.is_empty() {
            return flushed;
        }
        let missed = Vec::from_iter(missed.into_iter().map(|to| session.qualify(to).to_string()));
        let message = format!(
            "worker {} left or was expelled before a message reached it; send that to another",
            missed.join(" and worker ")
        );
        Err(Error::new(ErrorKind::PeerGone, message))
    }
}

/// Says whether the body is short enough.
fn encode_inline(Parcel { body, handles, nests, .. }: Parcel, out: &mut Vec<u8>) -> bool {
    if nests.graph.len() > MAX_INLINE_BODY {
        return false;
    }
    if !nests.graph.is_empty() {
        out.extend_from_slice(&nests.graph);
    }
    for handle in handles {
        if out.len() <= MAX_INLINE_BODY {
            handle.write_label(out);
        }
    }
    let fits = out.len() + body.len() <= MAX_INLINE_BODY;
    if fits {
        out.extend_from_slice(body);
    }
    fits
}

fn offer_encoded(
    outbox: &mut Outbox,
    to: WorkerId,
    body: &[u8],
    parcel: Parcel,
    wrapper: Option<&Handle>,
    stage: &mut Stage,
    goal: Goal,
) -> Result<Offer> {
    let mut held = Handles::new();
    for handle in parcel.handles {
        held.push(handle.held()?);
    }
    // No container has been dropped, so the worker still holds these.
    parcel.nests.held.iter().for_each(|&inner| held.push(inner));
    if let Some(wrapper) = wrapper {
        held.push(wrapper.held()?);
    }
    let offer = if parcel.is_long() {
        stage.offer(outbox, (to, held, body.to_vec()), goal)?
    } else {
        goal.offer(outbox, &Request::Send { to, handles: held, body, staged_as: None })?
    };
    if matches!(offer, Offer::Sent) {
        outbox.unflushed.note_sent(to);
    }
    Ok(offer)
}
