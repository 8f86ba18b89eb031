//! The listening port.

use std::{collections::VecDeque, net::SocketAddr, sync::Arc, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinHandle,
};

use crate::{
    Event, Shared,
    handshake::{self, Failure, Purpose},
    peers::Lane,
    question, serve,
};

/// Connections that have not yet proved themselves. Beyond this the oldest is closed, rather than
/// the newest, so that silent strangers can't keep a real peer out.
const MAX_STRANGERS: usize = 256;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(200);

pub async fn run(shared: Arc<Shared>, listener: TcpListener) {
    let mut strangers = VecDeque::<JoinHandle<()>>::new();
    loop {
        match listener.accept().await {
            Ok((stream, from)) => {
                strangers.retain(|handshake| !handshake.is_finished());
                if strangers.len() >= MAX_STRANGERS
                    && let Some(oldest) = strangers.pop_front()
                {
                    oldest.abort();
                    let _ = oldest.await;
                }
                strangers.push_back(tokio::spawn(admit(shared.clone(), stream, from)));
            }
            Err(error) => {
                shared.complaints.make("a caller", &Failure::NotAccepted(error));
                tokio::time::sleep(PAUSE_AFTER_ERROR).await;
            }
        }
    }
}

async fn admit(shared: Arc<Shared>, mut stream: TcpStream, from: SocketAddr) {
    let (claim, membership) = match handshake::accept(&shared, &mut stream).await {
        Ok(admitted) => admitted,
        Err(failure) => return shared.complaints.make(&from.to_string(), &failure),
    };
    match claim.purpose {
        Purpose::Link => {
            if let Ok(stream) = stream.into_std() {
                let (me, peer) = (membership.me, claim.from);
                (shared.on_event)(Event::Link { me, peer, dialed: false, stream });
            }
        }
        Purpose::Bulk(lane) => {
            let pool = membership.pool(claim.from);
            let runtime = match lane {
                Lane::Short => shared.short_runtime.clone(),
                Lane::Long => shared.long_runtime.clone(),
            };
            // A socket is watched by the runtime on which it was last converted.
            let stream = stream.into_std();
            runtime.spawn(async move {
                let serve =
                    serve::run(shared, TcpStream::from_std(stream?)?, claim.from, lane, &pool);
                pool.closed.run_until_cancelled(serve).await.transpose()
            });
        }
        Purpose::Question => {
            tokio::spawn(question::answer(shared, stream));
        }
    }
}
