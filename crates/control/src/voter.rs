//! One voter, or learner, under one id: everything that touches raft-rs.
//!
//! Invariants:
//!
//! - Raft's voters are the roster's, as of the last entry that this node has applied.
//! - It refuses a message that is addressed to another id.
//! - Its term and vote last as long as its id, even if the feed takes it ahead of its own log.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use moorings_protocol::{
    Flaw, Time,
    table::{
        Entry,
        roster::{Change, Role, Roster},
    },
};
use protobuf::Message as _;
use raft::{
    RawNode, ReadState, StateRole,
    eraftpb::{
        self, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
        EntryType, Message, MessageType,
    },
};

use crate::{
    Route,
    context::{Context, mix},
    follower::SILENT_AFTER,
    packet::{Body, Lead, Record, VoterLog, encode},
    replica::decode,
    storage::Storage,
};

pub const TICK: Duration = Duration::from_millis(100);
/// An election begins after this many ticks with no leader, or up to twice as many.
pub const ELECTION_TICKS: usize = 10;

pub struct Voter {
    pub id: u64,
    raw: RawNode<Storage>,
    /// A clock that stands still while this process does, so that its own pause is nobody's silence.
    pub ticks: u64,
    tick_at: Time,
    /// Decides how long it waits before its next election.
    patience: u64,
    peers: BTreeMap<u64, Peer>,
    last_leader: u64,
    /// The voters that have dialled this learner.
    knocked_by: BTreeSet<u64>,
    /// The reads that a majority has confirmed.
    pub confirmed: Vec<ReadState>,
    /// It counts through all terms, since a confirmation can outlive the leader that asked for it.
    last_round: u64,
}

struct Peer {
    store: u64,
    /// Its last message came this way.
    route: Route,
    heard: Time,
    heard_tick: u64,
    /// When this node sent the latest heartbeat that it has answered.
    answered: Option<Time>,
}

impl Voter {
    /// Its log begins with what this node has applied.
    pub fn new(cx: &mut Context, id: u64) -> Self {
        let mut voter = Self {
            id,
            raw: start(cx, id, Storage::default()),
            ticks: 0,
            tick_at: cx.now + TICK,
            patience: cx.random(),
            peers: BTreeMap::new(),
            last_leader: 0,
            knocked_by: BTreeSet::new(),
            confirmed: Vec::new(),
            last_round: 0,
        };
        if cx.roster().is_some_and(|roster| roster.voting().map(|(id, _)| id).eq([id])) {
            _ = voter.raw.campaign();
        }
        voter
    }

    /// Takes account of entries that have come by the feed. Raft must have nothing left to do.
    pub fn catch_up(&mut self, cx: &Context) {
        let old = &mut self.raw.raft;
        if Some(old.raft_log.applied) == cx.applied() {
            return;
        }
        let (term, leader, elapsed) = (old.term, old.leader_id, old.election_elapsed);
        let hard_state = old.hard_state();
        let mut storage = std::mem::take(old.mut_store());
        storage.state.hard_state = hard_state;
        self.raw = start(cx, self.id, storage);
        self.raw.raft.election_elapsed = elapsed;
        if self.raw.raft.term == term && leader != self.id {
            self.raw.raft.leader_id = leader;
        }
    }

    pub fn term(&self) -> u64 {
        self.raw.raft.term
    }

    pub fn is_elected(&self) -> bool {
        self.raw.raft.state == StateRole::Leader
    }

    /// A leader counts only once it has committed an entry, and with it all of the earlier terms'.
    pub fn lead(&self, cx: &Context) -> Option<Lead> {
        let raft = &self.raw.raft;
        let peer = self.peers.get(&raft.leader_id).filter(|it| cx.now < it.heard + SILENT_AFTER);
        let leader = if self.is_elected() { cx.me() } else { peer?.store };
        raft.apply_to_current_term().then_some(Lead { leader, term: raft.term, hops: 0 })
    }

    /// The store of the last other leader, if this node has run for an election's time without hearing it.
    pub fn silent_predecessor(&self) -> Option<u64> {
        let is_silent = |peer: &&Peer| self.ticks >= peer.heard_tick + ELECTION_TICKS as u64;
        self.peers.get(&self.last_leader).filter(is_silent).map(|peer| peer.store)
    }

