//! Answers the calls that look for a worker, or are about a published name.
//!
//! None of them polls. Each waits in [`Calls`](crate::workers::calls::Calls) under the read, the name or the change
//! that will let it go on.

use moorings_ipc::{Address, Call, Failure, Holder, Outcome, PublishedCall, check_published_name};
use moorings_protocol::{
    Misuse, Reason, WorkerId,
    meaning::Part,
    published::{self, EVERY_NAME, Proposal},
    table::{self, ReadId},
};
use moorings_shm::boottime;

use crate::{
    failures,
    workers::{
        call_handler::CallHandler,
        calls::{CallKey, Waiting},
    },
};

impl CallHandler<'_> {
    /// A patient call waits for somebody to take the name, and may go by a read of up to a second ago.
    pub fn find_worker(&mut self, key: CallKey, address: Address, is_patient: bool) {
        match address {
            Address::Name(name) => {
                let is_fresh = is_patient && boottime() < self.names.directory.until();
                if !(is_fresh && self.introduce_holder(key, &name)) {
                    let read = Some(self.read());
                    self.wait(key, Waiting::Name { name, read, is_patient });
                }
            }
            Address::Id(peer) if self.is_gone(peer) => {
                self.answer(key, Err(failures::peer_gone(peer)));
            }
            Address::Id(peer) if self.view.is_some_and(|view| view.knows_node(peer.node)) => {
                self.introduce(key, Holder { worker: peer, as_of: 0 });
            }
            Address::Id(peer) => {
                let call = if is_patient { Call::Resolve(address) } else { Call::Holder(address) };
                let read = Some(self.read());
                self.wait(key, Waiting::Joiner { node: peer.node, call, read });
            }
        }
    }

    pub fn on_published_call(&mut self, key: CallKey, call: PublishedCall) -> Result<(), Misuse> {
        if let PublishedCall::Change { name, .. }
        | PublishedCall::OneOfSet { name, .. }
        | PublishedCall::LookUp { name, .. }
        | PublishedCall::Await { name } = &call
        {
            check_published_name(name).map_err(|_| Misuse)?;
        }
        let waiting = match call {
            PublishedCall::Change { name, handles, required, is_named } => {
                let worker = key.0;
                self.host.node().ok_or(Misuse)?.check_publishable(worker, &handles)?;
                if is_named && self.workers.name_of(worker).is_none() {
                    let verdict = Err(published::Failure::Fenced);
                    self.answer(key, failures::answer_to_change(&name, verdict));
                    return Ok(());
                }
                let proposal =
                    Proposal { handles, required, by: is_named.then_some(worker), stream: None };
                let change = self.names.publications.change(self.host, name.clone(), proposal);
                Waiting::Change { name, change: change.ok_or(Misuse)? }
            }
            PublishedCall::OneOfSet { name, part, handles, count, by } => {
                if let Part::Stream(image) = &part {
                    image
                        .cursors
                        .iter()
                        .try_for_each(|it| check_published_name(&it.name))
                        .map_err(|_| Misuse)?;
                }
                self.host.node().ok_or(Misuse)?.check_publishable(key.0, &handles)?;
                let proposal = Proposal { required: handles.len(), handles, by, stream: None };
                let change = self
                    .names
                    .publications
                    .change(self.host, name.clone(), proposal)
                    .ok_or(Misuse)?;
                self.names.publications.add_to_set(change, (key.0, count), part);
                Waiting::Change { name, change }
            }
            PublishedCall::LookUp { name, outrun_for } => {
                self.names.publications.note_outrun(self.host, &name, outrun_for, self.now);
                Waiting::Edition { name, since: self.now, read: Some(self.read()) }
            }
            PublishedCall::List { prefix } => {
                let read = Some(self.read());
                Waiting::List { prefix, with_meanings: false, read }
            }
            PublishedCall::Meanings { prefix, outrun_for } => {
                self.names.publications.note_outrun(self.host, EVERY_NAME, outrun_for, self.now);
                Waiting::List { prefix, with_meanings: true, read: Some(self.read()) }
            }
            PublishedCall::Marks { starts, raises } => {
                let table = self.host.table().ok_or(Misuse)?;
                if raises.iter().any(|(key, number)| table.published.mark(key) < Some(*number)) {
                    self.host.submit(table::Op::Published(table::published::Op::Mark(raises)));
                }
                Waiting::Marks { starts, read: Some(self.read()) }
            }
            PublishedCall::Await { name } => Waiting::Appearance { name },
        };
        self.wait(key, waiting);
        self.advance(key);
        Ok(())
    }

    /// Answers one of these calls, if the table now allows that.
    pub fn consult_table(&mut self, key: CallKey) {
        let Some(table) = self.host.table() else { return };
        let streams = table.published.streams();
        let answer = match self.calls.waiting(key) {
            Some(Waiting::Name { name, read: None, is_patient }) => {
                let (name, is_patient) = (name.clone(), *is_patient);
                if !self.introduce_holder(key, &name) && !is_patient {
                    self.abandon(key);
                }
                return;
            }
            Some(
                Waiting::Edition { read: None, .. }
                | Waiting::List { read: None, .. }
                | Waiting::Marks { read: None, .. },
            ) if table.is_in_doubt => Err(failures::in_doubt()),
            Some(Waiting::Edition { name, read: None, .. }) if streams.get(name).is_some() => {
                Err(failures::is_stream(name))
            }
            Some(Waiting::Edition { name, since, read: None }) => {
                let edition = table.published.edition(name).map(|it| (it.ticket.id, it.body));
                if edition.is_some() {
                    let took = self.now.saturating_sub(*since);
                    self.names.publications.note_read(self.host, name, took, self.now);
                }
                Ok(Outcome::Published(edition))
            }
            Some(Waiting::List { prefix, with_meanings: true, read: None }) => {
                Ok(Outcome::Meanings(table.published.meanings(prefix)))
            }
            Some(Waiting::List { prefix, read: None, .. }) => {
                let objects = table.published.editions(prefix).map(|(name, _)| name);
                let names = objects.chain(streams.starting(prefix).map(|(name, _)| name));
                let mut names = Vec::from_iter(names.map(String::from));
                names.sort();
                Ok(Outcome::Names(names))
            }
            Some(Waiting::Marks { starts, read: None }) => {
                Ok(Outcome::Marks(starts.iter().flat_map(|it| table.published.marks(it)).collect()))
            }
            Some(Waiting::Appearance { name }) if table.published.edition(name).is_some() => {
                Ok(Outcome::Nothing)
            }
            _ => return,
        };
        self.answer(key, answer);
    }

    /// What to say of a call that has failed for this reason. A recovery may have lost what held a ticket's values.
    pub fn allow_for_doubt(&self, reason: Reason, failure: Failure) -> Failure {
        let is_in_doubt = self.host.table().is_some_and(|table| table.is_in_doubt);
        if reason == Reason::Expired && is_in_doubt { failures::in_doubt() } else { failure }
    }

    fn read(&mut self) -> ReadId {
        self.names.directory.read(self.host, boottime())
    }

    /// Says whether a live worker has the name.
    fn introduce_holder(&mut self, key: CallKey, name: &str) -> bool {
        let holder = self.names.directory.holder(self.host, name);
        let Some(worker) = holder.filter(|holder| !self.is_gone(*holder)) else { return false };
        let as_of = self.host.table().map_or(0, |table| table.names.last_claim());
        self.introduce(key, Holder { worker, as_of });
        true
    }

    fn introduce(&mut self, key: CallKey, holder @ Holder { worker: peer, .. }: Holder) {
        // It may have gone before this node joined, or so long ago that it has been forgotten.
        if self.names.watches.watch(key.0, peer)
            && let Some(node) = self.host.node_mut()
        {
            node.inquire(peer);
        }
        self.answer(key, Ok(Outcome::Worker(holder)));
    }

    fn is_gone(&self, worker: WorkerId) -> bool {
        self.host.node().is_some_and(|node| self.names.watches.is_gone(worker, node))
    }
}
