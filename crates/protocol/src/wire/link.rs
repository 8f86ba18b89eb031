//! Messages between two nodes, once and in order, over connections that come and go.
//!
//! A frame is kept until the peer acknowledges it, and each new connection starts again from the
//! oldest that is kept. So the receiver may see repeats, but a gap means a broken connection.
//!
//! A throttled worker stops for all its receivers. So a link may keep far more while its peer does not
//! answer, if a deputy has the mail, and gives that allowance up only as fast as it drains.

use std::{collections::VecDeque, time::Duration};

use crate::{
    Flaw, Message, Relay, Settings,
    wire::{self, Frame, pace::Pace, pinned::Pinned, unhandled::Unhandled},
};

/// Above this many unacknowledged bytes, or bytes of unsafe mail, workers that send on the link are throttled.
const BACKLOG_LIMIT: usize = 4 << 20;

/// The links to peers that don't answer share this much more. It has to last until a dead one is expelled.
const EXTRA_FOR_THE_UNHEARD: usize = 128 << 20;

/// The same two for all the memory that a link's mail takes, which is many times its frames if it is mostly handles.
const MEMORY_LIMIT: u64 = 32 << 20;
const EXTRA_MEMORY_FOR_THE_UNHEARD: u64 = 224 << 20;

/// After this many messages an acknowledgement goes without waiting for the window.
const ACKNOWLEDGE_EVERY: u64 = 64;

/// How many messages may wait for this node to catch up with their view.
const EARLY_LIMIT: usize = 4096;

/// The connection must be closed. A new one resumes the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("frames were lost or came out of order")]
    Gap,
    #[error("the peer is too many messages ahead of this node's view")]
    TooFarAhead,
    #[error("one end of the link is not a member")]
    NotMember,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Link {
    /// Encoded frames. Those before `forgotten` are acknowledged; those before `written` are on the
    /// present connection.
    outgoing: Vec<u8>,
    forgotten: usize,
    written: usize,
    /// The `sent` count and the length of each frame from `forgotten` on.
    frames: VecDeque<(u64, usize)>,
    sent: u64,
    acknowledged: u64,
    received: u64,
    /// The `received` count that the peer has been told.
    received_told: u64,
    /// Messages, each with its view, that have been received and not yet handled.
    pub incoming: VecDeque<(u64, Message)>,
    /// What is left of this link's share of [`EXTRA_FOR_THE_UNHEARD`].
    extra_backlog: usize,
    /// Its share of [`EXTRA_MEMORY_FOR_THE_UNHEARD`], until its mail has drained.
    extra_memory: u64,
    /// The last message that the peer is to acknowledge at once, and how long it has acknowledged nothing since.
    asked: Option<(u64, Duration)>,
    /// This node has received such a message.
    is_asked: bool,
    /// Its unsafe mail is too old.
    pub is_overdue: bool,
    last_parcel: Place,
    /// The latest view that the peer is known to have.
    peers_view: u64,
    pub pace: Pace,
    pub pinned: Pinned,
    pub unhandled: Unhandled,
}

/// A message's number on its link, and the view that the peer needs to handle it.
pub(crate) type Place = (u64, u64);

/// Whether it is acknowledged at once, so that its sender soon knows a peer to be silent.
fn is_urgent(message: &Message) -> bool {
    match message {
        Message::Relay(relay) => matches!(**relay, Relay::Deposit(_)),
        other => matches!(other, Message::AnswerNow | Message::OfferBody { .. }),
    }
}

impl Link {
    /// Queues a message, or a bare acknowledgement. Returns the frame's length.
    pub fn push(&mut self, view: u64, message: Option<Message>) -> usize {
        self.sent += u64::from(message.is_some());
        if matches!(message, Some(Message::Parcel(_)))
            || matches!(&message, Some(Message::Relay(relay)) if matches!(**relay, Relay::Forward { .. } | Relay::Forwarded(_)))
        {
            self.last_parcel = (self.sent, view);
        }
        if message.as_ref().is_some_and(is_urgent) {
            self.asked = Some((self.sent, self.asked_for().unwrap_or_default()));
        }
        (self.received_told, self.is_asked) = (self.received, false);
        let start = self.outgoing.len();
        let frame = Frame { received: self.received, sent: self.sent, view, message };
        wire::encode(&frame, &mut self.outgoing);
        let length = self.outgoing.len() - start;
        self.frames.push_back((self.sent, length));
        if let Some(Message::Parcel(parcel)) = frame.message
            && parcel.is_mail()
        {
            self.unhandled.push((self.sent, view), length, parcel);
        }
        length
    }

