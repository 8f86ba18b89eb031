//! `moorings expel`
//!
//! Invariant: an order is sent only while its command waits, and the leader heeds only a fresh one.

use std::{sync::Arc, thread, time::Duration};

use moorings_ipc::{Failure, FailureKind};
use moorings_protocol::{
    NodeId, Settings, View,
    table::{Table, ToLog},
};
use moorings_shm::awake_time;
use serde::de::IgnoredAny;

use super::{Cluster, POLL_INTERVAL, Result};
use crate::{
    admin::{asking, survey::Question},
    commander::Commander,
    failures::{not_a_member, refused},
    report::Expulsion,
};

/// How long a host that is said to be dead has to stop showing signs of life, and how long the log
/// then has.
const FALL_SILENT_WITHIN: Duration = Duration::from_secs(6);
const EXPEL_WITHIN: Duration = Duration::from_secs(10);
/// A renewal that was sent before a death has been heard within so many beats and so much cluster
/// time. Neither will do alone, since beats can be far apart or very close.
const LAST_RENEWAL_WITHIN: (u64, Duration) = (3, Duration::from_millis(1500));

impl Cluster<'_> {
    pub(super) fn expel(&self, host: &str, is_dead: bool, by: &Commander) -> Result<Expulsion> {
        let node = self.find(host)?;
        if is_dead && self.answers(node) {
            return Err(answers(node));
        }
        let view = self.keep_ordering(node, is_dead, by)?;
        let kept = self.view.groups.iter().filter(|(_, group)| group.names(node));
        let lost_groups = kept.filter(|(id, _)| view.lost.contains(id)).count();
        Ok(Expulsion { expelled: node.to_string(), lost_groups })
    }

    fn find(&self, host: &str) -> Result<NodeId> {
        let members = self.view.members.iter().map(|(node, member)| (node, &member.profile));
        let id = self.parse::<NodeId>(host).ok();
        let found = (members.chain(&self.view.absent))
            .filter(|(node, profile)| Some(**node) == id || profile.address == host)
            .map(|(node, _)| *node);
        let mut found = Vec::from_iter(found);
        if found.is_empty() {
            let strays = self.log.look(|table| table.liveness.strays().clone()).unwrap_or_default();
            let named =
                strays.iter().filter(|(node, address)| Some(**node) == id || *address == host);
            found.extend(named.map(|(node, _)| *node));
        }
        match found[..] {
            [node] if node != self.me => Ok(node),
            [one, other, ..] => {
                Err(refused(format!("both {one} and {other} have the address {host}; give an id")))
            }
            _ => Err(refused(format!(
                "{host} is not another member, or an absent keeper; `moorings status` lists them"
            ))),
        }
    }

    fn answers(&self, node: NodeId) -> bool {
        !asking::ask::<IgnoredAny>(self.inbox, vec![node], Question::Runs).given.is_empty()
    }

    /// Gives the view that shows it done.
    fn keep_ordering(&self, node: NodeId, is_dead: bool, by: &Commander) -> Result<Arc<View>> {
        let store = self.view.profile_of(node).map(|profile| profile.store);
        let has_come_back = |view: &View| {
            view.members.iter().any(|(id, it)| *id != node && Some(it.profile.store) == store)
        };
        let (began, mut is_sent, mut first_heard_at) = (awake_time(), false, None);
        loop {
            let look = move |table: &Table| {
                let renews = !table.liveness.has_lapsed(node, &table.view);
                let objection = table.objection_to_death(node).map(|_| renews);
                let is_heard =
                    table.liveness.standing(node).is_some_and(|s| s.missed_for.is_zero());
                let heard_at = is_heard.then_some((table.liveness.beat, table.liveness.time));
                let is_done =
                    if is_dead { !table.may_run(node) } else { table.view.has_expelled(node) };
                (table.view.clone(), table.order(node, is_dead), objection, heard_at, is_done)
            };
            let (view, order, objection, heard_at, is_done) =
                self.log.look(look).ok_or_else(not_a_member)?;
            if is_dead && has_come_back(&view) {
                return Err(answers(node));
            }
            if is_done {
                // Whoever has been told may ask this node next.
                self.wait_until(|own| Ok(own.number >= view.number))?;
                return Ok(view);
            }
            if let Some((beat, time)) = heard_at.filter(|_| is_dead) {
                let first = first_heard_at.get_or_insert((beat, time));
                let (beats, long) = LAST_RENEWAL_WITHIN;
                if first.0 + beats <= beat && first.1 + long <= time {
                    return Err(still_renews(node));
                }
            }
            let (now, has_leader) = (awake_time(), self.log.standing().has_leader());
            if let Some(renews) = objection.filter(|_| is_dead && has_leader)
                && began + FALL_SILENT_WITHIN <= now
            {
                return Err(if renews { still_renews(node) } else { answers(node) });
            }
            if began + EXPEL_WITHIN <= now || !by.waits() {
                return Err(self.log.standing().explain(unconfirmed(is_sent)));
            }
            if has_leader {
                self.log.send(ToLog::Request(order));
                is_sent = true;
            }
            thread::sleep(
                Settings { expel_after: view.expel_after, ..Settings::default() }
                    .renew_every()
                    .min(POLL_INTERVAL),
            );
        }
    }
}

fn answers(node: NodeId) -> Failure {
    refused(format!(
        "{node} answers, so it is not dead; run `moorings drain` there, and stop its node"
    ))
}

fn still_renews(node: NodeId) -> Failure {
    refused(format!(
        "{node} still renews its lease, so it is not dead; check the network between it and this \
         host"
    ))
}

fn unconfirmed(is_sent: bool) -> Failure {
    let outcome = if is_sent { "its outcome is unknown" } else { "nothing was done" };
    let message = format!(
        "the log has not confirmed the order, and {outcome}; look at `moorings status`, and try again"
    );
    Failure::new(FailureKind::Unavailable, message)
}
