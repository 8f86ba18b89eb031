//! Replication as a backup or a newcomer sees it, in one epoch: what it has yet to confirm.
//!
//! Invariant: it confirms only bytes that are here, and only to the owner that asked in this epoch.
//! Before it confirms an inventory, it has named each value of it that it lacks.

use std::{collections::BTreeSet, time::Duration};

use crate::{
    EntryKey, Flaw, GroupId, Message, NodeId, Time, ValueId,
    context::{Context, Signal},
    placement::openings::OWN_IDS,
};

/// Each report of a crawl costs a trial, and the source may be at fault for hours. So this doubles.
const BETWEEN_FIRST_CRAWLS: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Hash)]
pub(super) struct Follower {
    group: GroupId,
    owner: NodeId,
    progress: Progress,
    /// What the next page of the inventory's values begins after.
    next_page: Option<ValueId>,
    has_asked_for_page: bool,
    /// It has asked for another page of the inventory's tickets.
    awaits_tickets: bool,
    /// The values of puts whose bytes are on their way.
    puts: BTreeSet<ValueId>,
    /// Those that it has said it lacks.
    lacked: BTreeSet<ValueId>,
    /// Those of them that it has agreed not to pull, so that it can be drained.
    forgone: BTreeSet<ValueId>,
    has_said_no_room: bool,
    /// When it last said that its repair crawls, and how long it waits to say so again.
    last_crawl: Option<(Time, Duration)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Progress {
    AwaitingInventory,
    /// These of the inventory's values are not here yet. Empty only while pages are awaited.
    Filling {
        missing: BTreeSet<ValueId>,
    },
    Synced,
}

impl Follower {
    pub fn new(group: GroupId, owner: NodeId) -> Self {
        Self {
            group,
            owner,
            progress: Progress::AwaitingInventory,
            next_page: None,
            has_asked_for_page: false,
            awaits_tickets: false,
            puts: BTreeSet::new(),
            lacked: BTreeSet::new(),
            forgone: BTreeSet::new(),
            has_said_no_room: false,
            last_crawl: None,
        }
    }

    /// A page of the inventory has come, and these of its saved values are not here. Another begins
    /// after `end`, if there is one.
    pub fn on_page(&mut self, cx: &mut Context, mut absent: Vec<ValueId>, end: Option<ValueId>) {
        absent.retain(|value| !self.lacked.contains(value) && !cx.has(Flaw::ConfirmWithoutBytes));
        match &mut self.progress {
            Progress::Filling { missing } => missing.extend(absent),
            progress => *progress = Progress::Filling { missing: absent.into_iter().collect() },
        }
        (self.next_page, self.has_asked_for_page) = (end, false);
        self.go_on(cx);
    }

    pub fn awaits_page_of(&self, value: ValueId) -> bool {
        self.next_page.is_some_and(|after| after < value)
    }

    /// A page of its tickets has come, and this is where the next begins, if there is one.
    pub fn on_tickets(&mut self, cx: &mut Context, end: Option<EntryKey>) {
        self.awaits_tickets = end.is_some();
        match end {
            Some(end) => cx.tell(self.owner, Message::NextTickets(end)),
            None => self.go_on(cx),
        }
    }

    pub fn on_put(&mut self, cx: &mut Context, value: ValueId, is_here: bool) {
        // Its opener may have missed the drain, after which this host can be stopped at any time.
        if cx.is_drained() && OWN_IDS.contains(&self.group.0) {
            return;
        }
        if is_here {
            cx.tell(self.owner, Message::Kept(value));
        } else {
            self.puts.insert(value);
        }
    }

    pub fn on_arrived(&mut self, cx: &mut Context, value: ValueId) {
        if self.puts.contains(&value) || self.lacked.contains(&value) {
            cx.tell(self.owner, Message::Kept(value));
        }
        self.stop_awaiting(cx, value);
    }

    /// The value has arrived, or has been freed.
    pub fn stop_awaiting(&mut self, cx: &mut Context, value: ValueId) {
        self.puts.remove(&value);
        self.forgone.remove(&value);
        let was_lacked = self.lacked.remove(&value);
        match self.progress {
            // The owner may have it down as full.
            Progress::Synced if was_lacked && self.lacked.is_empty() => self.confirm(cx),
            _ => self.stop_missing(cx, value),
        }
    }

    /// The inventory no longer waits for this value, which is still being pulled.
    pub fn on_lacking(&mut self, cx: &mut Context, value: ValueId) {
        if self.progress != Progress::AwaitingInventory && self.lacked.insert(value) {
            cx.tell(self.owner, Message::Lacks(value));
            self.stop_missing(cx, value);
        }
    }

