//! `moorings restore`: writes back to the registry the newest of all that the members have seen.
//!
//! Every member of the newest view must answer, since one that is silent may have acted on a newer
//! one. Nothing that is written is news, so the nodes need not be told: each goes on when it finds
//! that the registry has caught up with it. On a sound registry it changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use moorings_protocol::{Change, Host, Lease, NodeId, Profile, Seen, View, WorkerId};
use serde::{Deserialize, Serialize};

use crate::{
    annals, asking,
    commander::Commander,
    inbox::Inbox,
    names::{self, ClaimStatus, Names},
    operations,
    past_claims::PastClaims,
    publications::{self, Strangers, Vouching},
    registry::{self, LEASES, Records, Result, VIEW},
    report::Restored,
    survey::Question,
    workers::Workers,
};

/// What one member knows that the registry should hold.
#[derive(Serialize, Deserialize)]
pub struct Recollection {
    /// A [`Seen`] in postcard, since JSON would limit what a view may contain.
    seen: Vec<u8>,
    names: Vec<(String, WorkerId)>,
    /// An old registry may still give a name to one of these.
    nameless: Vec<WorkerId>,
    past_claims: PastClaims,
    claims: Vec<(WorkerId, ClaimStatus)>,
    /// By its view. Each has raised a doubt about every claim.
    departures: Option<usize>,
    /// See [`Host::callers`].
    pub callers: Vec<(NodeId, u64)>,
}

impl Recollection {
    pub fn new(host: &Host, workers: &Workers, names: &Names, past_claims: &PastClaims) -> Self {
        let departures = host.node().map(|node| node.view().departures());
        let seen = postcard::to_stdvec(&host.seen()).expect("a view is plain data");
        Self {
            seen,
            names: workers.names(),
            nameless: workers.nameless(),
            past_claims: past_claims.clone(),
            claims: names.own_claims(),
            departures,
            callers: host.callers(),
        }
    }

    pub fn seen(&self) -> Result<Seen> {
        Ok(postcard::from_bytes(&self.seen)?)
    }
}

/// What the members agree on.
pub struct Plan {
    newest: Seen,
    names: Vec<(String, WorkerId)>,
    /// Members that the operator says are gone.
    left_out: Vec<NodeId>,
    /// Nodes that the operator says are gone, and that joined after the newest view.
    strangers: Vec<NodeId>,
    /// The highest number of a claim that this host knows of, if it is no member.
    outsiders_claim: u64,
}

impl Plan {
    /// Takes the answers of all the members that this host knows, apart from `without`.
    pub fn new(answers: Vec<(NodeId, Option<Recollection>)>, without: &[NodeId]) -> Result<Self> {
        let (mut seen, mut silent, mut names) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (node, answer) in answers {
            match answer {
                Some(answer) => {
                    seen.insert(node, answer.seen()?);
                    names.extend(answer.names);
                }
                None => silent.push(node),
            }
        }
        let (ahead, newest) = newest_of(&seen)?;
        let members = &newest.view.members;
        silent.retain(|node| members.contains_key(node));
        if !silent.is_empty() {
            let hosts = listed(&silent);
            return Err(format!(
                "{hosts} did not answer, and may have seen a newer view; try again, or add \
                 `--without {hosts}` for hosts that you know are gone"
            )
            .into());
        }
        if members.keys().any(|node| !seen.contains_key(node) && !without.contains(node)) {
            return Err(format!("{ahead} knows members that this host does not; ask it").into());
        }
        names.retain(|(_, worker)| members.contains_key(&worker.node));
        let left_out = without.iter().copied().filter(|node| members.contains_key(node)).collect();
        let strangers = without.iter().copied().filter(|it| !newest.view.knows_node(*it)).collect();
        Ok(Self { newest, names, left_out, strangers, outsiders_claim: 0 })
    }

