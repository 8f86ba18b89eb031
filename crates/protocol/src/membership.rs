//! Joining, staying in, and expelling from the cluster, through a registry that can compare and swap.
//!
//! Each beat a node runs one round: it reads the view and every lease, renews its own lease, marks
//! the leases of those that are overdue, and proposes the next view if one is called for.
//!
//! What a node has seen never goes back. A read that shows anything older counts as no answer, so
//! the node writes nothing, keeps all that it has, and goes on when the registry has caught up.
//! The same goes for a read that is older than one of its [`Witnesses`] has seen. The one exception is a
//! keeper's [retreat](crate::retreat).

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{
    Change, ClusterId, Flaw, Health, NodeId, Profile, Settings, Silence, Time, View,
    pauses::Pauses,
    rejoin::Rejoin,
    succession::{Succession, Vigil},
    witnesses::{Acquaintances, Testimony, Witnesses},
};

/// A member's lease only ever grows: it is renewed, lapsed or missed with ever higher counts, and then revoked,
/// and then expelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lease {
    Renewed(u64),
    /// Written over a stranded node's count. The node can never renew again, but may still be answering
    /// its workers. It is expelled when it has stopped and says so, or when the lease has run out.
    /// As an absent keeper that can't join again, it counts on from there, to show that it is not dead.
    Revoked(u64),
    /// Written over a lease that had stood still. Its node can never renew again.
    Expelled,
    /// Written over a count that has stood still for nearly long enough. Its node may still renew,
    /// unless it knows that it has been paused for too long: see [`Pauses`].
    Missed(u64),
    /// Written by a node that has been paused for `expel_after`, and finds that it was missed. A peer
    /// that has watched it all that time expels it. If none does within a few beats, it renews.
    Lapsed(u64),
}

impl Ord for Lease {
    fn cmp(&self, other: &Self) -> Ordering {
        let rank = |lease: &Self| match *lease {
            Self::Lapsed(count) => (0, count, 0),
            Self::Renewed(count) => (0, count, 1),
            Self::Missed(count) => (0, count, 2),
            Self::Revoked(count) => (1, count, 0),
            Self::Expelled => (2, 0, 0),
        };
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Lease {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Lease {
    /// How often a node with this lease, or with none, has renewed.
    pub(crate) fn count(lease: Option<&Self>) -> u64 {
        match lease {
            Some(Self::Renewed(count) | Self::Missed(count) | Self::Lapsed(count)) => *count,
            Some(Self::Revoked(count)) => *count,
            Some(Self::Expelled) | None => 0,
        }
    }

    pub fn can_be_renewed(self) -> bool {
        matches!(self, Self::Renewed(_) | Self::Missed(_) | Self::Lapsed(_))
    }

    /// The same lease, once another node has missed its next renewal.
    pub fn missed(self) -> Self {
        if let Self::Renewed(count) | Self::Lapsed(count) = self {
            Self::Missed(count)
        } else {
            self
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RegistryRequest {
    /// Read the view, and after it every lease.
    Read,
    SwapLease {
        node: NodeId,
        from: Option<Lease>,
        to: Option<Lease>,
    },
    /// Any [`View::entry_for_annals`] of `from` is written first.
    SwapView {
        from: Option<Arc<View>>,
        to: Arc<View>,
    },
    /// See [`View::traces_back_to`].
    Trace {
        view: Arc<View>,
        back_to: Arc<View>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RegistryReply {
    Read {
        view: Option<Arc<View>>,
        leases: BTreeMap<NodeId, Lease>,
    },
    Swapped(bool),
    Traced(bool),
    /// No answer came. A swap may have happened, or may yet.
    Failed,
}

/// Why a node will have nothing more to do with a registry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "the cluster was founded with another --expel-after, --copies or --encrypt-values; \
         give every node the same, or use an empty registry"
    )]
    Settings,
    #[error(
        "another node has this one's address, and so its place; stop that one, or start this one \
         with an address of its own"
    )]
    Replaced,
}

/// Why a node does not believe the registry, and waits as it would for one that is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Stall {
    #[error("the registry's view is gone, or older than this node has seen")]
    OldView,
    #[error("the registry's lease for {0} is gone, or older than this node has seen")]
    OldLease(NodeId),
    #[error("the registry holds the view of another cluster")]
    OtherCluster,
    #[error(
        "the registry's view does not follow from this node's: it was rolled back and built on"
    )]
    OtherHistory,
    #[error(
        "the registry's view is far ahead, and can't be traced back to this node's (if the rest of \
         the cluster is well, restore there; failing that, restart this node, which gives up its \
         copies)"
    )]
    Untraced,
    /// A later view might follow from either, so only an operator can end this one.
    #[error("the registry has shown two different views with the number {0}")]
    TwoViews(u64),
    #[error("the registry has lost what another running node has seen")]
    BehindWitness,
    #[error(
        "the registry is empty or old, and a host of this one's last cluster does not answer (to go \
         on without it, delete the .members file beside the socket, and start again)"
    )]
    BehindPredecessor,
}

