//! This node as a keeper: the values and open tickets of the groups that name it.
//!
//! | part | knows |
//! | --- | --- |
//! | [`lists`] | who holds each value, in the groups that this node owns |
//! | [`open_tickets`] | which tickets hold each value |
//! | [`owner`], [`follower`] | what has yet to be confirmed in a group's present epoch |
//! | [`saves`] | which tickets wait for their values to have enough copies |
//! | [`inquiries`] | who may still have each value that the owner can't read |
//! | [`repair`] | nothing: it decides what to ask of the view |
//!
//! Invariants:
//!
//! - A keeper has every saved value that has not been freed, and every open ticket that has not ended.
//!   It may have more, until it owns the group and frees them, or an inventory overrides them. It has
//!   only the record of one that it can't read, or that nobody could give it.
//! - An owner has the bytes of every value that it knows of, unless its copy became unreadable. Such a
//!   value is held, freed and handed to the next owner like any other.
//! - Only an owner frees, and only a value that no list, open ticket or put holds.

mod follower;
mod holder_list;
mod inquiries;
mod lists;
mod open_tickets;
mod owner;
mod repair;
mod saves;
mod shortage;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub(crate) use self::open_tickets::FIRST_TICKET;
use self::{
    follower::Follower,
    lists::Lists,
    open_tickets::OpenTickets,
    owner::Owner,
    repair::{Attempt, Repair, Situation},
    saves::{Save, Wait},
};
use crate::{
    Change, EntryKey, Event, Flaw, Group, GroupId, Handle, Health, Holder, ListUpdate, Message,
    NodeId, Purpose, Table, Term, TicketId, TicketOp, TicketPage, Time, ValueId,
    context::{Context, Signal},
    tickets::{calls::Withdrawal, withdrawals::Share},
};

/// How long an owner remembers that a member had no room for a group.
const FULL_FOR: Duration = Duration::from_secs(60);

/// A backup that lacks values for this long may never get them all, though some trickle in.
const STUCK_AFTER: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Keeper {
    replicas: BTreeMap<GroupId, Replica>,
    tickets: OpenTickets,
    lists: Lists,
}

