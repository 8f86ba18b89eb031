//! The model checks. `journal/model-checking.md` has their state counts, and what they leave out.
//!
//! Each has small bounds, which always run, and large ones, which run on 16 cores or more. The
//! largest run only when asked for: `cargo test -p moorings-model -- --ignored`.

use std::{io::Write, sync::Mutex};

use moorings_model::{
    Budget, Cluster, Exploration, Kind, LeaseFaults, Leases, Links, Report, Step, search, settings,
    wander,
};
use moorings_protocol::{Flaw, NodeId, Settings, TicketKind};

/// Where a search begins. Node 1 owns the first value, and node 2 backs it up.
#[derive(Clone, Copy, Debug)]
enum Start {
    /// Among so many nodes, this one's worker is the only holder.
    Held { nodes: usize, by: usize },
    /// Node 3's worker is the only holder, and there is a second worker on that node.
    HeldBesideNeighbour,
    /// Nothing is stored. Node 1 can put with node 2 or node 3 as its backup.
    Empty,
    /// Only an open ticket holds it. There are three nodes.
    InOpenTicket,
    /// The same among two nodes.
    InOpenTicketOfTwo,
    /// Only an open ticket holds it, and it alone holds a value that node 3 owns.
    NestInOpenTicket,
    /// The same among two nodes, so nobody is a witness. Others have joined, and nobody has heard yet.
    GrowingPair { joins: usize, drains: bool },
    /// Node 3 owns and holds an outer value, which alone holds the first.
    Nest,
    /// The same, and node 3's handle is carried.
    CarriedNest,
    /// Node 4 holds a listed handle, and a carried one has reached it ahead of its bytes.
    CarriedOnItsWay,
    /// Among so many nodes, node 4 holds. This keeper has been expelled, and nobody has heard yet.
    Bereaved { nodes: usize, lost: u32 },
    /// So many nodes with every group that a real cluster would have. Node 1 holds.
    Unpruned { nodes: usize, backups: bool },
    /// Among so many nodes, two values each have an open ticket. The last node holds the second too.
    Ticketed { nodes: usize, backups: bool },
}

const AT_OWNER: Start = Start::Held { nodes: 3, by: 1 };
const AT_THIRD: Start = Start::Held { nodes: 3, by: 3 };
const PAIR: Start = Start::GrowingPair { joins: 0, drains: false };
const AMONG_FOUR: Start = Start::Held { nodes: 4, by: 3 };

impl Start {
    fn cluster(self, settings: Settings) -> Cluster {
        let mut k = match self {
            Self::Held { nodes, .. } => Cluster::lean(nodes, &[[1, 2]], settings),
            Self::HeldBesideNeighbour | Self::InOpenTicket => Cluster::lean(3, &[[1, 2]], settings),
            Self::Bereaved { nodes, lost } => {
                let mut k = Self::Held { nodes, by: 4 }.cluster(settings);
                k.step(Step::Expel(NodeId(lost)));
                return k;
            }
            Self::Ticketed { nodes, backups } => return ticketed(nodes, backups, settings),
            Self::Empty => return Cluster::lean(3, &[[1, 2], [1, 3]], settings),
            Self::Nest | Self::CarriedNest => Cluster::lean(3, &[[1, 2], [3, 2]], settings),
            Self::InOpenTicketOfTwo => Cluster::lean(2, &[[1, 2]], settings),
            Self::NestInOpenTicket => Cluster::lean(3, &[[1, 2], [3, 2]], settings),
            Self::GrowingPair { .. } => Cluster::lean(2, &[[1, 2], [2, 1]], settings),
            Self::CarriedOnItsWay => Cluster::lean(4, &[[1, 2]], settings),
            Self::Unpruned { nodes, backups } => {
                Cluster::new(nodes, Settings { backups, ..settings })
            }
        };
        let workers @ [first, second, third, fourth] = k.workers();
        let inner = match self {
            Self::NestInOpenTicket => Some(k.put_for(third, first)),
            Self::GrowingPair { .. } => Some(k.put_for(second, first)),
            _ => None,
        };
        let value = k.put(first, inner.as_slice());
        inner.into_iter().for_each(|inner| k.drop(first, inner));
        match self {
            Self::Held { by: 1, .. }
            | Self::Unpruned { .. }
            | Self::Empty
            | Self::Ticketed { .. }
            | Self::Bereaved { .. } => {}
            Self::Held { by, .. } => k.pass(first, workers[by - 1], value),
            Self::HeldBesideNeighbour => {
                k.add_worker(NodeId(3));
                k.pass(first, third, value);
            }
            Self::InOpenTicket | Self::InOpenTicketOfTwo | Self::NestInOpenTicket => {
                k.make_ticket(first, TicketKind::Open, value);
                k.drop(first, value);
            }
            Self::GrowingPair { joins, drains } => {
                k.make_ticket(first, TicketKind::Open, value);
                k.drop(first, value);
                k.settle();
                (0..joins).for_each(|_| k.step(Step::Join));
                drains.then(|| k.step(Step::Drain(first.node)));
                return k;
            }
            Self::Nest | Self::CarriedNest => {
                k.pass(first, third, value);
                k.settle();
                let outer = k.put(third, &[value]);
                k.drop(third, value);
                if matches!(self, Self::CarriedNest) {
                    k.carry(third, outer);
                }
            }
            Self::CarriedOnItsWay => {
                k.send(first, fourth, value);
                k.settle();
                let carried = k.carry(first, value);
                k.pass(first, fourth, carried);
                k.deliver(first, fourth);
                return k;
            }
        }
        k.settle();
        k
    }
}

