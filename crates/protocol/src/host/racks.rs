//! Telling the node whether the other racks are away. [`crate::placement::racks`] has the rule.

use std::time::Duration;

use super::Host;
use crate::placement::racks::others_are_away;

impl Host {
    /// Call it after each beat and view, and in each tick while they are away.
    pub(super) fn review_racks(&mut self) {
        let (Some(node), Some(table)) = (&mut self.node, &self.table) else { return };
        // A beat can come late. This node's own renewal in it shows how old it is at most.
        let renewed = table.liveness.standing(node.id()).and_then(|it| it.renewed);
        let is_fresh = renewed.is_some_and(|sent| {
            let age = Duration::from_millis(self.membership.lease().stamp().saturating_sub(sent));
            age <= self.settings.timing().freshness()
        });
        let was_away = node.are_other_racks_away();
        if was_away != (is_fresh && others_are_away(node.id(), &table.view, &table.liveness)) {
            node.advance(self.now);
            node.set_other_racks_away(!was_away);
        }
    }
}
