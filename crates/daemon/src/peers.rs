//! From the protocol's ids to the transport's addresses.

use moorings_protocol::{Host, NodeId};
use moorings_transport::Peer;

/// Those of these nodes that are members.
pub fn among(nodes: &[NodeId], host: &Host) -> Vec<Peer> {
    let member = |node| host.node()?.view().members.get(&node);
    let peer = |&node| Some(Peer { node, address: member(node)?.profile.address.clone() });
    nodes.iter().filter_map(peer).collect()
}
