//! A host's links: frames in and out, and the turns in which bookkeeping goes on them.

use super::{Host, HostEvent, TURNS};
use crate::{
    Event, Flaw, LinkError, Message, NodeId, Relay, ValueId,
    context::QUEUE_KEPT,
    membership::reach::LOOK_EVERY,
    wire::{
        Frame,
        link::{Link, Place},
    },
};

/// Every frame that is not a worker's parcel or value, bare acknowledgements included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Traffic {
    pub messages: u64,
    pub bytes: u64,
}

/// All the mail that a host had sent at some moment: for each peer, the last parcel.
#[derive(Clone, Debug)]
pub struct SentMail(Vec<(NodeId, Place)>);

impl Host {
    pub fn bookkeeping(&self) -> Traffic {
        self.bookkeeping
    }

    /// How many messages have been queued for this peer.
    pub fn sent_to(&self, peer: NodeId) -> u64 {
        self.links.get(&peer).map_or(0, Link::sent)
    }

    /// How many messages this peer has acknowledged.
    pub fn acknowledged_by(&self, peer: NodeId) -> u64 {
        self.links.get(&peer).map_or(0, Link::acknowledged)
    }

    /// Sends bytes to a peer's driver. They wait for no view.
    pub fn send_aside(&mut self, to: NodeId, bytes: Vec<u8>) {
        if self.node.as_ref().is_some_and(|node| node.id() != to && !node.view().has_expelled(to)) {
            self.transmit(to, 0, Some(Message::Aside(bytes)));
        }
    }

    /// In answer to an [`Event::Adopt`], sends the value's bytes to the driver of one of its backups.
    /// They arrive just before the [`Event::Pull`] there, and may stand for that pull's.
    pub fn send_ahead(&mut self, backup: NodeId, value: ValueId, bytes: &[u8]) {
        if self.node.as_ref().is_some_and(|node| node.view().members.contains_key(&backup)) {
            self.tell_host(backup, Message::Ahead(value, bytes.into()));
        }
    }

    /// It waits for no view, and comes out as [`HostEvent::Short`].
    pub fn send_short(&mut self, to: NodeId, short: crate::wire::Short) {
        if self.node.as_ref().is_some_and(|node| node.view().members.contains_key(&to)) {
            self.tell_host(to, Message::Short(short));
        }
    }

    /// Takes a frame from a connection that was made to or from this host's present membership.
    pub fn receive(&mut self, from: NodeId, frame: Frame) -> Result<(), LinkError> {
        let node = self.node.as_ref().ok_or(LinkError::NotMember)?;
        let cut_off = node.view().has_expelled(from) && !self.settings.has(Flaw::NoCutOff);
        if cut_off || from == node.id() {
            return Err(LinkError::NotMember);
        }
        // Probes and their acknowledgements go on in an idle cluster, and must not keep it busy.
        self.turns_left = self.turns_left.max(match frame.message {
            None => 0,
            Some(Message::Probe) => 1,
            Some(_) => TURNS,
        });
        let link = self.links.get_or_default(from);
        let (was_full, awaited) = (link.is_full(), link.awaited_after());
        // A frame that is refused may still have acknowledged something.
        let outcome = link.receive(frame, &self.settings);
        if self.reach.doubts().contains(&from) && link.awaited_after() != awaited {
            // It is back. Until the next look, this node would take over each group that it opens.
            self.next_look = Some(self.now);
        }
        if link.owes_acknowledgement_now() {
            self.acknowledge(from);
        }
        self.note_relief(from, was_full);
        outcome?;
        self.handle_host_message(from);
        self.handle_incoming(from);
        self.review_waits();
        Ok(())
    }

    /// Like [`Node::expect`](crate::Node::expect), for frames that are about to be received.
    pub fn expect(&self, frames: &[Frame]) {
        let handles = frames.iter().flat_map(|frame| match &frame.message {
            Some(Message::Parcel(parcel)) => parcel.handles.first(),
            _ => None,
        });
        self.node.as_ref().inspect(|node| node.expect(handles.map(|handle| handle.value)));
    }

