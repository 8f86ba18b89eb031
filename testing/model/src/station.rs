//! A real [`Host`] with a minimal driver, and a registry in memory.

use std::{collections::BTreeMap, sync::Arc};

use moorings_protocol::{
    ClusterId, Digest, Event, Host, HostEvent, Lease, Lineage, Mismatch, Node, NodeId, Profile,
    RegistryReply, RegistryRequest, Settings, Testimony, Time, View,
};

use crate::profile;

/// What the registry holds.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Store {
    pub view: Option<Arc<View>>,
    pub leases: BTreeMap<NodeId, Lease>,
    pub annals: BTreeMap<Digest, Lineage>,
}

impl Store {
    pub fn serve(&mut self, request: &RegistryRequest) -> RegistryReply {
        RegistryReply::Swapped(match request {
            RegistryRequest::Read => {
                return RegistryReply::Read {
                    view: self.view.clone(),
                    leases: self.leases.clone(),
                };
            }
            RegistryRequest::SwapLease { node, from, to }
                if self.leases.get(node) == from.as_ref() =>
            {
                self.leases.remove(node);
                self.leases.extend(to.map(|lease| (*node, lease)));
                true
            }
            RegistryRequest::SwapView { from, to } if self.view == *from => {
                self.annals.extend(from.as_ref().and_then(|from| from.entry_for_annals()));
                self.view = Some(to.clone());
                true
            }
            RegistryRequest::Trace { view, back_to } => {
                let annals = |digest| Ok::<_, ()>(self.annals.get(&digest).cloned());
                return RegistryReply::Traced(view.traces_back_to(back_to, annals) == Ok(true));
            }
            _ => false,
        })
    }

    pub fn members(&self) -> Vec<NodeId> {
        self.view.iter().flat_map(|view| view.members.keys().copied()).collect()
    }

    /// In the view, and not marked for expulsion.
    pub fn is_in_good_standing(&self, node: NodeId) -> bool {
        self.members().contains(&node) && self.leases.get(&node) != Some(&Lease::Expelled)
    }
}

#[derive(Clone, Debug, Hash)]
pub struct Station {
    pub host: Host,
    /// The request that the registry has yet to answer.
    pub request: Option<RegistryRequest>,
    /// Until when it would answer its workers.
    pub lease_until: Time,
    pub expulsions: u32,
    /// Once it has been expelled, it reaches no member.
    pub is_stranded: bool,
    /// The addresses that it waits to hear from. With `None`, it finds nobody at any of them.
    pub consulting: Option<Vec<String>>,
    pub mismatch: Option<Mismatch>,
    /// What its node has said, oldest first.
    pub events: Vec<Event>,
    now: Time,
}

impl Station {
    pub fn new(number: usize, settings: &Settings) -> Self {
        Self::with_profile(profile(number), settings)
    }

    pub fn with_profile(profile: Profile, settings: &Settings) -> Self {
        let cluster = ClusterId(profile.store);
        Self {
            host: Host::new(settings.clone(), profile, cluster),
            request: None,
            lease_until: Time::ZERO,
            expulsions: 0,
            is_stranded: false,
            consulting: None,
            mismatch: None,
            events: Vec::new(),
            now: Time::ZERO,
        }
    }

    /// Stations that are nodes 1 to `count`, all in the latest view and with leases.
    pub fn joined(count: usize, settings: &Settings) -> (Vec<Self>, Store) {
        let mut stations: Vec<_> = (1..=count).map(|n| Self::new(n, settings)).collect();
        let mut store = Store::default();
        for _ in 0..2 {
            for station in &mut stations {
                station.host.catch_up();
                station.tick(Time::ZERO);
                station.use_registry(&mut store);
            }
        }
        (stations, store)
    }

    pub fn id(&self) -> Option<NodeId> {
        self.host.node().map(Node::id)
    }

    pub fn node_mut(&mut self) -> &mut Node {
        self.host.node_mut().expect("the host is a member")
    }

    /// Takes the host's events, sets its time, and takes its next request.
    pub fn tick(&mut self, now: Time) {
        self.now = now;
        self.take_events();
        self.host.note_running(now);
        self.host.tick(now);
        self.take_events();
        self.request = self.request.take().or_else(|| self.host.poll_registry());
    }

    pub fn reply(&mut self, reply: RegistryReply) {
        self.request = None;
        self.host.handle_registry(reply);
        self.tick(self.now);
    }

    /// Serves requests until the host has no more.
    pub fn use_registry(&mut self, store: &mut Store) {
        while let Some(request) = &self.request {
            self.reply(store.serve(request));
        }
    }

    pub fn take_events(&mut self) {
        while let Some(event) = self.host.poll_event() {
            match event {
                HostEvent::Node(event) => self.events.push(event),
                HostEvent::View(_) | HostEvent::Aside(..) => {}
                HostEvent::LeaseUntil(until) => self.lease_until = until,
                HostEvent::Expelled | HostEvent::Retreated => {
                    (self.lease_until, self.expulsions) = (Time::ZERO, self.expulsions + 1);
                }
                HostEvent::Seek(..) if self.is_stranded => {}
                HostEvent::Seek(_, all) => all.into_iter().for_each(|n| self.host.on_reached(n)),
                HostEvent::Consult(all) => match &mut self.consulting {
                    Some(consulting) => consulting.extend(all),
                    None => all.iter().for_each(|a| self.host.on_testimony(a, Testimony::Nobody)),
                },
                HostEvent::Mismatch(why) => {
                    (self.lease_until, self.mismatch) = (Time::ZERO, Some(why))
                }
            }
        }
        while self.host.poll_transmit().is_some() {}
    }
}
