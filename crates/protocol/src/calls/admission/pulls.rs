//! The values that this host is to pull, from the node's asking until they have come.
//!
//! Invariant: one that is not [`State::Admitted`] is in the line, or among the repairs, or has been
//! taken from the line and is about to be sought. Only a prefetch is given up.

use std::{
    mem::{replace, take},
    time::Duration,
};

use super::{
    Admission, Disk, Holdings, Space,
    overdraft::overdraw,
    repairs::Start,
    reservation::{Asker, Request},
};
use crate::{GroupId, LONG_PUT_BYTES, Node, NodeId, Purpose, Room, Time, ValueId};

const FETCH_STUCK_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It has not been refused yet. A repair stays so until it has had its turn, and its room.
    Asking,
    Waiting(Wait),
    /// It has waited, and has been taken from the line to be sought again.
    AskingAgain,
    /// It has its room, and the driver is pulling it.
    Admitted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    ForRoom,
    /// A larger put or backup has the reservation.
    GivingWay,
    /// This earlier fetch has no room. A message is opened only after its sender's earlier ones, and
    /// would keep for ever the room that they need.
    Behind(ValueId),
}

pub(super) struct Wanted {
    size: u64,
    sources: Vec<NodeId>,
    purpose: Purpose,
    since: Time,
    state: State,
    /// It is a backup that has been refused, and its owner has not been told yet.
    is_refusal_untold: bool,
}

impl<S: Space> Admission<S> {
    /// Takes an [`Event::Pull`](crate::Event::Pull), which may change where from and why. The driver
    /// then calls [`Self::seek`].
    pub fn want(
        &mut self,
        value: ValueId,
        size: u64,
        sources: Vec<NodeId>,
        purpose: Purpose,
        now: Time,
    ) {
        let wanted = self.wanted.entry(value).or_insert_with(|| {
            self.wanted_bytes += size;
            let (sources, state) = (Vec::new(), State::Asking);
            Wanted { size, sources, purpose, since: now, state, is_refusal_untold: false }
        });
        let old_sources = replace(&mut wanted.sources, sources);
        let was_running = self.repairs.forget(value, size, &old_sources);
        wanted.purpose = purpose;
        if purpose != Purpose::Backup {
            self.reservations.forget(Asker::Backup(value));
        }
        if was_running && purpose == Purpose::Repair {
            self.repairs.started(value, size, &wanted.sources);
        }
    }

    /// It has come, or is wanted no longer.
    pub fn forget(&mut self, value: ValueId) {
        let Some(wanted) = self.wanted.remove(&value) else { return };
        self.wanted_bytes -= wanted.size;
        self.reservations.forget(Asker::Backup(value));
        self.repairs.forget(value, wanted.size, &wanted.sources);
    }

    /// Each must be given to [`Self::seek`] again.
    pub fn take_line(&mut self) -> Vec<ValueId> {
        self.first_fetch = None;
        let mut line = take(&mut self.line);
        line.retain(|value| {
            let wanted = self.wanted.get_mut(value);
            let waiting = wanted.filter(|wanted| matches!(wanted.state, State::Waiting(_)));
            waiting.map(|wanted| wanted.state = State::AskingAgain).is_some()
        });
        line
    }

    /// Room to pull a wanted value into, unless it has that already, must wait, or is a repair.
    /// `unsaved_bytes` are those of this host's own puts.
    pub fn seek(
        &mut self,
        value: ValueId,
        unsaved_bytes: u64,
        node: &mut Node,
        now: Time,
    ) -> Option<S::Stretch> {
        let wanted = self.wanted.get_mut(&value).filter(|it| it.state != State::Admitted)?;
        let Wanted { size: len, purpose, since, state, .. } = *wanted;
        let was_untold = take(&mut wanted.is_refusal_untold);
        self.passing.note_request(len, self.space.budget().capacity(), now);
        let stretch = match purpose {
            // Its sender waits for this, and may be the one that would make room.
            Purpose::Fetch if node.is_body(value) => self
                .room_to_fetch(value, len, purpose, now)
                .or_else(|wait| self.lend_to_a_body(len).ok_or(wait)),
            Purpose::Fetch => self
                .room_to_fetch(value, len, purpose, now)
                .or_else(|wait| self.pass_as_fetch(value, len, now).ok_or(wait)),
            Purpose::Prefetch => self.room_to_fetch(value, len, purpose, now),
            Purpose::Backup => {
                self.room_to_back_up(value, len, since, unsaved_bytes, now).or_else(|wait| {
                    self.back_up_beside_shed(value, (len, since), node, now).ok_or(wait)
                })
            }
            Purpose::Repair => {
                wanted.state = State::Asking;
                self.repairs.enqueue(value, len, &wanted.sources);
                return None;
            }
        };
        if stretch.is_err() && purpose == Purpose::Prefetch {
            node.evict(value);
            return None;
        }
        let new = stretch.as_ref().map_or_else(|wait| State::Waiting(*wait), |_| State::Admitted);
        self.set_state(value, new);
        if new != State::Admitted && !matches!(state, State::Waiting(_)) {
            self.line.push(value);
        }
        match (purpose, state, new) {
            // Spares are about to make way. If the owner asked another host meanwhile, both would pull it.
            (Purpose::Backup, State::Asking, State::Waiting(Wait::ForRoom))
                if len >= LONG_PUT_BYTES && !node.spares().is_empty() =>
            {
                self.wanted.entry(value).and_modify(|wanted| wanted.is_refusal_untold = true);
            }
            (Purpose::Backup, _, State::Waiting(_)) if state == State::Asking || was_untold => {
                node.no_room(value)
            }
            (Purpose::Backup, State::Waiting(_) | State::AskingAgain, State::Admitted)
                if !was_untold =>
            {
                node.found_room(value)
            }
            _ => {}
        }
        stretch.ok()
    }

