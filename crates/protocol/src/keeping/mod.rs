//! This node as a keeper: the values and open tickets of the groups that name it.
//!
//! | part | knows |
//! | --- | --- |
//! | [`values`] | each value of a group, and whether its bytes are here |
//! | [`lists`] | who holds each value, in the groups that this node owns |
//! | [`open_tickets`] | which tickets hold each value |
//! | [`owner`], [`follower`] | what has yet to be confirmed in a group's present epoch |
//! | [`saves`] | which tickets wait for their values to have enough copies |
//! | [`checks`] | which loads wait for a keeper that may have freed their values |
//! | [`inquiries`] | who may still have each value that the owner can't read |
//! | [`sweeps`] | how far each pass over many values has got |
//! | [`load`] | who has been told that this host has its share of backups |
//! | [`last_copies`] | which backups are giving way to a stopping node's values |
//! | [`overdrafts`] | which groups may take a store beyond its capacity |
//! | [`moves`], [`offers`] | which group is moving to an emptier host, and which may come here |
//! | [`shedding`] | which of this host's own groups may move too, since it keeps them for others |
//! | [`rooms`] | which hosts have lately had room for a repair |
//! | [`repair`] | nothing: it decides what to ask of the view |
//!
//! This file routes messages. [`views`], [`owning`], [`following`], [`inventories`], [`tickets`] and
//! [`damage`] each join those parts for one job.
//!
//! Invariants:
//!
//! - A keeper has every saved value that has not been freed, and every open ticket that has not ended.
//!   It may have more, until it owns the group and frees them, or an inventory overrides them. It has
//!   only the record of one that it can't read, or that nobody could give it.
//! - An owner has the bytes of every value that it knows of, unless its copy became unreadable. Such a
//!   value is held, freed and handed to the next owner like any other.
//! - Only an owner frees, and only a value that no list, open ticket or put holds.

mod checks;
mod damage;
mod follower;
mod following;
mod holder_list;
mod inquiries;
mod inspect;
mod inventories;
mod last_copies;
mod lists;
mod load;
mod moves;
mod offers;
mod open_tickets;
mod overdrafts;
mod owner;
mod owning;
mod repair;
mod rooms;
mod saves;
mod shedding;
mod shortage;
mod shuffles;
mod sweeps;
mod tickets;
mod values;
mod views;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use self::{
    follower::Follower,
    last_copies::{Pressure, Yielding},
    lists::Lists,
    load::OwnLoad,
    moves::{Move, Moves},
    offers::Offers,
    open_tickets::OpenTickets,
    owner::Owner,
    repair::Attempt,
    rooms::Rooms,
    saves::Wait,
    shedding::Shedding,
    shuffles::Shuffles,
    sweeps::Sweeps,
    values::{Bytes, Stored, Values},
};
pub(crate) use self::{offers::take_places_back, open_tickets::FIRST_TICKET};
use crate::{
    Event, Flaw, GroupId, Handle, Message, NodeId, Occupancy, Opening, TicketId, TicketOp, Time,
    ValueId,
    context::{Context, Signal},
    listing::tickets::{calls::Withdrawal, withdrawals::Share},
};

/// How long an owner remembers that a member had no room for a group.
const FULL_FOR: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Keeper {
    replicas: BTreeMap<GroupId, Replica>,
    tickets: OpenTickets,
    lists: Lists,
    sweeps: Sweeps,
    load: OwnLoad,
    rooms: Rooms,
    moves: Moves,
    offers: Offers,
    shedding: Shedding,
    shuffles: Shuffles,
    /// Some owner's [`checks`] may wait for a look at the table.
    has_new_checks: bool,
}

/// This node's copy of one group.
#[derive(Clone, Debug, Default, Hash)]
struct Replica {
    epoch: u64,
    values: Values,
    role: Role,
    /// When to forget that a member had no room for the group. One that the group names is here
    /// until it confirms an inventory, since it says so only once. A newcomer starts each epoch afresh.
    full_until: BTreeMap<NodeId, Time>,
    /// When each follower that lacks values began to. It stays until it says that it has them all.
    lacking_since: BTreeMap<NodeId, Time>,
    /// Present while this node owns the group, and that has a newcomer.
    attempt: Option<Attempt>,
    /// See [`last_copies`]. The first is an owner's, and the others last for one epoch.
    is_pressing: bool,
    pressure: Option<Pressure>,
    yielding: Option<Yielding>,
    /// See [`overdrafts`]. An owner's lasts while the group is short, and a newcomer's for one epoch.
    may_overdraw: bool,
    /// An owner's. See [`moves`].
    moving: Option<Move>,
}

#[derive(Clone, Debug, Default, Hash)]
enum Role {
    /// Between two epochs, or two memberships, or until an unrecorded group that has lost its opener is recorded.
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
    pub(crate) unrecorded: Vec<Arc<Opening>>,
}

