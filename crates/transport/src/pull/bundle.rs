//! Many short pulls from one source, in one round trip: all their requests go at once, on one connection.
//!
//! A bundle is only a first try. It asks no other source, and gives back what it has not got in time.
//! A worker is waiting for a bundle of slabs, so that ends as soon as its source falls silent.

use std::{
    collections::{HashMap, VecDeque},
    io,
    sync::Arc,
    time::Duration,
};

use moorings_shm::store::BlobMut;
use moorings_types::NodeId;
use tokio::time::timeout;

use super::{Begun, Incoming, Prefaulting};
use crate::{
    Event, Peer, Shared,
    crew::Seat,
    peers::{Connection, Lane, MOST_PATIENCE},
    wire::{Reply, Request, Route},
};

/// Their requests must fit in the socket, since no reply is read until the last has gone.
const MOST_BUNDLED: usize = 256;
/// One stream is as fast as one core, so more slabs than this go on another, in the same round trip.
const BYTES_OF_A_STREAM: u64 = 4 << 20;
/// Enough to dial a distant host too, and less than it takes for a pull to pass for stalled.
const TIME_LIMIT: Duration = Duration::from_millis(1500);

/// One for each source and lane.
#[derive(Default)]
pub struct Bundles(HashMap<NodeId, [Bundle; 2]>);

impl Bundles {
    pub(crate) fn to(&mut self, source: NodeId, lane: Lane) -> &mut Bundle {
        let bundle = &mut self.0.entry(source).or_default()[lane as usize];
        if bundle.0.iter().map(|(_, into)| into.len()).sum::<u64>() >= BYTES_OF_A_STREAM {
            *bundle = Bundle::default();
        }
        bundle
    }
}

/// Pulls of whole values or else of slabs, which have the same first source. They begin when this is dropped.
#[derive(Default)]
pub struct Bundle(VecDeque<(Begun, BlobMut)>);

impl Bundle {
    pub(crate) fn add(&mut self, pull: Begun, into: BlobMut) {
        if self.0.len() == MOST_BUNDLED {
            *self = Self::default();
        }
        self.0.push_back((pull, into));
    }
}

impl Drop for Bundle {
    fn drop(&mut self) {
        let mut pulls = std::mem::take(&mut self.0);
        let Some((first, _)) = pulls.front() else { return };
        let (shared, lane) = (first.order.shared.clone(), first.order.lane);
        let is_of_slabs = first.order.slab.is_some();
        let source = first.updates.borrow().first().cloned();
        let Some(source) = source.filter(|_| pulls.len() > 1) else {
            return pulls.into_iter().for_each(|(pull, into)| pull.race(into));
        };
        let bytes = pulls.iter().map(|(_, into)| into.len()).sum();
        let job = shared.crew(lane).take_on(bytes, Seat::FIRST);
        job.runtime.clone().spawn(async move {
            let _job = job;
            let mut current = None;
            let patience = if is_of_slabs { MOST_PATIENCE } else { TIME_LIMIT };
            let receiving = receive_all(&shared, (&source, patience), &mut pulls, &mut current);
            if !is_of_slabs {
                _ = timeout(TIME_LIMIT, receiving).await;
            } else if receiving.await.is_err() {
                shared.membership().inspect(|membership| membership.pool(source.node).suspect());
            }
            for pull in current.into_iter().chain(pulls.into_iter().map(|(pull, _room)| pull)) {
                (shared.on_event)(Event::GivenBack { pull: pull.order.id });
            }
        });
    }
}

/// Whatever is in `pulls` or `current` when this ends or is cancelled has not been delivered.
async fn receive_all(
    shared: &Shared,
    (source, patience): (&Peer, Duration),
    pulls: &mut VecDeque<(Begun, BlobMut)>,
    current: &mut Option<Begun>,
) -> io::Result<()> {
    let slabs = Vec::from_iter(pulls.iter().map(|(pull, _)| pull.order.slab.clone()));
    let requests = Vec::from_iter(pulls.iter().zip(&slabs).map(|((pull, into), slab)| {
        let route = slab.as_ref().map_or(Route::Direct, |slab| Route::Slab(slab.len() as u16));
        (Request { value: pull.order.value, offset: 0, len: into.len(), route }, slab.as_deref())
    }));
    let membership = shared.membership().ok_or(io::ErrorKind::ConnectionAborted)?;
    let pool = membership.pool(source.node);
    let asking = pool.request_many(shared, &membership, source, &requests, pulls[0].0.order.lane);
    let (mut connection, first) = timeout(patience, asking).await??;
    let mut first = Some(first);
    for (request, _) in &requests {
        let reply = match first.take() {
            Some(reply) => reply,
            None => timeout(patience, connection.reply_to(request)).await??,
        };
        let (pull, into) = pulls.pop_front().expect("each request has its pull");
        if matches!(reply, Reply::Sending | Reply::Ahead(..)) {
            connection =
                receive(connection, (source, patience), current.insert(pull), into).await?;
            *current = None;
        } else {
            // As a rule it has just been freed, and the pull is about to be cancelled.
            pull.race(into);
        }
    }
    connection.recycle();
    Ok(())
}

async fn receive(
    connection: Connection,
    (source, patience): (&Peer, Duration),
    pull: &Begun,
    into: BlobMut,
) -> io::Result<Connection> {
    let len = into.len();
    Prefaulting::start(Arc::new(into.prefaulter()), 0..len);
    let mut stripes = into.fill(len.max(1) as usize);
    let mut incoming = Incoming::new(source.node, connection, None);
    while !timeout(patience, incoming.read(&mut stripes[0])).await?? {
        if incoming.is_stalled {
            return Err(io::ErrorKind::TimedOut.into());
        }
    }
    pull.order.finish(stripes, incoming.sums);
    Ok(incoming.connection)
}
