//! The bytes of values, each standing as one number, and the pulls that move them.

use std::time::Duration;

use moorings_protocol::{CallId, LONG_PUT_BYTES, Node, NodeId, Purpose, Time, ValueId, WorkerId};

use super::{Cluster, Happening, Input, Machine, Notice, flows::Flow};

/// A puller's wait before it asks the next source.
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// Less than a daemon waits, since a simulated fault seldom outlasts a repair by so much.
const STALLED_AFTER: Duration = Duration::from_millis(200);

const LOOK_AT_LONG_PULL_EVERY: Duration = Duration::from_millis(40);

/// What a worker wrote. No two puts write the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag(pub u64);

/// What a damaged copy holds, which no put writes.
const DAMAGED: Tag = Tag(u64::MAX);

pub(super) struct Pull {
    id: u64,
    size: u64,
    sources: Vec<NodeId>,
    purpose: Purpose,
    attempts: usize,
    /// Bytes arrive until then, which may be still to come.
    pub heard_until: Time,
}

#[derive(Clone, Copy)]
pub(super) struct Request {
    machine: usize,
    pull: u64,
    value: ValueId,
    size: u64,
    source: NodeId,
}

pub(super) enum Answer {
    Bytes(Tag),
    Lacking,
    None,
}

impl Cluster {
    /// Writes the bytes that a put or a wrap is about to name.
    pub fn write_draft(&mut self, machine: usize, worker: WorkerId, call: CallId, bytes: Tag) {
        self.process(machine).drafts.insert((worker, call), bytes);
    }

    pub fn stored_on(&mut self, machine: usize) -> Vec<ValueId> {
        let mut values: Vec<ValueId> = self.process(machine).store.keys().copied().collect();
        values.sort_unstable();
        values
    }

    /// For a peer that asks.
    pub fn can_read(&self, machine: usize, value: ValueId) -> bool {
        let process = self.machines[machine].process.as_ref();
        let process = process.filter(|process| !process.withheld.contains(&value));
        process.and_then(|p| p.store.get(&value)).is_some_and(|bytes| *bytes != DAMAGED)
    }

    pub fn damage(&mut self, machine: usize, value: ValueId) {
        self.process(machine).store.entry(value).and_modify(|bytes| *bytes = DAMAGED);
        self.notices.push_back(Notice::Damaged { machine, value });
    }

    /// Reads a member's copy, as a daemon does before anyone gets it, and so finds any damage.
    pub fn read(&mut self, machine: usize, value: ValueId) -> Option<Tag> {
        let store = &mut self.process(machine).store;
        if store.get(&value) == Some(&DAMAGED) {
            store.remove(&value);
            let host = &self.process(machine).host;
            let peers = host.node().into_iter().flat_map(|node| node.view().members.keys());
            let sent = peers.map(|peer| (*peer, host.sent_to(*peer))).collect();
            self.word_of_damage.on_found(self.now, machine, value, sent);
            self.notices.push_back(Notice::Unreadable { machine, value });
            self.call(machine, |node| node.unreadable(value));
        }
        self.process(machine).store.get(&value).copied()
    }

    pub(super) fn adopt(&mut self, machine: usize, worker: WorkerId, call: CallId, value: ValueId) {
        let process = self.process(machine);
        process.store.insert(value, process.drafts[&(worker, call)]);
        process.rooms.iter_mut().for_each(|rooms| rooms.adopt((worker, call), value));
        self.notices.push_back(Notice::Adopted { machine, worker, call, value });
    }

    pub(super) fn discard(&mut self, machine: usize, value: ValueId) {
        let process = self.process(machine);
        process.pulls.remove(&value);
        process.rooms.iter_mut().for_each(|rooms| rooms.discard(value));
        let notice = match process.withheld.remove(&value) {
            true => Notice::WithheldDiscarded { machine, value },
            false => Notice::Discarded { machine, value },
        };
        if process.store.remove(&value).is_some() {
            self.notices.push_back(notice);
        }
    }

    pub(super) fn start_pull(
        &mut self,
        machine: usize,
        value: ValueId,
        size: u64,
        sources: Vec<NodeId>,
        purpose: Purpose,
    ) {
        if purpose == Purpose::Prefetch && !self.has_room(machine, value, size, purpose) {
            return self.process(machine).host.node_mut().into_iter().for_each(|n| n.evict(value));
        }
        let id = self.rng.u64(..);
        let pull = Pull { id, size, sources, purpose, attempts: 0, heard_until: self.now };
        self.process(machine).pulls.insert(value, pull);
        self.ask_next_source(machine, value, Duration::ZERO);
        if purpose == Purpose::Backup && size >= LONG_PUT_BYTES {
            self.plan(machine, Duration::ZERO, Input::LookAtPull(value, id));
        }
    }

    pub(super) fn look_at_pull(&mut self, machine: usize, value: ValueId, id: u64) {
        let now = self.now;
        let process = self.process(machine);
        if let Some(pull) = process.pulls.get(&value).filter(|pull| pull.id == id)
            && let Some(node) = process.host.node_mut()
        {
            node.note_pull(value, now.saturating_sub(pull.heard_until));
            self.plan(machine, LOOK_AT_LONG_PULL_EVERY, Input::LookAtPull(value, id));
        }
    }

