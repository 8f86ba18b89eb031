//! What comes from peers and from the node's other threads.

use std::{io, sync::mpsc};

use moorings_protocol::{Node, NodeId};
use moorings_transport as transport;

use super::{Dispatcher, steps::Step};
use crate::{
    admin::{
        asking::ANSWER_WITHIN,
        operations,
        salvage::{self, Kept},
        survey::{self, Question},
    },
    inbox::Input,
    pacing::Share,
    peers,
    report::Answer,
};

impl Dispatcher {
    pub(super) fn read_link(&mut self, id: u32, is_closed: bool, is_writable: bool) {
        let Some(mut reading) = self.links.begin_reading(id) else { return };
        let outcome = reading.read_frames(is_closed, |peer, run| {
            self.host.expect(run);
            run.drain(..)
                .try_for_each(|frame| self.try_step(Step::Frame(peer, frame)))
                .map_err(io::Error::other)
        });
        self.step(Step::EndReading { reading, outcome, is_writable });
    }

    pub(super) fn on_input(&mut self, input: Input) {
        match input {
            Input::Transport(event) => self.on_transport_event(event),
            Input::Log(message) => self.on_log(message),
            Input::LogChanged => self.on_log_changed(),
            Input::Read(reply) => self.readers.push((self.host.read(), reply)),
            Input::Claim(claim) if self.workers.is_member(claim.worker) => {
                self.names.claim(claim, &mut self.host, self.now);
            }
            Input::Claim(_) => {}
            Input::Unpublish(name, commander, reply) => {
                self.names.unpublish((name, commander), reply, &mut self.host, self.now);
            }
            Input::RoomFreed => self.next_chores = self.now,
            Input::Disk(event) => {
                self.copies.on_disk_event(event, &mut self.host, self.now);
                self.next_chores = self.now;
            }
            Input::Attach { socket, name, reply } => {
                let takes_workers = !self.is_stopping();
                let node = self.host.node_mut().filter(|_| takes_workers);
                _ = reply.send(node.map_or(Ok(None), |n| self.workers.attach(socket, name, n)));
            }
            Input::Membership(reply) => {
                self.host.node().inspect(|node| _ = reply.send((node.id(), node.view().clone())));
            }
            Input::Streams(reply) => {
                self.host
                    .table()
                    .inspect(|it| _ = reply.send(crate::admin::streams::describe_all(it)));
            }
            Input::Ask { nodes, question, reply } => self.ask(&nodes, &question, &reply),
            Input::SoundOut(nodes, reply) => {
                _ = reply.send(nodes.into_iter().map(|node| self.host.sound_out(node)).collect());
            }
            Input::UnreachableTargets(reply) => {
                _ = reply.send(operations::unreachable_targets(&self.host, &self.transport));
            }
            Input::StrandedValues(reply) => {
                _ = reply.send(self.host.node().map_or(0, Node::stranded_values));
            }
            Input::SentPuts(reply) => {
                self.serve_workers();
                _ = reply.send(self.host.node().map(Node::sent_puts).unwrap_or_default());
            }
            Input::SentMail(reply) => _ = reply.send(self.host.sent_mail()),
            Input::Undelivered(mail, reply) => {
                let has_delivered = self.host.has_delivered(&mail);
                _ = reply.send(if has_delivered { 0 } else { self.host.undelivered_mail().max(1) });
            }
            Input::Frozen(reply) => {
                Kept::by(&self.host).into_iter().for_each(|it| _ = reply.send(it))
            }
            Input::Salvaged(written) => {
                if salvage::has_all(&written, &self.host.last_copies()) {
                    self.host.note_salvaged();
                }
            }
            Input::Order(change) => self.host.order(change),
            Input::Withdraw(change) => self.host.withdraw(&change),
            Input::TakePlacesBack(before) => {
                self.host.node_mut().into_iter().for_each(|node| node.take_places_back(&before))
            }
            Input::Stop { patience, outlasts_company } => {
                self.begin_to_stop(patience, outlasts_company)
            }
            Input::Fail(why) => self.fail(why),
        }
    }

