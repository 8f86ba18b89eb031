//! Messages that the node has delivered, and nobody has yet received.
//!
//! Passing over messages empties the mailbox, which ends its back-pressure. So each sender has an
//! allowance of its own here. Invariant: a sender is deferred only because of its own messages, and
//! not while a `recv` names it and has no match.

use std::collections::{BTreeSet, VecDeque};

use moorings_ipc::{Request, frame};
use moorings_shm::Inlet;
use moorings_types::WorkerId;
use rustc_hash::FxHashSet;

use super::{
    Aside, Content, Filter, Letter, Place, Session, Undo,
    mover::Moved,
    teams::{NEWS, Teams},
};
use crate::{Error, Tag, packing::Layout};

/// More senders than this that have gone unasked about are forgotten. Following one again finds out.
const EXHAUSTED_REMEMBERED: usize = 4096;

/// Even on a small host, a sender may have as much set aside as the node's mailbox would have taken.
const LEAST_ALLOWANCE_BYTES: u64 = 16 << 20;

pub(crate) struct Inbox {
    pub inlet: Inlet,
    pub reader: frame::Reader,
    pub aside: Aside,
    /// Long bodies to be copied out of the store, where they would take the room of the next.
    pub to_copy_out: VecDeque<Place>,
    pub(super) moved: Moved,
    /// Nonsense that was met by a call which could not report it.
    pub failure: Option<Error>,
    deferred: FxHashSet<WorkerId>,
    followed: FxHashSet<WorkerId>,
    exhausted: FxHashSet<WorkerId>,
    /// The tags of teams that have ended or been dropped, for which no call can ever ask.
    ended: FxHashSet<Tag>,
    pub teams: Teams,
}

impl Inbox {
    pub fn new(inlet: Inlet) -> Self {
        let (reader, aside, to_copy_out, deferred, followed, exhausted) = Default::default();
        Self {
            inlet,
            reader,
            aside,
            to_copy_out,
            moved: Moved::default(),
            failure: None,
            deferred,
            followed,
            exhausted,
            ended: FxHashSet::default(),
            teams: Teams::default(),
        }
    }

    /// Lets go of the letters with this tag, and of any that come later.
    pub fn end_tag(&mut self, tag: &Tag, session: &Session) {
        self.ended.insert(tag.clone());
        self.sort_again(tag, session);
    }

    /// Passes over the letters with this tag anew, in their order, since some may no longer be wanted.
    pub fn sort_again(&mut self, tag: &Tag, session: &Session) {
        let places = Vec::from_iter(self.aside.tagged(tag).map(|(place, _)| place));
        for place in places {
            let letter = self.aside.take(place).expect("it has just been found");
            let sender = letter.sender;
            self.pass_over(letter, None, session);
            self.on_received(sender, session);
        }
    }

    /// Sets aside a letter that `wanted` does not match, or lets go of it if nothing ever can.
    pub fn pass_over(&mut self, mut letter: Letter, wanted: Option<&Filter>, session: &Session) {
        if let (Some(NEWS), Content::Inline(body)) = (&letter.tag, &letter.content) {
            self.teams.note(letter.sender, body).inspect(|tag| self.end_tag(tag, session));
            return;
        }
        if letter.tag.as_ref().is_some_and(|tag| self.ended.contains(tag)) {
            session.drop_all(&letter.handles);
            if let Content::Wrapped { wrapper, fetch } = letter.content {
                fetch.inspect(|call| session.notices().give_up(*call, Undo::Nothing, session));
                session.drop_all(&[wrapper]);
            }
            return;
        }
        // Its heading stays, to show the team's next call that the ranks are out of step.
        if let Some(heading) = self.teams.find_dropped_plan(&letter) {
            session.drop_all(&std::mem::take(&mut letter.handles));
            (letter.layout, letter.content) =
                (Layout::default(), Content::Inline(heading.seal(())));
        }
        let sender = letter.sender;
        let (stored_before, place) = (self.aside.stored_bytes(), self.aside.push(letter));
        if self.aside.stored_bytes() > stored_before.max(session.welcome.mailbox_bytes / 2) {
            self.to_copy_out.push_back(place);
        }
        let is_awaited = wanted.is_some_and(|wanted| wanted.sender == Some(sender));
        let is_over = self.aside.weight_of(sender) > allowance(session);
        if is_over && !is_awaited && self.deferred.insert(sender) {
            session.tell(&Request::Defer(sender, true), true);
        }
    }

    /// Has all the bodies that came ahead of their letters copied out.
    pub fn queue_bodies_in_store(&mut self) {
        let in_store = self.aside.bodies_in_store().map(|(place, _)| place);
        let places = BTreeSet::from_iter(self.to_copy_out.iter().copied().chain(in_store));
        self.to_copy_out = places.into_iter().collect();
    }

    /// One of this sender's letters has been received.
    pub fn on_received(&mut self, sender: WorkerId, session: &Session) {
        if self.aside.weight_of(sender) <= allowance(session) / 2 {
            self.stop_deferring(sender, session);
        }
    }

    /// A `recv` waits for this sender. Returns whether that is in vain, because it has gone.
    pub fn await_sender(&mut self, sender: WorkerId, session: &Session) -> bool {
        self.stop_deferring(sender, session);
        self.follow(sender, session)
    }

    /// Whether parts may still come for a team that has ended here.
    pub fn expects_late_parts(&mut self, session: &Session) -> bool {
        let mut unaware = std::mem::take(&mut self.teams.unaware);
        unaware.retain(|_, ranks| {
            ranks.retain(|rank| !self.follow(*rank, session));
            !ranks.is_empty()
        });
        self.teams.unaware = unaware;
        !self.teams.unaware.is_empty()
    }

    fn follow(&mut self, sender: WorkerId, session: &Session) -> bool {
        let is_exhausted = self.exhausted.contains(&sender);
        if !is_exhausted && self.followed.insert(sender) {
            session.tell(&Request::Follow(sender), true);
        }
        is_exhausted
    }

    pub fn on_exhausted(&mut self, sender: WorkerId) {
        if self.exhausted.len() >= EXHAUSTED_REMEMBERED {
            self.exhausted.clear();
        }
        self.followed.remove(&sender);
        self.exhausted.insert(sender);
    }

    fn stop_deferring(&mut self, sender: WorkerId, session: &Session) {
        if self.deferred.remove(&sender) {
            session.tell(&Request::Defer(sender, false), true);
        }
    }
}

fn allowance(session: &Session) -> u64 {
    session.welcome.mailbox_bytes.max(LEAST_ALLOWANCE_BYTES)
}
