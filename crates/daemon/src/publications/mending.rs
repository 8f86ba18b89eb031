//! Bringing the records of published names into line with what their keepers know.
//!
//! Invariants:
//!
//! - A restore that can't hear some group leaves the names **unsettled**: that group may keep a name, or
//!   a newer edition, of which nobody else knows. So only what was published after it fell silent is
//!   served. The first sweep that can hear it settles them.
//! - A restore's revisions are above all that were lost, since the members know those of earlier restores.
//! - No view number or id that a member remembers from a lost view is given out after it has been heard.
//! - The members are told what a restore has written before the nodes go on, so the next undoes none of it.
//! - The sweep ends no orphan's ticket until its keepers have said that it was never confirmed.

use std::collections::{BTreeMap, BTreeSet};

use moorings_protocol::{
    Group, GroupId, GroupSet, Horizon, Node, NodeId, TicketId, View,
    published::{
        Edition, Evidence, Kept, Label, News, PublishedTicket, Record, Remembered, Removal,
        Removals, Standing, first_revision,
    },
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::stored::{self, FOLDER, Unfinished};
use crate::{
    annals, asking,
    inbox::Inbox,
    registry::{self, Records, Result},
    restore::{Recollection, listed},
    survey::{Question, REMEMBERED_PER_PAGE},
};

/// The key of the groups that a restore could not hear.
const UNSETTLED: &str = "unsettled";

/// A name that is in use on a sound registry may change during every pass, and needs no mending.
const PASSES: usize = 4;

/// Far below what one answer may have.
const PAGE_BYTES: usize = 256 << 10;

/// Likewise, with the longest names.
const NEWS_PER_QUESTION: usize = 256;
const TICKETS_PER_QUESTION: usize = 4096;

/// Each name's record, and what its keepers have.
type Names = BTreeMap<String, (Record, Vec<Kept>)>;

/// Some of the published tickets in one node's store.
#[derive(Serialize, Deserialize)]
pub struct Page {
    view: u64,
    tickets: Vec<Kept>,
    next: Option<TicketId>,
}

impl Page {
    pub fn of(node: &Node, from: Option<TicketId>) -> Self {
        let mut all = BTreeMap::<TicketId, (BTreeSet<GroupId>, &Label)>::new();
        for (value, id, label) in node.published_entries().filter(|entry| Some(entry.1) >= from) {
            let (groups, best) = all.entry(id).or_insert((BTreeSet::new(), label));
            groups.insert(value.group());
            if label.confirmed.is_some() {
                *best = label;
            }
        }
        let (view, mut tickets, mut bytes) = (node.view().number, Vec::new(), 0);
        for (id, (groups, label)) in all {
            if bytes >= PAGE_BYTES {
                return Self { view, tickets, next: Some(id) };
            }
            let kept = Kept { ticket: PublishedTicket { id, groups }, label: label.clone() };
            bytes += serde_json::to_vec(&kept).expect("a ticket is plain data").len();
            tickets.push(kept);
        }
        Self { view, tickets, next: None }
    }

    /// Leaves out the groups in which a later view has replaced this node, since their tickets end without it.
    fn vouched_for(mut self, node: NodeId, view: &View) -> Vec<Kept> {
        let is_believed = |id: &GroupId| {
            self.view >= view.number
                || view.groups.get(id).is_some_and(|group| group.keepers.contains(&node))
        };
        for Kept { ticket, label } in &mut self.tickets {
            ticket.groups.retain(is_believed);
            label.confirmed.take_if(|edition| !is_believed(&edition.body.value.group()));
        }
        self.tickets.retain(|kept| !kept.ticket.groups.is_empty());
        self.tickets
    }
}

/// Each group that a restore could not hear, with the first view in which it confirmed nothing.
type Unsettled = BTreeMap<GroupId, u64>;

pub fn unsettled(records: &Records) -> Result<Unsettled> {
    Ok(registry::get(&records.of_this_cluster(), UNSETTLED)?.unwrap_or_default())
}

/// Which of the nodes that joined in views which no member has read may be given up. If one is alive, a
/// restore that is run there could still bring those views back.
#[derive(Clone, Copy)]
pub enum Strangers<'a> {
    /// Those that the operator says are `gone`, and those of a `rival` view, whose hosts the operator has
    /// named by their old ids.
    Named { gone: &'a [NodeId], rival: Option<&'a View> },
    /// Those that a host remembers which an earlier restore left out. That restore ended every link with
    /// a stranger, so one that has a link is new, and nobody has said that it is gone.
    Remembered,
}