/// The least that the registry must hold for a node to believe it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seen {
    /// Whose word this is.
    pub store: u64,
    pub view: Arc<View>,
    pub leases: BTreeMap<NodeId, Lease>,
    /// The node has also been shown another view with this one's number.
    pub is_disputed: bool,
    /// The other members, and in a testimony the absent keepers, that have not failed to answer it.
    pub answering: BTreeSet<NodeId>,
}

impl Seen {
    /// What is wrong with a read that began after this was seen.
    pub fn fault_in(&self, view: Option<&View>, leases: &BTreeMap<NodeId, Lease>) -> Option<Stall> {
        fault_in_view(view, &self.view).or_else(|| fault_in_leases(view?, leases, &self.leases))
    }
}

fn fault_in_view(view: Option<&View>, seen: &View) -> Option<Stall> {
    let Some(view) = view else { return (seen.number > 0).then_some(Stall::OldView) };
    if seen.number == 0 {
        None
    } else if view.cluster != seen.cluster {
        Some(Stall::OtherCluster)
    } else if view.number < seen.number {
        Some(Stall::OldView)
    } else if view.can_follow(seen) {
        None
    } else if view.number == seen.number {
        Some(Stall::TwoViews(view.number))
    } else {
        Some(Stall::OtherHistory)
    }
}

fn fault_in_leases(
    view: &View,
    leases: &BTreeMap<NodeId, Lease>,
    seen: &BTreeMap<NodeId, Lease>,
) -> Option<Stall> {
    let is_old = |node: &&NodeId| leases.get(node) < seen.get(node);
    view.members.keys().find(is_old).map(|node| Stall::OldLease(*node))
}

/// What a round has shown.
pub(crate) enum Finding {
    View {
        me: NodeId,
        view: Arc<View>,
    },
    LeaseUntil(Time),
    Expelled,
    /// The host can't join again yet.
    Stranded,
    Mismatch(Mismatch),
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Membership {
    settings: Settings,
    profile: Profile,
    /// The newest view seen, or the one to found the cluster from.
    view: Arc<View>,
    /// A view that is far ahead of that one, and has been traced back to it.
    traced: Option<Arc<View>>,
    me: Option<NodeId>,
    /// From an expulsion until the next membership.
    rejoin: Option<Rejoin>,
    succession: Succession,
    /// Until this process first asks to join, the view from before it had read any.
    blank: Option<Arc<View>>,
    /// Until this process joins.
    vigil: Option<Vigil>,
    /// As of the last view that had this host as a member. An expulsion does not end a drain.
    is_draining: bool,
    pub witnesses: Witnesses,
    pub pauses: Pauses,
    /// The members and keepers that were silent or absent when this node joined, and have not renewed
    /// since, with their counts.
    strangers: BTreeMap<NodeId, u64>,
    /// From the last read that was believed, with this node's own renewal since.
    leases: BTreeMap<NodeId, Lease>,
    /// What peers have said of their own leases. It binds the reads that begin afterwards.
    told: BTreeMap<NodeId, Lease>,
    /// The last renewal known to have been written.
    renewals: u64,
    /// The last renewal asked for. None is asked for twice, since one that had no answer may yet land.
    attempted: u64,
    /// What was wrong with the last read. It becomes the stall if the next read agrees.
    doubt: Option<Stall>,
    stall: Option<Stall>,
    stopped: bool,
    pub silence: Silence<NodeId>,
    /// The lapsed leases of the peers whose silence this node has watched from first to last.
    proven_lapses: BTreeMap<NodeId, Lease>,
    /// The same as `silence`, but an acknowledgement on a link is a sign of life too.
    utter_silence: Silence<NodeId>,
    /// Of the leases of absent keepers too, since the registry last failed. Absent until it answers.
    stillness: Option<Silence<NodeId>>,
    round_began: Time,
    /// When the last read began that showed this node as a member.
    believed_read: Time,
    next_round: Time,
    planned: VecDeque<RegistryRequest>,
    in_flight: Option<RegistryRequest>,
}

impl Membership {
    pub fn new(settings: &Settings, profile: Profile, cluster: ClusterId) -> Self {
        Self {
            settings: settings.clone(),
            witnesses: Witnesses::new(settings, &profile),
            pauses: Pauses::new(settings),
            profile,
            view: Arc::new(View::empty(cluster, settings)),
            traced: None,
            me: None,
            rejoin: None,
            succession: Succession::default(),
            blank: Some(Arc::new(View::empty(cluster, settings))),
            vigil: Some(Vigil::new(settings, None)),
            is_draining: false,
            leases: BTreeMap::new(),
            strangers: BTreeMap::new(),
            told: BTreeMap::new(),
            renewals: 0,
            attempted: 0,
            doubt: None,
            stall: None,
            stopped: false,
            silence: Silence::of_members(settings),
            proven_lapses: BTreeMap::new(),
            utter_silence: Silence::new(settings),
            stillness: None,
            round_began: Time::ZERO,
            believed_read: Time::ZERO,
            next_round: Time::ZERO,
            planned: VecDeque::new(),
            in_flight: None,
        }
    }

