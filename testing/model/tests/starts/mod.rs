//! Where a search begins. Node 1 owns the first value, and node 2 backs it up.

use moorings_model::{Cluster, Op, Step};
use moorings_protocol::{NodeId, Outcome, Settings, TicketKind};

#[derive(Clone, Copy, Debug)]
pub enum Start {
    /// Among so many nodes, this one's worker is the only holder.
    Held { nodes: usize, by: usize },
    /// Node 3's worker is the only holder, and there is a second worker on that node.
    HeldBesideNeighbour,
    /// Nothing is stored. Node 1 can put with node 2 or node 3 as its backup.
    Empty,
    /// Nothing is stored, among so many nodes. Node 1 can put only with node 2 as its backup.
    OneGroup { nodes: usize },
    /// Nothing is stored, and the only group is one that node 1 has just opened with node 3, without the log.
    JustOpened { nodes: usize },
    /// Among three, only an open ticket holds a value of that group. Node 2 has not heard of it.
    UnrecordedTicket,
    /// Like `OneGroup` among three, and node 1 has an aimed group with node 3 too.
    AimedGroup,
    /// Node 1 holds a value that it aimed at node 3, which has yet to be told to expect it.
    Expected,
    /// Nothing is stored. Node 2 has been expelled, and node 3 is the newcomer in its place.
    EmptyInRepair,
    /// Among four nodes, node 3 holds. Both keepers have been expelled, and nobody has heard yet.
    Down,
    /// Nothing is stored. Node 2 is being drained, and node 3 is the newcomer in its place.
    EmptyInDrain,
    /// Among so many nodes, only an open ticket holds it.
    InOpenTicket { nodes: usize },
    /// Only an open ticket holds it, and a value that node 3 owns is inside it.
    NestInOpenTicket,
    /// The same among two nodes, each of which owns one of the values.
    Pair,
    /// Node 3 owns and holds an outer value, which has the first inside.
    Nest,
    /// Node 1 holds only a long body.
    Body,
    /// A message with the value and a long body has reached node 4, which has yet to pull that.
    BodyOnItsWay,
    /// So many nodes with every group that a real cluster would have. Node 1 holds.
    Unpruned { nodes: usize, copies: usize },
    /// Two values each have an open ticket. The last node holds the second too.
    Ticketed { nodes: usize, copies: usize },
    /// Nodes 1 to 3 keep it, and only an open ticket holds it. There are so many nodes.
    ThreeCopies { nodes: usize },
}

pub const AT_OWNER: Start = Start::Held { nodes: 3, by: 1 };
pub const AT_THIRD: Start = Start::Held { nodes: 3, by: 3 };
pub const AMONG_FOUR: Start = Start::Held { nodes: 4, by: 3 };
pub const IN_TICKET: Start = Start::InOpenTicket { nodes: 3 };

