//! A log that is just a list of views, and one proposal that is on its way there.
//!
//! A real proposal fails if any other view comes first. This one is made all the same, so the
//! checks show that a group's own epoch is guard enough.

use std::sync::Arc;

use moorings_protocol::{Change, ClusterId, NodeId, Opening, Profile, Settings, View};

use crate::{profile, shared::Shared};

#[derive(Clone, Hash)]
pub(crate) struct Views {
    pub views: Vec<Shared<Arc<View>>>,
    /// The groups that owners have opened by themselves.
    openings: Vec<Arc<Opening>>,
    /// The last view, with those of them that it lacks.
    latest: Shared<Arc<View>>,
    pub proposal: Vec<Change>,
    pub settings: Settings,
    /// A group is made only for a put that needs one. Empty groups only multiply the states.
    pub is_lean: bool,
}

impl Views {
    pub fn new(nodes: usize, settings: Settings) -> Self {
        let joins = (1..=nodes).map(|number| Change::Join(profile(number)));
        let latest = Shared::new(Arc::new(View::empty(ClusterId(1), &settings).after(joins)));
        let (views, openings) = (vec![latest.clone()], Vec::new());
        Self { views, openings, latest, proposal: Vec::new(), settings, is_lean: false }
    }

    pub fn lean(
        nodes: usize,
        groups: impl Iterator<Item = Vec<NodeId>>,
        settings: Settings,
    ) -> Self {
        let mut log = Self { is_lean: true, ..Self::new(nodes, settings) };
        log.views[0].edit(|view| Arc::make_mut(view).groups = Default::default());
        log.publish(groups.map(Change::Open).collect());
        log
    }

    pub fn view(&self) -> &View {
        &self.latest
    }

    pub fn view_before(&self) -> Arc<View> {
        Arc::clone(&self.views[self.views.len() - 2]).with_unrecorded(&self.openings)
    }

    pub fn note_opening(&mut self, opening: &Arc<Opening>) {
        self.openings.push(opening.clone());
        self.latest = Shared::new(Arc::clone(&self.latest).with_unrecorded([opening]));
    }

    pub fn profile_of(&self, node: NodeId) -> &Profile {
        let member = self.views.iter().find_map(|view| view.members.get(&node));
        &member.expect("the node has been a member").profile
    }

    pub fn publish(&mut self, changes: Vec<Change>) {
        let is_join = changes.iter().any(|change| matches!(change, Change::Join(_)));
        let mut next = self.views.last().expect("a cluster is founded with a view").after(changes);
        if self.is_lean && is_join {
            let old = next.groups.iter().filter(|(id, _)| self.view().groups.contains_key(id));
            next.groups = old.map(|(id, group)| (*id, group.clone())).collect();
        }
        self.proposal.retain(|change| {
            matches!(change, Change::Step { .. } | Change::Record(_))
                && next.after([change.clone()]).groups != next.groups
        });
        self.latest = Shared::new(Arc::new(next));
        self.views.push(self.latest.clone());
        std::mem::take(&mut self.openings).iter().for_each(|opening| self.note_opening(opening));
    }
}
