//! A real [`Host`] with a minimal driver.

use moorings_protocol::{
    Host, HostEvent, Node,
    naming::Claims,
    published::{Publications, Streaming},
    table::FromLog,
};

use super::*;

pub struct Station {
    pub host: Host,
    pub claims: Claims,
    pub publications: Publications,
    pub streaming: Streaming,
    now: Time,
    pub store: u64,
    /// Until when it would answer its workers.
    pub lease_until: Time,
    pub expulsions: u32,
    pub mismatch: Option<Mismatch>,
    /// What its node has said, oldest first.
    pub events: Vec<Event>,
    /// All that it has sent to the leader.
    pub asked: Vec<Request>,
    /// The nodes that it wants to try, with their stores.
    pub sought: Vec<(NodeId, u64)>,
    /// It is given a snapshot whenever it is two entries behind.
    pub takes_snapshots: bool,
}

impl Station {
    pub fn new(profile: Profile, settings: &Settings) -> Self {
        Self {
            store: profile.store,
            host: Host::new(settings.clone(), profile),
            claims: Claims::default(),
            publications: Publications::new(settings),
            streaming: Streaming::default(),
            now: Time::ZERO,
            lease_until: Time::ZERO,
            expulsions: 0,
            mismatch: None,
            events: Vec::new(),
            asked: Vec::new(),
            sought: Vec::new(),
            takes_snapshots: false,
        }
    }

    pub fn id(&self) -> Option<NodeId> {
        self.host.node().map(Node::id)
    }

    pub fn node_mut(&mut self) -> &mut Node {
        self.host.node_mut().expect("the host is a member")
    }

    pub fn tick(&mut self, now: Time) {
        self.take_events();
        self.host.note_running(now);
        self.host.tick(now);
        self.now = now;
        self.take_events();
        self.claims.tend(&mut self.host, now);
        self.publications.tend(&mut self.host, now);
        self.take_events();
    }

    pub fn hear(&mut self, input: FromLog) {
        self.host.on_log(input);
        self.take_events();
    }

    pub fn take_events(&mut self) {
        while let Some(event) = self.host.poll_event() {
            self.claims.on_event(&mut self.host, &event, self.now);
            self.publications.on_event(&mut self.host, &event, self.now);
            self.streaming.on_event(&self.host, &event);
            match event {
                HostEvent::Node(event) => self.events.push(event),
                HostEvent::LeaseUntil(until) => self.lease_until = until,
                HostEvent::Expelled => {
                    (self.lease_until, self.expulsions) = (Time::ZERO, self.expulsions + 1);
                }
                HostEvent::Seek(view, nodes) => {
                    let store = |node| (node, view.profile_of(node).unwrap().store);
                    self.sought.extend(nodes.into_iter().map(store));
                }
                HostEvent::Mismatch(why) => self.mismatch = Some(why),
                _ => {}
            }
        }
        while self.host.poll_transmit().is_some() {}
    }
}
