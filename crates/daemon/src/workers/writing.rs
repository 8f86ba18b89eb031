//! How far a worker has got with the room that it is copying a value into.
//!
//! It goes by the worker's word, to which the client's `Writable` keeps it. No type can bind another
//! process, and one that lies can only make the node send or sum wrong bytes.

#![allow(unsafe_code)]

use std::ops::Range;

use moorings_shm::{Blob, store::Prefix, stripes};
use moorings_transport::Stripes;
use tokio::sync::watch;

pub fn believe_whole(blob: &Blob) {
    // SAFETY: the worker has said so.
    unsafe { blob.note_written(blob.len()) }
}

fn believe_part(blob: &Blob, part: Range<usize>) -> Prefix {
    // SAFETY: the worker has said so.
    unsafe { blob.written_part(part) }
}

/// Dropping it before the blob is whole fails the pulls that follow it.
pub struct Writing(Vec<watch::Sender<Prefix>>);

impl Writing {
    pub fn new(blob: &Blob) -> Self {
        let empty = |stripe: Range<usize>| believe_part(blob, stripe.start..stripe.start);
        Self(stripes::of(blob.len() as usize).map(empty).map(watch::Sender::new).collect())
    }

    /// Bytes count only if all before them in their stripe do.
    pub fn note(&self, blob: &Blob, bytes: Range<u64>) {
        let stripes = || stripes::of(blob.len() as usize).zip(&self.0);
        let reach = |stripe: &Range<usize>, progress: &watch::Sender<Prefix>| {
            let so_far = progress.borrow().range().end;
            if bytes.contains(&(so_far as u64)) {
                stripe.end.min(bytes.end as usize)
            } else {
                so_far
            }
        };
        // It is whole here before its last bytes can leave, and so before anyone has a handle.
        if stripes().all(|(stripe, progress)| reach(&stripe, progress) >= stripe.end) {
            believe_whole(blob);
        }
        for (stripe, progress) in stripes() {
            let end = reach(&stripe, progress);
            if blob.is_whole() {
                progress.send_replace(blob.prefix(blob.len()));
            } else if end > progress.borrow().range().end {
                progress.send_replace(believe_part(blob, stripe.start..end));
            }
        }
    }

    pub fn watch(&self) -> Stripes {
        self.0.iter().map(watch::Sender::subscribe).collect()
    }
}
