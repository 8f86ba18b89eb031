//! Part of a value, which its source gathers.
//!
//! The puller asks for a stretch of the slab's packed bytes, and they come in pieces as a value's do.
//! So the seals, the stripes and the change to another source are the same as for any pull.

use std::{io, ops::Range, sync::Arc};

use moorings_shm::store::Prefix;
use moorings_types::Slab;

use crate::{
    channel::{Channel, Cover, MOST_PIECE_BYTES},
    peers::Lane,
    wire::{self, CHUNK_BYTES, Next, Piece, Reply},
};

const PAGE_BYTES: u64 = 4096;
/// Each run may cost a page fault, and the puller takes a long silence for a death.
const MOST_RUNS_IN_PIECE: u64 = 8192;

/// It goes by the memory that the source must touch, since that is what keeps its thread.
pub fn lane_for(slab: &Slab) -> Lane {
    let touched = slab.runs().saturating_mul(PAGE_BYTES).saturating_add(slab.packed_bytes());
    let Range { start, end } = slab.span();
    Lane::for_len(touched.min(end - start))
}

/// A slab is too long for a frame, so it follows its request as a piece.
pub fn encode(slab: &Slab) -> Arc<[u8]> {
    let mut encoded = Vec::new();
    moorings_types::append(slab, &mut encoded);
    encoded.into()
}

pub async fn receive(channel: &mut Channel, encoded_len: u16) -> io::Result<Slab> {
    let mut encoded = vec![0; encoded_len.into()];
    while !channel.receive_piece(&mut encoded, Cover::Encrypted, false).await? {}
    wire::decode(&encoded)
}

/// Sends this part of the packed bytes. `value` must reach to the end of the slab.
pub async fn send(
    channel: &mut Channel,
    value: &Prefix,
    slab: &Slab,
    part: Range<usize>,
    cover: Cover,
) -> io::Result<()> {
    let span = slab.span().start as usize..slab.span().end as usize;
    check_kept_sums(value, &span)?;
    let span = &value.as_slice()[span];
    let most = slab.run_bytes().saturating_mul(MOST_RUNS_IN_PIECE).min(MOST_PIECE_BYTES as u64);
    let (mut start, mut gathered) = (part.start, Vec::new());
    channel.queue(&Reply::Sending);
    loop {
        let rest_of_chunk = CHUNK_BYTES - (start - part.start) % CHUNK_BYTES;
        let len = (part.end - start).min(rest_of_chunk).min(most as usize);
        let piece = if slab.runs() == 1 {
            &span[start..start + len]
        } else {
            gathered.resize(len, 0);
            slab.gather(span, start as u64, &mut gathered);
            &gathered
        };
        channel.queue(&Next::Piece(Piece { len: len as u32, cover, sum: None }));
        channel.send_piece(piece, cover).await?;
        start += len;
        if start == part.end {
            return Ok(());
        }
        // Other pulls share this thread.
        tokio::task::yield_now().await;
    }
}

/// The puller never sees a whole chunk, so the source must do what the puller of a value would.
fn check_kept_sums(value: &Prefix, span: &Range<usize>) -> io::Result<()> {
    if value.whole().is_none_or(|blob| blob.is_sound(span.clone())) {
        return Ok(());
    }
    tracing::warn!("a copy on this host no longer matches its checksum, so no part of it is sent");
    Err(io::ErrorKind::ConnectionAborted.into())
}
