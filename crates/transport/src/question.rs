//! Questions and their answers, one at a time on a connection. For operators, so never in a hurry.
//!
//! A survey asks every member, and a page makes one every 2 s. A handshake costs far more than an
//! answer, so the connection is kept for a while. It must echo before it is used again: some
//! questions change things, and so none is ever put twice.

use std::{io, sync::Arc, time::Duration};

use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::{
    Event, Peer, Shared,
    channel::{Channel, Cover, MOST_PIECE_BYTES},
    handshake::{self, Purpose},
    peers::Membership,
    socket::within,
    wire,
};

const MAX_MESSAGE_BYTES: u64 = 64 << 20;
/// How long an asker that has gone silent can make this node keep a message.
const TRANSFER_LIMIT: Duration = Duration::from_secs(60);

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
pub async fn ask(
    shared: &Shared,
    peer: &Peer,
    question: &[u8],
    limit: Duration,
) -> Option<Vec<u8>> {
    let membership = shared.membership()?;
    let pool = membership.pool(peer.node);
    let path = pool.path.take();
    let exchange = async {
        let mut channel = connect(shared, &membership, peer).await?;
        send(&mut channel, question).await?;
        let answer = receive(&mut channel).await?;
        pool.keep_for_questions(channel, &path);
        Ok(answer)
    };
    within(limit, exchange).await.ok()
}

async fn connect(
    shared: &Shared,
    membership: &Membership,
    peer: &Peer,
) -> io::Result<Box<Channel>> {
    let pool = membership.pool(peer.node);
    if let Some(mut channel) = pool.take_for_question() {
        let echo = async {
            channel.send(&()).await?;
            channel.receive().await
        };
        if let Some(Ok(())) = pool.path.take().guard(echo).await {
            return Ok(channel);
        }
    }
    let session = handshake::dial(shared, membership, peer, Purpose::Question).await?;
    Ok(Box::new(session.into_channel()))
}

/// Takes no further question once `closed`, since the handshake no longer says who the two ends are.
pub async fn serve(
    shared: Arc<Shared>,
    mut channel: Channel,
    closed: CancellationToken,
) -> io::Result<()> {
    loop {
        answer(&shared, &mut channel).await?;
        match closed.run_until_cancelled(within(TRANSFER_LIMIT, channel.receive())).await {
            Some(Ok(())) if !closed.is_cancelled() => channel.send(&()).await?,
            _ => return Ok(()),
        }
    }
}

async fn answer(shared: &Shared, channel: &mut Channel) -> io::Result<()> {
    let question = within(TRANSFER_LIMIT, receive(channel)).await?;
    let (answerer, answer) = oneshot::channel();
    (shared.on_event)(Event::Question { question, answer: Answerer(answerer) });
    let answer = tokio::select! {
        answer = answer => answer.map_err(io::Error::other)?,
        _hung_up = channel.receive::<()>() => return Err(io::ErrorKind::ConnectionAborted.into()),
    };
    within(TRANSFER_LIMIT, send(channel, &answer)).await
}

async fn send(channel: &mut Channel, message: &[u8]) -> io::Result<()> {
    let len = message.len() as u64;
    if len > MAX_MESSAGE_BYTES {
        tracing::warn!("a question or answer of {len} bytes is too long to send");
        return Err(io::ErrorKind::InvalidInput.into());
    }
    channel.send(&len).await?;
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
