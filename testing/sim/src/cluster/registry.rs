//! A registry that is right whenever it answers, and owes nothing when it does not. Only a test
//! with an oracle of its own may have it go back.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use moorings_protocol::{
    ClusterId, Digest, HostEvent, Lease, Lineage, NodeId, RegistryReply, RegistryRequest, Settings,
    Testimony, Time, View,
};
use rustc_hash::FxHashMap;

use super::{Cluster, Happening, Input, Notice, Process, REJOIN_BITS};
use crate::seconds_between;

/// Enough for a host to learn that it was expelled, and to join again.
const REQUESTS_TO_JOIN: usize = 8;

pub struct Registry {
    /// Number 0 stands for none.
    pub view: Arc<View>,
    /// Until then, each request fails with the chance below.
    pub failing_until: Time,
    pub failure_chance: f64,
    /// How many leases have been read, which is the registry's greatest load.
    pub leases_read: u64,
    /// Each is a whole view on the wire, and only one that is first is written.
    pub views_proposed: u64,
    /// When the latest of those left its host.
    pub proposed_at: Time,
    leases: BTreeMap<NodeId, Lease>,
    annals: BTreeMap<Digest, Lineage>,
    /// The machine and the process of every node that there has been.
    homes: FxHashMap<NodeId, (usize, u64)>,
    /// If so, an id may have been given out twice, and `homes` has only the later.
    has_gone_back: bool,
}

/// All that the registry held at one moment.
#[derive(Clone)]
pub struct Backup {
    view: Arc<View>,
    leases: BTreeMap<NodeId, Lease>,
    annals: BTreeMap<Digest, Lineage>,
}

/// Who sent a request, and what it could know then.
#[derive(Clone, Copy, Debug)]
pub struct Writer {
    pub machine: usize,
    /// Members with higher ids joined after its last read.
    pub newest_read: Option<NodeId>,
}

/// A request on its way to the registry.
pub(super) struct Visit {
    /// The machine and its life, unless it has already been told that the request failed.
    caller: Option<(usize, u32)>,
    writer: Writer,
    sent_at: Time,
    request: RegistryRequest,
    /// What the first half of a read saw.
    view: Option<Arc<View>>,
}

impl Registry {
    /// The longest that a failing request keeps its caller waiting.
    pub const TIMEOUT: Duration = Duration::from_millis(2400);

    pub(super) fn new(settings: &Settings) -> Self {
        Self {
            view: Arc::new(View::empty(ClusterId(0), settings)),
            failing_until: Time::ZERO,
            failure_chance: 0.0,
            leases_read: 0,
            views_proposed: 0,
            proposed_at: Time::ZERO,
            leases: BTreeMap::new(),
            annals: BTreeMap::new(),
            homes: FxHashMap::default(),
            has_gone_back: false,
        }
    }

    pub fn back_up(&self) -> Backup {
        Backup { view: self.view.clone(), leases: self.leases.clone(), annals: self.annals.clone() }
    }

    pub fn go_back(&mut self, Backup { view, leases, annals }: Backup) {
        (self.view, self.leases, self.annals, self.has_gone_back) = (view, leases, annals, true);
    }

    fn trace(&self, view: &View, back_to: &View) -> RegistryReply {
        let annals = |digest| Ok::<_, ()>(self.annals.get(&digest).cloned());
        RegistryReply::Traced(view.traces_back_to(back_to, annals) == Ok(true))
    }

    /// Where a node runs, or once ran.
    pub fn machine_of(&self, node: NodeId) -> usize {
        self.homes[&node].0
    }

    pub fn process_of(&self, node: NodeId) -> u64 {
        self.homes[&node].1
    }
}

impl Cluster {
    /// Where this machine looks for a node.
    pub(super) fn address_of(&self, node: NodeId, asker: usize) -> usize {
        let host = self.host(asker).filter(|_| self.registry.has_gone_back);
        let known = host.and_then(|host| host.seen().view.profile_of(node)?.address.parse().ok());
        known.unwrap_or_else(|| self.registry.machine_of(node))
    }

    pub(super) fn call_registry(&mut self, machine: usize, request: RegistryRequest) {
        let Registry { failing_until, failure_chance, .. } = self.registry;
        let fails = self.machines[machine].cut_from_registry_until > self.now
            || (failing_until > self.now && self.rng.f64() < failure_chance);
        let caller = Some((machine, self.machines[machine].life));
        let writer = Writer { machine, newest_read: self.process(machine).newest_read };
        let mut visit = Visit { caller, writer, sent_at: self.now, request, view: None };
        let mut after = self.latency();
        if fails {
            let wait = seconds_between(&mut self.rng, 0.01, Registry::TIMEOUT.as_secs_f64());
            self.plan(machine, wait, Input::Registry(RegistryReply::Failed));
            if visit.request == RegistryRequest::Read || self.rng.bool() {
                return;
            }
            visit.caller = None;
            after = seconds_between(&mut self.rng, 0.001, 60.0);
        }
        self.agenda.plan(self.now + after, Happening::Registry(visit));
    }

