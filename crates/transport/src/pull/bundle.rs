//! Many short pulls from one source, in one round trip: all their requests go at once, on one connection.
//!
//! A bundle is only a first try. It asks no other source, and gives back what it has not got in time.

use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use moorings_shm::store::BlobMut;
use tokio::time::timeout;

use super::{Begun, Incoming, Prefaulting};
use crate::{
    Event, Peer, Shared,
    crew::Seat,
    peers::{Connection, Lane},
    wire::{Reply, Request, Route},
};

/// Their requests must fit in the socket, since no reply is read until the last has gone.
const MOST_BUNDLED: usize = 256;
/// Enough to dial a distant host too, and less than it takes for a pull to pass for stalled.
const TIME_LIMIT: Duration = Duration::from_millis(1500);

/// Pulls of whole values, which have the same sources. They begin when this is dropped.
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
        let shared = first.order.shared.clone();
        let source = first.updates.borrow().first().cloned();
        let Some(source) = source.filter(|_| pulls.len() > 1) else {
            return pulls.into_iter().for_each(|(pull, into)| pull.race(into));
        };
        let bytes = pulls.iter().map(|(_, into)| into.len()).sum();
        let job = shared.crew(Lane::Short).take_on(bytes, Seat::FIRST);
        job.runtime.clone().spawn(async move {
            let _job = job;
            let mut current = None;
            _ = timeout(TIME_LIMIT, receive_all(&shared, &source, &mut pulls, &mut current)).await;
            for pull in current.into_iter().chain(pulls.into_iter().map(|(pull, _room)| pull)) {
                (shared.on_event)(Event::GivenBack { pull: pull.order.id });
            }
        });
    }
}

/// Whatever is in `pulls` or `current` when this ends or is cancelled has not been delivered.
async fn receive_all(
    shared: &Shared,
    source: &Peer,
    pulls: &mut VecDeque<(Begun, BlobMut)>,
    current: &mut Option<Begun>,
) -> io::Result<()> {
    let request = |(pull, into): &(Begun, BlobMut)| Request {
        value: pull.order.value,
        offset: 0,
        len: into.len(),
        route: Route::Direct,
    };
    let requests: Vec<_> = pulls.iter().map(request).collect();
    let membership = shared.membership().ok_or(io::ErrorKind::ConnectionAborted)?;
    let pool = membership.pool(source.node);
    let (mut connection, first) =
        pool.request_many(shared, &membership, source, (&requests, None), Lane::Short).await?;
    let mut first = Some(first);
    for request in &requests {
        let reply = match first.take() {
            Some(reply) => reply,
            None => connection.reply_to(request).await?,
        };
        let (pull, into) = pulls.pop_front().expect("each request has its pull");
        if matches!(reply, Reply::Sending | Reply::Ahead(..)) {
            connection = receive(connection, source, current.insert(pull), into).await?;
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
    source: &Peer,
    pull: &Begun,
    into: BlobMut,
) -> io::Result<Connection> {
    let len = into.len();
    Prefaulting::start(Arc::new(into.prefaulter()), 0..len);
    let mut stripes = into.fill(len.max(1) as usize);
    let mut incoming = Incoming::new(source.node, connection, None);
    while !incoming.read(&mut stripes[0]).await? {
        if incoming.is_stalled {
            return Err(io::ErrorKind::TimedOut.into());
        }
    }
    pull.order.finish(stripes, incoming.sums);
    Ok(incoming.connection)
}
