//! `moorings drain`

use std::{sync::Mutex, thread, time::Duration};

use moorings_ipc::{Failure, FailureKind};
use moorings_protocol::{Change, Host, NodeId, View};
use moorings_shm::awake_time;
use moorings_transport::Transport;

use super::{Cluster, POLL_INTERVAL, Result};
use crate::{control::RESIGN_WITHIN, failures::refused, inbox::Input, report::NOBODY};

/// Longer than a silent host stays a member by default, so that only a lasting wall ends a drain.
const WITHOUT_TARGETS_FOR: Duration = Duration::from_secs(45);
const MOST_NAMED: usize = 3;

/// The members that are staying and can't take this host's copies now, each with the cause.
pub fn unreachable_targets(host: &Host, transport: &Transport) -> Vec<String> {
    let Some(node) = host.node() else { return Vec::new() };
    let view = node.view();
    let cause = |peer: NodeId| {
        let symptom = if node.is_shut_off(peer) {
            "no member could dial it back"
        } else if transport.is_walled_off(peer) {
            "no full packets reach it"
        } else if host.health().unheard.contains(&peer) {
            "it does not answer"
        } else {
            return None;
        };
        let dial =
            transport.dial_failure(peer).map(|why| format!(", and this host's dial failed: {why}"));
        let address = &view.members[&peer].profile.address;
        Some(format!("{peer} at {address} ({symptom}{})", dial.unwrap_or_default()))
    };
    targets(view, node.id()).filter_map(cause).collect()
}

fn targets(view: &View, me: NodeId) -> impl Iterator<Item = NodeId> {
    view.members.keys().copied().filter(move |node| *node != me && view.is_staying(*node))
}

impl Cluster<'_> {
    /// One at a time, since one that is refused takes back the mark that another would rely on.
    pub(super) fn drain(&mut self) -> Result<()> {
        static TURN: Mutex<()> = Mutex::new(());
        if self.me == NOBODY {
            return Err(refused(
                "an arbiter keeps no values; it gives up its vote when it is stopped",
            ));
        }
        let turn = TURN.lock().expect("a panic ends the node");
        self.view = self.view_now()?;
        self.give_up_groups()?;
        drop(turn);
        self.give_up_vote();
        self.await_deliveries()
    }

    fn give_up_groups(&self) -> Result<()> {
        let (me, needed) = (self.me, self.view.copies);
        let is_drained = |view: &View| view.groups.values().all(|group| !group.names(me));
        let mut had_targets_at = awake_time();
        let mut is_done = |view: &View| {
            let Some(spare) = targets(view, me).count().checked_sub(needed) else {
                let message =
                    format!("draining needs {needed} other hosts to take the copies; add one");
                return Err(refused(message));
            };
            if !view.is_staying(me) && is_drained(view) {
                return Ok(true);
            }
            let unreachable = self.inbox.ask(Input::UnreachableTargets).unwrap_or_default();
            if unreachable.len() <= spare {
                had_targets_at = awake_time();
            } else if had_targets_at + WITHOUT_TARGETS_FOR <= awake_time() {
                return Err(out_of_reach(&unreachable));
            }
            Ok(false)
        };
        let outcome = is_done(&self.view).and_then(|_| {
            self.inbox.send(Input::Order(Change::Drain(me)));
            self.wait_until(is_done)
        });
        if outcome.is_err() {
            // Otherwise the host would take no more puts. That holds even if the drain has yet to land.
            self.inbox.send(Input::Withdraw(Change::Drain(me)));
            self.inbox.send(Input::Order(Change::Undrain(me)));
            self.wait_until(|view| Ok(view.is_staying(me) || is_drained(view)))?;
            // If not, it has finished after all.
            if self.view_now()?.is_staying(me) {
                return outcome;
            }
        }
        Ok(())
    }

    fn give_up_vote(&self) {
        self.log.resign();
        let deadline = awake_time() + RESIGN_WITHIN;
        while !self.log.standing().may_stop() && awake_time() < deadline {
            thread::sleep(POLL_INTERVAL / 10);
        }
    }

    /// Waits for the mail that has been sent so far. This host may have the only bytes of it.
    fn await_deliveries(&self) -> Result<()> {
        // A drained host begins no put, so those that messages wait for come to an end.
        let sent = loop {
            self.view_now()?;
            match self.inbox.ask(Input::SentMail) {
                Some(sent) => break sent,
                None => thread::sleep(POLL_INTERVAL),
            }
        };
        loop {
            let has_delivered = self.inbox.ask(|reply| Input::HasDelivered(sent.clone(), reply));
            // An expulsion also leaves nothing to deliver.
            self.view_now()?;
            if has_delivered == Some(true) {
                return Ok(());
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}

fn out_of_reach(targets: &[String]) -> Failure {
    let message = format!(
        "the drain is undone, since for {} s too few hosts could take the copies: {}; check \
         --advertise, the firewalls and the MTU",
        WITHOUT_TARGETS_FOR.as_secs(),
        targets[..targets.len().min(MOST_NAMED)].join(", ")
    );
    Failure::new(FailureKind::Unavailable, message)
}