fn ticketed(nodes: usize, backups: bool, settings: Settings) -> Cluster {
    let mut k = match backups {
        true => Cluster::lean(nodes, &[[1, 2]], settings),
        false => Cluster::new(nodes, Settings { backups, ..settings }),
    };
    let workers @ [first, ..] = k.workers::<5>();
    let [alone, shared] = [(); 2].map(|()| k.put(first, &[]));
    k.make_ticket(first, TicketKind::Open, alone);
    k.make_ticket(first, TicketKind::Open, shared);
    k.drop(first, alone);
    k.pass(first, workers[nodes - 1], shared);
    k.settle();
    k
}

/// A model with its bounds, in words and as a search that can be given a flaw.
struct Check(&'static str, fn(Option<Flaw>) -> Report);

macro_rules! nodes {
    ($start:expr, $($field:ident: $value:expr),*) => {
        Check(stringify!($start, $($field: $value),*), |flaw| {
            let budget = Budget { $($field: $value,)* ..Budget::default() };
            search(Exploration::new($start.cluster(settings(flaw)), budget))
        })
    };
}

/// So many random walks, where a search would never end.
macro_rules! walks {
    ($count:expr, $start:expr, $($field:ident: $value:expr),*) => {
        Check(stringify!($count walks, $start, $($field: $value),*), |flaw| {
            let mut budget = Budget::default();
            $(budget.$field = $value;)*
            wander(&Exploration::new($start.cluster(settings(flaw)), budget), 0..$count)
        })
    };
}

macro_rules! links {
    (sends: $sends:expr, breaks: $breaks:expr, half_writes: $halves:expr) => {
        Check(stringify!(sends: $sends, breaks: $breaks, half_writes: $halves), |flaw| {
            search(Links::new($sends, $breaks, $halves, flaw))
        })
    };
}

macro_rules! leases {
    ($start:ident($hosts:expr), $($field:ident: $value:expr),*) => {
        Check(stringify!($start($hosts), $($field: $value),*), |flaw| {
            search(Leases::$start($hosts, LeaseFaults { $($field: $value,)* ..Default::default() }, flaw))
        })
    };
}

impl Check {
    fn run(&self, part: &str, flaw: Option<Flaw>) -> Report {
        // One search takes every core.
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock();
        let report = self.1(flaw);
        let bounds = self.0.split_whitespace().collect::<Vec<_>>().join(" ").replace(" :", ":");
        let summary = report.to_string();
        // Not `eprintln!`, which is hidden for a test that passes.
        let _ =
            writeln!(std::io::stderr(), "{part} | {bounds} | {}", summary.lines().next().unwrap());
        report
    }
}

fn pass(part: &str, checks: &[Check]) {
    for check in checks {
        let report = check.run(part, None);
        assert!(report.counter_example.is_none(), "{}: {report}", check.0);
        assert!(report.states_at_rest > 0, "{} never comes to rest", check.0);
    }
}

/// Adds a line to the list that `make test` ends with.
fn leave_out(part: &str, checks: &[Check]) {
    if let Some(path) = std::env::var_os("LEFT_OUT").filter(|_| !checks.is_empty()) {
        let line = format!("the larger model checks of {part}: they need 16 cores\n");
        let mut list = std::fs::File::options().create(true).append(true).open(path).unwrap();
        list.write_all(line.as_bytes()).unwrap();
    }
}

/// One module for each part. A flaw must be caught by the very check that the real code passes.
macro_rules! part {
    ($part:ident {
        small: [$($small:expr $(=> { $($test:ident: $flaw:ident;)+ })?),+ $(,)?],
        large: [$($large:expr),* $(,)?],
        largest: [$($largest:expr),* $(,)?] $(,)?
    }) => {
        mod $part {
            use super::*;

            #[test]
            fn keeps_the_promises() {
                pass(stringify!($part), &[$($small),+]);
                if moorings_model::threads() >= 16 {
                    pass(stringify!($part), &[$($large),*]);
                } else {
                    leave_out(stringify!($part), &[$($large),*]);
                }
            }

            #[test]
            #[ignore = "takes minutes"]
            fn keeps_them_within_the_largest_bounds() {
                pass(stringify!($part), &[$($largest),*]);
            }

            $(catches!($small; $($($test: $flaw;)+)?);)+
        }
    };
}

macro_rules! catches {
    ($check:expr; $($test:ident: $flaw:ident;)*) => {$(
        #[test]
        #[cfg(debug_assertions)]
        fn $test() {
            let report = $check.run(stringify!($flaw), Some(Flaw::$flaw));
            println!("{report}");
            assert!(report.counter_example.is_some(), "the flaw goes unnoticed");
        }
    )*};
}

part!(six_rules {
    small: [
        nodes!(Start::HeldBesideNeighbour, sends: 2, exits: 1) => {
            rule_1_is_needed: SplitBatch;
            a_dead_worker_must_let_go: DeadWorkerHolds;
        },
        nodes!(AT_OWNER, sends: 2, expulsions: 1) => {
            rule_2_is_needed: NoHoldInTransit;
            rule_3_is_needed: CoverOnArrival;
            rule_4_must_cut_off: NoCutOff;
            rule_4_must_catch_up: NoCatchUp;
            rule_5_is_needed: NoStandIn;
            rule_6_must_wait_to_strike: NoBarrier;
            rule_6_must_wait_to_free: FreeWhileRebuilding;
        },
        nodes!(AT_THIRD, sends: 2, expulsions: 1),
        nodes!(AT_OWNER, sends: 1, fetches: 1, expulsions: 2),
    ],
    large: [
        nodes!(AT_OWNER, sends: 3, expulsions: 1),
        nodes!(AT_OWNER, sends: 2, expulsions: 2),
        nodes!(AMONG_FOUR, sends: 2, expulsions: 1),
        nodes!(AMONG_FOUR, sends: 1, expulsions: 2),
    ],
    largest: [nodes!(AT_OWNER, sends: 3, expulsions: 2)],
});

part!(addressed_tickets {
    small: [
        nodes!(AT_OWNER, tickets: 1, loads: 1, cancels: 1, expulsions: 1),
        nodes!(AT_THIRD, tickets: 1, loads: 2, exits: 1),
    ],
    large: [
        nodes!(AT_OWNER, tickets: 1, loads: 2, expulsions: 1),
        nodes!(AT_THIRD, tickets: 1, loads: 1, sends: 1, expulsions: 1),
    ],
    largest: [nodes!(AT_THIRD, tickets: 1, loads: 2, cancels: 1, expulsions: 1)],
});

part!(open_and_reusable_tickets {
    small: [
        nodes!(AT_OWNER, ticket_kind: Kind::Open, tickets: 1, loads: 2, expulsions: 1) => {
            a_ticket_must_reach_the_backup: TicketWithoutBackup;
            a_loader_must_be_listed_first: SpendBeforeListed;
        },
        nodes!(AT_THIRD, ticket_kind: Kind::Open, tickets: 1, loads: 1, exits: 1, expulsions: 1),
        nodes!(Start::InOpenTicket, loads: 2, abandons: 1, expulsions: 1),
        nodes!(AT_THIRD, ticket_kind: Kind::Open, tickets: 1, abandons: 1, expulsions: 1),
        nodes!(AT_OWNER, ticket_kind: Kind::OpenWithTtl, tickets: 1, loads: 1, early_timers: 2,
            expulsions: 1),
        nodes!(AT_THIRD, ticket_kind: Kind::Reusable, tickets: 1, loads: 1, exits: 1, expulsions: 1),
    ],
    large: [
        nodes!(AT_THIRD, ticket_kind: Kind::Open, tickets: 1, loads: 2, expulsions: 2),
        nodes!(AT_THIRD, ticket_kind: Kind::Open, tickets: 1, loads: 1, cancels: 1, expulsions: 1),
        nodes!(AT_THIRD, ticket_kind: Kind::Reusable, tickets: 1, loads: 2, cancels: 1, expulsions: 1),
    ],
    largest: [
        nodes!(AT_OWNER, ticket_kind: Kind::Open, tickets: 1, loads: 2, cancels: 1, exits: 1,
            expulsions: 1),
    ],
});

part!(handles_inside_values {
    small: [
        nodes!(AT_OWNER, puts: 1, sends: 1) => {
            a_value_must_hold_its_contents: ContentsNotHeld;
        },
        nodes!(Start::Nest, fetches: 1, sends: 1),
        nodes!(Start::Nest, fetches: 1, expulsions: 1),
    ],
    large: [
        nodes!(Start::Nest, fetches: 1, sends: 1, expulsions: 1),
        nodes!(AT_OWNER, puts: 1, sends: 1, expulsions: 1),
        nodes!(Start::Nest, fetches: 1, expulsions: 2),
    ],
    largest: [nodes!(Start::Nest, fetches: 1, sends: 1, expulsions: 2)],
});

part!(carried_handles {
    small: [
        nodes!(AT_OWNER, carries: 1, sends: 1, fetches: 1, expulsions: 2) => {
            the_bytes_must_arrive_first: CarriedWithoutBytes;
        },
        nodes!(Start::CarriedNest, sends: 1, puts: 1),
        nodes!(Start::CarriedNest, sends: 1, expulsions: 1),
        nodes!(AT_THIRD, fetches: 1, carries: 1, sends: 1, evictions: 1, exits: 1),
    ],
    large: [
        nodes!(AT_OWNER, carries: 1, sends: 2, expulsions: 1),
        nodes!(AT_OWNER, carries: 1, sends: 1, puts: 1, expulsions: 1),
        nodes!(AT_OWNER, carries: 1, tickets: 1, loads: 2, expulsions: 1),
        nodes!(Start::CarriedOnItsWay, fetches: 1, expulsions: 2),
    ],
    largest: [nodes!(AT_OWNER, carries: 1, sends: 2, fetches: 1, exits: 1, expulsions: 1)],
});

part!(puts_and_backups {
    small: [
        nodes!(Start::Empty, puts: 1, early_timers: 1, full_stores: 1, abandons: 1, expulsions: 1) => {
            a_put_must_wait_for_its_backup: SavedWithoutBackup;
        },
        nodes!(Start::Empty, puts: 1, sends: 1, expulsions: 2),
        nodes!(AT_OWNER, drains: 1, tidying: true) => {
            a_backup_must_reconcile: NoReconcile;
        },
    ],
    large: [
        nodes!(Start::Empty, puts: 1, early_timers: 1, sends: 1, fetches: 1, expulsions: 2),
        nodes!(Start::Empty, puts: 2, early_timers: 1, exits: 1, expulsions: 1),
    ],
    largest: [nodes!(Start::Empty, puts: 1, early_timers: 1, drains: 1, tidying: true)],
});

part!(both_keepers_cut_off {
    small: [
        nodes!(AT_THIRD, expulsions: 2, returns: 1) => {
            a_returning_node_must_offer: NoOffer;
        },
        walks!(5_000, AT_THIRD, expulsions: 2, returns: 1, fetches: 2) => {
            a_value_that_has_returned_is_not_lost: LostTooSoon;
        },
        nodes!(Start::Nest, sends: 1, expulsions: 2) => {
            a_container_must_have_a_witness: NoWitness;
        },
        nodes!(Start::InOpenTicket, expulsions: 2, returns: 1) => {
            open_tickets_must_come_back: NoTicketsBack;
        },
        nodes!(Start::NestInOpenTicket, expulsions: 2, returns: 1) => {
            an_open_ticket_must_have_a_witness: NoTicketWitness;
        },
        nodes!(Start::InOpenTicketOfTwo, expulsions: 2, returns: 1, cancels: 1, tidying: true) => {
            a_lone_owner_must_record_what_ends: EndNotRecorded;
        },
    ],
    large: [
        nodes!(AT_THIRD, expulsions: 2, returns: 1, fetches: 1, early_timers: 1),
        nodes!(AT_THIRD, expulsions: 2, returns: 1, tidying: true),
        nodes!(AT_THIRD, expulsions: 2, returns: 2),
        nodes!(Start::NestInOpenTicket, expulsions: 2, cancels: 1),
        nodes!(AT_THIRD, expulsions: 2, returns: 1, ticket_kind: Kind::Open, tickets: 1),
    ],
    largest: [nodes!(Start::InOpenTicket, expulsions: 2, returns: 1, loads: 1), nodes!(Start::Nest, expulsions: 2, returns: 1)],
});

part!(joins_and_drains {
    small: [
        nodes!(AT_THIRD, drains: 1, tidying: true, expulsions: 1) => {
            a_drain_must_wait_for_its_copies: DrainEarly;
        },
        nodes!(Start::Held { nodes: 2, by: 1 }, joins: 1, sends: 1, expulsions: 1),
        nodes!(Start::Unpruned { nodes: 2, backups: false }, drains: 1, tidying: true, sends: 1, fetches: 1),
    ],
    large: [
        nodes!(AT_THIRD, drains: 1, tidying: true, sends: 1),
        nodes!(AT_THIRD, drains: 1, tidying: true, ticket_kind: Kind::Open, tickets: 1, loads: 1),
        nodes!(Start::Empty, puts: 1, drains: 1, tidying: true),
        nodes!(Start::Held { nodes: 2, by: 1 }, joins: 1, drains: 1, tidying: true, expulsions: 1),
        nodes!(AT_OWNER, joins: 1, sends: 1, expulsions: 1),
        nodes!(Start::Unpruned { nodes: 2, backups: true }, joins: 1, sends: 1, expulsions: 1),
    ],
    largest: [nodes!(AT_THIRD, drains: 1, tidying: true, sends: 1, expulsions: 1)],
});

part!(links_that_resume {
    small: [
        links!(sends: [2, 1], breaks: 1, half_writes: 1) => {
            a_frame_must_be_kept_until_acknowledged: ForgetWhenSent;
            a_repeat_must_be_dropped: AcceptDuplicates;
        },
    ],
    large: [links!(sends: [2, 1], breaks: 2, half_writes: 0), links!(sends: [2, 0], breaks: 3, half_writes: 1)],
    largest: [links!(sends: [2, 1], breaks: 2, half_writes: 1)],
});

part!(membership_and_silence {
    small: [
        leases!(joined(2), ticks: 15, pauses: 1, pauses_before: 2),
        leases!(joined(2), ticks: 14, outages: 1) => {
            an_outage_must_not_count: CountOwnPause;
        },
        leases!(joined(3), ticks: 14, pauses: 2, pauses_before: 2, in_turn: true) => {
            a_minority_must_not_expel: ExpelInMinority;
        },
        leases!(joined(2), ticks: 3, rollback: true),
        leases!(founding(2), ticks: 1, late_swaps: 1),
    ],
    large: [
        leases!(joined(3), ticks: 14, pauses: 1, pauses_before: 2, outages: 1, in_turn: true),
        leases!(joined(2), ticks: 14, pauses: 1, pauses_before: 2, rollback: true, in_turn: true),
        leases!(joined(2), ticks: 14, pauses: 1, pauses_before: 2, late_swaps: 1),
        leases!(founding(3), ticks: 1),
        leases!(founding(2), ticks: 12, pauses: 1, pauses_before: 1, late_swaps: 1),
    ],
    largest: [leases!(joined(3), ticks: 14, pauses: 1, pauses_before: 2)],
});

part!(a_pair_that_grows {
    small: [
        nodes!(Start::GrowingPair { joins: 1, drains: false }, expulsions: 2) => {
            a_new_keeper_must_be_briefed: NoBriefing;
        },
    ],
    large: [walks!(100_000, Start::GrowingPair { joins: 2, drains: true }, expulsions: 2)],
    largest: [walks!(1_000_000, Start::GrowingPair { joins: 2, drains: true }, expulsions: 2, returns: 2)],
});

/// Everything at once, with two hosts lost unless the bounds go on to say otherwise.
macro_rules! everything {
    ($count:expr, $start:expr, $make:ident $(, $field:ident: $value:expr)*) => {
        walks!($count, $start, ticket_kind: Kind::$make, tickets: 2, loads: 3, cancels: 1, sends: 4,
            fetches: 3, carries: 2, puts: 2, abandons: 1, exits: 1, evictions: 1, full_stores: 1,
            early_timers: 2, joins: 2, drains: 1, tidying: true, expulsions: 2, returns: 2
            $(, $field: $value)*)
    };
}

part!(everything_at_random {
    small: [
        everything!(3_000, Start::Nest, Open) => {
            a_walk_finds_an_early_cover: CoverOnArrival;
            a_walk_finds_an_early_strike: NoBarrier;
        },
        walks!(10_000, AT_OWNER, sends: 4, expulsions: 1) => {
            a_walk_finds_a_missing_stand_in: NoStandIn;
        },
    ],
    large: [
        everything!(20_000, Start::Nest, Addressed),
        everything!(20_000, Start::Nest, Reusable),
        everything!(20_000, Start::Nest, OpenWithTtl),
        everything!(20_000, Start::NestInOpenTicket, Open),
        everything!(20_000, PAIR, Open),
        everything!(15_000, Start::CarriedNest, Addressed),
        everything!(15_000, PAIR, Open, drains: 2),
        everything!(5_000, Start::Unpruned { nodes: 4, backups: true }, Open),
        everything!(15_000, Start::Unpruned { nodes: 3, backups: false }, Open, expulsions: 1),
    ],
    largest: [
        everything!(500_000, Start::Nest, Addressed),
        everything!(500_000, Start::CarriedNest, Addressed),
        everything!(500_000, Start::Nest, Reusable),
        everything!(500_000, Start::Nest, OpenWithTtl),
        everything!(500_000, Start::NestInOpenTicket, Open),
        everything!(500_000, PAIR, Open),
        everything!(500_000, PAIR, Open, drains: 2),
    ],
});

/// So many hosts are lost and all return, while open tickets are made and ended.
macro_rules! losses {
    ($count:expr, $start:expr, $losses:expr $(, $field:ident: $value:expr)*) => {
        walks!($count, $start, expulsions: $losses, returns: $losses, ticket_kind: Kind::Open, tickets: 2,
            loads: 2, cancels: 1, sends: 2, fetches: 1, early_timers: 3, tidying: true,
            lasting_tickets: true $(, $field: $value)*)
    };
}

const fn ticketed_among(nodes: usize) -> Start {
    Start::Ticketed { nodes, backups: true }
}

part!(keepers_lost_in_turn {
    small: [
        losses!(3_000, Start::Ticketed { nodes: 3, backups: false }, 4, drains: 1) => {
            a_superseded_keeper_must_be_ignored: BelieveSuperseded;
            a_group_must_not_settle_early: SettleEarly;
            an_end_must_be_recorded: EndNotRecorded;
        },
    ],
    large: [
        losses!(4_000, ticketed_among(3), 6),
        losses!(4_000, ticketed_among(4), 4),
        losses!(2_000, ticketed_among(5), 6, passes_over: 2),
        losses!(2_000, ticketed_among(4), 4, drains: 2, joins: 1),
        losses!(2_000, Start::NestInOpenTicket, 4, joins: 1),
    ],
    largest: [
        losses!(200_000, ticketed_among(3), 6),
        losses!(200_000, ticketed_among(4), 4),
        losses!(100_000, ticketed_among(5), 6, passes_over: 2),
        losses!(100_000, ticketed_among(4), 4, drains: 2, joins: 1),
        losses!(100_000, Start::Ticketed { nodes: 3, backups: false }, 4, drains: 1),
        losses!(100_000, Start::NestInOpenTicket, 4, joins: 1),
    ],
});

part!(a_new_backup_that_is_passed_over {
    small: [
        nodes!(Start::Bereaved { nodes: 4, lost: 2 }, passes_over: 1, tidying: true, puts: 1) => {
            an_owner_must_stop_listening: HearPassedOver;
        },
        nodes!(Start::Bereaved { nodes: 4, lost: 1 }, passes_over: 1, tidying: true, expulsions: 1),
    ],
    large: [
        everything!(20_000, Start::Bereaved { nodes: 5, lost: 1 }, Open, passes_over: 3, expulsions: 1),
        everything!(20_000, Start::Nest, Open, passes_over: 3),
        everything!(20_000, Start::NestInOpenTicket, Open, passes_over: 3),
        everything!(20_000, PAIR, Open, passes_over: 3, joins: 3),
        everything!(5_000, Start::Unpruned { nodes: 5, backups: true }, Open, passes_over: 3),
    ],
    largest: [],
});
