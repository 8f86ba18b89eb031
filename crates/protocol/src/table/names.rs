//! Workers' names.
//!
//! Invariants: a name has one holder, a worker has one name at most, and every holder's node is a member.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{NodeId, WorkerId};

/// More claims than a recovery can lose.
const LEAP: u64 = 1 << 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Names {
    holders: BTreeMap<String, WorkerId>,
    by_worker: BTreeMap<WorkerId, String>,
    last_claim: u64,
}

/// Each is about a worker of the node that proposes it, given by its index.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    /// Takes the name if it is free or `from` has it. So a claim that is held up takes nothing from a later one.
    Claim {
        name: String,
        worker: u32,
        from: Option<WorkerId>,
    },
    Release {
        worker: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OpResult {
    /// With a number that is higher than any earlier claim's.
    Claimed(u64),
    Released,
    Unchanged,
}

/// The name has a new holder, or none.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Effect {
    pub name: String,
    pub from: Option<WorkerId>,
}

impl Names {
    pub fn holder(&self, name: &str) -> Option<WorkerId> {
        self.holders.get(name).copied()
    }

    pub fn name_of(&self, worker: WorkerId) -> Option<&str> {
        self.by_worker.get(&worker).map(|name| &**name)
    }

    /// The number of the latest claim.
    pub fn last_claim(&self) -> u64 {
        self.last_claim
    }

    /// `node` is the member that proposed it.
    pub(super) fn apply(
        &mut self,
        node: NodeId,
        op: &Op,
        effects: &mut Vec<super::Effect>,
    ) -> OpResult {
        match *op {
            Op::Claim { ref name, worker, from } => {
                let (worker, holder) = (WorkerId { node, index: worker }, self.holder(name));
                if self.by_worker.contains_key(&worker) || holder.is_some() && holder != from {
                    return OpResult::Unchanged;
                }
                holder.and_then(|holder| self.by_worker.remove(&holder));
                self.holders.insert(name.clone(), worker);
                self.by_worker.insert(worker, name.clone());
                self.last_claim = self.last_claim.saturating_add(1);
                effects.push(super::Effect::Name(Effect { name: name.clone(), from: holder }));
                OpResult::Claimed(self.last_claim)
            }
            Op::Release { worker } => self.release(WorkerId { node, index: worker }, effects),
        }
    }

    pub(super) fn on_expelled(&mut self, node: NodeId, effects: &mut Vec<super::Effect>) {
        let workers = WorkerId { node, index: 0 }..=WorkerId { node, index: u32::MAX };
        while let Some((&worker, _)) = self.by_worker.range(workers.clone()).next() {
            self.release(worker, effects);
        }
    }

    /// Workers may have had messages that carry the numbers of claims which a recovery has lost.
    pub(super) fn skip_lost_claims(&mut self) {
        self.last_claim = self.last_claim.saturating_add(LEAP);
    }

    fn release(&mut self, worker: WorkerId, effects: &mut Vec<super::Effect>) -> OpResult {
        let Some(name) = self.by_worker.remove(&worker) else { return OpResult::Unchanged };
        self.holders.remove(&name);
        effects.push(super::Effect::Name(Effect { name, from: Some(worker) }));
        OpResult::Released
    }
}
