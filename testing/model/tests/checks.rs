//! The model checks. `journal/decisions/model-checking.md` has their state counts, and what they
//! leave out.
//!
//! Each has small bounds, which always run, and large ones, which run on 16 cores or more. The
//! largest run only when asked for: `cargo test -p moorings-model -- --ignored`.

mod starts;

use std::io::Write;

use moorings_model::{
    Budget, Exploration, Kind, LeaseFaults, Leases, Links, NameFaults, NestFlaw, Published, Report,
    Role, StreamBudget, Streams, Wish, search, settings, wander,
};
use moorings_protocol::{Flaw, Settings};
use starts::{AMONG_FOUR, AT_OWNER, AT_THIRD, IN_TICKET, Start};

/// The system's allocator takes a sixth longer over all that is cloned and dropped here.
#[global_allocator]
static HEAP: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The rule that is left out, of the protocol or of the workers.
#[derive(Clone, Copy, Default)]
struct Planted(Option<Flaw>, Option<NestFlaw>);

impl From<Flaw> for Planted {
    fn from(flaw: Flaw) -> Self {
        Self(Some(flaw), None)
    }
}

impl From<NestFlaw> for Planted {
    fn from(flaw: NestFlaw) -> Self {
        Self(None, Some(flaw))
    }
}

fn explore(start: Start, budget: Budget, planted: Planted) -> Exploration {
    Exploration::new(start.cluster(settings(planted.0)).with_nest_flaw(planted.1), budget)
}

/// A model with its bounds, in words and as a search that can be given a flaw.
struct Check(&'static str, fn(Planted) -> Report);

macro_rules! nodes {
    ($start:expr, $($field:ident: $value:expr),*) => {
        Check(stringify!($start, $($field: $value),*), |planted| {
            search(explore($start, Budget { $($field: $value,)* ..Budget::default() }, planted))
        })
    };
}

/// So many random walks, where a search would never end.
macro_rules! walks {
    ($count:expr, $start:expr, $($field:ident: $value:expr),*) => {
        Check(stringify!($count walks, $start, $($field: $value),*), |planted| {
            let mut budget = Budget::default();
            $(budget.$field = $value;)*
            wander(&explore($start, budget, planted), 0..$count)
        })
    };
}

/// Like `nodes!`, with the barriers of a large cluster.
macro_rules! gathered {
    ($start:expr, $($field:ident: $value:expr),*) => {
        Check(stringify!(gathered, $start, $($field: $value),*), |planted| {
            let cluster = $start.cluster(Settings { mesh_limit: 1, ..settings(planted.0) });
            search(Exploration::new(cluster, Budget { $($field: $value,)* ..Budget::default() }))
        })
    };
}

macro_rules! links {
    (sends: $sends:expr, breaks: $breaks:expr, half_writes: $halves:expr) => {
        Check(stringify!(sends: $sends, breaks: $breaks, half_writes: $halves), |planted| {
            search(Links::new($sends, $breaks, $halves, planted.0))
        })
    };
}

macro_rules! leases {
    ($start:ident($hosts:expr), $($field:ident: $value:expr),*) => {
        Check(stringify!($start($hosts), $($field: $value),*), |planted| {
            let faults = LeaseFaults { $($field: $value,)* ..Default::default() };
            search(Leases::$start($hosts, faults, planted.0))
        })
    };
}

macro_rules! published {
    ([$($wish:ident),*], $($field:ident: $value:expr),*) => {
        Check(stringify!([$($wish),*], $($field: $value),*), |planted| {
            #[allow(clippy::needless_update)]
            let faults = NameFaults { $($field: $value,)* ..Default::default() };
            search(Published::new(&[$(Wish::$wish),*], faults, planted.0))
        })
    };
}

/// With `walks`, so many random ones in place of a search.
macro_rules! streams {
    ([$($role:ident),*], $($field:ident: $value:expr),* $(; walks: $walks:expr)?) => {
        Check(stringify!([$($role),*], $($field: $value),* $(, walks: $walks)?), |planted| {
            #[allow(clippy::needless_update)]
            let budget = StreamBudget { $($field: $value,)* ..Default::default() };
            let model = Streams::new(&[$(Role::$role),*], budget, planted.0);
            match None$(.or(Some($walks)))? {
                Some(count) => model.wander(count),
                None => search(model),
            }
        })
    };
}

impl Check {
    fn run(&self, part: &str, planted: Planted) -> Report {
        let report = self.1(planted);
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
        let report = check.run(part, Planted::default());
        assert!(report.counter_example.is_none(), "{}: {report}", check.0);
        assert!(report.states_at_rest > 0, "{} never comes to rest", check.0);
    }
}

/// In turn, the large checks of one part would go on for minutes after all the others.
fn pass_side_by_side(part: &str, checks: &[Check]) {
    std::thread::scope(|threads| {
        for check in checks.chunks(1) {
            threads.spawn(|| pass(part, check));
        }
    });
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
                    pass_side_by_side(stringify!($part), &[$($large),*]);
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
            #[allow(unused_imports)]
            use {Flaw::*, NestFlaw::*};
            let report = $check.run(stringify!($flaw), $flaw.into());
            println!("{report}");
            assert!(report.counter_example.is_some(), "the flaw goes unnoticed");
        }
    )*};
}

