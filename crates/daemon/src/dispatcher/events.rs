//! What the protocol asks for.

use std::{io, sync::Arc};

use moorings_ipc::{Delivery, Notice};
use moorings_protocol::{Event, HostEvent, NODE_ITSELF, Node, NodeId, Outcome, View, WorkerId};
use moorings_transport::Peer;
use tracing::{info, warn};

use super::Dispatcher;
use crate::peers;

impl Dispatcher {
    pub(super) fn on_event(&mut self, event: HostEvent) {
        match event {
            HostEvent::Node(event) => self.on_node_event(event),
            HostEvent::View(view) => self.on_view(view),
            HostEvent::LeaseUntil(until) => self.workers.set_lease(until + self.behind_at_read),
            HostEvent::Expelled => {
                if self.stop_at.is_some() {
                    self.stop_at = Some(self.now);
                } else {
                    warn!(
                        "this node was expelled, and its workers with it; it will join again as soon as it reaches half of the other hosts"
                    );
                }
                self.end_membership();
            }
            HostEvent::Retreated => {
                warn!(
                    "the cluster has gone on without views that this node had seen; it expels its workers, and will join again with its copies"
                );
                self.stop_at = self.stop_at.map(|_| self.now);
                self.end_membership();
            }
            HostEvent::Seek(view, members) => {
                let peer = |&node: &NodeId| {
                    let profile =
                        view.profile_of(node).expect("the view names all that are sought");
                    Peer { node, address: profile.address.clone() }
                };
                // The rest have answered, or are not renewing their leases.
                let rest = view.members.keys().filter(|node| !members.contains(node));
                let thirds: Vec<_> = rest.map(peer).collect();
                for node in &members {
                    self.transport.seek(view.cluster, peer(node), thirds.clone());
                }
            }
            HostEvent::Consult(addresses) => {
                addresses.into_iter().for_each(|address| self.transport.consult(address));
            }
            HostEvent::Aside(from, bytes) => {
                self.hearings.on_aside(from, &bytes, &mut self.host, &self.workers);
            }
            HostEvent::Mismatch(mismatch) => self.fail(mismatch),
        }
    }

    fn on_node_event(&mut self, event: Event) {
        match event {
            Event::Send { .. } => unreachable!("the host puts messages on its links"),
            Event::Deliver { receiver, sender, handles, body } => {
                self.workers.deliver(receiver, &Delivery::Message { sender, handles, body: &body });
            }
            Event::Exhausted { receiver, sender } => {
                self.workers.deliver(receiver, &Delivery::Exhausted(sender));
            }
            Event::Done { worker, call, result } if worker.index == NODE_ITSELF => {
                self.publish(|names, means| names.on_keepers(call, result.map(drop), means));
            }
            Event::Done { worker, call, result } => {
                let saved = if let Ok(Outcome::Handle(h)) = result { Some(h.value) } else { None };
                self.steering.on_done((worker, call), saved);
                self.call_handler().on_done((worker, call), result);
            }
            Event::Adopt { worker, call, value } => {
                self.call_handler().on_adopt((worker, call), value);
                // They are about to be told to keep it, and would then have to ask for it.
                let group = self.view.as_ref().and_then(|view| view.group_of(value));
                let followers = || group.into_iter().flat_map(|group| group.followers());
                for follower in followers() {
                    self.transport.send_ahead(value, follower);
                }
                let size = self.copies.blob(value).map_or(0, |blob| blob.len());
                self.steering.on_attempt((worker, call), value, size, followers());
            }
            Event::Pull { value, size, sources, purpose } => {
                self.copies.want(value, size, sources, purpose, &mut self.host);
            }
            Event::Discard(value) => self.copies.discard(value),
            Event::Withhold(value) => self.copies.withhold(value),
            Event::Serve(value) => self.copies.serve(value),
            Event::Trial(peer) => self.transport.try_receiver(peer),
            Event::Throttle { sender, receiver } => {
                self.workers.notify(sender, &Notice::Throttle(receiver))
            }
            Event::Resume { sender, receiver } => {
                self.workers.notify(sender, &Notice::Resume(receiver))
            }
            Event::Bounced { sender, receiver } => {
                self.workers.notify(sender, &Notice::Bounced(receiver));
                self.on_gone(receiver);
            }
            Event::Gone(worker) => self.on_gone(worker),
            Event::Claimed { name, worker, from } => {
                if let Some(from) = from {
                    self.workers.unname(from);
                    self.names.on_lost(from, true);
                    self.hearings.forget(from);
                }
                let others = self.workers.names().into_iter().filter(|own| own.1 != worker);
                self.names.doubt(others.filter(|own| *own.0 == *name).collect(), Some(worker));
                let is_remote =
                    |node: &Node| node.id() != worker.node && !self.names.is_gone(worker, node);
                if self.host.node().is_some_and(is_remote) {
                    self.hearings.on_claimed(&name, worker);
                }
                self.on_name_changed(&name, Some(worker));
            }
        }
    }

