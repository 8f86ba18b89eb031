//! Joins what the protocol says of names to the workers and calls that wait for it.

use moorings_ipc::Notice;
use moorings_protocol::{
    HostEvent, WorkerId,
    table::{Effect, names, published},
};

use super::{Dispatcher, steps::Step};
use crate::{failures, workers::calls::CallKey};

impl Dispatcher {
    /// Sees each of the host's events but deliveries, before any other part does.
    pub(super) fn show_to_names(&mut self, event: &HostEvent) {
        self.names.on_event(&mut self.host, event, self.now);
        match event {
            HostEvent::Effect(Effect::Name(names::Effect { name, from })) => {
                from.inspect(|worker| self.check_name_of(*worker));
                self.wake(self.calls.callers_of(name));
            }
            HostEvent::Effect(Effect::Published(published::Effect::Appeared(name))) => {
                self.wake(self.calls.callers_of(name));
            }
            HostEvent::Snapshot => {
                self.workers.named().into_iter().for_each(|worker| self.check_name_of(worker));
                self.wake(self.calls.callers_of_any_name());
            }
            _ => {}
        }
        self.pass_on_news_of_names();
    }

    pub(super) fn tend_names(&mut self) {
        self.step(Step::TendNames);
        while let Some(call) = self.calls.take_reader(|read| self.host.has_read(read)) {
            self.step(Step::Advance(call));
        }
    }

    pub(super) fn pass_on_news_of_names(&mut self) {
        while let Some(peer) = self.names.directory.poll_overtaken() {
            for watcher in self.names.watches.watchers_of(peer) {
                self.workers.notify(watcher, &Notice::NameInDoubt(peer));
            }
        }
        while let Some((worker, outcome)) = self.names.claims.poll_outcome() {
            if outcome.is_ok() {
                self.workers.confirm_name(worker);
                // Another may have taken it over already.
                self.check_name_of(worker);
            }
            self.names.answer_claim(worker, outcome);
        }
        self.call_handler().pass_on_stream_replies();
        while let Some((change, verdict)) = self.names.publications.poll_verdict() {
            match self.calls.caller_of_change(change) {
                Some((call, name)) => {
                    let answer = failures::answer_to_change(name, verdict);
                    self.call_handler().answer(call, answer);
                }
                None => self.names.answer_removal(change, verdict),
            }
        }
    }

    pub(super) fn on_gone(&mut self, worker: WorkerId) {
        for watcher in self.names.watches.on_gone(worker) {
            self.workers.notify(watcher, &Notice::Gone(worker));
        }
    }

    /// Tells a worker of this host if it has been replaced. One that is expelled has not.
    fn check_name_of(&mut self, worker: WorkerId) {
        if let Some(table) = self.host.table()
            && table.view.members.contains_key(&worker.node)
            && table.names.name_of(worker).is_none()
        {
            self.workers.unname(worker);
        }
    }

    fn wake(&mut self, calls: Vec<CallKey>) {
        calls.into_iter().for_each(|call| self.call_handler().consult_table(call));
    }
}
