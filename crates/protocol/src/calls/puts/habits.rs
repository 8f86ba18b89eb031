//! Finding the pattern in where one worker's values are fetched.
//!
//! A program that steps puts the same things in the same order each time. So the next value is likely to be
//! fetched where the value a *period* earlier was.
//!
//! Only a host that lacks a value says that it fetches it. So silence about a value that went to the
//! guessed host bears the guess out, and silence about any other counts only for or against a period.

use std::collections::VecDeque;

use crate::{CallId, NodeId, ValueId};

/// How many of a worker's latest puts are remembered.
const LENGTH: usize = 64;
const LONGEST_PERIOD: usize = 16;

/// A full memory with no pattern is searched again only after so many puts, since that takes microseconds.
const PUTS_BETWEEN_SEARCHES: u8 = 16;

/// A pair of puts that contradicts a period cancels this many that bear it out.
const WEIGHT_OF_A_CONTRADICTION: i32 = 3;

/// The score that chance is unlikely to reach.
const STEADY_SCORE: i32 = 4;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Habit {
    /// The latest first.
    puts: VecDeque<Past>,
    /// With its score.
    period: Option<(usize, i32)>,
    has_news: bool,
    puts_before_a_search: u8,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Past {
    call: CallId,
    value: Option<ValueId>,
    guess: Option<NodeId>,
    reader: Reader,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Reader {
    Unknown,
    /// This backup may have fetched it, or nobody.
    Perhaps(NodeId),
    /// The guessed host, for as long as no other speaks.
    Presumed(NodeId),
    Said(NodeId),
    /// Several hosts, or one that should not be a backup.
    NoGuess,
}

impl Reader {
    fn known(self) -> Option<NodeId> {
        match self {
            Self::Presumed(host) | Self::Said(host) => Some(host),
            _ => None,
        }
    }

    /// What two puts say for the period that parts them.
    fn agreement(self, other: Self) -> i32 {
        match (self.known(), other.known(), self, other) {
            (Some(one), Some(two), ..) if one == two => 1,
            (Some(_), Some(_), ..) => -WEIGHT_OF_A_CONTRADICTION,
            (Some(host), _, _, Self::Perhaps(backup))
            | (_, Some(host), Self::Perhaps(backup), _) => {
                if host == backup {
                    1
                } else {
                    -1
                }
            }
            (Some(_), _, _, Self::NoGuess) | (_, Some(_), Self::NoGuess, _) => -1,
            _ => 0,
        }
    }
}

impl Habit {
    /// Gives the guess for a new put, and the value that is forgotten to make room for it.
    pub fn begin(&mut self, call: CallId) -> (Option<NodeId>, Option<ValueId>) {
        self.puts_before_a_search = self.puts_before_a_search.saturating_sub(1);
        if self.puts_before_a_search == 0 && std::mem::take(&mut self.has_news) {
            self.period = self.best_period();
            if self.period.is_none() && self.puts.len() == LENGTH {
                self.puts_before_a_search = PUTS_BETWEEN_SEARCHES;
            }
        }
        let guess = self.period.and_then(|(period, _)| self.next_reader(period));
        let oldest = (self.puts.len() == LENGTH).then(|| self.puts.pop_back()).flatten();
        let reader = guess.map_or(Reader::Unknown, Reader::Presumed);
        self.puts.push_front(Past { call, value: None, guess, reader });
        (guess, oldest.and_then(|put| put.value))
    }

    /// Says whether the put is still remembered.
    pub fn note_saved(&mut self, call: CallId, value: ValueId, backups: &[NodeId]) -> bool {
        let put = self.puts.iter_mut().find(|put| put.call == call && put.value.is_none());
        let Some(put) = put else { return false };
        put.value = Some(value);
        if put.guess.is_none_or(|guess| !backups.contains(&guess)) {
            put.reader = backups.first().map_or(Reader::Unknown, |host| Reader::Perhaps(*host));
        }
        true
    }

    /// Says whether a steady pattern had foretold it.
    pub fn note_fetched(&mut self, value: ValueId, host: Option<NodeId>) -> bool {
        let Some(put) = self.puts.iter_mut().find(|put| put.value == Some(value)) else {
            return false;
        };
        put.reader = match (put.reader, host) {
            (Reader::NoGuess, _) | (_, None) => Reader::NoGuess,
            (Reader::Said(first), Some(host)) if first != host => Reader::NoGuess,
            (_, Some(host)) => Reader::Said(host),
        };
        self.has_news = true;
        put.guess.is_some_and(|guess| put.reader == Reader::Said(guess))
            && self.period.is_some_and(|(_, score)| score >= STEADY_SCORE)
    }

    pub fn values(&self) -> impl Iterator<Item = ValueId> {
        self.puts.iter().filter_map(|put| put.value)
    }

    /// Of equals, the shortest. One fetch is no pattern.
    fn best_period(&mut self) -> Option<(usize, i32)> {
        let puts = &*self.puts.make_contiguous();
        puts.iter().filter_map(|put| put.reader.known()).nth(1)?;
        let score = |period: usize| {
            let pairs = puts.iter().zip(puts.get(period..).unwrap_or_default());
            pairs.map(|(later, earlier)| later.reader.agreement(earlier.reader)).sum::<i32>()
        };
        let scores = (1..=LONGEST_PERIOD).rev().map(|period| (period, score(period)));
        scores.max_by_key(|(_, score)| *score).filter(|(_, score)| *score > 0)
    }

    fn next_reader(&self, period: usize) -> Option<NodeId> {
        let mut earlier = self.puts.iter().skip(period - 1).step_by(period).map(|put| put.reader);
        earlier.find(|reader| reader.known().is_some() || *reader == Reader::NoGuess)?.known()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::GROUP;

    /// Each item is the hosts that fetch one put. With no guess, hosts 1 to 3 take turns as the backup.
    fn guesses(readers: impl IntoIterator<Item = Vec<u32>>) -> Vec<Option<u32>> {
        let mut habit = Habit::default();
        let put = |(readers, serial): (Vec<u32>, u64)| {
            let (value, guess) = (ValueId::new(GROUP, serial), habit.begin(CallId(serial)).0);
            let backup = guess.unwrap_or(NodeId(1 + serial as u32 % 3));
            habit.note_saved(CallId(serial), value, &[backup]);
            for reader in readers.into_iter().map(NodeId).filter(|reader| *reader != backup) {
                habit.note_fetched(value, Some(reader));
            }
            guess.map(|host| host.0)
        };
        readers.into_iter().zip(1..).map(put).collect()
    }

    #[test]
    fn every_round_of_four_neighbours_is_learned_in_four_steps() {
        for number in 0..4u32.pow(4) {
            let round = [0, 2, 4, 6].map(|shift| 1 + (number >> shift) % 4);
            let guesses = guesses(round.repeat(50).into_iter().map(|host| vec![host]));
            assert_eq!(guesses[16..], round.map(Some).repeat(46), "{round:?}");
        }
    }

    #[test]
    fn a_new_neighbour_takes_the_place_of_the_old() {
        let guesses = guesses([[5; 100], [6; 100]].concat().into_iter().map(|host| vec![host]));
        assert_eq!(guesses[2..], [[Some(5); 99], [Some(6); 99]].concat());
    }

    #[test]
    fn values_that_nobody_fetches_or_many_do_get_no_guess() {
        for others in [vec![], vec![6, 7]] {
            let guesses = guesses((0..100).flat_map(|_| [vec![5], others.clone()]));
            assert_eq!(guesses[4..], [Some(5), None].repeat(98));
        }
    }

    #[test]
    fn a_pattern_that_follows_a_long_time_of_none_is_found() {
        let readers = (10..210).chain([5, 6].repeat(100));
        let guesses = guesses(readers.map(|host| vec![host]));
        assert_eq!(guesses[280..], [Some(5), Some(6)].repeat(60));
    }

    #[test]
    fn random_readers_soon_get_no_guess() {
        let host = |n| crate::placement::choosing::scramble((NodeId(0), NodeId(0)), NodeId(n));
        let guesses = guesses((0..1000).map(|n| vec![1 + (host(n) >> 16) % 7]));
        assert_eq!(guesses[LENGTH..].iter().flatten().count(), 0);
    }
}
