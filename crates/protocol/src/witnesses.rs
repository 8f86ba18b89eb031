//! Asking other nodes whether the registry has gone back, which a node can't always see for itself.
//!
//! One that has just started has seen nothing, and one that was paused may have missed what was lost.
//! So a node consults the members before it joins, and a member consults those that stop renewing.
//!
//! Invariant: what a witness has seen is compared only with reads that began after it answered. So on a
//! sound registry nobody objects.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{ClusterId, Lease, NodeId, Profile, Seen, Settings, Time, View};

/// What came of consulting an address.
#[derive(Clone, Debug)]
pub enum Testimony {
    Seen(Seen),
    /// No node that could be of this cluster listens there.
    Nobody,
    Silent,
}

/// Whom a host was with before its node was restarted, and how far they had got. An empty registry
/// names nobody to ask, and an old one looks sound while those that know better are silent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acquaintances {
    pub cluster: ClusterId,
    /// The store that the host had then.
    pub store: u64,
    pub addresses: Vec<String>,
    pub view: u64,
    pub node: NodeId,
    /// How often that node had renewed its lease, at least.
    pub renewals: u64,
}

impl Acquaintances {
    fn are_ahead_of(&self, view: &View, leases: &BTreeMap<NodeId, Lease>) -> bool {
        let has_lost_renewals = view.members.contains_key(&self.node)
            && self.renewals > 0
            && leases.get(&self.node) < Some(&Lease::Renewed(self.renewals));
        // Another cluster may be an earlier one, from a backup.
        view.number == 0
            || view.cluster != self.cluster
            || view.number < self.view
            || has_lost_renewals
    }
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Witnesses {
    beat: Duration,
    own_address: String,
    own_store: u64,
    /// Another process of this cluster has answered at this one's address.
    is_address_taken: bool,
    /// Until this process joins, and without those that have turned out to be gone.
    former: Option<Acquaintances>,
    /// When this node, which is not a member, first asked.
    vetting_since: Option<Time>,
    by_address: BTreeMap<String, Witness>,
    to_consult: Vec<String>,
}

#[derive(Clone, Debug, Default, Hash)]
struct Witness {
    asked_at: Time,
    is_awaited: bool,
    /// It gave no answer to the last question.
    has_fallen_silent: bool,
    /// It came after the latest read began.
    fresh: Option<Seen>,
    /// It stands while the witness is silent, since a pause makes the registry no newer.
    standing: Option<Seen>,
}

impl Witnesses {
    pub fn new(settings: &Settings, own: &Profile) -> Self {
        Self {
            beat: settings.renew_every(),
            own_address: own.address.clone(),
            own_store: own.store,
            is_address_taken: false,
            former: None,
            vetting_since: None,
            by_address: BTreeMap::new(),
            to_consult: Vec::new(),
        }
    }

    pub fn recall(&mut self, mut former: Acquaintances) {
        former.addresses.retain(|address| *address != self.own_address);
        self.former = Some(former);
    }

    pub fn was_in_another_cluster_than(&self, cluster: ClusterId) -> bool {
        self.former.as_ref().is_some_and(|former| former.cluster != cluster)
    }

    pub fn vet_again(&mut self) {
        self.vetting_since = None;
    }

    /// Unless it has been asked lately.
    pub fn consult(&mut self, now: Time, address: &str) {
        let is_due = |witness: &Witness| witness.is_done_by(now, self.beat);
        if self.by_address.get(address).is_none_or(is_due) {
            let witness = self.by_address.entry(address.into()).or_default();
            (witness.asked_at, witness.is_awaited) = (now, true);
            self.to_consult.push(address.into());
        }
    }

    pub fn take_consultations(&mut self) -> Vec<String> {
        std::mem::take(&mut self.to_consult)
    }

    /// Says whether the registry should now be read. `cluster` is the one that it last showed.
    pub fn hear(&mut self, address: &str, testimony: Testimony, cluster: ClusterId) -> bool {
        let Some(witness) = self.by_address.get_mut(address) else { return false };
        witness.is_awaited = false;
        witness.has_fallen_silent = matches!(testimony, Testimony::Silent);
        let is_ours = |id| id == cluster || self.former.as_ref().is_some_and(|f| f.cluster == id);
        match testimony {
            Testimony::Seen(seen) if address == self.own_address => {
                self.is_address_taken = seen.store != self.own_store && is_ours(seen.view.cluster);
                self.by_address.remove(address);
            }
            Testimony::Seen(seen) if seen.view.number > 0 && is_ours(seen.view.cluster) => {
                witness.fresh = Some(seen);
            }
            Testimony::Silent if witness.standing.is_some() || self.vetting_since.is_some() => {}
            Testimony::Silent => _ = self.by_address.remove(address),
            Testimony::Seen(_) | Testimony::Nobody => {
                self.by_address.remove(address);
                self.former.iter_mut().for_each(|f| f.addresses.retain(|known| known != address));
            }
        }
        match self.vetting_since {
            Some(_) => self.by_address.values().all(|witness| !witness.is_awaited),
            None => self.by_address.get(address).is_some_and(|witness| witness.fresh.is_some()),
        }
    }

    pub fn is_address_taken(&self) -> bool {
        self.is_address_taken
    }

