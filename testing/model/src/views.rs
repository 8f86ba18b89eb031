//! A log that is just a list of views, and one proposal that is on its way there.
//!
//! A real proposal fails if any other view comes first. This one is made all the same, so the
//! checks show that a group's own epoch is guard enough.

use std::sync::Arc;

use moorings_protocol::{Change, ClusterId, NodeId, Profile, Settings, View};

use crate::{profile, shared::Shared};

#[derive(Clone, Hash)]
pub(crate) struct Views {
    pub views: Vec<Shared<Arc<View>>>,
    pub proposal: Vec<Change>,
    pub settings: Settings,
    /// A group is made only for a put that needs one. Empty groups only multiply the states.
    pub is_lean: bool,
}

impl Views {
    pub fn new(nodes: usize, settings: Settings) -> Self {
        let joins = (1..=nodes).map(|number| Change::Join(profile(number)));
        let views = vec![Shared::new(Arc::new(View::empty(ClusterId(1), &settings).after(joins)))];
        Self { views, proposal: Vec::new(), settings, is_lean: false }
    }

    pub fn lean(
        nodes: usize,
        groups: impl Iterator<Item = Vec<NodeId>>,
        settings: Settings,
    ) -> Self {
        let mut log = Self { is_lean: true, ..Self::new(nodes, settings) };
        log.views[0].edit(|view| Arc::make_mut(view).groups.clear());
        log.publish(groups.map(Change::Open).collect());
        log
    }

    pub fn view(&self) -> &View {
        self.views.last().expect("a cluster is founded with a view")
    }

    pub fn view_before(&self) -> &View {
        &self.views[self.views.len() - 2]
    }

    pub fn profile_of(&self, node: NodeId) -> &Profile {
        let member = self.views.iter().find_map(|view| view.members.get(&node));
        &member.expect("the node has been a member").profile
    }

    pub fn publish(&mut self, changes: Vec<Change>) {
        let is_join = changes.iter().any(|change| matches!(change, Change::Join(_)));
        let mut next = self.view().after(changes);
        if self.is_lean && is_join {
            next.groups.retain(|id, _| self.view().groups.contains_key(id));
        }
        self.proposal.retain(|change| {
            matches!(change, Change::Step { .. })
                && next.after([change.clone()]).groups != next.groups
        });
        self.views.push(Shared::new(Arc::new(next)));
    }
}
