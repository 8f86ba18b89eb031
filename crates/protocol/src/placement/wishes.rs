//! What a member asks of the view: its own repairs and groups, and its operators' orders.
//!
//! Invariant: its changes have the number after the last that the table has settled. Whatever it has
//! sent under one number, only one request is carried out. So what it no longer wants needs no recall.

use std::time::Duration;

use crate::{
    Change, NodeId, Settings, Time,
    table::{Changes, Request, Table},
};

/// Working out the changes takes a look at every group.
const LEAST_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Wishes {
    /// Each stands until a view shows it, or it is withdrawn.
    orders: Vec<Change>,
    /// The highest number that has been sent with a drain.
    drain_sent_as: u64,
    last_sent: Option<Changes>,
    reviewed_at: Option<Time>,
    next_review: Time,
    /// When to send all again, though nothing has changed.
    next_repeat: Time,
}

impl Wishes {
    pub fn order(&mut self, change: Change) {
        if let Change::Drain(node) = change {
            self.orders.retain(|order| *order != Change::Undrain(node));
        }
        self.orders.push(change);
        self.repeat();
    }

    /// Orders it, unless such an order stands.
    pub fn insist(&mut self, change: Change) {
        if !self.orders.contains(&change) {
            self.order(change);
        }
    }

    pub fn withdraw(&mut self, change: &Change) {
        if let Some(index) = self.orders.iter().position(|order| order == change) {
            self.orders.remove(index);
        }
    }

    /// Has the changes worked out again, no sooner than that.
    pub fn review_at(&mut self, at: Time) {
        let earliest = self.reviewed_at.map_or(Time::ZERO, |last| last + LEAST_INTERVAL);
        self.next_review = self.next_review.min(at.max(earliest));
    }

    pub fn repeat(&mut self) {
        self.next_repeat = Time::ZERO;
    }

    pub fn next_timer(&self) -> Time {
        self.next_review.min(self.next_repeat)
    }

    /// Call it when the timer is due, with all that the node wants in this table's view.
    pub fn take_requests(
        &mut self,
        now: Time,
        settings: &Settings,
        (me, table): (NodeId, &Table),
        mut changes: Vec<Change>,
    ) -> Vec<Request> {
        let is_repeat = self.next_repeat <= now;
        if is_repeat {
            self.next_repeat = now + settings.renew_every();
        }
        (self.reviewed_at, self.next_review) = (Some(now), self.next_repeat);
        let (view, number) = (&table.view, table.changes_settled(me) + 1);
        self.orders.retain(|order| match *order {
            Change::Expel(node) => view.members.contains_key(&node),
            Change::Dead(node) => table.may_run(node),
            Change::Drain(node) => view.is_staying(node),
            // A drain that has been withdrawn may still land, until its number is settled.
            Change::Undrain(node) => view.can_undrain(node) || number <= self.drain_sent_as,
            _ => false,
        });

        let mut requests = Vec::new();
        for order in &self.orders {
            match *order {
                Change::Expel(node) => requests.extend(is_repeat.then(|| table.order(node, false))),
                Change::Dead(node) => requests.extend(is_repeat.then(|| table.order(node, true))),
                _ => changes.push(order.clone()),
            }
        }
        if changes.iter().any(|change| matches!(change, Change::Drain(_))) {
            self.drain_sent_as = number;
        }
        let asked = (!changes.is_empty()).then_some(Changes { node: me, number, changes });
        if is_repeat || asked != self.last_sent {
            requests.extend(asked.clone().map(Request::Changes));
            self.last_sent = asked;
        }
        requests
    }
}