    fn room_to_fetch(
        &mut self,
        value: ValueId,
        len: u64,
        purpose: Purpose,
        now: Time,
    ) -> Result<S::Stretch, Wait> {
        let stretch = match self.first_fetch {
            Some(first) => return Err(Wait::Behind(first)),
            None if self.is_paused(value, now) => Err(Wait::GivingWay),
            None => self.room_to_read(len).ok_or(Wait::ForRoom),
        };
        stretch.inspect_err(|wait| {
            // One that is refused for its own size must keep nobody waiting.
            let budget = self.space.budget();
            let refuses_all = !budget.admits(0, Room::FetchedBesides(self.space.reserved_with(0)));
            let will_fit = len <= budget.capacity() && (*wait == Wait::GivingWay || refuses_all);
            self.first_fetch = (will_fit && purpose == Purpose::Fetch).then_some(value);
        })
    }

    fn pass_as_fetch(&mut self, value: ValueId, len: u64, now: Time) -> Option<S::Stretch> {
        self.pass(len, now).inspect(|_| _ = self.first_fetch.take_if(|first| *first == value))
    }

    /// Hosts that are full of unsaved puts would wait for each other, so a backup may go beyond the
    /// capacity by those. With a disk it may anyway, since a refusal would only have the put sent to
    /// another busy host, unless that would keep a repair waiting.
    fn room_to_back_up(
        &mut self,
        value: ValueId,
        len: u64,
        since: Time,
        unsaved_bytes: u64,
        now: Time,
    ) -> Result<S::Stretch, Wait> {
        let may_spill = self.disk != Disk::Absent && !self.repairs.lack_room();
        let to_spill = if may_spill { len.max(self.space.budget().capacity() / 8) } else { 0 };
        let (by, limit) = (Asker::Backup(value), Room::Overdrawn(to_spill.max(unsaved_bytes)));
        if unsaved_bytes > 0 {
            let stretch = self.allocate(len, limit).or_else(|wait| self.pass(len, now).ok_or(wait));
            stretch.inspect(|_| self.reservations.forget(by))
        } else if self.is_paused(value, now) {
            Err(Wait::GivingWay)
        } else {
            self.allocate_in_turn(Request { by, len, since }, limit, now)
        }
    }

    /// The repairs that have their turn, each with its room and whether it goes in a bundle.
    /// Call it only when all the node's events have been
    /// handled: a view changes the sources of a group's values one event at a time, and each
    /// would otherwise pass its turn to the next.
    pub fn start_repairs(
        &mut self,
        node: &Node,
        holdings: &impl Holdings,
        now: Time,
    ) -> Vec<(ValueId, S::Stretch, bool)> {
        let mut started = Vec::new();
        self.repairs.review_wishes(node, now);
        self.repairs.start_due(now, |value, sources, is_bundled| {
            let is_due = |wanted: &&mut Wanted| {
                wanted.purpose == Purpose::Repair
                    && wanted.sources == sources
                    && wanted.state != State::Admitted
            };
            let Some(wanted) = self.wanted.get_mut(&value).filter(is_due) else {
                return Start::NotDue;
            };
            // The disk makes room a little at a time, and puts would take each bit of it. A withheld
            // copy goes when its replacement comes, and frees as much.
            let may_overdraw = self.disk == Disk::Working || holdings.withheld().contains(&value);
            let limit = if may_overdraw { Room::Overdrawn(wanted.size) } else { Room::Saved };
            let stretch = self.space.allocate(wanted.size, limit).or_else(|| {
                node.overdraft_for(value.group())?;
                overdraw(&mut self.space, wanted.size, u64::MAX)
            });
            let Some(stretch) = stretch else { return Start::NoRoom };
            wanted.state = State::Admitted;
            started.push((value, stretch, is_bundled));
            Start::Yes
        });
        started
    }