    pub fn recall(&mut self, former: Acquaintances) {
        self.vigil = Some(Vigil::new(&self.settings, Some(former.store)));
        self.witnesses.recall(former);
    }

    /// The newest that this host has seen.
    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    /// Forgets all that came after this view, and joins again as one that has just been expelled from it.
    pub fn retreat_to(&mut self, view: Arc<View>) {
        // The new membership may be given the lost one's ids, so its serial numbers must start elsewhere.
        let token = self.profile.token.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let profile = Profile { token, ..self.profile.clone() };
        let fresh = Self::new(&self.settings, profile, view.cluster);
        *self = Self {
            view,
            rejoin: Some(Rejoin::new(&self.settings)),
            succession: Succession::Joined,
            blank: None,
            vigil: None,
            is_draining: self.is_draining,
            pauses: self.pauses.clone(),
            stopped: self.stopped,
            ..fresh
        };
    }

    pub fn note_running(&mut self, clock: Duration) {
        let gap = self.pauses.note_running(clock);
        self.silence.note_gap(gap);
    }

    /// Starts the next round as soon as this one ends.
    pub fn hurry(&mut self) {
        self.next_round = Time::ZERO;
    }

    /// Starts the next round by then.
    pub fn hurry_by(&mut self, at: Time) {
        self.next_round = self.next_round.min(at);
    }

    pub fn stop(&mut self) {
        self.stopped = true;
    }

    /// Has the lease renewed soon, and gives a count that only a renewal which is sent from now on reaches.
    pub fn renew(&mut self) -> u64 {
        self.hurry();
        self.attempted + 1
    }

    pub fn renewals(&self) -> u64 {
        self.renewals
    }

    pub fn has_read_since(&self, time: Time) -> bool {
        self.believed_read > time
    }

    pub fn note_renewals(&mut self, peer: NodeId, count: u64) {
        // A peer's threads may tell of their renewals in any order.
        let told = self.told.entry(peer).or_insert(Lease::Renewed(count));
        *told = Lease::Renewed(count).max(*told);
    }

    pub fn strangers(&self) -> impl Iterator<Item = NodeId> {
        self.strangers.keys().copied()
    }

    pub fn told(&self) -> &BTreeMap<NodeId, Lease> {
        &self.told
    }

    /// The least that a read which begins now must show.
    fn least_leases(&self) -> BTreeMap<NodeId, Lease> {
        let mut leases = self.leases.clone();
        for (&node, &told) in self.told.iter().filter(|(node, _)| !self.view.has_expelled(**node)) {
            leases.entry(node).and_modify(|lease| *lease = told.max(*lease)).or_insert(told);
        }
        leases
    }

    pub fn stall(&self) -> Option<Stall> {
        self.stall
    }

