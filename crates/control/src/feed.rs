//! Serves committed entries, and snapshots, to the nodes that follow this one.
//!
//! Invariants:
//!
//! - A follower that is more than a page behind gets one page each time it asks, and one that has
//!   fallen silent soon gets nothing. So little is ever queued for it.
//! - Nobody is given only part of the way into a generation.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use moorings_protocol::Time;

use crate::{
    Route,
    context::Context,
    packet::{self, Body, Lead, Page, begun, encode},
};

const BATCH_EVERY: Duration = Duration::from_millis(20);
/// More followers than this are fed in a *round*, a few at a time. Else a call that waits for one entry would wait
/// for all to be sent the last, and a busy log would take the feeder's whole time. See
/// journal/decisions/overload.md.
const FED_AT_ONCE: usize = 64;
const FED_IN_A_SLICE: usize = 2;
/// A round takes this long for each follower, up to a limit that leaves beats well within a second of each other.
const ROUND: (Duration, Duration) = (Duration::from_micros(500), Duration::from_millis(250));
/// A little longer than between two beats, so that those are all that an idle cluster sends.
const KEEP_ALIVE_AFTER: Duration = Duration::from_millis(600);
/// For this long after a question that a call waits on, its asker is fed each entry at once.
const EAGER_FOR: Duration = Duration::from_millis(50);
const FORGET_AFTER: Duration = Duration::from_secs(3);
const PAGE_BYTES: usize = 128 << 10;
/// Nodes that ask within this time share one snapshot.
const SHARE_SNAPSHOT_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Feed {
    followers: BTreeMap<u64, Follower>,
    /// Those that have asked, and get an answer even if there is nothing new.
    due: BTreeSet<u64>,
    eager_until: BTreeMap<u64, Time>,
    /// When everyone was last fed, up to which entry, and with what news of the leader.
    batch: (Time, u64, Option<Lead>),
    /// Those that have yet to have that batch, each with when it is to.
    round: VecDeque<(Time, u64)>,
    snapshots: BTreeMap<u64, Snapshot>,
}

struct Follower {
    route: Route,
    heard: Time,
    /// None if it has no table.
    sent: Option<u64>,
    /// It has been sent a page, and has yet to ask for more.
    is_held: bool,
}

struct Snapshot {
    term: u64,
    bytes: Bytes,
    made: Time,
    used: Time,
}

impl Feed {
    pub fn on_follow(&mut self, now: Time, store: u64, route: Route, applied: Option<u64>) {
        self.followers.insert(store, Follower { route, heard: now, sent: applied, is_held: false });
        self.due.insert(store);
    }

    /// A follower has sent a question. On a new connection, what was sent before may have been lost.
    pub fn on_heard(&mut self, now: Time, store: u64, route: &Route, applied: u64) {
        match self.followers.get_mut(&store) {
            Some(follower) if follower.route == *route => follower.heard = now,
            _ => self.on_follow(now, store, route.clone(), Some(applied)),
        }
    }

    pub fn hurry(&mut self, now: Time, store: u64) {
        self.eager_until.insert(store, now + EAGER_FOR);
    }

    pub fn route_to(&self, store: u64) -> Option<Route> {
        self.followers.get(&store).map(|follower| follower.route.clone())
    }

