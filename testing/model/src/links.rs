//! Two real hosts, whose connections break at any byte. What was written on a broken connection may
//! be lost, or may still arrive, even after what is written on the next.

use std::time::Duration;

use moorings_protocol::{Event, Flaw, NodeId, Settings, Time, WorkerId, wire};

use crate::{Model, Station, Violation, settings, shared::Shared};

#[derive(Clone, Hash)]
pub struct Links {
    ends: [End; 2],
    /// It stands still.
    now: Time,
    breaks_left: u8,
    half_writes_left: u8,
}

#[derive(Clone, Hash)]
struct End {
    station: Shared<Station>,
    sent: u8,
    to_send: u8,
    /// What this end has written on each of its connections and the other has not read, newest last.
    connections: Vec<Vec<u8>>,
}

/// Each names the end that acts, or that wrote what is read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LinkStep {
    Send(usize),
    EndWindow(usize),
    WriteAll(usize),
    WriteHalf(usize),
    Read {
        writer: usize,
        connection: usize,
    },
    Break(usize),
    /// The driver has waited too long for an acknowledgement, and connects again.
    Redial(usize),
}

fn worker(end: usize) -> WorkerId {
    WorkerId { node: NodeId(end as u32 + 1), index: 1 }
}

impl Links {
    /// Each end sends so many messages.
    pub fn new(sends: [u8; 2], breaks: u8, half_writes: u8, flaw: Option<Flaw>) -> Self {
        // With no window every tick is the end of one, so the clock need not move.
        let settings = Settings { window: Duration::ZERO, ..settings(flaw) };
        let (stations, _, now) = Station::joined(2, &settings);
        let ends = [0, 1].map(|end| {
            let mut station = Shared::new(stations[end].clone());
            station.edit(|station| station.node_mut().add_worker());
            End { station, sent: 0, to_send: sends[end], connections: vec![Vec::new()] }
        });
        let mut links = Self { ends, now, breaks_left: breaks, half_writes_left: half_writes };
        // What the two say on joining is got out of the way.
        while links
            .ends
            .iter()
            .enumerate()
            .any(|(n, end)| end.station.host.backlog(worker(1 - n).node) > 0)
        {
            for step in links.owed_steps() {
                links.take(&step).expect("nothing has broken yet");
            }
        }
        links
    }

    fn write(&mut self, end: usize, share: usize) {
        let (End { station, connections, .. }, to) = (&mut self.ends[end], worker(1 - end).node);
        let bytes = station.host.unwritten(to);
        let length = bytes.len() / share;
        connections.last_mut().expect("there is always one").extend(&bytes[..length]);
        station.edit(|station| station.host.wrote(to, length));
    }

    fn read(&mut self, writer: usize, connection: usize) -> Result<(), Violation> {
        let bytes = &mut self.ends[writer].connections[connection];
        let Some((frame, length)) = wire::decode(bytes).map_err(|error| error.to_string())? else {
            return Ok(());
        };
        bytes.drain(..length);
        self.ends[1 - writer].station.edit(|station| {
            let result = station.host.receive(worker(writer).node, frame);
            station.take_events();
            result.map_err(|error| error.to_string())
        })
    }

    fn reconnect(&mut self, end: usize) {
        self.ends[end].connections.push(Vec::new());
        self.ends[end].station.edit(|station| {
            station.host.reconnected(worker(1 - end).node);
            station.take_events();
        });
    }

    fn received(&self, end: usize) -> Vec<u8> {
        let bodies = self.ends[end].station.events.iter().filter_map(|event| match event {
            Event::Deliver { body, .. } => Some(body[0]),
            _ => None,
        });
        bodies.collect()
    }
}

impl Model for Links {
    type Step = LinkStep;

    fn owed_steps(&self) -> Vec<LinkStep> {
        let steps = [0, 1].map(|end| {
            let connection = self.ends[end].connections.len() - 1;
            [
                LinkStep::EndWindow(end),
                LinkStep::WriteAll(end),
                LinkStep::Read { writer: end, connection },
            ]
        });
        steps.concat()
    }

    fn optional_steps(&self) -> Vec<LinkStep> {
        let mut steps = Vec::new();
        for (index, end) in self.ends.iter().enumerate() {
            steps.extend((end.sent < end.to_send).then_some(LinkStep::Send(index)));
            steps.extend((self.breaks_left > 0).then_some(LinkStep::Break(index)));
            steps.extend((self.half_writes_left > 0).then_some(LinkStep::WriteHalf(index)));
            let broken = 0..end.connections.len() - 1;
            steps.extend(broken.map(|connection| LinkStep::Read { writer: index, connection }));
        }
        steps
    }

    fn take(&mut self, step: &LinkStep) -> Result<(), Violation> {
        match *step {
            LinkStep::Send(end) => {
                let body = vec![self.ends[end].sent];
                self.ends[end].sent += 1;
                self.ends[end].station.edit(|station| {
                    let sent =
                        station.node_mut().send(worker(end), worker(1 - end), Vec::new(), body);
                    station.take_events();
                    sent.map_err(|misuse| misuse.to_string())
                })?;
            }
            LinkStep::EndWindow(end) => self.ends[end].station.edit(|s| s.tick(self.now)),
            LinkStep::WriteAll(end) => self.write(end, 1),
            LinkStep::WriteHalf(end) => {
                self.half_writes_left -= 1;
                self.write(end, 2);
            }
            LinkStep::Read { writer, connection } => self.read(writer, connection)?,
            LinkStep::Break(end) => {
                self.breaks_left -= 1;
                self.reconnect(end);
            }
            LinkStep::Redial(end) => self.reconnect(end),
        }
        Ok(())
    }

    fn check(&self) -> Result<(), Violation> {
        for received in [0, 1].map(|end| self.received(end)) {
            if !received.iter().copied().eq(0..received.len() as u8) {
                return Err(format!("messages arrive as {received:?}"));
            }
        }
        Ok(())
    }

    fn check_at_rest(&self) -> Result<Option<LinkStep>, Violation> {
        for (index, end) in self.ends.iter().enumerate() {
            let (host, peer) = (&end.station.host, worker(1 - index).node);
            if end.connections.len() > 10 {
                return Err("a link is dialled again and again".into());
            } else if host.awaits_acknowledgement(peer) {
                return Ok(Some(LinkStep::Redial(index)));
            } else if self.received(1 - index).len() < end.sent.into() {
                return Err("a message is lost".into());
            } else if host.backlog(peer) > 0 {
                return Err("acknowledged frames are kept".into());
            }
        }
        Ok(None)
    }

    fn describe(&self, step: &LinkStep) -> String {
        format!("{step:?}")
    }
}
