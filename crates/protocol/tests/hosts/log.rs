//! A real table and sequencer, in place of the voters. What it appends is committed at once.

use std::sync::Arc;

use moorings_protocol::{
    ClusterId,
    table::{Difference, Entry, FromLog, Loss, Sequencer, Table, ToLog, roster},
};

use super::*;

pub struct Log {
    pub table: Table,
    /// There is no leader, so requests are lost. See also [`Hosts::elect`].
    pub is_down: bool,
    /// While there are any, the leader is paused and these wait for it.
    pub waiting: Option<Vec<Request>>,
    settings: Settings,
    sequencer: Sequencer,
    entries: Vec<Arc<Entry>>,
}

impl Log {
    pub fn new(settings: &Settings) -> Self {
        let table = Table::new(ClusterId(1), settings);
        let sequencer = Sequencer::new(Time::ZERO, settings, &table);
        let (settings, entries) = (settings.clone(), Vec::new());
        Self { table, is_down: false, waiting: None, settings, sequencer, entries }
    }

    pub fn append(&mut self, entry: Entry) {
        self.table.apply(self.table.index + 1, &entry);
        self.entries.push(entry.into());
    }

    pub fn change(&mut self, changes: impl IntoIterator<Item = Change>) {
        let difference = Difference::between(&self.table.view, &self.table.view.after(changes));
        self.append(Entry::View { difference, settled: Vec::new() });
    }

    /// As a forced recovery and its acceptance do. The entries after that table are lost.
    pub fn recover_from(&mut self, now: Time, table: Table) {
        self.entries.truncate(table.index as usize);
        self.table = table;
        let fork = self.table.index;
        self.append(Entry::Recovered { loss: Loss::MayBeHeard, skips: 1 });
        self.begin_generation(fork);
        self.append(Entry::Accepted);
        self.begin_term(now);
    }

    pub fn begin_generation(&mut self, fork: u64) {
        let generation = roster::Generation { id: self.table.index, fork };
        let (voter, left_out) = (profile(99), Vec::new());
        self.append(Entry::Roster(roster::Change::Begin {
            generation,
            wanted: 1,
            voter,
            left_out,
        }));
    }

    pub fn begin_term(&mut self, now: Time) {
        (self.sequencer, self.is_down) = (Sequencer::new(now, &self.settings, &self.table), false);
    }

    pub fn resume(&mut self, now: Time) {
        for request in self.waiting.take().unwrap() {
            self.ask(now, request);
        }
    }

    pub fn ask(&mut self, now: Time, request: Request) {
        match &mut self.waiting {
            Some(waiting) => waiting.push(request),
            None if self.is_down => {}
            None => self.sequencer.on_request(now, &self.table, request),
        }
        self.work(now);
    }

    /// What the leader would append now. It is the caller's to commit.
    pub fn poll(&mut self, now: Time) -> Vec<Entry> {
        let is_due = self.runs() && self.sequencer.next_timer().is_some_and(|at| at <= now);
        if is_due { self.sequencer.poll(now, &self.table) } else { Vec::new() }
    }

    pub fn work(&mut self, now: Time) {
        self.poll(now).into_iter().for_each(|entry| self.append(entry));
    }

    /// Until the host has every entry, and nothing more to ask.
    pub fn serve(&mut self, now: Time, station: &mut Station) {
        loop {
            if self.runs() {
                self.feed(station);
            }
            match station.host.poll_log() {
                Some(ToLog::Request(request)) => {
                    station.asked.push(request.clone());
                    self.ask(now, request);
                }
                Some(ToLog::Read(read)) if self.runs() => station.hear(FromLog::Read(read)),
                Some(_) => {}
                None => return,
            }
        }
    }

    fn runs(&self) -> bool {
        !self.is_down && self.waiting.is_none()
    }

    fn feed(&self, station: &mut Station) {
        let applied = station.host.table().map(|table| table.index);
        let is_far_behind = |it: &u64| station.takes_snapshots && it + 1 < self.table.index;
        let Some(applied) = applied.filter(|it| !is_far_behind(it)) else {
            return station.hear(FromLog::Snapshot(self.table.clone().into()));
        };
        for (index, entry) in (applied + 1..).zip(&self.entries[applied as usize..]) {
            station.hear(FromLog::Entry(index, entry.clone()));
        }
    }
}
