//! For how long this node's workers may go by the holders that they have been told of.
//!
//! Invariant: each holder that was told of is the table's, or has been reported as overtaken. And the
//! table has every claim that had returned a second before [`Directory::until`].
//!
//! Times here are on a clock that counts pauses, since others can claim a name during one.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use crate::{
    Host, HostEvent, Time, WorkerId,
    table::{Effect, ReadId, names},
};

/// Senders must switch to a name's new holder within this.
const TERM: Duration = Duration::from_secs(1);

/// While any name is in use, so that no sender has to wait.
const READ_EVERY: Duration = Duration::from_millis(400);

#[derive(Clone, Debug, Default, Hash)]
pub struct Directory {
    told: BTreeMap<String, WorkerId>,
    /// Each with when it was first asked for.
    reads: VecDeque<(ReadId, Time)>,
    /// When the last read that has been answered began.
    checked: Option<Time>,
    overtaken: VecDeque<WorkerId>,
}

impl Directory {
    /// Before this, a call may go by the table as it is.
    pub fn until(&self) -> Time {
        self.checked.map_or(Time::ZERO, |checked| checked + TERM)
    }

    /// Begins a read, which will put that off.
    pub fn read(&mut self, host: &mut Host, clock: Time) -> ReadId {
        let read = host.read();
        if self.reads.back().is_none_or(|(last, _)| *last < read) {
            self.reads.push_back((read, clock));
        }
        read
    }

    /// Who has the name by the table. From now on it is reported if that worker loses it.
    pub fn holder(&mut self, host: &Host, name: &str) -> Option<WorkerId> {
        let holder = host.table()?.names.holder(name)?;
        let old = self.told.insert(name.into(), holder);
        self.overtaken.extend(old.filter(|old| *old != holder));
        Some(holder)
    }

    pub fn on_event(&mut self, host: &Host, event: &HostEvent) {
        let holder = |name: &str| host.table().and_then(|table| table.names.holder(name));
        match event {
            HostEvent::Effect(Effect::Name(names::Effect { name, .. }))
                if self.told.get(name).copied() != holder(name) =>
            {
                self.overtaken.extend(self.told.remove(name));
            }
            HostEvent::Snapshot => {
                self.told.retain(|name, told| {
                    let is_kept = Some(*told) == holder(name);
                    self.overtaken.extend((!is_kept).then_some(*told));
                    is_kept
                });
            }
            HostEvent::Expelled => *self = Self::default(),
            _ => {}
        }
    }

    pub fn tend(&mut self, host: &mut Host, clock: Time) {
        while let Some(&(_, began)) = self.reads.front().filter(|(read, _)| host.has_read(*read)) {
            self.reads.pop_front();
            self.checked = Some(began);
        }
        if self.next_timer().is_some_and(|at| at <= clock) {
            self.read(host, clock);
        }
    }

    pub fn next_timer(&self) -> Option<Time> {
        let is_wanted = !self.told.is_empty() && self.reads.is_empty();
        is_wanted.then(|| self.checked.map_or(Time::ZERO, |checked| checked + READ_EVERY))
    }

    /// A worker that may have been told of under a name which it no longer has.
    pub fn poll_overtaken(&mut self) -> Option<WorkerId> {
        self.overtaken.pop_front()
    }
}
