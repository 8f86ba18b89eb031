//! Going beyond the capacity, into memory that is really free.
//!
//! A repair that fits nowhere may. So may a put or a backup, by as much as other hosts have
//! shed onto this one: that room comes back only when a consumer lets go, and the consumer
//! may first have to put its result.
//!
//! Invariant: a host's own puts get an overdraft only within their share of its store. So a producer is still held back.

use std::time::Duration;

use super::{
    Admission, PutRequest, Space,
    reservation::{Asker, Request},
};
use crate::{Node, Room, Time, ValueId};

const SHARE_LEFT_FOR_FETCHES: u64 = 16;

/// By then cached copies have been evicted, and the values that were dropped before have been freed.
const AFTER_WAITING: Duration = Duration::from_secs(1);

impl<S: Space> Admission<S> {
    /// For a put or a long body that [`Self::room_for_put`] has just refused.
    pub fn put_beside_shed(
        &mut self,
        PutRequest { call, len, since, .. }: PutRequest,
        node: &Node,
        now: Time,
    ) -> Option<S::Stretch> {
        let request = Request { by: Asker::Put(call), len, since };
        node.is_within_own_share(len).then(|| self.beside_shed(request, node, now))?
    }

    pub(super) fn back_up_beside_shed(
        &mut self,
        value: ValueId,
        (len, since): (u64, Time),
        node: &Node,
        now: Time,
    ) -> Option<S::Stretch> {
        self.beside_shed(Request { by: Asker::Backup(value), len, since }, node, now)
    }

    fn beside_shed(&mut self, request: Request, node: &Node, now: Time) -> Option<S::Stretch> {
        let is_due = node.shed_bytes() > 0
            && request.since + AFTER_WAITING <= now
            && !self.repairs.lack_room();
        let stretch = is_due.then(|| overdraw(&mut self.space, request.len, node.shed_bytes()))?;
        stretch.inspect(|_| self.reservations.forget(request.by))
    }
}

/// By up to so many bytes. A host that it fills must still be able to fetch, and so to let go.
pub(super) fn overdraw<S: Space>(space: &mut S, len: u64, by: u64) -> Option<S::Stretch> {
    let most = space.most_possible();
    let is_free = space.budget().used().saturating_add(len) <= most - most / SHARE_LEFT_FOR_FETCHES;
    is_free.then(|| space.allocate(len, Room::LastResort(by)))?
}