    pub fn begin_read(&mut self) {
        for witness in self.by_address.values_mut() {
            witness.standing = witness.fresh.take().or(witness.standing.take());
        }
    }

    /// Whether a witness has seen more than this read shows. Such a one is asked again, in case it has ended.
    pub fn object_to(
        &mut self,
        now: Time,
        view: Option<&View>,
        leases: &BTreeMap<NodeId, Lease>,
    ) -> bool {
        // Nobody need listen to a host that an operator has left out of a restore.
        let counts = |address: &String| {
            self.former.as_ref().is_some_and(|former| former.addresses.contains(address))
                || view.is_none_or(|view| addresses(view, leases).any(|known| known == address))
        };
        let objectors: Vec<String> = (self.by_address.iter())
            .filter_map(|(address, witness)| Some((address, witness.standing.as_ref()?)))
            .filter(|(address, seen)| counts(address) && seen.fault_in(view, leases).is_some())
            .map(|(address, _)| address.clone())
            .collect();
        objectors.iter().for_each(|address| self.consult(now, address));
        !objectors.is_empty()
    }

    /// For a node that wants to join, after a read that nobody objected to: whether all have had their say.
    pub fn have_spoken(
        &mut self,
        now: Time,
        view: &View,
        leases: &BTreeMap<NodeId, Lease>,
    ) -> bool {
        if self.vetting_since.is_none() {
            self.vetting_since = Some(now);
            self.by_address.clear();
            // Its own address too, if a join would take the store that has it for dead.
            let own = self.own_address.clone();
            let rival = view.rival_at(&own, self.own_store).map(|_| &own);
            let others = addresses(view, leases).filter(|address| **address != own);
            others.chain(rival).for_each(|address| self.consult(now, address));
            self.consult_former(now);
        }
        let count =
            |test: fn(&Witness) -> bool| self.by_address.values().filter(|w| test(w)).count();
        let (awaited, content) = (count(|w| w.is_awaited), count(|w| w.standing.is_some()));
        // One frozen host should not hold up a restart for long, if the rest are content.
        let has_waited = self.vetting_since.is_some_and(|since| since + self.beat <= now);
        count(|w| w.fresh.is_some()) == 0 && (awaited == 0 || has_waited && awaited <= content)
    }

    /// Whether the registry has less than this host's last node saw, and someone who was with that
    /// node has neither spoken nor ended. Silence is then no consent, so they are asked again.
    pub fn await_former(
        &mut self,
        now: Time,
        view: &View,
        leases: &BTreeMap<NodeId, Lease>,
    ) -> bool {
        let has_spoken = |address: &&String| {
            self.by_address.get(*address).is_some_and(|witness| witness.standing.is_some())
        };
        let former = self.former.iter().filter(|former| former.are_ahead_of(view, leases));
        let unheard = former.flat_map(|former| &former.addresses).filter(|at| !has_spoken(at));
        let unheard = Vec::from_iter(unheard.cloned());
        unheard.iter().for_each(|address| self.consult(now, address));
        !unheard.is_empty()
    }

    /// Whether a witness says that this store answers it, under whichever id. Each that does is asked
    /// again, until it is silent.
    pub fn vouch_for(&mut self, now: Time, store: u64) -> bool {
        let vouches = |seen: &Seen| {
            let mut answering = seen.answering.iter().filter_map(|it| seen.view.profile_of(*it));
            answering.any(|profile| profile.store == store)
        };
        let mut is_vouched_for = false;
        for (address, witness) in self.by_address.iter_mut().filter(|w| !w.1.has_fallen_silent) {
            let word = witness.fresh.as_ref().or(witness.standing.as_ref());
            if word.is_some_and(vouches) {
                is_vouched_for = true;
                if !witness.is_awaited && witness.asked_at + self.beat / 2 <= now {
                    (witness.asked_at, witness.is_awaited) = (now, true);
                    self.to_consult.push(address.clone());
                }
            }
        }
        is_vouched_for
    }

    fn consult_former(&mut self, now: Time) {
        let former = self.former.as_ref().map(|f| f.addresses.clone()).unwrap_or_default();
        former.iter().for_each(|address| self.consult(now, address));
    }

    /// Whether this address was consulted, and gave no sign either of life or of an end.
    pub fn is_silent(&self, address: &str) -> bool {
        self.by_address.get(address).is_some_and(|w| w.standing.is_none() && w.fresh.is_none())
    }

    pub fn has_waited_long(&self, now: Time) -> bool {
        self.vetting_since.is_some_and(|since| since + self.beat * 4 <= now)
    }

    /// For a member, after a read that nobody objected to.
    pub fn dismiss(&mut self, now: Time) {
        (self.former, self.vetting_since) = (None, None);
        self.by_address.retain(|_, witness| !witness.is_done_by(now, self.beat));
    }
}

impl Witness {
    fn is_done_by(&self, now: Time, beat: Duration) -> bool {
        !self.is_awaited && self.fresh.is_none() && self.asked_at + beat * 4 <= now
    }
}

/// Of the members that are not marked for expulsion.
fn addresses<'a>(
    view: &'a View,
    leases: &'a BTreeMap<NodeId, Lease>,
) -> impl Iterator<Item = &'a String> {
    let members = view.members.iter().filter(|(id, _)| leases.get(id) != Some(&Lease::Expelled));
    members.map(|(_, member)| &member.profile.address)
}
