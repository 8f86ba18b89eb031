//! Sending messages.
//!
//! On the wire a body is an [`Envelope`], the [packed](crate::packing) handles, and the caller's bytes.
//! If the body is too long, all but the envelope is a value, whose handle comes last. That goes ahead to the
//! receiver's host, or is put if that is silent, so no message waits on its sender's host for its bytes to leave.
//!
//! Invariant: a message is sent by one write that fits in the ring, made by its sender. One with too many
//! handles for that is first staged at the node, and that write only releases it.

use std::{cell::Cell, mem, time::Duration};

use moorings_ipc::{Call, LONG_BODY_SITE, MAX_INLINE_BODY, Outcome, Request};
use moorings_shm::awake_time;
use moorings_types::{self as protocol, CallId, Handles, NodeId, WorkerId};

use crate::{
    Error, ErrorKind, Handle, Result, Tag, To, Value, Wait, Worker,
    carried::Carried,
    envelope::Envelope,
    nest::Packed,
    packing::{Layout, carried_bytes, pack_nests, write_carried, write_handles},
    put_again::carry_too_much,
    session::{Outbox, Pending, Session, Step},
    task,
    wait::GRACE,
};

const WHAT: &str = "the receiver to catch up";

/// The put of a body for a silent host gets this long, and as long as all before it, until that host is tried again.
const PUT_PATIENCE: Duration = Duration::from_secs(2);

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

/// A long body that the host `to` has yet to take.
struct Wrapping<'a> {
    call: Pending<'a>,
    to: NodeId,
    /// As in [`Wrapper`].
    carried: usize,
}

/// A long body, which the worker holds until this is dropped.
struct Wrapper<'a> {
    session: &'a Session,
    body: protocol::Handle,
    /// The host that it is for. A name may pass to a worker on another.
    to: NodeId,
    /// How many of the handles it has as carried. It is out of date once another thread has carried one more.
    carried: usize,
}

