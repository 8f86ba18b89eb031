//! The messages that no flush has confirmed, and who has yet to hear of those that were lost.
//!
//! Invariant: a loss fails the flush that finds it, every flush that is then under way, and the next
//! flush of each thread that had a message to that receiver unconfirmed. It fails no other.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
};

use moorings_types::WorkerId;
use rustc_hash::FxHashMap;

/// An error names no more receivers than this.
const MOST_NAMED: usize = 16;

#[derive(Default)]
pub(crate) struct Unflushed {
    messages: u64,
    /// For each receiver, who has sent to it, and the number of their last message.
    senders: FxHashMap<WorkerId, Vec<(Thread, u64)>>,
    /// Receivers that a thread's messages may have missed, as another's flush has found.
    untold: Vec<(Thread, Vec<WorkerId>)>,
    /// How many flushes have found a loss, and the receivers that the last one found.
    findings: u64,
    last_found: Vec<WorkerId>,
}

/// Where things stood when a flush began.
#[derive(Clone, Copy)]
pub(crate) struct Beginning {
    messages: u64,
    findings: u64,
}

impl Unflushed {
    pub fn has(&self, receiver: WorkerId) -> bool {
        self.senders.contains_key(&receiver)
    }

    pub fn note_sent(&mut self, receiver: WorkerId) {
        self.messages += 1;
        let senders = self.senders.entry(receiver).or_default();
        if let Some((_, last)) = senders.iter_mut().find(|(thread, _)| thread.is_current()) {
            *last = self.messages;
        } else {
            senders.retain(|(thread, _)| thread.is_running());
            senders.push((Thread::current(), self.messages));
        }
    }

    /// Also gives the receivers to ask after.
    pub fn begin_flush(&self) -> (Beginning, Vec<WorkerId>) {
        let beginning = Beginning { messages: self.messages, findings: self.findings };
        (beginning, self.senders.keys().copied().collect())
    }

    /// For a flush that has failed: gives up on the receivers of its messages that have gone.
    pub fn give_up(&mut self, flush: Beginning, has_gone: impl Fn(WorkerId) -> bool) {
        let is_covered = |senders: &[(Thread, u64)]| senders.iter().all(|s| s.1 <= flush.messages);
        let gone = self.senders.iter().filter(|(to, from)| has_gone(**to) && is_covered(from));
        let gone: BTreeSet<_> = gone.map(|(to, _)| *to).collect();
        self.note_lost(&gone);
        self.senders.retain(|to, _| !gone.contains(to));
    }

    /// For a flush that has been answered, after [`Self::note_lost`].
    pub fn confirm(&mut self, flush: Beginning) {
        self.senders.retain(|_, senders| {
            senders.retain(|(_, last)| *last > flush.messages);
            !senders.is_empty()
        });
    }

    pub fn note_lost(&mut self, receivers: &BTreeSet<WorkerId>) {
        if receivers.is_empty() {
            return;
        }
        self.findings += 1;
        self.last_found = receivers.iter().copied().take(MOST_NAMED).collect();
        self.untold.retain(|(thread, _)| thread.is_running());
        for receiver in receivers {
            for (sender, _) in self.senders.get(receiver).into_iter().flatten() {
                match self.untold.iter_mut().find(|(thread, _)| thread.is(sender)) {
                    Some((_, missed)) if missed.len() < MOST_NAMED => missed.push(*receiver),
                    Some(_) => {}
                    None => self.untold.push((sender.clone(), vec![*receiver])),
                }
            }
        }
    }

    /// The lost receivers that this flush, of the current thread, must report.
    pub fn take_losses(&mut self, flush: Beginning) -> BTreeSet<WorkerId> {
        let own = self.untold.extract_if(.., |(thread, _)| thread.is_current());
        let meanwhile = self.last_found.iter().copied().filter(|_| self.findings > flush.findings);
        own.flat_map(|(_, missed)| missed).chain(meanwhile).collect()
    }
}

/// Unlike a `ThreadId`, it shows when the thread has ended, so that nothing is kept for it.
#[derive(Clone)]
struct Thread(Weak<()>);

thread_local! {
    static LIFE: Arc<()> = Arc::new(());
}

impl Thread {
    fn current() -> Self {
        Self(LIFE.try_with(Arc::downgrade).unwrap_or_default())
    }

    fn is_current(&self) -> bool {
        LIFE.try_with(|life| Arc::as_ptr(life) == self.0.as_ptr()).unwrap_or(false)
    }

    fn is(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }

    fn is_running(&self) -> bool {
        self.0.strong_count() > 0
    }
}
