//! Whether the workers that this node wakes have to wait for cores.
//!
//! It goes by what happens to them, since a count of the machine's threads says nothing about the cores
//! that they may use. One wake-up at a time is watched, and judged when a later one is made.
//!
//! Invariant: a host is crowded only while messages overlap, and over a quarter are slow to be read. A lone message,
//! a conversation, and a worker that has stopped never make it so.

use std::time::Duration;

use moorings_protocol::Time;
use moorings_shm::Alarm;

/// A worker that has a free core has read its message well within this.
const PROMPT: Duration = Duration::from_micros(250);
/// A slow wake-up adds this to the score, and any other takes one off. Many of those were slow too, but were judged late.
const SLOW: u32 = 3;
/// The score goes up to twice this.
const SCORE_OF_A_CROWD: u32 = 32 * SLOW;
/// All is forgotten after this long with no slow one.
const MEMORY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Crowding {
    watched: Option<(Alarm, Time)>,
    score: u32,
    forgotten_at: Time,
}

impl Crowding {
    pub fn note(&mut self, alarm: &Alarm, now: Time) {
        if let Some((watched, _)) = self.watched.take_if(|(_, since)| *since + PROMPT <= now) {
            self.judge(watched.was_heard(), now);
        }
        self.watched.get_or_insert_with(|| (alarm.clone(), now));
    }

    /// Or it would keep the rings of a worker that has gone.
    pub fn forget_the_stale(&mut self, now: Time) {
        self.watched.take_if(|(_, since)| *since + MEMORY <= now);
    }

    pub fn is_crowded(&self, now: Time) -> bool {
        self.score >= SCORE_OF_A_CROWD && now < self.forgotten_at
    }

    fn judge(&mut self, was_prompt: bool, now: Time) {
        if was_prompt {
            self.score = self.score.saturating_sub(1);
        } else {
            let earlier = if now < self.forgotten_at { self.score } else { 0 };
            self.score = (earlier + SLOW).min(2 * SCORE_OF_A_CROWD);
            self.forgotten_at = now + MEMORY;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Judges a thousand wake-ups, so far apart. Says whether that made a crowd, then and a second later.
    fn crowds(gap_ms: u64, is_prompt: impl Fn(u64) -> bool) -> [bool; 2] {
        let (mut crowding, at) = (Crowding::default(), |n| Time::from_millis(n * gap_ms));
        (1..=1000).for_each(|n| crowding.judge(is_prompt(n), at(n)));
        [at(1000), at(1000) + Duration::from_secs(1)].map(|now| crowding.is_crowded(now))
    }

    #[test]
    fn only_many_slow_wake_ups_make_a_crowd_and_it_is_soon_forgotten() {
        assert_eq!(crowds(1, |n| n % 2 == 0), [true, false]);
        assert_eq!(crowds(1, |n| n % 5 != 0), [false, false]);
        assert_eq!(crowds(1, |n| n > 900), [false, false]);
        assert_eq!(crowds(200, |_| false), [false, false]);
    }
}