    fn on_transport_event(&mut self, event: transport::Event) {
        match event {
            transport::Event::Link { me, peer, dialed, stream } => {
                self.links.on_connected(me, peer, dialed, stream, &mut self.host, self.now);
            }
            transport::Event::DialFailed { peer } => {
                self.links.on_dial_failed(peer, &mut self.host)
            }
            transport::Event::NewPath { peer } => {
                self.links.on_new_path(peer, &self.host, self.now)
            }
            transport::Event::DialledBack { me, peer, outcome } => {
                self.dial_backs.on_outcome([me, peer], outcome, &mut self.host, self.now);
            }
            transport::Event::ReversalWanted { peer, lane } => {
                peers::ask_to_dial(&mut self.host, peer, lane);
            }
            transport::Event::Reached { peer } => self.host.on_reached(peer),
            transport::Event::TableWanted { question, answer } => {
                let frozen = self.host.own_table().filter(|_| self.host.is_frozen());
                salvage::answer(&self.log, frozen, &question, answer);
            }
            transport::Event::Control(_) => {
                unreachable!("it goes straight to the log's thread")
            }
            transport::Event::Pulled { pull, blob } => {
                self.vigil.note_end(self.now);
                if let Some(value) = self.copies.value_of(pull) {
                    self.call_handler().note_pull(value);
                    self.on_pulled(value, blob);
                } else if let Some(call) = self.calls.caller_of(pull) {
                    self.call_handler().on_part_pulled(call, blob);
                } else if let Some(value) = self.copies.mended_by(pull) {
                    self.copies.bring_back(value, &blob.into(), &mut self.host);
                    self.next_chores = self.now;
                }
            }
            transport::Event::GivenBack { pull } => match self.calls.caller_of(pull) {
                Some(call) => {
                    self.calls.set_pull(call, None);
                    self.call_handler().advance(call);
                }
                None => self.copies.on_given_back(pull, &mut self.host),
            },
            // A keeper has every value that is held, unless it has left the group or can't read it.
            transport::Event::Lacking { pull, source, view, .. } => {
                if self.view.as_ref().is_some_and(|own| own.number < view) {
                    self.host.catch_up();
                } else if let Some(value) = self.copies.value_of(pull) {
                    self.host.node_mut().into_iter().for_each(|node| node.lacking(value, source));
                } else if let Some((fetch, ..)) =
                    self.calls.caller_of(pull).and_then(|it| self.calls.fetch(it))
                {
                    fetch.note_lacking(source);
                }
            }
            transport::Event::Question { question, answer } => {
                // An empty answer reads as none.
                self.questions
                    .push(question, Box::new(|text| answer.send(text.unwrap_or_default())));
            }
        }
    }

    pub(super) fn ask_who_ran_on(&mut self) {
        let Some(node) = self.host.node() else { return };
        let peers = node.view().members.keys().copied().filter(|peer| *peer != node.id());
        if let Some((peers, reply)) = self.workers.stops.next_question(peers) {
            self.ask(&peers, &Question::Runs, &reply);
        }
    }

    fn ask(&mut self, nodes: &[NodeId], question: &Question, reply: &mpsc::Sender<Answer>) {
        let me = self.host.node().map(Node::id);
        let text = serde_json::to_vec(question).expect("questions are plain data");
        for &node in nodes {
            let reply = reply.clone();
            if Some(node) == me {
                self.questions
                    .push(text.clone(), Box::new(move |text| _ = reply.send((node, text))));
            } else {
                let peers = peers::among(&[node], &self.host);
                self.transport.ask(peers, text.clone(), ANSWER_WITHIN, move |mut answers| {
                    _ = reply.send((node, answers.pop().flatten()));
                });
            }
        }
    }

    pub(super) fn answer_questions(&mut self) {
        if !self.questions.is_empty() {
            // An answer should reflect whatever the asker did before it asked.
            self.serve_workers();
            self.step(Step::ReleaseDeparted);
            Share::spend(|| {
                self.step(Step::AnswerQuestion);
                !self.questions.is_empty()
            });
        }
    }

    pub(super) fn answer_oldest_question(&mut self) {
        let Some((text, askers)) = self.questions.pop() else { return };
        let answer = serde_json::from_slice(&text).ok().and_then(|question| self.answer(&question));
        askers.into_iter().for_each(|asker| asker(answer.clone()));
    }

    fn answer(&mut self, question: &Question) -> Option<Vec<u8>> {
        self.workers.clear_shelves();
        let Self { host, workers, copies, transport, scribes, now, .. } = self;
        survey::answer(question, host, workers, copies, transport, scribes, *now)
    }
}