/// The view to write in place of this one, if these members were told of later ones that are lost.
/// `found` is what the registry has.
pub fn past_lost_views(
    records: &Records,
    inbox: &Inbox,
    view: &View,
    found: Option<&View>,
    asked: &BTreeSet<NodeId>,
    strangers: Strangers,
) -> Result<Option<View>> {
    let horizon = Horizon::of_all(ask_all(inbox, asked, Question::Horizon)?);
    let horizon =
        if let Strangers::Named { .. } = strangers { horizon.with_peers() } else { horizon };
    if !horizon.is_beyond(view) {
        return Ok(None);
    }
    let mut callers = Vec::new();
    // A view is not lost while a member has it, though the registry may have gone back.
    for answer in ask_all::<Recollection>(inbox, asked, Question::Recollect)? {
        if !view.can_follow(&answer.seen()?.view) {
            return Err("a member has a later view; try again".into());
        }
        callers.extend(answer.callers);
    }
    // A view is written before anybody is told of it, so only now is it known to be lost.
    if records.view()?.as_ref() != found {
        return Err("the registry's view changed meanwhile; try again".into());
    }
    let may_be_alive = |node: &NodeId| match strangers {
        Strangers::Named { gone, rival } => {
            !gone.contains(node) && !rival.is_some_and(|it| accounts_for(it, *node, &callers))
        }
        Strangers::Remembered => horizon.has_link_from(*node),
    };
    let unasked = Vec::from_iter(horizon.strangers_to(view).filter(may_be_alive));
    if !unasked.is_empty() {
        let nodes = listed(&unasked);
        if let Strangers::Remembered = strangers {
            tracing::warn!("the registry has lost the join of {nodes}; run `moorings restore`");
        }
        return Err(format!(
            "{nodes} joined in a view that the members have not read; run this on such a host, or \
             add `--without {nodes}` if you know that they are gone"
        )
        .into());
    }
    let mut last = None;
    for next in horizon.views_after(view) {
        annals::file_for(&records.of_this_cluster(), last.as_ref().unwrap_or(view))?;
        last = Some(next);
    }
    Ok(last)
}

/// Whether it is only through the rival's nodes that the members know this id to have been given out. A lost
/// view may have given it to another node, so only the tokens of those that have dialed can tell.
fn accounts_for(rival: &View, node: NodeId, callers: &[(NodeId, u64)]) -> bool {
    let mut since = callers.iter().filter(|(caller, _)| *caller >= node).peekable();
    since.peek().is_some()
        && since.all(|(id, token)| rival.profile_of(*id).is_some_and(|it| it.token == *token))
}

/// Whether a restore vouches for the names that it leaves, after which no earlier removal counts against them.
#[derive(Clone, Copy, PartialEq)]
pub enum Vouching {
    Now,
    /// The caller must restore them again before the nodes go on.
    Later,
}

/// What all the passes of one restore go by.
struct Terms {
    view: View,
    /// No view, even a lost one, is known to be after this.
    last_view: u64,
    vouching: Vouching,
}

