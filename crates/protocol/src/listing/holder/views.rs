//! What a new view means for the holders here.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Account, Extent, HoldKind, Holdings, StandIn, Standing, most_holders_in_a_batch,
    most_in_a_batch,
};
use crate::{Flaw, GroupId, NodeId, ValueId, View, context::Context, placement::barrier::gatherer};

impl Holdings {
    /// Stands in for the expelled (rule 5), lists everything afresh with each new owner, and reports
    /// if there is a new barrier. In a mesh a new member gets a report in any case, which opens its link.
    pub fn install(&mut self, cx: &mut Context, old: &View) {
        let view = cx.view().clone();
        let is_barrier = view.barrier > old.barrier;
        let has_joiners = view.next_joiner() > old.next_joiner();
        let stand_ins = if is_barrier || has_joiners {
            self.replace_accounts(&view, is_barrier)
        } else {
            Vec::new()
        };

        // Nothing is held here of a group that this node had not heard of.
        let changes = old.groups.changes_to(&view.groups).into_iter();
        let moved = BTreeSet::from_iter(changes.filter_map(|(id, old, new)| {
            (Some(old?.owner_since) != new.map(|group| group.owner_since)).then_some(id)
        }));
        if !moved.is_empty() {
            let has_moved = |value: &ValueId| moved.contains(&value.group());
            self.accounts
                .values_mut()
                .for_each(|account| account.changed.retain(|v| !has_moved(v)));
            self.relist(cx, &moved);
        }

        let mut by_owner: BTreeMap<NodeId, Vec<StandIn>> = BTreeMap::new();
        for stand_in @ StandIn { handle, sender, .. } in stand_ins {
            match view.owner_of(handle.value).filter(|_| !cx.has(Flaw::NoStandIn)) {
                Some(owner) => by_owner.entry(owner).or_default().push(stand_in),
                None => self.release(cx, handle, sender, HoldKind::Transit),
            }
        }
        let is_gathered = gatherer(cx).is_some();
        let is_direct = |peer| !is_gathered && view.is_reporter(peer);
        for &peer in view.members.keys().filter(|it| is_barrier || !old.members.contains_key(it)) {
            let stand_ins = by_owner.remove(&peer).unwrap_or_default();
            let is_awaited = peer == cx.me() || is_direct(peer) && is_direct(cx.me());
            if is_awaited || cx.settings().is_mesh(&view) || !stand_ins.is_empty() {
                self.send_update(cx, peer, Extent::Report(stand_ins));
            } else {
                self.send_update(cx, peer, Extent::Everything);
            }
        }
        assert!(by_owner.is_empty(), "an expulsion raised no barrier");
        if is_barrier {
            let waits = is_gathered && view.is_reporter(cx.me());
            let owners =
                self.accounts.iter().filter(|_| waits && !cx.has(Flaw::ReportUnacknowledged));
            self.reports =
                owners.map(|(owner, account)| (*owner, account.end_of_report())).collect();
        }
    }

    /// Whether every owner has applied all that this node had for it at a gathered barrier.
    pub fn are_reports_acknowledged(&mut self) -> bool {
        while let Some((owner, end)) = self.reports.last_mut() {
            let account = &self.accounts[owner];
            *end = end.or_else(|| account.end_of_report());
            if !end.is_some_and(|batch| account.has_acknowledged(batch)) {
                return false;
            }
            self.reports.pop();
        }
        true
    }

    /// Makes the accounts match the members. Returns the stand-ins that the reports must have.
    fn replace_accounts(&mut self, view: &View, is_barrier: bool) -> Vec<StandIn> {
        let mut stand_ins = Vec::new();
        if is_barrier {
            // Any that are unacknowledged go again, since their owners may have changed.
            stand_ins.extend(
                self.accounts.values_mut().flat_map(Account::take_unacknowledged_stand_ins),
            );
        }
        self.hurried.retain(|peer| !view.has_expelled(*peer));
        self.accounts.retain(|&receiver, account| {
            let is_expelled = view.has_expelled(receiver);
            let uncovered = is_expelled.then(|| account.uncovered.iter()).into_iter().flatten();
            stand_ins.extend(uncovered.map(|(_, &(handle, sender))| StandIn {
                handle,
                sender,
                receiver,
            }));
            !is_expelled
        });
        view.members.keys().for_each(|member| _ = self.accounts.get_or_default(*member));
        stand_ins.sort_unstable();
        stand_ins
    }

    /// These groups have new owners, or none, so their holders here start again as unlisted.
    fn relist(&mut self, cx: &Context, groups: &BTreeSet<GroupId>) {
        let mut held = BTreeMap::from_iter(groups.iter().map(|id| (*id, Vec::new())));
        let mut left = self.holds.len();
        while let Some((value, hold)) = self.holds.next_in_pass(&mut left) {
            let Some(values) = held.get_mut(&value.group()) else { continue };
            hold.entries.forget_told();
            (hold.standing, hold.batch, hold.is_changed) = (Standing::Unlisted, 0, true);
            match hold.entries.is_empty() {
                true => self.holds.remove(&value),
                false => values.push(value),
            }
        }
        for (id, values) in held {
            let group = cx.view().groups.get(&id);
            let owner = group.and_then(|group| group.owner);
            let taker = owner.filter(|_| group.is_some_and(|group| !group.is_open));
            let holders = || values.iter().map(|it| self.holds[it].entries.len()).sum::<usize>();
            let is_long =
                values.len() > most_in_a_batch(cx) || holders() > most_holders_in_a_batch(cx);
            if let Some(taker) = taker.filter(|_| is_long) {
                self.account(taker).unreported.push(values);
                continue;
            }
            // The pass can give one twice.
            for value in BTreeSet::from_iter(values) {
                let size = self.holds[&value].size;
                match owner {
                    Some(_) => self.note_change(cx, value, size, false),
                    None => self.cover_awaiting(cx, value, size),
                }
            }
        }
    }
}