    pub fn seen(&self, answering: BTreeSet<NodeId>) -> Seen {
        let leases = self.least_leases().into_iter().chain(self.awaited_lease()).collect();
        Seen {
            store: self.profile.store,
            view: self.view.clone(),
            leases,
            is_disputed: self.is_disputed(),
            answering,
        }
    }

    /// The members and absent keepers that have lately renewed no lease, if the registry answers.
    pub fn still(&self, now: Time) -> Option<BTreeSet<NodeId>> {
        let is_fresh = now <= self.round_began + self.settings.repair_after * 2;
        self.stillness.as_ref().filter(|_| is_fresh).map(|stillness| stillness.overdue().collect())
    }

    /// The members that this host should try to reach, while it waits to join again.
    pub fn sought(&self) -> Option<(Arc<View>, Vec<NodeId>)> {
        let sought = self.rejoin.as_ref().filter(|_| !self.stopped)?.sought();
        (!sought.is_empty()).then(|| (self.view.clone(), sought))
    }

    pub fn on_reached(&mut self, member: NodeId) {
        let Some(rejoin) = &mut self.rejoin else { return };
        rejoin.on_reached(member);
        if self.sought().is_none() {
            self.hurry();
        }
    }

    pub fn on_testimony(&mut self, address: &str, testimony: Testimony) {
        // A node that is waiting asks again each round, so the answers must not hurry it.
        if self.witnesses.hear(address, testimony, self.view.cluster) && self.stall.is_none() {
            self.hurry();
        }
    }

    /// Finds out what a member has seen, unless this node is stalled anyway.
    pub fn consult(&mut self, now: Time, node: NodeId) {
        if let Some(member) = self.view.members.get(&node).filter(|_| self.stall.is_none()) {
            self.witnesses.consult(now, &member.profile.address);
        }
    }

    /// A view that came from a peer has been seen too.
    pub fn note(&mut self, view: &Arc<View>) {
        self.note_drain(view);
        if view.number > self.view.number && !self.is_disputed() {
            (self.view, self.traced) = (view.clone(), None);
        }
    }

    pub fn next_request_at(&self) -> Option<Time> {
        let at = if self.planned.is_empty() { self.next_round } else { Time::ZERO };
        (self.in_flight.is_none() && !self.stopped).then_some(at)
    }

    pub fn poll_request(&mut self, now: Time) -> Option<RegistryRequest> {
        self.next_request_at().filter(|at| *at <= now)?;
        self.in_flight = self.planned.pop_front().or_else(|| {
            self.round_began = now;
            self.next_round = now + self.settings.renew_every();
            self.witnesses.begin_read();
            self.told.retain(|node, _| !self.view.has_expelled(*node));
            self.leases = self.least_leases();
            Some(RegistryRequest::Read)
        });
        self.in_flight.clone()
    }

    /// After a [`Finding::View`], the caller goes on with [`Self::judge_others`] and [`Self::propose`].
    pub fn handle_reply(&mut self, now: Time, reply: RegistryReply) -> Option<Finding> {
        match (self.in_flight.take()?, reply) {
            (RegistryRequest::Read, RegistryReply::Read { view, leases }) => {
                self.forget_foreign_view(view.as_deref());
                if let Some(doubt) = self.find_fault(now, view.as_deref(), &leases) {
                    self.disbelieve(now, doubt);
                    if let (Stall::Untraced, Some(view)) = (doubt, view) {
                        let back_to = self.view.clone();
                        self.planned.push_back(RegistryRequest::Trace { view, back_to });
                    }
                    return None;
                }
                (self.leases, self.doubt, self.stall) = (leases, None, None);
                self.examine(now, view).unwrap_or_else(|mismatch| {
                    self.stop();
                    Some(Finding::Mismatch(mismatch))
                })
            }
            (
                RegistryRequest::SwapLease { node, to: Some(Lease::Renewed(count)), .. },
                RegistryReply::Swapped(true),
            ) => {
                self.leases.insert(node, Lease::Renewed(count));
                self.pauses.note_renewal();
                if std::mem::replace(&mut self.renewals, count) == 0 {
                    // The lease may have been cleared away after an expulsion and written afresh,
                    // so the first renewal proves nothing until a later read shows us as a member.
                    self.hurry();
                    return None;
                }
                Some(Finding::LeaseUntil(self.round_began + self.settings.expel_after))
            }
            (RegistryRequest::Trace { view, back_to }, RegistryReply::Traced(true)) => {
                self.traced = (back_to == self.view).then_some(view);
                self.hurry();
                None
            }
            (
                RegistryRequest::SwapLease { to: Some(Lease::Revoked(_)), .. },
                RegistryReply::Swapped(true),
            ) if self.me.is_none() => None,
            (_, RegistryReply::Swapped(_)) => {
                self.hurry();
                None
            }
            _ => {
                self.back_off(now);
                None
            }
        }
    }

