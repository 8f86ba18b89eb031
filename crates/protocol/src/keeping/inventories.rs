//! An epoch's inventory, a page at a time: first the values, and then the tickets.
//!
//! Invariant: a page shows its stretch as the owner has it when the page is made. So it agrees with the
//! `Keep`s, `Free`s and `Mirror`s on either side of it, and between two pages a follower has each
//! value either as it was or as the owner has it.

use super::{Bytes, Keeper};
use crate::{
    EntryKey, Flaw, GroupId, Handle, Message, NodeId, Purpose, Sequel, TicketPage, ValueId,
    ValuePage, context::Context,
};

impl Keeper {
    /// Also gives the values of that stretch that it has left out, since they are puts.
    pub(super) fn page(
        &self,
        cx: &Context,
        group: GroupId,
        after: Option<ValueId>,
        is_put: impl Fn(ValueId) -> bool,
    ) -> (ValuePage, Vec<Handle>) {
        let mut rest = self.replicas[&group].values.after(after);
        let (mut values, mut puts, mut lost, mut last) = (Vec::new(), Vec::new(), Vec::new(), None);
        for (handle, bytes) in rest.by_ref().take(cx.settings().slice_limit) {
            match bytes {
                Bytes::Lost => lost.push(handle),
                _ if is_put(handle.value) => puts.push(handle),
                _ => values.push(handle),
            }
            last = Some(handle.value);
        }
        let sequel = match rest.next().and(last) {
            Some(last) => Sequel::ValuesAfter(last),
            None => Sequel::Tickets(self.tickets.page(cx, group, None)),
        };
        (ValuePage { values, lost, sequel }, puts)
    }

    pub(super) fn send_page(&self, cx: &mut Context, to: NodeId, after: ValueId) {
        let (page, puts) = self.page(cx, after.group(), Some(after), |value| self.is_saving(value));
        cx.tell(to, Message::Values { after, puts, page });
    }

    pub(super) fn on_page(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        after: Option<ValueId>,
        puts: &[Handle],
        ValuePage { values, lost, sequel }: ValuePage,
    ) {
        let end = if let Sequel::ValuesAfter(end) = sequel { Some(end) } else { None };
        if !cx.has(Flaw::NoReconcile) {
            let mut named = Vec::from_iter(values.iter().chain(puts).chain(&lost).map(|h| h.value));
            named.sort_unstable();
            let own = self.replicas[&group].values.after(after).map(|(handle, _)| handle.value);
            let spanned = own.take_while(|value| end.is_none_or(|end| *value <= end));
            for value in Vec::from_iter(spanned.filter(|it| named.binary_search(it).is_err())) {
                self.follower(group).into_iter().for_each(|it| it.stop_awaiting(cx, value));
                self.forget(cx, value);
            }
        }
        if let Sequel::Tickets(tickets) = sequel {
            self.on_tickets(cx, group, None, tickets);
        }
        lost.iter().for_each(|handle| self.lose(cx, *handle));
        let missing = values.iter().filter(|handle| !self.keep(cx, **handle, Purpose::Repair));
        let mut missing = Vec::from_iter(missing.map(|handle| handle.value));
        let lacked = Vec::from_iter(missing.iter().copied().filter(|v| self.is_unreadable(*v)));
        let doubted = self.replicas[&group].values.doubted();
        let doubted =
            Vec::from_iter(values.iter().map(|it| it.value).filter(|v| doubted.contains(v)));
        missing.extend(&doubted);
        let follower = self.follower(group).expect("only a follower gets an inventory");
        follower.on_page(cx, missing, end);
        lacked.into_iter().for_each(|value| follower.on_lacking(cx, value));
        doubted.into_iter().for_each(|value| follower.on_doubt(cx, value));
    }

    /// Between two pages, each entry is either as it was or as the owner has it. So this node still has
    /// every ticket that was confirmed, and none whose end was.
    pub(super) fn on_tickets(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        after: Option<EntryKey>,
        page: TicketPage,
    ) {
        if !cx.has(Flaw::NoReconcile) {
            self.tickets.end_unnamed(group, after, &page);
        }
        let end = page.end();
        page.entries.into_iter().for_each(|entry| self.tickets.save(entry, cx));
        self.follower(group).expect("only a follower gets an inventory").on_tickets(cx, end);
    }
}
