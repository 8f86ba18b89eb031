//! Budgets for the dials that will probably not help: of peers that the log has stopped hearing, and of busy ones.
//!
//! At each link's own pace, the loss of a rack would cost the square of the cluster's size in dials, and the
//! handshakes of an overloaded cluster would keep it so. See journal/decisions/many-hosts.md and
//! journal/decisions/overload.md.

use std::time::Duration;

use moorings_protocol::{NodeId, Time};

pub struct Redials {
    between_dials: Duration,
    at_once: u32,
    whole_at: Time,
}

impl Redials {
    /// Four such peers are still dialled as often as any other.
    pub const OF_AWAY: Self =
        Self { between_dials: Duration::from_millis(125), at_once: 4, whole_at: Time::ZERO };
    pub const OF_BUSY: Self =
        Self { between_dials: Duration::from_secs(4), at_once: 1, whole_at: Time::ZERO };

    /// When there is next room for a whole batch.
    pub fn next_at(&self) -> Time {
        self.whole_at
    }

    /// Of these peers, each with when its dial was due, those to dial now. They take turns.
    pub fn admit(&mut self, mut due: Vec<(Time, NodeId)>, now: Time) -> Vec<NodeId> {
        due.sort_unstable();
        let mut admitted = Vec::new();
        for (_, peer) in due {
            if self.whole_at <= now + self.between_dials * (self.at_once - 1) {
                self.whole_at = self.whole_at.max(now) + self.between_dials;
                admitted.push(peer);
            }
        }
        admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often each is dialled in 50 s, if its link wants that twice a second.
    fn dials(peers: usize) -> Vec<u32> {
        let (mut redials, mut state) = (Redials::OF_AWAY, vec![(Time::ZERO, 0); peers]);
        for now in (0..2500).map(|turn| Duration::from_millis(20) * turn) {
            let all = state.iter().zip(0..).map(|((at, _), peer)| (*at, NodeId(peer)));
            for NodeId(peer) in redials.admit(all.filter(|(at, _)| *at <= now).collect(), now) {
                let (at, count) = &mut state[peer as usize];
                (*at, *count) = (now + Duration::from_millis(500), *count + 1);
            }
        }
        state.into_iter().map(|(_, count)| count).collect()
    }

    #[test]
    fn a_few_lapsed_peers_are_dialled_at_their_links_own_pace() {
        assert_eq!(dials(4), [100; 4]);
    }

    #[test]
    fn many_lapsed_peers_share_eight_dials_a_second_evenly() {
        assert!(dials(50).iter().all(|count| (8..=9).contains(count)), "{:?}", dials(50));
    }
}
