//! Drives the protocol's `Fetch`: it brings the bytes that are a call's own, and lends what has come.

use std::{ops::Range, sync::Arc, time::Duration};

use moorings_ipc::Outcome;
use moorings_protocol::{NodeId, ValueId};
use moorings_shm::Blob;
use moorings_transport::Pull;

use crate::{
    peers,
    store::reading::Reading,
    workers::{
        call_handler::CallHandler,
        calls::{CallKey, Waiting},
    },
};

/// Of a disk or a keeper, when a fetch has room for the bytes of only one.
const FIRST_TURN: Duration = Duration::from_secs(1);

/// What is bringing a call's own bytes. Both are absent while there is no room.
#[derive(Default)]
pub struct Bringing {
    pub pull: Option<(Pull, Vec<NodeId>)>,
    pub reading: Option<Arc<Reading>>,
    /// A turn doubles with each, so that a slow one gets to finish.
    rounds: u32,
}

impl Bringing {
    pub fn has_room(&self) -> bool {
        self.pull.is_some() || self.reading.is_some()
    }
}

impl CallHandler<'_> {
    /// Called again for as long as the fetch waits, since room may come free or the keepers change.
    pub(super) fn advance_fetch(&mut self, key: CallKey) {
        let Some(((fetch, own, _), node)) = self.calls.fetch(key).zip(self.host.node()) else {
            return;
        };
        let (value, Some(part)) = (fetch.handle.value, fetch.own_part().cloned()) else { return };
        if node.refuses_to_fetch(fetch.handle) {
            return self.share(key);
        } else if let Some(blob) = self.copies.use_blob(value) {
            return self.lend(key, blob, part.span());
        }
        let (hosts, turn) = (node.hosts_to_ask(value), FIRST_TURN * (1 << own.rounds));
        if self.copies.is_only_on_disk(value) {
            if let Some(blob) = self.copies.read_back(value, &part, &mut own.reading, self.now) {
                self.calls.note_advance(key, self.now);
                return self.lend(key, blob, 0..part.packed_bytes());
            }
            // Another keeper races a slow disk. If there is room for only one, they take turns.
            match (&own.reading, &own.pull) {
                (None, Some((pull, _))) if pull.quiet_for() > turn => {
                    own.rounds += 1;
                    return self.calls.set_pull(key, None);
                }
                (_, Some(_)) => {}
                (Some(reading), None) if reading.is_late(self.now) && !hosts.is_empty() => {}
                _ => return,
            }
        } else if own.reading.is_some() || !fetch.can_pull_from(&hosts) {
            return self.share(key);
        }
        let peers = || peers::among(&hosts, self.host);
        if let Some((pull, sources)) = &mut own.pull {
            if *sources != hosts {
                pull.set_sources(peers());
                *sources = hosts;
            }
            return;
        }
        let pull = self.copies.pull_part(value, part.clone(), peers()).or_else(|| {
            drop(own.reading.take_if(|reading| reading.quiet_for(self.now) > turn)?);
            self.copies.pull_part(value, part, peers())
        });
        self.calls.set_pull(key, pull.map(|pull| (pull, hosts)));
    }

    pub fn on_part_pulled(&mut self, key: CallKey, blob: Blob) {
        let (whole, blob) = (0..blob.len(), Arc::new(blob));
        self.calls.note_advance(key, self.now);
        if let Some((fetch, ..)) = self.calls.fetch(key) {
            self.copies.bring_back(fetch.handle.value, &blob, self.host);
        }
        self.lend(key, blob, whole);
    }

    pub(super) fn on_fetched(&mut self, key: CallKey, value: ValueId) {
        let blob = self.copies.use_blob(value).expect("a fetch ends only once its copy is here");
        let part = self.calls.fetch(key).and_then(|(fetch, ..)| Some(fetch.part.as_ref()?.span()));
        let part = part.unwrap_or(0..blob.len());
        self.lend(key, blob, part);
    }

    /// For the chores. Absent unless it is a fetch.
    pub fn gives_up(&mut self, key: CallKey, arriving: u64) -> Option<bool> {
        let (fetch, own, progress) = self.calls.fetch(key)?;
        if own.pull.iter().any(|it| it.0.take_advance())
            || own.reading.iter().any(|it| it.take_advance())
        {
            progress.note(fetch.began, self.now);
        }
        Some(fetch.gives_up(&self.copies.admission, progress, own.has_room(), arriving, self.now))
    }

    fn share(&mut self, key: CallKey) {
        if let (Some(Waiting::Fetch(fetch, _)), Some(node)) =
            (self.calls.close(key), self.host.node_mut())
        {
            let shared = fetch.share(node, key, self.now);
            self.wait(key, Waiting::Fetch(shared, Bringing::default()));
        }
    }

    /// Answers a fetch with part of a blob.
    fn lend(&mut self, key: CallKey, blob: Arc<Blob>, Range { start, end }: Range<u64>) {
        if let Some(pin) = self.workers.lend(key.0, blob, start, end - start) {
            self.answer(key, Ok(Outcome::Pinned(pin)));
        }
    }
}
