//! When an operator's `expel` is carried out.
//!
//! A death can't be undone, and the word may be old, or come from a host that is itself cut off.
//!
//! Invariants:
//!
//! - An order counts only if it was sent since the last gap in the beats, and a moment ago. So one whose
//!   command has ended is not carried out by a leader that wakes.
//! - A death is appended only after `repair_after` of beats in which the node has not renewed, and
//!   no member has reached it.
//! - And only just after a majority has taken another entry. With none, it would wait in the leader's log, and
//!   be committed when they return, whatever had become of the node.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
};

use crate::{
    Change, Flaw, NodeId, Settings, Time,
    table::{Order, Table},
};

#[derive(Clone, Debug, Hash)]
pub(super) struct Orders {
    settings: Settings,
    accusations: BTreeMap<NodeId, Accusation>,
    expulsions: BTreeSet<NodeId>,
    deaths: BTreeSet<NodeId>,
    /// When the entries were appended whose commit the deaths wait for.
    checked_at: Option<Time>,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Accusation {
    repeated_at: Time,
    quiet_since: Time,
}

impl Orders {
    pub fn new(settings: &Settings) -> Self {
        let (accusations, expulsions, deaths) = Default::default();
        Self { settings: settings.clone(), accusations, expulsions, deaths, checked_at: None }
    }

    pub fn hear(&mut self, now: Time, table: &Table, order: Order, unbroken_since: Option<u64>) {
        let age = table.liveness.time.saturating_sub(order.time);
        let is_fresh = unbroken_since.is_some_and(|beat| order.beat >= beat)
            && age <= self.settings.timing().freshness();
        let counts = is_fresh || self.settings.has(Flaw::StaleOrder);
        if !counts || !table.may_run(order.node) {
            return;
        }
        if !order.is_dead {
            self.expulsions.insert(order.node);
            return;
        }
        let new = Accusation { repeated_at: now, quiet_since: now };
        let accusation = self.accusations.entry(order.node).or_insert(new);
        accusation.repeated_at = now;
        if accusation.quiet_since + self.settings.repair_after <= now {
            self.deaths.insert(order.node);
        }
    }

    pub fn note_life(&mut self, now: Time, node: NodeId) {
        if !self.settings.has(Flaw::StrikeTheLiving) {
            self.accusations.entry(node).and_modify(|accusation| accusation.quiet_since = now);
            self.deaths.remove(&node);
        }
    }

    pub fn note_gap(&mut self) {
        if !self.settings.has(Flaw::StaleOrder) {
            *self = Self::new(&self.settings);
        }
    }

    /// The nodes that members should try.
    pub fn accused(&mut self, now: Time) -> BTreeSet<NodeId> {
        let freshness = self.settings.timing().freshness();
        self.accusations.retain(|_, accusation| now <= accusation.repeated_at + freshness);
        self.accusations.keys().copied().collect()
    }

    pub fn are_due(&self) -> bool {
        !self.expulsions.is_empty()
    }

    pub fn take_due(&mut self) -> Vec<Change> {
        take(&mut self.expulsions).into_iter().map(Change::Expel).collect()
    }

    pub fn has_deaths(&self) -> bool {
        !self.deaths.is_empty()
    }

    /// Says whether some entry must be appended now, for the sake of a death.
    pub fn begin_check(&mut self, now: Time) -> bool {
        self.checked_at = self.has_deaths().then_some(now);
        self.has_deaths()
    }

    /// Those that waited for the entries that have just been committed.
    pub fn take_deaths(&mut self, now: Time) -> BTreeSet<NodeId> {
        let is_fresh = |at| now <= at + self.settings.timing().gap();
        if self.checked_at.take().is_some_and(is_fresh) {
            take(&mut self.deaths)
        } else {
            BTreeSet::new()
        }
    }
}
