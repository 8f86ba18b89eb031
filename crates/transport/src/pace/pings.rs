//! What a series of pings says about a peer. Each is judged beside the quickest, so distance is no fault.

use std::time::Duration;

/// As when a packet is lost, or a quota has run out.
const STALL: Duration = Duration::from_millis(60);
/// As when a node must wait its turn for a core.
const DAWDLE: Duration = Duration::from_millis(5);
const DAWDLING_FACTOR: u32 = 4;
const LEAST_IDLE_PINGS: usize = 12;

#[derive(Default)]
pub struct Pings(Vec<Ping>);

struct Ping {
    /// Absent if it had no answer.
    time: Option<Duration>,
    /// All that the peer had sent and received by then.
    moved_bytes: u64,
}

impl Pings {
    pub fn push(&mut self, answer: Option<(Duration, u64)>) {
        let (time, moved_bytes) = answer.unzip();
        self.0.push(Ping { time, moved_bytes: moved_bytes.unwrap_or(0) });
    }

    pub fn stalls(&self) -> usize {
        let limit = self.quickest() + STALL;
        self.0.iter().filter(|ping| ping.time.is_none_or(|time| time >= limit)).count()
    }

    /// Only the pings that found it idle count against it, since the rest waited behind real bytes.
    pub fn dawdles_beside(&self, other: &Self) -> bool {
        let idle = self.0.windows(3).filter(|three| three[0].moved_bytes == three[2].moved_bytes);
        let idle: Vec<_> = idle.map(|three| &three[1]).collect();
        let limit = DAWDLE.max(other.median_delay(other.0.iter()) * DAWDLING_FACTOR);
        idle.len() >= LEAST_IDLE_PINGS && self.median_delay(idle.into_iter()) >= limit
    }

    fn median_delay<'a>(&self, pings: impl Iterator<Item = &'a Ping>) -> Duration {
        let mut times: Vec<_> = pings.filter_map(|ping| ping.time).collect();
        times.sort_unstable();
        times.get(times.len() / 2).map_or(Duration::ZERO, |median| *median - self.quickest())
    }

    fn quickest(&self) -> Duration {
        self.0.iter().filter_map(|ping| ping.time).min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pings(times_ms: &[u64], bytes_between: u64) -> Pings {
        let mut pings = Pings::default();
        for (index, ms) in (0..60).zip(times_ms.iter().cycle()) {
            pings.push(Some((Duration::from_millis(*ms), index * bytes_between)));
        }
        pings
    }

    #[test]
    fn a_peer_dawdles_unless_it_is_only_far_away_or_busy_or_the_other_does_too() {
        let (prompt, starved) = (pings(&[2, 3], 0), pings(&[2, 10, 14, 22, 30], 0));
        assert!(starved.dawdles_beside(&prompt) && starved.stalls() == 0);
        assert!(!starved.dawdles_beside(&starved));
        assert!(!pings(&[80, 81], 0).dawdles_beside(&prompt));
        assert!(!pings(&[2, 10, 14, 22, 30], 1000).dawdles_beside(&prompt));
    }
}
