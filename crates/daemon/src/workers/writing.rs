//! How far a worker has got with the room that it is copying a value into.
//!
//! It goes by the worker's word, to which the client's `Writable` keeps it. No type can bind another
//! process, and one that lies can only make the node send or sum wrong bytes.

#![allow(unsafe_code)]

use std::{ops::Range, sync::Arc};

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
pub struct Writing {
    stripes: Arc<[watch::Sender<Prefix>]>,
    pub pin: u64,
}

impl Writing {
    pub fn new(blob: &Blob, pin: u64) -> Self {
        let empty = |stripe: Range<usize>| believe_part(blob, stripe.start..stripe.start);
        Self {
            stripes: stripes::of(blob.len() as usize).map(empty).map(watch::Sender::new).collect(),
            pin,
        }
    }

    /// Bytes count only if all before them in their stripe do.
    pub fn note(&self, blob: &Blob, bytes: Range<u64>) {
        let stripes = || stripes::of(blob.len() as usize).zip(&*self.stripes);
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
            } else {
                progress.send_if_modified(|so_far| {
                    let has_grown = end > so_far.range().end;
                    if has_grown {
                        *so_far = believe_part(blob, stripe.start..end);
                    }
                    has_grown
                });
            }
        }
    }

    /// For another thread, which may learn from `has_ended` that a blob of one stripe is whole before the
    /// loop does. It gives whether there is nothing more to learn.
    pub fn look_out(
        &self,
        blob: Blob,
        has_ended: impl Fn() -> Option<bool> + Send + 'static,
    ) -> Option<Box<dyn Fn() -> bool + Send>> {
        let stripes = (self.stripes.len() == 1).then(|| Arc::downgrade(&self.stripes))?;
        Some(Box::new(move || {
            let Some(stripes) = stripes.upgrade() else { return true };
            let Some(is_allowed_in_clear) = has_ended() else { return false };
            if is_allowed_in_clear {
                blob.prefix(0).allow_in_clear();
            }
            believe_whole(&blob);
            stripes[0].send_replace(blob.prefix(blob.len()));
            true
        }))
    }

    /// Whether these were the last bytes that the worker will tell of.
    pub fn ends_with(&self, blob: &Blob, bytes: &Range<u64>) -> bool {
        blob.is_whole() && (self.stripes.len() > 1 || bytes.end >= blob.len())
    }

    pub fn watch(&self) -> Stripes {
        self.stripes.iter().map(watch::Sender::subscribe).collect()
    }
}
