//! An operator who runs the real `recover`: with force once most voters have died, and without it at any time.

use std::{collections::BTreeMap, time::Duration};

use moorings_control::{Command, Outcome, Refusal};
use moorings_protocol::{Host, NodeId, Time};

use super::Trial;
use crate::{
    cluster::Log,
    oracle::{Verdict, ensure},
};

/// Longer than any machine stays down, so a recovery that needs no operator comes first.
const NOTICED_AFTER: Duration = Duration::from_secs(80);
const COMMAND_ENDS_WITHIN: Duration = Duration::from_secs(15);
const SALVAGED_AFTER: Duration = Duration::from_secs(20);
/// Once another keeper answers.
const THAWS_WITHIN: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Operator {
    lost_quorum_at: Option<Time>,
    busy_until: Time,
    /// Each try is made on the next node.
    tries: usize,
    /// The addresses that the last refusal named, and whose processes have ended.
    also_dead: Vec<String>,
    frozen_since: BTreeMap<usize, Time>,
}

impl Trial {
    pub(super) fn recover_if_needed(&mut self) -> Verdict {
        let now = self.cluster.now;
        for outcome in std::mem::take(&mut self.cluster.log.outcomes) {
            self.log(format_args!("the operator is told {outcome:?}"));
            self.operator.busy_until = now;
            self.report.recoveries += u64::from(matches!(outcome, Ok(Outcome::Recovered(_))));
            let has_ended = |name: &&String| {
                name.parse().is_ok_and(|place| self.cluster.has_unlisted_died_at(place))
            };
            self.operator.also_dead = match &outcome {
                Err(Refusal::Unnamed(names)) => names.iter().filter(has_ended).cloned().collect(),
                _ => Vec::new(),
            };
            let is_wrong = outcome == Err(Refusal::NoSurvivor) && self.cluster.has_survivor();
            ensure!(!is_wrong, Saved, "recover gives up a cluster that has a survivor");
        }
        let is_needed = self.cluster.needs_recovery();
        if !is_needed {
            self.operator.lost_quorum_at = None;
            if !self.cluster.is_in_doubt() {
                return Ok(());
            }
        } else {
            self.report.died_out = u64::from(!self.cluster.has_survivor());
            ensure!(self.report.died_out == 0, Progress, "every node of the cluster has ended");
            self.note_trouble(None, now + Log::FOUND_WITHIN * 2, true);
            if now < *self.operator.lost_quorum_at.get_or_insert(now) + NOTICED_AFTER {
                return Ok(());
            }
        }
        if self.operator.busy_until <= now {
            self.operator.tries += 1;
            let place = self.operator.tries % self.cluster.arbiters().end;
            if let Some(mut without) = self.cluster.dead_as_named_at(place) {
                without.extend(self.operator.also_dead.clone());
                let command = if is_needed {
                    Command::Recover { without, is_forced: true }
                } else {
                    Command::Accept
                };
                self.log(format_args!("the operator runs {command:?} on {place}"));
                self.cluster.command(place, command);
                self.operator.busy_until = now + COMMAND_ENDS_WITHIN;
            }
        }
        Ok(())
    }

    /// Only a node that was called dead may freeze. It is given a while to thaw, and then is salvaged and
    /// started again. The trial is not calm meanwhile, but that excuses no expulsion.
    pub(super) fn restart_if_frozen(&mut self, machine: usize) -> Verdict {
        let now = self.cluster.now;
        if !self.cluster.host(machine).is_some_and(Host::is_frozen) {
            self.operator.frozen_since.remove(&machine);
            return Ok(());
        }
        let is_here = |node: &NodeId| {
            self.cluster.log.machine_of(*node) == machine && self.cluster.is_alive(*node)
        };
        let is_wronged = self.oracle.called_dead.iter().any(is_here);
        ensure!(is_wronged, Cause, "machine {machine} is frozen, and nobody has called it dead");
        let since = *self.operator.frozen_since.entry(machine).or_insert(now);
        self.report.freezes += u64::from(since == now);
        self.note_trouble(Some(machine), now + THAWS_WITHIN, false);
        if since + SALVAGED_AFTER <= now && self.cluster.can_spare(machine) {
            self.crash(machine, now + Duration::from_secs(1));
        }
        Ok(())
    }

    pub(super) fn recover_rashly(&mut self) {
        let places = self.cluster.arbiters().end;
        let (place, share) = (self.rng.usize(..places), self.rng.f64());
        let named = (0..places).filter(|it| *it != place && self.rng.f64() < share * share);
        let without = named.map(|it| it.to_string()).collect();
        let command = Command::Recover { without, is_forced: false };
        self.log(format_args!("the operator runs {command:?} on {place}"));
        self.cluster.command(place, command);
    }

    /// Most voters end at once, but never all machines. If those reboot, nothing proves their deaths.
    pub(super) fn end_most_voters(&mut self, until: Time, reboots: bool) {
        let mut voters = self.cluster.voting_places();
        self.rng.shuffle(&mut voters);
        let most = voters.len() / 2 + 1;
        if most >= self.cluster.log.view.members.len() || self.cluster.needs_recovery() {
            return;
        }
        for place in voters.into_iter().take(most) {
            if self.cluster.arbiters().contains(&place) {
                self.cluster.crash_arbiter(place);
                self.cluster.boot_at(place, until);
            } else {
                let node = self.cluster.node(place).map(|node| node.id()).filter(|_| reboots);
                self.untold_deaths.extend(node.map(|node| (until, node)));
                self.cluster.machines[place].reboots += u64::from(node.is_some());
                self.cluster.crash(place);
                self.boot_at(place, until);
            }
        }
        self.note_trouble(None, until + Log::FOUND_WITHIN * 2, true);
    }
}
