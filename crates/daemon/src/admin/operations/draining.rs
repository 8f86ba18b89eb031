//! `moorings drain`

use std::{collections::BTreeMap, sync::Mutex, thread, time::Duration};

use moorings_ipc::{Failure, FailureKind};
use moorings_protocol::{
    Host, NodeId, View,
    leaving::{Leaving, Left, Next, WITHOUT_TARGETS_FOR, targets},
};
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

impl Cluster<'_> {
    /// One at a time, since one that is refused takes back the mark that another would rely on.
    pub(super) fn drain(&mut self, commander: &Commander) -> Result<()> {
        static TURN: Mutex<()> = Mutex::new(());
        if self.me == NOBODY {
            return Err(refused(
                "an arbiter keeps no values; it gives up its vote when it is stopped",
            ));
        }
        let mut turn = Some(TURN.lock().expect("a panic ends the node"));
        self.view = self.view_now()?;
        let mut drain = Box::new(Leaving::drain(self.me, &self.view, awake_time()));
        let (mut failure, mut has_begun) = (None::<Failure>, false);
        loop {
            let answer = self.inbox.ask(|reply| Input::Drain(drain, failure.is_some(), reply));
            let Some((back, Some(next), unreachable)) = answer else { return Err(not_a_member()) };
            drain = back;
            match (next, &failure) {
                (Next::Done, _) => return Ok(()),
                (Next::Moved, _) => {
                    (turn, failure) = (None, None);
                    self.give_up_vote();
                }
                (Next::Undone, Some(failure)) => {
                    // What has moved would leave the others full, and this host's puts with no backup.
                    if failure.kind == FailureKind::StoreFull
                        || has_begun && self.would_not_fit(|_, _| true).unwrap_or(false)
                    {
                        self.inbox.send(Input::TakePlacesBack(self.view.clone()));
                    }
                    return Err(failure.clone());
                }
                (_, Some(_)) => {}
                (_, None) => {
                    has_begun |= next == Next::Wait(Left::Groups);
                    let verdict = commander
                        .check_waits()
                        .and_then(|()| self.judge(next, turn.is_none(), &unreachable));
                    failure =
                        if turn.is_some() { verdict.err() } else { verdict.map(|()| None)? };
                }
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn judge(&self, next: Next, has_moved: bool, unreachable: &[String]) -> Result<()> {
        let Next::Stalled(left) = next else { return Ok(()) };
        match left {
            Left::Mail | Left::Values(_) => Err(mail_is_stuck(has_moved)),
            Left::Targets => Err(out_of_reach(unreachable)),
            Left::Hosts => Err(refused(format!(
                "draining needs {} other hosts to take the copies; add one",
                self.view.copies
            ))),
            Left::Groups => {
                thread::sleep(SURVEY_EVERY);
                // One that has begun waits, since only a leader can finish or undo it.
                if self.view_now()?.is_staying(self.me) && !self.log.standing().has_leader() {
                    return Err(no_leader());
                }
                if self.lacks_room()? { Err(no_room()) } else { Ok(()) }
            }
        }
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
}

fn mail_is_stuck(has_moved: bool) -> Failure {
    let state = match has_moved {
        true => "the copies have moved, but the drain has not finished",
        false => "the drain has not begun",
    };
    let message = format!(
        "{state}: messages that this host keeps are not reaching their receivers' hosts; \
         look for silent hosts with `moorings status`, and drain it again"
    );
    Failure::new(FailureKind::Unavailable, message)
}

fn no_room() -> Failure {
    let message = "the drain is undone, since the other hosts have no room for the copies; keep \
                   less, or add a host";
    Failure::new(FailureKind::StoreFull, message)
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