    pub(super) fn on_name_changed(&mut self, name: &str, holder: Option<WorkerId>) {
        for (watcher, other) in self.names.on_claimed(name, holder, self.now) {
            self.workers.notify(watcher, &Notice::NameInDoubt(other));
        }
    }

    fn on_gone(&mut self, worker: WorkerId) {
        self.hearings.forget(worker);
        for watcher in self.names.on_gone(worker) {
            self.workers.notify(watcher, &Notice::Gone(worker));
        }
    }

    fn on_view(&mut self, view: Arc<View>) {
        let Some(me) = self.host.node().map(|node| node.id()) else { return };
        let old = self.view.replace(view.clone());
        if old.is_none() {
            info!("joined cluster {} as {me}", view.cluster);
            self.transport.set_token(view.members[&me].profile.token);
            self.transport.set_identity(Some((view.cluster, me)));
            self.host.node_mut().into_iter().for_each(|node| self.copies.declare_files(node));
        }
        self.transport.set_view(view.number);
        self.address_book.note(&self.host);
        let was_member = |node: &NodeId| old.as_ref().is_some_and(|o| o.members.contains_key(node));
        let joined: Vec<_> = view.members.keys().copied().filter(|n| !was_member(n)).collect();
        for peer in peers::among(&joined, &self.host).into_iter().filter(|peer| peer.node != me) {
            self.links.forget_other_than(peer.node, view.members[&peer.node].profile.token);
            if let Some(node) = self.host.node_mut() {
                self.names.announce_to_newcomer(peer.node, node);
            }
            self.transport.warm(peer);
        }
        if let Some(old) = old.as_ref().filter(|old| old.departures() != view.departures()) {
            self.hearings.departures.note(old, &view);
            // One that has gone may have taken a name from a worker here, and its word of that is now void.
            self.names.doubt(self.workers.names(), None);
        }
        self.hearings.on_view(&view);
        let old_members = old.iter().flat_map(|old| old.members.keys().copied());
        for node in old_members.filter(|node| view.has_expelled(*node)) {
            info!("{node} has left or been expelled");
            self.transport.forget(node);
            self.links.forget(node);
            // One node is enough to tidy the registry.
            for worker in self.names.on_node_gone(node, view.members.keys().next() == Some(&me)) {
                self.on_gone(worker);
            }
        }
        self.next_chores = self.now;
    }

    pub(super) fn end_membership(&mut self) {
        self.view = None;
        self.transport.set_identity(None);
        self.links.forget_all();
        self.copies.stop_pulling();
        self.names.forget_all();
        self.publications.forget_all();
        self.hearings.forget_all();
        self.renewing.clear();
        self.workers.expel_all();
        self.calls.close_all();
    }

    /// Stops at once, without a word to the registry.
    pub(super) fn fail(&mut self, why: impl ToString) {
        self.end_membership();
        (self.stop_at, self.failure) = (Some(self.now), Some(io::Error::other(why.to_string())));
    }
}
