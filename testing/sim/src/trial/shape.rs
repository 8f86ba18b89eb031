//! What a seed decides before its trial starts.
//!
//! Each seed leaves out many kinds of action and of fault altogether. A few kinds in large amounts
//! reach states that an even mix of all of them would tidy away.

use std::time::Duration;

use fastrand::Rng;
use moorings_protocol::Settings;

use super::{actions::Action, faults::Fault};
use crate::{log_uniform, seconds_between};

#[derive(Clone, Debug)]
pub struct Shape {
    pub settings: Settings,
    pub machines: usize,
    pub racks: usize,
    pub workers_per_machine: usize,
    pub latency: Duration,
    /// How long the load runs and faults begin.
    pub length: Duration,
    pub action_gap: Duration,
    pub fault_gap: Duration,
    pub actions: Vec<(Action, f64)>,
    pub faults: Vec<(Fault, f64)>,
    /// A worker with more handles than this drops some.
    pub handle_limit: usize,
    pub mailbox_limit: usize,
    pub largest_value: f64,
    /// The chance that a message is large enough to help fill a link.
    pub large_bodies: f64,
    pub is_aimed: bool,
    pub is_fused: bool,
    pub is_capped: bool,
    /// The chance that damage follows an action.
    pub damage_chance: f64,
    /// Only larger values can be damaged.
    pub small_bytes: u64,
    /// The machines that mostly lose a trial of speed.
    pub slow: Vec<usize>,
}

impl Shape {
    pub fn draw(rng: &mut Rng, actions: u32) -> Self {
        let mut settings =
            Settings { copies: pick(rng, &[(1, 1.0), (2, 8.0), (3, 3.0)]), ..Settings::default() };
        let windows_ms = [0, 25, 100, 250, 250, 250, 500];
        settings.window = Duration::from_millis(windows_ms[rng.usize(..windows_ms.len())]);
        if settings.window != Settings::default().window {
            // So that an inventory of a few tickets has several pages.
            settings.page_limit = 2;
        }
        let length = seconds_between(rng, 15.0, 150.0);
        Self {
            settings,
            machines: rng.usize(2..=7),
            racks: rng.usize(..=3),
            workers_per_machine: rng.usize(1..=3),
            latency: seconds_between(rng, 0.0001, 0.03),
            length,
            action_gap: length / actions,
            fault_gap: length.div_f64(log_uniform(rng, 2.0, 25.0)),
            actions: some_of(rng, &Action::WEIGHTS, &Action::ESSENTIAL),
            faults: some_of(rng, &Fault::WEIGHTS, &[]),
            handle_limit: log_uniform(rng, 1.0, 24.0) as usize,
            mailbox_limit: log_uniform(rng, 2.0, 64.0) as usize,
            largest_value: log_uniform(rng, 1e5, 2e9),
            large_bodies: if rng.u8(..20) == 0 { 0.005 } else { 0.0 },
            is_aimed: false,
            is_fused: false,
            is_capped: false,
            damage_chance: 0.0,
            small_bytes: u64::MAX,
            slow: Vec::new(),
        }
    }

    /// Mostly few machines, so that the same ones keep a group again, and more often no backups.
    pub fn suit_to_losses(&mut self, rng: &mut Rng) {
        self.machines = if rng.u8(..4) > 0 { rng.usize(3..=5) } else { self.machines };
        self.settings.copies = if rng.u8(..10) > 0 { self.settings.copies } else { 1 };
        self.length = self.length.min(Duration::from_secs(40));
    }

    /// A node needs an aimed group only among five or more, and asks for all at once only among 13.
    pub fn suit_to_aims(&mut self, rng: &mut Rng) {
        self.is_aimed = true;
        self.machines = pick(rng, &[(self.machines, 4.0), (6, 8.0), (8, 3.0), (14, 1.0)]);
        let puts = self.actions.iter_mut().filter(|(action, _)| *action == Action::Put);
        puts.for_each(|(_, weight)| *weight *= 4.0);
    }

    pub fn suit_to_damage(&mut self, rng: &mut Rng) {
        (self.damage_chance, self.small_bytes) = (log_uniform(rng, 0.003, 0.3), 16 << 10);
        self.actions.push((Action::Fetch, 10.0));
    }

    /// Gives a rate at which one of the largest values takes up to minutes. The trial is longer and has no more
    /// faults, so that some calls wait for long and meet none.
    pub fn suit_to_caps(&mut self, rng: &mut Rng) -> f64 {
        self.is_capped = true;
        let stretch = log_uniform(rng, 1.0, 4.0).min(300.0 / self.length.as_secs_f64());
        for time in [&mut self.length, &mut self.action_gap, &mut self.fault_gap] {
            *time = time.mul_f64(stretch);
        }
        self.actions.push((Action::Fetch, 10.0));
        self.largest_value / log_uniform(rng, 1.0, 200.0)
    }

    pub fn tighten(&mut self, rng: &mut Rng) {
        self.settings.capacity = (self.largest_value * log_uniform(rng, 1.0, 8.0)) as u64;
    }

    pub fn is_tight(&self) -> bool {
        self.settings.capacity < u64::MAX
    }
}

pub fn pick<T: Copy>(rng: &mut Rng, weights: &[(T, f64)]) -> T {
    let mut rest = rng.f64() * weights.iter().map(|(_, weight)| weight).sum::<f64>();
    let picked = weights.iter().find(|(_, weight)| {
        rest -= weight;
        rest <= 0.0
    });
    picked.unwrap_or(&weights[0]).0
}

/// Keeps at least one kind, and changes the weights.
fn some_of<T: Copy + PartialEq>(rng: &mut Rng, all: &[(T, f64)], always: &[T]) -> Vec<(T, f64)> {
    let (share, surely) = (0.2 + 0.8 * rng.f64(), pick(rng, all));
    (all.iter())
        .filter_map(|&(kind, weight)| {
            let kept = rng.f64() < share || kind == surely || always.contains(&kind);
            kept.then(|| (kind, weight * log_uniform(rng, 0.3, 3.0)))
        })
        .collect()
}
