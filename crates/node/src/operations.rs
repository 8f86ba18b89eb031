//! Operators' commands. Each runs on its connection's thread, and asks the nodes that it needs.

use std::{cmp::Reverse, str::FromStr, sync::Arc, thread, time::Duration};

use moorings_ipc::{Failure, FailureKind, Operation};
use moorings_protocol::{Change, NodeId, ParseIdError, TicketId, ValueId, View, WorkerId};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::json;

use crate::{
    failures::{not_a_member, refused},
    inbox::{Inbox, Input},
    registry::Records,
    report::{
        Counts, HolderKind, Holding, HostStatus, Inventory, Restored, Status, Ticket, Value, Why,
    },
    restore::Plan,
    survey::{Cancellation, Question},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CANCEL_POLLS: u32 = 100;

type Result<T> = std::result::Result<T, Failure>;

/// Gives the answer as JSON.
pub fn perform(inbox: &Inbox, records: &Records, operation: Operation) -> Result<String> {
    fn text(answer: impl Serialize) -> String {
        serde_json::to_string(&answer).expect("reports are plain data")
    }
    let cluster = Cluster::reach(inbox)?;
    match operation {
        Operation::Status => Ok(text(cluster.status())),
        Operation::List { limit } => Ok(text(cluster.inventory(limit))),
        Operation::Why { value } => cluster.why(cluster.parse(&value)?).map(text),
        Operation::Cancel { ticket } => cluster.cancel(cluster.parse(&ticket)?).map(text),
        Operation::Drain => {
            cluster.drain().map(|()| text(json!({ "drained": cluster.me.to_string() })))
        }
        Operation::Expel { node } => {
            cluster.expel(cluster.parse(&node)?).map(|()| text(json!({ "expelled": node })))
        }
        Operation::Restore { without } => cluster.restore(records, &without).map(text),
    }
}

/// True unless the worker is known to have gone.
pub fn may_be_alive(inbox: &Inbox, worker: WorkerId) -> bool {
    Cluster::reach(inbox).ok().is_none_or(|cluster| {
        !cluster.view.has_expelled(worker.node)
            && cluster.ask_one(worker.node, Question::IsAlive(worker)).unwrap_or(true)
    })
}

struct Cluster<'a> {
    inbox: &'a Inbox,
    me: NodeId,
    view: Arc<View>,
}

impl<'a> Cluster<'a> {
    fn reach(inbox: &'a Inbox) -> Result<Self> {
        let found = inbox.ask(Input::Membership);
        found.map(|(me, view)| Self { inbox, me, view }).ok_or_else(not_a_member)
    }

    /// Accepts an id with or without its cluster in front.
    fn parse<T: FromStr<Err = ParseIdError>>(&self, text: &str) -> Result<T> {
        let own = self.view.cluster.to_string();
        let (cluster, id) = text.split_once('-').unwrap_or((&own, text));
        let id = id.parse().map_err(|error| refused(format!("{text:?}: {error}")))?;
        let foreign = || refused(format!("{text} is from another cluster; this one is {own}"));
        (cluster == own).then_some(id).ok_or_else(foreign)
    }

    /// Each node's answer, or `None` if it gave none in time.
    fn ask<T: DeserializeOwned>(
        &self,
        nodes: Vec<NodeId>,
        question: Question,
    ) -> Vec<(NodeId, Option<T>)> {
        let answers = self.inbox.ask(|reply| Input::Ask { nodes: nodes.clone(), question, reply });
        let answers = answers.unwrap_or_default();
        let answer_of = |node| {
            let (_, answer) = answers.iter().find(|(other, _)| *other == node)?;
            serde_json::from_slice(answer.as_ref()?).ok()
        };
        nodes.into_iter().map(|node| (node, answer_of(node))).collect()
    }

    fn ask_all<T: DeserializeOwned>(&self, question: Question) -> Vec<(NodeId, Option<T>)> {
        self.ask(self.view.members.keys().copied().collect(), question)
    }

    fn ask_one<T: DeserializeOwned>(&self, node: NodeId, question: Question) -> Option<T> {
        self.ask(vec![node], question).pop()?.1
    }

    fn status(&self) -> Status {
        let mut counts = Counts::default();
        let hosts = self.ask_all::<HostStatus>(Question::Status).into_iter().map(|(node, host)| {
            let (host, member) = (host.unwrap_or_default(), &self.view.members[&node]);
            counts += &host.counts;
            let (address, draining) = (member.profile.address.clone(), member.draining);
            (node.to_string(), HostStatus { address, draining, ..host })
        });
        let hosts = hosts.collect();
        Status { cluster: self.view.cluster.to_string(), view: self.view.number, counts, hosts }
    }

