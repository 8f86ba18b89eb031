//! `moorings drain`

use std::{collections::BTreeMap, sync::Mutex, thread, time::Duration};

use moorings_ipc::{Failure, FailureKind};
use moorings_protocol::{Change, Host, NodeId, View, leaving::Patience};
use moorings_shm::awake_time;
use moorings_transport::Transport;

use super::{Cluster, POLL_INTERVAL, Result};
use crate::{
    admin::survey::Topic,
    commander::Commander,
    control::RESIGN_WITHIN,
    failures::{not_a_member, refused},
    inbox::Input,
    report::NOBODY,
    store::spare_room::{SpareRoom, irreplaceable},
};

/// Longer than a silent host stays a member by default, so that only a lasting wall ends a drain.
const WITHOUT_TARGETS_FOR: Duration = Duration::from_secs(45);
/// Mail and copies may stand still for `expel_after` and this, by when a silent host holds up neither.
const BEYOND_EXPULSION: Duration = Duration::from_secs(10);
const SURVEY_EVERY: Duration = Duration::from_secs(1);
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
    pub(super) fn drain(&mut self, commander: &Commander) -> Result<()> {
        static TURN: Mutex<()> = Mutex::new(());
        if self.me == NOBODY {
            return Err(refused(
                "an arbiter keeps no values; it gives up its vote when it is stopped",
            ));
        }
        let turn = TURN.lock().expect("a panic ends the node");
        self.view = self.view_now()?;
        self.give_up_groups(commander)?;
        drop(turn);
        self.give_up_vote();
        self.await_deliveries(commander, "the copies have moved, but the drain has not finished")
    }

    fn give_up_groups(&self, commander: &Commander) -> Result<()> {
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
        let mut has_begun = false;
        let outcome = is_done(&self.view).and_then(|_| {
            // A put fails once its group has moved, and a drain that has moved them all can't be undone.
            self.await_deliveries(commander, "the drain has not begun")?;
            self.inbox.send(Input::Order(Change::Drain(me)));
            has_begun = true;
            let mut patience = self.patience();
            self.wait_until(|view| {
                commander.check_waits()?;
                if patience.has_stalled(
                    awake_time(),
                    view.groups.values().filter(|it| it.names(me)).count(),
                ) {
                    thread::sleep(SURVEY_EVERY);
                    // One that has begun waits, since only a leader can finish or undo it.
                    if view.is_staying(me) && !self.log.standing().has_leader() {
                        return Err(no_leader());
                    }
                    if let Some(count @ 1..) = self.inbox.ask(Input::StrandedValues) {
                        return Err(unreadable(count));
                    }
                    if self.lacks_room()? {
                        return Err(no_room());
                    }
                }
                is_done(view)
            })
        });
        if outcome.is_err() {
            // Otherwise the host would take no more puts. That holds even if the drain has yet to land.
            self.inbox.send(Input::Withdraw(Change::Drain(me)));
            self.inbox.send(Input::Order(Change::Undrain(me)));
            self.wait_until(|view| Ok(view.is_staying(me) || is_drained(view)))?;
            // If not, it has finished after all.
            if self.view_now()?.is_staying(me) {
                // What has moved would leave the others full, and this host's puts with no backup.
                let lacked_room =
                    outcome.as_ref().is_err_and(|it| it.kind == FailureKind::StoreFull);
                if lacked_room || has_begun && self.would_not_fit(|_, _| true).unwrap_or(false) {
                    self.inbox.send(Input::TakePlacesBack(self.view.clone()));
                }
                return outcome;
            }
        }
        Ok(())
    }

    fn patience(&self) -> Patience {
        Patience::new(self.view.expel_after + BEYOND_EXPULSION, awake_time())
    }

    fn give_up_vote(&self) {
        self.log.resign();
        let deadline = awake_time() + RESIGN_WITHIN;
        while !self.log.standing().may_stop() && awake_time() < deadline {
            thread::sleep(POLL_INTERVAL / 10);
        }
    }

    /// Whether this host's groups would not fit on the others, and none of them is being copied.
    fn lacks_room(&self) -> Result<bool> {
        self.would_not_fit(|view, room| {
            let groups = view.groups.values().filter(|group| group.names(self.me));
            let mut newcomers = groups.filter_map(|group| group.newcomer);
            newcomers.all(|node| room.get(&node).is_some_and(|host| !host.is_filling))
        })
    }

    fn would_not_fit(
        &self,
        is_settled: impl Fn(&View, &BTreeMap<NodeId, SpareRoom>) -> bool,
    ) -> Result<bool> {
        let mut cluster = Cluster::reach(self.inbox, self.log)?;
        let Ok(mut surveyed) = cluster.survey(Topic::Status, |_, _| true) else { return Ok(false) };
        let (room, view) = (surveyed.take_spare_room(), &cluster.view);
        Ok(is_settled(view, &room) && irreplaceable(view, &room, &[]).contains(&self.me))
    }

    /// Waits for the mail that has been sent so far. This host may have the only bytes of it.
    fn await_deliveries(&self, commander: &Commander, if_not: &str) -> Result<()> {
        let sent_puts = || self.inbox.ask(Input::SentPuts).unwrap_or_default();
        // Each has a time limit of its own.
        let awaited = sent_puts();
        self.wait_until(|_| commander.check_waits().map(|()| awaited.is_disjoint(&sent_puts())))?;
        let sent = self.inbox.ask(Input::SentMail).ok_or_else(not_a_member)?;
        let mut patience = self.patience();
        self.wait_until(|_| {
            commander.check_waits()?;
            let left = self.inbox.ask(|reply| Input::Undelivered(sent.clone(), reply));
            // An expulsion also leaves nothing to deliver.
            self.view_now()?;
            if !patience.has_stalled(awake_time(), left.unwrap_or(usize::MAX)) {
                return Ok(left == Some(0));
            }
            let message = format!(
                "{if_not}: messages that this host keeps are not reaching their receivers' hosts; \
                 look for silent hosts with `moorings status`, and drain it again"
            );
            Err(Failure::new(FailureKind::Unavailable, message))
        })
    }
}

fn no_room() -> Failure {
    let message = "the drain is undone, since the other hosts have no room for the copies; keep \
                   less, or add a host";
    Failure::new(FailureKind::StoreFull, message)
}

fn unreadable(count: usize) -> Failure {
    let message = format!(
        "the drain is undone, since this host's spill disk does not give {count} values that no \
         other host has; mend the disk or drop them, and drain it again"
    );
    Failure::new(FailureKind::Unavailable, message)
}

fn no_leader() -> Failure {
    let message = "the drain has not begun, since the log has no leader; `moorings status` names \
                   the missing voters";
    Failure::new(FailureKind::Unavailable, message)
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
