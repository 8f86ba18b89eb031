//! The workers of a steady load, and the count of what they hold.

mod faults;

use std::time::Duration;

use fastrand::Rng;
use moorings_protocol::{CallId, Event, Handle, Outcome, Time, ValueId, WorkerId};
use rustc_hash::FxHashMap;

use super::{Cost, Figures, Load, rivals::Rivals};
use crate::{
    Violation,
    cluster::{Cluster, Notice, Tag},
    log_uniform,
    oracle::{Verdict, ensure},
};

pub(super) use faults::PAUSE;

const PROPER: &str = "a worker uses only what it holds";

/// Workers are numbered, and dealt out to the hosts in turn.
pub(super) struct Traffic {
    pub cluster: Cluster,
    pub figures: Figures,
    rng: Rng,
    workers: Vec<WorkerId>,
    handles_per_value: usize,
    /// Every value that has been put, by its number. The last `alive` of them are in use.
    values: Vec<Value>,
    alive: usize,
    retired: usize,
    numbers: FxHashMap<ValueId, usize>,
    faults: faults::Faults,
    /// The number of the value that each open fetch is for, and its worker.
    fetches: FxHashMap<CallId, (usize, u32)>,
    fetches_made: u64,
    popular_workers: Zipf,
    popular_values: Zipf,
    measuring: std::ops::Range<Time>,
    before: (Vec<Cost>, u64),
    rivals: Option<Rivals>,
}

struct Value {
    size: u64,
    maker: usize,
    handle: Option<Handle>,
    /// For each handle, the worker that has it or is being sent it.
    holders: Vec<Holder>,
    /// The put, the handles and the fetches that have not ended.
    uses: u32,
    last_dropped: Time,
    /// By machine. A put that hedges has several ids.
    copies: Vec<(usize, ValueId)>,
    freed_at: Time,
    contact: faults::Contact,
}

#[derive(Clone, Copy, PartialEq)]
enum Holder {
    Has(u32),
    /// The receiver, and the sender's host.
    Awaits(u32, u16),
    None,
}

/// The running total of the weights, with an exponent of 0.99.
struct Zipf(Vec<f64>);

impl Zipf {
    fn new(ranks: usize) -> Self {
        let totals = (1..=ranks).scan(0.0, |total, rank| {
            *total += (rank as f64).powf(-0.99);
            Some(*total)
        });
        Self(totals.collect())
    }

    fn draw(&self, rng: &mut Rng) -> usize {
        let point = rng.f64() * self.0[self.0.len() - 1];
        self.0.partition_point(|total| *total < point)
    }
}

impl Traffic {
    pub fn new(load: &Load, mut cluster: Cluster) -> Self {
        Self {
            faults: faults::Faults::plan(load, &cluster),
            workers: (0..load.workers).map(|w| cluster.add_worker(w % load.hosts)).collect(),
            cluster,
            figures: Figures { hosts: load.hosts, seconds: load.seconds, ..Figures::default() },
            rng: Rng::with_seed(!load.seed),
            handles_per_value: load.handles_per_value,
            values: Vec::new(),
            alive: load.values,
            retired: 0,
            numbers: FxHashMap::default(),
            fetches: FxHashMap::default(),
            fetches_made: 0,
            popular_workers: Zipf::new(load.workers),
            popular_values: Zipf::new(load.values),
            measuring: Time::MAX..Time::MAX,
            before: (Vec::new(), 0),
            rivals: load.rivals.then(|| Rivals::new(load)),
        }
    }

    pub fn run_for(&mut self, length: Duration) -> Verdict {
        let until = self.cluster.now + length;
        loop {
            while let Some(notice) = self.cluster.notices.pop_front() {
                self.on_notice(notice)?;
            }
            if !self.cluster.step(until) {
                self.rivals.iter_mut().for_each(|rivals| rivals.advance(until));
                return Ok(());
            }
        }
    }