    /// Ends the round with the next view, if these changes or an expulsion call for one.
    pub fn propose(&mut self, mut changes: Vec<Change>) {
        let marked = |node: &&NodeId| self.leases.get(node) == Some(&Lease::Expelled);
        changes.extend(self.view.members.keys().filter(marked).map(|node| Change::Expel(*node)));
        if !changes.is_empty() {
            let from = (self.view.number > 0).then(|| self.view.clone());
            let to = Arc::new(self.view.after(changes));
            self.planned.push_back(RegistryRequest::SwapView { from, to });
        }
    }

    /// Has the next round think again about a view that has yet to be sent.
    pub fn retract(&mut self) {
        if let Some(RegistryRequest::SwapView { .. }) = self.planned.back() {
            self.planned.pop_back();
            self.hurry();
        }
    }

    fn back_off(&mut self, now: Time) {
        self.planned.clear();
        self.next_round = now + self.settings.renew_every() / 4;
        self.stillness = None;
        self.silence.note_try(now);
        if !self.settings.has(Flaw::CountOwnPause) {
            self.silence.excuse();
            self.utter_silence.excuse();
        }
    }

    /// One that has only waited beside a cluster that was not its host's starts afresh once that has gone.
    fn forget_foreign_view(&mut self, found: Option<&View>) {
        let seen = self.view.cluster;
        let has_gone = self.view.number > 0 && found.is_none_or(|view| view.cluster != seen);
        if let Some(blank) = &self.blank
            && has_gone
            && self.witnesses.was_in_another_cluster_than(seen)
        {
            (self.view, self.traced, self.leases) = (blank.clone(), None, BTreeMap::new());
            self.succession = Succession::Unknown;
            self.witnesses.vet_again();
        }
    }

    /// Compares a read with what this node has seen, and then with what others have.
    fn find_fault(
        &mut self,
        now: Time,
        view: Option<&View>,
        leases: &BTreeMap<NodeId, Lease>,
    ) -> Option<Stall> {
        if self.settings.has(Flaw::NoLineage) && view.is_some_and(|v| v.number > self.view.number) {
            return None;
        }
        let own = fault_in_view(view, &self.view).or_else(|| {
            let view = view.filter(|_| self.view.number > 0)?;
            let awaits_operator =
                self.awaited_lease().is_some_and(|(me, lease)| leases.get(&me) != Some(&lease));
            let is_proven = (self.traced.iter().chain([&self.view]))
                .any(|known| view.descends_from(known) == Some(true));
            match (awaits_operator, is_proven) {
                (true, _) => self.stall,
                (false, false) => Some(Stall::Untraced),
                (false, true) => fault_in_leases(view, leases, &self.leases),
            }
        });
        own.or_else(|| self.witnesses.object_to(now, view, leases).then_some(Stall::BehindWitness))
    }

    fn is_disputed(&self) -> bool {
        matches!(self.stall, Some(Stall::TwoViews(_)))
    }

    /// What ends a dispute: a renewal that this node never asked for, so only an operator writes it.
    fn awaited_lease(&self) -> Option<(NodeId, Lease)> {
        self.me.filter(|_| self.is_disputed()).map(|me| (me, Lease::Renewed(self.attempted + 1)))
    }

    fn disbelieve(&mut self, now: Time, doubt: Stall) {
        if doubt == Stall::BehindWitness {
            self.succession.forget_old_view();
        }
        let before = self.doubt.replace(doubt);
        let is_certain = before == Some(doubt) || matches!(doubt, Stall::TwoViews(_));
        if is_certain && !self.is_disputed() {
            self.stall = Some(doubt);
        }
        if before.is_none() {
            // A member may have been expelled, and its lease cleared away, between the two halves
            // of the read. The next will tell.
            self.hurry();
        } else {
            self.back_off(now);
        }
    }

