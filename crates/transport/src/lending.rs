//! Which pages a connection has lent to its socket, and when they come back.
//! See journal/decisions/lent-pages.md and lending-short-values.md beside it.
//!
//! Nobody waits for a receipt. The [store](moorings_shm::store::PageLoan) bounds what a late one costs.
//!
//! Invariant: a loan is ended only once no packet that refers to its pages can be left anywhere. The puller's
//! receipt says that of the sockets. A packet that was sent again for nothing could still be in this host's
//! queue for the network, unless a later one has arrived. So a receipt is *spoilt* if anything was sent again
//! since just before its last piece. On loopback only the puller's kernel gets such a packet, and throws it
//! away. Any other loan is dropped, and the store then never reuses those pages.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use moorings_shm::store::{PageLoan, Prefix};

/// Of values that wait for a better receipt than the spoilt ones that they have had.
const MOST_BYTES_AT_STAKE: u64 = 4 << 20;
/// Beyond that, a connection copies for this long, since fresh pages cost more than a copy.
const REST: Duration = Duration::from_secs(30);
/// As many as a bundle has.
const MOST_LOANS: usize = 256;

/// How many segments the connection has sent again, of those that could leave the machine, if that is known.
pub type Resent = Option<u32>;

#[derive(Default)]
pub struct Lending {
    /// The oldest first.
    loans: VecDeque<Loan>,
    /// How many have been lent.
    pieces: u64,
    rests_until: Option<Instant>,
}

struct Loan {
    pages: PageLoan,
    whole_len: u64,
    /// Counted from 1, among all that the connection has lent.
    last_piece: u64,
    resent_before_it: Resent,
}

impl Lending {
    pub fn is_empty(&self) -> bool {
        self.loans.is_empty()
    }

    pub fn is_willing(&self, value: &Prefix) -> bool {
        let is_rested = self.rests_until.is_none_or(|end| end <= Instant::now());
        self.has_just_lent(value)
            || (is_rested && self.loans.len() < MOST_LOANS && value.can_lend())
    }

    fn has_just_lent(&self, value: &Prefix) -> bool {
        self.loans.back().is_some_and(|loan| loan.pages.is_of(value))
    }

    /// Just before a piece of that value is given to the socket.
    pub fn lend_piece(&mut self, value: &Prefix, resent_before_it: Resent) -> &PageLoan {
        self.pieces += 1;
        let earlier = if self.has_just_lent(value) { self.loans.pop_back() } else { None };
        let pages = earlier.map_or_else(|| value.lend_pages(), |loan| loan.pages);
        let (whole_len, last_piece) = (value.whole_len(), self.pieces);
        self.loans.push_back(Loan { pages, whole_len, last_piece, resent_before_it });
        &self.loans[self.loans.len() - 1].pages
    }

    /// The other end has read this many lent pieces since the connection began.
    pub fn note_receipt(&mut self, pieces: u64, resent: Resent) {
        let count = self.loans.partition_point(|loan| loan.last_piece <= pieces);
        let Some(last) = self.loans.range(..count).next_back() else { return };
        if resent.is_some() && resent == last.resent_before_it {
            self.loans.drain(..count).for_each(|loan| loan.pages.end());
        } else if self.loans.range(..count).map(|it| it.whole_len).sum::<u64>()
            > MOST_BYTES_AT_STAKE
        {
            self.loans.drain(..count);
            self.rests_until = Some(Instant::now() + REST);
        }
    }
}

#[cfg(test)]
mod tests {
    use moorings_shm::{Room, Store};

    use super::*;

    const MIB: u64 = 1 << 20;

    fn value(store: &Store, len: u64) -> Prefix {
        store.allocate(len, Room::Saved).unwrap().freeze().prefix(len)
    }

    /// Lends two pieces of a value, and frees it.
    fn send(lending: &mut Lending, store: &Store, resent: Resent) {
        let value = value(store, MIB);
        (0..2).for_each(|_| _ = lending.lend_piece(&value, resent));
    }

    #[test]
    fn a_receipt_ends_the_loans_that_it_covers_unless_a_packet_may_be_left() {
        let (mut lending, store) = (Lending::default(), Store::new(256 * MIB).unwrap());
        let mut loans_after = |sends, resent_before, (pieces, resent)| {
            (0..sends).for_each(|_| send(&mut lending, &store, resent_before));
            lending.note_receipt(pieces, resent);
            (lending.loans.len(), lending.is_willing(&value(&store, MIB)))
        };
        assert_eq!(loans_after(2, Some(0), (1, Some(0))), (2, true));
        assert_eq!(loans_after(0, Some(0), (3, Some(0))), (1, true));
        assert_eq!(loans_after(0, Some(0), (4, Some(1))), (1, true));
        assert_eq!(loans_after(1, None, (6, None)), (2, true));
        // A later piece has arrived, so nothing earlier is left in the queue.
        assert_eq!(loans_after(1, Some(1), (8, Some(1))), (0, true));
        assert_eq!(loans_after(4, Some(1), (16, Some(2))), (4, true));
        assert_eq!(loans_after(1, Some(2), (18, Some(3))), (0, false));
    }

    #[test]
    fn short_values_are_copied_while_a_sixteenth_of_the_store_awaits_receipts() {
        let store = Store::new(32 * MIB).unwrap();
        let [mut one, mut other] = [(); 2].map(|()| Lending::default());
        let [begun, short, long] = [MIB, MIB, 5 * MIB].map(|len| value(&store, len));
        send(&mut one, &store, Some(0));
        assert!(other.is_willing(&begun));
        other.lend_piece(&begun, Some(0));
        assert_eq!([&begun, &short, &long].map(|it| other.is_willing(it)), [true, false, true]);
        one.note_receipt(2, Some(0));
        assert!(other.is_willing(&short));
    }
}
