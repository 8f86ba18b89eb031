//! Pulls over capped links, which share each machine's link evenly, as TCP's connections do.

use std::{mem::take, time::Duration};

use super::{
    Cluster, Happening, Input,
    bytes::{Answer, Request},
};

const STEP: Duration = Duration::from_millis(20);

pub(super) struct Flow {
    pub request: Request,
    pub answer: Answer,
    pub from: usize,
    pub to: usize,
    pub bytes_left: f64,
}

impl Cluster {
    pub(super) fn begin_flow(&mut self, flow: Flow) {
        if self.flows.is_empty() {
            self.agenda.plan(self.now + STEP, Happening::Flow);
        }
        self.flows.push(flow);
    }

    pub(super) fn advance_flows(&mut self) {
        let mut flows = take(&mut self.flows);
        flows.retain(|flow| self.is_wanted(flow.request));
        let mut counts = vec![(0, 0); self.machines.len()];
        for flow in &flows {
            counts[flow.from].0 += 1;
            counts[flow.to].1 += 1;
        }
        let bytes = self.network.cap_bytes_per_s.unwrap_or(f64::INFINITY) * STEP.as_secs_f64();
        for mut flow in flows {
            let Flow { request, from, to, .. } = flow;
            let runs = |machine: usize| {
                self.host(machine).is_some() && self.machines[machine].paused_until <= self.now
            };
            if !runs(from) || !runs(to) || self.is_cut(from, to) || self.is_cut(to, from) {
                self.plan(to, Duration::ZERO, Input::Pull(request, Answer::None));
                continue;
            }
            flow.bytes_left -= bytes / f64::from(counts[from].0.max(counts[to].1));
            if bytes > 0.0 {
                self.note_bytes(request);
            }
            match flow.bytes_left > 0.0 {
                true => self.begin_flow(flow),
                false => self.plan(to, Duration::ZERO, Input::Pull(request, flow.answer)),
            }
        }
    }
}
