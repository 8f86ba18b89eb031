//! Leaves out each rule in turn, and shows that the simulator notices.

#![cfg(debug_assertions)]

use moorings_protocol::Flaw;
use moorings_sim::{
    Promise,
    trial::{self, Options},
};
use rayon::prelude::*;

fn is_caught(flaw: Flaw, promise: Promise) {
    let plots = matches!(flaw, Flaw::NoTicketWitness | Flaw::EndNotRecorded);
    let losses = matches!(flaw, Flaw::BelieveSuperseded | Flaw::SettleEarly);
    let options = Options { flaw: Some(flaw), plots, losses, ..Options::default() };
    let breaks_it = |seed: &u64| trial::run(*seed, options).is_err_and(|v| v.promise == promise);
    let seed = (0..5000).par_bridge().find_any(breaks_it);
    let seed = seed.unwrap_or_else(|| panic!("no seed shows that {flaw:?} breaks {promise:?}"));
    trial::run(seed, Options { flaw: None, ..options })
        .expect("the seed passes with every rule in place");
}

macro_rules! caught {
    ($($name:ident: $flaw:ident breaks $promise:ident;)*) => {$(
        #[test]
        fn $name() {
            is_caught(Flaw::$flaw, Promise::$promise);
        }
    )*};
}

caught! {
    deletes_before_adds: SplitBatch breaks NotFreedEarly;
    no_hold_in_transit: NoHoldInTransit breaks NotFreedEarly;
    cover_on_arrival: CoverOnArrival breaks NotFreedEarly;
    no_cut_off: NoCutOff breaks NotFreedEarly;
    no_catch_up: NoCatchUp breaks NotFreedEarly;
    no_stand_in: NoStandIn breaks NotFreedEarly;
    no_barrier: NoBarrier breaks NotFreedEarly;
    free_while_rebuilding: FreeWhileRebuilding breaks NotFreedEarly;
    saved_without_backup: SavedWithoutBackup breaks Saved;
    no_reconcile: NoReconcile breaks Reclaimed;
    no_offer: NoOffer breaks NotFreedEarly;
    no_tickets_back: NoTicketsBack breaks NotFreedEarly;
    drain_early: DrainEarly breaks Saved;
    ticket_without_backup: TicketWithoutBackup breaks NotFreedEarly;
    spend_before_listed: SpendBeforeListed breaks NotFreedEarly;
    contents_not_held: ContentsNotHeld breaks NotFreedEarly;
    no_witness: NoWitness breaks NotFreedEarly;
    no_ticket_witness: NoTicketWitness breaks NotFreedEarly;
    spend_alone: EndNotRecorded breaks StaysEnded;
    believe_superseded: BelieveSuperseded breaks StaysEnded;
    settle_early: SettleEarly breaks NotFreedEarly;
    carried_without_bytes: CarriedWithoutBytes breaks NotFreedEarly;
    dead_worker_holds: DeadWorkerHolds breaks Reclaimed;
    forget_when_sent: ForgetWhenSent breaks OnceInOrder;
    accept_duplicates: AcceptDuplicates breaks OnceInOrder;
    count_own_pause: CountOwnPause breaks Cause;
    expel_in_minority: ExpelInMinority breaks Cause;
}
