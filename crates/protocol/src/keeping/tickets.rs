//! Making, checking and ending the tickets that keepers hold.

use super::{
    Bytes, Keeper, Replica, Role,
    checks::Check,
    saves::{Save, Wait},
};
use crate::{
    GroupId, Handle, Message, NodeId, Term, TicketId, TicketOp, Time, ValueId, context::Context,
};

impl Keeper {
    /// Ends a ticket for an operator, in the groups that this node owns. Returns whether this node
    /// had it in any group.
    pub fn cancel(&mut self, cx: &mut Context, ticket: TicketId) -> bool {
        let values: Vec<ValueId> = self.tickets.all_values_of(ticket).collect();
        for values in values.chunk_by(|one, other| one.group() == other.group()) {
            if let Some(owner) = self.owner(values[0].group()) {
                owner.mirror(cx, TicketOp::End(ticket), values.to_vec());
                self.apply(cx, &TicketOp::End(ticket), values);
            }
        }
        !values.is_empty()
    }

    /// Whether every keeper of this node's groups knows what has become of a ticket here.
    pub fn is_confirmed(&self, ticket: TicketId) -> bool {
        self.replicas
            .values()
            .all(|r| !matches!(&r.role, Role::Owner(owner) if !owner.is_confirmed(ticket)))
    }

    /// Ends the tickets whose time is up. A follower does so too, in case the owner is lost first.
    pub fn advance(&mut self, cx: &mut Context) {
        for _ in 0..cx.settings().slice_limit {
            let due = self.tickets.next_expiry().filter(|due| due.0 <= cx.now());
            let Some((_, value, id)) = due else { return };
            if let Some(owner) = self.owner(value.group()) {
                owner.mirror(cx, TicketOp::End(id), vec![value]);
            }
            self.apply(cx, &TicketOp::End(id), &[value]);
        }
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.tickets.next_expiry().map(|due| due.0)
    }

    pub(super) fn on_ask(
        &mut self,
        cx: &mut Context,
        asker: NodeId,
        token: u64,
        op: TicketOp,
        handles: &[Handle],
    ) {
        let are_there =
            handles.iter().all(|handle| self.size_of(handle.value) == Some(handle.size));
        let (group, is_yes) = (handles[0].value.group(), op == TicketOp::Check && are_there);
        let named = || handles.iter().map(|handle| handle.value).collect();
        let (op, values) = match op {
            TicketOp::Save(..) if are_there => (op, named()),
            TicketOp::End(_) => (op, named()),
            TicketOp::EndInGroup(id) => (TicketOp::End(id), self.tickets.values_of(id, group)),
            _ => (TicketOp::Nothing, Vec::new()),
        };
        let Some(owner) = self.owner(group) else { return };
        let answer = Message::Answer { token, are_there, lost: Vec::new() };
        if is_yes {
            owner.answer_yes(cx, Check { asker, token, values: named() });
            if owner.checks.len() > 0 {
                let first = handles[0].value;
                let is_published = |(id, _)| self.tickets.label(first, id).is_some();
                self.has_new_checks |= self.tickets.of(first).any(is_published);
            }
            return;
        }
        // Even a plain no waits for the followers: one may have taken over, and still have the value.
        owner.mirror(cx, op.clone(), values.clone());
        match op {
            TicketOp::Save(ticket, ref term) => {
                let is_published = matches!(term, Term::Published(_));
                if !is_published {
                    owner.unconfirmed.insert(ticket, (asker, values.clone()));
                }
                let values = values.clone();
                let save = Save { ticket, is_published, asker, token, values, cursor: 0 };
                self.replica(group).answer_once_safe(cx, save);
            }
            _ => owner.answer(cx, asker, answer),
        }
        self.apply(cx, &op, &values);
    }

    /// Looks again at the tickets that waited for this.
    pub(super) fn resume_saves(&mut self, cx: &mut Context, group: GroupId, wait: Wait) {
        let saves = self.owner(group).map(|owner| owner.saves.take_all(wait)).unwrap_or_default();
        saves.into_iter().for_each(|save| self.replica(group).answer_once_safe(cx, save));
    }

