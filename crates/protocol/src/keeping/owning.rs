//! As an owner: saving puts, and freeing what nobody holds.

use super::{Bytes, Keeper, Owner, Role, Stored};
use crate::{
    Flaw, GroupId, Handle, Holder, ListUpdate, NodeId, ValueId,
    context::{Context, Signal},
};

impl Keeper {
    /// Keeps a new value, whose bytes are here, until [`Self::end_put`]. Leads to [`Signal::Saved`].
    pub fn begin_put(&mut self, cx: &mut Context, handle: Handle) {
        let group = handle.value.group();
        self.owner(group).expect("a put goes in a group that this node owns").save(cx, handle);
        let stored = Stored { size: handle.size, bytes: Bytes::Here };
        self.replicas
            .entry(group)
            .and_modify(|replica| _ = replica.values.insert(handle.value, stored));
        self.note_turnover(cx, handle.size);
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
        if !update.is_partial && self.lists.note_report(from, view) {
            self.free_all_unheld(cx);
        }
    }

    pub fn on_all_reported(&mut self, cx: &mut Context, barrier: u64) {
        if self.lists.note_report(super::lists::EVERYBODY, barrier) {
            self.free_all_unheld(cx);
        }
    }

    pub(super) fn free_if_unheld(&mut self, cx: &mut Context, value: ValueId) {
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

    pub(super) fn owner(&mut self, group: GroupId) -> Option<&mut Owner> {
        match &mut self.replicas.get_mut(&group)?.role {
            Role::Owner(owner) => Some(owner),
            _ => None,
        }
    }
}
