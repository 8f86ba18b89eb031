//! The source's side of a bulk connection.

use std::{
    io::{self, IoSlice},
    ops::RangeInclusive,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use moorings_shm::{Blob, store::Prefix, sums};
use moorings_types::{NodeId, ValueId};
use rustix::net::SendFlags;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, Interest},
    net::TcpStream,
    sync::watch,
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use crate::{
    Published, Shared,
    line::{self, Turn},
    lock,
    peers::{Lane, Pool},
    socket::{STALL_LIMIT, within},
    wire::{self, CHUNK_BYTES, CHUNK_FOLLOWS, Reply, Request, Route, STILL_WAITING},
};

const STILL_WAITING_EVERY: Duration = Duration::from_millis(50);

/// Values of these sizes keep their checksums, and are served without being read. Smaller ones are
/// quicker to copy, and larger ones wait for fresh pages anyway.
pub const LENT_BYTES: RangeInclusive<u64> = 256 << 10..=4 << 20;

/// A worker that takes longer to write the start of one has been held up.
const LONGEST_STEP: Duration = Duration::from_millis(10);

const PIECE_BYTES: usize = 256 << 10;

pub async fn run(
    shared: Arc<Shared>,
    mut stream: TcpStream,
    puller: NodeId,
    lane: Lane,
    pool: &Pool,
) -> io::Result<()> {
    let closed = &pool.closed;
    loop {
        let Some(request) = next_request(&mut stream, lane, pool).await? else { continue };
        // A request can be read before the task notices that it was cancelled.
        if closed.is_cancelled() {
            return Ok(());
        }
        // Boxed, so that an idle connection does not keep room for it.
        Box::pin(answer(&shared, &mut stream, puller, request, closed)).await?;
    }
}

/// May send a value ahead while it waits. Gives `None` if that value answers the request.
async fn next_request(
    stream: &mut TcpStream,
    lane: Lane,
    pool: &Pool,
) -> io::Result<Option<Request>> {
    let mut frame = [0; wire::FRAME_BYTES];
    let (value, blob) = tokio::select! {
        biased;
        Ok(ahead) = async { pool.next_to_send_ahead().await }, if lane == Lane::Short => ahead,
        len = stream.read(&mut frame) => {
            return wire::finish_receiving(stream, frame, len?).await.map(Some);
        }
    };
    let len = blob.len();
    let whole = watch::channel(blob.prefix(len)).1;
    drop(blob);
    Box::pin(lend(stream, Reply::Ahead(value, len), value, 0, whole)).await?;
    let request: Request = wire::receive(stream).await?;
    Ok((!request.is_for_all_of(value, len)).then_some(request))
}

async fn answer(
    shared: &Shared,
    stream: &mut TcpStream,
    puller: NodeId,
    Request { value, offset, len, route }: Request,
    closed: &CancellationToken,
) -> io::Result<()> {
    let part = offset as usize..offset.saturating_add(len) as usize;
    if let Route::Behind(pull) = route {
        let arriving = lock(&shared.arriving).get(&(value, pull)).cloned();
        if let Some(arriving) = arriving {
            return pass_on(stream, value, arriving, part.start, part.end).await;
        }
    }
    // Read first: the puller may conclude that the value was missing in this view or later.
    let view = shared.view.load(Ordering::SeqCst);
    let published = lock(&shared.published).get(&value).cloned();
    let blob = match published {
        None => None,
        Some(Published::Whole(blob)) => Some(blob),
        Some(Published::Growing(mut written)) => {
            // One borrow: a second would wait for a writer that waits for the first.
            let so_far = written.borrow().clone();
            let (whole, whole_len) = (so_far.whole(), so_far.whole_len());
            if whole.is_none() {
                let is_lent = LENT_BYTES.contains(&len)
                    && (offset, len) == (0, whole_len)
                    && timeout(LONGEST_STEP, await_bytes(&mut written, 1)).await.is_ok();
                return match is_lent {
                    true => lend(stream, Reply::Sending, value, 0, written).await,
                    false => pass_on(stream, value, written, part.start, part.end).await,
                };
            }
            whole
        }
    };
    let Some(bytes) = blob.as_ref().and_then(|blob| blob.as_slice().get(part)) else {
        // What a node withdraws after it has given up its identity was not lost under that identity.
        if closed.is_cancelled() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        return reply(stream, Reply::Lacking { view }).await;
    };
    let turn = match route {
        Route::InLine(pull) => Some(shared.lines.join(value, len, (puller, pull))),
        Route::Direct | Route::Behind(_) => None,
    };
    match &turn {
        Some(Turn::Behind((node, pull))) => reply(stream, Reply::Follow(*node, *pull)).await,
        Some(Turn::Now { .. }) | None => {
            // A pull that resumes must be held to the same sums as one that begins.
            let has_sums = |blob: &&Blob| {
                blob.sums().is_some()
                    && offset.is_multiple_of(CHUNK_BYTES as u64)
                    && len > 0
                    && offset + len == blob.len()
            };
            match blob.as_ref().filter(has_sums) {
                Some(blob) => {
                    let whole = watch::channel(blob.prefix(blob.len())).1;
                    lend(stream, Reply::Sending, value, offset as usize, whole).await
                }
                None => send(stream, value, offset as usize, bytes).await,
            }
        }
    }
}

async fn reply(stream: &mut TcpStream, reply: Reply) -> io::Result<()> {
    within(STALL_LIMIT, wire::send(stream, &reply)).await
}

