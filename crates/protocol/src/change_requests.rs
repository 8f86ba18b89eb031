//! Changes to aimed groups go through one member, which writes many in one view.
//!
//! A host has an aimed group with every other, so they all want a view when it fails. If each
//! proposed its own, one would win each race and the rest would read and try again.
//!
//! Invariant: nothing relies on that member. A node proposes for itself whatever is not soon done,
//! and a step that comes late or twice is void, because its epoch is over.

use std::{collections::BTreeMap, time::Duration};

use crate::{Change, NodeId, Time, View};

/// How long the member gathers requests before it proposes them.
const GATHER_FOR: Duration = Duration::from_millis(50);

/// How long a node waits for that.
const PATIENCE: Duration = Duration::from_millis(500);

/// New groups are only a saving, and each view holds up every link. So after a view that opens some,
/// the next are gathered for this long for each member, up to a limit.
const REST_PER_MEMBER: Duration = Duration::from_millis(30);
const LONGEST_REST: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct ChangeRequests {
    /// What this node still wants, and when it stops waiting for each.
    sent: Vec<(Change, Time)>,
    received: BTreeMap<NodeId, Vec<Change>>,
    /// When to propose those. Absent while there are none.
    due: Option<Time>,
    /// No group is opened before then.
    rests_until: Time,
}

impl ChangeRequests {
    /// Takes from `wanted` what may yet be left to the member. Returns that, if any of it is new.
    pub fn send(
        &mut self,
        now: Time,
        view: &View,
        wanted: &mut Vec<Change>,
    ) -> Option<Vec<Change>> {
        self.sent.retain(|(change, _)| wanted.contains(change));
        if self.sent.iter().any(|(_, until)| *until <= now) {
            return None;
        }
        let request: Vec<Change> = wanted.extract_if(.., |c| can_wait(view, c)).collect();
        let is_new = |change: &&Change| self.sent.iter().all(|(sent, _)| sent != *change);
        let new: Vec<_> = request.iter().filter(is_new).cloned().collect();
        let patience = |change| if opens(change) { PATIENCE + rest(view) } else { PATIENCE };
        self.sent.extend(new.iter().map(|change| (change.clone(), now + patience(change))));
        (!new.is_empty()).then_some(request)
    }

    /// It replaces that node's last.
    pub fn receive(&mut self, now: Time, from: NodeId, changes: Vec<Change>) {
        self.received.insert(from, changes);
        self.due = [self.due, self.next_due(now)].into_iter().flatten().min();
    }

    /// Forgets what this view has done or made void. Returns the nodes that have nothing left.
    pub fn settle(&mut self, now: Time, view: &View) -> Vec<NodeId> {
        self.received.retain(|node, _| !view.has_expelled(*node));
        if self.received.values().flatten().any(|c| opens(c) && !is_pending(view, c)) {
            self.rests_until = now + rest(view);
        }
        self.received.values_mut().for_each(|changes| changes.retain(|c| is_pending(view, c)));
        let settled = self.received.iter().filter(|(_, changes)| changes.is_empty());
        let settled = settled.map(|(node, _)| *node).collect();
        self.received.retain(|_, changes| !changes.is_empty());
        self.due = self.due.filter(|_| !self.received.is_empty());
        settled
    }

    /// What to propose now for others.
    pub fn gathered(&mut self, now: Time) -> Vec<Change> {
        if self.due.is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.due = self.next_due(now);
        let changes = self.received.values().flatten();
        changes.filter(|change| self.rests_until <= now || !opens(change)).cloned().collect()
    }

    fn next_due(&self, now: Time) -> Option<Time> {
        let earliest = |change| if opens(change) { self.rests_until } else { now };
        self.received.values().flatten().map(earliest).min().map(|at| at.max(now + GATHER_FOR))
    }

    /// When the view should next be read.
    pub fn next_timer(&self, now: Time) -> Option<Time> {
        self.sent.iter().map(|(_, until)| *until).filter(|at| *at > now).chain(self.due).min()
    }
}