    pub fn on_doubt(&mut self, cx: &mut Context, value: ValueId) {
        self.on_lacking(cx, value);
        self.on_no_room(cx, value);
    }

    /// Only the owner can find out whether another host would do better.
    pub fn on_crawling(&mut self, cx: &mut Context, value: ValueId) {
        let is_due = self.last_crawl.is_none_or(|(at, wait)| at + wait <= cx.now());
        if is_due && (self.is_missing(value) || self.lacked.contains(&value)) {
            let wait = self.last_crawl.map_or(BETWEEN_FIRST_CRAWLS, |(_, wait)| wait * 2);
            self.last_crawl = Some((cx.now(), wait));
            cx.tell(self.owner, Message::Crawls(self.group));
        }
    }

    /// Stops pulling a value that it lacks. The next inventory starts that again.
    pub fn forgo(&mut self, cx: &mut Context, value: ValueId) {
        self.forgone.insert(value);
        cx.signal(Signal::Unkeep(value));
        cx.tell(self.owner, Message::Forgone(value));
    }

    pub fn forgoes(&self, value: ValueId) -> bool {
        self.forgone.contains(&value)
    }

    /// Whether the inventory waits for this value.
    pub fn is_missing(&self, value: ValueId) -> bool {
        matches!(&self.progress, Progress::Filling { missing } if missing.contains(&value))
    }

    /// Tells the owner of each put that finds no room, and once of an inventory that does not.
    pub fn on_no_room(&mut self, cx: &mut Context, value: ValueId) {
        if self.puts.contains(&value) {
            cx.tell(self.owner, Message::NoRoom(value));
        } else if (self.is_missing(value) || self.lacked.contains(&value))
            && !std::mem::replace(&mut self.has_said_no_room, true)
        {
            cx.tell(self.owner, Message::NoRoomForInventory(self.group));
            self.go_on(cx);
        }
    }

    pub fn has_said_no_room(&self) -> bool {
        self.has_said_no_room
    }

    /// The owner has forgotten that it said so.
    pub fn unsay_no_room(&mut self) {
        self.has_said_no_room = false;
    }

    pub fn is_filling(&self) -> bool {
        matches!(self.progress, Progress::Filling { .. })
    }

    pub fn has_confirmed_inventory(&self) -> bool {
        self.progress == Progress::Synced
    }

    pub fn len(&self) -> usize {
        self.puts.len()
            + self.lacked.len()
            + usize::from(matches!(self.progress, Progress::Filling { .. }))
    }

    fn stop_missing(&mut self, cx: &mut Context, value: ValueId) {
        if let Progress::Filling { missing } = &mut self.progress {
            missing.remove(&value);
            self.go_on(cx);
        }
    }

    /// Pages come no faster than they are pulled, since each view has every pull looked at again. But room
    /// may never come, and an owner that can't read a value must hear that this node lacks it too.
    fn go_on(&mut self, cx: &mut Context) {
        let Progress::Filling { missing } = &self.progress else { return };
        if let Some(after) = self.next_page {
            let is_due = missing.len() < cx.settings().slice_limit || self.has_said_no_room;
            if is_due && !std::mem::replace(&mut self.has_asked_for_page, true) {
                cx.tell(self.owner, Message::NextValues(after));
            }
        } else if missing.is_empty() && !self.awaits_tickets {
            self.confirm(cx);
        }
    }

    fn confirm(&mut self, cx: &mut Context) {
        // It would take a keeper's place, and then end.
        if cx.is_stopping() && cx.view().groups[&self.group].newcomer == Some(cx.me()) {
            return;
        }
        self.progress = Progress::Synced;
        self.has_said_no_room &= !self.lacked.is_empty();
        cx.tell(self.owner, Message::Synced(self.group));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    #[test]
    fn an_inventory_is_confirmed_once_each_value_has_arrived_or_been_freed() {
        let (mut follower, mut cx) = (Follower::new(GROUP, A), context(B));
        let values = [1, 2].map(|serial| handle(serial).value);
        follower.on_page(&mut cx, values.into(), None);
        values.iter().for_each(|value| follower.on_no_room(&mut cx, *value));
        follower.on_arrived(&mut cx, values[0]);
        assert_eq!(cx.sent_to(A), [Message::NoRoomForInventory(GROUP)]);
        follower.stop_awaiting(&mut cx, values[1]);
        assert_eq!(cx.sent_to(A), [Message::Synced(GROUP)]);
    }
}
