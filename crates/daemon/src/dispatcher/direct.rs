//! Messages that go straight between workers.

use std::net::SocketAddr;

use moorings_ipc::{Direct, Failure, FailureKind, Notice, Outcome};
use moorings_protocol::{DoorNews, Misuse, NodeId, WorkerId};

use super::Dispatcher;

impl Dispatcher {
    #[inline]
    pub(super) fn on_direct(&mut self, worker: WorkerId, request: Direct) -> Result<(), Misuse> {
        let Some(node) = self.host.node_mut() else { return Ok(()) };
        match request {
            Direct::Copy { to, number, handles, body, may_wait } => {
                self.workers.tally.handoffs += handles.len() as u64;
                node.send_copy(worker, (to, number), handles, body.into(), may_wait)?;
            }
            Direct::Took { sender, number, handles } => {
                match node.take_direct(worker, (sender, number), &handles)? {
                    true => self.workers.tally.direct_messages += 1,
                    false => *self.workers.last_refused(worker)? = Some((sender, number)),
                }
            }
            Direct::DidItCount { sender, number, call } => {
                let answer = match *self.workers.last_refused(worker)? == Some((sender, number)) {
                    true => Err(Failure::new(FailureKind::PeerGone, "its host was expelled")),
                    false => Ok(Outcome::Nothing),
                };
                self.workers.notify(worker, &Notice::Done(call, answer));
            }
            Direct::Read { sender, number } => node.read_copy(worker, (sender, number)),
            Direct::Door(port) => node.set_door(worker, port),
            Direct::Hurry(peer) => node.hurry_copies(peer),
        }
        Ok(())
    }

    pub(super) fn on_door_news(&mut self, peer: NodeId, news: DoorNews) {
        let Some(node) = self.host.node() else { return };
        // A name has been looked up by whichever end dialled.
        let given = node.view().profile_of(peer).and_then(|it| it.address.parse().ok());
        let ip = given.or_else(|| self.links.far_end(peer)).as_ref().map(SocketAddr::ip);
        self.workers.doors.on_news(node, peer, ip, news);
    }
}
