//! `moorings restore`: writes back to the registry the newest of all that the members have seen.
//!
//! Every member of the newest view must answer, since one that is silent may have acted on a newer
//! one. Nothing that is written is news, so the nodes need not be told: each goes on when it finds
//! that the registry has caught up with it. On a sound registry it changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use moorings_protocol::{Lease, NodeId, Profile, Seen, View, WorkerId};
use serde::{Deserialize, Serialize};

use crate::{
    inbox::Inbox,
    names, operations, publications,
    registry::{self, LEASES, Records, Result, VIEW},
    report::Restored,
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
}

impl Recollection {
    pub fn new(seen: &Seen, workers: &Workers) -> Self {
        let seen = postcard::to_stdvec(seen).expect("a view is plain data");
        Self { seen, names: workers.names(), nameless: workers.nameless() }
    }
}

/// What the members agree on.
pub struct Plan {
    newest: Seen,
    names: Vec<(String, WorkerId)>,
    nameless: BTreeSet<WorkerId>,
    /// Members that the operator says are gone.
    left_out: Vec<NodeId>,
}

impl Plan {
    /// Takes the answers of all the members that this host knows, apart from `without`.
    pub fn new(answers: Vec<(NodeId, Option<Recollection>)>, without: &[NodeId]) -> Result<Self> {
        let (mut seen, mut silent, mut names) = (BTreeMap::new(), Vec::new(), Vec::new());
        let mut nameless = BTreeSet::new();
        for (node, answer) in answers {
            match answer {
                Some(answer) => {
                    seen.insert(node, postcard::from_bytes::<Seen>(&answer.seen)?);
                    names.extend(answer.names);
                    nameless.extend(answer.nameless);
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
        Ok(Self { newest, names, nameless, left_out })
    }

    /// The order matters. No view may be proposed that keeps a host that was left out, and no node
    /// may find its lease, and so go on, beside an older view or without the names.
    pub fn carry_out(self, records: &Records, inbox: &Inbox) -> Result<Restored> {
        let ours = records.of_this_cluster();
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
        if rival.is_some_and(|rival| self.has_left_out_the_makers_of(rival)) {
            // Its ids mean other things. Without their leases, its nodes write no more.
            for folder in [LEASES, names::FOLDER, publications::FOLDER] {
                for (name, bytes) in ours.list_in_pages(folder)? {
                    ours.swap(&format!("{folder}/{name}"), Some(&bytes), None)?;
                }
            }
        } else if rival.is_some_and(|v| v.number > newest.number) && !self.newest.is_disputed {
            return Err("other nodes have built on an older view; stop them, empty the registry, \
                        and try again"
                .into());
        }

        let is_sound = rival.is_none()
            && self.newest.fault_in(found.as_ref(), &registry::read_leases(ours)?).is_none();
        let later = found.as_ref().filter(|_| has_gone_on && !self.newest.is_disputed);
        let asked = newest.members.keys().copied().filter(|node| !self.left_out.contains(node));
        let (mut written, forged) = publications::restore(
            records,
            inbox,
            later.unwrap_or(newest),
            asked.collect(),
            is_sound,
        )?;
        removed += forged;
        let stale = names::take_from(records, |worker| self.nameless.contains(&worker))?;
        if stale > 0 {
            names::raise_claim_number(records)?;
        }
        written += stale;
        for (name, worker) in &self.names {
            if names::holder(records, name)? != Some(*worker) {
                let is_free =
                    |holder: Option<_>| holder.is_none_or(|h| !operations::may_be_alive(inbox, h));
                written += usize::from(names::claim(records, name, *worker, is_free)?.is_none());
            }
        }
        for &node in &self.left_out {
            written += raise_lease(records, node, Lease::Expelled)?;
        }
        if later.is_none() {
            written += self.write_view(records, found)?;
        }
        for (&node, &lease) in &self.newest.leases {
            written += raise_lease(records, node, lease)?;
        }
        Ok(Restored { view: self.newest.view.number, written, removed })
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

    fn write_view(&self, records: &Records, found: Option<View>) -> Result<usize> {
        let newest = &*self.newest.view;
        if found.as_ref() == Some(newest) {
            return Ok(0);
        }
        match records.swap_view(found.as_ref(), newest)? {
            true => Ok(1),
            false => Err("the registry's view changed meanwhile; try again".into()),
        }
    }
}

/// Also says who has the newest view. Fails if the views can't all be of one history.
fn newest_of(answers: &BTreeMap<NodeId, Seen>) -> Result<(NodeId, Seen)> {
    let conflicts = |one: &Seen, other: &Seen| match one.view.number == other.view.number {
        true => one.view != other.view,
        false => {
            one.view.number < other.view.number
                && (one.is_disputed || !other.view.can_follow(&one.view))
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

fn listed(nodes: &[NodeId]) -> String {
    Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(",")
}

/// Says how many records it wrote.
fn raise_lease(records: &Records, node: NodeId, to: Lease) -> Result<usize> {
    let key = registry::lease_key(node);
    loop {
        let found = registry::get(records.of_this_cluster(), &key)?;
        if found >= Some(to) {
            return Ok(0);
        }
        if registry::swap(records.of_this_cluster(), &key, found, Some(to))? {
            return Ok(1);
        }
    }
}