part!(six_rules {
    small: [
        nodes!(Start::HeldBesideNeighbour, sends: 1, exits: 1) => {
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
        gathered!(AT_OWNER, sends: 2, expulsions: 1),
        gathered!(AMONG_FOUR, sends: 1, expulsions: 1) => {
            a_gathered_report_must_be_acknowledged_first: ReportUnacknowledged;
        },
        nodes!(AT_OWNER, sends: 1, fetches: 1, expulsions: 2),
    ],
    large: [
        nodes!(Start::HeldBesideNeighbour, sends: 2, exits: 1),
        nodes!(AT_OWNER, sends: 2, expulsions: 2),
        nodes!(AMONG_FOUR, sends: 1, expulsions: 1),
        nodes!(AT_OWNER, sends: 3, expulsions: 1),
        nodes!(AMONG_FOUR, sends: 2, expulsions: 1),
        nodes!(AMONG_FOUR, sends: 1, expulsions: 2),
    ],
    largest: [nodes!(AT_OWNER, sends: 3, expulsions: 2)],
});

part!(addressed_tickets {
    small: [
        nodes!(AT_OWNER, tickets: 1, loads: 1, expulsions: 1),
        nodes!(AT_THIRD, tickets: 1, loads: 1, exits: 1) => {
            one_that_its_maker_never_got_is_withdrawn: NoWithdrawal;
        },
        nodes!(AT_THIRD, tickets: 1, expulsions: 1, returns: 1) => {
            a_withdrawal_outlasts_an_expulsion: NoWithdrawalOnReturn;
        },
    ],
    large: [
        nodes!(AT_OWNER, tickets: 1, loads: 1, cancels: 1, expulsions: 1),
        nodes!(AT_THIRD, tickets: 1, loads: 2, exits: 1),
        nodes!(AT_THIRD, tickets: 1, loads: 1, false_alarms: 1),
        nodes!(AT_OWNER, tickets: 1, loads: 2, expulsions: 1),
        nodes!(AT_THIRD, tickets: 1, loads: 1, sends: 1, expulsions: 1),
    ],
    largest: [nodes!(AT_THIRD, tickets: 1, loads: 2, cancels: 1, expulsions: 1)],
});

part!(open_and_reusable_tickets {
    small: [
        nodes!(AT_OWNER, ticket_kind: Kind::Open, tickets: 1, loads: 1, expulsions: 1) => {
            a_ticket_must_reach_the_backup: TicketWithoutBackup;
            a_loader_must_be_listed_first: AskBeforeListed;
        },
        nodes!(IN_TICKET, loads: 1, expulsions: 1, early_repairs: true) => {
            an_answer_must_wait_for_an_absent_keeper: IgnoreAbsent;
        },
        nodes!(AT_OWNER, ticket_kind: Kind::Open, tickets: 1, loads: 1, expulsions: 1,
            early_repairs: true) => {
            an_earlier_epoch_must_not_count: NoEpoch;
        },
        nodes!(AT_OWNER, ticket_kind: Kind::Reusable, tickets: 1, loads: 1, expulsions: 1) => {
            a_yes_must_wait_for_the_inventory: AnswerBeforeInventory;
        },
        nodes!(IN_TICKET, loads: 1, abandons: 1, expulsions: 1, full_stores: 1),
        nodes!(IN_TICKET, loads: 1, exits: 1),
        nodes!(IN_TICKET, loads: 1, expulsions: 1, returns: 1),
        nodes!(IN_TICKET, early_sweeps: 2, expulsions: 2),
        nodes!(AT_THIRD, ticket_kind: Kind::Open, tickets: 1, abandons: 1, expulsions: 1),
        nodes!(AT_OWNER, ticket_kind: Kind::OpenWithTtl, tickets: 1, loads: 1, early_timers: 2,
            expulsions: 1),
    ],
    large: [
        nodes!(AT_OWNER, ticket_kind: Kind::Open, tickets: 1, loads: 2, expulsions: 1),
        nodes!(AT_THIRD, ticket_kind: Kind::Open, tickets: 1, loads: 1, exits: 1, expulsions: 1),
        nodes!(AT_THIRD, ticket_kind: Kind::Open, tickets: 1, loads: 1, cancels: 1, expulsions: 1),
        nodes!(AT_THIRD, ticket_kind: Kind::Reusable, tickets: 1, loads: 1, exits: 1, expulsions: 1),
        nodes!(IN_TICKET, loads: 2, abandons: 1, expulsions: 1),
        nodes!(IN_TICKET, loads: 2, abandons: 1, exits: 1),
        nodes!(AT_THIRD, ticket_kind: Kind::Open, tickets: 1, loads: 2, expulsions: 2),
        nodes!(AT_THIRD, ticket_kind: Kind::Reusable, tickets: 1, loads: 2, cancels: 1, expulsions: 1),
    ],
    largest: [
        nodes!(AT_OWNER, ticket_kind: Kind::Open, tickets: 1, loads: 2, cancels: 1, exits: 1,
            expulsions: 1),
    ],
});

part!(handles_inside_values {
    small: [
        nodes!(Start::Nest, fetches: 1, sends: 1) => {
            a_parcel_must_have_the_nest: NoNestInParcel;
        },
        nodes!(Start::Nest, ticket_kind: Kind::Open, tickets: 1, loads: 1) => {
            a_ticket_must_have_the_nest: NoNestInTicket;
        },
        nodes!(AT_OWNER, puts: 1, sends: 1),
        nodes!(Start::Nest, fetches: 1, expulsions: 2),
        nodes!(Start::Nest, sends: 1, expulsions: 1),
        nodes!(Start::NestInOpenTicket, cancels: 1, lasting_tickets: true, expulsions: 2),
    ],
    large: [
        nodes!(AT_OWNER, puts: 1, sends: 1, expulsions: 1),
        nodes!(Start::Nest, fetches: 1, sends: 1, expulsions: 1),
        nodes!(Start::NestInOpenTicket, loads: 1, expulsions: 1),
        nodes!(Start::NestInOpenTicket, loads: 1, deaths: 1),
    ],
    largest: [nodes!(Start::Nest, fetches: 1, sends: 1, expulsions: 2)],
});

part!(long_bodies {
    small: [
        nodes!(Start::Body, sends: 1, fetches: 1, expulsions: 1) => {
            the_bytes_must_arrive_first: DeliverWithoutBody;
        },
        nodes!(Start::Body, sends: 2, evictions: 1, exits: 1),
        nodes!(AT_OWNER, wraps: 1, sends: 1, exits: 1),
        nodes!(AT_OWNER, wraps: 1, abandons: 1, evictions: 1),
        nodes!(Start::BodyOnItsWay, fetches: 1, expulsions: 1),
    ],
    large: [
        nodes!(Start::Body, sends: 1, fetches: 1, expulsions: 2),
        nodes!(Start::Body, sends: 2, expulsions: 1),
        nodes!(AT_OWNER, wraps: 1, sends: 1, expulsions: 1),
        nodes!(Start::BodyOnItsWay, fetches: 1, expulsions: 2),
    ],
    largest: [nodes!(Start::Body, sends: 2, fetches: 1, exits: 1, expulsions: 1)],
});

part!(fused_puts {
    small: [
        nodes!(Start::Empty, fused_puts: 1, exits: 1, expulsions: 1) => {
            a_message_must_wait_for_its_put: SendBeforeSaved;
        },
        nodes!(Start::Empty, fused_puts: 1, early_timers: 1, full_stores: 1, abandons: 1, exits: 1),
    ],
    large: [nodes!(Start::Empty, fused_puts: 1, deaths: 1)],
    largest: [
        nodes!(Start::Empty, fused_puts: 1, exits: 1, deaths: 1),
        nodes!(Start::Empty, fused_puts: 2, exits: 1, abandons: 1),
        nodes!(Start::Empty, fused_puts: 2, full_stores: 1),
        nodes!(AT_OWNER, fused_puts: 1, sends: 1, exits: 1, expulsions: 1),
    ],
});

part!(puts_and_backups {
    small: [
        nodes!(Start::Empty, puts: 1, early_timers: 1, full_stores: 1, abandons: 1, expulsions: 1) => {
            a_put_must_wait_for_its_backup: SavedWithoutBackup;
        },
        nodes!(Start::EmptyInDrain, puts: 1, early_repairs: true, expulsions: 1) => {
            a_put_must_wait_for_the_newcomer: IgnoreNewcomer;
        },
        nodes!(Start::Empty, puts: 1, sends: 1, expulsions: 2),
        nodes!(Start::Empty, puts: 1, early_timers: 1, false_alarms: 1),
        nodes!(Start::Empty, puts: 1, deaths: 1),
        nodes!(Start::Empty, puts: 1, drains: 1, early_repairs: true),
        nodes!(Start::EmptyInRepair, puts: 1, early_repairs: true, returns: 1),
    ],
    large: [
        nodes!(Start::Empty, puts: 1, false_alarms: 2),
        nodes!(Start::Empty, puts: 1, early_timers: 1, sends: 1, fetches: 1, expulsions: 2),
        nodes!(Start::Empty, puts: 2, early_timers: 1, exits: 1, expulsions: 1),
    ],
    largest: [
        nodes!(Start::EmptyInRepair, puts: 1, early_repairs: true, expulsions: 1, returns: 1),
        nodes!(Start::Empty, puts: 1, early_timers: 1, drains: 1, early_repairs: true),
    ],
});

const ONE_GROUP: Start = Start::OneGroup { nodes: 3 };

part!(unrecorded_groups {
    small: [
        nodes!(Start::JustOpened { nodes: 3 }, puts: 1, sends: 1, early_repairs: true) => {
            word_of_a_group_must_go_ahead_of_its_handles: NoWordOfOpening;
        },
        nodes!(Start::JustOpened { nodes: 3 }, puts: 1, expulsions: 1, returns: 1) => {
            a_store_must_keep_what_is_unrecorded: ForgetOpenings;
        },
        nodes!(Start::JustOpened { nodes: 3 }, puts: 1, sends: 1, fetches: 1, expulsions: 1),
        nodes!(Start::UnrecordedTicket, loads: 1, expulsions: 1),
        walks!(2_000, Start::JustOpened { nodes: 4 }, puts: 2, sends: 3, fetches: 2, tickets: 1, ticket_kind: Kind::Open,
            loads: 2, expulsions: 2, returns: 2, deaths: 1, false_alarms: 1, early_repairs: true),
    ],
    large: [],
    largest: [
        nodes!(Start::JustOpened { nodes: 3 }, puts: 1, sends: 1, deaths: 1, early_repairs: true),
        nodes!(Start::UnrecordedTicket, loads: 1, expulsions: 1, returns: 1),
    ],
});

part!(aimed_puts {
    small: [
        nodes!(ONE_GROUP, aimed_puts: 1, full_stores: 1, abandons: 1, early_timers: 1) => {
            an_owner_must_withdraw_what_is_expected: NoUnexpect;
        },
        nodes!(ONE_GROUP, aimed_puts: 1, expulsions: 1) => {
            nothing_must_be_expected_from_the_expelled: ExpectFromExpelled;
        },
        nodes!(Start::AimedGroup, aimed_puts: 1, early_timers: 1, full_stores: 1),
        nodes!(Start::AimedGroup, aimed_puts: 1, deaths: 1),
        nodes!(Start::AimedGroup, aimed_puts: 1, false_alarms: 1),
        nodes!(Start::Expected, sends: 1, fetches: 1, evictions: 1),
        nodes!(Start::Expected, false_alarms: 1, full_stores: 1),
    ],
    large: [
        nodes!(Start::Expected, sends: 1, fetches: 1, expulsions: 1),
        nodes!(ONE_GROUP, aimed_puts: 2, early_repairs: true),
        nodes!(Start::AimedGroup, aimed_puts: 1, early_timers: 1, expulsions: 1),
    ],
    largest: [
        nodes!(Start::AimedGroup, aimed_puts: 1, expulsions: 1, returns: 1),
        nodes!(Start::OneGroup { nodes: 4 }, aimed_puts: 1, early_timers: 1, deaths: 1),
    ],
});

part!(both_keepers_lost {
    small: [
        nodes!(AT_THIRD, expulsions: 2, returns: 1) => {
            an_expelled_host_must_keep_its_store: WipeWhenExpelled;
        },
        nodes!(Start::Down, sends: 1) => {
            a_handoff_must_be_covered_while_its_group_is_down: NoCoverWhenDown;
        },
        nodes!(AT_THIRD, deaths: 1, fetches: 1) => {
            a_new_process_must_be_a_new_store: SameStoreAfterRestart;
        },
        nodes!(Start::InOpenTicket { nodes: 2 }, loads: 1, expulsions: 2, returns: 2),
        nodes!(Start::InOpenTicket { nodes: 2 }, loads: 1, deaths: 2),
        nodes!(Start::InOpenTicket { nodes: 2 }, cancels: 1, expulsions: 2, returns: 1,
            early_repairs: true),
        nodes!(IN_TICKET, expulsions: 2, returns: 1),
        nodes!(Start::Pair, joins: 1, expulsions: 2),
        walks!(5_000, AT_THIRD, expulsions: 2, returns: 1, fetches: 2),
    ],
    large: [
        nodes!(AT_THIRD, expulsions: 2, returns: 1, fetches: 1, early_timers: 1),
        nodes!(Start::Nest, sends: 1, expulsions: 2),
        nodes!(Start::NestInOpenTicket, expulsions: 2, returns: 1),
        nodes!(AT_THIRD, deaths: 2, fetches: 1),
        nodes!(AT_THIRD, deaths: 1, expulsions: 1, returns: 1),
        nodes!(Start::Nest, expulsions: 2, returns: 1),
        nodes!(AT_THIRD, expulsions: 2, returns: 1, ticket_kind: Kind::Open, tickets: 1),
        nodes!(Start::Pair, loads: 1, expulsions: 1, joins: 1),
        walks!(100_000, Start::Pair, joins: 2, drains: 1, early_repairs: true, expulsions: 2),
        nodes!(AT_THIRD, expulsions: 2, returns: 2),
        nodes!(AT_THIRD, expulsions: 2, returns: 1, early_repairs: true),
    ],
    largest: [
        nodes!(Start::Down, sends: 1, returns: 1),
        nodes!(IN_TICKET, expulsions: 2, returns: 1, loads: 1),
        nodes!(IN_TICKET, deaths: 2, loads: 1),
        walks!(1_000_000, Start::Pair, joins: 2, drains: 1, early_repairs: true, expulsions: 2, returns: 2),
    ],
});

part!(false_alarms {
    small: [
        nodes!(AT_THIRD, false_alarms: 2) => {
            a_newcomer_must_not_own: NewcomerOwns;
            a_member_must_be_replaced_before_it_is_dropped: DropEarly;
        },
        nodes!(IN_TICKET, loads: 1, false_alarms: 1),
        nodes!(AT_OWNER, sends: 1, false_alarms: 1),
    ],
    large: [
        nodes!(AT_THIRD, false_alarms: 1, expulsions: 1, full_stores: 1),
        nodes!(AT_OWNER, ticket_kind: Kind::Reusable, tickets: 1, loads: 1, false_alarms: 1),
        nodes!(AT_THIRD, ticket_kind: Kind::Open, tickets: 1, false_alarms: 1, early_repairs: true),
    ],
    largest: [
        nodes!(AT_THIRD, false_alarms: 2, expulsions: 1),
        nodes!(AT_OWNER, sends: 2, false_alarms: 1),
        nodes!(IN_TICKET, loads: 1, false_alarms: 2),
    ],
});

part!(joins_and_drains {
    small: [
        nodes!(AT_THIRD, drains: 1, early_repairs: true) => {
            a_newcomer_must_be_filled_first: PromoteEarly;
            a_newcomer_must_have_the_bytes_to_confirm: ConfirmWithoutBytes;
            a_follower_must_obey_the_inventory: NoReconcile;
            a_store_must_wipe_a_group_that_does_not_name_it: KeepDisowned;
        },
        nodes!(AT_OWNER, drains: 1, early_repairs: true),
        nodes!(Start::EmptyInDrain, early_repairs: true, deaths: 1),
        nodes!(Start::Held { nodes: 2, by: 1 }, joins: 1, sends: 1, expulsions: 1),
        nodes!(Start::Unpruned { nodes: 2, copies: 2 }, joins: 1, expulsions: 1),
        nodes!(Start::Unpruned { nodes: 2, copies: 1 }, drains: 1, early_repairs: true, sends: 1,
            fetches: 1),
    ],
    large: [
        nodes!(AT_THIRD, drains: 1, early_repairs: true, expulsions: 1),
        nodes!(IN_TICKET, drains: 1, early_repairs: true, loads: 1),
        nodes!(Start::Unpruned { nodes: 2, copies: 2 }, joins: 1, sends: 1, expulsions: 1),
        nodes!(AT_THIRD, drains: 1, early_repairs: true, sends: 1),
        nodes!(Start::Held { nodes: 2, by: 1 }, joins: 1, drains: 1, early_repairs: true, expulsions: 1),
        nodes!(AT_OWNER, joins: 1, sends: 1, expulsions: 1),
        nodes!(AT_THIRD, drains: 1, early_repairs: true, ticket_kind: Kind::Open, tickets: 1, loads: 1),
    ],
    largest: [
        nodes!(AT_THIRD, drains: 1, early_repairs: true, ticket_kind: Kind::Reusable, tickets: 1,
            loads: 1),
        nodes!(AT_THIRD, drains: 1, early_repairs: true, sends: 1, expulsions: 1),
    ],
});

part!(three_copies {
    small: [
        nodes!(Start::ThreeCopies { nodes: 3 }, loads: 1, expulsions: 2),
        nodes!(Start::ThreeCopies { nodes: 3 }, puts: 1, expulsions: 1),
        nodes!(Start::ThreeCopies { nodes: 3 }, cancels: 1, early_sweeps: 1, expulsions: 2),
    ],
    large: [nodes!(Start::ThreeCopies { nodes: 4 }, deaths: 1)],
    largest: [nodes!(Start::ThreeCopies { nodes: 4 }, cancels: 1, false_alarms: 1)],
});

part!(links_that_resume {
    small: [
        links!(sends: [2, 1], breaks: 1, half_writes: 1) => {
            a_frame_must_be_kept_until_acknowledged: ForgetWhenSent;
            a_repeat_must_be_dropped: AcceptDuplicates;
        },
    ],
    large: [
        links!(sends: [2, 1], breaks: 2, half_writes: 0),
        links!(sends: [2, 0], breaks: 3, half_writes: 1),
    ],
    largest: [links!(sends: [2, 1], breaks: 2, half_writes: 1)],
});

part!(membership_and_silence {
    small: [
        leases!(joined(2), ticks: 16, begin_before: 2, pauses: 1, cuts: 1) => {
            a_lease_must_end_before_its_holder_is_expelled: ExpelUnderLease;
        },
        leases!(joined(2), ticks: 16, begin_before: 16, cuts: 1, outages: 1) => {
            an_outage_must_not_count: CountOwnPause;
        },
        leases!(joined(3), ticks: 15, begin_before: 2, pauses: 2),
        leases!(founding(2), ticks: 15, begin_before: 2, pauses: 1, late_requests: 1),
    ],
    large: [
        leases!(joined(2), ticks: 16, begin_before: 2, pauses: 1, elections: 1, late_requests: 1),
        leases!(joined(3), ticks: 15, begin_before: 2, pauses: 1, outages: 1),
        leases!(founding(3), ticks: 14, begin_before: 2, cuts: 1, elections: 1),
    ],
    largest: [leases!(joined(3), ticks: 15, begin_before: 2, pauses: 1, cuts: 1, outages: 1)],
});

/// Everything at once, with two hosts expelled and one dead unless the bounds go on to say otherwise.
macro_rules! everything {
    ($count:expr, $start:expr, $make:ident $(, $field:ident: $value:expr)*) => {
        walks!($count, $start, ticket_kind: Kind::$make, tickets: 2, loads: 3, cancels: 1, sends: 4,
            fetches: 3, wraps: 2, puts: 2, abandons: 1, exits: 1, evictions: 1, full_stores: 1,
            early_timers: 2, early_sweeps: 1, joins: 2, drains: 1, early_repairs: true, expulsions: 2,
            returns: 2, deaths: 1, false_alarms: 3 $(, $field: $value)*)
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
        everything!(300, Start::OneGroup { nodes: 4 }, Open, aimed_puts: 4, full_stores: 2),
    ],
    large: [
        everything!(20_000, Start::Nest, Addressed),
        everything!(20_000, Start::Nest, Reusable),
        everything!(20_000, Start::Nest, OpenWithTtl),
        everything!(20_000, Start::NestInOpenTicket, Open),
        everything!(15_000, Start::Nest, Addressed),
        everything!(15_000, Start::Pair, Open, drains: 2),
        everything!(1_000, Start::Ticketed { nodes: 4, copies: 3 }, Open),
        everything!(20_000, Start::Nest, Open),
        everything!(20_000, Start::Pair, Open),
        everything!(20_000, Start::Pair, Open, joins: 3),
        everything!(15_000, Start::Unpruned { nodes: 3, copies: 1 }, Open),
        everything!(5_000, Start::Unpruned { nodes: 4, copies: 2 }, Open),
        everything!(5_000, Start::Unpruned { nodes: 5, copies: 2 }, Open),
    ],
    largest: [
        everything!(500_000, Start::Nest, Addressed),
        everything!(500_000, Start::Nest, Addressed),
        everything!(500_000, Start::Nest, Reusable),
        everything!(500_000, Start::Nest, OpenWithTtl),
        everything!(500_000, Start::NestInOpenTicket, Open),
        everything!(500_000, Start::Pair, Open, drains: 2),
        everything!(500_000, Start::Pair, Open),
        everything!(10_000, Start::Unpruned { nodes: 4, copies: 3 }, Open),
        everything!(20_000, Start::OneGroup { nodes: 4 }, Open, aimed_puts: 4, full_stores: 2),
        everything!(10_000, Start::Ticketed { nodes: 5, copies: 3 }, Open, aimed_puts: 4),
    ],
});

