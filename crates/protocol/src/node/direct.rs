//! What workers say about the messages that go straight between them.
//!
//! Between a datagram and its copy, the sender's node holds the handles in transit, or has yet to read
//! of the send and so of any drop. That ends only if either node is expelled. So the driver has one duty:
//! before it installs a view, it stops its workers from sending and taking datagrams in the old one, and
//! gives this node all that they have said. The barrier's report then has every such handoff.

use super::Node;
use crate::{
    Body, Content, DoorKey, DoorNews, Flaw, Handle, Handles, Holder, Misuse, NodeId, Parcel,
    WorkerId, holder::HoldKind,
};

impl Node {
    /// The key must be random, and for this membership alone.
    pub fn allow_direct(&mut self, key: DoorKey) {
        self.direct.allow(key);
    }

    /// The view in which this node's workers may now send and take datagrams, if any. One could overtake the
    /// word of an unrecorded group.
    pub fn direct_view(&self) -> Option<u64> {
        self.cx.unrecorded().is_empty().then(|| self.view().number)
    }

    /// The worker takes datagrams at this port, or no longer does.
    pub fn set_door(&mut self, worker: WorkerId, port: Option<u16>) {
        if self.has_worker(worker) {
            self.direct.set_door(&mut self.cx, worker.index, port);
        }
    }

    /// Like [`Self::send`], for a message that also goes in a datagram. With `may_wait`, it may take until
    /// the end of the window to leave.
    pub fn send_copy(
        &mut self,
        sender: WorkerId,
        (receiver, number): (WorkerId, u64),
        handles: Handles,
        body: Body,
        may_wait: bool,
    ) -> Result<(), Misuse> {
        if !handles.iter().all(is_plain) {
            return Err(Misuse);
        }
        let may_wait = may_wait
            && !self.direct.is_hurried(&self.cx, receiver.node)
            && !self.pledges.has_queue((sender.index, receiver));
        self.send_content(sender, receiver, handles, Content::Copy { body, number, may_wait })
    }

    /// The receiver has this message from a datagram, and holds its handles from now on. That is not so
    /// if this gives `false`, since the sender's node has been cut off (listing rule 4).
    pub fn take_direct(
        &mut self,
        receiver: WorkerId,
        (sender, number): (WorkerId, u64),
        handles: &[Handle],
    ) -> Result<bool, Misuse> {
        let is_known = |it: &Handle| is_plain(it) && self.view().knows_group(it.value.group());
        if !self.has_worker(receiver) || sender.node == self.id() || !handles.iter().all(is_known) {
            return Err(Misuse);
        }
        if !self.cx.is_member(sender.node) {
            return Ok(false);
        }
        // A copy that came first has brought them. The receiver may never read that.
        if !self.direct.note_taken(&mut self.cx, (sender, receiver.index, number)) {
            for &handle in handles {
                self.acquire(handle, Holder::Worker(receiver.index), HoldKind::Handle);
            }
        }
        self.route_signals();
        Ok(true)
    }

    /// The receiver has read a [copy](crate::COPY) whose datagram it had not taken. If it had, it ignores
    /// the copy and its handles.
    pub fn read_copy(&mut self, receiver: WorkerId, (sender, number): (WorkerId, u64)) {
        self.direct.strike_off((sender, receiver.index, number));
    }

    /// Sends, and asks for, the copies that wait between this node and a peer, or all peers.
    pub fn hurry_copies(&mut self, peer: Option<NodeId>) {
        self.direct.tell(&mut self.cx, peer, &DoorNews::Hurry);
    }

    /// For a parcel that a deputy has forwarded. Its datagram can no longer be taken.
    pub(super) fn was_taken_directly(&mut self, from: NodeId, parcel: &Parcel) -> bool {
        let sender = WorkerId { node: from, index: parcel.sender };
        let Content::Copy { number, .. } = parcel.content else { return false };
        self.direct.strike_off((sender, parcel.receiver, number))
    }

    /// Returns whether the parcel's receiver has it already. It is then only covered (listing rule 3).
    pub(super) fn settle_copy(&mut self, from: NodeId, parcel: &mut Parcel) -> bool {
        let Content::Copy { ref mut body, number, may_wait } = parcel.content else {
            self.direct.count_parcel(&mut self.cx, from);
            return false;
        };
        let letter = (WorkerId { node: from, index: parcel.sender }, parcel.receiver, number);
        if !self.direct.strike_off(letter) {
            if self.mail.has_worker(parcel.receiver) {
                self.direct.note_copy(letter);
                body.mark_as_copy();
            }
            if may_wait {
                self.direct.note_miss(&mut self.cx, from);
            }
            return false;
        }
        for &handle in &parcel.handles {
            let handoff = self.holdings.receive_handoff(from);
            match self.holdings.is_held(handle.value) && !self.cx.has(Flaw::CoverWhatWasTaken) {
                true => self.holdings.cover_once_listed(&self.cx, handle, handoff),
                false => self.holdings.cover(&self.cx, handoff, handle.size),
            }
        }
        true
    }
}

fn is_plain(handle: &Handle) -> bool {
    handle.has_value() && !handle.is_body
}