impl Drop for Wrapper<'_> {
    fn drop(&mut self) {
        self.session.request_quietly(|outbox| outbox.let_go(self.body));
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
    fn offer(&mut self, outbox: &mut Outbox, message: Message) -> Result<Offer> {
        if let Some((staged, _)) = self.staged.take_if(|(_, staged)| *staged != message) {
            outbox.push(&Request::Release { staged, is_sent: false }, true)?;
        }
        let Some((staged, _)) = self.staged else {
            let (id, (to, handles, body)) = (self.session.new_call_id(), message.clone());
            outbox.push(&Request::Send { to, handles, body: &body, staged_as: Some(id) }, true)?;
            self.staged = Some((id, message));
            return Ok(Offer::Staged);
        };
        let offer = offer_last(outbox, &Request::Release { staged, is_sent: true })?;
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
    /// It is to be offered again.
    Staged,
    NoRoom,
    MustWrap,
}

/// `request` is the one that sends the message.
fn offer_last(outbox: &mut Outbox, request: &Request) -> Result<Offer> {
    Ok(if outbox.offer(request)? { Offer::Sent } else { Offer::NoRoom })
}

impl Worker {
    /// Hands `body` and `handles` to another worker. The sender keeps its own handles, and may drop
    /// them or exit at once. Waits only to know who has a name, for a slow receiver, for a long body to
    /// reach another host, or to put again what is carried beyond 1 MiB. If it fails, nothing has been sent.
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
        let session = self.session();
        // That has checked the handles. Only here do they need no saved value.
        self.admit(&[], wait)?;
        let mut doubts = session.notices().peers.doubts();
        let mut to = self.resolve(addressee, wait)?;
        let copies =
            carry_too_much(handles).then(|| self.copies_for_a_body(handles, wait)).transpose()?;
        let copies = copies.as_ref().map(Vec::from_iter);
        let handles = copies.as_deref().unwrap_or(handles);
        let parcel = Parcel { tag, body, handles, nests: &pack_nests(handles)? };
        let (mut wrapper, mut stage) = (None, Stage { session, staged: None });
        // Putting again may have taken long.
        let mut has_waited = copies.is_some();
        let patience = if parcel.is_long() { wait.with_grace() } else { wait };
        let (mut wrapping, is_wrapping) = (None::<Wrapping>, Cell::new(false));
        let began = awake_time();
        let mut look = || {
            if mem::replace(&mut has_waited, true) && self.may_be_stale(addressee) {
                to = self.resolve(addressee, wait)?;
            }
            loop {
                session.check()?;
                let (is_throttled, is_gone, doubts_now) = {
                    let peers = &session.notices().peers;
                    (peers.throttled.contains(&to), !peers.live.contains(&to), peers.doubts())
                };
                // A receiver on a silent host never catches up, but its name may be taken over.
                if mem::replace(&mut doubts, doubts_now) != doubts_now || is_gone {
                    to = self.resolve(addressee, wait)?;
                    continue;
                }
                wrapping.take_if(|it| it.to != to.node);
                if let Some(answered) = wrapping.take_if(|it| it.call.is_answered()) {
                    wrapper = self.end_wrapping(answered, parcel, began, wait)?;
                    continue;
                }
                is_wrapping.set(wrapping.is_some());
                // Its receiver may be waiting to send too, and so read nothing until this worker has.
                if wrapping.as_ref().is_some_and(|it| it.call.is_in_line()) {
                    session.clear_bodies_from_store(&mut session.inbox());
                    if wrapping.as_ref().is_some_and(|it| it.call.is_answered()) {
                        continue;
                    }
                    return Ok(Step::Await(session.shared.news_signal()));
                }
                // A body that has gone ahead takes its receiver's room, and can't be read without its message.
                let is_ahead = wrapper.as_ref().is_some_and(|it| it.body.is_body);
                if is_throttled && !is_ahead || wrapping.is_some() {
                    return Ok(Step::Await(session.shared.notice_signal()));
                }
                wait.check_interrupted(WHAT)?;
                match self.offer(to, parcel, wrapper.as_ref(), &mut stage)? {
                    Offer::NoRoom => return Ok(Step::Await(session.shared.room_signal())),
                    Offer::MustWrap => {
                        let (packed, carried) = self.pack_for_long_body(parcel)?;
                        let call = self.wrap(to, &[&packed, body], wait)?;
                        (wrapper, wrapping) = (None, Some(Wrapping { call, to: to.node, carried }));
                    }
                    Offer::Staged => {}
                    Offer::Sent => return Ok(Step::Ready(())),
                }
            }
        };
        match session.wait_for(WHAT, patience, &mut look) {
            // Or no long message could be sent without a wait.
            Err(error) if error.kind == ErrorKind::Timeout && is_wrapping.get() => {
                session.wait_for(WHAT, wait.for_at_most(GRACE), look)
            }
            outcome => outcome,
        }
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
        let have_names_lapsed = matches!(to, To::Text(_)) && self.have_names_lapsed();
        let ready = {
            let peers = &session.notices().peers;
            peers.find_fresh(to, have_names_lapsed).filter(|to| !peers.throttled.contains(to))
        };
        let is_simple = handles.len() <= MAX_HANDLES_AT_ONCE
            && !handles.iter().any(|handle| handle.is_container());
        match ready {
            Some(to) if session.has_lease() && is_simple => {
                let parcel = Parcel { tag, body, handles, nests: &Packed::default() };
                let stage = &mut Stage { session, staged: None };
                Ok(matches!(self.offer(to, parcel, None, stage)?, Offer::Sent))
            }
            _ => Ok(false),
        }
    }

    fn offer(
        &self,
        to: WorkerId,
        parcel: Parcel,
        wrapper: Option<&Wrapper>,
        stage: &mut Stage,
    ) -> Result<Offer> {
        self.session().request(|outbox| {
            if !outbox.drain() {
                return Ok(Offer::NoRoom);
            }
            let mut held = Handles::new();
            for handle in parcel.handles {
                if let Some(listed) = handle.listed()? {
                    held.push(listed);
                }
            }
            let carried = parcel.handles.len() - held.len();
            let layout =
                Layout { has_carried: carried > 0, has_nests: !parcel.nests.held.is_empty() };
            let mut bytes = mem::take(&mut outbox.spare_body);
            bytes.clear();
            // A staged message must not depend on what other threads send meanwhile.
            let lease = self.session().shared.lease();
            let must_say_name = parcel.is_long() || !outbox.unflushed.has_told_name(to, lease);
            let envelope = Envelope {
                is_wrapped: wrapper.is_some(),
                layout,
                tag: parcel.tag,
                name: self
                    .name()
                    .zip(Some(self.session().welcome.claim))
                    .filter(|_| must_say_name && !self.session().is_replaced()),
            };
            envelope.write(&mut bytes);
            let is_encoded = match wrapper {
                Some(wrapper) => wrapper.carried == carried && wrapper.to == to.node,
                None => encode_inline(parcel, layout, &outbox.carried, &mut bytes)?,
            };
            let offer = if is_encoded {
                // No container has been dropped, so the worker still holds these.
                parcel.nests.held.iter().for_each(|&inner| held.push(inner));
                wrapper.inspect(|wrapper| held.push(wrapper.body));
                offer_encoded(outbox, to, &bytes, held, parcel.is_long().then_some(stage))
            } else {
                Ok(Offer::MustWrap)
            };
            if matches!(offer, Ok(Offer::Sent)) {
                outbox.unflushed.note_sent(to, lease);
                if to.node != self.worker_id().node {
                    outbox.note_mail_for_afar();
                }
            }
            outbox.spare_body = bytes;
            // The process may have been paused, and expelled, between the last check and the write.
            if outbox.was_cut_off() { self.session().check().and(offer) } else { offer }
        })
    }

    /// All of a long body but the caller's bytes, and how many of the handles are carried in that.
    fn pack_for_long_body(
        &self,
        Parcel { handles, nests, .. }: Parcel,
    ) -> Result<(Vec<u8>, usize)> {
        let mut packed = Vec::new();
        let write =
            |outbox: &mut Outbox| write_handles(handles, nests, &outbox.carried, &mut packed);
        self.session().request(write).map(|carried| (packed, carried))
    }

    /// Gives none if that host has been expelled, since another's worker may have the name now. Or if it is
    /// silent and the put fails, since it may be back by then, and needs less room than a put does.
    fn end_wrapping(
        &self,
        Wrapping { call, to, carried }: Wrapping,
        parcel: Parcel,
        began: Duration,
        wait: Wait,
    ) -> Result<Option<Wrapper<'_>>> {
        let session = self.session();
        let (body, carried) = match call.finish(WHAT, wait) {
            Ok(Outcome::Handle(body)) => (body, carried),
            Ok(_) => {
                let (packed, carried) = self.pack_for_long_body(parcel)?;
                let parts = [&packed, parcel.body];
                let value = Value { site: LONG_BODY_SITE, ..Value::new(&parts) };
                let patience = PUT_PATIENCE + awake_time().saturating_sub(began);
                let saved = match self.put(value, wait.cut_to(patience)) {
                    Err(error) if is_for_want_of_hosts(&error) && !wait.has_run_out() => {
                        return task::sleep(GRACE).map(|()| None);
                    }
                    saved => saved?,
                };
                let body = saved.listed()?.expect("only a fetch makes a handle carried");
                session.request(|outbox| outbox.push(&Request::Duplicate(body), false))?;
                (body, carried)
            }
            Err(error) if error.kind == ErrorKind::PeerGone => return Ok(None),
            Err(error) => return Err(error),
        };
        Ok(Some(Wrapper { session, body, to, carried }))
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
                // With nothing to confirm to a receiver, what missed it was a team's news, or has been reported.
                peers.bounced.retain(|to| unflushed.has(*to));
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

fn is_for_want_of_hosts(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Timeout | ErrorKind::StoreFull | ErrorKind::NotSaved)
}

/// Says whether the body is short enough. It writes what [`write_handles`] does, but stops early.
fn encode_inline(
    Parcel { body, handles, nests, .. }: Parcel,
    layout: Layout,
    carried: &Carried,
    out: &mut Vec<u8>,
) -> Result<bool> {
    if layout != Layout::default() {
        if carried_bytes(handles) as usize + nests.graph.len() > MAX_INLINE_BODY {
            return Ok(false);
        }
        write_carried(handles, carried, out)?;
        out.extend_from_slice(&nests.graph);
    }
    for handle in handles {
        if out.len() <= MAX_INLINE_BODY && !handle.is_carried() {
            handle.write_label(out);
        }
    }
    let fits = out.len() + body.len() <= MAX_INLINE_BODY;
    if fits {
        out.extend_from_slice(body);
    }
    Ok(fits)
}

fn offer_encoded(
    outbox: &mut Outbox,
    to: WorkerId,
    body: &[u8],
    handles: Handles,
    stage: Option<&mut Stage>,
) -> Result<Offer> {
    match stage {
        Some(stage) => stage.offer(outbox, (to, handles, body.to_vec())),
        None => offer_last(outbox, &Request::Send { to, handles, body, staged_as: None }),
    }
}