/// So many hosts are expelled and all return, while open tickets are made and ended.
macro_rules! losses {
    ($count:expr, $start:expr, $losses:expr $(, $field:ident: $value:expr)*) => {
        walks!($count, $start, expulsions: $losses, returns: $losses, ticket_kind: Kind::Open, tickets: 2,
            loads: 2, cancels: 1, sends: 2, fetches: 1, early_timers: 3, early_repairs: true,
            lasting_tickets: true $(, $field: $value)*)
    };
}

const fn ticketed_among(nodes: usize) -> Start {
    Start::Ticketed { nodes, copies: 2 }
}

part!(keepers_lost_in_turn {
    small: [
        losses!(500, ticketed_among(3), 4, false_alarms: 2) => {
            a_walk_finds_an_ignored_keeper: IgnoreAbsent;
            a_walk_finds_an_early_promotion: PromoteEarly;
        },
        losses!(3_000, Start::Ticketed { nodes: 3, copies: 1 }, 4, drains: 1),
    ],
    large: [
        losses!(4_000, ticketed_among(3), 6),
        losses!(4_000, ticketed_among(4), 4),
        losses!(2_000, ticketed_among(5), 6, false_alarms: 4),
        losses!(2_000, ticketed_among(4), 4, drains: 2, joins: 1),
        losses!(2_000, Start::NestInOpenTicket, 4, joins: 1),
    ],
    largest: [
        losses!(200_000, ticketed_among(3), 6, false_alarms: 4),
        losses!(200_000, ticketed_among(4), 4),
        losses!(100_000, Start::Ticketed { nodes: 3, copies: 1 }, 4, drains: 1),
        losses!(100_000, ticketed_among(5), 6, false_alarms: 4),
        losses!(100_000, ticketed_among(4), 4, drains: 2, joins: 1),
        losses!(20_000, Start::Ticketed { nodes: 4, copies: 3 }, 5, deaths: 2),
        losses!(100_000, Start::NestInOpenTicket, 4, joins: 1),
    ],
});

