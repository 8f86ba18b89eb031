//! Drives the protocol's [`Publications`] and [`Streaming`] as a daemon does, in a cluster that has streams.

use moorings_protocol::{
    Event, HostEvent, NODE_ITSELF, Settings, Time,
    calls::CallKey,
    published::{Proposal, Publications, Streaming},
    streams::Call,
};

use super::{Cluster, Notice, Process};

pub(super) struct Streams {
    publications: Publications,
    streaming: Streaming,
}

impl Streams {
    pub fn new(settings: &Settings) -> Self {
        Self { publications: Publications::new(settings), streaming: Streaming::default() }
    }
}

impl Process {
    /// Says whether the event is for nobody else.
    pub(super) fn show_to_streams(&mut self, event: &HostEvent, now: Time) -> bool {
        let Some(Streams { publications, streaming }) = &mut self.streams else { return false };
        publications.on_event(&mut self.host, event, now + self.clock_ahead);
        streaming.on_event(&self.host, event);
        match event {
            HostEvent::Node(Event::Done { worker, .. }) => worker.index == NODE_ITSELF,
            HostEvent::Node(Event::AwaitsEntry { .. } | Event::HasApplied { .. }) => true,
            _ => matches!(event, HostEvent::Effect(_) | HostEvent::Result(..)),
        }
    }

    pub(super) fn release_streams(&mut self, worker: moorings_protocol::WorkerId) {
        if let Some(Streams { publications, streaming }) = &mut self.streams {
            streaming.release(&mut self.host, publications, worker);
        }
    }

    /// By the machine's clock.
    pub(super) fn next_tick(&self) -> Option<Time> {
        let streams = self.streams.as_ref().and_then(|it| it.publications.next_timer(&self.host));
        self.host.next_tick().into_iter().chain(streams).min()
    }
}

impl Cluster {
    /// For a machine that is serving. The reply is a [`Notice::Stream`].
    pub fn call_stream(&mut self, machine: usize, key: CallKey, call: Call) {
        self.tick(machine);
        let Process { host, streams, .. } = self.process(machine);
        let Streams { publications, streaming } =
            streams.as_mut().expect("the cluster has streams");
        streaming.call((host, publications), key, call).expect("a correct library may ask it");
        self.settle(machine);
    }

    pub fn unpublish(&mut self, machine: usize, name: &str) {
        self.tick(machine);
        let Process { host, streams, .. } = self.process(machine);
        let publications = &mut streams.as_mut().expect("the cluster has streams").publications;
        publications.change(host, name.into(), Proposal::default());
        self.settle(machine);
    }

    /// Whether no node has a call, a transaction or a discard left.
    pub fn are_streams_idle(&self) -> bool {
        let is_idle = |Process { host, streams, .. }: &Process| {
            let names = host.table().map(|table| &table.published);
            names.is_none_or(|it| it.intents().chain(it.discards()).next().is_none())
                && streams.iter().all(|it| it.publications.is_idle() && it.streaming.is_idle())
        };
        self.machines.iter().filter_map(|it| it.process.as_ref()).all(is_idle)
    }

    pub(super) fn tend_streams(&mut self, machine: usize) {
        let now = self.now;
        let Process { host, streams: Some(streams), clock_ahead, .. } = self.process(machine)
        else {
            return;
        };
        streams.publications.tend(host, now + *clock_ahead);
        self.take_events(machine);
        while let Process { host, streams: Some(it), .. } = self.process(machine)
            && let Some((key, reply)) = it.streaming.poll_reply(host, &mut it.publications)
        {
            self.notices.push_back(Notice::Stream(key, Box::new(reply)));
        }
    }
}