    pub fn replace_oldest(&mut self) {
        if self.values.len() - self.retired == self.alive {
            self.retire_oldest();
        }
        let (number, mut maker) = (self.values.len(), self.popular_workers.draw(&mut self.rng));
        while !self.can_act(maker) {
            maker = self.popular_workers.draw(&mut self.rng);
        }
        let size = log_uniform(&mut self.rng, 1e6, 2e9) as u64;
        self.values.push(Value {
            size,
            maker,
            handle: None,
            holders: Vec::new(),
            uses: 1,
            last_dropped: Time::MAX,
            copies: Vec::new(),
            freed_at: Time::MAX,
            contact: faults::Contact::default(),
        });
        let (id, host) = self.worker(maker);
        let call = CallId(number as u64);
        self.cluster.write_draft(host, id, call, Tag(number as u64));
        self.cluster.call(host, |node| node.put(id, call, size)).expect(PROPER);
        self.figures.puts += self.is_measuring();
    }

    pub fn retire_oldest(&mut self) {
        self.retired += 1;
        let number = self.retired - 1;
        (0..self.values[number].holders.len()).for_each(|slot| self.drop_slot(number, slot));
    }

    pub fn relay(&mut self) {
        // A handle that is under way, or that has not been made yet, can't be sent.
        for _ in 0..64 {
            let number = self.rng.usize(self.retired..self.values.len());
            let slot = self.rng.usize(..self.handles_per_value);
            if let Some(&Holder::Has(sender)) = self.values[number].holders.get(slot)
                && self.can_act(sender as usize)
            {
                self.send(number, (slot, sender as usize), slot);
                return self.drop_handle(number, sender as usize);
            }
        }
    }

    pub fn fetch(&mut self) {
        let number = self.retired + self.popular_values.draw(&mut self.rng) * 7919 % self.alive;
        let value = &self.values[number];
        let holder = self.rng.choice(&value.holders).copied();
        let (Some(handle), Some(Holder::Has(worker))) = (value.handle, holder) else { return };
        if !self.can_act(worker as usize) {
            return;
        }
        self.values[number].uses += 1;
        self.fetches_made += 1;
        let ((id, host), call) = (self.worker(worker as usize), CallId(!self.fetches_made));
        self.fetches.insert(call, (number, worker));
        self.cluster.call(host, |node| node.fetch(id, call, handle)).expect(PROPER);
        self.figures.fetches += self.is_measuring();
    }

    pub fn start_measuring(&mut self) {
        self.measuring.start = self.cluster.now;
        self.before = (self.costs(), self.cluster.log.bytes_sent);
        self.rivals.iter_mut().for_each(Rivals::start_measuring);
    }

    pub fn stop_measuring(&mut self) {
        self.measuring.end = self.cluster.now;
        let costs = self.costs();
        let figures = &mut self.figures;
        for (after, before) in costs.iter().zip(&self.before.0) {
            let (messages, bytes) = (after.messages - before.messages, after.bytes - before.bytes);
            figures.bookkeeping.messages += messages;
            figures.bookkeeping.bytes += bytes;
            figures.busiest_host.messages = figures.busiest_host.messages.max(messages);
            figures.busiest_host.bytes = figures.busiest_host.bytes.max(bytes);
        }
        figures.log_bytes = self.cluster.log.bytes_sent - self.before.1;
        let nodes = (0..figures.hosts).filter_map(|host| self.cluster.node(host));
        figures.live_handles = nodes.map(|node| node.census(&[]).handles).sum();
        self.rivals.iter_mut().for_each(Rivals::stop_measuring);
    }

    pub fn finish(mut self) -> Result<Figures, Violation> {
        let nodes = (0..self.figures.hosts).filter_map(|host| self.cluster.node(host));
        self.figures.bytes_left = nodes.map(|node| node.census(&[]).copy_bytes).sum();
        self.check_reclaimed_in_time()?;
        let size_of = |number: usize| self.values[number].size;
        self.figures.rivals = self.rivals.map(|rivals| rivals.results(size_of)).unwrap_or_default();
        self.cluster.check_empty().map(|()| self.figures)
    }

