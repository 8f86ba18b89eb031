//! Addressed tickets that must end, although no worker waits for that any more.
//!
//! A worker that goes in the middle of making a ticket never had its bytes, so nobody could load or
//! cancel it. Only its node knows that, and so sees to it, even through its own expulsion.
//!
//! Invariant: a share stays here until its addressee's node says that it has ended, or is expelled.

use std::collections::BTreeSet;

use crate::{Content, Handles, Message, NODE_ITSELF, Parcel, TicketId, WorkerId, context::Context};

/// What one addressee's node holds of a ticket.
pub(crate) type Share = (WorkerId, TicketId);

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Withdrawals {
    unconfirmed: BTreeSet<Share>,
    /// From this host's last membership, until the first view of this one.
    inherited: Vec<Share>,
}

impl Withdrawals {
    pub fn new(inherited: Vec<Share>) -> Self {
        Self { inherited, ..Self::default() }
    }

    /// What the next membership must finish.
    pub fn into_shares(self) -> impl Iterator<Item = Share> {
        self.unconfirmed.into_iter()
    }

    /// It goes in the name of the ticket's `sender`, so that it can't overtake the ticket.
    pub fn withdraw(&mut self, cx: &mut Context, sender: u32, share @ (to, ticket): Share) {
        if cx.is_member(to.node) {
            self.unconfirmed.insert(share);
            let (handles, content) = (Handles::new(), Content::Withdraw(ticket));
            let parcel = Parcel { sender, receiver: to.index, handles, content };
            cx.tell(to.node, Message::Parcel(parcel));
        }
    }

    pub fn on_withdrawn(&mut self, share: Share) {
        self.unconfirmed.remove(&share);
    }

    /// Whoever hears this membership has cut off the last, so none of its tickets is still to come.
    pub fn install(&mut self, cx: &mut Context) {
        self.unconfirmed.retain(|(addressee, _)| cx.is_member(addressee.node));
        for share in std::mem::take(&mut self.inherited) {
            self.withdraw(cx, NODE_ITSELF, share);
        }
    }

    pub fn len(&self) -> usize {
        self.unconfirmed.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, fixture::*};

    #[test]
    fn a_share_is_handed_on_until_its_node_has_answered_or_been_expelled() {
        let [a, b, d] = [A, B, D].map(|node| (WorkerId { node, index: 1 }, TICKET));
        let (mut withdrawals, mut cx) = (Withdrawals::new(vec![a, b, d]), context(C));
        withdrawals.install(&mut cx);
        assert_eq!(cx.sent_to(A).len(), 1);
        withdrawals.on_withdrawn(a);
        cx.change([Change::Expel(B)]);
        withdrawals.install(&mut cx);
        assert_eq!(Vec::from_iter(withdrawals.into_shares()), [d]);
    }
}