impl Store {
    pub(crate) fn value_count(&self) -> usize {
        self.keeper.replicas.values().map(|replica| replica.values.len()).sum()
    }

    /// Those that it has the bytes of.
    pub fn values(&self) -> impl Iterator<Item = Handle> {
        self.keeper.replicas.values().flat_map(|replica| replica.values.that_are(Bytes::Here))
    }

    pub(crate) fn groups_with_values(&self) -> Vec<GroupId> {
        let replicas = self.keeper.replicas.iter();
        replicas.filter(|(_, replica)| !replica.values.is_empty()).map(|(id, _)| *id).collect()
    }

    /// Forgets every copy, ticket and group.
    pub(crate) fn empty(&mut self) {
        (self.keeper, self.unrecorded) = Default::default();
    }

    pub(crate) fn tickets(&self) -> Vec<(ValueId, TicketId)> {
        self.keeper.open_tickets(Time::ZERO).map(|(value, id, _)| (value, id)).collect()
    }
}

impl Replica {
    /// Those that are not yet saved.
    fn puts(&self) -> Vec<Handle> {
        let Role::Owner(owner) = &self.role else { return Vec::new() };
        let handle =
            |value| Some(Handle { value, size: self.values.get(&value)?.size, is_body: false });
        owner.puts().filter_map(handle).collect()
    }

    fn is_saving(&self, value: ValueId) -> bool {
        matches!(&self.role, Role::Owner(owner) if owner.is_saving(value))
    }
}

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
                let view = cx.view().clone();
                self.rooms.ask(cx, |it| {
                    !view.groups[&group].names(it) && !replica.full_until.contains_key(&it)
                });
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
            (Role::Owner(owner), Message::IsLost(value))
                if replica.values.get(&value).is_some_and(|stored| stored.bytes == Bytes::Lost) =>
            {
                owner.answer_lost(cx, from, value);
            }
            (Role::Follower(_), Message::Inventory { puts, page, .. }) => {
                self.on_page(cx, group, None, &puts, page);
                puts.iter().for_each(|handle| self.on_keep(cx, *handle));
            }
            (Role::Owner(_), Message::NextValues(after)) => self.send_page(cx, from, after),
            (Role::Follower(_), Message::Values { after, puts, page }) => {
                self.on_page(cx, group, Some(after), &puts, page);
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
            (Role::Follower(_), Message::Mirror { op, mut values, .. }) => {
                // The inventory has yet to name any other value, and brings its tickets afterwards.
                values.retain(|v| {
                    !matches!(op, TicketOp::Save(..)) || replica.values.get(v).is_some()
                });
                self.apply(cx, &op, &values);
                cx.tell(from, Message::Mirrored(group));
            }
            (Role::Follower(follower), Message::Overdraw(_)) => {
                follower.unsay_no_room();
                replica.may_overdraw = true;
            }
            (Role::Follower(follower), Message::MakeRoom(_)) => {
                follower.unsay_no_room();
                replica.pressure = Some(Pressure::default());
                self.review_load(cx);
                cx.want_view();
            }
            (Role::Owner(owner), Message::Move { from: giver, to, .. })
                if cx.view().groups[&group].newcomer.is_none()
                    && moves::is_mostly_saved(owner, &replica.values) =>
            {
                // Only in a shuffle does the giver ask. Those are few, and change who has room.
                if from == giver && !cx.view().groups[&group].names(to) {
                    replica.full_until.remove(&to);
                }
                replica.moving = Some(Move { from: giver, to, asked_at: cx.now() });
                cx.want_view();
            }
            (_, Message::Yield(_)) => {
                let is_heir = replica.is_heir(cx, group);
                cx.tell(from, Message::Inherits { group, is_heir });
            }
            (_, Message::Inherits { is_heir, .. })
                if matches!(replica.yielding, Some(Yielding::Asked(_))) =>
            {
                replica.yielding =
                    Some(if is_heir { Yielding::To(from) } else { Yielding::Refused(cx.now()) });
                cx.want_view();
            }
            // Within an epoch both ends agree on their roles, so no working peer sends this.
            _ => {}
        }
    }

    pub fn on_room(&mut self, cx: &mut Context, from: NodeId, room: Occupancy) {
        self.rooms.on_answer(from, [room.unused_bytes, room.keepable_bytes]);
        self.on_room_for_a_move(cx, from, room);
        self.shuffles.on_room(cx, from, room);
    }

    fn replica(&mut self, group: GroupId) -> &mut Replica {
        self.replicas.get_mut(&group).expect("the group names this node")
    }

    fn forget(&mut self, cx: &mut Context, value: ValueId) {
        self.tickets.end_all_of(value);
        if let Some(Stored { size, .. }) =
            self.replicas.get_mut(&value.group()).and_then(|it| it.values.remove(&value))
        {
            self.note_turnover(cx, size);
        }
        cx.signal(Signal::Unkeep(value));
    }
}
