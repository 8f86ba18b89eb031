//! Streams, as `status`, `ls` and `top` show them.

use std::{
    collections::BTreeMap,
    io::{self, Write},
};

use moorings_daemon::report::StreamStatus;

use crate::words::size;

pub fn table(
    out: &mut dyn Write,
    streams: &BTreeMap<String, StreamStatus>,
    not_shown: u64,
) -> io::Result<()> {
    if !streams.is_empty() {
        writeln!(out, "\nSTREAM\tCURSOR\tITEMS\tLENT\tKEEP\tWHEN FULL\tWRITERS\tREADERS")?;
    }
    for (name, stream) in streams {
        let StreamStatus { items, writers, readers, .. } = stream;
        let keep = stream.keep.map(|keep| keep.to_string()).unwrap_or_default();
        let when_full = stream.when_full.as_deref().unwrap_or_default();
        writeln!(out, "{name}\t\t{items}\t\t{keep}\t{when_full}\t{writers}\t{readers}")?;
        for (name, cursor) in &stream.cursors {
            writeln!(out, "\t{name}\t{}\t{}\t\t\t\t", cursor.lag, cursor.lent)?;
        }
    }
    if not_shown > 0 {
        writeln!(
            out,
            "\n{not_shown} more streams are not shown; those with waiting writers come first, and then the longest"
        )?;
    }
    hold_ups(streams).try_for_each(|line| writeln!(out, "\n{line}"))
}

pub fn sizes(out: &mut dyn Write, bytes: &BTreeMap<String, u64>) -> io::Result<()> {
    if !bytes.is_empty() {
        writeln!(out, "\nHELD BY STREAM\tSIZE")?;
    }
    bytes.iter().try_for_each(|(name, nbytes)| writeln!(out, "{name}\t{}", size(*nbytes)))
}

/// A sentence for each stream whose writers wait for room.
pub fn hold_ups(streams: &BTreeMap<String, StreamStatus>) -> impl Iterator<Item = String> {
    streams.iter().filter_map(|(name, StreamStatus { waiting_writers, held_up_by, .. })| {
        let cursor = held_up_by.as_ref()?;
        Some(format!("{waiting_writers} writers of {name:?} wait for its cursor {cursor:?}"))
    })
}

/// Each cursor with the items that it has yet to do, the furthest behind first.
pub fn lags(stream: &StreamStatus) -> String {
    let mut cursors = Vec::from_iter(&stream.cursors);
    cursors.sort_by_key(|(_, cursor)| std::cmp::Reverse(cursor.lag));
    Vec::from_iter(cursors.iter().map(|(name, cursor)| format!("{name} ({})", cursor.lag)))
        .join(", ")
}
