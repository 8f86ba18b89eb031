//! Which of a full host's own groups it keeps for others, so that they may [move](super::moves) after its backups.
//!
//! A value stays on the host that put it, though its holders are all elsewhere, or it is only published. That is cheapest
//! while there is room, since a change of owner costs every host a report. See journal/decisions/shedding.md.
//!
//! Invariants:
//!
//! - No group is marked unless a put here has lately waited for longer than room takes to come back by itself.
//! - No taker is filled. Room comes back only when a consumer lets go, and that may first have to put its result. Nor does
//!   what it has taken count against such a put, as far as there is memory for an overdraft.

use std::{collections::BTreeMap, time::Duration};

use super::{Keeper, moves::WHOLE};
use crate::{Flaw, GroupId, Time, ValueId, context::Context};

/// By then the values that were dropped before the put began have been freed.
const AFTER_WAITING: Duration = Duration::from_secs(1);
/// So that the puts which follow need not each wait as long.
const GOES_ON_FOR: Duration = Duration::from_secs(2);
/// A put that has waited this long is half way to failing. Until then its producer may only be throttled.
const PRESSING_AFTER: Duration = Duration::from_secs(10);
/// How full other hosts may get. At first their own workers keep their half.
const FULLEST: u64 = WHOLE / 2;
const FULLEST_IF_PRESSING: u64 = WHOLE / 8 * 7;
/// A group moves whole, and what is held here may have to be fetched again. So one part in this many must be for others.
const LEAST_SHARE: u64 = 8;
const FEWEST_LOOKED_AT: usize = 16;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Shedding {
    until: Time,
    pressing_until: Time,
    /// Of the groups here that any host has shed, as of the last review.
    shed_bytes: u64,
    /// The latest look at each of this node's open groups.
    looks: BTreeMap<GroupId, Look>,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Look {
    is_for_others: bool,
    /// The last value that it took in, unless that was the group's last.
    end: Option<ValueId>,
}

impl Shedding {
    pub fn note_waiting_put(&mut self, since: Time, now: Time) {
        if since + AFTER_WAITING <= now {
            self.until = now + GOES_ON_FOR;
            if since + PRESSING_AFTER <= now || now < self.pressing_until {
                self.pressing_until = now + PRESSING_AFTER;
            }
        }
    }

    /// The share that a taker must stay below, and so must the hosts that were asked, taken together.
    pub fn fullest_taker(&self, now: Time) -> u64 {
        if now < self.pressing_until { FULLEST_IF_PRESSING } else { FULLEST }
    }

    pub fn may_go(&self, group: GroupId) -> bool {
        self.looks.get(&group).is_some_and(|look| look.is_for_others)
    }
}

impl Keeper {
    pub fn shed_bytes(&self) -> u64 {
        self.shedding.shed_bytes
    }

    /// A group of many values is judged by a slice of them, and by the next slice the next time.
    pub fn review_shedding(&mut self, cx: &Context, is_held_here: impl Fn(ValueId) -> bool) {
        let is_shed = |id| cx.view().groups.get(id).is_some_and(|it| it.is_shed);
        let shed = self.replicas.iter().filter(|(id, _)| is_shed(*id) && !cx.has(Flaw::CountShed));
        self.shedding.shed_bytes =
            shed.map(|(_, it)| it.values.bytes()).fold(0, u64::saturating_add);
        let before = std::mem::take(&mut self.shedding.looks);
        if self.shedding.until <= cx.now() || cx.has(Flaw::NeverShed) {
            return;
        }
        let count = (cx.settings().slice_limit / self.replicas.len().max(1)).max(FEWEST_LOOKED_AT);
        for (&id, replica) in &self.replicas {
            if !cx.view().groups.get(&id).is_some_and(|it| it.is_open && it.owner == Some(cx.me()))
            {
                continue;
            }
            let mut rest = replica.values.after(before.get(&id).and_then(|look| look.end));
            let (mut bytes, mut for_others, mut end) = (0_u64, 0_u64, None);
            for (handle, _) in rest.by_ref().take(count) {
                (bytes, end) = (bytes.saturating_add(handle.size), Some(handle.value));
                if !is_held_here(handle.value) && !replica.is_saving(handle.value) {
                    for_others = for_others.saturating_add(handle.size);
                }
            }
            let is_for_others = for_others > bytes / LEAST_SHARE;
            self.shedding.looks.insert(id, Look { is_for_others, end: rest.next().and(end) });
        }
    }
}
