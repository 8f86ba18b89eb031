//! Putting another host in the place of a keeper that is sound.
//!
//! Invariant: a move is a repair, so a keeper goes only once its successor has everything. One that meets any trouble is called off.

use std::time::Duration;

use crate::{Group, Message, NodeId, Time, View, context::Context};

const BEGIN_WITHIN: Duration = Duration::from_secs(2);

/// What an owner has been asked.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Move {
    pub from: NodeId,
    pub to: NodeId,
    pub asked_at: Time,
}

impl Move {
    pub fn stands(&self, group: &Group, now: Time) -> bool {
        group.newcomer.map_or(now < self.asked_at + BEGIN_WITHIN, |node| node == self.to)
    }
}

/// Asks for the places that this node had in that view, and has lost to others since.
pub(crate) fn take_places_back(cx: &mut Context, before: &View) {
    let (view, me) = (cx.view().clone(), cx.me());
    for (&id, old) in before.groups.iter().filter(|(_, it)| it.keepers.contains(&me)) {
        if let Some(group) = view.groups.get(&id).filter(|it| !it.names(me))
            && let Some(&successor) = group.keepers.iter().find(|it| !old.keepers.contains(it))
            && let Some(owner) = group.owner
        {
            cx.tell(owner, Message::Move { group: id, from: successor, to: me });
        }
    }
}
