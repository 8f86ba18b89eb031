//! One question and its answer, on a connection of their own. For operators, so never in a hurry.

use std::{io, sync::Arc, time::Duration};

use tokio::sync::oneshot;

use crate::{
    Event, Peer, Shared,
    channel::{Channel, Cover, MOST_PIECE_BYTES},
    handshake::{self, Purpose},
    socket::within,
    wire,
};

const MAX_MESSAGE_BYTES: u64 = 64 << 20;
/// How long an asker that has gone silent can make this node keep a message.
pub const TRANSFER_LIMIT: Duration = Duration::from_secs(60);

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
    let exchange = async {
        loop {
            let session = handshake::dial(shared, &membership, peer, Purpose::Question).await?;
            let taken = membership.pool(peer.node).path.take();
            let mut channel = session.into_channel();
            let asking = async {
                send(&mut channel, question).await?;
                receive(&mut channel).await
            };
            tokio::select! {
                biased;
                answer = asking => return answer,
                () = taken.left() => {}
            }
        }
    };
    within(limit, exchange).await.ok()
}

pub async fn answer(
    shared: Arc<Shared>,
    mut channel: Channel,
    event: fn(Vec<u8>, Answerer) -> Event,
) -> io::Result<()> {
    let Some(answer) = await_answer(&shared, &mut channel, event).await? else { return Ok(()) };
    within(TRANSFER_LIMIT, send(&mut channel, &answer)).await
}

/// Takes the question, and gives this node's answer to it, unless the asker hangs up first.
pub async fn await_answer(
    shared: &Shared,
    channel: &mut Channel,
    event: fn(Vec<u8>, Answerer) -> Event,
) -> io::Result<Option<Vec<u8>>> {
    let question = within(TRANSFER_LIMIT, receive(channel)).await?;
    let (answerer, answer) = oneshot::channel();
    (shared.on_event)(event(question, Answerer(answerer)));
    tokio::select! {
        answer = answer => answer.map(Some).map_err(io::Error::other),
        _hung_up = channel.receive::<()>() => Ok(None),
    }
}

pub async fn send(channel: &mut Channel, message: &[u8]) -> io::Result<()> {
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

pub async fn receive(channel: &mut Channel) -> io::Result<Vec<u8>> {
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
