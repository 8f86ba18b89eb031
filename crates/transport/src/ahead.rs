//! Which values to send to one peer before it asks for them, and on which connection.
//!
//! Sending ahead is a guess: that the peer's next request on that connection is for this value. It is
//! nearly always right between quiet hosts, and mostly wrong once their pulls overlap. A wrong guess
//! sends the value twice, just when the link can least afford it. So guessing has a budget.
//!
//! Invariant: the bytes that went ahead and were not taken are at most [`MOST_AT_STAKE`], and one in
//! [`OFFERED_PER_WASTED`] of all that were offered.

use moorings_shm::store::Prefix;
use moorings_types::ValueId;
use tokio::sync::{oneshot, watch};

/// Two of the longest short values.
const MOST_AT_STAKE: u64 = 8 << 20;
const OFFERED_PER_WASTED: u64 = 64;

pub type Guess = (ValueId, watch::Receiver<Prefix>);

#[derive(Default)]
pub struct Ahead {
    /// The short connections on which the peer might ask next, latest last.
    awaiting_requests: Vec<oneshot::Sender<Guess>>,
    /// A guess counts as wrong until it proves right, since one may lie unread for seconds.
    at_stake: u64,
}

impl Ahead {
    /// For a short connection on which the peer is served, while it has no request.
    pub fn next_guess(&mut self) -> oneshot::Receiver<Guess> {
        let (sender, receiver) = oneshot::channel();
        self.awaiting_requests.retain(|other| !other.is_closed());
        self.awaiting_requests.push(sender);
        receiver
    }

    /// Uses the connection that was used last, as the peer will. Returns whether the value goes.
    pub fn offer(&mut self, value: ValueId, here: watch::Receiver<Prefix>) -> bool {
        let len = here.borrow().whole_len();
        self.at_stake = self.at_stake.saturating_sub(len / OFFERED_PER_WASTED);
        self.awaiting_requests.retain(|other| !other.is_closed());
        let latest = self.awaiting_requests.pop_if(|_| self.at_stake + len <= MOST_AT_STAKE);
        let is_sent = latest.is_some_and(|connection| connection.send((value, here)).is_ok());
        self.at_stake += if is_sent { len } else { 0 };
        is_sent
    }

    pub fn note_taken(&mut self, len: u64) {
        self.at_stake = self.at_stake.saturating_sub(len);
    }
}
