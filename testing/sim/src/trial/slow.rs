//! What a daemon tells its node of its peers' speed. The links are no slower for it.

use moorings_protocol::View;

use super::Trial;

impl Trial {
    pub(super) fn try_slow_peers(&mut self, machine: usize, view: &View) {
        for &peer in view.members.keys() {
            let there = self.cluster.log.machine_of(peer);
            if there != machine && self.shape.slow.contains(&there) {
                let is_slow = self.rng.u8(..10) > 0;
                self.cluster.call(machine, |node| node.note_trial(peer, is_slow));
            }
        }
    }
}
