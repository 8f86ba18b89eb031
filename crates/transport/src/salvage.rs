//! Asking and pulling for a salvage. It needs no identity at either end, and takes no room in any store.
//!
//! The calls here block, so they are for a thread of the caller's own.

use std::{io, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use moorings_shm::sums;
use moorings_types::ValueId;

use crate::{
    Event, Shared, Transport,
    channel::Channel,
    handshake::{Greeting, Purpose, Session, TIME_LIMIT},
    question::{self, TRANSFER_LIMIT},
    socket::{self, STALL_LIMIT, within},
    wire::{Next, Piece, Reply, Request, Route, garbled},
};

const QUESTIONS_AT_ONCE: usize = 64;

/// An answer grows with the table, so it comes in pages, of which the last is empty.
const PAGE_BYTES: usize = 1 << 20;

/// A source gives up on its own disk first.
const SILENCE_LIMIT: Duration = STALL_LIMIT.saturating_mul(2);

/// A connection to the store of whichever node is at an address.
pub struct OpenStore {
    shared: Arc<Shared>,
    channel: Channel,
}

impl Transport {
    /// Each gets an [`Event::TableWanted`]. The answers are in the same order. The limit is for each page.
    pub fn ask_for_tables(
        &self,
        addresses: &[String],
        question: &[u8],
        limit: Duration,
    ) -> Vec<Option<Vec<u8>>> {
        let ask = async |address: &String| {
            let exchange = async {
                let mut channel = dial(&self.shared, address, Purpose::SalvageTable).await?;
                question::send(&mut channel, question).await?;
                Ok((question::receive(&mut channel).await?, channel))
            };
            let (mut page, mut channel) = within(limit, exchange).await.ok()?;
            let mut answer = Vec::new();
            while !page.is_empty() {
                answer.append(&mut page);
                page = within(limit, question::receive(&mut channel)).await.ok()?;
            }
            Some(answer)
        };
        let answers = stream::iter(addresses).map(ask).buffered(QUESTIONS_AT_ONCE);
        self.shared.long_runtime.block_on(answers.collect())
    }

    pub fn open_store(&self, address: &str) -> io::Result<OpenStore> {
        let dialing = dial(&self.shared, address, Purpose::SalvageValues);
        let channel = self.shared.long_runtime.block_on(dialing)?;
        Ok(OpenStore { shared: self.shared.clone(), channel })
    }
}

pub async fn answer(shared: Arc<Shared>, mut channel: Channel) -> io::Result<()> {
    let event = |question, answer| Event::TableWanted { question, answer };
    let Some(answer) = question::await_answer(&shared, &mut channel, event).await? else {
        return Ok(());
    };
    for page in answer.chunks(PAGE_BYTES).chain([&[][..]]) {
        within(TRANSFER_LIMIT, question::send(&mut channel, page)).await?;
    }
    Ok(())
}

impl OpenStore {
    /// Fills `into` from `offset` on, and checks it as any pull does. False if the store lacks those bytes.
    /// After an error, this must be dropped.
    pub fn pull(&mut self, value: ValueId, offset: u64, into: &mut [u8]) -> io::Result<bool> {
        let request = Request { value, offset, len: into.len() as u64, route: Route::Direct };
        self.shared.long_runtime.block_on(async {
            self.channel.send(&request).await?;
            match within(SILENCE_LIMIT, self.channel.receive()).await? {
                Reply::Sending => receive_pieces(&mut self.channel, into).await,
                Reply::Lacking { .. } => Ok(false),
                _ => Err(garbled("a reply was not to its request")),
            }
        })
    }
}

/// Even no bytes are one piece.
async fn receive_pieces(channel: &mut Channel, mut rest: &mut [u8]) -> io::Result<bool> {
    loop {
        let Piece { len, cover, sum } = match within(SILENCE_LIMIT, channel.receive()).await? {
            Next::Piece(piece) => piece,
            Next::Waiting => continue,
            Next::Stalled => return Ok(false),
        };
        let piece = rest.split_off_mut(..len as usize);
        let piece = piece.ok_or_else(|| garbled("a piece went beyond its request"))?;
        while !within(SILENCE_LIMIT, channel.receive_piece(piece, cover, false)).await? {}
        if sum.is_some_and(|sum| !sums::matches(sum, piece)) {
            return Err(garbled("the source's copy no longer matches its checksum"));
        }
        if rest.is_empty() {
            return Ok(true);
        }
    }
}

async fn dial(shared: &Shared, address: &str, purpose: Purpose) -> io::Result<Channel> {
    let handshake = async {
        let socket = socket::connect(shared, address).await?;
        let session = Session::open(shared, socket, Greeting::as_nobody(shared, purpose)).await;
        session.map(Session::into_channel).map_err(io::Error::other)
    };
    within(TIME_LIMIT, handshake).await
}