    pub fn route_to_leader(&self, cx: &Context) -> Option<Route> {
        self.route_to(cx, self.raw.raft.leader_id)
    }

    /// Returns what the sender has applied, if it is so far behind that it must be fed.
    pub fn on_raft(
        &mut self,
        cx: &Context,
        store: u64,
        route: &Route,
        bytes: &[u8],
    ) -> Option<u64> {
        let mut message = Message::parse_from_bytes(bytes).ok().filter(|it| it.to == self.id)?;
        let (from, term, applied) = (message.from, message.term, message.commit);
        let is_heartbeat_answer = message.msg_type == MessageType::MsgHeartbeatResponse;
        let sent_at = if is_heartbeat_answer { take_stamp(&mut message) } else { None };
        let answered = sent_at.max(self.peers.get(&from).and_then(|peer| peer.answered));
        let (route, heard, heard_tick) = (route.clone(), cx.now, self.ticks);
        let peer = Peer { store, route, heard, heard_tick, answered };
        self.peers.insert(from, peer);
        self.give_way_to_a_rival(&message, cx.now);
        _ = self.raw.step(message);
        let raft = &self.raw.raft;
        let first = raft.raft_log.first_index();
        let is_beyond_log = raft.prs().get(from).is_some_and(|progress| progress.next_idx < first);
        if !(is_heartbeat_answer && self.is_elected() && term == raft.term && is_beyond_log) {
            return None;
        }
        if applied + 1 < first {
            return Some(applied);
        }
        // It has been fed. This is what it would answer to any append that came now.
        let (msg_type, to, index) = (MessageType::MsgAppendResponse, self.id, applied);
        _ = self.raw.step(Message { msg_type, from, to, term, index, ..Message::default() });
        None
    }

    /// Two that ask for pre-votes at once would both get them, split the vote, and wait for another
    /// timeout. So one that would vote for the other lets it finish: it withdraws if its own id is
    /// higher, or puts off its next tick if it has yet to ask.
    fn give_way_to_a_rival(&mut self, message: &Message, now: Time) {
        let raft = &mut self.raw.raft;
        let is_rival = message.msg_type == MessageType::MsgRequestPreVote
            && message.term == raft.term + 1
            && raft.raft_log.is_up_to_date(message.index, message.log_term);
        let elapsed = raft.election_elapsed;
        match raft.state {
            StateRole::PreCandidate if is_rival && message.from < self.id => {
                raft.become_follower(raft.term, raft::INVALID_ID);
                raft.election_elapsed = elapsed;
            }
            StateRole::Follower if is_rival && elapsed >= ELECTION_TICKS => {
                self.tick_at = now + TICK;
            }
            _ => {}
        }
    }

