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
/// The same for a message whose receiver has had one in the same run. Nodes deliver those together.
const PACE_OF_REPEATS: Duration = Duration::from_micros(250);
const BURST: Duration = Duration::from_millis(5);
/// A flood is remembered for so long, since its worker may have to wait for a core.
const MOST_AHEAD: Duration = Duration::from_millis(100);
/// A run of sends ends with such a gap, or a sleep for mail.
const END_OF_A_RUN: Duration = Duration::from_millis(1);

/// How often a worker tries a datagram to a host that none is known to reach.
const TRIAL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Departures {
    last: FxHashMap<WorkerId, Last>,
    /// The highest that has been forgotten. A receiver that was thought to have gone may yet turn up.
    floor: u64,
    datagrams: u64,
    run: u64,
    /// When the last message was sent that could have gone directly, and after how many sleeps.
    sent_at: (Duration, u64),
    busy_until: Duration,
    next_trial: Duration,
    sealed: Vec<u8>,
}

struct Last {
    number: u64,
    run: u64,
}

impl Departures {
    pub fn next_number(&self, to: WorkerId) -> u64 {
        self.last.get(&to).map_or(self.floor, |last| last.number) + 1
    }

    pub fn note_sent(&mut self, to: WorkerId, number: u64) {
        self.last.insert(to, Last { number, run: self.run });
    }

    pub fn forget(&mut self, receiver: WorkerId) {
        self.floor = self.floor.max(self.last.remove(&receiver).map_or(0, |last| last.number));
    }

    fn has_time_for_one(&mut self, to: WorkerId, sleeps: u64, is_heard: bool) -> bool {
        let now = boottime();
        let (then, sleeps_then) = std::mem::replace(&mut self.sent_at, (now, sleeps));
        self.run += u64::from(sleeps != sleeps_then || then + END_OF_A_RUN < now);
        let is_repeat = self.last.get(&to).is_some_and(|last| last.run == self.run);
        let pace = if is_repeat { PACE_OF_REPEATS } else { PACE };
        self.busy_until = (self.busy_until.max(now) + pace).min(now + MOST_AHEAD);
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
    /// Like [`Outbox::offer`], for a message whose body has this number in it, and perhaps carried handles.
    #[inline]
    pub fn offer_message(
        &self,
        outbox: &mut Outbox,
        (to, number): (WorkerId, u64),
        (handles, has_handles): (Handles, bool),
        body: &[u8],
    ) -> Result<bool> {
        let (directory, me) = (&self.directory, self.welcome.worker);
        let way = directory.number().and_then(|view| {
            let (address, is_heard) = directory.door(to.node.0, to.index)?;
            let is_fit = datagram::fits(handles.len(), body) && handles.iter().all(may_go_direct);
            (is_fit && outbox.departures.has_time_for_one(to, self.doorway.sleeps(), is_heard))
                .then_some(())?;
            self.port()?;
            // While a copy waits, the death of this host would lose it, and free what only it holds.
            Some((view, address, is_heard && !has_handles, directory.key(me.node.0)?))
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
