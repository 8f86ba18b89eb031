//! Opening a group without the log, and hearing of one. [`crate::placement::openings`] has the rules.

use std::{collections::BTreeSet, sync::Arc};

use super::Node;
use crate::{Event, GroupId, Health, Message, NodeId, Opening, placement::choosing::Placement};

impl Node {
    /// Whether a put has tried every group, and should have another.
    pub fn lacks_a_group(&self, health: &Health) -> bool {
        self.puts.lacks_a_group(&self.cx, health)
    }

    /// Opens a group with backups from among these members, unless this node has one like it.
    pub fn open_group(&mut self, candidates: &BTreeSet<NodeId>) -> bool {
        let (me, view) = (self.id(), self.view().clone());
        let may_keep = |it: &NodeId| *it == me || candidates.contains(it) && !self.is_shut_off(*it);
        let avoided = view.members.keys().copied().filter(|it| !may_keep(it)).collect();
        let keepers = Placement::of_member(&self.cx, &avoided).group(me, usize::MAX);
        let opening = keepers.and_then(|keepers| view.opening(&keepers));
        opening.map(|opening| self.on_opened(Arc::new(opening))).is_some()
    }

    pub(super) fn on_opened(&mut self, opening: Arc<Opening>) {
        if self.view().awaits(&opening) && !self.view().knows_group(opening.group) {
            self.cx.emit(Event::Opened(opening.clone()));
            self.cx.want_view();
            let old = self.cx.add_to_view(opening);
            self.install_in_parts(&old);
        }
    }

    /// A ticket comes by no link, so it may name a group that this node has not heard of.
    pub(super) fn ask_about_group(&mut self, group: GroupId, ticket_maker: NodeId) {
        if self.view().may_have_missed(group) {
            for peer in self.view().opener_of(group).into_iter().chain([ticket_maker]) {
                self.cx.tell(peer, Message::AskOpened(group));
            }
        }
    }
}
