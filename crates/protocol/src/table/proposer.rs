//! One membership's operations and reads, on their way through the log.
//!
//! Invariants:
//!
//! - One batch is in flight. It is sent again, unchanged, until the table has its receipt.
//! - No batch is long. An operation that would make one so goes in pieces, with nothing between them.
//! - A read is answered only by one that was first sent after it was asked for.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    Batch, Op, OpResult, Request, Table, ToLog,
    sizes::{BATCH_BYTES, encoded_bytes},
};
use crate::{Body, NodeId, Time};

const REPEAT_AFTER: Duration = Duration::from_millis(300);
const MOST_OPS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OpId(u64);

/// These rise, through all of a host's memberships. An answer also answers every earlier read.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ReadId(pub u64);

#[derive(Clone, Debug, Default, Hash)]
pub struct Proposer {
    last_op: u64,
    queued: VecDeque<(OpId, Op)>,
    /// The unsent pieces of a long operation. It is ahead of all that are queued.
    pieces: Option<(OpId, VecDeque<Body>)>,
    in_flight: Option<(Batch, Vec<OpId>)>,
    repeat_batch_at: Time,
    wanted_read: ReadId,
    sent_read: ReadId,
    answered_read: ReadId,
    repeat_read_at: Time,
}

impl Proposer {
    /// Operations are applied in the order in which they are submitted.
    pub fn submit(&mut self, op: Op) -> OpId {
        self.last_op += 1;
        self.queued.push_back((OpId(self.last_op), op));
        OpId(self.last_op)
    }

    /// Takes an operation back. False if it has been sent, and so may yet be applied.
    pub fn withdraw(&mut self, id: OpId) -> bool {
        let place = self.queued.binary_search_by_key(&id, |(id, _)| *id);
        place.is_ok_and(|index| self.queued.remove(index).is_some())
    }

    /// Once [`Self::has_read`] this, the table has all that was committed before now.
    pub fn read(&mut self) -> ReadId {
        self.wanted_read = ReadId(self.sent_read.0 + 1);
        self.wanted_read
    }

    pub fn has_read(&self, read: ReadId) -> bool {
        read <= self.answered_read
    }

    pub fn on_read(&mut self, read: ReadId) {
        self.answered_read = self.answered_read.max(read);
    }

    pub fn on_leader(&mut self) {
        (self.repeat_batch_at, self.repeat_read_at) = (Time::ZERO, Time::ZERO);
    }

    /// What came of the batch in flight, once the table has it. Call it after each entry or snapshot.
    pub fn take_results(&mut self, table: &Table) -> Vec<(OpId, OpResult)> {
        let is_done = |(batch, _): &mut (Batch, _)| table.receipt(batch.node).0 == batch.number;
        let Some((batch, ids)) = self.in_flight.take_if(is_done) else { return Vec::new() };
        ids.into_iter().zip(table.receipt(batch.node).1.iter().cloned()).collect()
    }

    pub fn poll(&mut self, now: Time, me: NodeId, table: &Table) -> Option<ToLog> {
        if self.in_flight.is_none() && self.has_unsent() {
            let (ids, ops) = self.take_batch();
            self.in_flight = Some((Batch { node: me, number: table.receipt(me).0 + 1, ops }, ids));
            self.repeat_batch_at = now;
        }
        if let Some((batch, _)) = self.in_flight.as_ref().filter(|_| self.repeat_batch_at <= now) {
            self.repeat_batch_at = now + REPEAT_AFTER;
            return Some(ToLog::Request(Request::Batch(batch.clone())));
        }
        if self.next_read_at().is_some_and(|at| at <= now) {
            (self.sent_read, self.repeat_read_at) = (self.wanted_read, now + REPEAT_AFTER);
            return Some(ToLog::Read(self.sent_read));
        }
        None
    }

    /// When [`Self::poll`] next has something to send.
    pub fn next_timer(&self) -> Option<Time> {
        let batch = match self.in_flight {
            Some(_) => Some(self.repeat_batch_at),
            None => self.has_unsent().then_some(Time::ZERO),
        };
        batch.into_iter().chain(self.next_read_at()).min()
    }

    /// Drops the operations of a membership that has ended. They get no result.
    pub fn end_membership(&mut self) {
        self.queued.clear();
        (self.pieces, self.in_flight) = (None, None);
    }

    fn has_unsent(&self) -> bool {
        self.pieces.is_some() || !self.queued.is_empty()
    }

    /// Some operations, and the ids of those whose results it will bring.
    fn take_batch(&mut self) -> (Vec<OpId>, Vec<Op>) {
        let (id, mut pieces) = match self.pieces.take() {
            Some(begun) => begun,
            None => {
                let mut bytes = 0;
                let fitting = self.queued.iter().take(MOST_OPS).take_while(|(_, op)| {
                    bytes += encoded_bytes(op);
                    bytes <= BATCH_BYTES
                });
                if let count @ 1.. = fitting.count() {
                    return self.queued.drain(..count).unzip();
                }
                let (id, op) = self.queued.pop_front().expect("something is unsent");
                let whole = postcard::to_stdvec(&op).expect("an operation is plain data");
                (id, whole.chunks(BATCH_BYTES).map(Body::from).collect())
            }
        };
        let bytes = pieces.pop_front().expect("the last piece ends the list");
        let is_last = pieces.is_empty();
        self.pieces = (!is_last).then_some((id, pieces));
        (Vec::from_iter(is_last.then_some(id)), vec![Op::Piece { bytes, is_last }])
    }

    fn next_read_at(&self) -> Option<Time> {
        let is_in_flight = self.answered_read < self.sent_read;
        let at = if is_in_flight { self.repeat_read_at } else { Time::ZERO };
        (self.answered_read < self.wanted_read).then_some(at)
    }
}
