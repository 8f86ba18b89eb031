//! Operators' questions and their answers, each on a connection that it has to itself meanwhile.
//!
//! A handshake costs ten times what a question does, and whoever watches a cluster asks every host
//! again and again. So a direct connection that has just answered is kept for a moment.
//!
//! Invariant: no question fails because of a kept connection. It is then asked on a new one.

use std::{
    io,
    pin::pin,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use tokio::sync::oneshot;

use crate::{
    Event, Peer, Shared,
    channel::{Channel, Cover, MOST_PIECE_BYTES},
    handshake::{self, Purpose},
    lock,
    peers::{Membership, Pool},
    socket::within,
    wire,
};

const MAX_MESSAGE_BYTES: u64 = 64 << 20;
/// How long an asker that has gone silent can make this node keep a message.
const TRANSFER_LIMIT: Duration = Duration::from_secs(60);

/// So an answer shows that its host could be dialled at most this long ago.
const KEPT_FOR: Duration = Duration::from_secs(2);
const MOST_KEPT: usize = 4;
/// A kept connection may have been cut meanwhile, so after this long a new one is tried beside it.
const PATIENCE_WITH_KEPT: Duration = Duration::from_millis(100);

/// The idle connections to one peer.
#[derive(Default)]
pub struct Kept(Mutex<Vec<Line>>);

struct Line {
    channel: Box<Channel>,
    kept_until: Instant,
}

impl Line {
    fn is_fresh(&self) -> bool {
        Instant::now() < self.kept_until
    }

    async fn ask(mut self, question: &[u8], pool: &Pool) -> io::Result<Vec<u8>> {
        send(&mut self.channel, question).await?;
        let answer = receive(&mut self.channel).await?;
        let mut kept = lock(&pool.for_questions.0);
        if self.is_fresh() && kept.len() < MOST_KEPT && pool.path.through().is_none() {
            kept.push(self);
        }
        Ok(answer)
    }
}

/// The way back to whoever asked. Dropping it tells them at once that there is no answer.
#[derive(Debug)]
pub struct Answerer(oneshot::Sender<Vec<u8>>);

impl Answerer {
    pub fn send(self, answer: Vec<u8>) {
        // The asker may have stopped waiting.
        let _ = self.0.send(answer);
    }
}

/// No answer within `limit` does not show that the peer is silent. It may be only slow.
/// A question is asked again if the path changes under it.
pub async fn ask(
    shared: &Shared,
    peer: &Peer,
    question: &[u8],
    limit: Duration,
) -> Option<Vec<u8>> {
    let membership = shared.membership()?;
    let pool = membership.pool(peer.node);
    let exchange = async {
        let anew = ask_anew(shared, &membership, peer, question);
        let kept = lock(&pool.for_questions.0).pop().filter(Line::is_fresh);
        let Some(kept) = kept else { return anew.await };
        let mut again = pin!(kept.ask(question, &pool));
        match tokio::time::timeout(PATIENCE_WITH_KEPT, &mut again).await {
            Ok(Ok(answer)) => Ok(answer),
            Ok(Err(_)) => anew.await,
            Err(_late) => tokio::select! {
                Ok(answer) = again => Ok(answer),
                outcome = anew => outcome,
            },
        }
    };
    within(limit, exchange).await.ok()
}

async fn ask_anew(
    shared: &Shared,
    membership: &Membership,
    peer: &Peer,
    question: &[u8],
) -> io::Result<Vec<u8>> {
    loop {
        let session = handshake::dial(shared, membership, peer, Purpose::Question).await?;
        let (pool, kept_until) = (membership.pool(peer.node), Instant::now() + KEPT_FOR);
        tokio::spawn(close_stale_at(kept_until, pool.clone()));
        let taken = pool.path.take();
        let line = Line { channel: Box::new(session.into_channel()), kept_until };
        tokio::select! {
            biased;
            answer = line.ask(question, &pool) => return answer,
            () = taken.left() => {}
        }
    }
}

async fn close_stale_at(time: Instant, pool: Arc<Pool>) {
    tokio::time::sleep_until(time.into()).await;
    lock(&pool.for_questions.0).retain(Line::is_fresh);
}

/// Only while this node has the identity that was dialled.
pub async fn answer(
    shared: Arc<Shared>,
    dialled: Arc<Membership>,
    mut channel: Channel,
) -> io::Result<()> {
    loop {
        let question = within(TRANSFER_LIMIT, receive(&mut channel)).await?;
        if shared.membership().is_none_or(|present| !Arc::ptr_eq(&present, &dialled)) {
            return Ok(());
        }
        let (answerer, answer) = oneshot::channel();
        (shared.on_event)(Event::Question { question, answer: Answerer(answerer) });
        let answer = tokio::select! {
            answer = answer => answer.map_err(io::Error::other)?,
            _hung_up = channel.receive::<()>() => return Ok(()),
        };
        within(TRANSFER_LIMIT, send(&mut channel, &answer)).await?;
    }
}

async fn send(channel: &mut Channel, message: &[u8]) -> io::Result<()> {
    let len = message.len() as u64;
    if len > MAX_MESSAGE_BYTES {
        tracing::warn!("a question or answer of {len} bytes is too long to send");
        return Err(io::ErrorKind::InvalidInput.into());
    }
    if message.is_empty() {
        return channel.send(&len).await;
    }
    channel.queue(&len);
    for piece in message.chunks(MOST_PIECE_BYTES) {
        channel.send_piece(piece, Cover::Encrypted).await?;
    }
    Ok(())
}

async fn receive(channel: &mut Channel) -> io::Result<Vec<u8>> {
    let len: u64 = channel.receive().await?;
    if len > MAX_MESSAGE_BYTES {
        return Err(wire::garbled("a question or answer was too long"));
    }
    let mut message = vec![0; len as usize];
    for piece in message.chunks_mut(MOST_PIECE_BYTES) {
        while !channel.receive_piece(piece, Cover::Encrypted, false).await? {}
    }
    Ok(message)
}
