//! Tells the protocol what the transport has seen of each peer's speed, and times short puts for it.
//!
//! Invariant: a put is timed from its first attempt until its call ends, whichever attempt is saved.

use std::{sync::Arc, time::Instant};

use moorings_protocol::{CallId, Host, NodeId, ValueId, WorkerId};
use moorings_transport::{Stopwatch, Transport};
use rustc_hash::FxHashMap;

type CallKey = (WorkerId, CallId);

pub struct Steering {
    transport: Arc<Transport>,
    /// Each put's first attempt, with a stopwatch for each of its backups.
    puts: FxHashMap<CallKey, (ValueId, Vec<Stopwatch>)>,
}

impl Steering {
    pub fn new(transport: Arc<Transport>) -> Self {
        Self { transport, puts: FxHashMap::default() }
    }

    pub fn on_attempt(
        &mut self,
        call: CallKey,
        value: ValueId,
        size: u64,
        backups: impl Iterator<Item = NodeId>,
    ) {
        let stopwatches = backups.filter_map(|backup| self.transport.time_put(backup, size));
        self.puts.entry(call).or_insert_with(|| (value, stopwatches.collect()));
    }

    pub fn on_done(&mut self, call: CallKey, saved: Option<ValueId>) {
        let Some((first, stopwatches)) = self.puts.remove(&call) else { return };
        for mut stopwatch in stopwatches {
            if saved == Some(first) { stopwatch.finish() } else { stopwatch.look() }
        }
    }

    /// Notices the puts that are late, and forgets those whose workers have gone.
    pub fn look(&mut self, is_open: impl Fn(CallKey) -> bool) {
        self.puts.retain(|call, _| is_open(*call));
        self.puts.values_mut().flat_map(|(_, stopwatches)| stopwatches).for_each(Stopwatch::look);
    }

    /// A newcomer behind a wall can't say that its repair crawls if its inventory takes a full packet.
    pub fn look_for_walls(&self, host: &Host) {
        host.doubted_newcomers().into_iter().for_each(|peer| self.transport.look_for_wall(peer));
    }

    pub fn advise(&self, host: &mut Host) {
        for (peer, pace) in self.transport.take_paces() {
            let Some(node) = host.node_mut() else { return };
            if let Some(until) = pace.shunned_until {
                node.shun(peer, until.saturating_duration_since(Instant::now()));
            }
            if let Some(is_slow) = pace.is_slow {
                node.note_trial(peer, is_slow);
            }
        }
    }
}
