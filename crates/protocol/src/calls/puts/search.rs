//! Looking further, by room, for a put that all of this node's backups have refused.
//!
//! Ordinary groups are chosen by the count of groups, and a node has only so many. So it asks some other hosts for their
//! room, and gives one that has enough a group of the kind that [`aims`](super::aims) opens.
//!
//! Invariant: for puts of one size it asks the same few hosts each time, so a full cluster makes no calls from all to all.

use std::{cmp::Reverse, time::Duration};

use super::{Put, Puts};
use crate::{Health, Message, NodeId, Occupancy, context::Context, placement::choosing::scramble};

const ASK_EVERY: Duration = Duration::from_secs(2);

/// So many of the largest stores, and so many of the newest, which are likely to be empty.
const ASKED: usize = 16;
const NEWEST_ASKED: usize = 4;

impl Puts {
    pub fn look_for_room(&mut self, cx: &mut Context, health: &Health) {
        if self.refused.is_empty() || cx.now() < self.next_search || health.is_isolated {
            return;
        }
        let Some(size) = self.least_refused(cx).filter(|_| self.has_most_groups(cx, health)) else {
            return;
        };
        self.next_search = cx.now() + ASK_EVERY;
        let (view, me) = (cx.view().clone(), cx.me());
        let store_bytes = |host: &NodeId| view.members[host].profile.store_bytes;
        let may_do = |host: &NodeId| {
            self.aims.deserves_a_group(cx, *host)
                && size <= store_bytes(host)
                && !(health.unheard.contains(host) || cx.shut_off().contains(host))
        };
        let mut hosts = Vec::from_iter(view.members.keys().copied().filter(may_do));
        let newest = hosts.split_off(hosts.len().saturating_sub(NEWEST_ASKED));
        hosts.sort_by_cached_key(|host| (Reverse(store_bytes(host)), scramble((me, me), *host)));
        hosts.into_iter().take(ASKED).chain(newest).for_each(|it| cx.tell(it, Message::AskRoom));
    }

    /// It takes one host at a time, since no group is ever closed.
    pub fn on_room(&mut self, cx: &mut Context, from: NodeId, room: Occupancy) {
        let is_wanted = cx.now() < self.next_search && !self.aims.awaits_a_group();
        let bytes = room.unused_bytes.min(room.keepable_bytes);
        if is_wanted && self.least_refused(cx).is_some_and(|size| size <= bytes) {
            self.aims.learn(cx, from);
        }
    }

    /// What a count of this host's copies has too much, since all the attempts of a put share its bytes.
    pub fn bytes_counted_again(&self) -> u64 {
        let again =
            |put: &Put| put.size.saturating_mul(put.attempts.len().saturating_sub(1) as u64);
        self.puts.values().map(again).fold(0, u64::saturating_add)
    }

    /// The size of the smallest put that has tried every group, and waits only for room.
    fn least_refused(&self, cx: &Context) -> Option<u64> {
        let puts = self.refused.iter().map(|key| &self.puts[key]);
        puts.filter(|it| it.hedge_at.is_none() && it.waits_only_for_room(cx))
            .map(|it| it.size)
            .min()
    }
}
