//! The full load, by the rules of `counts.py`: values are born, spread over many holders, passed on
//! after random holds, fetched now and then, and dropped by all when their time is up.

use std::collections::HashMap;

use moorings_client::{Handle, Result};
use serde::{Deserialize, Serialize};

use crate::{
    part::{Note, Part},
    script::{Birth, Load, Script},
};

/// The grain of the holds.
const SLOT_S: f64 = 0.005;

/// What travels with each handle of the load.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tag {
    stride: usize,
    last_slot: i64,
    fetches_per_handoff: f64,
    offset: u64,
    size: u64,
    owner: usize,
    watched: bool,
}

pub struct Counts<'a> {
    script: &'a Script,
    load: &'a Load,
    /// This worker's, in the ring.
    place: usize,
    rng: fastrand::Rng,
    /// The handles held, by the slot in which they leave.
    due: HashMap<i64, Vec<(Handle, Tag)>>,
    /// All earlier slots are done.
    slot: i64,
    pub handoffs: u64,
}

fn slot_of(seconds: f64) -> i64 {
    (seconds / SLOT_S).floor() as i64
}

impl<'a> Counts<'a> {
    pub fn new(script: &'a Script, load: &'a Load) -> Self {
        let place = load.ring.iter().position(|&worker| worker == script.index);
        Self {
            script,
            load,
            place: place.expect("the ring has every worker"),
            rng: fastrand::Rng::with_seed(load.seed ^ (script.index as u64) << 32),
            due: HashMap::new(),
            slot: slot_of(-script.warm_up_s),
            handoffs: 0,
        }
    }

    /// The worker that many steps on, or the first after it that is on another host.
    fn walk(&self, stride: usize, steps: usize) -> usize {
        let (ring, Script { index, hosts, .. }) = (&self.load.ring, self.script);
        (steps..steps + ring.len())
            .map(|steps| ring[(self.place + stride * steps) % ring.len()])
            .find(|worker| worker % hosts != index % hosts)
            .expect("a walk visits every worker")
    }

    pub fn bear(&self, part: &mut Part, birth: &Birth) -> Result<()> {
        let &Birth { start, size, offset, holders, stride, fetches_per_handoff, watched } = birth;
        let (script, ends_s) = (self.script, start + self.load.life_s);
        let timed = 0.0..script.duration_s;
        let handle = part.put(offset, size)?;
        if timed.contains(&start) {
            part.findings.puts.push((size, part.now_s() - start));
        }
        let (last_slot, owner) = (slot_of(ends_s), script.index);
        let watched = watched && timed.contains(&ends_s);
        let note = Note::Load(Tag {
            stride,
            last_slot,
            fetches_per_handoff,
            offset,
            size,
            owner,
            watched,
        });
        for holder in 0..holders {
            part.send(self.walk(stride, 1 + holder * script.workers / holders), &note, &handle);
        }
        Ok(())
    }

    pub fn take(&mut self, part: &mut Part, handle: Handle, tag: Tag) {
        self.handoffs += 1;
        let hold_s = -self.load.mean_hold_s * (1.0 - self.rng.f64()).ln();
        let leaves = (self.slot + 1 + slot_of(hold_s)).min(tag.last_slot.max(self.slot));
        let times = (tag.fetches_per_handoff + self.rng.f64()) as usize;
        if times > 0 && part.origin_s.is_finite() {
            let outcome = fetch(part, &handle, tag, times);
            part.note(outcome);
        }
        self.due.entry(leaves).or_default().push((handle, tag));
    }

    /// Passes on and drops whatever is due.
    pub fn work(&mut self, part: &mut Part, now_s: f64) {
        if now_s > 0.0 {
            let late_s = now_s - self.slot as f64 * SLOT_S;
            part.findings.lateness_s = part.findings.lateness_s.max(late_s);
        }
        while self.slot <= slot_of(now_s) {
            for (handle, tag) in self.due.remove(&self.slot).unwrap_or_default() {
                if self.slot < tag.last_slot {
                    part.send(self.walk(tag.stride, 1), &Note::Load(tag), &handle);
                } else if tag.watched {
                    part.watch(&handle, tag.size, part.now_s());
                }
            }
            self.slot += 1;
        }
    }

    pub fn held(&self) -> usize {
        self.due.values().map(Vec::len).sum()
    }

    pub fn let_go(&mut self, part: &mut Part) {
        for (handle, tag) in self.due.values().flatten().filter(|(_, tag)| tag.watched) {
            part.watch(handle, tag.size, part.now_s());
        }
        self.due.clear();
    }
}

fn fetch(part: &mut Part, handle: &Handle, tag: Tag, times: usize) -> Result<()> {
    let Tag { offset, size, owner, .. } = tag;
    let began_s = part.now_s();
    for _ in 0..times {
        part.fetch(handle, offset, size)?;
        part.findings.fetches.push((offset, size, owner, began_s, part.now_s() - began_s));
    }
    Ok(())
}
