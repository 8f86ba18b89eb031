//! A fetch, from its worker's call to the answer: who brings its bytes, and when it gives up.
//!
//! A whole value is *shared*: the node pulls one copy for all that want it. A part, or a copy that is only on the
//! disk, is brought by the driver into room of the call's own. That becomes shared if no keeper has it to give,
//! since only the node knows what that means.
//!
//! Either way it waits [`ROOM_WAIT`] for room, and for its bytes until [`Progress`] says that nothing has moved.
//!
//! Invariant: it holds its value until it [ends](Fetch::end).

use std::collections::BTreeSet;

use super::{
    CallKey,
    admission::{Admission, Space, State},
    progress::Progress,
    put_calls::ROOM_WAIT,
};
use crate::{Handle, Misuse, Node, NodeId, Slab, Time, WorkerId};

pub struct Fetch {
    pub handle: Handle,
    /// Absent if the caller wants all of a shared copy.
    pub part: Option<Slab>,
    /// The keepers that have said that they don't have the value. Absent once it is shared.
    lacking: Option<BTreeSet<NodeId>>,
    pub began: Time,
    no_room_since: Option<Time>,
}

impl Fetch {
    /// A shared one ends with the node's [`Event::Done`](crate::Event::Done).
    pub fn begin(
        node: &mut Node,
        (worker, id): CallKey,
        handle: Handle,
        part: Option<Slab>,
        began: Time,
    ) -> Result<Self, Misuse> {
        match &part {
            _ if !handle.has_value() => return Err(Misuse),
            Some(part) if part.span().end > handle.size => return Err(Misuse),
            Some(_) => node.duplicate(worker, handle)?,
            None => node.fetch(worker, id, handle)?,
        }
        let lacking = part.as_ref().map(|_| BTreeSet::new());
        Ok(Self { handle, part, lacking, began, no_room_since: None })
    }

    /// What the driver is to bring, unless it is shared.
    pub fn own_part(&self) -> Option<&Slab> {
        self.lacking.as_ref().and(self.part.as_ref())
    }

    pub fn note_lacking(&mut self, source: NodeId) {
        self.lacking.iter_mut().for_each(|lacking| _ = lacking.insert(source));
    }

    /// For one that is not shared, and whose bytes are not here. Says whether some keeper may yet give them.
    pub fn can_pull_from(&self, keepers: &[NodeId]) -> bool {
        self.lacking.as_ref().is_some_and(|lacking| keepers.iter().any(|it| !lacking.contains(it)))
    }

    /// From now on the node brings the whole value, from which the part is to be cut.
    pub fn share(self, node: &mut Node, (worker, id): CallKey, began: Time) -> Self {
        _ = node.fetch(worker, id, self.handle);
        self.end(node, worker);
        Self { lacking: None, began, no_room_since: None, ..self }
    }

    /// The call has been answered.
    pub fn end(&self, node: &mut Node, worker: WorkerId) {
        if self.own_part().is_some() {
            // It made this handle for itself, so the worker holds it.
            _ = node.drop_handle(worker, self.handle);
        }
    }

    /// Ask several times a second. Says whether it is to be abandoned. One that the room
    /// of other fetches' `arriving` bytes would take is waiting for other hosts.
    pub fn gives_up<S: Space>(
        &mut self,
        admission: &Admission<S>,
        progress: &Progress,
        has_own_room: bool,
        arriving: u64,
        now: Time,
    ) -> bool {
        let (value, mut is_refused) = (self.handle.value, !has_own_room);
        if self.own_part().is_none() {
            // The pull may begin, or begin again, after the call.
            self.began = self.began.max(admission.wanted_since(value).unwrap_or_default());
            is_refused = matches!(admission.state_of(value), Some(State::Waiting(_)));
        }
        let is_overdue = progress.deadline_for_bytes(self.began) <= now;
        // It only gives way for a moment, whether or not there is room.
        if admission.is_paused(value, now) {
            return is_overdue;
        }
        let len = self.room_bytes();
        self.no_room_since =
            self.no_room_since.or(Some(now)).filter(|_| is_refused && len > arriving);
        is_overdue
            || self.no_room_since.is_some_and(|since| since + ROOM_WAIT <= now)
            || is_refused && len > admission.space().budget().capacity()
    }

    /// How many bytes it has had no room for, if that is what it is waiting for.
    pub fn lacked_room(&self) -> Option<u64> {
        self.no_room_since.map(|_| self.room_bytes())
    }

    pub fn room_bytes(&self) -> u64 {
        self.own_part().map_or(self.handle.size, Slab::packed_bytes)
    }
}
