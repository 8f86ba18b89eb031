//! How a keeper gets back into a cluster that has gone on without the views that it has seen.
//!
//! A keeper that is cut off can join again unheard. If the registry then loses that, no restore can know, and
//! the members go on with the keeper absent. It can't follow their views from its own. So it **retreats**: it
//! goes back to the last view of its former membership, as if it had never read on, and joins from there.
//!
//! Invariants:
//!
//! - It retreats only once it is alone in its history for good: every other host of its own view and of its
//!   former one, absent keepers too, has testified to a view of the other history. That the registry's
//!   view has expelled one shows nothing, since that view may be a rival's.
//! - It gives up no ticket, and undoes no change to a name. All else that it has saved in the lost views was
//!   held by their workers, which are expelled.
//! - It comes back with a record of every value that it had. One that it has freed meanwhile, though the
//!   members may still hold it, is unreadable.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{Hash, Hasher},
    sync::Arc,
    time::Duration,
};

use crate::{EntryKey, NodeId, Profile, Testimony, Time, ValueId, View};

/// What is in a store.
#[derive(Clone, Debug, Default)]
pub(crate) struct Contents {
    /// With their sizes.
    pub values: BTreeMap<ValueId, u64>,
    pub tickets: BTreeSet<EntryKey>,
    /// Those of the tickets that are published.
    pub published: BTreeSet<EntryKey>,
}

/// Lasts from the end of a membership until a member has heard of the next.
#[derive(Clone, Debug)]
pub(crate) struct Retreat {
    /// The last view of that membership.
    pub view: Arc<View>,
    id: NodeId,
    /// What its store had at the end.
    pub kept: Contents,
    asked_at: Option<Time>,
    /// The last view that each store has testified to.
    testified: BTreeMap<u64, Arc<View>>,
}

impl Retreat {
    pub fn new(view: Arc<View>, id: NodeId, kept: Contents) -> Self {
        Self { view, id, kept, asked_at: None, testified: BTreeMap::new() }
    }

    /// Whether the view that was `found` in the registry is of another history than this host's `own`, and
    /// names the host by its former id or not at all.
    pub fn is_called_for(&self, own: &View, found: &View) -> bool {
        let is_awaited = found.absent.get(&self.id) == Some(self.former());
        let is_named = profiles(found).chain(found.absent.values()).any(|it| self.is_own(it));
        // This shows a fork however far ahead that view is.
        let lacks_a_join =
            is_awaited && profiles(own).any(|it| self.is_own(it) && it != self.former());
        (is_awaited || !is_named)
            && found.can_follow(&self.view)
            && !own.can_follow(found)
            && (lacks_a_join || !found.can_follow(own))
    }

    /// The addresses to consult, once a beat.
    pub fn consult(&mut self, now: Time, beat: Duration, own: &View, found: &View) -> Vec<String> {
        if self.asked_at.is_some_and(|at| now < at + beat) {
            return Vec::new();
        }
        self.asked_at = Some(now);
        let unsure =
            self.witnesses(own).into_values().filter(|it| !self.has_gone_on(it, own, found));
        unsure.map(|profile| profile.address.clone()).collect()
    }

    pub fn hear(&mut self, testimony: &Testimony) {
        if let Testimony::Seen(seen) = testimony {
            self.testified.insert(seen.store, seen.view.clone());
        }
    }

    pub fn have_members_gone_on(&self, own: &View, found: &View) -> bool {
        let witnesses = self.witnesses(own);
        profiles(found).any(|it| witnesses.contains_key(&it.store))
            && witnesses.values().all(|it| self.has_gone_on(it, own, found))
    }