    /// For the expelled keeper `me`, when every member is gone. Nobody is asked, so the names are left
    /// unsettled, and are mended once it has joined, as they are when any absent keeper comes back.
    pub fn of_an_outsider(me: NodeId, own: &Recollection, without: &[NodeId]) -> Result<Self> {
        let (_, newest) = newest_of(&[(me, own.seen()?)].into())?;
        let left_out = Vec::from_iter(newest.view.members.keys().copied());
        let unnamed = left_out.iter().copied().filter(|it| *it != me && !without.contains(it));
        let hosts = listed(&Vec::from_iter(unnamed));
        if !hosts.is_empty() {
            return Err(format!(
                "this host was expelled, and can't ask the members; run this on one of them, or add \
                 `--without {hosts}` if you know that they are all gone, as is any host that has joined since"
            )
            .into());
        }
        let outsiders_claim = own.past_claims.highest_number();
        Ok(Self { newest, names: Vec::new(), left_out, strangers: Vec::new(), outsiders_claim })
    }

    /// The order matters. No view may be proposed that keeps a host that was left out, and no node
    /// may find its lease, and so go on, beside an older view or without the names and annals.
    pub fn carry_out(
        self,
        records: &Records,
        inbox: &Inbox,
        commander: &Commander,
    ) -> Result<Restored> {
        self.check_is_meant(commander)?;
        let ours = &*records.of_this_cluster();
        let mut removed = records.root.remove_forgery(VIEW)?;
        let found = records.view()?;
        if let Some(other) = found.as_ref().filter(|v| v.cluster != self.newest.view.cluster) {
            return Err(format!(
                "the registry now holds cluster {}; stop its nodes, empty the registry, and try again",
                other.cluster
            )
            .into());
        }
        removed += ours.remove_forgeries_in(LEASES)? + ours.remove_forgeries_in(names::FOLDER)?;
        let newest = &*self.newest.view;
        let has_gone_on = found.as_ref().map_or(Ok(false), |v| records.traces_back(v, newest))?;
        let rival = found.as_ref().filter(|v| !has_gone_on && !newest.can_follow(v));
        if let Some(rival) = rival {
            let may_be_in_use = rival.number > newest.number && !self.newest.is_disputed;
            if may_be_in_use && !self.has_left_out_the_makers_of(rival) {
                return Err("other nodes have built on an older view; stop them, empty the \
                            registry, and try again"
                    .into());
            }
        }

        // The leases of another history say nothing of this one.
        let leases = if rival.is_none() { registry::read_leases(ours)? } else { BTreeMap::new() };
        let is_sound = rival.is_none() && self.newest.fault_in(found.as_ref(), &leases).is_none();
        let later = found.as_ref().filter(|_| has_gone_on && !self.newest.is_disputed);
        let asked = newest.members.keys().copied().filter(|node| !self.left_out.contains(node));
        let asked = BTreeSet::from_iter(asked);
        let view = later.unwrap_or(newest);
        let strangers = Strangers::Named {
            gone: &self.strangers,
            rival: rival.filter(|it| self.has_left_out_the_makers_of(it)),
        };
        // This may settle the names, which must wait for any views that a returning host remembers.
        let next = match is_sound && publications::unsettled(records)?.is_empty() {
            true => None,
            false => {
                let found = found.as_ref();
                publications::past_lost_views(records, inbox, view, found, &asked, strangers)?
            }
        };
        // Only now, when nothing is left that the operator could be asked to decide.
        rival.map_or(Ok(()), |rival| remove_records_of(rival, records))?;
        let is_still_sound = || {
            Ok(is_sound
                && next.is_none()
                && self.newest.fault_in(found.as_ref(), &registry::read_leases(ours)?).is_none())
        };
        let restore_published = |vouching| {
            let (next, asked) = (next.as_ref(), asked.clone());
            publications::restore(records, inbox, view, next, asked, is_still_sound, vouching)
        };
        // Until the hosts that are left out have been expelled, the command may end, and the next may ask
        // them. What they know of removals must then count. But on a sound registry readers don't wait.
        let vouching =
            if is_sound || self.left_out.is_empty() { Vouching::Now } else { Vouching::Later };
        let (mut written, forged) = restore_published(vouching)?;
        removed += forged;
        written += annals::restore(ours, inbox, &records.annals, &asked)?;
        written += self.write_names(records, inbox, &asked, &leases)?;
        for &node in &self.left_out {
            self.check_is_meant(commander)?;
            written += raise_lease(records, node, Lease::Expelled)?;
        }
        if vouching == Vouching::Later {
            written += restore_published(Vouching::Now)?.0;
        }
        let has_rival = rival.is_some();
        // What those hosts sent in the lost views must not pass for being of the skipped ones.
        next.iter().try_for_each(|view| annals::file_for(ours, view))?;
        let next = next.map(|view| view.after(self.left_out.iter().copied().map(Change::Expel)));
        written += write_view(records, found.as_ref(), next.as_ref().unwrap_or(view))?;
        for (&node, &lease) in self.newest.leases.iter().filter(|it| !self.left_out.contains(it.0))
        {
            let (key, before) = (registry::lease_key(node), leases.get(&node).copied());
            if has_rival {
                written += raise_lease(records, node, lease)?;
            } else if before < Some(lease) && registry::swap(ours, &key, before, Some(lease))? {
                written += 1;
            } else if registry::get(ours, &key)? < Some(lease) {
                // This may not be the registry whose names were read, so it must not look sound yet.
                let again = self.carry_out(records, inbox, commander)?;
                let (written, removed) = (written + again.written, removed + again.removed);
                return Ok(Restored { written, removed, ..again });
            }
        }
        Ok(Restored { view: next.as_ref().unwrap_or(newest).number, written, removed })
    }

