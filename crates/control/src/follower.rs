//! Finds a node to follow, and applies what that feeds this one.
//!
//! Invariants:
//!
//! - Entries are applied in order. A gap is asked for again.
//! - A node enters a new generation in one step, so it never serves its entries as the old one's.
//! - It goes on asking the node that it follows until a better one answers. So one that was only
//!   paused or cut off is in use again as soon as it returns.

use std::{collections::BTreeMap, time::Duration};

use moorings_protocol::{Profile, Time};

use crate::{
    Halt, Route,
    context::{Context, mix},
    download::Download,
    packet::{Feed, Here, Kin, Lead, Page},
};

/// A node that has sent nothing for this long is no way to the leader.
pub const SILENT_AFTER: Duration = Duration::from_secs(1);
/// While an election may be under way the voters are tried this often, and later half as often.
const SEARCH_EVERY: Duration = Duration::from_millis(250);
const LONGEST_ELECTION: Duration = Duration::from_secs(3);
/// Each of these tries costs a new connection.
const TRY_A_MEMBER_EVERY: Duration = Duration::from_secs(1);
/// A leader that is only busy seems lost to all its followers at once. So with each this many members, each of
/// them searches at a slower pace, and the voters are asked about as often as in a small cluster.
const MEMBERS_FOR_EACH_SLOWING: usize = 64;
const MOST_SLOWING: usize = 8;
const IMPROVE_EVERY: Duration = Duration::from_secs(2);
/// The least time between two requests for entries that may be on their way already.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Follower {
    source: Option<Source>,
    download: Download,
    search: Option<Search>,
    improve_at: Time,
    may_ask_at: Time,
    /// It is at one of its own join addresses, so it may be invited.
    pub is_at_join_address: bool,
}

struct Source {
    store: u64,
    route: Route,
    /// Unless it is heard before then.
    silent_at: Time,
    lead: Option<Lead>,
}

/// Lasts for as long as there is no way to a leader.
struct Search {
    began: Time,
    /// All its times are this many times as long.
    slowing: u32,
    voters_at: Time,
    member_at: Time,
    member: usize,
    answered: BTreeMap<u64, Time>,
}

impl Follower {
    pub fn lead(&self, now: Time) -> Option<Lead> {
        let lead = self.live_source(now)?.lead?;
        Some(Lead { hops: lead.hops.saturating_add(1), ..lead })
    }

    /// The node that questions go to, even if it is silent.
    pub fn source(&self) -> Option<(u64, &Route)> {
        self.source.as_ref().map(|source| (source.store, &source.route))
    }

    /// Since when there has been no way to a leader.
    pub fn lost_since(&self) -> Option<Time> {
        self.search.as_ref().map(|search| search.began)
    }

    /// Whether there is no leader, and that node has had time to answer and does not.
    pub fn misses(&self, now: Time, store: u64) -> bool {
        self.search.as_ref().is_some_and(|Search { began, slowing, answered, .. }| {
            let is_silent = |heard: &Time| now >= *heard + SILENT_AFTER * *slowing;
            now >= *began + SEARCH_EVERY * *slowing && answered.get(&store).is_none_or(is_silent)
        })
    }

    pub fn on_here(&mut self, cx: &mut Context, from: u64, route: Route, kin: Kin, here: &Here) {
        if kin == Kin::Inviter {
            let address = match &route {
                Route::Address(address) => address.as_str(),
                Route::Caller(_) if self.is_at_join_address => "this node's --join addresses",
                Route::Caller(_) => return,
            };
            if here.terms != cx.terms() {
                cx.halt = Some(Halt::Settings(address.to_owned()));
                return;
            }
        }
        if let Some(search) = &mut self.search {
            search.answered.insert(from, cx.now);
        }
        let is_source = self.source.as_ref().is_some_and(|source| source.store == from);
        if (!is_source || self.live_source(cx.now).is_none()) && self.is_better(cx, from, kin, here)
        {
            self.download.ask(cx, from, route.clone());
            let silent_at = cx.now + SILENT_AFTER;
            let lead = here.lead.filter(|_| !cx.is_beyond(kin));
            self.source = Some(Source { store: from, route, silent_at, lead });
        }
    }

    /// It proves nothing, but there is no point in waiting for more along that connection.
    pub fn on_hang_up(&mut self, now: Time, route: &Route) {
        if let Some(source) = self.source.as_mut().filter(|source| source.route == *route) {
            source.silent_at = source.silent_at.min(now);
        }
    }

    pub fn on_feed(&mut self, cx: &mut Context, from: u64, route: Route, kin: Kin, feed: Feed) {
        let Some(applied) = cx.applied() else { return };
        if let Some(source) = self.heard(cx.now, from) {
            source.lead = feed.lead.filter(|_| !cx.is_beyond(kin));
        }
        let last = feed.after + feed.records.len() as u64;
        if feed.after > applied
            || cx.is_beyond(kin)
            || matches!(kin, Kin::Newer { begun, .. } if last < begun)
        {
            return self.ask_again(cx, from, route);
        }
        let new = feed.records.into_iter().skip((applied - feed.after) as usize);
        new.for_each(|record| cx.apply(record));
        if feed.is_cut {
            self.download.ask(cx, from, route);
        }
    }