    /// Whether a store that `now` has this can stand for the former one in the view that was `found`.
    pub fn loses_nothing(&self, now: &Contents, own: &View, found: &View) -> bool {
        let keeps = |view: &View, value: &ValueId| {
            let is_here = |id: &NodeId| view.profile_of(*id).is_some_and(|it| self.is_own(it));
            view.group_of(*value).map(|group| group.keepers.iter().any(is_here))
        };
        let is_counted_on = |value: &ValueId| keeps(found, value) == Some(true);
        let was_handed_on = |value| is_counted_on(value) && keeps(own, value) == Some(false);
        // One that came with a repair may be the last of its kind.
        let survives = |(value, ticket): &EntryKey| {
            self.view.knows_node(ticket.maker.node)
                && self.view.knows_group(value.group())
                && (is_counted_on(value) || !found.is_down(value.group()))
        };
        !self.kept.values.keys().any(was_handed_on)
            && !self.kept.published.difference(&now.published).any(|key| is_counted_on(&key.0))
            && now.tickets.difference(&self.kept.tickets).all(survives)
            && !now.tickets.iter().any(|(value, _)| found.lost.contains(&value.group()))
    }

    /// The other hosts that this one has been with, by their stores.
    fn witnesses<'a>(&'a self, own: &'a View) -> BTreeMap<u64, &'a Profile> {
        let named = [&self.view, own].map(|view| profiles(view).chain(view.absent.values()));
        named.into_iter().flatten().filter(|it| !self.is_own(it)).map(|it| (it.store, it)).collect()
    }

    fn former(&self) -> &Profile {
        &self.view.members[&self.id].profile
    }

    fn is_own(&self, profile: &Profile) -> bool {
        profile.store == self.former().store
    }

    fn has_gone_on(&self, member: &Profile, own: &View, found: &View) -> bool {
        let seen = self.testified.get(&member.store);
        seen.is_some_and(|seen| found.can_follow(seen) && !own.can_follow(seen))
    }
}

/// Nothing, so that the model checks meet no more states. It matters only once the registry has gone back.
impl Hash for Retreat {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

fn profiles(view: &View) -> impl Iterator<Item = &Profile> {
    view.members.values().map(|member| &member.profile)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    /// `B` retreats, and had a value of `GROUP` with a published ticket.
    fn retreat() -> Retreat {
        let value = handle(1).value;
        let tickets = BTreeSet::from([(value, TICKET)]);
        let kept = Contents { values: [(value, 100)].into(), published: tickets.clone(), tickets };
        Retreat::new(context(B).view().clone(), B, kept)
    }

    fn replaced_in(view: &View) -> View {
        let mut view = view.clone();
        view.groups.get_mut(&GROUP).unwrap().keepers = vec![A, C];
        view
    }

    #[test]
    fn a_keeper_is_not_counted_on_for_a_group_that_it_has_handed_on() {
        let retreat = retreat();
        let (kept, handed_on) = (&*retreat.view, &replaced_in(&retreat.view));
        assert!(retreat.loses_nothing(&retreat.kept, kept, kept));
        assert!(!retreat.loses_nothing(&retreat.kept, handed_on, kept));
        assert!(retreat.loses_nothing(&retreat.kept, handed_on, handed_on));
    }

    #[test]
    fn nor_for_a_published_ticket_that_it_has_ended() {
        let retreat = retreat();
        let ended = Contents { values: retreat.kept.values.clone(), ..Contents::default() };
        assert!(!retreat.loses_nothing(&ended, &retreat.view, &retreat.view));
        assert!(retreat.loses_nothing(&ended, &retreat.view, &replaced_in(&retreat.view)));
    }

    #[test]
    fn a_ticket_that_came_with_a_repair_is_kept_while_its_group_is_down() {
        let retreat = Retreat { kept: Contents::default(), ..retreat() };
        let (now, mut found) = (self::retreat().kept, replaced_in(&retreat.view));
        assert!(retreat.loses_nothing(&now, &retreat.view, &found));
        found.groups.get_mut(&GROUP).unwrap().owner = None;
        assert!(!retreat.loses_nothing(&now, &retreat.view, &found));
    }
}