    pub fn sent_mail(&self) -> SentMail {
        SentMail(self.links.iter().map(|(peer, link)| (*peer, link.last_parcel())).collect())
    }

    /// Whether this host could stop without any of that mail being lost, or any that it keeps as a deputy.
    /// Ask until it could.
    pub fn has_delivered(&mut self, SentMail(sent): &SentMail) -> bool {
        let mut has_delivered = self.node.as_ref().is_none_or(|it| it.deposits_to_hand_over() == 0);
        for &(peer, parcel) in sent {
            if self.links.get(&peer).is_some_and(|link| !link.peer_has_handled(parcel)) {
                // The acknowledgement will say which view it has.
                self.probe(peer);
                has_delivered = false;
            }
        }
        has_delivered
    }

    /// About how many messages and ends of tickets have yet to reach a member, silent or not. Ask until none has.
    pub fn undelivered_mail(&mut self) -> usize {
        let sent = self.sent_mail();
        let is_awaited = !self.has_delivered(&sent);
        let Some(node) = &self.node else { return 0 };
        let left = |&(peer, (parcel, _)): &(NodeId, Place)| {
            parcel.saturating_sub(self.acknowledged_by(peer)) as usize
        };
        usize::from(is_awaited || !node.sent_puts().is_empty())
            + node.unconfirmed_ends()
            + node.deposits_to_hand_over()
            + sent.0.iter().map(left).sum::<usize>()
    }

    /// The next peer that has new [`Self::unwritten`] bytes.
    pub fn poll_transmit(&mut self) -> Option<NodeId> {
        self.written_to.pop_first()
    }

    pub fn unwritten(&self, to: NodeId) -> &[u8] {
        self.links.get(&to).map_or(&[], Link::unwritten)
    }

    pub fn wrote(&mut self, to: NodeId, length: usize) {
        let Some(link) = self.links.get_mut(&to) else { return };
        let was_full = link.is_full();
        link.wrote(length, &self.settings);
        self.note_relief(to, was_full);
    }

    /// From now on, bytes for this peer go on a new connection.
    pub fn reconnected(&mut self, to: NodeId) {
        if let Some(link) = self.links.get_mut(&to) {
            link.rewind();
            self.written_to.insert(to);
        }
    }

    /// While this is true the link needs a working connection, and the peer should be heard from.
    pub fn awaits_acknowledgement(&self, from: NodeId) -> bool {
        self.links.get(&from).is_some_and(Link::awaits_acknowledgement)
    }

    /// The bytes kept for a peer until it acknowledges them.
    pub fn backlog(&self, to: NodeId) -> usize {
        self.links.get(&to).map_or(0, Link::backlog)
    }

    /// The next event that is not a message. Messages go on their links.
    pub(super) fn next_node_event(&mut self) -> Option<Event> {
        loop {
            match self.node.as_mut()?.poll_event()? {
                // A node that cares has asked about that worker, and so has a link.
                Event::Send { to, message: Message::Gone { .. }, .. }
                    if !self.links.contains_key(&to) => {}
                Event::Send { to, view, message } => self.transmit(to, view, Some(message)),
                event => return Some(event),
            }
        }
    }

    pub(super) fn collect_node_events(&mut self) {
        while let Some(event) = self.next_node_event() {
            self.events.push_back(HostEvent::Node(event));
        }
    }

    fn acknowledge(&mut self, peer: NodeId) {
        self.transmit(peer, self.view_number(), None);
    }

    /// Such a message waits for no view. But it may stand in for an acknowledgement, so it names one too.
    pub(super) fn tell_host(&mut self, peer: NodeId, message: Message) {
        self.transmit(peer, self.view_number(), Some(message));
    }

    fn view_number(&self) -> u64 {
        self.node.as_ref().map_or(0, |node| node.view().number)
    }

