//! Bounds the messages that nodes send on their own account, whatever has failed.
//!
//! Workers' calls, timers and changes of view each cause a few. Messages that cause each other go on
//! at the speed of the network, and break no other check.

use std::{collections::VecDeque, time::Duration};

use moorings_protocol::{NodeId, Time};
use rustc_hash::FxHashMap;

use super::{Verdict, ensure};
use crate::cluster::Cluster;

/// Long enough to spread the burst of a repair.
const SPAN: Duration = Duration::from_secs(5);
/// What a node may send in a span for each peer, and for each action of any worker.
const FOR_EACH_PEER: u64 = 400;
const FOR_EACH_ACTION: u64 = 20;

/// For each node, the looks at it within the last span.
#[derive(Default)]
pub struct Storms(FxHashMap<NodeId, VecDeque<Look>>);

struct Look {
    at: Time,
    messages: u64,
    refusals: u64,
    heard: u64,
}

impl Storms {
    /// Workers act once in each `action_gap`, on average.
    pub fn check(&mut self, cluster: &Cluster, action_gap: Duration) -> Verdict {
        let (peers, actions) = (cluster.machines.len() - 1, SPAN.div_duration_f64(action_gap));
        let allowed = FOR_EACH_PEER * peers as u64 + FOR_EACH_ACTION * actions as u64;
        let (now, refusals) = (cluster.now, cluster.refusals);
        for host in (0..cluster.machines.len()).filter_map(|machine| cluster.host(machine)) {
            let Some(node) = host.node().map(|node| node.id()) else { continue };
            let (looks, messages) = (self.0.entry(node).or_default(), host.bookkeeping().messages);
            looks.retain(|look| look.at + SPAN >= now);
            let heard = cluster.refusals_heard.get(&node).copied().unwrap_or(0);
            looks.push_back(Look { at: now, messages, refusals, heard });
            let sent = messages - looks[0].messages;
            // Each refusal is a message from one node, and may be acknowledged by another when it arrives.
            let most = allowed + (refusals - looks[0].refusals).max(heard - looks[0].heard);
            ensure!(sent <= most, NoStorm, "{node} has sent {sent} messages in {SPAN:?}");
        }
        Ok(())
    }
}
