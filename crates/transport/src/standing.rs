//! A prototype: values are sent unasked on standing connections. Nothing here is safe.

#![allow(unsafe_code)]

use std::{
    collections::HashMap,
    io,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use moorings_shm::{
    Room, Store,
    store::Prefix,
    sums::{self, Sum},
    trial::{self, on},
};
use moorings_types::{NodeId, ValueId};
use tokio::{runtime::Handle, sync::watch};

use crate::{
    Event, Shared,
    channel::{Channel, Cover},
    crew::Seat,
    handshake::{self, Purpose},
    lock, serve,
    wire::{Next, Reply},
};

#[derive(Default)]
pub struct Standing {
    pub store: OnceLock<Store>,
    idle: Mutex<HashMap<(NodeId, u8), Vec<Channel>>>,
    couriers: Mutex<HashMap<u64, Handle>>,
    pub kept: Mutex<Vec<(NodeId, ValueId)>>,
    next: AtomicUsize,
    words: Mutex<HashMap<ValueId, Arc<tokio::sync::Notify>>>,
    unwatched: Mutex<HashMap<u64, Channel>>,
}

fn thread(name: &str) -> Handle {
    crate::crew::start_thread(name, Default::default()).unwrap().0
}

fn thread_on(name: &str, near: Option<u64>) -> Handle {
    let thread = thread(name);
    near.inspect(|&worker| {
        _ = thread.spawn(async move {
            trial::bind_to(trial::of_worker(worker, trial::CORE).get() as usize)
        })
    });
    thread
}

pub fn hand(
    shared: Arc<Shared>,
    value: ValueId,
    here: watch::Receiver<Prefix>,
    to: NodeId,
    worker: u64,
    is_put: bool,
) {
    let len = here.borrow().whole_len();
    let job = on("crew").then(|| shared.crew(crate::Lane::Short).take_on(len, Seat::FIRST));
    let runner = match &job {
        Some(job) => job.runner.clone(),
        None if on("onloop") => shared.crew(crate::Lane::Short).the_loop(),
        None => crate::crew::Runner::Thread(
            lock(&shared.standing.couriers)
                .entry(worker + 1000 * u64::from(on("near")))
                .or_insert_with(|| thread_on("courier", on("near").then_some(worker)))
                .clone(),
        ),
    };
    let key = (
        to,
        if on("lowat") {
            255
        } else if on("nearin") && !is_put {
            3 + trial::of_worker(worker, trial::TAKER).get() as u8
        } else if on("byloop") {
            2
        } else {
            u8::from(!on("crewin"))
        },
    );
    let idle = lock(&shared.standing.idle).entry(key).or_default().pop();
    trial::of_value(value, if is_put { 2 } else { 3 })
        .set(idle.as_ref().filter(|_| key.1 == 2).map_or(0, |it| it.number as u64));
    let wants_ack = is_put && on("ack");
    runner.spawn(async move {
        let _job = job;
        let whole = here.clone();
        send(
            &shared,
            value,
            here,
            (key, idle),
            wants_ack,
            (is_put && on("copy")).then_some(worker),
        )
        .await
        .unwrap();
        if wants_ack {
            lock(&shared.standing.kept).push((to, value));
            trial::mark(9, trial::id(value), len);
            trial::of_worker(worker, trial::BACKUP).set(to.0.into());
            trial::of_worker(worker, trial::SAVED).tell(value.to_bits());
            if on("send")
                && let next @ 1.. = trial::of_worker(worker, trial::SEND_TO).after(0)
                && next != u64::from(to.0)
            {
                let here = watch::channel(trial_whole(&whole.borrow())).1;
                let key = (
                    NodeId(next as u32),
                    if on("nearin") {
                        3 + trial::of_worker(worker, trial::TAKER).get() as u8
                    } else {
                        key.1
                    },
                );
                let idle = lock(&shared.standing.idle).entry(key).or_default().pop();
                send(&shared, value, here, (key, idle), false, None).await.unwrap();
            }
        }
    });
}

fn trial_whole(prefix: &Prefix) -> Prefix {
    prefix.grown(prefix.whole_len() as usize)
}

async fn send(
    shared: &Arc<Shared>,
    value: ValueId,
    here: watch::Receiver<Prefix>,
    (key, idle): ((NodeId, u8), Option<Channel>),
    wants_ack: bool,
    follows: Option<u64>,
) -> io::Result<()> {
    let (to, len) = (key.0, here.borrow().whole_len());
    let mut channel = match idle {
        Some(channel) => channel,
        None => {
            let membership = shared.membership().unwrap();
            let peer = membership.introduced(to).unwrap();
            handshake::dial(shared, &membership, &peer, Purpose::Standing(key.1))
                .await?
                .into_channel()
        }
    };
    trial::mark(12, trial::id(value), len);
    channel.queue(&wants_ack);
    let mut here = here;
    if on("whole") && follows.is_none() {
        here.wait_for(|it| it.range().end as u64 == len).await.unwrap();
    }
    if let Some(worker) = follows {
        channel.queue(&Reply::Ahead(value, len));
        let (base, mut start) = (here.borrow().clone(), 0);
        while start < len as usize {
            let mut written = trial::of_worker(worker, trial::WRITTEN).get();
            while written as usize <= start {
                written = trial::of_worker(worker, trial::WRITTEN).after(written);
            }
            let end = (len as usize).min(start + sums::PIECE_BYTES);
            let words = [0, 1, 2, 3].map(|at| {
                trial::of_worker(worker, trial::SUMS + start / sums::PIECE_BYTES * 4 + at).get()
            });
            // SAFETY: a trial.
            let sum: sums::KeyedSum = unsafe { std::mem::transmute(words) };
            base.sums().unwrap().add(start..end, Sum::Keyed(sum));
            base.allow_in_clear();
            let so_far = base.grown(end);
            channel
                .send_stored(
                    &so_far,
                    start,
                    crate::wire::Piece {
                        len: (end - start) as u32,
                        cover: Cover::Summed(sum),
                        sum: None,
                    },
                    false,
                )
                .await?;
            start = end;
        }
    } else {
        serve::send_ahead(shared, &mut channel, (value, here)).await?;
    }
    trial::mark(13, trial::id(value), len);
    if wants_ack {
        let _kept: bool = channel.receive().await?;
    }
    // Takes the receipts that have come.
    _ = futures_util::FutureExt::now_or_never(channel.receive::<bool>());
    channel.unwatch();
    lock(&shared.standing.idle).entry(key).or_default().insert(0, channel);
    Ok(())
}

pub fn accept(shared: Arc<Shared>, channel: Channel, has_own_thread: u8) {
    let runtime = match has_own_thread == 1 {
        _ if (3..255).contains(&has_own_thread) => thread_on(
            "standing",
            Some(trial::worker_key(
                shared.membership().unwrap().me.0,
                u32::from(has_own_thread) - 3,
            )),
        ),
        true => thread("standing"),
        false => shared.crew(crate::Lane::Short).nth(shared.standing.next.fetch_add(1, Relaxed)),
    };
    runtime.spawn(receive(shared, channel, has_own_thread == 2, has_own_thread == 255));
}

/// The loop has heard of the value.
pub fn want(shared: &Arc<Shared>, value: ValueId, len: u64, is_put: bool) {
    if on("wait") {
        lock(&shared.standing.words).entry(value).or_default().notify_one();
    }
    if let number @ 1.. = trial::of_value(value, if is_put { 2 } else { 3 }).get() {
        let (shared, job) =
            (shared.clone(), shared.crew(crate::Lane::Short).take_on(len, Seat::FIRST));
        job.runner.clone().spawn(async move {
            let channel = loop {
                let found = lock(&shared.standing.unwatched).remove(&number);
                match found {
                    Some(channel) => break channel,
                    None => tokio::time::sleep(std::time::Duration::from_micros(100)).await,
                }
            };
            _ = receive(shared, channel, true, false).await;
            drop(job);
        });
    }
}

async fn receive(
    shared: Arc<Shared>,
    mut channel: Channel,
    is_once: bool,
    is_low: bool,
) -> io::Result<()> {
    let mut last_len = 0;
    loop {
        let waits_for_all = std::mem::take(&mut last_len) > 0;
        let wants_ack: bool = channel.receive().await?;
        if waits_for_all {
            channel.wake_at(1);
        }
        let Reply::Ahead(value, len) = channel.receive().await? else { panic!() };
        let _job = shared.crew(crate::Lane::Short).count_here(len);
        if on("wait") {
            let word = lock(&shared.standing.words).entry(value).or_default().clone();
            word.notified().await;
            lock(&shared.standing.words).remove(&value);
        }
        trial::mark(6, trial::id(value), len);
        let room = shared.standing.store.get().unwrap().allocate(len, Room::Saved).unwrap();
        room.prefaulter().prefault(0..len);
        let mut into = room.fill(len as usize);
        while !into[0].unfinished().is_empty() {
            let Next::Piece(piece) = channel.receive().await? else { continue };
            let (start, rest) = (into[0].finished().range().end, into[0].unfinished());
            let (count, more) = (piece.len as usize, rest.len() > piece.len as usize);
            while !channel.receive_piece(&mut rest[..count], piece.cover, more).await? {}
            if let (Cover::Summed(sum) | Cover::Lent(sum), Some(kept)) =
                (piece.cover, into[0].finished().sums())
            {
                kept.add(start..start + count, Sum::Keyed(sum));
            }
            into[0].advance(count);
        }
        into[0].finished().allow_in_clear();
        let blob = moorings_shm::store::Filling::freeze(into);
        trial::mark(7, trial::id(value), 0);
        if wants_ack {
            channel.send(&true).await?;
        }
        channel.send_receipt(true)?;
        if on("shelf")
            && trial::of_value(value, trial::COMING).get()
                == u64::from(shared.membership().unwrap().me.0)
        {
            trial::of_value(value, trial::PLACE).tell(blob.offset() + 1);
        }
        (shared.on_event)(Event::Arrived { value, blob });
        if is_low {
            last_len = len;
            channel.wake_at(len as i32);
        }
        if is_once {
            channel.unwatch();
            lock(&shared.standing.unwatched).insert(channel.number as u64, channel);
            return Ok(());
        }
    }
}