    pub fn on_page(&mut self, cx: &mut Context, from: u64, route: Route, kin: Kin, page: Page) {
        // Only the source's settings have been compared with this node's.
        if self.heard(cx.now, from).is_some() || kin != Kin::Inviter {
            self.download.on_page(cx, from, route, cx.is_beyond(kin), page);
        }
    }

    /// Asks that node for the entries that it has and this one lacks.
    pub fn ask_again(&mut self, cx: &mut Context, store: u64, route: Route) {
        if cx.now >= self.may_ask_at {
            self.may_ask_at = cx.now + ASK_AGAIN_AFTER;
            self.download.ask(cx, store, route);
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if cx.lead.is_none() {
            return self.search(cx);
        }
        self.search = None;
        if self.could_improve(cx) && cx.now >= self.improve_at {
            self.improve_at = cx.now + IMPROVE_EVERY;
            let follows_voter = self.source().is_some_and(|(store, _)| is_voter(cx, store));
            let preferred = preferred(cx).map(|voter| voter.store);
            let wanted =
                other_voters(cx).filter(|it| !follows_voter || Some(it.store) == preferred);
            let routes: Vec<Route> = wanted.map(Route::to).collect();
            routes.into_iter().for_each(|route| cx.send_here(route, true));
        }
    }

    pub fn next_timer(&self, cx: &Context) -> Option<Time> {
        if let Some(search) = &self.search {
            return Some(search.voters_at);
        }
        let silent_at = self.live_source(cx.now).map(|source| source.silent_at);
        silent_at.into_iter().chain(self.could_improve(cx).then_some(self.improve_at)).min()
    }

    fn search(&mut self, cx: &mut Context) {
        let now = cx.now;
        let is_source_silent = self.live_source(now).is_none();
        let members = cx.table().map_or(0, |table| table.view.members.len());
        let slowing = (members / MEMBERS_FOR_EACH_SLOWING).clamp(1, MOST_SLOWING) as u32;
        let search = self.search.get_or_insert_with(|| Search {
            began: now,
            slowing,
            voters_at: now,
            member_at: now + SEARCH_EVERY * slowing,
            member: cx.random() as u32 as usize,
            answered: BTreeMap::new(),
        });
        if now < search.voters_at {
            return;
        }
        let is_early = now < search.began + LONGEST_ELECTION;
        search.voters_at = now + SEARCH_EVERY * search.slowing * if is_early { 1 } else { 2 };
        let mut addresses = cx.config.join.clone();
        addresses.extend(other_voters(cx).map(|voter| voter.address.clone()));
        if let Some(table) = cx.table().filter(|_| now >= search.member_at) {
            let members = table.view.members.values().map(|member| &member.profile);
            let everyone = members.chain(table.roster.arbiters.values());
            let others: Vec<&Profile> = everyone.filter(|it| it.store != cx.me()).collect();
            search.member += 1;
            search.member_at = now + TRY_A_MEMBER_EVERY * search.slowing;
            addresses
                .extend(search.member.checked_rem(others.len()).map(|n| others[n].address.clone()));
        }
        addresses.sort();
        addresses.dedup();
        addresses.into_iter().for_each(|address| cx.send_here(Route::Address(address), true));
        if let Some(source) = self.source.as_ref().filter(|_| is_source_silent) {
            self.download.ask(cx, source.store, source.route.clone());
        }
    }

    fn is_better(&self, cx: &Context, store: u64, kin: Kin, here: &Here) -> bool {
        let source = self.live_source(cx.now);
        match (kin, cx.lead) {
            (Kin::Inviter, _) => source.is_none(),
            (Kin::Newer { .. }, _) => true,
            (_, None) => {
                here.lead.is_some()
                    || Some(here.applied) > cx.applied()
                    || (source.is_none() && is_voter(cx, store))
            }
            (_, Some(lead)) => {
                let is_preferred = preferred(cx).is_some_and(|voter| voter.store == store);
                lead.hops > 0
                    && here.lead.is_some_and(|lead| lead.hops == 0)
                    && (is_preferred || lead.hops > 1)
            }
        }
    }

    fn could_improve(&self, cx: &Context) -> bool {
        let source = self.source().map(|(store, _)| store);
        cx.lead.is_some_and(|lead| lead.hops > 0) && preferred(cx).map(|it| it.store) != source
    }

    fn live_source(&self, now: Time) -> Option<&Source> {
        self.source.as_ref().filter(|source| now < source.silent_at)
    }

    fn heard(&mut self, now: Time, from: u64) -> Option<&mut Source> {
        let source = self.source.as_mut().filter(|source| source.store == from)?;
        source.silent_at = now + SILENT_AFTER;
        Some(source)
    }
}

fn other_voters(cx: &Context) -> impl Iterator<Item = &Profile> {
    let voters = cx.roster().into_iter().flat_map(|roster| roster.voting());
    voters.map(|(_, profile)| profile).filter(|profile| profile.store != cx.me())
}

fn is_voter(cx: &Context, store: u64) -> bool {
    other_voters(cx).any(|voter| voter.store == store)
}

/// This spreads the followers over the voters, and moves few of them when those change.
fn preferred(cx: &Context) -> Option<&Profile> {
    other_voters(cx).max_by_key(|voter| mix(mix(voter.store) ^ cx.me()))
}
