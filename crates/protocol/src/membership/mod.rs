//! Joining the cluster, staying in it and leaving it: what a host asks of the log about itself.
//!
//! Invariants:
//!
//! - A host resigns only once it has ended its workers, and joins again only once that is in the view.
//! - It asks for no join while it has a [`Freeze`], nor with an emptied store while the view counts on that.
//! - It names as its predecessors only stores that its first read of the log showed at its own seat.

pub mod freeze;
mod lags;
pub mod lease;
pub mod probes;
pub mod reach;
pub mod rejoin;
pub mod silence;
pub mod suspects;
pub mod timing;

use crate::{
    Flaw, Node, NodeId, Profile, Settings, Time, View,
    membership::{freeze::Freeze, lease::Lease, reach::Reach, rejoin::Rejoin},
    table::{Join, Renewal, Request, Table},
};

/// Why a node will have nothing to do with a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "the cluster was founded with another --expel-after, --copies or --encrypt-values; \
         give every node the same"
    )]
    Settings,
}

/// What the table has shown.
pub(crate) enum Finding {
    Member(NodeId),
    Expelled,
    Outside,
    Mismatch(Mismatch),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Intent {
    Stay,
    /// It does not join again after this membership.
    Retire,
    /// Its process is about to end, and its store with it.
    Leave,
    Refuse,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Membership {
    settings: Settings,
    profile: Profile,
    me: Option<NodeId>,
    intent: Intent,
    /// Absent until the first read.
    predecessors: Option<Vec<u64>>,
    /// From an expulsion until the next membership.
    rejoin: Option<Rejoin>,
    /// As of the last view that had this host as a member. A drain that has finished outlasts an
    /// expulsion. Any other fails with its command, which alone would have undone it for want of hosts.
    is_drained: bool,
    /// See [`Join::former`].
    former: Option<NodeId>,
    /// From a false verdict until its copies are known not to be the last.
    pub freeze: Option<Freeze>,
    /// No later entry that it has applied can have changed a name.
    pub names_changed_at: u64,
    /// It has given up its copies since it was last a member.
    is_emptied: bool,
    lease: Lease,
    next_request: Time,
}

impl Membership {
    pub fn new(settings: &Settings, profile: Profile) -> Self {
        Self {
            settings: settings.clone(),
            profile,
            me: None,
            intent: Intent::Stay,
            predecessors: None,
            rejoin: None,
            is_drained: false,
            former: None,
            freeze: None,
            names_changed_at: 0,
            is_emptied: false,
            lease: Lease::default(),
            next_request: Time::ZERO,
        }
    }

    pub fn profile(&self) -> &Profile {
        &self.profile
    }

    pub fn lease(&self) -> &Lease {
        &self.lease
    }

    pub fn note_running(&mut self, clock: Time) {
        let had_lease = !self.lease.is_over();
        self.lease.note_running(clock, &self.settings);
        if had_lease && self.lease.is_over() {
            self.hurry();
        }
    }

    /// Sends the next request at once.
    pub fn hurry(&mut self) {
        self.next_request = Time::ZERO;
    }

    pub fn retire(&mut self) {
        if self.intent == Intent::Stay {
            self.intent = Intent::Retire;
        }
    }

    pub fn leave(&mut self) {
        if self.intent != Intent::Refuse {
            self.intent = Intent::Leave;
            self.hurry();
        }
    }

    /// Its id in that view, as a member or an absent keeper.
    pub fn id_in(&self, view: &View) -> Option<NodeId> {
        view.known().find(|(_, other)| other.store == self.profile.store).map(|(node, _)| node)
    }

    /// The view is as new as this process's hold on its port, so any other store at that seat has ended.
    pub fn on_read(&mut self, view: &View) {
        if self.predecessors.is_none() {
            let Profile { address, seat, store, .. } = &self.profile;
            let before = view.known().map(|(_, other)| other);
            let before = before.filter(|it| (&it.address, &it.seat) == (address, seat));
            self.predecessors = Some(before.map(|it| it.store).filter(|it| it != store).collect());
            self.hurry();
        }
    }

    pub fn on_reached(&mut self, member: NodeId, table: &Table) {
        let was_seeking = !self.sought(table).is_empty();
        self.rejoin.iter_mut().for_each(|rejoin| rejoin.on_reached(member));
        if was_seeking && self.sought(table).is_empty() {
            self.hurry();
        }
    }

    /// The members that this host should try to reach, while it waits to join again.
    pub fn sought(&self, table: &Table) -> Vec<NodeId> {
        let rejoin =
            self.rejoin.as_ref().filter(|_| self.intent == Intent::Stay && self.freeze.is_none());
        rejoin.map_or(Vec::new(), |rejoin| rejoin.sought(table, self.profile.store))
    }

    /// Call it whenever the view or the liveness has changed.
    pub fn review(&mut self, table: &Table, reach: &Reach) -> Finding {
        let Settings { expel_after, copies, encrypts_values, .. } = self.settings;
        let view = &table.view;
        if self.intent == Intent::Refuse {
            return Finding::Outside;
        }
        if (view.expel_after, view.copies, view.encrypts_values)
            != (expel_after, copies, encrypts_values)
        {
            (self.intent, self.me) = (Intent::Refuse, None);
            return Finding::Mismatch(Mismatch::Settings);
        }
        self.lease.note_time(&table.liveness);
        if self.me.is_none() && self.intent == Intent::Stay && self.freeze.is_none() {
            let own = view.members.iter().find(|(_, member)| member.profile == self.profile);
            let Some((&me, _)) = own else { return Finding::Outside };
            (self.me, self.rejoin) = (Some(me), None);
            (self.former, self.is_emptied) = (Some(me), false);
            self.lease.reset(&table.liveness);
            self.hurry();
        }
        let Some(me) = self.me else { return Finding::Outside };
        if let Some((member, standing)) = view.members.get(&me).zip(table.liveness.standing(me)) {
            self.is_drained = member.draining && !view.can_undrain(me);
            // Members need some seconds to agree that it is stranded. It knows better when that began,
            // but only by those seconds: before then there may have been nobody to answer it.
            let is_stranded = table.liveness.opinions.stranded.contains(&me)
                && standing.silence >= self.settings.timing().long_stranding();
            if !(is_stranded && reach.is_long_unanswered(&self.settings))
                && self.lease.review(&table.liveness, standing, &self.settings).is_ok()
            {
                return Finding::Member(me);
            }
        }
        self.end(table);
        Finding::Expelled
    }

    /// This host takes a recovered table, which lacks some entries of the old one.
    pub fn depart(&mut self, old: Table, new: &Table) {
        self.former = None;
        let freeze = self.freeze.get_or_insert_default();
        if new.lacks_entry_of(&old, self.names_changed_at) {
            freeze.note_lost_names(&old, new);
        }
        freeze.note_lost_table(old);
        self.end(new);
    }

    /// `own` is the last table that it had before, or else the same.
    pub fn look_for_own_death(&mut self, own: &Table, table: &Table) {
        // A snapshot can hide that it has joined again, under a new id.
        self.former = self.former.and(self.former.max(self.id_in(&table.view)));
        let is_dead = self.former.take_if(|id| !table.may_run(*id)).is_some();
        if is_dead && self.intent != Intent::Leave {
            self.freeze.get_or_insert_default().note_death(own);
        }
    }

    pub fn note_emptied(&mut self) {
        self.is_emptied = true;
    }

    /// If the table still has this host as a member, it resigns.
    pub fn end(&mut self, table: &Table) {
        self.me = None;
        self.rejoin = (!self.settings.has(Flaw::RejoinStranded)).then(Rejoin::default);
        self.profile.token = self.profile.token.wrapping_add(1);
        self.lease.reset(&table.liveness);
        self.hurry();
    }

    pub fn next_request_at(&self) -> Option<Time> {
        (self.intent != Intent::Refuse).then_some(self.next_request)
    }

    /// Those that are due. A member's is its renewal.
    pub fn take_requests(
        &mut self,
        now: Time,
        table: &Table,
        reach: &Reach,
        own: Option<&Node>,
    ) -> Vec<Request> {
        if self.next_request_at().is_none_or(|at| now < at) {
            return Vec::new();
        }
        self.next_request = now + self.settings.renew_every();
        let known_as = self.me.or_else(|| self.id_in(&table.view));
        let mut requests = Vec::new();
        if self.freeze.as_ref().is_some_and(|it| !it.last_groups().is_empty()) {
            requests.push(Request::Frozen(self.profile.address.clone()));
        }
        if let Some(node) = known_as {
            if self.is_emptied {
                return vec![Request::Emptied(node)];
            }
            requests.push(match self.me.is_some() || table.view.has_expelled(node) {
                true => Request::Renewal(self.renewal(node, reach, own)),
                false => Request::Resign(node),
            });
        }
        let is_in_view = known_as.is_some_and(|node| !table.view.has_expelled(node));
        match self.intent {
            Intent::Stay if !is_in_view && self.freeze.is_none() => {
                requests.extend(self.join(table).map(Request::Join))
            }
            Intent::Leave => requests.push(Request::Leave {
                store: self.profile.store,
                empty: own.map(Node::groups_to_retire).unwrap_or_default(),
            }),
            _ => {}
        }
        requests
    }

    /// An absent keeper's only shows that it is not dead.
    fn renewal(&self, node: NodeId, reach: &Reach, own: Option<&Node>) -> Renewal {
        Renewal {
            node,
            sent: self.lease.stamp(),
            report: self.me.map(|_| self.lease.report()),
            lacks_lease: self.me.is_some() && self.lease.is_over(),
            has_damage: own.is_some_and(Node::has_damage),
            doubts: reach.doubts().clone(),
            reaches: reach.reaches().clone(),
        }
    }

    fn join(&self, table: &Table) -> Option<Join> {
        Some(Join {
            profile: self.profile.clone(),
            predecessors: self.predecessors.clone()?,
            departures: table.view.departures(),
            is_draining: self.is_drained,
            has_reached_members: self.sought(table).is_empty(),
            former: self.former,
        })
    }
}