    pub fn on_knock(&mut self, cx: &mut Context, voter: u64, learner: u64) {
        if learner == self.id && self.knocked_by.insert(voter) {
            self.tell_of_knocks(cx);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if cx.now < self.tick_at {
            return;
        }
        // Ticks that were missed are not made up.
        self.tick_at = (self.tick_at + TICK).max(cx.now + TICK / 2);
        self.ticks += 1;
        if self.raw.raft.election_elapsed == 0 {
            self.patience = mix(self.patience.wrapping_add(self.ticks));
        }
        // Raft draws its own timeout, which no simulation could repeat.
        let timeout = ELECTION_TICKS + self.patience as usize % ELECTION_TICKS;
        self.raw.raft.set_randomized_election_timeout(timeout);
        self.raw.tick();
        let Some(roster) = cx.roster() else { return };
        let newest = roster.voters.keys().next_back().copied().unwrap_or(0);
        self.peers.retain(|id, _| roster.voters.contains_key(id) || *id > newest);
        let Some(learner) = roster.with_role(Role::Learner).next() else { return };
        if learner == self.id {
            self.tell_of_knocks(cx);
        } else {
            let route = Route::to(&roster.voters[&learner].profile);
            cx.send(route, Body::Knock { voter: self.id, learner });
        }
    }

    pub fn next_timer(&self) -> Time {
        self.tick_at
    }

    /// Does all that Raft asks for: sends its messages, and applies what it has committed.
    pub fn run(&mut self, cx: &mut Context) {
        while self.raw.has_ready() && cx.halt.is_none() {
            let mut ready = self.raw.ready();
            self.confirmed.extend(ready.take_read_states());
            self.raw.mut_store().append(ready.take_entries());
            let mut messages = ready.take_messages();
            messages.extend(ready.take_persisted_messages());
            let mut committed = ready.take_committed_entries();
            let mut rest = self.raw.advance_append(ready);
            messages.extend(rest.take_messages());
            committed.extend(rest.take_committed_entries());
            // They go first, while the roster still has any voter that these entries remove.
            messages.into_iter().for_each(|message| self.send(cx, message));
            committed.into_iter().for_each(|entry| self.apply(cx, entry));
        }
        if !self.is_elected() && self.raw.raft.leader_id != 0 {
            self.last_leader = self.raw.raft.leader_id;
        }
    }

    /// The end of its log. Raft must have nothing left to do.
    pub fn log(&self) -> VoterLog {
        let log = &self.raw.raft.raft_log;
        let tail = self.raw.store().after(log.applied).map(record).collect();
        let (last_term, after) = (log.last_term(), log.applied);
        VoterLog { id: self.id, is_sealed: false, last_term, after, tail }
    }

    /// Whether it leads, has applied all that it has appended, and is not handing over.
    pub fn may_append(&self) -> bool {
        let raft = &self.raw.raft;
        let is_idle = raft.raft_log.applied == raft.raft_log.last_index();
        self.is_elected() && is_idle && raft.lead_transferee.is_none()
    }

    pub fn append(&mut self, cx: &Context, entry: &Entry) {
        // Raft reads the data of a change of voters, so every entry travels as the context.
        _ = match conf_change(entry) {
            Some(change) => self.raw.propose_conf_change(encode(entry), change),
            None => self.raw.propose(encode(entry), Vec::new()),
        };
        if cx.config.settings.has(Flaw::ApplyUncommitted) {
            self.raw.raft.raft_log.committed = self.raw.raft.raft_log.last_index();
        }
    }

    /// Begins a round of confirmations, and gives its name.
    pub fn confirm_read(&mut self, cx: &Context) -> Vec<u8> {
        self.last_round += 1;
        let round = self.last_round.to_le_bytes().to_vec();
        if cx.config.settings.has(Flaw::ReadWithoutQuorum) {
            let index = self.raw.raft.raft_log.committed;
            self.confirmed.push(ReadState { index, request_ctx: round.clone() });
        } else {
            self.raw.read_index(round.clone());
        }
        round
    }

    /// Has each of the others answer at once.
    pub fn ping(&mut self) {
        self.raw.ping();
    }

    pub fn hand_over(&mut self, to: u64) {
        self.raw.transfer_leader(to);
    }

    /// The last entry that this leader knows the other to have.
    pub fn matched(&self, id: u64) -> u64 {
        self.raw.raft.prs().get(id).map_or(0, |progress| progress.matched)
    }

    /// For how many ticks this leader has not heard that one, which it has listened for since the
    /// tick `since`. A follower listens only for its leader.
    pub fn silence(&self, id: u64, since: u64) -> u64 {
        let heard = self.peers.get(&id).map(|peer| peer.heard_tick);
        match heard {
            _ if id == self.id => 0,
            Some(heard) if id == self.last_leader => self.ticks - heard,
            _ => self.ticks - heard.unwrap_or(0).max(since),
        }
    }

    pub fn has_heard_since(&self, id: u64, time: Time) -> bool {
        id == self.id || self.peers.get(&id).is_some_and(|peer| peer.heard > time)
    }

    /// Whether it has run since then. What was only heard since may have waited here, and be its last word.
    pub fn has_answered_since(&self, id: u64, time: Time) -> bool {
        id == self.id || self.peers.get(&id).is_some_and(|peer| peer.answered >= Some(time))
    }

    fn apply(&mut self, cx: &mut Context, entry: eraftpb::Entry) {
        cx.apply(record(&entry));
        if entry.entry_type == EntryType::EntryConfChangeV2 {
            let change = decode(&entry.context).as_ref().and_then(conf_change);
            if change.is_none_or(|change| self.raw.apply_conf_change(&change).is_err()) {
                cx.halt.get_or_insert(crate::Halt::BadEntry(entry.index));
            }
        }
        self.raw.advance_apply_to(entry.index);
        self.raw.mut_store().compact(entry.index);
    }

    fn send(&self, cx: &mut Context, mut message: Message) {
        if message.msg_type == MessageType::MsgHeartbeat {
            stamp(&mut message, cx.now);
        }
        if let (Some(route), Ok(bytes)) = (self.route_to(cx, message.to), message.write_to_bytes())
        {
            cx.send(route, Body::Raft(bytes.into()));
        }
    }

    /// A follower answers the way that it was asked. It may be unable to dial the asker, or so far
    /// behind that it has never heard of it.
    fn route_to(&self, cx: &Context, id: u64) -> Option<Route> {
        let back = self.peers.get(&id).map(|peer| peer.route.clone());
        match cx.roster()?.voters.get(&id) {
            Some(_) if back.is_some() && self.raw.raft.state == StateRole::Follower => back,
            Some(voter) => Some(Route::to(&voter.profile)),
            None => back,
        }
    }

    /// It dials, because a learner that can't would be unable to take over from this leader.
    fn tell_of_knocks(&self, cx: &mut Context) {
        let leader = cx.roster().and_then(|roster| roster.voters.get(&self.raw.raft.leader_id));
        if let Some(route) = leader.map(|leader| Route::to(&leader.profile)) {
            let by = self.knocked_by.iter().copied().collect();
            cx.send(route, Body::Knocked { learner: self.id, by });
        }
    }
}

/// Starts Raft from this storage, brought up to what this node has applied.
fn start(cx: &Context, id: u64, mut storage: Storage) -> RawNode<Storage> {
    let replica = cx.replica.as_ref().expect("a voter is named by a table");
    let applied = replica.table.index;
    storage.align(applied, replica.term);
    storage.state.conf_state = conf_state(&replica.table.roster);
    let state = &mut storage.state.hard_state;
    state.commit = applied;
    if state.term < replica.term {
        (state.term, state.vote) = (replica.term, 0);
    }
    let config = raft::Config {
        id,
        applied,
        election_tick: ELECTION_TICKS,
        heartbeat_tick: 1,
        pre_vote: true,
        check_quorum: true,
        max_size_per_msg: 128 << 10,
        max_inflight_msgs: 32,
        ..raft::Config::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    RawNode::new(&config, storage, &logger).expect("a roster is always a valid configuration")
}

/// Adds the time to a heartbeat's context, which its answer brings back.
fn stamp(heartbeat: &mut Message, now: Time) {
    let stamp = (now.as_nanos() as u64).to_le_bytes();
    heartbeat.context = [&heartbeat.context[..], &stamp].concat().into();
}

/// Leaves the context that Raft gave.
fn take_stamp(answer: &mut Message) -> Option<Time> {
    let (own, stamp) = answer.context.split_last_chunk()?;
    let (len, sent_at) = (own.len(), Time::from_nanos(u64::from_le_bytes(*stamp)));
    answer.context.truncate(len);
    Some(sent_at)
}

fn record(entry: &eraftpb::Entry) -> Record {
    Record { term: entry.term, bytes: entry.context.clone() }
}

fn conf_state(roster: &Roster) -> ConfState {
    let [before, voters] = roster.sets();
    let voters_outgoing = if roster.is_swapping() { before } else { Vec::new() };
    let learners = roster.with_role(Role::Learner).collect();
    ConfState { voters, voters_outgoing, learners, ..ConfState::default() }
}

/// What Raft must do to match the roster, if this entry changes its voters.
fn conf_change(entry: &Entry) -> Option<ConfChangeV2> {
    use ConfChangeTransition::{Auto, Explicit};
    use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
    let Entry::Roster(change) = entry else { return None };
    let (transition, changes) = match change {
        Change::AddLearner { id, .. } => (Auto, vec![(AddLearnerNode, Some(*id))]),
        Change::DropLearner(id) => (Auto, vec![(RemoveNode, Some(*id))]),
        Change::BeginSwap { learner, outgoing } => {
            (Explicit, vec![(AddNode, *learner), (RemoveNode, *outgoing)])
        }
        Change::EndSwap => (Auto, Vec::new()),
        Change::Begin { .. } | Change::Enlist(_) | Change::Dismiss(_) => return None,
    };
    let changes = changes.into_iter().filter_map(|(change_type, id)| {
        Some(ConfChangeSingle { change_type, node_id: id?, ..ConfChangeSingle::default() })
    });
    Some(ConfChangeV2 { transition, changes: changes.collect(), ..ConfChangeV2::default() })
}