    pub(super) fn apply(&mut self, cx: &mut Context, op: &TicketOp, values: &[ValueId]) {
        for &value in values {
            match op {
                TicketOp::Save(id, term) => self.tickets.save((value, *id, term.clone()), cx),
                TicketOp::End(id) | TicketOp::EndInGroup(id) => {
                    // To call a ticket saved that has ended promises nothing.
                    let owner = self.owner(value.group());
                    if let Some(save) = owner.and_then(|owner| owner.saves.take(*id, value)) {
                        self.replica(value.group()).answer(cx, &save);
                    }
                    self.tickets.end(value, *id);
                    self.free_if_unheld(cx, value);
                }
                TicketOp::Check | TicketOp::Nothing => {}
            }
        }
    }
}

impl Replica {
    /// A ticket is saved like a put, and a publish ends the name's last object. So either is answered
    /// only when enough keepers can read each of its values, or that is known to be lost.
    fn answer_once_safe(&mut self, cx: &mut Context, mut save: Save) {
        let needed = self.copies_needed(cx, &save);
        let Role::Owner(owner) = &mut self.role else { return };
        let fits_no_other = |value: &ValueId| {
            let size = self.values.get(value).map_or(0, |stored| stored.size);
            let mut others = cx.view().known().filter(|(node, _)| *node != cx.me());
            others.all(|(_, profile)| profile.store_bytes < size)
        };
        let is_hopeless =
            self.may_overdraw && !save.is_published && save.values.iter().any(fits_no_other);
        if (needed == 1 || is_hopeless) && cx.view().copies > 1 {
            return owner.answer_save(cx, &save, Message::NoRoomForTicket { token: save.token });
        }
        let is_short = |value: &ValueId| match self.values.get(value).map(|stored| stored.bytes) {
            Some(Bytes::Here) => {
                usize::from(!self.values.doubted().contains(value)) + owner.backups_of(*value)
                    < needed
            }
            bytes => bytes == Some(Bytes::Unreadable),
        };
        // It goes all the way round, since a value that had its copies may have lost one.
        let mut round = (save.cursor..save.values.len()).chain(0..save.cursor);
        if !owner.has_keepers(cx, needed) {
            owner.saves.file(Wait::Keepers, save);
        } else if let Some(at) = round.find(|at| is_short(&save.values[*at])) {
            save.cursor = at;
            owner.saves.file(Wait::Copy(save.values[at]), save);
        } else {
            self.answer(cx, &save);
        }
    }

    /// `copies`, or as many as there are hosts for, and at least two. An open ticket does not wait once
    /// every other host has been found full. It has the keepers that there are, and is refused with one.
    fn copies_needed(&self, cx: &Context, save: &Save) -> usize {
        let view = cx.view();
        let keepers = &view.groups[&save.values[0].group()].keepers;
        if keepers.len() >= view.copies {
            return view.copies;
        }
        let may_join = |node: &&NodeId| view.is_staying(**node) && !keepers.contains(node);
        let others = Vec::from_iter(view.members.keys().filter(may_join));
        let is_full = |node: &&NodeId| self.full_until.contains_key(node);
        if !save.is_published && !others.is_empty() && others.iter().all(is_full) {
            return keepers.len();
        }
        (keepers.len() + others.len()).clamp(2, view.copies)
    }

    fn answer(&mut self, cx: &mut Context, save: &Save) {
        let Role::Owner(owner) = &mut self.role else { return };
        let bytes_of = |value: &ValueId| self.values.get(value).map(|stored| stored.bytes);
        // Only a publish fails for a value that nobody can read.
        let checked = if save.is_published { save.values.as_slice() } else { &[] };
        let are_there = checked.iter().all(|value| bytes_of(value).is_some());
        let lost = checked.iter().copied().filter(|v| bytes_of(v) == Some(Bytes::Lost)).collect();
        owner.answer_save(cx, save, Message::Answer { token: save.token, are_there, lost });
    }
}