/// Gives the socket the value's own pages as they are written, and reads none of them. If the value
/// is freed and they are reused before they have gone, the puller finds that they fail their checksum.
async fn lend(
    stream: &mut TcpStream,
    reply: Reply,
    value: ValueId,
    first_chunk_at: usize,
    mut written: watch::Receiver<Prefix>,
) -> io::Result<()> {
    write_with_more_to_come(stream, &wire::frame(&reply)).await?;
    let len = written.borrow().whole_len() as usize;
    for start in (first_chunk_at..len).step_by(CHUNK_BYTES) {
        let (mut sent, end) = (start, len.min(start + CHUNK_BYTES));
        while sent < end {
            let so_far = await_bytes(&mut written, sent + 1).await?;
            let ((file, offset), ready) = (so_far.place(), so_far.as_slice().len().min(end));
            let from = offset + sent as u64;
            let send =
                || Ok(rustix::fs::sendfile(&*stream, file, Some(&mut { from }), ready - sent)?);
            match within(STALL_LIMIT, stream.async_io(Interest::WRITABLE, send)).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => sent += count,
            }
        }
        // The writer gives the sums at the end.
        let all = await_bytes(&mut written, len).await?;
        let sum = all.whole().and_then(|blob| Some(blob.sums()?[start / CHUNK_BYTES]));
        let sum = sum.unwrap_or_else(|| sums::of_chunk(&all.as_slice()[start..end]));
        within(STALL_LIMIT, stream.write_all(&wire::seal(sum, value, start as u64))).await?;
    }
    Ok(())
}

/// Gives up as soon as [`pass_on`] would, since other pulls may be waiting for the connection.
async fn await_bytes(written: &mut watch::Receiver<Prefix>, len: usize) -> io::Result<Prefix> {
    let longest_wait = line::longest_wait_for_chunk(len as u64);
    let enough = written.wait_for(|so_far| so_far.as_slice().len() >= len);
    within(longest_wait, async { Ok(enough.await.map_err(io::Error::other)?.clone()) }).await
}

async fn write_with_more_to_come(stream: &TcpStream, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        let send = || Ok(rustix::net::send(stream, bytes, SendFlags::MORE | SendFlags::NOSIGNAL)?);
        bytes = &bytes[within(STALL_LIMIT, stream.async_io(Interest::WRITABLE, send)).await?..];
    }
    Ok(())
}

/// The bytes are copied into the socket, so nothing refers to the blob's pages once this returns.
async fn send(
    stream: &mut TcpStream,
    value: ValueId,
    offset: usize,
    bytes: &[u8],
) -> io::Result<()> {
    let (first, rest) = bytes.split_at(bytes.len().min(CHUNK_BYTES));
    send_chunk(stream, &wire::frame(&Reply::Sending), value, offset, first).await?;
    for (number, chunk) in (1..).zip(rest.chunks(CHUNK_BYTES)) {
        // Other pulls share this thread.
        tokio::task::yield_now().await;
        send_chunk(stream, &[], value, offset + number * CHUNK_BYTES, chunk).await?;
    }
    Ok(())
}

/// Sends each chunk once it is here: written, or pulled and checked. Fails if that is cancelled.
async fn pass_on(
    stream: &mut TcpStream,
    value: ValueId,
    mut arriving: watch::Receiver<Prefix>,
    start: usize,
    end: usize,
) -> io::Result<()> {
    let longest_wait = line::longest_wait_for_chunk((end - start) as u64);
    reply(stream, Reply::PassingOn).await?;
    for offset in (start..end).step_by(CHUNK_BYTES) {
        let chunk = offset..end.min(offset.saturating_add(CHUNK_BYTES));
        let waiting_since = Instant::now();
        let checked = loop {
            let arrival = arriving.wait_for(|checked| checked.as_slice().len() >= chunk.end);
            let arrival = async { arrival.await.map(|checked| checked.clone()) };
            match timeout(STILL_WAITING_EVERY, arrival).await {
                Ok(checked) => break checked.map_err(io::Error::other)?,
                Err(late) if waiting_since.elapsed() > longest_wait => Err(late)?,
                Err(_) => within(STALL_LIMIT, stream.write_u8(STILL_WAITING)).await?,
            }
        };
        send_chunk(stream, &[CHUNK_FOLLOWS], value, offset, &checked.as_slice()[chunk]).await?;
        tokio::task::yield_now().await;
    }
    Ok(())
}

async fn send_chunk(
    stream: &mut TcpStream,
    header: &[u8],
    value: ValueId,
    offset: usize,
    chunk: &[u8],
) -> io::Result<()> {
    let mut digest = sums::digest();
    let (mut header, mut rest) = (header, chunk);
    // The receiver starts on one piece while this side sums it, from the cache that copying filled.
    while rest.len() > PIECE_BYTES {
        let piece;
        (piece, rest) = rest.split_at(PIECE_BYTES);
        write_all(stream, &mut [std::mem::take(&mut header), piece].map(IoSlice::new)).await?;
        digest.update(piece);
    }
    digest.update(rest);
    let crc = wire::seal(digest.finalize(), value, offset as u64);
    write_all(stream, &mut [header, rest, &crc].map(IoSlice::new)).await
}

async fn write_all(stream: &mut TcpStream, mut parts: &mut [IoSlice<'_>]) -> io::Result<()> {
    while !parts.is_empty() {
        match within(STALL_LIMIT, stream.write_vectored(parts)).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            count => IoSlice::advance_slices(&mut parts, count),
        }
    }
    Ok(())
}