impl Start {
    pub fn cluster(self, settings: Settings) -> Cluster {
        let mut k = self.empty_cluster(settings);
        let workers @ [first, second, third, fourth, ..] = k.workers::<6>();
        let inner = match self {
            Self::Empty | Self::OneGroup { .. } => return k,
            Self::JustOpened { .. } | Self::UnrecordedTicket => {
                k.step(Step::OpenGroup(first.node, third.node));
                if matches!(self, Self::JustOpened { .. }) {
                    return k;
                }
                None
            }
            Self::AimedGroup | Self::Expected => {
                k.begin(first, Op::PutTo(vec![third.node]));
                k.settle_without(third);
                let Some(Ok(Outcome::Handle(value))) = k.result(first) else { panic!("unsaved") };
                if matches!(self, Self::AimedGroup) {
                    k.drop(first, value);
                    k.assert_all_freed();
                    assert!(k.view().groups.values().any(|group| group.aim == Some(third.node)));
                }
                return k;
            }
            Self::EmptyInRepair => {
                k.expel(second);
                k.settle();
                k.grant(first, &Default::default());
                return k;
            }
            Self::EmptyInDrain => {
                k.step(Step::Drain(second.node));
                k.settle();
                k.grant(first, &Default::default());
                return k;
            }
            Self::NestInOpenTicket => Some(k.put_for(third, first)),
            Self::Pair => Some(k.put_for(second, first)),
            _ => None,
        };
        let value = k.put(first, inner.as_slice());
        inner.into_iter().for_each(|inner| k.drop(first, inner));
        match self {
            Self::Held { by: 1, .. }
            | Self::Unpruned { .. }
            | Self::Empty
            | Self::OneGroup { .. }
            | Self::JustOpened { .. }
            | Self::AimedGroup
            | Self::Expected
            | Self::EmptyInRepair
            | Self::EmptyInDrain => {}
            Self::Held { by, .. } => k.pass(first, workers[by - 1], value),
            Self::Down => {
                k.pass(first, third, value);
                k.settle();
                [first, second].into_iter().for_each(|keeper| k.expel(keeper));
                return k;
            }
            Self::HeldBesideNeighbour => {
                k.add_worker(NodeId(3));
                k.pass(first, third, value);
            }
            Self::InOpenTicket { .. }
            | Self::UnrecordedTicket
            | Self::NestInOpenTicket
            | Self::Pair
            | Self::ThreeCopies { .. } => {
                k.make_ticket(first, TicketKind::Open, value);
                k.drop(first, value);
            }
            Self::Ticketed { nodes, .. } => {
                let shared = k.put(first, &[]);
                k.make_ticket(first, TicketKind::Open, value);
                k.make_ticket(first, TicketKind::Open, shared);
                k.drop(first, value);
                k.pass(first, workers[nodes - 1], shared);
            }
            Self::Nest => {
                k.pass(first, third, value);
                k.settle();
                k.put(third, &[value]);
                k.drop(third, value);
            }
            Self::Body => {
                k.drop(first, value);
                k.wrap(first, third);
            }
            Self::BodyOnItsWay => {
                let body = k.wrap(first, fourth);
                k.begin(first, Op::Send(fourth, vec![value, body]));
                [value, body].into_iter().for_each(|handle| k.drop(first, handle));
                k.deliver(first, fourth);
                return k;
            }
        }
        k.settle();
        k
    }

    fn empty_cluster(self, settings: Settings) -> Cluster {
        match self {
            Self::Ticketed { nodes, copies: 1 } => Cluster::lean(nodes, &[[1]], settings),
            Self::Held { nodes, .. }
            | Self::OneGroup { nodes }
            | Self::InOpenTicket { nodes }
            | Self::Ticketed { nodes, copies: 2 } => Cluster::lean(nodes, &[[1, 2]], settings),
            Self::ThreeCopies { nodes } | Self::Ticketed { nodes, .. } => {
                Cluster::lean(nodes, &[[1, 2, 3]], settings)
            }
            Self::HeldBesideNeighbour
            | Self::AimedGroup
            | Self::Expected
            | Self::EmptyInRepair
            | Self::Body
            | Self::EmptyInDrain => Cluster::lean(3, &[[1, 2]], settings),
            Self::JustOpened { nodes } => Cluster::lean::<2>(nodes, &[], settings),
            Self::UnrecordedTicket => Cluster::lean::<2>(3, &[], settings),
            Self::Empty => Cluster::lean(3, &[[1, 2], [1, 3]], settings),
            Self::Nest | Self::NestInOpenTicket => Cluster::lean(3, &[[1, 2], [3, 2]], settings),
            Self::Pair => Cluster::lean(2, &[[1, 2], [2, 1]], settings),
            Self::BodyOnItsWay | Self::Down => Cluster::lean(4, &[[1, 2]], settings),
            Self::Unpruned { nodes, copies } => {
                Cluster::new(nodes, Settings { copies, ..settings })
            }
        }
    }
}