    fn is_measuring(&self) -> u64 {
        self.measuring.contains(&self.cluster.now).into()
    }

    fn costs(&self) -> Vec<Cost> {
        let hosts = (0..self.figures.hosts).filter_map(|host| self.cluster.host(host));
        let traffic = hosts.map(|host| host.bookkeeping());
        traffic.map(|sent| Cost { messages: sent.messages, bytes: sent.bytes }).collect()
    }

    fn worker(&self, worker: usize) -> (WorkerId, usize) {
        (self.workers[worker], worker % self.figures.hosts)
    }

    /// Sends the handle in one slot, which this worker has, to make the handle in another.
    fn send(&mut self, number: usize, (from_slot, sender): (usize, usize), slot: usize) {
        let (id, host) = self.worker(sender);
        let value = &mut self.values[number];
        let receiver = loop {
            let worker = self.rng.u32(..self.workers.len() as u32);
            let has =
                |h: &Holder| matches!(*h, Holder::Has(w) | Holder::Awaits(w, _) if w == worker);
            if worker as usize % self.figures.hosts != host && !value.holders.iter().any(has) {
                break worker;
            }
        };
        // Nobody is told who has died, so some handles are sent to the dead and go no further.
        let is_owed = !self.faults.is_dead(receiver as usize);
        value.holders[slot] =
            if is_owed { Holder::Awaits(receiver, host as u16) } else { Holder::None };
        value.uses += u32::from(is_owed);
        self.faults.note(
            &mut value.contact,
            receiver as usize % self.figures.hosts,
            self.cluster.now,
        );
        let (handles, to) =
            (value.handle.into_iter().collect::<Vec<_>>(), self.worker(receiver as usize).0);
        let body = (slot as u32).to_le_bytes().to_vec();
        self.cluster.call(host, |node| node.send(id, to, handles, body)).expect(PROPER);
        self.figures.handoffs += self.is_measuring();
        if let Some(rivals) = &mut self.rivals {
            rivals.send(number, (from_slot, sender), (slot, receiver as usize));
        }
    }

    fn drop_slot(&mut self, number: usize, slot: usize) {
        let Some(&Holder::Has(worker)) = self.values[number].holders.get(slot) else { return };
        if !self.can_act(worker as usize) {
            return self.faults.drops_put_off.push((number, slot));
        }
        self.values[number].holders[slot] = Holder::None;
        self.rivals.iter_mut().for_each(|rivals| rivals.drop(number, slot, worker as usize));
        self.drop_handle(number, worker as usize);
    }

    fn drop_handle(&mut self, number: usize, worker: usize) {
        let ((id, host), handle) = (self.worker(worker), self.values[number].handle.expect(PROPER));
        self.cluster.call(host, |node| node.drop_handle(id, handle)).expect(PROPER);
        self.faults.note(&mut self.values[number].contact, host, self.cluster.now);
        self.end_use(number);
    }

    fn end_use(&mut self, number: usize) {
        let value = &mut self.values[number];
        value.uses -= 1;
        if value.uses == 0 {
            (value.last_dropped, value.holders) = (self.cluster.now, Vec::new());
        }
    }

