//! Passes over many values, a slice at a time. They only free, so it is always safe for one to be late.

use std::collections::VecDeque;

use super::{Keeper, Values};
use crate::{
    GroupId, ValueId,
    context::{Context, Signal},
};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Sweeps {
    /// Any value after this one may have been left unheld by a barrier.
    unheld_after: Option<ValueId>,
    /// What is left of the groups that no longer name this node.
    disowned: VecDeque<Values>,
}

impl Keeper {
    pub fn is_sweeping(&self) -> bool {
        self.sweeps.unheld_after.is_some() || !self.sweeps.disowned.is_empty()
    }

    pub fn sweep(&mut self, cx: &mut Context) {
        self.forget_some_disowned(cx);
        self.free_some_unheld(cx);
    }

    pub(super) fn free_all_unheld(&mut self, cx: &mut Context) {
        self.sweeps.unheld_after = Some(ValueId::new(GroupId(0), 0));
        self.free_some_unheld(cx);
    }

    pub(super) fn disown(&mut self, group: GroupId, values: Values) {
        self.tickets.end_group(group);
        self.sweeps.disowned.push_back(values);
    }

    pub(super) fn forget_some_disowned(&mut self, cx: &mut Context) {
        let mut left = cx.settings().slice_limit;
        while let Some(values) = self.sweeps.disowned.front_mut().filter(|_| left > 0) {
            match values.pop_first() {
                None => _ = self.sweeps.disowned.pop_front(),
                // The group has named this node again.
                Some(value) if self.stored(value).is_some() => {}
                Some(value) => cx.signal(Signal::Unkeep(value)),
            }
            left -= 1;
        }
    }

    fn free_some_unheld(&mut self, cx: &mut Context) {
        let Some(after) = self.sweeps.unheld_after else { return };
        if !self.lists.strike_some_expelled(cx) {
            return;
        }
        let limit = cx.settings().slice_limit;
        let is_owned = |id: &GroupId| cx.view().groups[id].owner == Some(cx.me());
        let owned = self.replicas.range(after.group()..).filter(|(id, _)| is_owned(id));
        let values = owned.flat_map(|(_, replica)| replica.values.after(Some(after)));
        let slice = Vec::from_iter(values.map(|(handle, _)| handle.value).take(limit));
        self.sweeps.unheld_after = slice.get(limit - 1).copied();
        slice.into_iter().for_each(|value| self.free_if_unheld(cx, value));
    }
}
