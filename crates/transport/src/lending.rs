//! Sending a long array from the store's own pages, with no copy. See journal/decisions/lent-pages.md.
//!
//! Invariant: a reply's loan is ended only once no packet that refers to its pages can be left anywhere. The
//! puller's receipt says that of the sockets. A packet that was sent again for nothing could still be in this
//! host's queue for the network, unless a later one has arrived. On loopback only the puller's kernel gets such
//! a packet, and throws it away. Any other loan is dropped, and the store then never reuses those pages.

use std::{io, ops::Range};

use moorings_shm::store::{PageLoan, Prefix};

use crate::{
    channel::Channel,
    socket::{STALL_LIMIT, within},
    wire::Receipt,
};

/// Of one reply.
#[derive(Default)]
pub struct Lending {
    loan: Option<PageLoan>,
    /// Before the reply's last bytes were sent.
    segments_resent: Option<u32>,
}

impl Lending {
    /// The value must be [able to lend](Prefix::can_lend) these bytes.
    pub async fn send(
        &mut self,
        channel: &mut Channel,
        value: &Prefix,
        bytes: Range<usize>,
    ) -> io::Result<()> {
        let loan = self.loan.get_or_insert_with(|| value.lend_pages());
        channel.lend_piece(loan.place_of(bytes.start), bytes.len()).await
    }

    /// Just before the last bytes of the reply go.
    pub fn note_last_send(&mut self, channel: &Channel) {
        self.segments_resent = channel.segments_resent();
    }

    pub async fn await_receipt(self, channel: &mut Channel) -> io::Result<()> {
        let Some(loan) = self.loan else { return Ok(()) };
        let Receipt = within(STALL_LIMIT, channel.receive()).await?;
        let now = channel.segments_resent();
        // A busy puller often makes TCP send its last segment twice, and fresh pages cost more than a copy.
        channel.lends = (now.is_some() && now == self.segments_resent) || channel.is_loopback();
        if channel.lends {
            loan.end();
        }
        Ok(())
    }
}
