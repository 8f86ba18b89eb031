//! What a worker knows of its teams: how many it has made, and which of them other ranks have ended.
//!
//! A team is known by its workers, and by how many teams of those workers came before it. News of a team may come
//! before this worker has made it, so it is kept here.
//!
//! A team is *in doubt* if this worker, in a call of it, hears that one who has made more teams has passed it over.
//! That one is late for it, or has a spare. Until it uses the team, or either lets go of it, no later team
//! goes ahead here. Nothing else settles a doubt, and time least of all. If it is let go of unused, every
//! later team is refused, since a spare and a skipped step look the same, and need different partners.
//!
//! Invariant: sending news never waits and never fails for want of time or room, and it arrives behind all that its
//! sender had sent before.

use std::{collections::BTreeMap, ops::Range};

use moorings_ipc::{Call, Request};
use moorings_types::{Handles, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::Session;
use crate::{Error, Tag, envelope::Envelope, packing::Layout};

pub(super) const NEWS: Tag = Tag::Team(0);

/// Ranks whose counts differ all go on from the next multiple of this, so that each hears its teams refused at once.
const FRESH_COUNTS: u64 = 1 << 40;

#[derive(Serialize, Deserialize)]
pub(crate) enum News {
    Left(Leaving),
    /// The sender has begun to use a team after these, and not yet these. It had made so many.
    PassedOver {
        counts: Range<u64>,
        made: u64,
        /// It still has one of them, so it may only be late to use it.
        is_held: bool,
    },
    /// It has begun to use one of those after all.
    Used(u64),
}

/// The sender will say no more in these teams.
#[derive(Serialize, Deserialize)]
pub(crate) struct Leaving {
    pub counts: Range<u64>,
    /// For each kind of call, how many a rank may finish without the sender.
    pub allowed: [u64; 2],
    /// What the rest raise.
    pub why: Error,
}

#[derive(Default)]
pub(crate) struct Teams {
    /// By the hash of their workers.
    counts: FxHashMap<u64, Counts>,
    /// For each team that has ended here, the ranks that may not know, and so may yet send it parts.
    pub(super) unaware: BTreeMap<(u64, u64), FxHashSet<WorkerId>>,
}

/// The teams of one list of workers.
#[derive(Default)]
pub(crate) struct Counts {
    made: u64,
    /// No team from this count on has been used.
    unused: u64,
    live: FxHashSet<u64>,
    /// Those of the live that every rank is known to have used.
    met: FxHashSet<u64>,
    news: Vec<(WorkerId, News)>,
    /// By the team's count, and the worker that has passed it over.
    doubts: BTreeMap<(u64, WorkerId), Passed>,
}

/// What is known of a team that another worker has passed over.
#[derive(Clone, Copy, PartialEq)]
enum Passed {
    Held,
    Spare,
}

impl Teams {
    pub fn of(&mut self, workers: u64) -> &mut Counts {
        self.counts.entry(workers).or_default()
    }

    /// Forgets a team. The next of its workers has at least the count `next`.
    pub fn end(
        &mut self,
        (workers, count): (u64, u64),
        next: u64,
        mut partners: FxHashSet<WorkerId>,
    ) {
        let teams = self.of(workers);
        teams.leavers(count).for_each(|(leaver, _)| _ = partners.remove(&leaver));
        teams.live.remove(&count);
        teams.met.remove(&count);
        if next > teams.made {
            (teams.made, teams.unused) = (next, next);
        }
        teams.news.retain(|(_, news)| news.matters(teams.made, &teams.live));
        self.unaware.insert((workers, count), partners);
    }

    pub(super) fn note(&mut self, sender: WorkerId, body: &[u8]) {
        let Ok((workers, news)) = postcard::from_bytes(body) else { return };
        if let News::Left(Leaving { counts, .. }) = &news {
            let ended = self
                .unaware
                .range_mut((workers, counts.start)..(workers, counts.end.max(counts.start)));
            ended.for_each(|(_, ranks)| _ = ranks.remove(&sender));
        }
        let teams = self.of(workers);
        match &news {
            News::Used(count) => {
                teams.doubts.remove(&(*count, sender));
                teams.news.retain(|(from, news)| *from != sender || !news.passes_over(*count));
            }
            News::PassedOver { is_held: false, .. } => {
                let settled = teams.doubts.iter_mut();
                let settled =
                    settled.filter(|((it, by), _)| *by == sender && news.passes_over(*it));
                settled.for_each(|(_, passed)| *passed = Passed::Spare);
            }
            _ => {}
        }
        if news.matters(teams.made, &teams.live) {
            teams.news.push((sender, news));
        }
    }
}

impl News {
    fn passes_over(&self, count: u64) -> bool {
        matches!(self, Self::PassedOver { counts, .. } if counts.contains(&count))
    }

    fn matters(&self, made: u64, live: &FxHashSet<u64>) -> bool {
        let (Self::Left(Leaving { counts, .. }) | Self::PassedOver { counts, .. }) = self else {
            return false;
        };
        counts.end > made || live.iter().any(|count| counts.contains(count))
    }
}

impl Counts {
    /// Gives the new team's count.
    pub fn make(&mut self) -> u64 {
        self.live.insert(self.made);
        self.made += 1;
        self.made - 1
    }

    /// For a team's first call. Gives what the other ranks must be told, if teams are not used as they were made.
    pub fn begin_to_use(&mut self, count: u64) -> Option<News> {
        let counts = self.unused..count;
        if count < self.unused {
            return Some(News::Used(count));
        }
        self.unused = count + 1;
        let is_held = counts.clone().any(|count| self.live.contains(&count));
        (!counts.is_empty()).then_some(News::PassedOver { counts, made: self.made, is_held })
    }

    /// What the other ranks must be told when this one lets go of a team that it never used.
    pub fn news_of_spare(&self, count: u64) -> Option<News> {
        let news = News::PassedOver { counts: count..count + 1, made: self.made, is_held: false };
        (count < self.unused).then_some(news)
    }

    /// Every rank has used this team, whatever news of it is still on its way.
    pub fn note_met(&mut self, count: u64) {
        self.met.extend(self.live.get(&count));
        self.doubts.retain(|(it, _), _| *it != count);
    }

    /// For a call of this team, whenever it looks at the news.
    pub fn note_doubts(&mut self, count: u64) {
        if self.met.contains(&count) {
            return;
        }
        for (sender, news) in &self.news {
            if let News::PassedOver { counts, made, is_held } = news
                && counts.contains(&count)
                && *made > self.made
                && self.unused <= counts.end
            {
                let passed = self.doubts.entry((count, *sender)).or_insert(Passed::Held);
                if !is_held {
                    *passed = Passed::Spare;
                }
            }
        }
    }

    /// A worker that has passed over a team, up to this one, in which the two can no longer meet. With it come the
    /// teams that must end.
    pub fn find_spare(&self, count: u64) -> Option<(WorkerId, Range<u64>)> {
        let mut doubts = self.doubts.iter().take_while(|((it, _), _)| *it <= count);
        let (&(spare, worker), _) = doubts
            .find(|((it, _), passed)| **passed == Passed::Spare || !self.live.contains(it))?;
        // The other is waiting in a team that this worker has yet to make.
        let is_behind = self.news.iter().any(|(_, news)| {
            news.passes_over(count)
                && matches!(news, News::PassedOver { made, .. } if *made > self.made)
        });
        let all = if spare == count && is_behind { FRESH_COUNTS } else { 1 };
        Some((worker, count..(count + 1).next_multiple_of(all)))
    }

    /// A worker that has yet to say whether a team before this one is a spare.
    pub fn find_doubted(&self, count: u64) -> Option<WorkerId> {
        self.doubts.keys().next().filter(|(earlier, _)| *earlier < count).map(|(_, worker)| *worker)
    }

    pub fn leavers(&self, count: u64) -> impl Iterator<Item = (WorkerId, &Leaving)> {
        self.news.iter().filter_map(move |(sender, news)| match news {
            News::Left(leaving) if leaving.counts.contains(&count) => Some((*sender, leaving)),
            _ => None,
        })
    }
}

impl Session {
    pub fn send_news(&self, to: impl Iterator<Item = WorkerId>, workers: u64, news: &News) {
        let news = postcard::to_stdvec(&(workers, news)).expect("it is plain data");
        self.send_at_once(to, &NEWS, &news);
    }

    /// It passes any throttle, so it must be short. No flush asks after it, since its receivers may have left.
    pub fn send_at_once(&self, to: impl Iterator<Item = WorkerId>, tag: &Tag, news: &[u8]) {
        for to in to.filter(|to| *to != self.welcome.worker) {
            let mut notices = self.notices();
            // If this worker has ended, its going is the news.
            _ = self.request(|outbox| {
                // The node does not say which message has come back, so those before the news are confirmed first.
                if outbox.unflushed.has(to) {
                    let call = self.new_call_id();
                    outbox.push(&Request::Call(call, Call::Flush(vec![to])), true)?;
                    notices.confirming.insert(call, (to, outbox.unflushed.now()));
                }
                let mut body = Vec::new();
                let (layout, tag) = (Layout::default(), Some(tag));
                Envelope { is_wrapped: false, layout, tag, name: None }.write(&mut body);
                body.extend_from_slice(news);
                let handles = Handles::new();
                outbox.push(&Request::Send { to, handles, body: &body, staged_as: None }, true)
            });
        }
    }
}
