//! From the protocol's ids to the transport's addresses.

pub mod dial_backs;
pub mod links;
pub mod redials;
pub mod short_values;
pub mod slow_peers;

use std::collections::BTreeSet;

use moorings_protocol::{Host, NodeId, View};
use moorings_transport::{Lane, Peer, Transport};

/// The peers to have a bulk connection to before it is needed. Puts, take-overs and repairs pull from a group's
/// other keepers, and must not wait for a handshake. Beyond a mesh, any other is dialled by the first fetch from it.
pub fn worth_warming(view: &View, me: NodeId, host: &Host) -> BTreeSet<NodeId> {
    let mut peers: BTreeSet<_> = match host.is_mesh(view) {
        true => view.members.keys().copied().collect(),
        false => view.groups.values().filter(|it| it.names(me)).flat_map(|it| it.named()).collect(),
    };
    peers.remove(&me);
    peers
}

/// Those of these nodes that are members.
pub fn among(nodes: &[NodeId], host: &Host) -> Vec<Peer> {
    let member = |node| host.node()?.view().members.get(&node);
    let peer = |&node| Some(Peer { node, address: member(node)?.profile.address.clone() });
    nodes.iter().filter_map(peer).collect()
}

/// For a pull that can't dial its source. Not of one that is unheard, on whose link the requests would
/// only pile up.
pub fn ask_to_dial(host: &mut Host, source: NodeId, lane: Lane) {
    let is_member = host.node().is_some_and(|node| node.view().members.contains_key(&source));
    if is_member && !host.health().unheard.contains(&source) {
        host.send_aside(source, postcard::to_stdvec(&lane).expect("a lane is plain data"));
    }
}

pub fn dial_as_asked(host: &Host, transport: &Transport, puller: NodeId, request: &[u8]) {
    if let Some((puller, lane)) =
        among(&[puller], host).pop().zip(postcard::from_bytes(request).ok())
    {
        transport.dial_puller(puller, lane);
    }
}