    fn transmit(&mut self, to: NodeId, view: u64, message: Option<Message>) {
        let is_cargo = match &message {
            Some(Message::Parcel(_) | Message::Ahead(..) | Message::Short(_)) => true,
            Some(Message::Relay(relay)) => !relay.parcels().is_empty(),
            _ => false,
        };
        let is_body = matches!(&message, Some(Message::OfferBody { .. }));
        let link = self.links.get_or_default(to);
        let mut must_hail = false;
        if let (Some(Message::Parcel(parcel)), Some(node)) = (&message, &self.node)
            && node.is_half_full()
        {
            let is_own = |value| {
                node.view()
                    .group_of(value)
                    .is_some_and(|it| it.is_open && it.owner == Some(node.id()))
            };
            let (number, capacity) = (link.sent() + 1, self.settings.capacity);
            must_hail = link.pinned.note(number, &parcel.handles, capacity, is_own);
        }
        let length = link.push(view, message);
        if !is_cargo {
            self.bookkeeping.messages += 1;
            self.bookkeeping.bytes += length as u64;
        }
        if let (true, Some(node)) = (link.is_full(), &mut self.node) {
            node.set_link_full(to, true);
            // If the peer is silent, its senders need a deputy soon.
            if is_cargo {
                self.ask_to_answer(to);
            }
        }
        self.written_to.insert(to);
        self.next_look.get_or_insert(self.now + LOOK_EVERY);
        // A peer that is well answers at once, so the senders don't wait for its next window.
        if must_hail {
            self.transmit(to, view, Some(Message::Hail));
        }
        if is_body {
            self.review_bodies_for(to);
        }
    }

    fn note_relief(&mut self, peer: NodeId, was_full: bool) {
        if let (true, Some(node)) = (was_full, &mut self.node) {
            node.set_link_full(peer, self.links[&peer].is_full());
        }
    }

    /// Rule 4: a message waits until this node has caught up with its sender's view.
    pub(super) fn handle_incoming(&mut self, from: NodeId) {
        let (Some(node), Some(link)) = (&mut self.node, self.links.get_mut(&from)) else { return };
        while let Some((view, message)) = link.incoming.pop_front() {
            if self.table.as_ref().is_some_and(|table| table.has_lost_view(view)) {
                continue;
            }
            if let Err(message) = node.receive(from, view, message) {
                link.incoming.push_front((view, message));
                return self.catch_up();
            }
        }
        link.incoming.shrink_to(1);
    }

    /// These go ahead of the messages that are waiting for a view.
    fn handle_host_message(&mut self, from: NodeId) {
        if self.settings.has(Flaw::ProbeBack)
            && let Some((_, Message::Probe)) =
                self.links.get(&from).and_then(|it| it.incoming.back())
        {
            self.tell_host(from, Message::Probe);
        }
        let Some(link) = self.links.get_mut(&from) else { return };
        match link.incoming.back().map(|(_, message)| message) {
            Some(Message::Probe | Message::AnswerNow) => {}
            Some(Message::Aside(_) | Message::Ahead(..) | Message::Short(_)) => {}
            Some(Message::Relay(relay)) => {
                if let Relay::Receipt { to, token, serial } = **relay {
                    link.incoming.pop_back();
                    self.on_receipt(from, to, token, serial);
                }
                return;
            }
            _ => return,
        }
        self.events.extend(match link.incoming.pop_back() {
            Some((_, Message::Aside(bytes))) => Some(HostEvent::Aside(from, bytes)),
            Some((_, Message::Ahead(value, bytes))) => Some(HostEvent::Ahead(value, bytes)),
            Some((_, Message::Short(short))) => Some(HostEvent::Short(from, short)),
            _ => None,
        });
    }

    pub(super) fn take_turn(&mut self) {
        self.turns_left = self.turns_left.saturating_sub(1);
        self.turn = (self.turn + 1) % TURNS;
        self.events.shrink_to(QUEUE_KEPT);
        let Some(node) = &mut self.node else { return };
        node.shrink_queues();
        let (turn, is_last) = (self.turn, self.turns_left == 0);
        let has_turn = |peer: NodeId| peer.0 % TURNS == turn;
        node.flush_where(has_turn);
        self.collect_node_events();
        // The last turn before a rest leaves no peer waiting.
        let due = self.links.keys().copied().filter(|peer| is_last || has_turn(*peer));
        for peer in Vec::from_iter(due) {
            if self.links.get(&peer).is_some_and(Link::owes_acknowledgement) {
                self.acknowledge(peer);
            }
        }
    }
}