    pub fn receive(&mut self, frame: Frame, settings: &Settings) -> Result<(), LinkError> {
        let before = frame.sent.saturating_sub(frame.message.is_some().into());
        if before > self.received || frame.received > self.sent {
            return Err(LinkError::Gap);
        }
        if frame.received > self.acknowledged {
            self.acknowledged = frame.received;
            let unanswered = self.asked.filter(|(number, _)| *number > frame.received);
            self.asked = unanswered.map(|(number, _)| (number, Duration::ZERO));
        }
        self.pinned.on_acknowledged(self.acknowledged);
        self.peers_view = self.peers_view.max(frame.view);
        self.unhandled.forget_up_to((self.acknowledged, self.peers_view));
        self.forget_acknowledged();
        let Some(message) = frame.message else { return Ok(()) };
        if frame.sent <= self.received && !settings.has(Flaw::AcceptDuplicates) {
            // The peer missed our acknowledgement, so it is owed another.
            self.received_told = self.received_told.min(self.received.saturating_sub(1));
            return Ok(());
        }
        if self.incoming.len() >= EARLY_LIMIT {
            return Err(LinkError::TooFarAhead);
        }
        self.received = self.received.max(frame.sent);
        self.is_asked |= is_urgent(&message);
        self.incoming.push_back((frame.view, message));
        Ok(())
    }

    pub fn unwritten(&self) -> &[u8] {
        &self.outgoing[self.written..]
    }

    pub fn wrote(&mut self, length: usize, settings: &Settings) {
        self.written += length;
        if settings.has(Flaw::ForgetWhenSent) {
            self.acknowledged = self.sent;
        }
        self.forget_acknowledged();
    }

    pub fn rewind(&mut self) {
        self.written = self.forgotten;
    }

    pub fn owes_acknowledgement(&self) -> bool {
        self.received > self.received_told
    }

    pub fn owes_acknowledgement_now(&self) -> bool {
        self.received - self.received_told >= ACKNOWLEDGE_EVERY || self.is_asked
    }

    pub fn awaits_acknowledgement(&self) -> bool {
        self.acknowledged < self.sent
    }

    /// How many messages the peer has acknowledged, if it has yet to acknowledge others.
    pub fn awaited_after(&self) -> Option<u64> {
        self.awaits_acknowledgement().then_some(self.acknowledged)
    }

    pub fn sent(&self) -> u64 {
        self.sent
    }

    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    pub fn backlog(&self) -> usize {
        self.outgoing.len() - self.forgotten
    }

    pub fn last_parcel(&self) -> Place {
        self.last_parcel
    }

    /// A peer acknowledges even a message that must wait for a later view, and may yet throw it away.
    pub fn peer_has_handled(&self, (number, view): Place) -> bool {
        self.acknowledged >= number && self.peers_view >= view
    }

    pub fn is_full(&self) -> bool {
        self.pinned.is_too_much()
            || self.is_overdue
            || self.pace.is_exceeded_by(self.unhandled.unsafe_bytes())
            || self.unhandled.memory_bytes() > MEMORY_LIMIT + self.extra_memory
            || self.unhandled.unsafe_bytes() > BACKLOG_LIMIT as u64
            || self.backlog() > BACKLOG_LIMIT + self.extra_backlog
    }

    /// For how long the peer has acknowledged nothing, if it has been asked to at once.
    pub fn asked_for(&self) -> Option<Duration> {
        self.asked.map(|(_, waited)| waited)
    }

    /// The host has run for so much longer.
    pub fn grow_older(&mut self, step: Duration) {
        self.asked.iter_mut().for_each(|(_, waited)| *waited += step);
        self.unhandled.grow_older(step);
        self.pace.look(&self.unhandled, step);
    }

    /// The peer is one of `unheard` that don't answer.
    pub fn allow_for_silence(&mut self, unheard: usize) {
        self.extra_backlog = EXTRA_FOR_THE_UNHEARD / unheard;
        self.extra_memory = EXTRA_MEMORY_FOR_THE_UNHEARD / unheard as u64;
    }

    fn forget_acknowledged(&mut self) {
        // A frame that is half written must be finished, even if an older connection delivered it.
        while let Some(&(sent, length)) = self.frames.front()
            && sent <= self.acknowledged
            && self.forgotten + length <= self.written
        {
            self.forgotten += length;
            self.frames.pop_front();
            // Senders get half of the room that this makes, so they go on and the backlog still shrinks.
            let given_up = length.div_ceil(2);
            self.extra_backlog = self.extra_backlog.saturating_sub(given_up).min(self.backlog());
        }
        if self.forgotten > self.backlog() {
            self.outgoing.drain(..self.forgotten);
            self.written -= self.forgotten;
            self.forgotten = 0;
            self.extra_memory = if self.extra_backlog > 0 { self.extra_memory } else { 0 };
            self.outgoing.shrink_to((4 * self.outgoing.len()).max(2 << 10));
            self.frames.shrink_to((4 * self.frames.len()).max(32));
        }
    }
}