/// Says how many records it wrote, and how many forgeries it removed. `is_sound` is asked once
/// the records are read, and is false if the registry is known to have lost something.
/// `next` is what [`past_lost_views`] gave, which is yet to be written.
pub fn restore(
    records: &Records,
    inbox: &Inbox,
    view: &View,
    next: Option<&View>,
    asked: BTreeSet<NodeId>,
    is_sound: impl Fn() -> Result<bool>,
    vouching: Vouching,
) -> Result<(usize, usize)> {
    let ours = &*records.of_this_cluster();
    let removed = ours.remove_forgery(UNSETTLED)? + ours.remove_forgeries_in_pages(FOLDER)?;
    // The members would take no revision of a view that they have yet to read.
    let mut basis = next.unwrap_or(view).clone();
    let last_view = std::mem::replace(&mut basis.number, view.number);
    let terms = Terms { view: basis, last_view, vouching };
    let (mut written, mut only) = (0, None);
    for _ in 0..PASSES {
        let (count, changed) = mend(records, inbox, &terms, &asked, &is_sound, removed, only)?;
        written += count;
        if changed.is_empty() {
            break;
        }
        only = Some(changed);
    }
    Ok((written, removed))
}

/// One pass, over all names or `only` those. Says how many records it wrote, and which need another
/// because they changed after it had read them.
fn mend(
    records: &Records,
    inbox: &Inbox,
    Terms { view, last_view, vouching }: &Terms,
    asked: &BTreeSet<NodeId>,
    is_sound: impl Fn() -> Result<bool>,
    forgeries: usize,
    only: Option<BTreeSet<String>>,
) -> Result<(usize, BTreeSet<String>)> {
    let groups = view.groups.iter();
    let unheard = groups.filter(|(_, group)| group.keepers.iter().all(|k| !asked.contains(k)));
    let since = |group: &Group| group.owner.map_or(group.owner_since, |_| last_view + 1);
    let unheard_since: Unsettled = unheard.map(|(id, it)| (*id, since(it))).collect();
    let unheard: BTreeSet<GroupId> = unheard_since.keys().copied().collect();
    let doubted = unsettled(records)?;

    // A record is removed only after its tickets have ended. So one that is absent between two
    // sightings of a ticket was lost, and not unpublished.
    let early: BTreeSet<_> =
        ask_keepers(inbox, view, asked)?.iter().map(|kept| kept.ticket.id).collect();
    let found = stored::list(records)?.into_iter();
    let mut names: Names = found.map(|(name, record)| (name, (record, Vec::new()))).collect();
    for kept in ask_keepers(inbox, view, asked)? {
        let (record, tickets) = names.entry(kept.label.name.clone()).or_default();
        if !record.is_absent() || early.contains(&kept.ticket.id) {
            tickets.push(kept);
        }
    }

    let is_sound = is_sound()?;
    let may_have_lost = !is_sound || !doubted.is_empty() || forgeries > 0;

    let unfinished = names.values().flat_map(|(record, _)| record.removals());
    let mut removals =
        Removals::from_iter(ask_removals(inbox, asked)?.into_iter().chain(unfinished));

    // Some may have missed a removal, or noted one that came to nothing. So what they remember doesn't
    // count against a sound registry.
    let (mut remembered, mut evidence) = (Vec::new(), BTreeMap::new());
    if may_have_lost {
        remembered = ask_editions(inbox, view, asked, &unheard, &names, &removals)?;
        evidence = weigh(&remembered, &names, &mut removals);
        remembered.retain(|it| !removals.has_ended(&it.edition));
    } else {
        names.values().filter_map(|(record, _)| record.current()).for_each(|it| removals.spare(it));
    }
    let undone = BTreeSet::from_iter(evidence.values().flat_map(|it| it.undone(&removals, view)));
    let (mut lost, mut shown) = (BTreeMap::<String, Vec<Remembered>>::new(), BTreeSet::new());
    for it in remembered {
        let ((record, tickets), edition) = (names.entry(it.name.clone()).or_default(), &it.edition);
        let id = edition.ticket.id;
        if undone.contains(&id) || record.undoing(&undone, evidence.get(&it.name)).has_discarded(id)
        {
            continue;
        }
        if view.lost.contains(&edition.body.value.group()) {
            lost.entry(it.name.clone()).or_default().push(it);
        } else if it.standing >= Standing::Told
            && count_as_confirmed(edition, tickets, view, &unheard)
        {
            shown.insert(id);
        }
    }

    let mut is_one_put_off = false;
    let restore = |(name, (found, mut tickets)): (String, (Record, Vec<Kept>))| {
        let record = found.undoing(&undone, evidence.get(&name));
        for kept in &mut tickets {
            kept.label.confirmed.take_if(|edition| {
                let was_unheard = doubted.contains_key(&edition.body.value.group());
                removals.has(edition.ticket.id)
                    || undone.contains(&edition.ticket.id)
                    || was_unheard && record.was_restored_past(edition)
            });
        }
        let restore =
            |it: &Record| it.without(&removals, &tickets, view).restored(&tickets, view, &unheard);
        let mut restored = restore(&record);
        let candidates = lost.get(&name).into_iter().flatten();
        let forgotten = candidates
            .filter(|it| it.outlasts(restored.current(), &evidence[&name]))
            .map(|it| &it.edition);
        let forgotten = forgotten.max_by_key(|edition| edition.revision());
        let would_serve = restored.current().is_some_and(|it| is_served(it, &unheard_since));
        match forgotten.map(|edition| found.recalling(edition, view)) {
            Some(recalled) if unheard.is_empty() || would_serve => restored = restore(&recalled),
            // An object that is kept there must not find a lost one in its place.
            Some(_) => is_one_put_off = true,
            None => {}
        }
        let is_new = |it: &Edition| found.current() != Some(it) && shown.contains(&it.ticket.id);
        if restored.current().is_some_and(is_new) {
            restored = restored.awaiting_confirmation();
        }
        (name, restored, found)
    };
    let mut changes = Vec::from_iter(names.into_iter().map(restore));
    // A change to it may have been lost, though the record looks the same.
    let needs_vouching = |restored: &Record, found: &Record| {
        restored.current().is_some_and(|it| {
            *vouching == Vouching::Now
                && is_served(it, &unheard_since)
                && (!is_sound || !is_served(it, &doubted) || found.current() != Some(it))
        })
    };
    changes.retain(|(name, restored, found)| {
        (restored != found || needs_vouching(restored, found))
            && only.as_ref().is_none_or(|only| only.contains(name))
    });
    let has_lost_a_name = doubted.is_empty()
        && changes.iter().any(|(_, restored, found)| restored.current() != found.current());

    if !changes.is_empty() {
        let earlier = tell_of_revision(inbox, asked, first_revision(view.number))?;
        for (_, restored, found) in &mut changes {
            *restored = std::mem::take(restored).leaping_past(earlier);
            if needs_vouching(restored, found) {
                *restored = std::mem::take(restored).vouching();
            }
        }
        // A record that has an edition of a lost view counts on from that view.
        let revisions = changes.iter().map(|(_, restored, _)| restored.revision());
        let of_this_view = revisions.clone().filter(|it| *it < first_revision(view.number + 1));
        for highest in BTreeSet::from_iter(of_this_view.max().into_iter().chain(revisions.max())) {
            tell_of_revision(inbox, asked, highest)?;
        }
    }

    // The doubt goes first, since the nodes need not be stalled.
    let mut widened = doubted.clone();
    widened.extend(unheard_since.iter().filter(|_| !is_sound || has_lost_a_name || is_one_put_off));
    let mut written = swap_unsettled(records, &doubted, &widened)?;
    let (mut is_mended, mut changed, mut news) = (true, BTreeSet::new(), Vec::new());
    for (name, restored, found) in changes {
        // A swap that was on its way when the registry was lost may have changed it since.
        let is_done = stored::swap(records, &name, &found, &restored)?;
        written += usize::from(is_done);
        // Only what was written is told, or it could count against a change that came after it.
        let is_served = restored.current().is_none_or(|it| is_served(it, &unheard_since));
        news.extend(restored.news(&name).filter(|_| is_done && is_served));
        is_mended &= is_done || restored.current() == found.current();
        // Unsettled names are all mended again when they are settled.
        changed.extend((!is_done && widened.is_empty()).then_some(name));
    }
    if may_have_lost && unheard.is_empty() && is_mended {
        news.push(News::Removed(Removal::Unknown(first_revision(view.number))));
    }
    for news in news.chunks(NEWS_PER_QUESTION) {
        ask_all::<()>(inbox, asked, Question::Restored(news.to_vec()))?;
    }
    let mut rest = widened.clone();
    rest.retain(|group, _| unheard.contains(group) || !is_mended);
    Ok((written + swap_unsettled(records, &widened, &rest)?, changed))
}