    fn inventory(&self, limit: usize) -> Inventory {
        let mut all = Inventory::default();
        for (_, part) in self.ask_all::<Inventory>(Question::Inventory { limit }) {
            let Inventory { values, tickets } = part.unwrap_or_default();
            all.values.extend(values);
            all.tickets.extend(tickets);
        }
        all.values.sort_by_key(|value| Reverse(value.nbytes));
        all.values.truncate(limit);
        all.tickets = Ticket::oldest(all.tickets, limit);
        all
    }

    fn why(&self, id: ValueId) -> Result<Why> {
        let value = self.view.owner_of(id).map(|owner| {
            self.ask_one::<Option<Value>>(owner, Question::Listing(id)).ok_or_else(|| {
                let message = format!("its owner {owner} did not answer; try again");
                Failure::new(FailureKind::Unavailable, message)
            })
        });
        let mut value = value.transpose()?.flatten();
        if let Some(value) = &mut value {
            self.name_holders(id, &mut value.holders);
            value.holder_count = value.holders.len();
        }
        let stored = value.as_ref().is_some_and(|value| value.nbytes.is_some());
        Ok(Why { id: format!("{}-{id}", self.view.cluster), stored, value })
    }

    /// The owner has only numbers, and is up to a window behind. Each holder's own node knows better.
    fn name_holders(&self, value: ValueId, holders: &mut Vec<Holding>) {
        let is_on = |holder: &Holding, node: NodeId| {
            holder.kind != HolderKind::OpenTicket && holder.host == node.to_string()
        };
        let nodes = self.view.members.keys().copied();
        let nodes =
            nodes.filter(|node| *node == self.me || holders.iter().any(|h| is_on(h, *node)));
        let question = Question::Holdings(value);
        for (node, answer) in self.ask::<Vec<(String, Holding)>>(nodes.collect(), question) {
            let Some(answer) = answer else { continue };
            let listed: Vec<Holding> =
                holders.extract_if(.., |holder| is_on(holder, node)).collect();
            holders.extend(answer.into_iter().map(|(listed_as, holding)| {
                let age_s = listed.iter().find(|h| h.id == listed_as).map_or(0.0, |h| h.age_s);
                Holding { age_s, ..holding }
            }));
        }
        holders.sort_by(|a, b| b.age_s.total_cmp(&a.age_s));
    }

    /// Ends only with a round in which no host had the ticket, since it may be moving between them.
    fn cancel(&self, ticket: TicketId) -> Result<serde_json::Value> {
        let mut cancelled = false;
        for _ in 0..CANCEL_POLLS {
            let cluster = Self::reach(self.inbox)?;
            let (mut silent, mut is_finished) = (Vec::new(), true);
            for (node, answer) in cluster.ask_all(Question::Cancel(ticket)) {
                match answer {
                    Some(Cancellation { was_here, is_confirmed }) => {
                        cancelled |= was_here;
                        is_finished &= !was_here && is_confirmed;
                    }
                    None => silent.push(node.to_string()),
                }
            }
            if is_finished || !silent.is_empty() {
                return Ok(json!({ "cancelled": cancelled, "silent_hosts": silent }));
            }
            thread::sleep(POLL_INTERVAL);
        }
        let message = "a backup or the registry has not confirmed the cancellation; try again";
        Err(Failure::new(FailureKind::Unavailable, message))
    }

    fn drain(&self) -> Result<()> {
        let (me, needed) = (self.me, self.view.copies);
        self.order_and_wait(Change::Drain(me), |view| {
            if view.members.iter().filter(|(node, m)| **node != me && !m.draining).count() < needed
            {
                let message =
                    format!("draining needs {needed} other hosts to take the copies; add one");
                return Err(refused(message));
            }
            Ok(view.groups.values().all(|group| !group.names(me)))
        })
    }

    fn expel(&self, node: NodeId) -> Result<()> {
        if node == self.me || !self.view.members.contains_key(&node) {
            let message = format!("{node} is not another member; `moorings status` lists them");
            return Err(refused(message));
        }
        self.order_and_wait(Change::Expel(node), |view| Ok(view.has_expelled(node)))
    }

    fn restore(&self, records: &Records, without: &[String]) -> Result<Restored> {
        let without = without.iter().map(|node| self.parse(node)).collect::<Result<Vec<_>>>()?;
        if without.contains(&self.me) {
            return Err(refused(format!("{} is this host; ask one that is to stay", self.me)));
        }
        let nodes = self.view.members.keys().copied().filter(|node| !without.contains(node));
        Plan::new(self.ask(nodes.collect(), Question::Recollect), &without)
            .and_then(|plan| plan.carry_out(records, self.inbox))
            .map_err(|error| refused(error.to_string()))
    }

    fn order_and_wait(
        &self,
        change: Change,
        is_done: impl Fn(&View) -> Result<bool>,
    ) -> Result<()> {
        is_done(&self.view)?;
        self.inbox.send(Input::Order(change));
        loop {
            let now = Cluster::reach(self.inbox).ok().filter(|now| now.me == self.me);
            if is_done(&now.ok_or_else(not_a_member)?.view)? {
                return Ok(());
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}
