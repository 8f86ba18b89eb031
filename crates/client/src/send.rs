//! Sending messages.
//!
//! On the wire a body is an [`Envelope`], the graph of any nests, the labels of the caller's
//! handles, and the caller's bytes. The handles are the caller's, and then those in the nests.
//! If the body is too long, all but the envelope is a value, whose handle comes last.

use std::mem;

use moorings_ipc::{Call, MAX_INLINE_BODY, Request};
use moorings_types::{Handles, WorkerId};

use crate::{
    Error, ErrorKind, Handle, Result, Tag, To, Wait, Worker,
    envelope::Envelope,
    handle::{labels_of, pack_nests},
    nest::Packed,
    session::{Outbox, Position, Step},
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

/// What became of a message that was offered to the ring.
enum Offer {
    Sent,
    /// It is too long to be in the ring all at once.
    Started {
        end: Position,
        last_unflushed: Option<u64>,
    },
    NoRoom,
    MustWrap,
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
        let session = self.session();
        if self.try_send(addressee, tag, body, handles)? {
            return Ok(());
        }
        self.admit(handles, wait)?;
        let mut doubts = session.notices().peers.doubts();
        let mut to = self.resolve(addressee, wait)?;
        let parcel = Parcel { tag, body, handles, nests: &pack_nests(handles.iter().copied())? };
        let (mut wrapper, mut has_waited) = (None, false);
        let offer = session.wait_for("the receiver to catch up", wait, || {
            if mem::replace(&mut has_waited, true) && self.may_be_stale(addressee) {
                to = self.resolve(addressee, wait)?;
            }
            loop {
                session.check()?;
                let (is_throttled, doubts_now) = {
                    let peers = &session.notices().peers;
                    (peers.throttled.contains(&to), peers.doubts())
                };
                // A receiver on a silent host never catches up, but its name may be taken over.
                if mem::replace(&mut doubts, doubts_now) != doubts_now {
                    to = self.resolve(addressee, wait)?;
                    continue;
                }
                if is_throttled {
                    return Ok(Step::Await(session.shared.notice_signal()));
                }
                wait.check_interrupted("the receiver to catch up")?;
                match self.offer(to, parcel, wrapper.as_ref())? {
                    Offer::NoRoom => return Ok(Step::Await(session.shared.room_signal())),
                    Offer::MustWrap => wrapper = Some(self.wrap_body(parcel, wait)?),
                    offer => return Ok(Step::Ready(offer)),
                }
            }
        })?;
        match offer {
            Offer::Started { end, last_unflushed } => {
                self.finish_sending(to, end, last_unflushed, wait)
            }
            _ => Ok(()),
        }
    }

    /// Writes the rest of a long message into the ring, where it outlives this process, or else
    /// withdraws it.
    fn finish_sending(
        &self,
        to: WorkerId,
        end: Position,
        last_unflushed: Option<u64>,
        wait: Wait,
    ) -> Result<()> {
        const WHAT: &str = "the node to take a message";
        let session = self.session();
        let written = session.wait_for(WHAT, wait.with_grace(), || {
            wait.check_interrupted(WHAT)?;
            session.request(|outbox| {
                outbox.drain();
                Ok(match outbox.has_written(end) {
                    true => Step::Ready(()),
                    false => Step::Await(session.shared.room_signal()),
                })
            })
        });
        session.with_outbox(|outbox| {
            if !outbox.withdraw_long_message(end) {
                return if outbox.was_cut_off() { session.check() } else { Ok(()) };
            }
            // The next message must say the sender's name, if this one was to.
            if last_unflushed.is_none() {
                outbox.unflushed.remove(&to);
            }
            written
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
                Ok(matches!(self.offer(to, parcel, None)?, Offer::Sent))
            }
            _ => Ok(false),
        }
    }

    fn offer(&self, to: WorkerId, parcel: Parcel, wrapper: Option<&Handle>) -> Result<Offer> {
        self.session().request(|outbox| {
            let mut bytes = mem::take(&mut outbox.spare_body);
            bytes.clear();
            let envelope = Envelope {
                is_wrapped: wrapper.is_some(),
                has_nests: !parcel.nests.held.is_empty(),
                tag: parcel.tag,
                name: self.name().zip(Some(self.session().welcome.claim)).filter(|_| {
                    !outbox.unflushed.contains_key(&to) && !self.session().is_replaced()
                }),
            };
            envelope.write(&mut bytes);
            let offer = if wrapper.is_some() || encode_inline(parcel, &mut bytes) {
                offer_encoded(outbox, to, &bytes, parcel, wrapper)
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
        let (receivers, messages): (Vec<_>, _) = session
            .request(|outbox| Ok((outbox.unflushed.keys().copied().collect(), outbox.messages)))?;
        if !receivers.is_empty() {
            let flushed =
                session.call(Call::Flush(receivers), "messages to reach their hosts", wait);
            if flushed.as_ref().is_err_and(|error| error.kind == ErrorKind::PeerGone) {
                // A loss is told once. The next flush still has to ask after those who are left.
                let peers = &mut session.notices().peers;
                peers.bounced = None;
                session.with_outbox(|outbox| {
                    outbox.unflushed.retain(|to, last| *last > messages || peers.live.contains(to));
                });
            }
            flushed?;
            session.with_outbox(|outbox| outbox.unflushed.retain(|_, last| *last > messages));
        }
        let Some(missed) = session.notices().peers.bounced.take() else { return Ok(()) };
        let message = format!(
            "worker {} left or was expelled before a message reached it; send that to another",
            session.qualify(missed)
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
    if !outbox.offer(&Request::Send { to, handles: held, body, is_withdrawn: false })? {
        return Ok(Offer::NoRoom);
    }
    outbox.messages += 1;
    let last_unflushed = outbox.unflushed.insert(to, outbox.messages);
    Ok(match outbox.is_empty() {
        true => Offer::Sent,
        false => Offer::Started { end: outbox.begin_long_message(), last_unflushed },
    })
}
