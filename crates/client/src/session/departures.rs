//! Numbering a worker's messages, and sending the short ones straight to their receivers.
//!
//! Invariant: a datagram leaves only after its copy is in the ring, where the node is sure to read it in
//! the view that the datagram names. The numbers to one receiver only rise, and each message uses one.

use std::time::Duration;

use moorings_ipc::{Direct, Request};
use moorings_shm::boottime;
use moorings_types::{Handle, Handles, WorkerId};
use rustc_hash::FxHashMap;

use super::{
    Outbox, Session,
    datagram::{self, Datagram},
    pins::LARGE_BYTES,
};
use crate::Result;

/// A datagram takes a system call, and a ring takes a flood with none. So messages go through the node
/// once a worker is [`BURST`] ahead of one in this time.
const PACE: Duration = Duration::from_micros(20);
const BURST: Duration = Duration::from_millis(5);

/// How often a worker tries a datagram to a host that none is known to reach.
const TRIAL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Departures {
    /// The last number for each receiver.
    numbers: FxHashMap<WorkerId, u64>,
    /// The highest that has been forgotten. A receiver that was thought to have gone may yet turn up.
    floor: u64,
    datagrams: u64,
    busy_until: Duration,
    next_trial: Duration,
    sealed: Vec<u8>,
}

impl Departures {
    pub fn next_number(&self, to: WorkerId) -> u64 {
        self.numbers.get(&to).unwrap_or(&self.floor) + 1
    }

    pub fn note_sent(&mut self, to: WorkerId, number: u64) {
        self.numbers.insert(to, number);
    }

    pub fn forget(&mut self, receiver: WorkerId) {
        self.floor = self.floor.max(self.numbers.remove(&receiver).unwrap_or(0));
    }

    fn has_time_for_one(&mut self, is_heard: bool) -> bool {
        let now = boottime();
        self.busy_until = (self.busy_until.max(now) + PACE).min(now + 2 * BURST);
        let has_time = self.busy_until < now + BURST && (is_heard || self.next_trial <= now);
        if has_time && !is_heard {
            self.next_trial = now + TRIAL_INTERVAL;
        }
        has_time
    }
}

/// The bookkeeping of a large value must not wait.
fn may_go_direct(handle: &Handle) -> bool {
    handle.has_value() && !handle.is_body && handle.size < LARGE_BYTES
}

impl Session {
    /// Like [`Outbox::offer`], for a message whose body has this number in it.
    #[inline]
    pub fn offer_message(
        &self,
        outbox: &mut Outbox,
        (to, number): (WorkerId, u64),
        handles: Handles,
        body: &[u8],
    ) -> Result<bool> {
        let (directory, me) = (&self.directory, self.welcome.worker);
        let way = directory.number().and_then(|view| {
            let (address, is_heard) = directory.door(to.node.0, to.index)?;
            let is_fit = datagram::fits(handles.len(), body) && handles.iter().all(may_go_direct);
            (is_fit && outbox.departures.has_time_for_one(is_heard)).then_some(())?;
            self.port()?;
            Some((view, address, is_heard, directory.key(me.node.0)?))
        });
        let Some((view, address, may_wait, key)) = way else {
            return outbox.offer(&Request::Send { to, handles, body, staged_as: None });
        };
        let copy = Direct::Copy { to, number, handles: handles.clone(), body, may_wait };
        if !outbox.offer_as(&Request::Direct(copy), false)? {
            return Ok(false);
        }
        let may_leave = directory.number() == Some(view) && !outbox.was_cut_off();
        let Departures { datagrams, sealed, .. } = &mut outbox.departures;
        *datagrams += 1;
        let has_left = may_leave
            && Datagram { view, to, number, handles, body }
                .seal(me, *datagrams, &key, sealed)
                .is_some()
            && self.shared.door().send(sealed, address);
        if !may_wait {
            outbox.hurry();
        } else if !has_left && !outbox.was_cut_off() {
            outbox.push(&Request::Direct(Direct::Hurry(Some(to.node))), true)?;
        }
        Ok(true)
    }

    pub(super) fn port(&self) -> Option<u16> {
        self.shared.door().port(|| self.directory.ip(self.welcome.worker.node.0))
    }
}