/// Whether none of these groups can have a later edition.
pub fn is_served(edition: &Edition, unsettled: &Unsettled) -> bool {
    unsettled.values().all(|view| edition.is_since(*view))
}

/// Gives the highest revision of that view that these nodes have been told of.
fn tell_of_revision(inbox: &Inbox, nodes: &BTreeSet<NodeId>, revision: u64) -> Result<u64> {
    Ok(ask_all(inbox, nodes, Question::Restoring(revision))?.into_iter().fold(revision, u64::max))
}

fn ask_all<T: DeserializeOwned>(
    inbox: &Inbox,
    nodes: &BTreeSet<NodeId>,
    question: Question,
) -> Result<Vec<T>> {
    let mut answers = asking::ask(inbox, nodes.iter().copied().collect(), question).given;
    let answer = |node| {
        Ok(answers.remove(node).ok_or(format!("{node} has stopped answering; try again"))?)
    };
    nodes.iter().map(answer).collect()
}

/// What the members remember of the editions that their keepers can't speak for, and of those that have
/// a rival or a removal.
fn ask_editions(
    inbox: &Inbox,
    view: &View,
    asked: &BTreeSet<NodeId>,
    unheard: &BTreeSet<GroupId>,
    names: &Names,
    removals: &Removals,
) -> Result<Vec<Remembered>> {
    let mut all = ask_editions_in(inbox, asked, view, unheard.iter().copied())?;
    let (unkept, mut wanted) =
        (BTreeSet::from_iter(all.iter().map(|it| &it.name)), BTreeSet::new());
    for (name, (record, tickets)) in names {
        let mut editions = shown_by(name, record, tickets).map(|it| it.edition);
        let current = record.current().map(|it| it.ticket.id);
        let ids = BTreeSet::from_iter(tickets.iter().map(|kept| kept.ticket.id).chain(current));
        if ids.len() > 1 || unkept.contains(name) || editions.any(|it| removals.concerns(&it)) {
            wanted.extend(ids);
        }
        wanted.extend(unconfirmed(tickets));
    }
    all.extend(ask_editions_with(inbox, asked, &wanted)?);
    Ok(all)
}