    /// A call waits for these groups. Say so again every second, for as long as it does.
    pub fn prefer_repairs(&mut self, groups: &[GroupId], now: Time) {
        self.repairs.prefer(groups, now);
    }

    /// A call waits for these, wherever they are going. Say so as often.
    pub fn let_repairs_pass(&mut self, groups: &[GroupId], now: Time) {
        self.repairs.let_pass(groups, now);
    }

    /// Its bundle has failed, and its room has been dropped. Seek it again.
    pub fn give_back(&mut self, value: ValueId) {
        let Some(wanted) = self.wanted.get_mut(&value) else { return };
        wanted.state = State::Asking;
        self.repairs.give_back(value, wanted.size, &wanted.sources);
    }

    /// Takes their turns from the repairs that keep others waiting. The driver must stop their pulls.
    pub fn take_stalled_repairs(
        &mut self,
        quiet_for: impl Fn(ValueId) -> Duration,
        now: Time,
    ) -> Vec<ValueId> {
        let stalled =
            [self.repairs.take_overtaken(now), self.repairs.take_stalled(quiet_for)].concat();
        stalled.iter().for_each(|value| self.set_state(*value, State::Asking));
        stalled
    }

    /// One repair of each group that has no room although there has been time to make it. A fetch that has
    /// none is here too, since it may have taken a repair's place.
    pub fn stuck_repairs(&mut self, now: Time) -> Vec<ValueId> {
        let is_stuck = |it: &Wanted| {
            matches!((it.purpose, it.state), (Purpose::Fetch, State::Waiting(_)))
                && it.since + FETCH_STUCK_AFTER <= now
        };
        let fetches = self.line.iter().filter(|it| self.wanted.get(it).is_some_and(is_stuck));
        fetches.copied().chain(self.repairs.stuck(now)).collect()
    }

    /// One repair of each group that no disk could make room for.
    pub fn oversized_repairs(&mut self) -> Vec<ValueId> {
        self.repairs.larger_than(self.space.budget().capacity())
    }

    fn set_state(&mut self, value: ValueId, state: State) {
        self.wanted.entry(value).and_modify(|wanted| wanted.state = state);
    }
}

/// Questions.
impl<S> Admission<S> {
    pub fn state_of(&self, value: ValueId) -> Option<State> {
        self.wanted.get(&value).map(|wanted| wanted.state)
    }

    /// Why it is wanted, and its size.
    pub fn wanted(&self, value: ValueId) -> Option<(Purpose, u64)> {
        self.wanted.get(&value).map(|wanted| (wanted.purpose, wanted.size))
    }

    pub fn wanted_since(&self, value: ValueId) -> Option<Time> {
        self.wanted.get(&value).map(|wanted| wanted.since)
    }

    /// Whether a call waits for the repair of this group, and this host has not been found too full for it.
    pub fn is_worth_awaiting(&self, group: GroupId) -> bool {
        self.repairs.is_worth_awaiting(group)
    }

    pub fn sources_of(&self, value: ValueId) -> &[NodeId] {
        self.wanted.get(&value).map_or(&[], |wanted| &wanted.sources)
    }

    pub fn wanted_bytes(&self) -> u64 {
        self.wanted_bytes
    }

    /// Whether [`Self::take_line`] is due soon, and again whenever room comes free.
    pub fn has_line(&self) -> bool {
        !self.line.is_empty()
    }

    /// The other hosts' puts that wait for room, each with its size and when it began to.
    pub fn waiting_backups(&self) -> impl Iterator<Item = (ValueId, u64, Time)> {
        self.line.iter().filter_map(|value| {
            let Wanted { size, purpose, since, state, .. } = self.wanted.get(value)?;
            matches!((purpose, state), (Purpose::Backup, State::Waiting(_)))
                .then_some((*value, *size, *since))
        })
    }

    pub fn has_running_repairs(&self) -> bool {
        self.repairs.are_running()
    }

    pub fn has_repairs(&self) -> bool {
        !self.repairs.is_empty()
    }
}