    fn on_notice(&mut self, notice: Notice) -> Verdict {
        match notice {
            Notice::ForWorker(Event::Deliver { sender, receiver, handles, body }, _) => {
                let slot = body.first_chunk().map_or(0, |slot| u32::from_le_bytes(*slot) as usize);
                let number = self.numbers[&handles[0].value];
                match self.cluster.node(self.cluster.log.machine_of(sender.node)) {
                    Some(_) => self.on_delivery(receiver, number, slot)?,
                    None => self.on_delivery_from_the_lost(receiver, number)?,
                }
            }
            Notice::ForWorker(Event::Done { call, result: Ok(Outcome::Handle(handle)), .. }, _) => {
                self.on_saved(call.0 as usize, handle)?;
            }
            Notice::ForWorker(Event::Done { call, result: Ok(_), .. }, bytes) => {
                let (number, _) = self.fetches.remove(&call).expect("only fetches end this way");
                ensure!(
                    bytes == Some(Tag(number as u64)),
                    RightBytes,
                    "{number} read as {bytes:?}"
                );
                self.end_use(number);
            }
            Notice::ForWorker(Event::Bounced { receiver, .. }, _)
                if self.faults.dead_ids.contains(&receiver) => {}
            Notice::ForWorker(event, _) => {
                ensure!(false, Cause, "{event:?}");
            }
            Notice::Adopted { machine, call, value, .. } => {
                let is_first = self.values[call.0 as usize].copies.is_empty();
                ensure!(is_first || self.faults.have_struck(), Cause, "{value} is a hedge");
                self.numbers.insert(value, call.0 as usize);
                self.on_stored(machine, value);
            }
            Notice::Stored { machine, value } => self.on_stored(machine, value),
            Notice::Discarded { machine, value } => self.on_discarded(machine, value)?,
            Notice::ViewAfter(before) => self.on_view(&before)?,
            Notice::WorkerExpelled(_) | Notice::Ended(_) | Notice::Stopped(_) => {
                ensure!(false, Cause, "{notice:?}");
            }
            _ => {}
        }
        Ok(())
    }

    fn on_stored(&mut self, machine: usize, id: ValueId) {
        let value = &mut self.values[self.numbers[&id]];
        value.copies.push((machine, id));
        self.faults.note(&mut value.contact, machine, self.cluster.now);
    }

    fn on_saved(&mut self, number: usize, handle: Handle) -> Verdict {
        let value = &mut self.values[number];
        let copies = value.copies.iter().filter(|(_, id)| *id == handle.value);
        ensure!(copies.count() >= 2, Saved, "{handle:?} is only on {:?}", value.copies);
        let maker = value.maker;
        value.handle = Some(handle);
        value.holders = vec![Holder::None; self.handles_per_value];
        value.holders[0] = Holder::Has(maker as u32);
        self.rivals.iter_mut().for_each(|rivals| rivals.put(number, maker));
        (1..self.handles_per_value).for_each(|slot| self.send(number, (0, maker), slot));
        if number < self.retired {
            self.drop_slot(number, 0);
        }
        Ok(())
    }

    fn on_delivery(&mut self, receiver: WorkerId, number: usize, slot: usize) -> Verdict {
        let holder = self.values[number].holders.get_mut(slot);
        let arrived = holder.is_some_and(|holder| match *holder {
            Holder::Awaits(worker, _) if self.workers[worker as usize] == receiver => {
                *holder = Holder::Has(worker);
                true
            }
            _ => false,
        });
        ensure!(arrived, OnceInOrder, "{receiver} was not due value {number}");
        if number < self.retired {
            self.drop_slot(number, slot);
        }
        Ok(())
    }

    fn on_discarded(&mut self, machine: usize, id: ValueId) -> Verdict {
        let value = &mut self.values[self.numbers[&id]];
        let is_saved = value.handle.is_some_and(|handle| handle.value == id);
        let log = &self.cluster.log;
        let mut keepers = log.view.group_of(id).into_iter().flat_map(|group| &group.keepers);
        let is_early =
            is_saved && value.uses > 0 && keepers.any(|node| log.machine_of(*node) == machine);
        ensure!(!is_early, NotFreedEarly, "machine {machine} let go of {id}, which is held");
        value.copies.retain(|copy| *copy != (machine, id));
        value.freed_at = self.cluster.now;
        if self.measuring.contains(&value.last_dropped) {
            let late = self.cluster.now - value.last_dropped;
            self.figures.late_byte_seconds += value.size as f64 * late.as_secs_f64();
            self.figures.frees.extend(value.copies.is_empty().then_some((value.size, late)));
        }
        Ok(())
    }
}