    /// A host that was gone when the command ran may be back by now. Without such hosts, it can only mend.
    fn check_is_meant(&self, commander: &Commander) -> Result<()> {
        let is_meant = self.left_out.is_empty() && self.strangers.is_empty() || commander.waits();
        is_meant.then_some(()).ok_or_else(|| "the command has ended".into())
    }

    /// A worker gets its name back only if it had it both before and after the records were read, and no
    /// member knows that it was replaced.
    ///
    /// A host that has gone or is left out may have taken the name, and given it up, unheard. So unless
    /// the `leases` show that the registry has lost the worker's claim, there must be no such host.
    fn write_names(
        &self,
        records: &Records,
        inbox: &Inbox,
        asked: &BTreeSet<NodeId>,
        leases: &BTreeMap<NodeId, Lease>,
    ) -> Result<usize> {
        let found = names::holders(records)?;
        // The registry's view may be damaged too. A lease then shows a host that joined unheard.
        let newest = &*self.newest.view;
        let later = records.view()?.filter(|view| !newest.can_follow(view));
        let view = later.as_ref().unwrap_or(newest);
        let is_all_asked =
            view.members.keys().eq(asked) && leases.keys().all(|node| view.knows_node(*node));
        let departures = is_all_asked.then(|| view.departures());
        // A successor that had gone by now is one that the members have heard of, if it ever ran.
        let rivals =
            self.names.iter().filter_map(|(name, own)| found.get(name).filter(|it| *it != own));
        let is_gone = |it: &&WorkerId| {
            self.left_out.contains(&it.node)
                || self.newest.view.has_expelled(it.node)
                || !operations::may_be_alive(inbox, **it)
        };
        let gone = BTreeSet::from_iter(rivals.filter(is_gone));
        let nodes = asked.iter().copied().collect();
        let answers = asking::ask::<Recollection>(inbox, nodes, Question::Recollect).given;
        if let Some(node) = asked.iter().find(|node| !answers.contains_key(node)) {
            return Err(format!("{node} has stopped answering; try again").into());
        }
        let (mut named, mut nameless) = (BTreeSet::new(), BTreeSet::new());
        let mut highest = self.outsiders_claim;
        for answer in answers.into_values() {
            let is_all_heard = departures.is_some() && answer.departures == departures;
            for (worker, ClaimStatus { renewals, doubts }) in answer.claims {
                let is_lost = leases.get(&worker.node) < Some(&Lease::Renewed(renewals));
                named.extend((is_lost || is_all_heard && doubts == 0).then_some(worker));
            }
            nameless.extend(answer.nameless.into_iter().chain(answer.past_claims.replaced()));
            highest = answer.past_claims.highest_number().max(highest);
        }

        let mut holders = found.clone();
        holders.retain(|_, worker| !nameless.contains(worker));
        for (name, worker) in &self.names {
            let is_free = holders.get(name).is_none_or(|other| gone.contains(other));
            if is_free && named.contains(worker) && !nameless.contains(worker) {
                holders.insert(name.clone(), *worker);
            }
        }
        let (mut written, mut has_taken_any) =
            (names::restore_claim_number(records, highest)?, false);
        for name in BTreeSet::from_iter(found.keys().chain(holders.keys())) {
            let [from, to] = [&found, &holders].map(|names| names.get(name).copied());
            if from != to && names::swap(records, name, from, to)? {
                written += 1;
                has_taken_any |= from.is_some();
            } else if from != to && to.is_some() && names::holder(records, name)?.is_none() {
                return Err(format!("the name {name:?} changed meanwhile; try again").into());
            }
        }
        if has_taken_any {
            names::raise_claim_number(records)?;
        }
        Ok(written)
    }

