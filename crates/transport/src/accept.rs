//! The listening port.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinHandle,
};

use crate::{
    Event, Shared, control, dial_back, forward,
    handshake::{self, Failure, Purpose},
    path,
    peers::Lane,
    question, server,
};

/// Connections that have not yet proved themselves. Beyond this the oldest is closed, but one that
/// has asked for this cluster's name goes last. So however slow a member's handshake is, and however
/// many strangers come meanwhile, they can't push it out.
const MAX_STRANGERS: usize = 256;
/// The listener's own thread has enough to do with so many, at half a millisecond each.
const CROWD: usize = 16;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(200);

struct Stranger {
    handshake: JoinHandle<()>,
    knows_name: Arc<AtomicBool>,
}

pub async fn run(shared: Arc<Shared>, listener: TcpListener) {
    let mut strangers = VecDeque::<Stranger>::new();
    loop {
        match listener.accept().await {
            Ok((stream, from)) => {
                strangers.retain(|stranger| !stranger.handshake.is_finished());
                if strangers.len() >= MAX_STRANGERS {
                    close_one(&mut strangers).await;
                }
                let knows_name = Arc::new(AtomicBool::new(false));
                let admission = admit(shared.clone(), stream, from, knows_name.clone());
                let handshake = if strangers.len() < CROWD {
                    tokio::spawn(admission)
                } else {
                    shared.helpers.spawn(0, admission)
                };
                strangers.push_back(Stranger { handshake, knows_name });
            }
            Err(error) => {
                shared.complaints.make("a caller", &Failure::NotAccepted(error));
                tokio::time::sleep(PAUSE_AFTER_ERROR).await;
            }
        }
    }
}

async fn close_one(strangers: &mut VecDeque<Stranger>) {
    // The newer half may not have had time to ask, and else old hands could keep all others out.
    let mut older = strangers.iter().take(MAX_STRANGERS / 2);
    let index = older.position(|stranger| !stranger.knows_name.load(Relaxed)).unwrap_or(0);
    if let Some(Stranger { handshake, .. }) = strangers.remove(index) {
        handshake.abort();
        let _ = handshake.await;
    }
}

async fn admit(
    shared: Arc<Shared>,
    stream: TcpStream,
    from: SocketAddr,
    knows_name: Arc<AtomicBool>,
) {
    let handshake = handshake::accept(&shared, stream, || knows_name.store(true, Relaxed));
    let (session, greeting, membership) = match handshake.await {
        Ok(admitted) => admitted,
        Err(failure) => return shared.complaints.make(&from.to_string(), &failure),
    };
    match greeting.purpose {
        Purpose::Link => {
            if greeting.is_forwarded {
                // The way back is probably cut too, and a pull need not wait to find that out.
                membership.pool(greeting.from).path.doubt();
            }
            if let Ok(stream) = session.into_link() {
                let (me, peer) = (membership.me, greeting.from);
                (shared.on_event)(Event::Link { me, peer, dialed: false, stream });
            }
        }
        Purpose::Bulk(lane) => {
            let pool = membership.pool(greeting.from);
            server::start(shared, session.into_channel(), greeting.from, lane, pool);
        }
        Purpose::Reversed(lane) => {
            membership.pool(greeting.from).take_reversed(lane, session.into_channel());
        }
        Purpose::Question => {
            let event = |question, answer| Event::Question { question, answer };
            tokio::spawn(question::answer(shared, session.into_channel(), event));
        }
        Purpose::SalvageTable => {
            tokio::spawn(crate::salvage::answer(shared, session.into_channel()));
        }
        Purpose::SalvageValues => {
            let pool = membership.pool(greeting.from);
            server::start(shared, session.into_channel(), greeting.from, Lane::Short, pool);
        }
        Purpose::Control => {
            shared.control_runtime.spawn(control::answer(shared.clone(), session.into_channel()));
        }
        Purpose::Probe | Purpose::Seek(_) => {}
        Purpose::DialBack => {
            tokio::spawn(dial_back::answer(shared, membership, session.into_channel(), greeting));
        }
        Purpose::ProbeOf(member, store) => {
            tokio::spawn(path::probe_for_caller(
                shared,
                membership,
                session.into_channel(),
                (member, store),
            ));
        }
        Purpose::Forward { to, is_link } => {
            let ends = (greeting.from, to);
            tokio::spawn(forward::run(shared, membership, session.into_socket(), ends, is_link));
        }
    }
}
