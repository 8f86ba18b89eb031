//! From a node's start to its ready line.

use std::collections::VecDeque;

use moorings_protocol::{NodeId, Unrepaired};
use tracing::warn;

use super::Dispatcher;

/// A process reaches each once, in this order.
#[derive(Clone, Copy)]
pub enum Stage {
    /// It answers workers, and the log could spare another node.
    Joined,
    /// So could the values, or else this is why not.
    Ready(Result<(), Unrepaired>),
}

#[derive(Default)]
pub(super) struct Start {
    reached: Option<Stage>,
    unannounced: VecDeque<(NodeId, Stage)>,
}

impl Start {
    pub fn awaits_backups(&self) -> bool {
        matches!(self.reached, Some(Stage::Joined))
    }

    fn reach(&mut self, me: NodeId, stage: Stage) {
        self.reached = Some(stage);
        self.unannounced.push_back((me, stage));
    }
}

impl Dispatcher {
    pub fn take_stage(&mut self) -> Option<(NodeId, Stage)> {
        self.start.unannounced.pop_front()
    }

    pub(super) fn get_ready(&mut self) {
        let Some(me) = self.host.node().map(|node| node.id()) else { return };
        let has_joined = || self.workers.has_lease() && self.log.standing().status.is_settled;
        if self.start.reached.is_none() && has_joined() {
            self.start.reach(me, Stage::Joined);
        }
        if self.start.awaits_backups()
            && let Some(verdict) = self.host.await_backups()
        {
            _ = verdict.inspect_err(|why| warn!("don't restart another node yet: {why}"));
            self.start.reach(me, Stage::Ready(verdict));
        }
    }
}
