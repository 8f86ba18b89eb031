//! The races that broke other systems, each as a script. An oracle checks every step, so a script
//! fails at the moment of an early free. The traps that need a clock or a link are in
//! `../hosts/`.
//!
//! A value is owned by the node of the worker that puts it. The first that `o` puts is backed up on `b`.
//! No repair happens unless a script grants it or comes to rest.

mod coalescing;
mod deaths;
mod down;
mod failover;
mod fetching;
mod late_loads;
mod lost;
mod nests;
mod newcomers;
mod pairs;
mod putting;
mod returns;
mod successions;
mod tickets;
mod transit;

use std::time::Duration;

use moorings_model::{Cluster, Op, Step};
use moorings_protocol::{
    CallId, Handle, Health, Holder, NodeId, Outcome, Reason, Settings, Ticket, TicketKind, ValueId,
    WorkerId,
};

fn cluster<const N: usize>() -> (Cluster, [WorkerId; N]) {
    let cluster = Cluster::new(N, Settings::default());
    let workers = cluster.workers();
    (cluster, workers)
}

/// A cluster with only these groups, each as its owner and its backup.
fn lean<const N: usize>(groups: &[[u32; 2]]) -> (Cluster, [WorkerId; N]) {
    let cluster = Cluster::lean(N, groups, Settings::default());
    let workers = cluster.workers();
    (cluster, workers)
}

fn worker_on(node: NodeId) -> WorkerId {
    WorkerId { node, index: 1 }
}

fn owner(k: &Cluster, handle: Handle) -> WorkerId {
    worker_on(k.view().owner_of(handle.value).unwrap())
}

fn keepers(k: &Cluster, handle: Handle) -> Vec<WorkerId> {
    k.view().group_of(handle.value).unwrap().keepers.iter().copied().map(worker_on).collect()
}

fn entry(worker: WorkerId) -> (NodeId, Holder) {
    (worker.node, Holder::Worker(worker.index))
}

/// The first worker of the node that joined last.
fn newest(k: &Cluster) -> WorkerId {
    worker_on(*k.view().members.keys().last().unwrap())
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

/// Makes a call that may have to wait for a repair.
fn call_and_rest(k: &mut Cluster, worker: WorkerId, op: Op) -> Result<Outcome, Reason> {
    k.begin(worker, op);
    k.come_to_rest();
    k.result(worker).expect("the call ends")
}

/// The belief that this node alone does not answer, and that others agree.
fn silence_of(worker: WorkerId) -> Health {
    Health { unheard: [worker.node].into(), silent: [worker.node].into(), ..Health::default() }
}

/// The value's owner catches up and has a newcomer named, which has yet to hear of it.
fn recruit(k: &mut Cluster, handle: Handle) -> WorkerId {
    let owner = owner(k, handle);
    if k.node(owner.node).view().number < k.view().number {
        k.install(owner);
    }
    k.grant(owner, &Health::default());
    worker_on(k.view().group_of(handle.value).unwrap().newcomer.unwrap())
}

/// The other members do all that they will, and know that this one is silent.
fn repair_without(k: &mut Cluster, silent: WorkerId) {
    loop {
        k.settle_without(silent);
        let others: Vec<_> =
            k.view().members.keys().copied().filter(|n| *n != silent.node).collect();
        if !others.into_iter().any(|node| k.grant(worker_on(node), &silence_of(silent))) {
            return;
        }
    }
}

fn all_but_pulls(step: &Step) -> bool {
    !matches!(step, Step::Pull { .. })
}

fn expel_owner(k: &mut Cluster, handle: Handle) -> WorkerId {
    let owner = owner(k, handle);
    k.expel(owner);
    owner
}

/// Expels both of the value's keepers, lets the rest do all that they will, and names the two.
fn cut_off_keepers(k: &mut Cluster, handle: Handle) -> [WorkerId; 2] {
    let both = keepers(k, handle).try_into().unwrap();
    cut_off(k, both);
    both
}

fn only_in_ticket(k: &mut Cluster, worker: WorkerId) -> (Handle, Ticket) {
    let v = k.put(worker, &[]);
    (v, leave_in_ticket(k, worker, v))
}

/// Asserts that the ticket loads, that the nest is whole, and that nothing else is left.
fn assert_loads(k: &mut Cluster, worker: WorkerId, ticket: Ticket, nest: &[Handle]) {
    assert_eq!(call_and_rest(k, worker, Op::Load(ticket)), Ok(Outcome::Nothing));
    assert_whole(k, worker, nest);
}

/// The node has answered, and the worker is still decoding.
fn load_without_cancelling(k: &mut Cluster, worker: WorkerId, ticket: Ticket) {
    k.begin(worker, Op::Load(ticket));
    k.settle_only(|step| !matches!(step, Step::Work(..)));
    assert_eq!(k.result(worker), Some(Ok(Outcome::Nothing)));
}

fn assert_expired(k: &mut Cluster, worker: WorkerId, ticket: Ticket) {
    assert_eq!(call_and_rest(k, worker, Op::Load(ticket)), Err(Reason::Expired));
    k.assert_all_freed();
}

fn assert_down(k: &mut Cluster, worker: WorkerId, op: Op) {
    k.begin(worker, op);
    assert_eq!(k.result(worker), Some(Err(Reason::Down)));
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

/// Returns the first worker of the node's new membership.
fn come_back(k: &mut Cluster, worker: WorkerId) -> WorkerId {
    k.step(Step::Return(worker.node));
    newest(k)
}

fn bring_back(k: &mut Cluster, worker: WorkerId) -> WorkerId {
    let back = come_back(k, worker);
    k.come_to_rest();
    back
}