fn opens(change: &Change) -> bool {
    matches!(change, Change::OpenAimed(_))
}

fn rest(view: &View) -> Duration {
    (REST_PER_MEMBER * view.members.len() as u32).min(LONGEST_REST)
}

fn can_wait(view: &View, change: &Change) -> bool {
    match change {
        Change::OpenAimed(_) => true,
        Change::Step { group, .. } => view.groups.get(group).is_some_and(|g| g.aim.is_some()),
        _ => false,
    }
}

/// The request may be from a later view than this.
fn is_pending(view: &View, change: &Change) -> bool {
    match change {
        Change::OpenAimed(keepers) if keepers.len() > 1 => {
            keepers.iter().all(|keeper| view.is_staying(*keeper))
                && view.open_groups_of(keepers[0]).all(|(_, group)| group.aim != Some(keepers[1]))
        }
        Change::Step { group, epoch, .. } => {
            *epoch > view.number || view.groups.get(group).is_some_and(|g| g.epoch == *epoch)
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Step, fixture::*};

    #[test]
    fn a_repair_waits_for_no_rest() {
        let (mut requests, mut cx) = (ChangeRequests::default(), context(B));
        requests.receive(Time::ZERO, B, vec![Change::OpenAimed(vec![B, D])]);
        cx.change(requests.gathered(GATHER_FOR));
        requests.settle(GATHER_FOR, cx.view());
        let (&group, aimed) = cx.view().groups.iter().find(|(_, g)| g.aim.is_some()).unwrap();
        let repair = Change::Step { group, epoch: aimed.epoch, step: Step::Recruit(Some(C)) };

        requests.receive(GATHER_FOR, B, vec![repair.clone(), Change::OpenAimed(vec![B, C])]);
        assert_eq!(requests.gathered(GATHER_FOR * 2), std::slice::from_ref(&repair));
        let mut proposes_itself = |now| {
            let mut wanted = vec![repair.clone()];
            requests.send(now, cx.view(), &mut wanted);
            !wanted.is_empty()
        };
        assert_eq!(
            [Time::ZERO, PATIENCE / 2, PATIENCE].map(&mut proposes_itself),
            [false, false, true]
        );
    }

    #[test]
    fn a_node_proposes_for_itself_what_the_member_has_not_done_in_time() {
        let (mut requests, cx) = (ChangeRequests::default(), context(B));
        let (plain, aimed) = (Change::Open(vec![B, C]), Change::OpenAimed(vec![B, D]));
        let mut round = |now| {
            let mut wanted = vec![plain.clone(), aimed.clone()];
            (requests.send(now, cx.view(), &mut wanted), wanted.len())
        };
        assert_eq!(round(Time::ZERO), (Some(vec![aimed.clone()]), 1));
        assert_eq!((round(PATIENCE), round(PATIENCE + rest(cx.view()))), ((None, 1), (None, 2)));
    }

    #[test]
    fn the_member_proposes_many_requests_at_once_and_none_twice() {
        let (mut requests, mut cx) = (ChangeRequests::default(), context(A));
        for owner in [B, C] {
            requests.receive(Time::ZERO, owner, vec![Change::OpenAimed(vec![owner, D])]);
        }
        assert_eq!(
            (requests.settle(Time::ZERO, cx.view()), requests.gathered(Time::ZERO)),
            (vec![], vec![])
        );
        cx.change(requests.gathered(GATHER_FOR));
        assert_eq!(
            (requests.settle(GATHER_FOR, cx.view()), requests.next_timer(PATIENCE)),
            (vec![B, C], None)
        );

        let (later, rested) = (vec![Change::OpenAimed(vec![D, B])], GATHER_FOR + rest(cx.view()));
        requests.receive(GATHER_FOR, D, later.clone());
        assert_eq!(requests.next_timer(GATHER_FOR), Some(rested));
        assert_eq!(requests.gathered(rested), later);
    }
}
