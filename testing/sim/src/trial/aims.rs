//! Puts that name their consumers, and faults that strike a consumer's host while one is under way.

use std::time::Duration;

use moorings_protocol::{NodeId, Time};

use super::{Trial, faults::Fault, shape::pick};
use crate::{log_uniform, oracle::Verdict};

/// About how many puts of one trial are followed by a fault.
const STRIKES: f64 = 8.0;

const FAULTS: [(Fault, f64); 7] = [
    (Fault::Crash, 1.0),
    (Fault::CrashAndTell, 1.0),
    (Fault::Pause, 2.0),
    (Fault::Isolation, 1.0),
    (Fault::Partition, 1.0),
    (Fault::Full, 2.0),
    (Fault::Leave, 1.0),
];

/// A fault that lies in wait for one step of an aimed put.
#[derive(Clone, Copy)]
pub(super) struct Strike {
    pub at: Time,
    machine: usize,
}

impl Trial {
    /// None, one or several. Now and then one is the putter's own node, has gone, or never was.
    pub(super) fn aim(&mut self, putter: usize, size: u64) -> Vec<NodeId> {
        if !self.shape.is_aimed {
            return Vec::new();
        }
        let view = self.cluster.log.view.clone();
        let last = view.members.keys().last().map_or(0, |node| node.0);
        let consumers: Vec<NodeId> = (0..[0, 1, 1, 1, 2, 5][self.rng.usize(..6)])
            .filter_map(|_| match self.rng.u8(..20) {
                0 => Some(NodeId(self.rng.u32(1..last + 3))),
                _ => self.rng.choice(view.members.keys()).copied(),
            })
            .collect();
        self.log(format_args!("it is aimed at {consumers:?}"));
        if let Some(&consumer) = consumers.iter().find(|node| view.knows_node(**node)) {
            self.lay_strike(putter, self.cluster.log.machine_of(consumer), size);
        }
        consumers
    }

    pub(super) fn strike(&mut self) -> Verdict {
        if let Some(Strike { machine, .. }) = self.strike.take() {
            let fault = pick(&mut self.rng, &FAULTS);
            self.inject(fault, machine);
        }
        self.judge()
    }

    /// It comes at any time from before the first message until after the bytes and the next view.
    /// Mostly it is for the consumer, but a consumer must also outlast the host that it expects from.
    fn lay_strike(&mut self, putter: usize, consumer: usize, size: u64) {
        let (now, length) = (self.cluster.now, self.shape.length);
        if now < length && now >= self.no_strike_until {
            self.no_strike_until = now + length.mul_f64(2.0 * self.rng.f64() / STRIKES);
            let transfer = Duration::from_secs_f64(size as f64 / self.cluster.network.bytes_per_s);
            let after = self.shape.latency.mul_f64(log_uniform(&mut self.rng, 0.3, 30.0))
                + transfer.mul_f64([0.0, 0.5, 1.0][self.rng.usize(..3)]);
            let machine = if self.rng.u8(..4) == 0 { putter } else { consumer };
            self.strike.get_or_insert(Strike { at: now + after, machine });
        }
    }
}
