//! What a node is told and asked of its store's room.

use super::Node;
use crate::{CallId, GroupId, Health, Message, NodeId, Occupancy, Time, ValueId, View, WorkerId};

impl Node {
    /// The size of the whole group, if its repair may take this host's store beyond the capacity.
    pub fn overdraft_for(&self, group: GroupId) -> Option<u64> {
        self.keeper.overdraft_for(group)
    }

    /// What this host keeps of the groups that their first owners have shed.
    pub(crate) fn shed_bytes(&self) -> u64 {
        self.keeper.shed_bytes()
    }

    /// Whether the values that were put here would have at most half of the store, with one more.
    pub(crate) fn is_within_own_share(&self, len: u64) -> bool {
        self.puts.own_bytes().saturating_add(len) <= self.cx.settings().capacity / 2
    }

    /// A put here has waited for so much room since then, and none for longer. Say so again for as long as one does.
    pub fn note_waiting_put(&mut self, since: Time, len: u64) {
        self.keeper.note_waiting_put(&mut self.cx, since, len);
    }

    /// For a put that can't be made again, and that alone keeps the backup of `value` out of this host. If the
    /// owner of that has no room for this put either, one of the two must fail: that of the host that joined
    /// later, once the other has said so. Returns whether it is this one.
    pub fn must_fail_for(&mut self, worker: WorkerId, call: CallId, value: ValueId) -> bool {
        let key = (worker.index, call);
        let owner = self.view().owner_of(value);
        let Some(owner) = owner.filter(|it| self.puts.is_refused_by(&self.cx, key, *it)) else {
            return false;
        };
        if owner > self.id() {
            self.puts.ask_to_give_way(&mut self.cx, owner, value);
        }
        owner < self.id() && self.puts.must_give_way(key)
    }

    pub(crate) fn are_other_racks_away(&self) -> bool {
        self.cx.are_other_racks_away()
    }

    /// That changes which groups can take a put.
    pub(crate) fn set_other_racks_away(&mut self, are_away: bool) {
        self.cx.set_other_racks_away(are_away);
        self.cx.want_view();
        self.puts.install(&mut self.cx);
        self.route_signals();
    }

    /// How many values this host's disk fails to give, and no other has. No drain can end while there are any.
    pub fn stranded_values(&self) -> usize {
        self.keeper.stranded_values()
    }

    /// For a drain that began in that view, and has been undone.
    pub fn take_places_back(&mut self, before: &View) {
        crate::keeping::take_places_back(&mut self.cx, before);
        self.route_signals();
    }

    /// Call it whenever [`Self::wanted_changes`] is due.
    pub(crate) fn review_room(&mut self, health: &Health) {
        self.keeper.review_overdrafts(&mut self.cx, &health.unheard);
        self.keeper.review_shedding(&self.cx, |value| self.holdings.is_held(value));
        self.keeper.review_moves(&mut self.cx, health);
        self.keeper.review_shuffles(&mut self.cx, health);
        self.puts.review_wait_for_room(&mut self.cx, health);
        self.puts.look_for_room(&mut self.cx, health);
        if self.keeper.review_offers(&self.cx) {
            let own = self.occupancy();
            self.keeper.take_an_offer(&mut self.cx, own);
        }
        self.route_signals();
    }

    pub(super) fn on_room(&mut self, from: NodeId, room: Occupancy) {
        self.keeper.on_room(&mut self.cx, from, room);
        self.puts.on_room(&mut self.cx, from, room);
    }

    pub(super) fn tell_room(&mut self, asker: NodeId) {
        self.cx.tell(asker, Message::Room(self.occupancy()));
    }

    pub(super) fn room_of_kept_copies(&self) -> u64 {
        self.copies.kept_bytes().saturating_sub(self.puts.bytes_counted_again())
    }

    fn occupancy(&self) -> Occupancy {
        let settings = self.cx.settings();
        Occupancy {
            unused_bytes: self.unused_bytes,
            keepable_bytes: settings.capacity.saturating_sub(self.room_of_kept_copies()),
            kept_bytes: self.keeper.bytes_as_keeper(&self.cx),
            store_bytes: settings.capacity.min(settings.store_bytes),
        }
    }
}