/// The editions with these tickets that these nodes remember.
pub fn ask_editions_with(
    inbox: &Inbox,
    nodes: &BTreeSet<NodeId>,
    tickets: &BTreeSet<TicketId>,
) -> Result<Vec<Remembered>> {
    let mut all = Vec::new();
    for some in Vec::from_iter(tickets.iter().copied()).chunks(TICKETS_PER_QUESTION) {
        all.extend(ask_in_pages(inbox, nodes, |last: Option<&Remembered>| {
            let tickets = some.iter().copied().collect();
            Question::Editions(GroupSet::default(), tickets, last.map(Remembered::place))
        })?);
    }
    Ok(all)
}

/// The editions that these nodes remember in those groups, or in lost ones.
pub fn ask_editions_in(
    inbox: &Inbox,
    nodes: &BTreeSet<NodeId>,
    view: &View,
    groups: impl Iterator<Item = GroupId>,
) -> Result<Vec<Remembered>> {
    let mut wanted = view.lost.clone();
    groups.for_each(|group| wanted.insert(group));
    ask_in_pages(inbox, nodes, |last: Option<&Remembered>| {
        Question::Editions(wanted.clone(), BTreeSet::new(), last.map(Remembered::place))
    })
}

/// The editions of which the record and the keepers know.
fn shown_by(name: &str, record: &Record, tickets: &[Kept]) -> impl Iterator<Item = Remembered> {
    let confirmed = tickets.iter().filter_map(|kept| kept.label.confirmed.clone());
    let told = |edition| Remembered {
        name: name.into(),
        edition,
        standing: Standing::Told,
        restored_at: 0,
        replaced: None,
    };
    confirmed.map(told).chain(record.remembered(name))
}