    fn examine(&mut self, now: Time, view: Option<Arc<View>>) -> Result<Option<Finding>, Mismatch> {
        self.accept(view)?;
        let me = (self.view.members.iter())
            .find(|(_, member)| member.profile.token == self.profile.token)
            .map(|(node, _)| *node);
        let lease = me.and_then(|me| self.leases.get(&me).copied());
        let has_overslept = matches!(lease, Some(Lease::Missed(_))) && self.pauses.has_overslept();
        let may_renew = lease.is_none_or(Lease::can_be_renewed) && !has_overslept;
        let Some(me) = me.filter(|_| may_renew) else {
            if let Some(vigil) = &mut self.vigil {
                vigil.observe(now, &self.profile, &self.view, &self.leases);
            }
            // A member's workers are first told of its expulsion.
            let is_replaced = self.me.is_none()
                && (self.succession.is_replaced(&self.profile, &self.view, &self.leases)
                    || self.witnesses.is_address_taken()
                    || self.vigil.as_ref().is_some_and(Vigil::has_seen_life));
            if is_replaced && !self.settings.has(Flaw::StrikeSuccessor) {
                return Err(Mismatch::Replaced);
            }
            return Ok(self.join(now));
        };
        (self.succession, self.vigil) = (Succession::Joined, None);

        let renewals = Lease::count(lease.as_ref());
        (self.me, self.rejoin, self.believed_read) = (Some(me), None, self.round_began);
        if !matches!(lease, Some(Lease::Lapsed(count)) if self.pauses.awaits_verdict(now, count)) {
            self.attempted = self.attempted.max(renewals) + 1;
            let has_lapsed =
                matches!(lease, Some(Lease::Missed(_))) && self.pauses.may_have_overslept();
            let to = Some(if has_lapsed { Lease::Lapsed } else { Lease::Renewed }(self.attempted));
            self.planned.push_back(RegistryRequest::SwapLease { node: me, from: lease, to });
        }
        self.note_drain(&self.view.clone());
        self.watch_leases(now, me);
        Ok(Some(Finding::View { me, view: self.view.clone() }))
    }

    fn accept(&mut self, view: Option<Arc<View>>) -> Result<(), Mismatch> {
        let Some(view) = view else { return Ok(()) };
        if (view.expel_after, view.copies) != (self.settings.expel_after, self.settings.copies)
            || view.encrypts_values != self.settings.encrypts_values
        {
            return Err(Mismatch::Settings);
        }
        (self.view, self.traced) = (view, None);
        Ok(())
    }

    /// Asks to join, unless there is first an expulsion to tell of, or members to reach.
    fn join(&mut self, now: Time) -> Option<Finding> {
        let was_member = self.me.take().is_some();
        if was_member && !self.settings.has(Flaw::RejoinStranded) {
            self.rejoin = Some(Rejoin::new(&self.settings));
        }
        self.rejoin.iter_mut().for_each(|rejoin| rejoin.observe(now, &self.view, &self.leases));
        if was_member {
            (self.renewals, self.attempted) = (0, 0);
            self.profile.token = self.profile.token.wrapping_add(1);
            self.hurry();
            return Some(Finding::Expelled);
        }
        if self.sought().is_some() {
            self.stand_aside();
            return Some(Finding::Stranded);
        }
        let have_spoken = self.witnesses.have_spoken(now, &self.view, &self.leases);
        let rival = self.vigil.as_ref().and_then(Vigil::watched);
        let rival = rival.and_then(|node| self.view.profile_of(node));
        let is_vouched_for = rival.is_some_and(|rival| self.witnesses.vouch_for(now, rival.store));
        if self.witnesses.await_former(now, &self.view, &self.leases) {
            self.stall = self.witnesses.has_waited_long(now).then_some(Stall::BehindPredecessor);
        } else if have_spoken && !is_vouched_for && self.vigil.as_ref().is_none_or(Vigil::is_over) {
            let members = self.view.members.iter();
            let silent = members.filter(|(_, it)| self.witnesses.is_silent(&it.profile.address));
            let away = silent.map(|(id, _)| id).chain(self.view.absent.keys());
            self.strangers = away.map(|id| (*id, Lease::count(self.leases.get(id)))).collect();
            self.blank = None;
            let drain = self.is_draining.then(|| Change::Drain(self.view.next_joiner()));
            self.propose([Change::Join(self.profile.clone())].into_iter().chain(drain).collect());
        }
        None
    }

