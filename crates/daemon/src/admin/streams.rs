//! What operators are told of streams. It is from the table of the node that they ask.

use std::{cmp::Reverse, collections::BTreeMap};

use moorings_protocol::{
    streams::WhenFull,
    table::{Table, streams::Stream},
};
use serde::{Deserialize, Serialize};

/// No further stream is described after so many streams and cursors, since a node's loop does this.
const MOST_ROWS: usize = 10_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamStatus {
    /// Both are absent until it has had a writer.
    pub keep: Option<u32>,
    pub when_full: Option<String>,
    /// Those that some cursor has yet to do.
    pub items: u64,
    pub appended: u64,
    pub writers: u64,
    pub readers: u64,
    /// The writers that wait for room, and a cursor that they wait for.
    pub waiting_writers: u64,
    pub held_up_by: Option<String>,
    pub cursors: BTreeMap<String, CursorStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CursorStatus {
    /// The items that it has yet to do, and those of them that its readers have.
    pub lag: u64,
    pub lent: u64,
}

#[derive(Default)]
pub struct Listed {
    pub streams: BTreeMap<String, StreamStatus>,
    pub not_shown: u64,
}

/// If not all fit, it takes those whose writers wait, and then those with the most items.
pub fn describe_all(table: &Table) -> Listed {
    let mut all = Vec::from_iter(table.published.streams().starting(""));
    all.sort_by_cached_key(|(_, it)| Reverse((it.waiting_writers() > 0, it.backlog())));
    let mut rows = 0;
    let shown = all.iter().take_while(|(_, stream)| {
        let has_room = rows < MOST_ROWS;
        rows += 1 + stream.cursors().len();
        has_room
    });
    let streams = BTreeMap::from_iter(shown.map(|&(name, it)| (name.into(), describe(it))));
    Listed { not_shown: (all.len() - streams.len()) as u64, streams }
}

fn describe(stream: &Stream) -> StreamStatus {
    let (keep, when_full) = stream.bound().unzip();
    let cursors = stream.cursors().map(|(name, cursor)| {
        (name.into(), CursorStatus { lag: cursor.lag(), lent: cursor.loans() as u64 })
    });
    let waiting_writers = stream.waiting_writers() as u64;
    StreamStatus {
        keep,
        when_full: when_full.map(|it| if it == WhenFull::Wait { "wait" } else { "drop" }.into()),
        items: stream.backlog() as u64,
        appended: stream.appended(),
        writers: stream.writers() as u64,
        readers: stream.readers() as u64,
        waiting_writers,
        held_up_by: stream.slowest_cursor().filter(|_| waiting_writers > 0).map(String::from),
        cursors: cursors.collect(),
    }
}