/// Puts together what is known of each name, and drops the removals that an earlier restore has undone.
fn weigh(
    remembered: &[Remembered],
    names: &Names,
    removals: &mut Removals,
) -> BTreeMap<String, Evidence> {
    let mut evidence = BTreeMap::<String, Evidence>::new();
    let found = names.iter().flat_map(|(name, (record, tickets))| shown_by(name, record, tickets));
    for it in found.chain(remembered.iter().cloned()) {
        evidence.entry(it.name.clone()).or_default().add(it);
    }
    evidence.values().flat_map(Evidence::editions).for_each(|it| removals.spare_restored(it));
    evidence
}

pub fn ask_removals(inbox: &Inbox, nodes: &BTreeSet<NodeId>) -> Result<Vec<Removal>> {
    ask_in_pages(inbox, nodes, |last: Option<&Removal>| Question::Removals(last.copied()))
}

/// The tickets that no keeper has as confirmed.
fn unconfirmed(tickets: &[Kept]) -> impl Iterator<Item = TicketId> {
    let confirmed = Vec::from_iter(tickets.iter().filter_map(|kept| kept.label.sighting()));
    let all = tickets.iter().map(|kept| kept.ticket.id);
    all.filter(move |id| confirmed.iter().all(|seen| seen.ticket != *id))
}

/// For an edition that a reader may have been given. Not if some group has ended its ticket.
fn count_as_confirmed(
    edition: &Edition,
    tickets: &mut [Kept],
    view: &View,
    unheard: &BTreeSet<GroupId>,
) -> bool {
    let keeps = |kept: &Kept, group: &GroupId| {
        kept.ticket.id == edition.ticket.id && kept.ticket.groups.contains(group)
    };
    let is_whole = edition.ticket.groups.iter().all(|group| {
        view.lost.contains(group)
            || unheard.contains(group)
            || tickets.iter().any(|kept| keeps(kept, group))
    });
    let body = tickets.iter_mut().find(|kept| keeps(kept, &edition.body.value.group()));
    body.filter(|_| is_whole).map(|kept| kept.label.confirmed = Some(edition.clone())).is_some()
}

/// Says how many records it wrote.
fn swap_unsettled(records: &Records, from: &Unsettled, to: &Unsettled) -> Result<usize> {
    let [from, to] = [from, to].map(|groups| Some(groups).filter(|groups| !groups.is_empty()));
    if from != to && !registry::swap(&records.of_this_cluster(), UNSETTLED, from, to)? {
        return Err("another restore is under way; try again".into());
    }
    Ok(usize::from(from != to))
}

/// A host that was left out of the restore may remember lost views. Then a later sweep settles the names.
fn settle(records: &Records, inbox: &Inbox, view: &View) -> Result<()> {
    let all = view.members.keys().copied().collect();
    match past_lost_views(records, inbox, view, Some(view), &all, Strangers::Remembered)? {
        Some(next) => records.swap_view(Some(view), &next).map(drop),
        None => restore(records, inbox, view, None, all, || Ok(true), Vouching::Now).map(drop),
    }
}