part!(streams {
    small: [
        streams!([Writer, Counter, Counter], keep: 2, appends: 2, deaths: 1, regrets: 1) => {
            an_item_that_a_dead_reader_had_is_lost: ForgetLoans;
            two_readers_of_one_cursor_lose_a_count: OverwriteState;
            a_reader_takes_a_dead_writers_stream_for_whole: DeathEndsStream;
        },
        streams!([Writer, Reader, Other], keep: 2, appends: 3, regrets: 1, upsets: 1) => {
            a_slower_cursor_loses_an_item: EndItemAtFirstDone;
        },
        streams!([Team, Team, Reader], keep: 1, appends: 3, deaths: 1) => {
            a_team_that_was_replaced_goes_on_writing: NoTeamFence;
        },
        streams!([Writer, Other, Plot], keep: 1, drops: true, appends: 3, regrets: 1),
        streams!(
            [Writer, Pausing, Team, Team, Reader, Counter, Counter, Other, Plot],
            keep: 2, appends: 14, deaths: 3, regrets: 6, upsets: 1; walks: 4000
        ),
        streams!(
            [Writer, Writer, Team, Reader, Counter, Other, Other, Plot, Plot],
            keep: 2, drops: true, appends: 14, deaths: 3, regrets: 6, upsets: 1; walks: 4000
        ),
    ],
    large: [streams!([Writer, Pausing, Counter, Plot], keep: 1, appends: 2, deaths: 1, upsets: 1)],
    largest: [
        streams!([Writer, Reader, Other], keep: 2, drops: true, appends: 4, deaths: 1, regrets: 2),
        streams!(
            [Writer, Writer, Team, Team, Reader, Counter, Other, Other, Plot],
            keep: 3, drops: true, appends: 30, deaths: 4, regrets: 15, upsets: 2; walks: 300_000
        ),
    ],
});

part!(published_names {
    small: [
        published!([Publish, Publish, Unpublish], expulsions: 1, abandons: 1),
        published!([Publish, PublishByName, Publish], early_sweeps: 1) => {
            a_commit_that_does_not_check_its_worker_is_no_fence: NoFence;
        },
        published!([Publish, UnpublishByName], expulsions: 1, abandons: 1, early_sweeps: 1),
        published!([Publish, Publish], expulsions: 1, abandons: 1, early_sweeps: 2) => {
            an_unconfirmed_edition_is_lost_in_a_recovery: NoConfirmation;
            a_keeper_that_acts_ahead_of_its_log_misleads_a_recovery: ActBeforeApplied;
        },
    ],
    large: [
        published!([Publish, Publish, Unpublish], early_sweeps: 1),
        published!([Publish, PublishByName, Publish], expulsions: 1),
    ],
    largest: [
        published!([Publish, Publish, Publish], expulsions: 1, abandons: 1),
    ],
});
