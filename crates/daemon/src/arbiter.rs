//! A node with no store or workers. It takes part in the log, and answers operators' commands.

use std::{io, net::SocketAddr, sync::Arc, sync::mpsc, time::Duration};

use mio::Poll;
use moorings_protocol::{
    NodeId, Time, View,
    table::{FromLog, ReadId, ToLog},
};
use moorings_shm::awake_time;
use moorings_transport::{Event, Peer, Transport};

use crate::{
    Config, Stopper,
    admin::{asking::ANSWER_WITHIN, salvage, survey::Question},
    control::Log,
    inbox::{Inbox, Input},
    listener::Listener,
    report::{Answer, NOBODY},
    startup,
};

pub struct Arbiter {
    transport: Arc<Transport>,
    log: Log,
    listener: Listener,
    inbox: Inbox,
    inputs: mpsc::Receiver<Input>,
    /// As of the last command.
    view: Option<Arc<View>>,
    /// The commands that await a read of the log.
    readers: Vec<(ReadId, mpsc::Sender<()>)>,
    last_read: u64,
    /// When it was first asked to stop, and the least patience that it has been given.
    stop: Option<(Time, Duration)>,
}

impl Arbiter {
    pub fn start(config: Config) -> io::Result<Self> {
        let (inbox, inputs) = Inbox::new(&Poll::new()?)?;
        let (transport, profile, log) = startup::open_port(&config, &inbox)?;
        let listener =
            Listener::open(&config, None, log.log.clone(), inbox.clone(), transport.clone())?;
        let log = log.start(&config, profile, transport.clone(), inbox.sender())?;
        let (view, readers, last_read, stop) = Default::default();
        Ok(Self { transport, log, listener, inbox, inputs, view, readers, last_read, stop })
    }

    pub fn stopper(&self) -> Stopper {
        Stopper(self.inbox.clone())
    }

    /// Runs until stopped, calling `on_ready` once with its id and where it listens.
    pub fn run(mut self, on_ready: impl FnOnce(String, SocketAddr)) -> io::Result<()> {
        let outcome = self.take_inputs(on_ready);
        self.listener.close();
        outcome.map_err(io::Error::other)
    }

    fn take_inputs(&mut self, on_ready: impl FnOnce(String, SocketAddr)) -> Result<(), String> {
        let mut on_ready = Some(on_ready);
        loop {
            let stop_by = self
                .stop
                .map(|(since, patience)| since + self.log.standing().time_to_resign(patience));
            let input = match stop_by {
                None => self.inputs.recv().ok(),
                Some(at) if at <= awake_time() => None,
                Some(at) => self.inputs.recv_timeout(at.saturating_sub(awake_time())).ok(),
            };
            match input {
                None => return Ok(()),
                Some(Input::Fail(why)) => return Err(why),
                Some(Input::LogChanged) => {
                    let standing = self.log.standing();
                    // It has no store to keep, and whoever watches it should see that it is of no use.
                    if standing.has_halted() {
                        return Err(standing.trouble().unwrap_or_default());
                    }
                    let id = standing.status.arbiter_id.filter(|_| standing.status.is_settled);
                    if let Some((id, on_ready)) = id.and_then(|id| Some((id, on_ready.take()?))) {
                        on_ready(id.to_string(), self.transport.local_addr());
                    }
                }
                Some(input) => self.on_input(input),
            }
        }
    }

    /// What only a member could answer gets no reply.
    fn on_input(&mut self, input: Input) {
        match input {
            Input::Stop { patience, .. } => {
                self.log.begin_to_stop();
                let (_, least) = self.stop.get_or_insert((awake_time(), patience));
                *least = patience.min(*least);
            }
            Input::Membership(reply) => {
                self.update_view().inspect(|view| _ = reply.send((NOBODY, view.clone())));
            }
            Input::Streams(reply) => {
                self.log
                    .look_later(move |it| _ = reply.send(crate::admin::streams::describe_all(it)));
            }
            Input::Read(reply) => {
                self.last_read += 1;
                self.readers.push((ReadId(self.last_read), reply));
                self.log.send(ToLog::Read(ReadId(self.last_read)));
            }
            Input::Log(FromLog::Read(answered)) => {
                let done = self.readers.extract_if(.., |(read, _)| *read <= answered);
                done.for_each(|(_, reply)| _ = reply.send(()));
            }
            Input::Transport(Event::TableWanted { question, answer }) => {
                salvage::answer(&self.log, None, &question, answer);
            }
            Input::Ask { nodes, question, reply } => self.ask(&nodes, &question, &reply),
            Input::SoundOut(nodes, reply) => {
                // It has no links. But the log goes on for as long as it hears a member.
                let counts = self.log.look(move |table| {
                    let is_heard = |node| !table.liveness.has_lapsed(node, &table.view);
                    nodes.into_iter().map(|node| is_heard(node).then_some(table.index)).collect()
                });
                _ = reply.send(counts.unwrap_or_default());
            }
            _ => {}
        }
    }

    fn update_view(&mut self) -> Option<Arc<View>> {
        let view = self.log.look(|table| table.view.clone())?;
        self.transport.set_identity(Some((view.cluster, NOBODY)));
        if let Some(old) = self.view.replace(view.clone()) {
            let gone = old.members.keys().filter(|node| !view.members.contains_key(node));
            gone.for_each(|node| self.transport.forget(*node));
        }
        Some(view)
    }

    fn ask(&self, nodes: &[NodeId], question: &Question, reply: &mpsc::Sender<Answer>) {
        let text = serde_json::to_vec(question).expect("questions are plain data");
        for &node in nodes {
            let member = self.view.as_ref().and_then(|view| view.members.get(&node));
            let peer = member.map(|member| Peer { node, address: member.profile.address.clone() });
            let reply = reply.clone();
            self.transport.ask(Vec::from_iter(peer), text.clone(), ANSWER_WITHIN, move |mut it| {
                _ = reply.send((node, it.pop().flatten()));
            });
        }
    }
}
