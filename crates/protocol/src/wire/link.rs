//! Messages between two nodes, once and in order, over connections that come and go.
//!
//! A frame is kept until the peer acknowledges it, and each new connection starts again from the
//! oldest that is kept. So the receiver may see repeats, but a gap means a broken connection.
//!
//! A throttled worker stops for all its receivers. So a link may keep far more while its peer does not
//! answer, and gives that allowance up only as fast as it drains.

use std::collections::VecDeque;

use crate::{
    Flaw, Message, Settings,
    wire::{self, Frame, pinned::Pinned, unhandled::Unhandled},
};

/// Above this many unacknowledged bytes, workers that send on the link are throttled.
const BACKLOG_LIMIT: usize = 4 << 20;

/// The links to peers that don't answer share this much more. It has to last until a dead one is expelled.
const EXTRA_FOR_THE_UNHEARD: usize = 128 << 20;

/// Bodies for peers that don't answer may take this share of the store, all together.
const BODIES_SHARE_OF_STORE: u64 = 4;
/// After this many bytes of bodies an acknowledgement goes without waiting for the window.
const ACKNOWLEDGE_BODY_BYTES: usize = BACKLOG_LIMIT / 4;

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
    /// The `sent` count, the length and the bodies' bytes of each frame from `forgotten` on.
    frames: VecDeque<(u64, usize, usize)>,
    /// The sum of the last.
    body_bytes: usize,
    /// Of the bodies that have been received since the peer was last told.
    body_bytes_untold: usize,
    sent: u64,
    acknowledged: u64,
    received: u64,
    /// The `received` count that the peer has been told.
    received_told: u64,
    /// Messages, each with its view, that have been received and not yet handled.
    pub incoming: VecDeque<(u64, Message)>,
    /// What is left of this link's share of [`EXTRA_FOR_THE_UNHEARD`].
    extra_backlog: usize,
    /// How much of that may be bodies.
    extra_body_bytes: usize,
    last_parcel: Place,
    /// The latest view that the peer is known to have.
    peers_view: u64,
    pub pinned: Pinned,
    pub unhandled: Unhandled,
}

/// A message's number on its link, and the view that the peer needs to handle it.
pub(crate) type Place = (u64, u64);

fn body_bytes_of(message: &Message) -> usize {
    let Message::Parcel(parcel) = message else { return 0 };
    // It waits in the sender's store, and counts as backlog.
    parcel.long_body().map_or(0, |body| body.size as usize)
}

impl Link {
    /// Queues a message, or a bare acknowledgement. Returns the frame's length.
    pub fn push(&mut self, view: u64, message: Option<Message>) -> usize {
        self.sent += u64::from(message.is_some());
        if matches!(message, Some(Message::Parcel(_)))
            || matches!(&message, Some(Message::Relay(relay)) if relay.is_last_copy())
        {
            self.last_parcel = (self.sent, view);
        }
        (self.received_told, self.body_bytes_untold) = (self.received, 0);
        let body_bytes = message.as_ref().map_or(0, body_bytes_of);
        self.body_bytes += body_bytes;
        let start = self.outgoing.len();
        let frame = Frame { received: self.received, sent: self.sent, view, message };
        wire::encode(&frame, &mut self.outgoing);
        let length = self.outgoing.len() - start;
        self.frames.push_back((self.sent, length, body_bytes));
        if let Some(Message::Parcel(parcel)) = frame.message
            && parcel.is_message()
        {
            self.unhandled.push((self.sent, view), parcel);
        }
        length
    }

    pub fn receive(&mut self, frame: Frame, settings: &Settings) -> Result<(), LinkError> {
        let before = frame.sent.saturating_sub(frame.message.is_some().into());
        if before > self.received || frame.received > self.sent {
            return Err(LinkError::Gap);
        }
        self.acknowledged = self.acknowledged.max(frame.received);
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
        self.body_bytes_untold = self.body_bytes_untold.saturating_add(body_bytes_of(&message));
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
        self.received - self.received_told >= ACKNOWLEDGE_EVERY
            || self.body_bytes_untold >= ACKNOWLEDGE_BODY_BYTES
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
        if self.pinned.is_too_much() {
            return true;
        }
        self.weight() > BACKLOG_LIMIT + self.extra_backlog
            || self.body_bytes > BACKLOG_LIMIT.max(self.extra_body_bytes)
    }

    fn weight(&self) -> usize {
        self.backlog() + self.body_bytes
    }

    /// The peer is one of `unheard` that don't answer.
    pub fn allow_for_silence(&mut self, unheard: usize, settings: &Settings) {
        self.extra_backlog = EXTRA_FOR_THE_UNHEARD / unheard;
        self.extra_body_bytes = (settings.store_bytes / BODIES_SHARE_OF_STORE) as usize / unheard;
    }

    fn forget_acknowledged(&mut self) {
        // A frame that is half written must be finished, even if an older connection delivered it.
        while let Some(&(sent, length, body_bytes)) = self.frames.front()
            && sent <= self.acknowledged
            && self.forgotten + length <= self.written
        {
            self.forgotten += length;
            self.body_bytes -= body_bytes;
            self.frames.pop_front();
            // Senders get half of the room that this makes, so they go on and the backlog still shrinks.
            let given_up = (length + body_bytes).div_ceil(2);
            self.extra_backlog = self.extra_backlog.saturating_sub(given_up).min(self.weight());
        }
        if self.forgotten > self.backlog() {
            self.outgoing.drain(..self.forgotten);
            self.written -= self.forgotten;
            self.forgotten = 0;
            self.outgoing.shrink_to((4 * self.outgoing.len()).max(2 << 10));
            self.frames.shrink_to((4 * self.frames.len()).max(32));
        }
    }
}
