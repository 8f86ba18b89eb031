//! The races that broke other systems, each as a script. An oracle checks every step, so a script
//! fails at the moment of an early free. The traps that need a clock or a link are in
//! `../hosts.rs`.
//!
//! A value is owned by the node of the worker that puts it. Values put by `o` are backed up on `b`.

mod coalescing;
mod deaths;
mod failover;
mod fetching;
mod gaps;
mod losses;
mod pairs;
mod probation;
mod putting;
mod revivals;
mod settling;
mod tickets;
mod transit;
mod witnesses;

use std::time::Duration;

use moorings_model::{Cluster, Op, Step};
use moorings_protocol::{
    CallId, Change, Handle, Holder, NodeId, Outcome, Reason, Settings, Ticket, TicketKind, ValueId,
    WorkerId,
};

fn cluster<const N: usize>() -> (Cluster, [WorkerId; N]) {
    let cluster = Cluster::new(N, Settings::default());
    let workers = cluster.workers();
    (cluster, workers)
}

fn entry(worker: WorkerId) -> (NodeId, Holder) {
    (worker.node, Holder::Worker(worker.index))
}

/// The first worker of the node that joined last.
fn newest(k: &Cluster) -> WorkerId {
    WorkerId { node: *k.view().members.keys().last().unwrap(), index: 1 }
}

fn join(k: &mut Cluster) -> WorkerId {
    k.step(Step::Join);
    newest(k)
}

/// Every member skips to the latest view, before any message arrives, and then all comes to rest.
fn catch_up(k: &mut Cluster) {
    let latest = k.view().number;
    k.settle_only(|step| matches!(step, Step::Install(_, view) if *view == latest));
    k.come_to_rest();
}

fn is_spend(change: &Change) -> bool {
    matches!(change, Change::Spend(..))
}

/// The view records the ends of the tickets that this value's owner is waiting for, and nothing else.
fn record_ends(k: &mut Cluster, handle: Handle) {
    k.grant(WorkerId { node: k.view().owner_of(handle.value).unwrap(), index: 1 }, is_spend);
}

/// Cancels a ticket from before a failover.
fn cancel_on_record(k: &mut Cluster, worker: WorkerId, ticket: &Ticket) {
    k.begin(worker, Op::Cancel(ticket.clone()));
    k.settle();
    record_ends(k, ticket.handles[0]);
    k.settle();
    assert_eq!(k.result(worker), Some(Ok(Outcome::Nothing)));
}

/// Makes an open ticket, and drops the worker's handle.
fn leave_in_ticket(k: &mut Cluster, worker: WorkerId, handle: Handle) -> Ticket {
    let ticket = k.make_ticket(worker, TicketKind::Open, handle);
    k.drop(worker, handle);
    k.settle();
    ticket
}

/// A value that `o` has put and `b` backs up, and the one inside it, which `p` has put.
fn nest(k: &mut Cluster, o: WorkerId, p: WorkerId) -> (Handle, Handle) {
    let inner = k.put_for(p, o);
    let outer = k.put(o, &[inner]);
    k.drop(o, inner);
    k.settle();
    (outer, inner)
}

fn assert_whole(k: &mut Cluster, worker: WorkerId, nest: &[Handle]) {
    k.come_to_rest();
    for pair in nest.windows(2) {
        assert_eq!(k.fetch(worker, pair[0]), Ok(vec![pair[1]]));
        k.drop(worker, pair[0]);
    }
    k.assert_last_holder(worker, nest[nest.len() - 1]);
}

fn cut_off(k: &mut Cluster, workers: [WorkerId; 2]) {
    workers.into_iter().for_each(|worker| k.expel(worker));
    k.come_to_rest();
}

fn bring_back(k: &mut Cluster, worker: WorkerId) {
    k.step(Step::Return(worker.node));
    k.come_to_rest();
}