    pub(super) fn answer_pull(&mut self, request: Request) {
        let (puller, server) = (request.machine, self.log.machine_of(request.source));
        let reached = !self.is_cut(puller, server)
            && !self.is_cut(server, puller)
            && self.machines[server].paused_until <= self.now
            && !self.happens(self.network.mishaps.loss);
        let node = self.node(server).filter(|node| reached && node.id() == request.source);
        let is_serving = node.is_some();
        let answer = match is_serving {
            true if self.process(server).withheld.contains(&request.value) => Answer::Lacking,
            true => self.read(server, request.value).map_or(Answer::Lacking, Answer::Bytes),
            false => Answer::None,
        };
        if matches!(answer, Answer::Bytes(_)) && self.network.cap_bytes_per_s.is_some() {
            let bytes_left = request.size as f64;
            return self.begin_flow(Flow { request, answer, from: server, to: puller, bytes_left });
        }
        let mut after = self.latency();
        if let Answer::Bytes(_) = answer {
            after += Duration::from_secs_f64(request.size as f64 / self.network.bytes_per_s);
            let pulls = self.machines[puller].process.as_mut().map(|process| &mut process.pulls);
            if let Some(pull) = pulls.and_then(|pulls| pulls.get_mut(&request.value)) {
                pull.heard_until = self.now + after;
            }
        }
        if self.happens(self.network.mishaps.stall) {
            after += crate::seconds_between(&mut self.rng, 0.01, 3.0);
        }
        self.plan(puller, after, Input::Pull(request, answer));
    }

    pub(super) fn is_wanted(&self, request: Request) -> bool {
        let process = self.machines[request.machine].process.as_ref();
        process.and_then(|it| it.pulls.get(&request.value)).is_some_and(|it| it.id == request.pull)
    }

    /// Some of them have come.
    pub(super) fn note_bytes(&mut self, Request { machine, value, .. }: Request) {
        let now = self.now;
        self.process(machine).pulls.entry(value).and_modify(|pull| pull.heard_until = now);
        self.moved_at.insert((machine, value), now);
        self.note_advance(machine, value);
    }

    pub(super) fn on_pull_answered(&mut self, request: Request, answer: Answer) {
        let Request { machine, value, .. } = request;
        let pull = self.process(machine).pulls.get(&value).filter(|p| p.id == request.pull);
        let Some(&Pull { purpose, heard_until, .. }) = pull else { return };
        let has_stalled = self.reports_stalls
            && purpose == Purpose::Repair
            && heard_until + STALLED_AFTER <= self.now;
        // A prefetch took its room when it began.
        let lacks_room = matches!(answer, Answer::Bytes(_))
            && purpose != Purpose::Prefetch
            && !self.has_room(machine, value, request.size, purpose);
        let has_disks = self.has_disks;
        let process = self.process(machine);
        let Some(node) = process.host.node_mut() else { return };
        match answer {
            Answer::Bytes(_) if lacks_room => {
                node.no_room(value);
                self.refusals += 1;
                self.refused.insert(value);
            }
            Answer::Bytes(bytes) => {
                process.pulls.remove(&value);
                process.store.insert(value, bytes);
                process.rooms.iter_mut().for_each(|rooms| rooms.on_pulled(value));
                node.pulled(value);
                return self.notices.push_back(Notice::Stored { machine, value });
            }
            // Older seeds must replay as they did, with no frames for this.
            Answer::Lacking if has_disks => node.lacking(value, request.source),
            Answer::None if has_stalled => {
                node.stalled(value);
                self.notices.push_back(Notice::Stalled { machine, value });
            }
            Answer::Lacking | Answer::None => {}
        }
        self.ask_next_source(machine, value, RETRY_AFTER);
    }

    /// As in the daemon, spares make way for a repair, and a prefetch may go a quarter beyond the
    /// capacity. The capacity does not stop a backup, since nothing holds this driver's puts to it.
    fn has_room(&mut self, machine: usize, value: ValueId, size: u64, purpose: Purpose) -> bool {
        let (now, capacity) = (self.now, self.settings.capacity);
        let Machine { process, full_until, .. } = &mut self.machines[machine];
        let Some(node) = process.as_mut().and_then(|p| p.host.node_mut()) else { return false };
        let more = if node.awaits_replacement(value) { 0 } else { size };
        let fits =
            |node: &Node, room| capacity == u64::MAX || node.census(&[]).copy_bytes + more <= room;
        match purpose {
            Purpose::Fetch => true,
            // It had its room before it began.
            _ if self.has_admission => true,
            _ if *full_until > now => false,
            Purpose::Backup => true,
            Purpose::Prefetch => fits(node, capacity.saturating_add(capacity / 4)),
            Purpose::Repair if fits(node, capacity) => true,
            Purpose::Repair => {
                let mut spares = node.spares();
                spares.retain(|it| it.group() != value.group() || !node.awaits_replacement(*it));
                spares.into_iter().for_each(|spare| node.evict(spare));
                let has_room = fits(node, capacity);
                *full_until = if has_room { *full_until } else { now };
                has_room
            }
        }
    }

    fn ask_next_source(&mut self, machine: usize, value: ValueId, after: Duration) {
        let Some(pull) = self.process(machine).pulls.get_mut(&value) else { return };
        let source = pull.sources[pull.attempts % pull.sources.len()];
        pull.attempts += 1;
        let request = Request { machine, pull: pull.id, value, size: pull.size, source };
        let at = self.now + after + self.latency();
        self.agenda.plan(at, Happening::PullArrives(request));
    }
}
