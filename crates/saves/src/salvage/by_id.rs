//! A job's save of names that can't be held, since a host that owns their values is silent.
//!
//! The names come from the log, as for any save, and only their values are read as a salvage reads them.
//! An id is never used again, so a value that is freed meanwhile can fail the save, but not falsify it.

use std::{path::Path, time::Duration};

use moorings_client::{ErrorKind, Result, Worker, awake_time, layers::unreadable};
use moorings_types::meaning::Meaning;

use super::{source::Source, writer::Writer};
use crate::{
    crew::{members, silent_hosts},
    remark,
    save::Contents,
};

/// One host then writes everything. So the more hosts could share that, the longer a takeover is worth waiting for.
const PATIENCE_FOR_EACH_HOST: Duration = Duration::from_secs(2);

/// For a save that has been trying to hold its names since then.
pub fn is_due(employer: &Worker, began: Duration) -> bool {
    let waited = awake_time().saturating_sub(began);
    waited > PATIENCE_FOR_EACH_HOST && {
        let silent = Vec::from_iter(silent_hosts(employer).iter().map(ToString::to_string));
        let members = members(employer).unwrap_or_default();
        let answering = members.iter().filter(|it| !silent.contains(it)).count();
        !silent.is_empty() && waited > PATIENCE_FOR_EACH_HOST * answering as u32
    }
}

/// All the names, or none.
pub fn write(employer: &Worker, save: &Path, names: Vec<(String, Meaning)>) -> Result<Contents> {
    remark("a silent host holds up the names, so this host writes them all without it");
    let mut source = Source::without(employer.address().into(), silent_hosts(employer))?;
    let mut writer = Writer::new(save)?;
    for (name, meaning) in names {
        writer.add_name(&name, meaning, &mut source).map_err(|error| match error.kind {
            ErrorKind::ValueLost => unreadable(&name, error),
            _ => error,
        })?;
    }
    Ok(writer.finish()?.0)
}