    pub(super) fn visit_registry(&mut self, mut visit: Visit) {
        let reply = match visit.request {
            RegistryRequest::Read => {
                let Some(view) = visit.view else {
                    visit.view = Some(self.registry.view.clone());
                    let at = self.now + self.latency() * 2;
                    return self.agenda.plan(at, Happening::Registry(visit));
                };
                self.registry.leases_read += self.registry.leases.len() as u64;
                let view = Some(view).filter(|view| view.number > 0);
                RegistryReply::Read { view, leases: self.registry.leases.clone() }
            }
            RegistryRequest::SwapLease { node, from, to } => {
                RegistryReply::Swapped(self.swap_lease(visit.writer, node, from, to))
            }
            RegistryRequest::SwapView { from, to } => {
                self.registry.proposed_at = visit.sent_at;
                RegistryReply::Swapped(self.swap_view(from, to))
            }
            RegistryRequest::Trace { view, back_to } => self.registry.trace(&view, &back_to),
        };
        if let Some((machine, life)) = visit.caller {
            let (slow_until, delay) = self.machines[machine].slow_registry;
            let delay = if self.now < slow_until { delay } else { Duration::ZERO };
            let (at, input) = (self.now + self.latency() + delay, Input::Registry(reply));
            self.agenda.plan(at, Happening::Input { machine, life, input });
        }
    }

    /// A process that was frozen runs again. Nobody tells it anything that would keep it from joining.
    pub fn wake(&mut self, machine: usize, Process { mut host, clock_ahead, .. }: Process) {
        let mut reply = RegistryReply::Failed;
        for _ in 0..REQUESTS_TO_JOIN {
            host.handle_registry(reply);
            host.tick(self.now + clock_ahead);
            while let Some(event) = host.poll_event() {
                match event {
                    HostEvent::Seek(_, all) => all.into_iter().for_each(|n| host.on_reached(n)),
                    HostEvent::Consult(all) => {
                        all.iter().for_each(|at| host.on_testimony(at, Testimony::Silent));
                    }
                    _ => {}
                }
            }
            host.catch_up();
            let Some(request) = host.poll_registry() else { return };
            reply = match request {
                RegistryRequest::Read => RegistryReply::Read {
                    view: Some(self.registry.view.clone()),
                    leases: self.registry.leases.clone(),
                },
                RegistryRequest::SwapLease { node, from, to } => {
                    let newest_read = self.registry.view.members.keys().max().copied();
                    let writer = Writer { machine, newest_read };
                    RegistryReply::Swapped(self.swap_lease(writer, node, from, to))
                }
                RegistryRequest::SwapView { from, to } => {
                    RegistryReply::Swapped(self.swap_view(from, to))
                }
                RegistryRequest::Trace { view, back_to } => self.registry.trace(&view, &back_to),
            };
        }
    }

    fn swap_lease(
        &mut self,
        writer: Writer,
        node: NodeId,
        from: Option<Lease>,
        to: Option<Lease>,
    ) -> bool {
        if self.registry.leases.get(&node).copied() != from {
            return false;
        }
        match to {
            Some(lease) => self.registry.leases.insert(node, lease),
            None => self.registry.leases.remove(&node),
        };
        self.notices.extend(to.and_then(|lease| match lease {
            Lease::Renewed(_) => Some(Notice::Renewed(node)),
            Lease::Missed(_) => Some(Notice::Missed(node)),
            Lease::Lapsed(_) => None,
            Lease::Revoked(_) => Some(Notice::Revoked(node, writer)),
            Lease::Expelled => Some(Notice::Condemned(node, writer)),
        }));
        true
    }

    fn swap_view(&mut self, from: Option<Arc<View>>, to: Arc<View>) -> bool {
        let registry = &mut self.registry;
        registry.views_proposed += 1;
        if from.map_or(registry.view.number > 0, |from| from != registry.view) {
            return false;
        }
        registry.annals.extend(registry.view.entry_for_annals());
        for (node, member) in &to.members {
            let machine = member.profile.address.parse().expect("an address is a machine's index");
            registry.homes.insert(*node, (machine, member.profile.token >> REJOIN_BITS));
        }
        self.notices.push_back(Notice::ViewAfter(std::mem::replace(&mut registry.view, to)));
        true
    }
}
