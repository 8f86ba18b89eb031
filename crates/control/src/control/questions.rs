//! Questions on their way to the leader, and answers on their way back.

use std::time::Duration;

use moorings_protocol::table::{FromLog, Table};

use super::{Control, tasks::Task};
use crate::{
    Output, Route,
    packet::{Answer, Body, Question, Up},
};

/// A little longer than between a host's renewals, which serve as well.
const PRESENT_AFTER: Duration = Duration::from_millis(600);
/// A question goes from a follower to a member, to its voter, and to the leader, at most.
const LONGEST_PATH: usize = 3;

impl Control {
    pub(super) fn on_up(&mut self, from: u64, route: Route, mut up: Up) {
        let now = self.cx.now;
        if let Some(applied) = up.applied {
            self.feed.on_heard(now, from, &route, applied);
        }
        let is_awaited = match &up.question {
            Question::Request(request) => request.is_awaited(),
            Question::Read(_) | Question::Accept => true,
            Question::Present { .. } => false,
        };
        if is_awaited {
            self.feed.hurry(now, from);
        }
        if let (Some(leader), Some(voter)) = (&mut self.leader, &self.office.voter) {
            leader.on_question(&self.cx, voter, Some(route), up);
        } else if up.path.len() < LONGEST_PATH && self.cx.lead.is_some() {
            up.path.push(self.cx.me());
            self.pass_up(up);
        }
    }

    pub(super) fn ask(&mut self, question: Question) {
        // An arbiter must keep saying that it is one, and a joiner that it waits. One that stops looks round then.
        if self.is_settled
            && !self.cx.is_stopping
            && !self.cx.config.is_arbiter
            && self.task.is_none()
        {
            self.present_at = self.cx.now + PRESENT_AFTER;
        }
        let is_leaving = self.has_resigned || self.office.is_sealed();
        let up = Up { path: vec![self.cx.me()], applied: None, is_leaving, question };
        match (&mut self.leader, &self.office.voter) {
            (Some(leader), Some(voter)) => leader.on_question(&self.cx, voter, None, up),
            _ => self.pass_up(up),
        }
    }

    fn pass_up(&mut self, mut up: Up) {
        let voter = self.office.voter.as_ref().filter(|_| self.hears_leader());
        let route = match voter {
            Some(voter) => voter.route_to_leader(&self.cx),
            None => self.follower.source().map(|(_, route)| route.clone()),
        };
        up.applied = self.cx.applied().filter(|_| voter.is_none());
        if let Some(route) = route {
            self.cx.send(route, Body::Up(up));
        }
    }

    pub(super) fn pass_down(&mut self, mut path: Vec<u64>, answer: Answer) {
        // A successor at the asker's address has reads of its own, with the same numbers.
        if path.pop() != Some(self.cx.me()) {
            return;
        }
        match (path.last(), answer) {
            (None, Answer::Read { read, index }) => self.reads.push((read, index)),
            (None, Answer::Settled) => self.is_settled = true,
            (Some(next), answer) => {
                if let Some(route) = self.feed.route_to(*next) {
                    self.cx.send(route, Body::Down { path, answer });
                }
            }
        }
    }

    /// Tells the host of a new way to the leader, and the leader that this node is here.
    pub(super) fn speak_up(&mut self) {
        let (now, me) = (self.cx.now, self.cx.me());
        let source = self.follower.source().filter(|_| !self.hears_leader());
        let way = self.cx.lead.map(|lead| (lead.term, source.map(|(store, _)| store)));
        if std::mem::replace(&mut self.way, way) != way && way.is_some() {
            self.cx.outputs.push(Output::Host(FromLog::Leader));
            self.present_at = now;
        }
        let Some(table) = self.cx.table() else { return };
        if !self.is_listed && is_listed(table, me) {
            (self.is_listed, self.present_at) = (true, now);
        }
        if now >= self.present_at {
            self.present_at = now + PRESENT_AFTER;
            let config = &self.cx.config;
            let arbiter = (config.is_arbiter && !self.has_resigned).then(|| config.profile.clone());
            self.ask(Question::Present {
                arbiter,
                wants_settled: self.is_listed && !self.is_settled,
            });
            if matches!(self.task, Some(Task::Accept { .. })) {
                self.ask(Question::Accept);
            }
            self.look_for_the_others();
        }
    }

    pub(super) fn poll_leader(&mut self) {
        let refuses_joins = self.cx.is_stopping && !self.is_counted_on();
        let (Some(leader), Some(voter)) = (&mut self.leader, &mut self.office.voter) else {
            return;
        };
        leader.refuses_joins = refuses_joins;
        for (asker, answer) in leader.poll(&mut self.cx, voter) {
            match asker.route {
                Some(route) => self.cx.send(route, Body::Down { path: asker.path, answer }),
                None => self.pass_down(asker.path, answer),
            }
        }
        self.settle();
        if !self.is_listed && self.cx.table().is_some_and(|table| is_listed(table, self.cx.me())) {
            self.present_at = self.cx.now;
        }
    }
}

fn is_listed(table: &Table, store: u64) -> bool {
    table.roster.arbiter_id(store).is_some()
        || table.view.members.values().any(|member| member.profile.store == store)
}
