//! Leaves out each rule in turn, and shows that the simulator notices.

#![cfg(debug_assertions)]

use moorings_protocol::Flaw;
use moorings_sim::{
    Promise,
    trial::{self, ClientFlaw, Options},
};
use rayon::prelude::*;

fn is_caught(flawed: Options, promise: Promise) {
    let breaks_it = |seed: &u64| trial::run(*seed, flawed).is_err_and(|v| v.promise == promise);
    let seed = (0..5000).par_bridge().find_any(breaks_it);
    let seed = seed.unwrap_or_else(|| panic!("no seed shows that {flawed:?} breaks {promise:?}"));
    trial::run(seed, Options { flaw: None, client_flaw: None, ..flawed })
        .expect("the seed passes with every rule in place");
}

macro_rules! caught {
    ($($name:ident: $flaw:ident breaks $promise:ident $(with $option:ident)?;)*) => {$(
        #[test]
        fn $name() {
            let flawed = Options { flaw: Some(Flaw::$flaw), $($option: true,)? ..Options::default() };
            is_caught(flawed, Promise::$promise);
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
    stay_in_rack: StayInRack breaks Saved;
    send_before_saved: SendBeforeSaved breaks Saved with fused;
    ask_before_listed: AskBeforeListed breaks NotFreedEarly;
    wipe_when_expelled: WipeWhenExpelled breaks NotFreedEarly;
    never_freeze: NeverFreeze breaks Saved with false_deaths;
    newcomer_owns: NewcomerOwns breaks Saved;
    no_cover_when_down: NoCoverWhenDown breaks Progress with losses;
    ticket_without_backup: TicketWithoutBackup breaks Saved;
    ignore_absent: IgnoreAbsent breaks StaysEnded with losses;
    ignore_newcomer: IgnoreNewcomer breaks Saved with ambush;
    confirm_without_bytes: ConfirmWithoutBytes breaks Saved;
    answer_before_inventory: AnswerBeforeInventory breaks NotFreedEarly with plots;
    no_epoch: NoEpoch breaks StaysEnded with ambush;
    no_reconcile: NoReconcile breaks Reclaimed;
    promote_early: PromoteEarly breaks Saved;
    drop_early: DropEarly breaks Saved;
    drop_expelled: DropExpelled breaks Saved;
    same_store_after_restart: SameStoreAfterRestart breaks NotFreedEarly;
    keep_disowned: KeepDisowned breaks Reclaimed;
    seize_alone: SeizeAlone breaks Cause with steady;
    lose_while_absent: LoseWhileAbsent breaks Cause with damage;
    forget_unreadable: ForgetUnreadable breaks NotFreedEarly with damage;
    deliver_without_body: DeliverWithoutBody breaks NotFreedEarly;
    silent_deputy: SilentDeputy breaks Outlives with mail;
    give_up_on_mail: GiveUpOnMail breaks Cause;
    no_wait_for_deputy: NoWaitForDeputy breaks Outlives with mail;
    lose_held_back: LoseHeldBack breaks Outlives with mail;
    no_word_of_opening: NoWordOfOpening breaks NotFreedEarly;
    no_unexpect: NoUnexpect breaks Reclaimed with aimed;
    expect_from_expelled: ExpectFromExpelled breaks Reclaimed with aimed;
    dead_worker_holds: DeadWorkerHolds breaks Reclaimed;
    no_withdrawal: NoWithdrawal breaks Reclaimed;
    no_withdrawal_on_return: NoWithdrawalOnReturn breaks Reclaimed;
    forget_when_sent: ForgetWhenSent breaks OnceInOrder;
    accept_duplicates: AcceptDuplicates breaks OnceInOrder;
    count_own_pause: CountOwnPause breaks Cause;
    keep_stranded: KeepStranded breaks SilentExpelled with steady;
    expel_under_lease: ExpelUnderLease breaks Cause with steady;
    no_probes: NoProbes breaks Progress with steady;
    probe_back: ProbeBack breaks NoStorm;
    rejoin_stranded: RejoinStranded breaks SilentExpelled with steady;
    strike_the_living: StrikeTheLiving breaks Cause;
    leader_clock: LeaderClock breaks Cause with laggards;
    apply_uncommitted: ApplyUncommitted breaks OneLog with voters;
    expel_in_minority: ExpelInMinority breaks Cause;
}

#[test]
fn no_nest_in_a_parcel() {
    let client_flaw = Some(ClientFlaw::NoNestInParcel);
    is_caught(Options { client_flaw, ..Options::default() }, Promise::NotFreedEarly);
}

#[test]
fn no_nest_in_a_ticket() {
    let client_flaw = Some(ClientFlaw::NoNestInTicket);
    is_caught(Options { client_flaw, ..Options::default() }, Promise::NotFreedEarly);
}
