//! Many short pulls from one source, in one round trip: all their requests go at once, on one connection.
//!
//! A bundle is only a first try. It asks no other source, and gives back what it has not got in time.
//! A worker is waiting for a bundle of slabs, so that ends as soon as its source falls silent. A pull of a whole
//! value can be taken out of its bundle instead, when somebody comes to wait for it.

use std::{
    collections::{HashMap, VecDeque},
    io,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use moorings_shm::store::BlobMut;
use moorings_types::NodeId;
use tokio::time::{sleep, timeout};

use super::{Begun, Incoming, Order, Prefaulting};
use crate::{
    Event, Peer, Shared,
    crew::Seat,
    lock,
    peers::{Connection, Lane, MOST_PATIENCE, skip_value},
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
        if bundle.0.iter().map(|pull| pull.len).sum::<u64>() >= BYTES_OF_A_STREAM {
            *bundle = Bundle::default();
        }
        bundle
    }
}

/// Pulls of whole values or else of slabs, which have the same first source. They begin when this is dropped.
#[derive(Default)]
pub struct Bundle(VecDeque<Arc<Bundled>>);

pub struct Bundled {
    order: Order,
    len: u64,
    /// Until its reply has begun, or it has left the bundle.
    waiting: Mutex<Option<(Begun, BlobMut)>>,
}

impl Bundled {
    fn take(&self) -> Option<(Begun, BlobMut)> {
        lock(&self.waiting).take()
    }

    /// It goes on as an ordinary pull.
    pub fn leave(&self) {
        self.take().into_iter().for_each(|(pull, into)| pull.race(into));
    }
}

impl Bundle {
    pub(crate) fn add(&mut self, pull: Begun, into: BlobMut) -> Weak<Bundled> {
        if self.0.len() == MOST_BUNDLED {
            *self = Self::default();
        }
        let (order, len) = (pull.order.clone(), into.len());
        let bundled = Arc::new(Bundled { order, len, waiting: Some((pull, into)).into() });
        let place = Arc::downgrade(&bundled);
        self.0.push_back(bundled);
        place
    }
}

impl Drop for Bundle {
    fn drop(&mut self) {
        let mut pulls = std::mem::take(&mut self.0);
        let Some(first) = pulls.front() else { return };
        let (shared, lane) = (first.order.shared.clone(), first.order.lane);
        let is_of_slabs = first.order.slab.is_some();
        let source =
            lock(&first.waiting).as_ref().and_then(|(it, _)| it.updates.borrow().first().cloned());
        let Some(source) = source.filter(|_| pulls.len() > 1) else {
            return pulls.iter().for_each(|pull| pull.leave());
        };
        let bytes = pulls.iter().map(|pull| pull.len).sum();
        let job = shared.crew(lane).take_on(bytes, Seat::FIRST);
        job.runner.clone().spawn(async move {
            let _job = job;
            let mut current = None;
            let patience = if is_of_slabs { MOST_PATIENCE } else { TIME_LIMIT };
            let receiving = receive_all(&shared, (&source, patience), &mut pulls, &mut current);
            if !is_of_slabs {
                _ = timeout(TIME_LIMIT, receiving).await;
            } else if receiving.await.is_err() {
                shared.membership().inspect(|membership| membership.pool(source.node).suspect());
            }
            for pull in current.into_iter().chain(pulls.iter().filter_map(|it| Some(it.take()?.0)))
            {
                (shared.on_event)(Event::GivenBack { pull: pull.order.id });
            }
        });
    }
}

/// Whatever is in `pulls` or `current` when this ends or is cancelled has not been delivered.
async fn receive_all(
    shared: &Shared,
    (source, patience): (&Peer, Duration),
    pulls: &mut VecDeque<Arc<Bundled>>,
    current: &mut Option<Begun>,
) -> io::Result<()> {
    let slabs = Vec::from_iter(pulls.iter().map(|pull| pull.order.slab.clone()));
    let requests = Vec::from_iter(pulls.iter().zip(&slabs).map(|(pull, slab)| {
        let route = slab.as_ref().map_or(Route::Direct, |slab| Route::Slab(slab.len() as u16));
        (Request { value: pull.order.value, offset: 0, len: pull.len, route }, slab.as_deref())
    }));
    let membership = shared.membership().ok_or(io::ErrorKind::ConnectionAborted)?;
    let pool = membership.pool(source.node);
    let Order { errand, lane, .. } = pulls[0].order;
    let asking = pool.request_many(shared, &membership, source, &requests, (errand, lane));
    let (mut connection, first) = timeout(patience, asking).await??;
    let mut first = Some(first);
    connection.channel.reads_ahead = true;
    for (request, _) in &requests {
        let reply = match first.take() {
            Some(reply) => reply,
            None => timeout(patience, connection.reply_to(request)).await??,
        };
        let bundled = pulls.pop_front().expect("each request has its pull");
        if !matches!(reply, Reply::Sending | Reply::Ahead(..)) {
            // As a rule it has just been freed, and the pull is about to be cancelled.
            bundled.leave();
        } else if let Some((pull, into)) = bundled.take() {
            let mut updates = pull.updates.clone();
            let hurried = async {
                updates.changed().await.ok()?;
                sleep(MOST_PATIENCE).await;
                Some(())
            };
            connection = tokio::select! {
                biased;
                done = receive(connection, (source, patience), current.insert(pull), into) => done?,
                Some(()) = hurried => return Err(io::ErrorKind::TimedOut.into()),
            };
            *current = None;
        } else {
            timeout(patience, skip_value(&mut connection.channel, request.len)).await??;
        }
    }
    connection.channel.reads_ahead = false;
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
        lock(&pull.progress).has_advanced |= incoming.unfinished_bytes() > 0;
    }
    pull.order.finish(stripes);
    Ok(incoming.connection)
}
