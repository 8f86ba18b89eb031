//! The one way into the protocol, and the one place where its effects come out.
//!
//! Invariant: between steps the protocol's queue is empty, so the daemon's parts agree with it.

use std::io;

use moorings_ipc::Request;
use moorings_protocol::{LinkError, Misuse, Node, NodeId, ValueId, WorkerId, wire::Frame};

use super::Dispatcher;
use crate::{inbox::Input, peers::links::Reading, workers::calls::CallKey};

/// Anything that may give the protocol an input.
pub(super) enum Step<'a> {
    Tick,
    Frame(NodeId, Frame),
    EndReading { reading: Reading, outcome: io::Result<()>, is_writable: bool },
    WriteLinks,
    WriteUrgentLinks,
    TellLog,
    GetReady,
    HandOver,
    Leave,
    Input(Input),
    Request { worker: WorkerId, request: Request<'a> },
    MailboxFull(WorkerId, bool),
    RemoveWorker(WorkerId),
    ReleaseDeparted,
    AnswerQuestion,
    Advance(CallKey),
    Abandon(CallKey),
    SeekRoom { value: ValueId, unsaved_bytes: u64 },
    ReviewPulls,
    StartRepairs,
    TendNames,
    Steer,
    DialBack,
    Evict(ValueId),
}

/// Only what a worker or a peer has sent can be refused.
#[derive(Debug, thiserror::Error)]
pub(super) enum Refusal {
    #[error(transparent)]
    Misuse(#[from] Misuse),
    #[error(transparent)]
    Link(#[from] LinkError),
}

impl Dispatcher {
    pub(super) fn step(&mut self, step: Step) {
        self.try_step(step).expect("a step of the node's own is never refused");
    }

    #[inline]
    pub(super) fn try_step(&mut self, step: Step) -> Result<(), Refusal> {
        self.upkeep.note_step(&step);
        self.transfers.note_step(&step);
        let outcome = self.give(step);
        while let Some(event) = self.host.poll_event() {
            self.upkeep.note_event(&event);
            self.on_event(event);
        }
        outcome
    }

    #[inline]
    fn give(&mut self, step: Step) -> Result<(), Refusal> {
        let (host, now) = (&mut self.host, self.now);
        match step {
            Step::Tick => host.tick(now),
            Step::Frame(peer, frame) => {
                self.copies.pushes.note_frame(peer, &frame);
                host.receive(peer, frame)?
            }
            Step::EndReading { reading, outcome, is_writable } => {
                self.links.end_reading(reading, outcome, is_writable, host, now);
            }
            Step::WriteLinks => self.links.write(host, now),
            Step::WriteUrgentLinks => self.links.write_urgent(host, now),
            Step::TellLog => self.tell_log(),
            Step::GetReady => self.get_ready(),
            Step::HandOver => self.hand_over(),
            Step::Leave => self.leave(),
            Step::Input(input) => self.on_input(input),
            Step::Request { worker, request } => self.on_request(worker, request)?,
            Step::MailboxFull(worker, is_full) => {
                host.node_mut().into_iter().for_each(|node| node.set_mailbox_full(worker, is_full));
            }
            Step::RemoveWorker(worker) => self.call_handler().remove_worker(worker),
            Step::ReleaseDeparted => host.node_mut().into_iter().for_each(Node::release_departed),
            Step::AnswerQuestion => self.answer_oldest_question(),
            Step::Advance(call) => self.call_handler().advance(call),
            Step::Abandon(call) => self.call_handler().abandon(call),
            Step::SeekRoom { value, unsaved_bytes } => self.copies.seek(value, unsaved_bytes, host),
            Step::ReviewPulls => {
                self.call_handler().review_progress();
                let host = &mut self.host;
                self.copies.review_repairs(now, host);
                self.copies.review_link_pulls(now, host);
                self.copies.report_backups(host);
                self.copies.mend_files(host);
            }
            Step::StartRepairs => self.copies.start_repairs(now, host),
            Step::TendNames => {
                self.names.tend(host, now);
                self.pass_on_news_of_names();
            }
            Step::Steer => self.steering.advise(host),
            Step::DialBack => self.dial_backs.tend(host, now),
            Step::Evict(value) => host.node_mut().into_iter().for_each(|node| node.evict(value)),
        }
        Ok(())
    }
}