    /// Whether the members that only this other history has are all on hosts that were left out.
    fn has_left_out_the_makers_of(&self, rival: &View) -> bool {
        let ours = &self.newest.view.members;
        let is_ours = |profile: &Profile| ours.values().any(|member| member.profile == *profile);
        let is_left_out = |profile: &Profile| {
            self.left_out.iter().any(|n| ours[n].profile.address == profile.address)
        };
        !self.left_out.is_empty()
            && rival.members.values().all(|m| is_ours(&m.profile) || is_left_out(&m.profile))
    }
}

fn write_view(records: &Records, found: Option<&View>, view: &View) -> Result<usize> {
    if found == Some(view) {
        return Ok(0);
    }
    match records.swap_view(found, view)? {
        true => Ok(1),
        false => Err("the registry's view changed meanwhile; try again".into()),
    }
}

/// Also says who has the newest view. Fails if the views can't all be of one history.
fn newest_of(answers: &BTreeMap<NodeId, Seen>) -> Result<(NodeId, Seen)> {
    let conflicts = |one: &Seen, other: &Seen| match one.view.number == other.view.number {
        true => one.view != other.view,
        false => {
            // After a dispute, only the lineage can show which of the two a later view came from.
            let follows = other.view.descends_from(&one.view);
            one.view.number < other.view.number
                && !follows.unwrap_or_else(|| !one.is_disputed && other.view.can_follow(&one.view))
        }
    };
    let ahead = answers.iter().max_by_key(|(_, seen)| seen.view.number);
    let (&ahead, newest) = ahead.ok_or("no host answered; try again")?;
    let mut newest = Seen { leases: BTreeMap::new(), ..newest.clone() };
    for (node, seen) in answers {
        let rivals = answers.iter().filter(|(_, other)| conflicts(seen, other));
        let rivals = Vec::from_iter(rivals.map(|(rival, _)| *rival));
        if !rivals.is_empty() {
            return Err(format!(
                "the view of {node} conflicts with that of {}; stop the nodes of one side, and \
                 name them in --without",
                listed(&rivals)
            )
            .into());
        }
        newest.is_disputed |= seen.is_disputed;
        for (&holder, &lease) in &seen.leases {
            let highest = newest.leases.entry(holder).or_insert(lease);
            *highest = lease.max(*highest);
        }
    }
    newest.leases.retain(|node, _| newest.view.members.contains_key(node));
    Ok((ahead, newest))
}

/// Its ids and revisions mean other things. Without their leases, its nodes write no more.
fn remove_records_of(rival: &View, records: &Records) -> Result<()> {
    let (ours, mut found) = (records.of_this_cluster(), Vec::new());
    for folder in [LEASES, names::FOLDER, publications::FOLDER] {
        for (name, bytes) in ours.list_in_pages(folder)? {
            found.push((format!("{folder}/{name}"), bytes));
        }
    }
    // They may be what another restore has written. This takes the turn, so that one has either
    // written its view by now, or never will.
    if !records.swap_view(Some(rival), rival)? {
        return Err("the registry's view changed meanwhile; try again".into());
    }
    for (key, bytes) in found {
        ours.swap(&key, Some(&bytes), None)?;
    }
    Ok(())
}

pub fn listed(nodes: &[NodeId]) -> String {
    Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(",")
}

/// Says how many records it wrote.
fn raise_lease(records: &Records, node: NodeId, to: Lease) -> Result<usize> {
    let key = registry::lease_key(node);
    loop {
        let found = registry::get(&records.of_this_cluster(), &key)?;
        if found >= Some(to) {
            return Ok(0);
        }
        if registry::swap(&records.of_this_cluster(), &key, found, Some(to))? {
            return Ok(1);
        }
    }
}