    /// For a host that has stopped its workers, and reaches only the registry.
    fn stand_aside(&mut self) {
        let is_own = |profile: &Profile| profile.store == self.profile.store;
        if let Some((&node, _)) = self.view.members.iter().find(|(_, m)| is_own(&m.profile)) {
            // Nobody need wait for a revoked lease to run out.
            self.propose(vec![Change::Expel(node)]);
        } else if let Some((&node, _)) = self.view.absent.iter().find(|(_, p)| is_own(p)) {
            let from = self.leases.get(&node).copied();
            let to = Some(Lease::Revoked(Lease::count(from.as_ref()) + 1));
            self.planned.push_back(RegistryRequest::SwapLease { node, from, to });
        }
    }

    fn note_drain(&mut self, view: &View) {
        let member = self.me.and_then(|me| view.members.get(&me));
        self.is_draining = member.map_or(self.is_draining, |member| member.draining);
    }

    fn watch_leases(&mut self, now: Time, me: NodeId) {
        self.strangers.retain(|node, count| {
            self.view.absent.contains_key(node)
                || !self.view.has_expelled(*node) && Lease::count(self.leases.get(node)) <= *count
        });
        let counter = |node: &NodeId| (*node, Lease::count(self.leases.get(node)));
        let peers = self.view.members.keys().filter(|node| **node != me).map(counter);
        self.proven_lapses.retain(|node, lease| self.leases.get(node) == Some(lease));
        let watched = self.silence.watched_throughout(now);
        let leases = watched.filter_map(|node| Some((node, *self.leases.get(&node)?)));
        self.proven_lapses.extend(leases.filter(|(_, lease)| matches!(lease, Lease::Lapsed(_))));
        self.silence.observe(now, peers.clone());
        let stillness = self.stillness.get_or_insert_with(|| Silence::brief(&self.settings));
        stillness.observe(now, peers.chain(self.view.absent.keys().map(counter)));
        // One that is stalled renews nothing, and knows better than to be expelled.
        self.witnesses.dismiss(now);
        for (node, _) in self.silence.silent().collect::<Vec<_>>() {
            self.consult(now, node);
        }
    }

    /// Plans to mark the leases of those that are overdue or nearly so, and to revoke those of the stranded.
    pub fn judge_others(
        &mut self,
        now: Time,
        me: NodeId,
        health: &Health,
        acknowledged_by: impl Fn(NodeId) -> u64,
    ) {
        let signs = |node: &NodeId| Lease::count(self.leases.get(node)) + acknowledged_by(*node);
        let peers = self.view.members.keys().filter(|node| **node != me);
        self.utter_silence.observe(now, peers.map(|node| (*node, signs(node))));
        let outnumbered = self.silence.silent().count() * 2 > self.view.members.len();
        if outnumbered && !self.settings.has(Flaw::ExpelInMinority) {
            // For as long as they answered, the fault was the registry's.
            self.silence.excuse_beyond(&self.utter_silence);
        }
        if let Some(due) = self.silence.next_due() {
            self.hurry_by(due);
        }
        for &node in &health.stranded {
            let from = self.leases.get(&node).copied();
            if from.is_none_or(Lease::can_be_renewed) {
                // It goes first, to get there before the next renewal.
                let to = Some(Lease::Revoked(Lease::count(from.as_ref())));
                self.planned.push_front(RegistryRequest::SwapLease { node, from, to });
            }
        }

        let overdue = self.silence.overdue().chain(self.proven_lapses.keys().copied());
        let overdue = overdue.map(|node| (node, Some(Lease::Expelled)));
        let missed = (self.silence.nearly_overdue())
            .map(|node| (node, self.leases.get(&node).copied().map(Lease::missed)));
        // One node is enough to clear away the leases of those that have gone.
        let tidies = self.view.members.keys().next() == Some(&me);
        let may_count_on = |node: &NodeId| {
            self.view.absent.contains_key(node) && matches!(self.leases[node], Lease::Revoked(_))
        };
        let stale = (self.leases.keys())
            .filter(|node| tidies && self.view.has_expelled(**node) && !may_count_on(node));
        for (node, to) in overdue.chain(missed).chain(stale.map(|node| (*node, None))) {
            let from = self.leases.get(&node).copied();
            if from != to {
                self.planned.push_back(RegistryRequest::SwapLease { node, from, to });
            }
        }
    }
}