/// Settles the names if that is now possible, and finds what there is to sweep.
pub fn prepare_sweep(records: &Records, inbox: &Inbox, view: &View) -> Result<Vec<Unfinished>> {
    if unsettled(records)?.keys().any(|group| !view.is_down(*group)) {
        // If some member is silent, the next sweep tries again.
        _ = settle(&records.for_a_restore()?, inbox, view);
    }
    let mut confirmations = Confirmations { inbox, view, by_owner: BTreeMap::new() };
    let mut unfinished = Vec::new();
    for (name, mut record) in stored::list(records)?.into_iter().filter(|(_, r)| r.has_attempts()) {
        let mut orphans = Vec::new();
        for id in record.orphans(view).collect::<Vec<_>>() {
            if let Some(ticket) = record.uncommitted(id) {
                let Ok(confirmed) = confirmations.of(ticket) else { continue };
                if let Some(mended) = confirmed.and_then(|it| record.recommitting(&it)) {
                    if !stored::swap(records, &name, &record, &mended)? {
                        continue;
                    }
                    record = mended;
                }
            }
            orphans.push(id);
        }
        unfinished.push((name, record, orphans));
    }
    Ok(unfinished)
}

/// What the owners say of published tickets. Each is asked at most once.
struct Confirmations<'a> {
    inbox: &'a Inbox,
    view: &'a View,
    by_owner: BTreeMap<NodeId, Option<Vec<Kept>>>,
}

impl Confirmations<'_> {
    /// The ticket's edition, if it was confirmed. Fails if that can't be known yet.
    fn of(&mut self, ticket: &PublishedTicket) -> Result<Option<Edition>> {
        let is_gone = |id| self.view.knows_group(id) && !self.view.groups.contains_key(&id);
        for id in ticket.groups.iter().filter(|id| !is_gone(**id)) {
            let owner = self.view.groups.get(id).and_then(|group| group.owner).ok_or("no owner")?;
            let ask = || ask_keepers(self.inbox, self.view, &[owner].into()).ok();
            let kept =
                self.by_owner.entry(owner).or_insert_with(ask).as_ref().ok_or("no answer")?;
            let found = kept.iter().find(|kept| kept.ticket.id == ticket.id);
            if let Some(edition) = found.and_then(|kept| kept.label.confirmed.clone()) {
                return Ok(Some(edition));
            }
        }
        Ok(None)
    }
}

/// All that these nodes remember. `question` takes the end of the last page.
fn ask_in_pages<T: DeserializeOwned>(
    inbox: &Inbox,
    nodes: &BTreeSet<NodeId>,
    question: impl Fn(Option<&T>) -> Question,
) -> Result<Vec<T>> {
    let ask = |nodes, last: Option<&T>| asking::ask::<Vec<T>>(inbox, nodes, question(last)).given;
    let (mut first_pages, mut all) = (ask(nodes.iter().copied().collect(), None), Vec::new());
    for &node in nodes {
        let mut answer = first_pages.remove(&node);
        loop {
            let page = answer.ok_or(format!("{node} has stopped answering; try again"))?;
            let is_last = page.len() < REMEMBERED_PER_PAGE;
            all.extend(page);
            if is_last {
                break;
            }
            answer = ask(vec![node], all.last()).remove(&node);
        }
    }
    Ok(all)
}

/// Every published ticket that these nodes keep.
fn ask_keepers(inbox: &Inbox, view: &View, nodes: &BTreeSet<NodeId>) -> Result<Vec<Kept>> {
    let ask = |nodes, from| asking::ask::<Page>(inbox, nodes, Question::Published(from)).given;
    let (mut first_pages, mut all) = (ask(nodes.iter().copied().collect(), None), Vec::new());
    for &node in nodes {
        let mut answer = first_pages.remove(&node);
        loop {
            let page = answer.ok_or(format!("{node} has stopped answering; try again"))?;
            let next = page.next;
            all.extend(page.vouched_for(node, view));
            let Some(next) = next else { break };
            answer = ask(vec![node], Some(next)).remove(&node);
        }
    }
    Ok(all)
}