/// This node's copy of one group.
#[derive(Clone, Debug, Default, Hash)]
struct Replica {
    epoch: u64,
    values: Table<ValueId, Stored>,
    role: Role,
    /// When to forget that a member had no room for the group. One that the group names is here
    /// until it confirms an inventory, since it says so only once. A newcomer starts each epoch afresh.
    full_until: BTreeMap<NodeId, Time>,
    /// When each follower that lacks values began to. It stays until it says that it has them all.
    lacking_since: BTreeMap<NodeId, Time>,
    /// Present while this node owns the group, and that has a newcomer.
    attempt: Option<Attempt>,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Stored {
    size: u64,
    bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Bytes {
    /// They are yet to come, so this node has confirmed nothing about the value.
    Awaited,
    Here,
    /// They were here, or their repair has stalled. The record counts, and they are being pulled.
    Unreadable,
    /// No keeper can read them.
    Lost,
}

#[derive(Clone, Debug, Default, Hash)]
enum Role {
    /// Between two epochs, or two memberships.
    #[default]
    None,
    Owner(Owner),
    Follower(Follower),
}

/// What a host keeps through an expulsion. Nobody else may have it any more.
#[derive(Clone, Debug, Default, Hash)]
pub struct Store {
    keeper: Keeper,
    /// The open tickets, and the shares of addressed ones, that it has still to withdraw.
    pub(crate) withdrawals: Vec<Withdrawal>,
    pub(crate) shares: Vec<Share>,
    /// The values that it has told a worker are lost.
    pub(crate) called_lost: BTreeSet<ValueId>,
}

impl Store {
    /// Those that it has the bytes of.
    pub fn values(&self) -> impl Iterator<Item = Handle> {
        self.keeper.replicas.values().flat_map(|replica| replica.handles_that_are(Bytes::Here))
    }

    pub(crate) fn tickets(&self) -> Vec<(ValueId, TicketId)> {
        self.keeper.open_tickets(Time::ZERO).map(|(value, id, _)| (value, id)).collect()
    }
}

impl Replica {
    fn handles(&self, test: impl Fn(ValueId, &Stored) -> bool) -> Vec<Handle> {
        let handle = |value| Handle { value, size: self.values[&value].size, is_body: false };
        self.values.keys_where(test).into_iter().map(handle).collect()
    }

    fn handles_that_are(&self, bytes: Bytes) -> Vec<Handle> {
        self.handles(|_, stored| stored.bytes == bytes)
    }

    fn is_saving(&self, value: ValueId) -> bool {
        matches!(&self.role, Role::Owner(owner) if owner.is_saving(value))
    }

    /// A ticket is saved like a put, and a publish ends the name's last object. So either is answered
    /// only when enough keepers can read each of its values, or that is known to be lost.
    fn answer_once_safe(&mut self, cx: &mut Context, mut save: Save) {
        let needed = self.copies_needed(cx, &save);
        let Role::Owner(owner) = &mut self.role else { return };
        if needed == 1 && cx.view().copies > 1 {
            return owner.answer_save(cx, &save, Message::NoRoomForTicket { token: save.token });
        }
        let is_short = |value: &ValueId| match self.values.get(value).map(|stored| stored.bytes) {
            Some(Bytes::Here) => 1 + owner.backups_of(*value) < needed,
            bytes => bytes == Some(Bytes::Unreadable),
        };
        // It goes all the way round, since a value that had its copies may have lost one.
        let mut round = (save.cursor..save.values.len()).chain(0..save.cursor);
        if !owner.has_keepers(cx, needed) {
            owner.saves.file(Wait::Keepers, save);
        } else if let Some(at) = round.find(|at| is_short(&save.values[*at])) {
            save.cursor = at;
            owner.saves.file(Wait::Copy(save.values[at]), save);
        } else {
            self.answer(cx, &save);
        }
    }

    /// `copies`, or as many as there are hosts for, and at least two. An open ticket does not wait once
    /// every other host has been found full. It has the keepers that there are, and is refused with one.
    fn copies_needed(&self, cx: &Context, save: &Save) -> usize {
        let view = cx.view();
        let keepers = &view.groups[&save.values[0].group()].keepers;
        if keepers.len() >= view.copies {
            return view.copies;
        }
        let may_join = |node: &&NodeId| view.is_staying(**node) && !keepers.contains(node);
        let others = Vec::from_iter(view.members.keys().filter(may_join));
        let is_full = |node: &&NodeId| self.full_until.contains_key(node);
        if !save.is_published && !others.is_empty() && others.iter().all(is_full) {
            return keepers.len();
        }
        (keepers.len() + others.len()).clamp(2, view.copies)
    }

    fn answer(&mut self, cx: &mut Context, save: &Save) {
        let Role::Owner(owner) = &mut self.role else { return };
        let bytes_of = |value: &ValueId| self.values.get(value).map(|stored| stored.bytes);
        // Only a publish fails for a value that nobody can read.
        let checked = if save.is_published { save.values.as_slice() } else { &[] };
        let are_there = checked.iter().all(|value| bytes_of(value).is_some());
        let lost = checked.iter().copied().filter(|v| bytes_of(v) == Some(Bytes::Lost)).collect();
        owner.answer_save(cx, save, Message::Answer { token: save.token, are_there, lost });
    }
}

/// Views and memberships.
impl Keeper {
    pub fn from_store(store: Store) -> Self {
        store.keeper
    }

    /// Even a newcomer keeps what it has, since a view that it has not seen may have promoted it.
    pub fn into_store(mut self) -> Store {
        for replica in self.replicas.values_mut() {
            let is_unsaved = |v, s: &Stored| s.bytes == Bytes::Awaited || replica.is_saving(v);
            for value in replica.values.keys_where(is_unsaved) {
                replica.values.remove(&value);
                self.tickets.end_all_of(value);
            }
            *replica =
                Replica { values: std::mem::take(&mut replica.values), ..Replica::default() };
        }
        Store { keeper: Self { lists: Lists::default(), ..self }, ..Store::default() }
    }

    pub fn install(&mut self, cx: &mut Context) {
        let (view, me) = (cx.view().clone(), cx.me());
        self.lists.install(cx);
        let is_named = |id: &GroupId| view.groups.get(id).is_some_and(|group| group.names(me));
        for id in self.replicas.keys().copied().filter(|id| !is_named(id)).collect::<Vec<_>>() {
            if !cx.has(Flaw::KeepDisowned) {
                self.forget_where(cx, id, |_, _| true);
            }
            self.replicas.remove(&id);
        }
        for (&id, group) in view.groups.iter().filter(|(_, group)| group.names(me)) {
            if self.replicas.entry(id).or_default().epoch != group.epoch {
                self.begin_epoch(cx, id, group);
            }
            if let Some(owner) = self.owner(id) {
                for (ticket, values) in owner.end_unanswered_saves(cx) {
                    self.apply(cx, &TicketOp::End(ticket), &values);
                }
            }
            self.owner(id).into_iter().for_each(|owner| owner.ask_leavers_to_forgo(cx));
            self.resume_saves(cx, id, Wait::Keepers);
        }
        if cx.has(Flaw::NoBarrier) {
            self.free_all_unheld(cx);
        }
    }

    /// The steps that this node knows to be safe and useful in the present view.
    /// `wary` takes the members that are shut off for unheard. A group goes by that unless it is short
    /// of keepers that answer and has no other host to turn to, since a copy there is better than none.
    pub fn wanted_changes(&self, cx: &Context, health: &Health, wary: &Health) -> Vec<Change> {
        let (mut last_resort, mut repair) = (Repair::new(cx, health), Repair::new(cx, wary));
        let view = cx.view();
        let is_stuck = |group: &Group| {
            let answers = |node: &&NodeId| cx.is_member(**node) && !health.unheard.contains(node);
            let is_sound = |node: &NodeId| view.is_staying(*node) && !wary.unheard.contains(node);
            group.keepers.iter().filter(answers).count() < view.copies
                && !view.members.keys().any(|n| is_sound(n) && !group.keepers.contains(n))
        };
        let change = |(&id, replica): (&GroupId, &Replica)| {
            let group = &view.groups[&id];
            let repair = if is_stuck(group) { &mut last_resort } else { &mut repair };
            let step = if let Role::Owner(owner) = &replica.role {
                let full = replica
                    .full_until
                    .iter()
                    .filter(|(node, until)| cx.now() < **until || group.names(**node));
                let age = |until: &Time| FULL_FOR.saturating_sub(until.saturating_sub(cx.now()));
                let stuck =
                    replica.lacking_since.iter().filter(|it| *it.1 + STUCK_AFTER <= cx.now());
                let situation = Situation {
                    is_empty: replica.values.is_empty(),
                    has_saved_values: replica.values.len() > owner.unsaved_puts(),
                    is_newcomer_ready: owner.is_newcomer_ready(),
                    is_newcomer_spared: replica.attempt.is_some_and(|it| it.is_spared(cx.now())),
                    lacking: owner.lacking().collect(),
                    stuck: stuck.map(|(node, _)| *node).collect(),
                    informed: owner.informed().collect(),
                    leavers: owner.leavers(),
                    has_unreadable_values: owner.inquiries.len() > 0,
                    lacks_room: owner.inquiries.lack_room(),
                    full: full.map(|(node, until)| (*node, age(until))).collect(),
                };
                repair.step_as_owner(group, &situation)
            } else {
                repair.step_as_follower(group)
            };
            step.map(|step| Change::Step { group: id, epoch: group.epoch, step })
        };
        self.replicas.iter().filter_map(change).collect()
    }

    fn begin_epoch(&mut self, cx: &mut Context, id: GroupId, group: &Group) {
        let owner = group.owner.expect("a group that names a member has an owner");
        let role = if owner == cx.me() {
            // What a keeper lacks was never saved, or has been freed.
            self.forget_where(cx, id, |_, stored| stored.bytes == Bytes::Awaited);
            if cx.has(Flaw::ForgetUnreadable) {
                self.forget_where(cx, id, |_, stored| stored.bytes == Bytes::Unreadable);
            }
            let replica = &self.replicas[&id];
            let is_put = |value| group.is_open && replica.is_saving(value);
            let values = replica.handles(|v, stored| !is_put(v) && stored.bytes != Bytes::Lost);
            let (puts, lost) =
                (replica.handles(|v, _| is_put(v)), replica.handles_that_are(Bytes::Lost));
            let tickets = self.tickets.page(cx, id, None);
            let is_same_tenure = group.owner_since <= replica.epoch;
            let mut owner = Owner::begin(cx, id, group, [values, puts, lost], tickets);
            if let Some(last) = self.owner(id).filter(|_| is_same_tenure) {
                owner.unconfirmed = std::mem::take(&mut last.unconfirmed);
            }
            Role::Owner(owner)
        } else {
            Role::Follower(Follower::new(id, owner))
        };
        let replica = self.replicas.get_mut(&id).expect("the caller has made it");
        let is_named_anew = group.newcomer == Some(cx.me()) && replica.epoch < group.newcomer_since;
        (replica.epoch, replica.role) = (group.epoch, role);
        if is_named_anew {
            // If it has copies, it has skipped a view that left it out. They are no better than spares.
            let held = replica.values.values_mut().filter(|stored| stored.bytes == Bytes::Here);
            held.for_each(|stored| stored.bytes = Bytes::Awaited);
        }
        let newcomer = group.newcomer.filter(|_| owner == cx.me());
        replica.attempt = newcomer.map(|node| Attempt::after(replica.attempt, node, cx));
        replica.lacking_since.retain(|node, _| owner == cx.me() && group.names(*node));
        replica.full_until.retain(|node, until| {
            let is_recent = cx.now() < *until && group.newcomer != Some(*node);
            cx.is_member(*node) && (is_recent || group.keepers.contains(node))
        });
        if owner == cx.me() {
            replica.handles_that_are(Bytes::Unreadable).into_iter().for_each(|h| self.mend(cx, h));
        }
    }
}

/// As an owner.
impl Keeper {
    /// Keeps a new value, whose bytes are here, until [`Self::end_put`]. Leads to [`Signal::Saved`].
    pub fn begin_put(&mut self, cx: &mut Context, handle: Handle) {
        let group = handle.value.group();
        self.owner(group).expect("a put goes in a group that this node owns").save(cx, handle);
        let stored = Stored { size: handle.size, bytes: Bytes::Here };
        self.replicas
            .entry(group)
            .and_modify(|replica| _ = replica.values.insert(handle.value, stored));
    }

    /// The value is freed, unless it was saved and the put's worker now holds it.
    pub fn end_put(&mut self, cx: &mut Context, value: ValueId, holder: Option<Holder>) {
        let Some(owner) = self.owner(value.group()) else { return };
        owner.end_put(value);
        if let Some(holder) = holder {
            // The batch that says so is still on its way round, and the value must not look unheld.
            self.lists.add(cx, cx.view().number, value, (cx.me(), holder));
        }
        self.free_if_unheld(cx, value);
    }

    /// Who has yet to confirm this put.
    pub fn awaited_for(&self, value: ValueId) -> &[NodeId] {
        match self.replicas.get(&value.group()).map(|replica| &replica.role) {
            Some(Role::Owner(owner)) => owner.awaited_for(value),
            _ => &[],
        }
    }

    pub fn on_list_update(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        view: u64,
        update: &ListUpdate,
    ) {
        if cx.has(Flaw::SplitBatch) {
            let deletes = ListUpdate { deletes: update.deletes.clone(), ..ListUpdate::default() };
            let emptied = self.lists.apply(cx, from, view, &deletes);
            emptied.into_iter().for_each(|value| self.free_if_unheld(cx, value));
        }
        let emptied = self.lists.apply(cx, from, view, update);
        emptied.into_iter().for_each(|value| self.free_if_unheld(cx, value));
        if self.lists.note_report(cx, from, view) {
            self.free_all_unheld(cx);
        }
    }

    /// Ends a ticket for an operator, in the groups that this node owns. Returns whether this node
    /// had it in any group.
    pub fn cancel(&mut self, cx: &mut Context, ticket: TicketId) -> bool {
        let values: Vec<ValueId> = self.tickets.all_values_of(ticket).collect();
        for values in values.chunk_by(|one, other| one.group() == other.group()) {
            if let Some(owner) = self.owner(values[0].group()) {
                owner.mirror(cx, TicketOp::End(ticket), values.to_vec());
                self.apply(cx, &TicketOp::End(ticket), values);
            }
        }
        !values.is_empty()
    }

    /// Whether every keeper of this node's groups knows what has become of a ticket here.
    pub fn is_confirmed(&self, ticket: TicketId) -> bool {
        self.replicas
            .values()
            .all(|r| !matches!(&r.role, Role::Owner(owner) if !owner.is_confirmed(ticket)))
    }

    /// Ends the tickets whose time is up. A follower does so too, in case the owner is lost first.
    pub fn advance(&mut self, cx: &mut Context) {
        while let Some((_, value, id)) = self.tickets.next_expiry().filter(|due| due.0 <= cx.now())
        {
            if let Some(owner) = self.owner(value.group()) {
                owner.mirror(cx, TicketOp::End(id), vec![value]);
            }
            self.apply(cx, &TicketOp::End(id), &[value]);
        }
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.tickets.next_expiry().map(|due| due.0)
    }

    fn on_ask(
        &mut self,
        cx: &mut Context,
        asker: NodeId,
        token: u64,
        op: TicketOp,
        handles: &[Handle],
    ) {
        let are_there =
            handles.iter().all(|handle| self.size_of(handle.value) == Some(handle.size));
        let (group, is_yes) = (handles[0].value.group(), op == TicketOp::Check && are_there);
        let named = || handles.iter().map(|handle| handle.value).collect();
        let (op, values) = match op {
            TicketOp::Save(..) if are_there => (op, named()),
            TicketOp::End(_) => (op, named()),
            TicketOp::EndInGroup(id) => (TicketOp::End(id), self.tickets.values_of(id, group)),
            _ => (TicketOp::Nothing, Vec::new()),
        };
        let Some(owner) = self.owner(group) else { return };
        let answer = Message::Answer { token, are_there, lost: Vec::new() };
        if is_yes {
            return owner.answer_yes(cx, asker, answer);
        }
        // Even a plain no waits for the followers: one may have taken over, and still have the value.
        owner.mirror(cx, op.clone(), values.clone());
        match op {
            TicketOp::Save(ticket, ref term) => {
                let is_published = matches!(term, Term::Published(_));
                if !is_published {
                    owner.unconfirmed.insert(ticket, (asker, values.clone()));
                }
                let values = values.clone();
                let save = Save { ticket, is_published, asker, token, values, cursor: 0 };
                self.replica(group).answer_once_safe(cx, save);
            }
            _ => owner.answer(cx, asker, answer),
        }
        self.apply(cx, &op, &values);
    }

    /// Looks again at the tickets that waited for this.
    fn resume_saves(&mut self, cx: &mut Context, group: GroupId, wait: Wait) {
        let saves = self.owner(group).map(|owner| owner.saves.take_all(wait)).unwrap_or_default();
        saves.into_iter().for_each(|save| self.replica(group).answer_once_safe(cx, save));
    }

    fn replica(&mut self, group: GroupId) -> &mut Replica {
        self.replicas.get_mut(&group).expect("the group names this node")
    }

    fn free_all_unheld(&mut self, cx: &mut Context) {
        let is_unlisted = |value, _: &Stored| self.lists.is_unlisted(value);
        let unlisted =
            self.replicas.values().flat_map(|replica| replica.values.keys_where(is_unlisted));
        for value in unlisted.collect::<Vec<_>>() {
            self.free_if_unheld(cx, value);
        }
    }

    fn free_if_unheld(&mut self, cx: &mut Context, value: ValueId) {
        let is_unheld = self.lists.is_unlisted(value) && !self.tickets.holds(value);
        if is_unheld
            && let Some(size) = self.size_of(value)
            && let Some(owner) = self.owner(value.group()).filter(|owner| !owner.is_saving(value))
        {
            owner.free(cx, value);
            cx.signal(Signal::Freed(Handle { value, size, is_body: false }));
            self.forget(cx, value);
        }
    }

    fn owner(&mut self, group: GroupId) -> Option<&mut Owner> {
        match &mut self.replicas.get_mut(&group)?.role {
            Role::Owner(owner) => Some(owner),
            _ => None,
        }
    }
}

/// As a follower.
impl Keeper {
    pub fn on_arrived(&mut self, cx: &mut Context, value: ValueId) {
        if let Some(stored) = self.stored(value) {
            stored.bytes = Bytes::Here;
            self.owner(value.group()).into_iter().for_each(|owner| owner.inquiries.close(value));
            self.resume_saves(cx, value.group(), Wait::Copy(value));
            self.follower(value.group()).into_iter().for_each(|f| f.on_arrived(cx, value));
        }
    }

    /// A value that no source will give must not keep the rest of its group from counting.
    pub fn on_stalled(&mut self, cx: &mut Context, value: ValueId) {
        if let Some(follower) = self.follower(value.group()).filter(|f| f.is_missing(value)) {
            follower.on_lacking(cx, value);
            self.stored(value).expect("the inventory named it").bytes = Bytes::Unreadable;
        }
    }

    pub fn on_crawling(&mut self, cx: &mut Context, value: ValueId) {
        self.follower(value.group()).into_iter().for_each(|f| f.on_crawling(cx, value));
    }

    pub fn on_no_room(&mut self, cx: &mut Context, value: ValueId) {
        self.owner(value.group()).into_iter().for_each(|owner| owner.inquiries.on_no_room(value));
        self.follower(value.group())
            .into_iter()
            .for_each(|follower| follower.on_no_room(cx, value));
    }

    fn on_inventory(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        [values, puts, lost]: [&[Handle]; 3],
        tickets: TicketPage,
    ) {
        let named: BTreeSet<ValueId> =
            values.iter().chain(puts).chain(lost).map(|handle| handle.value).collect();
        if !cx.has(Flaw::NoReconcile) {
            self.forget_where(cx, group, |value, _| !named.contains(&value));
        }
        self.on_tickets(cx, group, None, tickets);
        lost.iter().for_each(|handle| self.lose(cx, *handle));
        let missing = values.iter().filter(|handle| !self.keep(cx, **handle, Purpose::Repair));
        let missing: BTreeSet<ValueId> = missing.map(|handle| handle.value).collect();
        let lacked = Vec::from_iter(missing.iter().copied().filter(|v| self.is_unreadable(*v)));
        let follower = self.follower(group).expect("only a follower gets an inventory");
        follower.on_inventory(cx, missing);
        lacked.into_iter().for_each(|value| follower.on_lacking(cx, value));
        puts.iter().for_each(|handle| self.on_keep(cx, *handle));
    }

    /// Between two pages, each entry is either as it was or as the owner has it. So this node still has
    /// every ticket that was confirmed, and none whose end was.
    fn on_tickets(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        after: Option<EntryKey>,
        page: TicketPage,
    ) {
        if !cx.has(Flaw::NoReconcile) {
            self.tickets.end_unnamed(group, after, &page);
        }
        let end = page.end();
        page.entries.into_iter().for_each(|entry| self.tickets.save(entry, cx));
        self.follower(group).expect("only a follower gets an inventory").on_tickets(cx, end);
    }

    fn on_keep(&mut self, cx: &mut Context, handle: Handle) {
        let is_here = self.keep(cx, handle, Purpose::Backup);
        self.follower(handle.value.group())
            .into_iter()
            .for_each(|f| f.on_put(cx, handle.value, is_here));
    }

    /// Returns whether the bytes are here already.
    fn keep(&mut self, cx: &mut Context, handle: Handle, purpose: Purpose) -> bool {
        let replica =
            self.replicas.get_mut(&handle.value.group()).expect("the group names this node");
        let absent = Stored { size: handle.size, bytes: Bytes::Awaited };
        let stored = replica.values.entry(handle.value).or_insert(absent);
        if stored.bytes == Bytes::Lost {
            // This owner never heard so, and therefore no fetch has been told.
            stored.bytes = Bytes::Unreadable;
        }
        let is_here = stored.bytes == Bytes::Here;
        if !is_here {
            cx.signal(Signal::Keep(handle, purpose));
        }
        is_here
    }

    fn follower(&mut self, group: GroupId) -> Option<&mut Follower> {
        match &mut self.replicas.get_mut(&group)?.role {
            Role::Follower(follower) => Some(follower),
            _ => None,
        }
    }
}

/// When a copy can't be read.
impl Keeper {
    pub fn on_unreadable(&mut self, cx: &mut Context, value: ValueId) {
        if let Some(stored) = self.stored(value).filter(|stored| stored.bytes == Bytes::Here) {
            stored.bytes = Bytes::Unreadable;
            let handle = Handle { value, size: stored.size, is_body: false };
            self.follower(value.group()).into_iter().for_each(|f| f.on_lacking(cx, value));
            self.mend(cx, handle);
        }
    }

    /// A pull has found that this host lacks the value.
    pub fn on_lacking(&mut self, cx: &mut Context, value: ValueId, source: NodeId) {
        self.owner(value.group()).into_iter().for_each(|o| o.inquiries.ask(cx, value, source));
    }

    fn mend(&mut self, cx: &mut Context, handle: Handle) {
        let owner = self.owner(handle.value.group());
        match owner.is_some_and(|owner| owner.inquiries.open(cx, handle.value)) {
            true => self.lose(cx, handle),
            false => cx.signal(Signal::Keep(handle, Purpose::Repair)),
        }
    }

    fn on_missing(&mut self, cx: &mut Context, owner: NodeId, value: ValueId, round: u64) {
        if let Some(&mut Stored { size, bytes: Bytes::Awaited | Bytes::Unreadable }) =
            self.stored(value)
        {
            // A backup is pulled only from the owner, and nothing from before may still arrive.
            if !self.follower(value.group()).is_some_and(|follower| follower.forgoes(value)) {
                cx.signal(Signal::Keep(Handle { value, size, is_body: false }, Purpose::Backup));
            }
            cx.signal(Signal::StartOver(value));
            cx.tell(owner, Message::MissingToo { value, round });
        }
    }

    /// A newcomer may have fetched the value earlier. It must not bring it back for other hosts.
    fn lose(&mut self, cx: &mut Context, handle @ Handle { value, size, .. }: Handle) {
        let replica = self.replicas.get_mut(&value.group()).expect("the group names this node");
        let was = replica.values.insert(value, Stored { size, bytes: Bytes::Lost });
        match &mut replica.role {
            Role::Owner(owner) => owner.lose(cx, handle),
            Role::Follower(follower) => follower.stop_awaiting(cx, value),
            Role::None => {}
        }
        self.resume_saves(cx, value.group(), Wait::Copy(value));
        if was.is_none_or(|stored| stored.bytes != Bytes::Lost) {
            cx.signal(Signal::Unkeep(value));
            cx.signal(Signal::StartOver(value));
        }
    }

    fn stored(&mut self, value: ValueId) -> Option<&mut Stored> {
        self.replicas.get_mut(&value.group())?.values.get_mut(&value)
    }
}

/// As either.
impl Keeper {
    /// Takes a message about a group, which was made in the view `view`. One from an earlier epoch is
    /// void: the inventory says it all again, and so does whoever was asking.
    pub fn receive(&mut self, cx: &mut Context, from: NodeId, view: u64, message: Message) {
        let Some(group) = message.group() else { return };
        let Some(replica) = self.replicas.get_mut(&group) else { return };
        if view < replica.epoch && !cx.has(Flaw::NoEpoch) {
            return;
        }
        match (&mut replica.role, message) {
            (Role::Owner(owner), Message::Kept(value)) => {
                owner.on_kept(cx, from, value);
                self.resume_saves(cx, group, Wait::Copy(value));
            }
            (Role::Owner(owner), Message::Synced(_)) => {
                if owner.lacking().all(|node| node != from) {
                    replica.full_until.remove(&from);
                    replica.lacking_since.remove(&from);
                }
                owner.on_synced(cx, from);
                owner.ask_leavers_to_forgo(cx);
                self.resume_saves(cx, group, Wait::Keepers);
            }
            // A `Free` or a `Lose` may have crossed it.
            (Role::Owner(owner), Message::Lacks(value))
                if replica.values.get(&value).is_some_and(|stored| stored.bytes != Bytes::Lost) =>
            {
                replica.lacking_since.entry(from).or_insert(cx.now());
                owner.on_lacks(from, value);
                owner.ask_leavers_to_forgo(cx);
            }
            (Role::Owner(_), Message::Crawls(_)) => cx.emit(Event::Trial(from)),
            (Role::Owner(owner), Message::Forgone(value)) => owner.on_forgone(cx, from, value),
            (Role::Owner(_), Message::NextTickets(after)) => {
                let page = self.tickets.page(cx, group, Some(after));
                cx.tell(from, Message::Tickets { after, page });
            }
            (Role::Owner(owner), Message::Mirrored(_)) => owner.on_mirrored(cx, from),
            (Role::Owner(_), Message::NoRoomForInventory(_)) => {
                replica.full_until.insert(from, cx.now() + FULL_FOR);
                cx.want_view();
                self.resume_saves(cx, group, Wait::Keepers);
            }
            (Role::Owner(_), Message::Ask { token, op, handles }) => {
                self.on_ask(cx, from, token, op, &handles);
            }
            (Role::Owner(owner), Message::MissingToo { value, round }) => {
                let is_lost = owner.inquiries.on_missing_too(cx, from, value, round);
                if let Some(&Stored { size, .. }) = replica.values.get(&value).filter(|_| is_lost) {
                    self.lose(cx, Handle { value, size, is_body: false });
                }
            }
            (Role::Owner(owner), Message::IsLost(value)) => {
                if let Some(Stored { bytes: Bytes::Lost, .. }) = replica.values.get(&value) {
                    owner.answer_lost(cx, from, value);
                }
            }
            (Role::Follower(_), Message::Inventory { values, puts, lost, tickets, .. }) => {
                self.on_inventory(cx, group, [&values, &puts, &lost], tickets);
            }
            (Role::Follower(_), Message::Tickets { after, page }) => {
                self.on_tickets(cx, group, Some(after), page);
            }
            (Role::Follower(_), Message::Missing { value, round }) => {
                self.on_missing(cx, from, value, round);
            }
            (Role::Follower(follower), Message::Forgo(value))
                if replica.values.get(&value).is_some_and(|it| it.bytes == Bytes::Unreadable) =>
            {
                follower.forgo(cx, value);
            }
            (Role::Follower(_), Message::Lose(handle)) => self.lose(cx, handle),
            (Role::Follower(_), Message::Keep(handle)) => self.on_keep(cx, handle),
            (Role::Follower(follower), Message::Free(value)) => {
                follower.stop_awaiting(cx, value);
                self.forget(cx, value);
            }
            (Role::Follower(_), Message::Mirror { op, values, .. }) => {
                self.apply(cx, &op, &values);
                cx.tell(from, Message::Mirrored(group));
            }
            // Within an epoch both ends agree on their roles, so no working peer sends this.
            _ => {}
        }
    }

    fn apply(&mut self, cx: &mut Context, op: &TicketOp, values: &[ValueId]) {
        for &value in values {
            match op {
                TicketOp::Save(id, term) => self.tickets.save((value, *id, term.clone()), cx),
                TicketOp::End(id) | TicketOp::EndInGroup(id) => {
                    // To call a ticket saved that has ended promises nothing.
                    let owner = self.owner(value.group());
                    if let Some(save) = owner.and_then(|owner| owner.saves.take(*id, value)) {
                        self.replica(value.group()).answer(cx, &save);
                    }
                    self.tickets.end(value, *id);
                    self.free_if_unheld(cx, value);
                }
                TicketOp::Check | TicketOp::Nothing => {}
            }
        }
    }

    fn forget_where(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        test: impl Fn(ValueId, &Stored) -> bool,
    ) {
        for value in self.replicas[&group].values.keys_where(test) {
            self.forget(cx, value);
        }
    }

    fn forget(&mut self, cx: &mut Context, value: ValueId) {
        self.tickets.end_all_of(value);
        if let Some(replica) = self.replicas.get_mut(&value.group()) {
            replica.values.remove(&value);
        }
        cx.signal(Signal::Unkeep(value));
    }
}

/// For operators and tests.
impl Keeper {
    /// Absent unless this node has the value as a keeper or a newcomer.
    pub fn size_of(&self, value: ValueId) -> Option<u64> {
        let stored = self.replicas.get(&value.group())?.values.get(&value)?;
        (stored.bytes != Bytes::Awaited).then_some(stored.size)
    }

    /// Whether this node keeps the value without a copy that it can read.
    pub fn is_unreadable(&self, value: ValueId) -> bool {
        let stored = self.replicas.get(&value.group()).and_then(|r| r.values.get(&value));
        stored.is_some_and(|stored| matches!(stored.bytes, Bytes::Unreadable | Bytes::Lost))
    }

    /// The values of a group that this node can't read, each with whether it is lost.
    pub fn unreadable_in(&self, group: GroupId) -> impl Iterator<Item = (ValueId, bool)> {
        let values =
            self.replicas.get(&group).into_iter().flat_map(|replica| replica.values.iter());
        values
            .filter(|(_, stored)| matches!(stored.bytes, Bytes::Unreadable | Bytes::Lost))
            .map(|(value, stored)| (*value, stored.bytes == Bytes::Lost))
    }

    /// Whether [`Self::unreadable_in`] gives this value as lost.
    pub fn has_lost(&self, value: ValueId) -> bool {
        let stored = self.replicas.get(&value.group()).and_then(|it| it.values.get(&value));
        stored.is_some_and(|stored| stored.bytes == Bytes::Lost)
    }

    /// Only the owner knows.
    pub fn is_lacked_by_a_backup(&self, value: ValueId) -> bool {
        let role = self.replicas.get(&value.group()).map(|replica| &replica.role);
        matches!(role, Some(Role::Owner(owner)) if owner.is_lacked_by_a_backup(value))
    }

    /// The values of a group that are or were here, in no order.
    pub fn values_in(&self, group: GroupId) -> impl Iterator<Item = (ValueId, u64)> {
        let values =
            self.replicas.get(&group).into_iter().flat_map(|replica| replica.values.iter());
        values
            .filter(|(_, s)| s.bytes != Bytes::Awaited)
            .map(|(value, stored)| (*value, stored.size))
    }

    pub fn is_saving(&self, value: ValueId) -> bool {
        self.replicas.get(&value.group()).is_some_and(|replica| replica.is_saving(value))
    }

    pub fn holders(&self, cx: &Context, value: ValueId) -> Vec<(NodeId, Holder, Duration)> {
        self.lists.holders(cx, value)
    }

    pub fn knows_all_holders(&self, value: ValueId) -> bool {
        self.lists.is_whole(value)
    }

    pub fn tickets_of(&self, value: ValueId, now: Time) -> Vec<(TicketId, Duration)> {
        self.tickets.of(value).map(|(id, since)| (id, now.saturating_sub(since))).collect()
    }

    pub fn label(&self, value: ValueId, id: TicketId) -> Option<&str> {
        self.tickets.label(value, id)
    }

    pub fn open_tickets(&self, now: Time) -> impl Iterator<Item = (ValueId, TicketId, Duration)> {
        self.tickets.iter(now)
    }

    /// Entries in every table.
    pub fn len(&self) -> usize {
        let in_replica = |replica: &Replica| {
            replica.values.len()
                + match &replica.role {
                    Role::None => 0,
                    Role::Owner(owner) => owner.len(),
                    Role::Follower(follower) => follower.len(),
                }
        };
        self.replicas.values().map(in_replica).sum::<usize>()
            + self.tickets.len()
            + self.lists.len()
    }
}