    pub fn on_pull(&mut self, cx: &mut Context, route: Route, index: u64, offset: usize) {
        if !self.send_page(cx, route.clone(), index, offset) {
            self.send_snapshot(cx, route);
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let Some(applied) = cx.applied() else { return };
        let now = cx.now;
        let mut stores = std::mem::take(&mut self.due);
        self.eager_until.retain(|_, until| now < *until);
        if self.round.is_empty() && self.next_timer(cx).is_some_and(|at| at <= now) {
            self.batch = (now, applied, cx.offered_lead());
            self.followers
                .retain(|store, it| stores.contains(store) || now < it.heard + FORGET_AFTER);
            self.snapshots.retain(|_, snapshot| now < snapshot.used + FORGET_AFTER);
            self.begin_round(now);
        }
        let due = self.round.partition_point(|(at, _)| *at <= now);
        stores.extend(self.round.drain(..due).map(|(_, store)| store));
        let is_behind = |store: &&u64| {
            self.followers.get(store).is_some_and(|follower| follower.sent < Some(applied))
        };
        stores.extend(self.eager_until.keys().filter(is_behind));
        stores.into_iter().for_each(|store| self.serve(cx, store));
    }

    pub fn next_timer(&self, cx: &Context) -> Option<Time> {
        if let Some((at, _)) = self.round.front() {
            return Some(*at);
        }
        let (at, index, lead) = self.batch;
        let has_news = cx.applied() != Some(index) || cx.offered_lead() != lead;
        let is_in_use = !self.followers.is_empty() || !self.snapshots.is_empty();
        is_in_use.then(|| at + if has_news { BATCH_EVERY } else { KEEP_ALIVE_AFTER })
    }

    fn begin_round(&mut self, now: Time) {
        let (count, (each, longest)) = (self.followers.len(), ROUND);
        let each =
            if count > FED_AT_ONCE { each.min(longest / count as u32) } else { Duration::ZERO };
        let turn = |place: usize| now + each * (place - place % FED_IN_A_SLICE) as u32;
        self.round.extend((0..).map(turn).zip(self.followers.keys().copied()));
    }

    fn serve(&mut self, cx: &mut Context, store: u64) {
        let Some(follower) = self.followers.get_mut(&store).filter(|it| !it.is_held) else {
            return;
        };
        let Some(replica) = &cx.replica else { return };
        let begun = replica.table.roster.generations.last().map_or(0, begun);
        let route = follower.route.clone();
        let next = follower.sent.and_then(|after| {
            let records = replica.records_after(after, PAGE_BYTES)?;
            let last = after + records.len() as u64;
            (last >= begun).then_some((after, records, last))
        });
        let Some((after, records, last)) = next else {
            follower.is_held = true;
            return self.send_snapshot(cx, route);
        };
        let is_cut = last < replica.table.index;
        (follower.sent, follower.is_held) = (Some(last), is_cut);
        cx.send(
            route,
            Body::Feed(packet::Feed { after, records, is_cut, lead: cx.offered_lead() }),
        );
    }

    fn send_snapshot(&mut self, cx: &mut Context, route: Route) {
        let Some(replica) = &cx.replica else { return };
        let (table, now) = (&replica.table, cx.now);
        let shared = self.snapshots.last_key_value().filter(|(index, snapshot)| {
            now < snapshot.made + SHARE_SNAPSHOT_FOR
                && replica.keeps_all_after(**index)
                && is_of_this_generation(cx, **index)
        });
        let index = shared.map_or(table.index, |(index, _)| *index);
        let term = replica.term;
        let make = || Snapshot { term, bytes: encode(table).into(), made: now, used: now };
        self.snapshots.entry(index).or_insert_with(make);
        self.send_page(cx, route, index, 0);
    }

    fn send_page(&mut self, cx: &mut Context, route: Route, index: u64, offset: usize) -> bool {
        let snapshot = self.snapshots.get_mut(&index).filter(|_| is_of_this_generation(cx, index));
        let Some(snapshot) = snapshot.filter(|it| offset < it.bytes.len()) else { return false };
        snapshot.used = cx.now;
        let end = snapshot.bytes.len().min(offset + PAGE_BYTES);
        let (bytes, is_last) = (snapshot.bytes.slice(offset..end), end == snapshot.bytes.len());
        cx.send(route, Body::Page(Page { index, term: snapshot.term, offset, bytes, is_last }));
        true
    }
}

fn is_of_this_generation(cx: &Context, index: u64) -> bool {
    cx.roster().and_then(|roster| roster.generations.last()).is_some_and(|it| index >= begun(it))
}
