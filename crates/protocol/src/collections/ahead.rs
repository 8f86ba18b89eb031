//! Waiting for memory once for many look-ups.
//!
//! A busy node's tables are far larger than its cache, and a miss costs as much as all the rest of a
//! handoff. A processor overlaps misses only if there is little work between them. So a batch's
//! entries are first just read, a run at a time, and the work then finds them in the cache.

use std::hint::black_box;

/// How many inputs to give [`crate::Node::expect`]: enough to overlap, and few enough to stay cached.
pub const RUN: usize = 32;

/// Has no effect but on the cache.
pub(crate) fn read_ahead<T>(reads: impl IntoIterator<Item = T>) {
    reads.into_iter().for_each(|read| _ = black_box(read));
}

/// The run that starts at this index. Empty for an index inside a run.
pub(crate) fn run_at<T>(items: &[T], index: usize) -> &[T] {
    let rest = items.get(index..).filter(|_| index.is_multiple_of(RUN)).unwrap_or_default();
    &rest[..rest.len().min(RUN)]
}
