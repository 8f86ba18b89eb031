//! Streams, as `status` and `ls` show them.

use std::{
    collections::BTreeMap,
    io::{self, Write},
};

use moorings_daemon::report::StreamStatus;

pub fn table(out: &mut dyn Write, streams: &BTreeMap<String, StreamStatus>) -> io::Result<()> {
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
    for (name, StreamStatus { waiting_writers, held_up_by, .. }) in streams {
        if let Some(cursor) = held_up_by {
            writeln!(
                out,
                "\n{waiting_writers} writers of {name:?} wait for its cursor {cursor:?}"
            )?;
        }
    }
    Ok(())
}
