//! The messages that no flush has confirmed, and who has yet to hear of those that were lost.
//!
//! Invariant: a loss fails the flush that finds it, every flush that is then under way, and the next
//! flush of each thread or [`Caller`] that had a message to that receiver unconfirmed. It fails no other.

use std::{
    cell::RefCell,
    collections::{BTreeSet, hash_map::Entry},
    hash::{Hash, Hasher},
    mem,
    sync::{Arc, Weak},
    time::Duration,
};

use moorings_types::{NodeId, WorkerId};
use rustc_hash::FxHashMap;

/// An error names no more receivers than this.
const MOST_NAMED: usize = 16;

#[derive(Default)]
pub(crate) struct Unflushed {
    messages: u64,
    /// So many of those are known to be safe from the loss of this host.
    secured: u64,
    /// For each receiver, who has sent to it, and the number of their last message.
    senders: FxHashMap<WorkerId, LastSent>,
    /// Receivers that a sender's messages may have missed, as another's flush has found.
    untold: BySender<Vec<WorkerId>>,
    /// How many flushes have found a loss, and the receivers that the last one found.
    findings: u64,
    last_found: Vec<WorkerId>,
}

/// Who has sent to one receiver, and the number of their last message. Mostly that is one thread,
/// which then needs no map: with a thousand receivers, that would never be in the cache.
struct LastSent {
    latest: (Sender, u64),
    /// It may also have the latest sender, with an earlier number.
    earlier: Option<Box<BySender<u64>>>,
    /// The worker's lease at the last of those messages.
    lease: Duration,
}

impl LastSent {
    fn note(&mut self, sender: Sender, number: u64) {
        let (previous, its_number) = mem::replace(&mut self.latest, (sender, number));
        if previous != self.latest.0 {
            let earlier = self.earlier.get_or_insert_default();
            forget_the_ended(earlier);
            earlier.insert(previous, its_number);
        }
    }

    fn number(&self) -> u64 {
        self.latest.1
    }

    fn senders(&self) -> impl Iterator<Item = &Sender> {
        let (latest, earlier) = (&self.latest.0, self.earlier.iter().flat_map(|map| map.keys()));
        earlier.filter(move |sender| *sender != latest).chain([latest])
    }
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

    /// Whether the receiver has been told this worker's name since the lease was last renewed. It forgets
    /// names that it has not heard for long.
    pub fn has_told_name(&self, receiver: WorkerId, lease: Duration) -> bool {
        self.senders.get(&receiver).is_some_and(|last| last.lease == lease)
    }

    pub fn note_sent(&mut self, receiver: WorkerId, lease: Duration) {
        self.messages += 1;
        for sender in Sender::current() {
            match self.senders.entry(receiver) {
                Entry::Occupied(mut last) => {
                    last.get_mut().note(sender, self.messages);
                    last.get_mut().lease = lease;
                }
                Entry::Vacant(none) => {
                    none.insert(LastSent { latest: (sender, self.messages), earlier: None, lease });
                }
            }
        }
    }

    pub fn now(&self) -> Beginning {
        Beginning { messages: self.messages, findings: self.findings }
    }

    /// The other hosts for which there may be messages that only this one has.
    pub fn unsecured_hosts(&self, here: NodeId) -> Vec<NodeId> {
        let receivers =
            (self.secured < self.messages).then_some(&self.senders).into_iter().flatten();
        let recent = receivers.filter(|(to, last)| last.number() > self.secured && to.node != here);
        Vec::from_iter(BTreeSet::from_iter(recent.map(|(to, _)| to.node)))
    }

    pub fn note_secured(&mut self, since: Beginning) {
        self.secured = self.secured.max(since.messages);
    }

    /// Also gives the receivers to ask after.
    pub fn begin_flush(&self) -> (Beginning, Vec<WorkerId>) {
        (self.now(), self.senders.keys().copied().collect())
    }

    /// For a flush of one receiver that has found no loss.
    pub fn confirm_one(&mut self, receiver: WorkerId, flush: Beginning) {
        if self.senders.get(&receiver).is_some_and(|last| last.number() <= flush.messages) {
            self.senders.remove(&receiver);
        }
    }

    /// For a flush that has failed: gives up on the receivers of its messages that have gone.
    pub fn give_up(&mut self, flush: Beginning, has_gone: impl Fn(WorkerId) -> bool) {
        let is_covered = |last: &LastSent| last.number() <= flush.messages;
        let gone = self.senders.iter().filter(|(to, from)| has_gone(**to) && is_covered(from));
        let gone: BTreeSet<_> = gone.map(|(to, _)| *to).collect();
        self.note_lost(&gone);
        self.senders.retain(|to, _| !gone.contains(to));
    }

    /// For a flush that has been answered, after [`Self::note_lost`].
    pub fn confirm(&mut self, flush: Beginning) {
        self.senders.retain(|_, last| {
            if let Some(earlier) = &mut last.earlier {
                earlier.retain(|_, number| *number > flush.messages);
            }
            last.number() > flush.messages
        });
    }

    pub fn note_lost(&mut self, receivers: &BTreeSet<WorkerId>) {
        if receivers.is_empty() {
            return;
        }
        self.findings += 1;
        self.last_found = receivers.iter().copied().take(MOST_NAMED).collect();
        for receiver in receivers {
            for sender in self.senders.get(receiver).into_iter().flat_map(LastSent::senders) {
                forget_the_ended(&mut self.untold);
                let missed = self.untold.entry(sender.clone()).or_default();
                missed.extend((missed.len() < MOST_NAMED).then_some(*receiver));
            }
        }
    }

    /// The lost receivers that this flush, of the current thread and caller, must report.
    pub fn take_losses(&mut self, flush: Beginning) -> BTreeSet<WorkerId> {
        let own = Sender::current().filter_map(|sender| self.untold.remove(&sender)).flatten();
        let meanwhile = self.last_found.iter().copied().filter(|_| self.findings > flush.findings);
        own.chain(meanwhile).collect()
    }
}

/// One of those who share a thread, such as the tasks of an event loop. Each hears of its own losses.
#[derive(Clone, Default)]
pub struct Caller(Arc<()>);

thread_local! {
    static THREAD: Caller = Caller::default();
    static ACTING: RefCell<Option<Sender>> = const { RefCell::new(None) };
}

impl Caller {
    /// The sends and flushes that `work` makes on this thread are this caller's too.
    pub fn act<T>(&self, work: impl FnOnce() -> T) -> T {
        let outer = ACTING.replace(Some(self.sender()));
        let result = work();
        ACTING.set(outer);
        result
    }

    fn sender(&self) -> Sender {
        Sender(Arc::downgrade(&self.0))
    }
}

/// A thread or a caller. It shows when that has ended, so that nothing is kept for it.
#[derive(Clone)]
struct Sender(Weak<()>);

impl Sender {
    fn current() -> impl Iterator<Item = Self> {
        let thread = THREAD.try_with(Caller::sender).unwrap_or(Self(Weak::new()));
        [thread].into_iter().chain(ACTING.try_with(|acting| acting.borrow().clone()).ok().flatten())
    }
}

impl PartialEq for Sender {
    fn eq(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }
}

impl Eq for Sender {}

impl Hash for Sender {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.as_ptr().hash(hasher);
    }
}

type BySender<T> = FxHashMap<Sender, T>;

/// Only when the map would grow, since there may be thousands of tasks.
fn forget_the_ended<T>(map: &mut BySender<T>) {
    if map.len() == map.capacity() {
        map.retain(|sender, _| sender.0.strong_count() > 0);
        map.reserve(map.len());
    }
}
