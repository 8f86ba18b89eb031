//! Whether this node's searches for other paths are themselves what makes its peers slow.
//!
//! A search costs dozens of handshakes. If processors are short, every peer is slow, so every node
//! searches for every peer, and that keeps them short.
//!
//! Invariant: only handshakes that succeeded count, and a slow one only if it began just after another had
//! been slow. Those that a cut holds up all begin before it heals, so however many peers it hides, it holds
//! no search back.

use std::{
    collections::{HashMap, VecDeque},
    time::{Duration, Instant},
};

use moorings_types::NodeId;

/// A handshake with a peer that is near and has time for it takes a few milliseconds.
const SLOW: Duration = Duration::from_millis(100);
/// Longer than a handshake may take, or all that are under way could outlast the news of the last.
const REMEMBERED_FOR: Duration = Duration::from_secs(4);
/// Less than it takes to doubt a path, so that the searches of one cut don't follow on those of the last.
const FOLLOWS_WITHIN: Duration = Duration::from_millis(400);
/// A few slow peers say something of themselves, and not of the cluster.
const FEWEST_SLOW_PEERS: usize = 8;
/// For all of a congested node's searches together.
const BETWEEN_PROBES: Duration = Duration::from_millis(250);
/// Beyond a mesh, a shortage of processors soon lets no handshake succeed. So there, probes that find no new path
/// share a budget. It has this many, and gains one in each such time. See
/// journal/decisions/many-hosts.md.
const VAIN_PROBES: u32 = 8;
const BETWEEN_VAIN_PROBES: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Congestion {
    pub is_beyond_mesh: bool,
    budget_whole_at: Option<Instant>,
    /// When the last handshake with each peer ended, and whether it was slow.
    handshakes: HashMap<NodeId, (Instant, bool)>,
    /// When each of the latest slow ones ended, whether it counted or not.
    slow_ends: VecDeque<Instant>,
    last_probe: Option<Instant>,
}

impl Congestion {
    /// For one that went straight to that peer, and succeeded.
    pub fn note_handshake(&mut self, peer: NodeId, began: Instant, now: Instant) {
        let was_slow = now - began >= SLOW;
        let is_just_before = |end: &Instant| *end <= began && began - *end < FOLLOWS_WITHIN;
        if !was_slow || self.slow_ends.iter().any(is_just_before) {
            self.handshakes.insert(peer, (now, was_slow));
        }
        self.slow_ends.retain(|end| now - *end < REMEMBERED_FOR);
        self.slow_ends.extend(was_slow.then_some(now));
    }

    /// It needs half of the budget, or it would try only the path that it doubts.
    pub fn admits_search(&self, now: Instant) -> bool {
        self.spent(now) <= BETWEEN_VAIN_PROBES * (VAIN_PROBES / 2)
    }

    pub fn note_new_path(&mut self) {
        self.budget_whole_at = None;
    }

    fn spent(&self, now: Instant) -> Duration {
        self.budget_whole_at.map_or(Duration::ZERO, |at| at.saturating_duration_since(now))
    }

    /// Whether a search may try a path now.
    pub fn admits_probe(&mut self, now: Instant) -> bool {
        let spent = self.spent(now) + BETWEEN_VAIN_PROBES;
        if spent > BETWEEN_VAIN_PROBES * VAIN_PROBES {
            return false;
        }
        self.handshakes.retain(|_, (at, _)| now - *at < REMEMBERED_FOR);
        let slow = self.handshakes.values().filter(|(_, was_slow)| *was_slow).count();
        let is_congested = slow >= FEWEST_SLOW_PEERS && slow * 2 > self.handshakes.len();
        let admits = !is_congested || self.last_probe.is_none_or(|at| now - at >= BETWEEN_PROBES);
        self.last_probe = if admits { Some(now) } else { self.last_probe };
        if admits && self.is_beyond_mesh {
            self.budget_whole_at = Some(now + spent);
        }
        admits
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.handshakes.remove(&peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beyond_a_mesh_only_a_new_path_or_time_gives_probes_back() {
        let mut congestion = Congestion { is_beyond_mesh: true, ..Congestion::default() };
        let spend = |it: &mut Congestion, at| (0..100).filter(|_| it.admits_probe(at)).count();
        let now = Instant::now();
        assert_eq!(spend(&mut congestion, now), 8);
        assert!(!congestion.admits_search(now + BETWEEN_VAIN_PROBES * 3));
        assert!(congestion.admits_search(now + BETWEEN_VAIN_PROBES * 4));
        congestion.note_new_path();
        assert_eq!(spend(&mut congestion, now), 8);
    }

    /// How many of a thousand probes are admitted in a second, that long after these handshakes.
    fn admitted(slow: u32, prompt: u32, after: Duration) -> usize {
        let (mut congestion, first) = (Congestion::default(), Instant::now());
        let (began, ended) = (first + SLOW, first + SLOW * 4);
        congestion.note_handshake(NodeId(0), first, began);
        for peer in 0..slow + prompt {
            congestion.note_handshake(NodeId(peer), if peer < slow { began } else { ended }, ended);
        }
        let moments = (0..1000).map(|ms| ended + after + Duration::from_millis(ms));
        moments.filter(|now| congestion.admits_probe(*now)).count()
    }

    #[test]
    fn searches_are_held_back_only_while_many_and_most_handshakes_are_slow() {
        assert_eq!(admitted(40, 19, Duration::ZERO), 4);
        assert_eq!(admitted(40, 19, REMEMBERED_FOR), 1000);
        assert_eq!(admitted(19, 40, Duration::ZERO), 1000);
        assert_eq!(admitted(7, 0, Duration::ZERO), 1000);
    }

    #[test]
    fn handshakes_that_were_held_up_by_cuts_hold_no_search_back() {
        let (mut congestion, mut began) = (Congestion::default(), Instant::now());
        for _cut in 0..3 {
            let healed = began + SLOW * 7;
            for peer in 0..40 {
                congestion.note_handshake(NodeId(peer), began, healed + SLOW * peer / 40);
            }
            began = healed + SLOW * 6;
            assert!((0..100).all(|_| congestion.admits_probe(began)));
        }
    }
}
